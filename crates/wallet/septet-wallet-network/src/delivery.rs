//! Stores notices and receipts at the payee's two hosts.

use crate::records::Key;
use crate::{Network, NetworkError, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use futures::{StreamExt as _, stream};
use rand::SeedableRng as _;
use rand_chacha::ChaCha20Rng;
use septet_crypto::{Address, Digest, Nullifier, decode, hash_value};
use septet_ledger::Sequence;
use septet_mailbox::{Message, Notice, Receipt};
use septet_mailbox_client::Delivery;
use septet_oblivious::get_time_ms;
use std::collections::VecDeque;
use std::time::Duration;
use tokio::time::timeout;

/// A submission waits for its notice for this many hedge delays at most. A new connection and one hedge fit that time.
const NOTICE_TIMEOUT_FACTOR: u32 = 6;
/// How long a notice waits for its second host. On a fast device, the proof can end sooner.
const NOTICE_STRAGGLER_DELAY: Duration = Duration::from_millis(100);
/// The wallet remembers the payees of this many attempts. One account has at most 64 at a time.
const MAX_RECENT_PAYMENTS: usize = 256;
/// A receipt that one host has is offered to the other for as long as hosts recognize a repetition.
const MAX_DELIVERY_AGE_MS: u64 = 3 * 86_400_000;
/// Beyond this number of such receipts, further ones stay at their one host.
const MAX_PENDING_DELIVERIES: usize = 4_096;
const MAX_CONCURRENT_RETRIES: usize = 16;

/// A receipt that only one host has acknowledged.
#[derive(BorshSerialize, BorshDeserialize)]
struct PendingDelivery {
    start_time_ms: u64,
    delivery: Delivery,
}

struct RecentPayment {
    state_nullifier: Nullifier,
    payee: Address,
    /// The hash of the receipt that has left before the core's request, and its writes that remain.
    early_delivery: Option<(Digest, Delivery)>,
}

/// The attempts with a notice, oldest first.
#[derive(Default)]
pub(crate) struct Outbox(VecDeque<RecentPayment>);

/// Keeps the progress of an early delivery when its future is dropped.
struct EarlyDelivery<'a> {
    network: &'a Network,
    state_nullifier: Nullifier,
    hash: Digest,
    delivery: Delivery,
}

impl Drop for EarlyDelivery<'_> {
    fn drop(&mut self) {
        if let Some(payment) = self.network.state.outbox.lock().find_payment(&self.state_nullifier) {
            payment.early_delivery = Some((self.hash, self.delivery.clone()));
        }
    }
}

impl Outbox {
    fn find_payment(&mut self, state_nullifier: &Nullifier) -> Option<&mut RecentPayment> {
        self.0.iter_mut().rfind(|payment| payment.state_nullifier == *state_nullifier)
    }

    fn take_early_delivery(&mut self, hash: &Digest) -> Option<Delivery> {
        let has_hash = |payment: &RecentPayment| payment.early_delivery.as_ref().is_some_and(|early| early.0 == *hash);
        Some(self.0.remove(self.0.iter().position(has_hash)?)?.early_delivery?.1)
    }
}

fn hash_receipt(payee: &Address, receipt: &Receipt) -> Digest {
    hash_value("septet/delivery/v1", &(payee, receipt))
}

impl Network {
    pub(crate) async fn store_notice(&self, notice: &septet_account::Notice) -> Result<()> {
        let (hosts, payee, state_nullifier) = (self.shared.get_hosts()?, notice.payee, notice.nullifier);
        {
            let payments = &mut self.state.outbox.lock().0;
            payments.drain(..(payments.len() + 1).saturating_sub(MAX_RECENT_PAYMENTS));
            payments.push_back(RecentPayment { state_nullifier, payee, early_delivery: None });
        }
        let message = Message::Notice(Notice {
            note: notice.note,
            nullifier: state_nullifier,
            anchor_time_ms: notice.anchor_time_ms,
            request_tag: notice.request_name,
            memo: notice.memo.as_str().to_owned(),
        });
        let mut delivery = hosts.prepare_delivery(&payee.encryption_key, &message, &mut rand::rng())?;
        let has_suspected_host = delivery.pending_writes.iter().any(|(host, _)| hosts.is_suspected(host));
        let straggler_delay = if has_suspected_host { Duration::ZERO } else { NOTICE_STRAGGLER_DELAY };
        let write = hosts.deliver_message(&mut delivery, straggler_delay);
        let result = timeout(hosts.get_hedge_delay() * NOTICE_TIMEOUT_FACTOR, write).await;
        Ok(result
            .map_err(|_| NetworkError::from_unavailable("no host of the payee has stored the notice in time"))??)
    }

    /// The ciphertexts depend only on the seed and the receipt, so a host recognizes a retry even after a crash.
    fn prepare_receipt(&self, payee: &Address, receipt: &Receipt, hash: &Digest) -> Result<Delivery> {
        let mut rng = ChaCha20Rng::from_seed(*self.state.keys.derive_key("delivery-secret", hash));
        let message = Message::Receipt(receipt.clone().into());
        Ok(self.shared.get_hosts()?.prepare_delivery(&payee.encryption_key, &message, &mut rng)?)
    }

    /// Sends `receipt` to the payee, if this process has sent the notice of its operation.
    pub(crate) async fn start_receipt_delivery(&self, receipt: &Receipt) {
        let Some(body) = receipt.committed.operation.to_proven_body() else { return };
        let state_nullifier = body.get_first_nullifier();
        let payee = self.state.outbox.lock().find_payment(&state_nullifier).map(|payment| payment.payee);
        let (Some(payee), Ok(hosts)) = (payee, self.shared.get_hosts()) else { return };
        let hash = hash_receipt(&payee, receipt);
        let Ok(delivery) = self.prepare_receipt(&payee, receipt, &hash) else { return };
        let mut early = EarlyDelivery { network: self, state_nullifier, hash, delivery };
        // `store_receipt` repeats the writes that fail, and reports the failure.
        let _ = hosts.deliver_message(&mut early.delivery, self.shared.get_timeout()).await;
    }

    /// Succeeds once one host has the receipt. [`Self::retry_deliveries`] takes it to the other.
    pub(crate) async fn store_receipt(&self, sequence: Sequence, payee: &Address, receipt: &[u8]) -> Result<()> {
        let receipt = match receipt {
            [] => self.fetch_receipt(sequence).await?,
            bytes => decode(bytes).map_err(NetworkError::from_invalid_input)?,
        };
        let (hosts, hash) = (self.shared.get_hosts()?, hash_receipt(payee, &receipt));
        let early_delivery = self.state.outbox.lock().take_early_delivery(&hash);
        let mut delivery = early_delivery.map_or_else(|| self.prepare_receipt(payee, &receipt, &hash), Ok)?;
        let write = hosts.deliver_message(&mut delivery, hosts.get_hedge_delay());
        let result = timeout(self.shared.get_timeout(), write).await;
        result.map_err(|_| NetworkError::from_unavailable("no host of the payee has stored the receipt in time"))??;
        if !delivery.is_complete() && self.count_pending_deliveries() < MAX_PENDING_DELIVERIES {
            let pending = PendingDelivery { start_time_ms: get_time_ms(), delivery };
            self.lock_records().set_value(Key::Delivery(hash), &pending);
        }
        Ok(())
    }

    /// Returns the number of receipts that only one of their two hosts has.
    pub fn count_pending_deliveries(&self) -> usize {
        self.lock_records().list_keys(Key::Delivery(Digest::default())).count()
    }

    /// Offers those receipts to their second hosts. It gives up on a host at its first failure.
    pub async fn retry_deliveries(&self) {
        let Ok(hosts) = self.shared.get_hosts() else { return };
        let keys = Vec::from_iter(self.lock_records().list_keys(Key::Delivery(Digest::default())).cloned());
        let (hosts, failed_hosts) = (&hosts, &parking_lot::Mutex::new(Vec::new()));
        let retry_delivery = async |key: Key| {
            let pending = self.lock_records().get_value::<PendingDelivery>(&key);
            let pending = pending.filter(|pending| pending.start_time_ms + MAX_DELIVERY_AGE_MS > get_time_ms());
            if let Some((host, write)) = pending.and_then(|mut pending| pending.delivery.pending_writes.pop()) {
                if failed_hosts.lock().contains(&host) {
                    return;
                }
                match timeout(hosts.get_hedge_delay() * NOTICE_TIMEOUT_FACTOR, hosts.send_request(&host, &write)).await
                {
                    Ok(Ok(())) => {}
                    // One full mailbox says nothing of the others.
                    Ok(Err(error)) if error.get_code() == Some(septet_mailbox::RefusalCode::MailboxFull) => return,
                    _ => return failed_hosts.lock().push(host),
                }
            }
            self.lock_records().delete_value(&key);
        };
        stream::iter(keys).for_each_concurrent(MAX_CONCURRENT_RETRIES, retry_delivery).await;
    }
}
