//! Executes each row of a court's instruction once, at whichever bank and time it is entered.
//!
//! Orders have the same instruction if they have the same kind, document and case, and repeat the same order or none. A
//! row is identified by its account and its hold, and not by values that a console derives from the ledger. A bank has at
//! most one valid approval for a row. Any two sets of five banks share an honest one, so no row is executed twice.

use std::collections::{BTreeMap, BTreeSet, HashMap, hash_map::Entry};

use rusqlite::{Connection, OptionalExtension as _, Row};
use septet_crypto::{AccountId, Digest, OrderId};
use septet_evidence::holds::{HoldTerms, ListedRow, OrderRow, RowStatus, list_order_rows};
use septet_ledger::{
    HoldId, OrderKind, compute_revocation_id,
    view::{FindOperations, GetOrderOutcomes, OperationStatus},
};

use super::Holds;
use crate::{
    ErrorCode, Result,
    model::{Decision, OrderRecord, OrderStatus, has_rows},
    service::{
        order_store::{load_order, read_order},
        to_ledger_error,
    },
    storage::{RowExt as _, query_rows},
};

/// Selects the valid orders of an [`Instruction`] from the parameters `?1` to `?4`.
const INSTRUCTION_CONDITION: &str = "document_hash = ?1 AND derive_case_key(case_number) = derive_case_key(?2)
                                     AND kind = ?3 AND repeats IS ?4 AND target_error IS NULL";

/// The account of a row, and the hold that it lifts or seizes.
type RowKey = (AccountId, Option<HoldId>);

/// What a court has ordered, apart from the rows.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct Instruction {
    pub document_hash: Digest,
    pub case_number: String,
    pub kind: OrderKind,
    pub repeats: Option<OrderId>,
}

impl Instruction {
    fn from_order(order: &OrderRecord) -> Self {
        let &OrderRecord { document_hash, kind, repeats, .. } = order;
        Self { document_hash, case_number: order.case_number.clone(), kind, repeats }
    }

    fn to_parameters(&self) -> (String, &str, String, Option<String>) {
        let repeats = self.repeats.map(|order_id| order_id.to_string());
        (self.document_hash.to_string(), &self.case_number, self.kind.to_string(), repeats)
    }

    /// Lists the orders with their numbers, oldest first.
    fn list_orders(&self, connection: &Connection) -> Result<Vec<(i64, OrderRecord)>> {
        let sql = format!("SELECT * FROM order_states WHERE {INSTRUCTION_CONDITION} ORDER BY order_number");
        query_rows(connection, &sql, self.to_parameters(), |row| Ok((row.get("order_number")?, read_order(row)?)))
    }
}

/// A row that an earlier order has executed, or still can.
pub(super) struct OrderedRow {
    pub order_id: OrderId,
    terms: HoldTerms,
    pub row: OrderRow,
}

impl OrderedRow {
    /// Returns a value in which `listed` differs. A seizure of all that is caught equals one of any amount.
    pub fn find_difference(&self, terms: HoldTerms, listed: &ListedRow) -> Option<&'static str> {
        let is_seizure = terms.get_kind() == OrderKind::Seize;
        let differences = [
            (if is_seizure { "court's account" } else { "urgency" }, self.terms != terms),
            ("amount", self.row.amount != listed.amount && !(is_seizure && listed.amount.is_none())),
            ("priority", self.row.priority != listed.priority),
            ("expiry", self.row.expiry_ms != listed.expiry_ms),
        ];
        differences.into_iter().find_map(|(name, is_different)| is_different.then_some(name))
    }
}

/// The other orders that have a row of one order, and may commit.
#[derive(Clone, Default)]
pub(crate) struct RowConflicts {
    order_ids: BTreeSet<OrderId>,
    /// The `order_number` of the newest order that was compared.
    last_order_number: i64,
}

/// The orders of one instruction by row.
#[derive(Default)]
pub(super) struct RowIndex {
    order_ids: BTreeMap<Option<RowKey>, Vec<OrderId>>,
    last_order_number: i64,
}

/// Returns whether `order` has rows, and another order has its instruction.
pub(crate) fn shares_instruction(connection: &Connection, order: &OrderRecord) -> Result<bool> {
    let sql = format!("SELECT 1 FROM orders WHERE {INSTRUCTION_CONDITION} LIMIT 1 OFFSET 1");
    let instruction = Instruction::from_order(order);
    Ok(has_rows(order.kind) && connection.prepare_cached(&sql)?.exists(instruction.to_parameters())?)
}

/// Fails if five banks have approved another order with the case, document and action of `order`, which has no rows.
///
/// This bank's own approval of another order does not count, because split approvals would delay a freeze.
fn check_unexecuted_action(connection: &Connection, order: &OrderRecord) -> Result<()> {
    // A balance order can be repeated, and the ledger refuses a second unfreeze.
    if matches!(order.kind, OrderKind::Balances | OrderKind::Unfreeze) {
        return Ok(());
    }
    let sql = "SELECT other.order_id FROM orders JOIN orders AS other USING (intake_hash)
               WHERE orders.order_id = ?1 AND other.order_id != ?1 AND other.repeats IS orders.repeats
                   AND (other.sequence NOTNULL OR other.unexpired_status = 'approved') LIMIT 1";
    let read_id = |row: &Row<'_>| row.parse_column::<OrderId>("order_id");
    let other_id = connection.prepare_cached(sql)?.query_one([order.order_id.to_string()], read_id).optional()?;
    other_id.map_or(Ok(()), |other_id| {
        Err(ErrorCode::Conflict.with_message(format_args!("order {other_id} already executes this document and case")))
    })
}

/// Fails if this bank or five banks have approved one of `conflicts`, or an order that has not been compared with `order`.
pub(crate) fn check_single_approval(
    connection: &Connection,
    order: &OrderRecord,
    conflicts: &RowConflicts,
) -> Result<()> {
    if !has_rows(order.kind) {
        return check_unexecuted_action(connection, order);
    }
    let is_approved = |order: &OrderRecord| order.sequence.is_some() || order.status == OrderStatus::Approved;
    for &other_id in &conflicts.order_ids {
        let other = load_order(connection, other_id)?;
        let subject = if order.batch_key.is_some() { "this signed batch" } else { "a row of this document and case" };
        let message = if is_approved(&other) {
            format!("order {other_id} already executes {subject}")
        } else if other.own_decision == Some(Decision::Approved) {
            format!("this bank has approved order {other_id} for {subject}, and the ledger has not revoked it")
        } else {
            continue;
        };
        return Err(ErrorCode::Conflict.with_message(message));
    }
    let sql = format!(
        "SELECT order_id FROM orders WHERE {INSTRUCTION_CONDITION} AND order_number > ?5 AND order_id != ?6
             AND (sequence NOTNULL OR unexpired_status = 'approved' OR own_decision = 'approved') LIMIT 1"
    );
    let instruction = Instruction::from_order(order);
    let (document_hash, case_number, kind, repeats) = instruction.to_parameters();
    let parameters =
        (document_hash, case_number, kind, repeats, conflicts.last_order_number, order.order_id.to_string());
    let read_id = |row: &Row<'_>| row.parse_column::<OrderId>("order_id");
    connection.prepare_cached(&sql)?.query_one(parameters, read_id).optional()?.map_or(Ok(()), |other_id| {
        let message = format!("order {other_id} of the same document and case has just arrived; repeat the request");
        Err(ErrorCode::Unavailable.with_message(message))
    })
}

impl Holds {
    /// Lists the rows of `order`. Those that the ledger has refused count only in a batch, which executes once as a whole.
    async fn list_effective_rows(&self, order: &OrderRecord) -> Result<Vec<(RowKey, OrderedRow)>> {
        let (order_id, content) = (order.order_id, self.order_store.load_proposal(order.order_id)?.proposal.order);
        let terms = HoldTerms::from_action(&content.action).ok_or_else(|| anyhow::anyhow!("the order has no rows"))?;
        let mut rows = Vec::from_iter(list_order_rows(&content).into_iter().map(|(row, _)| row));
        if order.refused_row_count > 0 && order.batch_key.is_none() {
            let committed = self.ledger.query_ledger(GetOrderOutcomes(order_id)).await?;
            let committed = committed.ok_or_else(|| to_ledger_error("it lacks the outcomes of an order's rows"))?;
            OrderRow::apply_outcomes(&mut rows, &committed.outcomes);
        }
        let add_key = |row: OrderRow| {
            let key = (row.account?, row.hold_id.filter(|_| order.kind != OrderKind::Hold));
            Some((key, OrderedRow { order_id, terms, row }))
        };
        Ok(rows.into_iter().filter(|row| row.status != RowStatus::Refused).filter_map(add_key).collect())
    }

    /// Returns the rows of `instruction` that need no further order, each with its first order.
    ///
    /// A draft or a rejected order does not count, so that a maker can enter its correction.
    pub(super) async fn find_ordered_rows(&self, instruction: &Instruction) -> Result<BTreeMap<RowKey, OrderedRow>> {
        let mut rows = BTreeMap::new();
        for (_, order) in self.storage.records.read(|connection| instruction.list_orders(connection))?.iter().rev() {
            if order.claims_instruction() && !matches!(order.status, OrderStatus::Draft | OrderStatus::Rejected) {
                rows.extend(self.list_effective_rows(order).await?);
            }
        }
        Ok(rows)
    }

    /// Returns the keys under which [`RowIndex`] has `order`. All orders of a batch have the one key `None`.
    async fn list_index_keys(&self, order: &OrderRecord) -> Result<Vec<Option<RowKey>>> {
        if order.batch_key.is_some() {
            return Ok(vec![None]);
        }
        Ok(self.list_effective_rows(order).await?.into_iter().map(|(key, _)| Some(key)).collect())
    }

    /// Compares `order` with the other orders of its instruction. `indexes` lets the orders of one request share that work.
    pub(super) async fn find_row_conflicts(
        &self,
        order: &OrderRecord,
        indexes: &mut HashMap<Instruction, RowIndex>,
    ) -> Result<RowConflicts> {
        let index = match indexes.entry(Instruction::from_order(order)) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let index = self.build_row_index(entry.key()).await?;
                entry.insert(index)
            }
        };
        let keys = self.list_index_keys(order).await?;
        let order_ids = keys.iter().filter_map(|key| index.order_ids.get(key)).flatten().copied();
        let mut order_ids = BTreeSet::from_iter(order_ids.filter(|&order_id| order_id != order.order_id));
        if order.batch_key.is_some() {
            let key = (order.kind, order.case_number.as_str(), order.deadline_ms);
            let load_batch = || self.order_store.load_document(order.document_hash);
            for other in self.list_other_version_orders(key, order.document_hash, load_batch)? {
                order_ids.extend(self.may_take_effect(&other).await?.then_some(other.order_id));
            }
        }
        Ok(RowConflicts { order_ids, last_order_number: index.last_order_number })
    }

    async fn build_row_index(&self, instruction: &Instruction) -> Result<RowIndex> {
        let mut index = RowIndex::default();
        for (order_number, order) in self.storage.records.read(|connection| instruction.list_orders(connection))? {
            index.last_order_number = order_number;
            if self.may_take_effect(&order).await? {
                for key in self.list_index_keys(&order).await? {
                    index.order_ids.entry(key).or_default().push(order.order_id);
                }
            }
        }
        Ok(index)
    }

    /// Returns whether `order` has committed, or can with this bank's approval.
    ///
    /// A withdrawal counts only once the ledger has its revocation, which a faulty proposer can withhold.
    async fn may_take_effect(&self, order: &OrderRecord) -> Result<bool> {
        let is_approved_here = order.own_decision == Some(Decision::Approved);
        if !(is_approved_here && matches!(order.status, OrderStatus::Withdrawn | OrderStatus::Expired)) {
            return Ok(!order.status.is_void());
        }
        let block_time_ms = self.ledger.confirm_current_ledger().await?.time_ms;
        let revocation_id = compute_revocation_id(&self.genesis.get_ledger_id(), order.proposer, order.order_id);
        Ok(match self.ledger.query_ledger(FindOperations(vec![order.order_id.0, revocation_id])).await?[..] {
            [OperationStatus::Absent, OperationStatus::Committed(_)] => false,
            [OperationStatus::Absent, _] => order.approval_deadline_ms >= block_time_ms,
            _ => true,
        })
    }
}
