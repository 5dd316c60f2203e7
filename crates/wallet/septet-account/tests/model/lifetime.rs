//! A payment has one lifetime, which starts with its command. No copy pays it later, or after a reported failure.

use crate::ledger::{ANCHOR_LIFETIME_MS, Restriction};
use crate::setup::*;
use crate::world::{World, create_id, create_payment};
use septet_account::*;

/// Kills the wallet when it has saved a payment of 30, and before any bank or payee has seen it.
fn save_payment(world: &mut World) {
    world.pay_instructions(PAYER, vec![create_payment(1, 1, 30)]);
    world.run_steps();
    world.restart_wallet(PAYER);
}

fn run_pending_payments(world: &mut World) -> Vec<Result<u64, Failure>> {
    world.run_until_idle();
    take_results(world, PAYER)
}

#[test]
fn completes_an_unsubmitted_payment_only_within_its_lifetime() {
    for (delay_ms, expected) in
        [(ANCHOR_LIFETIME_MS / 2, Ok(30)), (ANCHOR_LIFETIME_MS + 1, Err(Failure::AnchorExpired))]
    {
        let mut world = create_world(Settings::default(), 100);
        save_payment(&mut world);
        world.ledger.time_ms += delay_ms;
        assert_eq!(run_pending_payments(&mut world), [expected]);
        assert_eq!(count_payments(&world), usize::from(expected.is_ok()));
    }
}

#[test]
fn starts_a_new_lifetime_with_a_repeated_command() {
    for is_submitted in [false, true] {
        let mut world = create_world(Settings::default(), 100);
        if is_submitted {
            lose_submission(&mut world)
        } else {
            save_payment(&mut world)
        }
        world.restart_wallet(PAYER);
        world.ledger.time_ms += 2 * ANCHOR_LIFETIME_MS;
        assert_eq!(run_payments(&mut world, PAYER, vec![create_payment(1, 1, 30)]), [Ok(30)]);
    }
}

#[test]
fn extends_no_lifetime_by_a_retry() {
    let mut world = create_world(Settings::default(), 100);
    lose_submission(&mut world);
    world.ledger.time_ms += ANCHOR_LIFETIME_MS * 2 / 3;
    world.run_until(has_submission);
    world.deliver_message(0, true);
    world.ledger.time_ms += ANCHOR_LIFETIME_MS * 2 / 3;
    assert_eq!(run_pending_payments(&mut world), [Err(Failure::AnchorExpired)]);
    world.check_final_state();
    assert_eq!(count_payments(&world), 0);
}

/// A payroll can take longer than a payment's lifetime, and a load forgets its unstarted rows.
#[test]
fn starts_the_lifetime_of_a_row_with_its_first_attempt() {
    let mut world = create_world(Settings::default(), 100);
    world.wallets[PAYER].inputs.push(Input::PayBatch(vec![create_payment(1, 1, 5), create_payment(2, 1, 6)]));
    world.run_until(|world| count_payments(world) == 1);
    world.ledger.time_ms += 2 * ANCHOR_LIFETIME_MS;
    assert_eq!(run_pending_payments(&mut world), [Ok(5), Ok(6)]);
}

/// The live copy has consumed the attempt's state. A rollback of the file system gives no [`Input::RecordCopy`].
#[test]
fn pays_no_cancelled_payment_from_an_old_copy() {
    for delay_ms in [0, 2 * ANCHOR_LIFETIME_MS] {
        let mut world = create_world(Settings::default(), 100);
        lose_submission(&mut world);
        let backup = world.wallets[PAYER].disk.clone();
        world.wallets[PAYER].inputs.push(Input::Cancel(create_id(1)));
        assert_eq!(run_pending_payments(&mut world), [Err(Failure::Cancelled)]);
        world.ledger.time_ms += delay_ms;
        world.replace_disk(PAYER, backup);
        world.wallets[PAYER].inputs.clear();
        assert_eq!(run_pending_payments(&mut world), [Err(Failure::AnchorExpired)]);
        assert_eq!(count_payments(&world), 0);
    }
}

/// The failure has left no trace on the ledger.
#[test]
fn pays_no_unsubmitted_payment_from_an_old_copy() {
    for (amount, restriction) in [(30, Restriction::Frozen), (130, Restriction::Unrestricted)] {
        let mut world = create_world(Settings::default(), 100);
        set_restriction(&mut world, restriction);
        world.pay_instructions(PAYER, vec![create_payment(1, 1, amount)]);
        world.run_steps();
        let backup = world.wallets[PAYER].disk.clone();
        assert!(matches!(run_pending_payments(&mut world)[..], [Err(_)]));
        set_restriction(&mut world, Restriction::Unrestricted);
        world.replace_disk(PAYER, backup);
        world.make_deposit(PAYER, 100);
        assert!(matches!(run_pending_payments(&mut world)[..], [Err(_)]), "{restriction:?}");
        assert_eq!(count_payments(&world), 0);
    }
}

/// A rollback of the file system gives no [`Input::RecordCopy`], and the failure has left no trace on the ledger.
#[test]
#[should_panic(expected = "the failed payment has committed")]
fn known_issue_rolled_back_wallet_pays_no_failed_payment_within_its_lifetime() {
    let mut world = create_world(Settings::default(), 100);
    set_restriction(&mut world, Restriction::Frozen);
    save_payment(&mut world);
    let backup = world.wallets[PAYER].disk.clone();
    assert_eq!(run_pending_payments(&mut world), [Err(Failure::Frozen)]);
    set_restriction(&mut world, Restriction::Unrestricted);
    world.wallets[PAYER].disk = backup;
    world.restart_wallet(PAYER);
    world.run_until_idle();
    assert_eq!(count_payments(&world), 0, "the failed payment has committed");
}

/// The id of the repetition shows that the failure in the wallet's feed is outdated.
#[test]
fn repeats_an_expired_unnamed_payment_under_its_id() {
    let mut world = create_world(Settings::default(), 100);
    world.wallets[PAYER].inputs.push(Input::PayUnnamed(create_payment(1, 1, 30)));
    world.run_until(has_submission);
    world.deliver_message(0, true);
    world.ledger.time_ms += 2 * ANCHOR_LIFETIME_MS;
    assert_eq!(run_pending_payments(&mut world), [Err(Failure::AnchorExpired)]);
    world.wallets[PAYER].inputs.push(Input::PayUnnamed(Instruction { id: create_id(2), ..create_payment(1, 1, 30) }));
    assert_eq!(run_pending_payments(&mut world), [Ok(30)]);
    assert!(world.get_account(PAYER).find_payment(&world.wallets[PAYER].disk, create_id(1)).unwrap().is_some());
}

#[test]
fn reports_an_imported_payment_that_this_version_refuses() {
    let mut world = create_world(Settings::default(), 100);
    let (paying_bank, beneficiary) = (septet_crypto::BankId::ALL[0], "Savings account 1".parse().unwrap());
    let recipient = Recipient::Withdrawal { paying_bank, beneficiary, allows_linking: false };
    let pending = vec![Instruction { recipient, ..create_payment(1, 1, 30) }];
    world.wallets[PAYER].inputs.push(Input::Import(FirstCircuitHistory { pending, ..Default::default() }.into()));
    assert_eq!(run_pending_payments(&mut world), [Err(Failure::Unsupported)]);
}

/// The first request has expired or is still open, and its payment was submitted or only saved.
#[test]
fn renews_no_payment_by_a_command_with_another_request() {
    for (is_open, is_submitted) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut world = create_world(Settings::default(), 100);
        let expiry_seconds = if is_open { u64::MAX } else { (world.ledger.time_ms + ANCHOR_LIFETIME_MS) / 1_000 };
        let [first, second] = [(0, expiry_seconds), (1, u64::MAX)]
            .map(|(number, expiry)| pay_request(&world.create_request(1, number, 30, expiry)).with_id(create_id(1)));
        world.pay_instructions(PAYER, vec![first]);
        world.run_steps();
        if is_submitted {
            world.run_until(has_submission);
        }
        world.messages.clear();
        world.restart_wallet(PAYER);
        world.ledger.time_ms += 2 * ANCHOR_LIFETIME_MS;
        assert_eq!(run_payments(&mut world, PAYER, vec![second.clone()]), [Err(Failure::AnchorExpired); 2]);
        // The driver repeats a command that has got that failure.
        assert_eq!(run_payments(&mut world, PAYER, vec![second.clone()]), [Ok(30)]);
        let payment = world.get_account(PAYER).find_payment(&world.wallets[PAYER].disk, second.id).unwrap();
        assert_eq!(payment.unwrap().id, second.id);
    }
}

#[test]
fn reports_the_expiry_of_a_request_only_for_that_request() {
    let mut world = create_world(Settings::default(), 100);
    let [first, second] = [(0, (world.ledger.time_ms + ANCHOR_LIFETIME_MS / 4) / 1_000), (1, u64::MAX)]
        .map(|(number, expiry)| pay_request(&world.create_request(1, number, 30, expiry)).with_id(create_id(1)));
    world.pay_instructions(PAYER, vec![first]);
    world.run_steps();
    world.restart_wallet(PAYER);
    world.ledger.time_ms += ANCHOR_LIFETIME_MS / 2;
    assert_eq!(run_payments(&mut world, PAYER, vec![second]), [Err(Failure::Expired), Err(Failure::AnchorExpired)]);
}

/// The repetition has renewed the lifetime, and the frozen account has consumed no state before it reported the failure.
#[test]
fn pays_no_renewed_payment_from_an_old_copy_after_its_submission_has_expired() {
    let mut world = create_world(Settings::default(), 100);
    lose_submission(&mut world);
    set_restriction(&mut world, Restriction::Frozen);
    world.ledger.time_ms += ANCHOR_LIFETIME_MS * 2 / 3;
    world.pay_instructions(PAYER, vec![create_payment(1, 1, 30)]);
    world.run_steps();
    let backup = world.wallets[PAYER].disk.clone();
    world.run_until(|world| world.wallets[PAYER].events.iter().any(|event| matches!(event, Event::Failed(..))));
    assert_eq!(take_results(&mut world, PAYER), [Err(Failure::Frozen)]);
    set_restriction(&mut world, Restriction::Unrestricted);
    world.messages.clear();
    world.replace_disk(PAYER, backup);
    assert_eq!(run_pending_payments(&mut world), [Err(Failure::AnchorExpired)]);
    assert_eq!(count_payments(&world), 0);
}
