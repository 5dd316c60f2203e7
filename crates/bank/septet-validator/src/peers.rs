//! Connections to the other six validators.

use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use commonware_runtime::Clock;
use futures::{Stream, StreamExt as _};
use septet_crypto::{BANK_COUNT, BankId, MAX_FAULTY_BANKS, QUORUM};
use septet_ledger::{
    CertificateError, CertifiedCheckpoint, CommitteeEpoch, CommitteeSource as _, CurrentCommittee,
    view::{Query, QueryResult},
};
use septet_link::{
    Client, EncodedRequest, Environment, Priority, TransferProgress, Watched, find_first_success_with_retries,
};
use septet_messages::validator::{MAX_REQUEST_ITEMS, PeerMessage, Request, Response, ValidatorProtocol};

use super::{Hooks, ValidatorConfig, timers::get_elapsed_time};

const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a search without retries waits for its last two peers, which may be faulty and send at the minimum rate.
const LAST_PEERS_TIMEOUT: Duration = Duration::from_secs(60);
/// A vote can wait for missing blocks, and then few are missing.
pub const MAX_URGENT_BLOCK_COUNT: u64 = 8;

/// Which peers [`Peers::find_response`] asks, and when.
pub struct Search<'a> {
    /// Another peer is asked after each failure, and after this time without progress.
    pub hedge_delay: Duration,
    /// While other peers are silent, one that has failed is asked again after this many delays.
    pub retry_tick_count: Option<u64>,
    pub excluded_banks: &'a [BankId],
}

pub struct Peers {
    clients: Vec<(BankId, Client<ValidatorProtocol>)>,
    committee_epoch: CommitteeEpoch,
    committee: CurrentCommittee,
    hooks: Arc<dyn Hooks>,
    hedged_call_count: AtomicUsize,
    /// The duration of the last poll of each bank's certificate, which waits for no disk.
    round_trips: Watched<[Duration; BANK_COUNT]>,
}

impl Peers {
    pub fn connect(context: &impl Environment, config: &ValidatorConfig) -> Self {
        let connect = |bank: BankId| {
            let (address, key) =
                (config.validator_addresses[bank.to_index()], config.get_committee().get_bank(bank).consensus_key);
            (bank, Client::new(context.child("peer"), config.signing_key.clone(), address, key))
        };
        let clients = BankId::ALL.into_iter().filter(|&bank| bank != config.bank).map(connect).collect();
        Self {
            clients,
            committee_epoch: config.get_committee_epoch(),
            committee: config.get_current_committee(),
            hooks: config.hooks.clone(),
            hedged_call_count: config.bank.to_index().into(),
            round_trips: Watched::default(),
        }
    }

    /// Returns whether `bank` is a peer to which there is no connection.
    pub fn is_disconnected(&self, bank: BankId) -> bool {
        self.clients.iter().any(|(peer, client)| *peer == bank && !client.is_connected())
    }

    pub fn list_connected_banks(&self) -> impl Iterator<Item = BankId> {
        self.clients.iter().filter(|(_, client)| client.is_connected()).map(|(bank, _)| *bank)
    }

    /// Waits until at most two peers are connected. A connection to a faulty peer can outlast all others.
    pub async fn wait_until_isolated(&self) {
        loop {
            let connected_clients = self.clients.iter().filter(|(_, client)| client.is_connected());
            let losses: Vec<_> =
                connected_clients.map(|(_, client)| Box::pin(client.wait_until_disconnected())).collect();
            if losses.len() <= MAX_FAULTY_BANKS {
                return;
            }
            futures::future::select_all(losses).await;
        }
    }

    /// Calls `on_connection` whenever a connection to a peer is established.
    pub async fn watch_connections(&self, on_connection: impl Fn(BankId)) -> Infallible {
        let (on_connection, mut watchers) = (&on_connection, Vec::new());
        for (bank, client) in &self.clients {
            watchers.push(Box::pin(async move {
                loop {
                    client.wait_until_connected().await;
                    on_connection(*bank);
                    client.wait_until_disconnected().await;
                }
            }));
        }
        futures::future::select_all(watchers).await.0
    }

    /// Waits for a new measurement, and returns the round trip to the fourth nearest connected peer, which completes a
    /// quorum. It is zero without four peers.
    pub async fn wait_for_quorum_round_trip(&self) -> Duration {
        self.round_trips.wait_for_update().await;
        let measured = *self.round_trips.lock();
        let mut round_trips = Vec::from_iter(self.list_connected_banks().map(|bank| measured[bank.to_index()]));
        round_trips.sort_unstable();
        round_trips.get(QUORUM - 2).copied().unwrap_or_default()
    }

    /// Sends each message to its recipient, or to every peer if that is `None`. Delivery is not guaranteed.
    pub fn send_messages(&self, messages: &[(Option<BankId>, PeerMessage)]) {
        for (bank, client) in &self.clients {
            let addressed =
                messages.iter().filter(|(recipient, _)| recipient.is_none_or(|recipient| recipient == *bank));
            let mut messages: Vec<_> = addressed.map(|(_, message)| message.clone()).collect();
            self.hooks.edit_messages(*bank, &mut messages);
            // A proposal starts a request, so that it arrives together with the leader's vote.
            for request in
                messages.chunk_by(|_, next| !is_proposal(next)).flat_map(|group| group.chunks(MAX_REQUEST_ITEMS))
            {
                if client.send(Request::Deliver(self.committee_epoch, request.to_vec())).is_err() {
                    metrics::counter!("septet_consensus_dropped_messages_total").increment(request.len() as u64);
                }
            }
        }
    }

    pub fn broadcast_messages(&self, messages: impl IntoIterator<Item = PeerMessage>) {
        self.send_messages(&messages.into_iter().map(|message| (None, message)).collect::<Vec<_>>());
    }

    /// Returns false for the votes and the checkpoints of another committee, except the last one of the previous epoch.
    ///
    /// An honest peer sends these between its own change of committee and this validator's.
    fn is_relevant(&self, response: &Response) -> bool {
        let is_known = |certified: &CertifiedCheckpoint| {
            let signers = self.committee.find_signers(&certified.checkpoint);
            !matches!(signers, Err(CertificateError::UnknownEpoch { .. } | CertificateError::FormerEpoch(_)))
        };
        match response {
            Response::VoteReport(report) => {
                (report.committee_epoch, report.restart_id) == (self.committee_epoch, self.committee.0.get_restart_id())
            }
            Response::CertifiedCheckpoint(Some(certified)) => is_known(certified),
            Response::Query(Ok(QueryResult::GetBlocks(chunk))) => is_known(&chunk.certified_checkpoint),
            _ => true,
        }
    }

    /// Returns the response of `bank` to `request`, or `None` after an error or `timeout` without progress.
    pub async fn call_peer(
        &self,
        bank: BankId,
        request: &Request,
        timeout: Duration,
        progress: TransferProgress,
    ) -> Option<Response> {
        let (_, client) = self.clients.iter().find(|(peer, _)| *peer == bank)?;
        let encoded = EncodedRequest::new(request).ok()?.with_priority(select_priority(request));
        client.call_encoded(encoded.report_to(progress), timeout).await.ok()
    }

    /// Returns the first response to `request` that `accept_response` accepts, or `None` if no peer gives one.
    ///
    /// Successive calls start at different peers.
    pub async fn find_response<T>(
        &self,
        clock: &impl Clock,
        request: Request,
        Search { hedge_delay, retry_tick_count, excluded_banks }: Search<'_>,
        accept_response: impl Fn(BankId, Response) -> Option<T>,
    ) -> Option<T> {
        let (request, accept_response, ended_count) = (&request, &accept_response, &Watched::new(0));
        let ask_peer = move |bank, progress| async move {
            let response = self.call_peer(bank, request, CALL_TIMEOUT, progress).await;
            ended_count.update(|count| *count += 1);
            accept_response(bank, response.filter(|response| self.is_relevant(response))?)
        };
        let mut banks = Vec::from_iter(self.clients.iter().map(|(bank, _)| *bank));
        banks.rotate_left(self.hedged_call_count.fetch_add(1, Ordering::Relaxed) % self.clients.len());
        banks.retain(|bank| !excluded_banks.contains(bank));
        let min_ended_count = banks.len().saturating_sub(MAX_FAULTY_BANKS);
        let wait_for_last_peers = async {
            ended_count.wait_until(|count| (*count >= min_ended_count).then_some(())).await;
            clock.sleep(LAST_PEERS_TIMEOUT).await;
        };
        tokio::select! {
            biased;
            value = find_first_success_with_retries(banks, ask_peer, || clock.sleep(hedge_delay), retry_tick_count) => value,
            () = wait_for_last_peers, if retry_tick_count.is_none() => None,
        }
    }

    /// Sends `request` to every peer, again `interval` after each response or failure, and yields the responses.
    pub fn poll_peers<'a>(
        &'a self,
        clock: &'a impl Clock,
        request: Request,
        interval: Duration,
    ) -> impl Stream<Item = (BankId, Response)> + Unpin {
        let mut streams = futures::stream::SelectAll::new();
        for (bank, client) in &self.clients {
            let poll_peer = move |(request, mut delay): (Request, Duration)| async move {
                loop {
                    clock.sleep(std::mem::replace(&mut delay, interval)).await;
                    client.wait_until_connected().await;
                    let start_time = clock.current();
                    let Some(response) = self.call_peer(*bank, &request, CALL_TIMEOUT, Default::default()).await else {
                        continue;
                    };
                    if matches!(request, Request::GetCertifiedCheckpoint) {
                        let round_trip = get_elapsed_time(clock, start_time);
                        self.round_trips.update(|round_trips| round_trips[bank.to_index()] = round_trip);
                    }
                    if self.is_relevant(&response) {
                        return Some(((*bank, response), (request, delay)));
                    }
                }
            };
            streams.push(futures::stream::unfold((request.clone(), Duration::ZERO), poll_peer).boxed());
        }
        streams
    }
}

/// Returns the priority of `request` between two banks. The same query is urgent inside a bank.
fn select_priority(request: &Request) -> Priority {
    match request {
        Request::Query(query) => match **query {
            Query::GetBlocks(_) | Query::GetSnapshotPart(_) => Priority::CatchUp,
            Query::GetEntries(_) | Query::ListBankActions(_) | Query::FindLeafOrigins(_) | Query::GetBucket(_) => {
                Priority::Normal
            }
            _ => Priority::Urgent,
        },
        Request::GetBlocks { count, .. } if *count > MAX_URGENT_BLOCK_COUNT => Priority::Normal,
        _ => Priority::Urgent,
    }
}

pub fn is_proposal(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::Proposal(_))
}
