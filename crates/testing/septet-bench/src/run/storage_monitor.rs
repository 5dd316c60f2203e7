//! Records how long restarted local banks take until they are ready, and how their ledger stores grow.

use super::Run;
use crate::{resources::measure_directory_bytes, workload::Action};
use futures::future::join_all;
use parking_lot::Mutex;
use septet_crypto::{BANK_COUNT, BankId};
use septet_ledger::Role;
use septet_validator::get_store_directory;
use serde::Serialize;
use std::{convert::Infallible, time::Duration};
use tokio::time::{Instant, sleep_until};

const SIZE_INTERVAL: Duration = Duration::from_secs(60);

/// One bank of a `restart` event.
#[derive(Debug, Serialize)]
pub struct Restart {
    pub bank: BankId,
    pub at_s: f64,
    /// From the event until the validator was ready.
    pub validator_ready_ms: f64,
    /// From the event until its worker, its custodian and its console were ready too.
    pub bank_ready_ms: f64,
}

/// It is empty unless the banks ran on this machine.
#[derive(Debug, Default, Serialize)]
pub struct StorageMeasurements {
    /// The restarts after which the bank was ready before the load ended.
    pub restarts: Vec<Restart>,
    /// For each minute, the allocated bytes of each bank's ledger store, without files that the banks share.
    pub store_bytes: Vec<[u64; BANK_COUNT]>,
}

impl Run {
    /// Adds to `measurements` until the future is dropped. The load has begun at `start`.
    pub(super) async fn monitor_storage(
        &self,
        start: Instant,
        measurements: &Mutex<StorageMeasurements>,
    ) -> Infallible {
        if self.local_banks.is_none() {
            return std::future::pending().await;
        }
        let restarts = self.get_workload().events.iter().filter_map(|event| match &event.action {
            Action::Restart(processes) => Some(processes.banks.iter().map(|&bank| (bank, event.at_s))),
            _ => None,
        });
        let record_restart = async |(bank, at_s)| {
            let restart = self.time_restart(start, bank, at_s).await;
            measurements.lock().restarts.extend(restart);
        };
        let record_sizes = async {
            let mut interval = tokio::time::interval_at(start, SIZE_INTERVAL);
            loop {
                interval.tick().await;
                let directories = BankId::ALL.map(|bank| get_store_directory(self.devnet.get_bank(bank)));
                let sizes = tokio::task::block_in_place(|| directories.map(|path| measure_directory_bytes(&path)));
                measurements.lock().store_bytes.push(sizes);
            }
        };
        tokio::join!(join_all(restarts.flatten().map(record_restart)), record_sizes).1
    }

    async fn time_restart(&self, start: Instant, bank: BankId, at_s: f64) -> Option<Restart> {
        let restart_time = start + Duration::from_secs_f64(at_s);
        sleep_until(restart_time).await;
        let banks = std::slice::from_ref(self.devnet.get_bank(bank));
        let measure_wait_ms = async |roles: &[Role]| {
            let (timeout, is_awaited) = (self.get_workload().get_duration(), |process: septet_process::ProcessId| {
                roles.contains(&process.role)
            });
            septet_process::wait_until_ready(banks, timeout, is_awaited, || Ok(())).await.ok()?;
            Some(restart_time.elapsed().as_secs_f64() * 1e3)
        };
        let validator_ready_ms = measure_wait_ms(&[Role::Validator]).await?;
        Some(Restart { bank, at_s, validator_ready_ms, bank_ready_ms: measure_wait_ms(&Role::ALL).await? })
    }
}
