//! The absorptions that follow a sync.

use crate::ledger::Restriction;
use crate::setup::*;
use crate::world::{World, create_payment, create_withdrawal};
use rand::RngExt;
use septet_account::*;

const HOUR_MS: u64 = 3_600_000;

/// Returns the number of notes that remain after a sync.
fn run_sync(world: &mut World) -> usize {
    world.read_freeze_list(PAYER);
    world.run_until_idle();
    world.get_balance(PAYER).note_count
}

#[test]
fn absorbs_old_notes_in_a_sync_and_all_notes_of_a_held_account() {
    for settings in [Settings::default(), SHOP] {
        let mut world = create_world(settings, 100);
        world.ledger.time_ms += 47 * HOUR_MS;
        (0..6).for_each(|_| world.make_deposit(PAYER, 10));
        assert_eq!(run_sync(&mut world), 7);
        world.ledger.time_ms += HOUR_MS;
        world.restart_wallet(PAYER);
        world.run_until_idle();
        assert!(world.ledger.accepted.is_empty(), "a process without a sync has absorbed a note");
        assert_eq!(run_sync(&mut world), 6);
        set_restriction(&mut world, Restriction::Held(1_000));
        assert_eq!(run_sync(&mut world), 0);
        world.check_final_state();
    }
}

#[test]
fn sweeps_all_notes_of_a_frozen_account_in_a_sync() {
    for (settings, note_count) in [(Settings::default(), 1), (Settings::default(), 20), (SHOP, 3)] {
        let mut world = create_world(settings, 0);
        set_restriction(&mut world, Restriction::Frozen);
        (0..note_count).for_each(|_| world.make_deposit(PAYER, 10));
        assert_eq!(run_payments(&mut world, PAYER, vec![create_payment(1, 1, 5)]), [Err(Failure::Frozen)]);
        assert_eq!(run_sync(&mut world), 0);
        assert_eq!(world.get_balance(PAYER).total, 10 * note_count);
    }
}

/// The attempt of the expired payment needs a leaf of the freeze tree, and occupies subaccount 0.
#[test]
fn sweeps_after_a_freeze_has_interrupted_a_payment() {
    for has_note in [false, true] {
        let mut world = create_world(Settings::default(), 100);
        if !has_note {
            assert_eq!(run_payments(&mut world, PAYER, vec![create_payment(2, 1, 1)]), [Ok(1)]);
        }
        lose_submission(&mut world);
        set_restriction(&mut world, Restriction::Frozen);
        (0..20).for_each(|_| world.make_deposit(PAYER, 10));
        world.read_freeze_list(PAYER);
        world.run_until(|world| world.get_balance(PAYER).pending_count == 0);
        assert_eq!(take_results(&mut world, PAYER), [Err(Failure::AnchorExpired)]);
        world.restart_wallet(PAYER);
        world.read_freeze_list(PAYER);
        let end_time_ms = world.ledger.time_ms + HOUR_MS / 2;
        world.run_until(|world| world.get_balance(PAYER).attempt_count == 0 || world.ledger.time_ms > end_time_ms);
        assert_eq!(world.get_balance(PAYER).note_count, 0, "has_note is {has_note}");

        // The sweep has repeated the interrupted payment's state nullifier.
        set_restriction(&mut world, Restriction::Unrestricted);
        let results = run_payments(&mut world, PAYER, vec![create_withdrawal(3, 10)]);
        assert!(matches!(results[..], [Err(Failure::LinkableWithdrawal { .. })]), "{results:?}");
        world.check_final_state();
    }
}

#[test]
fn cancels_the_absorptions_of_a_sync_for_a_payment_or_a_freeze() {
    let mut world = create_world(Settings::default(), 100);
    (0..5).for_each(|_| world.make_deposit(PAYER, 10));
    world.run_until_idle();
    world.ledger.time_ms += 48 * HOUR_MS;
    world.read_freeze_list(PAYER);
    world.run_steps();
    assert_eq!(world.get_balance(PAYER).attempt_count, 1);
    assert_eq!(run_payments(&mut world, PAYER, vec![create_payment(1, 1, 30)]), [Ok(30)]);
    assert_eq!(world.ledger.accepted.len(), 1);

    world.read_freeze_list(PAYER);
    set_restriction(&mut world, Restriction::Frozen);
    world.run_until_idle();
    assert_eq!(world.get_balance(PAYER).note_count, 5);
}

/// In each hour, the person pays and receives at the rates of a national scheme: 1.7 and 0.7 times a day.
#[test]
fn takes_at_most_eleven_operations_for_ten_payments_with_four_syncs_a_day() {
    let mut world = create_world(Settings::default(), 1_000_000);
    for hour in 0..24 * 200 {
        world.ledger.time_ms += HOUR_MS;
        if world.rng.random_bool(0.7 / 24.0) {
            let amount = world.rng.random_range(1..1_000);
            world.make_deposit(PAYER, amount);
        }
        if world.rng.random_bool(1.7 / 24.0) {
            assert_eq!(run_payments(&mut world, PAYER, vec![create_payment(hour, 2, 10)]), [Ok(10)]);
        }
        if hour % 6 == 0 {
            run_sync(&mut world);
        }
    }
    let (operation_count, payment_count) = (world.ledger.accepted.len(), count_payments(&world));
    println!("{operation_count} operations for {payment_count} payments");
    assert!(payment_count < operation_count && operation_count * 10 <= payment_count * 11);
}

#[test]
fn replaces_a_sweep_by_single_absorptions_when_the_ledger_lacks_its_circuit() {
    let mut world = create_world(SHOP, 0);
    (0..20).for_each(|_| world.make_deposit(PAYER, 10));
    world.run_steps();
    assert!(
        matches!(&world.messages[..], [message] if matches!(message.request, Request::FetchWitness { is_sweep: true, .. }))
    );
    world.deliver_message(0, true);
    world.wallets[PAYER].account.as_mut().unwrap().set_can_sweep(false);
    assert_eq!(run_payments(&mut world, PAYER, vec![create_payment(1, 1, 200)]), [Ok(200)]);
    assert!(list_accepted(&world).iter().all(|statement| statement.positions.len() <= 1));
    world.check_final_state();
}
