//! How a payer stores a message at both hosts of an address.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::{StreamExt as _, stream::FuturesUnordered};
use septet_ledger::HOSTS_PER_MAILBOX;
use septet_mailbox::{Mailbox, Message, WriteMessage};
use tokio::time::timeout;

use crate::{HostError, MailboxClient};

/// The copies of one message that no host has acknowledged yet. A wallet stores it, so that a retry repeats the bytes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Delivery {
    /// Each host's name, and its own ciphertext.
    pub pending_writes: Vec<(String, WriteMessage)>,
}

impl Delivery {
    /// Returns whether both hosts have made the message durable.
    pub fn is_complete(&self) -> bool {
        self.pending_writes.is_empty()
    }
}

impl MailboxClient {
    /// Encrypts `message` separately for each host of the address with `encryption_key`. It sends nothing.
    pub fn prepare_delivery(
        &self,
        encryption_key: &[u8; 32],
        message: &Message,
        rng: &mut impl rand::CryptoRng,
    ) -> Result<Delivery, HostError> {
        let ledger_id = self.get_ledger_id();
        let pending_writes = self.select_hosts(encryption_key)?.into_iter().map(|host| {
            let mailbox = Mailbox { ledger_id, host: host.name, encryption_key: *encryption_key };
            let message = mailbox.seal_message(message, rng)?.as_bytes().to_vec();
            let write = WriteMessage { mailbox_id: mailbox.compute_id(), message };
            Ok((mailbox.host, write))
        });
        Ok(Delivery { pending_writes: pending_writes.collect::<Result<_, HostError>>()? })
    }

    /// Sends the pending writes concurrently, and removes those that are acknowledged. It is safe to cancel and to repeat.
    ///
    /// Once one host has acknowledged, the other has `straggler_delay` more. Fails only if no host has ever acknowledged.
    pub async fn deliver_message(&self, delivery: &mut Delivery, straggler_delay: Duration) -> Result<(), HostError> {
        let send_write =
            async |(host, write): (String, WriteMessage)| self.send_request(&host, &write).await.map(|()| host);
        let mut writes = FuturesUnordered::from_iter(delivery.pending_writes.clone().into_iter().map(send_write));
        let mut result = Ok(());
        loop {
            let has_copy = delivery.pending_writes.len() < HOSTS_PER_MAILBOX;
            let write = if has_copy { timeout(straggler_delay, writes.next()).await } else { Ok(writes.next().await) };
            match write {
                Ok(Some(Ok(host))) => delivery.pending_writes.retain(|(name, _)| *name != host),
                Ok(Some(Err(error))) => result = Err(error),
                Ok(None) | Err(_) => return if has_copy { Ok(()) } else { result },
            }
        }
    }
}
