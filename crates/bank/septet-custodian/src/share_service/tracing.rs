//! Answers the requests of statements and balance inquiries. A console supplies no target: the custodian derives each
//! from the committed order, the verified tracing keys and its own bank's ledger.

use super::{AuthorizedOrder, ChunkWork, ShareService};
use crate::month_shares::MonthShares;
use lru::LruCache;
use parking_lot::Mutex;
use septet_crypto::{BANK_COUNT, BankId, Digest, EscrowPoint, Month, OrderId, QUORUM, Signature};
use septet_escrow::{SealedChunk, SignedShareChunk};
use septet_evidence::{
    BalanceChunk, HoldStarts, MAX_TRACED_OPERATIONS, MonthTracingKeys, TraceChunk, Tracer, TracingTargets,
    fetch_month_keys, list_traced_months,
};
use septet_link::{Environment, run_blocking};
use septet_messages::custodian::{
    CustodianResponse, ShareRecipient, ShareRefusal, TraceChunkId, TraceRequest, TraceStep,
};
use septet_messages::validator::ValidatorClient;
use std::{collections::BTreeMap, num::NonZeroUsize, sync::Arc};
use tokio::sync::{OnceCell, Semaphore};

const GROUPS_PER_CALLER: NonZeroUsize = NonZeroUsize::new(64).unwrap();
/// Most lookups, verifications of tracing keys and traces that run for one calling bank at once.
const TASKS_PER_CALLER: usize = 4;

/// The order, the group's index, the number of traced months, which a late monthly key can raise, and the number of
/// accounts that are still held.
type GroupKey = (OrderId, u32, usize, usize);

/// Each calling bank has its own cache and permits, so none can evict or delay the work of another.
pub(super) struct GroupCache {
    groups: Mutex<[LruCache<GroupKey, Arc<Group>>; BANK_COUNT]>,
    permits: [Semaphore; BANK_COUNT],
}

#[derive(Default)]
struct Group {
    targets: OnceCell<TracingTargets>,
    keys: Mutex<BTreeMap<Month, MonthTracingKeys>>,
    result: OnceCell<Arc<TraceResult>>,
}

struct TraceResult {
    digest: Digest,
    attestation: Signature,
    chunks: Vec<TraceChunk>,
    /// What checks the balances. It is empty unless this bank is a recipient of the statement.
    balance_chunks: Vec<BalanceChunk>,
    keys: BTreeMap<Month, MonthTracingKeys>,
}

impl GroupCache {
    pub fn new() -> Self {
        Self {
            groups: Mutex::new(BankId::ALL.map(|_| LruCache::new(GROUPS_PER_CALLER))),
            permits: BankId::ALL.map(|_| Semaphore::new(TASKS_PER_CALLER)),
        }
    }

    fn obtain_group(&self, caller: BankId, key: GroupKey) -> Arc<Group> {
        let mut groups = self.groups.lock();
        let group = groups.iter().find_map(|cache| cache.peek(&key)).cloned().unwrap_or_default();
        groups[caller.to_index()].put(key, group.clone());
        group
    }
}

/// An authorized request.
struct Call<'a, E> {
    service: &'a Arc<ShareService<E>>,
    caller: BankId,
    authorized: &'a AuthorizedOrder,
    month_shares: &'a MonthShares,
    hold_starts: HoldStarts,
    group: &'a Group,
}

fn refuse_for_ledger(error: anyhow::Error) -> ShareRefusal {
    tracing::warn!("tracing is delayed: {error:#}");
    ShareRefusal::LedgerUnavailable
}

impl<E: Environment> ShareService<E> {
    pub(super) async fn serve_trace_step(
        self: Arc<Self>,
        caller: BankId,
        request: TraceRequest,
    ) -> Result<CustodianResponse, ShareRefusal> {
        let authorized = self.authorize_order(caller, request.order_id).await?;
        if authorized.order.get_traced_accounts().is_empty() {
            return Err(ShareRefusal::OrderNotCommitted);
        }
        self.find_recipient_key(&authorized.order, caller, request.recipient)?;
        let month_shares = self.month_shares.lock().clone().ok_or(ShareRefusal::EpochUnavailable)?;
        self.get_escrow_share(request.epoch)?;
        let months = list_traced_months(&authorized.order, &month_shares.certified.month_keys.schedule);
        let hold_starts = {
            let _lookup_guard = self.lookup_locks[caller.to_index()].lock().await;
            self.create_tracer(&authorized).find_hold_starts(request.group_index).await.map_err(refuse_for_ledger)?
        };
        let key = (request.order_id, request.group_index, months.len(), hold_starts.len());
        let (group, month_shares) = (&self.groups.obtain_group(caller, key), &month_shares);
        let call = Call { service: &self, caller, authorized: &authorized, month_shares, hold_starts, group };
        let targets = call.obtain_targets(request.group_index, months).await?;
        match request.step {
            TraceStep::GetShares(id) => call.serve_shares(targets, id, &request).await.map(CustodianResponse::Chunk),
            TraceStep::StoreKeys(month, shares) => {
                call.store_keys(targets, month, shares).await.map(|()| CustodianResponse::Stored)
            }
            TraceStep::Attest => Ok(CustodianResponse::Attestation(call.obtain_result(targets).await?.attestation)),
            TraceStep::AttestBalances(id, secrets) => {
                call.attest_balances(targets, id, secrets).await.map(CustodianResponse::Attestation)
            }
        }
    }

    fn create_tracer<'a>(&'a self, authorized: &'a AuthorizedOrder) -> Tracer<'a, E, ValidatorClient> {
        Tracer {
            context: &self.context,
            ledger: &self.validator,
            order: &authorized.order,
            max_later_operations: MAX_TRACED_OPERATIONS,
        }
    }
}

impl<E: Environment> Call<'_, E> {
    fn get_tracer(&self) -> Tracer<'_, E, ValidatorClient> {
        self.service.create_tracer(self.authorized)
    }

    async fn run_with_permit<T>(&self, work: impl Future<Output = T>) -> T {
        let _permit = self.service.groups.permits[self.caller.to_index()].acquire().await;
        work.await
    }

    /// Returns the content of `cell`. The permit precedes the cell's lock, so a caller never waits for another's permits.
    async fn obtain_value<'a, T>(
        &self,
        cell: &'a OnceCell<T>,
        compute: impl Future<Output = Result<T, ShareRefusal>>,
    ) -> Result<&'a T, ShareRefusal> {
        match cell.get() {
            Some(value) => Ok(value),
            None => self.run_with_permit(cell.get_or_try_init(|| compute)).await,
        }
    }

    async fn obtain_targets(&self, group_index: u32, months: Vec<Month>) -> Result<&TracingTargets, ShareRefusal> {
        let find_targets = async {
            let targets = self.get_tracer().find_targets(group_index, months).await.map_err(refuse_for_ledger)?;
            targets.ok_or(ShareRefusal::TargetsNotInOrder)
        };
        self.obtain_value(&self.group.targets, find_targets).await
    }

    async fn store_keys(
        &self,
        targets: &TracingTargets,
        month: Month,
        shares: Box<[SignedShareChunk; QUORUM]>,
    ) -> Result<(), ShareRefusal> {
        let chunk = targets.find_chunk(month).ok_or(ShareRefusal::TargetsNotInOrder)?;
        if self.group.result.initialized() || self.group.keys.lock().contains_key(&month) {
            return Ok(());
        }
        let (order, certified, targets) =
            (self.authorized.order.clone(), self.month_shares.certified.clone(), targets.clone());
        let derive_keys = move || {
            chunk.recover_secrets(&order, &certified, &shares).map(|secrets| targets.derive_keys(month, &secrets))
        };
        let keys = self.run_with_permit(async { run_blocking(&self.service.context, derive_keys).await }).await;
        self.group.keys.lock().insert(month, keys.map_err(|_| ShareRefusal::InvalidShares)?);
        Ok(())
    }

    /// Fails if the cached key state lacks a month of the order, so that a trace would omit that month's operations.
    async fn check_months(&self, targets: &TracingTargets) -> Result<(), ShareRefusal> {
        let ShareService { validator, settings, .. } = &**self.service;
        let certified = fetch_month_keys(validator, &settings.committees).await.map_err(refuse_for_ledger)?;
        let months = list_traced_months(&self.authorized.order, &certified.month_keys.schedule);
        targets.has_months(&months).then_some(()).ok_or(ShareRefusal::EpochUnavailable)
    }

    async fn obtain_result(&self, targets: &TracingTargets) -> Result<&Arc<TraceResult>, ShareRefusal> {
        let trace_accounts = async {
            let keys = self.group.keys.lock().clone();
            if !targets.list_months().eq(keys.keys().copied()) {
                return Err(ShareRefusal::TracingKeysMissing);
            }
            self.check_months(targets).await?;
            let (tracer, ShareService { context, settings, .. }) = (self.get_tracer(), &**self.service);
            let trace =
                tracer.trace_accounts(targets.clone(), &keys, &self.hold_starts).await.map_err(refuse_for_ledger)?;
            self.group.keys.lock().clear();
            let (order, signing_key) = (&self.authorized.order, settings.signing_key.clone());
            let is_recipient = order.get_statement_scope().is_some()
                && self.service.find_recipient_key(order, settings.bank, ShareRecipient::CallingBank).is_ok();
            let order_id = order.get_id();
            let attest_trace = move || {
                let (digest, chunks) = (trace.compute_attestation_digest(order_id), trace.list_chunks());
                let (balance_chunks, keys) =
                    if is_recipient { (trace.list_balance_chunks(), keys) } else { Default::default() };
                Arc::new(TraceResult { digest, attestation: signing_key.sign(&digest), chunks, balance_chunks, keys })
            };
            Ok(run_blocking(context, attest_trace).await)
        };
        self.obtain_value(&self.group.result, trace_accounts).await
    }

    async fn attest_balances(
        &self,
        targets: &TracingTargets,
        id: TraceChunkId,
        secrets: Vec<EscrowPoint>,
    ) -> Result<Signature, ShareRefusal> {
        let (result, signing_key) =
            (self.obtain_result(targets).await?.clone(), self.service.settings.signing_key.clone());
        let sign_balances = move || {
            let chunk =
                result.balance_chunks.iter().find(|chunk| chunk.id == id).ok_or(ShareRefusal::TargetsNotInOrder)?;
            let balances = chunk.decrypt_balances(&result.keys, &secrets).map_err(|_| ShareRefusal::InvalidShares)?;
            Ok(signing_key.sign(&chunk.compute_attestation_digest(result.digest, &balances)))
        };
        self.run_with_permit(async { run_blocking(&self.service.context, sign_balances).await }).await
    }

    async fn serve_shares(
        &self,
        targets: &TracingTargets,
        id: TraceChunkId,
        request: &TraceRequest,
    ) -> Result<SealedChunk, ShareRefusal> {
        let (service, order) = (self.service, &self.authorized.order);
        let (chunk, recipient_key) = match id {
            // A court's relay gets these shares, because it must pass the tracing keys to the custodians.
            TraceChunkId::Tracing(month) => (targets.find_chunk(month), service.find_bank_key(order, self.caller)),
            TraceChunkId::Balances(..) | TraceChunkId::Escrows(_) => {
                let chunk = self.obtain_result(targets).await?.chunks.iter().find(|chunk| chunk.id == id).cloned();
                (chunk, service.find_recipient_key(order, self.caller, request.recipient))
            }
        };
        let (chunk, recipient_key) = (chunk.ok_or(ShareRefusal::TargetsNotInOrder)?, recipient_key?);
        let share = match id.get_month() {
            Some(month) => self.month_shares.obtain_share(&service.context, month).await.map_err(refuse_for_ledger)?,
            None => service.get_escrow_share(request.epoch)?,
        };
        if share.get_key_set().epoch != request.epoch {
            return Err(ShareRefusal::EpochUnavailable);
        }
        let key_id = chunk.derive_key_id(order.get_order().content.ledger_id);
        let work = ChunkWork { share, key_id, chunk_index: id.get_index(), targets: chunk.targets };
        Ok(service.compute_sealed_chunk(self.authorized, self.caller, work, recipient_key).await)
    }
}
