//! The `freeze`, `unfreeze` and `reveal` events.

mod officers;

pub use officers::Officers;

use crate::{
    base_state,
    history::OrderRecord,
    random::derive_rng,
    run::Run,
    workload::{Action, Event},
};
use anyhow::{Result, ensure};
use futures::future::join_all;
use parking_lot::Mutex;
use rand::RngExt;
use septet_console::model::OrderRequest;
use septet_crypto::{BankId, OrderId, QUORUM};
use septet_ledger::{MIN_RECIPIENT_BANKS, OrderKind, PaymentReference};
use std::{collections::BTreeMap, fmt::Display, ops::Range, time::Duration};
use tokio::{
    sync::{Semaphore, SetOnce},
    time::Instant,
};

/// How long an order may take in addition to the workload's duration.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(180);

/// Orders that gather approvals at the same time.
const MAX_CONCURRENT_ORDERS: usize = 32;

/// The orders of a run.
pub struct OrderLog {
    /// The orders that have completed or failed.
    pub records: Mutex<Vec<OrderRecord>>,
    /// By event index, the freezes that the event committed.
    freeze_ids: Vec<SetOnce<Vec<OrderId>>>,
    approval_permits: Semaphore,
}

impl OrderLog {
    pub(crate) fn new(event_count: usize) -> Self {
        Self {
            records: Mutex::default(),
            freeze_ids: (0..event_count).map(|_| SetOnce::new()).collect(),
            approval_permits: Semaphore::new(MAX_CONCURRENT_ORDERS),
        }
    }
}

impl Run {
    /// Runs the order event at `index` of `events` until all its orders have completed.
    pub(crate) async fn execute_order_event(&self, events: &[&Event], index: usize) -> Result<()> {
        match &events[index].action {
            Action::Freeze { first_payer_rank, wallet_count, approving_banks, order_count, .. } => {
                let ranks = *first_payer_rank..first_payer_rank + wallet_count;
                let requests = self.create_freeze_requests(index, ranks, order_count.unwrap_or(1));
                self.orders.freeze_ids[index].set(self.execute_orders(requests, approving_banks).await)?;
            }
            Action::Unfreeze { label: lifted_label, approving_banks } => {
                for (event, freeze_ids) in events[..index].iter().zip(&self.orders.freeze_ids) {
                    if matches!(&event.action, Action::Freeze { label, .. } if label == lifted_label) {
                        let create_request = |id| self.create_request(OrderKind::Unfreeze, index, [id]);
                        self.execute_orders(
                            freeze_ids.wait().await.iter().map(create_request).collect(),
                            approving_banks,
                        )
                        .await;
                    }
                }
            }
            Action::Reveal { payment_count, approving_banks } => {
                self.execute_reveal(index, *payment_count as usize, approving_banks).await?;
            }
            _ => {}
        }
        Ok(())
    }

    fn create_request(
        &self,
        kind: OrderKind,
        event_index: usize,
        targets: impl IntoIterator<Item = impl Display>,
    ) -> OrderRequest {
        let request = OrderRequest::new_sample(kind, &format!("benchmark-{}", event_index + 1), targets);
        // A later run on the same ledger has another document, or the consoles would return this run's order.
        let document = [&request.document[..], format!("Due at {} ms\n", request.deadline_ms).as_bytes()].concat();
        // With a fixed deadline, a repeated proposal has the same order id.
        OrderRequest { document, approval_deadline_ms: Some(request.deadline_ms), ..request }
    }

    fn create_freeze_requests(&self, event_index: usize, ranks: Range<u32>, order_count: u32) -> Vec<OrderRequest> {
        let ranking = self.get_workload().get_payer_ranking();
        let seeded_count = self
            .get_workload()
            .wallets
            .as_ref()
            .map_or(0, |wallets| wallets.compute_size(self.get_workload(), 1).persons.end);
        let get_account = |rank: u32| match rank as usize - 1 {
            index if index < seeded_count => base_state::derive_wallet_account(index),
            _ => base_state::get_account(ranking.get_wallet_index(rank)),
        };
        let get_first_rank =
            |order_index| ranks.start + (order_index * ranks.len() as u64 / u64::from(order_count)) as u32;
        let create_request = |order_index: u64| {
            let ranks = get_first_rank(order_index)..get_first_rank(order_index + 1);
            let accounts = ranks.map(get_account);
            let real_account = (order_index == 0).then_some(self.real_wallets.get_freeze_target());
            self.create_request(OrderKind::Freeze, event_index, accounts.chain(real_account))
        };
        (0..order_count.into()).map(create_request).collect()
    }

    async fn execute_reveal(&self, event_index: usize, payment_count: usize, approving_banks: &[BankId]) -> Result<()> {
        let references = self.sample_references(event_index, payment_count)?;
        let mut recipients = self.get_workload().list_officer_banks();
        recipients.sort_by_key(|bank| !approving_banks.contains(bank));
        let request = OrderRequest {
            recipient_banks: recipients.into_iter().take(MIN_RECIPIENT_BANKS).collect(),
            ..self.create_request(OrderKind::Reveal, event_index, &references)
        };
        let mut record = OrderRecord::new(OrderKind::Reveal, approving_banks, self.get_clock().read_us());
        record.targets = references.iter().map(|reference| reference.sequence).collect();
        let list_corrupting_banks =
            || self.local_banks.as_ref().map(|banks| banks.list_corrupting_banks()).unwrap_or_default();
        let initially_corrupting = list_corrupting_banks();
        if self.execute_order(&request, &mut record).await {
            record.corrupting_banks = &initially_corrupting & &list_corrupting_banks();
        }
        self.orders.records.lock().push(record);
        Ok(())
    }

    /// Draws `count` acknowledged payments. It locks the records for one draw at a time, so that no payer waits.
    fn sample_references(&self, event_index: usize, count: usize) -> Result<Vec<PaymentReference>> {
        let mut rng = derive_rng(self.get_workload().seed, "reveal", event_index as u64);
        let mut indexes = Vec::from_iter(0..self.generator.records.lock().len() as u32);
        let mut references = BTreeMap::new();
        while references.len() < count {
            ensure!(
                !indexes.is_empty(),
                "payment_count is {count}, but only {} payments are acknowledged",
                references.len()
            );
            let index = indexes.swap_remove(rng.random_range(0..indexes.len()));
            let record = &self.generator.records.lock()[index as usize];
            // An operation that pays nothing may be a sweep, which has no escrow.
            let reference = record.get_reference().filter(|_| record.plaintext.amount.0 > 0);
            references.extend(reference.map(|reference| (reference.sequence, reference)));
        }
        Ok(references.into_values().collect())
    }

    /// Returns the ids of the orders that committed.
    async fn execute_orders(&self, requests: Vec<OrderRequest>, approving_banks: &[BankId]) -> Vec<OrderId> {
        let execute = async |request: &OrderRequest| {
            let mut record = OrderRecord::new(request.kind, approving_banks, self.get_clock().read_us());
            let committed_id = self.execute_order(request, &mut record).await.then_some(record.order_id).flatten();
            self.orders.records.lock().push(record);
            committed_id
        };
        join_all(requests.iter().map(execute)).await.into_iter().flatten().collect()
    }

    /// Gathers the approvals of `record`, waits for the result if they are five, and returns whether it arrived.
    pub async fn execute_order(&self, request: &OrderRequest, record: &mut OrderRecord) -> bool {
        let permit = self.orders.approval_permits.acquire().await;
        let deadline = Instant::now() + self.get_workload().get_duration() + COMPLETION_TIMEOUT;
        let mut result = self.officers.approve_order(request, record, deadline).await.map(drop);
        drop(permit);
        if let (Ok(()), Some(&fifth_bank)) = (&result, record.approving_banks.iter().nth(QUORUM - 1)) {
            let observer = request.recipient_banks.first().copied().unwrap_or(fifth_bank);
            result = self.officers.wait_for_completion(observer, record, deadline).await;
        }
        record.last_error = result.err().map(|error| format!("{error:#}"));
        record.completed_us.is_some()
    }

    /// Returns all records in starting order, with what each honest console finally shows.
    pub(crate) async fn take_order_records(&self) -> Vec<OrderRecord> {
        let mut records = std::mem::take(&mut *self.orders.records.lock());
        records.sort_by_key(|record| record.started_us);
        let (deadline, banks) = (Instant::now() + COMPLETION_TIMEOUT, &self.get_workload().list_officer_banks());
        let record_outcomes = async |record: &mut OrderRecord| {
            for bank in banks {
                if let Err(error) = self.officers.record_outcome(*bank, record, deadline).await {
                    record.last_error.get_or_insert(format!("{error:#}"));
                }
            }
        };
        join_all(records.iter_mut().map(record_outcomes)).await;
        records
    }
}
