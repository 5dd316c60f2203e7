//! The activation of rule versions, and the changes of version 2.

use crate::memory_bank::MemoryBank;
use septet_crypto::{Amount, Digest};
use septet_fixtures::*;
use septet_ledger::{
    BankAction, Deposit, Height, Rejection, RuleActivation, RuleSchedule, RuleVersion, Sequence, execution::Outcome,
};

#[test]
fn activates_the_next_version_at_its_lowest_approved_height() {
    let mut bank = MemoryBank::with_escrow_key(RuleVersion::V1);
    for rule_version in [0, 1, 3] {
        bank.assert_rejected(&create_activation(&bank, rule_version, 0), Rejection::WrongRuleVersion);
    }
    assert_eq!(bank.get_state().extension.rules, RuleSchedule { current: RuleVersion::V1, pending: None });

    for height in [1_000, 9, 500] {
        bank.assert_accepted(&create_activation(&bank, 2, height));
    }
    assert_eq!(bank.commit_block(1, Vec::new()).checkpoint.height, Height(8));
    let mut bank = bank.restart_copy();
    let pending = Some(RuleActivation { rule_version: RuleVersion::V2, height: Height(9) });
    assert_eq!(bank.get_state().extension.rules, RuleSchedule { current: RuleVersion::V1, pending });
    bank.commit_block(1, Vec::new());
    assert_eq!(bank.get_state().extension.rules, RuleSchedule { current: RuleVersion::V2, pending: None });
}

#[test]
fn anchors_every_tenth_of_a_second_from_the_second_version() {
    let mut bank = MemoryBank::with_escrow_key(RuleVersion::V1);
    let count_anchors = |bank: &mut MemoryBank| {
        let mut times_ms =
            Vec::from_iter((0..=40).map(|_| bank.commit_block(50, Vec::new()).checkpoint.anchor.time_ms));
        times_ms.dedup();
        times_ms.len() - 1
    };
    assert_eq!(count_anchors(&mut bank), 2);
    bank.assert_accepted(&create_activation(&bank, 2, 0));
    assert_eq!(count_anchors(&mut bank), 20);
}

#[test]
fn accepts_each_deposit_id_of_a_bank_once_from_version_2() {
    let mut bank = MemoryBank::with_escrow_key(RuleVersion::V1);
    bank.assert_accepted(&bank.create_registration(0));
    let create_deposit = |bank: &MemoryBank, id_byte, amount| {
        let deposit = Deposit { deposit_id: Digest([id_byte; 32]), account_id: derive_account(0), amount };
        bank.sign_action(BankAction::Deposit(deposit))
    };
    bank.assert_accepted(&create_deposit(&bank, 0, Amount(1)));
    bank.assert_accepted(&create_deposit(&bank, 0, Amount(2)));
    bank.assert_accepted(&create_activation(&bank, 2, 0));

    let [first, withheld] = [1, 2].map(|amount| create_deposit(&bank, 1, Amount(amount)));
    let outcomes = bank.commit_block(1, vec![first.clone(), withheld.clone()]).outcomes;
    assert_eq!(outcomes, [to_accepted(9), Outcome::Rejected(Rejection::RepeatedDepositId)]);
    let mut bank = bank.restart_copy();
    bank.assert_rejected(&withheld, Rejection::RepeatedDepositId);
    assert_eq!(bank.submit_operation(&first), Outcome::Duplicate { sequence: Sequence(9) });
}
