//! The public and private inputs that an account operation and a sweep share.

use crate::SpentNote;
use septet_crypto::poseidon::Domain;
use septet_crypto::{
    AccountId, AccountState, Amount, BankId, DUMMY_POSITION, EscrowPoint, EscrowRandomness, FieldElement, Month,
    MonthKey, Note, NoteCommitment, NotePath, NoteRoot, Nullifier, Scalar, SpendingKey, Subaccount, TracingSecret,
    TracingTag,
};

/// The values of the ledger under which a transition is proved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LedgerContext {
    /// The note root under which the source state and the notes exist.
    pub anchor: NoteRoot,
    /// The consortium's escrow key `PK`.
    pub escrow_key: EscrowPoint,
    /// The anchor's month.
    pub month: Month,
    /// The public key `PK_month` of that month.
    pub month_key: MonthKey,
}

/// What a transition with `NOTE_COUNT` note inputs publishes.
#[derive(Clone, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct TransitionInputs<const NOTE_COUNT: usize, const ELEMENT_COUNT: usize> {
    /// The nullifier of the consumed state.
    pub state_nullifier: Nullifier,
    /// The leaf of the new state.
    pub state_commitment: NoteCommitment,
    /// The tag by which a court finds the operation.
    pub tracing_tag: TracingTag,
    /// `R = r*G`.
    pub ephemeral_key: EscrowPoint,
    /// The new balance, encrypted under the tracing key and `r*PK_month`.
    pub balance_ciphertext: FieldElement,
    /// The nullifiers of the notes, dummies included.
    pub note_nullifiers: [Nullifier; NOTE_COUNT],
    /// The positions of the notes, encrypted under the tracing key.
    pub position_ciphertext: [FieldElement; ELEMENT_COUNT],
}

impl<const NOTE_COUNT: usize, const ELEMENT_COUNT: usize> TransitionInputs<NOTE_COUNT, ELEMENT_COUNT> {
    /// Number of field elements, including those of the [`LedgerContext`].
    pub(crate) const COUNT: usize = 17 + NOTE_COUNT + ELEMENT_COUNT;

    /// Returns the circuit's first input variables.
    pub(crate) fn to_elements(&self, context: &LedgerContext) -> Vec<FieldElement> {
        [
            &[context.anchor.0, context.escrow_key.to_coordinates()[0], u64::from(context.month.0).into()][..],
            context.month_key.get_multiples().map(|point| point.to_coordinates()).as_flattened(),
            &[self.state_nullifier.0, self.state_commitment.0, self.tracing_tag.0],
            &self.ephemeral_key.to_coordinates(),
            &[self.balance_ciphertext],
            &self.note_nullifiers.map(|nullifier| nullifier.0),
            &self.position_ciphertext,
        ]
        .concat()
    }
}

/// A state with its path under the anchor.
#[derive(Clone)]
pub struct ProvenState {
    /// The state, which the sender owns.
    pub state: AccountState,
    /// The path of its commitment.
    pub path: NotePath,
}

/// The origin of the state that a transition consumes.
#[derive(Clone)]
pub enum StateSource {
    /// The account's public opening, which starts subaccount 0. A sweep cannot be one.
    Opening,
    /// The subaccount's latest state.
    Latest(ProvenState),
    /// The first operation of a subaccount. It shows any state of the account, spent or not, and does not consume it.
    NewSubaccount(Subaccount, ProvenState),
}

impl SpentNote {
    /// Returns a dummy input of the account circuits. The ledger accepts its nullifier once, like that of a real note.
    pub fn create_account_dummy(owner: AccountId, blinding: FieldElement) -> Self {
        let note = Note { owner, amount: Amount::ZERO, is_registered: false, blinding };
        Self { note, path: NotePath::create_dummy(Domain::NoteNode, note.commit().0, DUMMY_POSITION) }
    }

    /// Returns whether this is a result of [`Self::create_account_dummy`].
    pub fn is_account_dummy(&self) -> bool {
        self.path.position == DUMMY_POSITION
    }
}

/// The private inputs of a transition.
#[derive(Clone)]
pub struct TransitionWitness<const NOTE_COUNT: usize> {
    /// The sender's key.
    pub spending_key: SpendingKey,
    /// The bank that registered the sender.
    pub home_bank: BankId,
    /// The secret that the account's opening has committed to.
    pub tracing_secret: TracingSecret,
    /// The consumed state.
    pub source: StateSource,
    /// The absorbed notes, with or without the registration flag. Each `None` becomes a dummy.
    pub notes: [Option<SpentNote>; NOTE_COUNT],
    /// The blinding of the new state, which must be pseudorandom.
    pub state_blinding: FieldElement,
    /// The scalar `r`. All pads depend on it, so two attempts that differ in any value need different ones.
    pub escrow_randomness: EscrowRandomness,
}

/// The reason why a witness has no public inputs. The prover finds all other defects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WitnessError {
    #[error("the operation takes {outflow}, but the balance and the absorbed notes total {available}")]
    InsufficientBalance { available: u128, outflow: u128 },
    #[error("the new balance is {0}, expected less than 2^64")]
    BalanceOverflow(u128),
    #[error("an account's opening must have both StateSource::Opening and AccountAction::Opening")]
    InconsistentOpening,
    #[error("the path in the freeze tree does not lead from its leaf")]
    InconsistentFreezePath,
}

impl<const NOTE_COUNT: usize> TransitionWitness<NOTE_COUNT> {
    /// Returns the sender's id.
    pub fn derive_account(&self) -> AccountId {
        AccountId::derive(&self.spending_key.derive_account_key(), self.home_bank)
    }

    /// Returns the state that the transition consumes.
    pub(crate) fn get_old_state(&self) -> AccountState {
        match &self.source {
            StateSource::Opening => AccountState::create_initial(self.derive_account(), Subaccount::MAIN),
            StateSource::Latest(latest) => latest.state,
            StateSource::NewSubaccount(subaccount, _) => {
                AccountState::create_initial(self.derive_account(), *subaccount)
            }
        }
    }

    /// Returns the note of each input. A dummy depends on `state_nullifier`, so that every attempt with one state has the
    /// same dummy nullifiers, and no other operation has them.
    pub(crate) fn list_notes(&self, state_nullifier: Nullifier) -> [SpentNote; NOTE_COUNT] {
        let owner = self.derive_account();
        std::array::from_fn(|index| {
            self.notes[index].clone().unwrap_or_else(|| {
                let blinding = (state_nullifier.0.to_scalar() + Scalar::from(index as u64)).into();
                SpentNote::create_account_dummy(owner, blinding)
            })
        })
    }

    /// Computes, outside the circuit, the public values and the new state after `outflow` has left the balance.
    pub(crate) fn compute_transition<const ELEMENT_COUNT: usize>(
        &self,
        context: &LedgerContext,
        outflow: u128,
    ) -> Result<(TransitionInputs<NOTE_COUNT, ELEMENT_COUNT>, AccountState), WitnessError> {
        let old_state @ AccountState { account, subaccount, counter, .. } = self.get_old_state();
        let state_nullifier =
            self.spending_key.derive_state_nullifier(account, subaccount, counter, &context.escrow_key);
        let notes = self.list_notes(state_nullifier);
        let available: u128 = notes.iter().map(|input| input.note.amount).chain([old_state.balance]).sum();
        let balance = available.checked_sub(outflow).ok_or(WitnessError::InsufficientBalance { available, outflow })?;
        let balance = Amount(balance.try_into().map_err(|_| WitnessError::BalanceOverflow(balance))?);
        let new_state = old_state.create_successor(balance, context.month, self.state_blinding);

        let tracing_key = self.tracing_secret.derive_tracing_key(account, context.month, &context.month_key);
        let ephemeral_key = self.escrow_randomness.derive_ephemeral_key();
        let balance_point = self.escrow_randomness.derive_shared_point(context.month_key.get_public_key());
        let positions = notes.each_ref().map(|input| input.path.position);
        let inputs = TransitionInputs {
            state_nullifier,
            state_commitment: new_state.commit(&self.tracing_secret),
            tracing_tag: tracing_key.derive_tag(subaccount, old_state.get_tag_index(context.month)),
            ephemeral_key,
            balance_ciphertext: tracing_key.encrypt_balance(&balance_point, balance),
            note_nullifiers: notes.each_ref().map(|input| input.derive_nullifier(&self.spending_key)),
            position_ciphertext: tracing_key.encrypt_positions(&ephemeral_key, &positions),
        };
        Ok((inputs, new_state))
    }
}
