//! The queue of orders, and the state of one order.

use rusqlite::{Connection, OptionalExtension as _};
use septet_crypto::{BankId, OrderId};
use septet_ledger::TargetLabel;

use super::OrderQueue;
use crate::{
    Result,
    matching::SearchPattern,
    model::{
        BankParticipation, Decision, OrderDetail, OrderFilter, OrderRecord, OrderStatus, OrderView, Page, PageQuery,
    },
    service::{
        Officer, Permission,
        order_store::{load_order, read_order},
    },
    storage::{RowExt as _, Search, query_rows},
    time::get_time_ms,
};

const IN_PROGRESS: &str = "in_progress_until_ms >= ?";

pub(super) fn create_search(filter: &OrderFilter, now_ms: u64) -> Search {
    let mut search = Search::new("order_states");
    match filter.view {
        OrderView::NeedsMaker => search
            .add_filter(IN_PROGRESS, Some(now_ms))
            .add_condition("own_decision IS NULL AND maker IS NULL AND status IN ('draft', 'pending')"),
        OrderView::NeedsChecker => search
            .add_filter("sequence IS NULL AND approval_deadline_ms >= ?", Some(now_ms))
            .add_condition("own_decision IS NOT 'approved' AND maker NOTNULL AND is_open(status)"),
        OrderView::InProgress => search.add_filter(IN_PROGRESS, Some(now_ms)),
        OrderView::ActiveFreezes => {
            search.add_condition("kind = 'freeze' AND sequence IS NOT NULL AND lifted_by IS NULL")
        }
        OrderView::All => &mut search,
    };
    search.add_filter("kind = ?", filter.kind).add_filter("status = ?", filter.status);
    search
}

/// Reads the orders in progress by deadline, then the finished ones with the latest deadline first.
///
/// Each part has its own index, so no query sorts the history. A unary `+` keeps SQLite from using the other index.
pub(super) fn read_queue(
    connection: &Connection,
    search: Search,
    query: &PageQuery,
    now_ms: u64,
) -> Result<Page<OrderRecord>> {
    let total_count = search.count_rows(connection)?;
    let (mut in_progress, mut finished) = (search.clone(), search);
    let in_progress_count = in_progress.add_filter(IN_PROGRESS, Some(now_ms)).count_rows(connection)?;
    let mut items = in_progress.read_range(
        connection,
        "+deadline_ms, order_number",
        query.to_range(in_progress_count),
        read_order,
    )?;
    let range = query.to_range(total_count);
    let range = range.start.saturating_sub(in_progress_count)..range.end.saturating_sub(in_progress_count);
    finished.add_filter("+in_progress_until_ms < CAST(? AS INTEGER)", Some(now_ms));
    items.extend(finished.read_range(connection, "deadline_ms DESC, order_number DESC", range, read_order)?);
    Ok(Page { items, total_count })
}

impl OrderQueue {
    pub fn count_orders(&self, officer: &Officer, view: OrderView) -> Result<usize> {
        officer.check_permission(Permission::ViewOrders)?;
        let search = create_search(&OrderFilter { view, ..OrderFilter::default() }, get_time_ms());
        self.storage.records.read(|connection| search.count_rows(connection))
    }

    /// Returns the numbers under which this console stores `order_ids`. They are shorter than ids, for a URL.
    pub fn list_order_numbers(&self, officer: &Officer, order_ids: &[OrderId]) -> Result<Vec<u64>> {
        officer.check_permission(Permission::ViewOrders)?;
        let sql = "SELECT order_number FROM json_each(?) JOIN orders ON order_id = value ORDER BY key";
        let list = serde_json::json!(order_ids).to_string();
        self.storage.records.read(|connection| query_rows(connection, sql, [list], |row| row.get(0)))
    }

    /// Reverses [`Self::list_order_numbers`].
    pub fn list_order_ids(&self, officer: &Officer, numbers: &[u64]) -> Result<Vec<OrderId>> {
        officer.check_permission(Permission::ViewOrders)?;
        let sql =
            "SELECT order_id FROM json_each(?) JOIN orders ON order_number = value GROUP BY value ORDER BY min(key)";
        let list = serde_json::json!(numbers).to_string();
        self.storage.records.read(|connection| query_rows(connection, sql, [list], |row| row.parse_column("order_id")))
    }

    pub fn get_order(&self, officer: &Officer, order_id: OrderId) -> Result<OrderDetail> {
        officer.check_permission(Permission::ViewOrders)?;
        let live_progress = self.results.get_progress(order_id);
        let detail = self.storage.records.read(|connection| {
            let mut order = load_order(connection, order_id)?;
            if order.status == OrderStatus::Approved {
                order.ledger_rejection = self.orders.describe_deferral(order_id);
            }
            let sql = "SELECT final_progress FROM orders WHERE order_id = ?";
            let final_progress: Option<String> =
                connection.prepare_cached(sql)?.query_one([order_id.to_string()], |row| row.get(0))?;
            let final_progress =
                final_progress.as_deref().map(serde_json::from_str).transpose().map_err(anyhow::Error::from)?;
            let progress = final_progress.or(live_progress);
            let banks = BankId::ALL.into_iter().map(|bank| {
                let shares = progress
                    .as_ref()
                    .filter(|_| order.kind != septet_ledger::OrderKind::FindPerson)
                    .map(|progress| progress.shares[bank.to_index()]);
                Ok(BankParticipation { shares, ..self.read_participation(connection, &order, bank)? })
            });
            Ok(OrderDetail { banks: banks.collect::<Result<_>>()?, order, progress })
        })?;
        self.audit_log.log_view(officer, "view_order", order_id, "")?;
        Ok(detail)
    }

    fn read_participation(
        &self,
        connection: &Connection,
        order: &OrderRecord,
        bank: BankId,
    ) -> Result<BankParticipation> {
        let key = (&order.order_id.to_string(), bank.get());
        let sql =
            "SELECT approval NOTNULL, rejection_reason, received_ms FROM statements WHERE order_id = ? AND bank = ?";
        let (decision, reason, decided_ms) =
            match connection.prepare_cached(sql)?.query_one(key, |row| row.try_into()).optional()? {
                Some((true, _, time_ms)) => (Some(Decision::Approved), None, Some(time_ms)),
                Some((false, Some(reason), time_ms)) => (Some(Decision::Rejected), Some(reason), Some(time_ms)),
                Some((false, None, _)) | None => (None, None, None),
            };
        let mut find_blame =
            connection.prepare_cached("SELECT sequence FROM blames WHERE order_id = ? AND bank = ?")?;
        let blame_sequence = find_blame.query_one(key, |row| row.get(0)).optional()?;
        let name = self.banks.get_bank_name_at(bank, order.committed_ms.or(decided_ms)).to_owned();
        let blamed_name = blame_sequence.map(|sequence| self.banks.get_bank_name_at_entry(bank, sequence).to_owned());
        Ok(BankParticipation { bank, name, decision, reason, decided_ms, shares: None, blame_sequence, blamed_name })
    }

    /// Lists the targets of an order that match the search text.
    pub fn list_targets(&self, officer: &Officer, order_id: OrderId, query: &PageQuery) -> Result<Page<TargetLabel>> {
        officer.check_permission(Permission::ViewOrders)?;
        let targets = self.order_store.load_targets(order_id)?;
        self.audit_log.log_page_view(officer, "view_targets", order_id, query)?;
        let pattern = SearchPattern::from_text(&query.search);
        let is_match = |label: &&TargetLabel| {
            pattern.is_empty()
                || match label {
                    TargetLabel::Account(account_id) => pattern.matches_account(account_id),
                    TargetLabel::Payment(reference) => pattern.matches_reference(reference),
                }
                || pattern.is_contained_in(&label.to_string())
        };
        pattern.check_page(tokio::task::block_in_place(|| query.select_page(targets.iter().filter(is_match))))
    }
}
