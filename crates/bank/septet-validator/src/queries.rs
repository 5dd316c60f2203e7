//! Answers queries from certified state, with limits such that no class of caller can delay another.
//!
//! A query that needs archived history runs again under other permits and at a low priority, so that it delays neither
//! another query nor a payment.

use std::{pin::pin, sync::Arc, time::Duration};

use futures::future::{Either, select};
use septet_crypto::{BANK_COUNT, BankId};
use septet_ledger::view::{Query, QueryError, QueryResult};
use septet_link::{Environment, run_blocking, run_with_timeout};
use septet_messages::validator::ORDERS_POLL_TIMEOUT;
use septet_store::Reader;
use tokio::sync::Semaphore;

use super::{Services, background::run_in_background, transfer::answer_from_peers};

/// A query that has waited this long behind others for the archive fails, so that requests do not accumulate.
const ARCHIVE_QUEUE_TIMEOUT: Duration = Duration::from_secs(5);
/// The peers are asked too once the archive has taken this long, so that they answer within any caller's timeout.
const PEER_HEDGE_DELAY: Duration = Duration::from_secs(2);

type Answer = Result<QueryResult, QueryError>;

pub(super) struct QueryService<E> {
    context: E,
    services: Services<E>,
    reader: Reader,
    admission_permits: Semaphore,
    wallet_permits: Semaphore,
    /// Scans of keys take milliseconds, and must not delay the reads that precede a payment.
    scan_permits: Semaphore,
    own_bank_permits: Semaphore,
    peer_permits: [Semaphore; BANK_COUNT],
    /// A peer's catch-up is served at a low priority, which must not delay its other queries.
    catch_up_permits: [Semaphore; BANK_COUNT],
    wallet_archive_permits: Arc<Semaphore>,
    own_bank_archive_permits: Arc<Semaphore>,
    peer_archive_permits: [Arc<Semaphore>; BANK_COUNT],
}

impl<E: Environment> QueryService<E> {
    pub fn new(context: E, services: Services<E>, reader: Reader) -> Self {
        Self {
            context,
            services,
            reader,
            admission_permits: Semaphore::new(8),
            wallet_permits: Semaphore::new(2),
            scan_permits: Semaphore::new(2),
            own_bank_permits: Semaphore::new(2),
            peer_permits: [const { Semaphore::const_new(1) }; BANK_COUNT],
            catch_up_permits: [const { Semaphore::const_new(1) }; BANK_COUNT],
            wallet_archive_permits: Semaphore::new(16).into(),
            own_bank_archive_permits: Semaphore::new(4).into(),
            peer_archive_permits: std::array::from_fn(|_| Semaphore::new(1).into()),
        }
    }

    pub fn get_durable_time_ms(&self) -> u64 {
        self.reader.get_durable_time_ms()
    }

    pub async fn wait_for_orders(&self, known_count: u64) {
        let wait = self.services.progress.wait_until(|_| (self.reader.count_orders() > known_count).then_some(()));
        run_with_timeout(&self.context, ORDERS_POLL_TIMEOUT, wait).await;
    }

    /// If `may_ask_peers` is true, the peers supply the entries that this bank cannot read, or reads slowly.
    pub async fn answer_own_bank(&self, query: Query, may_ask_peers: bool) -> Answer {
        if matches!(query, Query::CheckPayments(_)) {
            return self.read_store(&self.admission_permits, |reader| reader.answer(query)).await;
        }
        let copy = (self.reader.has_gap() || self.reader.has_archived_history()).then(|| query.clone());
        let query = match (self.read_store(&self.own_bank_permits, |reader| reader.answer(query)).await, copy) {
            (Err(QueryError::HistoryUnavailable), Some(query)) => query,
            (answer, _) => return answer,
        };
        let answer = self.answer_remotely(&query, may_ask_peers).await;
        if !matches!(answer, Err(QueryError::HistoryUnavailable)) {
            return answer;
        }
        let reader = self.reader.clone();
        Err(run_blocking(&self.context, move || reader.diagnose_unavailable_history(&query)).await)
    }

    /// Returns the first answer of the archive or the peers.
    async fn answer_remotely(&self, query: &Query, may_ask_peers: bool) -> Answer {
        let permits = if query.is_public() { &self.wallet_archive_permits } else { &self.own_bank_archive_permits };
        let mut archive_answer = pin!(self.answer_from_archive(permits, query.clone()));
        if !may_ask_peers {
            return archive_answer.await;
        }
        let peer_answer = pin!(async {
            let result = answer_from_peers(&self.context, &self.services, self.reader.clone(), query.clone()).await;
            result.ok_or(QueryError::HistoryUnavailable)
        });
        let delay = if self.reader.is_archive_unreachable() { Duration::ZERO } else { PEER_HEDGE_DELAY };
        match run_with_timeout(&self.context, delay, &mut archive_answer).await {
            Some(Err(QueryError::HistoryUnavailable)) => peer_answer.await,
            Some(answer) => answer,
            None => match select(archive_answer, peer_answer).await {
                Either::Left((Err(QueryError::HistoryUnavailable), peer_answer)) => peer_answer.await,
                Either::Right((Err(_), archive_answer)) => archive_answer.await,
                Either::Left((answer, _)) | Either::Right((answer, _)) => answer,
            },
        }
    }

    pub async fn answer_peer(&self, bank: BankId, query: Query) -> Answer {
        let index = bank.to_index();
        let copy = query.clone();
        let answer = if matches!(query, Query::GetBlocks(_) | Query::GetSnapshotPart(_)) {
            let _permit = self.catch_up_permits[index].acquire().await;
            let reader = self.reader.clone();
            run_in_background(&self.context, move || reader.answer(copy)).await
        } else {
            self.read_store(&self.peer_permits[index], |reader| reader.answer(copy)).await
        };
        match answer {
            Err(QueryError::HistoryUnavailable) => {
                self.answer_from_archive(&self.peer_archive_permits[index], query).await
            }
            answer => answer,
        }
    }

    async fn answer_from_archive(&self, permits: &Arc<Semaphore>, query: Query) -> Answer {
        if !self.reader.has_archived_history() {
            return Err(QueryError::HistoryUnavailable);
        }
        let permit = run_with_timeout(&self.context, ARCHIVE_QUEUE_TIMEOUT, permits.clone().acquire_owned()).await;
        let (permit, reader) = (permit.ok_or(QueryError::HistoryUnavailable)?, self.reader.clone());
        // The thread continues after this future is dropped, so it holds the permit.
        let answer_query = move || {
            let _permit = permit;
            reader.answer_from_archive(query)
        };
        run_in_background(&self.context, answer_query).await
    }

    /// The answers share one response, so none may wait for the archive. The worker repeats such a query by itself.
    pub async fn answer_wallets(&self, queries: Vec<Query>) -> Vec<Answer> {
        let is_scan = queries.iter().any(|query| matches!(query, Query::GetBucketKeys(_) | Query::GetPaymentKeys(_)));
        let answer_queries = |reader: Reader| queries.into_iter().map(|query| reader.answer(query)).collect();
        self.read_store(if is_scan { &self.scan_permits } else { &self.wallet_permits }, answer_queries).await
    }

    async fn read_store<T: Send + 'static>(
        &self,
        permits: &Semaphore,
        read: impl FnOnce(Reader) -> T + Send + 'static,
    ) -> T {
        let _permit = permits.acquire().await;
        let reader = self.reader.clone();
        run_blocking(&self.context, move || read(reader)).await
    }
}
