//! Where the time of each phase went.

use super::Run;
use crate::{
    machine::{MachineCounters, MachineUsage},
    stages::{StageTimes, StageTotals},
};
use anyhow::Result;
use serde::Serialize;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

#[derive(Debug, Serialize)]
pub struct PhaseProfile {
    pub machine: MachineUsage,
    /// Of the local processes that ran at both ends of the phase.
    pub stages: StageTimes,
}

impl Run {
    pub(super) async fn read_stage_totals(&self) -> StageTotals {
        match self.local_banks {
            Some(_) => StageTotals::read_metrics(&self.devnet).await,
            None => StageTotals::default(),
        }
    }

    /// Returns the profiles of the phases, the first of which begins at `start`, when the last has ended.
    pub(super) async fn profile_phases(&self, start: Instant) -> Result<Vec<PhaseProfile>> {
        let mut initial = (MachineCounters::read()?, self.read_stage_totals().await);
        let (mut end_time, mut profiles) = (start, Vec::new());
        for phase in &self.get_workload().phases {
            end_time += Duration::from_secs_f64(phase.duration_s);
            sleep_until(end_time).await;
            let end = (MachineCounters::read()?, self.read_stage_totals().await);
            let stages = end.1.select_processes_of(&initial.1).compute_times(&initial.1);
            profiles.push(PhaseProfile { machine: end.0.compute_usage(&initial.0), stages });
            initial = end;
        }
        Ok(profiles)
    }
}
