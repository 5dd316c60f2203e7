//! The injected faults that are in effect, and whether they leave a quorum.

use crate::workload::{Action, Processes};
use septet_crypto::{BankId, QUORUM};
use std::collections::BTreeSet;

#[derive(Clone, Default)]
pub struct FaultState {
    killed: BTreeSet<BankId>,
    paused: BTreeSet<BankId>,
    /// The end of a recovery is not observed, so a wiped bank counts as a fault for the rest of the run.
    wiped: BTreeSet<BankId>,
    groups: Vec<Vec<BankId>>,
    killed_relays: BTreeSet<u8>,
    paused_relays: BTreeSet<u8>,
    stopped_shard_machines: BTreeSet<u8>,
    /// Whether wallets reach the banks only through relays.
    pub needs_relay: bool,
    /// The banks with a Byzantine validator or worker.
    pub byzantine: BTreeSet<BankId>,
    /// The banks that corrupt decryption shares.
    pub corrupting: BTreeSet<BankId>,
}

impl FaultState {
    pub fn apply_action(&mut self, action: &Action) {
        match action {
            Action::Kill(Processes { shard_machines, .. })
            | Action::Pause(Processes { shard_machines, .. })
            | Action::WipeShardMachines { shard_machines } => self.stopped_shard_machines.extend(shard_machines),
            Action::Restart(Processes { shard_machines, .. }) | Action::Resume(Processes { shard_machines, .. }) => {
                self.stopped_shard_machines.retain(|number| !shard_machines.contains(number));
            }
            _ => {}
        }
        match action {
            Action::Kill(Processes { banks, relays, .. }) => {
                self.killed.extend(banks);
                self.paused.retain(|bank| !banks.contains(bank));
                self.killed_relays.extend(relays);
                self.paused_relays.retain(|relay| !relays.contains(relay));
            }
            Action::Restart(Processes { banks, relays, .. }) => {
                self.killed.retain(|bank| !banks.contains(bank));
                self.killed_relays.retain(|relay| !relays.contains(relay));
            }
            Action::Pause(Processes { banks, relays, .. }) => {
                self.paused.extend(banks.iter().filter(|bank| !self.killed.contains(bank)));
                self.paused_relays.extend(relays.iter().filter(|relay| !self.killed_relays.contains(relay)));
            }
            Action::Resume(Processes { banks, relays, .. }) => {
                self.paused.retain(|bank| !banks.contains(bank));
                self.paused_relays.retain(|relay| !relays.contains(relay));
            }
            Action::Wipe { banks } => self.wiped.extend(banks),
            Action::Partition { groups } => self.groups.clone_from(groups),
            Action::Heal {} => self.groups.clear(),
            Action::SendBadShares { banks, fraction: 0.0 } => self.corrupting.retain(|bank| !banks.contains(bank)),
            Action::SendBadShares { banks, .. } => self.corrupting.extend(banks),
            Action::WipeShardMachines { .. } => {}
            Action::Freeze { .. } | Action::Unfreeze { .. } | Action::Reveal { .. } => {}
            Action::ActivateRules { .. } | Action::ReplaceKeys { .. } | Action::ReplaceBank { .. } => {}
        }
    }

    /// Returns the value of [`QuorumChange::has_quorum`](crate::history::QuorumChange::has_quorum).
    pub fn has_quorum(&self) -> Option<bool> {
        let running = BankId::ALL.iter().filter(|bank| !self.killed.contains(bank) && !self.paused.contains(bank));
        let honest = running.clone().filter(|bank| !self.wiped.contains(bank) && !self.byzantine.contains(bank));
        let is_ungrouped = |bank: &&BankId| self.groups.iter().all(|group| !group.contains(bank));
        let count_largest_clique = |banks: Vec<&BankId>| {
            let group_sizes = self.groups.iter().map(|group| banks.iter().filter(|bank| group.contains(bank)).count());
            group_sizes.max().unwrap_or(0) + banks.into_iter().filter(is_ungrouped).count()
        };
        // A running bank in no group could relay between all groups.
        let has_relay = running.clone().any(|bank| is_ungrouped(&bank));
        let connected_count = if has_relay { running.count() } else { count_largest_clique(running.collect()) };
        let stopped_relay_count = self.killed_relays.len() + self.paused_relays.len();
        let is_reachable = !self.needs_relay || stopped_relay_count < Processes::SERVICE_NUMBERS.len();
        let has_all_shards = self.stopped_shard_machines.len() < 2;
        let has_honest_quorum = is_reachable && has_all_shards && count_largest_clique(honest.collect()) >= QUORUM;
        (has_honest_quorum || connected_count < QUORUM).then_some(has_honest_quorum)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn derives_the_quorum_from_the_faults() {
        let mut state = FaultState { needs_relay: true, ..FaultState::default() };
        for (action, expected) in [
            ("action = 'partition'\ngroups = [[1, 2], [3, 4, 5, 6, 7]]", Some(true)),
            ("action = 'pause'\nbanks = [3]", Some(false)),
            ("action = 'heal'", Some(true)),
            ("action = 'kill'\nbanks = [1, 2, 3]", Some(false)),
            ("action = 'restart'\nbanks = [3]", Some(true)),
            ("action = 'kill'\nrelays = [1]\nhosts = [1, 2]", Some(true)),
            ("action = 'pause'\nrelays = [1, 2]", None),
            ("action = 'restart'\nrelays = [1]", Some(true)),
            ("action = 'partition'\ngroups = [[3], [4]]", None),
        ] {
            state.apply_action(&toml::from_str(action).unwrap());
            assert_eq!(state.has_quorum(), expected, "after {action}");
        }
    }
}
