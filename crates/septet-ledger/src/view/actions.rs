//! The query with which a console compares its records with the ledger.

use crate::{BankAction, LedgerEntry, Sequence};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::BankId;

/// Asks for the actions of one bank among consecutive entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ListBankActions {
    /// The bank that signed the actions.
    pub bank: BankId,
    /// The first entry to examine.
    pub first_sequence: Sequence,
}

/// The result of [`ListBankActions`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BankActionPage {
    /// Every action of the bank from `first_sequence` to just before `next_sequence`.
    pub actions: Vec<(LedgerEntry, BankAction)>,
    /// The first entry that was not examined. It equals `first_sequence` only past the end of the certified ledger.
    pub next_sequence: Sequence,
}
