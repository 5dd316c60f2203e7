//! The limit on a sale's refunds. It counts the wallet's payments too, which an old copy of `transfers` lacks.

use std::collections::HashMap;

use rusqlite::Connection;
use septet_crypto::encode;
use septet_wallet::{Destination, PaymentGroup, PaymentLabel, SentPayment};

use super::{requests::load_request, transfers::find_transfer};
use crate::{
    error::{ErrorCode, Result},
    model::{Request, Transfer, TransferStatus},
};

const MAX_NAMED_PAYMENTS: usize = 8;
/// Selects the refunds that are not failed and have the id of the row of `refund_payments` with the alias `payment`.
const SELECT_TRANSFERS: &str = "SELECT 1 FROM transfers
    WHERE (first_key = payment.first_key OR second_key = payment.second_key) AND +error_code IS NULL";

/// Stores `payment` if it is a refund, or may be one of a version up to 0.2.0.
pub fn insert_refund_payment(connection: &Connection, payment: &SentPayment) -> Result<()> {
    let SentPayment { id, reference, time_ms, terms, label, .. } = payment;
    if let (Destination::Account(_), PaymentLabel::Group(_) | PaymentLabel::Unmarked) = (terms.destination, label) {
        let ([first_key, second_key], group) = (id.to_keys(), label.get_group().map(|group| encode(&group)));
        let values = (reference.to_string(), time_ms, first_key, second_key, terms.amount.0.cast_signed(), group);
        connection.prepare_cached("REPLACE INTO refund_payments VALUES (?, ?, ?, ?, ?, ?)")?.execute(values)?;
    }
    Ok(())
}

/// Returns the sum of the committed refunds of `sale` that `transfers` does not count, except that with `excluded_keys`.
fn sum_refunds_except(connection: &Connection, sale: &Request, excluded_keys: Option<[[u8; 8]; 2]>) -> Result<u64> {
    let sql = format!(
        "SELECT coalesce(sum(minor_units), 0) FROM refund_payments AS payment WHERE sale_group = ?
        AND first_key IS NOT ? AND second_key IS NOT ? AND NOT EXISTS ({SELECT_TRANSFERS} AND +request_id = ?)"
    );
    let (first_key, second_key) = excluded_keys.map(<(_, _)>::from).unzip();
    let values = (encode(&PaymentGroup::from_sale(&sale.uri)), first_key, second_key, &sale.id);
    Ok(connection.prepare_cached(&sql)?.query_one(values, |row| row.get(0))?)
}

/// Returns the sum of the committed refunds of `sale` that `transfers` does not count.
pub fn sum_unknown_refunds(connection: &Connection, sale: &Request) -> Result<u64> {
    if sale.received_minor_units == 0 { Ok(0) } else { sum_refunds_except(connection, sale, None) }
}

/// Returns the amounts of the paid refunds of the request `request_id` in `transfers`, by their references.
pub fn list_paid_refunds(connection: &Connection, request_id: &str) -> Result<HashMap<String, u64>> {
    let sql = "SELECT reference, minor_units FROM transfers WHERE request_id = ? AND +reference IS NOT NULL";
    Ok(connection.prepare_cached(sql)?.query_map([request_id], |row| row.try_into())?.collect::<Result<_, _>>()?)
}

/// Returns the references and the amounts of the payments without a sale that `transfers` lacks, and that fit the
/// payments of `sale`. Its other refunds do not limit them, since those may have been accepted later.
fn list_possible_refunds(connection: &Connection, sale: &Request) -> Result<Vec<(String, u64)>> {
    let sql = format!(
        "SELECT reference, minor_units FROM refund_payments AS payment WHERE sale_group IS NULL
        AND time_ms >= (SELECT min(time_ms) FROM payments WHERE request_id = ?) AND minor_units BETWEEN 0 AND ?
        AND NOT EXISTS ({SELECT_TRANSFERS})"
    );
    let mut statement = connection.prepare_cached(&sql)?;
    Ok(statement.query_map((&sale.id, sale.received_minor_units), |row| row.try_into())?.collect::<Result<_, _>>()?)
}

/// Returns the sale of `refund`, unless the refund exceeds the part of its payments that is certainly not refunded.
/// The refund itself may be stored or paid already.
pub fn check_refund(connection: &Connection, refund: &Transfer) -> Result<Request> {
    let sale = load_request(connection, refund.request_id.as_deref().unwrap_or_default(), 0)?;
    let keys = refund.derive_payment_id().to_keys();
    let stored = find_transfer(connection, refund.get_kind(), &refund.id)?;
    let own_amount = stored.filter(|stored| stored.status != TransferStatus::Failed).map_or(0, |own| own.minor_units);
    let refunded_amount = sale.refunded_minor_units - own_amount - sum_unknown_refunds(connection, &sale)?
        + sum_refunds_except(connection, &sale, Some(keys))?;
    let remainder = sale.received_minor_units.saturating_sub(refunded_amount);
    if refund.minor_units > remainder {
        let message = format!("request {:?} has {remainder} minor units that are paid and not refunded", sale.id);
        return Err(ErrorCode::ExcessRefund.with_message(message));
    }
    let payments = if refund.is_confirmed { Vec::new() } else { list_possible_refunds(connection, &sale)? };
    let total: u128 = payments.iter().map(|&(_, minor_units)| u128::from(minor_units)).sum();
    // A repeated id pays nothing, and gives its payment a sale.
    let sql = "SELECT 1 FROM refund_payments WHERE sale_group IS NULL AND second_key = ?";
    if total <= (remainder - refund.minor_units).into() || connection.prepare_cached(sql)?.exists([keys[1]])? {
        return Ok(sale);
    }
    let references = Vec::from_iter(payments.iter().take(MAX_NAMED_PAYMENTS).map(|(reference, _)| reference.as_str()));
    Err(ErrorCode::PossibleDuplicate.with_message(format_args!(
        "request {:?} may already be refunded: the database lacks {} later payments of an earlier version, including \
         {}; repeat the PUT of each that was a refund, and set confirm_new if none of the others refunded this sale",
        sale.id,
        payments.len(),
        references.join(", ")
    )))
}
