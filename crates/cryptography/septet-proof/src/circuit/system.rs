//! The circuit's matrices, for setup and for the `bellman` library.

use super::payment::synthesize_payment;
use super::values::WitnessValues;
use super::{INPUT_VARIABLE_COUNT, LinearCombination};
use crate::PublicInputs;
use bellman::SynthesisError;
use ff::Field;
use septet_crypto::{Digest, Hasher, Scalar};

/// The circuit's constraints, which depend on no payment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ConstraintSystem {
    /// The number of variables, including the constant 1 and the public inputs.
    pub variable_count: usize,
    /// Each constraint `a * b = c`. The last rows are `input * 0 = 0` for each input variable.
    pub rows: Vec<[LinearCombination; 3]>,
}

impl ConstraintSystem {
    /// Builds the matrices.
    pub fn synthesize() -> Self {
        let builder = synthesize_payment([Scalar::ZERO; PublicInputs::COUNT], &WitnessValues::default());
        Self { variable_count: builder.assignment.variables.len(), rows: builder.rows }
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
            let is_input = index < INPUT_VARIABLE_COUNT;
            variables.push(if is_input {
                target.alloc_input(|| "", get_value)?
            } else {
                target.alloc(|| "", get_value)?
            });
        }
        // bellman appends the input rows itself.
        for row in &self.system.rows[..self.system.rows.len() - INPUT_VARIABLE_COUNT] {
            let [a, b, c] = row.each_ref().map(|combination| {
                let terms = combination.0.iter().map(|&(index, coefficient)| (coefficient, variables[index]));
                terms.fold(bellman::LinearCombination::zero(), |sum, term| sum + term)
            });
            target.enforce(|| "", |_| a, |_| b, |_| c);
        }
        Ok(())
    }
}
