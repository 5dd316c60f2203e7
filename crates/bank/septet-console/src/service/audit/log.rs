//! Writes and reads the audit log. An action and its entry are one transaction.

use std::{collections::HashSet, fmt::Display, io::Write, sync::Arc, time::Duration};

use parking_lot::Mutex;
use rusqlite::{Connection, OptionalExtension as _, Row};
use septet_crypto::{Digest, OrderId, PublicKey, Signature, SigningKey, hash_value};

use super::AuditLog;
use crate::{
    ErrorCode, Result,
    error::require,
    model::{AuditEntry, AuditHead, AuditVerification, EXPORT_LOG_ACTION, MISSING_ENTRIES_ACTION, Page, PageQuery},
    service::{ExportedFile, Officer, Permission},
    storage::{Search, query_rows},
    time::{MINUTE_MS, get_time_ms},
};

const ENTRIES_PER_READ: usize = 10_000;
/// An export does not wait longer for the ledger.
const ANCHOR_QUERY_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_SEARCH_BYTES: usize = 1000;
/// A search covers the time as the page prints it, which depends on the time zone and so cannot be stored.
/// It also covers the case of the entry's order, and that of the freeze which the order lifts.
const SEARCHABLE_ENTRIES: &str = "(
    SELECT number, time_ms, officer, action, subject, detail, hash, signature,
           coalesce((SELECT lifts FROM orders WHERE order_id = subject), subject) AS order_id,
           search_text || ' ' || format_time(time_ms) || coalesce(
               (SELECT ' ' || own.court || ' ' || own.case_number || coalesce(' ' || lifted.case_number, '')
                FROM orders own LEFT JOIN orders lifted ON lifted.order_id = own.lifts
                WHERE own.order_id = subject), '') AS search_text
    FROM audit_log)";

/// The current minute and the views logged in it. A page that refreshes itself is logged once per minute.
#[derive(Default)]
pub(super) struct RecentViews(Mutex<(u64, HashSet<Digest>)>);

/// Signs and appends the entries of one bank's log.
pub(crate) struct AuditWriter<'a> {
    pub key: &'a SigningKey,
    pub empty_head: AuditHead,
}

impl AuditWriter<'_> {
    pub fn read_head(&self, connection: &Connection) -> Result<AuditHead> {
        let sql = "SELECT number, hash FROM audit_log ORDER BY number DESC LIMIT 1";
        let head = connection
            .prepare_cached(sql)?
            .query_one((), |row| Ok(AuditHead { entry_count: row.get(0)?, hash: Digest(row.get(1)?) }));
        Ok(head.optional()?.unwrap_or(self.empty_head))
    }

    /// Appends an entry whose `fields` are the officer, the action, the subject and the detail.
    pub fn append_entry(&self, connection: &Connection, fields: [&str; 4]) -> Result<()> {
        let head = self.read_head(connection)?;
        let [officer, action, subject, detail] = fields.map(String::from);
        let entry = AuditEntry {
            number: head.entry_count + 1,
            time_ms: get_time_ms(),
            officer,
            action,
            subject,
            detail,
            hash: head.hash,
            signature: Signature([0; 64]),
        };
        let hash = entry.compute_hash(&head.hash);
        let AuditEntry { number, time_ms, officer, action, subject, detail, .. } = entry;
        let values = (number, time_ms, officer, action, subject, detail, hash.0, self.key.sign(&hash).0);
        connection.prepare_cached("INSERT INTO audit_log VALUES (?, ?, ?, ?, ?, ?, ?, ?)")?.execute(values)?;
        Ok(())
    }

    /// Logs what the console has done by itself.
    pub fn log_console_action(
        &self,
        connection: &Connection,
        action: &str,
        subject: impl Display,
        detail: impl Display,
    ) -> Result<()> {
        self.append_entry(connection, ["(console)", action, &subject.to_string(), &detail.to_string()])
    }
}

fn read_entry(row: &Row<'_>) -> rusqlite::Result<AuditEntry> {
    Ok(AuditEntry {
        number: row.get("number")?,
        time_ms: row.get("time_ms")?,
        officer: row.get("officer")?,
        action: row.get("action")?,
        subject: row.get("subject")?,
        detail: row.get("detail")?,
        hash: Digest(row.get("hash")?),
        signature: Signature(row.get("signature")?),
    })
}

/// Fails unless one of `console_keys` has signed the last entry. An entry under an older key would break the chain.
pub(crate) fn check_last_signer(connection: &Connection, console_keys: &[PublicKey]) -> Result<()> {
    let sql = "SELECT * FROM audit_log ORDER BY number DESC LIMIT 1";
    let Some(entry) = connection.query_one(sql, (), read_entry).optional()? else { return Ok(()) };
    require!(
        console_keys.iter().any(|key| key.verify(&entry.hash, &entry.signature)),
        Conflict,
        "entry {} of the audit log is signed by a console key that committees.bin does not list; start the bank, \
         which fetches that file, and wait until its console is ready",
        entry.number
    );
    Ok(())
}

impl AuditLog {
    pub fn get_audit_writer(&self) -> AuditWriter<'_> {
        AuditWriter { key: &self.console_key, empty_head: AuditHead::new(&self.genesis, self.bank) }
    }

    pub fn log_action(
        &self,
        connection: &Connection,
        username: &str,
        action: &str,
        subject: impl Display,
        detail: impl Display,
    ) -> Result<()> {
        self.get_audit_writer().append_entry(connection, [username, action, &subject.to_string(), &detail.to_string()])
    }

    /// Logs an action in the transaction that makes it. It fails if the token was revoked after the request began.
    pub fn log_officer_action(
        &self,
        connection: &Connection,
        officer: &Officer,
        action: &str,
        subject: impl Display,
        detail: impl Display,
    ) -> Result<()> {
        require!(
            connection.prepare_cached("SELECT 1 FROM tokens WHERE token_hash = ?")?.exists([officer.token_hash])?,
            Unauthenticated,
            "the session or API token was revoked during the request"
        );
        self.log_action(connection, &officer.username, action, subject, detail)
    }

    /// Logs an export. Call it before the data leaves the service.
    pub fn log_export(
        &self,
        officer: &Officer,
        action: &str,
        subject: impl Display,
        detail: impl Display,
    ) -> Result<()> {
        self.storage.records.write(|connection| self.log_officer_action(connection, officer, action, subject, detail))
    }

    /// Logs a view, unless the officer made the identical one in the current minute.
    pub fn log_view(&self, officer: &Officer, action: &str, subject: impl Display, detail: &str) -> Result<()> {
        let minute = get_time_ms() / MINUTE_MS;
        let view_hash =
            hash_value("septet/console/view/v1", &(minute, &officer.username, action, subject.to_string(), detail));
        if self.recent_views.0.lock().1.contains(&view_hash) {
            return Ok(());
        }
        self.log_export(officer, action, subject, detail)?;
        let (logged_minute, view_hashes) = &mut *self.recent_views.0.lock();
        if std::mem::replace(logged_minute, minute) != minute {
            view_hashes.clear();
        }
        view_hashes.insert(view_hash);
        Ok(())
    }

    /// Logs the view of one page of a list. Search text can come from a result, so only its keyed hash is logged.
    pub fn log_page_view(
        &self,
        officer: &Officer,
        action: &str,
        subject: impl Display,
        query: &PageQuery,
    ) -> Result<()> {
        require!(query.search.len() <= MAX_SEARCH_BYTES, InvalidInput, "search has more than {MAX_SEARCH_BYTES} bytes");
        let search_hash = self.storage.key.hash_value("septet/console/search/v1", &query.search);
        let search = if query.search.is_empty() {
            String::new()
        } else {
            format!(", search {}", hex::encode(&search_hash.0[..4]))
        };
        let range = query.to_range(usize::MAX);
        self.log_view(officer, action, subject, &format!("rows {} to {}{search}", range.start + 1, range.end))
    }

    /// Lists the entries up to `last_number`, by default all, newest first. Also returns that number.
    ///
    /// The entries of `order_ids`, and of their lifts, match the search text too.
    pub fn list_audit_entries(
        &self,
        officer: &Officer,
        query: &PageQuery,
        last_number: Option<u64>,
        order_ids: &[OrderId],
    ) -> Result<(Page<AuditEntry>, u64)> {
        officer.check_permission(Permission::ViewAuditLog)?;
        self.log_page_view(officer, "view_audit_log", "", query)?;
        self.storage.records.read(|connection| {
            let entry_count = self.get_audit_writer().read_head(connection)?.entry_count;
            let last_number = last_number.unwrap_or(entry_count);
            let mut search = Search::new(SEARCHABLE_ENTRIES);
            search.add_filter("number <= CAST(? AS INTEGER)", Some(last_number).filter(|&number| number < entry_count));
            let page = search.add_words_or_orders(&query.search, order_ids)?.read_page(
                connection,
                "number DESC",
                query,
                read_entry,
            )?;
            Ok((page, last_number))
        })
    }

    fn read_entries_after(&self, number: u64) -> Result<Vec<AuditEntry>> {
        let sql = "SELECT * FROM audit_log WHERE number > ? ORDER BY number LIMIT ?";
        self.storage.records.read(|connection| query_rows(connection, sql, (number, ENTRIES_PER_READ), read_entry))
    }

    /// Checks every hash and signature of the stored log, and compares it with its newest anchor on the ledger.
    pub async fn verify_audit_log(&self, officer: &Officer) -> Result<AuditVerification> {
        officer.check_permission(Permission::ViewAuditLog)?;
        let anchor = self.check_newest_anchor().await?;
        self.log_export(officer, "verify_audit_log", "", "")?;
        let mut head = AuditHead::new(&self.genesis, self.bank);
        let mut gaps = Vec::new();
        let mut console_keys = AuditHead::list_console_keys(&self.directory.committees, self.bank);
        loop {
            let entries = self.read_entries_after(head.entry_count)?;
            let verdict = tokio::task::block_in_place(|| head.verify_entries(&mut console_keys, &entries));
            verdict.map_err(|error| ErrorCode::Conflict.with_message(error))?;
            gaps.extend(entries.iter().filter(|entry| entry.action == MISSING_ENTRIES_ACTION).cloned());
            if entries.len() < ENTRIES_PER_READ {
                return Ok(AuditVerification { head, anchor, gaps });
            }
        }
    }

    /// Exports the log with one JSON entry per line. The export's own entry is the last, and names the log's anchor.
    pub async fn export_audit_log(self: &Arc<Self>, officer: &Officer) -> Result<ExportedFile> {
        officer.check_permission(Permission::ViewAuditLog)?;
        let detail = match tokio::time::timeout(ANCHOR_QUERY_TIMEOUT, self.check_newest_anchor()).await {
            Ok(Ok(Some(anchor))) => anchor.to_string(),
            Ok(Ok(None)) => "no anchor on the ledger matches the log".to_owned(),
            Ok(Err(_)) | Err(_) => "the ledger is unavailable, so the log was not compared with it".to_owned(),
        };
        let head = self.storage.records.write(|connection| {
            self.log_officer_action(connection, officer, EXPORT_LOG_ACTION, "", detail)?;
            self.get_audit_writer().read_head(connection)
        })?;
        let audit_log = self.clone();
        let write_content =
            Box::new(move |output: &mut dyn Write| Ok(audit_log.write_entries(output, head.entry_count)?));
        Ok(ExportedFile {
            name: format!("audit-log-bank-{}.jsonl", self.bank),
            media_type: "application/jsonl",
            write_content,
        })
    }

    fn write_entries(&self, output: &mut dyn Write, entry_count: u64) -> Result<()> {
        self.storage.records.read(|connection| {
            let sql = "SELECT * FROM audit_log WHERE number <= ? ORDER BY number";
            for entry in connection.prepare(sql)?.query_map([entry_count], read_entry)? {
                serde_json::to_writer(&mut *output, &entry?).map_err(std::io::Error::from)?;
                output.write_all(b"\n")?;
            }
            Ok(())
        })
    }
}
