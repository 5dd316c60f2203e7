//! Invalid batches, kept as evidence against the banks that signed them.

use anyhow::Context as _;
use borsh::{BorshDeserialize, BorshSerialize};
use commonware_runtime::{Blob as _, Error, ReadOptions, WriteOptions};
use rand_core::CryptoRng;
use septet_crypto::{BankId, encoding};
use septet_ledger::{
    CommitteeChain, CommitteeSource as _,
    batch::{Batch, BatchError},
    view::{CertifiedMonthSchedule, LedgerStatus},
};
use septet_link::Environment;
use tokio::sync::Mutex;

use super::proof_keys::ProofKeys;

const PARTITION: &str = "evidence";
const FORMAT_VERSION: u8 = 1;
/// The format of evidence that ends with the monthly keys.
const MONTH_KEYS_FORMAT_VERSION: u8 = 2;

/// An invalid batch, with everything besides the committees that its verification needs.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct BatchEvidence {
    /// Certifies the escrow key and the verifying keys.
    pub status: LedgerStatus,
    /// The batch as its origin signed it.
    pub batch: Batch,
    /// The keys under which account operations and sweeps are verified, if the ledger has any.
    #[borsh(skip)]
    pub month_schedule: Option<CertifiedMonthSchedule>,
}

impl BatchEvidence {
    /// Returns the content of an evidence file.
    pub fn to_bytes(&self) -> Vec<u8> {
        match &self.month_schedule {
            Some(schedule) => encoding::encode_versioned(MONTH_KEYS_FORMAT_VERSION, &(self, schedule)),
            None => encoding::encode_versioned(FORMAT_VERSION, self),
        }
    }

    /// Decodes an evidence file without verifying it.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, encoding::DecodeError> {
        if bytes.first() != Some(&MONTH_KEYS_FORMAT_VERSION) {
            return encoding::decode_versioned(FORMAT_VERSION, bytes);
        }
        let (evidence, schedule): (Self, _) = encoding::decode_versioned(MONTH_KEYS_FORMAT_VERSION, bytes)?;
        Ok(Self { month_schedule: Some(schedule), ..evidence })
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
        let months = self
            .month_schedule
            .as_ref()
            .map(|certified| certified.verify(committees).map(|()| certified.months.schedule.clone()));
        let months = months.transpose().context("the monthly keys are not certified")?;
        let keys = ProofKeys::new(&self.status.parameters, months.unwrap_or_default());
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
