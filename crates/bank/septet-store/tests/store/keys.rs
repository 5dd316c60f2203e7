//! The rules for dealings, resolutions and blame.

use crate::{consortium::*, test_bank::*};
use septet_crypto::{Amount, BankId, Digest, KeyEpoch, SigningKey};
use septet_escrow::{BadShareEvidence, ChunkTargets, DecryptionKey, KeyShare};
use septet_evidence::VerifiedOrder;
use septet_ledger::{
    Approvable, BankAction, Disclosure, Height, Operation, OrderAction, Recipients, Rejection, Resolution,
    ResolutionAction, SignedAction,
    execution::Outcome,
    view::{BadDealer, Blame, GetEntries, GetKeyState, ListBlames, ListResolutions},
};

/// Recovers the share of `owner` in the current epoch from the ledger, as a custodian does.
pub fn recover_share(bank: &TestBank, owner: BankId, key: &DecryptionKey) -> KeyShare {
    let epoch = bank.run_query(GetKeyState).key_state.completed.pop().unwrap();
    let entries = bank.run_query(GetEntries { sequences: epoch.dealing_sequences, certified_checkpoint: None }).entries;
    let dealings = entries.into_iter().map(|proven| match proven.operation {
        Operation::Bank(SignedAction { bank, action: BankAction::Deal { dealing, .. }, .. }) => (bank, dealing),
        _ => panic!("entry {} is not a dealing", proven.entry.sequence),
    });
    let share = KeyShare::recover(&epoch.context, &Vec::from_iter(dealings), owner, key).unwrap();
    assert_eq!(share.get_key_set(), &epoch.key_set);
    share
}

/// Returns a resolution that replaces the key of bank 1, with an owner's signature by the custodian of `signer`.
fn create_key_replacement(bank: &TestBank, key: &DecryptionKey, signer: BankId) -> Resolution {
    let (ledger_id, encryption_key) = (bank.genesis.get_ledger_id(), key.get_encryption_key());
    // After a halt, block time is behind the clock from which the proposer derives the deadline.
    let approval_deadline_ms = bank.store.get_checkpoint().time_ms + 60_000 + Resolution::APPROVAL_PERIOD_MS;
    let digest = Resolution::compute_owner_digest(&ledger_id, approval_deadline_ms, BANK_1, &encryption_key);
    let owner_signature = derive_signing_key("custodian", signer).sign(&digest);
    let action = ResolutionAction::ReplaceEncryptionKey { bank: BANK_1, encryption_key, owner_signature };
    Resolution { ledger_id, approval_deadline_ms, action }
}

fn approve_resolution(resolution: Resolution) -> Operation {
    Operation::Resolution(add_approvals(resolution))
}

#[test]
fn completes_key_generation_and_names_two_bad_dealers() {
    let mut bank = TestBank::at_genesis();
    let context = get_open_context(bank.store.get_state());
    let dealings = BankId::ALL.map(|dealer| create_dealing(&context, dealer, None));
    let Operation::Bank(third) = &dealings[2] else { unreachable!() };
    let BankAction::Deal { dealing: copied, .. } = &third.action else { unreachable!() };
    let forged = SignedAction { bank: BankId::ALL[3], ..third.clone() };

    bank.assert_rejected(&sign_dealing(&context, BANK_1, vec![1, 2, 3]), Rejection::InvalidDealing);
    bank.assert_rejected(&sign_dealing(&context, BANK_2, copied.clone()), Rejection::InvalidDealing);
    bank.assert_rejected(&Operation::Bank(forged), Rejection::InvalidSignature);
    bank.assert_rejected(&dealings[0], Rejection::UnexpectedDealing);
    for dealing in &dealings[2..] {
        assert_eq!(bank.store.get_state().parameters.escrow_key, None);
        bank = bank.restart_copy();
        bank.assert_accepted(dealing);
    }

    let mut certified = bank.run_query(GetKeyState);
    certified.verify(&bank.get_committees()).unwrap();
    assert!(certified.status.parameters.escrow_key.is_some());
    let expected =
        [(BANK_1, 1), (BANK_2, 2)].map(|(bank, height)| BadDealer { bank, epoch: KeyEpoch(0), height: Height(height) });
    assert_eq!(certified.key_state.bad_dealers, expected);
    certified.key_state.bad_dealers.pop();
    assert!(certified.verify(&bank.get_committees()).is_err());
}

#[test]
fn reshares_to_replaced_encryption_key_and_keeps_escrow_key() {
    let mut bank = TestBank::with_escrow_key();
    let escrow_key = bank.store.get_state().parameters.escrow_key;
    let new_key = derive_successor_decryption_key(BANK_1);
    let forged = create_key_replacement(&bank, &new_key, BANK_2);
    bank.assert_rejected(&approve_resolution(forged), Rejection::InvalidSignature);
    let repeated = create_key_replacement(&bank, &derive_decryption_key(BANK_2), BANK_1);
    bank.assert_rejected(&approve_resolution(repeated), Rejection::KeyInUse);
    bank.assert_accepted(&bank.create_resolution(ResolutionAction::Reshare));
    let superseded_context = get_open_context(bank.store.get_state());
    bank.assert_accepted(&approve_resolution(create_key_replacement(&bank, &new_key, BANK_1)));
    bank.assert_accepted(&bank.create_resolution(ResolutionAction::Reshare));

    bank.assert_rejected(&sign_dealing(&superseded_context, BANK_1, Vec::new()), Rejection::UnexpectedDealing);
    for &dealer in &BankId::ALL[2..] {
        let share = recover_share(&bank, dealer, &derive_decryption_key(dealer));
        bank.assert_accepted(&create_dealing(&get_open_context(bank.store.get_state()), dealer, Some(&share)));
    }
    assert_eq!(recover_share(&bank, BANK_1, &new_key).get_key_set().epoch, KeyEpoch(2));
    assert_eq!(bank.store.get_state().parameters.escrow_key, escrow_key);
    TestBank::at_genesis().assert_rejected(&bank.create_resolution(ResolutionAction::Reshare), Rejection::KeyNotReady);
}

#[test]
fn rejects_replayed_request_for_a_replaced_encryption_key() {
    let mut bank = TestBank::with_escrow_key();
    let keys = ["first", "second"].map(|purpose| derive_new_decryption_key(purpose, BANK_1));
    let [first, second] = keys.each_ref().map(|key| create_key_replacement(&bank, key, BANK_1));
    let sequence = bank.assert_accepted(&approve_resolution(first.clone()));
    bank.assert_accepted(&approve_resolution(second));

    assert_eq!(bank.submit_operation(&approve_resolution(first.clone())), Outcome::Duplicate { sequence });
    let replay = Resolution { approval_deadline_ms: first.approval_deadline_ms - 1, ..first };
    bank.assert_rejected(&approve_resolution(replay), Rejection::InvalidSignature);
    assert_eq!(bank.store.get_state().keys.encryption_keys[0], keys[1].get_encryption_key());
}

#[test]
fn rejects_withheld_replacement_after_a_later_one() {
    let mut bank = TestBank::with_escrow_key();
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
    let mut bank = TestBank::at_genesis();
    let ledger_id = bank.genesis.get_ledger_id();
    let create_limit = |bank, limit, approval_deadline_ms| {
        let action = ResolutionAction::SetIssuanceLimit { bank, limit };
        approve_resolution(Resolution { ledger_id, approval_deadline_ms, action })
    };
    let deadline_ms = bank.store.get_checkpoint().time_ms + Resolution::APPROVAL_PERIOD_MS;
    bank.assert_accepted(&create_limit(BANK_1, Amount::ZERO, deadline_ms - 1));
    bank = bank.restart_copy();
    bank.assert_rejected(&create_limit(BANK_1, Amount(500), deadline_ms), Rejection::InvalidResolution);
    bank.assert_accepted(&create_limit(BANK_2, Amount(500), deadline_ms));
    assert_eq!([0, 1].map(|index| bank.store.get_state().issuance[index].limit.0), [0, 500]);
    bank.assert_accepted(&create_limit(BANK_1, Amount(500), deadline_ms + 60_000));
    bank = bank.restart_copy();
    bank.assert_rejected(&create_limit(BANK_1, Amount(499), deadline_ms), Rejection::InvalidResolution);

    // A withheld increase that commits just before a later reduction does not void it.
    bank.commit_block(100_000, Vec::new());
    bank.assert_accepted(&create_limit(BANK_1, Amount(600), deadline_ms + 70_000));
    bank.assert_accepted(&create_limit(BANK_1, Amount(499), deadline_ms + 70_001));
}

#[test]
fn replaces_approval_key_from_the_next_block() {
    let mut bank = TestBank::with_escrow_key();
    let create_replacement =
        |key: SigningKey| ResolutionAction::ReplaceApprovalKey { bank: BANK_1, approval_key: key.get_public_key() };
    bank.assert_rejected(
        &bank.create_resolution(create_replacement(derive_signing_key("approval", BANK_2))),
        Rejection::KeyInUse,
    );
    let resolution = bank.create_resolution(create_replacement(derive_successor_key("replacement", BANK_1)));
    let executed = bank.commit_block(1, vec![resolution.clone(), bank.create_registration(0)]);
    assert_eq!(executed.outcomes, [to_accepted(5), to_accepted(6)]);

    assert_eq!(bank.run_query(ListResolutions), [executed.entries[0].sequence]);
    bank.assert_rejected(&bank.create_registration(1), Rejection::InvalidSignature);
    bank.assert_rejected(&bank.create_freeze(0, [0]), Rejection::InsufficientApprovals);
    assert_eq!(bank.submit_operation(&resolution), Outcome::Duplicate { sequence: executed.entries[0].sequence });
}

#[test]
fn verifies_orders_approved_in_the_block_of_a_key_replacement() {
    let mut bank = TestBank::with_escrow_key();
    let [first_replacement, second_replacement] = [BANK_1, BANK_2].map(|owner| {
        let approval_key = derive_successor_key("replacement", owner).get_public_key();
        bank.create_resolution(ResolutionAction::ReplaceApprovalKey { bank: owner, approval_key })
    });
    let recipients = Recipients { banks: BankId::ALL.into(), court_key: None };
    let reveal =
        OrderAction::Reveal(Disclosure { target_count: 1, chunk_digests: vec![Digest::default()], recipients });
    let [order, mut later_order] = [0, 1].map(|number| add_approvals(bank.create_order(number, reveal.clone())));
    for owner in [BANK_1, BANK_2] {
        let approval = later_order.content.sign_approval(&derive_successor_key("replacement", owner));
        later_order.approvals.0.insert(owner, approval);
    }
    let executed = bank.commit_block(1, vec![first_replacement, second_replacement, Operation::Order(order)]);
    assert_eq!(executed.outcomes, [5, 6, 7].map(to_accepted));
    let next_block = bank.commit_block(1, vec![Operation::Order(later_order)]);

    for order_entry in [executed.entries[2], next_block.entries[0]] {
        let sequences = [bank.run_query(ListResolutions), vec![order_entry.sequence]].concat();
        let proof = bank.run_query(GetEntries { sequences, certified_checkpoint: None });
        assert_eq!(VerifiedOrder::verify(&bank.get_committees(), &proof).unwrap().get_entry(), &order_entry);
    }
}

#[test]
fn blames_bank_once_per_order_and_only_for_a_bad_share() {
    let mut bank = TestBank::with_escrow_key();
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
    assert_eq!(bank.run_query(ListBlames), [Blame { bank: BANK_2, order_id, epoch: KeyEpoch(0), sequence }]);
}
