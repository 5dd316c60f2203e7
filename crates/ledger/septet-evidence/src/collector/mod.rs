//! Pulls an order's share chunks from the seven custodians into a sealed bundle.
//!
//! Each bank is pulled at its own rate. A chunk is decrypted as soon as five valid responses have arrived, and the
//! responses of slower banks are checked when they arrive.

mod response;
mod session;

use crate::{LedgerSource, Row, Summary};
use anyhow::Result;
use septet_crypto::{BANK_COUNT, OrderId};
use septet_escrow::{BadShareEvidence, ResultSecretKey};
use septet_ledger::{CommitteeChain, TargetLabel};
use septet_link::{Client, Environment, run_blocking};
use septet_messages::custodian::CustodianProtocol;
use std::path::Path;

/// For whom a collector fetches shares.
#[derive(Clone, Debug)]
pub enum Recipient {
    /// The collecting bank, with its result key. The collector verifies and decrypts.
    Bank(ResultSecretKey),
    /// The order's court key. The collector only relays, and the court runs [`crate::open_bundle`].
    Court,
}

/// What a collection reports while it runs. A resumed collection repeats the earlier events.
#[derive(Clone, Debug)]
pub enum Event {
    /// The verified plaintext of one chunk. Chunks complete in any order.
    Rows {
        /// The chunk's index. Its first row is target `chunk_index * CHUNK_SIZE`.
        chunk_index: u32,
        /// One row for each target of the chunk.
        rows: Vec<Row>,
    },
    /// The first evidence against a bank, for the caller to submit to the ledger.
    BadShares(Box<BadShareEvidence>),
    /// The counts have changed.
    Progress(Summary),
}

/// The connections and the key with which a bank's console collects results.
#[derive(Clone)]
pub struct Collector<L> {
    /// The ledger's committees.
    pub committees: CommitteeChain,
    /// The bank's own validator.
    pub ledger: L,
    /// The custodians in bank order, called with the console's key.
    pub custodians: [Client<CustodianProtocol>; BANK_COUNT],
    /// For whom the shares are sealed.
    pub recipient: Recipient,
}

impl<L: LedgerSource> Collector<L> {
    /// Collects the result of order `order_id`, whose targets are `labels`, into the sealed bundle at `sealed_path`.
    ///
    /// It waits for the order to commit, and retries for as long as the validator or a quorum of custodians is
    /// unavailable. It is safe to cancel at any point: a later call resumes from the file, and also asks the banks
    /// that were silent again.
    pub async fn collect(
        &self,
        context: &impl Environment,
        order_id: OrderId,
        labels: &[TargetLabel],
        sealed_path: &Path,
        mut on_event: impl FnMut(Event) + Send,
    ) -> Result<Summary> {
        session::Session::open(self, context, order_id, sealed_path, &mut on_event).await?.collect_chunks(labels).await
    }
}

/// Runs `work` on the computation pool, which has low priority in a console, so that payments come first.
pub(crate) async fn run_on_pool<T: Send + 'static>(
    context: &impl Environment,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    run_blocking(context, || rayon::scope(|_| work())).await
}
