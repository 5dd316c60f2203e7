//! Delivers the receipts of deposits and returns to the two mailboxes of the customer's wallet address.
//!
//! The transaction that marks a deposit as committed also queues its receipt, so no officer waits for a host, and no
//! crash loses a receipt. A wallet that gets none finds the deposit at the banks.

use std::{sync::Arc, time::Duration};

use anyhow::Context as _;
use futures::future::join_all;
use rusqlite::Row;
use septet_crypto::{AccountId, Address, encode};
use septet_ledger::{
    DirectoryProof, Sequence,
    view::{GetDirectory, GetFirstNotePosition, GetWalletOperation},
};
use septet_mailbox::{Message, NoteLocation, Receipt};
use septet_mailbox_client::{Delivery, MailboxClient};
use septet_oblivious::{Discovery, ObliviousClient, RelayOptions};

use super::Receipts;
use crate::{
    ErrorCode, Result,
    error::require,
    service::{Officer, customers::find_account, tasks::FailureTracker, to_ledger_error},
    storage::{RowExt as _, query_rows},
    time::{DAY_MS, get_time_ms},
};

/// A host remembers a message's id for this long, so it stores no retry twice.
const MAX_RECEIPT_AGE_MS: u64 = 3 * DAY_MS;
/// Between these limits, the delay before the next attempt is the receipt's age.
const MIN_RETRY_DELAY_MS: u64 = 500;
const MAX_RETRY_DELAY_MS: u64 = 600_000;
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_CONCURRENT_DELIVERIES: usize = 64;
/// Once one host has a receipt, the other delays further receipts by at most this.
const STRAGGLER_DELAY: Duration = Duration::from_secs(1);

struct PendingReceipt {
    operation_id: String,
    sequence: Sequence,
    created_ms: u64,
    encryption_key: Option<[u8; 32]>,
    delivery: Option<Delivery>,
}

fn read_pending_receipt(row: &Row<'_>) -> rusqlite::Result<PendingReceipt> {
    Ok(PendingReceipt {
        operation_id: row.get("operation_id")?,
        sequence: Sequence(row.get("sequence")?),
        created_ms: row.get("created_ms")?,
        encryption_key: row.get("encryption_key")?,
        delivery: row.decode_optional("delivery")?,
    })
}

/// Fails unless `address` is absent or belongs to `account_id`.
pub(crate) fn check_wallet_address(address: Option<Address>, account_id: AccountId) -> Result<()> {
    let owner = address.map_or(account_id, |address| address.account_id);
    require!(owner == account_id, InvalidInput, "wallet_address belongs to account {owner}, expected {account_id}");
    Ok(())
}

impl Receipts {
    /// Makes `address` the destination of its account's receipts, including the pending ones, if the bank has that account.
    pub fn store_wallet_address(&self, officer: &Officer, address: Option<Address>) -> Result<()> {
        let Some(Address { account_id, encryption_key }) = address else { return Ok(()) };
        self.storage.records.write(|connection| {
            let sql = "INSERT INTO wallet_addresses VALUES (?1, ?2)
                       ON CONFLICT DO UPDATE SET encryption_key = ?2 WHERE encryption_key != ?2";
            let has_address = connection.prepare("SELECT 1 FROM wallet_addresses WHERE account_id = ?");
            let has_address = has_address?.exists([account_id.to_string()])?;
            if find_account(connection, account_id)?.is_none()
                || connection.execute(sql, (account_id.to_string(), encryption_key))? == 0
            {
                return Ok(());
            }
            let sql = "UPDATE pending_receipts SET due_ms = 0, delivery = NULL WHERE account_id = ?";
            connection.execute(sql, [account_id.to_string()])?;
            if has_address {
                self.audit_log.log_officer_action(connection, officer, "replace_wallet_address", account_id, "")?;
            }
            Ok(())
        })?;
        self.address_changed.notify_one();
        Ok(())
    }

    /// Returns a client for the newest service directory, or `None` if the ledger has no mailbox hosts.
    async fn load_mailbox_client(&self) -> Result<Option<MailboxClient>> {
        let proof = match self.ledger.query_ledger(GetDirectory).await? {
            Some(resolution) => DirectoryProof::Resolution(resolution.into()),
            None if self.genesis.directory_hash.is_some() => self.directory.read_first_service_directory()?,
            None => return Ok(None),
        };
        let mut cached = self.client.lock();
        let is_current = |known: &DirectoryProof| match (known, &proof) {
            // Each answer has a newer certificate of the same resolution.
            (DirectoryProof::Resolution(known), DirectoryProof::Resolution(newest)) => {
                known.operation == newest.operation
            }
            _ => *known == proof,
        };
        if !cached.as_ref().is_some_and(|(known, _)| is_current(known)) {
            let discovery = Discovery::from_proof(self.directory.committees.clone(), proof.clone());
            let discovery = discovery.context("the service directory is invalid")?;
            if discovery.get_directory().hosts.is_empty() {
                return Ok(None);
            }
            let options = RelayOptions::new(None).map_err(anyhow::Error::from)?;
            *cached = Some((proof, MailboxClient::new(ObliviousClient::new(discovery, options))));
        }
        Ok(cached.as_ref().map(|(_, client)| client.clone()))
    }

    async fn prepare_delivery(&self, client: &MailboxClient, sequence: Sequence, key: &[u8; 32]) -> Result<Delivery> {
        let (committed, position) = tokio::try_join!(
            self.ledger.query_ledger(GetWalletOperation(sequence)),
            self.ledger.query_ledger(GetFirstNotePosition(sequence))
        )?;
        let committed = committed.ok_or_else(|| to_ledger_error(format_args!("it lacks deposit {sequence}")))?;
        let receipt = Receipt { committed, location: Some(NoteLocation { position, siblings: None }) };
        let delivery = client.prepare_delivery(key, &Message::Receipt(receipt.into()), &mut rand::rng());
        delivery.map_err(|error| ErrorCode::Unavailable.with_message(error))
    }

    /// Makes one attempt, and removes the receipt once both hosts have it.
    ///
    /// A write does nothing if the row is due again, because the address or the sequence number has then changed.
    async fn deliver_receipt(&self, client: &MailboxClient, receipt: PendingReceipt) -> Result<()> {
        let PendingReceipt { operation_id, sequence, encryption_key: Some(key), delivery, .. } = receipt else {
            return Ok(());
        };
        let store_delivery = |delivery: &Delivery| {
            self.storage.records.write(|connection| {
                if delivery.is_complete() {
                    let sql = "DELETE FROM pending_receipts WHERE operation_id = ? AND due_ms > 0";
                    return Ok(connection.execute(sql, [&operation_id])?);
                }
                let sql = "UPDATE pending_receipts SET delivery = ? WHERE operation_id = ? AND due_ms > 0";
                Ok(connection.execute(sql, (encode(delivery), &operation_id))?)
            })
        };
        let mut delivery = match delivery {
            Some(delivery) => delivery,
            None => {
                let delivery = self.prepare_delivery(client, sequence, &key).await?;
                store_delivery(&delivery).map(|_| delivery)?
            }
        };
        let result = client.deliver_message(&mut delivery, STRAGGLER_DELAY).await;
        result.map_err(|error| ErrorCode::Unavailable.with_message(error))?;
        store_delivery(&delivery).map(drop)
    }

    /// Returns the receipts to attempt now, whose next attempt it schedules, and removes those that have expired.
    fn claim_due_receipts(&self) -> Result<Vec<PendingReceipt>> {
        let (records, time_ms) = (&self.storage.records, get_time_ms());
        let sql = "SELECT * FROM pending_receipts CROSS JOIN operations USING (operation_id)
                       LEFT JOIN wallet_addresses USING (account_id)
                   WHERE due_ms <= ? ORDER BY due_ms LIMIT ?";
        let values = (time_ms, MAX_CONCURRENT_DELIVERIES);
        if !records.read(|connection| Ok(connection.prepare_cached(sql)?.exists(values)?))? {
            return Ok(Vec::new());
        }
        records.write(|connection| {
            let mut receipts = Vec::new();
            for receipt in query_rows(connection, sql, values, read_pending_receipt)? {
                let age_ms = time_ms.saturating_sub(receipt.created_ms);
                if age_ms >= MAX_RECEIPT_AGE_MS {
                    connection
                        .execute("DELETE FROM pending_receipts WHERE operation_id = ?", [receipt.operation_id])?;
                    continue;
                }
                let delay_ms = match receipt.encryption_key {
                    Some(_) => age_ms.clamp(MIN_RETRY_DELAY_MS, MAX_RETRY_DELAY_MS),
                    None => MAX_RECEIPT_AGE_MS - age_ms,
                };
                let sql = "UPDATE pending_receipts SET due_ms = ? WHERE operation_id = ?";
                connection.execute(sql, (time_ms + delay_ms, &receipt.operation_id))?;
                receipts.push(receipt);
            }
            Ok(receipts)
        })
    }

    /// Attempts one batch of receipts, and returns its size. The failure of a host or a mailbox is only counted.
    async fn deliver_due_receipts(&self) -> Result<usize> {
        let receipts = self.claim_due_receipts()?;
        let receipt_count = receipts.len();
        if receipts.iter().any(|receipt| receipt.encryption_key.is_some())
            && let Some(client) = self.load_mailbox_client().await?
        {
            for result in join_all(receipts.into_iter().map(|receipt| self.deliver_receipt(&client, receipt))).await {
                FailureTracker::new("deliver_receipt", ()).record_result(&result);
            }
        }
        Ok(receipt_count)
    }

    pub async fn run_receipt_loop(self: Arc<Self>) {
        let mut failures = FailureTracker::new("read_receipts", ());
        loop {
            let result = self.deliver_due_receipts().await;
            // An empty batch says nothing of the cause of an earlier failure.
            if result != Ok(0) {
                failures.record_result(&result);
            }
            if result != Ok(MAX_CONCURRENT_DELIVERIES) {
                tokio::select! {
                () = self.address_changed.notified() => {}
                () = self.operations.operation_committed.notified() => {}
                () = tokio::time::sleep(POLL_INTERVAL) => {}
                }
            }
        }
    }
}
