//! The rules of approval, and recovery from downtime and disk loss.

use septet_console::{ErrorCode, model::*, provision_test_officers, time::get_time_ms};
use septet_crypto::{Amount, OrderId};
use septet_ledger::OrderKind;

use crate::consoles::*;

pub async fn list_names(consoles: &Consoles, bank: u8, order_id: OrderId) -> Vec<String> {
    consoles.wait_for_status(bank, order_id, OrderStatus::Committed).await;
    let get_name = |row| match row {
        ResultRow::Identity { record, .. } => record.unwrap().name,
        ResultRow::Payment { .. } => panic!("an identify order returned a payment"),
    };
    consoles.get_maker(bank).get_all_result_rows(order_id).await.unwrap().into_iter().map(get_name).collect()
}

fn is_stored_as_plaintext(consoles: &Consoles, bank: u8, bytes: &[u8]) -> bool {
    let directory = consoles.get_data_directory(bank);
    let entries = [directory.join("results"), directory].into_iter().flat_map(|path| path.read_dir().unwrap());
    let mut contents = entries.map(|entry| std::fs::read(entry.unwrap().path()).unwrap_or_default());
    contents.any(|content| memchr::memmem::find(&content, bytes).is_some())
}

#[tokio::test(flavor = "multi_thread")]
async fn counts_only_two_person_approvals_of_open_orders() {
    let consoles = Consoles::start().await;
    let request = create_freeze(1);
    let order_id = consoles.propose_order(&request, &[1, 2, 2, 3, 4, 4]).await;
    consoles.wait_until(5, order_id, |detail| detail.order.approval_count == 4).await;
    assert_eq!(
        get_error_code(consoles.get_checker(5).approve_order(order_id).await),
        Some(ErrorCode::MakerReviewRequired)
    );
    consoles.get_maker(5).approve_orders(&[order_id; 2]).await.unwrap();
    assert_eq!(consoles.get_maker(5).get_order(order_id).await.unwrap().order.approval_count, 4);
    assert_eq!(get_error_code(consoles.get_checker(2).reject_order(order_id, "late").await), Some(ErrorCode::Conflict));

    for client in [consoles.get_checker(2), consoles.get_maker(1)] {
        assert_eq!(get_error_code(client.withdraw_order(order_id, "revoked").await), Some(ErrorCode::Forbidden));
    }
    consoles.get_checker(1).withdraw_order(order_id, "revoked").await.unwrap();
    consoles.wait_for_status(5, order_id, OrderStatus::Withdrawn).await;
    assert_eq!(get_error_code(consoles.get_checker(5).approve_order(order_id).await), Some(ErrorCode::Conflict));

    let second_id = consoles.propose_order(&request, &[1, 2, 3, 4]).await;
    assert_ne!(second_id, order_id);
    for bank in 5..=7 {
        consoles.wait_until(bank, second_id, |_| true).await;
        consoles.get_maker(bank).reject_order(second_id, "unsigned").await.unwrap();
    }
    let detail = consoles.wait_for_status(1, second_id, OrderStatus::Rejected).await;
    assert_eq!(detail.banks[6].reason.as_deref(), Some("unsigned"));
    consoles.approve_order(second_id, &[5]).await;
    consoles.wait_for_status(7, second_id, OrderStatus::Committed).await;

    let request = OrderRequest { approval_deadline_ms: Some(get_time_ms() + 10_000), ..create_freeze(2) };
    let expiring_id = consoles.get_maker(1).propose_order(&request).await.unwrap().order_id;
    consoles.wait_for_status(1, expiring_id, OrderStatus::Expired).await;
    assert_eq!(get_error_code(consoles.get_checker(1).approve_order(expiring_id).await), Some(ErrorCode::Conflict));
    check_queue_pages(&consoles, [expiring_id, second_id, order_id]).await;
}

/// Enters two drafts, and asserts that every page of the queue lists them by deadline before `finished_ids`.
async fn check_queue_pages(consoles: &Consoles, finished_ids: [OrderId; 3]) {
    let (maker, mut expected_ids) = (consoles.get_maker(1), Vec::from(finished_ids));
    for (number, delay_ms) in [(3, 900_000_000), (4, 60_000)] {
        let request = OrderRequest { deadline_ms: get_time_ms() + delay_ms, ..create_freeze(number) };
        expected_ids.insert(0, maker.propose_order(&request).await.unwrap().order_id);
    }
    for (view, expected_ids) in [
        (OrderView::All, &expected_ids[..]),
        (OrderView::InProgress, &expected_ids[..2]),
        (OrderView::NeedsChecker, &expected_ids[..2]),
        (OrderView::ActiveFreezes, &expected_ids[3..4]),
    ] {
        for offset in 0..7 {
            let (filter, query) =
                (OrderFilter { view, ..Default::default() }, PageQuery { offset, limit: 2, ..Default::default() });
            let page = maker.list_orders(&filter, &query).await.unwrap();
            let actual_ids: Vec<_> = page.items.iter().map(|order| &order.order_id).collect();
            assert_eq!(
                actual_ids,
                Vec::from_iter(expected_ids.iter().skip(offset as usize).take(2)),
                "{view} at {offset}"
            );
            assert_eq!(page.total_count, expected_ids.len());
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn completes_order_without_its_proposer_and_after_disk_loss() {
    let mut consoles = Consoles::start().await;
    let account_id = consoles.register_customer(1).await;
    let deposit = DepositRequest { reference: "Transfer 881".into(), account_id, amount: Amount(987) };
    consoles.get_maker(1).make_deposit(&deposit).await.unwrap();
    let request = OrderRequest::new_sample(OrderKind::Identify, "CR-2027-0114", [account_id]);
    consoles.kill_console(3);
    let order_id = consoles.propose_order(&request, &[1]).await;
    consoles.wait_until(2, order_id, |_| true).await;
    consoles.kill_console(1);
    consoles.start_console(3);
    // No bank that has approved the order is reachable.
    consoles.approve_order(order_id, &[3, 2, 4, 5]).await;
    assert_eq!(list_names(&consoles, 3, order_id).await, ["Customer 1"]);

    let account_text = account_id.to_string();
    let identity_texts = ["Customer 1", "1990-01-31", "Sample Street", &account_text];
    let record_texts = [&request.case_number, &request.legal_basis, &deposit.reference, "9.87 EUR", "maker-1"];
    for bank in [1, 3] {
        std::fs::write(consoles.get_data_directory(bank).join("control"), "positive control").unwrap();
        assert!(is_stored_as_plaintext(&consoles, bank, b"positive control"));
        for secret in identity_texts.into_iter().chain(record_texts).map(str::as_bytes).chain([&request.document[..]]) {
            assert!(!is_stored_as_plaintext(&consoles, bank, secret), "bank {bank} stores {}", secret.escape_ascii());
        }
    }
    assert!(!is_stored_as_plaintext(&consoles, 3, &septet_crypto::encode(&account_id)), "bank 3 stores the target");

    let withdrawn_id = consoles.propose_order(&create_freeze(2), &[3, 2]).await;
    consoles.get_checker(3).withdraw_order(withdrawn_id, "revoked").await.unwrap();
    consoles.wait_for_status(2, withdrawn_id, OrderStatus::Withdrawn).await;
    let directory = consoles.get_data_directory(3);
    for lost_directory in [None, Some(directory.join("results")), Some(directory)] {
        consoles.kill_console(3);
        lost_directory.map(std::fs::remove_dir_all).transpose().unwrap();
        provision_test_officers(consoles.devnet.get_bank(to_bank(3)), &consoles.devnet.get_console_url(to_bank(3)))
            .unwrap();
        consoles.start_console(3);
        assert_eq!(list_names(&consoles, 3, order_id).await, ["Customer 1"]);
    }
    let has_own_statements =
        |detail: &OrderDetail| detail.order.status == OrderStatus::Withdrawn && detail.order.own_decision.is_some();
    consoles.wait_until(3, withdrawn_id, has_own_statements).await;
    // The other consoles hold cursors into the lost feed of bank 3.
    let freeze_id = consoles.propose_order(&create_freeze(1), &[3, 2, 4, 5, 6]).await;
    consoles.start_console(1);
    consoles
        .wait_until(1, freeze_id, |detail| detail.order.sequence.is_some() && detail.order.document_name.is_some())
        .await;
}
