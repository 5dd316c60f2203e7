//! The part of the ledger's state that fits in memory.

use super::{Block, BlockError, CircuitHistory, FreezeState, Issuance, KeyState, StateExtension, anchors::Anchors};
use crate::{
    Anchor, Checkpoint, CircuitKind, CircuitParameters, CommitteeEpoch, Genesis, Height, OrderKind, RuleVersion,
    Sequence, merkle_log::Frontier,
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{BANK_COUNT, BankId, Digest, EscrowPoint, KeyEpoch, NoteFrontier, OrderId, PublicKey, hash_value};
use septet_proof::circuit::Circuit;
use serde::Serialize;
use std::sync::Arc;

/// The settings that a checkpoint commits to by its `parameters_hash`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct PublicParameters {
    /// The key to which payments and identity records are encrypted, once key generation is complete.
    pub escrow_key: Option<EscrowPoint>,
    /// The accepted circuits, oldest first.
    pub circuits: Vec<CircuitParameters>,
    /// Each bank's current approval key.
    pub approval_keys: [PublicKey; BANK_COUNT],
    /// The result of [`combine_key_hashes`](super::combine_key_hashes).
    pub key_state_hash: Digest,
}

impl PublicParameters {
    /// Returns the digest that a checkpoint holds.
    pub fn compute_hash(&self) -> Digest {
        hash_value("septet/public-parameters/v1", self)
    }

    /// Returns the parameters of `circuit_version`.
    pub fn get_circuit(&self, circuit_version: u8) -> Option<&CircuitParameters> {
        self.circuits.iter().find(|circuit| circuit.circuit_version == circuit_version)
    }

    /// Returns the newest accepted parameters of `circuit`.
    pub fn find_circuit(&self, circuit: &Circuit) -> Option<&CircuitParameters> {
        self.circuits.iter().rfind(|parameters| parameters.get_circuit_hash() == Some(circuit.hash))
    }

    /// Returns whether the proofs of an accepted circuit depend on a monthly key.
    pub fn needs_month_keys(&self) -> bool {
        self.circuits.iter().any(|circuit| circuit.get_kind() != CircuitKind::Payment)
    }
}

/// A committed order without its content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct OrderSummary {
    /// The order's id.
    pub order_id: OrderId,
    /// The order's kind.
    pub kind: OrderKind,
    /// The order's entry. For a freeze this is the cutoff.
    pub sequence: Sequence,
    /// Time of the block that sequenced the order.
    pub time_ms: u64,
}

/// A bank that sent a bad decryption share for an order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Blame {
    /// The bank that signed the bad share.
    pub bank: BankId,
    /// The order that the share was for.
    pub order_id: OrderId,
    /// The key epoch of the share.
    pub epoch: KeyEpoch,
    /// The entry that holds the evidence.
    pub sequence: Sequence,
}

/// The state after one block. A clone is cheap, because it shares the large parts until they change.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct LedgerState {
    /// The state that later rule versions have added.
    pub extension: StateExtension,
    /// The commitment to this state.
    pub checkpoint: Checkpoint,
    /// The last leaf of the history log, or the ledger id at height 0.
    pub block_hash: Digest,
    /// The last block's `consensus_data`.
    pub consensus_data: Vec<u8>,
    /// The Merkle log of entries.
    pub ledger: Frontier,
    /// The Merkle log of recorded blocks.
    pub history: Frontier,
    /// The keys and circuits.
    pub parameters: Arc<PublicParameters>,
    /// The key epochs.
    pub keys: Arc<KeyState>,
    /// The freeze list.
    pub freezes: Arc<FreezeState>,
    /// Each bank's deposits and withdrawals.
    pub issuance: [Issuance; BANK_COUNT],
    /// Every committed order, in ledger order.
    pub orders: Arc<Vec<OrderSummary>>,
    /// The entry of every resolution, in ledger order.
    pub resolutions: Arc<Vec<Sequence>>,
    /// Every blame, in ledger order.
    pub blames: Arc<Vec<Blame>>,
    pub(super) anchors: Arc<Anchors>,
    /// For each bank, the block time from which its evidence is verified again.
    pub(super) blame_resume_times_ms: [u64; BANK_COUNT],
    pub(super) ceremony_byte_counts: [u64; BANK_COUNT],
    /// For each bank, the least deadline of a resolution that replaces its approval key.
    pub(super) min_approval_key_deadlines_ms: [u64; BANK_COUNT],
    /// The same for its encryption key.
    pub(super) min_encryption_key_deadlines_ms: [u64; BANK_COUNT],
    /// The same for an increase of its issuance limit.
    pub(super) min_issuance_limit_deadlines_ms: [u64; BANK_COUNT],
}

impl LedgerState {
    pub(super) fn new(genesis: &Genesis, notes: &NoteFrontier) -> Self {
        let keys = KeyState::new(genesis);
        let freezes = FreezeState::new(genesis.freeze_interval_ms);
        let parameters = PublicParameters {
            escrow_key: None,
            circuits: genesis.test_network.iter().flat_map(|network| network.circuits.clone()).collect(),
            approval_keys: genesis.founding_banks.each_ref().map(|bank| bank.approval_key),
            key_state_hash: keys.compute_hash(),
        };
        let checkpoint = Checkpoint {
            ledger_id: genesis.get_ledger_id(),
            height: Height::ZERO,
            committee_epoch: CommitteeEpoch::default(),
            time_ms: 0,
            previous_hash: Digest::default(),
            entry_count: 0,
            ledger_root: Frontier::default().compute_root(),
            history_root: Frontier::default().compute_root(),
            anchor: Anchor { time_ms: 0, root: notes.compute_root(), note_count: notes.note_count() },
            note_count: notes.note_count(),
            freeze_root: freezes.get_tree().root(),
            parameters_hash: parameters.compute_hash(),
        };
        let mut extension = StateExtension::new(genesis.format_version);
        extension.circuits = CircuitHistory::new(genesis).into();
        Self {
            extension,
            checkpoint,
            block_hash: checkpoint.ledger_id.0,
            consensus_data: Vec::new(),
            ledger: Frontier::default(),
            history: Frontier::default(),
            parameters: Arc::new(parameters),
            keys: Arc::new(keys),
            freezes: Arc::new(freezes),
            issuance: genesis.issuance_limits.map(|limit| Issuance { limit, deposited: 0, withdrawn: 0 }),
            orders: Arc::default(),
            resolutions: Arc::default(),
            blames: Arc::default(),
            blame_resume_times_ms: [0; BANK_COUNT],
            ceremony_byte_counts: [0; BANK_COUNT],
            min_approval_key_deadlines_ms: [0; BANK_COUNT],
            min_encryption_key_deadlines_ms: [0; BANK_COUNT],
            min_issuance_limit_deadlines_ms: [0; BANK_COUNT],
            anchors: Arc::new(Anchors::new(genesis.anchor_lifetime_ms)),
        }
    }

    /// Returns the rule version of the last executed block, or of the block that is being executed.
    pub fn get_rule_version(&self) -> RuleVersion {
        self.extension.rules.current
    }

    pub(super) fn check_successor(&self, block: &Block) -> Result<(), BlockError> {
        let (expected, previous) = (self.checkpoint.height + 1, self.checkpoint.time_ms);
        require(block.height == expected, BlockError::WrongHeight { actual: block.height, expected })?;
        let rule_version = self.extension.rules.get_version_at(block.height);
        require(rule_version.is_supported(), BlockError::UnsupportedRules { rule_version, height: block.height })?;
        require(block.time_ms > previous, BlockError::TimeNotIncreasing { actual: block.time_ms, previous })
    }

    pub(super) fn get_next_sequence(&self) -> Sequence {
        Sequence(self.checkpoint.entry_count)
    }
}

pub(crate) fn require<E>(condition: bool, error: E) -> Result<(), E> {
    if condition { Ok(()) } else { Err(error) }
}
