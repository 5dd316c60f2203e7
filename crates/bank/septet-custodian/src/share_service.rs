//! Answers share requests: only for a committed order with five approvals, only for its targets, and only sealed to
//! one of its recipients.

use super::scheduler::{CallerQueues, Scheduler};
use super::{CurrentShare, CustodianSettings};
use lru::LruCache;
use parking_lot::Mutex;
use septet_crypto::{BANK_COUNT, BankId, KeyEpoch, OrderId, PublicKey};
use septet_escrow::{KeyShare, ResultPublicKey, SealedChunk, ShareChunk, SignedShareChunk};
use septet_evidence::{ApprovedKeys, VerifiedOrder, fetch_order_proof, fetch_resolutions, has_successor_since};
use septet_link::{Environment, run_blocking};
use septet_messages::custodian::{ShareRecipient, ShareRefusal, ShareRequest};
use septet_messages::validator::ValidatorClient;
use std::{num::NonZeroUsize, sync::Arc};
use tokio::sync::OnceCell;

const ORDER_CACHE_CAPACITY: NonZeroUsize = NonZeroUsize::new(256).unwrap();
/// Every recipient of an order asks for the same chunks, and this many (64 MiB) are computed only once.
const CHUNK_CACHE_CAPACITY: NonZeroUsize = NonZeroUsize::new(1024).unwrap();

type ChunkCache = LruCache<(OrderId, KeyEpoch, u32), Arc<OnceCell<SignedShareChunk>>>;

struct AuthorizedOrder {
    order: VerifiedOrder,
    queues: CallerQueues,
}

pub(super) struct ShareService<E> {
    context: E,
    settings: CustodianSettings,
    validator: ValidatorClient,
    share: CurrentShare,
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
        before_signing: impl Fn(&mut ShareChunk) + Send + Sync + 'static,
    ) -> Self {
        Self {
            context,
            settings: settings.clone(),
            validator,
            share,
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
        request: ShareRequest,
    ) -> Result<SealedChunk, ShareRefusal> {
        let (caller, _) =
            self.settings.committees.get_newest().identify_key(&caller_key).ok_or(ShareRefusal::NotRecipient)?;
        let result = self.serve_chunk(caller, request).await;
        let outcome = if result.is_ok() { "served" } else { "refused" };
        metrics::counter!("septet_custodian_share_requests_total", "caller" => caller.to_string(), "outcome" => outcome)
            .increment(1);
        result
    }

    async fn serve_chunk(self: Arc<Self>, caller: BankId, request: ShareRequest) -> Result<SealedChunk, ShareRefusal> {
        let authorized = self.authorize_order(caller, request.order_id).await?;
        let recipient_key = self.find_recipient_key(&authorized.order, caller, request.recipient)?;
        let committed_digest = authorized.order.get_disclosure().chunk_digests.get(request.chunk_index as usize);
        if committed_digest != Some(&request.targets.compute_digest()) {
            return Err(ShareRefusal::TargetsNotInOrder);
        }
        let share = self.share.lock().clone().filter(|share| share.get_key_set().epoch == request.epoch);
        let share = share.ok_or(ShareRefusal::EpochUnavailable)?;

        let cache_key = (request.order_id, request.epoch, request.chunk_index);
        let cell = self.chunks.lock().get_or_insert(cache_key, Arc::default).clone();
        let service = self.clone();
        let compute_chunk =
            async { run_blocking(&self.context, move || service.compute_signed_chunk(&share, &request)).await };
        let signed = self.scheduler.compute_fairly(&authorized.queues, caller, &cell, compute_chunk).await;
        Ok(recipient_key.seal_chunk(signed, &mut self.context.child("rng")))
    }

    fn compute_signed_chunk(&self, share: &KeyShare, request: &ShareRequest) -> SignedShareChunk {
        let ledger_id = self.settings.committees.get_genesis().get_ledger_id();
        let mut chunk = share.compute_chunk(ledger_id, request.order_id, request.chunk_index, &request.targets);
        self.computed_share_counter.increment(chunk.shares.len() as u64);
        (self.before_signing)(&mut chunk);
        chunk.sign(&self.settings.signing_key)
    }

    async fn authorize_order(&self, caller: BankId, order_id: OrderId) -> Result<Arc<AuthorizedOrder>, ShareRefusal> {
        let is_cached = self.orders.lock().contains(&order_id);
        let _lookup_guard = if is_cached { None } else { Some(self.lookup_locks[caller.to_index()].lock().await) };
        if let Some(authorized) = self.orders.lock().get(&order_id) {
            return Ok(authorized.clone());
        }
        self.committee_approval.get_or_try_init(|| self.verify_committee()).await?;
        let proof = fetch_order_proof(&self.validator, order_id).await.map_err(|_| ShareRefusal::LedgerUnavailable)?;
        let order = proof.and_then(|proof| VerifiedOrder::verify(&self.settings.committees, &proof).ok());
        let order = order.filter(|order| order.get_id() == order_id).ok_or(ShareRefusal::OrderNotCommitted)?;
        let create_entry = || {
            tracing::info!(%order_id, sequence = %order.get_entry().sequence, "serving a committed order");
            Arc::new(AuthorizedOrder { order, queues: CallerQueues::new(self.settings.thread_count) })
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
        tracing::warn!("serving no shares, because the approved resolutions do not lead to this process's committee");
        Err(ShareRefusal::LedgerUnavailable)
    }

    fn find_recipient_key(
        &self,
        order: &VerifiedOrder,
        caller: BankId,
        recipient: ShareRecipient,
    ) -> Result<ResultPublicKey, ShareRefusal> {
        let recipients = &order.get_disclosure().recipients;
        let key = match recipient {
            ShareRecipient::Court => recipients.court_key,
            ShareRecipient::CallingBank => recipients
                .banks
                .get(&caller)
                .filter(|_| !has_successor_since(&self.settings.committees, caller, order.get_entry().time_ms))
                .map(|bank| self.settings.committees.get_newest().get_bank(*bank).result_key),
        };
        key.ok_or(ShareRefusal::NotRecipient)
    }
}
