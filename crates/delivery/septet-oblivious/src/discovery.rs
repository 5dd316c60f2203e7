//! What a client or a relay knows of the directory and the gateways' keys. All of it is verified, whatever its source.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use septet_ledger::{
    ChainLink, CommitteeChain, CurrentCommittee, DirectoryProof, GatewayId, KEY_PERIOD_MS, NetworkFile, ScheduledKey,
    VerifiedDirectory, view::AnswerError,
};

/// What a relay gives all its clients, and what a client stores between runs. None of it needs trust except `time_ms`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DiscoveryDocument {
    /// The author's Unix time. A client uses it only to select the keys of requests through that relay.
    pub time_ms: u64,
    /// The committee changes and restarts, from epoch 0.
    pub committee_changes: Vec<ChainLink>,
    /// The newest directory that the author knows.
    pub directory: DirectoryProof,
    /// The gateways' keys for the day of `time_ms` and the next.
    pub keys: Vec<(GatewayId, ScheduledKey)>,
}

/// The newest known committees and directory, and keys of that directory's gateways.
#[derive(Clone, Debug)]
pub struct Discovery {
    committees: CommitteeChain,
    directory: VerifiedDirectory,
    keys: BTreeMap<(GatewayId, u32), ScheduledKey>,
}

impl Discovery {
    /// Starts from `directory`, without keys.
    pub fn new(committees: CommitteeChain, directory: VerifiedDirectory) -> Self {
        Self { committees, directory, keys: BTreeMap::new() }
    }

    /// Starts from the directory of a `proof` that has come from the network. Replaced keys cannot certify it.
    pub fn from_proof(committees: CommitteeChain, proof: DirectoryProof) -> Result<Self, AnswerError> {
        let directory = proof.verify(committees.get_genesis(), &CurrentCommittee(committees.clone()))?;
        Ok(Self::new(committees, directory))
    }

    /// Starts from the directory of `network`. Returns `None` if the file has none.
    pub fn from_network(network: &NetworkFile) -> Result<Option<Self>, AnswerError> {
        let committees = network.verify_committees()?;
        Ok(network.verify_directory(&committees)?.map(|directory| Self::new(committees, directory)))
    }

    /// Continues from a `document` that this client has written itself, so that an earlier committee's proof counts.
    pub fn from_stored_document(committees: CommitteeChain, document: DiscoveryDocument) -> Result<Self, AnswerError> {
        let directory = document.directory.verify(committees.get_genesis(), &committees)?;
        let mut discovery = Self::new(committees, directory);
        document.keys.into_iter().for_each(|(gateway, key)| discovery.add_key(gateway, key, document.time_ms));
        Ok(discovery)
    }

    /// Adopts the directory and the keys of `other`, unless its version is lower than the known one.
    pub fn merge_discovery(&mut self, other: Self) {
        if other.directory.version >= self.directory.version {
            self.replace_directory(other.directory);
            self.keys.extend(other.keys);
        }
    }

    fn replace_directory(&mut self, directory: VerifiedDirectory) {
        self.keys.retain(|(gateway, _), _| {
            directory.find_key_schedule(gateway) == self.directory.find_key_schedule(gateway)
        });
        self.directory = directory;
    }

    /// Returns the known committees.
    pub fn get_committees(&self) -> &CommitteeChain {
        &self.committees
    }

    /// Returns the directory with the highest known version.
    pub fn get_directory(&self) -> &VerifiedDirectory {
        &self.directory
    }

    /// Returns the one key of `gateway` for the Unix time `time_ms`, if it is known.
    pub fn find_key(&self, gateway: &GatewayId, time_ms: u64) -> Option<&ScheduledKey> {
        let index = self.directory.find_key_schedule(gateway)?.get_key_index(time_ms);
        self.keys.get(&(gateway.clone(), index))
    }

    /// Adopts what is new in the result of [`fetch_directory`](crate::fetch_directory).
    pub fn add_bank_answer(
        &mut self,
        committees: &CommitteeChain,
        proof: Option<DirectoryProof>,
    ) -> Result<(), AnswerError> {
        self.committees.extend(committees.get_links().iter().cloned())?;
        proof.map_or(Ok(()), |proof| self.add_directory(proof))
    }

    /// Adopts the directory of `proof`, unless its version is lower than the known one. Replaced keys cannot certify it.
    fn add_directory(&mut self, proof: DirectoryProof) -> Result<(), AnswerError> {
        if proof == *self.directory.get_proof() {
            return Ok(());
        }
        let directory = Self::from_proof(self.committees.clone(), proof)?.directory;
        // An equal version brings a certificate of the current committee, which other clients require.
        if directory.version >= self.directory.version {
            self.replace_directory(directory);
        }
        Ok(())
    }

    /// Stores `key` if it is the key of `gateway` for the day of `time_ms` or the next.
    pub fn add_key(&mut self, gateway: GatewayId, key: ScheduledKey, time_ms: u64) {
        let Some(schedule) = self.directory.find_key_schedule(&gateway) else { return };
        let indexes = schedule.get_key_index(time_ms)..=schedule.get_key_index(time_ms.saturating_add(KEY_PERIOD_MS));
        if indexes.contains(&key.index) && schedule.verify_key(&key) {
            self.keys.insert((gateway, key.index), key);
        }
    }

    /// Removes the keys that are for neither the day of one of `times_ms` nor the next.
    pub fn remove_unused_keys(&mut self, times_ms: &[u64]) {
        let times_ms = || times_ms.iter().flat_map(|&time_ms| [time_ms, time_ms.saturating_add(KEY_PERIOD_MS)]);
        self.keys.retain(|(gateway, index), _| {
            let schedule = self.directory.find_key_schedule(gateway);
            schedule.is_some_and(|schedule| times_ms().any(|time_ms| schedule.get_key_index(time_ms) == *index))
        });
    }

    /// Adopts what is valid and new in `document`. Its keys count even if its directory is outdated or invalid.
    pub fn add_document(&mut self, document: DiscoveryDocument) -> Result<(), AnswerError> {
        let result = self.committees.extend(document.committee_changes).map_err(AnswerError::from);
        let result = result.and_then(|_| self.add_directory(document.directory));
        document.keys.into_iter().for_each(|(gateway, key)| self.add_key(gateway, key, document.time_ms));
        result
    }

    /// Returns the document for the Unix time `time_ms`.
    pub fn to_document(&self, time_ms: u64) -> DiscoveryDocument {
        let mut current = self.clone();
        current.remove_unused_keys(&[time_ms]);
        DiscoveryDocument {
            time_ms,
            committee_changes: self.committees.get_links().to_vec(),
            directory: self.directory.get_proof().clone(),
            keys: current.keys.into_iter().map(|((gateway, _), key)| (gateway, key)).collect(),
        }
    }
}
