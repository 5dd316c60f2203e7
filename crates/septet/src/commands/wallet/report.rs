//! The balance and the history, as text, JSON and CSV.

use super::Context;
use crate::export::write_export;
use anyhow::Result;
use septet_crypto::{AccountId, Amount};
use septet_evidence::format_time;
use septet_first_circuit::{Account, Destination, Event, HistoryEntry, Memo};
use septet_ledger::{NoteTag, PaymentReference, WithdrawalClaim};
use septet_table::{Cell, write_csv};
use serde::Serialize;
use serde_json::json;
use std::{fmt, path::PathBuf};

/// Amounts are decimal strings in currency units, since JSON numbers lose precision.
#[derive(Serialize)]
pub(super) struct BalanceReport {
    available: String,
    pending: String,
    currency: String,
    /// The ledger time of the last sync.
    synced_time: Option<String>,
    is_current: bool,
    pending_count: usize,
    note_count: usize,
    is_registered: bool,
    is_frozen: bool,
    /// False if a restore is unfinished or has left outputs unscanned.
    is_restore_complete: bool,
    is_restoring: bool,
    unrestored_output_count: u64,
    /// The number of outputs among which a payment to the bare address would be missing.
    unscanned_count: u64,
    /// The part of `available` that a restore would find only by a scan, if there is any.
    unrecorded: Option<String>,
}

impl BalanceReport {
    pub fn new(account: &Account) -> Self {
        let (balance, currency) = (account.get_balance(), &account.get_genesis().currency);
        Self {
            available: currency.format_number(balance.available),
            pending: currency.format_number(balance.pending),
            currency: currency.code.clone(),
            synced_time: account.get_synced_time_ms().map(format_time),
            is_current: account.is_current(),
            pending_count: account.list_pending().chain(account.list_discarded_transfers()).count(),
            note_count: account.get_note_count(),
            is_registered: account.is_registered(),
            is_frozen: account.is_frozen(),
            is_restore_complete: !account.is_restoring() && account.count_unrestored_outputs() == 0,
            is_restoring: account.is_restoring(),
            unrestored_output_count: account.count_unrestored_outputs(),
            unscanned_count: account.count_unscanned_outputs(),
            unrecorded: Some(account.get_unrecorded_amount())
                .filter(|&amount| amount > 0)
                .map(|amount| currency.format_number(amount)),
        }
    }
}

impl fmt::Display for BalanceReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "Available: {} {}", self.available, self.currency)?;
        if self.pending_count > 0 {
            writeln!(
                formatter,
                "Pending: {} {}, which `septet wallet sync` completes or returns",
                self.pending, self.currency
            )?;
        }
        if self.is_restoring {
            return writeln!(
                formatter,
                "This balance is not final: the restore is unfinished. Run `septet wallet sync`."
            );
        }
        match &self.synced_time {
            Some(time) if self.is_current => writeln!(formatter, "Synced to: {time}")?,
            Some(time) => writeln!(formatter, "This balance may be outdated: the wallet is synced only to {time}.")?,
            None => writeln!(formatter, "This balance may be outdated: the wallet has never synced.")?,
        }
        if self.unscanned_count > 0 {
            writeln!(
                formatter,
                "This balance may be incomplete: {} outputs are unscanned. `septet wallet receive` imports a payment \
                 to the bare address among them from its receipt.",
                self.unscanned_count
            )?;
        }
        if let Some(amount) = &self.unrecorded {
            writeln!(
                formatter,
                "A restore would need a scan to find {amount} {}, until `septet wallet sync` can record it on the ledger.",
                self.currency
            )?;
        }
        if !self.is_registered {
            writeln!(formatter, "The account is not registered yet.")?;
        }
        if self.is_frozen {
            writeln!(formatter, "The account is frozen by a court order: it can receive, but cannot pay.")?;
        }
        Ok(())
    }
}

pub(super) fn print_balance(context: &Context) -> Result<()> {
    let account = context.read_account()?;
    account.require_valid_history()?;
    let report = BalanceReport::new(&account);
    context.output.print(&report, &report)
}

#[derive(Serialize)]
pub(super) struct HistoryRow<'a> {
    time: String,
    reference: PaymentReference,
    kind: &'static str,
    /// Negative if the amount left the account.
    amount: String,
    currency: &'a str,
    recipient: Option<AccountId>,
    /// The beneficiary in a withdrawal.
    memo: &'a str,
    withdrawal_claim: Option<WithdrawalClaim>,
    /// Identifies the request that a received payment paid.
    tag: Option<NoteTag>,
}

impl<'a> HistoryRow<'a> {
    const HEADER: [&'static str; 9] =
        ["time", "reference", "kind", "amount", "currency", "recipient", "memo", "withdrawal_claim", "tag"];

    pub fn new(account: &'a Account, entry: &'a HistoryEntry) -> Self {
        let (kind, amount, recipient, memo) = match &entry.event {
            Event::Registration => ("registration", Amount::ZERO, None, None),
            Event::Deposit { amount } => ("deposit", *amount, None, None),
            Event::Received { amount, memo, .. } => ("received", *amount, None, Some(memo)),
            Event::Sent(transfer) => match &transfer.destination {
                Destination::Account { recipient, memo } => ("sent", transfer.amount, Some(*recipient), Some(memo)),
                Destination::Withdrawal { beneficiary, .. } => ("withdrawal", transfer.amount, None, Some(beneficiary)),
                Destination::Merge | Destination::Split | Destination::PageList { .. } => {
                    unreachable!("the history has only outgoing transfers")
                }
            },
        };
        let (currency, sign) =
            (&account.get_genesis().currency, if matches!(entry.event, Event::Sent(_)) { "-" } else { "" });
        Self {
            time: format_time(entry.time_ms),
            reference: entry.reference,
            kind,
            amount: format!("{sign}{}", currency.format_number(amount)),
            currency: &currency.code,
            recipient,
            memo: memo.map_or("", Memo::as_str),
            withdrawal_claim: account.get_withdrawal_claim(entry),
            tag: if let Event::Received { tag, .. } = entry.event { Some(tag) } else { None },
        }
    }

    fn to_cells(&self) -> Vec<Cell> {
        vec![
            Cell::from_text(&self.time),
            Cell::from_text(self.reference),
            Cell::from_text(self.kind),
            Cell::Number(self.amount.clone()),
            Cell::from_text(self.currency),
            self.recipient.map_or(Cell::from_text(""), Cell::from_text),
            Cell::from_text(self.memo),
            self.withdrawal_claim.as_ref().map_or(Cell::from_text(""), Cell::from_text),
            self.tag.map_or(Cell::from_text(""), Cell::from_text),
        ]
    }
}

impl fmt::Display for HistoryRow<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { time, reference, kind, amount, currency, .. } = self;
        write!(formatter, "{time}  {reference:<20}  {kind:<12} {amount:>14} {currency}")?;
        if let Some(recipient) = self.recipient {
            write!(formatter, "  to {recipient:.12}")?;
        }
        if !self.memo.is_empty() {
            // The payer chooses the memo. Escaping stops it from imitating another row.
            write!(formatter, "  {:?}", self.memo)?;
        }
        writeln!(formatter)
    }
}

#[derive(clap::Args)]
pub struct History {
    /// Write the history to this CSV file, with whole account ids and withdrawal claims
    #[arg(long, value_name = "FILE")]
    csv: Option<PathBuf>,
}

impl History {
    pub(super) fn run(self, context: &Context) -> Result<()> {
        let account = context.read_account()?;
        account.require_valid_history()?;
        let rows: Vec<_> = account.list_history().map(|entry| HistoryRow::new(&account, entry)).collect();
        if let Some(path) = self.csv {
            write_export(&path, &write_csv(&HistoryRow::HEADER, rows.iter().map(HistoryRow::to_cells))?)?;
            let text = format!("Wrote {} rows to {}.", rows.len(), path.display());
            return context.output.print(&json!({ "row_count": rows.len() }), text);
        }
        let text = fmt::from_fn(|formatter| match rows.as_slice() {
            [] => write!(formatter, "The history is empty."),
            rows => rows.iter().try_for_each(|row| write!(formatter, "{row}")),
        });
        context.output.print(&rows, text)
    }
}
