//! Reads each bank's statements: from its own console, and from the other consoles, which relay them.

use std::{sync::Arc, time::Duration};

use rusqlite::{Connection, OptionalExtension as _};
use septet_crypto::{BankId, MAX_FAULTY_BANKS, OrderId, PublicKey, Signature, encode, hash_value};
use septet_ledger::Order;
use septet_messages::console::{
    ConsoleRequest, ConsoleResponse, FEED_POLL_TIMEOUT, FeedCursor, MAX_FEED_PAGE_SIZE, SignedStatement, Statement,
    StatementKind,
};

use super::{
    Orders,
    decisions::{insert_statement, normalize_reason},
    download::{charge_quota, check_quota, needs_download, request_download},
    jobs::Job,
};
use crate::{
    ErrorCode, Result,
    error::require,
    model::OrderStatus,
    service::{order_store::find_order, tasks::FailureTracker},
};

const RETRY_DELAY: Duration = Duration::from_millis(250);
/// Limits how often one bank can make this console sync its database.
const MIN_PAGE_INTERVAL: Duration = Duration::from_millis(10);
/// A longer wait for a connection to a console counts as a failure.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);
/// A connected author may have lost statements with its disk, or withhold them from one reader.
const RELAY_POLL_INTERVAL: Duration = Duration::from_secs(30);
/// A feed that is not read to its end within this time counts as unread.
const FEED_END_TIMEOUT: Duration = Duration::from_secs(3);
/// The feed of a bank is not read while this many downloads of uncommitted orders that it approved are pending.
const MAX_PENDING_DOWNLOADS: usize = 2 * MAX_FEED_PAGE_SIZE;
const BYTES_CHARGED_PER_STATEMENT: usize = 1 << 10;

/// The statements of `author` as the console of `server` has them.
#[derive(Clone, Copy, Debug)]
struct FeedSource {
    server: BankId,
    author: BankId,
}

impl FeedSource {
    fn is_relayed(self) -> bool {
        self.server != self.author
    }

    /// The author signs its feed with its current `console_key`, so a new key starts the feed again.
    fn read_cursor(self, connection: &Connection, console_key: &PublicKey) -> Result<Option<FeedCursor>> {
        let sql = "SELECT cursor FROM peer_cursors WHERE bank = ?1 AND ?1 = ?2 AND console_key = ?3
                   UNION ALL SELECT cursor FROM relay_cursors WHERE relay = ?1 AND author = ?2";
        let key = (self.server.get(), self.author.get(), encode(console_key));
        Ok(connection.prepare_cached(sql)?.query_one(key, |row| row.get(0)).optional()?)
    }

    fn write_cursor(self, connection: &Connection, console_key: &PublicKey, cursor: FeedCursor) -> Result<()> {
        let (server, author) = (self.server.get(), self.author.get());
        if self.is_relayed() {
            connection
                .prepare_cached("REPLACE INTO relay_cursors VALUES (?, ?, ?)")?
                .execute((server, author, cursor))?;
        } else {
            let values = (author, cursor, encode(console_key));
            connection.prepare_cached("REPLACE INTO peer_cursors VALUES (?, ?, ?)")?.execute(values)?;
        }
        Ok(())
    }
}

fn check_capacity(connection: &Connection, author: BankId) -> Result<()> {
    check_quota(connection, author)?;
    let sql =
        "SELECT count(*) FROM pending_downloads LEFT JOIN orders USING (order_id) WHERE bank = ? AND sequence IS NULL";
    let download_count: usize = connection.prepare_cached(sql)?.query_one([author.get()], |row| row.get(0))?;
    require!(download_count < MAX_PENDING_DOWNLOADS, Unavailable, "{download_count} downloads are pending");
    Ok(())
}

impl Orders {
    /// Records a statement of this bank and appends it to the feed. Call [`Self::notify_readers`] after the commit.
    pub(super) fn publish_statement(&self, connection: &Connection, statement: &Statement) -> Result<()> {
        append_own_statement(connection, statement)?;
        insert_statement(connection, self.bank, statement)?;
        self.tally_statements(connection, statement.order_id).map(drop)
    }

    /// Wakes the consoles that wait for statements of `author`.
    pub(super) fn notify_readers(&self, author: BankId) {
        self.feeds_extended[author.to_index()].notify_waiters();
    }

    pub(super) fn follow_feeds(self: &Arc<Self>) {
        for &server in self.peers.clients.keys() {
            for author in BankId::ALL {
                let source = FeedSource { server, author };
                match author {
                    _ if author == server => self.tasks.spawn_task(self.clone().follow_author(source)),
                    _ if author == self.bank => self.tasks.spawn_task(self.clone().recover_own_statements(source)),
                    _ => self.tasks.spawn_task(self.clone().follow_relay(source)),
                };
            }
        }
    }

    /// Waits until this console has the statements that the other banks made before this call, and lists the banks for
    /// which it cannot tell.
    pub(super) async fn list_unread_banks(&self) -> Vec<BankId> {
        let find_unread = |bank| async move {
            let result = tokio::time::timeout(FEED_END_TIMEOUT, self.wait_for_feed_end(bank)).await;
            (!matches!(result, Ok(Ok(())))).then_some(bank)
        };
        futures::future::join_all(self.peers.clients.keys().copied().map(find_unread))
            .await
            .into_iter()
            .flatten()
            .collect()
    }

    async fn wait_for_feed_end(&self, bank: BankId) -> Result<()> {
        while !self.is_feed_read(FeedSource { server: bank, author: bank }).await? {
            tokio::time::sleep(RETRY_DELAY).await;
        }
        Ok(())
    }

    /// Returns whether this console has read the newest statement of `source`.
    async fn is_feed_read(&self, source: FeedSource) -> Result<bool> {
        let request = if source.is_relayed() {
            ConsoleRequest::GetRelayedFeedEnd(source.author)
        } else {
            ConsoleRequest::GetFeedEnd
        };
        let ConsoleResponse::FeedEnd(end) = self.peers.call_peer(source.server, request, FEED_END_TIMEOUT).await?
        else {
            return Err(ErrorCode::Unavailable.with_message("the response is not the end of a feed"));
        };
        let console_key = &self.directory.get_committee().get_bank(source.author).console_key;
        Ok(end.is_none()
            || end == self.storage.records.read(|connection| source.read_cursor(connection, console_key))?)
    }

    /// Reads what a standby has published for this bank before this call, and lists the relays that did not answer in time.
    pub(super) async fn read_own_statements(self: &Arc<Self>) -> Vec<BankId> {
        let read_relay = |server| async move {
            let source = FeedSource { server, author: self.bank };
            loop {
                match self.is_feed_read(source).await {
                    Ok(true) => return,
                    Ok(false) => _ = self.read_relay_page(source).await,
                    // A console that resumes after a pause first finds its connections closed.
                    Err(_) => tokio::time::sleep(RETRY_DELAY).await,
                }
            }
        };
        let find_silent = |server| async move {
            tokio::time::timeout(CONNECTION_TIMEOUT, read_relay(server)).await.is_err().then_some(server)
        };
        futures::future::join_all(self.peers.clients.keys().copied().map(find_silent))
            .await
            .into_iter()
            .flatten()
            .collect()
    }

    async fn follow_author(self: Arc<Self>, source: FeedSource) {
        let mut failures = FailureTracker::new("follow_feed", source.author);
        loop {
            let _ = tokio::time::timeout(CONNECTION_TIMEOUT, self.peers.clients[&source.server].wait_until_connected())
                .await;
            let result = self.read_feed_page(source).await;
            failures.record_result(&result);
            tokio::time::sleep(if result.is_ok() { MIN_PAGE_INTERVAL } else { RETRY_DELAY }).await;
        }
    }

    /// Reads from the relay continuously while the author is unreachable, and periodically otherwise.
    async fn follow_relay(self: Arc<Self>, source: FeedSource) {
        loop {
            while self.read_relay_page(source).await == Some(MAX_FEED_PAGE_SIZE) {}
            let _ =
                tokio::time::timeout(RELAY_POLL_INTERVAL, self.peers.clients[&source.author].wait_until_disconnected())
                    .await;
        }
    }

    /// Reads back the statements that this bank has lost with its disk, or made after its backup.
    ///
    /// It then keeps reading, because a standby can act for the bank while this console hangs.
    async fn recover_own_statements(self: Arc<Self>, source: FeedSource) {
        loop {
            self.read_relay_page(source).await;
        }
    }

    /// Returns the number of statements, or `None` after a failure. [`Self::follow_author`] reports a failing console.
    async fn read_relay_page(self: &Arc<Self>, source: FeedSource) -> Option<usize> {
        self.peers.clients[&source.server].wait_until_connected().await;
        let result = self.read_feed_page(source).await;
        tokio::time::sleep(RETRY_DELAY).await;
        result.inspect_err(|error| tracing::debug!(?source, %error, "no relayed feed page")).ok()
    }

    /// Reads and stores one page, and returns its number of statements.
    async fn read_feed_page(self: &Arc<Self>, source: FeedSource) -> Result<usize> {
        let FeedSource { server, author } = source;
        let console_key = &self.directory.get_committee().get_bank(author).console_key;
        let cursor = self.storage.records.read(|connection| {
            check_capacity(connection, author)?;
            source.read_cursor(connection, console_key)
        })?;
        let request = ConsoleRequest::ReadFeed { author, cursor };
        let mut page = match self.peers.call_peer(server, request, 3 * FEED_POLL_TIMEOUT).await? {
            ConsoleResponse::Feed(None) => return Ok(0),
            ConsoleResponse::Feed(Some(page)) if (1..=MAX_FEED_PAGE_SIZE).contains(&page.statements.len()) => page,
            _ => return Err(ErrorCode::Unavailable.with_message("the response is not a valid feed page")),
        };
        let statement_count = page.statements.len();
        if source.is_relayed() {
            page.statements = self
                .storage
                .records
                .read(|connection| select_unknown_statements(connection, author, page.statements))?;
        }
        let invalid_statements = self.remove_invalid_statements(author, &mut page.statements).await?;
        let mut jobs = Vec::new();
        let mut submissions = Vec::new();
        self.storage.records.write(|connection| {
            // The server pays for what it causes with a statement that no current key verifies.
            for signed in invalid_statements {
                let order_id = signed.statement.order_id;
                if check_capacity(connection, server).is_err() {
                    break;
                } else if !matches!(signed.statement.kind, StatementKind::Approval(_)) {
                    page.statements.extend(self.confirm_former_statement(connection, source, signed)?);
                } else if find_order(connection, order_id)?.is_none() {
                    // An approval under a replaced key may be all that names a pending order.
                    jobs.push(request_download(connection, order_id, server)?);
                }
            }
            let mut new_count = 0;
            for signed_statement in &page.statements {
                if self.store_statement(connection, source, signed_statement)? {
                    new_count += 1;
                    match self.apply_statement(connection, author, &signed_statement.statement)? {
                        Some(Job::SubmitOrder(order_id)) => {
                            submissions.push((order_id, self.compute_backup_delay(connection, order_id)?))
                        }
                        job => jobs.extend(job),
                    }
                }
            }
            // A relay could repeat statements to exhaust their author's quota.
            let charged_count = if source.is_relayed() { new_count } else { statement_count };
            charge_quota(connection, author, charged_count * BYTES_CHARGED_PER_STATEMENT)?;
            source.write_cursor(connection, console_key, page.cursor)
        })?;
        self.notify_readers(author);
        jobs.into_iter().for_each(|job| self.start_job(job));
        submissions.into_iter().for_each(|(order_id, delay)| self.schedule_submission(order_id, delay));
        Ok(statement_count)
    }

    pub(super) fn is_valid_approval(&self, bank: BankId, order_id: OrderId, signature: &Signature) -> bool {
        self.ledger
            .get_approval_key(bank)
            .is_some_and(|key| key.verify(&Order::derive_approval_digest(&order_id), signature))
    }

    /// Returns whether `signed` is a well-formed rejection or withdrawal under `console_key`.
    fn has_signed_reason(&self, signed: &SignedStatement, console_key: &PublicKey) -> bool {
        let (StatementKind::Rejection(reason) | StatementKind::Withdrawal(reason)) = &signed.statement.kind else {
            return false;
        };
        normalize_reason(reason).as_ref() == Ok(reason)
            && signed.verify_signature(&self.genesis.get_ledger_id(), console_key)
    }

    /// Returns a statement under a replaced console key once three relays have served it. One of them is honest, so a
    /// console has received it while the key was valid.
    fn confirm_former_statement(
        &self,
        connection: &Connection,
        FeedSource { server, author }: FeedSource,
        signed: SignedStatement,
    ) -> Result<Option<SignedStatement>> {
        let console_keys = self.banks.list_operator_console_keys(author);
        if !console_keys.iter().rev().skip(1).any(|key| self.has_signed_reason(&signed, key)) {
            return Ok(None);
        }
        let statement_hash = hash_value("septet/console/statement/v1", &signed.statement).0;
        let sql = "INSERT OR IGNORE INTO former_key_statements VALUES (?, ?, ?)";
        let row_count = connection.prepare_cached(sql)?.execute((author.get(), statement_hash, server.get()))?;
        charge_quota(connection, server, row_count * BYTES_CHARGED_PER_STATEMENT)?;
        let sql = "SELECT count(*) FROM former_key_statements WHERE author = ? AND statement_hash = ?";
        let relay_count: usize =
            connection.prepare_cached(sql)?.query_one((author.get(), statement_hash), |row| row.get(0))?;
        Ok((relay_count > MAX_FAULTY_BANKS).then_some(signed))
    }

    /// Returns the removed statements.
    async fn remove_invalid_statements(
        &self,
        author: BankId,
        statements: &mut Vec<SignedStatement>,
    ) -> Result<Vec<SignedStatement>> {
        let console_key = &self.directory.get_committee().get_bank(author).console_key;
        let is_valid = |signed: &SignedStatement| match &signed.statement.kind {
            StatementKind::Approval(signature) => self.is_valid_approval(author, signed.statement.order_id, signature),
            StatementKind::Rejection(_) | StatementKind::Withdrawal(_) => self.has_signed_reason(signed, console_key),
        };
        if tokio::task::block_in_place(|| statements.iter().all(is_valid)) {
            return Ok(Vec::new());
        }
        // The bank may have a new approval key that this bank's ledger does not show yet.
        self.ledger.wait_for_current_ledger().await?;
        Ok(tokio::task::block_in_place(|| statements.extract_if(.., |signed| !is_valid(signed)).collect()))
    }

    /// Stores a valid statement and offers it to the other consoles. Returns whether it is new.
    fn store_statement(&self, connection: &Connection, source: FeedSource, signed: &SignedStatement) -> Result<bool> {
        let FeedSource { author, .. } = source;
        let statement = &signed.statement;
        // Relays could pass two reasons or two signatures around for ever, so only the author replaces either.
        // A void approval is the exception: it is never accepted again.
        if source.is_relayed() && has_statement_of_kind(connection, author, statement)? {
            let is_renewal = matches!(statement.kind, StatementKind::Approval(_))
                && self.find_void_approval(connection, statement.order_id, author)?.is_some();
            if !is_renewal {
                return Ok(false);
            }
        }
        let is_new = insert_statement(connection, author, statement)?;
        if author != self.bank {
            // A known statement may have no relayed copy yet, or only one that a replaced console key has signed.
            let sql = "INSERT INTO relayed_statements (author, number, signed_statement)
                       SELECT ?1, (SELECT coalesce(max(number), 0) + 1 FROM relayed_statements WHERE author = ?1), ?2
                       WHERE NOT EXISTS (SELECT 1 FROM relayed_statements WHERE author = ?1 AND signed_statement = ?2)";
            connection.prepare_cached(sql)?.execute((author.get(), encode(signed)))?;
        } else if is_new {
            append_own_statement(connection, statement)?;
        }
        Ok(is_new)
    }

    /// Updates the order of a new statement, and returns the job that the statement makes necessary.
    fn apply_statement(&self, connection: &Connection, author: BankId, statement: &Statement) -> Result<Option<Job>> {
        let order_id = statement.order_id;
        let order = self.tally_statements(connection, order_id)?;
        let is_own = author == self.bank;
        let own_order = order.as_ref().filter(|order| is_own && order.proposer == self.bank);
        match statement.kind {
            StatementKind::Approval(_) if needs_download(order.as_ref()) => {
                request_download(connection, order_id, author).map(Some)
            }
            StatementKind::Approval(_) => {
                // The order was discarded as a draft before this bank's approval was recovered.
                if let Some(reason) = own_order.and_then(|order| order.withdrawal_reason.clone()) {
                    append_own_statement(connection, &Statement { order_id, kind: StatementKind::Withdrawal(reason) })?;
                    return Ok(Some(Job::RevokeOrder(order_id)));
                }
                Ok(order.filter(|order| order.status == OrderStatus::Approved).map(|_| Job::SubmitOrder(order_id)))
            }
            StatementKind::Withdrawal(_) if is_own => Ok(Some(Job::RevokeOrder(order_id))),
            StatementKind::Rejection(_) if is_own => {
                let sql = "UPDATE orders SET maker = NULL WHERE order_id = ? AND own_decision = 'rejected'";
                Ok(connection.prepare_cached(sql)?.execute([order_id.to_string()]).map(|_| None)?)
            }
            StatementKind::Withdrawal(_) | StatementKind::Rejection(_) => Ok(None),
        }
    }
}

fn append_own_statement(connection: &Connection, statement: &Statement) -> Result<()> {
    Ok(connection.prepare_cached("INSERT INTO feed (statement) VALUES (?)")?.execute([encode(statement)]).map(drop)?)
}

/// Every relay repeats what the author has sent, and a lookup is cheaper than verifying a signature.
fn select_unknown_statements(
    connection: &Connection,
    author: BankId,
    statements: Vec<SignedStatement>,
) -> Result<Vec<SignedStatement>> {
    let mut unknown_statements = Vec::new();
    for signed in statements {
        let is_known = match signed.statement.kind {
            // A different signature may be a renewal under a new approval key.
            StatementKind::Approval(signature) => connection
                .prepare_cached("SELECT 1 FROM statements WHERE order_id = ? AND bank = ? AND approval = ?")?
                .exists((signed.statement.order_id.to_string(), author.get(), signature.0))?,
            _ => has_statement_of_kind(connection, author, &signed.statement)?,
        };
        if !is_known {
            unknown_statements.push(signed);
        }
    }
    Ok(unknown_statements)
}

fn has_statement_of_kind(connection: &Connection, author: BankId, statement: &Statement) -> Result<bool> {
    let column = match statement.kind {
        StatementKind::Approval(_) => "approval",
        StatementKind::Rejection(_) => "rejection_reason",
        StatementKind::Withdrawal(_) => "withdrawal_reason",
    };
    let sql = format!("SELECT 1 FROM statements WHERE order_id = ? AND bank = ? AND {column} NOTNULL");
    Ok(connection.prepare_cached(&sql)?.exists((statement.order_id.to_string(), author.get()))?)
}
