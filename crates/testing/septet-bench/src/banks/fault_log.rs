//! The faults that something else injected into banks on other machines.

use super::fault_state::FaultState;
use crate::{
    history::{History, QuorumChange},
    workload::{Action, Processes, Workload},
};
use anyhow::{Context, Result, ensure};
use septet_crypto::BankId;
use septet_ledger::OrderKind;
use serde::Deserialize;
use std::{collections::BTreeSet, path::Path, str::FromStr};

/// A fault log. `docs/benchmark.md` defines each key.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FaultLog {
    process_exits: Vec<String>,
    #[serde(default, rename = "period")]
    periods: Vec<Period>,
}

/// An interval throughout which exactly these faults were in effect.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct Period {
    start_unix_s: f64,
    end_unix_s: f64,
    #[serde(default)]
    stopped_banks: Vec<BankId>,
    #[serde(default)]
    degraded_banks: BTreeSet<BankId>,
    #[serde(default)]
    groups: Vec<Vec<BankId>>,
}

impl FromStr for FaultLog {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (log, mut previous_end_s): (Self, _) = (toml::from_str(text)?, 0.0);
        for Period { start_unix_s: start, end_unix_s: end, groups, .. } in &log.periods {
            ensure!(*start >= previous_end_s, "start_unix_s is {start}, expected at least {previous_end_s}");
            ensure!(end > start, "end_unix_s is {end}, expected more than start_unix_s {start}");
            let banks = groups.concat();
            ensure!(BTreeSet::from_iter(&banks).len() == banks.len(), "groups lists a bank twice at {start}");
            previous_end_s = *end;
        }
        Ok(log)
    }
}

impl FaultLog {
    /// Reads and validates the TOML file at `path`.
    pub fn load(path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        text.parse().with_context(|| format!("{} is not a valid fault log", path.display()))
    }

    /// Adds the faults to the first generator's `history`, and returns the fraction of the run that the periods cover.
    pub fn annotate_history(&self, history: &mut History, workload: &Workload) -> Result<f64> {
        let (epoch_us, run) = (history.epoch_unix_us, history.start_us..history.end_us);
        let convert_time = |unix_s: f64| ((unix_s * 1e6) as u64).saturating_sub(epoch_us).clamp(run.start, run.end);
        let (mut covered_us, mut fault_free_until_us) = (0, 0);
        history.quorum_changes.clear();
        for period in &self.periods {
            let (start_us, end_us) = (convert_time(period.start_unix_s), convert_time(period.end_unix_s));
            let mut state = FaultState::default();
            state.byzantine = &workload.list_byzantine_banks() | &period.degraded_banks;
            state
                .apply_action(&Action::Kill(Processes { banks: period.stopped_banks.clone(), ..Processes::default() }));
            state.apply_action(&Action::Partition { groups: period.groups.clone() });
            history.quorum_changes.push(QuorumChange { time_us: start_us, has_quorum: state.has_quorum() });
            history.quorum_changes.push(QuorumChange { time_us: end_us, has_quorum: None });
            covered_us += end_us - start_us;
            let fault_count = period.stopped_banks.len() + period.degraded_banks.len() + period.groups.len();
            if start_us == run.start && fault_count == 0 {
                fault_free_until_us = end_us;
            }
        }
        let [start_s, end_s] = [run.start, run.end].map(|time_us| (epoch_us + time_us) / 1_000_000);
        ensure!(covered_us > 0, "no period of the fault log overlaps the run, from Unix time {start_s} to {end_s}");
        record_corrupting_banks(history, workload, fault_free_until_us);
        history.process_exits.extend(self.process_exits.iter().cloned());
        Ok(covered_us as f64 / (run.end - run.start) as f64)
    }
}

/// Requires blame in the reveals that completed before `end_us`. `prepare` applies `send_bad_shares` from the start.
fn record_corrupting_banks(history: &mut History, workload: &Workload, end_us: u64) {
    let mut state = FaultState::default();
    workload.list_events_by_time().iter().for_each(|event| state.apply_action(&event.action));
    for order in &mut history.orders {
        if order.kind == OrderKind::Reveal && order.completed_us.is_some_and(|time_us| time_us < end_us) {
            order.corrupting_banks.clone_from(&state.corrupting);
        }
    }
}
