//! Connects to the other banks at the first sign of a fault, so that replacing a bank costs no handshake.

use super::{AGREEMENT_COUNT, Banks};
use futures::{StreamExt as _, TryStreamExt as _, future::join_all, stream::FuturesUnordered};
use septet_api::ApiClient;
use std::{sync::atomic::Ordering, time::Duration};
use tokio::{
    sync::Notify,
    time::{Instant, timeout},
};

/// After the first handshake, the other two may take this long, and a quarter of its time.
const HANDSHAKE_STRAGGLER_DELAY: Duration = Duration::from_millis(20);

/// Returns whether one of `clients` fails to connect, or is much slower than the fastest.
async fn detect_slow_handshake(clients: &[ApiClient]) -> bool {
    let start = Instant::now();
    let mut handshakes: FuturesUnordered<_> = clients.iter().map(ApiClient::open_connection).collect();
    let Some(Ok(())) = handshakes.next().await else { return true };
    let delay = HANDSHAKE_STRAGGLER_DELAY + start.elapsed() / 4;
    !matches!(timeout(delay, handshakes.try_collect::<()>()).await, Ok(Ok(())))
}

impl Banks {
    /// Runs `read`. If one of the session's first handshakes is slow, or `failure` is notified, it meanwhile connects
    /// to the banks after the three preferred ones, and sends them nothing.
    pub(super) async fn run_with_spare_connections<T>(&self, failure: &Notify, read: impl Future<Output = T>) -> T {
        let banks = self.preference.lock().clone();
        let clients =
            Vec::from_iter(banks.iter().filter_map(|bank| self.workers[bank.to_index()].lock().front().cloned()));
        let (preferred, spares) = clients.split_at(AGREEMENT_COUNT.min(clients.len()));
        let open_spares = async {
            if self.has_connected.swap(true, Ordering::Relaxed) || !detect_slow_handshake(preferred).await {
                failure.notified().await;
            }
            join_all(spares.iter().map(ApiClient::open_connection)).await;
            std::future::pending().await
        };
        tokio::select! {
            biased;
            result = read => result,
            result = open_spares => result,
        }
    }
}
