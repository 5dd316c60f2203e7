//! The limit on a sale's refunds. It counts the wallet's payments too, which an old copy of the database lacks.

use std::collections::{HashMap, HashSet};

use rusqlite::{Connection, Params, Row};
use septet_first_circuit::{PaymentGroup, PaymentId};
use septet_ledger::PaymentReference;

use super::{requests::load_request, transfers::TransferKind};
use crate::{
    error::{ErrorCode, Result},
    model::{Request, Transfer},
};

const MAX_NAMED_PAYMENTS: usize = 8;

impl Request {
    /// Returns the group of the sale's refunds.
    pub fn derive_refund_group(&self) -> PaymentGroup {
        PaymentGroup::derive(&("shop", "sale", &self.uri))
    }
}

/// A payment to an account by a version up to 0.2.0, which did not record the sale of a refund.
pub struct UngroupedPayment {
    pub id: PaymentId,
    pub reference: PaymentReference,
    pub time_ms: u64,
    pub minor_units: u64,
}

/// The wallet's committed payments that are, or may be, refunds.
#[derive(Default)]
pub struct CommittedRefunds {
    /// The ids and the amounts.
    groups: HashMap<PaymentGroup, Vec<(PaymentId, u64)>>,
    ungrouped_payments: Vec<UngroupedPayment>,
}

fn derive_caller_key(refund_id: &str) -> [u8; 8] {
    TransferKind::Refund.derive_payment_id(refund_id).get_caller_key()
}

/// Returns the caller keys of the refund ids that `sql` selects.
fn load_caller_keys(connection: &Connection, sql: &str, parameters: impl Params) -> Result<HashSet<[u8; 8]>> {
    let read_key = |row: &Row<'_>| Ok(derive_caller_key(&row.get::<_, String>(0)?));
    Ok(connection.prepare_cached(sql)?.query_map(parameters, read_key)?.collect::<Result<_, _>>()?)
}

impl CommittedRefunds {
    pub fn add_payment(&mut self, group: PaymentGroup, id: PaymentId, minor_units: u64) {
        self.groups.entry(group).or_default().push((id, minor_units));
    }

    pub fn add_ungrouped_payment(&mut self, payment: UngroupedPayment) {
        self.ungrouped_payments.push(payment);
    }

    /// Fails unless `refund` is at most the part of the payments of `sale` that is certainly not refunded.
    pub fn check_refund(&self, connection: &Connection, sale: &Request, refund: &Transfer) -> Result<()> {
        let remainder = sale.received_minor_units.saturating_sub(sale.refunded_minor_units);
        if refund.minor_units > remainder {
            let message = format!("request {:?} has {remainder} minor units that are paid and not refunded", sale.id);
            return Err(ErrorCode::ExcessRefund.with_message(message));
        }
        // A repeated id pays nothing, and gives its payment a sale.
        let caller_key = derive_caller_key(&refund.id);
        if refund.is_confirmed || self.ungrouped_payments.iter().any(|other| other.id.get_caller_key() == caller_key) {
            return Ok(());
        }
        let payments = self.list_possible_refunds(connection, sale)?;
        let total: u128 = payments.iter().map(|payment| u128::from(payment.minor_units)).sum();
        if total <= (remainder - refund.minor_units).into() {
            return Ok(());
        }
        let references =
            Vec::from_iter(payments.iter().take(MAX_NAMED_PAYMENTS).map(|other| other.reference.to_string()));
        Err(ErrorCode::PossibleDuplicate.with_message(format_args!(
            "request {:?} may already be refunded: the database lacks {} later payments of an earlier version, including \
             {}; repeat the PUT of each that was a refund, and set confirm_new if none of the others refunded this sale",
            sale.id,
            payments.len(),
            references.join(", ")
        )))
    }

    /// Returns the ungrouped payments that the database lacks, and that fit the payments of `sale`.
    /// Its other refunds do not limit them, since those may have been accepted later.
    fn list_possible_refunds(&self, connection: &Connection, sale: &Request) -> Result<Vec<&UngroupedPayment>> {
        let mut statement = connection.prepare_cached("SELECT min(time_ms) FROM payments WHERE request_id = ?")?;
        let sale_time_ms = statement.query_one([&sale.id], |row| row.get::<_, Option<u64>>(0))?.unwrap_or_default();
        let fits = |payment: &&UngroupedPayment| {
            payment.time_ms >= sale_time_ms && payment.minor_units <= sale.received_minor_units
        };
        let mut payments = Vec::from_iter(self.ungrouped_payments.iter().filter(fits));
        if !payments.is_empty() {
            let sql = "SELECT id FROM transfers WHERE kind = 'refund' AND error_code IS NULL";
            let keys = load_caller_keys(connection, sql, [])?;
            payments.retain(|payment| !keys.contains(&payment.id.get_caller_key()));
        }
        Ok(payments)
    }

    /// Adds to the sum of `request` its committed refunds that the database does not count, except `excluded_id`.
    pub fn complete_sum(
        &self,
        connection: &Connection,
        mut request: Request,
        excluded_id: Option<&str>,
    ) -> Result<Request> {
        let Some(payments) = self.groups.get(&request.derive_refund_group()) else { return Ok(request) };
        let sql = "SELECT id FROM transfers WHERE request_id = ? AND error_code IS NULL";
        let mut keys = load_caller_keys(connection, sql, [&request.id])?;
        keys.extend(excluded_id.map(derive_caller_key));
        let missing_payments = payments.iter().filter(|(id, _)| !keys.contains(&id.get_caller_key()));
        request.refunded_minor_units += missing_payments.map(|(_, minor_units)| minor_units).sum::<u64>();
        Ok(request)
    }

    /// Returns the sale `request_id`, without a payment of `refund` that the database does not count.
    pub fn load_sale(&self, connection: &Connection, request_id: &str, refund: &Transfer) -> Result<Request> {
        self.complete_sum(connection, load_request(connection, request_id, 0)?, Some(&refund.id))
    }
}
