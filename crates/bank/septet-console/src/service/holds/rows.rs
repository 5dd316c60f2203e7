//! The rows of stored orders with their outcomes, the active holds, and the files for the court.

use std::{collections::HashMap, sync::Arc, time::Duration};

use rusqlite::OptionalExtension as _;
use septet_crypto::OrderId;
use septet_evidence::holds::{HoldBundle, RowCase, SignedBatch, list_order_rows};
use septet_ledger::{
    OrderKind,
    view::{GetOrder, GetOrderOutcomes},
};
use septet_table::{Cell, write_csv, write_xlsx};
use tokio::task::block_in_place;

use super::{Holds, ProposedList, balances::MAX_BALANCE_WAIT};
use crate::{
    ErrorCode, Result,
    error::require,
    matching::SearchPattern,
    model::{
        CaughtAmount, EndedHold, HoldFilter, HoldState, HoldTerms, OrderRecord, OrderRow, Page, PageQuery, RowResult,
        RowStatus, RowSummary, RowTotals, has_rows,
    },
    service::{Officer, Permission, order_store::load_order, orders::select_accounts, to_ledger_error},
    storage::RowExt as _,
};

/// A page waits this long for balances, and otherwise says that they are being decrypted.
const PAGE_BALANCE_WAIT: Duration = Duration::from_secs(3);
const MAX_CACHED_ORDERS: usize = 8;
const MAX_SUMMARIZED_ROWS: usize = 10;

/// The rows of an order without their outcomes.
pub(super) struct StoredRows {
    terms: HoldTerms,
    rows: Vec<OrderRow>,
    /// The case of each row that the order has.
    cases: Vec<RowCase>,
}

impl ProposedList {
    /// Adds the row numbers and the excluded rows that `rows` lack, and the causes of the exclusions.
    fn complete_rows(mut self, rows: &mut Vec<OrderRow>) {
        let mut row_numbers = self.row_numbers.into_iter();
        for row in rows.iter_mut() {
            match row.row_number {
                Some(number) => row.cause = self.exclusions.remove(&number),
                None => row.row_number = row_numbers.next(),
            }
        }
        rows.extend(self.exclusions.into_iter().map(|(number, cause)| OrderRow {
            row_number: Some(number),
            status: RowStatus::Excluded,
            cause: Some(cause),
            ..OrderRow::default()
        }));
        rows.sort_by_key(|row| row.row_number);
    }
}

impl Holds {
    fn load_stored_rows(&self, record: &OrderRecord) -> Result<Arc<StoredRows>> {
        let order_id = record.order_id;
        require!(has_rows(record.kind), NotFound, "an order of kind {} has no rows", record.kind);
        require!(record.document_name.is_some(), Unavailable, "the order's document has not reached this bank yet");
        if let Some((_, stored)) = self.cached_rows.lock().iter().find(|(cached_id, _)| *cached_id == order_id) {
            return Ok(stored.clone());
        }
        let order = self.order_store.load_proposal(order_id)?.proposal.order;
        let terms = HoldTerms::from_action(&order.action).ok_or_else(|| anyhow::anyhow!("the order has no rows"))?;
        let (mut rows, cases) = if record.batch_key.is_some() {
            let document = self.order_store.load_document(order.document_hash)?;
            block_in_place(|| SignedBatch::from_bytes(&document)?.verify(&self.genesis)?.match_order(&order))?
        } else {
            let case = RowCase::from_public_case(&order.case.case_number);
            list_order_rows(&order).into_iter().map(|(row, _)| (row, case.clone())).unzip()
        };
        let list: Option<ProposedList> = self.storage.records.read(|connection| {
            let sql = "SELECT list FROM proposed_lists WHERE order_id = ?";
            Ok(connection.query_one(sql, [order_id.to_string()], |row| row.decode_column("list")).optional()?)
        })?;
        if let Some(list) = list {
            list.complete_rows(&mut rows);
        }
        let (stored, mut cache) = (Arc::new(StoredRows { terms, rows, cases }), self.cached_rows.lock());
        cache.truncate(MAX_CACHED_ORDERS - 1);
        cache.push_front((order_id, stored.clone()));
        Ok(stored)
    }

    async fn load_rows(&self, officer: &Officer, order: &OrderRecord) -> Result<(HoldTerms, Vec<OrderRow>)> {
        let stored = self.load_stored_rows(order)?;
        let mut rows = stored.rows.clone();
        if order.sequence.is_some() {
            let committed = self.ledger.query_ledger(GetOrderOutcomes(order.order_id)).await?;
            let committed = committed.ok_or_else(|| to_ledger_error("it lacks the outcomes of the order's rows"))?;
            OrderRow::apply_outcomes(&mut rows, &committed.outcomes);
        }
        // A seizure of `all` and the cause of an exclusion state what a hold has caught. Only committed rows are public.
        if order.kind == OrderKind::Seize && !officer.has_permission(Permission::ViewResults) {
            for row in rows.iter_mut().filter(|row| matches!(row.status, RowStatus::Pending | RowStatus::Excluded)) {
                (row.amount, row.is_amount_hidden, row.cause) = (None, true, None);
            }
        }
        Ok((stored.terms, rows))
    }

    /// Returns the rows that the ledger has applied, which are public.
    pub(super) async fn load_applied_rows(&self, order: &OrderRecord) -> Result<Vec<OrderRow>> {
        let committed = self.ledger.query_ledger(GetOrder(order.order_id)).await?;
        let outcomes = self.ledger.query_ledger(GetOrderOutcomes(order.order_id)).await?;
        let (committed, outcomes) =
            committed.zip(outcomes).ok_or_else(|| to_ledger_error("it lacks a committed order"))?;
        let mut rows = Vec::from_iter(list_order_rows(&committed.order.content).into_iter().map(|(row, _)| row));
        OrderRow::apply_outcomes(&mut rows, &outcomes.outcomes);
        rows.retain(|row| row.status == RowStatus::Applied);
        Ok(rows)
    }

    pub async fn summarize_rows(&self, officer: &Officer, order: &OrderRecord) -> Result<RowSummary> {
        let (terms, rows) = self.load_rows(officer, order).await?;
        let totals = RowTotals::from_rows(&rows);
        let first_rows = rows.into_iter().filter(|row| row.status != RowStatus::Excluded).take(MAX_SUMMARIZED_ROWS);
        Ok(RowSummary { terms, totals, first_rows: first_rows.collect() })
    }

    /// Adds to the rows of a hold order the present state of their holds.
    async fn add_states(
        self: &Arc<Self>,
        officer: &Officer,
        (kind, rows): (OrderKind, Vec<OrderRow>),
        timeout: Duration,
    ) -> Result<Vec<RowResult>> {
        let placed_rows = rows.iter().filter(|row| kind == OrderKind::Hold && row.status == RowStatus::Applied);
        let mut accounts = self.query_holds(placed_rows.clone().filter_map(|row| row.account).collect()).await?;
        let can_view_caught = officer.has_permission(Permission::ViewResults);
        if can_view_caught {
            self.add_balances(&mut accounts, timeout).await?;
        }
        let states = accounts.iter().flat_map(|(&account, held)| held.list_states(account, can_view_caught));
        let mut states: HashMap<_, _> = states.map(|state| (state.hold_id, state)).collect();
        let ended_rows = placed_rows.filter(|row| row.hold_id.is_some_and(|id| !states.contains_key(&id)));
        let mut ended_holds = self.describe_ended_holds(officer, ended_rows.collect()).await?;
        let add_state = |row: OrderRow| RowResult {
            hold: row.hold_id.and_then(|id| states.remove(&id)),
            ended_hold: row.hold_id.and_then(|id| ended_holds.remove(&id)),
            row,
        };
        Ok(rows.into_iter().map(add_state).collect())
    }

    /// Lists the rows that match the search text, which is an account, words of a case, or a status.
    pub async fn list_rows(
        self: &Arc<Self>,
        officer: &Officer,
        order_id: OrderId,
        query: &PageQuery,
    ) -> Result<Page<RowResult>> {
        officer.check_permission(Permission::ViewOrders)?;
        let order = self.storage.records.read(|connection| load_order(connection, order_id))?;
        let (_, rows) = self.load_rows(officer, &order).await?;
        self.audit_log.log_page_view(officer, "view_rows", order_id, query)?;
        let pattern = SearchPattern::from_text(&query.search);
        let is_match = |row: &&OrderRow| {
            pattern.is_empty()
                || row.account.is_some_and(|account| pattern.matches_account(&account))
                || pattern.matches_text(&format!("{} {}", row.status, row.case_number.as_deref().unwrap_or_default()))
        };
        let Page { items, total_count } =
            pattern.check_page(block_in_place(|| query.select_page(rows.iter().filter(is_match))))?;
        Ok(Page { items: self.add_states(officer, (order.kind, items), PAGE_BALANCE_WAIT).await?, total_count })
    }

    /// Lists active holds by account and rank. An empty list means that nothing is held, so the ledger must be current.
    pub async fn list_holds(
        self: &Arc<Self>,
        officer: &Officer,
        filter: HoldFilter,
        query: &PageQuery,
    ) -> Result<Page<HoldState>> {
        officer.check_permission(Permission::ViewOrders)?;
        self.ledger.confirm_current_ledger().await?;
        let (accounts, subject) = match filter {
            HoldFilter { account: Some(account), order_id: None } => ([account].into(), account.to_string()),
            HoldFilter { account: None, order_id: Some(order_id) } => {
                self.storage.records.read(|connection| load_order(connection, order_id))?;
                (select_accounts(&self.order_store.load_targets(order_id)?).collect(), order_id.to_string())
            }
            _ => return Err(ErrorCode::InvalidInput.with_message("set exactly one of account and order_id")),
        };
        self.audit_log.log_page_view(officer, "view_holds", subject, query)?;
        let mut accounts = self.query_holds(accounts).await?;
        if let Some(account) = filter.account.filter(|_| accounts.is_empty()) {
            let is_registered = self.ledger.query_accounts(&[account]).await?.iter().all(|status| status.is_registered);
            require!(is_registered, NotFound, "no bank has registered this account; check the id for a typing error");
        }
        let states = Vec::from_iter(accounts.iter().flat_map(|(&account, held)| held.list_states(account, false)));
        let mut page = query.select_page(&states);
        if officer.has_permission(Permission::ViewResults) {
            let range = page.items.first().zip(page.items.last()).map(|(first, last)| first.account..=last.account);
            accounts.retain(|account, _| range.as_ref().is_some_and(|range| range.contains(account)));
            self.add_balances(&mut accounts, PAGE_BALANCE_WAIT).await?;
            for state in &mut page.items {
                state.caught = accounts[&state.account].find_caught_amount(&state.hold_id);
            }
        }
        Ok(page)
    }

    /// Returns every row with its outcome as CSV or XLSX. A hold's row also has what remains and what is caught.
    pub async fn export_rows(
        self: &Arc<Self>,
        officer: &Officer,
        order: &OrderRecord,
        is_xlsx: bool,
    ) -> Result<Vec<u8>> {
        let (_, rows) = self.load_rows(officer, order).await?;
        let results = self.add_states(officer, (order.kind, rows), MAX_BALANCE_WAIT).await?;
        let (currency, is_hold) = (&self.genesis.currency, order.kind == OrderKind::Hold);
        let state_names: &[&str] = if is_hold {
            &[
                "Remaining amount",
                "Caught amount",
                "Caught as of (UTC)",
                "Seized amount of an ended hold",
                "Ended (UTC)",
            ]
        } else {
            &[]
        };
        let header = [OrderRow::COLUMN_NAMES, state_names].concat();
        let rows = results.iter().map(|RowResult { row, hold, ended_hold }| {
            let mut cells = row.to_cells(currency);
            if is_hold && row.status == RowStatus::Applied {
                let remaining_amount = hold.as_ref().map(|hold| hold.remaining_amount).unwrap_or_default();
                cells.push(Cell::Number(currency.format_number(remaining_amount)));
            }
            match hold.as_ref().and_then(|hold| hold.caught).or(ended_hold.and_then(|hold| hold.caught)) {
                Some(CaughtAmount::Known { amount, time_ms }) => cells.extend([
                    Cell::Number(currency.format_number(amount)),
                    Cell::Text(septet_evidence::format_time(time_ms)),
                ]),
                Some(CaughtAmount::Pending) => cells.push(Cell::from_text("being decrypted")),
                Some(CaughtAmount::Outdated) => cells.push(Cell::from_text("needs a balance order")),
                None => {}
            }
            if let Some(EndedHold { end_ms: Some(end_ms), seized_amount, .. }) = *ended_hold {
                cells.resize(header.len() - 2, Cell::from_text(""));
                cells.push(Cell::Number(currency.format_number(seized_amount)));
                cells.push(Cell::Text(septet_evidence::format_time(end_ms)));
            }
            cells.resize(header.len(), Cell::from_text(""));
            cells
        });
        Ok(block_in_place(|| if is_xlsx { write_xlsx(&header, rows) } else { write_csv(&header, rows) })?)
    }

    pub async fn export_evidence(&self, record: &OrderRecord) -> Result<Vec<u8>> {
        let cases = self.load_stored_rows(record)?.cases.clone();
        let order = self.ledger.query_ledger(GetOrder(record.order_id)).await?;
        let outcomes = self.ledger.query_ledger(GetOrderOutcomes(record.order_id)).await?;
        let (order, outcomes) =
            order.zip(outcomes).ok_or_else(|| ErrorCode::Conflict.with_message("the order is not committed"))?;
        Ok(HoldBundle { order, outcomes, cases }.to_bytes(&self.directory.committees))
    }

    /// Returns the list that the court has signed, and the extension of its file's name.
    pub fn export_batch_list(&self, order: &OrderRecord) -> Result<(Vec<u8>, &'static str)> {
        require!(order.batch_key.is_some(), NotFound, "the order's document is not a signed batch");
        let list = SignedBatch::from_bytes(&self.order_store.load_document(order.document_hash)?)?.content.list;
        let name = if list.starts_with(b"PK\x03\x04") { "signed-list.xlsx" } else { "signed-list.txt" };
        Ok((list, name))
    }
}
