//! The secrets of a payment of the first circuit.

use septet_account::Keys;
use septet_crypto::{EscrowRandomness, FieldElement, NoteCommitment, Nullifier};
use septet_ledger::NoteTag;
use zeroize::Zeroizing;

/// The fresh randomness of one payment attempt, from which its other secrets derive.
pub(crate) type Salt = [u8; 16];

/// The derivations that only the first circuit uses.
pub(crate) trait FirstCircuitKeys {
    /// Returns the tag of the change of the payment whose input 0 has `nullifier`.
    fn derive_change_tag(&self, nullifier: &Nullifier) -> NoteTag;
    fn derive_change_key(&self, commitment: &NoteCommitment) -> Zeroizing<[u8; 32]>;
    /// Every attempt has the same dummy, as it would have the same real input 1.
    fn derive_dummy_blinding(&self, first_nullifier: &Nullifier) -> FieldElement;
    fn derive_change_blinding(&self, salt: &Salt) -> FieldElement;
    fn derive_escrow_randomness(&self, salt: &Salt) -> EscrowRandomness;
}

impl FirstCircuitKeys for Keys {
    fn derive_change_tag(&self, nullifier: &Nullifier) -> NoteTag {
        NoteTag(*self.derive_key("change-tag", nullifier))
    }

    fn derive_change_key(&self, commitment: &NoteCommitment) -> Zeroizing<[u8; 32]> {
        self.derive_key("change-key", commitment)
    }

    fn derive_dummy_blinding(&self, first_nullifier: &Nullifier) -> FieldElement {
        self.derive_element("dummy-blinding", first_nullifier)
    }

    fn derive_change_blinding(&self, salt: &Salt) -> FieldElement {
        self.derive_element("change-blinding", salt)
    }

    fn derive_escrow_randomness(&self, salt: &Salt) -> EscrowRandomness {
        EscrowRandomness::from_uniform_bytes(&self.derive_key("escrow-randomness", salt))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use septet_account::Mnemonic;
    use septet_crypto::{BankId, LedgerId};

    /// A change to these values, which the protocol document repeats, would make existing seeds lose their funds.
    #[test]
    fn derives_the_documented_values() {
        let keys = Keys::derive(&Mnemonic::from_entropy(&[0; 32]).unwrap().to_seed(""), BankId::ALL[0]);
        let commitment = septet_crypto::Note::for_registration(keys.get_address().account_id).commit();
        let nullifier = keys.get_spending_key().derive_nullifier(&commitment, 5);
        let request_tag = keys.derive_request_tag(&LedgerId(Default::default()), 1);
        let values = [
            keys.get_spending_key().expose_secret().to_string(),
            keys.get_address().account_id.to_string(),
            keys.get_address().to_string(),
            commitment.to_string(),
            nullifier.to_string(),
            keys.derive_change_tag(&nullifier).to_string(),
            hex::encode(keys.derive_change_key(&commitment)),
            request_tag.0.to_string(),
            request_tag.derive_payment_tag((&nullifier).into()).to_string(),
            keys.derive_change_blinding(&[0; 16]).to_string(),
            keys.derive_escrow_randomness(&[0; 16]).derive_ephemeral_key().to_string(),
        ];
        let document = include_str!("../../../../docs/protocol/wallets.md");
        assert!(values.iter().all(|value| document.contains(value)), "{values:#?}");
    }
}
