//! The messages that validators exchange to order blocks, to certify checkpoints and to restart.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use septet_crypto::{BANK_COUNT, BankId, Digest, Signature, encoding::deserialize_bounded_list, hash_value};
use septet_ledger::{
    CertifiedCheckpoint, ChainLink, Checkpoint, Committee, CommitteeChain, CommitteeEpoch, Height, Restart,
    batch::BatchCertificate,
};

use crate::block::{Block, RestartEpoch};

/// Returns the value that votes and restarts bind, so that none counts under another committee or on another ledger.
pub fn compute_consensus_id(committee: &Committee) -> Digest {
    match committee.get_epoch() {
        CommitteeEpoch(0) => committee.get_ledger_id().0,
        epoch => hash_value("septet/consensus-id/v1", &(committee.get_ledger_id(), epoch)),
    }
}

/// The channels of the consensus engine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum EngineChannel {
    /// The sender's own votes.
    Votes,
    /// Notarizations, nullifications and finalizations.
    Certificates,
    /// Requests for missing certificates, and their responses.
    Resolver,
}

/// A one-way message between validators. It may be lost.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum PeerMessage {
    /// A message of the consensus engine.
    Engine {
        /// The sender's epoch.
        epoch: RestartEpoch,
        /// The receiving part of the engine.
        channel: EngineChannel,
        /// The engine's encoding.
        bytes: Bytes,
    },
    /// A leader's block. It precedes the leader's vote.
    Proposal(Arc<Block>),
    /// A starting validator's value for [`Block::nonces`].
    Nonce(Digest),
    /// The sender has executed a block, and has voted to finalize it or knows it to be final.
    CheckpointSignature {
        /// Height of the checkpoint.
        height: Height,
        /// Digest of the block.
        block_digest: Digest,
        /// Signature of the checkpoint's signed digest.
        signature: Signature,
    },
    /// Certificates of batches that the recipient may lack. They are no part of any block's digest.
    BatchCertificates(Vec<BatchCertificate>),
    /// To the leader: the sender lacked a batch that a proposal listed without a certificate.
    MissingBatch {
        /// The origin of the batch.
        origin: BankId,
    },
    /// The sender's clock.
    Time {
        /// Unix time in milliseconds.
        time_ms: u64,
    },
}

/// The start of a new epoch, in which no earlier vote counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RestartPlan {
    /// The new epoch.
    pub epoch: RestartEpoch,
    /// The block that the new epoch finalizes and extends.
    pub root_digest: Digest,
}

/// The restart that began a consensus log's epoch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedRestart {
    /// The epoch and its root.
    pub plan: RestartPlan,
    /// The seven signatures, in bank order.
    pub signatures: [Signature; BANK_COUNT],
}

impl SignedRestart {
    /// Returns the newest restart of `committees`, unless the committee has changed since.
    pub fn find_newest(committees: &CommitteeChain) -> Option<Self> {
        Self::from_link(committees.get_links().last()?)
    }

    fn from_link(link: &ChainLink) -> Option<Self> {
        let ChainLink::Restart(certified) = link else { return None };
        let Restart { restart_epoch, root_digest, .. } = certified.restart;
        Some(Self {
            plan: RestartPlan { epoch: RestartEpoch(restart_epoch), root_digest },
            signatures: certified.signatures,
        })
    }

    /// Returns whether all seven members of the newest committee have signed the plan.
    #[must_use]
    pub fn verify(&self, committees: &CommitteeChain) -> bool {
        let committee = committees.get_newest();
        // The log of a ledger that last restarted under version 0.3.0 or earlier has a restart that is in no chain.
        let digest = hash_value("septet/restart/v1", &(compute_consensus_id(committee), self.plan));
        let has_signed =
            |bank: BankId| committee.get_bank(bank).consensus_key.verify(&digest, &self.signatures[bank.to_index()]);
        let mut linked = committees.get_links().iter().rev().map_while(Self::from_link);
        linked.any(|restart| restart.plan == self.plan) || BankId::ALL.into_iter().all(has_signed)
    }
}

/// One bank's agreement to a restart.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RestartConsent {
    /// The new epoch, which the operator chose.
    pub epoch: RestartEpoch,
    /// When the operator agreed, in Unix milliseconds. It makes each restart differ from all earlier ones.
    pub time_ms: u64,
    /// The height above which the operator permits the loss of blocks that may have been acknowledged.
    pub discard_height: Option<Height>,
    /// The only restart that the bank signs for `epoch`, and that signature.
    pub signed_restart: Option<Box<(Restart, Signature)>>,
}

/// The durable consensus state of a validator, as another validator needs it before voting.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct VoteReport {
    /// The committee to which all other fields refer.
    pub committee_epoch: CommitteeEpoch,
    /// The id of the newest restart in its committee chain.
    pub restart_id: Option<Digest>,
    /// The restart that began its epoch, unless that is epoch 0.
    pub restart: Option<SignedRestart>,
    /// Whether it has no reason to believe that its log lacks records.
    pub has_complete_log: bool,
    /// Whether it has started to vote.
    pub is_voting: bool,
    /// Its current view timeout.
    pub view_timeout_ms: u64,
    /// The last votes that it received from the caller.
    pub caller_votes: Vec<Bytes>,
    /// Its highest finalization.
    pub finalization: Option<Bytes>,
    /// Its highest notarization or finalization.
    pub highest_block_certificate: Option<Bytes>,
    /// Present once its operator has agreed to a restart.
    pub restart_consent: Option<RestartConsent>,
}

/// What the ledger store of a sealed validator contributes to the root of an all-bank restart.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct StoreReport {
    /// Height of the store's last block.
    pub stored_height: Height,
    /// Its highest certificate of a stored block, and the highest that a peer has shown it.
    pub certificates: [Option<Arc<CertifiedCheckpoint>>; 2],
    /// The uncertified checkpoints that it stores at the requested heights, and the highest that three banks have
    /// signed, each with its own signature.
    #[borsh(deserialize_with = "deserialize_bounded_list::<{ BANK_COUNT + 1 }, _>")]
    pub signed_checkpoints: Vec<(Checkpoint, Signature)>,
}
