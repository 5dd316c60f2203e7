//! Finds the order that already has the instruction which a maker enters, at this bank or at another.

use rusqlite::{Connection, OptionalExtension as _, named_params};
use septet_crypto::{OrderId, encode};
use septet_ledger::OrderKind;
use septet_messages::console::Proposal;

use super::{Intake, PreparedOrder};
use crate::{
    Result,
    error::require,
    model::{OrderRecord, OrderRequest, OrderStatus, Repetition},
    service::{
        order_store::{find_order, load_order, read_order},
        orders::hash_document,
    },
    storage::{RowExt as _, query_rows},
};

/// Returns whether the same input makes a new order: `order` has no effect and never will, or disclosed past balances.
pub(super) fn is_repeatable(order: &OrderRecord) -> bool {
    let has_disclosed_balances = order.kind == OrderKind::Balances && order.sequence.is_some();
    let is_wholly_refused = order.refused_row_count == order.target_count;
    order.status.is_void() || has_disclosed_balances || is_wholly_refused
}

/// Returns the first order that has the rows of `prepared`, or its case, document and action.
pub(super) fn find_repeated_order(connection: &Connection, prepared: &PreparedOrder) -> Result<Option<OrderRecord>> {
    if let Some(repetition) = prepared.row_repetition {
        return Ok(Some(load_order(connection, repetition.order_id)?).filter(OrderRecord::claims_instruction));
    }
    let Proposal { order, details, person } = prepared.get_proposal();
    // Each bank salts a person differently, so the actions of two searches for one person differ.
    let sql = "SELECT * FROM order_states WHERE order_id = :order_id
               UNION ALL SELECT * FROM order_states
               WHERE intake_hash IN (:intake_hash, :legacy_intake_hash) AND repeats IS :repeats
               UNION ALL SELECT * FROM order_states
               WHERE document_hash = :document_hash AND derive_case_key(case_number) = derive_case_key(:case_number)
                   AND kind = 'find_person' AND repeats IS :repeats AND person = :person AND recipients = :recipients
               ORDER BY order_number";
    let parameters = named_params! {
        ":order_id": prepared.get_order_id().to_string(),
        ":intake_hash": prepared.intake_hash,
        ":legacy_intake_hash": prepared.legacy_intake_hash,
        ":repeats": details.repeats.map(|order_id| order_id.to_string()),
        ":document_hash": order.document_hash.to_string(),
        ":case_number": order.case.case_number,
        ":person": person.as_ref().map(|salted| encode(&salted.person)),
        ":recipients": order.get_recipients().map(encode),
    };
    let orders = query_rows(connection, sql, parameters, read_order)?;
    // Another spelling than that of a draft is its correction.
    let is_corrected = |earlier: &OrderRecord| {
        earlier.status == OrderStatus::Draft
            && (&earlier.court, &earlier.case_number) != (&order.case.court, &order.case.case_number)
    };
    Ok(orders
        .into_iter()
        .find(|earlier| earlier.claims_instruction() && !is_repeatable(earlier) && !is_corrected(earlier)))
}

/// Follows the deliberate repetitions of `order` that other banks have received, and returns the last.
fn find_last_repetition(connection: &Connection, order: &OrderRecord) -> Result<OrderId> {
    let sql = "SELECT order_id FROM order_states
               WHERE document_hash = ? AND repeats = ? AND status NOT IN ('draft', 'withdrawn', 'expired', 'failed')
               ORDER BY order_number LIMIT 1";
    let (mut statement, mut last_id) = (connection.prepare_cached(sql)?, order.order_id);
    let to_parameters = |order_id: OrderId| [order.document_hash.to_string(), order_id.to_string()];
    while let Some(next_id) =
        statement.query_one(to_parameters(last_id), |row| row.parse_column("order_id")).optional()?
    {
        last_id = next_id;
    }
    Ok(last_id)
}

impl Intake {
    /// Returns the order that `prepared` would only enter again.
    pub fn find_repetition(&self, prepared: &PreparedOrder) -> Result<Option<Repetition>> {
        self.storage.records.read(|connection| {
            let Some(order) = find_repeated_order(connection, prepared)? else { return Ok(None) };
            let difference = prepared.find_difference(&order).map(String::from);
            Ok(Some(Repetition { difference, last_order_id: find_last_repetition(connection, &order)?, order }))
        })
    }

    /// Returns whether any bank has already entered exactly `prepared`.
    pub fn is_repeated_order(&self, prepared: &PreparedOrder) -> Result<bool> {
        Ok(self.find_repetition(prepared)?.is_some_and(|repetition| repetition.difference.is_none()))
    }

    /// Checks that a deliberate repetition names an order of its own kind and document.
    pub(super) fn check_repeated_id(&self, request: &OrderRequest) -> Result<()> {
        let Some(order_id) = request.repeats else { return Ok(()) };
        let order = self.storage.records.read(|connection| find_order(connection, order_id))?;
        require!(
            order.is_some_and(
                |order| (order.kind, order.document_hash) == (request.kind, hash_document(&request.document))
            ),
            InvalidInput,
            "repeats is {order_id}, expected the id of a {} order with the same document",
            request.kind
        );
        Ok(())
    }
}
