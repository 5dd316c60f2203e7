//! What readers get of account operations and sweeps.

use crate::test_bank::*;
use septet_crypto::{Nullifier, encode};
use septet_fixtures::*;
use septet_ledger::{
    AccountBody, AccountKind, Operation, Rejection, Sequence, SweepBody,
    view::{
        CheckPayments, FindPayment, GetBucket, GetNotePosition, GetPaymentKeys, GetWalletOperation, ListBankActions,
        NullifierPrefix, NullifierStatus, PaymentCheck, PaymentProbe, ReferenceError, ResolveReferences,
    },
};

/// Returns a restarted bank whose only notes are those of an account operation and then a sweep, and the first's entry.
fn create_bank() -> (TestBank, AccountBody, SweepBody, Sequence) {
    let mut bank = TestBank::with_escrow_key();
    add_account_circuits(&mut bank);
    generate_month_key(&mut bank);
    bank.commit_block(1_000, Vec::new());
    let (body, sweep) = (create_account_body(bank.get_state(), 1), create_sweep_body(bank.get_state(), 2));
    let sequence = bank.assert_accepted(&Operation::Account(body.clone().into()));
    bank.assert_accepted(&Operation::Sweep(sweep.clone().into()));
    let mut bank = bank.restart_copy();
    bank.commit_block(1, Vec::new());
    (bank, body, sweep, sequence)
}

#[test]
fn checks_submissions_of_all_kinds_in_one_query() {
    let (bank, body, sweep, sequence) = create_bank();
    let new_body = create_account_body(bank.get_state(), 3);
    let kind = AccountKind::Opening { account: derive_account(1), tracing_point: body.transition.ephemeral_key };
    let operations = [
        Operation::Sweep(sweep.into()),
        Operation::Account(body.clone().into()),
        bank.create_payment(1),
        Operation::Account(AccountBody { kind, ..new_body.clone() }.into()),
        Operation::Account(AccountBody { id_nullifier: body.id_nullifier, ..new_body.clone() }.into()),
        Operation::Account(AccountBody { id_nullifier: new_body.id_nullifier, ..body }.into()),
        Operation::Account(new_body.into()),
    ];
    let probes = operations.iter().map(|item| PaymentProbe::new(item.to_proven_body().unwrap(), item.compute_hash()));
    let query = septet_crypto::decode::<CheckPayments>(&encode(&CheckPayments(probes.collect()))).unwrap();
    let checks = bank.run_query(query);
    for (check, operation) in checks.iter().zip(&operations[..2]) {
        let PaymentCheck::Committed(certificate) = check else { panic!("check is {check:?}") };
        certificate.verify_operation(&bank.get_committees(), operation).unwrap();
    }
    let expected = [
        PaymentCheck::Admissible,
        PaymentCheck::Rejected(Rejection::UnknownAccount),
        PaymentCheck::RepeatedId(sequence),
        PaymentCheck::Rejected(Rejection::SpentNullifier),
        PaymentCheck::Admissible,
    ];
    assert_eq!(checks[2..], expected);
}

#[test]
fn finds_an_operation_by_its_nullifiers_and_its_tag_and_reveals_no_sweep() {
    let (bank, body, sweep, sequence) = create_bank();
    let sequences = [sequence, Sequence(sequence.0 + 1)];
    let committed = sequences.map(|sequence| bank.run_query(GetWalletOperation(sequence)).unwrap());
    let keys = [
        [body.id_nullifier, Nullifier(body.transition.tracing_tag.0)],
        [sweep.transition.note_nullifiers[15], Nullifier(sweep.transition.tracing_tag.0)],
    ];
    for (keys, committed) in keys.into_iter().zip(&committed) {
        for key in keys {
            assert_eq!(bank.run_query(FindPayment(key)), NullifierStatus::Spent(committed.clone().into()));
        }
    }
    let references = committed.map(|committed| committed.certificate.entry.to_reference());
    let expected = [Ok(body.transition.ephemeral_key), Err(ReferenceError::NotPayment)];
    assert_eq!(bank.run_query(ResolveReferences(references.into())), expected);
}

#[test]
fn serves_a_state_like_the_change_of_a_payment() {
    let (bank, body, sweep, sequence) = create_bank();
    let keys = bank.run_query(GetPaymentKeys { positions: 0..4 });
    let prefixes = [&body.transition.state_nullifier, &sweep.transition.state_nullifier].map(NullifierPrefix::from);
    let actual = Vec::from_iter(keys.iter().map(|(position, key)| (*position, key.nullifier_prefix)));
    assert_eq!(actual, [(0, prefixes[0]), (2, prefixes[1])]);
    assert_eq!(keys[0].1.tag_prefix, (&body.output.tag).into());
    assert_eq!(bank.run_query(GetNotePosition(Sequence(sequence.0 + 1))), Some(2));

    let entries = bank.run_query(GetBucket { prefix: 0, prefix_bits: 0, positions: 0..4 }).entries;
    assert_eq!(entries[1].output, body.output);
    let transition = &sweep.transition;
    let mut expected = encode(&(sweep.state_ciphertext, sweep.header.month, transition.balance_ciphertext));
    expected.extend(encode(&transition.position_ciphertext).into_iter().chain([0; 94]));
    assert_eq!([entries[2].output.ciphertext.0, entries[3].output.ciphertext.0].concat(), expected);

    // Neither is among the registrations and deposits, or among the entries of banks.
    assert_eq!(bank.run_query(GetBucket { prefix: 0, prefix_bits: 8, positions: 0..4 }).entries, []);
    let query = ListBankActions { bank: BANK_1, first_sequence: sequence, end_sequence: Sequence(sequence.0 + 2) };
    assert_eq!(bank.run_query(query).actions, []);
}
