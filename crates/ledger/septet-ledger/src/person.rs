//! The person whose accounts an order asks for. The ledger has only a commitment to it.

use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{Digest, hash_value};
use serde::{Deserialize, Serialize};
use std::fmt;

/// A person as a court names it: by name and date of birth, by identity number, or by all three. Absent fields are empty.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Person {
    /// The name of the person or company.
    pub name: String,
    /// The date of birth or of incorporation.
    pub date_of_birth: String,
    /// A national identity, passport or company registration number.
    pub identity_number: String,
}

impl fmt::Display for Person {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let fields = [("", &self.name), ("born ", &self.date_of_birth), ("identity number ", &self.identity_number)];
        let parts = fields.iter().filter(|(_, text)| !text.is_empty()).map(|(label, text)| format!("{label}{text}"));
        formatter.write_str(&Vec::from_iter(parts).join(", "))
    }
}

/// The opening of the commitment in [`OrderAction::FindPerson`](crate::OrderAction::FindPerson).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SaltedPerson {
    /// A secret value, without which nobody can test a guess of `person` against the commitment.
    pub salt: Digest,
    /// The person.
    pub person: Person,
}

impl SaltedPerson {
    /// Returns the commitment that the order contains.
    pub fn compute_commitment(&self) -> Digest {
        hash_value("septet/person/v1", self)
    }
}
