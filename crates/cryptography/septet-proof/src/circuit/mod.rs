//! The payment, account and sweep circuits as rank-1 constraint systems.
//!
//! One definition serves two purposes. Setup records each constraint's linear combinations. Proving records only their
//! values, so it builds no matrix. Variable 0 is the constant 1, the public inputs follow, and the rest are private.

mod account;
mod builder;
mod curve;
mod gadgets;
mod payment;
mod registry;
mod relation;
mod system;
#[cfg(test)]
mod tests;
mod transition;
#[cfg(test)]
mod transition_tests;
#[cfg(test)]
mod uniqueness_tests;
mod values;
mod wire;

pub use registry::{Circuit, UnsupportedCircuit};
pub use relation::{Relation, synthesize_assignment};
pub use system::{BellmanCircuit, ConstraintSystem};
pub use wire::LinearCombination;

use septet_crypto::Scalar;
use std::collections::BTreeSet;
use zeroize::ZeroizeOnDrop;

/// One part of a relation. The message describes its violation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum Statement {
    #[error("an input is not a note of the sender under the anchor")]
    InputExists,
    #[error("input 0 does not have the registration flag")]
    SenderRegistered,
    #[error("a nullifier does not derive from its input")]
    Nullifier,
    #[error("two inputs are the same note")]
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
    #[error("the source state is not a state of the sender under the anchor")]
    StateExists,
    #[error("a field of the source state exceeds its width")]
    SourceRange,
    #[error("the new state is in another subaccount than the consumed one")]
    SameSubaccount,
    #[error("the state nullifier does not derive from the subaccount and its counter")]
    StateNullifier,
    #[error("the month precedes that of the source state")]
    MonthOrder,
    #[error("a dummy note has an amount, or a position other than the last")]
    DummyNote,
    #[error("the new balance is negative, or a field of the new state exceeds its width")]
    NewStateRange,
    #[error("the state commitment is not that of the new state")]
    StateCommitment,
    #[error("the tracing tag does not derive from the monthly key, the subaccount and the index")]
    TracingTag,
    #[error("the position ciphertext does not encrypt the positions of the notes")]
    PositionCiphertext,
    #[error("the balance ciphertext does not encrypt the new balance")]
    BalanceCiphertext,
    #[error("the id nullifier does not derive from the sender's key")]
    IdNullifier,
    #[error("the hold is that of another account")]
    HoldOwner,
    #[error("the gap or hold is not under the freeze root")]
    FreezeLeafExists,
    #[error("a held account pays another account or withdraws from a subaccount other than 0")]
    HeldSubaccount,
    #[error("the payment leaves less than the floor of the hold")]
    Floor,
    #[error("the public account is not the sender")]
    PublicAccount,
    #[error("the output of a public operation is not an empty note of the sender")]
    PublicOutput,
    #[error("the opening is private, has a public amount, or does not start subaccount 0")]
    Opening,
    #[error("the tracing point is not a*G")]
    TracingPoint,
    #[error("the first input of a sweep is a dummy")]
    FirstNote,
}

/// The values of all variables and constraints of one proof. All of it is secret.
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
