//! What consensus needs from the process that embeds it.

use std::convert::Infallible;
use std::time::Duration;

use futures::Stream;
use septet_crypto::{BankId, Digest};
use septet_ledger::{CertifiedRestart, Height, Sequence};
use septet_messages::validator::{RestartConsent, RestartEpoch, Round, View, VoteReport, VotingMode};

/// The block from which an all-bank restart resumes the ledger. [`septet_ledger::Restart`] describes the fields.
pub struct RestartRoot {
    pub digest: Digest,
    pub height: Height,
    pub block_times_ms: Vec<u64>,
    pub first_uncertain_sequence: Sequence,
}

/// The connections to the other six validators.
pub trait Network {
    /// Returns the peers to which there is a connection.
    fn list_connected_banks(&self) -> impl Iterator<Item = BankId> + Send;

    /// Waits until at most two peers are connected.
    fn wait_until_isolated(&self) -> impl Future<Output = ()> + Send;

    /// Calls `on_connection` whenever a connection to a peer is established.
    fn watch_connections(
        &self,
        on_connection: impl Fn(BankId) + Send + Sync,
    ) -> impl Future<Output = Infallible> + Send;

    /// Waits for a new measurement of the round trip to the peer that completes a quorum.
    fn wait_for_quorum_round_trip(&self) -> impl Future<Output = Duration> + Send;

    /// Asks every peer for its report, again `interval` after each response, and yields those of the current committee.
    fn poll_vote_reports(&self, interval: Duration) -> impl Stream<Item = (BankId, Box<VoteReport>)> + Send + Unpin;
}

/// Builds, checks and stores the blocks that consensus orders by their digests.
pub trait Application: Network + Send + Sync + 'static {
    /// Builds and stores a child of the block `parent_digest`, and returns its digest.
    fn propose_block(&self, round: Round, parent_digest: Digest) -> impl Future<Output = Digest> + Send;

    /// Sends the block that [`Self::propose_block`] has built to all peers.
    fn broadcast_proposal(&self, digest: &Digest);

    /// Stores another leader's block if it is valid, or returns the rule that it violates.
    fn verify_block(
        &self,
        round: Round,
        parent_digest: Digest,
        digest: Digest,
    ) -> impl Future<Output = Result<(), &'static str>> + Send;

    /// Obtains the notarized block `digest`, and passes it to [`crate::Consensus::append_block`].
    fn store_notarized_block(&self, digest: Digest) -> impl Future<Output = ()> + Send;

    /// Releases the block `digest` and its ancestors for execution.
    fn finalize_block(&self, digest: Digest);

    /// Reports that a new engine replays the views of `epoch`, and then starts fresh timeouts.
    fn record_engine_start(&self, epoch: RestartEpoch);

    /// Reports that the block `digest` of `view` is notarized and stored, or finalized if `is_finalized` is true.
    fn record_block_certificate(&self, view: View, digest: Digest, is_finalized: bool);

    /// Reports that five banks have voted to end the term of `view`.
    fn record_nullification(&self, view: View);

    /// Replaces the nonce that this bank asks the leaders to put into a block.
    fn set_startup_nonce(&self, nonce: Digest);

    /// Waits until a block with the startup nonce is executed, and its view is at or below a finalization.
    fn wait_for_startup_nonce(&self) -> impl Future<Output = ()> + Send;

    /// Stores and returns the root of the all-bank restart to which the operator has given `consent`. `logged_digest` is
    /// the highest notarized block of the seven logs.
    fn prepare_restart_root(
        &self,
        consent: &RestartConsent,
        logged_digest: Digest,
    ) -> impl Future<Output = anyhow::Result<RestartRoot>> + Send;

    /// Publishes `restart` as the next link of the committee chain, with which every process then starts again.
    fn publish_restart(&self, restart: CertifiedRestart) -> anyhow::Result<()>;

    /// Reports that this validator observes, votes or restarts from now on.
    fn set_voting_mode(&self, mode: VotingMode);

    /// Returns the time for blocks, in milliseconds since 1970.
    fn get_time_ms(&self) -> u64;

    /// Reports that `bank` has violated the protocol.
    fn report_misbehavior(&self, bank: BankId, cause: &str);
}
