//! The rules for resharings, key replacements, issuance limits and blame.

use crate::memory_bank::MemoryBank;
use septet_crypto::{Amount, BankId, Digest, KeyEpoch};
use septet_escrow::{BadShareEvidence, ChunkTargets, DecryptionKey};
use septet_fixtures::*;
use septet_ledger::{
    BankAction, Disclosure, Operation, OrderAction, Recipients, Rejection, Resolution, ResolutionAction, RuleVersion,
    execution::{Blame, Outcome},
};

/// Returns a resolution that replaces the key of bank 1, with an owner's signature by the custodian of `signer`.
fn create_key_replacement(bank: &MemoryBank, key: &DecryptionKey, signer: BankId) -> Resolution {
    let (ledger_id, encryption_key) = (bank.genesis.get_ledger_id(), key.get_encryption_key());
    // After a halt, block time is behind the clock from which the proposer derives the deadline.
    let approval_deadline_ms = bank.get_state().checkpoint.time_ms + 60_000 + Resolution::APPROVAL_PERIOD_MS;
    let digest = Resolution::compute_owner_digest(&ledger_id, approval_deadline_ms, BANK_1, &encryption_key);
    let owner_signature = derive_signing_key("custodian", signer).sign(&digest);
    let action = ResolutionAction::ReplaceEncryptionKey { bank: BANK_1, encryption_key, owner_signature };
    Resolution { ledger_id, approval_deadline_ms, action }
}

fn approve_resolution(resolution: Resolution) -> Operation {
    Operation::Resolution(add_approvals(resolution))
}

#[test]
fn reshares_to_replaced_encryption_key_and_keeps_escrow_key() {
    let mut bank = MemoryBank::with_escrow_key(RuleVersion::LATEST);
    let escrow_key = bank.get_state().parameters.escrow_key;
    let new_key = derive_successor_decryption_key(BANK_1);
    let forged = create_key_replacement(&bank, &new_key, BANK_2);
    bank.assert_rejected(&approve_resolution(forged), Rejection::InvalidSignature);
    let repeated = create_key_replacement(&bank, &derive_decryption_key(BANK_2), BANK_1);
    bank.assert_rejected(&approve_resolution(repeated), Rejection::KeyInUse);
    bank.assert_accepted(&bank.create_resolution(ResolutionAction::Reshare));
    let superseded_context = get_open_context(bank.get_state());
    bank.assert_accepted(&approve_resolution(create_key_replacement(&bank, &new_key, BANK_1)));
    bank.assert_accepted(&bank.create_resolution(ResolutionAction::Reshare));

    bank.assert_rejected(&sign_dealing(&superseded_context, BANK_1, Vec::new()), Rejection::UnexpectedDealing);
    for &dealer in &BankId::ALL[2..] {
        let share = recover_share(&bank, dealer, &derive_decryption_key(dealer));
        bank.assert_accepted(&create_dealing(&get_open_context(bank.get_state()), dealer, Some(&share)));
    }
    assert_eq!(recover_share(&bank, BANK_1, &new_key).get_key_set().epoch, KeyEpoch(2));
    assert_eq!(bank.get_state().parameters.escrow_key, escrow_key);
    MemoryBank::at_genesis(RuleVersion::LATEST)
        .assert_rejected(&bank.create_resolution(ResolutionAction::Reshare), Rejection::KeyNotReady);
}

#[test]
fn rejects_replayed_request_for_a_replaced_encryption_key() {
    let mut bank = MemoryBank::with_escrow_key(RuleVersion::LATEST);
    let keys = ["first", "second"].map(|purpose| derive_new_decryption_key(purpose, BANK_1));
    let [first, second] = keys.each_ref().map(|key| create_key_replacement(&bank, key, BANK_1));
    let sequence = bank.assert_accepted(&approve_resolution(first.clone()));
    bank.assert_accepted(&approve_resolution(second));

    assert_eq!(bank.submit_operation(&approve_resolution(first.clone())), Outcome::Duplicate { sequence });
    let replay = Resolution { approval_deadline_ms: first.approval_deadline_ms - 1, ..first };
    bank.assert_rejected(&approve_resolution(replay), Rejection::InvalidSignature);
    assert_eq!(bank.get_state().keys.encryption_keys[0], keys[1].get_encryption_key());
}

#[test]
fn rejects_withheld_replacement_after_a_later_one() {
    let mut bank = MemoryBank::with_escrow_key(RuleVersion::LATEST);
    let [withheld, later] = ["withheld", "later"].map(|purpose| {
        bank.commit_block(1, Vec::new());
        let resolution = create_key_replacement(&bank, &derive_new_decryption_key(purpose, BANK_1), BANK_1);
        let approval_key = derive_successor_key(purpose, BankId::ALL[6]).get_public_key();
        let action = ResolutionAction::ReplaceApprovalKey { bank: BankId::ALL[6], approval_key };
        [Resolution { action, ..resolution }, resolution].map(approve_resolution)
    });
    for (withheld, later) in withheld.iter().zip(&later) {
        bank.assert_accepted(later);
        bank.assert_rejected(withheld, Rejection::InvalidResolution);
    }
}

#[test]
fn rejects_withheld_issuance_limit_after_a_later_one_of_the_same_bank() {
    let mut bank = MemoryBank::at_genesis(RuleVersion::LATEST);
    let ledger_id = bank.genesis.get_ledger_id();
    let create_limit = |bank, limit, approval_deadline_ms| {
        let action = ResolutionAction::SetIssuanceLimit { bank, limit };
        approve_resolution(Resolution { ledger_id, approval_deadline_ms, action })
    };
    let deadline_ms = bank.get_state().checkpoint.time_ms + Resolution::APPROVAL_PERIOD_MS;
    bank.assert_accepted(&create_limit(BANK_1, Amount::ZERO, deadline_ms - 1));
    bank = bank.restart_copy();
    bank.assert_rejected(&create_limit(BANK_1, Amount(500), deadline_ms), Rejection::InvalidResolution);
    bank.assert_accepted(&create_limit(BANK_2, Amount(500), deadline_ms));
    assert_eq!([0, 1].map(|index| bank.get_state().issuance[index].limit.0), [0, 500]);
    bank.assert_accepted(&create_limit(BANK_1, Amount(500), deadline_ms + 60_000));
    bank = bank.restart_copy();
    bank.assert_rejected(&create_limit(BANK_1, Amount(499), deadline_ms), Rejection::InvalidResolution);

    // A withheld increase that commits just before a later reduction does not void it.
    bank.commit_block(100_000, Vec::new());
    bank.assert_accepted(&create_limit(BANK_1, Amount(600), deadline_ms + 70_000));
    bank.assert_accepted(&create_limit(BANK_1, Amount(499), deadline_ms + 70_001));
}

#[test]
fn blames_bank_once_per_order_and_only_for_a_bad_share() {
    let mut bank = MemoryBank::with_escrow_key(RuleVersion::LATEST);
    let share = recover_share(&bank, BANK_2, &derive_decryption_key(BANK_2));
    let points = vec![share.get_key_set().public_key, bank.encrypt_identity(0).ephemeral_key];
    let targets = ChunkTargets::new(Digest::default(), points).unwrap();
    let recipients = Recipients { banks: BankId::ALL.into(), court_key: None };
    let disclosure = Disclosure { target_count: 2, chunk_digests: vec![targets.compute_digest()], recipients };
    let order = bank.create_order(0, OrderAction::Reveal(disclosure));
    let order_id = order.compute_id();
    let [honest, swapped, repeated] = [[0, 1], [1, 0], [0, 0]].map(|share_indexes| {
        let mut chunk = share.compute_chunk(order.ledger_id, order_id, 0, &targets);
        chunk.shares = share_indexes.map(|index| chunk.shares[index]).into();
        let signed_chunk = chunk.sign(&derive_signing_key("custodian", BANK_2));
        bank.sign_action(BankAction::Blame(BadShareEvidence { targets: targets.clone(), signed_chunk }.into()))
    });

    bank.assert_rejected(&swapped, Rejection::InvalidEvidence);
    bank.assert_accepted(&Operation::Order(add_approvals(order)));
    bank.commit_block(60_000, Vec::new());
    bank.assert_rejected(&honest, Rejection::InvalidEvidence);
    bank.restart_copy().assert_rejected(&swapped, Rejection::BlameSuspended);
    bank.commit_block(60_000, Vec::new());
    let sequence = bank.assert_accepted(&swapped);
    assert_eq!(bank.submit_operation(&repeated), Outcome::Duplicate { sequence });
    assert_eq!(*bank.get_state().blames, [Blame { bank: BANK_2, order_id, epoch: KeyEpoch(0), sequence }]);
}
