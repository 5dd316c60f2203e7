//! The query from which a bank keeps its books.

use super::{HoldTotals, Issuance};
use crate::{
    AccountBody, AccountKind, BankAction, Checkpoint, Deposit, LedgerEntry, NoteCiphertext, Operation, OrderEffect,
    OrderKind, PaymentReference, ResolutionAction, Sequence, SignedAction, Withdrawal,
    operation::{ACCOUNT_VARIANT, PAYMENT_VARIANT, SWEEP_VARIANT},
    payment::NO_WITHDRAWAL,
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{Amount, BANK_COUNT, BankId, OrderId};

/// Asks for the book entries among consecutive entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ListBookEntries {
    /// The first entry to examine.
    pub first_sequence: Sequence,
}

/// The result of [`ListBookEntries`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BookPage {
    /// Every book entry from `first_sequence` to just before `next_sequence`.
    pub entries: Vec<BookEntry>,
    /// The first entry that was not examined. It equals `first_sequence` only if none is left to examine.
    pub next_sequence: Sequence,
    /// The bank's newest certified checkpoint.
    pub checkpoint: Checkpoint,
    /// The totals of execution at `checkpoint`.
    pub issuance: [Issuance; BANK_COUNT],
    /// The same for seizures and burns.
    pub hold_totals: HoldTotals,
}

/// The public part of an entry that concerns the banks' accounts. A private payment is never one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BookEntry {
    /// The entry's index in the ledger.
    pub sequence: Sequence,
    /// The time of its block.
    pub time_ms: u64,
    /// What it did.
    pub action: BookAction,
}

/// What a [`BookEntry`] did.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum BookAction {
    /// `bank` issued money, or returned a withdrawal.
    Deposit { bank: BankId, deposit: Deposit },
    /// Money left the ledger. `sealed_claim` is the ciphertext of the operation's empty output.
    Withdrawal { reference: PaymentReference, terms: Withdrawal, sealed_claim: Box<NoteCiphertext> },
    /// `bank` signed [`BankAction::RecordPayout`]. Execution does not check that `number` names a withdrawal.
    PayoutNote { bank: BankId, number: Sequence },
    /// Five banks set the issuance limit of `bank`.
    Limit { bank: BankId, limit: Amount },
    /// A court received money that debtors can no longer spend.
    Seizure { amount: Amount },
    /// An account destroyed money that a court had seized.
    Burn { amount: Amount },
    /// A court order committed.
    Order { order_id: OrderId, kind: OrderKind },
}

impl BookEntry {
    /// Returns the book entry of a committed operation, if it has one.
    pub fn from_operation(entry: &LedgerEntry, operation: &Operation) -> Option<Self> {
        let action = match operation {
            &Operation::Bank(SignedAction { bank, ref action, .. }) => match action {
                BankAction::Deposit(deposit) => BookAction::Deposit { bank, deposit: deposit.clone() },
                &BankAction::RecordPayout(number) => BookAction::PayoutNote { bank, number },
                _ => return None,
            },
            Operation::Order(order) => {
                BookAction::Order { order_id: order.content.compute_id(), kind: order.content.get_kind() }
            }
            Operation::Resolution(resolution) => match resolution.content.action {
                ResolutionAction::SetIssuanceLimit { bank, limit } => BookAction::Limit { bank, limit },
                _ => return None,
            },
            Operation::Account(body) if let AccountBody { kind: AccountKind::Burn { amount, .. }, .. } = **body => {
                BookAction::Burn { amount: amount.into() }
            }
            Operation::Payment(_) | Operation::Account(_) | Operation::Sweep(_) => {
                let body = operation.to_proven_body()?;
                let (terms, (_, output)) = body.get_withdrawal().zip(body.get_escrow())?;
                BookAction::Withdrawal {
                    reference: entry.to_reference(),
                    terms,
                    sealed_claim: output.ciphertext.into(),
                }
            }
            &Operation::Effect(OrderEffect::Credit { amount, .. }) => BookAction::Seizure { amount },
            Operation::Effect(OrderEffect::Outcomes { .. }) => return None,
        };
        Some(Self { sequence: entry.sequence, time_ms: entry.time_ms, action })
    }

    /// Returns true only if the valid `encoded_operation` has no book entry, so that a scan need not decode it.
    ///
    /// It is true for every payment. A burn ends with its nonzero amount, and so never with an absent withdrawal.
    pub fn is_private_operation(encoded_operation: &[u8]) -> bool {
        match encoded_operation {
            [PAYMENT_VARIANT | ACCOUNT_VARIANT, body @ ..] => body.ends_with(&NO_WITHDRAWAL),
            [SWEEP_VARIANT, ..] => true,
            _ => false,
        }
    }
}
