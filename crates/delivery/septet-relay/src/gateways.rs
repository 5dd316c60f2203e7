//! The gateways to which the relay forwards, and their keys. It follows both by asking the banks and the gateways.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context as _, Result};
use futures::future::join_all;
use metrics::gauge;
use parking_lot::RwLock;
use septet_crypto::{BankId, QUORUM};
use septet_ledger::{CommitteeChain, DirectoryProof, GatewayId, NetworkFile};
use septet_oblivious::{Destination, Discovery, DiscoveryDocument, fetch_directory, get_time_ms};

use crate::upstream::{ServerAddress, Upstream};

const UPDATE_INTERVAL: Duration = Duration::from_secs(10);
/// The interval while a gateway fails or the relay is not ready.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A gateway counts as reachable for this long after it has sent its keys.
const PROBE_LIFETIME: Duration = Duration::from_secs(30);

struct State {
    network: NetworkFile,
    committees: CommitteeChain,
    /// `None` while the ledger has no directory.
    discovery: Option<Discovery>,
    servers: BTreeMap<GatewayId, Vec<Arc<Upstream>>>,
    /// For each gateway, when it last sent its certified key, unless it has failed since.
    probe_times: BTreeMap<GatewayId, Instant>,
}

impl State {
    /// Keeps the connections of each server whose address is unchanged.
    fn update_servers(&mut self) {
        if let Err(error) = self.network.apply_changes(&self.committees) {
            tracing::warn!(%error, "cannot apply the committee changes to the addresses");
        }
        let banks = BankId::ALL.into_iter().map(|bank| {
            let (urls, certificate) =
                (&self.network.wallet_urls[bank.to_index()], &self.network.tls_certificates[bank.to_index()]);
            let addresses =
                urls.iter().map(|url| ServerAddress { url: url.clone(), tls_certificate: certificate.clone() });
            (GatewayId::Bank(bank), Vec::from_iter(addresses))
        });
        let hosts = self.discovery.iter().flat_map(|discovery| &discovery.get_directory().hosts).map(|host| {
            let address = ServerAddress { url: host.url.clone(), tls_certificate: host.tls_certificate.clone() };
            (GatewayId::Host(host.name.clone()), vec![address])
        });
        let find_or_create = |gateway: &GatewayId, address: ServerAddress| {
            let server = self.servers.get(gateway).into_iter().flatten().find(|server| server.address == address);
            server.cloned().unwrap_or_else(|| Upstream::new(address).into())
        };
        let servers = banks.chain(hosts).map(|(gateway, addresses)| {
            let servers = addresses.into_iter().map(|address| find_or_create(&gateway, address)).collect();
            (gateway, servers)
        });
        self.servers = servers.collect();
    }

    fn add_ledger_state(&mut self, committees: &CommitteeChain, proof: Option<DirectoryProof>) -> Result<()> {
        self.committees.extend(committees.get_links().iter().cloned())?;
        let result = match (&mut self.discovery, proof) {
            (Some(discovery), proof) => discovery.add_bank_answer(committees, proof),
            (None, Some(proof)) => {
                Discovery::from_proof(self.committees.clone(), proof).map(|discovery| self.discovery = Some(discovery))
            }
            (None, None) => Ok(()),
        };
        self.update_servers();
        Ok(result?)
    }

    fn is_reachable(&self, gateway: &GatewayId) -> bool {
        self.probe_times.get(gateway).is_some_and(|time| time.elapsed() < PROBE_LIFETIME)
    }
}

pub(crate) struct GatewayTable(RwLock<State>);

impl GatewayTable {
    pub fn new(network: NetworkFile) -> Result<Self> {
        let committees = network.verify_committees().context("committee_changes of the network file is invalid")?;
        let discovery = Discovery::from_network(&network).context("directory of the network file is invalid")?;
        let mut state =
            State { network, committees, discovery, servers: BTreeMap::new(), probe_times: BTreeMap::new() };
        state.update_servers();
        Ok(Self(state.into()))
    }

    /// Returns the server of `destination`, if it is a worker of the committee or a host of the directory.
    pub fn find_server(&self, destination: &Destination) -> Option<Arc<Upstream>> {
        let index = if let Destination::Worker { worker_index, .. } = destination { *worker_index } else { 0 };
        let state = self.0.read();
        let servers = state.servers.get(&destination.get_gateway())?;
        Some(servers[index.checked_rem(servers.len())?].clone())
    }

    pub fn get_committees(&self) -> CommitteeChain {
        self.0.read().committees.clone()
    }

    pub fn get_document(&self) -> Option<DiscoveryDocument> {
        self.0.read().discovery.as_ref().map(|discovery| discovery.to_document(get_time_ms()))
    }

    /// Returns why wallets cannot pay through the relay with `name`.
    pub fn find_problem(&self, name: &str) -> Option<String> {
        let state = self.0.read();
        let Some(directory) = state.discovery.as_ref().map(Discovery::get_directory) else {
            return Some("it knows no service directory of the ledger".into());
        };
        if directory.relays.iter().all(|relay| relay.name != name) {
            return Some(format!("version {} of the service directory has no relay {name:?}", directory.version));
        }
        let count = BankId::ALL.into_iter().filter(|bank| state.is_reachable(&GatewayId::Bank(*bank))).count();
        (count < QUORUM).then(|| format!("{count} banks answer with today's certified key, expected at least {QUORUM}"))
    }

    /// Follows each bank, and all hosts together, in a loop of its own, so that a slow one delays no bank.
    pub async fn follow_gateways(&self) -> Infallible {
        let follow_bank = async |bank| {
            let (gateway, mut last_problem) = (GatewayId::Bank(bank), None);
            for worker_index in 0.. {
                let ledger_result = self.update_directory(Destination::Worker { bank, worker_index }).await;
                let problem = self.update_keys(&gateway).await.and(ledger_result).err();
                let interval = if problem.is_some() { RETRY_INTERVAL } else { UPDATE_INTERVAL };
                log_problem(&gateway, problem, &mut last_problem);
                tokio::time::sleep(interval).await;
            }
        };
        let follow_hosts = async {
            let mut last_problems = BTreeMap::new();
            loop {
                let is_host = |gateway: &&GatewayId| matches!(gateway, GatewayId::Host(_));
                let hosts = Vec::from_iter(self.0.read().servers.keys().filter(is_host).cloned());
                let results = join_all(hosts.iter().map(|host| self.update_keys(host))).await;
                let interval = if results.iter().any(Result::is_err) { RETRY_INTERVAL } else { UPDATE_INTERVAL };
                for (host, result) in hosts.into_iter().zip(results) {
                    log_problem(&host.clone(), result.err(), last_problems.entry(host).or_default());
                }
                tokio::time::sleep(interval).await;
            }
        };
        tokio::select! {
            _ = join_all(BankId::ALL.map(follow_bank)) => unreachable!("no loop ends"),
            never = follow_hosts => never,
        }
    }

    async fn update_directory(&self, worker: Destination) -> Result<()> {
        let server = self.find_server(&worker).context("the network file has no URL for it")?;
        let known_committees = self.0.read().committees.clone();
        let (committees, proof) = fetch_directory(known_committees, &*server).await?;
        let mut state = self.0.write();
        state.add_ledger_state(&committees, proof)?;
        if let Some(discovery) = &state.discovery {
            gauge!("septet_relay_directory_version").set(discovery.get_directory().version);
        }
        Ok(())
    }

    async fn update_keys(&self, gateway: &GatewayId) -> Result<()> {
        let servers = self.0.read().servers.get(gateway).cloned().unwrap_or_default();
        let results = join_all(servers.iter().map(|server| server.fetch_keys())).await;
        let (state, time_ms) = (&mut *self.0.write(), get_time_ms());
        state.probe_times.remove(gateway);
        let reachability_gauge = gauge!("septet_relay_gateway_reachable", "gateway" => gateway.to_string());
        reachability_gauge.set(0);
        let discovery = state.discovery.as_mut().context("the ledger has no service directory")?;
        let keys = || results.iter().flatten().flatten();
        keys().for_each(|key| discovery.add_key(gateway.clone(), key.clone(), time_ms));
        discovery.remove_unused_keys(&[time_ms]);
        let is_reachable = discovery.find_key(gateway, time_ms).is_some_and(|current| keys().any(|key| key == current));
        if is_reachable {
            state.probe_times.insert(gateway.clone(), Instant::now());
            reachability_gauge.set(1);
        }
        results.into_iter().try_for_each(|result| result.map(drop))?;
        anyhow::ensure!(is_reachable, "it does not send the key that the directory has for today");
        Ok(())
    }
}

/// Logs a change of a gateway's state. No event describes a client or a request.
fn log_problem(gateway: &GatewayId, problem: Option<anyhow::Error>, last_problem: &mut Option<String>) {
    let problem = problem.map(|error| format!("{error:#}"));
    match &problem {
        _ if problem == *last_problem => {}
        Some(problem) => tracing::warn!(%gateway, problem, "a gateway fails"),
        None => tracing::info!(%gateway, "a gateway has recovered"),
    }
    *last_problem = problem;
}
