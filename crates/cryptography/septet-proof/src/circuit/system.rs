//! The circuit's matrices, for setup and for the `bellman` library.

use super::LinearCombination;
use super::account::synthesize_account;
use super::builder::Builder;
use super::payment::synthesize_payment;
use super::transition::synthesize_sweep;
use super::values::{AccountValues, TransitionValues, WitnessValues};
use crate::{AccountInputs, Instance, PublicInputs, SWEEP_NOTE_COUNT, SweepInputs};
use bellman::SynthesisError;
use ff::Field;
use septet_crypto::{Digest, Hasher, Scalar};

/// The circuit's constraints, which depend on no payment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ConstraintSystem {
    /// The number of variables that the verifier knows: the constant 1 and the public inputs.
    pub input_variable_count: usize,
    /// The number of variables, including the constant 1 and the public inputs.
    pub variable_count: usize,
    /// Each constraint `a * b = c`. The last rows are `input * 0 = 0` for each input variable.
    pub rows: Vec<[LinearCombination; 3]>,
}

impl ConstraintSystem {
    /// Builds the matrices of the first circuit.
    pub fn synthesize() -> Self {
        Self::record_rows::<PublicInputs>(|inputs| synthesize_payment(inputs, &WitnessValues::default()))
    }

    pub(super) fn synthesize_account() -> Self {
        Self::record_rows::<AccountInputs>(|inputs| synthesize_account(inputs, &AccountValues::create_blank()))
    }

    pub(super) fn synthesize_sweep() -> Self {
        let values = TransitionValues::create_blank(SWEEP_NOTE_COUNT);
        Self::record_rows::<SweepInputs>(|inputs| synthesize_sweep(inputs, &values))
    }

    fn record_rows<I: Instance>(synthesize: impl FnOnce(&[Scalar]) -> Builder<LinearCombination>) -> Self {
        let builder = synthesize(&vec![Scalar::ZERO; I::COUNT]);
        let variable_count = builder.assignment.variables.len();
        Self { input_variable_count: I::COUNT + 1, variable_count, rows: builder.rows }
    }

    /// Returns the size of the evaluation domain.
    pub fn get_domain_size(&self) -> usize {
        self.rows.len().next_power_of_two()
    }

    /// Returns a hash of every coefficient. Parameters belong to the circuit with this hash only.
    pub fn compute_hash(&self) -> Digest {
        let mut hasher = Hasher::new("septet/circuit/v1");
        for combination in self.rows.as_flattened() {
            hasher.update_value(&combination.0.len());
            for (index, coefficient) in &combination.0 {
                hasher.update_value(&(index, coefficient.to_bytes_le()));
            }
        }
        hasher.finalize()
    }
}

/// Replays a [`ConstraintSystem`] into `bellman`.
pub struct BellmanCircuit<'a> {
    /// The constraints.
    pub system: &'a ConstraintSystem,
    /// The value of each variable. Setup passes none.
    pub variables: &'a [Scalar],
}

impl bellman::Circuit<Scalar> for BellmanCircuit<'_> {
    fn synthesize<S: bellman::ConstraintSystem<Scalar>>(self, target: &mut S) -> Result<(), SynthesisError> {
        let mut variables = vec![S::one()];
        for index in 1..self.system.variable_count {
            let get_value = || self.variables.get(index).copied().ok_or(SynthesisError::AssignmentMissing);
            let is_input = index < self.system.input_variable_count;
            variables.push(if is_input {
                target.alloc_input(|| "", get_value)?
            } else {
                target.alloc(|| "", get_value)?
            });
        }
        // bellman appends the input rows itself.
        for row in &self.system.rows[..self.system.rows.len() - self.system.input_variable_count] {
            let [a, b, c] = row.each_ref().map(|combination| {
                let terms = combination.0.iter().map(|&(index, coefficient)| (coefficient, variables[index]));
                terms.fold(bellman::LinearCombination::zero(), |sum, term| sum + term)
            });
            target.enforce(|| "", |_| a, |_| b, |_| c);
        }
        Ok(())
    }
}
