//! One behaviour each.

use crate::ledger::{ANCHOR_LIFETIME_MS, Restriction, Statement};
use crate::setup::*;
use crate::world::{BENEFICIARY, World, create_id, create_payment, create_withdrawal, derive_keys};
use septet_account::*;
use septet_crypto::{Amount, BankId, Subaccount};
use septet_ledger::AccountKind;
use std::collections::BTreeSet;

#[test]
fn absorbs_and_pays_a_request_in_one_operation() {
    let mut world = create_world(Settings::default(), 100);
    let request =
        derive_keys(1).create_request(&world.ledger.constants.id, None, "Rent".parse().unwrap(), 1_000, [1; 32]);
    let instruction = Instruction::for_request(&request, Some(Amount(30))).unwrap();
    for _ in 0..2 {
        assert_eq!(run_payments(&mut world, PAYER, vec![instruction.clone()]), [Ok(30)]);
    }
    world.check_final_state();
    assert_eq!(list_accepted(&world).len(), 1);
    let received = world.wallets[PAYEE].events.iter().filter_map(|event| match event {
        Event::Recorded(HistoryEntry::Received(payment)) => Some((payment.memo.as_str(), payment.is_for(&request))),
        _ => None,
    });
    assert_eq!(received.collect::<Vec<_>>(), [("Rent", true)]);
}

#[test]
fn restores_the_claim_of_a_withdrawal_from_the_seed() {
    let mut world = create_world(Settings::default(), 100);
    assert_eq!(run_payments(&mut world, PAYER, vec![create_withdrawal(1, 40)]), [Ok(40)]);
    let restored = world.add_wallet(0, Settings::default());
    world.run_until_idle();
    world.pay_instructions(restored, vec![create_withdrawal(1, 40)]);
    world.run_until_idle();
    let Some(Event::Paid(_, payment)) = world.wallets[restored].events.last() else { panic!("the id is not paid") };
    let CommittedBody::Account(body, _) = &world.ledger.operations.last().unwrap().body else {
        panic!("wrong circuit")
    };
    let AccountKind::Private { withdrawal: Some(withdrawal), .. } = body.kind else { panic!("no withdrawal") };
    let claim = payment.to_withdrawal_claim().unwrap();
    assert_eq!(
        (claim.beneficiary.as_str(), claim.compute_commitment()),
        (BENEFICIARY, withdrawal.beneficiary_commitment)
    );
    assert!(payment.to_return_claim(world.wallets[PAYER].account_id).unwrap().is_opening_of(&body.output));
    world.check_final_state();
}

#[test]
fn queues_no_row_of_an_invalid_or_unfunded_batch() {
    let mut world = create_world(Settings::default(), 100);
    assert_eq!(run_payments(&mut world, PAYER, vec![create_payment(1, 1, 30)]), [Ok(30)]);
    let recipient = Recipient::Withdrawal {
        paying_bank: BankId::ALL[0],
        beneficiary: "Rent".parse().unwrap(),
        allows_linking: false,
    };
    for (row, expected) in [
        (create_payment(3, 1, 0), "ZeroAmount"),
        (Instruction { recipient, ..create_withdrawal(3, 1) }, "InvalidBeneficiary"),
        (pay_request(&PaymentRequest { ledger_prefix: [0; 4], ..world.create_request(1, 0, 1, 9) }), "WrongLedger"),
        (create_payment(2, 1, 5), "RepeatedId"),
        (create_payment(1, 1, 31), "IdConflict"),
    ] {
        let id = row.id;
        world.pay_instructions(PAYER, vec![create_payment(2, 1, 5), row]);
        world.run_until_idle();
        let events = std::mem::take(&mut world.wallets[PAYER].events);
        let [Event::Refused(refused_id, refusal)] = &events[..] else { panic!("{events:?}") };
        assert!(*refused_id == id && format!("{refusal:?}").starts_with(expected), "{events:?}");
    }
    let rows = vec![create_payment(2, 1, 5), create_payment(3, 1, 66)];
    assert_eq!(run_payments(&mut world, PAYER, rows), [Err(Failure::InsufficientFunds); 2]);
    assert_eq!(list_accepted(&world).len(), 1);
}

#[test]
fn retries_with_the_same_nullifiers() {
    let mut world = create_world(Settings::default(), 100);
    lose_submission(&mut world);
    world.make_deposit(PAYER, 500);
    world.restart_wallet(PAYER);
    world.run_until_idle();
    assert_eq!(take_results(&mut world, PAYER), [Ok(30)]);
    let attempts: Vec<_> = world.ledger.statements.values().filter(|statement| statement.id.is_some()).collect();
    assert!(matches!(attempts[..], [first, second] if first.consumed == second.consumed));
}

#[test]
fn cancels_a_submitted_payment_by_consuming_its_state_and_note() {
    let mut world = create_world(Settings::default(), 100);
    lose_submission(&mut world);
    world.wallets[PAYER].inputs.push(Input::Cancel(create_id(1)));
    world.run_until_idle();
    assert_eq!(take_results(&mut world, PAYER), [Err(Failure::Cancelled)]);
    assert!(
        matches!(list_accepted(&world)[..], [Statement { id: None, amount: 0, consumed, .. }] if consumed.len() == 2)
    );
    world.check_final_state();
}

#[test]
fn reports_a_cancelled_payment_as_paid_if_it_commits_first() {
    let mut world = create_world(Settings::default(), 100);
    lose_submission(&mut world);
    let (body, proof) = world.replays.last().unwrap().clone();
    world.wallets[PAYER].inputs.push(Input::Cancel(create_id(1)));
    world.run_until(has_submission);
    world.ledger.submit_operation(&body, &proof);
    world.run_until_idle();
    assert_eq!(take_results(&mut world, PAYER), [Ok(30)]);
}

#[test]
fn abandons_a_rejected_payment() {
    let mut world = create_world(Settings::default(), 100);
    world.pay_instructions(PAYER, vec![create_payment(1, 1, 30)]);
    world.run_until(has_submission);
    world.deliver_message(0, true);
    let Some(Input::Answer(_, answer)) = world.wallets[PAYER].inputs.last_mut() else { panic!("no answer") };
    *answer = Answer::Rejected;
    world.run_until_idle();
    assert_eq!(take_results(&mut world, PAYER), [Err(Failure::Rejected)]);
    world.check_final_state();
}

#[test]
fn keeps_a_payment_that_a_freeze_interrupts_pending_until_its_anchor_expires() {
    let mut world = create_world(Settings::default(), 100);
    lose_submission(&mut world);
    set_restriction(&mut world, Restriction::Frozen);
    let (submission_count, start_ms) = (world.replays.len(), world.ledger.time_ms);
    world.pay_instructions(PAYER, vec![create_payment(2, 1, 10)]);
    world.run_until(|world| world.ledger.time_ms > start_ms + ANCHOR_LIFETIME_MS / 2);
    assert_eq!(take_results(&mut world, PAYER), [Err(Failure::Frozen)]);
    world.run_until(|world| world.ledger.time_ms > start_ms + 2 * ANCHOR_LIFETIME_MS);
    assert_eq!(take_results(&mut world, PAYER), [Err(Failure::AnchorExpired)]);
    assert_eq!(world.replays.len(), submission_count, "a frozen account has submitted an operation");
    set_restriction(&mut world, Restriction::Unrestricted);
    world.check_final_state();
}

#[test]
fn lets_a_frozen_old_copy_report_a_paid_id() {
    let mut world = create_world(Settings::default(), 100);
    let backup = world.wallets[PAYER].disk.clone();
    assert_eq!(run_payments(&mut world, PAYER, vec![create_payment(1, 1, 30)]), [Ok(30)]);
    set_restriction(&mut world, Restriction::Frozen);
    world.replace_disk(PAYER, backup);
    assert_eq!(run_payments(&mut world, PAYER, vec![create_payment(1, 1, 30)]), [Ok(30)]);
}

#[test]
fn pays_no_id_that_an_old_wallet_pays_during_the_migration() {
    let mut world = World::new(0);
    (0..3).for_each(|index| world.ledger.register_account(&derive_keys(0), 100 + index));
    world.add_wallet(0, Settings::default());
    world.pay_instructions(PAYER, vec![create_withdrawal(1, 50), create_withdrawal(2, 250)]);
    world.run_until(|world| world.ledger.accepted.len() == 2);
    world.ledger.pay_with_first_circuit(&derive_keys(0), create_id(1));
    world.run_until_idle();
    assert_eq!(take_results(&mut world, PAYER), [Err(Failure::IdConflict), Ok(250)]);
    world.check_final_state();
}

#[test]
fn delays_a_payment_only_after_a_recent_access() {
    let mut world = create_world(Settings::default(), 1_000);
    let mut measure_delay = |number: u32, idle_time_ms: u64| {
        world.wallets[PAYER].inputs.push(Input::RecordAccess);
        world.run_until_idle();
        world.ledger.time_ms += idle_time_ms;
        let start_ms = world.ledger.time_ms;
        world.pay_instructions(PAYER, vec![create_payment(number, 1, 1)]);
        world.run_steps();
        let is_immediate = !world.messages.is_empty();
        world.run_until(|world| !world.messages.is_empty());
        let delay_ms = if is_immediate { 0 } else { world.ledger.time_ms - start_ms };
        world.run_until_idle();
        delay_ms
    };
    assert!((0..20).all(|number| measure_delay(number, 4_500) == 0));
    let thirds: BTreeSet<_> = (20..40).map(|number| measure_delay(number, 0) / 1_501).collect();
    assert_eq!(thirds, [0, 1, 2].into());
}

#[test]
fn delays_a_payment_once_if_its_witnesses_need_the_banks() {
    // Returns the time from the first witness to the proof's request, and the number of witnesses.
    let measure_payment = |world: &mut World, number: u32, needs_banks: bool| {
        world.ledger.time_ms += 5_000;
        world.pay_instructions(PAYER, vec![create_payment(number, 1, 1)]);
        world.run_steps();
        let (start_ms, mut witness_count) = (world.ledger.time_ms, 0);
        while matches!(world.messages[0].request, Request::FetchWitness { .. }) {
            witness_count += 1;
            assert!(witness_count <= 2, "the wallet repeats its delay");
            let read = Input::RecordWitnessRead { time_ms: world.ledger.time_ms, positions: Vec::new() };
            world.wallets[PAYER].inputs.extend(needs_banks.then_some(read));
            world.deliver_message(0, false);
            world.run_steps();
            world.run_until(|world| !world.messages.is_empty());
        }
        let delay_ms = world.ledger.time_ms - start_ms;
        world.run_until_idle();
        assert_eq!(take_results(world, PAYER), [Ok(1)]);
        (delay_ms, witness_count)
    };
    let mut world = create_world(Settings::default(), 1_000);
    let (delays_ms, counts): (Vec<_>, Vec<_>) = (0..20).map(|number| measure_payment(&mut world, number, true)).unzip();
    assert_eq!(counts, [2; 20]);
    assert_eq!(BTreeSet::from_iter(delays_ms.iter().map(|delay_ms| delay_ms / 1_501)), [0, 1, 2].into());
    assert_eq!(measure_payment(&mut world, 20, false), (0, 1));
    let mut quiet_world = create_world(Settings { max_delay_ms: 0, ..Settings::default() }, 1_000);
    assert_eq!(measure_payment(&mut quiet_world, 0, true), (0, 1));
}

#[test]
fn spreads_a_payroll_over_subaccounts_and_repeats_it_from_an_old_copy() {
    let mut world = create_world(SHOP, 300 * 10);
    let (backup, rows) = (world.wallets[PAYER].disk.clone(), (0..300).map(|number| create_payment(number, 1, 10)));
    let rows: Vec<_> = rows.collect();
    world.pay_instructions(PAYER, rows.clone());
    world.run_steps();
    world.wallets[PAYER].max_write_size = 0;
    world.run_until(|world| world.ledger.accepted.len() >= 200);
    assert_eq!(list_accepted(&world).iter().map(|statement| statement.subaccount).collect::<BTreeSet<_>>().len(), 16);
    assert!(world.wallets[PAYER].max_write_size < 8_000, "a step wrote {} bytes", world.wallets[PAYER].max_write_size);

    world.replace_disk(PAYER, backup);
    world.wallets[PAYER].events.clear();
    assert_eq!(run_payments(&mut world, PAYER, rows), [Ok(10); 300]);
    let operation_count = list_accepted(&world).len();
    assert!(operation_count < 450, "300 rows took {operation_count} operations");
    world.check_final_state();
}

#[test]
fn sweeps_sales_and_gathers_them_above_a_hold() {
    let mut world = create_world(SHOP, 10);
    (1..160).for_each(|_| world.make_deposit(PAYER, 10));
    world.run_until_idle();
    assert_eq!(list_accepted(&world).iter().map(|sweep| sweep.consumed.len() - 1).collect::<Vec<_>>(), [16; 10]);

    set_restriction(&mut world, Restriction::Held(600));
    assert_eq!(run_payments(&mut world, PAYER, vec![create_withdrawal(1, 1_001)]), [Err(Failure::InsufficientFunds)]);
    assert_eq!(run_payments(&mut world, PAYER, vec![create_withdrawal(1, 1_000)]), [Ok(1_000)]);
    assert_eq!(list_accepted(&world).last().unwrap().subaccount, Subaccount::MAIN);
    set_restriction(&mut world, Restriction::Unrestricted);
    assert_eq!(run_payments(&mut world, PAYER, vec![create_withdrawal(2, 600)]), [Ok(600)]);
    world.check_final_state();
}

#[test]
fn gathers_a_seized_amount_and_burns_it_once() {
    let mut world = create_world(SHOP, 10);
    (1..100).for_each(|_| world.make_deposit(PAYER, 10));
    world.run_until_idle();
    let account_id = world.wallets[PAYER].account_id;
    set_restriction(&mut world, Restriction::Held(50));
    world.ledger.get_account(account_id).seized = 900;
    let outdated =
        Input::UpdateHolds { amounts: world.ledger.get_held_amounts(account_id), time_ms: world.ledger.time_ms };
    world.read_freeze_list(PAYER);
    world.run_until_idle();
    let operation_count = world.ledger.accepted.len();
    let burn = list_accepted(&world).into_iter().find(|statement| statement.burned_amount > 0).unwrap();
    assert_eq!((burn.burned_amount, burn.positions.len()), (900, 0));

    world.wallets[PAYER].inputs.push(outdated);
    world.run_until_idle();
    let balance = world.get_balance(PAYER);
    assert_eq!(
        (balance.total, balance.held, balance.seized, world.ledger.accepted.len()),
        (100, 50, 0, operation_count)
    );
    assert_eq!(run_payments(&mut world, PAYER, vec![create_withdrawal(1, 51)]), [Err(Failure::InsufficientFunds)]);
    assert_eq!(run_payments(&mut world, PAYER, vec![create_withdrawal(1, 50)]), [Ok(50)]);
    world.check_final_state();
}

#[test]
fn pays_from_notes_whose_sum_exceeds_a_balance() {
    let mut world = create_world(Settings::default(), u64::MAX);
    (0..2).for_each(|_| world.make_deposit(PAYER, u64::MAX));
    let rows = [1, u64::MAX, u64::MAX].into_iter().zip(0..).map(|(amount, number)| create_withdrawal(number, amount));
    assert_eq!(run_payments(&mut world, PAYER, rows.collect()), [Ok(1), Ok(u64::MAX), Ok(u64::MAX)]);
    assert_eq!(world.get_balance(PAYER).total, u128::from(Amount::MAX) - 1);
}

#[test]
fn restores_a_long_chain_in_few_rounds_and_its_notes_from_a_snapshot() {
    let mut world = create_world(Settings::default(), 1_000);
    assert_eq!(
        run_payments(&mut world, PAYER, (0..200).map(|number| create_payment(number, 1, 1)).collect()).len(),
        200
    );
    world.make_deposit(PAYER, 50);
    world.run_until_idle();
    let snapshot = world.wallets[PAYER].account.as_ref().unwrap().create_snapshot(1_000).unwrap();
    let restored = world.add_wallet(0, Settings::default());
    let mut round_count = 0;
    while let Some(index) = world.messages.iter().position(|message| matches!(message.request, Request::FindStates(_)))
    {
        world.deliver_message(index, false);
        world.run_steps();
        round_count += 1;
    }
    assert_eq!((round_count, world.get_balance(restored).total), (4, 800));
    world.wallets[restored].inputs.push(Input::MergeSnapshot(snapshot));
    world.run_until_idle();
    assert_eq!(world.get_balance(restored).total, 850);
}

#[test]
fn reports_a_lost_payment_only_when_it_cannot_commit_again() {
    for is_replayed in [false, true] {
        let mut world = create_world(Settings::default(), 100);
        let earlier_ledger = world.ledger.clone();
        let rows = vec![create_payment(1, 1, 30), create_payment(2, 1, 20)];
        assert_eq!(run_payments(&mut world, PAYER, rows.clone()), [Ok(30), Ok(20)]);
        world.read_mailbox(PAYEE);
        world.run_until_idle();
        world.lose_blocks(&earlier_ledger);
        world.run_until(has_submission);
        assert_eq!([PAYER, PAYEE].map(|index| world.get_balance(index).total), [100, 0]);
        // The second payment is dead at once, because its anchor contains a lost state.
        assert_eq!(take_results(&mut world, PAYER), [Err(Failure::Lost)]);
        for (body, proof) in world.replays.iter().take_while(|_| is_replayed) {
            world.ledger.submit_operation(body, proof);
        }
        world.run_until_idle();
        let expected = [if is_replayed { Ok(30) } else { Err(Failure::Lost) }];
        assert_eq!(take_results(&mut world, PAYER), expected);
        assert_eq!(run_payments(&mut world, PAYER, rows), [Ok(30), Ok(20)]);
        world.check_final_state();
    }
}

#[test]
fn ignores_a_certificate_that_arrives_after_its_block_is_lost() {
    let mut world = create_world(Settings::default(), 100);
    let earlier_ledger = world.ledger.clone();
    world.pay_instructions(PAYER, vec![create_payment(1, 1, 30)]);
    world.run_until(has_submission);
    world.deliver_message(0, false);
    world.lose_blocks(&earlier_ledger);
    world.run_steps();
    assert_eq!((take_results(&mut world, PAYER), world.get_balance(PAYER).total), (vec![], 100));
    world.check_final_state();
}

#[test]
fn reports_no_failure_from_a_scan_that_began_before_it() {
    let mut world = create_world(Settings::default(), 100);
    let copy = world.add_wallet(0, Settings::default());
    world.run_until_idle();
    world.wallets[copy].inputs.push(Input::Sync);
    world.run_steps();
    world.deliver_message(0, false);
    let delayed_answer = world.wallets[copy].inputs.pop().unwrap();
    assert_eq!(run_payments(&mut world, PAYER, vec![create_payment(1, 1, 30)]), [Ok(30)]);
    // The copy has not read the deposit, so it lacks the funds.
    world.pay_instructions(copy, vec![create_payment(1, 1, 30)]);
    world.wallets[copy].inputs.push(delayed_answer);
    world.run_until_idle();
    assert_eq!(take_results(&mut world, copy), [Ok(30)]);
}

#[test]
fn releases_nothing_after_a_failed_read() {
    struct FailingReader;
    impl RecordReader for FailingReader {
        fn read_record(&self, _: Table, _: &[u8]) -> Result<Option<Vec<u8>>, StorageError> {
            Err(StorageError("the disk has failed".to_owned()))
        }

        fn list_keys(&self, _: Table, _: &[u8]) -> Result<Vec<Vec<u8>>, StorageError> {
            Ok(Vec::new())
        }
    }
    let account = create_world(Settings::default(), 100).wallets[PAYER].account.take().unwrap();
    let inputs = vec![Input::Pay(vec![create_payment(1, 1, 30)])];
    let error = account.handle_inputs(inputs, 0, [0; 32], &FailingReader).err().unwrap();
    assert_eq!(error.to_string(), "cannot read the wallet's records: the disk has failed");
}

#[test]
fn reports_a_retry_of_an_archived_entry_as_paid() {
    for answer in [Answer::Failed, Answer::Rejected] {
        let mut world = create_world(Settings::default(), 100);
        world.pay_instructions(PAYER, vec![create_payment(1, 1, 30)]);
        world.run_until(has_submission);
        world.deliver_message(0, false);
        let Some(Input::Answer(_, certificate)) = world.wallets[PAYER].inputs.last_mut() else { panic!("no answer") };
        *certificate = answer;
        world.run_until_idle();
        assert_eq!((take_results(&mut world, PAYER), list_accepted(&world).len()), (vec![Ok(30)], 1));
        world.check_final_state();
    }
}

#[test]
fn pays_nothing_with_a_state_that_a_notice_has_shown() {
    let mut world = create_world(Settings::default(), 100);
    world.pay_instructions(PAYER, vec![create_payment(1, 1, 30)]);
    world.run_until(|world| world.messages.iter().any(|message| matches!(message.request, Request::StoreNotice(_))));
    world.wallets[PAYER].inputs.push(Input::Cancel(create_id(1)));
    assert_eq!(run_payments(&mut world, PAYER, vec![create_withdrawal(2, 10)]).len(), 2);
    let nullifier = world.notices.values().flatten().next().unwrap().nullifier;
    assert!(matches!(list_accepted(&world)[..], [Statement { id: None, consumed, .. }, _] if consumed[0] == nullifier));
}

#[test]
fn starts_no_payment_of_an_expired_request() {
    let mut world = create_world(Settings::default(), 100);
    let instruction = pay_request(&world.create_request(1, 0, 30, world.ledger.time_ms / 1_000));
    assert_eq!(run_payments(&mut world, PAYER, vec![instruction]), [Err(Failure::Expired)]);
}

#[test]
fn delays_withdrawals_after_a_freeze_has_interrupted_a_payment() {
    let mut world = create_world(Settings::default(), 100);
    lose_submission(&mut world);
    set_restriction(&mut world, Restriction::Frozen);
    world.run_until(|world| world.get_balance(PAYER).pending_count == 0);
    assert_eq!(take_results(&mut world, PAYER), [Err(Failure::AnchorExpired)]);
    world.restart_wallet(PAYER);
    set_restriction(&mut world, Restriction::Unrestricted);
    let results = run_payments(&mut world, PAYER, vec![create_withdrawal(2, 10)]);
    let [Err(Failure::LinkableWithdrawal { remaining_ms })] = results[..] else { panic!("{results:?}") };
    assert!((3_590_000..=14_400_000).contains(&remaining_ms), "{remaining_ms}");
    let rows = vec![create_payment(3, 1, 5), create_withdrawal(4, 6).with_linking(true)];
    assert_eq!(run_payments(&mut world, PAYER, rows), [Ok(5), Ok(6)]);
    world.ledger.time_ms += remaining_ms;
    assert_eq!(run_payments(&mut world, PAYER, vec![create_withdrawal(2, 10)]), [Ok(10)]);
}

#[test]
fn ends_the_payments_of_a_frozen_account_that_has_flagged_notes() {
    let mut world = World::new(0);
    (0..3).for_each(|_| world.ledger.register_account(&derive_keys(0), 100));
    world.add_wallet(0, Settings::default());
    world.ledger.pay_with_first_circuit(&derive_keys(0), create_id(1));
    set_restriction(&mut world, Restriction::Frozen);
    let attempt_expiry_ms = world.ledger.time_ms + ANCHOR_LIFETIME_MS;
    let pending = vec![create_withdrawal(1, 5), create_withdrawal(2, 5)];
    let history = FirstCircuitHistory { pending, attempt_expiry_ms, ..Default::default() };
    world.wallets[PAYER].inputs.push(Input::Import(history.into()));
    world.run_steps();
    world.run_until(|world| world.get_balance(PAYER).pending_count == 0);
    assert!(world.ledger.time_ms > attempt_expiry_ms, "an imported attempt could still commit");
    assert_eq!(take_results(&mut world, PAYER), [Err(Failure::IdConflict), Err(Failure::Frozen)]);
    set_restriction(&mut world, Restriction::Unrestricted);
    world.check_final_state();
}

#[test]
fn keeps_the_uncertain_entries_whose_blocks_a_restart_lists() {
    let mut world = create_world(Settings::default(), 100);
    assert_eq!(run_payments(&mut world, PAYER, vec![create_payment(1, 1, 30)]), [Ok(30)]);
    world.make_deposit(PAYER, 7);
    let earlier_ledger = world.ledger.clone();
    world.make_deposit(PAYER, 9);
    world.run_until_idle();
    world.lose_blocks(&earlier_ledger);
    world.wallets[PAYER].events.clear();
    world.run_steps();
    let events = &world.wallets[PAYER].events;
    assert!(matches!(&events[..], [Event::Lost(HistoryEntry::Received(lost))] if lost.amount.0 == 9), "{events:?}");
    assert_eq!(world.get_balance(PAYER).total, 77);
    world.check_final_state();
}

#[test]
fn forgets_an_imported_note_that_a_restart_has_lost() {
    let mut world = create_world(Settings::default(), 100);
    let earlier_ledger = world.ledger.clone();
    let account_id = world.wallets[PAYER].account_id;
    let position = world.ledger.make_deposit(account_id, 9).position;
    let note = septet_crypto::Note::for_deposit(account_id, Amount(9));
    let notes = vec![ImportedNote { note, position, status: ImportedNoteStatus::Unseen }];
    world.wallets[PAYER].inputs.push(Input::Import(FirstCircuitHistory { notes, ..Default::default() }.into()));
    world.run_until_idle();
    assert_eq!(world.get_balance(PAYER).total, 109);
    world.lose_blocks(&earlier_ledger);
    world.run_until_idle();
    assert_eq!(world.get_balance(PAYER).total, 100);
    world.make_deposit(PAYER, 11);
    world.check_final_state();
}

#[test]
fn delays_withdrawals_after_an_expiry_only_if_the_account_was_frozen_meanwhile() {
    for was_frozen in [false, true] {
        let mut world = create_world(Settings::default(), 100);
        lose_submission(&mut world);
        world.restart_wallet(PAYER);
        if was_frozen {
            set_restriction(&mut world, Restriction::Frozen);
            set_restriction(&mut world, Restriction::Unrestricted);
        }
        world.ledger.time_ms += ANCHOR_LIFETIME_MS + 1;
        world.run_until_idle();
        assert_eq!(take_results(&mut world, PAYER), [Err(Failure::AnchorExpired)]);
        let results = run_payments(&mut world, PAYER, vec![create_withdrawal(2, 10)]);
        assert_eq!(matches!(results[..], [Err(Failure::LinkableWithdrawal { .. })]), was_frozen, "{results:?}");
    }
}

/// Anyone can submit the payment between the restart and the wallet's next command.
#[test]
#[should_panic(expected = "the cancelled payment has committed")]
fn known_issue_cancellation_survives_lost_blocks() {
    let mut world = create_world(Settings::default(), 100);
    lose_submission(&mut world);
    let (earlier_ledger, (body, proof)) = (world.ledger.clone(), world.replays.last().unwrap().clone());
    world.wallets[PAYER].inputs.push(Input::Cancel(create_id(1)));
    world.run_until_idle();
    assert_eq!(take_results(&mut world, PAYER), [Err(Failure::Cancelled)]);
    world.lose_blocks(&earlier_ledger);
    world.ledger.submit_operation(&body, &proof);
    assert_eq!(count_payments(&world), 0, "the cancelled payment has committed");
}

#[test]
fn scans_only_subaccount_0_until_a_copy_has_announced_the_others() {
    let mut world = create_world(Settings::default(), 1_000);
    let copy = world.add_wallet(0, SHOP);
    world.read_mailbox(copy);
    world.run_until_idle();
    for expected_count in [1, 1, 64] {
        world.wallets[PAYER].inputs.push(Input::Sync);
        world.run_steps();
        let Request::FindStates(nullifiers) = &world.messages[0].request else { panic!("no scan has started") };
        assert_eq!(nullifiers.len(), expected_count);
        world.run_until_idle();
        assert_eq!(world.get_balance(PAYER).total, world.get_balance(copy).total);
        let first_number = count_payments(&world) as u32;
        run_payments(&mut world, copy, (first_number..first_number + 40).map(|n| create_payment(n, 1, 1)).collect());
    }
    assert!(list_accepted(&world).iter().any(|statement| statement.subaccount != Subaccount::MAIN));
}
