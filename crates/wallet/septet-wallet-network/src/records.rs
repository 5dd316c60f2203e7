//! The small records that the driver keeps between two processes. It saves them with the step that they follow.

use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::encoding::{decode_versioned, encode_versioned};
use septet_crypto::{Digest, decode, encode};
use std::collections::{BTreeMap, BTreeSet};

const FORMAT_VERSION: u8 = 1;

/// A record to store, or to delete if it has no value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecordChange {
    /// Identifies the record.
    pub key: Vec<u8>,
    /// Its new content.
    pub value: Option<Vec<u8>>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum Key {
    /// The committee changes and the restarts.
    Links,
    /// The directory and the gateways' keys.
    Discovery,
    Health,
    Parameters,
    /// The time of the newest restart that the records with positions reflect.
    RestartTime,
    FreezeView,
    /// The complete nodes in the path of a position.
    Path(u64),
    /// The progress of version 0.4.0 at the host with this name.
    Mailbox(String),
    /// The write of version 0.4.0 that a host has not acknowledged, by the receipt's hash.
    Delivery(Digest),
    Registration,
    Cohort,
    /// The progress of the search for registrations and deposits.
    PublicNotes,
    /// The position up to which each of some nullifiers is unspent.
    UnspentNullifiers,
    /// The position up to which the payments of each request are known.
    RequestLookups,
    /// The position up to which a wallet without hosts has decrypted all outputs.
    ScanPosition,
    /// The position up to which the core has all operations of the account.
    ScannedStates,
    /// The lowest end of a search for states since that position was set.
    StateHorizon,
    /// The host for which version 0.4.0 was waiting after a loss at the other host.
    AwaitedHost,
    /// The hosts whose mailboxes version 0.4.0 had not read to their end.
    UnreadHosts,
    /// The checkpoints that show whether the ledger is quiet.
    LedgerActivity,
    /// The name of the host that has supplied [`Self::FreezeView`], or `None` if the banks have.
    FreezeSupplier,
    /// The progress at all hosts, and the gaps.
    Coverage,
    /// A receipt that one of the payee's hosts lacks, by its hash.
    Receipt(Digest),
    /// The ledger's time at the end of the last search for the payments of requests.
    RequestSearchTime,
}

impl Key {
    /// Returns whether the record describes positions, which a restart of the ledger can reassign.
    pub fn has_positions(&self) -> bool {
        use Key::*;
        matches!(
            self,
            Path(_)
                | Registration
                | PublicNotes
                | UnspentNullifiers
                | RequestLookups
                | ScanPosition
                | ScannedStates
                | StateHorizon
        )
    }
}

pub(crate) struct Records {
    values: BTreeMap<Key, Vec<u8>>,
    changed_keys: BTreeSet<Key>,
}

impl Records {
    pub fn load(records: impl IntoIterator<Item = (Vec<u8>, Vec<u8>)>) -> Self {
        let values = records.into_iter().filter_map(|(key, value)| Some((decode(&key).ok()?, value)));
        Self { values: values.collect(), changed_keys: BTreeSet::new() }
    }

    /// Returns `None` also if the record has another format.
    pub fn get_value<T: BorshDeserialize>(&self, key: &Key) -> Option<T> {
        decode_versioned(FORMAT_VERSION, self.values.get(key)?).ok()
    }

    pub fn set_value(&mut self, key: Key, value: &impl BorshSerialize) {
        let bytes = encode_versioned(FORMAT_VERSION, value);
        if self.values.get(&key) != Some(&bytes) {
            self.values.insert(key.clone(), bytes);
            self.changed_keys.insert(key);
        }
    }

    pub fn delete_value(&mut self, key: &Key) {
        self.changed_keys.extend(self.values.remove_entry(key).map(|(key, _)| key));
    }

    pub fn delete_values(&mut self, is_obsolete: impl Fn(&Key) -> bool) {
        self.changed_keys.extend(self.values.extract_if(.., |key, _| is_obsolete(key)).map(|(key, _)| key));
    }

    /// Lists the keys of the variant of `first_key`, from that one on.
    pub fn list_keys(&self, first_key: Key) -> impl Iterator<Item = &Key> {
        let variant = std::mem::discriminant(&first_key);
        self.values
            .range(first_key..)
            .map(|(key, _)| key)
            .take_while(move |key| std::mem::discriminant(*key) == variant)
    }

    pub fn take_changes(&mut self) -> Vec<RecordChange> {
        let keys = std::mem::take(&mut self.changed_keys).into_iter();
        keys.map(|key| RecordChange { value: self.values.get(&key).cloned(), key: encode(&key) }).collect()
    }
}
