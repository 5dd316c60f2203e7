//! Refunds and withdrawals. Each is stored before the wallet attempts it.

use rusqlite::{Connection, OptionalExtension as _, Row};

use super::requests::load_request;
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
        ..Transfer::new(row.get("id")?, row.get("minor_units")?, row.get("payee")?, row.get("request_id")?)
    })
}

pub fn find_transfer(connection: &Connection, kind: TransferKind, id: &str) -> Result<Option<Transfer>> {
    let mut statement = connection.prepare_cached("SELECT * FROM transfers WHERE kind = ? AND id = ?")?;
    Ok(statement.query_one((kind.get_name(), id), read_transfer).optional()?)
}

fn check_refund(connection: &Connection, refund: &Transfer, request_id: &str) -> Result<()> {
    let request = load_request(connection, request_id, 0)?;
    let remainder = request.received_minor_units - request.refunded_minor_units;
    if refund.minor_units > remainder {
        let message = format!("request {request_id:?} has {remainder} minor units that are paid and not refunded");
        return Err(ErrorCode::ExcessRefund.with_message(message));
    }
    // The wallet pays a request once, so the second refund would be reported as paid without a payment.
    let mut statement = connection.prepare_cached("SELECT id FROM transfers WHERE payee = ? AND error_code IS NULL")?;
    match statement.query_row([&refund.payee], |row| row.get::<_, String>(0)).optional()? {
        Some(id) => Err(ErrorCode::IdConflict.with_message(format_args!("refund {id:?} has the same payee request"))),
        None => Ok(()),
    }
}

/// Stores the pending `transfer`, or returns the equal one with its id. It replaces one that has failed.
pub fn insert_transfer(connection: &Connection, transfer: Transfer) -> Result<Transfer> {
    let Transfer { id, minor_units, payee, request_id, .. } = &transfer;
    let kind = transfer.get_kind();
    if let Some(earlier) =
        find_transfer(connection, kind, id)?.filter(|earlier| earlier.status != TransferStatus::Failed)
    {
        if (&earlier.minor_units, &earlier.payee, &earlier.request_id) != (minor_units, payee, request_id) {
            return Err(ErrorCode::IdConflict.with_message(format_args!("{} {id:?} has other terms", kind.get_name())));
        }
        return Ok(earlier);
    }
    if let Some(request_id) = request_id {
        check_refund(connection, &transfer, request_id)?;
    }
    let mut statement = connection.prepare_cached(&format!("SELECT count(*) FROM transfers WHERE {IS_PENDING}"))?;
    if statement.query_one([], |row| row.get::<_, usize>(0))? >= MAX_PENDING_TRANSFERS {
        return Err(ErrorCode::Unavailable.with_message(format_args!("{MAX_PENDING_TRANSFERS} transfers are pending")));
    }
    let sql = "REPLACE INTO transfers (kind, id, minor_units, payee, request_id) VALUES (?, ?, ?, ?, ?)";
    connection.prepare_cached(sql)?.execute((kind.get_name(), id, minor_units, payee, request_id))?;
    Ok(transfer)
}

/// Returns the pending refunds and then the pending withdrawals, each oldest first.
pub fn list_pending_transfers(connection: &Connection) -> Result<Vec<Transfer>> {
    let sql = format!("SELECT * FROM transfers WHERE {IS_PENDING} ORDER BY kind, rowid");
    Ok(connection.prepare_cached(&sql)?.query_map([], read_transfer)?.collect::<Result<_, _>>()?)
}

/// Stores the reference and the claim of `transfer`, or its error.
pub fn finish_transfer(connection: &Connection, transfer: &Transfer) -> Result<()> {
    let Transfer { id, reference, claim, error, .. } = transfer;
    let (code, message) = error.as_ref().map(|error| (&error.code, &error.message)).unzip();
    let sql =
        "UPDATE transfers SET reference = ?, claim = ?, error_code = ?, error_message = ? WHERE kind = ? AND id = ?";
    connection.prepare_cached(sql)?.execute((reference, claim, code, message, transfer.get_kind().get_name(), id))?;
    Ok(())
}
