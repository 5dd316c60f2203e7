//! A valid random payment, for tests, benchmarks and checks of new parameters.

use crate::{PublicInputs, SpentNote, Witness};
use ff::Field;
use rand_core::CryptoRng;
use septet_crypto::{
    AccountId, Amount, BankId, Digest, EscrowRandomness, FreezeTree, Note, NoteFrontier, PartialNoteTree, Scalar,
    SpendingKey, TileId,
};

/// Returns a payment of 120 from notes of 100 and 50, with a withdrawal of 5.
pub fn generate_sample_payment(rng: &mut impl CryptoRng) -> (PublicInputs, Witness) {
    let (spending_key, home_bank) = (SpendingKey::generate(rng), BankId::ALL[0]);
    let owner = AccountId::derive(&spending_key.derive_account_key(), home_bank);
    let notes = [(100, true), (50, false)].map(|(amount, is_registered)| Note {
        owner,
        amount: Amount(amount),
        is_registered,
        blinding: Scalar::random(rng).into(),
    });
    let mut frontier = NoteFrontier::default();
    let leaves = frontier.append(&notes.map(|note| note.commit())).remove(0).nodes;
    let mut note_tree = PartialNoteTree::default();
    note_tree.insert_tile(TileId { level: 0, index: 0, width: 2 }, leaves);
    let paths = note_tree.compute_paths(&[0, 1], 2).expect("the only tile is present");
    let freeze_tree = FreezeTree::default();

    let witness = Witness {
        spending_key,
        home_bank,
        inputs: [0, 1].map(|index| SpentNote { note: notes[index], path: paths[index].clone() }),
        change_amount: Amount(25),
        change_blinding: Scalar::random(rng).into(),
        recipient: Scalar::random(rng).into(),
        amount: Amount(120),
        is_output_registered: false,
        gap: freeze_tree.find_gap(&owner).expect("no account is frozen"),
        escrow_randomness: EscrowRandomness::generate(rng),
    };
    let escrow_key = EscrowRandomness::generate(rng).derive_ephemeral_key();
    let effects = witness.compute_effects(&escrow_key);
    let inputs = PublicInputs {
        anchor: frontier.compute_root(),
        freeze_root: freeze_tree.root(),
        nullifiers: effects.nullifiers,
        commitments: effects.outputs.map(|note| note.commit()),
        withdrawal_amount: Amount(5),
        escrow_key,
        escrow: effects.escrow,
        binding: Digest(Scalar::random(rng).to_bytes_be()),
    };
    (inputs, witness)
}
