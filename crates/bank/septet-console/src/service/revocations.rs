//! Revocations of officers' credentials, in the 32 bytes that an anchor has for one.
//!
//! The first half is a random id, and the second a keyed hash of the username. Release 0.2.0 put a keyed hash of the
//! password hash there, which names nobody in a backup that has another password. Release 0.3.0 also named a discarded
//! draft, with a keyed hash of its id in all 32 bytes. [`super::rejections`] has the form of a rejected transfer request.

use rusqlite::{Connection, OptionalExtension as _};
use septet_crypto::Digest;

use super::{Console, officers::replace_credentials, request_states::read_state};
use crate::{
    Result,
    model::{OfficerStatus, RequestDecision, Transfer},
    storage::query_rows,
};

const ID_BYTES: usize = 16;
const CREDENTIALS_DOMAIN: &str = "septet/console/revoked-credentials/v1";
const USERNAME_DOMAIN: &str = "septet/console/revoked-officer/v1";

/// A revocation that no anchor has yet.
pub(super) enum PendingRevocation {
    Officer([u8; ID_BYTES], String),
    PasswordHash(String),
    Rejection(Transfer, RequestDecision),
}

impl PendingRevocation {
    /// Returns any one of them.
    pub fn find(connection: &Connection) -> Result<Option<Self>> {
        let sql = "SELECT revocation_id, username FROM revocations WHERE is_pending
                   UNION ALL SELECT NULL, password_hash FROM pending_revocations
                   LIMIT 1";
        let revocation = connection.prepare_cached(sql)?.query_one((), |row| {
            Ok(match row.try_into()? {
                (Some(revocation_id), username) => Self::Officer(revocation_id, username),
                (None, password_hash) => Self::PasswordHash(password_hash),
            })
        });
        if let Some(revocation) = revocation.optional()? {
            return Ok(Some(revocation));
        }
        let sql = "SELECT decided_requests.* FROM decided_requests, console_state WHERE needs_anchor AND is_anchored
                   LIMIT 1";
        let state = connection.prepare_cached(sql)?.query_one((), read_state).optional()?;
        Ok(state.and_then(|(request, decision)| Some(Self::Rejection(request.transfer, decision?))))
    }

    pub fn mark_anchored(&self, connection: &Connection) -> Result<()> {
        match self {
            Self::Officer(revocation_id, _) => {
                connection.execute("UPDATE revocations SET is_pending = FALSE WHERE revocation_id = ?", [revocation_id])
            }
            Self::PasswordHash(hash) => {
                connection.execute("DELETE FROM pending_revocations WHERE password_hash = ?", [hash])
            }
            Self::Rejection(_, decision) => {
                let sql = "UPDATE decided_requests SET needs_anchor = FALSE WHERE request_number = ?";
                connection.execute(sql, [decision.request_number])
            }
        }?;
        Ok(())
    }
}

impl Console {
    pub(super) fn encode_revocation(&self, revocation: &PendingRevocation) -> Digest {
        match revocation {
            PendingRevocation::Officer(revocation_id, username) => {
                let mut encoding = self.storage.key.hash_value(USERNAME_DOMAIN, username);
                encoding.0[..ID_BYTES].copy_from_slice(revocation_id);
                encoding
            }
            PendingRevocation::PasswordHash(hash) => self.storage.key.hash_value(CREDENTIALS_DOMAIN, hash),
            PendingRevocation::Rejection(transfer, decision) => self.encode_rejection(transfer, decision),
        }
    }

    /// Returns whether a restore on another disk would undo a revocation.
    pub fn has_pending_revocation(&self) -> bool {
        self.storage.records.read(PendingRevocation::find).is_ok_and(|revocation| revocation.is_some())
    }

    /// Disables the officer or withdraws the draft that an anchor's `encoding` names, unless the database knows of it.
    pub(super) fn apply_revocation(&self, connection: &Connection, encoding: Digest) -> Result<()> {
        self.apply_discarded_draft(connection, encoding)?;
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
            self.get_audit_writer().log_console_action(connection, "disable_officer", username, detail)?;
        }
        Ok(connection.execute("UPDATE revocations SET is_applied = TRUE WHERE NOT is_applied", ()).map(drop)?)
    }
}
