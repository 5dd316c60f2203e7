//! The public and private inputs of an account operation.

use crate::public_inputs::truncate_binding;
use crate::{Instance, LedgerContext, StateSource, TransitionInputs, TransitionWitness, WitnessError};
use septet_crypto::{
    AccountId, AccountState, Amount, Digest, EscrowKeystream, EscrowPlaintext, EscrowPoint, FieldElement, FreezeRoot,
    FreezeWitness, Note, NoteCommitment, Nullifier, PaymentId,
};

/// What an account operation publishes of its state and its one note input.
pub type AccountTransition = TransitionInputs<1, 1>;

/// The kind of an account operation, with the public values of that kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AccountMode {
    /// The sender is hidden, and has a gap or a hold under `freeze_root`.
    Private { freeze_root: FreezeRoot, withdrawal_amount: Amount },
    /// The first operation of `account`. It pays nothing, and proves knowledge of the logarithm of `tracing_point`.
    Opening { account: AccountId, tracing_point: EscrowPoint },
    /// `account` destroys `amount`, and pays nothing.
    Burn { account: AccountId, amount: Amount },
}

/// Everything that a bank knows when it verifies an account operation's proof.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AccountInputs {
    /// The anchor and the keys.
    pub context: LedgerContext,
    /// The consumed and the new state, and the absorbed note.
    pub transition: AccountTransition,
    /// The nullifier of the payment's id.
    pub id_nullifier: Nullifier,
    /// The recipient's note.
    pub output_commitment: NoteCommitment,
    /// Sender, recipient and amount, encrypted to the escrow key with the transition's `R`.
    pub escrow_ciphertext: [FieldElement; 3],
    /// The kind of operation.
    pub mode: AccountMode,
    /// The hash of the operation's body. The proof binds its low 254 bits.
    pub binding: Digest,
}

impl Instance for AccountInputs {
    const COUNT: usize = AccountTransition::COUNT + 14;

    fn list_elements(&self) -> Vec<FieldElement> {
        let (zero, one) = (FieldElement::ZERO, FieldElement::from(1));
        // public_amount, freeze_root, is_public, public_account, is_opening, A.u and A.v.
        let mode = match self.mode {
            AccountMode::Private { freeze_root, withdrawal_amount } => {
                [withdrawal_amount.into(), freeze_root.0, zero, zero, zero, zero, zero]
            }
            AccountMode::Opening { account, tracing_point } => {
                let [u, v] = tracing_point.to_coordinates();
                [zero, zero, one, account.0, one, u, v]
            }
            AccountMode::Burn { account, amount } => [amount.into(), zero, one, account.0, zero, zero, zero],
        };
        [
            &self.transition.to_elements(&self.context)[..],
            &[self.id_nullifier.0, self.output_commitment.0],
            &self.escrow_ciphertext,
            &mode,
            &[self.context.escrow_key.to_coordinates()[1], truncate_binding(&self.binding)],
        ]
        .concat()
    }
}

/// What a private operation takes from the balance. One that pays nothing has the sender as `recipient`, and no amounts.
#[derive(Clone)]
pub struct Transfer {
    /// The idempotency key, if the ledger must refuse a repetition.
    pub id: Option<PaymentId>,
    /// The owner of the output.
    pub recipient: AccountId,
    /// The amount of the output.
    pub amount: Amount,
    /// The amount that leaves the ledger.
    pub withdrawal_amount: Amount,
    /// The sender's leaf in the freeze tree.
    pub freeze_witness: FreezeWitness,
}

/// What an account operation does besides its transition.
#[derive(Clone)]
pub enum AccountAction {
    /// A private operation.
    Transfer(Box<Transfer>),
    /// The public opening. The transition's source must be [`StateSource::Opening`].
    Opening,
    /// The public destruction of an amount that a court has seized.
    Burn(Amount),
}

/// The private inputs of an account operation's proof.
#[derive(Clone)]
pub struct AccountWitness {
    /// The consumed state and the absorbed note.
    pub transition: TransitionWitness<1>,
    /// The payment, opening or burn.
    pub action: AccountAction,
}

/// What an account operation publishes and creates.
pub struct AccountEffects {
    /// The public inputs. The caller sets the binding once it has built the body.
    pub inputs: AccountInputs,
    /// The state that the sender keeps.
    pub new_state: AccountState,
    /// The recipient's note.
    pub output: Note,
}

impl AccountWitness {
    /// Computes, outside the circuit, the values that the proof constrains.
    pub fn compute_effects(&self, context: &LedgerContext) -> Result<AccountEffects, WitnessError> {
        let TransitionWitness { spending_key, tracing_secret, source, escrow_randomness, .. } = &self.transition;
        if matches!(source, StateSource::Opening) != matches!(self.action, AccountAction::Opening) {
            return Err(WitnessError::InconsistentOpening);
        }
        let plaintext @ EscrowPlaintext { sender: account, recipient, amount } = self.get_escrow_plaintext();
        let (mode, public_amount) = match &self.action {
            AccountAction::Transfer(transfer) => {
                let freeze_root = transfer.freeze_witness.compute_root().ok_or(WitnessError::InconsistentFreezePath)?;
                let withdrawal_amount = transfer.withdrawal_amount;
                (AccountMode::Private { freeze_root, withdrawal_amount }, withdrawal_amount)
            }
            AccountAction::Opening => {
                (AccountMode::Opening { account, tracing_point: tracing_secret.derive_tracing_point() }, Amount::ZERO)
            }
            &AccountAction::Burn(amount) => (AccountMode::Burn { account, amount }, amount),
        };
        let (transition, new_state): (AccountTransition, _) =
            self.transition.compute_transition(context, [amount, public_amount].into_iter().sum())?;

        let keystream =
            EscrowKeystream::derive(&escrow_randomness.derive_shared_point(&context.escrow_key).to_affine());
        let output = Note { owner: recipient, amount, is_registered: false, blinding: keystream.get_output_blinding() };
        let id = self.get_id(transition.state_nullifier);
        let inputs = AccountInputs {
            context: *context,
            id_nullifier: spending_key.derive_id_nullifier(account, id, &context.escrow_key),
            output_commitment: output.commit(),
            escrow_ciphertext: keystream.encrypt(transition.ephemeral_key, &plaintext).elements,
            transition,
            mode,
            binding: Digest::default(),
        };
        Ok(AccountEffects { inputs, new_state, output })
    }

    pub(crate) fn get_transfer(&self) -> Option<&Transfer> {
        if let AccountAction::Transfer(transfer) = &self.action { Some(transfer) } else { None }
    }

    pub(crate) fn get_escrow_plaintext(&self) -> EscrowPlaintext {
        let sender = self.transition.derive_account();
        let (recipient, amount) =
            self.get_transfer().map_or((sender, Amount::ZERO), |transfer| (transfer.recipient, transfer.amount));
        EscrowPlaintext { sender, recipient, amount }
    }

    /// An operation without an id takes `state_nullifier` as its id, which no other accepted operation has.
    pub(crate) fn get_id(&self, state_nullifier: Nullifier) -> FieldElement {
        self.get_transfer().and_then(|transfer| transfer.id).map_or(state_nullifier.0, FieldElement::from)
    }
}
