//! The payment relation. `docs/protocol/payments.md` gives the reason for each statement.

use super::Statement;
use super::builder::Builder;
use super::curve::Point;
use super::gadgets::Owner;
use super::values::{InputValues, WitnessValues};
use super::wire::{Terms, Wire};
use septet_crypto::poseidon::Domain;
use septet_crypto::{FREEZE_SHARD_BITS, Scalar};

/// The variables of [`crate::PublicInputs`], except for the binding, which only its input row constrains.
struct PublicWires<T> {
    anchor: Wire<T>,
    freeze_root: Wire<T>,
    nullifiers: [Wire<T>; 2],
    commitments: [Wire<T>; 2],
    withdrawal_amount: Wire<T>,
    escrow_key: Point<T>,
    ephemeral_key: Point<T>,
    ciphertext: [Wire<T>; 3],
}

impl<T: Terms> PublicWires<T> {
    fn new(next: &mut dyn FnMut() -> Wire<T>) -> Self {
        Self {
            anchor: next(),
            freeze_root: next(),
            nullifiers: [next(), next()],
            commitments: [next(), next()],
            withdrawal_amount: next(),
            escrow_key: [next(), next()],
            ephemeral_key: [next(), next()],
            ciphertext: [next(), next(), next()],
        }
    }
}

/// The wires that several statements share.
struct PaymentCircuit<'a, T> {
    builder: &'a mut Builder<T>,
    owner: Owner<T>,
    recipient: Wire<T>,
    input_amounts: [Wire<T>; 2],
    change_amount: Wire<T>,
    amount: Wire<T>,
}

pub(super) fn synthesize_payment<T: Terms>(inputs: &[Scalar], values: &WitnessValues) -> Builder<T> {
    Builder::synthesize(inputs, 1 << 15, |builder, next| {
        let public = PublicWires::new(next);
        let mut circuit = PaymentCircuit::new(builder, values);
        for (index, input) in values.inputs.iter().enumerate() {
            circuit.enforce_input(&public, index, input);
        }
        circuit.builder.enforce_distinct_nullifiers(&public.nullifiers);
        circuit.enforce_balance(&public);
        circuit.enforce_freeze_gap(&public, values);
        let output_blinding = circuit.enforce_escrow(&public, values);
        circuit.enforce_outputs(&public, values, &output_blinding);
    })
}

impl<'a, T: Terms> PaymentCircuit<'a, T> {
    fn new(builder: &'a mut Builder<T>, values: &WitnessValues) -> Self {
        builder.begin_statement(Statement::InputExists);
        Self {
            owner: builder.allocate_owner(values.spending_key, values.home_bank),
            recipient: builder.allocate_variable(values.recipient),
            input_amounts: values.inputs.each_ref().map(|input| builder.allocate_variable(input.amount)),
            change_amount: builder.allocate_variable(values.change_amount),
            amount: builder.allocate_variable(values.amount),
            builder,
        }
    }

    fn enforce_input(&mut self, public: &PublicWires<T>, index: usize, input: &InputValues) {
        let (builder, amount) = (&mut self.builder, &self.input_amounts[index]);
        builder.begin_statement(Statement::SenderRegistered);
        let is_registered = builder.allocate_bit(input.is_registered);
        if index == 0 {
            builder.enforce_equal(&is_registered, &Wire::one());
        }

        builder.begin_statement(Statement::InputExists);
        let leaf = builder.compute_note_leaf(&self.owner, amount, &is_registered, input);
        if index == 0 {
            builder.enforce_equal(&leaf.root, &public.anchor);
        } else {
            builder.enforce_either_zero(&(&leaf.root - &public.anchor), amount);
        }
        builder.enforce_note_nullifier(&self.owner, &leaf, &public.nullifiers[index]);
    }

    /// The verifier encodes the withdrawal amount from 64 bits, so no side of the balance can wrap.
    fn enforce_balance(&mut self, public: &PublicWires<T>) {
        self.builder.begin_statement(Statement::AmountRange);
        for amount in self.input_amounts.iter().chain([&self.change_amount, &self.amount]) {
            self.builder.enforce_range::<64>(amount);
        }
        self.builder.begin_statement(Statement::Balance);
        let output_total = &(&self.change_amount + &self.amount) + &public.withdrawal_amount;
        self.builder.enforce_equal(&(&self.input_amounts[0] + &self.input_amounts[1]), &output_total);
    }

    /// Both distances are below 2^247, so their sum is `last - first` as an integer, and the sender is between the
    /// bounds. The account id is never split into bits, so it has no alias `id + p`.
    fn enforce_freeze_gap(&mut self, public: &PublicWires<T>, values: &WitnessValues) {
        let builder = &mut self.builder;
        builder.begin_statement(Statement::SenderInGap);
        let [first, last] = values.gap_bounds.map(|bound| builder.allocate_variable(bound));
        builder.enforce_range::<FREEZE_SHARD_BITS>(&(&self.owner.account - &first));
        builder.enforce_range::<FREEZE_SHARD_BITS>(&(&last - &self.owner.account));

        builder.begin_statement(Statement::GapExists);
        let leaf = builder.hash_two(Domain::FreezeGap, [&first, &last]);
        let (root, _) = builder.compute_root(Domain::FreezeNode, &leaf, &values.gap_path);
        builder.enforce_equal(&root, &public.freeze_root);
    }

    /// Returns the blinding of output 1.
    fn enforce_escrow(&mut self, public: &PublicWires<T>, values: &WitnessValues) -> Wire<T> {
        let bits = self.builder.enforce_ephemeral_key(&values.escrow_randomness_bits, &public.ephemeral_key);
        let plaintext = [&self.owner.account, &self.recipient, &self.amount];
        self.builder.enforce_escrow_ciphertext(&public.escrow_key, &bits, plaintext, &public.ciphertext)
    }

    fn enforce_outputs(&mut self, public: &PublicWires<T>, values: &WitnessValues, output_blinding: &Wire<T>) {
        let builder = &mut self.builder;
        builder.begin_statement(Statement::OutputFlag);
        let is_registered = builder.allocate_bit(values.is_output_registered);
        builder.enforce_either_zero(&(&self.recipient - &self.owner.account), &is_registered);

        let change_blinding = builder.allocate_variable(values.change_blinding);
        let outputs = [
            (Statement::ChangeCommitment, [&self.owner.account, &self.change_amount, &Wire::one(), &change_blinding]),
            (Statement::OutputCommitment, [&self.recipient, &self.amount, &is_registered, output_blinding]),
        ];
        for ((statement, note), expected) in outputs.into_iter().zip(&public.commitments) {
            builder.begin_statement(statement);
            builder.enforce_hash(Domain::NoteCommitment, note, expected);
        }
    }
}
