//! Versions of the execution rules, and the heights from which they apply.

use crate::{Height, Rejection};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::fmt;

/// A version of the execution rules. A ledger may name a version that this software lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct RuleVersion(pub u8);

impl RuleVersion {
    /// The first rules.
    pub const V1: Self = Self(1);
    /// The rules that `docs/protocol/execution.md` marks with "from version 2".
    pub const V2: Self = Self(2);
    /// The rules that `docs/protocol/execution.md` marks with "from version 3".
    pub const V3: Self = Self(3);
    /// The rules that `docs/protocol/execution.md` marks with "from version 4".
    pub const V4: Self = Self(4);
    /// The rules that `docs/protocol/execution.md` marks with "from version 5".
    pub const V5: Self = Self(5);
    /// The highest version that this software executes.
    pub const LATEST: Self = Self::V5;

    /// The lowest version under which consoles serve, and operators pass resolutions other than an activation.
    ///
    /// Earlier versions lack rules on which that work relies. They still execute, so that a ledger can replay its
    /// history, settle payments and activate the next version.
    pub const MIN_OPERATIONAL: Self = Self::V3;

    /// Returns whether this software executes the version.
    pub fn is_supported(self) -> bool {
        (Self::V1..=Self::LATEST).contains(&self)
    }
}

impl fmt::Display for RuleVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// A change of the rule version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct RuleActivation {
    /// The new version.
    pub rule_version: RuleVersion,
    /// The first block that is executed under it.
    pub height: Height,
}

/// The rule version of the last executed block, and the change that five banks have scheduled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct RuleSchedule {
    /// The version in force.
    pub current: RuleVersion,
    /// The next version, if it is committed and its height is not reached.
    pub pending: Option<RuleActivation>,
}

/// The ledger's rule version is below the one that an action needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the ledger runs rule version {current}, and this needs version {required}; to finish the upgrade, the banks' \
     operators activate each later version, starting with `septet resolution propose rules --rule-version {}`",
    current.0 + 1
)]
pub struct OutdatedRulesError {
    current: RuleVersion,
    required: RuleVersion,
}

impl RuleSchedule {
    /// Fails unless `required` or a later version is in force.
    pub fn require_version(&self, required: RuleVersion) -> Result<(), OutdatedRulesError> {
        if self.current < required { Err(OutdatedRulesError { current: self.current, required }) } else { Ok(()) }
    }

    /// Returns the version under which the block at `height`, the next one, is executed.
    pub fn get_version_at(&self, height: Height) -> RuleVersion {
        self.pending.filter(|pending| pending.height <= height).map_or(self.current, |pending| pending.rule_version)
    }

    pub(crate) fn advance_to(&mut self, height: Height) {
        self.current = self.get_version_at(height);
        self.pending.take_if(|pending| pending.height <= height);
    }

    /// Schedules `activation` for `next_height` at the earliest.
    ///
    /// The outcome must not depend on [`RuleVersion::LATEST`], which differs between banks during an upgrade. A second
    /// resolution can only lower the height, so a withheld one cannot postpone a correction.
    pub(crate) fn schedule(&mut self, activation: RuleActivation, next_height: Height) -> Result<(), Rejection> {
        if self.current.0.checked_add(1) != Some(activation.rule_version.0) {
            return Err(Rejection::WrongRuleVersion);
        }
        let height = self.pending.map_or(activation.height, |pending| pending.height.min(activation.height));
        self.pending = Some(RuleActivation { height: height.max(next_height), ..activation });
        Ok(())
    }
}
