//! Random changes and faults of the banks' shard machines, beside the other steps of a scenario.

use std::{collections::BTreeMap, io};

use rand::{RngExt as _, SeedableRng as _, seq::IndexedRandom as _};
use rand_chacha::ChaCha8Rng;
use septet_crypto::BankId;
use septet_store::{MemoryDisk, MemoryShards, ShardFault, ShardLink as _};

use crate::Cluster;

/// Each bank draws its list from this many machines.
const MACHINE_COUNT: usize = 8;
/// The lengths that a list can have. An empty one keeps the keys on the validator, or moves them back.
const LIST_LENGTHS: [usize; 6] = [0, 2, 2, 3, 5, MACHINE_COUNT];

#[derive(Debug)]
enum ShardStep {
    None,
    ChangeList,
    Fail(ShardFault),
    FailWrites(u64),
    LosePower,
    EraseDisk,
    RestoreDisk,
    /// Stops all machines, so that the bank can neither execute nor answer.
    StopAll,
}

/// Its random numbers are separate from the simulation's.
pub struct ShardFaults {
    rng: ChaCha8Rng,
    machines: Vec<String>,
    /// Earlier disks of each bank's machines. After an all-bank restart, they can have keys of lost blocks.
    old_disks: BTreeMap<BankId, Vec<MemoryDisk>>,
    /// The machines whose disks fail, and which lose their unsynced writes when the step ends.
    failing_disks: Vec<(BankId, String)>,
}

impl ShardFaults {
    pub fn new(seed: u64) -> Self {
        let machines = (1..=MACHINE_COUNT).map(|number| format!("shard-{number}")).collect();
        Self { rng: ChaCha8Rng::seed_from_u64(seed), machines, old_disks: BTreeMap::new(), failing_disks: Vec::new() }
    }

    /// Applies one step to each bank. No bank loses a machine's disk unless every shard has two copies.
    pub fn start_faults(&mut self, cluster: &Cluster) {
        for bank in BankId::ALL {
            let shards = cluster.get_shards(bank);
            let list = shards.list_machines();
            let is_complete = shards.get_report().is_some_and(|report| report.incomplete_shard_count == 0);
            let step = if list.is_none() { ShardStep::ChangeList } else { self.draw_step(is_complete) };
            let machine = list.unwrap_or_default().choose(&mut self.rng).unwrap_or(&self.machines[0]).clone();
            tracing::info!(%bank, machine, ?step, report = ?shards.get_report(), "applying a step to the shards");
            self.apply_step(bank, &shards, machine, step);
        }
    }

    /// Ends the faults. Erased and restored disks stay.
    pub fn end_faults(&mut self, cluster: &Cluster) {
        for bank in BankId::ALL {
            self.machines.iter().for_each(|machine| cluster.get_shards(bank).set_fault(machine, None));
        }
        for (bank, machine) in self.failing_disks.drain(..) {
            let shards = cluster.get_shards(bank);
            shards.replace_disk(&machine, shards.get_disk(&machine).copy_after_torn_writes(self.rng.random()));
        }
    }

    fn draw_step(&mut self, is_complete: bool) -> ShardStep {
        match self.rng.random_range(0..20) {
            0..3 => ShardStep::ChangeList,
            3..5 => ShardStep::Fail(ShardFault::Paused),
            5..7 => ShardStep::Fail(ShardFault::StoppedAfter(self.rng.random_range(0..100))),
            7..9 => ShardStep::FailWrites(self.rng.random_range(0..300)),
            9..11 => ShardStep::LosePower,
            11..13 if is_complete => ShardStep::EraseDisk,
            13..16 if is_complete => ShardStep::RestoreDisk,
            16 => ShardStep::StopAll,
            _ => ShardStep::None,
        }
    }

    fn apply_step(&mut self, bank: BankId, shards: &MemoryShards, machine: String, step: ShardStep) {
        let (disk, old_disks) = (shards.get_disk(&machine), self.old_disks.entry(bank).or_default());
        old_disks.push(disk.copy_after_power_loss());
        match step {
            ShardStep::None => {}
            ShardStep::ChangeList => {
                let length = LIST_LENGTHS[self.rng.random_range(0..LIST_LENGTHS.len())];
                shards.set_machines(self.machines.sample(&mut self.rng, length).cloned().collect());
            }
            ShardStep::Fail(fault) => shards.set_fault(&machine, Some(fault)),
            ShardStep::FailWrites(count) => {
                disk.fail_writes_from(disk.get_write_count() + count, io::ErrorKind::StorageFull);
                self.failing_disks.push((bank, machine));
            }
            ShardStep::LosePower => shards.replace_disk(&machine, disk.copy_after_torn_writes(self.rng.random())),
            ShardStep::EraseDisk => shards.replace_disk(&machine, MemoryDisk::default()),
            ShardStep::RestoreDisk => {
                let old_disk = &old_disks[self.rng.random_range(0..old_disks.len())];
                shards.replace_disk(&machine, old_disk.copy_after_power_loss());
            }
            ShardStep::StopAll => {
                self.machines.iter().for_each(|machine| shards.set_fault(machine, Some(ShardFault::Stopped)));
            }
        }
    }
}
