//! The histories of a run as a file, so that they can be checked again once the faults are known.

use crate::{
    banks::FaultLog,
    checker::{Assumptions, Violation},
    history::History,
    ledger_reader::check_histories,
    load::Assignment,
};
use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_devnet::Devnet;
use septet_ledger::Sequence;
use std::{
    fs::File,
    io::{BufReader, BufWriter, Write},
    path::Path,
    time::Duration,
};

const FORMAT_VERSION: u8 = 3;

/// The first generator's assignment, and the histories of all generators with that one's first.
pub struct Recording {
    pub(super) assignment: Assignment,
    pub(super) histories: Vec<History>,
}

/// The result of checking a recording against a fault log.
#[derive(serde::Serialize)]
pub struct CheckResult {
    /// The fraction of the run for which the fault log gives the faults.
    pub covered_fraction: f64,
    pub violations: Vec<Violation>,
}

impl Recording {
    pub(super) fn write_file(&self, file: &File) -> Result<()> {
        let mut writer = BufWriter::new(file);
        (FORMAT_VERSION, serde_json::to_string(&self.assignment)?, &self.histories).serialize(&mut writer)?;
        Ok(writer.flush()?)
    }

    /// Reads the file that `run --history` wrote.
    pub fn read_file(path: &Path) -> Result<Self> {
        let read_recording = || {
            let mut reader = BufReader::new(File::open(path)?);
            let version = u8::deserialize_reader(&mut reader)?;
            ensure!(version == FORMAT_VERSION, "format version is {version}, expected {FORMAT_VERSION}");
            let (assignment, histories): (String, Vec<History>) = borsh::from_reader(&mut reader)?;
            ensure!(!histories.is_empty(), "the file has no history");
            Ok(Self { assignment: serde_json::from_str(&assignment)?, histories })
        };
        read_recording().with_context(|| format!("cannot read the history file {}", path.display()))
    }

    /// Checks every rule against the running banks of `devnet`. This function blocks.
    pub fn check_with_faults(
        mut self,
        devnet: &Devnet,
        fault_log: &FaultLog,
        stall_timeout: Duration,
        catch_up_timeout: Duration,
    ) -> Result<CheckResult> {
        let Assignment { workload, first_sequence, .. } = &self.assignment;
        let covered_fraction = fault_log.annotate_history(&mut self.histories[0], workload)?;
        let assumptions = Assumptions { stall_timeout, ..Assumptions::new(workload, first_sequence.map(Sequence)) };
        let violations = check_histories(devnet, &self.histories, &assumptions, catch_up_timeout)?;
        Ok(CheckResult { covered_fraction, violations })
    }
}
