//! Keeps the rejections of transfer requests in anchors, where restored and standby consoles find them.
//!
//! The anchor names the reference as well as the request, because a backup can be older than the request itself.
//!
//! A console can store an approval and stop before it submits the transfer. Its standby then has the request as waiting,
//! and can confirm a rejection. Such a rejection overrules the approval, unless the ledger has the transfer's note before it.

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::{Connection, OptionalExtension as _, Row};
use septet_crypto::{Digest, decode, encode};
use septet_ledger::LedgerEntry;

use super::{
    Transfers,
    payout_notes::create_return_note,
    payouts::parse_payout_reference,
    request_states::{DecisionSource, decide_request, find_request, overrule_rejection, read_decision},
};
use crate::{
    Result,
    matching::derive_identity_key,
    model::{RequestDecision, RequestOutcome, Transfer, TransferKind, TransferRequest, UNKNOWN_TEXT},
    storage::{StorageKey, query_rows},
};

/// The other contents of an anchor start with random bytes. One that equals this names no reference.
const REJECTION_TAG: [u8; 4] = *b"rej1";
const REFERENCE_DOMAIN: &str = "septet/console/rejected-reference/v1";
const OFFICER_DOMAIN: &str = "septet/console/rejecting-officer/v1";

/// A rejection, in the 32 bytes that an anchor has for a revocation.
#[derive(BorshSerialize, BorshDeserialize)]
struct AnchoredRejection {
    tag: [u8; 4],
    request_number: i64,
    reference_hash: [u8; 12],
    officer_hash: [u8; 8],
}

fn truncate_hashes<const N: usize>(hashes: Vec<Digest>) -> Vec<[u8; N]> {
    hashes.iter().map(|hash| hash.0.as_chunks().0[0]).collect()
}

/// Returns one hash for each hashing key, the current one first. No spelling of the reference changes them.
fn list_reference_hashes(key: &StorageKey, kind: TransferKind, reference: &str) -> Vec<[u8; 12]> {
    let value = (kind.to_string(), derive_identity_key(reference));
    truncate_hashes(key.list_hashes(REFERENCE_DOMAIN, &value))
}

fn list_officer_hashes(key: &StorageKey, username: &str) -> Vec<[u8; 8]> {
    truncate_hashes(key.list_hashes(OFFICER_DOMAIN, username))
}

pub(crate) fn encode_rejection(key: &StorageKey, transfer: &Transfer, decision: &RequestDecision) -> Digest {
    let rejection = AnchoredRejection {
        tag: REJECTION_TAG,
        request_number: decision.request_number.cast_signed(),
        reference_hash: list_reference_hashes(key, transfer.kind, &transfer.reference)[0],
        officer_hash: list_officer_hashes(key, &decision.officer)[0],
    };
    Digest(encode(&rejection).try_into().expect("the fields have 32 bytes"))
}

impl Transfers {
    /// Records the rejection that the `encoding` of the anchor in `entry` has, if any, unless the database knows it.
    pub fn apply_rejection(&self, connection: &Connection, encoding: Digest, entry: LedgerEntry) -> Result<()> {
        let time_ms = entry.time_ms;
        let rejection: AnchoredRejection = decode(&encoding.0).map_err(anyhow::Error::from)?;
        let (REJECTION_TAG, Ok(request_number)) = (rejection.tag, u64::try_from(rejection.request_number)) else {
            return Ok(());
        };
        let usernames: Vec<String> = query_rows(connection, "SELECT username FROM officers", (), |row| row.get(0))?;
        let officer = usernames
            .iter()
            .find(|name| list_officer_hashes(&self.storage.key, name).contains(&rejection.officer_hash));
        let officer = officer.map_or(UNKNOWN_TEXT, String::as_str);
        let state = find_request(connection, request_number)?.filter(|(TransferRequest { transfer, .. }, _)| {
            list_reference_hashes(&self.storage.key, transfer.kind, &transfer.reference)
                .contains(&rejection.reference_hash)
        });
        // The console whose note precedes the rejection credits the batch, without looking for one again.
        if let Some((request, decision)) = &state
            && request.transfer.kind == TransferKind::DepositBatch
            && self.has_approval_note(connection, request, Some(entry.sequence))?
        {
            if decision.as_ref().is_none_or(|decision| decision.outcome != RequestOutcome::Rejected) {
                return Ok(());
            }
            overrule_rejection(connection, request_number)?;
            let detail = "another console's approval precedes the rejection";
            return self.audit_log.get_audit_writer().log_console_action(
                connection,
                "discard_rejection",
                request_number,
                detail,
            );
        }
        match state {
            Some((_, Some(RequestDecision { outcome: RequestOutcome::Rejected, .. }))) => return Ok(()),
            Some((_, None)) => {
                let source = DecisionSource::Ledger { officer, time_ms };
                decide_request(connection, request_number, RequestOutcome::Rejected, source)?;
            }
            approved_or_lost => {
                let sql = "INSERT OR IGNORE INTO recovered_rejections VALUES (?, ?, ?, ?)";
                if connection.execute(sql, (rejection.reference_hash, request_number, officer, time_ms))? == 0 {
                    return Ok(());
                }
                approved_or_lost.map(|(request, _)| self.suspend_transfer(connection, &request)).transpose()?;
            }
        }
        let detail = format!("rejected by {officer}");
        self.audit_log.get_audit_writer().log_console_action(connection, "recover_rejection", request_number, detail)
    }

    /// Stops the steps of the approved `request` that do not call [`Self::find_overruling_rejection`].
    fn suspend_transfer(&self, connection: &Connection, request: &TransferRequest) -> Result<()> {
        let sql = "UPDATE open_payouts SET is_uncertain = TRUE WHERE request_number = ?";
        connection.execute(sql, [request.request_number])?;
        let TransferRequest { request_number, transfer, payout_note_count, .. } = request;
        let notes = match transfer.kind {
            TransferKind::Deposit => self.list_approval_notes(*request_number, &transfer.reference),
            TransferKind::Return => vec![create_return_note(parse_payout_reference(transfer)?, *payout_note_count)],
            TransferKind::Payout | TransferKind::DepositBatch => Vec::new(),
        };
        for note in notes {
            let operation_id = note.compute_id(&self.genesis.get_ledger_id(), self.bank);
            let sql = "DELETE FROM operations WHERE operation_id = ? AND sequence ISNULL";
            connection.execute(sql, [operation_id.to_string()])?;
        }
        Ok(())
    }

    /// Returns another console's rejection of the newest request for `reference`, which this console has approved.
    pub(super) fn find_overruling_rejection(
        &self,
        connection: &Connection,
        kind: TransferKind,
        reference: &str,
    ) -> Result<Option<RequestDecision>> {
        let sql = "SELECT 'rejected' AS state, rejection.*
                   FROM recovered_rejections AS rejection CROSS JOIN decided_requests AS request USING (request_number)
                   WHERE reference_hash = ?1 AND request.state = 'approved' AND reference = ?2 AND NOT EXISTS (
                       SELECT 1 FROM decided_requests
                       WHERE request_number > request.request_number AND kind = request.kind AND reference = ?2
                   )";
        let mut rejections = Vec::new();
        for hash in list_reference_hashes(&self.storage.key, kind, reference) {
            rejections.extend(query_rows(connection, sql, (hash, reference), read_decision)?);
        }
        Ok(rejections.pop().flatten())
    }

    /// Rejects every waiting request, because an anchor under a lost result key can have the rejection of any of them.
    pub fn reject_waiting_requests(&self, connection: &Connection) -> Result<()> {
        for number in query_rows(connection, "SELECT request_number FROM transfer_requests", (), |row| row.get(0))? {
            decide_request(connection, number, RequestOutcome::Rejected, DecisionSource::Officer(UNKNOWN_TEXT))?;
            let detail = "an anchor after the backup needs a lost result key";
            self.audit_log.get_audit_writer().log_console_action(connection, "recover_rejection", number, detail)?;
        }
        Ok(())
    }

    /// Returns the newest rejection of a request with the kind of `transfer`, and the letters and digits of its reference.
    pub(super) fn find_rejection(
        &self,
        connection: &Connection,
        transfer: &Transfer,
    ) -> Result<Option<RequestDecision>> {
        let read_row = |row: &Row<'_>| read_decision(row);
        let sql = "SELECT * FROM decided_requests WHERE state = 'rejected' AND kind = ? AND identity_key = ?
                   ORDER BY decided_ms DESC LIMIT 1";
        let values = (transfer.kind.to_string(), derive_identity_key(&transfer.reference));
        let mut rejections = Vec::from_iter(connection.prepare_cached(sql)?.query_one(values, read_row).optional()?);
        for hash in list_reference_hashes(&self.storage.key, transfer.kind, &transfer.reference) {
            let sql = "SELECT 'rejected' AS state, * FROM recovered_rejections WHERE reference_hash = ?";
            rejections.extend(query_rows(connection, sql, [hash], read_row)?);
        }
        Ok(rejections.into_iter().flatten().max_by_key(|rejection| rejection.time_ms))
    }
}
