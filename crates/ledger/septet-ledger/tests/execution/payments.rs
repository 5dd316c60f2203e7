//! The rules for anchors, registrations and issuance limits.

use crate::memory_bank::MemoryBank;
use septet_crypto::{AccountKey, Amount, Digest};
use septet_fixtures::*;
use septet_ledger::{
    BankAction, Operation, PaymentBody, Registration, Rejection, ResolutionAction, RuleVersion, Withdrawal,
    execution::Outcome,
};

#[test]
fn expires_anchor_although_idle_ledger_repeats_its_root() {
    let mut bank = MemoryBank::with_escrow_key(RuleVersion::LATEST);
    let (payment, anchor) = (bank.create_payment(0), bank.get_state().checkpoint.anchor);
    let checkpoint = bank.commit_block(bank.genesis.anchor_lifetime_ms - 2, Vec::new()).checkpoint;
    assert_eq!(checkpoint.anchor.root, anchor.root);
    bank.restart_copy().assert_accepted(&payment);
    bank.commit_block(1, Vec::new());
    bank.assert_rejected(&payment, Rejection::ExpiredAnchor);
}

#[test]
fn registers_account_once_with_its_own_identity_proof() {
    let mut bank = MemoryBank::with_escrow_key(RuleVersion::LATEST);
    let registration = bank.create_registration(1);
    MemoryBank::at_genesis(RuleVersion::LATEST).assert_rejected(&registration, Rejection::KeyNotReady);
    let copied = Registration { account_key: AccountKey(1.into()), identity: bank.encrypt_identity(2) };
    bank.assert_rejected(&bank.sign_action(BankAction::Register(copied.into())), Rejection::InvalidIdentity);

    let sequence = bank.assert_accepted(&registration);
    assert_eq!(bank.submit_operation(&registration), Outcome::Duplicate { sequence });
    bank.assert_rejected(&bank.create_registration(1), Rejection::AlreadyRegistered);
}

#[test]
fn limits_deposits_net_of_the_withdrawals_that_the_bank_pays() {
    let mut bank = MemoryBank::with_escrow_key(RuleVersion::LATEST);
    bank.assert_accepted(&bank.create_registration(1));
    bank.assert_rejected(&bank.create_deposit(1, Amount::ZERO), Rejection::ZeroDeposit);
    bank.assert_accepted(&bank.create_deposit(1, ISSUANCE_LIMIT));
    bank.assert_rejected(&bank.create_deposit(1, Amount::MAX), Rejection::IssuanceLimitExceeded);
    for (index, paying_bank) in [(0, BANK_2), (1, BANK_1)] {
        bank.assert_rejected(&bank.create_deposit(1, Amount(1)), Rejection::IssuanceLimitExceeded);
        let withdrawal =
            Withdrawal { amount: 10.try_into().unwrap(), paying_bank, beneficiary_commitment: Digest::default() };
        let body = PaymentBody { withdrawal: Some(withdrawal), ..create_payment_body(bank.get_state(), index) };
        bank.assert_accepted(&Operation::Payment(body));
    }
    bank.assert_rejected(&bank.create_deposit(1, Amount(11)), Rejection::IssuanceLimitExceeded);
    bank.assert_accepted(&bank.create_deposit(1, Amount(10)));
    let limit = Amount(ISSUANCE_LIMIT.0 + 11);
    bank.assert_accepted(&bank.create_resolution(ResolutionAction::SetIssuanceLimit { bank: BANK_1, limit }));
    bank.assert_accepted(&bank.create_deposit(1, Amount(11)));
}
