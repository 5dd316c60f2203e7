//! Finds what holds have caught, from balances that this bank decrypts and verifies itself.
//!
//! A committed balance order discloses the balances of its accounts at its own entry. The console decrypts one only
//! when an officer or a seizure needs it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use commonware_runtime::Supervisor as _;
use rusqlite::{Connection, OptionalExtension as _};
use septet_config::BankDirectory;
use septet_crypto::{AccountId, Amount, OrderId, encode};
use septet_evidence::{Collector, Recipient, has_successor_since};
use septet_ledger::{
    BankAction, HoldId, InquiryId, LedgerEntry, Order, OrderKind, Sequence,
    view::{AccountHolds, FindHolds, GetInquiryId, MAX_QUERY_ITEMS},
};
use tokio::time::{Instant, timeout_at};

use super::{Holds, history::insert_caught_amount};
use crate::{
    Result,
    model::{CaughtAmount, HoldState},
    storage::{RowExt as _, query_rows},
};

/// A request that needs every balance waits this long, which is less than the API client's timeout.
pub(super) const MAX_BALANCE_WAIT: Duration = Duration::from_secs(240);
/// The balances of this many accounts are stored together, so that a restart loses little work.
const ACCOUNTS_PER_COLLECTION: usize = 4000;

/// Records the accounts whose balances the committed `order` discloses.
pub(crate) fn insert_inquiry(
    connection: &Connection,
    order_id: OrderId,
    order: &Order,
    entry: &LedgerEntry,
) -> Result<()> {
    if order.get_kind() == OrderKind::Balances {
        let sql = "REPLACE INTO balance_inquiries (account_id, sequence, order_id, time_ms) VALUES (?, ?, ?, ?)";
        let (mut insert, order_id) = (connection.prepare_cached(sql)?, order_id.to_string());
        for account in order.list_traced_accounts().unwrap_or_default() {
            insert.execute((encode(&account), entry.sequence.0, &order_id, entry.time_ms))?;
        }
    }
    Ok(())
}

/// Discards what a restart of the ledger can have made false. Call it after the lost orders have been reopened.
pub(crate) fn discard_balances(connection: &Connection, first_sequence: u64) -> Result<()> {
    let sql = "DELETE FROM balance_inquiries WHERE order_id IN (SELECT order_id FROM orders WHERE sequence ISNULL)";
    connection.execute(sql, ())?;
    connection.execute("UPDATE balance_inquiries SET balance = NULL WHERE sequence >= ?", [first_sequence])?;
    connection.execute("DELETE FROM caught_amounts WHERE sequence >= ?", [first_sequence])?;
    Ok(connection.execute("DELETE FROM checked_seizures", ()).map(drop)?)
}

/// The newest disclosure of an account's balance.
struct Inquiry {
    order_id: OrderId,
    sequence: Sequence,
    time_ms: u64,
    balance: Option<Amount>,
}

/// A held account, as one checkpoint has it.
pub(super) struct HeldAccount {
    pub holds: AccountHolds,
    /// The checkpoint's number of entries, or fewer if later inquiries must not count.
    entry_count: u64,
    /// It lies between the account's version and the checkpoint, so the version was in force at its entry.
    inquiry: Option<Inquiry>,
}

impl HeldAccount {
    /// Returns `None` if the hold is not active.
    pub fn find_caught_amount(&self, hold_id: &HoldId) -> Option<CaughtAmount> {
        self.holds.holds.iter().find(|hold| hold.id == *hold_id)?;
        Some(match self.inquiry {
            None => CaughtAmount::Outdated,
            Some(Inquiry { balance: None, .. }) => CaughtAmount::Pending,
            Some(Inquiry { balance: Some(balance), sequence, time_ms, .. }) => {
                let amount = self.holds.compute_caught(hold_id, balance, sequence);
                amount.map_or(CaughtAmount::Outdated, |amount| CaughtAmount::Known { amount, time_ms })
            }
        })
    }

    /// Lists the active holds by rank.
    pub fn list_states(&self, account: AccountId, can_view_caught: bool) -> impl Iterator<Item = HoldState> {
        self.holds.holds.iter().map(move |hold| HoldState {
            hold_id: hold.id,
            account,
            remaining_amount: hold.amount,
            priority: hold.priority,
            expiry_ms: hold.expiry_ms,
            caught: self.find_caught_amount(&hold.id).filter(|_| can_view_caught),
        })
    }

    /// Makes [`Holds::add_balances`] ignore the inquiries after `sequence`.
    pub fn limit_inquiries(&mut self, sequence: Sequence) {
        self.entry_count = self.entry_count.min(sequence.0.saturating_add(1));
    }

    fn get_pending_inquiry(&self) -> Option<&Inquiry> {
        self.inquiry.as_ref().filter(|inquiry| inquiry.balance.is_none())
    }

    fn read_inquiry(&mut self, connection: &Connection, directory: &BankDirectory, account: &AccountId) -> Result<()> {
        // Release 0.4.0 has also recorded holds, for which custodians release no shares.
        let sql = "SELECT * FROM balance_inquiries AS inquiry WHERE account_id = ? AND sequence >= ? AND sequence < ?
                       AND (balance NOTNULL OR (SELECT kind FROM orders WHERE order_id = inquiry.order_id) = 'balances')
                   ORDER BY sequence DESC LIMIT 1";
        let values = (encode(account), self.holds.version_sequence.0, self.entry_count);
        let inquiry = connection.prepare_cached(sql)?.query_one(values, |row| {
            Ok(Inquiry {
                order_id: row.parse_column("order_id")?,
                sequence: Sequence(row.get("sequence")?),
                time_ms: row.get("time_ms")?,
                balance: row.parse_optional("balance")?,
            })
        });
        // Custodians give a successor no shares for an inquiry of its predecessor's time.
        self.inquiry = inquiry.optional()?.filter(|inquiry| {
            inquiry.balance.is_some()
                || !has_successor_since(&directory.committees, directory.get_bank(), inquiry.time_ms)
        });
        Ok(())
    }
}

pub(super) type HeldAccounts = BTreeMap<AccountId, HeldAccount>;

impl Holds {
    /// Returns those of `accounts` that are held, without their balances.
    pub(super) async fn query_holds(&self, accounts: BTreeSet<AccountId>) -> Result<HeldAccounts> {
        let mut held_accounts = HeldAccounts::new();
        for chunk in Vec::from_iter(accounts).chunks(MAX_QUERY_ITEMS) {
            let status = self.ledger.query_ledger(FindHolds(chunk.to_vec())).await?;
            let entry_count = status.entry_count;
            held_accounts.extend(chunk.iter().zip(status.accounts).filter_map(|(&account, holds)| {
                Some((account, HeldAccount { holds: holds?, entry_count, inquiry: None }))
            }));
        }
        Ok(held_accounts)
    }

    /// Returns the newest inquiry that has a balance of `accounts`, which a seizure must name.
    pub(super) async fn query_newest_inquiry(&self, accounts: &HeldAccounts) -> Result<Option<InquiryId>> {
        let sequences = accounts.values().filter_map(|held| Some(held.inquiry.as_ref()?.sequence));
        let Some(sequence) = sequences.max() else { return Ok(None) };
        let inquiry = self.ledger.query_ledger(GetInquiryId(sequence)).await?;
        Ok(Some(inquiry.ok_or_else(|| anyhow::anyhow!("entry {sequence} is not a hold or balance order"))?))
    }

    /// Adds the balances to `accounts`. Those that are not decrypted within `timeout` stay pending.
    pub(super) async fn add_balances(self: &Arc<Self>, accounts: &mut HeldAccounts, timeout: Duration) -> Result<()> {
        let (deadline, records) = (Instant::now() + timeout, &self.storage.records);
        let mut pending = Vec::from_iter(accounts.iter_mut());
        let mut is_requested = false;
        loop {
            let balances_stored = self.balances_stored.notified();
            records.read(|connection| {
                pending.iter_mut().try_for_each(|(id, held)| held.read_inquiry(connection, &self.directory, id))
            })?;
            pending.retain(|(_, held)| held.get_pending_inquiry().is_some());
            if pending.is_empty() {
                return Ok(());
            }
            if !std::mem::replace(&mut is_requested, true) {
                self.request_balances(
                    pending.iter().filter_map(|(id, held)| Some((*id, held.get_pending_inquiry()?))),
                )?;
            }
            if timeout_at(deadline, balances_stored).await.is_err() {
                return Ok(());
            }
        }
    }

    fn request_balances<'a>(
        self: &Arc<Self>,
        inquiries: impl Iterator<Item = (&'a AccountId, &'a Inquiry)>,
    ) -> Result<()> {
        let mut order_ids = BTreeSet::new();
        self.storage.records.write(|connection| {
            let sql =
                "UPDATE balance_inquiries SET is_requested = balance ISNULL WHERE account_id = ? AND sequence = ?";
            for (account, inquiry) in inquiries {
                connection.prepare_cached(sql)?.execute((encode(account), inquiry.sequence.0))?;
                order_ids.insert(inquiry.order_id);
            }
            Ok(())
        })?;
        order_ids.into_iter().for_each(|order_id| self.balance_jobs.start_job(self, order_id));
        Ok(())
    }

    /// The job that decrypts the requested balances of the balance order `order_id`.
    pub(super) async fn collect_balances(&self, order_id: OrderId) -> Result<()> {
        let sql = "SELECT account_id FROM balance_inquiries WHERE order_id = ? AND is_requested";
        let mut accounts: Vec<AccountId> = self.storage.records.read(|connection| {
            query_rows(connection, sql, [order_id.to_string()], |row| row.decode_column("account_id"))
        })?;
        // Custodians trace adjacent accounts together.
        accounts.sort_unstable();
        let collector = Collector {
            committees: self.directory.committees.clone(),
            ledger: self.ledger.get_validator().clone(),
            custodians: self.ledger.custodians.clone(),
            recipient: Recipient::Bank(self.directory.secrets.read_result_key()?),
        };
        let submit_blame = |evidence| {
            let action = BankAction::Blame(Box::new(evidence));
            match self.storage.records.write(|connection| self.operations.insert_operation(connection, action)) {
                Ok(operation_id) => self.operations.start_submission(operation_id),
                Err(error) => tracing::warn!(%order_id, %error, "cannot store the evidence of bad shares"),
            }
        };
        for chunk in accounts.chunks(ACCOUNTS_PER_COLLECTION) {
            let (context, chunk) = (self.tasks.context.child("collector"), chunk.iter().copied().collect());
            let balances = collector.collect_balances(&context, order_id, &chunk, &submit_blame).await?;
            let mut held_accounts = self.query_holds(chunk).await?;
            self.storage.records.write(|connection| {
                let sql = "UPDATE balance_inquiries SET balance = ?, is_requested = FALSE
                           WHERE account_id = ? AND sequence = ? AND order_id = ?";
                for (account, sum) in &balances.sums {
                    let values = (sum.0.to_string(), encode(account), balances.sequence.0, order_id.to_string());
                    connection.prepare_cached(sql)?.execute(values)?;
                }
                for (account, held) in &mut held_accounts {
                    held.limit_inquiries(balances.sequence);
                    held.read_inquiry(connection, &self.directory, account)?;
                    for hold in &held.holds.holds {
                        if let Some(CaughtAmount::Known { amount, time_ms }) = held.find_caught_amount(&hold.id) {
                            insert_caught_amount(
                                connection,
                                (account, &hold.id),
                                (balances.sequence, time_ms),
                                amount,
                            )?;
                        }
                    }
                }
                Ok(())
            })?;
            self.balances_stored.notify_waiters();
        }
        Ok(())
    }
}
