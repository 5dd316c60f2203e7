//! Each request and each name is paid once, by any copy.

use crate::ledger::{ANCHOR_LIFETIME_MS, Restriction, compute_body_hash};
use crate::setup::*;
use crate::world::{Disk, World, create_id, create_payment, derive_keys};
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use septet_account::*;
use septet_crypto::Amount;
use septet_ledger::{PaymentReference, Sequence};
use septet_proof::Proof;
use std::collections::BTreeSet;

/// One directory is in use at a time. Between the commands, it is replaced by an old copy or restored from the seed.
#[test]
fn pays_each_request_and_each_name_once_from_any_copy() {
    for seed in 0..8 {
        let mut world = create_world(if seed % 4 == 0 { Settings::default() } else { SHOP }, 1_000);
        world.rng = rand::SeedableRng::seed_from_u64(seed);
        // The sweeps give several subaccounts money, so an old copy need not conflict with a newer one.
        (0..64).for_each(|_| world.make_deposit(PAYER, 10 + seed));
        world.run_until_idle();
        let mut backups = vec![world.wallets[PAYER].disk.clone()];
        let (mut paid_requests, mut paid_names, mut expected_count) = (BTreeSet::new(), BTreeSet::new(), 0);
        for _ in 0..40 {
            let [request, name] = [(); 2].map(|()| world.rng.random_range(0..16));
            let instruction = pay_request(&world.create_request(1, request, 5, u64::MAX));
            let bare =
                Instruction::for_address(&derive_keys(1).get_address(), Amount(5), Memo::default(), create_id(name));
            let (instruction, request, name) = match world.rng.random_range(0..5) {
                0 => (instruction, Some(request), None),
                1 => (bare, None, Some(name)),
                _ => (instruction.with_id(create_id(name)), Some(request), Some(name)),
            };
            let is_request_paid = request.is_some_and(|request| paid_requests.contains(&request));
            if !is_request_paid && !name.is_some_and(|name| paid_names.contains(&name)) {
                expected_count += 1;
                paid_requests.extend(request);
            }
            paid_names.extend(name);
            assert_eq!(run_payments(&mut world, PAYER, vec![instruction]), [Ok(5)], "seed {seed}");
            assert_eq!(count_payments(&world), expected_count, "seed {seed}, request {request:?}, name {name:?}");
            match world.rng.random_range(0..8) {
                0..2 => backups.push(world.wallets[PAYER].disk.clone()),
                2..5 => {
                    let backup = backups.choose(&mut world.rng).unwrap().clone();
                    world.replace_disk(PAYER, backup);
                    world.wallets[PAYER].settings.subaccount_count = world.rng.random_range(1..=16);
                }
                5 => {
                    restore_wallet(&mut world, PAYER);
                    world.read_mailbox(PAYER);
                }
                _ => {}
            }
        }
        world.check_final_state();
    }
}

/// A fresh note lets an empty subaccount pay, where the other copy has left no state to conflict with.
#[test]
fn pays_no_name_again_from_an_unused_subaccount() {
    for (settings, is_old_copy_funded) in [(SHOP, true), (Settings::default(), false)] {
        let mut world = create_world(settings, 100);
        assert_eq!(run_payments(&mut world, PAYER, vec![create_payment(0, 1, 1)]), [Ok(1)]);
        let backup = world.wallets[PAYER].disk.clone();
        world.wallets[PAYER].settings = SHOP;
        world.restart_wallet(PAYER);
        for (request, is_funded) in [(0, !is_old_copy_funded), (1, is_old_copy_funded)] {
            if is_funded {
                world.make_deposit(PAYER, 50);
            }
            let instruction = pay_request(&world.create_request(1, request, 5, 999)).with_id(create_id(1));
            assert_eq!((run_payments(&mut world, PAYER, vec![instruction]), count_payments(&world)), (vec![Ok(5)], 2));
            world.wallets[PAYER].settings = settings;
            world.replace_disk(PAYER, backup.clone());
        }
    }
}

#[test]
fn joins_the_calls_that_share_a_key_with_a_pending_payment() {
    let mut world = create_world(Settings::default(), 100);
    let rows = [(0, 0), (0, 1), (1, 1), (2, 0)];
    let rows =
        rows.map(|(request, name)| pay_request(&world.create_request(1, request, 5, 999)).with_id(create_id(name)));
    rows.iter().for_each(|row| world.pay_instructions(PAYER, vec![row.clone()]));
    world.run_steps();
    world.restart_wallet(PAYER);
    world.run_until_idle();
    let get_id = |event: &Event| if let Event::Paid(id, _) = event { Some(*id) } else { None };
    let paid_ids: BTreeSet<_> = world.wallets[PAYER].events.iter().filter_map(get_id).collect();
    assert_eq!((paid_ids, count_payments(&world)), (rows.map(|row| row.id).into(), 1));
}

#[test]
fn restores_the_refunds_of_a_sale() {
    let mut world = create_world(SHOP, 100);
    let groups = ["first", "second"].map(PaymentGroup::from_sale);
    let rows = (1..=5).map(|number| create_payment(number, 1, number.into()).with_group(groups[number as usize % 2]));
    assert_eq!(run_payments(&mut world, PAYER, rows.chain([create_payment(6, 1, 50)]).collect()).len(), 6);
    restore_wallet(&mut world, PAYER);
    world.run_until_idle();
    let list_payments =
        |group| world.get_account(PAYER).list_group_payments(&world.wallets[PAYER].disk, group).unwrap();
    assert_eq!(
        groups.map(|group| list_payments(group).iter().map(|payment| payment.terms.amount.0).sum::<u64>()),
        [6, 9]
    );
}

#[test]
fn repeats_an_unnamed_payment_only_after_its_acknowledgement() {
    let mut world = create_world(Settings::default(), 100);
    let pay_unnamed = |world: &mut World, number| {
        world.wallets[PAYER]
            .inputs
            .push(Input::PayUnnamed(Instruction { id: create_id(number), ..create_payment(0, 1, 30) }));
    };
    pay_unnamed(&mut world, 1);
    world.run_until(has_submission);
    let backup = world.wallets[PAYER].disk.clone();
    world.restart_wallet(PAYER);
    for (number, expected) in [(2, vec![Ok(30); 2]), (3, vec![Ok(30)])] {
        pay_unnamed(&mut world, number);
        world.run_until_idle();
        assert_eq!((take_results(&mut world, PAYER), count_payments(&world)), (expected, 1));
    }

    world.ledger.time_ms += 86_400_000;
    world.replace_disk(PAYER, backup);
    pay_unnamed(&mut world, 4);
    world.run_until_idle();
    assert!(matches!(take_results(&mut world, PAYER)[..], [Ok(30), Err(Failure::PossibleDuplicate(_))]));
    world.wallets[PAYER].inputs.push(Input::Acknowledge(create_id(1)));
    pay_unnamed(&mut world, 5);
    world.run_until_idle();
    assert_eq!((take_results(&mut world, PAYER), count_payments(&world)), (vec![Ok(30)], 2));
}

fn assign_ids(
    world: &mut World,
    name: &str,
    rows: &[Instruction],
    check: RowCheck,
) -> Result<Vec<Instruction>, BatchError> {
    world.wallets[PAYER].inputs.push(Input::Sync);
    world.run_until_idle();
    let mut rows = rows.to_vec();
    world.get_account(PAYER).assign_row_ids(&world.wallets[PAYER].disk, name, &mut rows, check).map(|()| rows)
}

/// Returns the number of new payments, or the refusal.
fn run_batch(world: &mut World, name: &str, rows: &[Instruction]) -> Result<usize, String> {
    let (previous_count, rows) = (count_payments(world), assign_ids(world, name, rows, RowCheck::None).unwrap());
    world.pay_instructions(PAYER, rows.clone());
    world.run_until_idle();
    if let Some(Event::Refused(_, refusal)) =
        world.wallets[PAYER].events.pop_if(|event| matches!(event, Event::Refused(..)))
    {
        return Err(format!("{refusal:?}"));
    }
    assert_eq!(take_results(world, PAYER).iter().flatten().count(), rows.len());
    Ok(count_payments(world) - previous_count)
}

#[test]
fn pays_only_the_missing_rows_of_an_edited_batch() {
    let mut world = create_world(SHOP, 1_000);
    let create_rows = |world: &World, first_request: u32, count: u32| -> Vec<_> {
        let create_row = |index: u32| match (1 + index as u8 % 2, 5 + u64::from(index % 5)) {
            (payee, amount) if index.is_multiple_of(3) => create_payment(0, payee, amount),
            (payee, amount) => pay_request(&world.create_request(payee, first_request + index, amount, 999)),
        };
        (0..count).map(create_row).collect()
    };
    let (mut rows, backup) = (create_rows(&world, 0, 24), world.wallets[PAYER].disk.clone());
    assert_eq!(run_batch(&mut world, "January", &rows[..12]), Ok(12));
    rows.shuffle(&mut world.rng);
    world.replace_disk(PAYER, backup);
    assert_eq!(run_batch(&mut world, "January", &rows), Ok(12));

    restore_wallet(&mut world, PAYER);
    let mut reissued = create_rows(&world, 100, 24);
    reissued.shuffle(&mut world.rng);
    assert_eq!(run_batch(&mut world, "January", &reissued), Ok(0));
    let edited =
        [&[Instruction { amount: Amount(77), ..create_payment(0, 1, 5) }], &create_rows(&world, 0, 24)[1..]].concat();
    assert_eq!(run_batch(&mut world, "January", &edited), Err("IdConflict".to_owned()));
    let redirected = [&[create_payment(0, 3, 5)], &edited[1..]].concat();
    assert_eq!(run_batch(&mut world, "January", &redirected), Err("IdConflict".to_owned()));

    // Only the rows with bare addresses are new, and the others then stay paid with any request.
    assert_eq!(run_batch(&mut world, "February", &rows), Ok(8));
    restore_wallet(&mut world, PAYER);
    assert_eq!(run_batch(&mut world, "February", &reissued), Ok(0));
}

#[test]
fn keeps_the_name_of_a_paid_request_in_a_conflicting_batch() {
    let mut world = create_world(SHOP, 1_000);
    let [paid, reissued] = [0, 1].map(|number| pay_request(&world.create_request(2, number, 100, u64::MAX)));
    assert_eq!(run_batch(&mut world, "January", &[create_payment(0, 1, 50)]), Ok(1));
    assert_eq!(run_payments(&mut world, PAYER, vec![paid.clone()]), [Ok(100)]);
    assert_eq!(run_batch(&mut world, "January", &[create_payment(0, 1, 60), paid]), Err("IdConflict".to_owned()));
    restore_wallet(&mut world, PAYER);
    assert_eq!(run_batch(&mut world, "January", &[create_payment(0, 1, 50), reissued]), Ok(0));
}

#[test]
fn pays_no_row_of_a_batch_that_a_hold_leaves_uncovered() {
    let mut world = create_world(SHOP, 1_000);
    set_restriction(&mut world, Restriction::Held(750));
    world.read_freeze_list(PAYER);
    for (row_count, expected) in [(4, Err(Failure::InsufficientFunds)), (2, Ok(100))] {
        let rows = assign_ids(&mut world, "January", &vec![create_payment(0, 1, 100); row_count], RowCheck::None);
        world.wallets[PAYER].inputs.push(Input::PayBatch(rows.unwrap()));
        world.run_until_idle();
        assert_eq!(take_results(&mut world, PAYER), vec![expected; row_count]);
    }
}

#[test]
fn pays_no_row_of_a_batch_with_an_expired_request() {
    let mut world = create_world(SHOP, 1_000);
    let expired = pay_request(&world.create_request(2, 0, 100, world.ledger.time_ms / 1_000));
    let rows = assign_ids(&mut world, "January", &[create_payment(0, 1, 50), expired], RowCheck::None).unwrap();
    world.wallets[PAYER].inputs.push(Input::PayBatch(rows.clone()));
    world.run_until_idle();
    assert_eq!(count_payments(&world), 0);
    assert!(matches!(world.wallets[PAYER].events.last(), Some(Event::Refused(id, _)) if *id == rows[1].id));
}

/// The second command names the pending request, and is killed at each point after its first step. The submissions of
/// both killed commands reach the ledger at each point of the third command, which has a reissued request.
#[test]
fn pays_no_reissued_request_after_a_killed_command_has_named_the_pending_one() {
    for (kill_tick_count, commit_tick_count) in (0..12).flat_map(|first| (0..12).map(move |second| (first, second))) {
        let mut world = create_world(Settings { max_delay_ms: 0, ..Settings::default() }, 100);
        let [first, second] = [0, 1].map(|number| pay_request(&world.create_request(1, number, 5, u64::MAX)));
        let run_command = |world: &mut World, instruction: Instruction, tick_count: u32| {
            world.messages.clear();
            world.replace_disk(PAYER, world.wallets[PAYER].disk.clone());
            world.pay_instructions(PAYER, vec![instruction]);
            world.run_steps();
            (0..tick_count).for_each(|_| _ = world.run_tick());
        };
        run_command(&mut world, first.clone(), 0);
        world.run_until(has_submission);
        run_command(&mut world, first.with_id(create_id(1)), kill_tick_count);
        let submissions = world.replays.clone();
        run_command(&mut world, second.with_id(create_id(1)), commit_tick_count);
        submissions.iter().for_each(|(body, proof)| drop(world.ledger.submit_operation(body, proof)));
        world.run_until_idle();
        assert_eq!(count_payments(&world), 1, "{kill_tick_count}, {commit_tick_count}");
    }
}

#[test]
fn pays_each_equal_row_of_each_batch_once() {
    let mut world = create_world(SHOP, 1_000);
    let request = world.create_request(1, 0, 5, u64::MAX);
    let rows = vec![Instruction::for_address(&request.address, Amount(5), request.memo.clone(), create_id(0)); 3];
    assert_eq!(run_batch(&mut world, "January", &rows[..2]), Ok(2));
    assert_eq!(run_batch(&mut world, "January", &rows), Ok(1));
    // An address row replaces a paid request with its terms, and only the further rows are new.
    assert_eq!(run_batch(&mut world, "February", &[pay_request(&request)]), Ok(1));
    assert_eq!(run_batch(&mut world, "February", &rows[..2]), Ok(1));
    assert_eq!(run_batch(&mut world, "February", &rows), Ok(1));
    restore_wallet(&mut world, PAYER);
    for (name, expected) in [("January", 0), ("February", 0), ("March", 3), ("March", 0)] {
        assert_eq!(run_batch(&mut world, name, &rows), Ok(expected), "{name}");
    }
    world.check_final_state();
    assert_eq!(world.get_balance(PAYER).total, 955);
}

#[test]
fn refuses_a_row_that_may_repeat_an_unmarked_payment_until_one_is_confirmed() {
    let mut world = create_world(Settings::default(), 100);
    let rows = [create_payment(1, 1, 6), create_payment(0, 1, 5)];
    let reference = PaymentReference { sequence: Sequence(0), checksum: [0; 4] };
    let entries = vec![HistoryEntry::Sent(SentPayment {
        id: create_id(9),
        reference,
        time_ms: 0,
        position: 1,
        terms: rows[1].to_terms(),
        label: PaymentLabel::Unmarked,
        shared_point: world.ledger.constants.escrow_key,
        beneficiary_blinding: None,
    })];
    let history = Box::new(FirstCircuitHistory { entries, ..Default::default() });
    world.wallets[PAYER].inputs.push(Input::Import(history.clone()));
    let result = assign_ids(&mut world, "January", &rows, RowCheck::Unconfirmed);
    assert!(matches!(result, Err(BatchError::PossibleDuplicate { index: 1, reference: named }) if named == reference));
    let confirmed = assign_ids(&mut world, "January", &rows, RowCheck::Confirmed).unwrap();
    assert_eq!(run_payments(&mut world, PAYER, confirmed), [Ok(6), Ok(5)]);
    restore_wallet(&mut world, PAYER);
    world.wallets[PAYER].inputs.push(Input::Import(history));
    assign_ids(&mut world, "February", &rows, RowCheck::Unconfirmed).unwrap();
}

/// Returns a world with two copies of a wallet that has money in several subaccounts, and the second copy's index.
fn create_parallel_copies() -> (World, usize) {
    let mut world = create_world(SHOP, 10_000);
    run_payments(&mut world, PAYER, (100..164).map(|number| create_payment(number, 1, 1)).collect());
    let copy = world.add_wallet(0, SHOP);
    world.read_mailbox(copy);
    world.wallets[PAYER].inputs.push(Input::Sync);
    world.run_until_idle();
    (world, copy)
}

#[test]
fn pays_no_row_twice_from_two_copies_that_number_the_rows_differently() {
    let (mut world, copy) = create_parallel_copies();
    let rows = Vec::from_iter([5, 6, 7, 7, 8, 9].map(|amount| create_payment(0, 1, amount)));
    let expected = world.get_balance(PAYER).total - 42;
    let [all_rows, last_rows] =
        [&rows[..], &rows[3..]].map(|rows| assign_ids(&mut world, "January", rows, RowCheck::None).unwrap());
    world.wallets[PAYER].inputs.push(Input::PayBatch(all_rows));
    world.wallets[copy].inputs.push(Input::PayBatch(last_rows.into_iter().rev().collect()));
    world.run_until_idle();
    take_results(&mut world, PAYER);
    // A row whose index the other copy has used has failed, and is paid now.
    run_batch(&mut world, "January", &rows).unwrap();
    assert_eq!(run_batch(&mut world, "January", &rows), Ok(0));
    world.check_final_state();
    assert_eq!(world.get_balance(PAYER).total, expected);
}

#[test]
fn forgets_only_the_unstarted_rows_of_an_interrupted_batch() {
    let mut world = create_world(Settings::default(), 100);
    let rows = [5, 6, 7].map(|amount| create_payment(0, 1, amount));
    let named_rows = assign_ids(&mut world, "January", &rows, RowCheck::None).unwrap();
    world.wallets[PAYER].inputs.extend([Input::PayBatch(named_rows), Input::Pay(vec![create_payment(1, 1, 20)])]);
    world.run_until(has_submission);
    world.restart_wallet(PAYER);
    world.run_until_idle();
    assert_eq!(take_results(&mut world, PAYER), [Ok(5), Ok(20)]);
    assert_eq!(run_batch(&mut world, "January", &rows[..2]), Ok(1));
    world.check_final_state();
    assert_eq!(world.get_balance(PAYER).total, 69);
}

/// The two operations consume the states of different subaccounts, and have different request keys.
#[test]
fn pays_a_name_once_from_two_running_copies() {
    for case_index in 0..3 {
        let (mut world, copy) = create_parallel_copies();
        let previous_count = count_payments(&world);
        let [first, second] =
            [0, 1].map(|number| pay_request(&world.create_request(1, number, 5, u64::MAX)).with_id(create_id(1)));
        let bare = Instruction::for_address(&derive_keys(1).get_address(), Amount(5), Memo::default(), create_id(1));
        let edited = Instruction { amount: Amount(6), ..second.clone() };
        let (second, expected) =
            [(second, Ok(5)), (bare, Ok(5)), (edited, Err(Failure::IdConflict))][case_index].clone();
        world.pay_instructions(PAYER, vec![first]);
        world.run_until(has_submission);
        // The first copy stops, and its submission commits while the other copy is proving.
        let (body, proof) = world.replays.last().unwrap().clone();
        world.messages.clear();
        world.pay_instructions(copy, vec![create_payment(2, 1, 5), second]);
        world.run_until(has_submission);
        world.ledger.submit_operation(&body, &proof);
        world.run_until_idle();
        assert_eq!(count_payments(&world), previous_count + 2, "case {case_index}");
        assert!(take_results(&mut world, copy).contains(&expected), "case {case_index}");
    }
}

/// Both copies have money in many subaccounts, and neither syncs. The payments have different names and requests.
#[test]
fn keeps_the_limit_of_a_group_in_two_running_copies() {
    for seed in 0..8 {
        let (mut world, copy) = create_parallel_copies();
        let (previous_count, group) = (count_payments(&world), PaymentGroup::derive("sale"));
        world.rng = rand::SeedableRng::seed_from_u64(seed);
        take_results(&mut world, PAYER);
        for (index, numbers) in [(PAYER, 0..4), (copy, 4..8)] {
            let create_refund = |number| {
                let instruction = pay_request(&world.create_request(1, number, 30, u64::MAX));
                instruction.with_id(create_id(number)).with_limited_group(group, Amount(90))
            };
            let instructions = Vec::from_iter(numbers.map(create_refund));
            world.pay_instructions(index, instructions);
        }
        world.run_steps();
        world.fault_rate = 0.05 * (seed % 2) as f64;
        world.run_until_idle();
        // A process that was killed resumes no unsubmitted payment, so its caller repeats the command.
        world.fault_rate = 0.0;
        for index in [PAYER, copy] {
            let events = &mut world.wallets[index].events;
            events.retain(|event| !matches!(event, Event::Failed(_, Failure::AnchorExpired)));
            let get_instruction = |event: &Event| match event {
                Event::Abandoned(instruction, Failure::AnchorExpired) => Some((**instruction).clone()),
                _ => None,
            };
            let instructions = events.iter().filter_map(get_instruction).collect();
            world.pay_instructions(index, instructions);
        }
        world.check_final_state();
        assert_eq!(count_payments(&world) - previous_count, 3, "seed {seed}");
        let results = [PAYER, copy].map(|index| take_results(&mut world, index)).concat();
        assert!(results.iter().all(|result| matches!(result, Ok(30) | Err(Failure::GroupLimit))), "{results:?}");
    }
}

#[test]
fn reports_a_second_name_of_a_paid_request_only_when_a_restore_knows_it() {
    for (settings, loses_alias) in [(Settings::default(), false), (SHOP, false), (SHOP, true)] {
        let mut world = create_world(settings, 100);
        let [first, second] = [0, 1].map(|number| pay_request(&world.create_request(1, number, 5, u64::MAX)));
        assert_eq!(run_payments(&mut world, PAYER, vec![first.clone()]), [Ok(5)]);
        let earlier_ledger = world.ledger.clone();
        world.pay_instructions(PAYER, vec![first.with_id(create_id(1))]);
        world.run_until(|world| world.wallets[PAYER].events.iter().any(|event| matches!(event, Event::Paid(..))));
        if loses_alias {
            world.lose_blocks(&earlier_ledger);
            world.run_until_idle();
        }
        world.messages.clear();
        restore_wallet(&mut world, PAYER);
        world.wallets[PAYER].events.clear();
        assert_eq!(run_payments(&mut world, PAYER, vec![second.with_id(create_id(1))]), [Ok(5)]);
        assert_eq!(count_payments(&world), 1);
    }
}

/// Names a paid request while the account is frozen, and returns the id. The call gets no result.
fn name_request_while_frozen(world: &mut World) -> PaymentId {
    let instruction = pay_request(&world.create_request(1, 0, 5, u64::MAX));
    assert_eq!(run_payments(world, PAYER, vec![instruction.clone()]), [Ok(5)]);
    set_restriction(world, Restriction::Frozen);
    world.pay_instructions(PAYER, vec![instruction.with_id(create_id(1))]);
    let end_time_ms = world.ledger.time_ms + 60_000;
    world.run_until(|world| world.ledger.time_ms > end_time_ms);
    assert_eq!(take_results(world, PAYER), []);
    set_restriction(world, Restriction::Unrestricted);
    create_id(1)
}

/// The snapshot precedes or follows the scan. The second restore has only the ledger.
#[test]
fn restores_a_name_that_was_given_during_a_freeze_from_a_snapshot() {
    for scans_first in [false, true] {
        let mut world = create_world(Settings::default(), 100);
        let id = name_request_while_frozen(&mut world);
        let mut snapshot = world.get_account(PAYER).create_snapshot(1_000);
        for number in [1, 2] {
            restore_wallet(&mut world, PAYER);
            if scans_first {
                world.run_until_idle();
            }
            world.wallets[PAYER].inputs.extend(snapshot.take().map(Input::MergeSnapshot));
            world.run_until_idle();
            let instruction = pay_request(&world.create_request(1, number, 5, u64::MAX)).with_id(id);
            assert_eq!(run_payments(&mut world, PAYER, vec![instruction]), [Ok(5)]);
            assert_eq!(count_payments(&world), 1, "restore {number}, {scans_first}");
        }
    }
}

/// The ledger accepts a name once, so an alias of the lost payment would keep that name from ever being paid.
#[test]
fn ignores_the_alias_of_a_lost_payment_in_a_snapshot() {
    let mut world = create_world(SHOP, 100);
    let earlier_ledger = world.ledger.clone();
    let id = name_request_while_frozen(&mut world);
    let snapshot = world.get_account(PAYER).create_snapshot(1_000).unwrap();
    world.lose_blocks(&earlier_ledger);
    restore_wallet(&mut world, PAYER);
    world.read_mailbox(PAYER);
    world.wallets[PAYER].inputs.push(Input::MergeSnapshot(snapshot));
    world.run_until_idle();
    let instruction = pay_request(&world.create_request(1, 1, 7, u64::MAX)).with_id(id);
    assert_eq!(run_payments(&mut world, PAYER, vec![instruction]), [Ok(7)]);
    assert_eq!(world.get_balance(PAYER).job_count, 0);
}

/// The user repeats both commands after the restart, so the ledger must get the alias of the new payment.
#[test]
fn records_a_name_again_whose_alias_in_a_snapshot_was_ignored() {
    let mut world = create_world(SHOP, 100);
    let earlier_ledger = world.ledger.clone();
    let id = name_request_while_frozen(&mut world);
    let snapshot = world.get_account(PAYER).create_snapshot(1_000).unwrap();
    world.lose_blocks(&earlier_ledger);
    restore_wallet(&mut world, PAYER);
    world.read_mailbox(PAYER);
    world.wallets[PAYER].inputs.push(Input::MergeSnapshot(snapshot));
    world.run_until_idle();
    let [first, second] = [0, 1].map(|number| pay_request(&world.create_request(1, number, 5, u64::MAX)));
    for instruction in [first.clone(), first.with_id(id)] {
        assert_eq!(run_payments(&mut world, PAYER, vec![instruction]), [Ok(5)]);
    }
    restore_wallet(&mut world, PAYER);
    world.read_mailbox(PAYER);
    assert_eq!(run_payments(&mut world, PAYER, vec![second.with_id(id)]), [Ok(5)]);
    assert_eq!(count_payments(&world), 1);
}

/// The call arrives before the scan, while the alias of the lost payment has its name.
#[test]
fn records_a_name_of_an_ignored_alias_for_another_paid_request() {
    let mut world = create_world(SHOP, 100);
    let [first, second] = [1, 2].map(|number| pay_request(&world.create_request(1, number, 5, u64::MAX)));
    assert_eq!(run_payments(&mut world, PAYER, vec![first.clone()]), [Ok(5)]);
    let earlier_ledger = world.ledger.clone();
    let id = name_request_while_frozen(&mut world);
    let snapshot = world.get_account(PAYER).create_snapshot(1_000).unwrap();
    world.lose_blocks(&earlier_ledger);
    restore_wallet(&mut world, PAYER);
    world.wallets[PAYER].inputs.push(Input::MergeSnapshot(snapshot));
    assert_eq!(run_payments(&mut world, PAYER, vec![first.with_id(id)]), [Ok(5)]);
    restore_wallet(&mut world, PAYER);
    assert_eq!(run_payments(&mut world, PAYER, vec![second.with_id(id)]), [Ok(5)]);
    assert_eq!(count_payments(&world), 1);
}

#[test]
fn finds_a_marker_after_a_restore_and_lost_blocks() {
    let mut world = create_world(SHOP, 100);
    let earlier_ledger = world.ledger.clone();
    world.wallets[PAYER].inputs.push(Input::RecordMarker(create_id(1)));
    world.run_until_idle();
    world.lose_blocks(&earlier_ledger);
    world.run_until_idle();
    restore_wallet(&mut world, PAYER);
    world.run_until_idle();
    let has_marker = |number| world.get_account(PAYER).has_marker(&world.wallets[PAYER].disk, create_id(number));
    assert_eq!([1, 2].map(|number| has_marker(number).unwrap()), [true, false]);
    world.check_final_state();
}

/// A frozen account can write nothing to the ledger, and here no host has its snapshot.
#[test]
fn reports_a_name_that_was_given_during_a_freeze_only_when_a_restore_knows_it() {
    let mut world = create_world(Settings::default(), 100);
    let id = name_request_while_frozen(&mut world);
    world.run_until(|world| !world.wallets[PAYER].events.is_empty());
    assert_eq!(take_results(&mut world, PAYER), [Ok(5)]);
    world.messages.clear();
    restore_wallet(&mut world, PAYER);
    let instruction = pay_request(&world.create_request(1, 1, 5, u64::MAX)).with_id(id);
    run_payments(&mut world, PAYER, vec![instruction]);
    assert_eq!(count_payments(&world), 1, "the name is paid again");
}

/// Loses the wallet while it has submitted payments of 30, and returns those. `None` restores it from the seed.
fn lose_submitted_payments(world: &mut World, backup: Option<Disk>, count: u32) -> Vec<(OperationBody, Proof)> {
    world.replays.clear();
    world.pay_instructions(PAYER, (1..=count).map(|number| create_payment(number, 1, 30)).collect());
    while world.replays.len() < count as usize {
        world.run_until(has_submission);
        world.messages.retain(|message| !matches!(message.request, Request::Submit(..)));
    }
    match backup {
        Some(disk) => world.replace_disk(PAYER, disk),
        None => restore_wallet(world, PAYER),
    }
    world.wallets[PAYER].events.clear();
    world.replays.clone()
}

#[test]
fn reports_no_failure_while_the_payment_of_a_lost_copy_can_commit() {
    for (is_parallel, has_backup) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut world = if is_parallel { create_parallel_copies().0 } else { create_world(Settings::default(), 100) };
        let backup = Some(world.wallets[PAYER].disk.clone()).filter(|_| has_backup);
        let submissions = lose_submitted_payments(&mut world, backup, if is_parallel { 3 } else { 1 });
        let previous_count = count_payments(&world);
        let results = run_payments(&mut world, PAYER, vec![create_payment(1, 1, 1_000_000)]);
        assert_eq!(results, [Err(Failure::InsufficientFunds)]);
        submissions.iter().for_each(|(body, proof)| drop(world.ledger.submit_operation(body, proof)));
        assert_eq!(count_payments(&world), previous_count, "{is_parallel}, {has_backup}");

        // One revocation serves all later failures.
        world.ledger.accepted.clear();
        assert_eq!(run_payments(&mut world, PAYER, vec![create_payment(1, 1, 1_000_000)]), results);
        assert!(world.ledger.accepted.is_empty());
        world.check_final_state();
    }
}

#[test]
fn knows_every_payment_of_a_lost_copy_after_a_revocation() {
    let mut world = create_parallel_copies().0;
    let (backup, previous_count) = (world.wallets[PAYER].disk.clone(), count_payments(&world));
    let submissions = lose_submitted_payments(&mut world, Some(backup), 3);
    world.wallets[PAYER].inputs.push(Input::RevokeAttempts);
    world.run_until(has_submission);
    world.ledger.submit_operation(&submissions[0].0, &submissions[0].1);
    world.run_until(|world| !world.get_balance(PAYER).is_revoking);
    submissions.iter().for_each(|(body, proof)| drop(world.ledger.submit_operation(body, proof)));
    let is_known = |&number: &u32| {
        world.get_account(PAYER).find_payment(&world.wallets[PAYER].disk, create_id(number)).unwrap().is_some()
    };
    assert_eq!((count_payments(&world) - previous_count, (1..=3).filter(is_known).count()), (1, 1));
}

/// A frozen account can consume no state, and the lift restores the freeze root of the lost copy's proof.
#[test]
fn reports_no_failure_of_a_frozen_copy_while_a_lost_payment_can_commit() {
    let mut world = create_world(Settings::default(), 100);
    let backup = world.wallets[PAYER].disk.clone();
    let submissions = lose_submitted_payments(&mut world, Some(backup), 1);
    set_restriction(&mut world, Restriction::Frozen);
    world.pay_instructions(PAYER, vec![create_payment(1, 1, 30)]);
    let start_ms = world.ledger.time_ms;
    world.run_until(|world| world.wallets[PAYER].events.iter().any(|event| matches!(event, Event::Failed(..))));
    assert_eq!(take_results(&mut world, PAYER), [Err(Failure::Frozen)]);
    assert!(world.ledger.time_ms < start_ms + 2 * ANCHOR_LIFETIME_MS);
    set_restriction(&mut world, Restriction::Unrestricted);
    world.ledger.submit_operation(&submissions[0].0, &submissions[0].1);
    assert_eq!(count_payments(&world), 0, "the failed payment has committed");
}

#[test]
fn pays_a_repetition_after_the_freeze_that_has_delayed_its_failure() {
    let mut world = create_world(Settings::default(), 100);
    world.replace_disk(PAYER, world.wallets[PAYER].disk.clone());
    set_restriction(&mut world, Restriction::Frozen);
    world.pay_instructions(PAYER, vec![create_payment(1, 1, 30)]);
    let end_time_ms = world.ledger.time_ms + ANCHOR_LIFETIME_MS / 2;
    world.run_until(|world| world.ledger.time_ms > end_time_ms);
    set_restriction(&mut world, Restriction::Unrestricted);
    assert_eq!(run_payments(&mut world, PAYER, vec![create_payment(1, 1, 30)]), [Ok(30)]);
}

/// No record tells the old copy which nullifiers banks have seen.
#[test]
#[should_panic(expected = "banks can link the two payments")]
fn known_issue_old_copy_pays_without_the_nullifiers_of_a_lost_payment() {
    let mut world = create_world(Settings::default(), 100);
    let backup = world.wallets[PAYER].disk.clone();
    let submissions = lose_submitted_payments(&mut world, Some(backup), 1);
    assert_eq!(run_payments(&mut world, PAYER, vec![create_payment(2, 1, 10)]), [Ok(10)]);
    let lost = &world.ledger.statements[&compute_body_hash(&submissions[0].0)];
    let paid = list_accepted(&world).pop().unwrap();
    assert!(
        !paid.consumed.iter().any(|nullifier| lost.consumed.contains(nullifier)),
        "banks can link the two payments"
    );
}

/// The lost payment has absorbed a note, so it lacks a name note, and anyone can submit it again.
#[test]
fn pays_a_name_once_beside_a_lost_payment_of_an_account_that_was_not_parallel() {
    let mut world = create_world(Settings::default(), 100);
    let [first, second] =
        [0, 1].map(|number| pay_request(&world.create_request(1, number, 5, u64::MAX)).with_id(create_id(1)));
    let earlier_ledger = world.ledger.clone();
    world.replays.clear();
    assert_eq!(run_payments(&mut world, PAYER, vec![first]), [Ok(5)]);
    let (body, proof) = world.replays[0].clone();
    world.lose_blocks(&earlier_ledger);
    world.wallets[PAYER].settings = SHOP;
    restore_wallet(&mut world, PAYER);
    world.read_mailbox(PAYER);
    world.make_deposit(PAYER, 1_000);
    world.run_until_idle();
    world.wallets[PAYER].events.clear();

    // An unnamed payment takes subaccount 0, and is slower than the named one.
    let other = pay_request(&world.create_request(1, 2, 7, u64::MAX));
    world.pay_instructions(PAYER, vec![other]);
    world.run_until(has_submission);
    let delayed_messages = std::mem::take(&mut world.messages);
    world.make_deposit(PAYER, 500);
    world.pay_instructions(PAYER, vec![second]);
    world.run_until_idle();
    world.ledger.submit_operation(&body, &proof);
    world.messages = delayed_messages;
    world.run_until_idle();
    assert_eq!((world.get_balance(PAYER).total, count_payments(&world)), (1_600 - 5 - 7, 2));
}
