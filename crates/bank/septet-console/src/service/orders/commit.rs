//! Follows the orders and blames that the ledger commits.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use futures::{StreamExt as _, TryStreamExt as _, stream};
use rusqlite::Connection;
use septet_crypto::{BANK_COUNT, OrderId, PublicKey};
use septet_ledger::{
    Checkpoint, RowOutcome,
    view::{CommittedOrder, GetOrder, GetOrderOutcomes, ListBlames, ListOrders, MAX_QUERY_ITEMS},
};
use septet_messages::console::{Statement, StatementKind};

use super::{
    Orders,
    decisions::insert_statement,
    download::{needs_download, request_download},
    jobs::Job,
};
use crate::{
    Result,
    error::require,
    model::{OrderStatus, has_rows},
    service::{
        holds::insert_inquiry,
        ledger::INTERACTIVE_QUERY_TIMEOUT,
        order_store::{end_redundant_lifts, find_order},
        tasks::FailureTracker,
        to_ledger_error,
    },
    time::get_system_time_ms,
};

const LEDGER_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Commits share a transaction, so that thousands of orders in one block do not each wait for a disk sync.
const COMMITS_PER_TRANSACTION: usize = 64;
const CONCURRENT_QUERY_COUNT: usize = 16;
/// An idle ledger makes a block every second, so a copy of its orders that is older than this is stale.
const MAX_SYNCHRONIZATION_AGE_MS: u64 = 10_000;

/// How much of the ledger's lists the console has recorded since it started.
#[derive(Default)]
struct LedgerCursor {
    order_count: u64,
    blame_count: usize,
    /// The keys under which the stored approvals were last checked.
    approval_keys: Option<[PublicKey; BANK_COUNT]>,
}

/// The checkpoint up to which the console has recorded the ledger's orders, and when it did.
#[derive(Clone, Copy)]
pub(super) struct Synchronization {
    checkpoint: Checkpoint,
    time: Instant,
}

impl Orders {
    /// Returns the committed order, and the number of its rows that the ledger has refused.
    async fn fetch_commit(&self, order_id: OrderId) -> Result<(CommittedOrder, usize)> {
        let create_error = || to_ledger_error("it lists an order that it does not return");
        let commit = self.ledger.query_ledger(GetOrder(order_id)).await?.ok_or_else(create_error)?;
        if !has_rows(commit.order.content.get_kind()) {
            return Ok((commit, 0));
        }
        let outcomes = self.ledger.query_ledger(GetOrderOutcomes(order_id)).await?.ok_or_else(create_error)?.outcomes;
        Ok((commit, outcomes.iter().filter(|outcome| matches!(outcome, RowOutcome::Refused { .. })).count()))
    }

    /// Records the commits of `order_ids` in one transaction.
    async fn fetch_commits(self: &Arc<Self>, order_ids: &[OrderId]) -> Result<()> {
        let queries = stream::iter(order_ids.to_vec()).map(|order_id| self.fetch_commit(order_id));
        let commits: Vec<_> = queries.buffered(CONCURRENT_QUERY_COUNT).try_collect().await?;
        let mut jobs = Vec::new();
        self.storage.records.write(|connection| {
            for (&order_id, (commit, refused_row_count)) in order_ids.iter().zip(commits) {
                jobs.extend(self.insert_commit(connection, order_id, &commit, refused_row_count)?);
            }
            Ok(())
        })?;
        jobs.into_iter().for_each(|job| self.start_job(job));
        Ok(())
    }

    /// Stores `commit` and returns the jobs that it makes necessary.
    fn insert_commit(
        &self,
        connection: &Connection,
        order_id: OrderId,
        commit: &CommittedOrder,
        refused_row_count: usize,
    ) -> Result<Vec<Job>> {
        let (order, entry) = (&commit.order, &commit.certificate.entry);
        self.order_store.insert_order(connection, order_id, &order.content, entry.time_ms)?;
        let sql = "UPDATE orders SET sequence = ?, committed_ms = ?, ledger_rejection = NULL, refused_row_count = ?
                   WHERE order_id = ?";
        connection.prepare_cached(sql)?.execute((
            entry.sequence.0,
            entry.time_ms,
            refused_row_count,
            order_id.to_string(),
        ))?;
        insert_inquiry(connection, order_id, &order.content, entry)?;
        let sql = "UPDATE orders SET lifted_by = ?1 WHERE order_id = (SELECT lifts FROM orders WHERE order_id = ?1)";
        connection.prepare_cached(sql)?.execute([order_id.to_string()])?;
        end_redundant_lifts(connection, order_id)?;
        for (&bank, &signature) in &order.approvals.0 {
            insert_statement(connection, bank, &Statement { order_id, kind: StatementKind::Approval(signature) })?;
            let sql = "UPDATE statements SET received_ms = ?1 WHERE order_id = ?2 AND bank = ?3 AND received_ms > ?1";
            connection.prepare_cached(sql)?.execute((entry.time_ms, order_id.to_string(), bank.get()))?;
        }
        let record = self.tally_statements(connection, order_id)?;
        let sources = order.approvals.0.keys().filter(|&&bank| bank != self.bank && needs_download(record.as_ref()));
        let mut jobs = sources.map(|&bank| request_download(connection, order_id, bank)).collect::<Result<Vec<_>>>()?;
        if record.is_some_and(|record| record.status == OrderStatus::Collecting) {
            jobs.push(Job::CollectResult(order_id));
        }
        Ok(jobs)
    }

    /// Waits until the console has recorded every order that was committed before this call began.
    pub async fn wait_for_synchronization(&self) -> Result<()> {
        let height = self.ledger.confirm_current_ledger().await?.height;
        let mut synchronization = self.synchronization.subscribe();
        let wait = synchronization.wait_for(|state| state.is_some_and(|state| state.checkpoint.height >= height));
        require!(
            tokio::time::timeout(INTERACTIVE_QUERY_TIMEOUT, wait).await.is_ok(),
            Unavailable,
            "the console is still reading the ledger's orders, so it cannot tell which freezes are in force"
        );
        Ok(())
    }

    /// Returns whether the ledger may have orders that the console has not recorded.
    pub fn has_stale_orders(&self) -> bool {
        // Block time exposes a ledger that is catching up, and the monotonic clock one that has stopped.
        self.synchronization.borrow().is_none_or(|Synchronization { checkpoint, time }| {
            checkpoint.time_ms + MAX_SYNCHRONIZATION_AGE_MS < get_system_time_ms()
                || time.elapsed() > Duration::from_millis(MAX_SYNCHRONIZATION_AGE_MS)
        })
    }

    pub(super) async fn follow_ledger(self: Arc<Self>) {
        let mut cursor = LedgerCursor::default();
        let mut failures = FailureTracker::new("follow_ledger", "this bank's validator");
        loop {
            let result = self.read_ledger(&mut cursor).await;
            failures.record_result(&result);
            if result.is_err() || self.ledger.get_validator().wait_for_orders(cursor.order_count).await.is_err() {
                tokio::time::sleep(LEDGER_POLL_INTERVAL).await;
            }
        }
    }

    async fn read_ledger(self: &Arc<Self>, cursor: &mut LedgerCursor) -> Result<()> {
        let checkpoint = self.ledger.refresh_ledger_status().await?;
        let approval_keys = self.ledger.get_approval_keys();
        // An order leaves its queue for the list of orders, so this sequence of queries misses none.
        self.record_queued_orders().await?;
        let summaries = self.ledger.query_ledger(ListOrders { first_index: cursor.order_count }).await?;
        for chunk in summaries.chunks(COMMITS_PER_TRANSACTION) {
            let mut new_ids = Vec::new();
            self.storage.records.read(|connection| {
                for summary in chunk {
                    let sequence = find_order(connection, summary.order_id)?.and_then(|order| order.sequence);
                    new_ids.extend(sequence.is_none().then_some(summary.order_id));
                }
                Ok(())
            })?;
            self.fetch_commits(&new_ids).await?;
            cursor.order_count += chunk.len() as u64;
        }
        if summaries.len() < MAX_QUERY_ITEMS
            && self.synchronization.borrow().is_none_or(|state| state.checkpoint != checkpoint)
        {
            self.synchronization.send_replace(Some(Synchronization { checkpoint, time: Instant::now() }));
        }
        for blame in self.ledger.query_ledger(ListBlames).await?.iter().skip(cursor.blame_count) {
            let values = (blame.order_id.to_string(), blame.bank.get(), blame.sequence.0);
            self.storage.records.write(|connection| {
                Ok(connection.prepare_cached("INSERT OR IGNORE INTO blames VALUES (?, ?, ?)")?.execute(values)?)
            })?;
            cursor.blame_count += 1;
        }
        if summaries.len() < MAX_QUERY_ITEMS && cursor.approval_keys != approval_keys {
            self.remove_void_approvals(None).await?;
            cursor.approval_keys = approval_keys;
        }
        Ok(())
    }
}
