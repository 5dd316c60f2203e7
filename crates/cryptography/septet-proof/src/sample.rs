//! Valid random operations, for tests, benchmarks and checks of new parameters.

use crate::{
    AccountAction, AccountInputs, AccountWitness, LedgerContext, ProvenState, PublicInputs, SpentNote, StateSource,
    SweepInputs, SweepWitness, Transfer, TransitionWitness, Witness,
};
use ff::Field;
use rand_core::CryptoRng;
use septet_crypto::{
    AccountId, AccountState, Amount, BankId, Digest, EscrowRandomness, FreezeTree, FreezeWitness, Month, MonthKey,
    Note, NoteCommitment, NoteFrontier, NotePath, NoteRoot, PartialNoteTree, PaymentId, Scalar, SpendingKey,
    Subaccount, TileId, TracingSecret,
};

/// Returns the root of the tree that has at most 255 `leaves`, and their paths.
pub(crate) fn build_note_tree(leaves: &[NoteCommitment]) -> (NoteRoot, Vec<NotePath>) {
    let mut frontier = NoteFrontier::default();
    let nodes = frontier.append(leaves).remove(0).nodes;
    let mut note_tree = PartialNoteTree::default();
    let width = leaves.len().try_into().expect("the leaves fit one tile");
    note_tree.insert_tile(TileId { level: 0, index: 0, width }, nodes);
    let leaf_count = leaves.len() as u64;
    let paths = note_tree.compute_paths(&Vec::from_iter(0..leaf_count), leaf_count).expect("the only tile is present");
    (frontier.compute_root(), paths)
}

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
    let (anchor, paths) = build_note_tree(&notes.map(|note| note.commit()));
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
        anchor,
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

/// Returns a transition of subaccount 0 from a balance of 100, in which every input is a note of 50.
fn generate_sample_transition<const NOTE_COUNT: usize>(
    rng: &mut impl CryptoRng,
) -> (LedgerContext, TransitionWitness<NOTE_COUNT>) {
    let (spending_key, home_bank) = (SpendingKey::generate(rng), BankId::ALL[0]);
    let account = AccountId::derive(&spending_key.derive_account_key(), home_bank);
    let (tracing_secret, month) = (TracingSecret::generate(rng), Month(684));
    let blinding = Scalar::random(rng).into();
    let state = AccountState {
        account,
        subaccount: Subaccount::MAIN,
        balance: Amount(100),
        counter: 9,
        month,
        index: 4,
        blinding,
    };
    let notes: [_; NOTE_COUNT] = std::array::from_fn(|_| Note {
        blinding: Scalar::random(rng).into(),
        ..Note::for_deposit(account, Amount(50))
    });
    let leaves: Vec<_> = notes.iter().map(Note::commit).chain([state.commit(&tracing_secret)]).collect();
    let (anchor, paths) = build_note_tree(&leaves);
    let [escrow_key, month_key] = [(); 2].map(|()| EscrowRandomness::generate(rng).derive_ephemeral_key());
    let witness = TransitionWitness {
        spending_key,
        home_bank,
        tracing_secret,
        source: StateSource::Latest(ProvenState { state, path: paths[NOTE_COUNT].clone() }),
        notes: std::array::from_fn(|index| Some(SpentNote { note: notes[index], path: paths[index].clone() })),
        state_blinding: Scalar::random(rng).into(),
        escrow_randomness: EscrowRandomness::generate(rng),
    };
    (LedgerContext { anchor, escrow_key, month, month_key: MonthKey::new(month_key) }, witness)
}

/// Returns a payment of 120 from a balance of 100 and a note of 50, with a withdrawal of 5.
pub fn generate_sample_account_operation(rng: &mut impl CryptoRng) -> (AccountInputs, AccountWitness) {
    let (context, transition) = generate_sample_transition(rng);
    let gap = FreezeTree::default().find_gap(&transition.derive_account()).expect("no account is frozen");
    let transfer = Transfer {
        id: Some(PaymentId([7; 16])),
        recipient: Scalar::random(rng).into(),
        amount: Amount(120),
        withdrawal_amount: Amount(5),
        freeze_witness: FreezeWitness::Gap(gap),
    };
    let witness = AccountWitness { transition, action: AccountAction::Transfer(Box::new(transfer)) };
    let effects = witness.compute_effects(&context).expect("the balance covers the payment");
    (AccountInputs { binding: Digest(Scalar::random(rng).to_bytes_be()), ..effects.inputs }, witness)
}

/// Returns a sweep of notes of 50 into a balance of 100.
pub fn generate_sample_sweep(rng: &mut impl CryptoRng) -> (SweepInputs, SweepWitness) {
    let (context, witness): (_, SweepWitness) = generate_sample_transition(rng);
    let (inputs, _) = witness.compute_effects(&context).expect("the balance does not overflow");
    (SweepInputs { binding: Digest(Scalar::random(rng).to_bytes_be()), ..inputs }, witness)
}
