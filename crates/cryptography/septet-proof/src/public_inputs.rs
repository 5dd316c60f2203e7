//! The statement of a payment proof.

use septet_crypto::{
    Amount, Digest, EscrowCiphertext, EscrowPoint, FieldElement, FreezeRoot, NoteCommitment, NoteRoot, Nullifier,
    Scalar,
};

/// Everything that a bank knows when it verifies a payment's proof.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PublicInputs {
    /// The note root under which the inputs exist.
    pub anchor: NoteRoot,
    /// The freeze root under which the sender is not frozen.
    pub freeze_root: FreezeRoot,
    /// The nullifiers of both inputs.
    pub nullifiers: [Nullifier; 2],
    /// The change, then the recipient's note.
    pub commitments: [NoteCommitment; 2],
    /// The amount that leaves the ledger.
    pub withdrawal_amount: Amount,
    /// The consortium's escrow key `PK`.
    pub escrow_key: EscrowPoint,
    /// Sender, recipient and amount, encrypted to `escrow_key`.
    pub escrow: EscrowCiphertext,
    /// The hash of the payment's body. The proof binds its low 254 bits.
    pub binding: Digest,
}

impl PublicInputs {
    /// Number of field elements in the statement.
    pub const COUNT: usize = 15;

    /// Returns the statement in the order of the circuit's input variables.
    pub fn to_elements(&self) -> [FieldElement; Self::COUNT] {
        let [key_u, key_v] = self.escrow_key.to_coordinates();
        let [ephemeral_u, ephemeral_v] = self.escrow.ephemeral_key.to_coordinates();
        let mut binding = self.binding.0;
        binding[31] &= 0x3f;
        [
            self.anchor.0,
            self.freeze_root.0,
            self.nullifiers[0].0,
            self.nullifiers[1].0,
            self.commitments[0].0,
            self.commitments[1].0,
            self.withdrawal_amount.into(),
            key_u,
            key_v,
            ephemeral_u,
            ephemeral_v,
            self.escrow.elements[0],
            self.escrow.elements[1],
            self.escrow.elements[2],
            FieldElement::from_bytes(binding).expect("2^254 is below the modulus"),
        ]
    }

    /// Returns [`Self::to_elements`] in the form that arithmetic uses.
    pub fn to_scalars(&self) -> [Scalar; Self::COUNT] {
        self.to_elements().map(|element| element.to_scalar())
    }
}
