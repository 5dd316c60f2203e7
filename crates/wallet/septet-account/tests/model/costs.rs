//! Counts the operations, requests and records that the common jobs take.

use crate::setup::*;
use crate::world::{Counts, Message, World, create_id, create_payment, create_receipt_input, create_withdrawal};
use rand::RngExt;
use septet_account::*;

/// Returns the payer's work in `run_job`, and the number of its operations.
fn measure_job(world: &mut World, run_job: impl FnOnce(&mut World)) -> (Counts, usize) {
    world.wallets[PAYER].counts = Counts::default();
    world.ledger.accepted.clear();
    run_job(world);
    println!("{} operations, {:?}", world.ledger.accepted.len(), world.wallets[PAYER].counts);
    (world.wallets[PAYER].counts.clone(), world.ledger.accepted.len())
}

/// Checks that the second of two jobs, which is ten times as large, takes at most 11 times the work.
fn assert_linear([small, large]: [&Counts; 2]) {
    let list_counts = |counts: &Counts| [counts.write_count, counts.read_count, counts.requests.values().sum()];
    let is_linear = list_counts(small).into_iter().zip(list_counts(large)).all(|(small, large)| large <= 11 * small);
    assert!(is_linear, "{small:?}, {large:?}");
}

#[test]
fn pays_at_once_and_without_a_read_in_a_new_process() {
    for settings in [Settings::default(), SHOP] {
        let mut world = create_world(settings, 100);
        world.ledger.time_ms += 5_000;
        world.restart_wallet(PAYER);
        let instruction = pay_request(&world.create_request(1, 0, 30, u64::MAX));
        let (counts, operation_count) = measure_job(&mut world, |world| {
            world.wallets[PAYER].inputs.push(Input::Open(Vec::new()));
            world.pay_instructions(PAYER, vec![instruction]);
            world.run_steps();
            assert!(
                matches!(&world.messages[..], [message] if matches!(message.request, Request::FetchWitness { .. }))
            );
            world.run_until_idle();
        });
        let expected = ["FetchWitness", "Prove", "StoreNotice", "Submit", "StoreReceipt"].map(|kind| (kind, 1));
        assert_eq!((counts.requests, operation_count), (expected.into(), 1));
    }
}

#[test]
fn delays_a_payment_once_after_the_absorptions_that_it_needs() {
    let mut world = create_world(Settings::default(), 0);
    let mut measure_delay = |number: u32| {
        (0..5).for_each(|_| world.make_deposit(PAYER, 10));
        world.run_until_idle();
        world.ledger.time_ms += 5_000;
        let (start_ms, start_count) = (world.ledger.time_ms, list_accepted(&world).len());
        let amount = world.get_account(PAYER).get_balance().total as u64;
        world.pay_instructions(PAYER, vec![create_payment(number, 1, amount)]);
        world.run_steps();
        while !world.messages.is_empty() {
            world.deliver_message(0, false);
            world.run_steps();
        }
        assert_eq!(list_accepted(&world).len() - start_count, 4, "only the absorptions have no delay");
        let absorption_ms = world.ledger.time_ms - start_ms;
        world.run_until(|world| !world.messages.is_empty());
        let delay_ms = world.ledger.time_ms - start_ms - absorption_ms;
        world.run_until_idle();
        assert_eq!(take_results(&mut world, PAYER), [Ok(amount)]);
        delay_ms
    };
    let thirds = std::collections::BTreeSet::from_iter((1..20).map(|number| measure_delay(number) / 1_501));
    assert_eq!(thirds, [0, 1, 2].into());
}

#[test]
fn pays_a_payroll_in_linear_work_with_many_proofs_at_once() {
    let [small, large] = [1_000, 10_000].map(|row_count| {
        let mut world = create_world(SHOP, 0);
        let amounts: Vec<u64> = (0..row_count).map(|_| world.rng.random_range(1_000..9_000)).collect();
        world.make_deposit(PAYER, amounts.iter().sum());
        let payees: Vec<_> = (1..=200).map(|owner| create_payment(0, owner, 1)).collect();
        let create_row =
            |(&amount, row): (&u64, &Instruction)| Instruction { amount: septet_crypto::Amount(amount), ..row.clone() };
        let mut rows: Vec<_> = amounts.iter().zip(payees.iter().cycle()).map(create_row).collect();
        world.get_account(PAYER).assign_row_ids(&world.wallets[PAYER].disk, "May", &mut rows, RowCheck::None).unwrap();
        let start_ms = world.ledger.time_ms;
        let (counts, operation_count) = measure_job(&mut world, |world| {
            assert_eq!(run_payments(world, PAYER, rows).iter().flatten().count(), row_count)
        });
        // Each move between subaccounts takes two operations, because a row has no input for a note.
        assert!(counts.max_attempt_count == 16 && operation_count < row_count * 101 / 100 + 160);
        // A row occupies its subaccount for a delay of 2.25 s on average.
        let mean_attempt_count = row_count as u64 * 2_250 / (world.ledger.time_ms - start_ms);
        println!("{mean_attempt_count} attempts on average");
        assert!(mean_attempt_count >= if row_count == 1_000 { 9 } else { 14 });
        counts
    });
    assert_linear([&small, &large]);
}

#[test]
fn sweeps_sales_in_linear_work_and_withdraws_meanwhile() {
    let [small, large] = [1_000, 10_000].map(|sale_count| {
        let mut world = create_world(SHOP, 0);
        let (counts, operation_count) = measure_job(&mut world, |world| {
            let start_ms = world.ledger.time_ms;
            for index in 0..sale_count {
                let sale = world.ledger.make_deposit(world.wallets[PAYER].account_id, 1 + index);
                world.wallets[PAYER].inputs.push(create_receipt_input(sale));
                if index == sale_count / 10 {
                    world.pay_instructions(PAYER, vec![create_withdrawal(0, index * index / 2)]);
                }
                // The withdrawal takes all that has arrived, and the sweeps of later sales must not take its notes.
                assert!(index < sale_count / 10 + 1_500 || count_payments(world) == 1, "sale {index}");
                while world.ledger.time_ms < start_ms + 10 * index && world.run_tick() {}
            }
            world.run_until_idle();
        });
        assert!(world.get_balance(PAYER).note_count < 16 && operation_count < sale_count as usize / 10);
        assert_eq!(count_payments(&world), 1);
        counts
    });
    assert_linear([&small, &large]);
}

/// Delivers all messages except the proofs of sweeps, which take the longest, until no other work remains.
fn run_until_only_sweeps_remain(world: &mut World) {
    let is_sweep = |message: &Message| matches!(message.request, Request::Prove(ProofTask::Sweep(_)));
    world.run_steps();
    while let Some(index) = world.messages.iter().position(|message| !is_sweep(message)) {
        world.deliver_message(index, false);
        world.run_steps();
    }
}

/// Returns a shop with a sale of 10,000 in a subaccount other than 0, and a refund of half that sale.
fn create_shop_with_refund() -> (World, Instruction) {
    let mut world = create_world(Settings { max_delay_ms: 0, ..SHOP }, 0);
    for amount in [1, 10_000] {
        world.make_deposit(PAYER, amount);
        (world.get_balance(PAYER).note_count..15).for_each(|_| world.make_deposit(PAYER, 1));
        world.run_until_idle();
        assert_eq!(world.get_balance(PAYER).note_count, 0);
    }
    world.ledger.accepted.clear();
    let refund = pay_request(&world.create_request(1, 0, 5_000, u64::MAX)).with_id(create_id(0));
    (world, refund.with_limited_group(PaymentGroup::derive("sale"), septet_crypto::Amount(10_000)))
}

/// Sales arrive during each sweep. The sweeps of other subaccounts must not take the note that was moved for the refund.
#[test]
fn pays_a_large_refund_among_small_sales() {
    let (mut world, refund) = create_shop_with_refund();
    (0..8).for_each(|_| world.make_deposit(PAYER, 1));
    world.pay_instructions(PAYER, vec![refund]);
    for _ in 0..4 {
        for _ in 0..24 {
            run_until_only_sweeps_remain(&mut world);
            world.make_deposit(PAYER, 1);
        }
        (0..world.messages.len()).for_each(|_| world.deliver_message(0, false));
    }
    assert_eq!(take_results(&mut world, PAYER), [Ok(5_000)]);
    world.check_final_state();
}

/// Subaccount 0 would need 32 sweeps in sequence for the amount, while no other subaccount absorbs a note.
#[test]
fn pays_a_large_refund_before_it_sweeps_a_backlog() {
    let (mut world, refund) = create_shop_with_refund();
    (0..600).for_each(|_| world.make_deposit(PAYER, 10));
    world.pay_instructions(PAYER, vec![refund]);
    run_until_only_sweeps_remain(&mut world);
    assert_eq!(take_results(&mut world, PAYER), [Ok(5_000)]);
    world.check_final_state();
}

#[test]
fn takes_one_operation_for_each_payment_of_a_person_and_restores_them_in_few_rounds() {
    let mut world = create_world(Settings::default(), 1_000);
    let (_, operation_count) = measure_job(&mut world, |world| {
        for number in 0..1_000 {
            if world.rng.random_bool(0.6) {
                let amount = world.rng.random_range(1..100) * 1_000 + u64::from(number);
                world.make_deposit(PAYER, amount);
                world.run_steps();
            }
            let amount = world.get_balance(PAYER).total as u64 / world.rng.random_range(2..20) + 1;
            assert_eq!(run_payments(world, PAYER, vec![create_withdrawal(number, amount)]), [Ok(amount)]);
        }
    });
    assert!(operation_count <= 1_100);

    restore_wallet(&mut world, PAYER);
    let mut round_count = 0;
    while !world.messages.is_empty() {
        (0..world.messages.len()).for_each(|_| world.deliver_message(0, false));
        world.run_steps();
        round_count += 1;
    }
    println!("{round_count} rounds");
    assert!(round_count <= 10 && !world.get_balance(PAYER).is_restoring, "{round_count} rounds");
    world.check_final_state();
}
