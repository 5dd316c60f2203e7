//! Errors with stable codes, as the operator API returns them.

use std::fmt::Display;

use serde::{Deserialize, Serialize};

use crate::model::define_text_enum;

/// The result of a console operation.
pub type Result<T, E = ConsoleError> = std::result::Result<T, E>;

define_text_enum! {
    /// The stable code of a [`ConsoleError`].
    ErrorCode {
        /// A field or a file is malformed.
        InvalidInput,
        /// The target list has rows that name no valid target.
        InvalidTargets,
        /// The request exceeds a size limit.
        TooLarge,
        /// The credentials are missing, wrong or expired.
        Unauthenticated,
        /// The officer's role or bank does not permit the request.
        Forbidden,
        /// The named order, account or officer does not exist.
        NotFound,
        /// The request contradicts the stored state.
        Conflict,
        /// A checker tried to approve an order that no maker has reviewed.
        MakerReviewRequired,
        /// The deposit or payout is stored as a request, and takes effect when a checker approves it.
        CheckerApprovalRequired,
        /// The withdrawal has already been paid out.
        AlreadyPaidOut,
        /// The withdrawal has been returned to its customer, or is being returned.
        AlreadyReturned,
        /// The customer has a frozen account, so a new account needs confirmation.
        FrozenOwner,
        /// The account is registered and its identity record is lost, so entering one needs confirmation.
        IdentityMissing,
        /// The ledger refuses the operation.
        LedgerRejected,
        /// There were too many failed sign-ins.
        Throttled,
        /// A process that the request needs is unreachable, or the result is not ready. A retry may succeed.
        Unavailable,
        /// The console's storage has failed. The request may have taken effect.
        Internal,
    }
}

impl ErrorCode {
    /// Returns an error with this code.
    pub fn with_message(self, message: impl Display) -> ConsoleError {
        ConsoleError { code: self, message: message.to_string() }
    }

    /// Returns the HTTP status of a response with this code.
    pub fn to_http_status(self) -> axum::http::StatusCode {
        use axum::http::StatusCode;
        match self {
            Self::InvalidInput => StatusCode::BAD_REQUEST,
            Self::InvalidTargets | Self::LedgerRejected => StatusCode::UNPROCESSABLE_ENTITY,
            Self::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Self::Unauthenticated => StatusCode::UNAUTHORIZED,
            Self::Forbidden => StatusCode::FORBIDDEN,
            Self::NotFound => StatusCode::NOT_FOUND,
            Self::Conflict
            | Self::MakerReviewRequired
            | Self::CheckerApprovalRequired
            | Self::AlreadyPaidOut
            | Self::AlreadyReturned
            | Self::FrozenOwner
            | Self::IdentityMissing => StatusCode::CONFLICT,
            Self::Throttled => StatusCode::TOO_MANY_REQUESTS,
            Self::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
            Self::Internal => StatusCode::INTERNAL_SERVER_ERROR,
        }
    }
}

/// A failed request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error, utoipa::ToSchema)]
#[error("{message}")]
pub struct ConsoleError {
    /// The class of the failure, for programs.
    pub code: ErrorCode,
    /// The cause, for people.
    pub message: String,
}

/// Returns early with an error of the given code, unless the condition holds.
macro_rules! require {
    ($condition:expr, $code:ident, $($message:tt)+) => {
        if !$condition {
            return Err($crate::ErrorCode::$code.with_message(format_args!($($message)+)));
        }
    };
}
pub(crate) use require;

macro_rules! convert_internal_errors {
    ($($source:ty),*) => {$(
        impl From<$source> for ConsoleError {
            fn from(error: $source) -> Self {
                tracing::error!("internal error: {error:#}");
                // An earlier transaction of the request may have committed, and so may one whose commit failed.
                ErrorCode::Internal.with_message(format_args!(
                    "internal error: {error:#}; the outcome is unknown, so repeat the request unchanged to learn it"
                ))
            }
        }
    )*};
}
convert_internal_errors!(std::io::Error, anyhow::Error);

/// The first failure of a database's disk or file. It stops the console, whose stored state is then unknown.
pub(crate) static STORAGE_FAILURE: tokio::sync::SetOnce<String> = tokio::sync::SetOnce::const_new();

tokio::task_local! {
    /// The file of the database on which the current thread works.
    pub(crate) static DATABASE_PATH: std::path::PathBuf;
}

impl From<rusqlite::Error> for ConsoleError {
    fn from(error: rusqlite::Error) -> Self {
        if septet_database::is_storage_failure(&error) {
            let path = DATABASE_PATH.try_get().unwrap_or_else(|_| "a database".into());
            let _ = STORAGE_FAILURE.set(format!("{} has failed: {error}", path.display()));
        }
        anyhow::Error::from(error).into()
    }
}

impl From<septet_table::TableError> for ConsoleError {
    fn from(error: septet_table::TableError) -> Self {
        match error {
            septet_table::TableError::LimitExceeded { .. } => ErrorCode::TooLarge.with_message(error),
            _ => ErrorCode::InvalidInput.with_message(error),
        }
    }
}
