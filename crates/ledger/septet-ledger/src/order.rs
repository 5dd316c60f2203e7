//! Court orders.

use crate::{
    Approvable, HoldRow, InquiryId, LiftRow, MAX_BALANCE_ACCOUNTS, MAX_HOLD_ROWS, MAX_STATEMENT_ACCOUNTS, SeizureRow,
    StatementScope, hold::validate_rows,
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{AccountId, BankId, Digest, LedgerId, MAX_FAULTY_BANKS, OrderId, hash_value};
use septet_escrow::{CHUNK_SIZE, ResultPublicKey};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, fmt};

/// Most accounts in one freeze.
pub const MAX_FREEZE_ACCOUNTS: usize = 100_000;
/// Most payments in one reveal, and most accounts in one identify order.
pub const MAX_DISCLOSURE_TARGETS: usize = 1_000_000;
/// Longest court name or case number.
pub const MAX_CASE_TEXT_BYTES: usize = 400;
/// Fewest recipient banks of an order without a court key. One of them is honest, so the result cannot be suppressed.
pub const MIN_RECIPIENT_BANKS: usize = MAX_FAULTY_BANKS + 1;

/// The case in which a court issued an order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct CaseReference {
    /// The issuing court.
    pub court: String,
    /// The court's number for the case.
    pub case_number: String,
}

/// Who may read the result of an order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Recipients {
    /// Banks that receive shares under their result keys.
    pub banks: BTreeSet<BankId>,
    /// The court's own key.
    pub court_key: Option<ResultPublicKey>,
}

/// The targets and recipients of a reveal or identify order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Disclosure {
    /// Number of payments or accounts.
    pub target_count: u32,
    /// One commitment for each [`CHUNK_SIZE`] targets.
    pub chunk_digests: Vec<Digest>,
    /// Who may read the result.
    pub recipients: Recipients,
}

/// What an order does.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum OrderAction {
    /// Stops `accounts` from paying.
    Freeze { accounts: BTreeSet<AccountId> },
    /// Lifts one freeze. Its accounts stay frozen while another freeze covers them.
    Unfreeze { freeze_order_id: OrderId },
    /// Decrypts payments to sender, recipient and amount.
    Reveal(Disclosure),
    /// Decrypts the identity records of accounts.
    Identify(Disclosure),
    /// Finds and decrypts the payments of accounts in a period.
    Statement(StatementScope),
    /// Decrypts the balances that `accounts` have at this order's entry, for every bank.
    Balances { accounts: BTreeSet<AccountId> },
    /// Raises the floors of accounts. An urgent order is sequenced like a freeze, and a routine one once per hold interval.
    Hold { is_urgent: bool, rows: Vec<HoldRow> },
    /// Releases holds, wholly or in part.
    LiftHold { rows: Vec<LiftRow> },
    /// Moves money that holds have caught to the account `recipient`. Approvers check `rows` against the balances of
    /// `inquiry` and of earlier inquiries, so the order is valid only on a ledger that has `inquiry`.
    Seize { recipient: AccountId, inquiry: InquiryId, rows: Vec<SeizureRow> },
    /// Asks each bank for the accounts of the person that a [`SaltedPerson`](crate::SaltedPerson) commits to.
    FindPerson { commitment: Digest, recipients: Recipients },
}

/// The kind of an [`OrderAction`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum OrderKind {
    Freeze,
    Unfreeze,
    Reveal,
    Identify,
    Statement,
    Balances,
    Hold,
    LiftHold,
    Seize,
    FindPerson,
}

/// What an order does to the money that [its accounts](Order::list_affected_accounts) can spend.
///
/// No release may take effect before an earlier restriction of one of its accounts. Execution enforces that for the
/// orders that it has accepted, and the consoles for those that are approved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AccountEffect {
    /// The order blocks money, or makes a block permanent.
    Restriction,
    /// The order ends or reduces a block.
    Release,
}

impl OrderKind {
    /// Returns the effect of an order of this kind, or `None` if it only discloses something.
    pub fn get_account_effect(self) -> Option<AccountEffect> {
        match self {
            Self::Freeze | Self::Hold | Self::Seize => Some(AccountEffect::Restriction),
            Self::Unfreeze | Self::LiftHold => Some(AccountEffect::Release),
            Self::Reveal | Self::Identify | Self::Statement | Self::Balances | Self::FindPerson => None,
        }
    }
}

impl fmt::Display for OrderKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Serialize::serialize(self, formatter)
    }
}

/// The reason why an order is malformed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OrderError {
    /// The court or the case number is empty or too long.
    #[error("{field} has {length} bytes, expected 1 to {MAX_CASE_TEXT_BYTES}")]
    TextLength { field: &'static str, length: usize },
    /// The order has no targets, or too many.
    #[error("the order has {count} targets, expected 1 to {limit}")]
    TargetCount { count: usize, limit: usize },
    /// The chunk digests do not cover exactly `target_count` targets.
    #[error("the order has {actual} chunk digests, expected {expected}")]
    ChunkCount { actual: usize, expected: usize },
    /// Two banks could suppress the result.
    #[error("the order has {0} recipient banks and no court key, expected at least {MIN_RECIPIENT_BANKS} banks")]
    TooFewRecipients(usize),
    /// A statement's period contains no time.
    #[error("the period starts at {start_ms} ms and ends at {end_ms} ms, expected a later end")]
    EmptyPeriod { start_ms: u64, end_ms: u64 },
    /// A row would change nothing.
    #[error("the row with index {row_index} has the amount 0, expected more")]
    ZeroAmount { row_index: usize },
    /// Approvers check each row on its own, so two rows must not take the same money.
    #[error("the row with index {row_index} names the same hold as an earlier row")]
    RepeatedHold { row_index: usize },
    /// A seizure's total does not fit one note.
    #[error("the rows total more than {} minor units", u64::MAX)]
    TotalOverflow,
}

/// The whole content of a court order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Order {
    /// The only ledger on which the order is valid.
    pub ledger_id: LedgerId,
    /// The bank that entered the order.
    pub proposer: BankId,
    /// The court and case.
    pub case: CaseReference,
    /// Plain SHA-256 of the court's document.
    pub document_hash: Digest,
    /// Commits to the details that reviewers see and the ledger does not store, such as the legal basis.
    pub details_hash: Digest,
    /// The last block time, in Unix milliseconds, at which approvals count.
    pub approval_deadline_ms: u64,
    /// The kind and the targets.
    pub action: OrderAction,
}

impl Order {
    /// Returns the hash of the whole content.
    pub fn compute_id(&self) -> OrderId {
        OrderId(hash_value("septet/order/v1", self))
    }

    /// Returns the digest that an approval of `order_id` signs, without hashing the content again.
    pub fn derive_approval_digest(order_id: &OrderId) -> Digest {
        hash_value("septet/order-approval/v1", order_id)
    }

    /// Returns the order's kind.
    pub fn get_kind(&self) -> OrderKind {
        match self.action {
            OrderAction::Freeze { .. } => OrderKind::Freeze,
            OrderAction::Unfreeze { .. } => OrderKind::Unfreeze,
            OrderAction::Reveal(_) => OrderKind::Reveal,
            OrderAction::Identify(_) => OrderKind::Identify,
            OrderAction::Statement(_) => OrderKind::Statement,
            OrderAction::Balances { .. } => OrderKind::Balances,
            OrderAction::Hold { .. } => OrderKind::Hold,
            OrderAction::LiftHold { .. } => OrderKind::LiftHold,
            OrderAction::Seize { .. } => OrderKind::Seize,
            OrderAction::FindPerson { .. } => OrderKind::FindPerson,
        }
    }

    /// Lists the accounts that the order restricts or releases, possibly with repetitions. An unfreeze lists none: its
    /// accounts are those of its freeze.
    pub fn list_affected_accounts(&self) -> Box<dyn Iterator<Item = &AccountId> + '_> {
        match &self.action {
            OrderAction::Freeze { accounts } => Box::new(accounts.iter()),
            OrderAction::Hold { rows, .. } => Box::new(rows.iter().map(|row| &row.account)),
            OrderAction::LiftHold { rows } => Box::new(rows.iter().map(|row| &row.account)),
            OrderAction::Seize { rows, .. } => Box::new(rows.iter().map(|row| &row.account)),
            OrderAction::Unfreeze { .. }
            | OrderAction::Reveal(_)
            | OrderAction::Identify(_)
            | OrderAction::Statement(_)
            | OrderAction::Balances { .. }
            | OrderAction::FindPerson { .. } => Box::new(std::iter::empty()),
        }
    }

    /// Lists the accounts that the order restricts, possibly with repetitions.
    pub fn list_restricted_accounts(&self) -> impl Iterator<Item = &AccountId> {
        let is_restriction = self.get_kind().get_account_effect() == Some(AccountEffect::Restriction);
        is_restriction.then(|| self.list_affected_accounts()).into_iter().flatten()
    }

    /// Returns the rows of a hold, and none for another kind.
    pub(crate) fn get_hold_rows(&self) -> &[HoldRow] {
        if let OrderAction::Hold { rows, .. } = &self.action { rows } else { &[] }
    }

    /// Returns the rows of a lift of holds, and none for another kind.
    pub(crate) fn get_lift_rows(&self) -> &[LiftRow] {
        if let OrderAction::LiftHold { rows } = &self.action { rows } else { &[] }
    }

    /// Returns the targets and recipients of a reveal or identify order.
    pub fn get_disclosure(&self) -> Option<&Disclosure> {
        match &self.action {
            OrderAction::Reveal(disclosure) | OrderAction::Identify(disclosure) => Some(disclosure),
            _ => None,
        }
    }

    /// Returns the recipients, if the order names who may read its result.
    pub fn get_recipients(&self) -> Option<&Recipients> {
        match &self.action {
            OrderAction::Statement(scope) => Some(&scope.recipients),
            OrderAction::FindPerson { recipients, .. } => Some(recipients),
            _ => self.get_disclosure().map(|disclosure| &disclosure.recipients),
        }
    }

    /// Returns the number of accounts, payments, freezes, rows or persons that the order names.
    pub fn count_targets(&self) -> usize {
        match &self.action {
            OrderAction::Freeze { accounts } => accounts.len(),
            OrderAction::Unfreeze { .. } | OrderAction::FindPerson { .. } => 1,
            OrderAction::Hold { rows, .. } => rows.len(),
            OrderAction::LiftHold { rows } => rows.len(),
            OrderAction::Seize { rows, .. } => rows.len(),
            OrderAction::Statement(StatementScope { accounts, .. }) | OrderAction::Balances { accounts } => {
                accounts.len()
            }
            OrderAction::Reveal(disclosure) | OrderAction::Identify(disclosure) => disclosure.target_count as usize,
        }
    }

    /// Checks every rule that needs no ledger state.
    pub fn validate(&self) -> Result<(), OrderError> {
        for (field, length) in [("court", self.case.court.len()), ("case_number", self.case.case_number.len())] {
            if !(1..=MAX_CASE_TEXT_BYTES).contains(&length) {
                return Err(OrderError::TextLength { field, length });
            }
        }
        let count = self.count_targets();
        let limit = match self.get_kind() {
            OrderKind::Freeze => MAX_FREEZE_ACCOUNTS,
            OrderKind::Unfreeze | OrderKind::FindPerson => 1,
            OrderKind::Reveal | OrderKind::Identify => MAX_DISCLOSURE_TARGETS,
            OrderKind::Statement => MAX_STATEMENT_ACCOUNTS,
            OrderKind::Balances => MAX_BALANCE_ACCOUNTS,
            OrderKind::Hold | OrderKind::LiftHold | OrderKind::Seize => MAX_HOLD_ROWS,
        };
        if !(1..=limit).contains(&count) {
            return Err(OrderError::TargetCount { count, limit });
        }
        if let Some(Disclosure { chunk_digests, .. }) = self.get_disclosure() {
            let (actual, expected) = (chunk_digests.len(), count.div_ceil(CHUNK_SIZE));
            if actual != expected {
                return Err(OrderError::ChunkCount { actual, expected });
            }
        }
        if let OrderAction::Statement(StatementScope { start_ms, end_ms, .. }) = self.action
            && start_ms >= end_ms
        {
            return Err(OrderError::EmptyPeriod { start_ms, end_ms });
        }
        if let Some(Recipients { banks, court_key: None }) = self.get_recipients()
            && banks.len() < MIN_RECIPIENT_BANKS
        {
            return Err(OrderError::TooFewRecipients(banks.len()));
        }
        match &self.action {
            OrderAction::Hold { rows, .. } => validate_rows(rows.iter().map(|row| (None, Some(row.amount)))),
            OrderAction::LiftHold { rows } => validate_rows(rows.iter().map(|row| (Some(row.hold_id), row.amount))),
            OrderAction::Seize { rows, .. } => {
                rows.iter()
                    .try_fold(0_u64, |total, row| total.checked_add(row.amount.0))
                    .ok_or(OrderError::TotalOverflow)?;
                validate_rows(rows.iter().map(|row| (Some(row.hold_id), Some(row.amount))))
            }
            _ => Ok(()),
        }
    }
}

impl Approvable for Order {
    fn compute_approval_digest(&self) -> Digest {
        Self::derive_approval_digest(&self.compute_id())
    }
}
