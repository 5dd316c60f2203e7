//! A court's instruction executes once, at whichever bank it is entered again and whatever the ledger has queued.

use septet_console::{ErrorCode, model::*};
use septet_crypto::{AccountId, Amount, OrderId};
use septet_ledger::{HoldId, OrderKind, RuleVersion};

use crate::{
    commands::{register_court_key, run_successfully},
    common::{retry_until_ok, wait_until},
    consoles::*,
    holds::{APPROVERS, create_request, list_holds, sign_batch},
    order_decisions::commit_resolution,
};

fn create_hold(case_number: &str, is_urgent: bool, rows: &[(u64, &str)]) -> OrderRequest {
    let rows = rows.iter().map(|&(number, amount)| format!("{};{amount}", AccountId(number.into())));
    let list = ["account;amount".into()].into_iter().chain(rows);
    OrderRequest { is_urgent, ..OrderRequest::new_sample(OrderKind::Hold, case_number, list) }
}

/// Commits `request` from bank 1, and waits until banks 1 and 7 have it.
async fn commit_order(consoles: &Consoles, request: &OrderRequest) -> OrderId {
    let order_id = consoles.propose_order(request, &APPROVERS).await;
    for bank in [1, 7] {
        let is_stored = |detail: &OrderDetail| detail.order.sequence.is_some() && detail.order.document_name.is_some();
        consoles.wait_until(bank, order_id, is_stored).await;
    }
    order_id
}

/// Enters `request` at banks 1 and 7, which must both return `expected_id` and say so.
async fn assert_repetition(consoles: &Consoles, request: &OrderRequest, expected_id: OrderId) {
    for client in [1, 7].map(|bank| consoles.get_maker(bank)) {
        assert_eq!(client.propose_order(request).await.unwrap().order_id, expected_id, "{}", request.kind);
        let repetition = client.preview_order(request).await.unwrap().repetition.unwrap();
        assert_eq!((repetition.order.order_id, repetition.difference), (expected_id, None));
    }
}

async fn list_held_amounts(consoles: &Consoles, number: u64) -> Vec<u64> {
    let holds = list_holds(consoles, OfficerRole::Auditor, AccountId(number.into())).await;
    holds.iter().map(|hold| hold.remaining_amount.0).collect()
}

/// Waits until the console of `bank` has recorded that the ledger has queued `order_id`.
async fn wait_until_queued(consoles: &Consoles, bank: u8, order_id: OrderId) {
    let records = septet_console::open_records(consoles.devnet.get_bank(to_bank(bank))).unwrap();
    let sql = "SELECT 1 FROM orders WHERE order_id = ? AND is_queued";
    wait_until("the order is queued", async || records.prepare(sql).unwrap().exists([order_id.to_string()]).unwrap())
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn executes_each_row_of_a_hold_or_a_lift_once() {
    let consoles = &Consoles::start().await;
    let request = create_hold("H-1", true, &[(1, "40"), (2, "9")]);
    let order_id = commit_order(consoles, &request).await;
    assert_repetition(consoles, &OrderRequest { case_number: "h 1".into(), ..request.clone() }, order_id).await;
    for (changed, name) in
        [(create_hold("H-1", false, &[(1, "40")]), "urgency"), (create_hold("H-1", true, &[(2, "8")]), "amount")]
    {
        let error = consoles.get_maker(7).propose_order(&changed).await.unwrap_err();
        assert!(error.code == ErrorCode::Conflict && error.message.contains(name), "{error}");
    }

    // A longer list adds only its new row.
    let longer = create_hold("H-1", true, &[(1, "40"), (3, "7")]);
    let error = consoles.get_maker(1).propose_order(&longer).await.unwrap_err();
    assert!(error.message.contains(&format!("order {order_id} already executes this row")), "{error}");
    commit_order(consoles, &OrderRequest { exclude_invalid_rows: true, ..longer }).await;
    assert_eq!([list_held_amounts(consoles, 1).await, list_held_amounts(consoles, 3).await], [[4_000], [700]]);

    // The lift ends the hold of its second row, which is no reason to apply the first row again.
    let rows = [(1_u64, 0, "10"), (2, 1, "all")]
        .map(|(number, row_index, amount)| (AccountId(number.into()), HoldId { order_id, row_index }, amount));
    let lift = OrderRequest { exclude_invalid_rows: true, ..create_request(OrderKind::LiftHold, "L-1", &rows) };
    assert_repetition(consoles, &lift, commit_order(consoles, &lift).await).await;
    assert_repetition(consoles, &request, order_id).await;

    // A deliberate repetition is an instruction of its own, which every bank shows as such.
    let repetition = OrderRequest { repeats: Some(order_id), ..request.clone() };
    let repetition_id = commit_order(consoles, &repetition).await;
    assert_eq!(consoles.get_maker(7).get_order(repetition_id).await.unwrap().order.repeats, Some(order_id));
    assert_repetition(consoles, &repetition, repetition_id).await;
    let found = consoles.get_maker(7).preview_order(&request).await.unwrap().repetition.unwrap();
    assert_eq!((found.order.order_id, found.last_order_id), (order_id, repetition_id));
    assert_eq!(list_held_amounts(consoles, 1).await, [3_000, 4_000]);
    let unrelated = OrderRequest { repeats: Some(order_id), ..create_hold("H-2", true, &[(1, "1")]) };
    assert_eq!(get_error_code(consoles.get_maker(1).propose_order(&unrelated).await), Some(ErrorCode::InvalidInput));
}

#[tokio::test(flavor = "multi_thread")]
async fn approves_one_of_two_holds_that_banks_enter_at_the_same_time() {
    let consoles = &Consoles::start().await;
    let mut order_ids = Vec::new();
    for (bank, rows) in [(1, &[(1, "40"), (2, "5")][..]), (7, &[(1, "40")]), (6, &[(3, "2")])] {
        order_ids.push(consoles.get_maker(bank).propose_order(&create_hold("H-1", true, rows)).await.unwrap().order_id);
    }
    for (bank, &order_id) in [1, 7, 6].into_iter().zip(&order_ids) {
        consoles.approve_order(order_id, &[bank]).await;
        consoles.wait_until(2, order_id, |_| true).await;
    }
    consoles.get_maker(2).approve_orders(&order_ids).await.unwrap();
    let outcomes = consoles.get_checker(2).approve_orders(&order_ids).await.unwrap();
    let codes = Vec::from_iter(outcomes.iter().map(|outcome| outcome.error.as_ref().map(|error| error.code)));
    assert_eq!(codes, [None, Some(ErrorCode::Conflict), None]);

    consoles.approve_order(order_ids[0], &[3, 4, 5]).await;
    consoles.wait_for_status(6, order_ids[0], OrderStatus::Committed).await;
    let error = retry_until_ok(async || match consoles.get_maker(6).approve_order(order_ids[1]).await {
        Err(error) if matches!(error.code, ErrorCode::NotFound | ErrorCode::Unavailable) => Err(error),
        result => Ok(result.unwrap_err()),
    })
    .await;
    assert!(error.message.contains(&format!("order {} already executes", order_ids[0])), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn returns_the_first_order_of_each_other_kind_at_any_bank() {
    let consoles = &Consoles::start().await;
    let account = consoles.register_customer(1).await;
    let person = Person { identity_number: "ID-77".into(), ..Person::default() };
    let search =
        OrderRequest { person: Some(person), ..OrderRequest::new_sample(OrderKind::FindPerson, "P-1", [""; 0]) };
    for request in [search, OrderRequest::new_sample(OrderKind::Statement, "S-1", [account])] {
        let order_id = commit_order(consoles, &request).await;
        assert_repetition(consoles, &request, order_id).await;
        assert_ne!(commit_order(consoles, &OrderRequest { repeats: Some(order_id), ..request }).await, order_id);
    }
    let freeze = create_freeze(1);
    let freeze_id = commit_order(consoles, &freeze).await;
    let lift = OrderRequest::new_sample(OrderKind::Unfreeze, "U-1", [freeze_id]);
    assert_repetition(consoles, &lift, commit_order(consoles, &lift).await).await;
    assert_repetition(consoles, &freeze, freeze_id).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn recognizes_other_spellings_and_keeps_corrections() {
    let consoles = &Consoles::start().await;
    let (maker, mut failures) = (consoles.get_maker(7), Vec::new());
    let account = consoles.register_customer(1).await;
    let hold = create_hold("12-34", true, &[(1, "40")]);
    let requests =
        [OrderKind::Freeze, OrderKind::Statement].map(|kind| OrderRequest::new_sample(kind, "12-34", [account]));
    for request in requests.iter().chain([&hold]) {
        let order_id = commit_order(consoles, request).await;
        for (court, case_number) in
            [("Sample Ct.", "12-34"), ("Sample Court", "12/34"), ("Sample Court", "12\u{2013}34")]
        {
            let respelled = OrderRequest { court: court.into(), case_number: case_number.into(), ..request.clone() };
            if maker.propose_order(&respelled).await.unwrap().order_id != order_id {
                failures.push(format!("the {} order of {court}, {case_number} is a second order", request.kind));
            }
        }
    }

    let error = maker.propose_order(&create_hold("12-34", true, &[(1, "400"), (3, "7")])).await.unwrap_err();
    failures.extend((!error.message.contains("with another amount")).then_some(error.message));

    let person = Person { identity_number: "ID-77".into(), ..Person::default() };
    let search =
        OrderRequest { person: Some(person), ..OrderRequest::new_sample(OrderKind::FindPerson, "P-1", [""; 0]) };
    for request in [search, create_freeze(2)] {
        maker.propose_order(&OrderRequest { court: "Smaple Court".into(), ..request.clone() }).await.unwrap();
        let corrected = maker.propose_order(&request).await.unwrap();
        assert_eq!(maker.propose_order(&request).await.unwrap().order_id, corrected.order_id);
        if corrected.court != request.court {
            failures.push(format!("the corrected {} draft has the court {}", request.kind, corrected.court));
        }
    }
    assert_eq!(failures, [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_a_draft_of_a_freeze_that_another_bank_has_executed() {
    let consoles = &Consoles::start().await;
    let request = create_freeze(1);
    let respelled = OrderRequest { court: "Sample Ct.".into(), ..request.clone() };
    let draft_id = consoles.get_maker(7).propose_order(&respelled).await.unwrap().order_id;
    let order_id = commit_order(consoles, &request).await;
    commit_order(consoles, &OrderRequest::new_sample(OrderKind::Unfreeze, "U-1", [order_id])).await;
    let error = consoles.get_checker(7).approve_order(draft_id).await.unwrap_err();
    assert!(error.message.contains(&format!("order {order_id} already executes")), "{error}");
    assert_ne!(commit_order(consoles, &OrderRequest { repeats: Some(order_id), ..request }).await, order_id);
}

#[tokio::test(flavor = "multi_thread")]
async fn keeps_a_queued_batch_approved_after_its_approvers_replace_their_keys() {
    let mut consoles = Consoles::start().await;
    let account = consoles.register_customer(1).await;
    let court_key = run_successfully(&consoles, "audit court-key --key court.key")["court_key"].clone();
    register_court_key(&consoles, "Court", court_key.as_str().unwrap());
    let batch = sign_batch(&consoles, "court.batch", "court.key", &format!("account;amount\n{account};400\n"), false);
    let request = batch.into_order_request().unwrap();
    // Another order with the batch as its document does not execute it.
    commit_order(&consoles, &OrderRequest { document: request.document.clone(), ..create_freeze(9) }).await;
    commit_order(&consoles, &create_hold("H-0", false, &[(8, "1")])).await;

    consoles.kill_console(7);
    let draft_id = consoles.get_maker(6).propose_order(&request).await.unwrap().order_id;
    let order_id = consoles.propose_order(&request, &APPROVERS).await;
    wait_until_queued(&consoles, 1, order_id).await;
    let pending_id = consoles.propose_order(&create_freeze(10), &[3, 2]).await;
    for bank in [1, 2] {
        commit_resolution(&consoles, &format!("bank-{bank}"), "approval-key");
    }
    // Bank 7 can verify only three of the approvals. A console that has voided the freeze's has checked the hold's too.
    consoles.start_console(7);
    for bank in [1, 2, 6] {
        consoles.wait_until(bank, pending_id, |detail| detail.order.approval_count == 1).await;
        let order = consoles.wait_until(bank, order_id, |_| true).await.order;
        assert_eq!((order.status, order.approval_count), (OrderStatus::Approved, 5));
    }
    consoles.wait_for_status(7, order_id, OrderStatus::Approved).await;
    let result = consoles.get_checker(1).withdraw_order(order_id, "Vacated").await;
    assert_eq!(get_error_code(result), Some(ErrorCode::LedgerRejected));
    assert_repetition(&consoles, &request, order_id).await;
    assert_eq!(consoles.get_maker(1).get_order(order_id).await.unwrap().order.status, OrderStatus::Approved);
    assert_eq!(get_error_code(consoles.get_checker(6).approve_order(draft_id).await), Some(ErrorCode::Conflict));
    let repetition = OrderRequest { repeats: Some(order_id), ..request };
    assert_eq!(get_error_code(consoles.get_maker(1).propose_order(&repetition).await), Some(ErrorCode::InvalidInput));
}

#[tokio::test(flavor = "multi_thread")]
async fn keeps_releases_behind_a_routine_hold_before_and_after_rule_version_5() {
    let consoles = &Consoles::start_under_rules(RuleVersion::V4).await;
    retry_until_ok(async || consoles.get_maker(1).preview_order(&create_freeze(1)).await).await;
    let freeze_id = commit_order(consoles, &create_freeze(1)).await;
    let first_id = commit_order(consoles, &create_hold("H-1", false, &[(2, "5")])).await;
    let hold_id = consoles.propose_order(&create_hold("H-2", false, &[(1, "800"), (2, "5")]), &APPROVERS).await;
    wait_until_queued(consoles, 1, hold_id).await;

    let row = (AccountId(2.into()), HoldId { order_id: first_id, row_index: 0 }, "all");
    let requests = [
        OrderRequest::new_sample(OrderKind::Unfreeze, "U-1", [freeze_id]),
        create_request(OrderKind::LiftHold, "L-1", &[row]),
    ];
    let mut lift_ids = Vec::new();
    for request in &requests {
        lift_ids.push(consoles.get_maker(1).propose_order(request).await.unwrap().order_id);
    }
    for outcome in consoles.get_checker(1).approve_orders(&lift_ids).await.unwrap() {
        assert!(outcome.error.unwrap().message.contains(&format!("waits for the hold order {hold_id}")));
    }

    commit_resolution(consoles, "bank-1", "rules --rule-version 5");
    for lift_id in lift_ids {
        consoles.approve_order(lift_id, &APPROVERS).await;
        wait_until_queued(consoles, 7, lift_id).await;
    }
    assert_eq!(consoles.get_maker(7).get_order(freeze_id).await.unwrap().order.lifted_by, None);
    assert_eq!(list_holds(consoles, OfficerRole::Auditor, row.0).await[0].remaining_amount, Amount(500));
}
