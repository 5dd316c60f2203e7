//! The payment circuit as a rank-1 constraint system.
//!
//! One definition serves two purposes. Setup records each constraint's linear combinations. Proving records only their
//! values, so it builds no matrix. Variable 0 is the constant 1, the public inputs follow, and the rest are private.

mod builder;
mod curve;
mod payment;
mod registry;
mod system;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod uniqueness_tests;
mod values;
mod wire;

pub use registry::{Circuit, UnsupportedCircuit};
pub use system::{BellmanCircuit, ConstraintSystem};
pub use wire::LinearCombination;

use crate::{PublicInputs, Witness};
use septet_crypto::Scalar;
use std::collections::BTreeSet;
use zeroize::ZeroizeOnDrop;

/// Size of the evaluation domain: the power of two above the number of constraints.
pub const DOMAIN_SIZE: usize = 1 << 15;
/// Number of variables that the verifier knows, including the constant 1.
pub const INPUT_VARIABLE_COUNT: usize = PublicInputs::COUNT + 1;

/// One part of the payment relation. The message describes its violation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum Statement {
    #[error("an input is not a note of the sender under the anchor")]
    InputExists,
    #[error("input 0 does not have the registration flag")]
    SenderRegistered,
    #[error("a nullifier does not derive from its input")]
    Nullifier,
    #[error("both inputs are the same note")]
    DistinctInputs,
    #[error("an amount exceeds 64 bits")]
    AmountRange,
    #[error("the inputs do not equal the outputs plus the withdrawal")]
    Balance,
    #[error("the sender is outside the gap of the freeze list")]
    SenderInGap,
    #[error("the gap is not under the freeze root")]
    GapExists,
    #[error("the ephemeral key is not r*G")]
    EphemeralKey,
    #[error("the escrow does not encrypt the sender, recipient and amount to the escrow key")]
    EscrowCiphertext,
    #[error("output 1 has the registration flag but is not the sender's")]
    OutputFlag,
    #[error("commitment 0 is not the sender's change")]
    ChangeCommitment,
    #[error("commitment 1 is not the escrowed note")]
    OutputCommitment,
}

/// The values of all variables and constraints of one payment. All of it is secret.
#[derive(ZeroizeOnDrop)]
pub struct Assignment {
    /// The value of each variable.
    pub variables: Vec<Scalar>,
    /// The left factor of each constraint.
    pub a: Vec<Scalar>,
    /// The right factor of each constraint.
    pub b: Vec<Scalar>,
    /// The expected product of each constraint.
    pub c: Vec<Scalar>,
    /// The first row of each run of constraints, and its statement.
    #[zeroize(skip)]
    sections: Vec<(usize, Statement)>,
}

impl Assignment {
    /// Returns the statements that have an unsatisfied constraint.
    pub fn find_violations(&self) -> BTreeSet<Statement> {
        let unsatisfied_rows = (0..self.c.len()).filter(|&row| self.a[row] * self.b[row] != self.c[row]);
        unsatisfied_rows
            .map(|row| self.sections[self.sections.partition_point(|section| section.0 <= row) - 1].1)
            .collect()
    }
}

/// Evaluates the circuit, or returns a statement that `witness` violates.
pub fn synthesize_assignment(inputs: &PublicInputs, witness: &Witness) -> Result<Assignment, Statement> {
    let assignment = payment::synthesize_payment::<()>(inputs.to_scalars(), &witness.into()).assignment;
    assignment.find_violations().pop_first().map_or(Ok(assignment), Err)
}
