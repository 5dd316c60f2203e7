//! Random faults under random load.

use std::{cell::Cell, collections::BTreeSet, convert::Infallible, ops::Range, sync::Arc, time::Duration};

use anyhow::{Context as _, Result};
use commonware_runtime::{Clock as _, Supervisor as _, deterministic};
use rand::{
    RngExt as _,
    seq::{IndexedRandom as _, SliceRandom as _},
};
use septet_crypto::{BANK_COUNT, BankId, MAX_FAULTY_BANKS, QUORUM};
use septet_ledger::CommitteeEpoch;

use crate::{
    Clients, Cluster, CrashKind, DiskImages, InitialState, ProcessId, RunSummary, run_simulation, shards::ShardFaults,
};

const STEP_COUNT: usize = 16;
/// One seed in this many applies its faults to a resharing of the escrow key and the monthly key.
const RESHARING_SEED_INTERVAL: u64 = 8;
/// One seed in this many applies its faults to key generation, which takes most of the CPU time of such a run.
const GENESIS_SEED_INTERVAL: u64 = 16;
/// One seed in this many continues with the loss of three or more disks, and with an all-bank restart.
const RESTART_SEED_INTERVAL: u64 = 2;
/// One seed in this many has no shard machines. In the others, each bank has its own number of them.
const UNSHARDED_SEED_INTERVAL: u64 = 3;
/// Seeds with these remainders modulo 5 also have holds, seizures, burns and lifts.
const SEIZURE_SEED_REMAINDERS: Range<u64> = 0..3;
/// Seeds with these remainders modulo 7 also change the committee.
const COMMITTEE_SEED_REMAINDERS: Range<u64> = 0..3;
/// Longer than validators keep blocks, so that a bank that was absent needs state transfer.
const IDLE_DURATION: Duration = Duration::from_secs(100);

/// Runs the scenario of `seed`, and returns an error that names the first violation of safety or liveness.
pub fn run_random_scenario(seed: u64) -> Result<RunSummary> {
    let initial_state =
        if seed.is_multiple_of(GENESIS_SEED_INTERVAL) { InitialState::Genesis } else { InitialState::KeyGenerated };
    run_simulation(seed, initial_state, async |cluster, clients| {
        if seed % RESHARING_SEED_INTERVAL == 4 {
            clients.start_resharing();
        }
        let rng = cluster.context.child("rng");
        let shard_faults = (!seed.is_multiple_of(UNSHARDED_SEED_INTERVAL)).then(|| ShardFaults::new(seed));
        let mut scenario = Scenario {
            cluster,
            clients,
            rng,
            recovering_banks: BTreeSet::new(),
            backup: DiskImages::default(),
            shard_faults,
            seizure_count: SEIZURE_SEED_REMAINDERS.contains(&(seed % 5)).then(Cell::default),
            requested_epoch: COMMITTEE_SEED_REMAINDERS.contains(&(seed % 7)).then(CommitteeEpoch::default),
        };
        for _ in 0..STEP_COUNT {
            scenario.run_step().await?;
        }
        if seed % RESTART_SEED_INTERVAL == 1 {
            for _ in 0..scenario.rng.random_range(1..=2) {
                scenario.lose_disks().await.context("the restart after lost disks failed")?;
            }
            for _ in 0..STEP_COUNT / 4 {
                scenario.run_step().await?;
            }
        }
        Ok(())
    })
}

#[derive(Debug)]
enum Step {
    CrashProcess(ProcessId, CrashKind),
    CrashBanks(Vec<BankId>, CrashKind),
    RestartBanks(Vec<BankId>, CrashKind),
    StartBanks(Vec<BankId>),
    FailWrites(ProcessId, u64),
    EraseDisks(BankId),
    RestoreBackup(BankId),
    Partition {
        banks: Vec<BankId>,
        is_one_way: bool,
    },
    SetRoundTrip(Duration),
    /// Limits both directions of the banks' links to this many bits per second.
    SetBandwidth(Vec<BankId>, u64),
    SetPacketLoss(f64),
    SetSyncDuration(Vec<BankId>, Duration),
    SetClockOffset(BankId, i64),
    Idle,
    /// Leaves only five banks, which must then commit a payment.
    RequireProgress,
    /// Ends all faults, and takes a backup that later votes make outdated.
    RecoverAndBackUp,
}

struct Scenario<'a> {
    cluster: &'a Arc<Cluster>,
    clients: &'a Arc<Clients>,
    rng: deterministic::Context,
    /// Banks that have lost a disk and have not caught up. They count against the two tolerated faults.
    recovering_banks: BTreeSet<BankId>,
    backup: DiskImages,
    shard_faults: Option<ShardFaults>,
    /// The number of seizures that have started, or `None` if the seed has none.
    seizure_count: Option<Cell<usize>>,
    /// The epoch that the last change of the committee starts, or `None` if the seed has no changes.
    requested_epoch: Option<CommitteeEpoch>,
}

impl Scenario<'_> {
    fn draw_step(&mut self) -> Step {
        let rng = &mut self.rng;
        let bank_count = rng.random_range(1..=4);
        let banks: Vec<_> = BankId::ALL.sample(rng, bank_count).copied().collect();
        let processes = ProcessId::list_processes(&banks);
        let process = processes[rng.random_range(0..processes.len())];
        let kind = [CrashKind::Kill, CrashKind::PowerLoss, CrashKind::TornWrites][rng.random_range(0..3)];
        match rng.random_range(0..100) {
            0..8 => Step::CrashProcess(process, kind),
            8..16 => Step::CrashBanks(banks, kind),
            16..24 => Step::RestartBanks(banks, kind),
            24..30 => Step::RestartBanks(BankId::ALL.into(), kind),
            30..36 => Step::StartBanks(banks),
            36..44 => Step::StartBanks(BankId::ALL.into()),
            44..50 => Step::FailWrites(process, rng.random_range(0..40)),
            50..56 => Step::EraseDisks(banks[0]),
            56..62 => Step::RestoreBackup(banks[0]),
            62..69 => Step::Partition { banks, is_one_way: rng.random() },
            69..72 => Step::Partition { banks: Vec::new(), is_one_way: false },
            72..75 => Step::SetBandwidth(banks, 250_000 << rng.random_range(0..6)),
            75..76 => Step::SetPacketLoss(rng.random_range(0.0..0.1)),
            76..79 => Step::SetRoundTrip(draw_duration(rng, 0.2, 600.0)),
            79..82 => Step::SetSyncDuration(banks, draw_duration(rng, 1.0, 300.0)),
            82..87 => Step::SetClockOffset(banks[0], rng.random_range(-20_000..20_000) >> rng.random_range(0..5)),
            87..88 => Step::Idle,
            88..94 => Step::RequireProgress,
            _ => Step::RecoverAndBackUp,
        }
    }

    async fn run_step(&mut self) -> Result<()> {
        let step = self.draw_step();
        tracing::info!(time = ?self.cluster.context.current(), ?step, "applying a step");
        self.apply_step(&step).await.with_context(|| format!("step {step:?} failed"))?;
        self.draw_committee_change();
        let duration = draw_duration(&mut self.rng, 20.0, 5_000.0);
        self.shard_faults.iter_mut().for_each(|faults| faults.start_faults(self.cluster));
        septet_link::run_with_timeout(&self.cluster.context, duration, self.generate_load()).await;
        self.shard_faults.iter_mut().for_each(|faults| faults.end_faults(self.cluster));
        if let Step::FailWrites(process, _) = step {
            self.cluster.crash_process(process, CrashKind::TornWrites);
        }
        for bank in self.recovering_banks.clone() {
            if self.cluster.get_status(bank).await.is_some_and(|status| status.is_ready) {
                self.recovering_banks.remove(&bank);
            }
        }
        Ok(())
    }

    /// Starts a change of the committee in one step of four, unless the previous one is pending.
    fn draw_committee_change(&mut self) {
        if let Some(epoch) = &mut self.requested_epoch
            && *epoch == self.cluster.get_committees().get_newest().get_epoch()
            && self.rng.random_ratio(1, 4)
        {
            epoch.0 += 1;
            self.clients.start_committee_change();
        }
    }

    async fn apply_step(&mut self, step: &Step) -> Result<()> {
        let cluster = self.cluster;
        match *step {
            Step::CrashProcess(process, kind) => cluster.crash_process(process, kind),
            Step::CrashBanks(ref banks, kind) => cluster.crash_banks(banks, kind),
            Step::RestartBanks(ref banks, kind) => {
                cluster.crash_banks(banks, kind);
                cluster.start_banks(banks);
            }
            Step::StartBanks(ref banks) => cluster.start_banks(banks),
            Step::FailWrites(process, write_count) => cluster.fail_writes_after(process, write_count),
            Step::EraseDisks(_) | Step::RestoreBackup(_) if self.recovering_banks.len() == MAX_FAULTY_BANKS => {}
            Step::EraseDisks(bank) | Step::RestoreBackup(bank) if !self.has_other_history_copy(bank)? => {}
            Step::EraseDisks(bank) | Step::RestoreBackup(bank) => {
                self.recovering_banks.insert(bank);
                let empty_disks = DiskImages::default();
                cluster.replace_disks(
                    &[bank],
                    if matches!(step, Step::EraseDisks(_)) { &empty_disks } else { &self.backup },
                );
                cluster.start_banks(&[bank]);
            }
            Step::Partition { ref banks, is_one_way } => cluster.partition_banks(banks, is_one_way),
            Step::SetRoundTrip(round_trip) => cluster.set_round_trip(round_trip),
            Step::SetBandwidth(ref banks, bits_per_s) => {
                cluster.set_bandwidth(banks, Some(bits_per_s), Some(bits_per_s))
            }
            Step::SetPacketLoss(probability) => cluster.set_packet_loss(probability),
            Step::SetSyncDuration(ref banks, duration) => cluster.set_sync_duration(banks, duration),
            Step::SetClockOffset(bank, offset_ms) => cluster.set_clock_offset(bank, offset_ms),
            Step::Idle => cluster.context.sleep(IDLE_DURATION).await,
            Step::RequireProgress => self.require_progress(QUORUM).await?,
            Step::RecoverAndBackUp => {
                self.backup = cluster.copy_disks();
                self.require_progress(BANK_COUNT).await?;
                cluster.context.sleep(Duration::from_secs(5)).await;
            }
        }
        Ok(())
    }

    /// Returns whether a bank besides `bank` has every block. Until one has, readiness tells operators to replace no disk.
    fn has_other_history_copy(&self, bank: BankId) -> Result<bool> {
        for other_bank in
            BankId::ALL.into_iter().filter(|&other| other != bank && !self.recovering_banks.contains(&other))
        {
            if !self.cluster.open_store_copy(other_bank)?.get_reader().has_gap() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Stops up to two banks, and later erases three to seven disks under load, or replaces them with older ledger stores.
    /// Then it restarts the ledger. The blocks that the restart loses can have times in the future.
    async fn lose_disks(&mut self) -> Result<()> {
        let cluster = self.cluster;
        self.require_progress(BANK_COUNT).await?;
        self.clients.wait_for_tasks().await?;
        self.recovering_banks.clear();
        cluster.context.sleep(Duration::from_secs(1)).await;
        let mut ledger_copies = cluster.copy_disks();
        let mut banks = BankId::ALL;
        banks.shuffle(&mut self.rng);
        let (lost_count, stopped_count) = (self.rng.random_range(3..=BANK_COUNT), self.rng.random_range(0..=2));
        let copy_count = self.rng.random_range(if lost_count == BANK_COUNT { 1 } else { 0 }..=lost_count);
        let clock_offset_ms = if lost_count >= QUORUM && stopped_count == 2 && self.rng.random() { 20_000 } else { 0 };
        tracing::info!(?banks, lost_count, stopped_count, copy_count, clock_offset_ms, "losing disks");
        cluster.crash_banks(&banks[BANK_COUNT - stopped_count..], CrashKind::Kill);
        banks.iter().for_each(|&bank| cluster.set_clock_offset(bank, clock_offset_ms));
        let duration = draw_duration(&mut self.rng, 200.0, 5_000.0);
        septet_link::run_with_timeout(&cluster.context, duration, self.generate_load()).await;
        cluster.crash_banks(&banks, [CrashKind::Kill, CrashKind::TornWrites][self.rng.random_range(0..2)]);
        if lost_count >= QUORUM {
            self.clients.abort_tasks();
            cluster.monitor.lock().forget_checkpoints();
        }
        ledger_copies.retain_ledgers(&banks[..copy_count]);
        cluster.replace_disks(&banks[..lost_count], &ledger_copies);
        cluster.reset_conditions();
        cluster.seal_logs().await?;
        if self.rng.random() {
            cluster.erase_committees(banks[0]);
        }
        if self.rng.random() {
            cluster.start_banks(&banks);
            banks.iter().for_each(|&bank| cluster.permit_exit(ProcessId::Validator(bank)));
            cluster.context.sleep(draw_duration(&mut self.rng, 50.0, 2_000.0)).await;
            cluster.crash_banks(&banks[..self.rng.random_range(1..=BANK_COUNT)], CrashKind::PowerLoss);
        }
        cluster.restart_with_discards().await?;
        self.backup = DiskImages::default();
        if lost_count < QUORUM {
            return self.clients.require_all_acknowledgements();
        }
        let voided_count = self.clients.discard_lost_acknowledgements()?;
        tracing::info!(voided_count, "the restart has voided certificates");
        Ok(())
    }

    /// Connects `bank_count` running banks, among them five with their disks, and cuts off the others.
    async fn require_progress(&mut self, bank_count: usize) -> Result<()> {
        let mut banks = BankId::ALL;
        banks.shuffle(&mut self.rng);
        banks.sort_by_key(|bank| self.recovering_banks.contains(bank));
        let banks = &banks[..bank_count];
        tracing::info!(?banks, "requiring progress");
        self.cluster.reset_conditions();
        self.cluster.partition_banks(banks, false);
        self.cluster.start_banks(banks);
        self.cluster.wait_until_ready(banks).await?;
        self.cluster.write_back_ledgers()?;
        self.clients.settle_payment().await.map(drop)
    }

    async fn generate_load(&self) -> Infallible {
        let mut rng = self.cluster.context.child("rng");
        loop {
            match rng.random_range(0..20) {
                0 => self.clients.start_freeze(),
                1..3 => self.clients.start_payments(2),
                index @ 3..8 => self.clients.start_conflict(crate::Conflict::ALL[index - 3]),
                8..10 => self.clients.start_late_double_spend(),
                10 if let Some(count) = &self.seizure_count => {
                    // Only the first hold is routine, because a second one would wait for the hold interval.
                    self.clients.start_seizure(count.replace(count.get() + 1) > 0);
                }
                _ => self.clients.start_payments(1),
            }
            self.cluster.context.sleep(draw_duration(&mut rng, 2.0, 4_000.0)).await;
        }
    }
}

/// Draws a duration whose logarithm is uniform.
fn draw_duration(rng: &mut deterministic::Context, min_ms: f64, max_ms: f64) -> Duration {
    Duration::from_secs_f64(rng.random_range(min_ms.ln()..max_ms.ln()).exp() / 1_000.0)
}
