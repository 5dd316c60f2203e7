//! The certified key state, and the proofs of orders across key replacements.

use crate::{consortium::*, test_bank::*};
use septet_crypto::{BankId, Digest, KeyEpoch, SigningKey};
use septet_evidence::VerifiedOrder;
pub use septet_fixtures::recover_share;
use septet_ledger::{
    Approvable, BankAction, Disclosure, Height, Operation, OrderAction, Recipients, Rejection, ResolutionAction,
    SignedAction,
    execution::Outcome,
    view::{BadDealer, GetEntries, GetKeyState, ListResolutions},
};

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
