//! Connects to two more banks at the first sign of a fault, so that replacing a bank costs no handshake.

use super::{AGREEMENT_COUNT, Banks, schedule::compute_straggler_delay};
use futures::{StreamExt as _, TryStreamExt as _, future::join_all, stream::FuturesUnordered};
use septet_api::ApiClient;
use septet_crypto::MAX_FAULTY_BANKS;
use std::sync::atomic::Ordering;
use tokio::{
    sync::Notify,
    time::{Instant, timeout},
};

/// Returns whether one of `clients` fails to connect, or is much slower than the fastest.
async fn detect_slow_handshake(clients: &[ApiClient]) -> bool {
    let start = Instant::now();
    let mut handshakes: FuturesUnordered<_> = clients.iter().map(ApiClient::open_connection).collect();
    let Some(Ok(())) = handshakes.next().await else { return true };
    let delay = compute_straggler_delay(start.elapsed());
    !matches!(timeout(delay, handshakes.try_collect::<()>()).await, Ok(Ok(())))
}

impl Banks {
    /// Runs `read`. If one of the session's first handshakes is slow, or `failure` is notified, it meanwhile connects
    /// to the two banks after the three preferred ones, and sends them nothing. Three of those five are honest.
    pub(super) async fn run_with_spare_connections<T>(&self, failure: &Notify, read: impl Future<Output = T>) -> T {
        let banks = self.preference.lock().clone();
        let clients =
            Vec::from_iter(banks.iter().filter_map(|bank| self.workers[bank.to_index()].lock().front().cloned()));
        let (preferred, spares) = clients.split_at(AGREEMENT_COUNT.min(clients.len()));
        let open_spares = async {
            if self.has_connected.swap(true, Ordering::Relaxed) || !detect_slow_handshake(preferred).await {
                failure.notified().await;
            }
            join_all(spares.iter().take(MAX_FAULTY_BANKS).map(ApiClient::open_connection)).await;
            std::future::pending().await
        };
        tokio::select! {
            biased;
            result = read => result,
            result = open_spares => result,
        }
    }
}
