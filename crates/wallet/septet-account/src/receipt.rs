//! A payer's proof of one payment.

use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{DecodeError, EscrowCiphertext, EscrowKeystream, EscrowPlaintext, EscrowPoint, Note, encoding};
use septet_ledger::{ChainLink, CommitCertificate, CommitteeChain, Operation, OutputNote, WithChanges};
use std::fmt::Display;

/// The format of the receipt of an account operation. Formats 1 and 2 hold a payment of the first circuit.
const ACCOUNT_FORMAT_VERSION: u8 = 3;

type Result<T> = std::result::Result<T, DecodeError>;

/// Shows anyone the sender, recipient and amount of one committed payment, and nothing of any other.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    /// An account operation, or a payment of the first circuit.
    pub operation: Operation,
    /// The proof that it is committed.
    pub certificate: CommitCertificate,
    /// The point `S` that decrypts this payment's escrow.
    pub shared_point: EscrowPoint,
    /// The position of the output, where the payee looks for it. Only the payee's wallet checks it.
    pub position: u64,
    /// The changes and restarts that lead from genesis to the checkpoint of `certificate`.
    pub committee_changes: Vec<ChainLink>,
}

fn create_error(cause: impl Display) -> DecodeError {
    DecodeError::new(format!("invalid receipt: {cause}"))
}

impl Receipt {
    /// Verifies the receipt offline against `committees`, which may have only the genesis.
    ///
    /// The commitment of the output fixes its blinding, and so fixes `shared_point`.
    pub fn verify(&self, committees: &CommitteeChain) -> Result<EscrowPlaintext> {
        Ok(self.verify_output(committees)?.0)
    }

    /// Like [`Self::verify`], and also returns the note of the output.
    pub fn verify_output(&self, committees: &CommitteeChain) -> Result<(EscrowPlaintext, Note)> {
        let committees = committees.to_extended(&self.committee_changes).map_err(create_error)?;
        self.certificate.verify_operation(&committees, &self.operation).map_err(create_error)?;
        let (escrow, output) = self.get_escrow()?;
        let keystream = EscrowKeystream::derive(&self.shared_point.to_affine());
        let plaintext = keystream.decrypt(&escrow).map_err(create_error)?;
        let (owner, amount, blinding) = (plaintext.recipient, plaintext.amount, keystream.get_output_blinding());
        let note = Note { owner, amount, is_registered: false, blinding };
        if note.commit() != output.commitment {
            return Err(create_error("the shared point does not open the payment's output"));
        }
        Ok((plaintext, note))
    }

    fn get_escrow(&self) -> Result<(EscrowCiphertext, &OutputNote)> {
        let escrow = self.operation.to_proven_body().and_then(|body| body.get_escrow());
        escrow.ok_or_else(|| create_error("the operation is not a payment"))
    }

    /// Returns the versioned encoding of a receipt file.
    pub fn to_bytes(&self) -> Vec<u8> {
        let Operation::Payment(body) = &self.operation else {
            return encoding::encode_versioned(ACCOUNT_FORMAT_VERSION, self);
        };
        let value = (body, &self.certificate, self.shared_point, self.position);
        WithChanges { value, changes: self.committee_changes.clone() }.to_bytes()
    }

    /// Decodes the output of [`Self::to_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        if bytes.first() == Some(&ACCOUNT_FORMAT_VERSION) {
            return encoding::decode_versioned(ACCOUNT_FORMAT_VERSION, bytes).map_err(create_error);
        }
        let WithChanges { value: (body, certificate, shared_point, position), changes } =
            WithChanges::from_bytes(bytes).map_err(create_error)?;
        let operation = Operation::Payment(body);
        Ok(Self { operation, certificate, shared_point, position, committee_changes: changes })
    }
}
