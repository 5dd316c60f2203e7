//! The courts' keys that five banks have registered, from rule version 2.

use crate::{KeyId, MAX_CASE_TEXT_BYTES, Order, Rejection, execution::require};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_escrow::ResultPublicKey;
use std::collections::{BTreeMap, BTreeSet};

/// The only court keys that an order may name. Without it, a proposer's own key could pass as a court's.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CourtKeys {
    courts_by_key: BTreeMap<ResultPublicKey, String>,
    /// These are never registered again, so a withheld registration cannot undo a removal.
    removed_keys: BTreeSet<ResultPublicKey>,
}

impl CourtKeys {
    /// Returns whether `court` is a name that an officer can enter: no control character, and single inner spaces.
    pub fn is_valid_name(court: &str) -> bool {
        // Only ASCII is classified, because a rule must not depend on the Unicode version.
        court.len() <= MAX_CASE_TEXT_BYTES
            && !court.split(' ').any(str::is_empty)
            && !court.bytes().any(|byte| byte.is_ascii_control())
    }

    /// Returns each registered key with its court.
    pub fn get_courts(&self) -> &BTreeMap<ResultPublicKey, String> {
        &self.courts_by_key
    }

    /// Checks that `order` names no court key, or a key that is registered for exactly its court.
    pub fn check_order(&self, order: &Order) -> Result<(), Rejection> {
        let court_key = order.get_recipients().and_then(|recipients| recipients.court_key);
        let is_registered = |key| self.courts_by_key.get(&key) == Some(&order.case.court);
        require(court_key.is_none_or(is_registered), Rejection::UnknownCourtKey)
    }

    /// Returns whether `key` can never be valid for `court` again, because it was removed or is another court's.
    pub fn is_barred(&self, court: &str, key: &ResultPublicKey) -> bool {
        self.removed_keys.contains(key) || self.courts_by_key.get(key).is_some_and(|name| name != court)
    }

    /// Lists the registered and the removed keys.
    pub(crate) fn list_key_ids(&self) -> impl Iterator<Item = KeyId> {
        self.courts_by_key.keys().chain(&self.removed_keys).map(KeyId::new)
    }

    pub(crate) fn register_key(
        &mut self,
        bank_keys: &BTreeSet<KeyId>,
        court: &str,
        key: ResultPublicKey,
    ) -> Result<(), Rejection> {
        let is_in_use = self.courts_by_key.contains_key(&key)
            || self.removed_keys.contains(&key)
            || bank_keys.contains(&KeyId::new(&key));
        require(Self::is_valid_name(court), Rejection::InvalidResolution)?;
        require(!is_in_use, Rejection::KeyInUse)?;
        self.courts_by_key.insert(key, court.to_owned());
        Ok(())
    }

    /// `key` need not be registered, because its registration may be approved and withheld.
    pub(crate) fn remove_key(&mut self, key: ResultPublicKey) {
        self.courts_by_key.remove(&key);
        self.removed_keys.insert(key);
    }
}
