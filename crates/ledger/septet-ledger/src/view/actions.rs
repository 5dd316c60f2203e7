//! The queries that scan the ledger for operations other than payments.

use crate::{BankAction, LedgerEntry, Operation, Sequence};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::BankId;

/// Asks for the actions of one bank among consecutive entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ListBankActions {
    /// The bank that signed the actions.
    pub bank: BankId,
    /// The first entry to examine.
    pub first_sequence: Sequence,
    /// The entry after the last to examine. The certified ledger must have all before it.
    pub end_sequence: Sequence,
}

/// The result of [`ListBankActions`], which is the same at every honest bank.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BankActionPage {
    /// Every action of the bank from `first_sequence` to just before `next_sequence`.
    pub actions: Vec<(LedgerEntry, BankAction)>,
    /// The first entry that was not examined. It equals `first_sequence` only if none is left to examine.
    pub next_sequence: Sequence,
}

/// Asks for the ceremony parts and the resolutions among consecutive entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ListCeremonyEntries {
    /// The first entry to examine.
    pub first_sequence: Sequence,
}

/// The result of [`ListCeremonyEntries`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CeremonyPage {
    /// Every ceremony part and resolution from `first_sequence` to just before `next_sequence`.
    pub entries: Vec<(LedgerEntry, Operation)>,
    /// See [`BankActionPage::next_sequence`].
    pub next_sequence: Sequence,
}
