//! Account operations, sweeps and their circuits.

use crate::memory_bank::MemoryBank;
use septet_crypto::{Digest, FieldElement, FreezeRoot, LedgerId, Month, NoteRoot, Nullifier, TracingTag};
use septet_fixtures::*;
use septet_ledger::{
    AccountBody, AccountKind, Operation, PaymentBody, Rejection, ResolutionAction, RuleVersion, SweepBody,
    TransitionHeader, Withdrawal, compute_month_start_ms,
    execution::{IndexKey, Outcome, list_outputs},
};
use septet_proof::{AccountInputs, Instance as _, SweepInputs};
use std::num::NonZeroU64;

pub fn create_bank() -> MemoryBank {
    create_bank_under_rules(RuleVersion::LATEST)
}

pub fn create_bank_under_rules(rule_version: RuleVersion) -> MemoryBank {
    let mut bank = MemoryBank::with_escrow_key(rule_version);
    add_account_circuits(&mut bank);
    generate_month_key(&mut bank);
    bank.commit_block(1_000, Vec::new());
    bank
}

pub fn create_operation(bank: &MemoryBank, index: u64, edit_body: impl FnOnce(&mut AccountBody)) -> Operation {
    let mut body = create_account_body(bank.get_state(), index);
    edit_body(&mut body);
    Operation::Account(body.into())
}

fn create_sweep(bank: &MemoryBank, index: u64, edit_body: impl FnOnce(&mut SweepBody)) -> Operation {
    let mut body = create_sweep_body(bank.get_state(), index);
    edit_body(&mut body);
    Operation::Sweep(body.into())
}

fn create_opening(bank: &MemoryBank, index: u64, account_index: u64) -> Operation {
    let (account, tracing_point) = (derive_account(account_index), bank.get_state().parameters.escrow_key.unwrap());
    create_operation(bank, index, |body| body.kind = AccountKind::Opening { account, tracing_point })
}

fn create_retirement(bank: &MemoryBank, circuit_version: u8) -> Operation {
    bank.create_resolution(ResolutionAction::RetireCircuit { circuit_version })
}

#[test]
fn adds_every_key_and_two_leaves_for_each_operation() {
    let mut bank = create_bank();
    let (body, sweep) = (create_account_body(bank.get_state(), 1), create_sweep_body(bank.get_state(), 2));
    let operations = vec![Operation::Account(body.clone().into()), Operation::Sweep(sweep.clone().into())];
    let result = bank.commit_block(1, operations.clone());

    let nullifiers = [
        vec![body.transition.state_nullifier, body.transition.note_nullifiers[0], body.id_nullifier],
        [&[sweep.transition.state_nullifier][..], &sweep.transition.note_nullifiers].concat(),
    ];
    let tags = [body.transition.tracing_tag, sweep.transition.tracing_tag];
    let mut expected = std::collections::BTreeSet::new();
    for ((nullifiers, tag), entry) in nullifiers.iter().zip(&tags).zip(&result.entries) {
        let keys = nullifiers.iter().map(IndexKey::from_nullifier).chain([IndexKey::from_tracing_tag(tag)]);
        expected.extend(keys.map(|key| (key, entry.entry.sequence)));
    }
    assert_eq!((result.keys.len(), result.keys.iter().copied().collect()), (4 + 18, expected));

    let leaves = Vec::from_iter(operations.iter().flat_map(list_outputs).map(|output| output.commitment.0));
    let [state, sweep_state] = [body.transition.state_commitment.0, sweep.transition.state_commitment.0];
    assert_eq!(leaves, [state, body.output.commitment.0, sweep_state, FieldElement::ZERO]);
    assert_eq!(result.checkpoint.note_count, 4);
    bank.restart_copy().assert_rejected(&operations[1], Rejection::SpentNullifier);
}

#[test]
fn rejects_each_repeated_nullifier_or_tag_across_circuits() {
    for is_same_block in [false, true] {
        let mut bank = create_bank();
        let (body, sweep) = (create_account_body(bank.get_state(), 1), create_sweep_body(bank.get_state(), 2));
        let payment = create_payment_body(bank.get_state(), 3);
        let spent_values = [
            body.transition.state_nullifier.0,
            body.transition.note_nullifiers[0].0,
            body.transition.tracing_tag.0,
            sweep.transition.state_nullifier.0,
            sweep.transition.note_nullifiers[15].0,
            sweep.transition.tracing_tag.0,
            payment.nullifiers[1].0,
        ];
        let mut repetitions = Vec::new();
        for value in spent_values {
            let nullifiers = [Nullifier(derive_element("test/unspent", 1)), Nullifier(value)];
            repetitions.extend([
                create_operation(&bank, 9, |body| body.transition.state_nullifier = Nullifier(value)),
                create_operation(&bank, 9, |body| body.transition.note_nullifiers = [Nullifier(value)]),
                create_operation(&bank, 9, |body| body.transition.tracing_tag = TracingTag(value)),
                create_sweep(&bank, 9, |body| body.transition.state_nullifier = Nullifier(value)),
                create_sweep(&bank, 9, |body| body.transition.note_nullifiers[2] = Nullifier(value)),
                create_sweep(&bank, 9, |body| body.transition.note_nullifiers[15] = Nullifier(value)),
                create_sweep(&bank, 9, |body| body.transition.tracing_tag = TracingTag(value)),
                Operation::Payment(PaymentBody { nullifiers, ..payment.clone() }),
            ]);
        }
        let expected = vec![Outcome::Rejected(Rejection::SpentNullifier); repetitions.len()];
        let first = vec![Operation::Account(body.into()), Operation::Sweep(sweep.into()), Operation::Payment(payment)];
        let blocks = if is_same_block { vec![[first, repetitions].concat()] } else { vec![first, repetitions] };
        let outcomes = Vec::from_iter(blocks.into_iter().flat_map(|block| bank.commit_block(1, block).outcomes));
        assert_eq!(outcomes[3..], expected);
        // No rejection has added a key.
        bank.assert_accepted(&create_sweep(&bank, 9, |_| {}));
    }
}

#[test]
fn names_the_first_payment_of_an_id_before_any_other_defect() {
    let mut bank = create_bank();
    let first = create_account_body(bank.get_state(), 1);
    let second = create_operation(&bank, 2, |body| body.id_nullifier = first.id_nullifier);
    let outdated = create_operation(&bank, 1, |body| body.header.anchor_time_ms = 0);
    let result = bank.commit_block(1, vec![Operation::Account(first.into()), second.clone()]);
    let duplicate = Outcome::Duplicate { sequence: result.entries[0].entry.sequence };
    assert_eq!((result.outcomes[1], result.recorded_block.operations.len()), (duplicate, 1));
    let mut bank = bank.restart_copy();
    assert_eq!(bank.commit_block(1, vec![second, outdated]).outcomes, [duplicate; 2]);
    // The duplicate has consumed neither its state nor its note.
    bank.assert_accepted(&create_operation(&bank, 2, |_| {}));
}

#[test]
fn rejects_a_wrong_header_or_equal_keys() {
    let mut bank = create_bank();
    let cases: [(fn(&mut TransitionHeader), _); 7] = [
        (|header| header.ledger_id = LedgerId(Digest::default()), Rejection::WrongLedger),
        (|header| header.circuit_version = 4, Rejection::UnknownCircuit),
        (|header| header.circuit_version = 1, Rejection::WrongCircuitKind),
        (|header| header.circuit_version ^= ACCOUNT_VERSION ^ SWEEP_VERSION, Rejection::WrongCircuitKind),
        (|header| header.anchor = NoteRoot(1.into()), Rejection::UnknownAnchor),
        (|header| header.anchor_time_ms = 1_000, Rejection::NoMonthKey),
        (|header| header.month = Month(1), Rejection::WrongMonth),
    ];
    for (edit_header, expected) in cases {
        bank.assert_rejected(&create_operation(&bank, 1, |body| edit_header(&mut body.header)), expected);
        bank.assert_rejected(&create_sweep(&bank, 1, |body| edit_header(&mut body.header)), expected);
    }
    let payment = PaymentBody { circuit_version: ACCOUNT_VERSION, ..create_payment_body(bank.get_state(), 1) };
    bank.assert_rejected(&Operation::Payment(payment), Rejection::WrongCircuitKind);

    let repetitions = [
        create_operation(&bank, 1, |body| body.id_nullifier = body.transition.state_nullifier),
        create_operation(&bank, 1, |body| body.transition.tracing_tag.0 = body.transition.note_nullifiers[0].0),
        create_sweep(&bank, 1, |body| body.transition.note_nullifiers[15] = body.transition.note_nullifiers[0]),
    ];
    repetitions.iter().for_each(|operation| bank.assert_rejected(operation, Rejection::DuplicateNullifier));
}

#[test]
fn takes_the_month_from_the_anchor() {
    let mut bank = create_bank();
    let next_month_ms = compute_month_start_ms(Month(1));
    bank.commit_block(next_month_ms - 2_000 - bank.get_state().checkpoint.time_ms, Vec::new());
    generate_month_key(&mut bank);
    let early = create_operation(&bank, 1, |body| body.header.month = Month(1));
    let late = create_operation(&bank, 2, |body| assert_eq!(body.header.month, Month(0)));

    bank.commit_block(3_000, Vec::new());
    bank.assert_rejected(&early, Rejection::WrongMonth);
    bank.assert_accepted(&late);
    bank.assert_rejected(&create_operation(&bank, 3, |body| body.header.month = Month(0)), Rejection::WrongMonth);
    bank.assert_accepted(&create_operation(&bank, 3, |body| assert_eq!(body.header.month, Month(1))));

    let expired = create_sweep(&bank, 4, |_| {});
    bank.commit_block(bank.genesis.anchor_lifetime_ms, Vec::new());
    bank.assert_rejected(&expired, Rejection::ExpiredAnchor);
}

#[test]
fn opens_a_registered_account_once() {
    let mut bank = create_bank();
    let opening = create_opening(&bank, 1, 7);
    bank.assert_rejected(&opening, Rejection::UnknownAccount);
    bank.assert_accepted(&bank.create_registration(7));
    let result = bank.commit_block(1, vec![opening]);
    assert_eq!(result.keys.len(), 5);
    assert!(result.keys.contains(&(IndexKey::from_opening(&derive_account(7)), result.entries[0].entry.sequence)));

    let result = bank.commit_block(1, vec![bank.create_registration(8), create_opening(&bank, 2, 8)]);
    assert_eq!(result.entries.len(), 2);
    let mut bank = bank.restart_copy();
    bank.assert_rejected(&create_opening(&bank, 3, 7), Rejection::SpentNullifier);
}

#[test]
fn stops_only_private_operations_at_a_freeze() {
    let mut bank = create_bank();
    bank.assert_accepted(&bank.create_registration(7));
    let [private, opening, sweep] =
        [create_operation(&bank, 1, |_| {}), create_opening(&bank, 2, 7), create_sweep(&bank, 3, |_| {})];
    let result = bank.commit_block(1, vec![bank.create_freeze(1, [7]), private, opening, sweep]);
    assert_eq!((result.outcomes[1], result.entries.len()), (Outcome::Rejected(Rejection::StaleFreezeRoot), 3));

    let kind = AccountKind::Private { freeze_root: FreezeRoot(FieldElement::ZERO), withdrawal: None };
    bank.assert_rejected(&create_operation(&bank, 1, |body| body.kind = kind), Rejection::StaleFreezeRoot);
    bank.assert_accepted(&create_operation(&bank, 1, |_| {}));
}

#[test]
fn counts_a_withdrawal_once_and_rejects_every_burn() {
    let mut bank = create_bank();
    let amount = NonZeroU64::new(25).unwrap();
    let withdrawal = Some(Withdrawal { amount, paying_bank: BANK_2, beneficiary_commitment: Digest::default() });
    let kind = AccountKind::Private { freeze_root: bank.get_state().checkpoint.freeze_root, withdrawal };
    let operation = create_operation(&bank, 1, |body| body.kind = kind);
    bank.commit_block(1, vec![operation.clone(), operation]);

    let kind = AccountKind::Burn { account: derive_account(7), amount: NonZeroU64::MIN };
    bank.assert_rejected(&create_operation(&bank, 2, |body| body.kind = kind), Rejection::ExcessBurn);
    assert_eq!(bank.get_state().issuance.map(|issuance| issuance.withdrawn), [0, 25, 0, 0, 0, 0, 0]);
}

#[test]
fn accepts_the_circuits_and_their_operations_from_rule_version_4() {
    let mut bank = MemoryBank::with_escrow_key(RuleVersion::V3);
    for (version, input_count) in [(2, SweepInputs::COUNT), (3, AccountInputs::COUNT)] {
        let addition = open_test_ceremony(&mut bank, version, input_count);
        bank.assert_rejected(&addition, Rejection::InvalidResolution);
    }
    bank.assert_rejected(&create_operation(&bank, 1, |_| {}), Rejection::InactiveRule);
    bank.assert_rejected(&create_sweep(&bank, 1, |_| {}), Rejection::InactiveRule);

    bank.assert_accepted(&create_activation(&bank, 4, 0));
    let addition = open_test_ceremony(&mut bank, 4, AccountInputs::COUNT + 1);
    bank.assert_rejected(&addition, Rejection::InvalidResolution);
    let addition = open_test_ceremony(&mut bank, 5, AccountInputs::COUNT);
    bank.assert_accepted(&addition);
    generate_month_key(&mut bank);
    bank.commit_block(1_000, Vec::new());
    bank.assert_accepted(&create_operation(&bank, 1, |body| body.header.circuit_version = 5));
    bank.restart_copy();
}

#[test]
fn retires_no_circuit_that_wallets_still_need() {
    let mut bank = MemoryBank::with_escrow_key(RuleVersion::V4);
    add_account_circuits(&mut bank);
    bank.assert_rejected(&create_retirement(&bank, ACCOUNT_VERSION), Rejection::LastCircuit);
    // Without a monthly key, no account operation is valid.
    bank.assert_rejected(&create_retirement(&bank, 1), Rejection::LastCircuit);
    generate_month_key(&mut bank);
    bank.commit_block(1_000, Vec::new());
    for version in [1, SWEEP_VERSION] {
        bank.assert_accepted(&create_retirement(&bank, version));
    }
    bank.assert_rejected(&bank.create_payment(1), Rejection::RetiredCircuit);
    bank.assert_rejected(&create_sweep(&bank, 1, |_| {}), Rejection::RetiredCircuit);

    let addition = open_test_ceremony(&mut bank, 4, AccountInputs::COUNT);
    bank.assert_accepted(&addition);
    bank.assert_accepted(&create_retirement(&bank, ACCOUNT_VERSION));
    bank.assert_rejected(&create_retirement(&bank, 4), Rejection::LastCircuit);
}
