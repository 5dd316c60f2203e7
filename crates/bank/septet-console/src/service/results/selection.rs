//! The accounts of a result that a maker has selected for a follow-up order.

use std::collections::{BTreeSet, VecDeque};

use parking_lot::Mutex;
use septet_crypto::{AccountId, Digest, hash_value};

/// Beyond this many, the least recently changed selection is dropped.
const MAX_SELECTIONS: usize = 256;

/// A subset of the accounts of one result.
#[derive(Clone, Debug, Default, borsh::BorshSerialize)]
pub(crate) struct AccountSelection {
    /// Whether an account outside `exceptions` is selected.
    is_selected_by_default: bool,
    exceptions: BTreeSet<AccountId>,
}

impl AccountSelection {
    pub fn select_all() -> Self {
        Self { is_selected_by_default: true, exceptions: BTreeSet::new() }
    }

    pub fn contains(&self, account_id: &AccountId) -> bool {
        self.is_selected_by_default != self.exceptions.contains(account_id)
    }

    /// Returns the number of selected accounts in a result that has `account_count` accounts.
    pub fn count_accounts(&self, account_count: usize) -> usize {
        if self.is_selected_by_default { account_count - self.exceptions.len() } else { self.exceptions.len() }
    }

    /// Sets the state of `account_id`, which must be an account of the result.
    pub fn set_selected(&mut self, account_id: AccountId, is_selected: bool) {
        if is_selected == self.is_selected_by_default {
            self.exceptions.remove(&account_id);
        } else {
            self.exceptions.insert(account_id);
        }
    }

    pub fn compute_hash(&self) -> Digest {
        hash_value("septet/console/account-selection/v1", self)
    }
}

/// The selections by a key that identifies the session and the order. They are kept in memory only.
#[derive(Default)]
pub(crate) struct SelectionStore(Mutex<VecDeque<(Digest, AccountSelection)>>);

impl SelectionStore {
    pub fn get_selection(&self, key: Digest) -> AccountSelection {
        let entries = self.0.lock();
        entries.iter().find(|(entry_key, _)| *entry_key == key).map(|entry| entry.1.clone()).unwrap_or_default()
    }

    pub fn set_selection(&self, key: Digest, selection: AccountSelection) {
        let mut entries = self.0.lock();
        entries.retain(|(entry_key, _)| *entry_key != key);
        entries.push_front((key, selection));
        entries.truncate(MAX_SELECTIONS);
    }
}
