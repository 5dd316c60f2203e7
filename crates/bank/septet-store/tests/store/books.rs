//! The query of the banks' books.

use crate::test_bank::*;
use septet_crypto::{Amount, BankId, Digest, encode};
use septet_fixtures::*;
use septet_ledger::{
    AccountBody, AccountKind, BankAction, Operation, PaymentBody, ResolutionAction, Sequence, Withdrawal,
    view::{BookAction, BookEntry, ListBookEntries, ListEntries, QueryError},
};

#[test]
fn lists_every_public_movement_among_private_payments() {
    let mut bank = TestBank::with_escrow_key();
    add_account_circuits(&mut bank);
    generate_month_key(&mut bank);
    bank.commit_block(1_000, Vec::new());
    // The fields that can be zero are, so that only the amount and the bank differ from an absent withdrawal.
    let amount = 256.try_into().unwrap();
    let withdrawal = Some(Withdrawal { amount, paying_bank: BankId::ALL[2], beneficiary_commitment: Digest([0; 32]) });
    let state = bank.get_state();
    let kind = AccountKind::Private { freeze_root: state.checkpoint.freeze_root, withdrawal };
    let mut operations = vec![
        bank.create_registration(1),
        bank.create_deposit(1, Amount(900)),
        Operation::Account(create_account_body(state, 10_001).into()),
        Operation::Sweep(create_sweep_body(state, 10_002).into()),
        Operation::Account(AccountBody { kind, ..create_account_body(state, 10_003) }.into()),
    ];
    operations.extend(bank.create_payments(0..6_000));
    operations.extend([
        Operation::Payment(PaymentBody { withdrawal, ..create_payment_body(state, 6_000) }),
        bank.sign_action(BankAction::RecordPayout(Sequence(3))),
        bank.create_resolution(ResolutionAction::SetIssuanceLimit { bank: BANK_1, limit: Amount(5) }),
        bank.create_freeze(1, [1]),
    ]);
    let burn = AccountKind::Burn { account: septet_crypto::AccountId(0.into()), amount };
    let burn = Operation::Account(AccountBody { kind: burn, ..create_account_body(state, 0) }.into());
    assert!(!BookEntry::is_private_operation(&encode(&burn)));
    assert_eq!(bank.commit_block(1, operations.clone()).entries.len(), operations.len());

    let first_page = bank.run_query(ListBookEntries { first_sequence: Sequence(0) });
    let last_page = bank.run_query(ListBookEntries { first_sequence: first_page.next_sequence });
    assert_eq!(last_page.next_sequence.0, bank.store.get_checkpoint().entry_count);
    assert_eq!((first_page.entries.len(), last_page.issuance[2].withdrawn), (2, 512));
    let entries = [first_page.entries, last_page.entries].concat();
    let actions = Vec::from_iter(entries.iter().map(|entry| &entry.action));
    use BookAction as Action;
    let [
        Action::Deposit { .. },
        Action::Withdrawal { reference, .. },
        Action::Withdrawal { .. },
        Action::PayoutNote { number: Sequence(3), .. },
        Action::Limit { limit: Amount(5), .. },
        Action::Order { .. },
    ] = actions[..]
    else {
        panic!("the actions are {actions:?}");
    };
    let (entry, operation) = bank.run_query(ListEntries { first_sequence: reference.sequence, max_count: 1 }).remove(0);
    assert_eq!((entry.to_reference(), entry.time_ms, &operation), (*reference, entries[1].time_ms, &operations[4]));
    let query = ListBookEntries { first_sequence: Sequence(last_page.next_sequence.0 + 1) };
    assert_eq!(bank.store.get_reader().run_query(query), Err(QueryError::NotCertified));
}
