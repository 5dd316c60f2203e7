//! The rows that a restart of the ledger has made false by losing their blocks.

use std::collections::HashSet;

use rusqlite::{Connection, Error::FromSqlConversionFailure, OptionalExtension as _, Row, types::Type};
use septet_crypto::{decode, encode};
use septet_first_circuit::WalletError;
use septet_ledger::{BlockPosition, PaymentReference};

use super::payments::add_payment;
use crate::error::Result;

pub fn store_position(connection: &Connection, position: BlockPosition) -> Result<()> {
    connection.prepare_cached("REPLACE INTO block_position VALUES (0, ?)")?.execute([encode(&position)])?;
    Ok(())
}

pub fn load_position(connection: &Connection) -> Result<Option<BlockPosition>> {
    let read_row = |row: &Row<'_>| {
        let to_error = |error| FromSqlConversionFailure(0, Type::Blob, Box::new(error));
        decode(&row.get::<_, Vec<u8>>(0)?).map_err(to_error)
    };
    Ok(connection.query_one("SELECT content FROM block_position", [], read_row).optional()?)
}

/// Deletes the payments up to `end_time_ms` that the restored wallet's `references` lack, and fails the `lost_transfers`.
/// If those `may_commit` again, they become pending instead.
pub fn discard_lost_entries(
    connection: &Connection,
    references: &HashSet<String>,
    end_time_ms: u64,
    lost_transfers: &[PaymentReference],
    may_commit: bool,
) -> Result<()> {
    let mut statement = connection.prepare("SELECT reference, request_id FROM payments WHERE time_ms <= ?")?;
    let payments: Vec<(String, Option<String>)> =
        statement.query_map([end_time_ms], |row| row.try_into())?.collect::<Result<_, _>>()?;
    for (reference, request_id) in payments.into_iter().filter(|(reference, _)| !references.contains(reference)) {
        tracing::warn!(reference, ?request_id, "a restart of the ledger has lost a received payment");
        connection.execute("DELETE FROM payments WHERE reference = ?", [reference])?;
        request_id.map(|id| recount_payments(connection, &id)).transpose()?;
    }
    let sql =
        "UPDATE transfers SET reference = NULL, claim = NULL, error_code = ?, error_message = ? WHERE reference = ?";
    for reference in lost_transfers {
        let message = format!("a restart of the ledger has lost the payment {reference}");
        let (code, message) = (!may_commit).then_some((WalletError::LostBlocks.get_code(), message)).unzip();
        connection.prepare_cached(sql)?.execute((code, message, reference.to_string()))?;
    }
    Ok(())
}

/// Computes the total of the request `id` again, and which of its payments completes it.
fn recount_payments(connection: &Connection, id: &str) -> Result<()> {
    let requested_amount: u64 =
        connection.query_one("SELECT minor_units FROM requests WHERE id = ?", [id], |row| row.get(0))?;
    let mut statement =
        connection.prepare_cached("SELECT number, minor_units FROM payments WHERE request_id = ? ORDER BY number")?;
    let payments: Vec<(i64, i64)> = statement.query_map([id], |row| row.try_into())?.collect::<Result<_, _>>()?;
    let mut total = 0;
    for (number, amount) in payments {
        let completes_request;
        (total, completes_request) = add_payment(total, amount.cast_unsigned(), requested_amount);
        connection
            .execute("UPDATE payments SET completes_request = ? WHERE number = ?", (completes_request, number))?;
    }
    connection.execute("UPDATE requests SET received_minor_units = ? WHERE id = ?", (total, id))?;
    Ok(())
}
