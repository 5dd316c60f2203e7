//! The replay of blocks under their rule versions.

use crate::{consortium::*, test_bank::*};
pub use septet_fixtures::create_activation;
use septet_ledger::{GenesisContent, Rejection, RuleVersion, execution::Outcome};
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
