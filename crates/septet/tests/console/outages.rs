//! What a console tells its officers of overlapping orders, and while other processes are down.

use septet_console::{ErrorCode, model::*};
use septet_crypto::{AccountId, Address, OrderId};
use septet_devnet::ProcessId;
use septet_escrow::ResultSecretKey;
use septet_ledger::{OrderKind, Role};

use crate::{commands::register_court_key, common::wait_until, consoles::*};

async fn search_freezes(consoles: &Consoles, text: impl ToString) -> Result<usize, ErrorCode> {
    let filter = OrderFilter { view: OrderView::ActiveFreezes, ..OrderFilter::default() };
    let query = PageQuery { search: text.to_string(), ..PageQuery::default() };
    let page = consoles.get_maker(1).list_orders(&filter, &query).await;
    page.map(|page| page.total_count).map_err(|error| error.code)
}

async fn wait_for_overlaps(consoles: &Consoles, order_id: OrderId, expected_ids: &[OrderId]) -> OrderReview {
    let get_review = async || consoles.get_maker(3).get_order_review(order_id).await;
    let has_expected_overlaps = |review: OrderReview| {
        let actual_ids: Vec<_> = review.overlaps.items.iter().map(|overlap| overlap.order.order_id).collect();
        actual_ids == expected_ids
    };
    wait_until("the overlaps", async || get_review().await.is_ok_and(has_expected_overlaps)).await;
    get_review().await.unwrap()
}

async fn wait_for_running_banks(consoles: &Consoles, expected: &[u8]) {
    let list_running_banks = async || {
        let banks = consoles.get_maker(1).get_health().await.unwrap().banks;
        Vec::from_iter(banks.iter().filter(|bank| bank.is_running()).map(|bank| bank.bank.get()))
    };
    wait_until("the running banks", async || list_running_banks().await == expected).await;
}

/// Two banks enter the same freeze of `account_id` under different case numbers, and then the same lift of one of them.
async fn check_equal_orders(consoles: &Consoles, account_id: AccountId) {
    let request = OrderRequest::new_sample(OrderKind::Freeze, "F-1", [account_id, AccountId(9.into())]);
    let second_request = OrderRequest { case_number: "F-2".into(), ..request.clone() };
    let second_id = consoles.get_maker(2).propose_order(&second_request).await.unwrap().order_id;
    let first_id = consoles.propose_order(&request, &[1]).await;
    consoles.wait_for_metric(3, "septet_console_waiting_orders", "maker", 1).await;
    consoles.wait_for_metric(3, "septet_console_due_orders", "", 1).await;
    consoles.approve_order(second_id, &[2]).await;
    assert_eq!(wait_for_overlaps(consoles, first_id, &[second_id]).await.unregistered_count, 1);
    for order_id in [first_id, second_id] {
        consoles.approve_order(order_id, &[1, 2, 3, 4, 5]).await;
        for bank in [1, 2] {
            consoles.wait_for_status(bank, order_id, OrderStatus::Committed).await;
        }
    }
    let lift = |case_number| OrderRequest::new_sample(OrderKind::Unfreeze, case_number, [first_id]);
    let first_lift_id = consoles.propose_order(&lift("U-1"), &[1]).await;
    let second_lift_id = consoles.propose_order(&lift("U-2"), &[2]).await;
    assert_eq!(wait_for_overlaps(consoles, first_lift_id, &[second_lift_id, second_id]).await.still_frozen_count, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn reports_overlaps_and_stopped_processes() {
    let mut consoles = Consoles::start().await;
    let frozen_id = consoles.register_customer(1).await;
    let free_id = consoles.register_customer(2).await;
    check_equal_orders(&consoles, frozen_id).await;

    let address = Address { account_id: frozen_id, encryption_key: [1; 32] }.to_string();
    for (text, expected) in [
        (&address[..], Ok(2)),
        (&free_id.to_string(), Ok(0)),
        (&address[..address.len() - 1], Err(ErrorCode::InvalidInput)),
        (&frozen_id.to_string()[1..], Err(ErrorCode::InvalidInput)),
        (&AccountId(8.into()).to_string(), Err(ErrorCode::NotFound)),
    ] {
        assert_eq!(search_freezes(&consoles, text).await, expected, "{text}");
    }

    let court_key = ResultSecretKey::from_seed(&[7; 32]).get_public_key();
    register_court_key(&consoles, "Court", &court_key.to_string());
    let request = OrderRequest {
        court: "Court".into(),
        court_key: Some(court_key),
        ..OrderRequest::new_sample(OrderKind::Identify, "I-1", [frozen_id])
    };
    let order_id = consoles.propose_order(&request, &[1, 2, 3, 4, 5]).await;
    consoles.wait_for_status(1, order_id, OrderStatus::Committed).await;
    wait_for_running_banks(&consoles, &[1, 2, 3, 4, 5, 6, 7]).await;
    consoles.cluster.kill_processes(|process| process.role == Role::Custodian && process.bank.get() >= 5);
    consoles.cluster.kill_processes(|process| process == ProcessId::new(to_bank(4), Role::Worker));
    consoles.kill_console(3);
    wait_for_running_banks(&consoles, &[1, 2]).await;
    let download = consoles.get_maker(1).download_order_file(order_id, OrderFile::CourtPackage, &mut Vec::new()).await;
    assert!(download.unwrap_err().message.contains("Bank 5, Bank 6, Bank 7"));

    consoles.cluster.kill_processes(|process| process == ProcessId::new(to_bank(1), Role::Validator));
    assert_eq!(search_freezes(&consoles, free_id).await, Err(ErrorCode::Unavailable));
    consoles.wait_for_metric(1, "septet_console_failing_tasks", "", 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn stops_without_panic() {
    let mut consoles = Consoles::start().await;
    for _ in 0..10 {
        let mut processes = consoles.cluster.list_pids();
        processes.retain(|(process, _)| process.role == septet_ledger::Role::Console);
        let pids: String = processes.iter().map(|(_, pid)| format!(" {pid}")).collect();
        assert!(std::process::Command::new("sh").arg("-c").arg(format!("kill{pids}")).status().unwrap().success());
        let mut exit_count = 0;
        let have_exited = async || {
            exit_count += consoles.cluster.reap_exited().len();
            exit_count == processes.len()
        };
        crate::common::wait_until("the consoles exit", have_exited).await;
        for (process, _) in processes {
            let log = std::fs::read_to_string(consoles.cluster.get_log_path(process)).unwrap();
            assert!(!log.contains("panicked"), "{log}");
            consoles.cluster.start_process(process).unwrap();
        }
        consoles.cluster.wait_until_ready(TIMEOUT).await.unwrap();
    }
}
