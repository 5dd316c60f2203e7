//! Runs the importer at the banks, and passes its result to the core.

use super::{create_inputs, has_first_circuit, read_importer, write_importer};
use crate::engine::{Draft, Engine, Store};
use crate::records::{Partition, decode_value};
use crate::{FeedEvent, Result, SyncOptions};
use septet_account::{Account, Answer, Failure, FirstCircuitHistory, ImportedNote, PaymentRequest, RequestTag};
use septet_first_circuit::{Horizon, ImportResult, Importer, SyncScope};
use septet_wallet_network::Banks;
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

/// The longest time whose progress an interrupted import loses.
const SAVE_INTERVAL: Duration = Duration::from_secs(1);
/// A listening wallet looks for payments of the first circuit at this interval.
const POLL_INTERVAL: Duration = Duration::from_secs(2);

impl Store {
    /// Includes the requests that were issued before the core could store them.
    fn list_request_tags(&self, time_ms: u64) -> Result<Vec<RequestTag>> {
        let requests = self.account.as_ref().map(|account| account.list_open_requests(&self.records, time_ms));
        let mut requests = requests.transpose()?.unwrap_or_default();
        for (_, value) in self.records.list_records(Partition::UNWATCHED_REQUESTS)? {
            requests.push(decode_value(&value)?);
        }
        Ok(requests.iter().map(PaymentRequest::get_lookup_tag).collect())
    }
}

impl Draft<'_> {
    /// Saves `result` together with the `importer` from which it was taken.
    fn apply_import(&mut self, mut importer: Importer, mut result: ImportResult) {
        let (account, state) = (self.store.account.as_ref(), &mut self.store.state);
        // A note that the core has just learned of can be flagged.
        if account.is_some_and(Account::is_imported) && !result.has_new_notes {
            importer.close();
        }
        state.escrow_key = Some(result.ledger.escrow_key);
        state.is_snapshot_outdated |= result.has_new_notes || !result.deliveries.is_empty();
        let expired = result.expired_ids.drain(..).map(|id| FeedEvent::Failed(id, Failure::AnchorExpired));
        for event in expired.chain(result.lost_entries.drain(..).map(FeedEvent::Lost)) {
            self.writes.extend(state.feed_end.append_event(&event));
        }
        self.writes.push(write_importer(&importer));
        self.inputs.extend(create_inputs(result, account.is_some_and(Account::is_started)));
    }
}

impl Engine {
    /// Gives the core all that the account has under the first circuit, and opens the account once it is registered.
    ///
    /// Returns the notes of that circuit, or none once the importer is closed.
    pub async fn import_first_circuit(self: &Arc<Self>, options: SyncOptions) -> Result<Vec<ImportedNote>> {
        loop {
            // The importer's record must not be read again until the step that replaces it is saved.
            let guard = self.import_lock.clone().lock_owned().await;
            let Some(mut importer) = self.read_importer().await? else { return Ok(Vec::new()) };
            if options.is_full {
                importer.request_full_sync();
            }
            if importer.is_finished(&self.network.get_shared().get_committees()) {
                return Ok(Vec::new());
            }
            let (banks, restart_time_ms) =
                (self.network.get_shared().create_bank_session(), self.network.get_restart_time_ms());
            let horizon = importer.fetch_horizon(&banks).await?;
            let Some(result) = self.run_importer(&mut importer, &banks, &horizon, options).await? else {
                return Ok(Vec::new());
            };
            let notes = result.history.notes.clone();
            let apply = move |draft: &mut Draft<'_>| {
                let is_current = draft.engine.network.get_restart_time_ms() == restart_time_ms;
                Ok((is_current.then(|| draft.apply_import(importer, result)), guard))
            };
            if self.run_command(Vec::new(), apply).await?.0.is_some() {
                return Ok(notes);
            }
        }
    }

    async fn read_importer(self: &Arc<Self>) -> Result<Option<Importer>> {
        let engine = self.clone();
        self.read_store(move |store| read_importer(&store.records, engine.profile.get_genesis())).await
    }

    /// Returns `None` if the ledger has no escrow key yet.
    async fn run_importer(
        self: &Arc<Self>,
        importer: &mut Importer,
        banks: &Banks,
        horizon: &Horizon,
        options: SyncOptions,
    ) -> Result<Option<ImportResult>> {
        let (time_ms, keys) = (importer.get_synced_time_ms(), &*self.profile.keys);
        let request_tags = self.read_store(move |store| store.list_request_tags(time_ms)).await?;
        let scope = SyncScope { request_tags, max_scan_count: options.max_scan_count };
        let Some(mut sync) = importer.start_sync(keys, banks, horizon, scope) else { return Ok(None) };
        let mut save_time = Instant::now();
        while !sync.run_step().await? {
            if save_time.elapsed() >= SAVE_INTERVAL {
                let (write, (completed, total)) = (write_importer(sync.get_importer()), sync.get_progress());
                let save = move |draft: &mut Draft<'_>| {
                    draft.writes.push(write);
                    Ok(())
                };
                self.run_command(Vec::new(), save).await?;
                self.report_progress("Reading earlier payments", completed, total);
                save_time = Instant::now();
            }
        }
        Ok(Some(sync.take_result(self.profile.get_genesis())))
    }

    /// Answers [`septet_account::Request::ImportFirstCircuit`]. The core has all else from the import's own step.
    pub async fn answer_import(self: &Arc<Self>) -> Result<Answer> {
        let notes = self.import_first_circuit(SyncOptions::default()).await?;
        Ok(Answer::FirstCircuit(Box::new(FirstCircuitHistory { notes, ..FirstCircuitHistory::default() })))
    }

    /// Imports the wallet file of an earlier version, if there is one. Nothing else may reach the core before it.
    pub async fn import_wallet_file(self: &Arc<Self>) -> Result<()> {
        if self.read_importer().await?.is_some_and(|importer| importer.has_file_state()) {
            self.import_first_circuit(SyncOptions::default()).await?;
        }
        Ok(())
    }

    /// Returns whether the importer opens the account, since only it can tell whether the registration note is spent.
    pub async fn has_importer(self: &Arc<Self>) -> Result<bool> {
        let has_record = |store: &Store| Ok(store.records.read_value(Partition::IMPORTER, &[])?.is_some());
        Ok(has_first_circuit(self.profile.get_genesis()) || self.read_store(has_record).await?)
    }

    /// Credits the payments that earlier versions make, which no mailbox delivers. It retries every failure.
    pub async fn poll_first_circuit(self: &Arc<Self>) -> Infallible {
        while !matches!(self.has_importer().await, Ok(false)) {
            sleep(POLL_INTERVAL).await;
            let result = self.import_first_circuit(SyncOptions::default()).await;
            result.inspect_err(|error| tracing::debug!(%error, "cannot look for payments of the first circuit")).ok();
        }
        std::future::pending().await
    }
}
