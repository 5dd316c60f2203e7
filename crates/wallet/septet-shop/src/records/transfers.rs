//! Refunds and withdrawals. Each is stored before the wallet attempts it.

use std::time::SystemTime;

use rusqlite::{Connection, OptionalExtension as _, Row};
use septet_wallet::{Destination, Instruction, PaymentGroup, PaymentId, PaymentRequest, SentPayment};

use super::{
    events::{delete_events, format_failure_subject, report_transfer},
    refunds::check_refund,
    requests::load_request,
};
use crate::{
    error::{ErrorCode, Result},
    model::{Failure, Transfer, TransferStatus},
};

const MAX_PENDING_TRANSFERS: usize = 10_000;
const ID_CONFLICT_CODE: &str = "id_conflict";
const IS_PENDING: &str = "reference IS NULL AND error_code IS NULL";

/// Each kind has its own ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum TransferKind {
    Refund,
    Withdrawal,
}

impl TransferKind {
    /// Returns the id of the transfer `id`. Its payment has at least one of the two keys, at the same index.
    pub fn derive_payment_id(self, id: &str) -> PaymentId {
        PaymentId::derive(&("shop", self.get_name(), id))
    }

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Refund => "refund",
            Self::Withdrawal => "withdrawal",
        }
    }
}

impl Transfer {
    /// Creates a pending transfer, which is a refund if it has a `request_id`.
    pub fn new(id: String, minor_units: u64, payee: String, request_id: Option<String>) -> Self {
        Self {
            id,
            status: TransferStatus::Pending,
            minor_units,
            payee,
            request_id,
            reference: None,
            claim: None,
            error: None,
            is_confirmed: false,
            is_lost: false,
            token_hashes: None,
            nonce: rand::random(),
        }
    }

    pub fn get_kind(&self) -> TransferKind {
        if self.request_id.is_some() { TransferKind::Refund } else { TransferKind::Withdrawal }
    }

    pub fn derive_payment_id(&self) -> PaymentId {
        self.get_kind().derive_payment_id(&self.id)
    }

    /// Returns the marker that tells every copy of the shop that the call with this `nonce` has failed.
    pub fn derive_failure_marker(&self) -> PaymentId {
        PaymentId::derive(&("shop", "failed-transfer", self.get_kind().get_name(), &self.id, self.nonce))
    }
}

impl Failure {
    pub fn new(code: &str, message: impl ToString) -> Self {
        Self { code: code.to_owned(), message: message.to_string() }
    }

    pub fn for_id_conflict(message: impl ToString) -> Self {
        Self::new(ID_CONFLICT_CODE, message)
    }
}

fn read_transfer(row: &Row<'_>) -> rusqlite::Result<Transfer> {
    let reference: Option<String> = row.get("reference")?;
    let is_failure_unrecorded: bool = row.get("is_failure_unrecorded")?;
    let error = Option::zip(row.get("error_code")?, row.get("error_message")?).filter(|_| !is_failure_unrecorded);
    let status = match (&reference, &error) {
        (Some(_), _) => TransferStatus::Paid,
        (None, Some(_)) => TransferStatus::Failed,
        (None, None) => TransferStatus::Pending,
    };
    Ok(Transfer {
        status,
        reference,
        claim: row.get("claim")?,
        error: error.map(|(code, message)| Failure { code, message }),
        is_confirmed: row.get("is_confirmed")?,
        is_lost: row.get("is_lost")?,
        token_hashes: row.get("token_hashes")?,
        nonce: row.get("nonce")?,
        ..Transfer::new(row.get("id")?, row.get("minor_units")?, row.get("payee")?, row.get("request_id")?)
    })
}

pub fn find_transfer(connection: &Connection, kind: TransferKind, id: &str) -> Result<Option<Transfer>> {
    let mut statement = connection.prepare_cached("SELECT * FROM transfers WHERE kind = ? AND id = ?")?;
    Ok(statement.query_one((kind.get_name(), id), read_transfer).optional()?)
}

fn check_payee(connection: &Connection, refund: &Transfer) -> Result<()> {
    // The wallet pays a request once.
    let mut statement = connection.prepare_cached("SELECT id FROM transfers WHERE payee = ? AND error_code IS NULL")?;
    match statement.query_row([&refund.payee], |row| row.get::<_, String>(0)).optional()? {
        Some(id) => Err(ErrorCode::IdConflict.with_message(format_args!("refund {id:?} has the same payee request"))),
        None => Ok(()),
    }
}

/// Returns the transfer with the id of `transfer` unless it has failed. It must have the same terms.
pub fn find_repeated_transfer(connection: &Connection, transfer: &Transfer) -> Result<Option<Transfer>> {
    let (id, kind) = (&transfer.id, transfer.get_kind());
    let earlier = find_transfer(connection, kind, id)?.filter(|earlier| earlier.status != TransferStatus::Failed);
    // One request can have two spellings, with and without the parameter `nonce`.
    let parse_payee = |transfer: &Transfer| transfer.payee.parse::<PaymentRequest>().or(Err(transfer.payee.clone()));
    // The server, not the caller, chooses the payee of a withdrawal.
    let has_same_terms = |earlier: &Transfer| {
        (earlier.minor_units, &earlier.request_id) == (transfer.minor_units, &transfer.request_id)
            && (kind == TransferKind::Withdrawal || parse_payee(earlier) == parse_payee(transfer))
    };
    if !earlier.as_ref().is_none_or(has_same_terms) {
        return Err(ErrorCode::IdConflict.with_message(format_args!("{} {id:?} has other terms", kind.get_name())));
    }
    Ok(earlier)
}

/// Stores the pending `transfer`, or returns the equal one with its id. It replaces one that has failed.
pub fn insert_transfer(connection: &Connection, transfer: Transfer) -> Result<Transfer> {
    let Transfer { id, minor_units, payee, request_id, is_confirmed, token_hashes, nonce, .. } = &transfer;
    let kind = transfer.get_kind();
    if let Some(earlier) = find_repeated_transfer(connection, &transfer)? {
        return Ok(earlier);
    }
    if request_id.is_some() {
        check_refund(connection, &transfer)?;
        check_payee(connection, &transfer)?;
    }
    let sql = format!(
        "SELECT (SELECT count(*) FROM transfers WHERE {IS_PENDING})
        + (SELECT count(*) FROM transfers WHERE is_failure_unrecorded)"
    );
    if connection.prepare_cached(&sql)?.query_one([], |row| row.get::<_, usize>(0))? >= MAX_PENDING_TRANSFERS {
        return Err(ErrorCode::Unavailable.with_message(format_args!("{MAX_PENDING_TRANSFERS} transfers are pending")));
    }
    let sql = "REPLACE INTO transfers
        (kind, id, minor_units, payee, request_id, is_confirmed, first_key, second_key, token_hashes, nonce)
        VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?)";
    let [first_key, second_key] = transfer.derive_payment_id().to_keys();
    let values =
        (kind.get_name(), id, minor_units, payee, request_id, is_confirmed, first_key, second_key, token_hashes, nonce);
    connection.prepare_cached(sql)?.execute(values)?;
    delete_events(connection, &format_failure_subject(&transfer))?;
    Ok(transfer)
}

/// Returns the pending transfer `id`, unless it has failed and only waits for the marker of that.
pub fn find_pending_transfer(connection: &Connection, kind: TransferKind, id: &str) -> Result<Option<Transfer>> {
    let sql = format!("SELECT * FROM transfers WHERE kind = ? AND id = ? AND {IS_PENDING}");
    Ok(connection.prepare_cached(&sql)?.query_one((kind.get_name(), id), read_transfer).optional()?)
}

/// Returns the pending refunds and then the pending withdrawals, each oldest first.
pub fn list_pending_transfers(connection: &Connection) -> Result<Vec<Transfer>> {
    let sql = format!("SELECT * FROM transfers WHERE {IS_PENDING} ORDER BY kind, rowid");
    Ok(connection.prepare_cached(&sql)?.query_map([], read_transfer)?.collect::<Result<_, _>>()?)
}

/// Records that the token of `transfer` was valid, so that no later revocation fails the transfer.
pub fn confirm_token(connection: &Connection, transfer: &Transfer) -> Result<()> {
    let sql = "UPDATE transfers SET token_hashes = NULL WHERE kind = ? AND id = ?";
    connection.prepare_cached(sql)?.execute((transfer.get_kind().get_name(), &transfer.id))?;
    Ok(())
}

/// Computes the keys of the transfers that an earlier version has stored.
pub fn add_missing_keys(connection: &Connection) -> rusqlite::Result<()> {
    let mut statement = connection.prepare("SELECT * FROM transfers WHERE first_key IS NULL")?;
    let mut update =
        connection.prepare("UPDATE transfers SET first_key = ?, second_key = ? WHERE kind = ? AND id = ?")?;
    for transfer in statement.query_map([], read_transfer)?.collect::<Result<Vec<_>, _>>()? {
        let [first_key, second_key] = transfer.derive_payment_id().to_keys();
        update.execute((first_key, second_key, transfer.get_kind().get_name(), &transfer.id))?;
    }
    Ok(())
}

/// Stores `error` in the row of `transfer`, unless that is paid. Every copy of the shop finds a conflict on the ledger.
/// Any other failure is shown only after [`confirm_failure`].
pub fn fail_transfer(connection: &Connection, transfer: &Transfer, error: &Failure) -> Result<()> {
    let sql = "UPDATE transfers SET error_code = ?, error_message = ?, is_failure_unrecorded = ?
        WHERE kind = ? AND id = ? AND nonce = ? AND reference IS NULL
        AND (error_code IS NULL OR NOT ?3 AND (error_code != ?1 OR error_message != ?2)) RETURNING *";
    let (needs_marker, kind) = (error.code != ID_CONFLICT_CODE, transfer.get_kind().get_name());
    let values = (&error.code, &error.message, needs_marker, kind, &transfer.id, transfer.nonce);
    let failed_transfer = connection.prepare_cached(sql)?.query_one(values, read_transfer).optional()?;
    report_failure(connection, failed_transfer.filter(|_| !needs_marker))
}

/// Returns up to `max_count` of the failed transfers whose markers the ledger lacks.
pub fn list_unrecorded_failures(connection: &Connection, max_count: usize) -> Result<Vec<Transfer>> {
    let mut statement = connection.prepare_cached("SELECT * FROM transfers WHERE is_failure_unrecorded LIMIT ?")?;
    Ok(statement.query_map([max_count], read_transfer)?.collect::<Result<_, _>>()?)
}

/// Shows the failure of `transfer`, whose marker the ledger has.
pub fn confirm_failure(connection: &Connection, transfer: &Transfer) -> Result<()> {
    let sql = "UPDATE transfers SET is_failure_unrecorded = 0
        WHERE kind = ? AND id = ? AND nonce = ? AND +is_failure_unrecorded RETURNING *";
    let values = (transfer.get_kind().get_name(), &transfer.id, transfer.nonce);
    report_failure(connection, connection.prepare_cached(sql)?.query_one(values, read_transfer).optional()?)
}

fn report_failure(connection: &Connection, transfer: Option<Transfer>) -> Result<()> {
    let time_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    transfer.map_or(Ok(()), |transfer| report_transfer(connection, transfer, time_ms))
}

/// Returns whether `payment` has the sale of `transfer`, as far as that is known.
fn has_same_sale(connection: &Connection, transfer: &Transfer, payment: &SentPayment) -> Result<bool> {
    let Some(request_id) = &transfer.request_id else { return Ok(true) };
    if let Some(group) = payment.label.get_group() {
        return Ok(group == PaymentGroup::from_sale(&load_request(connection, request_id, 0)?.uri));
    }
    // Version 0.2.0 recorded no sale, and may have reused the id of a failed refund for another one.
    let is_equal = |request: PaymentRequest| {
        let refund = Instruction::for_request(&request, Some(septet_crypto::Amount(transfer.minor_units)));
        refund.is_ok_and(|refund| {
            refund.id.get_request_key() == payment.id.get_request_key() && refund.to_terms() == payment.terms
        })
    };
    Ok(transfer.status != TransferStatus::Failed || transfer.payee.parse().is_ok_and(is_equal))
}

/// Ends the transfer whose id `payment` has, unless it is paid already, and returns the id.
pub fn settle_transfer(connection: &Connection, payment: &SentPayment) -> Result<Option<String>> {
    let sql = "SELECT * FROM transfers WHERE (first_key = ? OR second_key = ?) AND reference IS NULL";
    let transfer = connection.prepare_cached(sql)?.query_row(payment.id.to_keys(), read_transfer).optional()?;
    let Some(transfer) = transfer else { return Ok(None) };
    let SentPayment { reference, time_ms, terms, .. } = payment;
    let (payee, has_same_payee) = match terms.destination {
        Destination::Seizure => return Ok(None),
        Destination::Withdrawal(_) => (terms.memo.to_string(), true),
        Destination::Account(recipient) => match transfer.payee.parse::<PaymentRequest>() {
            Ok(request) if request.address.account_id == recipient => (transfer.payee.clone(), true),
            _ => (recipient.to_string(), false),
        },
    };
    let conflict = Failure::for_id_conflict(format!("{reference} has paid this id with other terms"));
    // Another copy may have repeated a transfer with any terms, if it had failed before the id was paid.
    let has_fixed_terms = transfer.status == TransferStatus::Pending || transfer.error.as_ref() == Some(&conflict);
    let has_same_terms = has_same_payee && terms.amount.0 == transfer.minor_units;
    if has_fixed_terms && !has_same_terms || !has_same_sale(connection, &transfer, payment)? {
        return fail_transfer(connection, &transfer, &conflict).map(|()| Some(transfer.id));
    }
    let sql = "UPDATE transfers SET minor_units = ?, payee = ?, reference = ?, time_ms = ?, claim = ?,
        error_code = NULL, error_message = NULL, is_lost = 0, is_failure_unrecorded = 0
        WHERE kind = ? AND id = ? RETURNING *";
    let (claim, kind) = (payment.to_withdrawal_claim().map(|claim| claim.to_string()), transfer.get_kind().get_name());
    let values = (terms.amount.0, payee, reference.to_string(), time_ms, claim, kind, &transfer.id);
    let paid_transfer = connection.prepare_cached(sql)?.query_one(values, read_transfer)?;
    report_transfer(connection, paid_transfer, *time_ms)?;
    Ok(Some(transfer.id))
}
