//! The wallet's errors and their stable codes.

use septet_api::ApiError;
use septet_crypto::BankId;
use septet_ledger::PaymentReference;
use septet_wallet_network::NetworkError;
use std::path::PathBuf;

/// The failure of a wallet operation.
#[derive(Debug, thiserror::Error)]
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
    #[error("{0:#}")]
    Storage(anyhow::Error),
    #[error("the account is not registered; give its account key to bank {0}")]
    NotRegistered(BankId),
    #[error("the account is frozen by a court order: it can receive, but cannot pay")]
    Frozen,
    #[error(
        "the account is frozen by a court order, and the payment stays pending: it may still commit if the freeze ends \
         before the payment expires. `septet wallet sync` reports the result"
    )]
    FrozenWhilePending,
    #[error("the balance is {available}, but {required} is required; if money has arrived, sync first")]
    InsufficientFunds { available: String, required: String },
    /// `index` is that of the instruction within its batch.
    #[error("the payment id already belongs to a payment with another amount, recipient or memo")]
    IdConflict { index: usize },
    /// `index` is that of the instruction within its batch.
    #[error(
        "{reference} paid this payee the same amount with the same memo, and may be from version 0.1.0, which did \
         not record its id; if it is the same payment, use its original request or omit it, and otherwise give \
         --confirm-new"
    )]
    PossibleDuplicate { index: usize, reference: PaymentReference },
    #[error(
        "an equal command paid {reference} over a day ago, and was interrupted before it printed that result. \
         Nothing was paid now. `septet wallet history` shows that payment; to make another one, name it with --id"
    )]
    UnacknowledgedPayment { reference: PaymentReference },
    /// `index` is that of the instruction within its batch.
    #[error("the payment request has expired; ask the payee for a new one")]
    ExpiredRequest { index: usize },
    /// `index` is that of the instruction within its batch.
    #[error(
        "the payee's wallet would not find a payment to its bare address on a ledger of this size; ask the payee for \
         a payment request, or pay with --receipts and send the payee the receipt"
    )]
    RequestRequired { index: usize },
    #[error(
        "a freeze interrupted an earlier payment, so banks could attribute a withdrawal to this account for another \
         {remaining_minutes} minutes; withdraw later, or give `septet wallet withdraw` the option --allow-linking"
    )]
    LinkableWithdrawal { remaining_minutes: u64 },
    #[error("the banks are unavailable: {0}")]
    Unavailable(String),
    #[error("a payment is pending and may still commit; repeat the command, which does not pay twice ({0})")]
    Pending(String),
    #[error("three banks rejected the payment, whose funds return when it expires: {0}")]
    Rejected(ApiError),
    #[error("cannot create the proof: {0}")]
    Proof(String),
    #[error(
        "the ledger requires circuit version {circuit_version}, which this software lacks; upgrade it, and repeat the \
         command. The wallet's funds are not affected"
    )]
    UnsupportedCircuit { circuit_version: u8 },
    #[error(
        "a restart of the ledger has lost blocks that this wallet had seen; run `septet wallet sync`, which restores \
         the wallet and lists the lost payments"
    )]
    LostBlocks,
}

impl From<septet_crypto::DecodeError> for WalletError {
    fn from(error: septet_crypto::DecodeError) -> Self {
        Self::from_invalid_input(error)
    }
}

impl From<anyhow::Error> for WalletError {
    fn from(error: anyhow::Error) -> Self {
        Self::Storage(error)
    }
}

impl From<NetworkError> for WalletError {
    fn from(error: NetworkError) -> Self {
        match error {
            NetworkError::InvalidInput(cause) => Self::InvalidInput(cause),
            NetworkError::Unavailable(cause) => Self::Unavailable(cause),
            NetworkError::LostBlocks => Self::LostBlocks,
            NetworkError::Rejected(cause) | NetworkError::Refused(cause) => Self::Rejected(cause),
            NetworkError::UnsupportedCircuit { circuit_version } => Self::UnsupportedCircuit { circuit_version },
        }
    }
}

impl WalletError {
    /// Converts the failure of a submission, after which the payment may still commit.
    pub(crate) fn into_pending(self) -> Self {
        if let Self::Unavailable(cause) = self { Self::Pending(cause) } else { self }
    }

    pub(crate) fn from_invalid_input(cause: impl ToString) -> Self {
        Self::InvalidInput(cause.to_string())
    }

    /// Returns whether the error says that a payment was not started because of the state of the account or the payee.
    pub fn is_refusal(&self) -> bool {
        matches!(
            self,
            Self::NotRegistered(_)
                | Self::Frozen
                | Self::InsufficientFunds { .. }
                | Self::PossibleDuplicate { .. }
                | Self::UnacknowledgedPayment { .. }
                | Self::ExpiredRequest { .. }
                | Self::RequestRequired { .. }
                | Self::LinkableWithdrawal { .. }
        )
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
            Self::IdConflict { .. } => "id_conflict",
            Self::PossibleDuplicate { .. } | Self::UnacknowledgedPayment { .. } => "possible_duplicate",
            Self::ExpiredRequest { .. } => "expired_request",
            Self::RequestRequired { .. } => "request_required",
            Self::LinkableWithdrawal { .. } => "linkable_withdrawal",
            Self::Unavailable(_) => "unavailable",
            Self::Pending(_) | Self::FrozenWhilePending => "pending",
            Self::Rejected(_) => "rejected",
            Self::Proof(_) => "proof_failure",
            Self::UnsupportedCircuit { .. } => "unsupported_circuit",
            Self::LostBlocks => "lost_blocks",
        }
    }
}
