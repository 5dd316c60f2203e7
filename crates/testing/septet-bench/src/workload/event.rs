//! Court orders, resolutions and faults that start at a given time.

use super::{Workload, check_range};
use anyhow::{Result, ensure};
use septet_crypto::{BankId, QUORUM};
use septet_ledger::RuleVersion;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// An action and its start time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event {
    pub at_s: f64,
    #[serde(flatten)]
    pub action: Action,
}

/// What an event does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "action", rename_all = "snake_case", deny_unknown_fields)]
pub enum Action {
    /// Freezes consecutive payer ranks, split evenly over `order_count` orders (default 1).
    Freeze {
        label: String,
        first_payer_rank: u32,
        wallet_count: u32,
        approving_banks: Vec<BankId>,
        order_count: Option<u32>,
    },
    /// Lifts the freeze orders that have `label`.
    Unfreeze { label: String, approving_banks: Vec<BankId> },
    /// Reveals a uniform sample of preloaded and acknowledged payments.
    Reveal { payment_count: u32, approving_banks: Vec<BankId> },
    /// Activates `rule_version` with the next block. The genesis has the version before the first such event's.
    ActivateRules { rule_version: RuleVersion, approving_banks: Vec<BankId> },
    /// Replaces the five signing keys and the result key of `bank`, which keeps its operator and its data.
    ReplaceKeys { bank: BankId, approving_banks: Vec<BankId> },
    /// Gives `bank` to a new operator with an empty disk. The old keys then run as a Byzantine bank.
    ReplaceBank { bank: BankId, approving_banks: Vec<BankId> },
    /// Sends SIGKILL.
    Kill(Processes),
    /// Starts the processes that are not running.
    Restart(Processes),
    /// Sends SIGSTOP.
    Pause(Processes),
    /// Sends SIGCONT.
    Resume(Processes),
    /// Deletes the ledger data of killed banks.
    Wipe { banks: Vec<BankId> },
    /// Kills these shard machines of every bank, and deletes their shards.
    WipeShardMachines { shard_machines: Vec<u8> },
    /// Drops traffic between banks of different groups.
    Partition { groups: Vec<Vec<BankId>> },
    /// Removes the partition.
    Heal {},
    /// Makes `banks` corrupt `fraction` of their decryption shares.
    SendBadShares { banks: Vec<BankId>, fraction: f64 },
}

/// Every process of `banks` but their shard machines, and the relays, mailbox hosts and every bank's shard machines
/// with these numbers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Processes {
    pub banks: Vec<BankId>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub relays: Vec<u8>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub hosts: Vec<u8>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub shard_machines: Vec<u8>,
}

impl Processes {
    /// The numbers of the relays, and those of the hosts.
    pub const SERVICE_NUMBERS: [u8; 2] = [1, 2];

    /// Returns all processes of a network.
    pub fn select_all() -> Self {
        Self {
            banks: BankId::ALL.into(),
            relays: Self::SERVICE_NUMBERS.into(),
            hosts: Self::SERVICE_NUMBERS.into(),
            shard_machines: Vec::new(),
        }
    }

    fn validate(&self, workload: &Workload) -> Result<()> {
        check_shard_machines(&self.shard_machines, workload)?;
        for (name, numbers) in [("relays", &self.relays), ("hosts", &self.hosts)] {
            let is_valid = numbers.iter().all(|number| Self::SERVICE_NUMBERS.contains(number));
            ensure!(is_valid, "{name} is {numbers:?}, expected numbers among {:?}", Self::SERVICE_NUMBERS);
        }
        ensure!(*self != Self::default(), "banks, relays, hosts and shard_machines are all empty");
        if self.banks.is_empty() { Ok(()) } else { check_banks("banks", &self.banks) }
    }
}

impl Action {
    /// Returns whether the action commits a resolution.
    pub fn is_resolution(&self) -> bool {
        matches!(self, Self::ActivateRules { .. } | Self::ReplaceKeys { .. } | Self::ReplaceBank { .. })
    }

    /// Returns whether the action injects or removes a fault.
    pub fn is_fault(&self) -> bool {
        !self.is_order() && !self.is_resolution()
    }

    /// Returns whether the action is a court order.
    pub fn is_order(&self) -> bool {
        matches!(self, Self::Freeze { .. } | Self::Unfreeze { .. } | Self::Reveal { .. })
    }
}

impl Event {
    pub(super) fn validate(&self, workload: &Workload) -> Result<()> {
        check_range("at_s", self.at_s, 0.0, workload.get_duration().as_secs_f64())?;
        match &self.action {
            Action::Freeze { first_payer_rank, wallet_count, approving_banks, order_count, .. } => {
                check_range("first_payer_rank", (*first_payer_rank).into(), 1.0, workload.wallet_count.into())?;
                let available_count = workload.wallet_count - first_payer_rank + 1;
                check_range("wallet_count", (*wallet_count).into(), 1.0, available_count.into())?;
                check_range("order_count", order_count.unwrap_or(1).into(), 1.0, (*wallet_count).into())?;
                check_banks("approving_banks", approving_banks)
            }
            Action::Unfreeze { label: lifted_label, approving_banks } => {
                let has_freeze = self
                    .list_earlier_actions(workload)
                    .any(|action| matches!(action, Action::Freeze { label, .. } if label == lifted_label));
                ensure!(has_freeze, "no earlier freeze has label {lifted_label:?}");
                check_banks("approving_banks", approving_banks)
            }
            Action::Reveal { payment_count, approving_banks } => {
                ensure!(*payment_count > 0, "payment_count is 0, expected at least 1");
                check_banks("approving_banks", approving_banks)
            }
            Action::ActivateRules { rule_version, approving_banks } => {
                let min_version = RuleVersion::MIN_OPERATIONAL.0 + 1;
                check_range("rule_version", rule_version.0.into(), min_version.into(), RuleVersion::LATEST.0.into())?;
                check_quorum(approving_banks)
            }
            Action::ReplaceKeys { bank, approving_banks } | Action::ReplaceBank { bank, approving_banks } => {
                check_quorum(approving_banks)?;
                ensure!(
                    approving_banks[0] != *bank,
                    "approving_banks starts with bank {bank}, expected another submitter"
                );
                ensure!(workload.list_honest_banks().contains(bank), "bank {bank} is faulty, expected an honest one");
                let is_repeated = self.list_earlier_actions(workload).any(|action| match action {
                    Action::ReplaceKeys { bank: other, .. } | Action::ReplaceBank { bank: other, .. } => other == bank,
                    _ => false,
                });
                ensure!(!is_repeated, "an earlier event replaces bank {bank} or its keys");
                Ok(())
            }
            Action::Kill(processes)
            | Action::Restart(processes)
            | Action::Pause(processes)
            | Action::Resume(processes) => processes.validate(workload),
            Action::WipeShardMachines { shard_machines } => check_shard_machines(shard_machines, workload),
            Action::Wipe { banks } => {
                for bank in banks {
                    ensure!(self.is_killed(workload, bank), "bank {bank} is running; wipe needs an earlier kill");
                }
                check_banks("banks", banks)
            }
            Action::Partition { groups } => {
                ensure!(groups.len() >= 2, "groups has {} elements, expected at least 2", groups.len());
                check_banks("groups", &groups.concat())
            }
            Action::Heal {} => Ok(()),
            Action::SendBadShares { banks, fraction } => {
                check_range("fraction", *fraction, 0.0, 1.0)?;
                check_banks("banks", banks)
            }
        }
    }

    fn list_earlier_actions<'a>(&self, workload: &'a Workload) -> impl Iterator<Item = &'a Action> {
        let events = workload.list_events_by_time().into_iter();
        events.take_while(move |event| !std::ptr::eq(*event, self)).map(|event| &event.action)
    }

    fn is_killed(&self, workload: &Workload, bank: &BankId) -> bool {
        self.list_earlier_actions(workload).fold(false, |is_killed, action| match action {
            Action::Kill(processes) if processes.banks.contains(bank) => true,
            Action::Restart(processes) if processes.banks.contains(bank) => false,
            _ => is_killed,
        })
    }
}

impl Workload {
    /// Returns the rule version of the genesis.
    pub fn get_first_rule_version(&self) -> RuleVersion {
        let versions = self.events.iter().filter_map(|event| match event.action {
            Action::ActivateRules { rule_version, .. } => Some(RuleVersion(rule_version.0 - 1)),
            _ => None,
        });
        versions.min().unwrap_or(RuleVersion::LATEST)
    }

    /// Lists the honest banks that keep their operator, whose officers the generator acts as.
    pub fn list_officer_banks(&self) -> Vec<BankId> {
        let mut banks = self.list_honest_banks();
        for event in &self.events {
            banks.retain(|other| !matches!(&event.action, Action::ReplaceBank { bank, .. } if bank == other));
        }
        banks
    }

    /// Returns the events in starting order. Simultaneous events keep their order in the file.
    pub fn list_events_by_time(&self) -> Vec<&Event> {
        let mut events: Vec<_> = self.events.iter().collect();
        events.sort_by(|left, right| left.at_s.total_cmp(&right.at_s));
        events
    }
}

fn check_shard_machines(numbers: &[u8], workload: &Workload) -> Result<()> {
    let count = workload.shard_machine_count;
    let is_valid = numbers.iter().all(|number| (1..=count).contains(number));
    ensure!(
        is_valid,
        "shard_machines is {numbers:?}, expected numbers from 1 to shard_machine_count, which is {count}"
    );
    Ok(())
}

fn check_quorum(approving_banks: &[BankId]) -> Result<()> {
    let count = approving_banks.len();
    ensure!(count >= QUORUM, "approving_banks has {count} banks, expected at least {QUORUM}");
    check_banks("approving_banks", approving_banks)
}

pub(super) fn check_banks(name: &str, banks: &[BankId]) -> Result<()> {
    ensure!(!banks.is_empty(), "{name} is empty");
    let mut distinct_banks = BTreeSet::new();
    for bank in banks {
        ensure!(distinct_banks.insert(bank), "{name} lists bank {bank} twice");
    }
    Ok(())
}
