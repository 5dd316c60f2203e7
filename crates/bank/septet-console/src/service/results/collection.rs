//! Collects the custodians' shares for a committed order, and reports bad shares to the ledger.

use std::{collections::BTreeMap, path::Path, sync::Arc, time::Duration};

use commonware_runtime::Supervisor as _;
use parking_lot::Mutex;
use septet_crypto::{BANK_COUNT, BankId, OrderId, QUORUM};
use septet_escrow::BadShareEvidence;
use septet_evidence::{BankSummary, Collector, Event, Recipient, Summary, check_sealed_bundle};
use septet_ledger::{BankAction, OrderKind};
use septet_messages::validator::ValidatorClient;
use tokio::task::block_in_place;

use super::{ROWS_EXTENSION, Results, SHARES_EXTENSION, result_set::ResultSet};
use crate::{
    ConsoleError, ErrorCode, Result,
    error::require,
    model::{CollectionProgress, OrderRecord, OrderStatus, ShareStatus},
    service::order_store::load_order,
    storage::{RowExt as _, query_rows},
    time::get_time_ms,
};

/// The download of a court's package fails if no further target has five banks' shares within this time.
const COURT_PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) fn classify_shares(summary: &BankSummary) -> ShareStatus {
    match summary {
        BankSummary { bad_chunk_count: 1.., .. } => ShareStatus::Invalid,
        BankSummary { missing_chunk_count: 0, .. } => ShareStatus::Valid,
        BankSummary { valid_chunk_count: 0, .. } => ShareStatus::Missing,
        _ => ShareStatus::Partial,
    }
}

impl Results {
    pub fn create_collector(&self, recipient: Recipient) -> Collector<ValidatorClient> {
        Collector {
            committees: self.directory.committees.clone(),
            ledger: self.ledger.get_validator().clone(),
            custodians: self.ledger.custodians.clone(),
            recipient,
        }
    }

    fn describe_silent_banks(&self, is_silent: impl Fn(BankId) -> bool) -> ConsoleError {
        let banks = BankId::ALL.into_iter().filter(|&bank| is_silent(bank));
        let names = banks.map(|bank| self.banks.get_bank_name(bank)).collect::<Vec<_>>().join(", ");
        ErrorCode::Unavailable.with_message(format_args!(
            "the package needs decryption shares from {QUORUM} banks, and the custodians of these banks do not \
             answer: {names}; download it again later"
        ))
    }

    pub(super) fn check_custodian_quorum(&self) -> Result<()> {
        if self.ledger.custodians.iter().filter(|custodian| custodian.is_connected()).count() < QUORUM {
            return Err(self.describe_silent_banks(|bank| !self.ledger.custodians[bank.to_index()].is_connected()));
        }
        Ok(())
    }

    /// Collects the shares of `order` for `recipient` into the sealed bundle at `path`, resuming from its content.
    async fn collect_shares(
        &self,
        order: &OrderRecord,
        recipient: Recipient,
        path: &Path,
        on_event: impl FnMut(Event) + Send,
    ) -> Result<Summary> {
        require!(order.target_error.is_none(), Unavailable, "the order's target list has not reached this bank yet");
        let labels = self.order_store.load_targets(order.order_id)?;
        let collector = self.create_collector(recipient);
        Ok(collector.collect(&self.tasks.context.child("collector"), order.order_id, &labels, path, on_event).await?)
    }

    /// Collects the shares for the court's key. An officer waits, so it fails while fewer than five custodians answer.
    pub(super) async fn collect_court_shares(&self, order: &OrderRecord, path: &Path) -> Result<()> {
        self.check_custodian_quorum()?;
        let summary = Mutex::new(None::<Summary>);
        let on_event = |event| match event {
            Event::Progress(update) => *summary.lock() = Some(update),
            Event::Rows { .. } | Event::BadShares(_) => {}
        };
        let wait_for_stall = async {
            let mut previous_count = 0;
            loop {
                tokio::time::sleep(COURT_PROGRESS_TIMEOUT).await;
                let completed_count = summary.lock().map_or(0, |summary| summary.completed_target_count as usize);
                if completed_count == previous_count && completed_count < order.target_count {
                    return *summary.lock();
                }
                previous_count = completed_count;
            }
        };
        tokio::select! {
            result = self.collect_shares(order, Recipient::Court, path, on_event) => result.map(drop),
            summary = wait_for_stall => {
                let summary = summary.ok_or_else(|| {
                    ErrorCode::Unavailable.with_message(format_args!(
                        "no decryption share arrived within {COURT_PROGRESS_TIMEOUT:?}; this bank's ledger or the \
                         custodians are unavailable"
                    ))
                })?;
                let missing_counts = summary.banks.map(|bank| bank.missing_chunk_count);
                let min_missing_count = missing_counts.into_iter().min().unwrap_or(0);
                Err(self.describe_silent_banks(|bank| missing_counts[bank.to_index()] > min_missing_count))
            }
        }
    }

    pub(super) async fn collect_result(self: &Arc<Self>, order_id: OrderId) -> Result<()> {
        let order = self.storage.records.read(|connection| load_order(connection, order_id))?;
        if order.status != OrderStatus::Collecting {
            return Ok(());
        }
        if !self.banks.is_recipient(&order) {
            let sql = "UPDATE orders SET is_recipient = FALSE WHERE order_id = ?";
            return self
                .storage
                .records
                .write(|connection| Ok(connection.execute(sql, [order_id.to_string()]).map(drop)?));
        }
        if order.kind == OrderKind::Statement {
            return self.collect_statement(order_id).await;
        }
        if order.kind == OrderKind::FindPerson {
            return self.collect_person(order_id).await;
        }
        let mut progress = CollectionProgress {
            row_count: 0,
            decrypted_ms: None,
            shares: [ShareStatus::Missing; BANK_COUNT],
            failure: None,
        };
        let (mut chunks, mut result, mut blame_error) = (BTreeMap::new(), None, None);
        let on_event = |event| {
            match event {
                Event::Progress(summary) => progress.shares = summary.banks.each_ref().map(classify_shares),
                Event::BadShares(evidence) => {
                    blame_error = self.submit_blame(order_id, evidence).err().or(blame_error.take())
                }
                Event::Rows { chunk_index, rows } => {
                    chunks.insert(chunk_index, rows);
                    progress.row_count = chunks.values().map(Vec::len).sum();
                    if progress.row_count == order.target_count {
                        // Officers can read the result from here on, while the slower banks' shares are checked.
                        let rows = std::mem::take(&mut chunks).into_values().flatten().collect();
                        result = Some(self.insert_cached(order_id, ResultSet::new(rows)));
                        progress.decrypted_ms = Some(get_time_ms());
                    }
                }
            }
            self.running_collections.lock().insert(order_id, progress.clone());
        };
        let recipient = Recipient::Bank(self.directory.secrets.read_result_key()?);
        let summary = self
            .collect_shares(&order, recipient, &self.storage.get_result_path(order_id, SHARES_EXTENSION), on_event)
            .await?;
        progress.shares = summary.banks.each_ref().map(classify_shares);
        blame_error.map_or(Ok(()), Err)?;
        self.store_result(
            order_id,
            &result.ok_or_else(|| anyhow::anyhow!("the collector returned too few rows"))?.rows,
            &progress,
        )
    }

    pub(super) fn store_result(
        &self,
        order_id: OrderId,
        rows: &impl borsh::BorshSerialize,
        progress: &CollectionProgress,
    ) -> Result<()> {
        self.write_result_file(order_id, ROWS_EXTENSION, rows)?;
        let values = (serde_json::json!(progress).to_string(), order_id.to_string());
        self.storage.records.write(|connection| {
            Ok(connection.execute("UPDATE orders SET final_progress = ? WHERE order_id = ?", values)?)
        })?;
        self.running_collections.lock().remove(&order_id);
        Ok(())
    }

    /// Marks each result whose files are missing as not collected, so that it is decrypted again.
    fn reset_missing_results(&self) -> Result<()> {
        self.storage.records.write(|connection| {
            let sql = "SELECT order_id, kind FROM orders WHERE final_progress IS NOT NULL";
            let read_row =
                |row: &rusqlite::Row<'_>| Ok((row.parse_column::<OrderId>("order_id")?, row.get::<_, String>("kind")?));
            for (order_id, kind) in query_rows(connection, sql, (), read_row)? {
                let paths = [ROWS_EXTENSION, SHARES_EXTENSION]
                    .map(|extension| self.storage.get_result_path(order_id, extension));
                // A search for a person has no shares.
                let file_count = if kind == OrderKind::FindPerson.to_string() { 1 } else { paths.len() };
                if !paths[..file_count].iter().all(|path| path.exists()) {
                    connection.execute(
                        "UPDATE orders SET final_progress = NULL WHERE order_id = ?",
                        [order_id.to_string()],
                    )?;
                }
            }
            Ok(())
        })
    }

    /// Collects a result again, after `error` showed that one of its files is damaged. It always returns an error.
    pub(super) fn collect_damaged_result<T>(self: &Arc<Self>, order_id: OrderId, error: &anyhow::Error) -> Result<T> {
        tracing::warn!(%order_id, error = format!("{error:#}"), "a stored result is damaged, and is collected again");
        let path = self.storage.get_result_path(order_id, SHARES_EXTENSION);
        let has_damaged_shares = path.exists() && block_in_place(|| check_sealed_bundle(&path)).is_err();
        self.storage.records.write(|connection| {
            let sql = "UPDATE orders SET final_progress = NULL WHERE order_id = ? AND final_progress NOTNULL";
            // A concurrent request must not remove the file that the new collection is writing.
            if connection.execute(sql, [order_id.to_string()])? > 0 && has_damaged_shares {
                std::fs::remove_file(&path)?;
            }
            Ok(())
        })?;
        self.start_collection(order_id);
        Err(ErrorCode::Unavailable
            .with_message("the stored result was damaged, so its shares are being collected again"))
    }

    pub fn submit_blame(self: &Arc<Self>, order_id: OrderId, evidence: Box<BadShareEvidence>) -> Result<()> {
        tracing::warn!(bank = %evidence.get_header().bank, %order_id, "a bank sent bad decryption shares");
        let operation_id = self
            .storage
            .records
            .write(|connection| self.operations.insert_operation(connection, BankAction::Blame(evidence)))?;
        self.operations.start_submission(operation_id);
        Ok(())
    }

    /// Collects the result of a committed order in the background.
    pub fn start_collection(self: &Arc<Self>, order_id: OrderId) {
        self.collection_jobs.start_job(self, order_id);
    }

    pub fn resume_collections(self: &Arc<Self>) -> Result<()> {
        self.import_answers()?;
        self.reset_missing_results()?;
        let sql = "SELECT order_id FROM order_states WHERE status = 'collecting'";
        self.collection_jobs.resume_jobs(self, &self.storage.records, sql, (), |row| row.parse_column("order_id"))
    }
}
