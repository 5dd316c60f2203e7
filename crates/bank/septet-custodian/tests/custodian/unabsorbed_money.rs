//! The money that an account owns outside its states, in statements and in balance inquiries.

use crate::account_model::{Model, Step};
use crate::network::*;
use crate::statements::*;
use rand::RngExt;
use septet_crypto::{AccountId, Month, OrderId};
use septet_evidence::{AccountStatement, Statement, StatementRowKind as Kind, Tracer};
use septet_fixtures::{create_hold_row, create_lift_row, create_seizure_row};
use septet_ledger::{view::*, *};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// The amount that [`start_model`] deposits for each account.
const DEPOSIT: u64 = 1_000_000;

fn commit_step(model: &mut Model, step: Step) {
    model.commit_step(&model.ledger.get_state(), step);
}

fn commit_hold(network: &Network, account: AccountId, amount: u64) -> HoldId {
    let rows = vec![create_hold_row(account, amount)];
    HoldId { order_id: commit_action(network, OrderAction::Hold { is_urgent: true, rows }).0, row_index: 0 }
}

fn commit_seizure(network: &Network, (account, hold_id): (AccountId, HoldId), recipient: AccountId, amount: u64) {
    let (_, sequence) = commit_action(network, OrderAction::Balances { accounts: [account].into() });
    let inquiry = network.ledger.run_query(GetInquiryId(sequence)).unwrap();
    let version = network.ledger.run_query(FindHolds(vec![account])).accounts[0].as_ref().unwrap().version;
    let rows = vec![create_seizure_row(account, hold_id, version, amount)];
    commit_action(network, OrderAction::Seize { recipient, inquiry, rows });
}

async fn collect_balance(network: &Network, order_id: OrderId, account: AccountId) -> u64 {
    let (collector, accounts) = (network.create_collector(1), [account].into());
    collector.collect_balances(&network.context, order_id, &accounts, drop).await.unwrap().sums[&account].0
}

async fn order_balance(network: &Network, account: AccountId) -> u64 {
    collect_balance(network, commit_action(network, OrderAction::Balances { accounts: [account].into() }).0, account)
        .await
}

/// Returns the statement of the days from `first_day` to just before `end_day`, as its bundle proves it.
async fn order_statement(network: &Network, accounts: &[AccountId], first_day: u64, end_day: u64) -> Statement {
    let scope = create_scope(accounts, first_day * DAY_MS, end_day * DAY_MS);
    let (collected, _) = collect_statement(network, commit_action(network, OrderAction::Statement(scope)).0).await;
    assert_eq!(collected.bundle.verify(network.ledger.get_committees()).unwrap().statement, collected.statement);
    collected.statement
}

/// Returns the opening balance, each row's kind and change, and the closing balance.
fn summarize_account(statement: &AccountStatement) -> (u64, Vec<(Kind, i128)>, u64) {
    let [opening, closing] =
        [statement.opening_balance, statement.closing_balance].map(|balance| balance.unwrap() as u64);
    (opening, statement.rows.iter().map(|row| (row.kind, row.compute_change())).collect(), closing)
}

#[test]
fn counts_unabsorbed_deposits_and_what_a_held_account_pays_itself() {
    run_test(async |network| {
        let mut model = start_model(network, 2, 11).await;
        let debtor = model.account_ids[0];
        assert_eq!(order_balance(network, debtor).await, DEPOSIT, "the account has no operation");
        let second_deposit = model.commit_deposit(0, 5_000);
        commit_step(&mut model, Step::default());
        commit_step(&mut model, Step { subaccount: 7, notes: vec![0], payment: Some((1, 1_000)), ..Step::default() });
        let (hold_id, expected) = (commit_hold(network, debtor, 2 * DEPOSIT), DEPOSIT + 4_000);
        assert_eq!(order_balance(network, debtor).await, expected);

        // The first transfer is absorbed and passed on in part, so it must count only once.
        commit_step(&mut model, Step { subaccount: 7, payment: Some((0, 900_000)), ..Step::default() });
        let notes = vec![model.transfers.len() - 1, second_deposit];
        commit_step(&mut model, Step { subaccount: 63, notes, ..Step::default() });
        commit_step(&mut model, Step { subaccount: 63, payment: Some((0, 600_000)), ..Step::default() });
        commit_step(&mut model, Step { subaccount: 7, payment: Some((0, 99_000)), ..Step::default() });
        let (order_id, _) = commit_action(network, OrderAction::Balances { accounts: [debtor].into() });
        assert_eq!(collect_balance(network, order_id, debtor).await, expected);

        // After a release, the custodians no longer know which operations can only have paid the account itself.
        commit_action(network, OrderAction::LiftHold { rows: vec![create_lift_row(debtor, hold_id, None)] });
        assert_eq!(collect_balance(network, order_id, debtor).await, 305_000);
    });
}

#[test]
fn completes_a_balance_inquiry_whose_account_is_released_meanwhile() {
    run_test(async |network| {
        let mut model = start_model(network, 1, 16).await;
        let debtor = model.account_ids[0];
        commit_step(&mut model, Step::default());
        commit_step(&mut model, Step { subaccount: 1, notes: vec![0], ..Step::default() });
        let hold_id = commit_hold(network, debtor, DEPOSIT);
        commit_step(&mut model, Step { subaccount: 1, payment: Some((0, 1)), ..Step::default() });
        let (order_id, _) = commit_action(network, OrderAction::Balances { accounts: [debtor].into() });
        // The console reads the hold, and three custodians return only after its lift.
        network.stop_custodians(5..=7).await;
        let has_started = Arc::new(AtomicBool::new(false));
        let start_flag = has_started.clone();
        *network.faults.edit_answer.write() = Some(Box::new(move |bank, query, _| {
            start_flag.fetch_or(bank == get_bank(2) && matches!(query, Query::FindHolds(_)), Relaxed);
        }));
        let lift_hold = async {
            wait_until(|| has_started.load(Relaxed)).await;
            commit_action(network, OrderAction::LiftHold { rows: vec![create_lift_row(debtor, hold_id, None)] });
            network.restart_custodians(5..=7).await;
        };
        assert_eq!(tokio::join!(collect_balance(network, order_id, debtor), lift_hold).0, DEPOSIT - 1);
    });
}

/// The subaccounts pay only their own account and absorb at random, so every inquiry must find the same sum.
#[test]
fn finds_all_money_of_a_held_account_whatever_it_moves() {
    run_test(async |network| {
        let mut model = start_model(network, 1, 17).await;
        let (debtor, mut balances, mut total) = (model.account_ids[0], [0; 4], DEPOSIT);
        commit_step(&mut model, Step::default());
        commit_hold(network, debtor, 100 * DEPOSIT);
        for round in 1..=6 {
            advance_time(network, round * 20 * DAY_MS).await;
            model.commit_deposit(0, round);
            total += round;
            for _ in 0..10 {
                let (subaccount, note_count) = (model.rng.random_range(0..4), model.rng.random_range(0..3));
                let unabsorbed =
                    (0..model.transfers.len()).filter(|&index| model.transfers[index].absorption.is_none());
                let notes = Vec::from_iter(unabsorbed.rev().take(note_count));
                let balance = &mut balances[usize::from(subaccount)];
                *balance += notes.iter().map(|&index| model.transfers[index].amount).sum::<u64>();
                let payment = (subaccount > 0 && notes.len() < 2).then(|| (0, model.rng.random_range(0..=*balance)));
                *balance -= payment.map_or(0, |(_, amount)| amount);
                commit_step(&mut model, Step { subaccount, notes, payment, ..Step::default() });
            }
            assert_eq!(order_balance(network, debtor).await, total, "round {round}");
        }
    });
}

#[test]
fn counts_money_from_its_payment_until_its_seizure() {
    run_test(async |network| {
        let mut model = start_model(network, 3, 12).await;
        let [debtor, court, payer] = model.account_ids.clone().try_into().unwrap();
        commit_step(&mut model, Step { account_index: 2, notes: vec![2], ..Step::default() });
        advance_time(network, DAY_MS).await;
        commit_step(&mut model, Step { account_index: 2, payment: Some((0, 250)), ..Step::default() });
        advance_time(network, 2 * DAY_MS).await;
        commit_seizure(network, (debtor, commit_hold(network, debtor, 400)), court, 400);
        advance_time(network, 3 * DAY_MS).await;
        commit_step(&mut model, Step { notes: vec![0], ..Step::default() });
        commit_step(&mut model, Step { notes: vec![3], payment: Some((0, 70)), ..Step::default() });
        commit_step(&mut model, Step { burn: 400, ..Step::default() });
        advance_time(network, 100 * DAY_MS).await;
        commit_step(&mut model, Step::default());
        commit_step(&mut model, Step { account_index: 2, payment: Some((0, 9)), ..Step::default() });

        let (paid, seized) = (DEPOSIT + 250, DEPOSIT - 150);
        for (day, expected) in [
            (1, (DEPOSIT, vec![(Kind::Incoming, 250)], paid)),
            // Only the payer's statement or the day of the absorption shows the 250.
            (2, (DEPOSIT, vec![(Kind::Seizure, -400)], DEPOSIT - 400)),
            (3, (seized, vec![(Kind::OwnTransfer, 0), (Kind::Burn, 0)], seized)),
        ] {
            let statement = order_statement(network, &[debtor], day, day + 1).await;
            assert_eq!(summarize_account(&statement.accounts[0]), expected, "day {day}");
            assert_eq!(statement.accounts[0].describe_balances(), "lower bound");
            let [gap] = statement.list_gaps().try_into().unwrap();
            assert!(gap.contains("does not cover operations from 1970-03-01"), "{gap}");
        }
        let proceeds = order_statement(network, &[court], 2, 3).await.accounts.remove(0);
        assert_eq!(summarize_account(&proceeds), (DEPOSIT, vec![(Kind::SeizureProceeds, 400)], DEPOSIT + 400));

        let statement = order_statement(network, &[debtor, payer], 100, 101).await;
        let recent = statement.accounts.iter().find(|statement| statement.account == debtor).unwrap();
        assert_eq!(summarize_account(recent), (seized - 70, vec![(Kind::Incoming, 9)], seized - 61));
        assert_eq!(
            (recent.describe_balances(), statement.traced_end_ms),
            ("lower bound before earlier seizures", None)
        );
    });
}

#[test]
fn counts_no_note_that_the_first_circuit_can_have_spent() {
    run_test(async |network| {
        network.restart_custodians(1..=7).await;
        network.wait_for_epoch(0).await;
        let mut model = Model::new(network.ledger.clone(), 2, 13);
        let [old, new] = model.account_ids.clone().try_into().unwrap();
        // This account absorbs the flagged note of its registration, without which the first circuit refuses it.
        let (sequence, _) = network.ledger.run_query(FindRegistrations(vec![new]))[0].unwrap();
        model.add_transfer(
            network.ledger.run_query(ListEntries { first_sequence: sequence, max_count: 1 })[0].0,
            None,
            1,
            0,
        );
        commit_step(&mut model, Step { account_index: 1, notes: vec![0], ..Step::default() });
        (0..2).for_each(|index| _ = model.commit_deposit(index, 500));
        commit_hold(network, old, 9_000);
        model.commit_deposit(0, 30);
        assert_eq!((order_balance(network, old).await, order_balance(network, new).await), (30, 500));

        let statement = order_statement(network, &[old], 0, 1).await;
        let (account, [gap]) = (&statement.accounts[0], statement.list_gaps().try_into().unwrap());
        assert_eq!(summarize_account(account), (0, vec![(Kind::Deposit, 0); 2], 0));
        assert!(account.compute_totals().uncounted_credit == 530 && gap.contains("0.3.0"), "{gap}");
        let statement = order_statement(network, &[new], 0, 1).await;
        assert_eq!((statement.accounts[0].closing_balance, statement.list_gaps()), (Some(500), Vec::new()));

        // A retirement changes no earlier order.
        let scope = create_scope(&[old], 0, DAY_MS);
        let (order_id, _) = commit_action(network, OrderAction::Statement(scope));
        network.ledger.commit_resolution(ResolutionAction::RetireCircuit { circuit_version: 1 });
        assert!(collect_statement(network, order_id).await.0.statement.accounts[0].may_use_first_circuit);
        advance_time(network, DAY_MS).await;
        model.commit_deposit(0, 4);
        let statement = order_statement(network, &[old], 1, 2).await;
        assert_eq!(summarize_account(&statement.accounts[0]), (0, vec![(Kind::Deposit, 4)], 4));
    });
}

/// A balance inquiry counts a deposit that follows the hold, but a statement cannot until it is absorbed.
#[test]
fn overstates_no_balance_after_a_seizure_from_an_account_that_can_use_the_first_circuit() {
    run_test(async |network| {
        network.restart_custodians(1..=7).await;
        network.wait_for_epoch(0).await;
        let mut model = Model::new(network.ledger.clone(), 2, 18);
        let [debtor, court] = model.account_ids.clone().try_into().unwrap();
        let hold_id = commit_hold(network, debtor, 30);
        advance_time(network, DAY_MS).await;
        let deposit = model.commit_deposit(0, 50);
        advance_time(network, 2 * DAY_MS).await;
        commit_seizure(network, (debtor, hold_id), court, 30);
        let statement = order_statement(network, &[debtor], 1, 3).await;
        let expected_rows = vec![(Kind::Deposit, 0), (Kind::EarlierFunds, 30), (Kind::Seizure, -30)];
        assert_eq!(summarize_account(&statement.accounts[0]), (0, expected_rows, 0));

        advance_time(network, 3 * DAY_MS).await;
        commit_step(&mut model, Step { notes: vec![deposit], ..Step::default() });
        for (first_day, expected_rows) in [
            (1, vec![(Kind::Deposit, 50), (Kind::Seizure, -30)]),
            (2, vec![(Kind::EarlierFunds, 30), (Kind::Seizure, -30), (Kind::EarlierFunds, 20)]),
            (3, vec![(Kind::EarlierFunds, 20)]),
        ] {
            let statement = order_statement(network, &[debtor], first_day, 4).await;
            assert_eq!(summarize_account(&statement.accounts[0]), (0, expected_rows, 20), "day {first_day}");
        }
    });
}

/// Every custodian needs the tracing keys for its own trace, and a key covers its whole month.
#[test]
#[should_panic(expected = "a recipient bank finds an operation that follows the order")]
fn known_issue_tracing_key_finds_operations_outside_the_period() {
    run_test(async |network| {
        let mut model = start_model(network, 1, 14).await;
        commit_step(&mut model, Step::default());
        let (order_id, _) = commit_action(network, OrderAction::Statement(create_scope(&model.account_ids, 0, 1)));
        let bundle = collect_statement(network, order_id).await.0.bundle;
        commit_step(&mut model, Step::default());

        let order = Arc::new(bundle.verify(network.ledger.get_committees()).unwrap().order);
        let (context, ledger) = (&network.context, &network.create_collector(1).ledger);
        let tracer = Tracer { context, ledger, order: &order, max_later_operations: 0 };
        let targets = tracer.find_targets(0, vec![Month(0)]).await.unwrap().unwrap();
        let shares = fetch_tracing_shares(network, order_id, Month(0)).await;
        let secrets = targets.find_chunk(Month(0)).unwrap().recover_secrets(&order, &bundle.keys, &shares).unwrap();
        let tag = targets.derive_keys(Month(0), &secrets)[&model.account_ids[0]].derive_tag(0.try_into().unwrap(), 1);
        let sequences = network.ledger.run_query(FindTags(vec![tag]));
        assert_eq!(sequences, [None], "a recipient bank finds an operation that follows the order");
    });
}

/// A note has no tag of its recipient, and only its payer's escrow names that.
#[test]
#[should_panic(expected = "the balance lacks a payment that the wallet has not absorbed")]
fn known_issue_unabsorbed_payment_escapes_a_seizure() {
    run_test(async |network| {
        let mut model = start_model(network, 2, 15).await;
        commit_step(&mut model, Step { account_index: 1, notes: vec![1], ..Step::default() });
        commit_step(&mut model, Step { account_index: 1, payment: Some((0, 250)), ..Step::default() });
        commit_hold(network, model.account_ids[0], 2 * DEPOSIT);
        let balance = order_balance(network, model.account_ids[0]).await;
        assert_eq!(balance, DEPOSIT + 250, "the balance lacks a payment that the wallet has not absorbed");
    });
}
