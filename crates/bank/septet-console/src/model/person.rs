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
        /// Only certain matches, whose holders all have one identity number and date of birth.
        OnePerson,
        /// Accounts whose holders differ in either, so that an officer must choose.
        SeveralPersons,
        /// Possible matches, on which an officer must decide, and certain ones of one holder at most.
        PossibleMatches,
    }
}

define_text_enum! {
    /// One bank's answer.
    AnswerStatus {
        /// The bank has listed a certain match.
        Match,
        /// The bank has listed only possible matches.
        PossibleMatch,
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
    /// That bank's record of the holder. The bank leaves it empty for a possible match.
    pub identity: IdentityRecord,
    /// Numbers the holders from 1. Accounts with the same identity number and date of birth have the same holder.
    pub holder_number: usize,
    /// Whether the record has whole, equal words or the order's number, and no detail that contradicts the order.
    pub is_certain: bool,
    /// Whether the record has the order's identity number.
    pub matches_identity_number: bool,
    /// Whether the record has the order's name and date of birth.
    pub matches_name_and_birth: bool,
}

impl FoundAccount {
    /// Returns what the record has in common with the order's person.
    pub fn describe_match(&self) -> &'static str {
        match (self.is_certain, self.matches_identity_number, self.matches_name_and_birth) {
            (false, ..) => "possible match",
            (true, true, true) => "name, birth and number",
            (true, true, false) => "number",
            (true, false, _) => "name and birth",
        }
    }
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
        let holder_count = self.accounts.iter().rfind(|found| found.is_certain).map_or(0, |found| found.holder_number);
        let possible_count = self.accounts.iter().filter(|found| !found.is_certain).count();
        let sentence = match self.outcome {
            SearchOutcome::NoMatch => format!("No account {scope} matches."),
            SearchOutcome::PossibleMatches if holder_count == 0 => {
                format!("No account {scope} matches with certainty.")
            }
            SearchOutcome::OnePerson | SearchOutcome::PossibleMatches => format!("One person {scope} matches."),
            SearchOutcome::SeveralPersons => format!(
                "Several persons match: the accounts {scope} have {holder_count} combinations of identity number and \
                 date of birth. Compare them with the court's document."
            ),
        };
        match possible_count {
            0 => sentence,
            _ => format!(
                "{sentence} Possible matches: {possible_count}. Each has a similar name or a contradicting detail, and \
                 may be another person. An identify order on the account shows its holder."
            ),
        }
    }
}
