//! The activation of rule versions.

use crate::{consortium::*, test_bank::*};
use septet_crypto::{Amount, Digest};
use septet_ledger::{
    BankAction, Deposit, GenesisContent, Height, Operation, Rejection, ResolutionAction, RuleActivation, RuleSchedule,
    RuleVersion, Sequence, execution::Outcome, view::GetRules,
};
use septet_store::{MemoryDisk, StoreError};

pub fn create_first_version_bank() -> TestBank {
    create_bank(RuleVersion::V1)
}

pub fn create_bank(format_version: RuleVersion) -> TestBank {
    let content = GenesisContent { format_version, ..(*create_genesis(None)).clone() };
    let mut bank = TestBank::open(MemoryDisk::default(), &content.try_into().unwrap()).unwrap();
    bank.generate_escrow_key();
    bank
}

pub fn create_activation(bank: &TestBank, rule_version: u8, height: u64) -> Operation {
    let rule_version = RuleVersion(rule_version);
    bank.create_resolution(ResolutionAction::ActivateRules { rule_version, height: Height(height) })
}

/// Queues a freeze and its unfreeze, and returns the outcome of an unfreeze that names the latter.
fn unfreeze_queued_unfreeze(bank: &mut TestBank, first_case_number: u64) -> Outcome {
    bank.assert_accepted(&bank.create_freeze(first_case_number, [first_case_number]));
    let freeze = bank.create_freeze(first_case_number + 1, [first_case_number + 1]);
    let unfreeze = bank.create_unfreeze(first_case_number + 2, &freeze);
    let operations = vec![freeze, unfreeze.clone(), bank.create_unfreeze(first_case_number + 3, &unfreeze)];
    let outcomes = bank.commit_block(1, operations).outcomes;
    assert_eq!(outcomes[..2], [Outcome::Queued; 2]);
    bank.commit_block(10_000, Vec::new());
    outcomes[2]
}

#[test]
fn activates_the_next_version_at_its_lowest_approved_height() {
    let mut bank = create_first_version_bank();
    for rule_version in [0, 1, 3] {
        bank.assert_rejected(&create_activation(&bank, rule_version, 0), Rejection::WrongRuleVersion);
    }
    assert_eq!(bank.run_query(GetRules), RuleSchedule { current: RuleVersion::V1, pending: None });

    for height in [1_000, 9, 500] {
        bank.assert_accepted(&create_activation(&bank, 2, height));
    }
    assert_eq!(bank.commit_block(1, Vec::new()).checkpoint.height, Height(8));
    let mut bank = bank.restart_copy();
    let pending = Some(RuleActivation { rule_version: RuleVersion::V2, height: Height(9) });
    assert_eq!(bank.run_query(GetRules), RuleSchedule { current: RuleVersion::V1, pending });
    bank.commit_block(1, Vec::new());
    assert_eq!(bank.run_query(GetRules), RuleSchedule { current: RuleVersion::V2, pending: None });
}

#[test]
fn replays_each_block_under_the_rules_of_its_height() {
    let mut bank = create_first_version_bank();
    assert_eq!(unfreeze_queued_unfreeze(&mut bank, 0), Outcome::Queued);
    bank.commit_block(10_000, vec![create_activation(&bank, 2, 0)]);
    assert_eq!(unfreeze_queued_unfreeze(&mut bank, 10), Outcome::Rejected(Rejection::UnknownFreeze));

    let mut replica = TestBank::open(MemoryDisk::default(), &bank.genesis).unwrap();
    replica.store.import_chunk(bank.run_query(replica.store.get_transfer_query())).unwrap();
    assert_eq!(replica.store.get_checkpoint(), bank.store.get_checkpoint());
}

#[test]
fn stops_before_the_first_block_of_an_unsupported_version() {
    let mut bank = TestBank::with_escrow_key();
    let rule_version = RuleVersion::LATEST.0 + 1;
    bank.assert_accepted(&create_activation(&bank, rule_version, 4));
    let checkpoint = bank.commit_block(1, Vec::new()).checkpoint;

    let error = bank.store.execute_blocks(vec![bank.create_block(1, Vec::new())]).unwrap_err();
    assert!(matches!(error, StoreError::UnsupportedRules(_)), "{error}");
    assert!(error.to_string().starts_with(&format!("the banks activated rule version {rule_version} at height 4")));
    assert_eq!(bank.restart_copy().store.get_checkpoint(), checkpoint);
}

#[test]
fn anchors_every_tenth_of_a_second_from_the_second_version() {
    let mut bank = create_first_version_bank();
    let count_anchors = |bank: &mut TestBank| {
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
    let mut bank = create_first_version_bank();
    bank.assert_accepted(&bank.create_registration(0));
    let create_deposit = |bank: &TestBank, id_byte, amount| {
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
