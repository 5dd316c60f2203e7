//! What readers get of account operations and sweeps.

use crate::{
    snapshots::{catch_up, certify_snapshot, fill_gap},
    test_bank::*,
};
use septet_crypto::{Nullifier, encode};
use septet_fixtures::*;
use septet_ledger::{
    AccountBody, AccountKind, Operation, Rejection, Sequence, SweepBody,
    execution::Outcome,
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

#[test]
fn refuses_repeated_keys_after_a_snapshot_install_and_backfills_an_opening() {
    let (mut peer, body, sweep, sequence) = create_bank();
    let kind = AccountKind::Opening { account: derive_account(1), tracing_point: body.transition.ephemeral_key };
    let create_opening = |bank: &TestBank, index| {
        Operation::Account(AccountBody { kind, ..create_account_body(bank.get_state(), index) }.into())
    };
    peer.assert_accepted(&peer.create_registration(1));
    let opening_sequence = peer.assert_accepted(&create_opening(&peer, 3));
    peer.commit_block(1, peer.create_payments(100..120));
    let certified = certify_snapshot(&peer);
    peer.commit_block(1, Vec::new());
    let mut bank = catch_up(TestBank::at_genesis(), &peer, &certified).unwrap();

    // An outdated copy of the wallet pays the same id from the same state, and absorbs another note.
    let mut outdated = create_account_body(bank.get_state(), 4);
    (outdated.id_nullifier, outdated.transition.state_nullifier) = (body.id_nullifier, body.transition.state_nullifier);
    let operations = vec![
        Operation::Account(outdated.into()),
        create_opening(&bank, 5),
        Operation::Account(body.into()),
        Operation::Sweep(sweep.into()),
        create_opening(&bank, 3),
    ];
    let probes = operations.iter().map(|item| PaymentProbe::new(item.to_proven_body().unwrap(), item.compute_hash()));
    let checks = bank.run_query(CheckPayments(probes.collect()));
    assert_eq!(checks[..2], [PaymentCheck::RepeatedId(sequence), PaymentCheck::Rejected(Rejection::SpentNullifier)]);
    // Only the missing entries tell whether they are these very operations.
    assert_eq!(checks[2..], [PaymentCheck::Unknown, PaymentCheck::Unknown, PaymentCheck::Unknown]);

    let spent = Outcome::Rejected(Rejection::SpentNullifier);
    let [duplicate, duplicate_opening] = [sequence, opening_sequence].map(|sequence| Outcome::Duplicate { sequence });
    assert_eq!(bank.commit_block(1, operations).outcomes, [duplicate, spent, duplicate, spent, duplicate_opening]);
    fill_gap(&bank, &peer).unwrap();
    let [actual, expected] = [&bank, &peer].map(|bank| bank.run_query(GetWalletOperation(opening_sequence)).unwrap());
    assert_eq!(actual.operation, expected.operation);
}
