//! The errors with which a host answers.

use septet_crypto::DecodeError;
use serde::{Deserialize, Serialize};

const MAX_MESSAGE_CHARACTERS: usize = 300;

/// The cause of a [`Refusal`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RefusalCode {
    /// The body is not a valid request.
    MalformedRequest,
    /// The authenticator is not the owner's, or is for another host or ledger.
    Unauthorized,
    /// The host has no such resource.
    NotFound,
    /// The request's time is too far from the host's. [`Refusal::time_ms`] is a time that the host accepts.
    StaleRequest,
    /// The host has already received this request.
    ReplayedRequest,
    /// The host has another snapshot with the same or a higher version.
    OutdatedSnapshot,
    /// The host does not have the named anchor, parameters or freeze root yet, or not any more.
    UnknownState,
    /// The message, the snapshot or the request exceeds its largest size.
    TooLarge,
    /// The host is at capacity, and did not start the request.
    Overloaded,
    /// The host's storage, or its source of ledger data, has failed. A write may have taken effect.
    Unavailable,
    /// The mailbox has reached its quota.
    MailboxFull,
    /// The host's disk is nearly full.
    HostFull,
}

impl RefusalCode {
    /// Returns the HTTP status.
    pub fn get_status(self) -> u16 {
        match self {
            Self::MalformedRequest => 400,
            Self::Unauthorized => 403,
            Self::NotFound => 404,
            Self::StaleRequest | Self::ReplayedRequest | Self::OutdatedSnapshot | Self::UnknownState => 409,
            Self::TooLarge => 413,
            Self::Overloaded => 429,
            Self::Unavailable => 503,
            Self::MailboxFull | Self::HostFull => 507,
        }
    }
}

/// The JSON body of a response whose status is not 200.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Refusal {
    /// The cause, for programs.
    pub code: RefusalCode,
    /// The cause, for people.
    pub message: String,
    /// Present with [`RefusalCode::StaleRequest`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub time_ms: Option<u64>,
}

impl Refusal {
    /// Returns a refusal without a time.
    pub fn new(code: RefusalCode, message: impl ToString) -> Self {
        Self { code, message: message.to_string(), time_ms: None }
    }

    /// Returns the response's body.
    pub fn to_bytes(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("every field has a JSON form")
    }

    /// Decodes a response's body. Wallets print the message, so it is shortened and limited to printable ASCII.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let refusal: Self =
            serde_json::from_slice(bytes).map_err(|_| DecodeError::new("the error has no known code"))?;
        let characters = refusal.message.chars().filter(|character| matches!(character, ' '..='~'));
        Ok(Self { message: characters.take(MAX_MESSAGE_CHARACTERS).collect(), ..refusal })
    }
}
