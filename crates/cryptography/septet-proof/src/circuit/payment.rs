//! The payment relation. `docs/protocol/payments.md` gives the reason for each statement.

use super::Statement;
use super::builder::{Builder, pack_bits};
use super::curve::Point;
use super::values::{InputValues, PathValues, WitnessValues};
use super::wire::{Terms, Wire};
use crate::PublicInputs;
use ff::Field;
use septet_crypto::poseidon::Domain;
use septet_crypto::{FREEZE_SHARD_BITS, FieldElement, Scalar, get_escrow_generator};

/// The variables of [`PublicInputs::to_elements`], except for the binding, which only its input row constrains.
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
    fn new(wires: &[Wire<T>; PublicInputs::COUNT]) -> Self {
        let mut wires = wires.iter().cloned();
        let mut next = || wires.next().expect("there are 15 public inputs");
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
struct PaymentCircuit<T> {
    builder: Builder<T>,
    spending_key: Wire<T>,
    sender: Wire<T>,
    recipient: Wire<T>,
    input_amounts: [Wire<T>; 2],
    change_amount: Wire<T>,
    amount: Wire<T>,
}

pub(super) fn synthesize_payment<T: Terms>(
    inputs: [Scalar; PublicInputs::COUNT],
    values: &WitnessValues,
) -> Builder<T> {
    let mut builder = Builder::new();
    let input_wires = inputs.map(|value| builder.allocate_variable(value));
    let public = PublicWires::new(&input_wires);

    let mut circuit = PaymentCircuit::new(builder, values);
    for (index, input) in values.inputs.iter().enumerate() {
        circuit.enforce_input(&public, index, input);
    }
    circuit.enforce_distinct_inputs(&public);
    circuit.enforce_balance(&public);
    circuit.enforce_freeze_gap(&public, values);
    let output_blinding = circuit.enforce_escrow(&public, values);
    circuit.enforce_outputs(&public, values, &output_blinding);

    // One row `input * 0 = 0` per input makes the inputs' polynomials linearly independent, so a proof binds them all.
    let mut builder = circuit.builder;
    for input in [Wire::one()].iter().chain(&input_wires) {
        builder.enforce_either_zero(input, &Wire::from_constant(Scalar::ZERO));
    }
    builder
}

impl<T: Terms> PaymentCircuit<T> {
    fn new(mut builder: Builder<T>, values: &WitnessValues) -> Self {
        builder.begin_statement(Statement::InputExists);
        let spending_key = builder.allocate_variable(values.spending_key);
        let home_bank = builder.allocate_variable(values.home_bank);
        let account_key = builder.hash_two(Domain::AccountKey, [&spending_key, &Wire::from_constant(Scalar::ZERO)]);
        Self {
            spending_key,
            sender: builder.hash_two(Domain::AccountId, [&account_key, &home_bank]),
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
        let blinding = builder.allocate_variable(input.blinding);
        let commitment = builder.hash_four(Domain::NoteCommitment, [&self.sender, amount, &is_registered, &blinding]);
        let (root, position) = builder.compute_root(Domain::NoteNode, &commitment, &input.path);
        if index == 0 {
            builder.enforce_equal(&root, &public.anchor);
        } else {
            builder.enforce_either_zero(&(&root - &public.anchor), amount);
        }

        builder.begin_statement(Statement::Nullifier);
        let padding = Wire::from_constant(Scalar::ZERO);
        let nullifier = builder.hash_four(Domain::Nullifier, [&self.spending_key, &commitment, &position, &padding]);
        builder.enforce_equal(&nullifier, &public.nullifiers[index]);
    }

    fn enforce_distinct_inputs(&mut self, public: &PublicWires<T>) {
        self.builder.begin_statement(Statement::DistinctInputs);
        self.builder.divide(&Wire::one(), &(&public.nullifiers[0] - &public.nullifiers[1]));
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
        builder.enforce_range::<FREEZE_SHARD_BITS>(&(&self.sender - &first));
        builder.enforce_range::<FREEZE_SHARD_BITS>(&(&last - &self.sender));

        builder.begin_statement(Statement::GapExists);
        let leaf = builder.hash_two(Domain::FreezeGap, [&first, &last]);
        let (root, _) = builder.compute_root(Domain::FreezeNode, &leaf, &values.gap_path);
        builder.enforce_equal(&root, &public.freeze_root);
    }

    /// Returns the blinding of output 1. The verifier has checked that the escrow key is on the curve.
    fn enforce_escrow(&mut self, public: &PublicWires<T>, values: &WitnessValues) -> Wire<T> {
        let builder = &mut self.builder;
        builder.begin_statement(Statement::EphemeralKey);
        let bits = values.escrow_randomness_bits.0.map(|bit| builder.allocate_bit(bit));
        let (windows, _) = bits.as_chunks();
        let generator = get_escrow_generator();
        let generator = [generator.get_u(), generator.get_v()].map(|value| FieldElement::from(value).to_scalar());
        let ephemeral_key = builder.multiply_fixed_base(&generator.map(Wire::from_constant), windows);
        for (computed, expected) in ephemeral_key.iter().zip(&public.ephemeral_key) {
            builder.enforce_equal(computed, expected);
        }

        builder.begin_statement(Statement::EscrowCiphertext);
        let [shared_u, shared_v] = builder.multiply_variable_base(&public.escrow_key, windows);
        let padding = Wire::from_constant(Scalar::ZERO);
        let [pads @ .., blinding] =
            builder.squeeze_four(Domain::EscrowKeystream, [&shared_u, &shared_v, &padding, &padding]);
        for (index, plaintext) in [&self.sender, &self.recipient, &self.amount].into_iter().enumerate() {
            builder.enforce_equal(&(plaintext + &pads[index]), &public.ciphertext[index]);
        }
        blinding
    }

    fn enforce_outputs(&mut self, public: &PublicWires<T>, values: &WitnessValues, output_blinding: &Wire<T>) {
        let builder = &mut self.builder;
        builder.begin_statement(Statement::OutputFlag);
        let is_registered = builder.allocate_bit(values.is_output_registered);
        builder.enforce_either_zero(&(&self.recipient - &self.sender), &is_registered);

        let change_blinding = builder.allocate_variable(values.change_blinding);
        let outputs = [
            (Statement::ChangeCommitment, [&self.sender, &self.change_amount, &Wire::one(), &change_blinding]),
            (Statement::OutputCommitment, [&self.recipient, &self.amount, &is_registered, output_blinding]),
        ];
        for ((statement, note), expected) in outputs.into_iter().zip(&public.commitments) {
            builder.begin_statement(statement);
            let commitment = builder.hash_four(Domain::NoteCommitment, note);
            builder.enforce_equal(&commitment, expected);
        }
    }
}

impl<T: Terms> Builder<T> {
    /// Returns the root to which `path` leads from `leaf`, and the position of `leaf`. The same bits select the
    /// children and make up the position, so one leaf has one position.
    fn compute_root<const DEPTH: usize>(
        &mut self,
        domain: Domain,
        leaf: &Wire<T>,
        path: &PathValues<DEPTH>,
    ) -> (Wire<T>, Wire<T>) {
        let position_bits = path.position_bits.map(|bits| bits.map(|bit| self.allocate_bit(bit)));
        let mut node = leaf.clone();
        for (bits, children) in position_bits.iter().zip(&path.levels) {
            let children = children.map(|child| self.allocate_variable(child));
            let selected = self.select_option(bits, children.each_ref());
            self.enforce_equal(&selected, &node);
            node = self.hash_four(domain, children.each_ref());
        }
        (node, pack_bits(position_bits.as_flattened()))
    }
}
