//! Connects ordering to consensus.

use std::{convert::Infallible, future::ready, time::Duration};

use futures::{Stream, StreamExt as _};
use septet_consensus::{Application, Network, RestartRoot};
use septet_crypto::{BankId, Digest};
use septet_ledger::CertifiedRestart;
use septet_link::Environment;
use septet_messages::validator::{
    Request, Response, RestartConsent, RestartEpoch, Round, View, VoteReport, VotingMode,
};

use super::Orderer;

impl<E: Environment> Network for Orderer<E> {
    fn list_connected_banks(&self) -> impl Iterator<Item = BankId> + Send {
        self.peers.list_connected_banks()
    }

    async fn wait_until_isolated(&self) {
        self.peers.wait_until_isolated().await
    }

    async fn watch_connections(&self, on_connection: impl Fn(BankId) + Send + Sync) -> Infallible {
        self.peers.watch_connections(on_connection).await
    }

    async fn wait_for_quorum_round_trip(&self) -> Duration {
        self.peers.wait_for_quorum_round_trip().await
    }

    fn poll_vote_reports(&self, interval: Duration) -> impl Stream<Item = (BankId, Box<VoteReport>)> + Send + Unpin {
        self.peers.poll_peers(&self.context, Request::GetVoteReport, interval).filter_map(|(bank, response)| {
            ready(if let Response::VoteReport(report) = response { Some((bank, report)) } else { None })
        })
    }
}

impl<E: Environment> Application for Orderer<E> {
    async fn propose_block(&self, round: Round, parent_digest: Digest) -> Digest {
        Orderer::propose_block(self, round, parent_digest).await
    }

    fn broadcast_proposal(&self, digest: &Digest) {
        Orderer::broadcast_proposal(self, digest);
    }

    async fn verify_block(&self, round: Round, parent_digest: Digest, digest: Digest) -> Result<(), &'static str> {
        Orderer::verify_block(self, round, parent_digest, digest).await
    }

    async fn store_notarized_block(&self, digest: Digest) {
        self.store_block(&self.obtain_blocks(digest, 1).await[0]);
    }

    fn finalize_block(&self, digest: Digest) {
        Orderer::finalize_block(self, digest);
    }

    fn record_engine_start(&self, epoch: RestartEpoch) {
        Orderer::record_engine_start(self, epoch);
    }

    fn record_block_certificate(&self, view: View, digest: Digest, is_finalized: bool) {
        Orderer::record_block_certificate(self, view, digest, is_finalized);
    }

    fn record_nullification(&self, view: View) {
        Orderer::record_nullification(self, view);
    }

    fn set_startup_nonce(&self, nonce: Digest) {
        self.set_nonce(nonce);
    }

    async fn wait_for_startup_nonce(&self) {
        self.wait_for_nonce().await
    }

    async fn prepare_restart_root(
        &self,
        consent: &RestartConsent,
        logged_digest: Digest,
    ) -> anyhow::Result<RestartRoot> {
        self.prepare_root(consent, logged_digest).await
    }

    fn publish_restart(&self, restart: CertifiedRestart) -> anyhow::Result<()> {
        self.certifier.publish_restart(restart)
    }

    fn set_voting_mode(&self, mode: VotingMode) {
        self.progress.set_mode(mode);
    }

    fn get_time_ms(&self) -> u64 {
        Orderer::get_time_ms(self)
    }

    fn report_misbehavior(&self, bank: BankId, cause: &str) {
        Orderer::report_misbehavior(self, bank, cause);
    }
}
