//! The wallet's errors and their stable codes.

use septet_account::{Refusal, StorageError};
use septet_crypto::BankId;
use septet_ledger::PaymentReference;
use septet_wallet_network::NetworkError;
use std::path::PathBuf;

/// The failure of a wallet operation.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WalletError {
    #[error("{0}")]
    InvalidInput(String),
    #[error("{0} already holds a wallet")]
    AlreadyExists(PathBuf),
    #[error("{0} holds no wallet; create or restore one first")]
    NotFound(PathBuf),
    #[error("another process is using the wallet in {0}")]
    InUse(PathBuf),
    #[error("the passphrase is wrong, or {0} is damaged")]
    WrongPassphrase(PathBuf),
    /// A file cannot be read or written. After a failed write the wallet is closed, and must be opened again.
    #[error("{0}")]
    Storage(String),
    #[error("the account is not registered; give its account key to bank {0}")]
    NotRegistered(BankId),
    #[error("the account is frozen by a court order: it can receive, but cannot pay")]
    Frozen,
    #[error(
        "the account is frozen by a court order, and the payment stays pending: it may still commit if the freeze ends \
         before the payment expires. `septet wallet sync` reports the result"
    )]
    FrozenWhilePending,
    /// `available` omits any amount that a court order holds.
    #[error("the balance is {available}, but {required} is required")]
    InsufficientFunds { available: String, required: String },
    #[error("the payment id already belongs to a payment with another amount, recipient or memo")]
    IdConflict,
    #[error(
        "{0} paid this payee the same amount with the same memo, and may be from version 0.1.0, which did not record \
         its id; if it is the same payment, use its original request or omit it, and otherwise give --confirm-new"
    )]
    PossibleDuplicate(PaymentReference),
    #[error(
        "an equal command paid {0} over a day ago, and was interrupted before it printed that result. Nothing was \
         paid now. `septet wallet history` shows that payment; to make another one, name it with --id"
    )]
    UnacknowledgedPayment(PaymentReference),
    #[error("the payment request has expired; ask the payee for a new one")]
    ExpiredRequest,
    #[error(
        "a freeze interrupted an earlier payment, so banks could attribute a withdrawal to this account for another \
         {remaining_minutes} minutes; withdraw later, or give `septet wallet withdraw` the option --allow-linking"
    )]
    LinkableWithdrawal { remaining_minutes: u64 },
    #[error("{0}")]
    Unavailable(String),
    #[error("a payment is pending and may still commit; repeat the command, which does not pay twice ({0})")]
    Pending(String),
    /// An earlier attempt at the payment has ended, and its id can be paid again.
    #[error("nothing was paid: {0}; repeat the command to pay")]
    Unpaid(String),
    #[error("{0}")]
    Rejected(String),
    #[error("cannot create the proof: {0}")]
    Proof(String),
    #[error("{0}")]
    UnsupportedCircuit(String),
    #[error(
        "a restart of the ledger has lost blocks that this wallet had seen; run `septet wallet sync`, which corrects \
         the wallet and lists the lost payments"
    )]
    LostBlocks,
}

impl From<anyhow::Error> for WalletError {
    fn from(error: anyhow::Error) -> Self {
        Self::Storage(format!("{error:#}"))
    }
}

impl From<StorageError> for WalletError {
    fn from(error: StorageError) -> Self {
        Self::Storage(error.to_string())
    }
}

impl From<Refusal> for WalletError {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::IdConflict => Self::IdConflict,
            Refusal::Expired => Self::ExpiredRequest,
            refusal => Self::from_invalid_input(refusal),
        }
    }
}

impl From<NetworkError> for WalletError {
    fn from(error: NetworkError) -> Self {
        let message = error.to_string();
        match error {
            NetworkError::InvalidInput(_) => Self::InvalidInput(message),
            NetworkError::Unavailable(_) => Self::Unavailable(message),
            NetworkError::LostBlocks => Self::LostBlocks,
            NetworkError::Rejected(_) | NetworkError::Refused(_) => Self::Rejected(message),
            NetworkError::UnsupportedCircuit { .. } => Self::UnsupportedCircuit(message),
        }
    }
}

impl WalletError {
    pub(crate) fn from_invalid_input(cause: impl ToString) -> Self {
        Self::InvalidInput(cause.to_string())
    }

    /// Converts the cause that has ended the wait for a stored payment, which may still commit.
    pub(crate) fn into_pending(self) -> Self {
        match self {
            Self::Frozen => Self::FrozenWhilePending,
            Self::Storage(cause) => Self::Storage(format!(
                "a payment may have committed; repeat the command, which does not pay twice: {cause}"
            )),
            error => Self::Pending(error.to_string()),
        }
    }

    /// Returns whether the error leaves it open whether a payment commits.
    pub fn is_pending(&self) -> bool {
        matches!(self, Self::Pending(_) | Self::FrozenWhilePending | Self::Storage(_))
    }

    /// Returns the stable code for programs.
    pub fn get_code(&self) -> &'static str {
        match self {
            Self::InvalidInput(_) => "invalid_input",
            Self::AlreadyExists(_) => "wallet_exists",
            Self::NotFound(_) => "wallet_not_found",
            Self::InUse(_) => "wallet_in_use",
            Self::WrongPassphrase(_) => "wrong_passphrase",
            Self::Storage(_) => "storage_failure",
            Self::NotRegistered(_) => "not_registered",
            Self::Frozen => "account_frozen",
            Self::InsufficientFunds { .. } => "insufficient_funds",
            Self::IdConflict => "id_conflict",
            Self::PossibleDuplicate(_) | Self::UnacknowledgedPayment(_) => "possible_duplicate",
            Self::ExpiredRequest => "expired_request",
            Self::LinkableWithdrawal { .. } => "linkable_withdrawal",
            Self::Unavailable(_) => "unavailable",
            Self::Pending(_) | Self::FrozenWhilePending => "pending",
            Self::Unpaid(_) => "failed",
            Self::Rejected(_) => "rejected",
            Self::Proof(_) => "proof_failure",
            Self::UnsupportedCircuit(_) => "unsupported_circuit",
            Self::LostBlocks => "lost_blocks",
        }
    }
}
