//! The balance and the history, as text, JSON and CSV.

use super::Context;
use crate::export::write_export;
use anyhow::Result;
use septet_crypto::AccountId;
use septet_evidence::format_time;
use septet_ledger::{NoteTag, PaymentReference, Sequence, WithdrawalClaim};
use septet_table::{Cell, write_csv};
use septet_wallet::{Destination, HistoryEntry, Profile, ReceivedKind, ReceivedPayment, SentPayment, Status};
use serde::Serialize;
use serde_json::json;
use std::{fmt, path::PathBuf};

/// Amounts are decimal strings in currency units, since JSON numbers lose precision.
#[derive(Serialize)]
pub(super) struct BalanceReport {
    available: String,
    pending: String,
    /// The sum of the courts' holds, if there are any.
    held: Option<String>,
    /// What courts have seized, until the history has it.
    seized: Option<String>,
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
    /// The number of outputs among which a payment that no mailbox has delivered would be missing.
    unscanned_count: u64,
    /// Whether the last sync could not read one of the mailboxes.
    has_unread_mailbox: bool,
}

impl BalanceReport {
    pub fn new(profile: &Profile, status: Status) -> Self {
        let currency = &profile.get_genesis().currency;
        Self {
            available: currency.format_number(status.available),
            pending: currency.format_number(status.pending),
            held: (status.held > 0).then(|| currency.format_number(status.held)),
            seized: (status.seized > 0).then(|| currency.format_number(status.seized)),
            currency: currency.code.clone(),
            synced_time: status.synced_time_ms.map(format_time),
            is_current: status.is_current(),
            pending_count: status.pending_count,
            note_count: status.note_count,
            is_registered: status.is_registered,
            is_frozen: status.is_frozen,
            is_restore_complete: !status.is_restoring && status.unscanned_count == 0,
            is_restoring: status.is_restoring,
            unscanned_count: status.unscanned_count,
            has_unread_mailbox: status.has_unread_mailbox,
        }
    }
}

impl fmt::Display for BalanceReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "Available: {} {}", self.available, self.currency)?;
        if let Some(held) = &self.held {
            writeln!(
                formatter,
                "Held by court order: {held} {}. The account can pay only what exceeds it.",
                self.currency
            )?;
        }
        if let Some(seized) = &self.seized {
            writeln!(
                formatter,
                "Seized by a court: {seized} {}, which `septet wallet sync` moves to the history",
                self.currency
            )?;
        }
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
                "This balance may be incomplete: a mailbox has lost messages. `septet wallet sync --scan` looks for \
                 their payments among {} outputs, and `septet wallet receive` imports one from its receipt.",
                self.unscanned_count
            )?;
        }
        if self.has_unread_mailbox {
            writeln!(
                formatter,
                "This balance may be incomplete: the wallet could not read one of its mailboxes, and lacks any payment \
                 that only that host has. Run `septet wallet sync` again later."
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
    let reader = context.open_reader()?;
    let report = BalanceReport::new(&reader, reader.read_status()?);
    context.output.print(&report, &report)
}

pub(super) fn find_sent_payment(history: Vec<HistoryEntry>, reference: PaymentReference) -> Option<SentPayment> {
    history.into_iter().find_map(|entry| match entry {
        HistoryEntry::Sent(payment) if payment.reference == reference => Some(payment),
        _ => None,
    })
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

    pub fn new(profile: &'a Profile, entry: &'a HistoryEntry) -> Self {
        match entry {
            HistoryEntry::Sent(payment) => Self::from_sent(profile, payment),
            HistoryEntry::Received(payment) => Self::from_received(profile, payment),
        }
    }

    pub fn from_sent(profile: &'a Profile, payment: &'a SentPayment) -> Self {
        let currency = &profile.get_genesis().currency;
        let (kind, recipient) = match payment.terms.destination {
            Destination::Account(recipient) => ("sent", Some(recipient)),
            Destination::Withdrawal(_) => ("withdrawal", None),
            Destination::Seizure => ("seizure", None),
        };
        Self {
            time: format_time(payment.time_ms),
            reference: payment.reference,
            kind,
            amount: format!("-{}", currency.format_number(payment.terms.amount)),
            currency: &currency.code,
            recipient,
            memo: payment.terms.memo.as_str(),
            withdrawal_claim: payment.to_withdrawal_claim(),
            tag: None,
        }
    }

    pub fn from_received(profile: &'a Profile, payment: &'a ReceivedPayment) -> Self {
        let currency = &profile.get_genesis().currency;
        let (kind, tag) = match payment.kind {
            ReceivedKind::Registration => ("registration", None),
            ReceivedKind::Deposit => ("deposit", None),
            ReceivedKind::Payment => ("received", Some(payment.tag)),
        };
        Self {
            time: format_time(payment.time_ms),
            reference: payment.reference,
            kind,
            amount: currency.format_number(payment.amount),
            currency: &currency.code,
            recipient: None,
            memo: payment.memo.as_str(),
            withdrawal_claim: None,
            tag,
        }
    }

    pub fn get_sequence(&self) -> Sequence {
        self.reference.sequence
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
        let reader = context.open_reader()?;
        let history = reader.list_history()?;
        let rows: Vec<_> = history.iter().map(|entry| HistoryRow::new(&reader, entry)).collect();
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
