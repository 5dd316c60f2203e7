//! Groups the driver's errors by what an app does next.

use septet_wallet::WalletError as DriverError;
use std::{fmt::Display, str::FromStr};

pub type Result<T, E = WalletError> = std::result::Result<T, E>;

/// The failure of a call. `code` is stable, and is that of the `septet wallet` command. `detail` is English text.
#[derive(Debug, PartialEq, Eq, thiserror::Error, uniffi::Error)]
pub enum WalletError {
    /// A payment may still commit. Repeat the call with the same id, and never with a new one.
    #[error("{detail}")]
    Pending { code: String, detail: String },
    /// The wallet or the banks have refused the call, which has paid nothing.
    #[error("{detail}")]
    Refused { code: String, detail: String },
    /// An argument is invalid, and the call has paid nothing.
    #[error("{detail}")]
    InvalidInput { code: String, detail: String },
    /// Too few servers have answered. The call has started no payment, and can be repeated.
    #[error("{detail}")]
    Unavailable { code: String, detail: String },
    /// The wallet's files cannot be used, or the wallet is shut down.
    #[error("{detail}")]
    Storage { code: String, detail: String },
}

impl From<DriverError> for WalletError {
    fn from(error: DriverError) -> Self {
        use DriverError::*;
        let (code, detail) = (error.get_code().to_owned(), error.to_string());
        match error {
            Pending(_) | FrozenWhilePending => Self::Pending { code, detail },
            InvalidInput(_) | WrongPassphrase(_) | IdConflict => Self::InvalidInput { code, detail },
            Unavailable(_) => Self::Unavailable { code, detail },
            AlreadyExists(_) | NotFound(_) | InUse(_) | Storage(_) => Self::Storage { code, detail },
            NotRegistered(_)
            | Frozen
            | InsufficientFunds { .. }
            | PossibleDuplicate(_)
            | UnacknowledgedPayment(_)
            | ExpiredRequest
            | LinkableWithdrawal { .. }
            | Unpaid(_)
            | Rejected(_)
            | Proof(_)
            | UnsupportedCircuit(_)
            | LostBlocks => Self::Refused { code, detail },
        }
    }
}

impl WalletError {
    /// Converts the failure of a payment, whose outcome is also unknown after a failed write.
    pub(crate) fn from_payment_error(error: DriverError) -> Self {
        if error.is_pending() {
            return Self::Pending { code: error.get_code().to_owned(), detail: error.to_string() };
        }
        error.into()
    }

    pub(crate) fn from_invalid_argument(parameter: &str, cause: impl Display) -> Self {
        DriverError::InvalidInput(format!("{parameter}: {cause}")).into()
    }
}

pub fn parse_argument<T: FromStr<Err: Display>>(parameter: &str, text: &str) -> Result<T> {
    text.parse().map_err(|error| WalletError::from_invalid_argument(parameter, error))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_every_unknown_payment_outcome_as_pending() {
        let storage_error = DriverError::Storage("the disk is full".to_owned());
        assert!(matches!(storage_error.clone().into(), WalletError::Storage { .. }));
        for (error, expected_code) in [
            (DriverError::Pending("timeout".to_owned()), "pending"),
            (DriverError::FrozenWhilePending, "pending"),
            (storage_error, "storage_failure"),
        ] {
            let expected = WalletError::Pending { code: expected_code.to_owned(), detail: error.to_string() };
            assert_eq!(WalletError::from_payment_error(error), expected);
        }
        assert!(matches!(WalletError::from_payment_error(DriverError::Frozen), WalletError::Refused { .. }));
    }
}
