//! A payer's proof of one payment.

use crate::{Result, WalletError};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{EscrowKeystream, EscrowPlaintext, EscrowPoint, Note};
use septet_ledger::{ChainLink, CommitCertificate, CommitteeChain, PaymentBody, WithChanges};
use std::fmt::Display;

/// Shows anyone the sender, recipient and amount of one committed payment, and nothing of any other.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    /// The payment.
    pub body: PaymentBody,
    /// The proof that it is committed.
    pub certificate: CommitCertificate,
    /// The point `S` that decrypts this payment's escrow.
    pub shared_point: EscrowPoint,
    /// The position of output 1, where the payee looks for it. Only the payee's wallet checks it.
    pub position: u64,
    /// The changes and restarts that lead from genesis to the checkpoint of `certificate`.
    pub committee_changes: Vec<ChainLink>,
}

fn create_error(cause: impl Display) -> WalletError {
    WalletError::InvalidInput(format!("invalid receipt: {cause}"))
}

impl Receipt {
    /// Verifies the receipt offline against `committees`, which may have only the genesis.
    ///
    /// The commitment of output 1 fixes its blinding, and so fixes `shared_point`.
    pub fn verify(&self, committees: &CommitteeChain) -> Result<EscrowPlaintext> {
        Ok(self.verify_output(committees)?.0)
    }

    /// Like [`Self::verify`], and also returns the note of output 1.
    pub(crate) fn verify_output(&self, committees: &CommitteeChain) -> Result<(EscrowPlaintext, Note)> {
        let committees = committees.to_extended(&self.committee_changes).map_err(create_error)?;
        self.certificate.verify_payment(&committees, &self.body).map_err(create_error)?;
        let keystream = EscrowKeystream::derive(&self.shared_point.to_affine());
        let plaintext = keystream.decrypt(&self.body.escrow).map_err(create_error)?;
        let (owner, amount, blinding) = (plaintext.recipient, plaintext.amount, keystream.get_output_blinding());
        let note = Note { owner, amount, is_registered: false, blinding };
        if note.commit() != self.body.outputs[1].commitment {
            return Err(create_error("the shared point does not open the payment's output"));
        }
        Ok((plaintext, note))
    }

    /// Returns the versioned encoding of a receipt file.
    pub fn to_bytes(&self) -> Vec<u8> {
        let value = (&self.body, &self.certificate, self.shared_point, self.position);
        WithChanges { value, changes: self.committee_changes.clone() }.to_bytes()
    }

    /// Decodes the output of [`Self::to_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let WithChanges { value: (body, certificate, shared_point, position), changes } =
            WithChanges::from_bytes(bytes).map_err(create_error)?;
        Ok(Self { body, certificate, shared_point, position, committee_changes: changes })
    }
}
