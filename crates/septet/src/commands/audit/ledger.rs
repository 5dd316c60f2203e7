//! `septet audit ledger`.

use super::{books::MomentOptions, format_banks};
use crate::commands::{bank::DirectoryOption, book_report::format_book_report, circuits::CircuitReport};
use crate::output::Output;
use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use septet_evidence::LedgerSource;
use septet_evidence::{format_time, update_committees};
use septet_ledger::execution::Outcome;
use septet_ledger::view::{GetOrder, GetSnapshotPart, GetStatus};
use septet_ledger::{CertifiedCheckpoint, CommitteeChain, Genesis, Height, Role};
use septet_process::BankConnection;
use septet_store::{Install, LocalDisk, Store};
use std::fmt::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;

#[derive(Args)]
pub struct LedgerOptions {
    #[command(flatten)]
    bank: DirectoryOption,
    /// Keep the audited copy of the ledger here, so that the next audit checks only newer blocks
    /// [default: a temporary directory]
    #[arg(long, value_name = "DIRECTORY")]
    work_directory: Option<PathBuf>,
    #[command(flatten)]
    moment: MomentOptions,
}

impl LedgerOptions {
    pub fn run(self, output: Output) -> Result<()> {
        let (directory, temporary_directory) = (self.bank.open()?, tempfile::tempdir()?);
        let (genesis, path) =
            (&directory.genesis, self.work_directory.as_deref().unwrap_or(temporary_directory.path()));
        BankConnection::run(&directory, Role::Console, async |BankConnection { ref validator, .. }| {
            let status = validator.query(GetStatus).await?;
            let mut committees = directory.committees.clone();
            update_committees(validator, &mut committees).await?;
            status.verify(&committees)?;
            download_base_state(validator, genesis, path).await?;
            let mut store = Store::open(path, genesis.clone())?;
            replay_blocks(validator, committees, &mut store, status.certified_checkpoint, output).await?;
            print_report(&store, genesis, &self.moment, output)
        })
    }
}

async fn download_base_state(ledger: &impl LedgerSource, genesis: &Genesis, path: &Path) -> Result<()> {
    let disk = Arc::new(LocalDisk::open(path)?);
    if Install::needs_base(disk.clone(), genesis)? {
        let frame = ledger.query(GetSnapshotPart::Description { height: Height::ZERO, offset: 0 }).await?;
        for mut task in Install::start_base(disk, genesis, &frame)?.tasks {
            while let Some(query) = task.get_query() {
                task.import_answer(&ledger.query(query).await?)?;
            }
        }
    }
    Ok(())
}

/// Executes the blocks up to `target` with every signature, dealing and rule checked again.
async fn replay_blocks(
    ledger: &impl LedgerSource,
    mut committees: CommitteeChain,
    store: &mut Store,
    target: CertifiedCheckpoint,
    output: Output,
) -> Result<()> {
    let (audited_height, target_height) = (store.get_checkpoint().height, target.checkpoint.height);
    ensure!(
        audited_height <= target_height,
        "the bank is at height {target_height}, below the audited {audited_height}"
    );
    let progress = output.start_progress("Executing blocks", Some(target_height.0));
    while store.get_checkpoint().height < target_height {
        let mut chunk = ledger.query(store.get_transfer_query()).await?;
        update_committees(ledger, &mut committees).await?;
        store.get_reader().add_committee_changes(committees.get_links().to_vec())?;
        chunk.verify(&committees, store.get_state())?;
        chunk.blocks.retain(|block| block.height <= target_height);
        ensure!(!chunk.blocks.is_empty(), "the bank withholds the blocks up to height {target_height}");
        for block in store.execute_blocks(chunk.blocks)? {
            let is_violation = |outcome: &&Outcome| matches!(outcome, Outcome::Rejected(cause) if !cause.is_recorded());
            if let Some(Outcome::Rejected(cause)) = block.outcomes.iter().find(is_violation) {
                bail!("certified block {} contains an invalid operation: {cause}", block.checkpoint.height);
            }
        }
        progress.set_position(store.get_checkpoint().height.0);
    }
    ensure!(
        store.get_checkpoint() == target.checkpoint,
        "execution does not give certified checkpoint {target_height}"
    );
    let executed = store.get_state().get_committee(committees.get_genesis());
    let epoch = executed.get_epoch();
    ensure!(
        committees.get_committee(epoch).is_none_or(|certified| certified == executed),
        "execution does not give the certified committee of epoch {epoch}"
    );
    Ok(store.get_reader().record_certified(target)?)
}

/// A [`serde_json::Value`] cannot hold the sums of the books, which can exceed 64 bits.
#[derive(serde::Serialize)]
struct AuditReport {
    #[serde(flatten)]
    value: serde_json::Value,
    books: septet_books::BookReport,
}

fn print_report(store: &Store, genesis: &Genesis, moment: &MomentOptions, output: Output) -> Result<()> {
    let books = moment.compute_report(store, genesis)?;
    let state = store.get_state();
    let (height, entry_count) = (state.checkpoint.height, state.checkpoint.entry_count);
    let circuits = CircuitReport::new(&state.parameters, &state.extension.circuits);
    let mut text = format!(
        "The ledger is valid up to certified checkpoint {height}, with {entry_count} entries.\n\
         Payment proofs are not stored, so they were not checked again.\n\
         {circuits}\n\
         {}\n\
         Committed orders: {}\n",
        format_book_report(&books, &genesis.currency),
        state.orders.len()
    );
    let mut orders = Vec::new();
    for summary in state.orders.iter() {
        let order =
            store.get_reader().run_query(GetOrder(summary.order_id))?.context("a listed order is not stored")?.order;
        let (content, approving_banks) = (&order.content, order.approvals.list_banks());
        let (kind, target_count, time) = (summary.kind, content.count_targets(), format_time(summary.time_ms));
        writeln!(
            text,
            "\n{}\n  {kind} of {target_count} targets, sequence {}, {time}",
            summary.order_id, summary.sequence
        )?;
        writeln!(text, "  case {:?} at {:?}", content.case.case_number, content.case.court)?;
        writeln!(
            text,
            "  proposed by bank {}, approved by banks {}",
            content.proposer,
            format_banks(&approving_banks)
        )?;
        let blames = state.blames.iter().filter(|blame| blame.order_id == summary.order_id);
        let cheating_banks: Vec<_> = blames.map(|blame| blame.bank).collect();
        if !cheating_banks.is_empty() {
            writeln!(text, "  bad shares from banks {}", format_banks(&cheating_banks))?;
        }
        orders.push(serde_json::json!({
            "order_id": summary.order_id,
            "kind": kind,
            "sequence": summary.sequence,
            "time_ms": summary.time_ms,
            "case": content.case,
            "document_hash": content.document_hash,
            "target_count": target_count,
            "recipients": content.get_recipients(),
            "proposer": content.proposer,
            "approving_banks": approving_banks,
            "cheating_banks": cheating_banks,
        }));
    }
    for dealer in &state.keys.bad_dealers {
        writeln!(text, "\nBank {} signed an invalid dealing in key epoch {}.", dealer.bank, dealer.epoch)?;
    }
    let value = serde_json::json!({
        "checkpoint": state.checkpoint,
        "circuits": circuits,
        "orders": orders,
        "bad_dealers": state.keys.bad_dealers,
    });
    output.print(&AuditReport { value, books }, text)
}
