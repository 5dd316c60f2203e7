//! One run of a workload: set-up, load and events, then the check and the report.

mod coordination;
mod phase_profile;
mod recording;
mod resolutions;
mod setup;
mod storage_monitor;

pub use coordination::join_run;
pub use phase_profile::PhaseProfile;
pub use recording::{CheckResult, Recording};
pub use setup::RunOptions;
pub use storage_monitor::StorageMeasurements;

use crate::{
    banks::{LocalBanks, LocalServices},
    checker::Assumptions,
    history::{Clock, History},
    ledger_reader::check_histories,
    load::{Generator, Load},
    orders::{Officers, OrderLog},
    progress::start_progress,
    report::{Measurements, Report},
    resources::{GENERATOR_ROLE, ResourceMonitor, measure_directory_bytes},
    wallets::{RealWallets, WalletRecorder},
    workload::{Action, Processes, Workload},
};
use anyhow::{Context, Result};
use coordination::Followers;
use futures::future::{OptionFuture, join_all, try_join_all};
use parking_lot::Mutex;
use septet_crypto::BankId;
use septet_devnet::Devnet;
use septet_ledger::Sequence;
use std::{fs::File, sync::Arc, time::Duration};
use tokio::{
    sync::{Notify, watch},
    task::{block_in_place, spawn_blocking},
    time::{Instant, sleep_until, timeout},
};

const ORDER_GRACE_PERIOD: Duration = Duration::from_secs(60);

/// Banks that are ready, with prepared load. Tests act on the public fields before, during and after [`Self::execute`].
pub struct Run {
    pub devnet: Devnet,
    /// `None` if the banks were already running.
    pub local_banks: Option<LocalBanks>,
    pub services: LocalServices,
    pub generator: Arc<Generator>,
    pub officers: Officers,
    pub real_wallets: RealWallets,
    pub orders: OrderLog,
    load: Load,
    /// The number of resolution events that have completed.
    resolution_count: watch::Sender<usize>,
    recorder: Arc<WalletRecorder>,
    followers: Followers,
    /// What [`Self::execute`] has recorded besides payments and orders.
    results: Mutex<(History, Measurements)>,
    catch_up_timeout: Duration,
    history_file: Option<File>,
    /// Declared last, so that it is deleted after the banks have been killed.
    _directory: tempfile::TempDir,
}

impl Run {
    /// Returns the workload.
    pub fn get_workload(&self) -> &Workload {
        &self.generator.assignment.workload
    }

    /// Returns the clock of the recorded history.
    pub fn get_clock(&self) -> Clock {
        self.generator.client.clock
    }

    /// Applies the fault of `action` to the local banks, relays and hosts.
    pub fn inject_fault(&self, action: &Action) -> Result<()> {
        let banks = self.local_banks.as_ref().context("faults need banks on this machine")?;
        block_in_place(|| banks.inject_fault(action, self.get_clock(), || self.services.inject_fault(action)))
    }

    /// Runs the phases and events, then removes the faults and waits for the remaining orders.
    pub async fn execute(&self) -> Result<()> {
        let measure_disk = || self.local_banks.as_ref().map(|_| measure_directory_bytes(&self.devnet.path));
        let initial_disk_bytes = measure_disk();
        let initial_stage_totals = self.read_stage_totals().await;
        self.followers.send_start()?;
        let start_us = self.get_clock().read_us();
        let (start, duration) = (self.get_clock().to_instant(start_us), self.get_workload().get_duration());
        let progress = start_progress("Running the workload", Some(duration.as_secs()));
        let list_processes = || {
            progress.set_position(start.elapsed().min(duration).as_secs());
            self.local_banks.iter().flat_map(LocalBanks::list_processes).chain(self.services.list_processes()).collect()
        };
        let orders_finished = Notify::new();
        let send_load = async {
            let load = ResourceMonitor::measure(self.generator.send_load(&self.load, start_us), list_processes);
            let storage = Mutex::default();
            let ((status_queries, resources), faults, phase_profiles) = tokio::select! {
                outputs = async { tokio::join!(load, self.inject_scheduled_faults(start), self.profile_phases(start)) } => outputs,
                never = self.monitor_storage(start, &storage) => match never {},
            };
            let storage = storage.into_inner();
            faults?;
            let disk_bytes = measure_disk().zip(initial_disk_bytes).map(|(end, start)| end.saturating_sub(start));
            let proving_time_ms = self.generator.assignment.proving_time.as_secs_f64() * 1e3;
            let history = History { start_us, status_queries: status_queries?, ..History::default() };
            let stages = self.read_stage_totals().await.compute_times(&initial_stage_totals);
            *self.results.lock() = (
                history,
                Measurements {
                    proving_time_ms,
                    resources,
                    stages,
                    phase_profiles: phase_profiles?,
                    disk_bytes,
                    storage,
                },
            );
            // An order must complete despite the remaining faults, unless it needs a bank that they have stopped.
            let _ = timeout(ORDER_GRACE_PERIOD, orders_finished.notified()).await;
            self.remove_faults()
        };
        let execute_orders =
            async { self.execute_scheduled_orders(start).await.map(|()| orders_finished.notify_one()) };
        let run_real_wallets = async {
            self.record_wallet_failure(self.real_wallets.pay_until(start + duration).await);
            Ok(())
        };
        let commit_resolutions = Box::pin(self.execute_scheduled_resolutions(start));
        let phases =
            async { tokio::try_join!(send_load, commit_resolutions, execute_orders, run_real_wallets).map(drop) };
        self.run_unless_harness_fails(phases).await
    }

    /// Records a real wallet's error as a violation, so that the rest of the history is still checked.
    fn record_wallet_failure(&self, result: Result<()>) {
        self.results.lock().0.wallet_failures.extend(result.err().map(|error| format!("{error:#}")));
    }

    async fn inject_scheduled_faults(&self, start: Instant) -> Result<()> {
        if self.local_banks.is_none() {
            // The only possible fault is `send_bad_shares`, which `prepare` has applied.
            return Ok(());
        }
        for event in self.get_workload().list_events_by_time().into_iter().filter(|event| event.action.is_fault()) {
            sleep_until(start + Duration::from_secs_f64(event.at_s)).await;
            self.inject_fault(&event.action)?;
        }
        Ok(())
    }

    async fn execute_scheduled_orders(&self, start: Instant) -> Result<()> {
        let events = self.get_workload().list_events_by_time();
        let execute_event = async |index: usize| {
            sleep_until(start + Duration::from_secs_f64(events[index].at_s)).await;
            // A replacement of keys voids the approvals that they have signed.
            let earlier_count = events[..index].iter().filter(|event| event.action.is_resolution()).count();
            self.resolution_count.subscribe().wait_for(|count| *count >= earlier_count).await?;
            self.execute_order_event(&events, index).await
        };
        try_join_all((0..events.len()).map(execute_event)).await.map(drop)
    }

    /// Records the processes that exited by themselves, and then brings every local process back.
    fn remove_faults(&self) -> Result<()> {
        let record_exit = |result: Result<()>| {
            self.results.lock().0.process_exits.extend(result.err().map(|error| format!("{error:#}")));
        };
        record_exit(self.services.check_alive());
        let Some(banks) = &self.local_banks else { return Ok(()) };
        banks.check_replaced_operators()?;
        record_exit(banks.cluster.lock().check_alive());
        record_exit(banks.check_shard_machines());
        let actions =
            [Action::Heal {}, Action::Resume(Processes::select_all()), Action::Restart(Processes::select_all())];
        actions.iter().try_for_each(|action| self.inject_fault(action))
    }

    /// Checks the recorded history against the banks' ledgers, and stops the local banks.
    pub async fn finish(self) -> Result<Report> {
        self.remove_faults()?;
        let progress = start_progress("Collecting the histories", None);
        let orders = self.take_order_records().await;
        let results = tokio::join!(self.real_wallets.record_final_states(), self.load.record_final_states());
        self.record_wallet_failure(results.0.and(results.1));
        // The newest checkpoints extend the checked part of the ledger to its end.
        join_all(BankId::ALL.map(|bank| self.generator.client.get_status(bank))).await;
        let (history, mut measurements) = std::mem::take(&mut *self.results.lock());
        let quorum_changes = self.local_banks.as_ref().map(LocalBanks::list_quorum_changes).unwrap_or_default();
        let epoch_unix_us = self.get_clock().get_epoch_unix_us();
        let history = History { epoch_unix_us, orders, quorum_changes, ..history };
        let mut histories = vec![self.generator.complete_history(history, &self.recorder)];
        for (history, usage) in block_in_place(|| self.followers.receive_results())? {
            measurements.resources.entry(GENERATOR_ROLE.into()).or_default().add_usage(&usage);
            histories.push(history);
        }
        drop(progress);

        let assumptions = Assumptions::new(self.get_workload(), self.local_banks.as_ref().map(|_| Sequence(0)));
        let recording = Recording { assignment: self.generator.assignment.clone(), histories };
        if let Some(file) = &self.history_file {
            block_in_place(|| recording.write_file(file)).context("cannot write --history")?;
        }
        let Recording { assignment, histories } = recording;
        let (devnet, catch_up_timeout) = (Devnet::open(&self.devnet.path)?, self.catch_up_timeout);
        let create_report = move || {
            let violations = check_histories(&devnet, &histories, &assumptions, catch_up_timeout)?;
            Ok(Report::new(&assignment.workload, &histories, violations, measurements))
        };
        self.run_unless_harness_fails(async { spawn_blocking(create_report).await? }).await
    }

    async fn run_unless_harness_fails<T>(&self, future: impl Future<Output = Result<T>>) -> Result<T> {
        let network_failure = OptionFuture::from(self.local_banks.as_ref().map(LocalBanks::wait_for_network_failure));
        tokio::select! {
            biased;
            Some(error) = network_failure => Err(error),
            error = self.generator.client.failure.wait_for_cause() => Err(error),
            result = future => result,
        }
    }
}
