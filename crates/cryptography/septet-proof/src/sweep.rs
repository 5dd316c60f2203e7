//! The public and private inputs of a sweep, which absorbs many notes into one subaccount.

use crate::public_inputs::truncate_binding;
use crate::{Instance, LedgerContext, StateSource, TransitionInputs, TransitionWitness, WitnessError};
use septet_crypto::{AccountState, Digest, FieldElement, POSITIONS_PER_ELEMENT};

/// The number of note inputs of a sweep. One more would exceed 2^17 constraints.
pub const SWEEP_NOTE_COUNT: usize = 16;

/// What a sweep publishes.
pub type SweepTransition = TransitionInputs<SWEEP_NOTE_COUNT, { SWEEP_NOTE_COUNT.div_ceil(POSITIONS_PER_ELEMENT) }>;

/// The private inputs of a sweep's proof. Its first note must be present.
pub type SweepWitness = TransitionWitness<SWEEP_NOTE_COUNT>;

/// Everything that a bank knows when it verifies a sweep's proof.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SweepInputs {
    /// The anchor and the keys.
    pub context: LedgerContext,
    /// What the sweep consumes and creates.
    pub transition: SweepTransition,
    /// The hash of the operation's body. The proof binds its low 254 bits.
    pub binding: Digest,
}

impl Instance for SweepInputs {
    const COUNT: usize = SweepTransition::COUNT + 1;

    fn list_elements(&self) -> Vec<FieldElement> {
        [self.transition.to_elements(&self.context), vec![truncate_binding(&self.binding)]].concat()
    }
}

impl SweepWitness {
    /// Returns the public inputs and the new state. The caller sets the binding once it has built the body.
    pub fn compute_effects(&self, context: &LedgerContext) -> Result<(SweepInputs, AccountState), WitnessError> {
        if matches!(self.source, StateSource::Opening) {
            return Err(WitnessError::InconsistentOpening);
        }
        let (transition, new_state) = self.compute_transition(context, 0)?;
        Ok((SweepInputs { context: *context, transition, binding: Digest::default() }, new_state))
    }
}
