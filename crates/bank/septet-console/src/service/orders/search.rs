//! Finds orders by a target, an order id or words of the case.

use septet_crypto::OrderId;
use septet_ledger::TargetLabel;

use super::{
    queue::{create_search, read_queue},
    targets::{parse_account, parse_target},
};
use crate::{
    ErrorCode, Result,
    error::require,
    model::{OrderFilter, OrderRecord, OrderView, Page, PageQuery},
    service::{Console, Officer, Permission},
    time::get_time_ms,
};

const MIN_ID_PREFIX_LENGTH: usize = 6;
/// Text with this many hexadecimal digits, and no more than [`MAX_ID_TYPOS`] other characters, is meant as an id.
const MIN_MISTYPED_ID_DIGITS: usize = 24;
const MAX_ID_TYPOS: usize = 4;

fn resembles_account(text: &str) -> bool {
    let digit_count = text.chars().filter(char::is_ascii_hexdigit).count();
    let typo_count = text.chars().filter(|character| character.is_alphanumeric()).count() - digit_count;
    let has_address_word = text.split_whitespace().any(|word| word.len() > 40 && word.contains(char::is_numeric));
    text.starts_with("septet1")
        || has_address_word
        || (digit_count >= MIN_MISTYPED_ID_DIGITS && typo_count <= MAX_ID_TYPOS)
}

/// Returns whether `text` may be the start of an account id, with or without an ellipsis, as wallets and pages print it.
fn resembles_id_prefix(text: &str) -> bool {
    let text = text.trim_matches(|character: char| !character.is_alphanumeric());
    let digits = text.replace(|character: char| character.is_whitespace() || matches!(character, '.' | '…'), "");
    digits.len() >= MIN_ID_PREFIX_LENGTH && digits.bytes().all(|byte| byte.is_ascii_hexdigit())
}

impl Console {
    /// Like [`Self::list_orders`], but a search of the active freezes is answered from the current ledger.
    pub async fn search_orders(
        &self,
        officer: &Officer,
        filter: &OrderFilter,
        query: &PageQuery,
    ) -> Result<Page<OrderRecord>> {
        let text = query.search.trim().to_lowercase();
        if filter.view != OrderView::ActiveFreezes || text.is_empty() {
            return self.list_orders(officer, filter, query);
        }
        officer.check_permission(Permission::ViewOrders)?;
        self.log_page_view(officer, "list_orders", filter.view, query)?;
        self.search_active_freezes(filter, query, &text).await
    }

    /// Lists recorded orders. The search text is a target, the start of an order id, or words of the case.
    pub fn list_orders(&self, officer: &Officer, filter: &OrderFilter, query: &PageQuery) -> Result<Page<OrderRecord>> {
        officer.check_permission(Permission::ViewOrders)?;
        self.log_page_view(officer, "list_orders", filter.view, query)?;
        let text = query.search.trim().to_lowercase();
        let order_ids = self.count_shared_targets(parse_target(&text).as_slice())?.into_keys().collect();
        let page = self.read_matches(filter, query, &text, order_ids)?;
        if page.total_count == 0 && text.starts_with("septet1") {
            parse_account(&text).map_err(|cause| ErrorCode::InvalidInput.with_message(cause))?;
        }
        Ok(page)
    }

    /// An empty page means that an account is free. It therefore needs a current ledger and a registered account.
    async fn search_active_freezes(
        &self,
        filter: &OrderFilter,
        query: &PageQuery,
        text: &str,
    ) -> Result<Page<OrderRecord>> {
        self.wait_for_synchronization().await?;
        let account = parse_account(text);
        let labels = Vec::from_iter(account.iter().copied().map(TargetLabel::Account));
        let status = self.query_target_accounts(&labels).await?.pop();
        let order_ids = status.iter().flat_map(|status| status.freeze_order_ids.clone()).collect();
        let page = self.read_matches(filter, query, text, order_ids)?;
        if page.total_count > 0 {
            return Ok(page);
        }
        if let Some(status) = status {
            let is_filtered = filter.kind.is_some() || filter.status.is_some();
            require!(
                status.freeze_order_ids.is_empty() || is_filtered,
                Unavailable,
                "a freeze on this account has just been committed; search again to see it"
            );
            require!(
                status.is_registered || !status.freeze_order_ids.is_empty(),
                NotFound,
                "no bank has registered this account, and no freeze covers it; check the id for a typing error"
            );
        }
        match account {
            Err(cause) if resembles_account(text) => Err(ErrorCode::InvalidInput.with_message(cause)),
            Err(_) if resembles_id_prefix(text) => Err(ErrorCode::InvalidInput.with_message(
                "no case or order id matches; to find the freezes of an account, enter all 64 characters of its id, or \
                 its address",
            )),
            Ok(_) | Err(_) => Ok(page),
        }
    }

    /// Reads the orders among `order_ids`, or if there are none, the orders that match `text`.
    fn read_matches(
        &self,
        filter: &OrderFilter,
        query: &PageQuery,
        text: &str,
        order_ids: Vec<OrderId>,
    ) -> Result<Page<OrderRecord>> {
        let now_ms = get_time_ms();
        let mut search = create_search(filter, now_ms);
        if !order_ids.is_empty() {
            search.add_filter("order_id IN (SELECT value FROM json_each(?))", Some(serde_json::json!(order_ids)));
        } else if text.len() >= MIN_ID_PREFIX_LENGTH && text.bytes().all(|byte| byte.is_ascii_hexdigit()) {
            search.add_filter(
                "(instr(order_id, :text) = 1 OR instr(search_text, :text) OR matches_search(search_text, :text))",
                Some(text),
            );
        } else {
            search.add_words(text)?;
        }
        self.storage.records.read(|connection| read_queue(connection, search, query, now_ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn distinguishes_mistyped_accounts_from_cases() {
        let grouped_id = ["0a1b2c3d"; 7].join(" ") + " 0a1b2c3o";
        for text in ["septet1qq", &grouped_id, &"0a".repeat(31), &format!("setpet1{}", "q".repeat(100))] {
            assert!(resembles_account(text), "{text}");
        }
        for text in ["fr-2027-0031", "sample district court cr-2027-0114 section 12 code of criminal procedure"] {
            assert!(!resembles_account(text), "{text}");
        }
    }
}
