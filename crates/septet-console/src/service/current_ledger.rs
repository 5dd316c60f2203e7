//! Proves that this bank's ledger is current, without any clock.
//!
//! Five banks sign each checkpoint, so any five banks include an honest signer. If none of five is ahead of this
//! bank's ledger, that ledger has every checkpoint that was certified before they were asked.

use std::time::Duration;

use futures::{StreamExt as _, stream::FuturesUnordered};
use septet_crypto::QUORUM;
use septet_ledger::{Checkpoint, Height};
use septet_messages::validator::ValidatorClient;
use tokio::time::{sleep, timeout};

use super::Console;
use crate::{ErrorCode, Result};

const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(30);
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
const STATUS_RETRY_DELAY: Duration = Duration::from_millis(200);
const CHECKPOINT_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Returns the height of `validator` once it is ready. Before that, it may have lost blocks that it has signed.
async fn query_height(validator: &ValidatorClient) -> Height {
    loop {
        match validator.get_status(STATUS_TIMEOUT).await {
            Ok(status) if status.is_ready => return status.finalized_height.max(status.certified_height),
            _ => sleep(STATUS_RETRY_DELAY).await,
        }
    }
}

impl Console {
    /// Waits until this bank's ledger has everything that was certified before this call, and returns its checkpoint.
    pub(super) async fn wait_for_current_ledger(&self) -> Result<Checkpoint> {
        let mut queries: FuturesUnordered<_> = self.validators.iter().map(query_height).collect();
        let mut heights = Vec::new();
        let catch_up = async {
            loop {
                tokio::select! {
                    Some(height) = queries.next() => heights.push(height),
                    () = sleep(CHECKPOINT_POLL_INTERVAL), if heights.len() >= QUORUM => {}
                }
                if heights.len() >= QUORUM {
                    let checkpoint = self.refresh_ledger_status().await?;
                    if heights.iter().filter(|&&height| height <= checkpoint.height).count() >= QUORUM {
                        return Ok(checkpoint);
                    }
                }
            }
        };
        timeout(CATCH_UP_TIMEOUT, catch_up).await.unwrap_or_else(|_| {
            let cause = match heights.len() {
                count @ ..QUORUM => format!("only {count} banks' validators are reachable and ready"),
                _ => "it has not caught up with the other banks".to_owned(),
            };
            let message = format!("the console cannot tell whether this bank's ledger is current, because {cause}");
            Err(ErrorCode::Unavailable.with_message(message))
        })
    }

    /// Updates the approval keys, and returns the newest certified checkpoint of this bank's ledger.
    pub(super) async fn refresh_ledger_status(&self) -> Result<Checkpoint> {
        let status = self.query_status().await?;
        let own_key = status.parameters.approval_keys[self.bank.to_index()];
        if self.get_approval_key(self.bank) != Some(own_key) {
            self.directory.secrets.install_approval_key(&own_key)?;
        }
        *self.approval_keys.lock() = Some(status.parameters.approval_keys);
        crate::time::record_block_time(status.certified_checkpoint.checkpoint.time_ms);
        Ok(status.certified_checkpoint.checkpoint)
    }
}
