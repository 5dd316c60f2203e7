//! The results of reveal and identify orders: encrypted on disk, and decrypted only in a bounded cache.

mod collection;
mod files;
mod result_set;
mod selection;

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
};

pub(crate) use files::ExportedFile;
use parking_lot::Mutex;
pub(crate) use result_set::{Flow, ResultSet};
pub(crate) use selection::{AccountSelection, SelectionStore};
use septet_crypto::OrderId;
use tokio::task::block_in_place;

use super::{Console, Officer, Permission, orders::load_order};
use crate::{
    Result,
    error::require,
    model::{CollectionProgress, OrderRecord, OrderStatus, PageQuery},
};

/// The cache drops its oldest results beyond this many rows, or beyond [`MAX_CACHED_RESULTS`].
const MAX_CACHED_ROWS: usize = 2_000_000;
const MAX_CACHED_RESULTS: usize = 64;
const ROWS_EXTENSION: &str = "rows";
const SHARES_EXTENSION: &str = "shares";

#[derive(Default)]
pub(super) struct ResultState {
    cache: Mutex<VecDeque<(OrderId, Arc<ResultSet>)>>,
    running_collections: Mutex<HashMap<OrderId, CollectionProgress>>,
    selections: SelectionStore,
}

impl ResultState {
    pub fn get_progress(&self, order_id: OrderId) -> Option<CollectionProgress> {
        self.running_collections.lock().get(&order_id).cloned()
    }

    fn get_cached(&self, order_id: OrderId) -> Option<Arc<ResultSet>> {
        self.cache.lock().iter().find(|(cached_id, _)| *cached_id == order_id).map(|(_, result)| result.clone())
    }

    fn insert_cached(&self, order_id: OrderId, result: ResultSet) -> Arc<ResultSet> {
        let (result, mut cache) = (Arc::new(result), self.cache.lock());
        cache.push_front((order_id, result.clone()));
        while cache.len() > MAX_CACHED_RESULTS
            || cache.iter().map(|(_, result)| result.rows.len()).sum::<usize>() > MAX_CACHED_ROWS
        {
            cache.pop_back();
        }
        result
    }
}

fn format_result_context(order_id: OrderId) -> String {
    format!("the result of order {order_id}")
}

impl Console {
    pub fn get_selections(&self) -> &SelectionStore {
        &self.results.selections
    }

    /// Removes what the console has collected for an order. Call it before any request is served.
    pub(super) fn remove_result_files(&self, order_id: OrderId) -> Result<()> {
        let paths =
            [ROWS_EXTENSION, SHARES_EXTENSION].map(|extension| self.storage.get_result_path(order_id, extension));
        Ok(paths.iter().filter(|path| path.exists()).try_for_each(std::fs::remove_file)?)
    }

    /// Returns the result of an order, and logs that `officer` views the page `query` of it.
    pub fn view_result(
        self: &Arc<Self>,
        officer: &Officer,
        order_id: OrderId,
        action: &str,
        query: &PageQuery,
    ) -> Result<Arc<ResultSet>> {
        let result = self.load_result(&self.check_result_access(officer, order_id)?)?;
        self.log_page_view(officer, action, order_id, query)?;
        Ok(result)
    }

    fn check_result_access(&self, officer: &Officer, order_id: OrderId) -> Result<OrderRecord> {
        officer.check_permission(Permission::ViewResults)?;
        let order = self.storage.records.read(|connection| load_order(connection, order_id))?;
        require!(order.recipients.is_some(), NotFound, "an order of kind {} has no result", order.kind);
        require!(order.has_recipient(self.bank), Forbidden, "this bank is not a recipient of the order's result");
        require!(self.is_recipient(&order), Forbidden, "the order's recipient is a former operator of this bank");
        require!(
            order.sequence.is_some(),
            Conflict,
            "the order has no result, because its status is {} and it has {} of 5 approvals",
            order.status,
            order.approval_count
        );
        Ok(order)
    }

    fn load_result(self: &Arc<Self>, order: &OrderRecord) -> Result<Arc<ResultSet>> {
        if let Some(result) = self.results.get_cached(order.order_id) {
            return Ok(result);
        }
        check_collected(order)?;
        let rows = block_in_place(|| {
            let sealed_rows =
                septet_config::files::read_file(&self.storage.get_result_path(order.order_id, ROWS_EXTENSION))?;
            self.storage.key.open_value(&format_result_context(order.order_id), &sealed_rows)
        });
        let rows = rows.or_else(|error| self.collect_damaged_result(order.order_id, &error))?;
        Ok(self.results.insert_cached(order.order_id, ResultSet::new(rows)))
    }
}

fn check_collected(order: &OrderRecord) -> Result<()> {
    require!(
        order.status == OrderStatus::Committed,
        Unavailable,
        "the banks' decryption shares are still being collected"
    );
    Ok(())
}
