//! The circuit of each type of witness.

use super::account::synthesize_account;
use super::payment::synthesize_payment;
use super::transition::synthesize_sweep;
use super::values::{AccountValues, TransitionValues};
use super::{Assignment, Circuit, Statement};
use crate::{AccountInputs, AccountWitness, Instance, PublicInputs, SweepInputs, SweepWitness, Witness};

/// The private inputs of one circuit.
pub trait Relation {
    /// The circuit's public inputs.
    type Inputs: Instance;

    /// The circuit.
    const CIRCUIT: Circuit;

    /// Evaluates the circuit, whether or not its constraints hold.
    fn evaluate_circuit(&self, inputs: &Self::Inputs) -> Assignment;
}

impl Relation for Witness {
    type Inputs = PublicInputs;

    const CIRCUIT: Circuit = Circuit::FIRST;

    fn evaluate_circuit(&self, inputs: &PublicInputs) -> Assignment {
        synthesize_payment::<()>(&inputs.list_scalars(), &self.into()).assignment
    }
}

impl Relation for AccountWitness {
    type Inputs = AccountInputs;

    const CIRCUIT: Circuit = Circuit::ACCOUNT;

    fn evaluate_circuit(&self, inputs: &AccountInputs) -> Assignment {
        let values = AccountValues::new(self, inputs.transition.state_nullifier);
        synthesize_account::<()>(&inputs.list_scalars(), &values).assignment
    }
}

impl Relation for SweepWitness {
    type Inputs = SweepInputs;

    const CIRCUIT: Circuit = Circuit::SWEEP;

    fn evaluate_circuit(&self, inputs: &SweepInputs) -> Assignment {
        let values = TransitionValues::new(self, inputs.transition.state_nullifier);
        synthesize_sweep::<()>(&inputs.list_scalars(), &values).assignment
    }
}

/// Evaluates the circuit, or returns a statement that `witness` violates.
pub fn synthesize_assignment<W: Relation>(inputs: &W::Inputs, witness: &W) -> Result<Assignment, Statement> {
    let assignment = witness.evaluate_circuit(inputs);
    assignment.find_violations().pop_first().map_or(Ok(assignment), Err)
}
