//! Learns the changes of the committee and the restarts of the ledger from banks' answers, and moves every session to the addresses that they publish.

use super::{Banks, ConnectionSettings, reject_response, tunnel::RelayTunnel};
use crate::{NetworkError, Result};
use rand::seq::SliceRandom;
use septet_api::{ApiClient, ClientError, ClientOptions, fetch_committees, transport::Dialer};
use septet_crypto::BankId;
use septet_ledger::{
    BlockPosition, CertificateError, CertifiedCheckpoint, ChainLink, CommitteeChain, CurrentCommittee, NetworkFile,
};
use septet_oblivious::{Destination, ObliviousClient};
use std::sync::Arc;

/// A verified chain and the network file that reflects it. All sessions of a wallet share one.
pub(super) struct KnownNetwork {
    pub file: Arc<NetworkFile>,
    pub committees: CommitteeChain,
    dialer: Arc<dyn Dialer>,
    relays: Option<ObliviousClient>,
}

impl KnownNetwork {
    pub fn verify_file(
        file: Arc<NetworkFile>,
        dialer: Arc<dyn Dialer>,
        relays: Option<ObliviousClient>,
    ) -> Result<Self> {
        let create_error =
            |cause| NetworkError::InvalidInput(format!("committee_changes of the network file: {cause}"));
        Ok(Self { committees: file.verify_committees().map_err(create_error)?, file, dialer, relays })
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
        let create_client = |(worker_index, url): (usize, &String)| match self.relays.clone() {
            Some(relays) => {
                let tunnel = RelayTunnel { relays, worker: Destination::Worker { bank, worker_index } };
                ApiClient::with_tunnel(url, &options, self.dialer.clone(), Arc::new(tunnel))
            }
            None => ApiClient::with_dialer(url, &options, self.dialer.clone()),
        };
        network.wallet_urls[bank.to_index()].iter().enumerate().map(create_client).collect()
    }

    /// Returns `clients`, the result of connecting to `bank`. An unusable address that a resolution has published
    /// excludes only its own bank, whereas one from the user is an error.
    pub fn check_clients(&self, bank: BankId, clients: Result<Vec<ApiClient>, ClientError>) -> Result<Vec<ApiClient>> {
        let endpoints = self.committees.get_newest().get_bank(bank).endpoints.as_ref();
        if endpoints.is_some_and(|endpoints| endpoints.wallet_urls == self.file.wallet_urls[bank.to_index()]) {
            return Ok(clients.unwrap_or_default());
        }
        clients.map_err(NetworkError::from_invalid_input)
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
    pub fn get_current_committee(&self) -> CurrentCommittee {
        CurrentCommittee(self.get_committees())
    }

    /// Verifies `certified`, which `client` has sent, and returns a chain with the links that lead to it.
    ///
    /// Every checkpoint that the wallet uses passes through here, so that a restart can be compared with the newest.
    pub async fn learn_committees(
        &self,
        client: &ApiClient,
        certified: &CertifiedCheckpoint,
    ) -> Result<CommitteeChain, ClientError> {
        let send_query = |query| async move { client.send_query(&query).await };
        let fetched = fetch_committees(self.get_committees(), certified, send_query).await?;
        let position = BlockPosition::new(&certified.checkpoint, &fetched);
        let committees = self.add_links(fetched.get_links()).map_err(reject_response)?;
        // Another session may have learned of a restart meanwhile.
        if position.is_lost(&committees) {
            return Err(reject_response("a restart of the ledger has lost the checkpoint's block"));
        }
        raise_position(&mut self.position.lock(), position, &committees);
        Ok(committees)
    }

    /// Adopts what is new in `links`, and returns the resulting chain.
    pub(crate) fn add_links(&self, links: &[ChainLink]) -> Result<CommitteeChain, CertificateError> {
        let KnownNetwork { file, committees, .. } = &mut *self.known_network.lock();
        if committees.extend(links.iter().cloned())? {
            Arc::make_mut(file).apply_changes(committees)?;
        }
        Ok(committees.clone())
    }

    /// Returns the network file with the addresses that the known committee changes have published.
    pub(crate) fn get_network_file(&self) -> Arc<NetworkFile> {
        self.known_network.lock().file.clone()
    }

    /// Returns the newest block that any session of the wallet has seen.
    pub fn get_position(&self) -> BlockPosition {
        *self.position.lock()
    }

    /// Fails with [`NetworkError::LostBlocks`] if a known restart has lost a block that the wallet has seen.
    pub fn require_kept_blocks(&self) -> Result<()> {
        if self.get_position().is_lost(&self.get_committees()) { Err(NetworkError::LostBlocks) } else { Ok(()) }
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

/// Replaces `newest` with `position` if that is later or lost, unless `newest` is lost.
fn raise_position(newest: &mut BlockPosition, position: BlockPosition, committees: &CommitteeChain) {
    if !newest.is_lost(committees) && (position > *newest || position.is_lost(committees)) {
        *newest = position;
    }
}

/// Returns whether the URLs or the root certificate of `bank` differ between `previous` and `current`.
pub(super) fn has_moved(bank: BankId, previous: &Arc<NetworkFile>, current: &Arc<NetworkFile>) -> bool {
    let index = bank.to_index();
    !Arc::ptr_eq(previous, current)
        && (previous.wallet_urls[index] != current.wallet_urls[index]
            || previous.tls_certificates[index] != current.tls_certificates[index])
}
