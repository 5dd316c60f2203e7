//! The part of the ledger's state that the first release lacks.

use super::{CircuitHistory, freeze_run::FreezeRun, members::Membership};
use crate::{CourtKeys, RuleSchedule, RuleVersion};
use borsh::{BorshDeserialize, BorshSerialize};
use std::sync::Arc;

/// The first field of [`LedgerState`](super::LedgerState), so that prefixing the first release's encoding of a state
/// with that of `StateExtension::new(RuleVersion::V1)` migrates it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct StateExtension {
    /// The rule version and its next change.
    pub rules: RuleSchedule,
    /// The keys to which orders may send their results.
    pub court_keys: Arc<CourtKeys>,
    /// The later ceremonies and the retired circuits.
    pub circuits: Arc<CircuitHistory>,
    pub(super) freeze_run: Option<FreezeRun>,
    pub(super) membership: Arc<Membership>,
}

impl StateExtension {
    /// Returns the extension of a ledger that starts under `rule_version`.
    pub fn new(rule_version: RuleVersion) -> Self {
        Self {
            rules: RuleSchedule { current: rule_version, pending: None },
            court_keys: Arc::default(),
            circuits: Arc::default(),
            freeze_run: None,
            membership: Arc::default(),
        }
    }
}
