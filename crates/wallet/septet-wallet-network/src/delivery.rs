//! Stores notices and receipts at the payee's two hosts.

use crate::records::Key;
use crate::{Network, NetworkError, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use futures::{StreamExt as _, stream};
use rand::SeedableRng as _;
use rand_chacha::ChaCha20Rng;
use septet_crypto::{Address, Digest, Nullifier, decode, hash_value};
use septet_ledger::{GatewayId, Sequence};
use septet_mailbox::{Message, Notice, Receipt, RefusalCode, WriteMessage};
use septet_mailbox_client::{Delivery, HostError, MailboxClient};
use std::collections::VecDeque;
use std::sync::atomic::Ordering;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// A write that nothing depends on gets this many hedge delays. A new connection and one hedge fit that time.
const WRITE_TIMEOUT_FACTOR: u32 = 6;
/// A submission waits this long for its notice, or half of the timeout if that is less. Its anchor ages meanwhile.
const MAX_NOTICE_TIME: Duration = Duration::from_secs(10);
/// The pause after both hosts have failed to store a notice.
const NOTICE_RETRY_INTERVAL: Duration = Duration::from_millis(500);
const MAX_NOTICE_ATTEMPTS: usize = 4;
/// How long a notice waits for its second host. On a fast device, the proof can end sooner.
const NOTICE_STRAGGLER_DELAY: Duration = Duration::from_millis(100);
/// The wallet remembers the payees of this many attempts. One account has at most 64 at a time.
const MAX_RECENT_PAYMENTS: usize = 256;
const MAX_CONCURRENT_RETRIES: usize = 16;

/// A receipt that one of the payee's hosts has acknowledged. It stays until both hosts of the newest directory have.
#[derive(BorshSerialize, BorshDeserialize)]
struct PendingReceipt {
    payee: Address,
    receipt: Receipt,
    finished_hosts: Vec<String>,
}

/// The version of a directory, and the writes to its hosts that remain.
type VersionedDelivery = (u32, Delivery);

struct RecentPayment {
    state_nullifier: Nullifier,
    payee: Address,
    /// The hash of the receipt that has left before the core's request, and its writes that remain.
    early_delivery: Option<(Digest, VersionedDelivery)>,
}

/// The attempts with a notice, oldest first.
#[derive(Default)]
pub(crate) struct Outbox(VecDeque<RecentPayment>);

/// Keeps the progress of an early delivery when its future is dropped.
struct EarlyDelivery<'a> {
    network: &'a Network,
    state_nullifier: Nullifier,
    hash: Digest,
    delivery: Option<VersionedDelivery>,
}

impl Drop for EarlyDelivery<'_> {
    fn drop(&mut self) {
        if let Some(payment) = self.network.state.outbox.lock().find_payment(&self.state_nullifier) {
            payment.early_delivery = self.delivery.take().map(|delivery| (self.hash, delivery));
        }
    }
}

impl Outbox {
    fn find_payment(&mut self, state_nullifier: &Nullifier) -> Option<&mut RecentPayment> {
        self.0.iter_mut().rfind(|payment| payment.state_nullifier == *state_nullifier)
    }

    fn take_early_delivery(&mut self, hash: &Digest) -> Option<VersionedDelivery> {
        let has_hash = |payment: &RecentPayment| payment.early_delivery.as_ref().is_some_and(|early| early.0 == *hash);
        Some(self.0.remove(self.0.iter().position(has_hash)?)?.early_delivery?.1)
    }
}

fn is_full(error: &HostError) -> bool {
    matches!(error.get_code(), Some(RefusalCode::MailboxFull | RefusalCode::HostFull))
}

fn hash_receipt(payee: &Address, receipt: &Receipt) -> Digest {
    hash_value("septet/delivery/v1", &(payee, receipt))
}

/// Stores a message at one of the hosts that the newest directory assigns to its payee, and gives the other host
/// `straggler_delay` more. A response can bring a new directory, for which `prepare_delivery` encrypts the message again.
async fn deliver_to_current_hosts(
    hosts: &MailboxClient,
    delivery: &mut Option<VersionedDelivery>,
    prepare_delivery: impl Fn() -> Result<Delivery>,
    straggler_delay: Duration,
) -> Result<Result<(), HostError>> {
    loop {
        let version = hosts.get_directory().version;
        let (_, delivery) = match delivery.take().filter(|(prepared_version, _)| *prepared_version == version) {
            Some(prepared) => delivery.insert(prepared),
            None => delivery.insert((version, prepare_delivery()?)),
        };
        let result = hosts.deliver_message(delivery, straggler_delay).await;
        if hosts.get_directory().version == version {
            return Ok(result);
        }
    }
}

impl Network {
    /// The submission follows any result, so this gives up only on hosts that are full, keep failing or stay silent.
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
        let relays = self.shared.get_relays().expect("hosts need relays");
        let list_gateways = || {
            let entries = hosts.select_hosts(&payee.encryption_key).into_iter().flatten();
            Vec::from_iter(entries.map(|host| GatewayId::Host(host.name)))
        };
        let has_suspected_host = list_gateways().iter().any(|host| relays.is_suspected(host));
        let straggler_delay = if has_suspected_host { Duration::ZERO } else { NOTICE_STRAGGLER_DELAY };
        let is_outage = list_gateways().iter().all(|host| relays.is_down(host));
        let prepare = || Ok(hosts.prepare_delivery(&payee.encryption_key, &message, &mut rand::rng())?);
        let write = async {
            let mut delivery = None;
            for attempt_index in 0..if is_outage { 1 } else { MAX_NOTICE_ATTEMPTS } {
                if attempt_index > 0 {
                    sleep(NOTICE_RETRY_INTERVAL).await;
                }
                match deliver_to_current_hosts(&hosts, &mut delivery, prepare, straggler_delay).await? {
                    Err(error) if !is_full(&error) => {}
                    result => return Ok(Some(result?)),
                }
            }
            Result::<_>::Ok(None)
        };
        let short_timeout = hosts.get_hedge_delay() * WRITE_TIMEOUT_FACTOR;
        let time_limit = if is_outage {
            short_timeout
        } else {
            short_timeout.max(MAX_NOTICE_TIME.min(self.shared.get_timeout() / 2))
        };
        timeout(time_limit, write).await.unwrap_or(Ok(None))?.ok_or_else(|| {
            list_gateways().into_iter().for_each(|host| relays.record_outage(host));
            NetworkError::from_unavailable("no host of the payee has stored the notice in time")
        })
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
        let mut early = EarlyDelivery { network: self, state_nullifier, hash, delivery: None };
        let prepare = || self.prepare_receipt(&payee, receipt, &hash);
        // `store_receipt` repeats the writes that fail, and reports the failure.
        let _ = deliver_to_current_hosts(&hosts, &mut early.delivery, prepare, self.shared.get_timeout()).await;
    }

    /// Succeeds once one host has the receipt. [`Self::retry_deliveries`] takes it to the other.
    pub(crate) async fn store_receipt(&self, sequence: Sequence, payee: &Address, receipt: &[u8]) -> Result<()> {
        let receipt = match receipt {
            [] => self.fetch_receipt(sequence).await?,
            bytes => decode(bytes).map_err(NetworkError::from_invalid_input)?,
        };
        let (hosts, hash) = (self.shared.get_hosts()?, hash_receipt(payee, &receipt));
        let (mut delivery, key) = (self.state.outbox.lock().take_early_delivery(&hash), &payee.encryption_key);
        // Without an early delivery, the last draw of a relay can be that of a sync.
        if delivery.is_none() {
            self.shared.shuffle_relays(Duration::ZERO);
        }
        let has_suspected_host = hosts.select_hosts(key)?.iter().any(|host| hosts.is_suspected(&host.name));
        let straggler_delay = hosts.get_hedge_delay() * if has_suspected_host { 1 } else { WRITE_TIMEOUT_FACTOR };
        let prepare = || self.prepare_receipt(payee, &receipt, &hash);
        let write = deliver_to_current_hosts(&hosts, &mut delivery, prepare, straggler_delay);
        let result = timeout(self.shared.get_timeout(), write).await;
        result
            .map_err(|_| NetworkError::from_unavailable("no host of the payee has stored the receipt in time"))???;
        if let Some((_, Delivery { pending_writes })) = delivery.filter(|(_, delivery)| !delivery.is_complete()) {
            let names = hosts.select_hosts(key)?.into_iter().map(|host| host.name);
            let finished_hosts = names.filter(|name| pending_writes.iter().all(|(other, _)| other != name)).collect();
            self.lock_records()
                .set_value(Key::Receipt(hash), &PendingReceipt { payee: *payee, receipt, finished_hosts });
        }
        Ok(())
    }

    fn list_pending_deliveries(&self) -> Vec<Key> {
        let (records, hash) = (self.lock_records(), Digest::default());
        records.list_keys(Key::Delivery(hash)).chain(records.list_keys(Key::Receipt(hash))).cloned().collect()
    }

    /// Returns the number of receipts that only one of their two hosts has.
    pub fn count_pending_deliveries(&self) -> usize {
        self.list_pending_deliveries().len()
    }

    /// Returns the writes that the record with `key` still needs under the newest directory.
    fn list_pending_writes(&self, hosts: &MailboxClient, key: &Key) -> Result<Vec<(String, WriteMessage)>> {
        let Key::Receipt(hash) = key else {
            let earlier: Option<(u64, Delivery)> = self.lock_records().get_value(key);
            let writes = earlier.into_iter().flat_map(|(_, delivery)| delivery.pending_writes);
            return Ok(writes.filter(|(host, _)| hosts.find_host(host).is_some()).collect());
        };
        let Some(pending) = self.lock_records().get_value::<PendingReceipt>(key) else { return Ok(Vec::new()) };
        let mut writes = self.prepare_receipt(&pending.payee, &pending.receipt, hash)?.pending_writes;
        writes.retain(|(host, _)| !pending.finished_hosts.contains(host));
        Ok(writes)
    }

    fn finish_write(&self, key: &Key, host: String) {
        let mut records = self.lock_records();
        match records.get_value::<PendingReceipt>(key).filter(|_| matches!(key, Key::Receipt(_))) {
            Some(mut pending) => {
                pending.finished_hosts.push(host);
                records.set_value(key.clone(), &pending);
            }
            None => records.delete_value(key),
        }
    }

    /// Offers those receipts to the hosts that lack them. It skips a host after its first failure.
    ///
    /// A host that sees this account's reads could name the payer by refusing a receipt in several syncs. Unless the wallet
    /// listens, such a host therefore gets one offer, once it answers a read. The offers have their own draw of a relay.
    pub async fn retry_deliveries(&self) {
        let keys = self.list_pending_deliveries();
        let (Ok(hosts), false) = (self.shared.get_hosts(), keys.is_empty()) else { return };
        let (hosts, failed_hosts) = (&hosts, &parking_lot::Mutex::new(Vec::new()));
        let is_listening = self.state.is_listening.load(Ordering::Relaxed);
        let own_hosts = &if is_listening { Default::default() } else { self.list_read_results() };
        let retry_delivery = async |key: Key| {
            for (host, write) in self.list_pending_writes(hosts, &key).unwrap_or_default() {
                if failed_hosts.lock().contains(&host) || own_hosts.get(&host) == Some(&false) {
                    continue;
                }
                let time_limit = (hosts.get_hedge_delay() * WRITE_TIMEOUT_FACTOR).max(self.shared.get_timeout() / 4);
                let result = timeout(time_limit, hosts.send_request(&host, &write)).await;
                let has_answered = match &result {
                    // One full mailbox says nothing of the others.
                    Ok(Err(error)) => error.get_code() == Some(RefusalCode::MailboxFull),
                    result => result.is_ok(),
                };
                failed_hosts.lock().extend((!has_answered).then(|| host.clone()));
                if matches!(result, Ok(Ok(()))) || own_hosts.contains_key(&host) {
                    self.finish_write(&key, host);
                }
            }
            if self.list_pending_writes(hosts, &key).is_ok_and(|writes| writes.is_empty()) {
                self.lock_records().delete_value(&key);
            }
        };
        self.shared.shuffle_relays(Duration::ZERO);
        stream::iter(keys).for_each_concurrent(MAX_CONCURRENT_RETRIES, retry_delivery).await;
        self.shared.shuffle_relays(Duration::ZERO);
    }
}
