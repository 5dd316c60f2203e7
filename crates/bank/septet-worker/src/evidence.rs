//! Invalid batches, kept as evidence against the banks that signed them.

use anyhow::Context as _;
use borsh::{BorshDeserialize, BorshSerialize};
use commonware_runtime::{Blob as _, Error, ReadOptions, WriteOptions};
use rand_core::CryptoRng;
use septet_crypto::{BankId, encoding};
use septet_ledger::{
    CommitteeChain, CommitteeSource as _,
    batch::{Batch, BatchError},
    view::LedgerStatus,
};
use septet_link::Environment;
use tokio::sync::Mutex;

use super::proof_keys::ProofKeys;

const PARTITION: &str = "evidence";
const FORMAT_VERSION: u8 = 1;

/// An invalid batch, with everything besides the committees that its verification needs.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct BatchEvidence {
    /// Certifies the escrow key and the verifying keys.
    pub status: LedgerStatus,
    /// The batch as its origin signed it.
    pub batch: Batch,
}

impl BatchEvidence {
    /// Returns the content of an evidence file.
    pub fn to_bytes(&self) -> Vec<u8> {
        encoding::encode_versioned(FORMAT_VERSION, self)
    }

    /// Decodes an evidence file without verifying it.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, encoding::DecodeError> {
        encoding::decode_versioned(FORMAT_VERSION, bytes)
    }

    /// Returns the rule that the origin provably broke by signing the batch with its key in the epoch of `status`.
    pub fn verify(&self, committees: &CommitteeChain, rng: &mut impl CryptoRng) -> anyhow::Result<BatchError> {
        self.status.verify(committees).context("the ledger's parameters are not certified")?;
        let committee = committees.find_signers(&self.status.certified_checkpoint.checkpoint)?;
        // An origin's acknowledgement binds it as well. Release 0.1.0 put that signature in batches.
        let Batch { header, signature, .. } = &self.batch;
        let is_acknowledged = header.verify_acknowledgement(committee, header.origin, signature);
        if is_acknowledged {
            self.batch.verify_content()?;
        } else {
            self.batch.verify_authenticity(committee)?;
        }
        let operations = match self.batch.decode_operations() {
            Ok(operations) => operations,
            Err(defect) => return Ok(defect),
        };
        let keys = ProofKeys::new(&self.status.parameters);
        let items =
            keys.create_items(&operations, &self.batch.proofs).context("the parameters lack a payment's key")?;
        // Every version of an honest origin refuses a wallet's point outside G1, and 0.1.0 kept a batch for one.
        let is_valid = if is_acknowledged {
            keys.verify_each_item(&items, rng).iter().all(Option::is_some)
        } else {
            keys.verify_relayed_items(&items, rng)
        };
        anyhow::ensure!(!is_valid, "the batch is valid");
        Ok(BatchError::InvalidProof)
    }
}

/// Holds one batch per bank. The mutex exists because a blob can be open only once.
pub struct EvidenceStore<E>(Mutex<E>);

impl<E: Environment> EvidenceStore<E> {
    pub fn new(context: E) -> Self {
        Self(Mutex::new(context))
    }

    pub async fn write_batch(&self, batch: &Batch) -> Result<(), Error> {
        let storage = self.0.lock().await;
        let (blob, _) = storage.open(PARTITION, &[batch.header.origin.get()]).await?;
        blob.resize(0).await?;
        blob.write_at(0, encoding::encode_versioned(FORMAT_VERSION, batch), WriteOptions::default()).await?;
        blob.sync().await
    }

    /// A batch whose write was interrupted counts as absent.
    pub async fn read_batch(&self, origin: BankId) -> Result<Option<Box<Batch>>, Error> {
        let storage = self.0.lock().await;
        let (blob, size) = storage.open(PARTITION, &[origin.get()]).await?;
        let content = blob.read_at(0, size as usize, ReadOptions::default()).await?.coalesce();
        Ok(encoding::decode_versioned(FORMAT_VERSION, content.as_ref()).ok())
    }
}
