//! The part of the bank's past that another operator, or a result key that is now lost, has made.

use septet_crypto::BankId;
use septet_ledger::NewKeys;

use super::Banks;

/// Stands for the officers of a former operator.
pub(crate) const FORMER_OPERATOR: &str = "(former operator)";

impl Banks {
    /// Lists the first sequence number after each replacement of keys of `bank` that `is_selected`, newest first.
    fn list_key_changes(&self, bank: BankId, is_selected: fn(&NewKeys) -> bool) -> impl Iterator<Item = u64> {
        self.directory.committees.get_changes().iter().rev().filter_map(move |change| {
            let replacement = change.get_replacement()?;
            (replacement.bank == bank && is_selected(&replacement.keys)).then(|| change.get_checkpoint().entry_count)
        })
    }

    /// Returns the sequence number from which this operator runs the bank. Only a successor brings an encryption key.
    pub fn get_takeover_sequence(&self) -> u64 {
        self.get_takeover_sequence_of(self.bank)
    }

    /// Like [`Self::get_takeover_sequence`], for the current operator of any `bank`.
    pub fn get_takeover_sequence_of(&self, bank: BankId) -> u64 {
        self.list_key_changes(bank, |keys| keys.encryption_key.is_some()).next().unwrap_or(0)
    }

    /// Returns the sequence number from which this console has the hashing and anchor keys of every result key.
    ///
    /// The saved keys do not tell which result key is lost, so any but the newest may be.
    pub fn get_hashing_key_sequence(&self) -> u64 {
        let takeover_sequence = self.get_takeover_sequence();
        let changes = self.list_key_changes(self.bank, |keys| keys.result_key.is_some());
        let own_changes: Vec<_> = changes.filter(|&sequence| sequence > takeover_sequence).collect();
        if own_changes.len() > self.storage.key.count_former_keys() { own_changes[0] } else { takeover_sequence }
    }

    /// Returns the sequence number from which every deposit id derives from a hashing key that this console has.
    ///
    /// If it lacks a result key, another machine may have used that one's hashing key at any later time.
    pub fn get_comparable_deposit_sequence(&self) -> u64 {
        let takeover_sequence = self.get_takeover_sequence();
        if self.get_hashing_key_sequence() == takeover_sequence { takeover_sequence } else { i64::MAX as u64 }
    }
}
