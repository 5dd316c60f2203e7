//! The result of a search for a person's accounts.

use septet_crypto::{AccountId, BankId};
pub use septet_ledger::Person;
use serde::{Deserialize, Serialize};

use super::{IdentityRecord, define_text_enum};

define_text_enum! {
    /// What the banks that have answered have found.
    SearchOutcome {
        /// No account.
        NoMatch,
        /// Accounts whose holders all have one identity number and date of birth.
        OnePerson,
        /// Accounts whose holders differ in either, so that an officer must choose.
        SeveralPersons,
    }
}

define_text_enum! {
    /// One bank's answer.
    AnswerStatus {
        /// The bank has listed accounts.
        Match,
        /// The bank has signed that it has found none.
        NoMatch,
        /// No valid answer has arrived.
        NoAnswer,
    }
}

/// An account that its home bank has listed. The ledger has its registration by that bank.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct FoundAccount {
    /// The account.
    pub account: AccountId,
    /// The bank that registered it.
    pub home_bank: BankId,
    /// That bank's record of the holder.
    pub identity: IdentityRecord,
    /// Numbers the holders from 1. Accounts with the same identity number and date of birth have the same holder.
    pub holder_number: usize,
    /// Whether the record has the order's identity number.
    pub matches_identity_number: bool,
    /// Whether the record has the order's name and date of birth.
    pub matches_name_and_birth: bool,
}

/// What the banks have answered.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct PersonResult {
    /// The person that the order names.
    pub person: Person,
    /// What the answers amount to.
    pub outcome: SearchOutcome,
    /// The accounts, by holder.
    pub accounts: Vec<FoundAccount>,
    /// The answers of banks 1 to 7.
    pub answers: Vec<AnswerStatus>,
    /// Describes each bank whose accounts the result may lack. It is empty if all seven have answered in full.
    pub gaps: Vec<String>,
}

impl PersonResult {
    /// Returns the outcome as a sentence.
    pub fn describe_outcome(&self) -> String {
        let scope = if self.gaps.is_empty() { "at the seven banks" } else { "in the records that were searched" };
        let holder_count = self.accounts.last().map_or(0, |account| account.holder_number);
        match self.outcome {
            SearchOutcome::NoMatch => format!("No account {scope} matches."),
            SearchOutcome::OnePerson => format!("One person {scope} matches."),
            SearchOutcome::SeveralPersons => format!(
                "Several persons match: the accounts {scope} have {holder_count} combinations of identity number and \
                 date of birth. Compare them with the court's document."
            ),
        }
    }
}
