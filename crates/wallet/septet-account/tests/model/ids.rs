//! Each request and each name is paid once, by any copy.

use crate::setup::*;
use crate::world::{World, create_id, create_payment, derive_keys};
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use septet_account::*;
use septet_crypto::Amount;
use septet_ledger::{PaymentReference, Sequence};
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

/// The ledger compares only the request keys, and the two operations consume the states of different subaccounts.
#[test]
#[should_panic(expected = "the name is paid twice")]
fn known_issue_two_running_copies_pay_a_name_once() {
    let (mut world, copy) = create_parallel_copies();
    let previous_count = count_payments(&world);
    let [first, second] =
        [0, 1].map(|number| pay_request(&world.create_request(1, number, 5, u64::MAX)).with_id(create_id(1)));
    world.pay_instructions(PAYER, vec![first]);
    world.pay_instructions(copy, vec![create_payment(2, 1, 5), second]);
    world.run_until_idle();
    assert_eq!(count_payments(&world), previous_count + 2, "the name is paid twice");
}
