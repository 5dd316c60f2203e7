//! No request that names a payee or an operation follows an event that identifies the wallet at a fixed time.

use crate::setup::*;
use crate::world::{World, create_payment};
use septet_account::*;
use std::collections::BTreeSet;

const TRIAL_COUNT: u32 = 30;

/// Runs the wallets until one has made a request that `is_expected`, and returns the time that this took.
fn measure_request(world: &mut World, is_expected: fn(&Request) -> bool) -> u64 {
    let start_ms = world.ledger.time_ms;
    world.run_until(|world| world.messages.iter().any(|message| is_expected(&message.request)));
    world.ledger.time_ms - start_ms
}

/// Checks that the results of `run_trial` spread over the whole delay of 4.5 s.
fn assert_random_delays(mut run_trial: impl FnMut(&mut World, u32) -> u64) {
    let mut world = create_world(Settings::default(), 1_000);
    let measure_delay = |number| {
        world.ledger.time_ms += 5_000;
        let delay_ms = run_trial(&mut world, number);
        world.run_until_idle();
        delay_ms
    };
    let delays_ms = Vec::from_iter((0..TRIAL_COUNT).map(measure_delay));
    let intervals = BTreeSet::from_iter(delays_ms.iter().map(|delay_ms| delay_ms / 1_600));
    assert_eq!(intervals, [0, 1, 2].into(), "{delays_ms:?}");
    world.check_final_state();
}

/// Kills a payment at its first request that `is_last`, and starts a sync after a long time.
fn interrupt_payment(world: &mut World, number: u32, is_last: fn(&Request) -> bool, is_lost: bool) {
    world.pay_instructions(PAYER, vec![create_payment(number, 1, 1)]);
    measure_request(world, is_last);
    while !world.messages.is_empty() {
        world.deliver_message(0, is_lost);
    }
    world.restart_wallet(PAYER);
    world.ledger.time_ms += 60_000;
    world.wallets[PAYER].inputs.extend([Input::RecordAccess, Input::Sync]);
}

fn is_receipt(request: &Request) -> bool {
    matches!(request, Request::StoreReceipt { .. })
}

#[test]
fn resumes_a_payment_after_a_random_delay() {
    assert_random_delays(|world, number| {
        interrupt_payment(world, number, |request| matches!(request, Request::Prove(_)), false);
        measure_request(world, |request| matches!(request, Request::StoreNotice(_)))
    });
}

#[test]
fn repeats_a_saved_receipt_after_a_random_delay() {
    assert_random_delays(|world, number| {
        interrupt_payment(world, number, is_receipt, true);
        measure_request(world, is_receipt)
    });
}

#[test]
fn sends_the_receipt_of_a_scanned_payment_after_a_random_delay() {
    assert_random_delays(|world, number| {
        interrupt_payment(world, number, |request| matches!(request, Request::Submit(..)), false);
        world.run_steps();
        // The scan finds the commit before the attempt's own lookup.
        world.messages.retain(|message| matches!(message.request, Request::FindStates(_)));
        measure_request(world, is_receipt)
    });
}

#[test]
fn sends_the_receipt_of_its_own_submission_at_once() {
    let mut world = create_world(Settings::default(), 1_000);
    world.pay_instructions(PAYER, vec![create_payment(1, 1, 1)]);
    world.run_until(has_submission);
    world.deliver_message(0, false);
    world.run_steps();
    assert!(world.messages.iter().any(|message| is_receipt(&message.request)));
}

#[test]
fn locates_a_polled_receipt_after_a_random_delay() {
    assert_random_delays(|world, number| {
        run_payments(world, PAYER, vec![create_payment(number, 1, 1)]);
        world.wallets[PAYEE].inputs.push(Input::StartListening);
        world.read_mailbox(PAYEE);
        world.run_steps();
        assert_eq!(world.get_balance(PAYEE).total, u128::from(number) + 1);
        measure_request(world, |request| matches!(request, Request::LocateOutput { .. }))
    });
}

#[test]
fn delays_a_payment_after_each_read_of_its_own_paths() {
    assert_random_delays(|world, number| {
        world.pay_instructions(PAYER, vec![create_payment(number, 1, 1)]);
        for _ in 0..3 {
            measure_request(world, |request| matches!(request, Request::FetchWitness { .. } | Request::Prove(_)));
            let Request::FetchWitness { positions, .. } = &world.messages[0].request else {
                panic!("the proof has the anchor of a read of paths")
            };
            let read = Input::RecordWitnessRead { time_ms: world.ledger.time_ms, positions: positions.clone() };
            world.wallets[PAYER].inputs.push(read);
            world.deliver_message(0, false);
            world.run_steps();
        }
        measure_request(world, |request| matches!(request, Request::Prove(_)))
    });
}
