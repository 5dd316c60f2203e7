//! Builds one attempt at a payment.

use super::Account;
use crate::instruction::generate_salt;
use crate::keys::{FirstCircuitKeys, Salt};
use crate::note_encryption::ChangeRecord;
use crate::state::PendingPayment;
use crate::{Destination, Instruction, Memo, PaymentRequest, Result, Transfer, WalletError};
use septet_account::{PaymentLabel, encrypt_note};
use septet_crypto::{Amount, EscrowPoint, FreezeRoot, GapWitness};
use septet_ledger::{Anchor, NoteTag, OutputNote, Payment, PaymentBody, Withdrawal, WithdrawalClaim};
use septet_proof::{Proof, ProveError, ProvingKey, PublicInputs, SpentNote, Witness};
use x25519_dalek::StaticSecret;

/// A function that creates payment proofs. The witness contains the spending key.
pub type Prover = fn(&ProvingKey, &PublicInputs, &Witness) -> Result<Proof, ProveError>;

/// The ledger state against which payments are proved.
pub(crate) struct PaymentContext {
    pub circuit_version: u8,
    pub anchor: Anchor,
    pub escrow_key: EscrowPoint,
    pub freeze_root: FreezeRoot,
    pub gap: GapWitness,
}

/// An attempt that lacks only its proof.
pub(crate) struct UnprovedPayment {
    body: PaymentBody,
    public_inputs: PublicInputs,
    witness: Witness,
    instruction: Instruction,
    inputs: (u64, Option<u64>),
    salt: Salt,
}

impl UnprovedPayment {
    pub fn prove(self, prover: Prover, key: &ProvingKey) -> Result<PendingPayment> {
        let proof = prover(key, &self.public_inputs, &self.witness);
        let payment = Payment { body: self.body, proof: proof.map_err(|error| WalletError::Proof(error.to_string()))? };
        Ok(PendingPayment {
            instruction: self.instruction,
            inputs: self.inputs,
            payment,
            salt: self.salt,
            is_committed: false,
        })
    }
}

impl Account {
    /// Builds an attempt with fresh randomness. The note tree must hold the paths of `inputs` at the context's anchor.
    pub(crate) fn assemble_payment(
        &self,
        context: &PaymentContext,
        instruction: Instruction,
        inputs: (u64, Option<u64>),
    ) -> Result<UnprovedPayment> {
        let transfer = &instruction.transfer;
        let previous_attempt = self.state.pending.iter().find(|pending| pending.instruction.transfer.id == transfer.id);
        let plain_label =
            if self.is_batch_confirmed == Some(true) { PaymentLabel::Confirmed } else { PaymentLabel::Plain };
        let mut salt = generate_salt(instruction.group.map_or(plain_label, PaymentLabel::Group));
        if let Some(pending) = previous_attempt {
            salt[..8].copy_from_slice(&pending.salt[..8]);
        }
        let witness = self.build_witness(context, transfer, inputs, &salt)?;
        let effects = witness.compute_effects(&context.escrow_key);
        let [change_commitment, commitment] = effects.outputs.map(|note| note.commit());
        let record = ChangeRecord {
            salt,
            change_amount: witness.change_amount,
            second_input: inputs.1,
            request_count: self.state.requests.issued_count,
            transfer: transfer.clone(),
        };
        let change = OutputNote {
            commitment: change_commitment,
            tag: self.keys.derive_change_tag(&effects.nullifiers[0]),
            ciphertext: record.encrypt(&self.keys, &change_commitment),
        };
        let memo = if let Destination::Account { memo, .. } = &transfer.destination { memo } else { &Memo::default() };
        let derive_tag =
            |request: &PaymentRequest| request.get_lookup_tag().derive_payment_tag((&effects.nullifiers[0]).into());
        let output = OutputNote {
            commitment,
            tag: instruction.request.as_ref().map_or_else(|| NoteTag(rand::random()), derive_tag),
            ciphertext: encrypt_note(
                &StaticSecret::from(rand::random::<[u8; 32]>()),
                instruction.encryption_key,
                &effects.outputs[1],
                memo,
                instruction.request.as_ref(),
            ),
        };
        let body = PaymentBody {
            ledger_id: self.identity.ledger_id,
            circuit_version: context.circuit_version,
            anchor_time_ms: context.anchor.time_ms,
            anchor: context.anchor.root,
            freeze_root: context.freeze_root,
            nullifiers: effects.nullifiers,
            outputs: [change, output],
            escrow: effects.escrow,
            withdrawal: self.build_withdrawal(transfer, &salt),
        };
        let public_inputs = body.to_public_inputs(body.compute_hash(), context.escrow_key);
        Ok(UnprovedPayment { body, public_inputs, witness, instruction, inputs, salt })
    }

    fn build_witness(
        &self,
        context: &PaymentContext,
        transfer: &Transfer,
        inputs: (u64, Option<u64>),
        salt: &Salt,
    ) -> Result<Witness> {
        let owner = self.keys.get_address().account_id;
        let positions: Vec<_> = [inputs.0].into_iter().chain(inputs.1).collect();
        let is_unspent = positions.iter().all(|position| self.state.notes.contains_key(position));
        let paths = self.state.paths.tree.compute_paths(&positions, context.anchor.note_count).filter(|_| is_unspent);
        let paths =
            paths.ok_or_else(|| WalletError::Proof("a sync has changed the inputs; repeat the command".to_owned()))?;
        let mut notes = paths.into_iter().map(|path| SpentNote { note: self.state.notes[&path.position], path });
        let create_dummy =
            || SpentNote::create_dummy(owner, self.keys.derive_dummy_blinding(&self.derive_nullifier(inputs.0)));
        let inputs = [(); 2].map(|()| notes.next().unwrap_or_else(create_dummy));
        let change_amount =
            i128::from(inputs[0].note.amount) + i128::from(inputs[1].note.amount) - i128::from(transfer.amount);
        let (recipient, amount) = match transfer.destination {
            Destination::Account { recipient, .. } => (recipient, transfer.amount),
            Destination::Split => (owner, transfer.amount),
            Destination::Withdrawal { .. } | Destination::Merge | Destination::PageList { .. } => (owner, Amount::ZERO),
        };
        Ok(Witness {
            spending_key: self.keys.get_spending_key().clone(),
            home_bank: self.identity.home_bank,
            inputs,
            change_amount: change_amount
                .try_into()
                .map(Amount)
                .map_err(|_| WalletError::Proof("the change exceeds 64 bits".to_owned()))?,
            change_blinding: self.keys.derive_change_blinding(salt),
            recipient,
            amount,
            is_output_registered: transfer.destination == Destination::Split,
            gap: context.gap.clone(),
            escrow_randomness: self.keys.derive_escrow_randomness(salt),
        })
    }

    fn build_withdrawal(&self, transfer: &Transfer, salt: &Salt) -> Option<Withdrawal> {
        let Destination::Withdrawal { paying_bank, beneficiary } = &transfer.destination else { return None };
        let blinding = self.keys.derive_beneficiary_blinding(salt);
        let beneficiary_commitment = WithdrawalClaim::commit_beneficiary(beneficiary.as_str(), &blinding);
        Some(Withdrawal {
            amount: transfer.amount.0.try_into().ok()?,
            paying_bank: *paying_bank,
            beneficiary_commitment,
        })
    }
}
