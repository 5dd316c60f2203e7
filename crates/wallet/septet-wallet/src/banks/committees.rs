//! Learns the changes of the committee from banks' answers, and moves every session to the addresses that they publish.

use super::{Banks, ConnectionSettings};
use crate::{Result, WalletError};
use rand::seq::SliceRandom;
use septet_api::{ApiClient, ClientError, ClientOptions, fetch_committees, transport::Dialer};
use septet_crypto::BankId;
use septet_ledger::{CertifiedCheckpoint, CommitteeChain, CurrentCommittee, NetworkFile};
use std::sync::Arc;

/// A verified chain and the network file that reflects it. All sessions of a wallet share one.
pub(super) struct KnownNetwork {
    pub file: Arc<NetworkFile>,
    pub committees: CommitteeChain,
    dialer: Arc<dyn Dialer>,
}

impl KnownNetwork {
    pub fn verify_file(file: Arc<NetworkFile>, dialer: Arc<dyn Dialer>) -> Result<Self> {
        let create_error = |cause| WalletError::InvalidInput(format!("committee_changes of the network file: {cause}"));
        Ok(Self { committees: file.verify_committees().map_err(create_error)?, file, dialer })
    }

    pub fn create_clients(
        &self,
        network: &NetworkFile,
        settings: &ConnectionSettings,
        bank: BankId,
    ) -> Result<Vec<ApiClient>, ClientError> {
        let options = ClientOptions {
            proxy_address: settings.proxy_address.clone(),
            allow_direct_connection: settings.allow_direct_connection,
            root_certificates: network.tls_certificates[bank.to_index()].clone().map(String::into_bytes),
            ..ClientOptions::default()
        };
        let urls = network.wallet_urls[bank.to_index()].iter();
        urls.map(|url| ApiClient::with_dialer(url, &options, self.dialer.clone())).collect()
    }

    /// Returns `clients`, the result of connecting to `bank`. An unusable address that a resolution has published
    /// excludes only its own bank, whereas one from the user is an error.
    pub fn check_clients(&self, bank: BankId, clients: Result<Vec<ApiClient>, ClientError>) -> Result<Vec<ApiClient>> {
        let endpoints = self.committees.get_newest().get_bank(bank).endpoints.as_ref();
        if endpoints.is_some_and(|endpoints| endpoints.wallet_urls == self.file.wallet_urls[bank.to_index()]) {
            return Ok(clients.unwrap_or_default());
        }
        clients.map_err(WalletError::from_invalid_input)
    }
}

impl Banks {
    /// Returns the committees that any session of the wallet has learned.
    pub fn get_committees(&self) -> CommitteeChain {
        self.known_network.lock().committees.clone()
    }

    pub(crate) fn get_max_clock_skew_ms(&self) -> u64 {
        self.session_network.lock().genesis.max_clock_skew_ms
    }

    /// Returns the signers of a bank's answer.
    pub(crate) fn get_current_committee(&self) -> CurrentCommittee {
        CurrentCommittee(self.get_committees())
    }

    /// Returns a chain that has the epoch of `certified`, which `client` has sent and which is not verified yet.
    pub(crate) async fn learn_committees(
        &self,
        client: &ApiClient,
        certified: &CertifiedCheckpoint,
    ) -> Result<CommitteeChain, ClientError> {
        let send_query = |query| async move { client.send_query(&query).await };
        let fetched = fetch_committees(self.get_committees(), certified.checkpoint.committee_epoch, send_query).await?;
        let mut known = self.known_network.lock();
        if fetched.get_changes().len() > known.committees.get_changes().len() {
            Arc::make_mut(&mut known.file).apply_changes(&fetched);
            known.committees = fetched;
        }
        Ok(known.committees.clone())
    }

    /// Replaces the clients of each bank that has moved, and returns the addresses that the session now uses.
    pub(super) fn update_workers(&self) -> Arc<NetworkFile> {
        let mut session_network = self.session_network.lock();
        let newest = self.known_network.lock().file.clone();
        for bank in BankId::ALL.into_iter().filter(|&bank| has_moved(bank, &session_network, &newest)) {
            let mut clients =
                self.known_network.lock().create_clients(&newest, &self.settings, bank).unwrap_or_default();
            clients.shuffle(&mut rand::rng());
            let is_usable = !clients.is_empty();
            *self.workers[bank.to_index()].lock() = clients.into();
            let mut preference = self.preference.lock();
            preference.retain(|other| *other != bank);
            preference.extend(is_usable.then_some(bank));
        }
        session_network.clone_from(&newest);
        newest
    }
}

/// Returns whether the URLs or the root certificate of `bank` differ between `previous` and `current`.
pub(super) fn has_moved(bank: BankId, previous: &Arc<NetworkFile>, current: &Arc<NetworkFile>) -> bool {
    let index = bank.to_index();
    !Arc::ptr_eq(previous, current)
        && (previous.wallet_urls[index] != current.wallet_urls[index]
            || previous.tls_certificates[index] != current.tls_certificates[index])
}
