//! The statement of a proof, and that of the first circuit.

use septet_crypto::{
    Amount, Digest, EscrowCiphertext, EscrowPoint, FieldElement, FreezeRoot, NoteCommitment, NoteRoot, Nullifier,
    Scalar,
};

/// The public inputs of one circuit.
pub trait Instance {
    /// Number of field elements in the statement.
    const COUNT: usize;

    /// Returns the statement in the order of the circuit's input variables.
    fn list_elements(&self) -> Vec<FieldElement>;

    /// Returns [`Self::list_elements`] in the form that arithmetic uses.
    fn list_scalars(&self) -> Vec<Scalar> {
        self.list_elements().iter().map(FieldElement::to_scalar).collect()
    }
}

/// Returns the low 254 bits of `body_hash`.
pub(crate) fn truncate_binding(body_hash: &Digest) -> FieldElement {
    let mut bytes = body_hash.0;
    bytes[31] &= 0x3f;
    FieldElement::from_bytes(bytes).expect("2^254 is below the modulus")
}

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
            truncate_binding(&self.binding),
        ]
    }

    /// Returns [`Self::to_elements`] in the form that arithmetic uses.
    pub fn to_scalars(&self) -> [Scalar; Self::COUNT] {
        self.to_elements().map(|element| element.to_scalar())
    }
}

impl Instance for PublicInputs {
    const COUNT: usize = Self::COUNT;

    fn list_elements(&self) -> Vec<FieldElement> {
        self.to_elements().to_vec()
    }
}
