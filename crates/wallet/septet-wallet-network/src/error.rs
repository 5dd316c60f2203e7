//! The failures of network access.

use septet_api::ApiError;
use septet_mailbox_client::HostError;

/// The failure of a request, after all failover.
#[derive(Clone, Debug, thiserror::Error)]
pub enum NetworkError {
    /// The network file, a setting or an argument is unusable.
    #[error("{0}")]
    InvalidInput(String),
    /// No verified result has arrived. A write or a submission may have taken effect.
    #[error("{0}")]
    Unavailable(String),
    /// A restart of the ledger has lost a block on which the request depends.
    #[error("a restart of the ledger has lost blocks that this wallet had seen")]
    LostBlocks,
    /// Three banks have refused the operation, and would refuse every retry.
    #[error("three banks rejected the operation: {0}")]
    Rejected(ApiError),
    /// Three banks have refused the operation. A lookup of its nullifiers or a new proof resolves that.
    #[error("three banks refused the attempt: {0}")]
    Refused(ApiError),
    /// The ledger accepts no circuit of the required kind that this software has.
    #[error("the ledger accepts no circuit that this software has; its newest has version {circuit_version}")]
    UnsupportedCircuit { circuit_version: u8 },
}

impl NetworkError {
    pub(crate) fn from_invalid_input(cause: impl ToString) -> Self {
        Self::InvalidInput(cause.to_string())
    }

    pub(crate) fn from_unavailable(cause: impl ToString) -> Self {
        Self::Unavailable(cause.to_string())
    }
}

impl From<HostError> for NetworkError {
    fn from(error: HostError) -> Self {
        match error {
            HostError::InvalidInput(cause) => Self::from_invalid_input(cause),
            error => Self::from_unavailable(error),
        }
    }
}
