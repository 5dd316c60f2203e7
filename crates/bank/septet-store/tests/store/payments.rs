//! Payments and deposits as the store admits, executes and indexes them.

use crate::{consortium::*, test_bank::*};
use septet_crypto::{Amount, Digest, FieldElement, LedgerId, Note, NoteFrontier};
use septet_ledger::{
    Height, Operation, PaymentBody, Rejection,
    execution::{Block, Outcome, PaymentProbe},
    view::{CheckPayments, GetIssuance, PaymentCheck},
};
use septet_store::StoreError;

fn check_payment(bank: &TestBank, body: &PaymentBody) -> PaymentCheck {
    bank.run_query(CheckPayments(vec![PaymentProbe::new(body, body.compute_hash())])).remove(0)
}

#[test]
fn rejects_duplicate_nullifier() {
    let mut bank = TestBank::with_escrow_key();
    let body = create_payment_body(bank.store.get_state(), 0);
    let [first, second] = body.nullifiers;
    let unspent = create_payment_body(bank.store.get_state(), 1).nullifiers[0];
    let create_spend = |nullifiers| Operation::Payment(PaymentBody { nullifiers, ..body.clone() });
    let conflicts = [[first, second], [second, first], [first, unspent], [unspent, second]].map(create_spend).to_vec();
    let all_spent = [Outcome::Rejected(Rejection::SpentNullifier); 4];

    bank.assert_rejected(&create_spend([first, first]), Rejection::DuplicateNullifier);
    let block = bank.create_block(1, [&conflicts[..1], &conflicts].concat());
    let next_block = Block { height: block.height + 1, ..bank.create_block(2, conflicts.clone()) };
    let executed = bank.store.execute_blocks(vec![block, next_block]).unwrap();
    assert_eq!(executed[0].outcomes, [&[to_accepted(5)], &all_spent[..]].concat());
    assert_eq!(executed[1].outcomes, all_spent);

    // The nullifiers move from the log to a run of level 0, and by compaction to levels 1 and 2.
    for round in 1..20 {
        bank = TestBank::open(bank.disk.copy_after_power_loss(), &bank.genesis).unwrap();
        assert_eq!(bank.commit_block(1, conflicts.clone()).outcomes, all_spent);
        bank.commit_block(1, bank.create_payments(20 * round..20 * round + 20));
    }
    bank.assert_accepted(&bank.create_payment(1));
}

/// A body has no proof, so two proofs of one payment reach execution as equal operations.
#[test]
fn commits_rerandomized_payment_once() {
    let mut bank = TestBank::with_escrow_key();
    let body = create_payment_body(bank.store.get_state(), 0);
    assert_eq!(check_payment(&bank, &body), PaymentCheck::Admissible);
    assert_eq!(bank.commit_block(1, vec![Operation::Payment(body.clone()); 2]).entries.len(), 1);

    bank.commit_block(bank.genesis.anchor_lifetime_ms, vec![bank.create_freeze(0, [0])]);
    let PaymentCheck::Committed(certificate) = check_payment(&bank, &body) else { panic!("expected Committed") };
    certificate.verify(&bank.get_committees(), &body.compute_hash()).unwrap();
    let other_body = PaymentBody { outputs: [body.outputs[1], body.outputs[0]], ..body };
    assert_eq!(check_payment(&bank, &other_body), PaymentCheck::Rejected(Rejection::SpentNullifier));
}

#[test]
fn rejects_each_invalid_payment_field_in_admission_and_execution() {
    let mut bank = TestBank::with_escrow_key();
    let valid = create_payment_body(bank.store.get_state(), 0);
    let other_root = FieldElement::from(1).to_scalar();
    for (body, expected) in [
        (PaymentBody { ledger_id: LedgerId(Digest::default()), ..valid.clone() }, Rejection::WrongLedger),
        (PaymentBody { circuit_version: 2, ..valid.clone() }, Rejection::UnknownCircuit),
        (PaymentBody { anchor: other_root.into(), ..valid.clone() }, Rejection::UnknownAnchor),
        (PaymentBody { anchor_time_ms: 0, ..valid.clone() }, Rejection::UnknownAnchor),
        (PaymentBody { anchor_time_ms: u64::MAX, ..valid.clone() }, Rejection::UnknownAnchor),
        (PaymentBody { freeze_root: other_root.into(), ..valid.clone() }, Rejection::StaleFreezeRoot),
    ] {
        assert_eq!(check_payment(&bank, &body), PaymentCheck::Rejected(expected));
        bank.assert_rejected(&Operation::Payment(body), expected);
    }
    TestBank::at_genesis().assert_rejected(&Operation::Payment(valid.clone()), Rejection::KeyNotReady);
    bank.assert_accepted(&Operation::Payment(valid));
}

#[test]
fn applies_deposit_once_and_computes_its_note() {
    let mut bank = TestBank::with_escrow_key();
    let deposit = bank.create_deposit(1, Amount(300));
    let Operation::Bank(mut forged) = deposit.clone() else { unreachable!() };
    forged.bank = BANK_2;
    let operations =
        vec![deposit.clone(), bank.create_registration(1), Operation::Bank(forged), deposit.clone(), deposit];
    let executed = bank.commit_block(1_000, operations);

    let [unknown, invalid] = [Rejection::UnknownAccount, Rejection::InvalidSignature].map(Outcome::Rejected);
    let duplicate = Outcome::Duplicate { sequence: executed.entries[1].sequence };
    assert_eq!(executed.outcomes, [unknown, to_accepted(5), invalid, to_accepted(6), duplicate]);
    let mut expected = NoteFrontier::default();
    expected.append(&[
        Note::for_registration(derive_account(1)).commit(),
        Note::for_deposit(derive_account(1), Amount(300)).commit(),
    ]);
    assert_eq!(executed.checkpoint.anchor.root, expected.compute_root());
    assert_eq!(bank.run_query(GetIssuance)[0].deposited, 300);
}

#[test]
fn refuses_block_with_wrong_height_or_time() {
    let bank = TestBank::with_escrow_key();
    for block in [bank.create_block(0, Vec::new()), Block { height: Height(3), ..bank.create_block(1, Vec::new()) }] {
        assert!(matches!(bank.restart_copy().store.execute_blocks(vec![block]), Err(StoreError::InvalidInput(_))));
    }
}
