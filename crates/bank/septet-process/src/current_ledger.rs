//! Proves that a bank's ledger is current, without any clock.
//!
//! Five banks sign each checkpoint, so any five banks include an honest signer. If none of five is ahead of the
//! bank's ledger, that ledger has every checkpoint that was certified before they were asked.

use std::time::Duration;

use futures::{StreamExt as _, stream::FuturesUnordered};
use septet_crypto::{BANK_COUNT, QUORUM};
use septet_ledger::{Checkpoint, Height};
use septet_messages::validator::ValidatorClient;
use tokio::time::{sleep, timeout};

const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(30);
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
const STATUS_RETRY_DELAY: Duration = Duration::from_millis(200);
const CHECKPOINT_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The cause of a timeout of [`wait_for_current_ledger`].
#[derive(Debug, thiserror::Error)]
#[error("cannot tell whether this bank's ledger is current, because {0}")]
pub struct UnconfirmedLedger(String);

/// Returns the height of `validator` once it is ready. Before that, it may have lost blocks that it has signed.
async fn query_height(validator: &ValidatorClient) -> Height {
    loop {
        match validator.get_status(STATUS_TIMEOUT).await {
            Ok(status) if status.is_ready => return status.finalized_height.max(status.certified_height),
            _ => sleep(STATUS_RETRY_DELAY).await,
        }
    }
}

/// Polls `fetch_checkpoint`, which reads the own bank's ledger, until that has everything that was certified before
/// this call. Returns its last result.
pub async fn wait_for_current_ledger<E, F: Future<Output = Result<Checkpoint, E>>>(
    validators: &[ValidatorClient; BANK_COUNT],
    fetch_checkpoint: impl Fn() -> F,
) -> Result<Result<Checkpoint, E>, UnconfirmedLedger> {
    let mut queries: FuturesUnordered<_> = validators.iter().map(query_height).collect();
    let mut heights = Vec::new();
    let catch_up = async {
        loop {
            tokio::select! {
                Some(height) = queries.next() => heights.push(height),
                () = sleep(CHECKPOINT_POLL_INTERVAL), if heights.len() >= QUORUM => {}
            }
            if heights.len() >= QUORUM {
                let checkpoint = fetch_checkpoint().await?;
                if heights.iter().filter(|&&height| height <= checkpoint.height).count() >= QUORUM {
                    return Ok(checkpoint);
                }
            }
        }
    };
    timeout(CATCH_UP_TIMEOUT, catch_up).await.map_err(|_| {
        UnconfirmedLedger(match heights.len() {
            count @ ..QUORUM => format!("only {count} banks' validators are reachable and ready"),
            _ => "it has not caught up with the other banks".to_owned(),
        })
    })
}
