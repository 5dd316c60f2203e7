//! Delivers the queued events until the receiver acknowledges them. No other task waits for this one.

mod endpoint;
#[cfg(test)]
mod tests;

use std::{
    collections::HashSet,
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use septet_wallet::WalletError;
use tokio::{
    sync::Notify,
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};

pub use self::endpoint::{Endpoint, WEBHOOK_SECRET_FILE_NAME};
use crate::{
    database::Database,
    error::Result,
    records::events::{PendingEvent, acknowledge_event, list_pending_events, postpone_event},
};

/// It bounds the memory too, since all other events are only in the database.
const MAX_CONCURRENT_ATTEMPTS: usize = 32;
/// A failed attempt also counts as running for this long, which limits the load on a failing receiver and on the disk.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_mins(10);

/// What the delivery task shares with the others.
#[derive(Default)]
pub struct WebhookState {
    /// Tells the task that an event may have been queued.
    pub signal: Notify,
    /// The failure of the last attempt.
    pub error: Mutex<Option<String>>,
    holds_failures: AtomicBool,
}

impl WebhookState {
    /// Keeps the failures of transfers from being sent. An old copy can have one that a payment has superseded.
    pub fn hold_failures(&self) {
        self.holds_failures.store(true, Ordering::Release);
    }

    pub fn release_failures(&self) {
        self.holds_failures.store(false, Ordering::Release);
        self.signal.notify_one();
    }
}

struct Sender {
    database: Database,
    endpoint: Endpoint,
    state: Arc<WebhookState>,
    /// The origin of the due times, which a step of the time of day therefore does not affect.
    start: Instant,
}

/// Returns the delay after an attempt that `failure_count` failures preceded. It has up to 25% of jitter.
fn compute_retry_delay(failure_count: u32, min_delay: Duration) -> Duration {
    let delay = MIN_RETRY_DELAY.saturating_mul(2u32.saturating_pow(failure_count));
    delay.max(min_delay).min(MAX_RETRY_DELAY).mul_f64(rand::random_range(1.0..1.25))
}

impl Sender {
    /// Returns the event's ordering key when the result of one attempt is stored.
    async fn attempt_delivery(self: Arc<Self>, event: PendingEvent) -> Result<String> {
        let (result, id) = (self.endpoint.send_message(&event.id, event.body).await, event.id.clone());
        *self.state.error.lock() = result.as_ref().err().map(|error| error.message.clone());
        match result {
            Ok(()) => self.database.run_operation(move |connection| acknowledge_event(connection, &id)).await?,
            Err(error) => {
                tracing::warn!(id, error = error.message, "cannot deliver a webhook");
                let due_time = self.start.elapsed() + compute_retry_delay(event.failure_count, error.min_delay);
                let due_time_ms = due_time.as_millis() as u64;
                self.database.run_operation(move |connection| postpone_event(connection, &id, due_time_ms)).await?;
                sleep(MIN_RETRY_DELAY).await;
            }
        }
        Ok(event.ordering_key)
    }
}

/// Runs until the database fails. `enable_events` must precede it.
pub async fn deliver_events(
    database: Database,
    endpoint: Endpoint,
    state: Arc<WebhookState>,
) -> Result<Infallible, WalletError> {
    let sender = Arc::new(Sender { database, endpoint, state, start: Instant::now() });
    let (mut tasks, mut running_keys) = (JoinSet::new(), HashSet::new());
    loop {
        let omits_failures = sender.state.holds_failures.load(Ordering::Acquire);
        let list_events =
            move |connection: &_| list_pending_events(connection, MAX_CONCURRENT_ATTEMPTS, omits_failures);
        let mut next_due_time = None;
        for event in sender.database.run_operation(list_events).await? {
            let due_time = sender.start + Duration::from_millis(event.due_time_ms);
            if due_time > Instant::now() {
                next_due_time = Some(due_time);
                break;
            }
            if tasks.len() < MAX_CONCURRENT_ATTEMPTS && running_keys.insert(event.ordering_key.clone()) {
                tasks.spawn(sender.clone().attempt_delivery(event));
            }
        }
        let has_capacity = tasks.len() < MAX_CONCURRENT_ATTEMPTS;
        let mut result = tokio::select! {
            () = sender.state.signal.notified(), if has_capacity => None,
            () = sleep_until(next_due_time.unwrap_or(sender.start)), if has_capacity && next_due_time.is_some() => None,
            result = tasks.join_next(), if !tasks.is_empty() => result,
        };
        while let Some(result) = result.take().or_else(|| tasks.try_join_next()) {
            running_keys.remove(&result.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))?);
        }
    }
}
