//! Logs what a worker waits for while it makes no progress.

use std::{convert::Infallible, time::Duration};

use septet_crypto::BankId;
use septet_link::{Environment, StallTimer, list_threads_in_disk_wait};

use super::Worker;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);

impl<E: Environment> Worker<E> {
    pub(super) async fn log_stalls(&self) -> Infallible {
        let (mut ledger_timer, mut payment_timer) = (StallTimer::default(), StallTimer::default());
        loop {
            self.context.sleep(CHECK_INTERVAL).await;
            let height = self.ledger.get_last_view().map(|view| view.get_checkpoint().height);
            if let Some(duration) = ledger_timer.record_value(Some(height), CHECK_INTERVAL) {
                let awaited = match self.ledger.get_current_view() {
                    Some(_) => "its validator's next checkpoint",
                    None => "its validator, which is unreachable or has not caught up",
                };
                self.log_stall(awaited, duration);
            }
            let oldest_group = self.submissions.find_oldest_group();
            if let Some(duration) = payment_timer.record_value(oldest_group, CHECK_INTERVAL) {
                let awaited = match oldest_group {
                    Some((_, true)) => "the execution of its oldest batch",
                    _ if self.lacks_bandwidth() => "the links to other banks, which are too slow for its batches",
                    _ => "the verification of its oldest payments, and five acknowledgements",
                };
                self.log_stall(awaited, duration);
            }
        }
    }

    fn log_stall(&self, awaited: &str, duration: Duration) {
        let healthy_banks = self.list_healthy_banks();
        let unhealthy_banks = BankId::ALL.into_iter().filter(|bank| !healthy_banks.contains(*bank));
        tracing::warn!(
            ?duration,
            unhealthy_banks = ?Vec::from_iter(unhealthy_banks.map(BankId::get)),
            group_count = self.submissions.count_groups(),
            pending_write_ms = self.log.get_pending_write_ms(),
            threads_in_disk_wait = ?list_threads_in_disk_wait(),
            "no progress: the worker waits for {awaited}"
        );
    }
}
