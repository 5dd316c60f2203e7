//! All-bank restarts as links of the committee chain.

use septet_crypto::{BANK_COUNT, BankId, Digest, QUORUM, SigningKey};
use septet_fixtures::{
    add_approvals, certify_restart, create_genesis, create_replacement, create_restart, derive_link_key,
    derive_successor_key,
};
use septet_ledger::{
    BlockPosition, CertificateError, CertifiedCheckpoint, ChainLink, Checkpoint, CommitCertificate, CommitteeChain,
    CommitteeChange, CommitteeEpoch, DirectoryProof, Height, LedgerEntry, NetworkFile, NewKeys, Operation, Resolution,
    ResolutionAction, Restart, Role, Sequence, execution::Executor, view::CommittedOperation,
};

use crate::service_directory::create_directory;

/// Returns a checkpoint with the signatures of banks that know `chain`.
fn certify_block(chain: &CommitteeChain, height: u64, time_ms: u64) -> CertifiedCheckpoint {
    let initial = Executor::new(chain.get_genesis().clone(), Default::default()).get_state().checkpoint;
    certify_checkpoint(chain, Checkpoint { height: Height(height), time_ms, ..initial })
}

fn certify_checkpoint(chain: &CommitteeChain, checkpoint: Checkpoint) -> CertifiedCheckpoint {
    let digest = checkpoint.compute_signed_digest(chain);
    let sign_digest = |&bank| (bank, derive_link_key(bank, Role::Validator).sign(&digest));
    CertifiedCheckpoint { checkpoint, signatures: BankId::ALL[..QUORUM].iter().map(sign_digest).collect() }
}

fn append_restart(chain: &CommitteeChain, root_height: u64, time_ms: u64) -> CommitteeChain {
    chain.to_extended(&[certify_restart(create_restart(chain, Height(root_height), time_ms))]).unwrap()
}

#[test]
fn refuses_exactly_the_certificates_of_lost_blocks() {
    let founding = CommitteeChain::new(create_genesis(None));
    let restart = Restart { block_times_ms: vec![100, 90], ..create_restart(&founding, Height(10), 500) };
    let chain = founding.to_extended(&[certify_restart(restart)]).unwrap();
    let blocks = [(8, 80, false), (9, 90, false), (9, 91, true), (10, 100, false), (11, 110, true), (11, 900, true)];
    for (height, time_ms, is_lost) in blocks {
        let certified = certify_block(&founding, height, time_ms);
        let expected = if is_lost { Err(CertificateError::LostBlock { height: Height(height) }) } else { Ok(()) };
        assert_eq!(certified.verify(&chain), expected, "height {height}, time_ms {time_ms}");
        assert_eq!(BlockPosition::new(&certified.checkpoint, &founding).is_lost(&chain), is_lost);
    }

    // A verifier must learn the restart before it accepts a later block, and a file supplies it.
    let later = certify_block(&chain, 11, 110);
    assert!(matches!(later.verify(&founding), Err(CertificateError::Signatures(_))));
    later.verify(&founding.to_extended(chain.get_links_before(&later.checkpoint)).unwrap()).unwrap();
    assert_eq!(chain.get_links_before(&certify_block(&chain, 10, 100).checkpoint), []);
    assert_eq!(CommitteeChain::from_bytes(create_genesis(None), &chain.to_bytes()).unwrap(), chain);
}

#[test]
fn lets_a_second_restart_lose_the_blocks_on_both_sides_of_the_first() {
    let founding = CommitteeChain::new(create_genesis(None));
    let first = append_restart(&founding, 10, 500);
    let second = append_restart(&first, 5, 600);
    for (signers, height) in [(&founding, 6), (&founding, 11), (&first, 11)] {
        let expected = Err(CertificateError::LostBlock { height: Height(height) });
        assert_eq!(certify_block(signers, height, 700).verify(&second), expected);
    }
    for (signers, height) in [(&founding, 5), (&second, 6), (&second, 11)] {
        certify_block(signers, height, 700).verify(&second).unwrap();
    }
}

#[test]
fn replaces_a_lost_restart_only_with_a_later_one() {
    let founding = CommitteeChain::new(create_genesis(None));
    let (lost, current) = (append_restart(&founding, 10, 500), append_restart(&founding, 10, 600));
    assert_eq!(lost.to_extended(current.get_links()).unwrap(), current);
    assert_eq!(current.to_extended(lost.get_links()), Err(CertificateError::SupersededRestart { time_ms: 500 }));
    let certified = certify_block(&lost, 11, 550);
    assert!(certified.verify(&current).is_err());
    assert!(BlockPosition::new(&certified.checkpoint, &lost).is_lost(&current));
}

/// The banks have found the disks whose loss the first restart answered, so the second root is the higher one.
#[test]
fn loses_the_blocks_of_a_replaced_restart_below_the_new_root() {
    let founding = CommitteeChain::new(create_genesis(None));
    let (replaced, current) = (append_restart(&founding, 10, 500), append_restart(&founding, 20, 600));
    for (height, expected) in [(10, false), (11, true), (20, true)] {
        let position = BlockPosition::new(&certify_block(&replaced, height, 550).checkpoint, &replaced);
        assert_eq!(position.is_lost(&current), expected, "height {height}");
        assert!(!position.is_lost(&founding), "a chain that is only outdated has lost height {height}");
    }
}

#[test]
fn removes_a_directory_of_a_replaced_restart_from_a_network_file() {
    let founding = CommitteeChain::new(create_genesis(None));
    let replaced = append_restart(&founding, 10, 500);
    let action = ResolutionAction::SetDirectory(create_directory(1, &["a", "b"]));
    let replacement = create_replacement(founding.get_newest(), BankId::ALL[0], NewKeys::default());
    let operation = Operation::Resolution(add_approvals(Resolution { action, ..replacement }));
    let entry = LedgerEntry { sequence: Sequence(0), time_ms: 550, operation_hash: operation.compute_hash() };
    let block = certify_block(&replaced, 11, 550).checkpoint;
    let checkpoint = Checkpoint { entry_count: 1, ledger_root: entry.compute_hash(), ..block };
    let certified_checkpoint = certify_checkpoint(&replaced, checkpoint);
    let certificate = CommitCertificate { entry, path: Vec::new(), certified_checkpoint };
    let network = NetworkFile {
        wallet_urls: Default::default(),
        tls_certificates: Default::default(),
        genesis: founding.get_genesis().clone(),
        directory: Some(DirectoryProof::Resolution(CommittedOperation { operation, certificate }.into())),
        committee_changes: replaced.get_links().to_vec(),
    };
    for (previous, expected_version) in [(&replaced, Some(1)), (&founding, None)] {
        let (mut network, chain) = (network.clone(), append_restart(previous, 20, 600));
        network.apply_changes(&chain).unwrap();
        assert_eq!(network.verify_directory(&chain).unwrap().map(|directory| directory.version), expected_version);
    }
}

#[test]
fn refuses_a_restart_without_seven_signatures_or_its_predecessor() {
    let founding = CommitteeChain::new(create_genesis(None));
    let restart = create_restart(&founding, Height(10), 500);
    let ChainLink::Restart(mut certified) = certify_restart(restart.clone()) else { unreachable!() };
    certified.signatures[6] = certified.signatures[0];
    assert!(matches!(founding.to_extended(&[ChainLink::Restart(certified)]), Err(CertificateError::Signatures(_))));
    let unlinked = certify_restart(Restart { previous_id: Some(Digest([1; 32])), ..restart });
    assert_eq!(founding.to_extended(&[unlinked]), Err(CertificateError::UnlinkedRestart { time_ms: 500 }));
}

/// Returns `chain` with a change that replaces the consensus key of `bank`, and that `keys` sign.
fn append_change(chain: &CommitteeChain, bank: BankId, keys: &[SigningKey; BANK_COUNT]) -> CommitteeChain {
    let consensus_key = Some(derive_successor_key("validator", bank).get_public_key());
    let new_keys = NewKeys { consensus_key, ..NewKeys::default() };
    let resolution = add_approvals(create_replacement(chain.get_newest(), bank, new_keys));
    let (committee_epoch, height) = (chain.get_newest().get_epoch(), 20 + u64::from(bank.get()));
    let operation_hash = Operation::Resolution(resolution.clone()).compute_hash();
    let entry = LedgerEntry { sequence: Sequence(0), time_ms: height, operation_hash };
    let block = certify_block(chain, height, height).checkpoint;
    let checkpoint = Checkpoint { committee_epoch, entry_count: 1, ledger_root: entry.compute_hash(), ..block };
    let digest = checkpoint.compute_signed_digest(chain);
    let signatures = BankId::ALL.into_iter().zip(keys.iter().map(|key| key.sign(&digest))).collect();
    let certified_checkpoint = CertifiedCheckpoint { checkpoint, signatures };
    let certificate = CommitCertificate { entry, path: Vec::new(), certified_checkpoint };
    chain.to_extended(&[CommitteeChange { resolution, certificate }.into()]).unwrap()
}

#[test]
fn drops_lost_committee_changes_only_while_three_signers_of_the_restart_have_their_keys() {
    let founding = CommitteeChain::new(create_genesis(None));
    let (restarted, earlier) = (append_restart(&founding, 10, 500), append_restart(&founding, 10, 15));
    let (mut chain, mut keys) = (founding, BankId::ALL.map(|bank| derive_link_key(bank, Role::Validator)));
    for bank in BankId::ALL {
        chain = append_change(&chain, bank, &keys);
        keys[bank.to_index()] = derive_successor_key("validator", bank);
        let refusal = |time_ms| Err(CertificateError::SupersededRestart { time_ms });
        let expected = if usize::from(bank.get()) < QUORUM { Ok(restarted.clone()) } else { refusal(500) };
        assert_eq!(chain.to_extended(restarted.get_links()), expected, "{bank} replaced keys");
        assert_eq!(chain.to_extended(earlier.get_links()), refusal(15));
    }
}

#[test]
fn accepts_the_next_committee_below_a_root_that_follows_the_end_of_the_epoch() {
    let founding = CommitteeChain::new(create_genesis(None));
    let restart = Restart { block_times_ms: vec![29, 28, 27], ..create_restart(&founding, Height(29), 500) };
    let restarted = founding.to_extended(&[certify_restart(restart)]).unwrap();
    let keys = BankId::ALL.map(|bank| derive_link_key(bank, Role::Validator));
    let chain = append_change(&restarted, BankId::ALL[6], &keys);
    let checkpoint = Checkpoint { committee_epoch: CommitteeEpoch(1), ..certify_block(&chain, 28, 600).checkpoint };
    let certify_digest = |digest| {
        let signatures = BankId::ALL.into_iter().zip(keys.iter().map(|key| key.sign(&digest))).take(QUORUM).collect();
        CertifiedCheckpoint { checkpoint, signatures }
    };
    certify_digest(checkpoint.compute_signed_digest(&chain)).verify(&chain).unwrap();
    let expected = Err(CertificateError::LostBlock { height: Height(28) });
    assert_eq!(certify_digest(checkpoint.compute_hash()).verify(&chain), expected);
}

#[test]
#[should_panic(expected = "the lost block's certificate is valid")]
fn known_issue_refuses_a_lost_block_with_the_height_and_the_time_of_the_root() {
    let founding = CommitteeChain::new(create_genesis(None));
    let restart = Restart { block_times_ms: vec![100], ..create_restart(&founding, Height(10), 500) };
    let chain = founding.to_extended(&[certify_restart(restart)]).unwrap();
    let root = certify_block(&founding, 10, 100);
    let lost = certify_checkpoint(&founding, Checkpoint { ledger_root: Digest([1; 32]), ..root.checkpoint });
    root.verify(&chain).unwrap();
    assert!(lost.verify(&chain).is_err(), "the lost block's certificate is valid");
}

#[test]
#[should_panic(expected = "the withheld restart excludes the completed one")]
fn known_issue_replaces_a_withheld_restart_whose_time_is_in_the_future() {
    let founding = CommitteeChain::new(create_genesis(None));
    let (withheld, completed) = (append_restart(&founding, 10, 900_000), append_restart(&founding, 10, 600));
    assert!(withheld.to_extended(completed.get_links()).is_ok(), "the withheld restart excludes the completed one");
}
