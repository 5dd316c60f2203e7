//! Authorizes and answers the requests on the validator's link port.

use std::sync::Arc;

use septet_crypto::{BANK_COUNT, BankId, PublicKey};
use septet_ledger::{Role, view::Query};
use septet_link::{Environment, run_blocking, run_with_timeout};
use septet_messages::validator::{
    EngineChannel, PeerMessage, RESULTS_POLL_TIMEOUT, Request, Response, ValidatorStatus,
};
use tokio::sync::Semaphore;

use super::{Validator, log::VoteState, peers::is_proposal};

/// Limits on concurrent queries, so that no class of caller can delay another.
pub struct QueryPermits {
    admission: Semaphore,
    wallets: Semaphore,
    own_bank: Semaphore,
    pub peers: [Semaphore; BANK_COUNT],
}

impl Default for QueryPermits {
    fn default() -> Self {
        let peers = [const { Semaphore::const_new(1) }; BANK_COUNT];
        Self { admission: Semaphore::new(8), wallets: Semaphore::new(2), own_bank: Semaphore::new(2), peers }
    }
}

impl<E: Environment> Validator<E> {
    pub(super) async fn answer_request(self: Arc<Self>, caller_key: PublicKey, request: Request) -> Response {
        let Some((bank, role)) = self.config.genesis.identify_key(&caller_key) else { return Response::Forbidden };
        let is_own_bank = bank == self.config.bank;
        let is_peer = role == Role::Validator && !is_own_bank;
        let mut response = match request {
            Request::Deliver(messages) if is_peer && has_at_most_one_proposal(&messages) => {
                messages.into_iter().for_each(|message| self.receive_message(bank, message));
                Response::Done
            }
            Request::SubmitBatches(certificates) if role == Role::Worker => {
                self.admit_batches(bank, certificates).await;
                Response::Done
            }
            Request::GetStatus => Response::Status(self.get_status()),
            _ if is_own_bank && !self.progress.lock().is_ready => Response::Unavailable,
            Request::GetResults { after_height } if is_own_bank => {
                let range = self.progress.wait_until(|progress| progress.find_results(after_height));
                let range = run_with_timeout(&self.context, RESULTS_POLL_TIMEOUT, range).await;
                let finalized_time_ms = self.chain.lock().get_finalized_time_ms();
                Response::Results(range.map(|range| Box::new(range.into_results(finalized_time_ms))))
            }
            Request::Query(query) if is_own_bank || (is_peer && query.is_for_state_transfer()) => {
                self.answer_query(bank, *query).await
            }
            Request::WalletQueries(queries)
                if is_own_bank && role == Role::Worker && queries.iter().all(Query::is_public) =>
            {
                let (_permit, reader) = (self.query_permits.wallets.acquire().await, self.reader.clone());
                let answer_queries = move || queries.into_iter().map(|query| reader.answer(query)).collect();
                Response::WalletQueries(run_blocking(&self.context, answer_queries).await)
            }
            Request::GetBlocks { digest, count } if is_peer => {
                Response::Blocks(self.list_blocks(bank, digest, count).await)
            }
            Request::GetCertifiedCheckpoint if is_peer => {
                Response::CertifiedCheckpoint(self.progress.lock().certified.clone())
            }
            Request::GetVoteReport if is_peer => Response::VoteReport(Box::new(self.create_vote_report(bank).await)),
            _ => Response::Forbidden,
        };
        self.config.hooks.edit_response(bank, &mut response).await;
        response
    }

    fn receive_message(&self, bank: BankId, message: PeerMessage) {
        match message {
            PeerMessage::Engine { epoch, .. } if epoch != self.log.read_state(VoteState::get_epoch) => {}
            PeerMessage::Engine { channel, bytes, .. } => {
                if channel == EngineChannel::Votes {
                    self.log.append_peer_vote(bank, &bytes);
                }
                self.inbox.lock().deliver_message(self.context.current(), bank, channel, bytes);
            }
            PeerMessage::Proposal(block) => self.cache_proposal(bank, block),
            PeerMessage::Nonce(nonce) => self.update_pool(|pool| pool.set_nonce(bank, nonce)),
            PeerMessage::CheckpointSignature { height, signature } => {
                self.pending_signatures.update(|pending| pending.add_signature(bank, height, signature));
            }
        }
    }

    async fn answer_query(&self, bank: BankId, query: Query) -> Response {
        let permits = match query {
            _ if bank != self.config.bank => &self.query_permits.peers[bank.to_index()],
            Query::CheckPayments(_) => &self.query_permits.admission,
            _ => &self.query_permits.own_bank,
        };
        let _permit = permits.acquire().await;
        let reader = self.reader.clone();
        Response::Query(run_blocking(&self.context, move || reader.answer(query)).await)
    }

    pub(super) fn get_status(&self) -> ValidatorStatus {
        let finalized_height = self.chain.lock().get_finalized_height();
        let progress = self.progress.lock();
        let checkpoint = progress.certified.as_ref().map(|certified| &certified.checkpoint);
        ValidatorStatus {
            is_ready: progress.is_ready && !progress.is_lagging(),
            mode: progress.mode,
            finalized_height,
            executed_height: progress.executed_height,
            certified_height: progress.get_certified_height(),
            certified_time_ms: checkpoint.map_or(0, |checkpoint| checkpoint.time_ms),
            entry_count: checkpoint.map_or(0, |checkpoint| checkpoint.entry_count),
            connected_peer_count: self.peers.list_connected_banks().count() as u8,
        }
    }
}

fn has_at_most_one_proposal(messages: &[PeerMessage]) -> bool {
    messages.iter().filter(|message| is_proposal(message)).count() <= 1
}
