//! What only the payer knows, and the public values that follow from it.

use ff::Field;
use rand_core::CryptoRng;
use septet_crypto::poseidon::Domain;
use septet_crypto::{
    AccountId, Amount, BankId, EscrowCiphertext, EscrowKeystream, EscrowPlaintext, EscrowPoint, EscrowRandomness,
    FieldElement, GapWitness, Note, NotePath, Nullifier, Scalar, SpendingKey,
};

/// An input of a payment.
#[derive(Clone)]
pub struct SpentNote {
    /// The note, which the sender owns.
    pub note: Note,
    /// The note's path under the anchor.
    pub path: NotePath,
}

impl SpentNote {
    /// Creates a note of amount zero that is in no tree, to serve as input 1. Its nullifier is random.
    pub fn generate_dummy(owner: AccountId, rng: &mut impl CryptoRng) -> Self {
        Self::create_dummy(owner, Scalar::random(rng).into())
    }

    /// Like [`Self::generate_dummy`], with a pseudorandom `blinding`.
    pub fn create_dummy(owner: AccountId, blinding: FieldElement) -> Self {
        let note = Note { owner, amount: Amount::ZERO, is_registered: false, blinding };
        Self { note, path: NotePath::create_dummy(Domain::NoteNode, note.commit().0, 0) }
    }

    pub(crate) fn derive_nullifier(&self, spending_key: &SpendingKey) -> Nullifier {
        spending_key.derive_nullifier(&self.note.commit(), self.path.position)
    }
}

/// The private inputs of a payment proof.
#[derive(Clone)]
pub struct Witness {
    /// The sender's key.
    pub spending_key: SpendingKey,
    /// The bank that registered the sender.
    pub home_bank: BankId,
    /// The spent notes. Input 0 has the registration flag.
    pub inputs: [SpentNote; 2],
    /// The amount of output 0.
    pub change_amount: Amount,
    /// The blinding of output 0, which must be random.
    pub change_blinding: FieldElement,
    /// The owner of output 1.
    pub recipient: AccountId,
    /// The amount of output 1.
    pub amount: Amount,
    /// Whether output 1 has the registration flag, which only the sender's own note may.
    pub is_output_registered: bool,
    /// The sender's gap in the freeze list.
    pub gap: GapWitness,
    /// The escrow's randomness, which must be fresh for every attempt.
    pub escrow_randomness: EscrowRandomness,
}

/// What a payment spends, creates and escrows.
pub struct PaymentEffects {
    /// The nullifiers of both inputs.
    pub nullifiers: [Nullifier; 2],
    /// The change, then the recipient's note.
    pub outputs: [Note; 2],
    /// The escrow ciphertext.
    pub escrow: EscrowCiphertext,
}

impl Witness {
    /// Computes, outside the circuit, the values that the proof constrains.
    pub fn compute_effects(&self, escrow_key: &EscrowPoint) -> PaymentEffects {
        let sender = AccountId::derive(&self.spending_key.derive_account_key(), self.home_bank);
        let (recipient, amount) = (self.recipient, self.amount);
        let keystream = EscrowKeystream::derive(&self.escrow_randomness.derive_shared_point(escrow_key).to_affine());
        PaymentEffects {
            nullifiers: self.inputs.each_ref().map(|input| input.derive_nullifier(&self.spending_key)),
            outputs: [
                Note { owner: sender, amount: self.change_amount, is_registered: true, blinding: self.change_blinding },
                Note {
                    owner: recipient,
                    amount,
                    is_registered: self.is_output_registered,
                    blinding: keystream.get_output_blinding(),
                },
            ],
            escrow: keystream
                .encrypt(self.escrow_randomness.derive_ephemeral_key(), &EscrowPlaintext { sender, recipient, amount }),
        }
    }
}
