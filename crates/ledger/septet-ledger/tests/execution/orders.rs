//! The revocation of orders, and the registry of court keys.

use crate::memory_bank::MemoryBank;
use septet_crypto::{AccountId, BankId, Digest};
use septet_escrow::{ResultPublicKey, ResultSecretKey};
use septet_fixtures::*;
use septet_ledger::{
    BankAction, Disclosure, MAX_STATEMENT_ACCOUNTS, Operation, OrderAction, Recipients, Rejection, ResolutionAction,
    RuleVersion, SignedAction, StatementScope, execution::Outcome,
};
use std::collections::BTreeSet;

fn create_revocation(bank: &MemoryBank, signer: BankId, order: &Operation) -> Operation {
    let action = BankAction::RevokeOrder(bank.compute_order_id(order));
    let key = derive_signing_key("approval", signer);
    Operation::Bank(SignedAction::sign(&bank.genesis.get_ledger_id(), signer, action, &key))
}

fn derive_court_key(seed: u8) -> ResultPublicKey {
    ResultSecretKey::from_seed(&[seed; 32]).get_public_key()
}

fn create_reveal(bank: &MemoryBank, case_number: u64, court: &str, court_key: ResultPublicKey) -> Operation {
    let recipients = Recipients { banks: [].into(), court_key: Some(court_key) };
    let disclosure = Disclosure { target_count: 1, chunk_digests: vec![Digest::default()], recipients };
    let mut order = bank.create_order(case_number, OrderAction::Reveal(disclosure));
    order.case.court = court.into();
    Operation::Order(add_approvals(order))
}

fn create_registration(bank: &MemoryBank, court: &str, court_key: ResultPublicKey) -> Operation {
    bank.create_resolution(ResolutionAction::RegisterCourtKey { court: court.into(), court_key })
}

#[test]
fn commits_either_an_order_or_its_revocation() {
    let mut bank = MemoryBank::with_escrow_key(RuleVersion::LATEST);
    let [revoked, same_block, committed, queued] = [1, 2, 3, 4].map(|number| bank.create_freeze(number, [number]));
    bank.assert_accepted(&create_revocation(&bank, BANK_1, &revoked));
    let mut bank = bank.restart_copy();
    bank.assert_rejected(&revoked, Rejection::RevokedOrder);
    let outcomes = bank.commit_block(1, vec![create_revocation(&bank, BANK_1, &same_block), same_block]).outcomes;
    assert_eq!(outcomes[1], Outcome::Rejected(Rejection::RevokedOrder));

    // Another bank's revocation has no effect.
    bank.assert_accepted(&create_revocation(&bank, BankId::ALL[1], &committed));
    let late_revocation = create_revocation(&bank, BANK_1, &committed);
    let outcomes = bank.commit_block(1, vec![committed, late_revocation.clone()]).outcomes;
    assert!(matches!(outcomes[..], [Outcome::Accepted { .. }, Outcome::Rejected(Rejection::CommittedOrder)]));
    bank.assert_rejected(&late_revocation, Rejection::CommittedOrder);

    assert_eq!(bank.submit_operation(&queued), Outcome::Queued);
    bank.assert_rejected(&create_revocation(&bank, BANK_1, &queued), Rejection::CommittedOrder);
    let outcomes = bank.commit_block(10_000, vec![create_revocation(&bank, BANK_1, &queued)]).outcomes;
    assert_eq!(outcomes, [Outcome::Rejected(Rejection::CommittedOrder)]);
    bank.restart_copy().assert_rejected(&revoked, Rejection::RevokedOrder);
}

#[test]
fn accepts_only_the_registered_key_of_the_court() {
    let mut bank = MemoryBank::with_escrow_key(RuleVersion::LATEST);
    let [court_key, other_key] = [101, 102].map(derive_court_key);
    let reveal = create_reveal(&bank, 1, "Court A", court_key);
    bank.assert_rejected(&reveal, Rejection::UnknownCourtKey);
    let bank_key = bank.genesis.founding_banks[BANK_1.to_index()].result_key;
    for (court, key) in [("", court_key), ("Court  A", court_key), ("Court\nA", court_key)] {
        bank.assert_rejected(&create_registration(&bank, court, key), Rejection::InvalidResolution);
    }
    bank.assert_rejected(&create_registration(&bank, "Court A", bank_key), Rejection::KeyInUse);
    bank.assert_accepted(&create_registration(&bank, "Court A", court_key));
    bank.assert_rejected(&create_registration(&bank, "Court B", court_key), Rejection::KeyInUse);

    let mut bank = bank.restart_copy();
    bank.assert_accepted(&reveal);
    bank.assert_rejected(&create_reveal(&bank, 2, "Court B", court_key), Rejection::UnknownCourtKey);
    bank.assert_rejected(&create_reveal(&bank, 2, "Court A", other_key), Rejection::UnknownCourtKey);

    for court_key in [court_key, other_key] {
        bank.assert_accepted(&bank.create_resolution(ResolutionAction::RemoveCourtKey { court_key }));
        bank.assert_rejected(&create_registration(&bank, "Court A", court_key), Rejection::KeyInUse);
        bank.assert_rejected(&create_reveal(&bank, 2, "Court A", court_key), Rejection::UnknownCourtKey);
    }
    assert!(bank.get_state().extension.court_keys.get_courts().is_empty());
}

#[test]
fn has_neither_rule_in_version_1() {
    let mut bank = MemoryBank::with_escrow_key(RuleVersion::V1);
    let reveal = create_reveal(&bank, 1, "Court A", derive_court_key(101));
    bank.assert_rejected(&create_registration(&bank, "Court A", derive_court_key(101)), Rejection::InactiveRule);
    bank.assert_rejected(&create_revocation(&bank, BANK_1, &reveal), Rejection::InactiveRule);
    bank.assert_accepted(&reveal);
}

#[test]
fn accepts_statement_balance_and_person_orders_from_version_4() {
    let accounts = BTreeSet::from([AccountId(1.into())]);
    let recipients = Recipients { banks: BankId::ALL.into(), court_key: None };
    let find_person = |recipients| OrderAction::FindPerson { commitment: Default::default(), recipients };
    let scope = StatementScope { accounts: accounts.clone(), start_ms: 5, end_ms: 6, recipients };
    let create_order = |bank: &MemoryBank, action| Operation::Order(add_approvals(bank.create_order(1, action)));
    let [mut old_bank, mut bank] = [RuleVersion::V3, RuleVersion::V4].map(MemoryBank::with_escrow_key);
    for action in [
        OrderAction::Statement(scope.clone()),
        OrderAction::Balances { accounts },
        find_person(scope.recipients.clone()),
    ] {
        old_bank.assert_rejected(&create_order(&old_bank, action.clone()), Rejection::InactiveRule);
        bank.assert_accepted(&create_order(&bank, action));
    }

    let too_many_accounts = (0..=MAX_STATEMENT_ACCOUNTS as u64).map(|number| AccountId(number.into())).collect();
    let [one_bank, unregistered_court] =
        [None, Some(derive_court_key(1))].map(|court_key| Recipients { banks: [BANK_1].into(), court_key });
    bank.assert_rejected(&create_order(&bank, find_person(one_bank.clone())), Rejection::InvalidOrder);
    bank.assert_rejected(&create_order(&bank, find_person(unregistered_court.clone())), Rejection::UnknownCourtKey);
    for (scope, rejection) in [
        (StatementScope { end_ms: 5, ..scope.clone() }, Rejection::InvalidOrder),
        (StatementScope { accounts: too_many_accounts, ..scope.clone() }, Rejection::InvalidOrder),
        (StatementScope { recipients: one_bank, ..scope.clone() }, Rejection::InvalidOrder),
        (StatementScope { recipients: unregistered_court, ..scope }, Rejection::UnknownCourtKey),
    ] {
        bank.assert_rejected(&create_order(&bank, OrderAction::Statement(scope)), rejection);
    }
}
