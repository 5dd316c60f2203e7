//! `septet wallet sync`.

use super::Context;
use super::report::{BalanceReport, HistoryRow};
use anyhow::Result;
use septet_wallet::{Destination, Failure, FeedEvent, HistoryEntry, Instruction, Options, SyncOptions, Wallet};
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;

#[derive(clap::Args)]
pub(super) struct ScanOptions {
    /// Look for payments that no mailbox has delivered among the outputs that the balance reports, or else all, at about 830 bytes each
    #[arg(long)]
    scan: bool,
    /// After the mailboxes have lost messages, do that if it concerns at most this many outputs [default: 65536]
    #[arg(long, value_name = "COUNT", conflicts_with = "scan")]
    max_scan_count: Option<u64>,
}

#[derive(clap::Args)]
pub struct SyncCommand {
    #[command(flatten)]
    scan: ScanOptions,
    /// Also ask the banks for the payments of your requests
    #[arg(long)]
    full: bool,
}

impl SyncCommand {
    pub(super) async fn run(self, context: &Context) -> Result<()> {
        let wallet = &context.open_wallet(Options::default())?;
        let pending = wallet.list_pending().await?;
        update_balance(context, wallet, self.scan, self.full).await?;
        finish_sync(context, wallet, &pending).await
    }
}

pub(super) async fn update_balance(context: &Context, wallet: &Wallet, scan: ScanOptions, is_full: bool) -> Result<()> {
    let _progress = context.show_progress(wallet, "Syncing");
    let options = SyncOptions { scans_outputs: scan.scan, max_scan_count: scan.max_scan_count, is_full };
    Ok(wallet.update_balance(options).await?)
}

/// Completes the payments that were `pending` before the sync, and prints what has changed even if one stays pending.
pub(super) async fn finish_sync(context: &Context, wallet: &Wallet, pending: &[Instruction]) -> Result<()> {
    let progress = context.show_progress(wallet, "Syncing");
    let result = wallet.complete_pending_work().await;
    drop(progress);
    let (events, cursor) = wallet.list_unreported_events().await?;
    let unpaid = list_unpaid(wallet, &events, pending).await?;
    print_report(context, wallet, &events, &unpaid)?;
    wallet.mark_events_reported(cursor).await?;
    for (instruction, _) in unpaid {
        wallet.acknowledge_payment(instruction.id).await?;
    }
    Ok(result.and(wallet.close())?)
}

/// Lists the payments that were `pending` or that no command has reported, each with its last failure among `events`.
/// It omits those that a later command has paid or has made pending again.
async fn list_unpaid<'a>(
    wallet: &Wallet,
    events: &'a [FeedEvent],
    pending: &'a [Instruction],
) -> Result<Vec<(&'a Instruction, Failure)>> {
    let mut instructions: BTreeMap<_, _> = pending.iter().map(|instruction| (instruction.id, instruction)).collect();
    let mut failures = BTreeMap::new();
    for (index, event) in events.iter().enumerate() {
        match event {
            FeedEvent::Abandoned(instruction, _) => _ = instructions.insert(instruction.id, instruction),
            FeedEvent::Failed(id, failure) => _ = failures.insert(*id, (index, *failure)),
            _ => {}
        }
    }
    let pending_keys: BTreeSet<_> = wallet.list_pending().await?.iter().flat_map(|other| other.id.to_keys()).collect();
    let mut unpaid = BTreeMap::new();
    for (id, (index, failure)) in failures {
        let Some(&instruction) = instructions.get(&id) else { continue };
        let payment = wallet.find_payment(id).await?;
        let is_paid = payment.is_some_and(|payment| payment.terms == instruction.to_terms());
        if !is_paid && !id.to_keys().iter().any(|key| pending_keys.contains(key)) {
            unpaid.insert(index, (instruction, failure));
        }
    }
    Ok(unpaid.into_values().collect())
}

fn describe_unpaid(instruction: &Instruction, failure: Failure) -> Value {
    let terms = instruction.to_terms();
    let mut value = match terms.destination {
        Destination::Account(recipient) => json!({ "kind": "account", "recipient": recipient, "memo": terms.memo }),
        Destination::Withdrawal(bank) => {
            json!({ "kind": "withdrawal", "paying_bank": bank, "beneficiary": terms.memo })
        }
        Destination::Seizure => unreachable!("no instruction is a seizure"),
    };
    (value["id"], value["minor_units"]) = (json!(instruction.id), json!(terms.amount));
    value["cause"] = failure.to_string().into();
    value
}

fn print_report(
    context: &Context,
    wallet: &Wallet,
    events: &[FeedEvent],
    unpaid: &[(&Instruction, Failure)],
) -> Result<()> {
    let (mut new_entries, mut lost_rows) = (Vec::<&HistoryEntry>::new(), Vec::new());
    for event in events {
        match event {
            FeedEvent::Recorded(entry) => new_entries.push(entry),
            FeedEvent::Lost(entry) => {
                new_entries.retain(|other| *other != entry);
                lost_rows.push(HistoryRow::new(wallet, entry));
            }
            FeedEvent::Abandoned(..) | FeedEvent::Failed(..) => {}
        }
    }
    let mut rows: Vec<_> = new_entries.into_iter().map(|entry| HistoryRow::new(wallet, entry)).collect();
    rows.sort_by_key(HistoryRow::get_sequence);
    let mut text: String = rows.iter().map(HistoryRow::to_string).collect();
    for (instruction, failure) in unpaid {
        let amount = wallet.get_genesis().currency.format_amount(instruction.amount);
        writeln!(text, "A payment of {amount} has ended unpaid: {failure}. The amount is available again.")?;
    }
    if !lost_rows.is_empty() {
        text += "A restart of the ledger has lost these entries, so the balance no longer counts them:\n";
        text.extend(lost_rows.iter().map(HistoryRow::to_string));
    }
    let status = wallet.get_status();
    let balance = BalanceReport::new(wallet, status);
    let unpaid: Vec<_> = unpaid.iter().map(|&(instruction, failure)| describe_unpaid(instruction, failure)).collect();
    let value = json!({
        "new_entries": rows,
        "expired_payments": unpaid,
        "lost_entries": lost_rows,
        "unscanned_count": status.unscanned_count,
        "balance": balance,
        "required_receipts": [],
    });
    write!(text, "{balance}")?;
    if !status.is_current() {
        text +=
            "Sync again. If that does not help, the banks are stalled or cut off, or this computer's clock is wrong.";
    }
    Ok(context.output.print_checked(&value, text)?)
}
