//! Court orders, from intake to commit.

use std::{collections::BTreeSet, fmt::Display};

use septet_crypto::{AccountId, BankId, Digest, OrderId};
use septet_escrow::ResultPublicKey;
use septet_ledger::{OrderKind, Recipients};
use serde::{Deserialize, Serialize};

use super::{OrderStatus, Page, Period, Person, RowSummary, define_text_enum};
use crate::{
    ConsoleError,
    time::{DAY_MS, get_time_ms},
};

/// Maximum size of a court's document.
pub const MAX_DOCUMENT_BYTES: usize = 32 << 20;
/// Maximum number of orders in one approval request.
pub const MAX_BULK_APPROVALS: usize = 10_000;

/// What a reviewer must know of a court key that is not known to be registered, as when the ledger is unavailable.
pub const COURT_KEY_WARNING: &str =
    "Whoever holds the court key can read the result. Approve only if the court's document states exactly this key.";

/// Every kind of order.
pub const ORDER_KINDS: &[OrderKind] = &[
    OrderKind::Freeze,
    OrderKind::Unfreeze,
    OrderKind::Reveal,
    OrderKind::Identify,
    OrderKind::Statement,
    OrderKind::Hold,
    OrderKind::LiftHold,
    OrderKind::Seize,
    OrderKind::Balances,
    OrderKind::FindPerson,
];

pub(super) mod base64_bytes {
    use base64::{Engine as _, engine::general_purpose::STANDARD};
    use serde::{Deserialize as _, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&STANDARD.encode(bytes))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u8>, D::Error> {
        STANDARD.decode(String::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}

/// A court order as a maker enters it.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct OrderRequest {
    /// What the order does.
    pub kind: OrderKind,
    /// The issuing court.
    pub court: String,
    /// The court's number for the case.
    pub case_number: String,
    /// The provision under which the court acts.
    pub legal_basis: String,
    /// When the order was served on the bank. The default is now, or the earlier value if the request is a repetition.
    pub served_ms: Option<u64>,
    /// When the court expects the order to be executed.
    pub deadline_ms: u64,
    /// The end of the approval period, within 90 days. The default is 14 days after the later of the deadline and now.
    pub approval_deadline_ms: Option<u64>,
    /// The file name of the court's document.
    pub document_name: String,
    /// The court's document, in Base64.
    #[serde(with = "base64_bytes")]
    #[schema(value_type = String, content_encoding = "base64")]
    pub document: Vec<u8>,
    /// A text, CSV or XLSX file in Base64: payment references, accounts, or the id of the freeze to lift. A hold, a
    /// lift of holds or a seizure has a CSV, XLSX or JSON list of rows. A search for a person has none.
    #[serde(default, with = "base64_bytes")]
    #[schema(value_type = String, content_encoding = "base64")]
    pub targets: Vec<u8>,
    /// The column to read, if several contain targets.
    pub column: Option<String>,
    /// Whether to propose the valid targets although other rows are invalid.
    #[serde(default)]
    pub exclude_invalid_rows: bool,
    /// Whether to propose the targets although the preview has ambiguities. A freeze then holds whole balances,
    /// whatever amounts the file names.
    #[serde(default)]
    pub accept_ambiguities: bool,
    /// Whether a freeze or a hold may name accounts that no bank has registered. Otherwise they count as mistyped.
    #[serde(default)]
    pub allow_unregistered: bool,
    /// The period of a statement order.
    pub period: Option<Period>,
    /// The person of a `find_person` order.
    pub person: Option<Person>,
    /// The banks that may read the result of a reveal, identify, statement or `find_person` order.
    #[serde(default)]
    pub recipient_banks: BTreeSet<BankId>,
    /// The court's key, if the court receives the result directly.
    pub court_key: Option<ResultPublicKey>,
    /// Whether a hold takes effect at once, and not with the next routine holds.
    #[serde(default)]
    pub is_urgent: bool,
    /// The account that receives a seizure.
    pub court_account: Option<AccountId>,
    /// The order whose instruction is to be executed again. Otherwise a repeated request returns the first order.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub repeats: Option<OrderId>,
}

impl OrderRequest {
    /// Returns a request with a sample court and document, due in one day, for demonstrations and tests.
    ///
    /// Banks 1 to 3 receive the result of a reveal or identify order.
    pub fn new_sample(kind: OrderKind, case_number: &str, targets: impl IntoIterator<Item = impl Display>) -> Self {
        let recipient_count = if has_result(kind) { septet_ledger::MIN_RECIPIENT_BANKS } else { 0 };
        Self {
            kind,
            court: "Sample Court".into(),
            case_number: case_number.into(),
            legal_basis: "Sample Act, section 1".into(),
            served_ms: Some(get_time_ms()),
            deadline_ms: get_time_ms() + DAY_MS,
            approval_deadline_ms: None,
            document_name: "order.txt".into(),
            document: format!("Sample {kind} order in case {case_number}\n").into(),
            targets: targets.into_iter().map(|target| format!("{target}\n")).collect::<String>().into(),
            column: None,
            exclude_invalid_rows: false,
            accept_ambiguities: false,
            allow_unregistered: true,
            period: (kind == OrderKind::Statement).then(|| Period { start_ms: 0, end_ms: get_time_ms() + DAY_MS }),
            person: None,
            recipient_banks: BankId::ALL.into_iter().take(recipient_count).collect(),
            court_key: None,
            is_urgent: false,
            court_account: None,
            repeats: None,
        }
    }
}

/// Returns whether orders of `kind` disclose something to recipients.
pub fn has_result(kind: OrderKind) -> bool {
    match kind {
        OrderKind::Reveal | OrderKind::Identify | OrderKind::Statement | OrderKind::FindPerson => true,
        OrderKind::Freeze
        | OrderKind::Unfreeze
        | OrderKind::Balances
        | OrderKind::Hold
        | OrderKind::LiftHold
        | OrderKind::Seize => false,
    }
}

/// A row of the target file that adds no target, or that is ambiguous.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct RowReport {
    /// The row's position, such as `row 12`.
    pub location: String,
    /// The start of the row's text.
    pub text: String,
    /// Why the row is reported.
    pub cause: String,
}

/// An earlier order that names some of the same targets, or has the same document.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Overlap {
    /// The earlier order.
    pub order: OrderRecord,
    /// Number of targets in both orders.
    pub shared_target_count: usize,
    /// Whether both orders have the same document.
    pub has_same_document: bool,
}

/// An order that already has the instruction of a request, which therefore stores nothing.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Repetition {
    /// The first such order.
    pub order: OrderRecord,
    /// A value in which the request differs from it, such as `amount`. Proposing then fails, and else returns `order`.
    pub difference: Option<String>,
    /// The value of [`OrderRequest::repeats`] that executes the instruction once more.
    pub last_order_id: OrderId,
}

/// A valid target of a list.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct TargetRow {
    /// The first row that names the target.
    pub location: String,
    /// The payment reference or the account id.
    pub target: septet_ledger::TargetLabel,
}

/// What an [`OrderRequest`] would propose.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct OrderPreview {
    /// Number of distinct valid targets.
    pub target_count: usize,
    /// A hash of the sorted targets. It is the same for every way of saving the same list.
    pub targets_hash: Digest,
    /// Number of accounts in a freeze that no bank has registered.
    pub unregistered_count: usize,
    /// The first 100 valid targets, in the order of the file.
    pub first_targets: Vec<TargetRow>,
    /// Every row that is mistyped or names nothing in the ledger.
    pub invalid_rows: Vec<RowReport>,
    /// Every row that repeats an earlier row's target.
    pub duplicate_rows: Vec<RowReport>,
    /// Every header, hidden row without a target, and other column that resembles targets.
    pub skipped_rows: Vec<RowReport>,
    /// One cell of each ignored column that can limit the order, every title, total and note, and every row whose cells
    /// can have shifted.
    pub ambiguities: Vec<RowReport>,
    /// The most recent overlapping orders.
    pub overlaps: Page<Overlap>,
    /// The order that any bank has already entered for this instruction.
    pub repetition: Option<Repetition>,
    /// The totals and the first 100 valid rows of a hold, a lift of holds or a seizure.
    pub rows: Option<RowSummary>,
}

/// An order as the queue lists it.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct OrderRecord {
    /// The hash of the order's content, which approvals sign.
    pub order_id: OrderId,
    /// What the order does.
    pub kind: OrderKind,
    /// The order's state.
    pub status: OrderStatus,
    /// The bank that entered the order.
    pub proposer: BankId,
    /// The issuing court.
    pub court: String,
    /// The court's number for the case.
    pub case_number: String,
    /// The provision under which the court acts.
    pub legal_basis: String,
    /// When the order was served on the proposer.
    pub served_ms: u64,
    /// When the court expects the order to be executed.
    pub deadline_ms: u64,
    /// The end of the approval period.
    pub approval_deadline_ms: u64,
    /// The document's file name, or `None` until the document has arrived.
    pub document_name: Option<String>,
    /// The SHA-256 hash of the document.
    pub document_hash: Digest,
    /// Number of payments, accounts or freezes that the order names.
    pub target_count: usize,
    /// Number of invalid rows of the court's list that the proposer left out.
    pub excluded_row_count: usize,
    /// Why the proposer's target list does not match this bank's ledger, if it does not.
    pub target_error: Option<String>,
    /// The period of a statement order.
    pub period: Option<Period>,
    /// The person of a `find_person` order, once its document has arrived.
    pub person: Option<Person>,
    /// Who may read the result, if the order has one.
    pub recipients: Option<Recipients>,
    /// The freeze that an unfreeze lifts.
    pub lifts: Option<OrderId>,
    /// The committed unfreeze that lifted a freeze.
    pub lifted_by: Option<OrderId>,
    /// The order whose instruction this one deliberately executes again.
    pub repeats: Option<OrderId>,
    /// This bank's maker who entered or reviewed the order.
    pub maker: Option<String>,
    /// This bank's checker who approved the order.
    pub checker: Option<String>,
    /// This bank's decision.
    pub own_decision: Option<Decision>,
    /// Number of banks that have approved.
    pub approval_count: usize,
    /// Number of banks that have rejected.
    pub rejection_count: usize,
    /// The proposer's reason for withdrawing the order.
    pub withdrawal_reason: Option<String>,
    /// Why the order is not on the ledger. If the status is `approved`, it is temporary, and only in an [`OrderDetail`].
    pub ledger_rejection: Option<String>,
    /// The order's sequence number. For a freeze it is the cutoff.
    pub sequence: Option<u64>,
    /// The block time at which the order was committed.
    pub committed_ms: Option<u64>,
    /// The key that has signed the document, if that is a court's batch and the order agrees with it.
    pub batch_key: Option<ResultPublicKey>,
    /// Number of rows of a committed hold, lift of holds or seizure that the ledger has refused.
    pub refused_row_count: usize,
}

impl OrderRecord {
    /// Returns whether the order still accepts decisions.
    pub fn is_open(&self) -> bool {
        self.status.is_open()
    }

    /// Returns whether the order stands for its instruction, so that entering that again stores nothing. One that this
    /// bank has rejected or found invalid does not, so a faulty bank's order keeps no maker from entering the right one.
    pub(crate) fn claims_instruction(&self) -> bool {
        let is_refused_here = self.target_error.is_some() || self.own_decision == Some(Decision::Rejected);
        !(self.status.is_void() || (self.is_open() && is_refused_here))
    }

    /// Returns the court's key, if the court receives the result directly.
    pub fn get_court_key(&self) -> Option<ResultPublicKey> {
        self.recipients.as_ref()?.court_key
    }

    /// Returns whether `bank` may read the order's result.
    pub fn has_recipient(&self, bank: BankId) -> bool {
        self.recipients.as_ref().is_some_and(|recipients| recipients.banks.contains(&bank))
    }
}

define_text_enum! {
    /// A bank's decision on an order. An approval is final; a rejection can be replaced by an approval.
    Decision {
        /// The bank has signed the order.
        Approved,
        /// The bank declines to sign the order.
        Rejected,
    }
}

/// One bank's part in an order.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct BankParticipation {
    /// The bank.
    pub bank: BankId,
    /// Its name when the order was committed, or else at its decision.
    pub name: String,
    /// Its decision.
    pub decision: Option<Decision>,
    /// Its reason for a rejection.
    pub reason: Option<String>,
    /// The latest possible time of the decision: when this console learned of it, or the commit that contains it.
    pub decided_ms: Option<u64>,
    /// What this console has received of the bank's decryption shares.
    pub shares: Option<ShareStatus>,
    /// The sequence number of the ledger's evidence that the bank sent a bad share.
    pub blame_sequence: Option<u64>,
    /// The bank's name at that entry.
    pub blamed_name: Option<String>,
}

define_text_enum! {
    /// The state of one bank's decryption shares for an order.
    ShareStatus {
        /// No share has arrived. That is not evidence of misconduct.
        Missing,
        /// Some shares have arrived, and all of them are valid.
        Partial,
        /// All shares have arrived and are valid.
        Valid,
        /// The bank has signed at least one bad share.
        Invalid,
    }
}

/// The state of the decryption of a result.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct CollectionProgress {
    /// Number of verified plaintext rows.
    pub row_count: usize,
    /// When the last row was verified. The remaining banks' shares are checked after that.
    pub decrypted_ms: Option<u64>,
    /// The state of each bank's shares.
    pub shares: [ShareStatus; septet_crypto::BANK_COUNT],
    /// Why the order has no result, and never will.
    pub failure: Option<String>,
}

/// An order with each bank's decision.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct OrderDetail {
    /// The order.
    pub order: OrderRecord,
    /// The seven banks.
    pub banks: Vec<BankParticipation>,
    /// The state of the decryption, if this bank is a recipient and the order is committed.
    pub progress: Option<CollectionProgress>,
}

/// What the other orders and this bank's ledger add to an order.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct OrderReview {
    /// The ambiguities of the court's list that the proposer's maker has accepted.
    #[serde(default)]
    pub ambiguities: Vec<String>,
    /// The most recent other orders with a common target or the same document. A lift has the targets of its freeze.
    pub overlaps: Page<Overlap>,
    /// Number of accounts of a freeze, or of the freeze to lift, that no bank has registered.
    pub unregistered_count: usize,
    /// Number of those accounts that another freeze covers, and that stay frozen when this one is lifted.
    pub still_frozen_count: usize,
    /// Whether five banks have registered the court key of an open order for its court.
    pub is_court_key_registered: bool,
    /// Why the ledger will refuse the order's court key, if it will.
    pub court_key_error: Option<String>,
    /// Whether the order is withdrawn, and can still commit with five approvals unless it has a `revocation_sequence`.
    #[serde(default)]
    pub needs_revocation: bool,
    /// The ledger entry that revokes a withdrawn order.
    pub revocation_sequence: Option<u64>,
    /// Why the ledger could not be read. Only `overlaps` is then complete.
    pub ledger_error: Option<String>,
    /// The totals and the first rows of a hold, a lift of holds or a seizure.
    pub rows: Option<RowSummary>,
    /// Whether this bank has confirmed that the holds of an uncommitted seizure have caught its amounts.
    pub is_seizure_confirmed: bool,
    /// Why it has not.
    pub seizure_error: Option<String>,
}

define_text_enum! {
    /// A predefined selection of orders.
    #[derive(Default)]
    OrderView {
        /// Orders that wait for a maker at this bank.
        NeedsMaker,
        /// Orders that wait for a checker at this bank.
        NeedsChecker,
        /// Orders that are being approved or executed.
        InProgress,
        /// Committed freezes that no unfreeze has lifted.
        ActiveFreezes,
        /// Every order.
        #[default]
        All,
    }
}

/// Restricts the queue.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(default)]
pub struct OrderFilter {
    /// The predefined selection.
    pub view: OrderView,
    /// Only orders of this kind.
    pub kind: Option<OrderKind>,
    /// Only orders in this state.
    pub status: Option<OrderStatus>,
}

/// Orders to review (as a maker) or to approve (as a checker).
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ApprovalRequest {
    /// At most [`MAX_BULK_APPROVALS`] orders.
    pub order_ids: Vec<OrderId>,
}

/// The outcome for one order of an [`ApprovalRequest`].
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct ApprovalOutcome {
    /// The order.
    pub order_id: OrderId,
    /// Why the order was not reviewed or approved. Repeating a review or an approval is not an error.
    pub error: Option<ConsoleError>,
}

/// The reason for a rejection or a withdrawal, which the other banks see.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct ReasonRequest {
    /// 1 to 500 bytes.
    pub reason: String,
}
