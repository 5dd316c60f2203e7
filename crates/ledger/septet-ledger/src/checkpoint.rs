//! The state commitment that validators sign after each block.

use crate::{BankSignatures, BlockPosition, CertificateError, CommitteeChain, CommitteeEpoch, CommitteeSource, Height};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{Digest, FreezeRoot, LedgerId, NoteRoot, hash_value};
use serde::{Deserialize, Serialize};
use std::io;

/// The height and the epoch share eight bytes, so a checkpoint of epoch 0 has the encoding of the first release.
const HEIGHT_BITS: u32 = 48;
const MAX_HEIGHT: u64 = (1 << HEIGHT_BITS) - 1;

/// The note tree at a regular boundary of block time. Payments prove that their inputs are under an anchor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Anchor {
    /// The boundary, in Unix milliseconds. The anchor's lifetime starts here.
    pub time_ms: u64,
    /// Root of the note tree.
    pub root: NoteRoot,
    /// Number of notes under `root`.
    pub note_count: u64,
}

/// The ledger's state after one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The ledger that the checkpoint describes.
    pub ledger_id: LedgerId,
    /// Height of the block.
    pub height: Height,
    /// The epoch whose committee signs the checkpoint.
    #[serde(default)]
    pub committee_epoch: CommitteeEpoch,
    /// Block time in Unix milliseconds.
    pub time_ms: u64,
    /// Hash of the checkpoint at `height - 1`.
    pub previous_hash: Digest,
    /// Number of accepted operations since genesis: the next sequence number.
    pub entry_count: u64,
    /// Root of the Merkle log of those operations' entries.
    pub ledger_root: Digest,
    /// Root of the Merkle log of blocks. Execution is deterministic, so it commits to all remaining state.
    pub history_root: Digest,
    /// The newest anchor.
    pub anchor: Anchor,
    /// Number of notes, including those that are newer than `anchor`.
    pub note_count: u64,
    /// Root of the freeze tree.
    pub freeze_root: FreezeRoot,
    /// Hash of the public parameters, such as the escrow key and the circuits.
    pub parameters_hash: Digest,
}

impl Checkpoint {
    /// Returns the checkpoint's hash.
    pub fn compute_hash(&self) -> Digest {
        hash_value("septet/checkpoint/v1", self)
    }

    /// Returns the digest that validators sign: the hash, bound to the restart of `committees` that led to the block.
    pub fn compute_signed_digest(&self, committees: &CommitteeChain) -> Digest {
        committees.compute_signed_digest(self, &self.compute_hash())
    }

    /// Checks that this checkpoint is of the ledger of `committees`, that five validators of its epoch signed `digest`,
    /// and that no known restart has lost its block.
    pub(crate) fn verify_signatures(
        &self,
        digest: &Digest,
        signatures: &BankSignatures,
        committees: &impl CommitteeSource,
    ) -> Result<(), CertificateError> {
        let committee = committees.find_signers(self)?;
        let chain = committees.get_chain();
        let verify_digest = |digest| signatures.verify_quorum(&digest, |bank| &committee.get_bank(bank).consensus_key);
        // Validators signed the remaining digests before a restart lost the block, so those only select the error.
        let mut digests = chain.list_restarts_before(self).map(|restart| restart.bind_digest(digest)).chain([*digest]);
        match verify_digest(digests.next().expect("the list ends with the unbound digest")) {
            Ok(()) if !BlockPosition::new(self, chain).is_lost(chain) => Ok(()),
            Err(error) if digests.all(|digest| verify_digest(digest).is_err()) => Err(error.into()),
            _ => Err(CertificateError::LostBlock { height: self.height }),
        }
    }
}

impl BorshSerialize for Checkpoint {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        // No ledger reaches `MAX_HEIGHT`, so a larger height from JSON encodes as a checkpoint that nobody has signed.
        let epoch_and_height = u64::from(self.committee_epoch.0) << HEIGHT_BITS | self.height.0.min(MAX_HEIGHT);
        let header = (self.ledger_id, epoch_and_height, self.time_ms, self.previous_hash);
        let logs = (self.entry_count, self.ledger_root, self.history_root);
        let state = (self.anchor, self.note_count, self.freeze_root, self.parameters_hash);
        BorshSerialize::serialize(&(header, logs, state), writer)
    }
}

impl BorshDeserialize for Checkpoint {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (ledger_id, epoch_and_height, time_ms, previous_hash): (_, u64, _, _) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (entry_count, ledger_root, history_root) = BorshDeserialize::deserialize_reader(reader)?;
        let (anchor, note_count, freeze_root, parameters_hash) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self {
            ledger_id,
            height: Height(epoch_and_height & MAX_HEIGHT),
            committee_epoch: CommitteeEpoch((epoch_and_height >> HEIGHT_BITS) as u16),
            time_ms,
            previous_hash,
            entry_count,
            ledger_root,
            history_root,
            anchor,
            note_count,
            freeze_root,
            parameters_hash,
        })
    }
}

/// A checkpoint with the signatures of at least five banks' consensus keys.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct CertifiedCheckpoint {
    /// The signed checkpoint.
    pub checkpoint: Checkpoint,
    /// Signatures over [`Checkpoint::compute_signed_digest`].
    pub signatures: BankSignatures,
}

impl CertifiedCheckpoint {
    /// Checks that five banks of the checkpoint's epoch signed it.
    pub fn verify(&self, committees: &impl CommitteeSource) -> Result<(), CertificateError> {
        self.checkpoint.verify_signatures(&self.checkpoint.compute_hash(), &self.signatures, committees)
    }
}
