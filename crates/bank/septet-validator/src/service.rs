//! Authorizes and answers the requests on the validator's link port.

use std::{sync::Arc, time::Duration};

use septet_crypto::{BankId, PublicKey};
use septet_ledger::{
    Role,
    view::{GetBlocks, Query, QueryResult},
};
use septet_link::{AllowedCaller, Environment, list_threads_in_disk_wait, run_with_timeout, serve_with_public_list};
use septet_messages::validator::{
    LogReport, PeerMessage, RESULTS_POLL_TIMEOUT, Request, Response, ValidatorProtocol, ValidatorStatus, VotingMode,
};

use super::{
    LogStatus, Services, ValidatorConfig, certifier::Certifier, ordering::Orderer, peers::is_proposal,
    queries::QueryService, results::RecentResults,
};

pub(super) struct LinkService<E: Environment> {
    pub context: E,
    pub services: Services<E>,
    pub orderer: Arc<Orderer<E>>,
    pub certifier: Arc<Certifier<E>>,
    pub queries: QueryService<E>,
    pub results: Arc<RecentResults>,
}

impl<E: Environment> LinkService<E> {
    async fn start_server(self: Arc<Self>) -> anyhow::Result<()> {
        let ValidatorConfig { committees, bank, signing_key, listen_address, .. } =
            ValidatorConfig::clone(&self.services.config);
        let committee = committees.get_newest();
        let list_callers = |caller| {
            let limits = (caller != bank).then_some(ValidatorProtocol::PEER_LIMITS);
            Role::ALL.map(|role| AllowedCaller { key: *committee.get_bank(caller).get_link_key(role), limits })
        };
        let callers = BankId::ALL.map(list_callers).concat();
        let context = self.context.child("server");
        let changes = self.certifier.get_published_changes();
        let handler = move |caller_key, request| self.clone().answer_request(caller_key, request);
        let server = serve_with_public_list::<ValidatorProtocol, _>(
            context,
            listen_address,
            signing_key,
            callers,
            changes,
            handler,
        )
        .await?;
        septet_config::require_incoming_connections(committee, bank, Role::Validator, move |key| {
            server.callers.contains(key)
        });
        Ok(())
    }

    /// The listener of the previous committee closes when the runtime next polls its aborted task.
    pub async fn start_server_on_released_port(self: &Arc<Self>) -> anyhow::Result<()> {
        const MAX_ATTEMPT_COUNT: u32 = 100;
        const RETRY_DELAY: std::time::Duration = std::time::Duration::from_millis(5);
        for _ in 1..MAX_ATTEMPT_COUNT {
            if self.clone().start_server().await.is_ok() {
                return Ok(());
            }
            self.context.sleep(RETRY_DELAY).await;
        }
        self.clone().start_server().await
    }

    async fn answer_request(self: Arc<Self>, caller_key: PublicKey, request: Request) -> Response {
        let Services { config, progress, .. } = &self.services;
        let Some((bank, role)) = config.get_committee().identify_key(&caller_key) else { return Response::Forbidden };
        let is_own_bank = bank == config.bank;
        let is_peer = role == Role::Validator && !is_own_bank;
        let mut response = match request {
            Request::Deliver(epoch, _) if epoch != config.get_committee_epoch() => Response::Done,
            Request::Deliver(_, messages) if is_peer && has_at_most_one_proposal(&messages) => {
                self.receive_messages(bank, messages).await;
                Response::Done
            }
            Request::SubmitBatches(certificates) if role == Role::Worker => {
                self.orderer.admit_batches(bank, certificates).await;
                Response::Done
            }
            Request::SubmitAcknowledgements(acknowledgements) if role == Role::Worker => {
                self.orderer.admit_acknowledgements(bank, acknowledgements);
                Response::Done
            }
            Request::ReportBacklog if is_own_bank && role == Role::Worker => {
                self.orderer.record_link_backlog();
                Response::Done
            }
            Request::GetStatus => Response::Status(self.get_status()),
            Request::GetTime if is_own_bank => Response::Time(self.orderer.get_time_ms()),
            Request::GetLogReport if is_own_bank => Response::LogReport(self.create_log_report()),
            _ if is_own_bank && !progress.read().is_ready => Response::Unavailable,
            Request::GetResults { after_height, worker_index } if is_own_bank => {
                let results = self.results.wait_for_results(
                    progress,
                    after_height,
                    worker_index,
                    self.queries.get_durable_time_ms(),
                );
                Response::Results(run_with_timeout(&self.context, RESULTS_POLL_TIMEOUT, results).await.map(Box::new))
            }
            Request::WaitForOrders { known_count } if is_own_bank => {
                self.queries.wait_for_orders(known_count).await;
                Response::Done
            }
            Request::Query(query) if is_own_bank => {
                progress.wait_until_readable().await;
                // A worker's public query is a wallet's, of which only the banks that the wallet asks may learn.
                let may_ask_peers = !(role == Role::Worker && query.is_public());
                Response::Query(self.queries.answer_own_bank(*query, may_ask_peers).await)
            }
            Request::PrivateQuery(query) if is_own_bank => {
                progress.wait_until_readable().await;
                Response::Query(self.queries.answer_own_bank(*query, false).await)
            }
            Request::Query(query) if is_peer && query.is_for_state_transfer() => {
                Response::Query(self.queries.answer_peer(bank, *query).await)
            }
            Request::WalletQueries(queries)
                if is_own_bank && role == Role::Worker && queries.iter().all(Query::is_public) =>
            {
                progress.wait_until_readable().await;
                Response::WalletQueries(self.queries.answer_wallets(queries).await)
            }
            Request::GetBlocks { digest, count } if is_peer => {
                Response::Blocks(self.orderer.list_blocks(bank, digest, count).await)
            }
            Request::GetBlockTime(first_height) if is_peer => {
                Response::BlockTime(match self.queries.answer_peer(bank, GetBlocks { first_height }.into()).await {
                    Ok(QueryResult::GetBlocks(chunk)) => chunk.blocks.first().map(|block| block.time_ms),
                    _ => None,
                })
            }
            Request::GetCertifiedCheckpoint if is_peer => {
                // The peers may need a certificate that only this validator knows, in order to serve its blocks.
                Response::CertifiedCheckpoint(progress.read().get_highest_certified().cloned())
            }
            Request::GetVoteReport if is_peer => {
                let is_voting = self.services.progress.read().mode == VotingMode::Voting;
                Response::VoteReport(Box::new(self.orderer.consensus.create_vote_report(bank, is_voting).await))
            }
            Request::GetStoreReport { .. } if is_peer && progress.read().mode != VotingMode::Restarting => {
                Response::Unavailable
            }
            Request::GetStoreReport { heights } if is_peer => {
                self.orderer.create_store_report(heights).await.map_or(Response::Unavailable, Response::StoreReport)
            }
            _ => Response::Forbidden,
        };
        config.hooks.edit_response(bank, &mut response).await;
        response
    }

    fn create_log_report(&self) -> LogReport {
        self.orderer.consensus.read_vote_state(|state| LogReport {
            epoch: state.get_epoch(),
            finalized_view: state.get_finalized_view(),
            is_complete: state.is_complete(),
            restart_consent: if let LogStatus::Sealed(consent) = &state.status { Some(consent.clone()) } else { None },
        })
    }

    async fn receive_messages(&self, bank: BankId, messages: Vec<PeerMessage>) {
        let mut relayed_certificates = Vec::new();
        for message in messages {
            match message {
                PeerMessage::Engine { epoch, channel, bytes } => {
                    self.orderer.consensus.receive_message(bank, epoch, channel, bytes);
                }
                PeerMessage::Proposal(block) => self.orderer.cache_proposal(bank, block),
                PeerMessage::Nonce(nonce) => self.orderer.receive_nonce(bank, nonce),
                PeerMessage::CheckpointSignature { height, block_digest, signature } => {
                    self.certifier.receive_signature(bank, height, block_digest, signature);
                }
                PeerMessage::MissingBatch { origin } => self.orderer.demote_origin(origin),
                PeerMessage::Time { time_ms } => self.orderer.receive_time(bank, time_ms),
                PeerMessage::BatchCertificates(certificates) => relayed_certificates.extend(certificates),
            }
        }
        if !relayed_certificates.is_empty() {
            self.orderer.admit_relayed_batches(bank, relayed_certificates).await;
        }
    }

    /// Logs why no checkpoint has been certified for `duration`.
    pub fn log_stall(&self, status: &ValidatorStatus, duration: Duration) {
        let awaited = self.services.progress.read().describe_wait(status.connected_peer_count.into());
        let (term, view_timeout) = self.orderer.get_term_and_timeout();
        tracing::warn!(
            ?duration,
            ?status,
            leader = %term.get_leader(),
            ?view_timeout,
            connected_banks = ?Vec::from_iter(self.services.peers.list_connected_banks().map(BankId::get)),
            threads_in_disk_wait = ?list_threads_in_disk_wait(),
            "no progress: the validator waits for {awaited}"
        );
    }

    pub fn get_status(&self) -> ValidatorStatus {
        let progress = self.services.progress.read();
        let checkpoint = progress.certified.as_ref().map(|certified| &certified.checkpoint);
        ValidatorStatus {
            is_ready: progress.is_ready && !progress.is_lagging(),
            mode: progress.mode,
            finalized_height: progress.finalized_height,
            executed_height: progress.executed_height,
            certified_height: progress.get_certified_height(),
            certified_time_ms: checkpoint.map_or(0, |checkpoint| checkpoint.time_ms),
            entry_count: checkpoint.map_or(0, |checkpoint| checkpoint.entry_count),
            connected_peer_count: self.services.peers.list_connected_banks().count() as u8,
        }
    }
}

fn has_at_most_one_proposal(messages: &[PeerMessage]) -> bool {
    messages.iter().filter(|message| is_proposal(message)).count() <= 1
}
