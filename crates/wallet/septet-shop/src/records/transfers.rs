//! Refunds and withdrawals. Each is stored before the wallet attempts it.

use rusqlite::{Connection, OptionalExtension as _, Row};
use septet_first_circuit::{PaymentId, PaymentRequest};

use super::refunds::CommittedRefunds;
use crate::{
    error::{ErrorCode, Result},
    model::{Failure, Transfer, TransferStatus},
};

const MAX_PENDING_TRANSFERS: usize = 10_000;
const IS_PENDING: &str = "reference IS NULL AND error_code IS NULL";

/// Each kind has its own ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransferKind {
    Refund,
    Withdrawal,
}

impl TransferKind {
    /// Returns the wallet's id for the transfer `id`.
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
        }
    }

    pub fn get_kind(&self) -> TransferKind {
        if self.request_id.is_some() { TransferKind::Refund } else { TransferKind::Withdrawal }
    }
}

fn read_transfer(row: &Row<'_>) -> rusqlite::Result<Transfer> {
    let reference: Option<String> = row.get("reference")?;
    let error = Option::zip(row.get("error_code")?, row.get("error_message")?);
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
pub fn insert_transfer(connection: &Connection, transfer: Transfer, refunds: &CommittedRefunds) -> Result<Transfer> {
    let Transfer { id, minor_units, payee, request_id, is_confirmed, .. } = &transfer;
    let kind = transfer.get_kind();
    if let Some(earlier) = find_repeated_transfer(connection, &transfer)? {
        return Ok(earlier);
    }
    if let Some(request_id) = request_id {
        let sale = refunds.load_sale(connection, request_id, &transfer)?;
        refunds.check_refund(connection, &sale, &transfer)?;
        check_payee(connection, &transfer)?;
    }
    let mut statement = connection.prepare_cached(&format!("SELECT count(*) FROM transfers WHERE {IS_PENDING}"))?;
    if statement.query_one([], |row| row.get::<_, usize>(0))? >= MAX_PENDING_TRANSFERS {
        return Err(ErrorCode::Unavailable.with_message(format_args!("{MAX_PENDING_TRANSFERS} transfers are pending")));
    }
    let sql =
        "REPLACE INTO transfers (kind, id, minor_units, payee, request_id, is_confirmed) VALUES (?, ?, ?, ?, ?, ?)";
    connection.prepare_cached(sql)?.execute((kind.get_name(), id, minor_units, payee, request_id, is_confirmed))?;
    Ok(transfer)
}

/// Returns the pending refunds and then the pending withdrawals, each oldest first.
pub fn list_pending_transfers(connection: &Connection) -> Result<Vec<Transfer>> {
    let sql = format!("SELECT * FROM transfers WHERE {IS_PENDING} ORDER BY kind, rowid");
    Ok(connection.prepare_cached(&sql)?.query_map([], read_transfer)?.collect::<Result<_, _>>()?)
}

pub fn list_failed_transfers(connection: &Connection) -> Result<Vec<Transfer>> {
    let mut statement = connection.prepare("SELECT * FROM transfers WHERE error_code IS NOT NULL")?;
    Ok(statement.query_map([], read_transfer)?.collect::<Result<_, _>>()?)
}

/// Stores what was paid for `transfer`, or its error. It changes no row that is paid.
pub fn finish_transfer(connection: &Connection, transfer: &Transfer) -> Result<()> {
    let Transfer { id, minor_units, payee, reference, claim, error, .. } = transfer;
    let (code, message) = error.as_ref().map(|error| (&error.code, &error.message)).unzip();
    let sql =
        "UPDATE transfers SET minor_units = ?, payee = ?, reference = ?, claim = ?, error_code = ?, error_message = ?
        WHERE kind = ? AND id = ? AND reference IS NULL";
    let values = (minor_units, payee, reference, claim, code, message, transfer.get_kind().get_name(), id);
    connection.prepare_cached(sql)?.execute(values)?;
    Ok(())
}
