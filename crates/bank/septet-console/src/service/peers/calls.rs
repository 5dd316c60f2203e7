//! Calls the other banks' consoles.

use std::time::Duration;

use septet_crypto::BankId;
use septet_link::{EncodedRequest, TransferProgress};
use septet_messages::console::{ConsoleRequest, ConsoleResponse};

use super::Peers;
use crate::{ErrorCode, Result};

impl Peers {
    /// Calls the console of `bank`, and fails at once if it is not connected.
    pub async fn call_peer(&self, bank: BankId, request: ConsoleRequest, timeout: Duration) -> Result<ConsoleResponse> {
        self.call_peer_with_progress(bank, request, timeout, TransferProgress::default()).await
    }

    pub async fn call_peer_with_progress(
        &self,
        bank: BankId,
        request: ConsoleRequest,
        timeout: Duration,
        progress: TransferProgress,
    ) -> Result<ConsoleResponse> {
        let call = async {
            self.clients[&bank].call_encoded(EncodedRequest::new(&request)?.report_to(progress), timeout).await
        };
        call.await
            .map_err(|error| ErrorCode::Unavailable.with_message(format_args!("the console of bank {bank}: {error}")))
    }
}
