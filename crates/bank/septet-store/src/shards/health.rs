//! Which copies a read asks last. No answer depends on it.

use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(super) struct CopyHealth {
    /// The machines that have failed or delayed a call since their last response.
    late_machines: BTreeSet<String>,
    /// By machine, the shards that it has refused since it last answered for them or a pass confirmed them.
    refused_shards: BTreeMap<String, BTreeSet<usize>>,
}

impl CopyHealth {
    pub fn record_delay(&mut self, machine: &str) {
        self.late_machines.insert(machine.to_owned());
    }

    pub fn record_response(&mut self, machine: &str) {
        self.late_machines.remove(machine);
    }

    pub fn set_refusal(&mut self, machine: &str, shard: usize, is_refused: bool) {
        if is_refused {
            self.refused_shards.entry(machine.to_owned()).or_default().insert(shard);
        } else if let Some(shards) = self.refused_shards.get_mut(machine) {
            shards.remove(&shard);
        }
    }

    /// The copy with the lower result is asked first. A late copy may answer, but one that has refused will not.
    pub fn get_rank(&self, machine: &str, shard: usize) -> (bool, bool) {
        let is_refused = self.refused_shards.get(machine).is_some_and(|shards| shards.contains(&shard));
        (is_refused, self.late_machines.contains(machine))
    }
}
