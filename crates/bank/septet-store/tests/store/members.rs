//! The replacement of a member, and the chain of committees.

use crate::{consortium::*, keys::recover_share, rule_versions::create_bank, test_bank::*};
use septet_crypto::{BankId, Digest, KeyEpoch};
use septet_escrow::{BadShareEvidence, ChunkTargets};
use septet_ledger::{
    Approvable, BankAction, CertificateError, CertifiedCheckpoint, Checkpoint, CommitCertificate, Committee,
    CommitteeChain, CommitteeEpoch, CurrentCommittee, Disclosure, Endpoints, GenesisContent, LedgerEntry,
    MemberReplacement, NewKeys, Operation, OrderAction, QuorumError, Recipients, Rejection, Resolution,
    ResolutionAction, RuleVersion, Sequence, SignedAction,
    execution::Outcome,
    view::{AnswerError, GetCommitteeChanges, GetEntries},
};
use septet_store::{ImportError, MemoryDisk};

/// The fixtures sign with the founding keys of banks 1 to 5, so these two can be replaced without other signers.
const BANK_6: BankId = BankId::ALL[5];
const BANK_7: BankId = BankId::ALL[6];

impl TestBank {
    fn get_committee(&self) -> &Committee {
        self.store.get_state().get_committee(&self.genesis)
    }

    pub fn create_replacement(&self, bank: BankId, keys: NewKeys) -> Operation {
        Operation::Resolution(add_approvals(create_replacement(self.get_committee(), bank, keys)))
    }

    fn sign_payout(&self, bank: BankId, sequence: u64, purpose: &str) -> Operation {
        let action = BankAction::RecordPayout(Sequence(sequence));
        let key = derive_signing_key(purpose, bank);
        Operation::Bank(SignedAction::sign(&self.genesis.get_ledger_id(), bank, action, &key))
    }
}

/// Returns `checkpoint` with the signatures of the founding keys of banks 1 to 4, and of the key of bank 7 for `purpose`.
fn certify_with_bank_7(checkpoint: Checkpoint, purpose: &str) -> CertifiedCheckpoint {
    let mut certified = certify_checkpoint(checkpoint);
    certified.signatures.0.pop_last();
    certified.signatures.0.insert(BANK_7, derive_signing_key(purpose, BANK_7).sign(&checkpoint.compute_hash()));
    certified
}

#[test]
fn counts_nothing_that_a_replaced_key_signs_afterwards() {
    let mut bank = TestBank::with_escrow_key();
    let escrow_key = bank.store.get_state().parameters.escrow_key;
    let shares = BankId::ALL.map(|owner| recover_share(&bank, owner, &derive_decryption_key(owner)));
    let mut order = add_approvals(bank.create_order(1, OrderAction::Freeze { accounts: [derive_account(1)].into() }));
    order.approvals.0.pop_last();
    order.approvals.0.insert(BANK_7, order.content.sign_approval(&derive_signing_key("approval", BANK_7)));
    let by_old_keys = [bank.sign_payout(BANK_7, 2, "approval"), Operation::Order(order)];
    let rejections = [Rejection::InvalidSignature, Rejection::InsufficientApprovals].map(Outcome::Rejected);

    let replacements =
        [BANK_7, BANK_6].map(|replaced| bank.create_replacement(replaced, list_successor_keys(replaced)));
    let operations = [&[bank.sign_payout(BANK_7, 1, "approval")][..], &replacements, &by_old_keys].concat();
    let last_block = bank.commit_block(1, operations);
    assert_eq!(last_block.outcomes[..3], [to_accepted(5), to_accepted(6), Outcome::Rejected(Rejection::EpochEnded)]);
    assert_eq!(last_block.outcomes[3..], rejections);
    assert!(bank.store.get_state().is_epoch_ended());

    bank = bank.restart_copy();
    let first_block = bank.commit_block(1, by_old_keys.into());
    assert_eq!(first_block.outcomes, rejections);
    assert_eq!([last_block, first_block].map(|block| block.checkpoint.committee_epoch.0), [0, 1]);
    bank.assert_accepted(&bank.sign_payout(BANK_7, 2, "successor approval"));

    let context = get_open_context(bank.store.get_state());
    let deal = |dealer: BankId| create_dealing(&context, dealer, Some(&shares[dealer.to_index()]));
    bank.assert_rejected(&deal(BANK_7), Rejection::InvalidSignature);
    bank.commit_block(1, BankId::ALL[..5].iter().copied().map(deal).collect());
    let key_set = recover_share(&bank, BANK_7, &derive_successor_decryption_key(BANK_7)).get_key_set().clone();
    assert_eq!((key_set.epoch, Some(key_set.public_key)), (KeyEpoch(1), escrow_key));
    bank.assert_accepted(&replacements[1]);
}

#[test]
fn refuses_a_bad_replacement_with_its_cause_and_changes_nothing() {
    let mut bank = TestBank::with_escrow_key();
    let [successor, other_successor] = [BANK_7, BANK_6].map(list_successor_keys);
    let [founder, other_founder] =
        [BANK_7, BANK_1].map(|owner| NewKeys::from(&bank.genesis.founding_banks[owner.to_index()]));
    let none = NewKeys::default();
    let withheld = bank.create_replacement(BANK_7, NewKeys { worker_key: other_successor.worker_key, ..none });
    bank.assert_accepted(&bank.create_replacement(BANK_7, successor));
    let court_key = derive_successor_result_key(BANK_1).get_public_key();
    let register = |court_key| ResolutionAction::RegisterCourtKey { court: "Court".into(), court_key };
    bank.assert_accepted(&bank.create_resolution(register(court_key)));
    let state = bank.store.get_state().clone();

    bank.assert_rejected(&withheld, Rejection::StaleMember);
    bank.assert_rejected(&bank.create_resolution(register(successor.result_key.unwrap())), Rejection::KeyInUse);
    for keys in [
        NewKeys { consensus_key: founder.consensus_key, ..none },
        NewKeys { approval_key: successor.approval_key, ..none },
        NewKeys { console_key: other_founder.approval_key, ..none },
        NewKeys { encryption_key: founder.encryption_key, ..none },
        NewKeys { result_key: Some(court_key), ..none },
        NewKeys { worker_key: other_successor.console_key, ..other_successor },
    ] {
        bank.assert_rejected(&bank.create_replacement(BANK_7, keys), Rejection::KeyInUse);
    }
    let resolution = create_replacement(bank.get_committee(), BANK_6, other_successor);
    let alterations: [(fn(&mut MemberReplacement), _); 5] = [
        (|replacement| replacement.possession_proofs.truncate(4), Rejection::InvalidPossession),
        (|replacement| replacement.bank = BANK_1, Rejection::InvalidPossession),
        (|replacement| replacement.name = Some("Other".into()), Rejection::InvalidPossession),
        (|replacement| replacement.name = Some("Two\nlines".into()), Rejection::InvalidMember),
        (|replacement| replacement.keys = NewKeys::default(), Rejection::InvalidMember),
    ];
    for (alter_replacement, rejection) in alterations {
        let mut replacement = resolution.get_replacement().unwrap().clone();
        alter_replacement(&mut replacement);
        let altered = Resolution { action: ResolutionAction::ReplaceMember(replacement.into()), ..resolution };
        bank.assert_rejected(&Operation::Resolution(add_approvals(altered)), rejection);
    }
    assert_eq!(bank.store.get_state().parameters, state.parameters);
    assert_eq!(bank.get_committee(), state.get_committee(&bank.genesis));

    let mut bank = TestBank::at_genesis();
    bank.assert_rejected(&bank.create_replacement(BANK_7, successor), Rejection::KeyNotReady);
    let genesis = GenesisContent { format_version: RuleVersion::V1, ..create_genesis_content() }.try_into().unwrap();
    let mut bank = TestBank::open(MemoryDisk::default(), &genesis).unwrap();
    bank.assert_rejected(&bank.create_replacement(BANK_7, successor), Rejection::InactiveRule);
}

/// Returns a resolution whose deadline is the latest that a bank approves at the time of the last block.
fn approve_now(bank: &TestBank, create_action: impl FnOnce(u64) -> ResolutionAction) -> Operation {
    let approval_deadline_ms = bank.store.get_checkpoint().time_ms + Resolution::APPROVAL_PERIOD_MS;
    let (ledger_id, action) = (bank.genesis.get_ledger_id(), create_action(approval_deadline_ms));
    Operation::Resolution(add_approvals(Resolution { ledger_id, approval_deadline_ms, action }))
}

#[test]
fn lets_no_withheld_or_later_resolution_undo_a_replacement() {
    let mut bank = TestBank::with_escrow_key();
    let replace_approval_key = |bank: &TestBank, owner, purpose| {
        let approval_key = derive_signing_key(purpose, owner).get_public_key();
        approve_now(bank, |_| ResolutionAction::ReplaceApprovalKey { bank: owner, approval_key })
    };
    let encryption_key = derive_new_decryption_key("withheld", BANK_7).get_encryption_key();
    let withheld = [
        replace_approval_key(&bank, BANK_7, "successor withheld"),
        approve_now(&bank, |deadline_ms| {
            let digest =
                Resolution::compute_owner_digest(&bank.genesis.get_ledger_id(), deadline_ms, BANK_7, &encryption_key);
            let owner_signature = derive_signing_key("custodian", BANK_7).sign(&digest);
            ResolutionAction::ReplaceEncryptionKey { bank: BANK_7, encryption_key, owner_signature }
        }),
    ];
    let keys = NewKeys { custodian_key: None, ..list_successor_keys(BANK_7) };
    bank.assert_accepted(&bank.create_replacement(BANK_7, keys));
    withheld.iter().for_each(|resolution| bank.assert_rejected(resolution, Rejection::InvalidResolution));

    bank.assert_rejected(&replace_approval_key(&bank, BANK_7, "approval"), Rejection::KeyInUse);
    for purpose in ["successor second", "successor third"] {
        bank.assert_accepted(&replace_approval_key(&bank, BANK_6, purpose));
    }
    bank.assert_rejected(&replace_approval_key(&bank, BANK_6, "successor second"), Rejection::KeyInUse);
    // The fixture's deadline precedes those of the two accepted resolutions.
    bank.assert_rejected(&bank.create_replacement(BANK_6, list_successor_keys(BANK_6)), Rejection::StaleMember);
}

#[test]
fn refuses_evidence_by_a_replaced_key_without_suspending_the_accuser() {
    check_evidence_by_a_replaced_key(RuleVersion::V2, Rejection::InvalidEvidence);
    check_evidence_by_a_replaced_key(RuleVersion::V3, Rejection::InadmissibleEvidence);
}

fn check_evidence_by_a_replaced_key(rule_version: RuleVersion, expected: Rejection) {
    let mut bank = create_bank(rule_version);
    let share = recover_share(&bank, BANK_7, &derive_decryption_key(BANK_7));
    let points = vec![share.get_key_set().public_key, bank.encrypt_identity(0).ephemeral_key];
    let targets = ChunkTargets::new(Digest::default(), points).unwrap();
    let recipients = Recipients { banks: BankId::ALL.into(), court_key: None };
    let disclosure = Disclosure { target_count: 2, chunk_digests: vec![targets.compute_digest()], recipients };
    let order = bank.create_order(0, OrderAction::Reveal(disclosure));
    let [by_old_key, by_new_key] = ["custodian", "successor custodian"].map(|purpose| {
        let mut chunk = share.compute_chunk(order.ledger_id, order.compute_id(), 0, &targets);
        chunk.shares.swap(0, 1);
        let signed_chunk = chunk.sign(&derive_signing_key(purpose, BANK_7));
        bank.sign_action(BankAction::Blame(BadShareEvidence { targets: targets.clone(), signed_chunk }.into()))
    });
    bank.assert_accepted(&Operation::Order(add_approvals(order)));
    bank.assert_accepted(&bank.create_replacement(BANK_7, list_successor_keys(BANK_7)));

    bank.assert_rejected(&by_old_key, expected);
    bank.assert_accepted(&by_new_key);
}

#[test]
fn verifies_each_checkpoint_under_the_committee_of_its_epoch() {
    let mut bank = TestBank::with_escrow_key();
    let early = bank.store.get_checkpoint();
    let address = || "bank.example:1".to_owned();
    let endpoints = Endpoints {
        validator: address(),
        workers: vec![address()],
        custodian: address(),
        console: address(),
        wallet_urls: vec!["https://bank.example".into()],
        tls_certificate: None,
    };
    let moved = MemberReplacement::new(BANK_7, CommitteeEpoch(0), NewKeys::default());
    let moved = MemberReplacement { endpoints: Some(endpoints.clone()), ..moved };
    // The entries around the replacement give its path siblings on both sides.
    let moved = vec![bank.create_resolution(ResolutionAction::ReplaceMember(moved.into()))];
    let last =
        bank.commit_block(1, [bank.create_payments(0..6), moved, bank.create_payments(6..30)].concat()).checkpoint;
    let later = bank.commit_block(1, bank.create_payments(30..31)).checkpoint;
    let sequences = vec![Sequence(11)];
    let later_path = bank.run_query(GetEntries { sequences, certified_checkpoint: None }).entries.remove(0).path;
    bank.assert_accepted(&bank.create_replacement(BANK_7, list_successor_keys(BANK_7)));
    let newest = bank.commit_block(1, Vec::new()).checkpoint;

    let changes = bank.run_query(GetCommitteeChanges { first_epoch: CommitteeEpoch(0) });
    let founding = CommitteeChain::new(bank.genesis.clone());
    let chain = founding.to_extended(&changes).unwrap();
    assert_eq!(chain.get_newest(), bank.get_committee());
    assert_eq!(chain.get_newest().get_bank(BANK_7).endpoints, Some(endpoints));
    assert_eq!(CommitteeChain::from_bytes(bank.genesis.clone(), &chain.to_bytes()).unwrap(), chain);
    assert_eq!(chain.to_extended(&changes[..1]).unwrap(), chain);

    let [epoch_0, epoch_1, epoch_2] = [0, 1, 2].map(CommitteeEpoch);
    let unknown = |epoch| CertificateError::UnknownEpoch { epoch, known_epoch: epoch_0 };
    assert_eq!(certify_checkpoint(newest).verify(&founding), Err(unknown(epoch_2)));
    assert_eq!(founding.to_extended(&changes[1..]), Err(unknown(epoch_1)));
    for checkpoint in [early, last, later] {
        certify_with_bank_7(checkpoint, "validator").verify(&chain).unwrap();
    }
    certify_with_bank_7(newest, "successor validator").verify(&chain).unwrap();
    let invalid = Err(QuorumError::InvalidSignature(BANK_7).into());
    assert_eq!(certify_with_bank_7(newest, "validator").verify(&chain), invalid);
    for forged in [
        Checkpoint { committee_epoch: epoch_0, ..newest },
        Checkpoint { entry_count: last.entry_count + 1, ..early },
        Checkpoint { note_count: 0, ..last },
    ] {
        let ended = CertificateError::EndedEpoch { epoch: epoch_0, height: forged.height, last_height: last.height };
        assert_eq!(certify_checkpoint(forged).verify(&chain), Err(ended));
    }
    let current = CurrentCommittee(chain.clone());
    for (checkpoint, epoch) in [(early, epoch_0), (last, epoch_0), (later, epoch_1)] {
        assert_eq!(certify_checkpoint(checkpoint).verify(&current), Err(CertificateError::FormerEpoch(epoch)));
    }
    for checkpoint in [*chain.get_changes()[1].get_checkpoint(), newest] {
        certify_checkpoint(checkpoint).verify(&current).unwrap();
    }
    let mut postponed = chain.get_changes()[0].clone();
    postponed.certificate.path = later_path;
    postponed.certificate.certified_checkpoint = certify_checkpoint(Checkpoint { committee_epoch: epoch_0, ..later });
    assert_eq!(founding.to_extended(&[postponed.into()]), Err(CertificateError::NotEndOfEpoch(epoch_0)));

    let mut follower = TestBank::at_genesis();
    let chunk = bank.run_query(follower.store.get_transfer_query());
    let result = follower.store.import_chunk(chunk.clone());
    assert!(
        matches!(result, Err(ImportError::InvalidChunk(AnswerError::Certificate(error))) if error == unknown(epoch_2))
    );
    assert!(follower.store.get_reader().add_committee_changes(changes).unwrap());
    follower = TestBank::open(follower.disk.copy_after_power_loss(), &bank.genesis).unwrap();
    assert!(follower.store.import_chunk(chunk).unwrap().is_complete);
    assert_eq!(follower.store.get_reader().get_committees(), chain);
}

#[test]
fn refuses_a_certificate_that_replaced_keys_backdate_for_a_later_payment() {
    let mut bank = TestBank::with_escrow_key();
    let early = bank.store.get_checkpoint();
    bank.assert_accepted(&bank.create_replacement(BANK_7, list_successor_keys(BANK_7)));
    bank.commit_block(1_000, Vec::new());
    let Operation::Payment(body) = bank.create_payment(0) else { unreachable!() };
    let entry = LedgerEntry { sequence: Sequence(0), time_ms: early.time_ms, operation_hash: body.compute_hash() };
    let checkpoint = Checkpoint { entry_count: 1, ledger_root: entry.compute_hash(), ..early };
    let certified_checkpoint = certify_with_bank_7(checkpoint, "validator");
    let forged = CommitCertificate { entry, path: Vec::new(), certified_checkpoint };

    let chain = bank.store.get_reader().get_committees();
    forged.verify(&chain, &entry.operation_hash).unwrap();
    let expected = CertificateError::Backdated { time_ms: early.time_ms, anchor_time_ms: body.anchor_time_ms };
    assert_eq!(forged.verify_payment(&chain, &body), Err(expected));
}

#[test]
fn imports_no_abandoned_block_of_an_ended_epoch() {
    let mut bank = TestBank::with_escrow_key();
    let (mut fork, mut follower) = (bank.restart_copy(), bank.restart_copy());
    fork.commit_block(1, fork.create_payments(0..1));
    bank.commit_block(1, bank.create_payments(1..4));
    bank.assert_accepted(&bank.create_replacement(BANK_7, list_successor_keys(BANK_7)));
    let chain = bank.get_committees();
    follower.store.get_reader().add_committee_changes(chain.get_links().to_vec()).unwrap();

    let abandoned = fork.run_query(follower.store.get_transfer_query());
    abandoned.certified_checkpoint.verify(&chain).unwrap();
    let result = follower.store.import_chunk(abandoned);
    assert!(matches!(
        result,
        Err(ImportError::InvalidChunk(AnswerError::Certificate(CertificateError::FormerEpoch(CommitteeEpoch(0)))))
    ));
    assert!(follower.store.import_chunk(bank.run_query(follower.store.get_transfer_query())).unwrap().is_complete);
    assert_eq!(follower.store.get_checkpoint(), bank.store.get_checkpoint());
}
