//! The bank's own customers.

use std::fmt;

use septet_crypto::{AccountId, AccountKey, Address, Amount};
pub use septet_escrow::IdentityRecord;
use septet_ledger::{PaymentReference, ReturnClaim, WithdrawalClaim};
use serde::{Deserialize, Serialize};

use super::define_text_enum;
use crate::time::format_time;

/// Registers an account. Repeating the request returns the same account.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RegistrationRequest {
    /// The key that the customer's wallet shows.
    pub account_key: AccountKey,
    /// The record that an identify order discloses.
    pub identity: IdentityRecord,
}

/// The optional inputs of a registration.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(default)]
pub struct RegistrationOptions {
    /// Opens the account although the identity number has a frozen one.
    pub allow_frozen_owner: bool,
    /// Takes the identity for that of the account's first registration, whose record the console has lost.
    pub reenter_identity: bool,
    /// The account's wallet address, to whose mailboxes the console then delivers the receipts of deposits and returns.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub wallet_address: Option<Address>,
}

/// Stands for an officer, a reference or a beneficiary that the console does not know.
pub const UNKNOWN_TEXT: &str = "(unknown)";

define_text_enum! {
    /// How the console's identity record relates to the ledger's.
    IdentityStatus {
        /// They are equal.
        Registered,
        /// The console has lost its record, and all fields are empty.
        Missing,
        /// A maker has entered the record again. The console cannot compare it with the ledger's.
        Reentered,
    }
}

/// An account at this bank.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct CustomerAccount {
    /// The account.
    pub account_id: AccountId,
    /// Its owner.
    pub identity: IdentityRecord,
    /// Whether `identity` is the record on the ledger.
    pub identity_status: IdentityStatus,
    /// The time of the registration request.
    pub created_ms: u64,
    /// The registration's sequence number, or `None` while it is pending.
    pub sequence: Option<u64>,
}

/// Issues money to an account at this bank.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DepositRequest {
    /// The bank's unique reference for the deposit. Repeating a request with the same reference deposits once.
    pub reference: String,
    /// The account to credit.
    pub account_id: AccountId,
    /// The amount.
    pub amount: Amount,
}

/// The optional inputs of a deposit.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(default)]
pub struct DepositOptions {
    /// The deposit repeats none of the account's deposits whose references the console cannot know.
    pub confirm_new_deposit: bool,
    /// The account's wallet address, to whose mailboxes the console then delivers the receipts of deposits and returns.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub wallet_address: Option<Address>,
}

/// A deposit that the bank has signed.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct DepositRecord {
    /// The bank's reference.
    pub reference: String,
    /// The credited account.
    pub account_id: AccountId,
    /// The amount.
    pub amount: Amount,
    /// The maker who entered the deposit.
    pub maker: String,
    /// The checker who approved it, unless it was within the maker's daily limit.
    pub checker: Option<String>,
    /// The time of the request.
    pub created_ms: u64,
    /// The deposit's sequence number, or `None` while it is pending.
    pub sequence: Option<u64>,
    /// Whether an earlier request made the deposit, so that this one added nothing.
    pub is_repeat: bool,
}

/// Records the payout of a withdrawal.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PayoutRequest {
    /// The claim that the customer's wallet shows.
    pub claim: WithdrawalClaim,
}

/// The bank's authorization to pay a withdrawal to its beneficiary.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Payout {
    /// The withdrawal.
    pub reference: PaymentReference,
    /// The amount to pay.
    pub amount: Amount,
    /// The beneficiary to which the withdrawal commits.
    pub beneficiary: String,
    /// The maker who entered the payout.
    pub maker: String,
    /// The checker who approved it, unless it was within the maker's daily limit.
    pub checker: Option<String>,
    /// The checker whose finding completed it, if it was uncertain.
    pub settler: Option<String>,
    /// The time of the payout.
    pub created_ms: u64,
    /// Whether the money was not delivered, and was returned to the customer.
    pub is_returned: bool,
    /// Whether a restart of the ledger has lost the withdrawal, so that the customer's account has the amount again.
    pub is_lost: bool,
    /// Whether a pain.001 file pays it, so that nobody else must.
    pub is_paid_by_file: bool,
}

/// Asks a checker to return a withdrawal to the account that made it.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReturnRequest {
    /// The claim that `septet wallet return-claim` prints.
    pub claim: ReturnClaim,
    /// Needed if a payout was recorded: the bank's accounts show that its money was not sent, or has come back.
    #[serde(default)]
    pub confirm_unpaid: bool,
    /// If a payout file can pay the withdrawal: the `MsgId` that a refusal states. It confirms that no such file will.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unpaid_file: Option<String>,
}

/// An approved return of a withdrawal.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct ReturnRecord {
    /// The withdrawal.
    pub reference: PaymentReference,
    /// The account that made it, and is credited.
    pub account_id: AccountId,
    /// The amount.
    pub amount: Amount,
    /// The maker who entered the return.
    pub maker: String,
    /// The checker who approved it.
    pub checker: String,
    /// The time of the approval.
    pub created_ms: u64,
    /// The sequence number of the deposit that credits the account, or `None` while it is pending.
    pub sequence: Option<u64>,
}

define_text_enum! {
    /// What an open payout waits for.
    PayoutState {
        /// The ledger has not noted it yet.
        Pending,
        /// The ledger has noted it, and nobody has been told to pay.
        Payable,
        /// The ledger noted it before the console last started. A checker must find out whether the money was sent.
        Uncertain,
    }
}

/// An authorized payout that was interrupted, or that the console knows only from the ledger.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct OpenPayout {
    /// The withdrawal.
    pub reference: PaymentReference,
    /// The amount to pay.
    pub amount: Amount,
    /// The beneficiary, once a maker has entered the claim.
    pub beneficiary: Option<String>,
    /// The maker who entered the payout.
    pub maker: Option<String>,
    /// The checker who approved the payout.
    pub checker: Option<String>,
    /// The time of the authorization.
    pub created_ms: u64,
    /// What it waits for.
    pub state: PayoutState,
}

define_text_enum! {
    /// What the bank's own accounts show of an uncertain payout.
    PayoutFinding {
        /// The money was sent, so nothing more is paid.
        Sent,
        /// The money was not sent, so it is paid now.
        NotSent,
    }
}

/// Completes an open payout.
#[derive(Clone, Debug, Default, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PayoutCompletion {
    /// A checker's finding, which an uncertain payout needs and any other refuses.
    pub finding: Option<PayoutFinding>,
    /// The number of earlier settlements as not sent that the checker has ruled out. A refusal states it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub earlier_settlement_count: Option<u8>,
    /// If a payout file can pay the withdrawal: the `MsgId` that a refusal states. It confirms that no such file will.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unpaid_file: Option<String>,
}

impl From<Option<PayoutFinding>> for PayoutCompletion {
    fn from(finding: Option<PayoutFinding>) -> Self {
        Self { finding, ..Self::default() }
    }
}

define_text_enum! {
    /// The direction in which money moves between the bank's own books and the ledger.
    TransferKind {
        /// Into the ledger.
        Deposit,
        /// Out of the ledger.
        Payout,
        /// Into the ledger again, after a withdrawal that cannot be paid out.
        Return,
        /// Into the ledger, as many deposits.
        DepositBatch,
    }
}

/// What a deposit, a payout or a return does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Transfer {
    /// Which of these it is.
    pub kind: TransferKind,
    /// The bank's reference for a deposit, the payment reference of a withdrawal, or the hash of a batch.
    pub reference: String,
    /// The account id of a deposit or a return, the beneficiary of a payout, or the size of a batch.
    pub payee: String,
    /// The amount.
    pub amount: Amount,
}

impl From<Payout> for Transfer {
    fn from(Payout { reference, beneficiary, amount, .. }: Payout) -> Self {
        Self { kind: TransferKind::Payout, reference: reference.to_string(), payee: beneficiary, amount }
    }
}

/// A transfer that needs a checker.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct TransferRequest {
    /// Identifies the request. A number is never reused.
    pub request_number: u64,
    /// The requested transfer.
    pub transfer: Transfer,
    /// The maker who entered it.
    pub maker: String,
    /// The time of the request.
    pub created_ms: u64,
    /// For a return: how often a payout was recorded or settled as not sent. The maker has confirmed that none arrived.
    pub payout_note_count: u64,
    /// The newest rejection of another request with this reference.
    pub earlier_rejection: Option<RequestDecision>,
    /// Further facts that a checker must know, such as the payout file that has the payout of a return.
    #[serde(default)]
    pub warnings: Vec<String>,
}

impl TransferRequest {
    /// Tells the maker that the request waits, and why if that is an earlier rejection.
    pub fn describe_wait(&self) -> String {
        let Self { request_number, transfer: Transfer { kind, .. }, .. } = self;
        let cause = self.earlier_rejection.as_ref().map(|rejection| format!("; {rejection}, with the same reference"));
        let cause = cause.unwrap_or_default();
        let kind = kind.to_string().replace('_', " ");
        format!("the {kind} is stored as request {request_number}, and takes effect when a checker approves it{cause}")
    }

    /// Lists what a checker must know before approving the request.
    pub fn list_warnings(&self) -> Vec<String> {
        let rejection =
            self.earlier_rejection.as_ref().map(|rejection| format!("{rejection}, with the same reference"));
        let payout = (self.payout_note_count > 0).then(|| {
            "a payout was recorded; approve only if the bank's accounts show that the money was not sent or has come back"
                .to_owned()
        });
        rejection.into_iter().chain(payout).chain(self.warnings.iter().cloned()).collect()
    }
}

define_text_enum! {
    /// How a request has ended.
    RequestOutcome {
        /// A checker has approved it.
        Approved,
        /// An officer has rejected it. Any later transfer of its kind and reference needs a checker.
        Rejected,
    }
}

/// The final decision on a [`TransferRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct RequestDecision {
    /// The request.
    pub request_number: u64,
    /// What was decided.
    pub outcome: RequestOutcome,
    /// The officer who decided, or [`UNKNOWN_TEXT`].
    pub officer: String,
    /// The time of the decision, unless release 0.3.0 or earlier stored it.
    pub time_ms: Option<u64>,
}

impl fmt::Display for RequestDecision {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "request {} was {} by {}", self.request_number, self.outcome, self.officer)?;
        self.time_ms.map_or(Ok(()), |time_ms| write!(formatter, " at {}", format_time(time_ms)))
    }
}

/// The result of an approval.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct TransferApproval {
    /// The transfer, which has taken effect.
    #[serde(flatten)]
    pub transfer: Transfer,
    /// For a deposit or a return that was approved before: that approval. This one has credited nothing more.
    pub earlier_approval: Option<RequestDecision>,
    /// What this approval has credited, which excludes the deposits that were made earlier. It is 0 for a payout.
    #[serde(default)]
    pub credited_amount: Amount,
    /// For a payout: whether a pain.001 file pays it, so that nobody else must.
    pub is_paid_by_file: bool,
}
