//! Applies the revocations of officers' credentials that a restored database lacks.

use rusqlite::Connection;
use septet_crypto::Digest;

use super::Reconciler;
use crate::{
    Result,
    model::OfficerStatus,
    service::{
        audit::{CREDENTIALS_DOMAIN, ID_BYTES, USERNAME_DOMAIN},
        officers::replace_credentials,
    },
    storage::query_rows,
};

impl Reconciler {
    /// Disables the officer or withdraws the draft that an anchor's `encoding` names, unless the database knows of it.
    pub(super) fn apply_revocation(&self, connection: &Connection, encoding: Digest) -> Result<()> {
        self.orders.apply_discarded_draft(connection, encoding)?;
        let sql = "SELECT username, coalesce(password_hash, '') FROM officers";
        for (username, password_hash) in query_rows(connection, sql, (), |row| <(String, String)>::try_from(row))? {
            let key = &self.storage.key;
            if key
                .list_hashes(USERNAME_DOMAIN, &username)
                .iter()
                .any(|hash| hash.0[ID_BYTES..] == encoding.0[ID_BYTES..])
                || key.list_hashes(CREDENTIALS_DOMAIN, &password_hash).contains(&encoding)
            {
                let sql = "INSERT OR IGNORE INTO revocations VALUES (?, ?, FALSE, FALSE)";
                connection.execute(sql, (&encoding.0[..ID_BYTES], username))?;
            }
        }
        self.apply_lost_revocations(connection)
    }

    /// Disables every officer of the backup, because an anchor under a lost result key can name any of them.
    pub(super) fn revoke_all_credentials(&self, connection: &Connection) -> Result<()> {
        let sql = "INSERT INTO revocations (username, is_pending, is_applied)
                   SELECT username, FALSE, FALSE FROM officers WHERE status != 'disabled' AND NOT is_newly_provisioned";
        let officer_count = connection.execute(sql, ())?;
        if officer_count > 0 {
            tracing::warn!(
                officer_count,
                "an anchor after the backup needs a lost result key, so officers are disabled"
            );
        }
        self.apply_lost_revocations(connection)
    }

    /// Applies the revocations that come from anchors or from a replaced database.
    pub(super) fn apply_lost_revocations(&self, connection: &Connection) -> Result<()> {
        let sql = "SELECT DISTINCT username FROM revocations JOIN officers USING (username)
                   WHERE NOT is_applied AND NOT is_newly_provisioned AND status != 'disabled'";
        for username in query_rows(connection, sql, (), |row| row.get::<_, String>(0))? {
            replace_credentials(connection, &username, OfficerStatus::Disabled, None)?;
            // Its trigger has added a revocation, which would disable the officer in the newer backups too.
            connection.execute("DELETE FROM revocations WHERE rowid = (SELECT max(rowid) FROM revocations)", ())?;
            let detail = "the credentials were revoked after the backup";
            self.audit_log.get_audit_writer().log_console_action(connection, "disable_officer", username, detail)?;
        }
        Ok(connection.execute("UPDATE revocations SET is_applied = TRUE WHERE NOT is_applied", ()).map(drop)?)
    }
}
