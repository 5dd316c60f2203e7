//! The accounts of programs, such as a core banking system.

use septet_crypto::{Digest, hash_value};
use serde::{Deserialize, Serialize};

use super::{Secret, define_text_enum};

define_text_enum! {
    /// What a service account may do. No scope approves anything, or shows a customer's identity or an order's result.
    Scope {
        /// Read positions and statements.
        ReadBooks,
        /// Read the event feed.
        ReadEvents,
        /// Read orders, and their events.
        ReadOrders,
        /// Register customers.
        RegisterCustomers,
        /// Enter deposits, alone or in batches, like a maker.
        MakeDeposits,
        /// List unpaid withdrawals, and enter their payouts like a maker.
        MakePayouts,
        /// Download the recorded payouts as pain.001.
        ExportPayouts,
    }
}

/// A service account to create. It works once a second person has confirmed it like a new officer.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewServiceAccount {
    /// Its name, which follows the rules of a username.
    pub username: String,
    /// At least one scope. They never change.
    pub scopes: Vec<Scope>,
    /// The fingerprint of the token that its owner has generated, so that no administrator sees the token.
    pub fingerprint: Digest,
}

impl Secret {
    /// Returns the hash under which a console stores this token.
    pub fn compute_fingerprint(&self) -> Digest {
        hash_value("septet/console/token/v1", self.expose())
    }
}

/// Writes `scopes` between spaces.
pub fn format_scopes(scopes: &[Scope]) -> String {
    Vec::from_iter(scopes.iter().map(Scope::to_string)).join(" ")
}
