//! The account relation: a transition with an id, one output and a withdrawal, under the freeze tree's restrictions.
//! `docs/protocol/accounts.md` gives the reason for each statement.

use super::Statement;
use super::builder::Builder;
use super::curve::Point;
use super::transition::{Transition, TransitionWires};
use super::values::AccountValues;
use super::wire::{Terms, Wire};
use septet_crypto::poseidon::Domain;
use septet_crypto::{FREEZE_SHARD_BITS, Scalar};

/// The variables of [`crate::AccountInputs`], except for the binding, which only its input row constrains.
struct PublicWires<T> {
    transition: TransitionWires<T>,
    id_nullifier: Wire<T>,
    output_commitment: Wire<T>,
    escrow_ciphertext: [Wire<T>; 3],
    /// The withdrawal of a private operation, or the amount that a public one burns. The verifier encodes it from 64 bits.
    public_amount: Wire<T>,
    freeze_root: Wire<T>,
    is_public: Wire<T>,
    public_account: Wire<T>,
    is_opening: Wire<T>,
    tracing_point: Point<T>,
    escrow_key_v: Wire<T>,
}

/// The wires that several statements share.
struct AccountCircuit<'a, T> {
    builder: &'a mut Builder<T>,
    public: PublicWires<T>,
    transition: Transition<T>,
    recipient: Wire<T>,
    amount: Wire<T>,
}

pub(super) fn synthesize_account<T: Terms>(inputs: &[Scalar], values: &AccountValues) -> Builder<T> {
    Builder::synthesize(inputs, 1 << 15, |builder, mut next| {
        let public = PublicWires {
            transition: TransitionWires::new(&mut next, 1),
            id_nullifier: next(),
            output_commitment: next(),
            escrow_ciphertext: [next(), next(), next()],
            public_amount: next(),
            freeze_root: next(),
            is_public: next(),
            public_account: next(),
            is_opening: next(),
            tracing_point: [next(), next()],
            escrow_key_v: next(),
        };
        builder.begin_statement(Statement::AmountRange);
        let [recipient, amount] = [values.recipient, values.amount].map(|value| builder.allocate_variable(value));
        builder.enforce_range::<64>(&amount);
        let outflow = &amount + &public.public_amount;
        let transition =
            builder.enforce_transition(&public.transition, &values.transition, &outflow, &public.is_opening);

        let mut circuit = AccountCircuit { builder, public, transition, recipient, amount };
        circuit.enforce_id_nullifier(values.id);
        circuit.enforce_output();
        let (is_held, floor) = circuit.enforce_freeze_leaf(values);
        circuit.enforce_hold(&is_held, &floor, &outflow);
        circuit.enforce_public_account();
        circuit.enforce_opening();
    })
}

impl<T: Terms> AccountCircuit<'_, T> {
    fn enforce_id_nullifier(&mut self, id: Scalar) {
        let Self { builder, public, transition: Transition { owner, .. }, .. } = self;
        builder.begin_statement(Statement::IdNullifier);
        let id = builder.allocate_variable(id);
        let inputs = [&owner.spending_key, &owner.account, &id, &public.transition.escrow_key_u];
        builder.enforce_hash(Domain::IdNullifier, inputs, &public.id_nullifier);
    }

    /// The output never has the registration flag, so it gives nobody access to the first circuit.
    fn enforce_output(&mut self) {
        let Self { builder, public, transition, recipient, amount } = self;
        let plaintext = [&transition.owner.account, recipient, amount];
        let escrow_key = [public.transition.escrow_key_u.clone(), public.escrow_key_v.clone()];
        let blinding = builder.enforce_escrow_ciphertext(
            &escrow_key,
            &transition.randomness_bits,
            plaintext,
            &public.escrow_ciphertext,
        );
        builder.begin_statement(Statement::OutputCommitment);
        let note = [&*recipient, amount, &Wire::zero(), &blinding];
        builder.enforce_hash(Domain::NoteCommitment, note, &public.output_commitment);
    }

    /// The leaf is a gap `(first, last)` or a hold `(account, floor)`. Returns whether it is a hold, and its second input.
    fn enforce_freeze_leaf(&mut self, values: &AccountValues) -> (Wire<T>, Wire<T>) {
        let Self { builder, public, transition: Transition { owner, .. }, .. } = self;
        builder.begin_statement(Statement::HoldOwner);
        let is_held = builder.allocate_bit(values.is_held);
        let [first, second] = values.freeze_leaf_inputs.map(|input| builder.allocate_variable(input));
        let lower_distance = &owner.account - &first;
        builder.enforce_either_zero(&lower_distance, &is_held);

        builder.begin_statement(Statement::SenderInGap);
        let upper_distance = builder.multiply(&(&second - &owner.account), &is_held.negate_bit());
        builder.enforce_range::<FREEZE_SHARD_BITS>(&lower_distance);
        builder.enforce_range::<FREEZE_SHARD_BITS>(&upper_distance);

        builder.begin_statement(Statement::FreezeLeafExists);
        let domain =
            &(&is_held * Domain::HoldLeaf.to_scalar()) + &(&is_held.negate_bit() * Domain::FreezeGap.to_scalar());
        let leaf = builder.hash_two_in_domain(domain, [&first, &second]);
        let (root, _) = builder.compute_root(Domain::FreezeNode, &leaf, &values.freeze_path);
        builder.enforce_either_zero(&(&root - &public.freeze_root), &public.is_public.negate_bit());
        (is_held, second)
    }

    /// Execution keeps every floor in the tree below 2^64, so a balance below the floor wraps to a large margin.
    fn enforce_hold(&mut self, is_held: &Wire<T>, floor: &Wire<T>, outflow: &Wire<T>) {
        let Self { builder, public, transition: Transition { owner, new_state, .. }, recipient, .. } = self;
        builder.begin_statement(Statement::HeldSubaccount);
        let is_main = builder.compare_with_zero(&new_state.subaccount);
        let is_held_main = builder.multiply(is_held, &is_main);
        let is_held_other = is_held - &is_held_main;
        builder.enforce_either_zero(&(&*recipient - &owner.account), &is_held_other);
        builder.enforce_either_zero(&public.public_amount, &is_held_other);

        builder.begin_statement(Statement::Floor);
        let has_outflow = builder.compare_with_zero(outflow).negate_bit();
        let applies_floor = builder.multiply(&is_held_main, &has_outflow);
        let margin = builder.multiply(&(&new_state.balance - floor), &applies_floor);
        builder.enforce_range::<64>(&margin);
    }

    /// A public operation needs no leaf of the freeze tree, so it must give nothing to anyone.
    fn enforce_public_account(&mut self) {
        let Self { builder, public, transition: Transition { owner, .. }, recipient, amount } = self;
        builder.begin_statement(Statement::PublicAccount);
        builder.enforce_bit(&public.is_public);
        builder.enforce_product(&owner.account, &public.is_public, &public.public_account);

        builder.begin_statement(Statement::PublicOutput);
        builder.enforce_either_zero(amount, &public.is_public);
        builder.enforce_either_zero(&(&*recipient - &owner.account), &public.is_public);
    }

    fn enforce_opening(&mut self) {
        let Self { builder, public, transition, .. } = self;
        builder.begin_statement(Statement::Opening);
        builder.enforce_bit(&public.is_opening);
        let (is_private, is_later) = (public.is_public.negate_bit(), transition.is_first.negate_bit());
        for wire in [&is_private, &is_later, &transition.new_state.subaccount, &public.public_amount] {
            builder.enforce_either_zero(wire, &public.is_opening);
        }

        builder.begin_statement(Statement::TracingPoint);
        let tracing_point = builder.multiply_generator(&transition.tracing_secret_bits);
        for (computed, expected) in tracing_point.iter().zip(&public.tracing_point) {
            builder.enforce_product(computed, &public.is_opening, expected);
        }
    }
}
