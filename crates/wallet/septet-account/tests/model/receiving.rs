//! Requests, receipts, notices and snapshots.

use crate::ledger::ANCHOR_LIFETIME_MS;
use crate::setup::*;
use crate::world::{World, create_notice_input, create_payment, create_receipt_input, create_withdrawal, derive_keys};
use septet_account::*;
use septet_crypto::{Amount, Note, Nullifier};
use septet_ledger::{NoteTag, OutputNote, view::NullifierPrefix};

fn create_false_notice(number: u64, anchor_time_ms: u64) -> Input {
    let payee = derive_keys(1).get_address();
    let note = Note { owner: payee.account_id, amount: Amount(1), is_registered: false, blinding: number.into() };
    let (nullifier, memo) = (Nullifier(number.into()), Memo::default());
    create_notice_input(Notice { payee, note, nullifier, anchor_time_ms, request_name: None, memo })
}

/// Returns the lowest position of the gaps that the payee has reported.
fn find_gap_start(world: &World) -> Option<u64> {
    let get_start =
        |event: &Event| if let Event::FoundGap { min_position } = *event { Some(min_position) } else { None };
    world.wallets[PAYEE].events.iter().filter_map(get_start).min()
}

fn with_min_position(mut input: Input, position: u64) -> Input {
    if let Input::ReceiveNotice { min_position, .. } = &mut input {
        *min_position = position;
    }
    input
}

/// Returns the start of the payee's next lookup of notices.
fn wait_for_lookup_start(world: &mut World) -> u64 {
    let find_start = |world: &World| {
        world.messages.iter().find_map(|message| match message.request {
            Request::FindNotices { min_position, .. } => Some(min_position),
            _ => None,
        })
    };
    world.run_until(|world| find_start(world).is_some());
    find_start(world).unwrap()
}

/// Pays a stored request of 30, whose receipt never arrives.
fn pay_without_receipt(world: &mut World) -> PaymentRequest {
    let request = world.create_request(1, 0, 30, u64::MAX);
    world.wallets[PAYEE].inputs.push(Input::WatchRequest(request.clone()));
    world.loses_receipts = true;
    world.pay_instructions(PAYER, vec![pay_request(&request)]);
    world.run_until(|world| count_payments(world) == 1 && world.get_balance(PAYER).pending_count == 0);
    request
}

#[test]
fn reports_a_payment_in_the_step_of_its_receipt_and_asks_no_bank() {
    let mut world = create_world(Settings::default(), 100);
    let request = world.create_request(1, 0, 30, u64::MAX);
    assert_eq!(run_payments(&mut world, PAYER, vec![pay_request(&request)]), [Ok(30)]);
    (0..2).for_each(|_| world.read_mailbox(PAYEE));
    world.run_steps();
    assert!(matches!(&take_received(&mut world, PAYEE)[..], [payment] if payment.is_for(&request)));
    assert_eq!((world.get_balance(PAYEE).total, world.get_balance(PAYEE).note_count), (30, 0));
    world.restart_wallet(PAYEE);
    assert_eq!(run_payments(&mut world, PAYEE, vec![create_withdrawal(1, 30)]), [Ok(30)]);
    world.check_final_state();
    assert_eq!(world.wallets[PAYEE].counts.count_requests("FindNotices"), 0);
}

#[test]
fn credits_equal_deposits_whose_receipts_have_false_locations() {
    let mut world = create_world(Settings::default(), 100);
    let account_id = world.wallets[PAYEE].account_id;
    let deliveries = [(); 3].map(|()| world.ledger.make_deposit(account_id, 10));
    world.wallets[PAYEE].inputs.extend(deliveries.into_iter().rev().map(create_receipt_input));
    world.run_until_idle();
    assert_eq!(world.get_balance(PAYEE).note_count, 3);
    world.wallets[PAYEE].inputs.extend(deliveries.map(|delivery| Input::Receive(delivery.into())));
    world.run_until_idle();
    let balance = world.get_balance(PAYEE);
    assert_eq!((balance.total, balance.note_count, take_received(&mut world, PAYEE).len()), (30, 3, 3));
}

#[test]
fn finds_a_payment_by_its_notice_after_the_receipt_is_overdue() {
    let mut world = create_world(Settings::default(), 100);
    let request = pay_without_receipt(&mut world);
    world.read_mailbox(PAYEE);
    world.run_steps();
    world.restart_wallet(PAYEE);
    world.run_until(|world| world.wallets[PAYEE].counts.count_requests("FindNotices") > 0);
    assert!(world.ledger.time_ms >= world.notices.values().flatten().next().unwrap().anchor_time_ms + 15_000);
    world.run_until_idle();
    assert!(matches!(&take_received(&mut world, PAYEE)[..], [payment] if payment.is_for(&request)));
}

#[test]
fn repeats_a_receipt_until_a_host_has_it() {
    let mut world = create_world(Settings::default(), 100);
    world.refuses_receipts = true;
    world.pay_instructions(PAYER, vec![create_payment(1, 0, 30)]);
    for _ in 0..3 {
        let count = world.wallets[PAYER].counts.count_requests("StoreReceipt");
        world.run_until(|world| world.wallets[PAYER].counts.count_requests("StoreReceipt") > count + 2);
        world.ledger.time_ms += 200 * 86_400_000;
        world.restart_wallet(PAYER);
    }
    world.refuses_receipts = false;
    world.run_until_idle();
    assert!(world.mailboxes.values().flatten().count() > 0 && world.get_balance(PAYER).job_count == 0);
}

#[test]
fn ends_the_notices_of_all_attempts_with_the_receipt() {
    let mut world = create_world(Settings::default(), 100);
    let delivery = world.ledger.make_deposit(world.wallets[PAYEE].account_id, 30);
    // Each host has the notice of an earlier attempt, which has another commitment.
    for _ in 0..2 {
        let Input::ReceiveReceipt(mut receipt) = create_receipt_input(delivery) else { unreachable!() };
        receipt.nullifier = Some(Nullifier(7.into()));
        world.wallets[PAYEE]
            .inputs
            .extend([create_false_notice(7, world.ledger.time_ms), Input::ReceiveReceipt(receipt)]);
    }
    world.run_until_idle();
    assert_eq!((world.get_balance(PAYEE).total, world.wallets[PAYEE].counts.count_requests("FindNotices")), (30, 0));
}

#[test]
fn starts_a_lookup_at_the_position_of_its_notice_after_a_restore_too() {
    let mut world = create_world(Settings::default(), 100);
    let notice = create_false_notice(7, world.ledger.time_ms);
    world.wallets[PAYEE].inputs.extend([900, 700, 800].map(|position| with_min_position(notice.clone(), position)));
    world.run_steps();
    world.restart_wallet(PAYEE);
    assert_eq!(wait_for_lookup_start(&mut world), 700);
    let snapshot = world.get_account(PAYEE).create_snapshot(1_400).unwrap();
    world.messages.clear();
    restore_wallet(&mut world, PAYEE);
    world.wallets[PAYEE].inputs.push(Input::MergeSnapshot(snapshot));
    assert_eq!(wait_for_lookup_start(&mut world), 700);
}

#[test]
fn follows_a_notice_beyond_an_operation_with_the_same_prefix() {
    let mut world = create_world(Settings::default(), 100);
    lose_submission(&mut world);
    world.replace_disk(PAYER, Default::default());
    world.read_mailbox(PAYEE);
    wait_for_lookup_start(&mut world);
    let message = world.messages.pop().unwrap();
    let Request::FindNotices { nullifiers, .. } = message.request else { panic!("another request is open") };
    let outputs = vec![(nullifiers[0], world.ledger.make_deposit(world.wallets[PAYER].account_id, 1))];
    world.wallets[PAYEE]
        .inputs
        .push(Input::Answer(message.id, Answer::Spends { outputs, time_ms: world.ledger.time_ms }));
    world.run_steps();
    let (body, proof) = world.replays.pop().unwrap();
    world.ledger.submit_operation(&body, &proof);
    world.run_until_idle();
    assert_eq!(world.get_balance(PAYEE).total, 30);
}

#[test]
fn keeps_the_notices_of_a_shop_that_stores_no_requests() {
    let mut world = create_world(Settings::default(), 100);
    world.wallets[PAYEE].account.as_mut().unwrap().set_can_sweep(true);
    world.wallets[PAYEE].inputs.extend((0..4_096).map(|number| create_false_notice(number, world.ledger.time_ms)));
    world.run_steps();
    assert_eq!(find_gap_start(&world), None);
    world.wallets[PAYEE].inputs.push(with_min_position(create_false_notice(4_096, 0), 900));
    world.run_steps();
    assert_eq!(find_gap_start(&world), Some(900));
}

#[test]
fn merges_a_snapshot_of_the_first_format() {
    let mut world = create_world(Settings::default(), 100);
    pay_without_receipt(&mut world);
    let deposit = world.ledger.make_deposit(world.wallets[PAYEE].account_id, 2);
    let notice = world.notices.values().flatten().next().unwrap();
    let payment = (notice.note.commit(), notice.nullifier, notice.anchor_time_ms, u64::MAX);
    let snapshot = (1u8, vec![deposit.position], Vec::<u64>::new(), vec![payment], true, Vec::<u8>::new());
    world.wallets[PAYEE].inputs.push(Input::MergeSnapshot(septet_crypto::encode(&snapshot)));
    world.run_until_idle();
    assert_eq!((world.get_balance(PAYEE).total, find_gap_start(&world)), (32, Some(0)));
}

#[test]
fn finds_a_noticed_payment_in_any_sync_after_its_commit() {
    // The commit follows no lookup, a lookup whose answer is on its way, or one that has postponed the notice.
    for completed_step_count in [None, Some(0), Some(1)] {
        let mut world = create_world(Settings::default(), 100);
        lose_submission(&mut world);
        world.replace_disk(PAYER, Default::default());
        world.read_mailbox(PAYEE);
        world.run_steps();
        if let Some(step_count) = completed_step_count {
            world.run_until(|world| world.wallets[PAYEE].counts.count_requests("FindNotices") == 1);
            world.deliver_message(0, false);
            (0..step_count).for_each(|_| world.run_steps());
        }
        let (body, proof) = world.replays.pop().unwrap();
        world.ledger.submit_operation(&body, &proof);
        world.wallets[PAYEE].inputs.insert(0, Input::CheckNotices);
        world.run_steps();
        world.run_until(|world| !world.get_account(PAYEE).has_due_reads());
        assert_eq!(world.get_balance(PAYEE).total, 30, "{completed_step_count:?}");
    }
}

#[test]
fn waits_for_a_delayed_lookup_after_the_ledger_has_become_quiet() {
    let mut world = create_world(Settings { max_delay_ms: 14_000, ..Settings::default() }, 100);
    lose_submission(&mut world);
    world.replace_disk(PAYER, Default::default());
    world.read_mailbox(PAYEE);
    let (body, proof) = world.replays.pop().unwrap();
    world.ledger.submit_operation(&body, &proof);
    world.wallets[PAYEE].inputs.push(Input::CheckNotices);
    world.run_steps();
    world.wallets[PAYEE].account.as_mut().unwrap().set_max_delay(0);
    world.run_until(|world| !world.get_account(PAYEE).has_due_reads());
    assert_eq!(world.get_balance(PAYEE).total, 30);
}

#[test]
fn follows_a_notice_until_its_anchor_expires() {
    let mut world = create_world(Settings::default(), 100);
    lose_submission(&mut world);
    world.replace_disk(PAYER, Default::default());
    world.read_mailbox(PAYEE);
    world.run_steps();
    world.ledger.time_ms += ANCHOR_LIFETIME_MS - 2_000;
    world
        .run_until(|world| world.wallets[PAYEE].counts.count_requests("FindNotices") == 1 && world.messages.is_empty());
    let (body, proof) = world.replays.pop().unwrap();
    world.ledger.submit_operation(&body, &proof);
    world.run_until_idle();
    assert_eq!(world.get_balance(PAYEE).total, 30);
}

#[test]
fn finds_a_requested_payment_in_a_flood_of_notices_with_bounded_work() {
    let mut world = create_world(Settings::default(), 100);
    pay_without_receipt(&mut world);
    let anchor_times_ms = [world.ledger.time_ms, u64::MAX];
    world.wallets[PAYEE]
        .inputs
        .extend((0..10_000).map(|number| create_false_notice(number, anchor_times_ms[number as usize % 2])));
    world.read_mailbox(PAYEE);
    world.run_steps();
    assert!(world.wallets[PAYEE].disk.list_values(Table::Working).count() < 300);
    assert!(world.get_account(PAYEE).create_snapshot(1_400).is_some_and(|snapshot| snapshot.len() <= 1_400));
    world.run_until_idle();
    let (balance, lookup_count) = (world.get_balance(PAYEE), world.wallets[PAYEE].counts.count_requests("FindNotices"));
    assert!(
        balance.total == 30 && find_gap_start(&world) == Some(0) && lookup_count < 70,
        "{balance:?}, {lookup_count}"
    );
}

#[test]
fn restores_notes_receipts_and_notices_from_a_snapshot() {
    let mut world = create_world(Settings::default(), 100);
    world.make_deposit(PAYEE, 1);
    pay_without_receipt(&mut world);
    let deposit = world.ledger.make_deposit(world.wallets[PAYEE].account_id, 2);
    world.read_mailbox(PAYEE);
    world.wallets[PAYEE].inputs.push(create_receipt_input(deposit));
    world.run_steps();
    let snapshot = world.get_account(PAYEE).create_snapshot(1_400).unwrap();
    assert_eq!(world.get_account(PAYEE).create_snapshot(20), None);
    restore_wallet(&mut world, PAYEE);
    // The last merge follows the absorption of the notes that the snapshot names.
    for (number, expected_total) in [33, 23, 13].into_iter().enumerate() {
        world.wallets[PAYEE].inputs.push(Input::MergeSnapshot(snapshot.clone()));
        world.run_until_idle();
        assert_eq!(world.get_balance(PAYEE).total, expected_total);
        assert_eq!(run_payments(&mut world, PAYEE, vec![create_withdrawal(number as u32, 10)]), [Ok(10)]);
    }
    assert_eq!(find_gap_start(&world), None);
}

#[test]
fn finds_and_names_a_payment_from_the_seed_and_a_scan_alone() {
    let mut world = create_world(Settings::default(), 100);
    let request = pay_without_receipt(&mut world);
    world.pay_instructions(PAYER, vec![create_payment(1, 0, 5)]);
    restore_wallet(&mut world, PAYEE);
    world.run_until_idle();
    assert!(world.wallets[PAYEE].events.iter().any(|event| matches!(event, Event::FoundOpening)));
    let outputs = (0..).map_while(|position| world.ledger.read_output(position));
    world.wallets[PAYEE].inputs.extend(outputs.map(|output| Input::Receive(output.into())));
    world.run_until_idle();
    assert!(matches!(&take_received(&mut world, PAYEE)[..], [payment] if payment.is_for(&request)));
    assert_eq!(world.get_balance(PAYEE).total, 30);
}

#[test]
fn matches_the_payments_of_earlier_versions_to_stored_requests() {
    let mut world = create_world(Settings::default(), 100);
    let (keys, template) = (derive_keys(1), world.create_request(1, 0, 5, 1_000));
    let tag = keys.derive_request_tag(&world.ledger.constants.id, 3);
    let requests = [NoteTag([7; 16]), tag.0, RequestNonce([1; 4]).insert_into(tag.0)];
    let requests = requests.map(|tag| PaymentRequest { tag, ..template.clone() });
    world.wallets[PAYEE].inputs.extend(requests.clone().map(Input::WatchRequest));
    let derived_tag = tag.derive_payment_tag(NullifierPrefix([1; 5]));
    let unissued = PaymentRequest { expiry_seconds: 999, ..requests[2].clone() };
    let cases = [
        (requests[0].tag, None, 5, Some(0)),
        (derived_tag, None, 5, Some(1)),
        (derived_tag, None, 4, None),
        (derived_tag, Some(&requests[2]), 4, Some(2)),
        (derived_tag, Some(&unissued), 5, None),
    ];
    for (tag, request, amount, expected) in cases {
        let note = Note {
            owner: keys.get_address().account_id,
            amount: Amount(amount),
            is_registered: false,
            blinding: 6.into(),
        };
        let ciphertext =
            encrypt_note(&[3; 32].into(), Some(keys.get_address().encryption_key), &note, &Memo::default(), request);
        let output = OutputNote { commitment: note.commit(), tag, ciphertext };
        let delivery = Delivery { output, ..world.ledger.make_deposit(world.wallets[PAYER].account_id, 1) };
        world.wallets[PAYEE].inputs.push(Input::Receive(delivery.into()));
        world.run_steps();
        let payment = take_received(&mut world, PAYEE).remove(0);
        assert_eq!(requests.iter().position(|request| payment.tag == request.tag), expected, "{payment:?}");
    }
    let count_open =
        |time_ms| world.get_account(PAYEE).list_open_requests(&world.wallets[PAYEE].disk, time_ms).unwrap().len();
    assert_eq!([1_000, 1_001].map(|seconds| count_open((seconds + 48 * 3_600) * 1_000)), [3, 0]);
}
