//! Follows this bank's ledger, and tells whether it is current.

use std::time::Duration;

use septet_ledger::Checkpoint;

use super::Ledger;
use crate::{ErrorCode, Result};

/// The timeout of a ledger query for which an officer waits.
pub(crate) const INTERACTIVE_QUERY_TIMEOUT: Duration = Duration::from_secs(5);

impl Ledger {
    /// Waits until this bank's ledger has everything that was certified before this call, and returns its checkpoint.
    pub async fn wait_for_current_ledger(&self) -> Result<Checkpoint> {
        let result = septet_process::wait_for_current_ledger(&self.validators, || self.refresh_ledger_status()).await;
        result.map_err(|error| ErrorCode::Unavailable.with_message(format_args!("the console {error}")))?
    }

    /// Updates the approval keys, and returns the newest certified checkpoint of this bank's ledger.
    pub async fn refresh_ledger_status(&self) -> Result<Checkpoint> {
        let status = self.query_status().await?;
        let own_key = status.parameters.approval_keys[self.bank.to_index()];
        if self.get_approval_key(self.bank) != Some(own_key) {
            self.directory.secrets.install_approval_key(&own_key)?;
        }
        *self.approval_keys.lock() = Some(status.parameters.approval_keys);
        crate::time::record_block_time(status.certified_checkpoint.checkpoint.time_ms);
        Ok(status.certified_checkpoint.checkpoint)
    }

    /// Fails quickly unless this bank's ledger is current. Call it before an officer is told that the ledger lacks something.
    pub async fn confirm_current_ledger(&self) -> Result<Checkpoint> {
        tokio::time::timeout(INTERACTIVE_QUERY_TIMEOUT, self.wait_for_current_ledger()).await.map_err(|_| {
            ErrorCode::Unavailable.with_message(format_args!(
                "five banks have not confirmed within {INTERACTIVE_QUERY_TIMEOUT:?} that this bank's ledger is current, so \
                 it may lack recent accounts, payments, keys and freezes"
            ))
        })?
    }
}
