//! Revocations of officers' credentials, in the 32 bytes that an anchor has for one.
//!
//! The first half is a random id, and the second a keyed hash of the username. Release 0.2.0 put a keyed hash of the
//! password hash there, which names nobody in a backup that has another password. Release 0.3.0 also named a discarded
//! draft, with a keyed hash of its id in all 32 bytes. The same bytes can have a rejected transfer request, or a
//! payout file's [`AnchoredPeriod`].

use rusqlite::{Connection, OptionalExtension as _};
use septet_crypto::Digest;

use super::AuditLog;
use crate::{
    Result,
    model::{RequestDecision, Transfer},
    service::transfers::{AnchoredPeriod, encode_rejection, read_state},
};

pub(crate) const ID_BYTES: usize = 16;
pub(crate) const CREDENTIALS_DOMAIN: &str = "septet/console/revoked-credentials/v1";
pub(crate) const USERNAME_DOMAIN: &str = "septet/console/revoked-officer/v1";

/// A revocation that no anchor has yet.
pub(super) enum PendingRevocation {
    Officer([u8; ID_BYTES], String),
    PasswordHash(String),
    Rejection(Transfer, RequestDecision),
    FilePeriod(AnchoredPeriod),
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
        if let Some(period) = AnchoredPeriod::find_pending(connection)? {
            return Ok(Some(Self::FilePeriod(period)));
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
            Self::FilePeriod(period) => period.mark_anchored(connection),
        }?;
        Ok(())
    }
}

impl AuditLog {
    pub(super) fn encode_revocation(&self, revocation: &PendingRevocation) -> Digest {
        match revocation {
            PendingRevocation::Officer(revocation_id, username) => {
                let mut encoding = self.storage.key.hash_value(USERNAME_DOMAIN, username);
                encoding.0[..ID_BYTES].copy_from_slice(revocation_id);
                encoding
            }
            PendingRevocation::PasswordHash(hash) => self.storage.key.hash_value(CREDENTIALS_DOMAIN, hash),
            PendingRevocation::Rejection(transfer, decision) => encode_rejection(&self.storage.key, transfer, decision),
            PendingRevocation::FilePeriod(period) => period.to_digest(),
        }
    }

    /// Returns whether a restore on another disk would undo a revocation.
    pub fn has_pending_revocation(&self) -> bool {
        self.storage.records.read(PendingRevocation::find).is_ok_and(|revocation| revocation.is_some())
    }
}
