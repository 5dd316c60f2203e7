//! The resolution that sets the service directory.

use crate::{
    rule_versions::{create_activation, create_bank},
    test_bank::*,
};
use septet_crypto::{BankId, Digest};
use septet_ledger::{
    BankEntry, DirectoryProof, GenesisContent, KeySchedule, Operation, Rejection, RelayEntry, ResolutionAction,
    RuleVersion, ServiceDirectory, view::GetDirectory,
};

pub fn create_directory(version: u32, relay_names: &[&str]) -> ServiceDirectory {
    let key_schedule = KeySchedule { first_day: 0, key_count: 1, root: Digest::default() };
    let create_relay =
        |name: &&str| RelayEntry { name: (*name).into(), url: "https://relay.example".into(), tls_certificate: None };
    let banks = BankId::ALL.map(|bank| BankEntry { bank, key_schedule }).into();
    ServiceDirectory { version, banks, relays: relay_names.iter().map(create_relay).collect(), hosts: Vec::new() }
}

fn create_resolution(bank: &TestBank, version: u32, relay_names: &[&str]) -> Operation {
    bank.create_resolution(ResolutionAction::SetDirectory(create_directory(version, relay_names)))
}

#[test]
fn sets_each_version_once_from_rule_version_4() {
    let mut bank = create_bank(RuleVersion::V3);
    let first = create_resolution(&bank, 1, &["a", "b"]);
    bank.assert_rejected(&first, Rejection::InactiveRule);
    bank.assert_accepted(&create_activation(&bank, 4, 0));
    for version in [0, 2] {
        bank.assert_rejected(&create_resolution(&bank, version, &["a", "b"]), Rejection::WrongDirectoryVersion);
    }
    bank.assert_rejected(&create_resolution(&bank, 1, &["a"]), Rejection::InvalidResolution);
    assert_eq!(bank.run_query(GetDirectory), None);

    bank.assert_accepted(&first);
    let mut bank = bank.restart_copy();
    bank.assert_rejected(&create_resolution(&bank, 1, &["a", "withheld"]), Rejection::WrongDirectoryVersion);
    bank.assert_accepted(&create_resolution(&bank, 2, &["b", "c"]));
    let proof = DirectoryProof::Resolution(bank.restart_copy().run_query(GetDirectory).unwrap().into());
    assert_eq!(*proof.verify(&bank.genesis, &bank.get_committees()).unwrap(), create_directory(2, &["b", "c"]));
}

#[test]
fn verifies_only_a_certified_directory() {
    let mut bank = create_bank(RuleVersion::V4);
    bank.assert_accepted(&create_resolution(&bank, 1, &["a", "b"]));
    let mut forged = bank.run_query(GetDirectory).unwrap();
    forged.operation = create_resolution(&bank, 1, &["a", "uncommitted"]);
    assert!(DirectoryProof::Resolution(forged.into()).verify(&bank.genesis, &bank.get_committees()).is_err());

    let directory = create_directory(0, &["a", "b"]);
    let content = GenesisContent { directory_hash: Some(directory.compute_hash()), ..(*bank.genesis).clone() };
    let genesis: septet_ledger::Genesis = content.clone().try_into().unwrap();
    assert_ne!(genesis.get_ledger_id(), bank.genesis.get_ledger_id());
    let verify_directory =
        |directory, genesis| DirectoryProof::Genesis(directory).verify(genesis, &bank.get_committees());
    assert!(verify_directory(directory.clone(), &genesis).is_ok());
    assert!(verify_directory(directory, &bank.genesis).is_err());
    assert!(verify_directory(create_directory(0, &["a", "c"]), &genesis).is_err());
    assert!(septet_ledger::Genesis::try_from(GenesisContent { format_version: RuleVersion::V3, ..content }).is_err());
}
