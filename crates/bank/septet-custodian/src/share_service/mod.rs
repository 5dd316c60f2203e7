//! Answers share requests: only for a committed order with five approvals, only for its targets, and only sealed to
//! one of its recipients.

mod tracing;

use self::tracing::GroupCache;
use super::scheduler::{CallerQueues, Scheduler};
use super::{CurrentMonthShares, CurrentShare, CustodianSettings};
use lru::LruCache;
use parking_lot::Mutex;
use septet_crypto::{BANK_COUNT, BankId, Digest, KeyEpoch, LedgerId, OrderId, PublicKey};
use septet_escrow::{ChunkTargets, KeyShare, ResultPublicKey, SealedChunk, ShareChunk, SignedShareChunk};
use septet_evidence::{ApprovedKeys, VerifiedOrder, fetch_order_proof, fetch_resolutions, has_successor_since};
use septet_link::{Environment, run_blocking};
use septet_messages::custodian::{CustodianRequest, CustodianResponse, ShareRecipient, ShareRefusal, ShareRequest};
use septet_messages::validator::ValidatorClient;
use std::{num::NonZeroUsize, sync::Arc};
use tokio::sync::OnceCell;

const ORDER_CACHE_CAPACITY: NonZeroUsize = NonZeroUsize::new(256).unwrap();
/// Every recipient of an order asks for the same chunks, and this many (64 MiB) are computed only once.
const CHUNK_CACHE_CAPACITY: NonZeroUsize = NonZeroUsize::new(1024).unwrap();

type ChunkCache = LruCache<(OrderId, KeyEpoch, u32, Digest), Arc<OnceCell<SignedShareChunk>>>;

struct AuthorizedOrder {
    order: Arc<VerifiedOrder>,
    queues: CallerQueues,
}

/// Targets that an order covers, with the share of their key.
struct ChunkWork {
    share: Arc<KeyShare>,
    /// The value by which the chunk's header names that key.
    key_id: LedgerId,
    chunk_index: u32,
    targets: ChunkTargets,
}

pub(super) struct ShareService<E> {
    context: E,
    settings: CustodianSettings,
    validator: ValidatorClient,
    share: CurrentShare,
    month_shares: CurrentMonthShares,
    groups: GroupCache,
    before_signing: Box<dyn Fn(&mut ShareChunk) + Send + Sync>,
    scheduler: Scheduler,
    /// Limits each calling bank to one order lookup at a time, so that it cannot flood the validator.
    lookup_locks: [tokio::sync::Mutex<()>; BANK_COUNT],
    /// Set once this process has verified the approvals of its committee.
    committee_approval: OnceCell<()>,
    orders: Mutex<LruCache<OrderId, Arc<AuthorizedOrder>>>,
    chunks: Mutex<ChunkCache>,
    /// Registered at the start, because a rate omits the increment that creates its series.
    computed_share_counter: metrics::Counter,
}

impl<E: Environment> ShareService<E> {
    pub fn new(
        context: E,
        settings: &CustodianSettings,
        validator: ValidatorClient,
        share: CurrentShare,
        month_shares: CurrentMonthShares,
        before_signing: impl Fn(&mut ShareChunk) + Send + Sync + 'static,
    ) -> Self {
        Self {
            context,
            settings: settings.clone(),
            validator,
            share,
            month_shares,
            groups: GroupCache::new(),
            before_signing: Box::new(before_signing),
            scheduler: Scheduler::new(settings.thread_count),
            lookup_locks: Default::default(),
            committee_approval: OnceCell::new(),
            orders: Mutex::new(LruCache::new(ORDER_CACHE_CAPACITY)),
            chunks: Mutex::new(LruCache::new(CHUNK_CACHE_CAPACITY)),
            computed_share_counter: metrics::counter!("septet_custodian_shares_computed_total"),
        }
    }

    /// Answers the console that authenticated with `caller_key`.
    pub async fn handle_request(
        self: Arc<Self>,
        caller_key: PublicKey,
        request: CustodianRequest,
    ) -> CustodianResponse {
        let Some((caller, _)) = self.settings.committees.get_newest().identify_key(&caller_key) else {
            return CustodianResponse::Refusal(ShareRefusal::NotRecipient);
        };
        let result = match request {
            CustodianRequest::Shares(request) => self.serve_chunk(caller, request).await.map(CustodianResponse::Chunk),
            CustodianRequest::Trace(request) => self.serve_trace_step(caller, request).await,
        };
        let outcome = if result.is_ok() { "served" } else { "refused" };
        metrics::counter!("septet_custodian_share_requests_total", "caller" => caller.to_string(), "outcome" => outcome)
            .increment(1);
        result.unwrap_or_else(CustodianResponse::Refusal)
    }

    async fn serve_chunk(self: Arc<Self>, caller: BankId, request: ShareRequest) -> Result<SealedChunk, ShareRefusal> {
        let authorized = self.authorize_order(caller, request.order_id).await?;
        let content = &authorized.order.get_order().content;
        let disclosure = content.get_disclosure().ok_or(ShareRefusal::OrderNotCommitted)?;
        let recipient_key = self.find_recipient_key(&authorized.order, caller, request.recipient)?;
        let ShareRequest { epoch, chunk_index, targets, .. } = request;
        if disclosure.chunk_digests.get(chunk_index as usize) != Some(&targets.compute_digest()) {
            return Err(ShareRefusal::TargetsNotInOrder);
        }
        let work = ChunkWork { share: self.get_escrow_share(epoch)?, key_id: content.ledger_id, chunk_index, targets };
        Ok(self.compute_sealed_chunk(&authorized, caller, work, recipient_key).await)
    }

    fn get_escrow_share(&self, epoch: KeyEpoch) -> Result<Arc<KeyShare>, ShareRefusal> {
        let share = self.share.lock().clone().filter(|share| share.get_key_set().epoch == epoch);
        share.ok_or(ShareRefusal::EpochUnavailable)
    }

    async fn compute_sealed_chunk(
        self: &Arc<Self>,
        authorized: &AuthorizedOrder,
        caller: BankId,
        ChunkWork { share, key_id, chunk_index, targets }: ChunkWork,
        recipient_key: ResultPublicKey,
    ) -> SealedChunk {
        let order_id = authorized.order.get_id();
        let cache_key = (order_id, share.get_key_set().epoch, chunk_index, targets.compute_digest());
        let (cell, service) = (self.chunks.lock().get_or_insert(cache_key, Arc::default).clone(), self.clone());
        let compute_signed_chunk = move || {
            let mut chunk = share.compute_chunk(key_id, order_id, chunk_index, &targets);
            service.computed_share_counter.increment(chunk.shares.len() as u64);
            (service.before_signing)(&mut chunk);
            chunk.sign(&service.settings.signing_key)
        };
        let compute_chunk = async { run_blocking(&self.context, compute_signed_chunk).await };
        let signed = self.scheduler.compute_fairly(&authorized.queues, caller, &cell, compute_chunk).await;
        recipient_key.seal_chunk(signed, &mut self.context.child("rng"))
    }

    async fn authorize_order(&self, caller: BankId, order_id: OrderId) -> Result<Arc<AuthorizedOrder>, ShareRefusal> {
        let is_cached = self.orders.lock().contains(&order_id);
        let _lookup_guard = if is_cached { None } else { Some(self.lookup_locks[caller.to_index()].lock().await) };
        if let Some(authorized) = self.orders.lock().get(&order_id) {
            return Ok(authorized.clone());
        }
        self.committee_approval.get_or_try_init(|| self.verify_committee()).await?;
        let proof = fetch_order_proof(&self.validator, order_id).await.map_err(|_| ShareRefusal::LedgerUnavailable)?;
        let order = proof.and_then(|proof| VerifiedOrder::verify_any_kind(&self.settings.committees, &proof).ok());
        let order = order.filter(|order| order.get_id() == order_id).ok_or(ShareRefusal::OrderNotCommitted)?;
        let create_entry = || {
            ::tracing::info!(%order_id, sequence = %order.get_entry().sequence, "serving a committed order");
            Arc::new(AuthorizedOrder { order: Arc::new(order), queues: CallerQueues::new(self.settings.thread_count) })
        };
        Ok(self.orders.lock().get_or_insert(order_id, create_entry).clone())
    }

    /// Five consensus keys can certify any committee, but its result keys get shares only if five banks approved it.
    async fn verify_committee(&self) -> Result<(), ShareRefusal> {
        let committees = &self.settings.committees;
        if committees.get_changes().is_empty() {
            return Ok(());
        }
        let resolutions = fetch_resolutions(&self.validator).await.map_err(|_| ShareRefusal::LedgerUnavailable)?;
        let approved = ApprovedKeys::derive(committees.get_genesis(), &resolutions);
        if approved.is_ok_and(|approved| approved.committee == *committees.get_newest()) {
            return Ok(());
        }
        ::tracing::warn!("serving no shares, because the approved resolutions do not lead to this process's committee");
        Err(ShareRefusal::LedgerUnavailable)
    }

    fn find_recipient_key(
        &self,
        order: &VerifiedOrder,
        caller: BankId,
        recipient: ShareRecipient,
    ) -> Result<ResultPublicKey, ShareRefusal> {
        // Only a balance inquiry names no recipients, because every approver of a seizure needs its result.
        let recipients = order.get_order().content.get_recipients();
        match recipient {
            ShareRecipient::Court => {
                recipients.and_then(|recipients| recipients.court_key).ok_or(ShareRefusal::NotRecipient)
            }
            ShareRecipient::CallingBank if recipients.is_none_or(|recipients| recipients.banks.contains(&caller)) => {
                self.find_bank_key(order, caller)
            }
            ShareRecipient::CallingBank => Err(ShareRefusal::NotRecipient),
        }
    }

    /// Returns the result key of `bank`, unless a successor has taken the bank over since `order`.
    fn find_bank_key(&self, order: &VerifiedOrder, bank: BankId) -> Result<ResultPublicKey, ShareRefusal> {
        let committees = &self.settings.committees;
        let is_same_operator = !has_successor_since(committees, bank, order.get_entry().time_ms);
        is_same_operator.then(|| committees.get_newest().get_bank(bank).result_key).ok_or(ShareRefusal::NotRecipient)
    }
}
