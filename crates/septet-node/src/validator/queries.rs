//! Answers queries from certified state, with limits such that no class of caller can delay another.

use septet_crypto::{BANK_COUNT, BankId};
use septet_ledger::view::{GetEntries, Query, QueryError, QueryResult, TypedQuery as _};
use septet_link::{Environment, run_blocking};
use septet_store::Reader;
use tokio::sync::Semaphore;

use super::{Services, transfer::fetch_dealings};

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
        }
    }

    pub fn get_durable_time_ms(&self) -> u64 {
        self.reader.get_durable_time_ms()
    }

    pub async fn answer_own_bank(&self, query: Query) -> Answer {
        let is_admission = matches!(query, Query::CheckPayments(_));
        let permits = if is_admission { &self.admission_permits } else { &self.own_bank_permits };
        let entries_query = if let Query::GetEntries(query) = &query { Some(query.clone()) } else { None };
        let answer = self.read_store(permits, |reader| reader.answer(query)).await;
        if let (Err(QueryError::HistoryUnavailable), Some(query)) = (&answer, entries_query)
            && let Some(entries) = fetch_dealings(&self.context, &self.services, self.reader.clone(), query).await
        {
            return Ok(GetEntries::wrap_output(entries));
        }
        answer
    }

    pub async fn answer_peer(&self, bank: BankId, query: Query) -> Answer {
        self.read_store(&self.peer_permits[bank.to_index()], |reader| reader.answer(query)).await
    }

    pub async fn answer_wallets(&self, queries: Vec<Query>) -> Vec<Answer> {
        let is_scan = queries.iter().any(|query| matches!(query, Query::GetBucketKeys(_)));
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
