//! The part of the ledger's state that the first release lacks.

use super::{CircuitHistory, HoldState, MonthKeys, freeze_run::FreezeRun, members::Membership};
use crate::{CourtKeys, RuleSchedule, RuleVersion, Sequence};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::BANK_COUNT;
use std::{io, sync::Arc};

/// The first field of [`LedgerState`](super::LedgerState), so that prefixing the first release's encoding of a state
/// with that of `StateExtension::new(RuleVersion::V1)` migrates it.
#[derive(Clone, Debug)]
pub struct StateExtension {
    /// The rule version and its next change.
    pub rules: RuleSchedule,
    /// The keys to which orders may send their results.
    pub court_keys: Arc<CourtKeys>,
    /// The later ceremonies and the retired circuits.
    pub circuits: Arc<CircuitHistory>,
    pub(super) freeze_run: Option<FreezeRun>,
    pub(super) membership: Arc<Membership>,
    /// For each bank, the deadline of the last resolution that set its issuance limit. It is 0 before rule version 3.
    pub(super) issuance_limit_deadlines_ms: [u64; BANK_COUNT],
    /// The version and the entry of the newest service directory that a resolution has set, from rule version 4.
    pub directory_entry: Option<(u32, Sequence)>,
    /// The monthly tracing keys, from rule version 4.
    pub month_keys: Arc<MonthKeys>,
    /// The holds and seizures, from rule version 4.
    pub holds: HoldState,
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
            issuance_limit_deadlines_ms: [0; BANK_COUNT],
            directory_entry: None,
            month_keys: Arc::default(),
            holds: HoldState::default(),
        }
    }
}

/// The rule version is also the version of this encoding, so the stored and certified states of versions 1 and 2 keep
/// their bytes.
impl BorshSerialize for StateExtension {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
            rules,
            court_keys,
            circuits,
            freeze_run,
            membership,
            issuance_limit_deadlines_ms,
            directory_entry,
            month_keys,
            holds,
        } = self;
        (rules, court_keys, circuits, freeze_run, membership).serialize(writer)?;
        if rules.current >= RuleVersion::V3 {
            issuance_limit_deadlines_ms.serialize(writer)?;
        }
        if rules.current >= RuleVersion::V4 {
            (directory_entry, month_keys, holds).serialize(writer)?;
        }
        Ok(())
    }
}

impl BorshDeserialize for StateExtension {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (rules, court_keys, circuits, freeze_run, membership): (RuleSchedule, _, _, _, _) =
            BorshDeserialize::deserialize_reader(reader)?;
        let issuance_limit_deadlines_ms = if rules.current >= RuleVersion::V3 {
            BorshDeserialize::deserialize_reader(reader)?
        } else {
            [0; BANK_COUNT]
        };
        let (directory_entry, month_keys, holds) = if rules.current >= RuleVersion::V4 {
            BorshDeserialize::deserialize_reader(reader)?
        } else {
            Default::default()
        };
        Ok(Self {
            rules,
            court_keys,
            circuits,
            freeze_run,
            membership,
            issuance_limit_deadlines_ms,
            directory_entry,
            month_keys,
            holds,
        })
    }
}
