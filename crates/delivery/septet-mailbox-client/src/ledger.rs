//! How a wallet reads the ledger from hosts. Every result is verified, and a host that fails or lies is skipped.

use std::time::Duration;

use futures::{
    StreamExt as _,
    future::{ready, try_join_all},
    stream::FuturesUnordered,
};
use rand::seq::SliceRandom as _;
use septet_crypto::{AccountId, BankId, MAX_FAULTY_BANKS, NoteCommitment, PartialNoteTree};
use septet_ledger::{CommitCertificate, CurrentCommittee, GatewayId, view::ProvingParameters};
use septet_mailbox::{
    Context, FreezeView, GetContext, GetFreezeChanges, GetFreezeShards, GetParameters, GetPublicNoteFilter, GetTile,
    HostRequest, MailboxError, NoteLocation, PublicNoteFilter, RefusalCode, TILE_NODE_COUNT, Witness,
};
use septet_oblivious::{Destination, RequestOptions, get_time_ms};
use tokio::time::{Instant, sleep_until, timeout};

use crate::{HostError, MailboxClient, decode_response, directory::read_directory_version, encode_request};

/// A read gives up after this many hosts, so that an overload of all does not multiply it further.
const MAX_ASKED_HOSTS: usize = 4;
/// The usual time until a host has the anchor after a commit.
const ANCHOR_DELAY: Duration = Duration::from_millis(300);
/// Covers the time for which a host waits for an anchor.
const ANCHOR_WAIT: Duration = Duration::from_millis(2_200);
/// How long a recent context waits for that of the second host.
const STRAGGLER_DELAY: Duration = Duration::from_millis(100);
/// An idle ledger's checkpoint at an honest host is at most this old.
const MAX_CONTEXT_AGE_MS: u64 = 2_500;
/// A host gets this many hedge delays for a filter, as for a page of a mailbox.
const FILTER_TIMEOUT_FACTOR: u32 = 12;
const FILTER_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A context waits this many hedge delays for a newer directory. A later read or write of a mailbox waits longer.
const DIRECTORY_TIMEOUT_FACTOR: u32 = 4;
/// The search for a note ends after this many tiles.
const MAX_SEARCHED_TILES: usize = 16;

impl MailboxClient {
    /// Returns random hosts, with those that have failed last. A wallet that preferred its own would show which they are.
    fn shuffle_hosts(&self) -> Vec<String> {
        let mut hosts = self.list_hosts();
        hosts.shuffle(&mut rand::rng());
        hosts.sort_by_cached_key(|host| self.is_suspected(host));
        hosts.truncate(MAX_ASKED_HOSTS);
        hosts
    }

    /// Returns the result of `verify_response` for the first of `hosts` whose response passes it.
    async fn ask_hosts<R: HostRequest, T>(
        &self,
        hosts: &[String],
        request: &R,
        verify_response: impl Fn(R::Response) -> Result<T, MailboxError>,
    ) -> Result<T, HostError> {
        Ok(self.find_supplier(hosts, request, verify_response).await?.0)
    }

    /// Like [`Self::ask_hosts`], and also returns the name of that host.
    async fn find_supplier<R: HostRequest, T>(
        &self,
        hosts: &[String],
        request: &R,
        verify_response: impl Fn(R::Response) -> Result<T, MailboxError>,
    ) -> Result<(T, String), HostError> {
        let accept_response = |destination: &Destination, response| {
            let Destination::Host(host) = destination else { unreachable!("every destination is a host") };
            let (version, response) = (read_directory_version(&response), decode_response::<R>(host, response)?);
            let value = verify_response(response).map_err(|error| HostError::from_invalid_response(host, error))?;
            Ok((value, host.clone(), version))
        };
        let destinations = Vec::from_iter(hosts.iter().cloned().map(Destination::Host));
        let result = self.relays.send_to_any(&destinations, &encode_request(request), accept_response).await;
        // Only a certificate error tells the caller that it may need the committee's changes.
        let (value, host, version) = result.map_err(|errors| {
            errors.into_iter().min_by_key(|error| !is_certificate_error(error)).unwrap_or(HostError::NoHost)
        })?;
        // Another host is asked beside this one only for a context, with which every payment and every sync starts.
        if R::PATH == GetContext::PATH {
            let _ =
                timeout(self.get_hedge_delay() * DIRECTORY_TIMEOUT_FACTOR, self.follow_directory(&host, version)).await;
        }
        Ok((value, host))
    }

    /// Returns the newer context of two random hosts, so that one cannot mark a payment with an old anchor.
    ///
    /// The hosts wait briefly for an anchor with `min_note_count` notes. They see that value, so a payment uses 0.
    pub async fn fetch_context(&self, min_note_count: u64) -> Result<Context, HostError> {
        self.fetch_current_context(min_note_count, false).await
    }

    /// Like [`Self::fetch_context`], but asks a second host only if the first fails, stalls or has an old context.
    ///
    /// It suffices if the caller already has a lower bound for the anchor, from a certificate or a recent context.
    pub async fn advance_context(&self, min_note_count: u64) -> Result<Context, HostError> {
        self.fetch_current_context(min_note_count, true).await
    }

    /// Reads the committee's changes from banks if the hosts' certificates do not verify.
    async fn fetch_current_context(&self, min_note_count: u64, has_lower_bound: bool) -> Result<Context, HostError> {
        let mut banks = BankId::ALL;
        banks.shuffle(&mut rand::rng());
        let mut result = self.fetch_newer_context(min_note_count, has_lower_bound).await;
        for &bank in &banks[..=MAX_FAULTY_BANKS] {
            if result.as_ref().is_err_and(is_certificate_error)
                && self.relays.refresh_directory(&Destination::Worker { bank, worker_index: 0 }).await.is_ok()
            {
                result = self.fetch_newer_context(min_note_count, has_lower_bound).await;
            }
        }
        result
    }

    async fn fetch_newer_context(&self, min_note_count: u64, has_lower_bound: bool) -> Result<Context, HostError> {
        let committee = &CurrentCommittee(self.relays.read_discovery(|discovery| discovery.get_committees().clone()));
        let (hosts, request) = (self.shuffle_hosts(), &GetContext { min_note_count });
        let wait = ANCHOR_DELAY * u32::from(min_note_count > 0);
        let client = &Self::new(self.relays.with_request_options(RequestOptions { wait, ..Default::default() }));
        let halves = [0, 1].map(|index| Vec::from_iter(hosts.iter().skip(index).step_by(2).cloned()));
        let halves = &halves;
        let ask_half = |index: usize| async move {
            (index, client.ask_hosts(&halves[index], request, |response| response.verify(committee)).await)
        };
        let is_recent = |context: &Context| {
            let checkpoint = context.get_checkpoint();
            checkpoint.time_ms + MAX_CONTEXT_AGE_MS >= get_time_ms() && checkpoint.anchor.note_count >= min_note_count
        };
        let (mut results, mut early_result) = (FuturesUnordered::from_iter([ask_half(0)]), None);
        if has_lower_bound {
            early_result = timeout(wait + self.get_hedge_delay(), results.next()).await.ok().flatten();
        }
        if let Some((_, result)) = early_result.take_if(|(_, result)| result.as_ref().is_ok_and(is_recent)) {
            return result;
        }
        results.push(ask_half(1));
        let (first_index, first) = match early_result {
            Some(result) => result,
            None => results.next().await.expect("there are two halves"),
        };
        let other_hosts = &halves[1 - first_index];
        let straggler_delay = match &first {
            Err(_) => Duration::MAX,
            Ok(context) if !is_recent(context) => ANCHOR_WAIT,
            Ok(_) if has_lower_bound || other_hosts.iter().all(|host| self.is_suspected(host)) => return first,
            Ok(_) => STRAGGLER_DELAY,
        };
        let Ok(Some((_, second))) = timeout(straggler_delay, results.next()).await else {
            other_hosts.iter().take(1).for_each(|host| self.relays.record_failure(GatewayId::Host(host.clone())));
            return first;
        };
        // After a change of the committee or a restart, a lying host's old context verifies, and an honest host's does not.
        let rank_result = |result: &Result<Context, HostError>| match result {
            Ok(context) => (if is_recent(context) { 3 } else { 1 }, context.get_checkpoint().time_ms),
            Err(error) => (if is_certificate_error(error) { 2 } else { 0 }, 0),
        };
        std::cmp::max_by_key(first, second, rank_result)
    }

    /// Returns the parameters of `context`. A wallet needs them only when `parameters_hash` has changed.
    pub async fn fetch_parameters(&self, context: &Context) -> Result<ProvingParameters, HostError> {
        let request = GetParameters(context.get_checkpoint().parameters_hash);
        let verify_parameters = |parameters| context.verify_parameters(&parameters).map(|()| parameters);
        self.ask_hosts(&self.shuffle_hosts(), &request, verify_parameters).await
    }

    async fn fetch_tile(&self, context: &Context, tile: GetTile) -> Result<PartialNoteTree, HostError> {
        let verify_nodes = |nodes: Vec<_>| tile.verify_response(context, &nodes);
        let fetch_nodes = || async { self.ask_hosts(&self.shuffle_hosts(), &tile, verify_nodes).await };
        self.tiles.acquire_cell(context, tile).get_or_try_init(fetch_nodes).await.cloned()
    }

    /// Returns the path of `commitment` at `position` under the anchor of `context`, with at most one request.
    ///
    /// `known_nodes` are those of an earlier [`Witness`], or none. With more of them, the request names a wider range.
    pub async fn fetch_witness(
        &self,
        context: &Context,
        position: u64,
        commitment: NoteCommitment,
        known_nodes: &PartialNoteTree,
    ) -> Result<Witness, HostError> {
        if position >= context.get_checkpoint().anchor.note_count {
            return Err(HostError::MissingNote);
        }
        let mut nodes = known_nodes.clone();
        if let Some(tile) = GetTile::for_path(context, &nodes, position) {
            nodes.merge_nodes(self.fetch_tile(context, tile).await?);
        }
        context.compute_witness(&nodes, position, commitment).ok_or(HostError::MissingNote)
    }

    /// Returns the path of each position under the anchor of `context`, given the nodes of its earlier [`Witness`].
    ///
    /// Positions that need the same tile share one request.
    pub async fn fetch_witnesses(
        &self,
        context: &Context,
        known_nodes: &[(u64, PartialNoteTree)],
    ) -> Result<Vec<Witness>, HostError> {
        let mut tiles = Vec::new();
        for tile in known_nodes.iter().filter_map(|(position, nodes)| GetTile::for_path(context, nodes, *position)) {
            tiles.extend((!tiles.contains(&tile)).then_some(tile));
        }
        let mut new_nodes = PartialNoteTree::default();
        for nodes in try_join_all(tiles.into_iter().map(|tile| self.fetch_tile(context, tile))).await? {
            new_nodes.merge_nodes(nodes);
        }
        let mut witnesses = Vec::new();
        for (position, nodes) in known_nodes {
            let mut nodes = nodes.clone();
            nodes.merge_nodes(new_nodes.extract_paths(&[*position], context.get_checkpoint().anchor.note_count));
            let mut witness = context.compute_leaf_witness(&nodes, *position);
            // The known nodes can be those of lost blocks.
            if witness.is_none() {
                let nodes = self.fetch_tile(context, GetTile::for_leaf(context, *position)).await?;
                witness = context.compute_leaf_witness(&nodes, *position);
            }
            witnesses.push(witness.ok_or(HostError::MissingNote)?);
        }
        Ok(witnesses)
    }

    /// Returns the path of the note `commitment` that the operation of `certificate` created.
    ///
    /// Without a correct `location`, it searches the leaves of that operation's block. The anchor must include that block.
    /// `excluded_positions` are those of other notes with the same commitment.
    pub async fn find_witness(
        &self,
        context: &Context,
        certificate: &CommitCertificate,
        commitment: NoteCommitment,
        location: Option<&NoteLocation>,
        excluded_positions: &[u64],
    ) -> Result<Witness, HostError> {
        let end =
            certificate.certified_checkpoint.checkpoint.note_count.min(context.get_checkpoint().anchor.note_count);
        let positions = NoteLocation::compute_min_position(certificate)..end;
        let is_candidate = |position: &u64| positions.contains(position) && !excluded_positions.contains(position);
        if let Some(location) = location.filter(|location| is_candidate(&location.position)) {
            match self.fetch_witness(context, location.position, commitment, &location.to_nodes(commitment)).await {
                Err(HostError::MissingNote) => {}
                result => return result,
            }
        }
        for index in (positions.start / TILE_NODE_COUNT..end.div_ceil(TILE_NODE_COUNT)).take(MAX_SEARCHED_TILES) {
            let first_position = index * TILE_NODE_COUNT;
            let nodes = self.fetch_tile(context, GetTile::for_leaf(context, first_position)).await?;
            let mut candidates = (first_position..first_position + TILE_NODE_COUNT).filter(is_candidate);
            if let Some(position) = candidates.find(|position| nodes.get_node((0, *position)) == Some(commitment.0)) {
                return context.compute_witness(&nodes, position, commitment).ok_or(HostError::MissingNote);
            }
        }
        Err(HostError::MissingNote)
    }

    /// Returns the unverified answers of the hosts of the address with `encryption_key`, without those that fail or stall.
    ///
    /// While no host has answered and one lacks the newest notes, it repeats the request for `max_retry_time`. Hosts lag
    /// when the banks are overloaded, and the caller's alternative is a search at those banks.
    ///
    /// Those hosts already know when the account syncs, which the positions of `request` show.
    pub async fn fetch_public_note_filters(
        &self,
        encryption_key: &[u8; 32],
        request: &GetPublicNoteFilter,
        max_retry_time: Duration,
    ) -> Vec<PublicNoteFilter> {
        let options = RequestOptions { wait: ANCHOR_DELAY, ..Default::default() };
        let (client, start) = (&Self::new(self.relays.with_request_options(options)), Instant::now());
        let fetch_filter = |host: &String| {
            let host = host.clone();
            async move {
                loop {
                    let request_time = Instant::now();
                    let time_limit = ANCHOR_WAIT + self.get_hedge_delay() * FILTER_TIMEOUT_FACTOR;
                    match timeout(time_limit, client.send_request(&host, request)).await.ok()? {
                        Ok(filter) => return Some((host, filter)),
                        Err(error)
                            if error.get_code() == Some(RefusalCode::UnknownState)
                                && start.elapsed() < max_retry_time => {}
                        Err(_) => return None,
                    }
                    // An honest host has held the request for longer.
                    sleep_until(request_time + FILTER_RETRY_INTERVAL).await;
                }
            }
        };
        let hosts = Vec::from_iter(self.select_hosts(encryption_key).into_iter().flatten().map(|host| host.name));
        let mut answers = FuturesUnordered::from_iter(hosts.iter().map(fetch_filter)).filter_map(ready);
        let Some((first_host, first_filter)) = answers.next().await else { return Vec::new() };
        let is_suspected = hosts.iter().all(|host| *host == first_host || self.is_suspected(host));
        let straggler_delay = self.get_hedge_delay() * if is_suspected { 1 } else { FILTER_TIMEOUT_FACTOR };
        let second_filter = timeout(straggler_delay, answers.next()).await.ok().flatten().map(|(_, filter)| filter);
        [first_filter].into_iter().chain(second_filter).collect()
    }

    /// Returns the shard of `account` under the freeze root of `context`. It sends nothing if `previous` has that root.
    ///
    /// Any host may get the version of `previous`, so a wallet uses [`Self::update_freeze_view`].
    pub async fn fetch_freeze_view(
        &self,
        context: &Context,
        account: &AccountId,
        previous: Option<&FreezeView>,
    ) -> Result<FreezeView, HostError> {
        match previous.filter(|view| view.root == context.get_checkpoint().freeze_root) {
            Some(view) => Ok(view.clone()),
            None => Ok(self.read_freeze_view(&self.shuffle_hosts(), context, account, previous).await?.0),
        }
    }

    /// Returns the shard of `account` under the freeze root of `context`, and the name of the host that has supplied it.
    ///
    /// No root certifies a view's version, so the `supplier` of `previous` can have chosen one that identifies the wallet.
    /// Only other hosts therefore get it. If they fail, the read starts from the empty list.
    pub async fn update_freeze_view(
        &self,
        context: &Context,
        account: &AccountId,
        previous: Option<&FreezeView>,
        supplier: Option<&str>,
    ) -> Result<(FreezeView, String), HostError> {
        let hosts = self.shuffle_hosts();
        let other_hosts = Vec::from_iter(hosts.iter().filter(|host| Some(host.as_str()) != supplier).cloned());
        if previous.is_some()
            && other_hosts.iter().any(|host| !self.is_suspected(host))
            && let Ok(result) = self.read_freeze_view(&other_hosts, context, account, previous).await
        {
            return Ok(result);
        }
        self.read_freeze_view(&hosts, context, account, previous.filter(|_| supplier.is_none())).await
    }

    async fn read_freeze_view(
        &self,
        hosts: &[String],
        context: &Context,
        account: &AccountId,
        previous: Option<&FreezeView>,
    ) -> Result<(FreezeView, String), HostError> {
        let (root, client) = (context.get_checkpoint().freeze_root, &self.allow_slow_response(Duration::ZERO));
        let request = GetFreezeChanges { root, since_version: previous.map_or(0, |view| view.version) };
        let verify_summary = |update: septet_crypto::FreezeUpdate| {
            if update.summary.compute_root() == root {
                Ok(update)
            } else {
                Err(MailboxError::Uncertified("freeze summary"))
            }
        };
        let (update, supplier) = client.find_supplier(hosts, &request, verify_summary).await?;
        if let Some(view) = FreezeView::from_update(root, account, previous, &update) {
            return Ok((view, supplier));
        }
        let fetch_shards = |account_count| async move {
            let request = GetFreezeShards::for_account(root, account, account_count);
            let verify_excerpt = |excerpt| FreezeView::from_excerpt(&request, account, &excerpt);
            client.find_supplier(hosts, &request, verify_excerpt).await
        };
        // The group is too large if the list is uneven, or if the host has understated the number of accounts.
        match fetch_shards(update.summary.account_count).await {
            Err(error) if error.get_code() == Some(RefusalCode::TooLarge) => fetch_shards(u64::MAX).await,
            result => result,
        }
    }
}

fn is_certificate_error(error: &HostError) -> bool {
    matches!(error, HostError::InvalidResponse { cause: MailboxError::Certificate(_), .. })
}
