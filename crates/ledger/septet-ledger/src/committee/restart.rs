//! An all-bank restart, as a link of the committee chain.
//!
//! A restart can lose certified blocks. Validators bind every later signature to the restart, so a verifier that knows
//! the restart refuses the certificate of a lost block, and one that does not know it refuses every new certificate.

use super::{Committee, CommitteeEpoch};
use crate::{BankSignatures, Checkpoint, Height, QuorumError, Sequence};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{BANK_COUNT, BankId, Digest, LedgerId, Signature, encoding::deserialize_bounded_list, hash_value};

/// What all seven banks sign to resume the ledger from one block, the root.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Restart {
    /// The restarted ledger.
    pub ledger_id: LedgerId,
    /// The epoch whose committee signs. The restart does not end it.
    pub committee_epoch: CommitteeEpoch,
    /// The id of the chain's previous restart.
    pub previous_id: Option<Digest>,
    /// The epoch of consensus that the restart begins, which the operators chose.
    pub restart_epoch: u64,
    /// The median of the times at which the seven operators agreed, in Unix milliseconds, and later than the previous
    /// restart.
    pub time_ms: u64,
    /// The digest of the root.
    pub root_digest: Digest,
    /// The height of the root. Every higher block from before the restart is lost.
    pub root_height: Height,
    /// The times of the root and of its ancestors that had no known certificate, newest first. A block with another time
    /// at one of their heights is lost too.
    #[borsh(deserialize_with = "deserialize_bounded_list::<{ Restart::MAX_BLOCK_TIME_COUNT }, _>")]
    pub block_times_ms: Vec<u64>,
    /// The `entry_count` of the highest known certificate that the root extends. No earlier entry is lost.
    pub first_uncertain_sequence: Sequence,
}

impl Restart {
    /// The limit on `block_times_ms`. Consensus notarizes far fewer blocks without a finalization.
    pub const MAX_BLOCK_TIME_COUNT: usize = 1_024;

    /// Returns the digest that the consensus keys sign, and to which they bind later signatures.
    pub fn compute_id(&self) -> Digest {
        hash_value("septet/restart/v2", self)
    }

    /// Returns whether the present block with the epoch and the height of `checkpoint` follows the root.
    ///
    /// The root can be above the end of its epoch, since consensus may have notarized blocks that have no effect.
    pub(crate) fn precedes(&self, checkpoint: &Checkpoint) -> bool {
        (self.committee_epoch, self.root_height) < (checkpoint.committee_epoch, checkpoint.height)
    }

    /// Returns whether the ledger still has the block with `height` and `time_ms`, which was final before the restart.
    pub fn keeps_block(&self, height: Height, time_ms: u64) -> bool {
        let Some(depth) = self.root_height.0.checked_sub(height.0) else { return false };
        let kept_time_ms = usize::try_from(depth).ok().and_then(|depth| self.block_times_ms.get(depth));
        kept_time_ms.is_none_or(|&kept_time_ms| kept_time_ms == time_ms)
    }

    /// Returns what validators sign in place of `digest` for a block above the root.
    pub(crate) fn bind_digest(&self, digest: &Digest) -> Digest {
        hash_value("septet/after-restart/v1", &(self.compute_id(), digest))
    }
}

/// A restart with the signatures of all seven consensus keys.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedRestart {
    /// The signed restart.
    pub restart: Restart,
    /// Signatures over [`Restart::compute_id`], in bank order.
    pub signatures: [Signature; BANK_COUNT],
}

impl CertifiedRestart {
    /// Checks that every member of `committee` has signed.
    pub(super) fn verify(&self, committee: &Committee) -> Result<(), QuorumError> {
        let signatures = BankSignatures::from_iter(BankId::ALL.into_iter().zip(self.signatures));
        signatures.verify_quorum(&self.restart.compute_id(), |bank| &committee.get_bank(bank).consensus_key)
    }
}
