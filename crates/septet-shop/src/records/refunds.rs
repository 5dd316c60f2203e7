//! The limit on a sale's refunds. It counts the wallet's payments too, which an old copy of the database lacks.

use std::collections::{HashMap, HashSet};

use rusqlite::Connection;
use septet_wallet::{PaymentGroup, PaymentId};

use super::{requests::load_request, transfers::TransferKind};
use crate::{
    error::{ErrorCode, Result},
    model::{Request, Transfer},
};

impl Request {
    /// Returns the group of the sale's refunds.
    pub fn derive_refund_group(&self) -> PaymentGroup {
        PaymentGroup::derive(&("shop", "sale", &self.uri))
    }

    /// Fails unless `refund` is at most the part of the sale's payments that is not refunded.
    pub fn check_remainder(&self, refund: &Transfer) -> Result<()> {
        let remainder = self.received_minor_units.saturating_sub(self.refunded_minor_units);
        if refund.minor_units > remainder {
            let message = format!("request {:?} has {remainder} minor units that are paid and not refunded", self.id);
            return Err(ErrorCode::ExcessRefund.with_message(message));
        }
        Ok(())
    }
}

/// The ids and the amounts of the wallet's committed payments.
#[derive(Default)]
pub struct CommittedRefunds(HashMap<PaymentGroup, Vec<(PaymentId, u64)>>);

impl CommittedRefunds {
    pub fn add_payment(&mut self, group: PaymentGroup, id: PaymentId, minor_units: u64) {
        self.0.entry(group).or_default().push((id, minor_units));
    }

    /// Adds to the sum of `request` its committed refunds that the database does not count, except `excluded_id`.
    pub fn complete_sum(
        &self,
        connection: &Connection,
        mut request: Request,
        excluded_id: Option<&str>,
    ) -> Result<Request> {
        let Some(payments) = self.0.get(&request.derive_refund_group()) else { return Ok(request) };
        let sql = "SELECT id FROM transfers WHERE request_id = ? AND error_code IS NULL";
        let ids: Vec<String> =
            connection.prepare_cached(sql)?.query_map([&request.id], |row| row.get(0))?.collect::<Result<_, _>>()?;
        let ids = ids.iter().map(String::as_str).chain(excluded_id);
        let keys: HashSet<_> = ids.map(|id| TransferKind::Refund.derive_payment_id(id).get_caller_key()).collect();
        let missing_payments = payments.iter().filter(|(id, _)| !keys.contains(&id.get_caller_key()));
        request.refunded_minor_units += missing_payments.map(|(_, minor_units)| minor_units).sum::<u64>();
        Ok(request)
    }

    /// Returns the sale `request_id`, without a payment of `refund` that the database does not count.
    pub fn load_sale(&self, connection: &Connection, request_id: &str, refund: &Transfer) -> Result<Request> {
        self.complete_sum(connection, load_request(connection, request_id, 0)?, Some(&refund.id))
    }
}
