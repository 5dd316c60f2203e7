//! How a wallet reads the ledger from hosts. Every result is verified, and a host that fails or lies is skipped.

use std::time::Duration;

use futures::{StreamExt as _, stream::FuturesUnordered};
use rand::seq::SliceRandom as _;
use septet_crypto::{AccountId, BankId, MAX_FAULTY_BANKS, NoteCommitment, PartialNoteTree};
use septet_ledger::{CommitCertificate, CurrentCommittee, view::ProvingParameters};
use septet_mailbox::{
    Context, FreezeView, GetContext, GetFreezeChanges, GetFreezeShards, GetParameters, GetTile, HostRequest,
    MailboxError, NoteLocation, TILE_NODE_COUNT, Witness,
};
use septet_oblivious::{Destination, get_time_ms};
use tokio::time::{sleep, timeout};

use crate::{HostError, MailboxClient};

/// The time without a valid response after which one more host is asked.
const HEDGE_DELAY: Duration = Duration::from_millis(700);
/// Covers the time for which a host waits for an anchor.
const ANCHOR_WAIT: Duration = Duration::from_millis(2_200);
/// How long a recent context waits for that of the second host.
const STRAGGLER_DELAY: Duration = Duration::from_millis(100);
/// An idle ledger's checkpoint at an honest host is at most this old.
const MAX_CONTEXT_AGE_MS: u64 = 2_500;
/// The search for a note ends after this many tiles.
const MAX_SEARCHED_TILES: usize = 16;

impl MailboxClient {
    /// Returns all hosts in random order. A wallet that preferred its own would show which they are.
    fn shuffle_hosts(&self) -> Vec<String> {
        let mut hosts =
            Vec::from_iter(self.relays.get_discovery().get_directory().hosts.iter().map(|host| host.name.clone()));
        hosts.shuffle(&mut rand::rng());
        hosts
    }

    /// Returns the result of `verify_response` for the first of `hosts` whose response passes it.
    async fn ask_hosts<R: HostRequest, T>(
        &self,
        hosts: &[String],
        request: &R,
        hedge_delay: Duration,
        verify_response: impl Fn(R::Response) -> Result<T, MailboxError>,
    ) -> Result<T, HostError> {
        let ask_host = |host: String| async {
            let response = self.send_request(&host, request).await;
            (host, response)
        };
        let (mut attempts, mut hosts, mut last_error) = (FuturesUnordered::new(), hosts.iter(), HostError::NoHost);
        loop {
            attempts.extend(hosts.next().cloned().map(ask_host));
            tokio::select! {
                attempt = attempts.next() => {
                    let Some((host, response)) = attempt else { return Err(last_error) };
                    let convert_error = |error| HostError::from_invalid_response(&host, error);
                    match response.and_then(|response| verify_response(response).map_err(convert_error)) {
                        Ok(result) => return Ok(result),
                        // Only this error tells the caller that it may need the committee's changes.
                        Err(_) if is_certificate_error(&last_error) => {}
                        Err(error) => last_error = error,
                    }
                }
                () = sleep(hedge_delay), if hosts.len() > 0 => {}
            }
        }
    }

    /// Returns the newer context of two random hosts, so that one cannot mark a payment with an old anchor.
    ///
    /// The hosts wait briefly for an anchor with `min_note_count` notes. They see that value, so a payment uses 0.
    pub async fn fetch_context(&self, min_note_count: u64) -> Result<Context, HostError> {
        let mut banks = BankId::ALL;
        banks.shuffle(&mut rand::rng());
        let mut result = self.fetch_newer_context(min_note_count).await;
        for &bank in &banks[..=MAX_FAULTY_BANKS] {
            if result.as_ref().is_err_and(is_certificate_error)
                && self.relays.refresh_directory(&Destination::Worker { bank, worker_index: 0 }).await.is_ok()
            {
                result = self.fetch_newer_context(min_note_count).await;
            }
        }
        result
    }

    async fn fetch_newer_context(&self, min_note_count: u64) -> Result<Context, HostError> {
        let committee = &CurrentCommittee(self.relays.get_discovery().get_committees().clone());
        let (hosts, request) = (self.shuffle_hosts(), &GetContext { min_note_count });
        let (client, hedge_delay) =
            if min_note_count == 0 { (self, HEDGE_DELAY) } else { (&self.with_hedge_delay(ANCHOR_WAIT), ANCHOR_WAIT) };
        let ask_half = |hosts| client.ask_hosts(hosts, request, hedge_delay, |response| response.verify(committee));
        let mut results = FuturesUnordered::from_iter(<[_; 2]>::from(hosts.split_at(hosts.len() / 2)).map(ask_half));
        let first = results.next().await.expect("there are two halves");
        let Ok(first) = first else {
            let second = results.next().await.expect("there are two halves");
            return second.or_else(|error| if is_certificate_error(&error) { Err(error) } else { first });
        };
        let checkpoint = first.get_checkpoint();
        let is_recent =
            checkpoint.time_ms + MAX_CONTEXT_AGE_MS >= get_time_ms() && checkpoint.anchor.note_count >= min_note_count;
        match timeout(if is_recent { STRAGGLER_DELAY } else { ANCHOR_WAIT }, results.next()).await {
            Ok(Some(Ok(second))) if second.get_checkpoint().time_ms > checkpoint.time_ms => Ok(second),
            _ => Ok(first),
        }
    }

    /// Returns the parameters of `context`. A wallet needs them only when `parameters_hash` has changed.
    pub async fn fetch_parameters(&self, context: &Context) -> Result<ProvingParameters, HostError> {
        let request = GetParameters(context.get_checkpoint().parameters_hash);
        let verify_parameters = |parameters| context.verify_parameters(&parameters).map(|()| parameters);
        self.ask_hosts(&self.shuffle_hosts(), &request, HEDGE_DELAY, verify_parameters).await
    }

    async fn fetch_tile(&self, context: &Context, tile: GetTile) -> Result<PartialNoteTree, HostError> {
        self.ask_hosts(&self.shuffle_hosts(), &tile, HEDGE_DELAY, |nodes| tile.verify_response(context, &nodes)).await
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

    /// Returns the path of the note `commitment` that the operation of `certificate` created.
    ///
    /// Without a correct `location`, it searches the leaves of that operation's block. The anchor must include that block.
    pub async fn find_witness(
        &self,
        context: &Context,
        certificate: &CommitCertificate,
        commitment: NoteCommitment,
        location: Option<&NoteLocation>,
    ) -> Result<Witness, HostError> {
        let end =
            certificate.certified_checkpoint.checkpoint.note_count.min(context.get_checkpoint().anchor.note_count);
        let positions = NoteLocation::compute_min_position(certificate)..end;
        if let Some(location) = location.filter(|location| positions.contains(&location.position)) {
            match self.fetch_witness(context, location.position, commitment, &location.to_nodes(commitment)).await {
                Err(HostError::MissingNote) => {}
                result => return result,
            }
        }
        for index in (positions.start / TILE_NODE_COUNT..end.div_ceil(TILE_NODE_COUNT)).take(MAX_SEARCHED_TILES) {
            let first_position = index * TILE_NODE_COUNT;
            let nodes = self.fetch_tile(context, GetTile::for_leaf(context, first_position)).await?;
            let mut candidates = positions.start.max(first_position)..end.min(first_position + TILE_NODE_COUNT);
            if let Some(position) = candidates.find(|position| nodes.get_node((0, *position)) == Some(commitment.0)) {
                return context.compute_witness(&nodes, position, commitment).ok_or(HostError::MissingNote);
            }
        }
        Err(HostError::MissingNote)
    }

    /// Returns the shard of `account` under the freeze root of `context`. It sends nothing if `previous` has that root.
    pub async fn fetch_freeze_view(
        &self,
        context: &Context,
        account: &AccountId,
        previous: Option<&FreezeView>,
    ) -> Result<FreezeView, HostError> {
        let root = context.get_checkpoint().freeze_root;
        if let Some(view) = previous.filter(|view| view.root == root) {
            return Ok(view.clone());
        }
        let request = GetFreezeChanges { root, since_version: previous.map_or(0, |view| view.version) };
        let verify_summary = |update: septet_crypto::FreezeUpdate| {
            if update.summary.compute_root() == root {
                Ok(update)
            } else {
                Err(MailboxError::Uncertified("freeze summary"))
            }
        };
        let update = self.ask_hosts(&self.shuffle_hosts(), &request, HEDGE_DELAY, verify_summary).await?;
        if let Some(view) = FreezeView::from_update(root, account, previous, &update) {
            return Ok(view);
        }
        let fetch_shards = |account_count| async move {
            let request = GetFreezeShards::for_account(root, account, account_count);
            let verify_excerpt = |excerpt| FreezeView::from_excerpt(&request, account, &excerpt);
            self.ask_hosts(&self.shuffle_hosts(), &request, HEDGE_DELAY, verify_excerpt).await
        };
        // The group is too large if the list is uneven, or if the host has understated the number of accounts.
        match fetch_shards(update.summary.account_count).await {
            Err(error) if error.get_code() == Some(septet_mailbox::RefusalCode::TooLarge) => {
                fetch_shards(u64::MAX).await
            }
            result => result,
        }
    }
}

fn is_certificate_error(error: &HostError) -> bool {
    matches!(error, HostError::InvalidResponse { cause: MailboxError::Certificate(_), .. })
}
