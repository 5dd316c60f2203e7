//! The collection of one order: one future per chunk, all on the caller's task.

use super::response::{Response, ResponseRequest};
use super::{Collector, Event, Recipient, run_on_pool};
use crate::chunk::{JudgedChunk, decrypt_rows};
use crate::ledger_source::fetch_target_entries;
use crate::sealed_bundle::{RecordKey, SealedBundle};
use crate::summary::Verdict;
use crate::{
    LedgerSource, Summary, VerifiedOrder, fetch_key_state, fetch_order_proof, ledger_source::fetch_key_state_update,
};
use anyhow::{Context, Result, ensure};
use futures::{TryStreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use septet_crypto::{BANK_COUNT, BankId, KeyEpoch, OrderId, QUORUM};
use septet_escrow::{BadShareEvidence, CHUNK_SIZE, ChunkTargets, EscrowKeySet, ResultPublicKey, VerifiedShares};
use septet_ledger::TargetLabel;
use septet_ledger::view::{CertifiedKeyState, ProvenEntries};
use septet_link::{Environment, run_blocking};
use std::{path::Path, sync::Arc, time::Duration};
use tokio::sync::{Notify, Semaphore, SemaphorePermit};

/// Most chunks whose ledger entries are in memory, and most requests in flight to one custodian.
const WINDOW_SIZE: usize = 6;
/// Even at low priority, more threads than this raise the latency of payments on the same machine.
const MAX_THREAD_COUNT: usize = 4;
const LEDGER_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// After the last row, slower banks get as much time again as the rows took, and at least this much.
const MIN_LATE_RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);
/// The same for a relay, which cannot tell whether the court needs them. It outlasts the restart of a custodian.
const MIN_RELAY_TIMEOUT: Duration = Duration::from_secs(15);

/// What the blocking tasks of a session share.
pub(super) struct SharedState {
    pub order: VerifiedOrder,
    pub bundle: SealedBundle,
    pub recipient: Recipient,
    recipient_key: ResultPublicKey,
}

pub(super) struct Session<'a, E, L> {
    pub collector: &'a Collector<L>,
    pub context: &'a E,
    pub shared: Arc<SharedState>,
    pub request_permits: [Semaphore; BANK_COUNT],
    pub epoch_change: Notify,
    chunk_permits: Semaphore,
    thread_permits: Semaphore,
    key_state: Mutex<CertifiedKeyState>,
    summary: Mutex<Summary>,
    completion: Notify,
    on_event: Mutex<&'a mut (dyn FnMut(Event) + Send)>,
}

struct Chunk<'a> {
    index: u32,
    targets: Arc<ChunkTargets>,
    /// The ledger entries and their slot in the window, until five responses have arrived.
    pending: Option<(ProvenEntries, SemaphorePermit<'a>)>,
    verdicts: [Option<Verdict>; BANK_COUNT],
}

async fn retry_query<T, F: Future<Output = Result<T>>>(context: &impl Environment, query: impl Fn() -> F) -> T {
    loop {
        match query().await {
            Ok(answer) => return answer,
            Err(error) => tracing::debug!("retrying a ledger query: {error:#}"),
        }
        context.sleep(LEDGER_POLL_INTERVAL).await;
    }
}

fn get_epoch(certified: &CertifiedKeyState) -> Option<KeyEpoch> {
    certified.key_state.get_current().map(|current| current.key_set.epoch)
}

/// Opens the sealed bundle of `order`, and returns it with the newer of its own key state and `key_state`.
fn prepare_bundle(
    path: &Path,
    order: &VerifiedOrder,
    order_proof: &ProvenEntries,
    key_state: CertifiedKeyState,
    recipient_key: &ResultPublicKey,
) -> Result<(SealedBundle, CertifiedKeyState)> {
    let bundle = SealedBundle::open_for_append(path)?;
    let expected = order.get_id();
    match bundle.find_record::<OrderId>(RecordKey::OrderId)? {
        Some(actual) => {
            ensure!(actual == expected, "{} is the bundle of order {actual}, expected {expected}", path.display())
        }
        None => bundle.append_record(RecordKey::OrderId, &expected)?,
    }
    let changes = order.committees.get_links();
    if bundle.read_committee_changes()?.len() < changes.len() {
        bundle.append_record(RecordKey::CommitteeChanges, &changes)?;
    }
    if !bundle.has_record(RecordKey::OrderProof) {
        bundle.append_entries(RecordKey::OrderProof, order_proof, recipient_key)?;
    }
    match bundle.find_record(RecordKey::KeyState)?.filter(|stored| get_epoch(stored) >= get_epoch(&key_state)) {
        Some(stored) => Ok(stored.verify(&order.committees).map(|()| (bundle, stored))?),
        None => bundle.append_record(RecordKey::KeyState, &key_state).map(|()| (bundle, key_state)),
    }
}

impl<'a, E: Environment, L: LedgerSource> Session<'a, E, L> {
    pub async fn open(
        collector: &'a Collector<L>,
        context: &'a E,
        order_id: OrderId,
        sealed_path: &Path,
        on_event: &'a mut (dyn FnMut(Event) + Send),
    ) -> Result<Self> {
        let Collector { committees, ledger, recipient, .. } = collector;
        let fetch_order = || async { fetch_order_proof(ledger, order_id).await?.context("the order is not committed") };
        let order_proof = retry_query(context, fetch_order).await;
        let key_state = retry_query(context, || fetch_key_state(ledger, committees)).await;
        let order = VerifiedOrder::verify(committees, &order_proof)?;
        let recipient_key = match recipient {
            Recipient::Bank(result_key) => result_key.get_public_key(),
            Recipient::Court => order.get_disclosure().recipients.court_key.context("the order has no court key")?,
        };
        order.check_recipient(&recipient_key)?;
        let (path, recipient) = (sealed_path.to_owned(), recipient.clone());
        let (shared, key_state) = run_blocking(context, move || {
            let (bundle, key_state) = prepare_bundle(&path, &order, &order_proof, key_state, &recipient_key)?;
            anyhow::Ok((SharedState { order, bundle, recipient, recipient_key }, key_state))
        })
        .await?;
        Ok(Self {
            collector,
            context,
            summary: Mutex::new(Summary::new(&shared.order)),
            shared: Arc::new(shared),
            request_permits: BankId::ALL.map(|_| Semaphore::new(WINDOW_SIZE)),
            chunk_permits: Semaphore::new(WINDOW_SIZE),
            thread_permits: Semaphore::new(rayon::current_num_threads().min(MAX_THREAD_COUNT)),
            key_state: Mutex::new(key_state),
            completion: Notify::new(),
            epoch_change: Notify::new(),
            on_event: Mutex::new(on_event),
        })
    }

    pub async fn collect_chunks(&self, labels: &[TargetLabel]) -> Result<Summary> {
        let expected = self.shared.order.get_disclosure().target_count as usize;
        ensure!(labels.len() == expected, "the target list has {} rows, expected {expected}", labels.len());
        let chunks: FuturesUnordered<_> =
            (0..).zip(labels.chunks(CHUNK_SIZE)).map(|(index, labels)| self.collect_chunk(index, labels)).collect();
        tokio::select! {
            biased;
            result = chunks.try_collect::<()>() => result?,
            result = self.follow_key_state() => result?,
            () = self.wait_for_late_responses() => {}
        }
        self.run_blocking(|shared| shared.bundle.sync()).await?;
        Ok(*self.summary.lock())
    }

    pub async fn run_blocking<T: Send + 'static>(&self, work: impl FnOnce(&SharedState) -> T + Send + 'static) -> T {
        let (_permit, shared) = (self.thread_permits.acquire().await, self.shared.clone());
        run_on_pool(self.context, move || work(&shared)).await
    }

    pub fn get_current_epoch(&self) -> Option<KeyEpoch> {
        get_epoch(&self.key_state.lock())
    }

    async fn wait_for_late_responses(&self) {
        let start = self.context.current();
        self.completion.notified().await;
        let elapsed = self.context.current().duration_since(start).unwrap_or_default();
        let mut summary = *self.summary.lock();
        if let Recipient::Bank(_) = self.shared.recipient {
            return self.context.sleep(elapsed.max(MIN_LATE_RESPONSE_TIMEOUT)).await;
        }
        self.context.sleep(elapsed.max(MIN_RELAY_TIMEOUT)).await;
        // Two of a relay's five responses may be bad, so it waits while any bank still answers, once per window at most.
        for _ in 0..(summary.target_count as usize).div_ceil(CHUNK_SIZE * WINDOW_SIZE) {
            let previous_summary = std::mem::replace(&mut summary, *self.summary.lock());
            if summary == previous_summary {
                return;
            }
            self.context.sleep(MIN_LATE_RESPONSE_TIMEOUT).await;
        }
    }

    /// Adopts each resharing that completes. It returns only an error.
    async fn follow_key_state(&self) -> Result<()> {
        let mut known_hash = self.key_state.lock().status.parameters.key_state_hash;
        loop {
            self.context.sleep(LEDGER_POLL_INTERVAL).await;
            let fetch_update =
                || fetch_key_state_update(&self.collector.ledger, &self.collector.committees, known_hash);
            let Some(update) = retry_query(self.context, fetch_update).await else { continue };
            known_hash = update.status.parameters.key_state_hash;
            if get_epoch(&update) > self.get_current_epoch() {
                let record = update.clone();
                self.run_blocking(move |shared| shared.bundle.append_record(RecordKey::KeyState, &record)).await?;
                *self.key_state.lock() = update;
                self.epoch_change.notify_waiters();
            }
        }
    }

    /// Tries the epochs of the stored responses in ascending order, and then the current epoch.
    async fn collect_chunk(&self, index: u32, labels: &[TargetLabel]) -> Result<()> {
        let mut chunk = self.load_chunk(index, labels).await.with_context(|| format!("cannot load chunk {index}"))?;
        let mut first_untried_epoch = match self.shared.recipient {
            Recipient::Bank(_) => KeyEpoch(0),
            // A relay cannot tell whether the stored responses of an earlier epoch suffice.
            Recipient::Court => self.get_current_epoch().unwrap_or_default(),
        };
        while chunk.pending.is_some() {
            let mut epochs = self.shared.bundle.list_epochs(index).into_iter().chain(self.get_current_epoch());
            let epoch = epochs.find(|epoch| *epoch >= first_untried_epoch);
            let key_set = epoch.and_then(|epoch| self.key_state.lock().key_state.get_key_set(epoch).cloned());
            let key_set =
                key_set.with_context(|| format!("more than two banks signed bad shares for chunk {index}"))?;
            first_untried_epoch = KeyEpoch(key_set.epoch.0 + 1);
            self.collect_epoch(&mut chunk, Arc::new(key_set)).await?;
        }
        Ok(())
    }

    async fn load_chunk(&self, index: u32, labels: &[TargetLabel]) -> Result<Chunk<'_>> {
        let (permit, key) = (self.chunk_permits.acquire().await?, RecordKey::Entries { chunk_index: index });
        let find_entries = move |shared: &SharedState| match &shared.recipient {
            Recipient::Bank(result_key) if shared.bundle.has_record(key) => {
                shared.bundle.read_entries(key, result_key).map(Some)
            }
            _ => Ok(None),
        };
        let (entries, is_stored) = match self.run_blocking(find_entries).await? {
            Some(entries) => (entries, true),
            None => (retry_query(self.context, || fetch_target_entries(&self.collector.ledger, labels)).await, false),
        };
        let verify_and_store = move |shared: &SharedState| {
            let targets = shared.order.verify_targets(index, &entries)?;
            if !is_stored {
                shared.bundle.append_entries(key, &entries, &shared.recipient_key)?;
            }
            anyhow::Ok((entries, Arc::new(targets)))
        };
        let (entries, targets) = self.run_blocking(verify_and_store).await?;
        Ok(Chunk { index, targets, pending: Some((entries, permit)), verdicts: [None; BANK_COUNT] })
    }

    /// Judges all seven banks' responses in one epoch, and completes the chunk at the fifth that is not bad.
    async fn collect_epoch(&self, chunk: &mut Chunk<'_>, key_set: Arc<EscrowKeySet>) -> Result<()> {
        let request = Arc::new(ResponseRequest::new(chunk.index, chunk.targets.clone(), key_set));
        let mut responses = FuturesUnordered::from_iter(BankId::ALL.map(|bank| self.obtain_response(&request, bank)));
        let (mut usable_count, mut shares) = (0, Vec::new());
        while let Some((bank, response)) = responses.try_next().await? {
            let verdict = match response {
                Response::Missing => continue,
                Response::Sealed => Verdict::Sealed,
                Response::Judged(judged) => match *judged {
                    JudgedChunk { verified: Some(verified), .. } => {
                        shares.extend(chunk.pending.is_some().then_some(verified));
                        Verdict::Valid
                    }
                    JudgedChunk { signed, verified: None } => {
                        self.report_evidence(BadShareEvidence {
                            targets: (*chunk.targets).clone(),
                            signed_chunk: signed,
                        });
                        Verdict::Bad
                    }
                },
            };
            self.update_summary(|summary| summary.record_verdict(&mut chunk.verdicts, bank, verdict));
            usable_count += usize::from(verdict != Verdict::Bad);
            if let Some((entries, _permit)) = chunk.pending.take_if(|_| usable_count == QUORUM) {
                if let Recipient::Bank(_) = self.shared.recipient {
                    request.mark_complete();
                }
                self.complete_chunk(chunk.index, entries, std::mem::take(&mut shares)).await?;
            }
        }
        Ok(())
    }

    async fn complete_chunk(&self, chunk_index: u32, proven: ProvenEntries, shares: Vec<VerifiedShares>) -> Result<()> {
        let target_count = proven.entries.len() as u32;
        if let Recipient::Bank(_) = self.shared.recipient {
            // This takes no thread permit: the chunk's other responses are not polled meanwhile, and may hold them all.
            let rows = run_on_pool(self.context, move || decrypt_rows(&proven.entries, &shares)).await?;
            self.on_event.lock()(Event::Rows { chunk_index, rows });
        }
        self.update_summary(|summary| summary.completed_target_count += target_count);
        Ok(())
    }

    /// A stored response may be signed by a key that has since been replaced, which the ledger does not accept as blame.
    fn report_evidence(&self, evidence: BadShareEvidence) {
        let bank = evidence.get_header().bank;
        let custodian_key = &self.collector.committees.get_newest().get_bank(bank).custodian_key;
        let is_first = self.summary.lock().banks[bank.to_index()].bad_chunk_count == 0;
        if is_first && evidence.signed_chunk.is_signed_by(custodian_key) {
            self.on_event.lock()(Event::BadShares(Box::new(evidence)));
        }
    }

    fn update_summary(&self, update: impl FnOnce(&mut Summary)) {
        let mut summary = self.summary.lock();
        update(&mut summary);
        if summary.completed_target_count == summary.target_count {
            self.completion.notify_one();
        }
        self.on_event.lock()(Event::Progress(*summary));
    }
}
