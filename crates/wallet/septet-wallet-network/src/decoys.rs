//! Makes a withdrawal look like a payment to a relay.
//!
//! Withdrawals are public and few. A relay that saw a submission without a notice and a receipt would therefore know
//! that the withdrawal in that block is this client's, and its amount.

use crate::Network;
use septet_crypto::Nullifier;
use septet_mailbox::{MailboxId, NOTICE_SIZE, RECEIPT_SIZE, WriteMessage};
use septet_mailbox_client::Delivery;
use tokio::time::timeout;

/// A withdrawal waits for a decoy for this many hedge delays at most.
const TIMEOUT_FACTOR: u32 = 6;

impl Network {
    /// Writes what a relay takes for the notice of the withdrawal with `state_nullifier`. It runs during the proof.
    pub async fn store_decoy_notice(&self, state_nullifier: Nullifier) {
        self.store_decoy(state_nullifier, NOTICE_SIZE).await;
    }

    pub(crate) async fn store_decoy_receipt(&self, state_nullifier: Nullifier) {
        self.store_decoy(state_nullifier, RECEIPT_SIZE).await;
    }

    /// All wallets write the same bytes to the same mailbox, so a host stores one message of each size.
    async fn store_decoy(&self, state_nullifier: Nullifier, size: usize) {
        let Ok(hosts) = self.shared.get_hosts() else { return };
        // The relay knows the nullifiers of the block's withdrawals, so the choice of hosts needs a secret.
        let Ok(entries) = hosts.select_hosts(&self.state.keys.derive_key("decoy-hosts", &state_nullifier)) else {
            return;
        };
        let write = WriteMessage { mailbox_id: MailboxId([0; 16]), message: vec![0; size] };
        let mut delivery = Delivery { pending_writes: entries.map(|host| (host.name, write.clone())).into() };
        let hedge_delay = hosts.get_hedge_delay();
        timeout(hedge_delay * TIMEOUT_FACTOR, hosts.deliver_message(&mut delivery, hedge_delay)).await.ok();
    }
}
