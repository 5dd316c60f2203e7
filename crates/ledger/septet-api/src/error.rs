//! Error codes, and the errors of the server and of the client.

use std::fmt;

use septet_ledger::{Rejection, Sequence, view::QueryError};
use serde::{Deserialize, Serialize};

macro_rules! define_error_codes {
    ($($name:ident = $status:literal, $description:literal;)*) => {
        /// The stable cause of an error. Its wire form is the snake-case variant name.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(rename_all = "snake_case")]
        pub enum ErrorCode {
            $(#[doc = $description] $name,)*
        }

        impl ErrorCode {
            /// Every code.
            pub const ALL: &[Self] = &[$(Self::$name,)*];

            /// Returns the HTTP status of a response with this code.
            pub fn get_status(self) -> u16 {
                match self { $(Self::$name => $status,)* }
            }

            /// Returns the meaning of the code.
            pub fn get_description(self) -> &'static str {
                match self { $(Self::$name => $description,)* }
            }
        }
    };
}

define_error_codes! {
    Pending = 202, "the payment has no result yet and may still commit";
    MalformedPayment = 400, "the request body is not the canonical encoding of a payment";
    InvalidQuery = 400, "a path parameter is malformed or out of range";
    NotFound = 404, "the bank has no resource at this path";
    MethodNotAllowed = 405, "the path does not support this HTTP method";
    SpentNullifier = 409, "another payment has spent one of the nullifiers";
    RepeatedId = 409, "another operation of the account has the same id";
    StaleFreezeRoot = 409, "the bank does not accept the payment's freeze root";
    UnknownAnchor = 409, "the bank has no anchor with this time and root";
    ExpiredAnchor = 409, "the payment's anchor has expired";
    RetiredCircuit = 409, "five banks have retired the payment's circuit version";
    RequestTooLarge = 413, "the request body is larger than a sweep, the largest submission";
    WrongLedger = 422, "the payment is for another ledger";
    UnknownCircuit = 422, "the ledger has no parameters for the payment's circuit version";
    DuplicateNullifier = 422, "two nullifiers of the payment are equal";
    InvalidProof = 422, "the payment's proof is invalid";
    Rejected = 422, "execution rejected the payment for the cause in the message";
    Overloaded = 429, "the worker is at capacity and did not start the request";
    KeyNotReady = 503, "the banks have not finished generating the escrow key";
    NotCertified = 503, "the bank has no certified checkpoint that covers the query";
    Unavailable = 503, "the bank is starting, catching up, or without a quorum";
}

impl ErrorCode {
    /// Returns whether the error describes the bank's condition, so that the same request may succeed later.
    pub fn is_transient(self) -> bool {
        matches!(self.get_status(), 202 | 429 | 503)
    }

    /// Returns whether a freeze or a retirement has invalidated the proof, so that a new one for the same inputs may commit.
    pub fn is_outdated_proof(self) -> bool {
        matches!(self, Self::StaleFreezeRoot | Self::RetiredCircuit)
    }
}

impl fmt::Display for ErrorCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// The JSON body of every response whose status is not 200. It is one bank's claim, without a proof.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    /// The cause, for programs.
    pub code: ErrorCode,
    /// The cause, for people. The wording is not stable.
    pub message: String,
    /// With [`ErrorCode::RepeatedId`], the entry that has the id.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sequence: Option<Sequence>,
}

impl ApiError {
    /// Creates an error with a more specific `message` than the description of `code`.
    pub fn new(code: ErrorCode, message: impl ToString) -> Self {
        Self { code, message: message.to_string(), sequence: None }
    }

    /// Returns the refusal of an account operation whose id the entry `sequence` has.
    pub fn from_repeated_id(sequence: Sequence) -> Self {
        let message = format!("entry {sequence} is another operation of the account with the same id");
        Self { code: ErrorCode::RepeatedId, message, sequence: Some(sequence) }
    }
}

impl From<ErrorCode> for ApiError {
    fn from(code: ErrorCode) -> Self {
        Self::new(code, code.get_description())
    }
}

impl From<Rejection> for ApiError {
    fn from(rejection: Rejection) -> Self {
        let code = match rejection {
            Rejection::WrongLedger => ErrorCode::WrongLedger,
            Rejection::KeyNotReady | Rejection::NoMonthKey => ErrorCode::KeyNotReady,
            Rejection::UnknownCircuit => ErrorCode::UnknownCircuit,
            Rejection::RetiredCircuit => ErrorCode::RetiredCircuit,
            Rejection::UnknownAnchor => ErrorCode::UnknownAnchor,
            Rejection::ExpiredAnchor => ErrorCode::ExpiredAnchor,
            Rejection::StaleFreezeRoot => ErrorCode::StaleFreezeRoot,
            Rejection::DuplicateNullifier => ErrorCode::DuplicateNullifier,
            Rejection::SpentNullifier => ErrorCode::SpentNullifier,
            _ => ErrorCode::Rejected,
        };
        Self::new(code, rejection)
    }
}

impl From<QueryError> for ApiError {
    fn from(error: QueryError) -> Self {
        let code = match error {
            QueryError::NotCertified => ErrorCode::NotCertified,
            QueryError::Invalid(_) => ErrorCode::InvalidQuery,
            QueryError::StorageFailure
            | QueryError::HistoryUnavailable
            | QueryError::HistoryIncomplete { .. }
            | QueryError::ArchiveUnavailable { .. }
            | QueryError::UnexpectedResult => ErrorCode::Unavailable,
        };
        Self::new(code, error)
    }
}

/// The failure of one request.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    /// The bank answered with an error.
    #[error(transparent)]
    Api(#[from] ApiError),
    /// No connection could be established, so no request was sent.
    #[error("cannot connect: {0}")]
    Connection(String),
    /// Two relays report that they cannot connect to the server.
    #[error("unreachable: {0}")]
    Unreachable(String),
    /// The connection broke or the request timed out. A submitted payment may still commit.
    #[error("no response: {0}")]
    Transport(String),
    /// The response is malformed or too large.
    #[error("invalid response: {0}")]
    InvalidResponse(String),
    /// The URL or an option is unusable. No request was sent.
    #[error("{0}")]
    Configuration(String),
}

impl ClientError {
    /// Returns the bank's error code, if it answered with one.
    pub fn get_code(&self) -> Option<ErrorCode> {
        if let Self::Api(error) = self { Some(error.code) } else { None }
    }
}
