//! `septet wallet sync`.

use super::Context;
use super::receipt::{RequiredReceipts, create_receipt_error, write_receipts};
use super::report::{BalanceReport, HistoryRow};
use anyhow::Result;
use septet_first_circuit::{SyncOptions, SyncReport, Wallet, WalletError};
use serde_json::json;
use std::fmt::Write;

#[derive(clap::Args)]
pub(super) struct ScanOptions {
    /// Look for payments to the bare address among any number of outputs, at about 830 bytes each
    #[arg(long)]
    scan: bool,
    /// Look for them only if at most this many outputs are unscanned [default: 1024, and always the ledger's first 65536]
    #[arg(long, value_name = "COUNT", conflicts_with = "scan")]
    max_scan_count: Option<u64>,
}

#[derive(clap::Args)]
pub struct SyncCommand {
    #[command(flatten)]
    scan: ScanOptions,
    /// Look up everything, in the whole ledger, as a restore does
    #[arg(long)]
    full: bool,
}

impl SyncCommand {
    pub(super) async fn run(self, context: &Context) -> Result<()> {
        let mut wallet = context.open_wallet()?;
        if self.full {
            wallet.request_full_sync();
        }
        let report = sync_wallet(context, &mut wallet, self.scan).await?;
        finish_sync(context, &mut wallet, report).await
    }
}

pub(super) async fn sync_wallet(context: &Context, wallet: &mut Wallet, options: ScanOptions) -> Result<SyncReport> {
    let _progress = context.show_progress(wallet, "Syncing");
    let max_scan_count = if options.scan { Some(u64::MAX) } else { options.max_scan_count };
    let options = SyncOptions { max_scan_count };
    match wallet.sync_unacknowledged(options).await {
        Err(WalletError::LostBlocks) => wallet.recover_from_lost_blocks(options).await?,
        result => return Ok(result?),
    }
    Ok(wallet.sync_unacknowledged(options).await?)
}

/// Submits the pending payments, and prints `report` even if one fails.
pub(super) async fn finish_sync(context: &Context, wallet: &mut Wallet, mut report: SyncReport) -> Result<()> {
    let progress = context.show_progress(wallet, "Syncing");
    let instructions: Vec<_> = wallet.list_pending_instructions().cloned().collect();
    let submission = match wallet.submit_pending_payments().await {
        Ok(_) => wallet.record_untagged_notes().await,
        Err(error) => Err(error),
    };
    if submission.is_ok() {
        // After a failure, the next sync or payment repeats it.
        wallet.merge_exposed_notes().await.ok();
    }
    drop(progress);

    let entries = instructions.iter().filter_map(|instruction| wallet.find_payment(&instruction.transfer().id));
    report.new_entries.extend(entries.cloned());
    let receipts = write_receipts(context, wallet, None, &[]).await;
    print_report(context, wallet, &report, receipts.as_ref().unwrap_or(&RequiredReceipts::default()))?;
    wallet.acknowledge_report(&report)?;
    receipts.map_err(|error| create_receipt_error("a pending payment has committed", &error))?;
    wallet.clear_due_receipts()?;
    match submission {
        // The balance has reported why the account cannot pay.
        Ok(()) | Err(WalletError::Frozen | WalletError::NotRegistered(_)) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

fn print_report(context: &Context, wallet: &Wallet, report: &SyncReport, receipts: &RequiredReceipts) -> Result<()> {
    let rows: Vec<_> = report.new_entries.iter().map(|entry| HistoryRow::new(wallet, entry)).collect();
    let mut text: String = rows.iter().map(HistoryRow::to_string).collect();
    for transfer in &report.expired_payments {
        let amount = wallet.get_genesis().currency.format_amount(transfer.amount);
        writeln!(text, "A payment of {amount} expired without committing. The amount is available again.")?;
    }
    let lost_rows: Vec<_> = report.lost_entries.iter().map(|entry| HistoryRow::new(wallet, entry)).collect();
    if !lost_rows.is_empty() {
        text += "A restart of the ledger has lost these entries, so the balance no longer counts them:\n";
        text.extend(lost_rows.iter().map(HistoryRow::to_string));
    }
    let balance = BalanceReport::new(wallet);
    let value = json!({
        "new_entries": rows,
        "expired_payments": report.expired_payments,
        "lost_entries": lost_rows,
        "unscanned_count": report.unscanned_count,
        "balance": balance,
        "required_receipts": receipts,
    });
    write!(text, "{receipts}{balance}")?;
    if !wallet.is_current() {
        text +=
            "Sync again. If that does not help, the banks are stalled or cut off, or this computer's clock is wrong.";
    }
    Ok(context.output.print_checked(&value, text)?)
}
