//! Migrates an account from the first circuit, and finds the payments of payers that still use that circuit.
//!
//! A wallet file of an earlier version becomes the state of an [`Importer`]. The core gets its content in the first
//! sync, after the importer has compared it with the ledger. `journal/wallet-importer.md` has the design.

mod file;
mod sync;

pub(crate) use file::{decode_earlier_file, preview_records};

use crate::Result;
use crate::records::{Partition, Records, Write};
use anyhow::Context as _;
use septet_account::{Input, Instruction};
use septet_first_circuit::{ImportResult, Importer};
use septet_ledger::{Genesis, RuleVersion};
use std::time::SystemTime;

/// Returns whether the ledger has started with the first circuit. On any other, a wallet imports nothing.
pub(crate) fn has_first_circuit(genesis: &Genesis) -> bool {
    genesis.format_version < RuleVersion::V4
}

fn write_importer(importer: &Importer) -> Write {
    (Partition::IMPORTER, Vec::new(), Some(importer.to_bytes()))
}

/// Without a record, the seed may have been used with an earlier version.
fn read_importer(records: &Records, genesis: &Genesis) -> Result<Option<Importer>> {
    Ok(match records.read_value(Partition::IMPORTER, &[])? {
        Some(bytes) => Some(Importer::from_bytes(&bytes).context("cannot decode the state of the wallet's migration")?),
        None => has_first_circuit(genesis).then(Importer::for_used_seed),
    })
}

/// Returns the record of a seed that has just been generated, if the ledger needs one.
pub(crate) fn write_new_importer(genesis: &Genesis) -> Option<Write> {
    let time_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    has_first_circuit(genesis).then(|| write_importer(&Importer::for_new_seed(time_ms)))
}

/// Returns the record with which a copy of `records` finds later payments, and never opens the account.
pub(crate) fn write_closed_importer(records: &Records, genesis: &Genesis) -> Result<Option<Write>> {
    Ok(read_importer(records, genesis)?.map(|mut importer| {
        importer.close();
        write_importer(&importer)
    }))
}

/// Returns the pending payments of a wallet file that no sync has imported.
pub(crate) fn list_file_instructions(records: &Records, genesis: &Genesis) -> Result<Vec<Instruction>> {
    Ok(read_importer(records, genesis)?.iter().flat_map(Importer::list_file_instructions).collect())
}

/// The registration note is usually spent, so [`Input::Open`] adds no note to those of the history.
fn create_inputs(result: ImportResult, is_started: bool) -> impl Iterator<Item = Input> {
    let open = (result.is_registered && !is_started).then(|| Input::Open(Vec::new()));
    let deliveries = result.deliveries.into_iter().map(|delivery| Input::Receive(Box::new(delivery)));
    deliveries.chain([Input::Import(Box::new(result.history))]).chain(open)
}
