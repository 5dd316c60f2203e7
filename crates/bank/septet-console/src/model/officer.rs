//! Officers, roles and credentials.

use std::fmt;

use septet_crypto::BankId;
use septet_ledger::Currency;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::{Scope, define_text_enum};

define_text_enum! {
    /// The one role of an officer. It never changes, so no account can both review and approve an order.
    OfficerRole {
        /// Enters and reviews orders, and serves customers.
        Maker,
        /// Approves the orders, deposits and payouts that a maker has reviewed.
        Checker,
        /// Reads orders and the audit log, but no results or customer records, and confirms new officers.
        Auditor,
        /// Manages officers, and reads no orders.
        Administrator,
    }
    unlisted {
        /// A program, which has only the permissions of its scopes.
        Service,
    }
}

/// A password, token or TOTP secret. It is zeroized when dropped and redacted in `Debug` output.
#[derive(Clone, Default, Serialize, Deserialize, utoipa::ToSchema)]
#[schema(value_type = String)]
pub struct Secret(Zeroizing<String>);

impl Secret {
    /// Returns `byte_count` random bytes in hexadecimal.
    pub fn generate(byte_count: usize) -> Self {
        let mut bytes = Zeroizing::new(vec![0u8; byte_count]);
        rand::fill(&mut bytes[..]);
        hex::encode(&bytes).into()
    }

    /// Returns the text.
    pub fn expose(&self) -> &str {
        &self.0
    }
}

impl From<String> for Secret {
    fn from(text: String) -> Self {
        Self(Zeroizing::new(text))
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Secret(..)")
    }
}

/// The two factors of a sign-in.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct SignInRequest {
    /// The username, in either letter case.
    pub username: String,
    /// The password.
    pub password: Secret,
    /// The current six-digit TOTP code. Each code is accepted once.
    pub code: Secret,
}

/// Changes the password of the authenticated officer.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PasswordChange {
    /// The current password.
    pub password: Secret,
    /// A current TOTP code that has not been used.
    pub code: Secret,
    /// At least 15 characters.
    pub new_password: Secret,
}

/// Asks for a long-lived API token.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct TokenRequest {
    /// Both factors, so that a stolen session cannot extend itself.
    #[serde(flatten)]
    pub sign_in: SignInRequest,
    /// The token's lifetime, from 1 hour to 1 year.
    pub lifetime_hours: u32,
}

/// A secret that the console shows once and stores only as a hash.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct IssuedToken {
    /// The bearer token.
    pub token: Secret,
    /// The end of its validity.
    pub expires_ms: u64,
}

/// The authenticated officer and the bank.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Profile {
    /// The officer's username.
    pub username: String,
    /// The officer's role.
    pub role: OfficerRole,
    /// The console's bank.
    pub bank: BankId,
    /// The ledger's currency.
    pub currency: Currency,
    /// Whether [`PENDING_REVOCATION_WARNING`] applies.
    #[serde(default)]
    pub has_pending_revocation: bool,
}

/// What an officer is told while a revocation has no anchor.
pub const PENDING_REVOCATION_WARNING: &str = "The ledger has not yet recorded a change of credentials, so the loss of \
    the console's disk would undo it. The console keeps submitting it, which needs this bank's worker and five banks.";

/// The activation of an officer who has enrolled.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct OfficerConfirmation {
    /// The code that the console showed the officer after enrollment, or the fingerprint of a service account.
    pub enrollment_code: String,
}

/// An officer to create.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct NewOfficer {
    /// 1 to 64 ASCII letters, digits or `.-_@`.
    pub username: String,
    /// The role.
    pub role: OfficerRole,
}

define_text_enum! {
    /// Whether an officer can sign in.
    OfficerStatus {
        /// The officer has yet to set a password and a TOTP secret.
        Invited,
        /// The officer has set both, and a second person has yet to confirm who did so.
        Unconfirmed,
        /// The officer can sign in.
        Active,
        /// An administrator has revoked all credentials.
        Disabled,
    }
}

/// An officer as an administrator sees it.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct OfficerRecord {
    /// The username.
    pub username: String,
    /// The role.
    pub role: OfficerRole,
    /// Whether the officer can sign in.
    pub status: OfficerStatus,
    /// The administrator who issued the latest invitation.
    pub inviter: Option<String>,
    /// The last successful sign-in.
    pub last_sign_in_ms: Option<u64>,
    /// The scopes of a service account.
    pub scopes: Vec<Scope>,
    /// The end of the validity of a service account's token.
    pub expires_ms: Option<u64>,
}

/// Returns `username` in lower case, or an error unless it has 1 to 64 ASCII letters, digits or `.-_@`.
pub fn normalize_username(username: &str) -> crate::Result<String> {
    let username = username.trim();
    let is_valid = username.len() <= 64
        && username.starts_with(|character: char| character.is_ascii_alphanumeric())
        && username.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_@".contains(&byte));
    crate::error::require!(
        is_valid,
        InvalidInput,
        "username must have 1 to 64 ASCII letters, digits or .-_@, and start with a letter or digit"
    );
    Ok(username.to_ascii_lowercase())
}
