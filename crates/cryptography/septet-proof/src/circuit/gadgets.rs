//! The parts of a relation that several circuits have. A change to their order of constraints changes those circuits.

use super::Statement;
use super::builder::{Builder, pack_bits};
use super::curve::Point;
use super::values::{InputValues, PathValues, RandomnessBits};
use super::wire::{Terms, Wire};
use septet_crypto::poseidon::Domain;
use septet_crypto::{FieldElement, Scalar, get_escrow_generator};

/// The secret that owns an account, and the account's id.
pub(super) struct Owner<T> {
    pub spending_key: Wire<T>,
    pub account: Wire<T>,
}

/// A note's leaf, and the root and position that its path gives.
pub(super) struct NoteLeaf<T> {
    pub commitment: Wire<T>,
    pub root: Wire<T>,
    pub position: Wire<T>,
}

impl<T: Terms> Builder<T> {
    pub fn allocate_owner(&mut self, spending_key: Scalar, home_bank: Scalar) -> Owner<T> {
        let [spending_key, home_bank] = [spending_key, home_bank].map(|value| self.allocate_variable(value));
        let account_key = self.hash_two(Domain::AccountKey, [&spending_key, &Wire::zero()]);
        Owner { account: self.hash_two(Domain::AccountId, [&account_key, &home_bank]), spending_key }
    }

    /// Takes the blinding and the path from `input`. The caller compares the root with the anchor.
    pub fn compute_note_leaf(
        &mut self,
        owner: &Owner<T>,
        amount: &Wire<T>,
        is_registered: &Wire<T>,
        input: &InputValues,
    ) -> NoteLeaf<T> {
        let blinding = self.allocate_variable(input.blinding);
        let commitment = self.hash_four(Domain::NoteCommitment, [&owner.account, amount, is_registered, &blinding]);
        let (root, position) = self.compute_root(Domain::NoteNode, &commitment, &input.path);
        NoteLeaf { commitment, root, position }
    }

    pub fn enforce_note_nullifier(&mut self, owner: &Owner<T>, leaf: &NoteLeaf<T>, expected: &Wire<T>) {
        self.begin_statement(Statement::Nullifier);
        let inputs = [&owner.spending_key, &leaf.commitment, &leaf.position, &Wire::zero()];
        self.enforce_hash(Domain::Nullifier, inputs, expected);
    }

    pub fn enforce_distinct_nullifiers(&mut self, nullifiers: &[Wire<T>]) {
        self.begin_statement(Statement::DistinctInputs);
        for (index, nullifier) in nullifiers.iter().enumerate() {
            for earlier in &nullifiers[..index] {
                self.divide(&Wire::one(), &(earlier - nullifier));
            }
        }
    }

    pub fn enforce_hash(&mut self, domain: Domain, inputs: [&Wire<T>; 4], expected: &Wire<T>) {
        let hash = self.hash_four(domain, inputs);
        self.enforce_equal(&hash, expected);
    }

    /// Returns the root to which `path` leads from `leaf`, and the position of `leaf`. The same bits select the
    /// children and make up the position, so one leaf has one position.
    pub fn compute_root<const DEPTH: usize>(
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

    /// Returns the product of `G` and the scalar that has `bits`.
    pub fn multiply_generator(&mut self, bits: &[Wire<T>]) -> Point<T> {
        let generator = get_escrow_generator();
        let generator = [generator.get_u(), generator.get_v()].map(|value| FieldElement::from(value).to_scalar());
        self.multiply_fixed_base(&generator.map(Wire::from_constant), bits.as_chunks().0)
    }

    /// Enforces `R = r*G`, and returns the bits of `r`.
    pub fn enforce_ephemeral_key(&mut self, randomness: &RandomnessBits, ephemeral_key: &Point<T>) -> Vec<Wire<T>> {
        self.begin_statement(Statement::EphemeralKey);
        let bits = randomness.0.map(|bit| self.allocate_bit(bit));
        for (computed, expected) in self.multiply_generator(&bits).iter().zip(ephemeral_key) {
            self.enforce_equal(computed, expected);
        }
        bits.to_vec()
    }

    /// Enforces that `ciphertext` encrypts the sender, recipient and amount in `plaintext`. Returns the output's blinding.
    /// The verifier has checked that `escrow_key` is on the curve.
    pub fn enforce_escrow_ciphertext(
        &mut self,
        escrow_key: &Point<T>,
        randomness_bits: &[Wire<T>],
        plaintext: [&Wire<T>; 3],
        ciphertext: &[Wire<T>; 3],
    ) -> Wire<T> {
        self.begin_statement(Statement::EscrowCiphertext);
        let [shared_u, shared_v] = &self.multiply_variable_base(escrow_key, randomness_bits.as_chunks().0);
        let [pads @ .., blinding] =
            self.squeeze_four(Domain::EscrowKeystream, [shared_u, shared_v, &Wire::zero(), &Wire::zero()]);
        for (index, element) in plaintext.into_iter().enumerate() {
            self.enforce_equal(&(element + &pads[index]), &ciphertext[index]);
        }
        blinding
    }
}
