//! The approval period of an order.

use septet_console::{
    ErrorCode,
    model::{OfficerRole::*, OrderFilter, OrderRequest, OrderStatus, OrderView, PageQuery},
    time::{advance_clock, get_time_ms},
};
use septet_crypto::AccountId;
use septet_ledger::OrderKind;

use crate::console::*;

const DAY_MS: u64 = DAY.as_millis() as u64;

fn create_freeze(number: u64) -> OrderRequest {
    OrderRequest::new_sample(OrderKind::Freeze, &format!("F-{number}"), [AccountId(number.into())])
}

pub async fn check_time_limits_at_intake(console: &TestConsole) {
    let maker = console.create_client(&console.read_credentials(Maker));
    let now_ms = get_time_ms();
    for request in [
        OrderRequest { served_ms: Some(now_ms + 2 * DAY_MS), deadline_ms: now_ms + 3 * DAY_MS, ..create_freeze(1) },
        OrderRequest { approval_deadline_ms: Some(now_ms - 1), ..create_freeze(1) },
        OrderRequest { approval_deadline_ms: Some(now_ms + 91 * DAY_MS), ..create_freeze(1) },
    ] {
        assert_eq!(maker.propose_order(&request).await.unwrap_err().code, ErrorCode::InvalidInput);
    }
    // The default period ends 14 days after the later of the deadline and now, and after 90 days at the latest.
    for (deadline_ms, expected_day_count) in
        [(now_ms - DAY_MS, 14), (now_ms + 10 * DAY_MS, 24), (now_ms + 200 * DAY_MS, 90)]
    {
        let request =
            OrderRequest { served_ms: Some(now_ms - 2 * DAY_MS), deadline_ms, ..create_freeze(expected_day_count) };
        let order = maker.propose_order(&request).await.unwrap();
        assert_eq!((order.approval_deadline_ms - now_ms) / DAY_MS, expected_day_count);
        maker.withdraw_order(order.order_id, "discarded").await.unwrap();
    }
}

pub async fn check_expiry(console: &TestConsole) {
    let [maker, checker] = [Maker, Checker].map(|role| console.create_client(&console.read_credentials(role)));
    let count_orders_in_progress = async || {
        let filter = OrderFilter { view: OrderView::InProgress, ..OrderFilter::default() };
        maker.list_orders(&filter, &PageQuery::default()).await.unwrap().total_count
    };
    let request = create_freeze(2);
    let draft_id = maker.propose_order(&request).await.unwrap().order_id;
    let published_id = maker.propose_order(&create_freeze(3)).await.unwrap().order_id;

    advance_clock(15 * DAY - 10 * MINUTE);
    checker.approve_order(published_id).await.unwrap();
    assert_eq!(count_orders_in_progress().await, 2);

    advance_clock(20 * MINUTE);
    assert_eq!(count_orders_in_progress().await, 0);
    for order_id in [draft_id, published_id] {
        assert_eq!(maker.get_order(order_id).await.unwrap().order.status, OrderStatus::Expired);
    }
    assert_eq!(checker.approve_order(draft_id).await.unwrap_err().code, ErrorCode::Conflict);
    assert_eq!(checker.withdraw_order(published_id, "late").await.unwrap_err().code, ErrorCode::Conflict);

    let new_draft = maker.propose_order(&request).await.unwrap();
    assert_ne!(new_draft.order_id, draft_id);
    assert_eq!(new_draft.status, OrderStatus::Draft);
}
