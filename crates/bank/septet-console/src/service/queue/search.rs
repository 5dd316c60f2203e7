//! Finds orders by a target, an order id or words of the case.

use septet_crypto::OrderId;

use super::{
    OrderQueue,
    listing::{create_search, read_queue},
};
use crate::{
    ErrorCode, Result,
    error::require,
    matching::SearchPattern,
    model::{OrderFilter, OrderRecord, OrderView, Page, PageQuery},
    service::{Officer, Permission},
    time::get_time_ms,
};

impl OrderQueue {
    /// Like [`Self::list_orders`], but a search of the active freezes is answered from the current ledger.
    pub async fn search_orders(
        &self,
        officer: &Officer,
        filter: &OrderFilter,
        query: &PageQuery,
    ) -> Result<Page<OrderRecord>> {
        if filter.view != OrderView::ActiveFreezes || query.search.trim().is_empty() {
            return self.list_orders(officer, filter, query);
        }
        officer.check_permission(Permission::ViewOrders)?;
        self.audit_log.log_page_view(officer, "list_orders", filter.view, query)?;
        self.search_active_freezes(filter, query).await
    }

    /// Lists recorded orders. The search text is a target, the start of an order id, words of the case, or the
    /// case of a signed batch's row.
    fn list_orders(&self, officer: &Officer, filter: &OrderFilter, query: &PageQuery) -> Result<Page<OrderRecord>> {
        officer.check_permission(Permission::ViewOrders)?;
        self.audit_log.log_page_view(officer, "list_orders", filter.view, query)?;
        let pattern = SearchPattern::from_text(&query.search);
        let order_ids = self.order_store.count_shared_targets(&pattern.list_targets())?.into_keys().collect();
        pattern.check_page(self.read_matches(filter, query, &pattern, order_ids)?)
    }

    /// An empty page means that an account is free. It therefore needs a current ledger and a registered account.
    async fn search_active_freezes(&self, filter: &OrderFilter, query: &PageQuery) -> Result<Page<OrderRecord>> {
        self.orders.wait_for_synchronization().await?;
        let pattern = SearchPattern::from_text(&query.search);
        let statuses = self.query_target_accounts(&pattern.list_targets()).await?;
        let order_ids: Vec<_> = statuses.iter().flat_map(|status| status.freeze_order_ids.clone()).collect();
        let is_frozen = !order_ids.is_empty();
        let page = pattern.check_page(self.read_matches(filter, query, &pattern, order_ids)?)?;
        if page.total_count > 0 {
            return Ok(page);
        }
        require!(
            !is_frozen || filter.kind.is_some() || filter.status.is_some(),
            Unavailable,
            "a freeze on this account has just been committed; search again to see it"
        );
        if pattern.has_id() && !is_frozen && !statuses.iter().any(|status| status.is_registered) {
            require!(
                !pattern.has_partial_identifier(),
                InvalidInput,
                "no case or order id matches; to find the freezes of an account, enter all 64 characters of its id, or \
                 its address"
            );
            let message =
                "no bank has registered this account, and no freeze covers it; check the id for a typing error";
            return Err(ErrorCode::NotFound.with_message(message));
        }
        Ok(page)
    }

    /// Reads the orders among `order_ids`, or if there are none, the orders that match the search text.
    fn read_matches(
        &self,
        filter: &OrderFilter,
        query: &PageQuery,
        pattern: &SearchPattern,
        order_ids: Vec<OrderId>,
    ) -> Result<Page<OrderRecord>> {
        let now_ms = get_time_ms();
        let mut search = create_search(filter, now_ms);
        let batch_ids = self.order_store.find_batches(&query.search)?;
        if !order_ids.is_empty() {
            search.add_filter("order_id IN (SELECT value FROM json_each(?))", Some(serde_json::json!(order_ids)));
        } else if pattern.has_id() && batch_ids.is_empty() {
            search
                .add_filter("(matches_id(order_id, :text) OR matches_search(search_text, :text))", Some(&query.search));
        } else {
            search.add_words_or_orders(&query.search, &batch_ids)?;
        }
        self.storage.records.read(|connection| read_queue(connection, search, query, now_ms))
    }
}
