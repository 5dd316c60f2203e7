//! The host's connections to the banks, and what it has verified of the committee and the directory.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context as _, Result};
use parking_lot::Mutex;
use rand::seq::IndexedRandom as _;
use septet_api::{ApiClient, ClientOptions};
use septet_crypto::BankId;
use septet_ledger::{CommitteeChain, CurrentCommittee, NetworkFile, VerifiedDirectory};
use septet_oblivious::fetch_directory;

/// It exceeds the 1.5 s for which a bank holds a request for the next anchor.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(4);

struct State {
    network: NetworkFile,
    committees: CommitteeChain,
    directory: Option<VerifiedDirectory>,
    clients: BTreeMap<BankId, ApiClient>,
}

pub struct Banks(Mutex<State>);

impl Banks {
    pub fn new(network: NetworkFile) -> Result<Self> {
        let committees = network.verify_committees().context("committee_changes of the network file is invalid")?;
        let directory = network.verify_directory(&committees).context("directory of the network file is invalid")?;
        Ok(Self(State { network, committees, directory, clients: BTreeMap::new() }.into()))
    }

    pub fn get_committee(&self) -> CurrentCommittee {
        CurrentCommittee(self.0.lock().committees.clone())
    }

    pub fn get_directory(&self) -> Option<VerifiedDirectory> {
        self.0.lock().directory.clone()
    }

    /// Returns the shared client of one random worker of `bank`.
    pub fn get_client(&self, bank: BankId) -> Result<ApiClient> {
        let State { network, clients, .. } = &mut *self.0.lock();
        if let Some(client) = clients.get(&bank) {
            return Ok(client.clone());
        }
        let url = network.wallet_urls[bank.to_index()].choose(&mut rand::rng()).context("the bank has no URL")?;
        let root_certificates = network.tls_certificates[bank.to_index()].clone().map(String::into_bytes);
        let options = ClientOptions {
            allow_direct_connection: true,
            root_certificates,
            timeout: REQUEST_TIMEOUT,
            proxy_address: None,
        };
        Ok(clients.entry(bank).or_insert(ApiClient::new(url, &options)?).clone())
    }

    /// Makes the next request to `bank` select a worker again.
    pub fn discard_client(&self, bank: BankId) {
        self.0.lock().clients.remove(&bank);
    }

    /// Adopts the changes of the committee and the directory that `client` proves, and returns whether the former changed.
    pub async fn update_from_bank(&self, client: &ApiClient) -> Result<bool> {
        let (committees, proof) = fetch_directory(self.get_committee().0, client).await?;
        let state = &mut *self.0.lock();
        let has_changed = state.committees.extend(committees.get_links().iter().cloned())?;
        if has_changed {
            state.network.apply_changes(&state.committees)?;
            state.clients.clear();
        }
        // A bank that lags can send an outdated proof, which is no reason to distrust its checkpoints.
        let committee = CurrentCommittee(state.committees.clone());
        let directory = proof.and_then(|proof| proof.verify(state.committees.get_genesis(), &committee).ok());
        // An equal version brings a certificate of the current committee, which wallets require.
        let is_newer = |new: &VerifiedDirectory| state.directory.as_ref().is_none_or(|old| old.version <= new.version);
        state.directory = directory.filter(is_newer).or(state.directory.take());
        Ok(has_changed)
    }
}
