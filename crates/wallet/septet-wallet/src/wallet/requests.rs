//! Issues payment requests, and waits for their payments.

use super::{Options, Wallet};
use crate::directory::Directory;
use crate::engine::{Draft, Store};
use crate::profile::Seed;
use crate::records::{Partition, Records, encode_value};
use crate::state::DriverState;
use crate::{FeedCursor, FeedEvent, Profile, Result, WalletError, feed, import};
use septet_account::{HistoryEntry, Input, MAX_REQUEST_LIFETIME, Memo, PaymentRequest, ReceivedPayment};
use septet_crypto::Amount;
use std::{
    collections::BTreeMap,
    time::{Duration, SystemTime},
};

/// How often a watcher looks for payments that another command has taken from the mailboxes, or retries the ledger.
const WATCHER_INTERVAL: Duration = Duration::from_secs(1);

/// Waits for the payments of a request without the wallet's lock. It changes no file and no mailbox.
pub struct RequestWatcher {
    /// A copy in memory that is never started, so it makes no operation.
    observer: Wallet,
    directory: Option<Directory>,
    /// The end of the feed in `directory` when the watcher was created.
    cursor: FeedCursor,
}

impl Wallet {
    /// Creates a payment request that can be paid for `lifetime`. It needs no network.
    pub async fn create_request(
        &self,
        amount: Option<Amount>,
        memo: Memo,
        lifetime: Duration,
    ) -> Result<PaymentRequest> {
        if amount == Some(Amount::ZERO) {
            return Err(WalletError::from_invalid_input("the amount is zero"));
        }
        if lifetime.is_zero() || lifetime > MAX_REQUEST_LIFETIME {
            let max_days = MAX_REQUEST_LIFETIME.as_secs() / 86_400;
            return Err(WalletError::InvalidInput(format!(
                "the lifetime of a request must be above zero and at most {max_days} days"
            )));
        }
        // The engine's clock stops while the device is suspended.
        let expiry_seconds = (SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default() + lifetime).as_secs();
        let request = self.generate_request(amount, memo, expiry_seconds);
        self.watch_requests(vec![request.clone()]).await.map(|()| request)
    }

    /// Returns a new request without storing it. The wallet recognizes its payments of this version anyway, but only
    /// [`Self::search_requests`] finds one that no mailbox delivers.
    pub fn generate_request(&self, amount: Option<Amount>, memo: Memo, expiry_seconds: u64) -> PaymentRequest {
        self.keys.create_request(&self.get_ledger_id(), amount, memo, expiry_seconds, rand::random())
    }

    /// Stores `requests`, so that the wallet also recognizes the payments of earlier versions, which do not name them.
    pub async fn watch_requests(&self, requests: Vec<PaymentRequest>) -> Result<()> {
        let prepare = move |draft: &mut Draft<'_>| {
            for request in requests {
                if draft.store.is_online() {
                    draft.inputs.push(Input::WatchRequest(request));
                } else {
                    let value = Some(encode_value(&request));
                    draft.writes.push((Partition::UNWATCHED_REQUESTS, request.tag.0.into(), value));
                }
            }
            Ok(())
        };
        self.engine.run_command(Vec::new(), prepare).await
    }

    /// Closes the wallet, so that other processes can use it, and returns a watcher of its later payments.
    pub async fn into_watcher(self) -> Result<RequestWatcher> {
        let network_file = self.network_file.clone();
        let copy_records = move |store: &Store| {
            let importer = import::write_closed_importer(&store.records, &network_file.genesis)?;
            Ok((store.state, store.records.list_records(Partition::NETWORK)?, importer))
        };
        let (state, network_records, importer) = self.engine.read_store(copy_records).await?;
        self.close()?;
        let mut writes = vec![DriverState { escrow_key: state.escrow_key, ..DriverState::default() }.to_write()];
        writes.extend(network_records.into_iter().map(|(key, value)| (Partition::NETWORK, key, Some(value))));
        writes.extend(importer);
        let mut records = Records::default();
        records.write_records(writes)?;
        let profile = Profile::new(Seed { phrase: String::new(), ..*self.get_seed() }, self.network_file.clone())?;
        let observer = Self::from_parts(profile, self.get_shared_network().clone(), records, None, Options::default())?;
        Ok(RequestWatcher { observer, directory: self.engine.directory.clone(), cursor: state.feed_end })
    }
}

impl RequestWatcher {
    /// Returns the wallet's keys and ledger.
    pub fn get_profile(&self) -> &Profile {
        &self.observer
    }

    /// Returns the payment with which the sum of those of `request` reaches its amount, or the first if it has none.
    pub async fn wait_for_payment(&self, request: &PaymentRequest) -> Result<ReceivedPayment> {
        let observer = &self.observer;
        let poll_hosts = async {
            while observer.load_core().await.is_err() {
                tokio::time::sleep(WATCHER_INTERVAL).await;
            }
            observer.apply_input(Input::WatchRequest(request.clone())).await?;
            tokio::select! {
                result = observer.poll_mailboxes(false) => result,
                never = observer.engine.poll_first_circuit() => Ok(never),
            }
        };
        tokio::select! {
            Err(error) = poll_hosts => Err(error),
            result = self.collect_payments(request) => result,
        }
    }

    async fn collect_payments(&self, request: &PaymentRequest) -> Result<ReceivedPayment> {
        let (mut observer_cursor, mut directory_cursor) = (FeedCursor::default(), self.cursor);
        let mut amounts = BTreeMap::new();
        loop {
            let wait = tokio::time::timeout(WATCHER_INTERVAL, self.observer.wait_for_feed(observer_cursor, usize::MAX));
            let (events, cursor) = match (wait.await, &self.directory) {
                (Ok(events), _) => (events?, &mut observer_cursor),
                (Err(_), Some(directory)) => {
                    let records = directory.open_reader(&self.observer)?;
                    (feed::read_feed(&records, directory_cursor, usize::MAX)?, &mut directory_cursor)
                }
                (Err(_), None) => continue,
            };
            for (next_cursor, event) in events {
                *cursor = next_cursor;
                match event {
                    FeedEvent::Recorded(HistoryEntry::Received(payment)) if payment.is_for(request) => {
                        amounts.insert(payment.reference.sequence, payment.amount);
                        if amounts.values().copied().sum::<u128>() >= request.amount.map_or(0, u128::from) {
                            return Ok(payment);
                        }
                    }
                    FeedEvent::Lost(HistoryEntry::Received(payment)) => _ = amounts.remove(&payment.reference.sequence),
                    _ => {}
                }
            }
        }
    }
}
