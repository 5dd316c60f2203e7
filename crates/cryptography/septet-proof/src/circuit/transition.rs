//! What the account circuit and the sweep circuit share: one state and some notes become the next state, with a
//! tracing tag. `docs/protocol/accounts.md` gives the reason for each statement.

use super::Statement;
use super::builder::{Builder, pack_bits, pack_fields};
use super::curve::Point;
use super::gadgets::Owner;
use super::values::{NoteValues, StateValues, TransitionValues};
use super::wire::{Terms, Wire};
use crate::SWEEP_NOTE_COUNT;
use septet_crypto::poseidon::Domain;
use septet_crypto::{AccountState, DUMMY_POSITION, Month, POSITION_BITS, POSITIONS_PER_ELEMENT, Scalar, Subaccount};

/// The variables of [`crate::TransitionInputs`].
pub(super) struct TransitionWires<T> {
    anchor: Wire<T>,
    pub escrow_key_u: Wire<T>,
    month: Wire<T>,
    month_key: [Point<T>; 4],
    state_nullifier: Wire<T>,
    state_commitment: Wire<T>,
    tracing_tag: Wire<T>,
    ephemeral_key: Point<T>,
    balance_ciphertext: Wire<T>,
    note_nullifiers: Vec<Wire<T>>,
    position_ciphertext: Vec<Wire<T>>,
}

impl<T: Terms> TransitionWires<T> {
    pub fn new(next: &mut impl FnMut() -> Wire<T>, note_count: usize) -> Self {
        Self {
            anchor: next(),
            escrow_key_u: next(),
            month: next(),
            month_key: [(); 4].map(|()| [next(), next()]),
            state_nullifier: next(),
            state_commitment: next(),
            tracing_tag: next(),
            ephemeral_key: [next(), next()],
            balance_ciphertext: next(),
            note_nullifiers: (0..note_count).map(|_| next()).collect(),
            position_ciphertext: (0..note_count.div_ceil(POSITIONS_PER_ELEMENT)).map(|_| next()).collect(),
        }
    }
}

/// The fields of a state, without those that all states of an account share.
pub(super) struct State<T> {
    pub subaccount: Wire<T>,
    pub balance: Wire<T>,
    counter: Wire<T>,
    month: Wire<T>,
    index: Wire<T>,
    blinding: Wire<T>,
}

/// The wires of a transition that each circuit constrains further.
pub(super) struct Transition<T> {
    pub owner: Owner<T>,
    pub tracing_secret_bits: Vec<Wire<T>>,
    /// 1 if this is the subaccount's first operation.
    pub is_first: Wire<T>,
    pub new_state: State<T>,
    pub randomness_bits: Vec<Wire<T>>,
    notes: Vec<AbsorbedNote<T>>,
}

struct AbsorbedNote<T> {
    amount: Wire<T>,
    position: Wire<T>,
    is_dummy: Wire<T>,
}

/// The sweep relation: a transition that takes no money out, and cannot open an account.
pub(super) fn synthesize_sweep<T: Terms>(inputs: &[Scalar], values: &TransitionValues) -> Builder<T> {
    Builder::synthesize(inputs, 1 << 17, |builder, mut next| {
        let public = TransitionWires::new(&mut next, SWEEP_NOTE_COUNT);
        let transition = builder.enforce_transition(&public, values, &Wire::zero(), &Wire::zero());
        // No reveal names the sender of a sweep and no freeze stops it, so the number of notes must bound their number.
        builder.begin_statement(Statement::FirstNote);
        builder.enforce_equal(&transition.notes[0].is_dummy, &Wire::zero());
    })
}

impl<T: Terms> Builder<T> {
    /// `outflow` leaves the balance, and the caller bounds it by 2^65. If `is_opening` is 1, the source state need not
    /// exist, so the caller must then enforce [`Transition::is_first`].
    pub fn enforce_transition(
        &mut self,
        public: &TransitionWires<T>,
        values: &TransitionValues,
        outflow: &Wire<T>,
        is_opening: &Wire<T>,
    ) -> Transition<T> {
        self.begin_statement(Statement::StateExists);
        let owner = self.allocate_owner(values.spending_key, values.home_bank);
        let tracing_secret_bits = values.tracing_secret_bits.0.map(|bit| self.allocate_bit(bit)).to_vec();
        // The 252 bits cannot wrap, so the committed secret has one decomposition, and one sequence of tags.
        let tracing_secret = pack_bits(&tracing_secret_bits);
        let source = self.allocate_state(&values.source);
        let source_commitment = self.commit_state(&owner, &tracing_secret, &source, Statement::SourceRange);
        self.begin_statement(Statement::StateExists);
        let (root, _) = self.compute_root(Domain::NoteNode, &source_commitment, &values.source_path);
        self.enforce_either_zero(&(&root - &public.anchor), &is_opening.negate_bit());

        // A subaccount's first operation takes only the account and the tracing secret from its source.
        self.begin_statement(Statement::SameSubaccount);
        let is_first = self.allocate_bit(values.is_first);
        let subaccount = self.allocate_variable(values.subaccount);
        self.enforce_either_zero(&(&subaccount - &source.subaccount), &is_first.negate_bit());
        let [old_balance, old_counter, old_index] =
            [&source.balance, &source.counter, &source.index].map(|field| self.multiply(field, &is_first.negate_bit()));

        self.begin_statement(Statement::StateNullifier);
        let chain_position = subaccount.add_scaled(&old_counter, &u64::from(Subaccount::COUNT).into());
        let inputs = [&owner.spending_key, &owner.account, &chain_position, &public.escrow_key_u];
        self.enforce_hash(Domain::StateNullifier, inputs, &public.state_nullifier);

        self.begin_statement(Statement::MonthOrder);
        let elapsed_months = &public.month - &source.month;
        self.enforce_range::<{ Month::BITS }>(&elapsed_months);
        let is_same_month = self.compare_with_zero(&elapsed_months);
        let tag_index = self.multiply(&old_index, &is_same_month);

        let notes: Vec<_> = (values.notes.iter().zip(&public.note_nullifiers))
            .map(|(note, nullifier)| self.absorb_note(&owner, &public.anchor, note, nullifier))
            .collect();
        self.enforce_distinct_nullifiers(&public.note_nullifiers);

        // The terms total less than 2^69, so the range check of the new state rejects a negative balance.
        let new_state = State {
            subaccount,
            balance: notes.iter().fold(&old_balance - outflow, |sum, note| &sum + &note.amount),
            counter: &old_counter + &Wire::one(),
            month: public.month.clone(),
            index: &tag_index + &Wire::one(),
            blinding: self.allocate_variable(values.state_blinding),
        };
        let commitment = self.commit_state(&owner, &tracing_secret, &new_state, Statement::NewStateRange);
        self.begin_statement(Statement::StateCommitment);
        self.enforce_equal(&commitment, &public.state_commitment);

        let randomness_bits = self.enforce_ephemeral_key(&values.escrow_randomness_bits, &public.ephemeral_key);
        let transition = Transition { owner, tracing_secret_bits, is_first, new_state, randomness_bits, notes };
        self.enforce_tracing(public, &transition, &tag_index);
        transition
    }

    fn allocate_state(&mut self, values: &StateValues) -> State<T> {
        State {
            subaccount: self.allocate_variable(values.subaccount),
            balance: self.allocate_variable(values.balance),
            counter: self.allocate_variable(values.counter),
            month: self.allocate_variable(values.month),
            index: self.allocate_variable(values.index),
            blinding: self.allocate_variable(values.blinding),
        }
    }

    /// Checks the range of every packed field under `statement`, so that one commitment has one set of fields.
    fn commit_state(
        &mut self,
        owner: &Owner<T>,
        tracing_secret: &Wire<T>,
        state: &State<T>,
        statement: Statement,
    ) -> Wire<T> {
        self.begin_statement(statement);
        let packed = pack_fields(&[
            self.bound_field::<64>(&state.balance),
            self.bound_field::<{ AccountState::COUNTER_BITS }>(&state.counter),
            self.bound_field::<{ AccountState::COUNTER_BITS }>(&state.index),
            self.bound_field::<{ Month::BITS }>(&state.month),
            self.bound_field::<{ Subaccount::BITS }>(&state.subaccount),
        ]);
        self.hash_four(Domain::StateCommitment, [&owner.account, tracing_secret, &packed, &state.blinding])
    }

    /// Enforces `field < 2^BIT_COUNT`, and returns an item for [`pack_fields`].
    fn bound_field<'a, const BIT_COUNT: usize>(&mut self, field: &'a Wire<T>) -> (&'a Wire<T>, usize) {
        self.enforce_range::<BIT_COUNT>(field);
        (field, BIT_COUNT)
    }

    fn absorb_note(
        &mut self,
        owner: &Owner<T>,
        anchor: &Wire<T>,
        NoteValues { input, is_dummy }: &NoteValues,
        nullifier: &Wire<T>,
    ) -> AbsorbedNote<T> {
        self.begin_statement(Statement::AmountRange);
        let amount = self.allocate_variable(input.amount);
        self.enforce_range::<64>(&amount);

        self.begin_statement(Statement::InputExists);
        let [is_dummy, is_registered] = [*is_dummy, input.is_registered].map(|bit| self.allocate_bit(bit));
        let leaf = self.compute_note_leaf(owner, &amount, &is_registered, input);
        self.enforce_either_zero(&(&leaf.root - anchor), &is_dummy.negate_bit());

        self.begin_statement(Statement::DummyNote);
        self.enforce_either_zero(&amount, &is_dummy);
        self.enforce_either_zero(&(&leaf.position - &Wire::from_constant(DUMMY_POSITION.into())), &is_dummy);

        self.enforce_note_nullifier(owner, &leaf, nullifier);
        AbsorbedNote { amount, position: leaf.position, is_dummy }
    }

    /// The verifier computes the multiples of the monthly key, so they are on the curve.
    fn enforce_tracing(
        &mut self,
        public: &TransitionWires<T>,
        Transition { owner, tracing_secret_bits, new_state, randomness_bits, notes, .. }: &Transition<T>,
        tag_index: &Wire<T>,
    ) {
        self.begin_statement(Statement::TracingTag);
        let [month_u, month_v] = self.multiply_expanded_base(&public.month_key, tracing_secret_bits);
        let key = self.hash_four(Domain::TracingKey, [&month_u, &month_v, &owner.account, &public.month]);
        let zero = Wire::zero();
        self.enforce_hash(Domain::TracingTag, [&key, &new_state.subaccount, tag_index, &zero], &public.tracing_tag);

        self.begin_statement(Statement::PositionCiphertext);
        let [ephemeral_u, ephemeral_v] = &public.ephemeral_key;
        let pads = self.squeeze_four(Domain::PositionPads, [&key, ephemeral_u, ephemeral_v, &zero]);
        for (index, group) in notes.chunks(POSITIONS_PER_ELEMENT).enumerate() {
            let packed = pack_fields(&group.iter().map(|note| (&note.position, POSITION_BITS)).collect::<Vec<_>>());
            self.enforce_equal(&(&packed + &pads[index]), &public.position_ciphertext[index]);
        }

        self.begin_statement(Statement::BalanceCiphertext);
        let [balance_u, balance_v] = self.multiply_expanded_base(&public.month_key, randomness_bits);
        let pad = self.hash_four(Domain::BalancePad, [&key, &balance_u, &balance_v, &zero]);
        self.enforce_equal(&(&new_state.balance + &pad), &public.balance_ciphertext);
    }
}
