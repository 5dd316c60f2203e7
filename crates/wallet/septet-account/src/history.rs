//! The entries of a wallet's history.

use crate::records::FORMAT_VERSION;
use crate::{Memo, Terms};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{Amount, DecodeError, EscrowPoint, PaymentId, encoding::decode_versioned};
use septet_ledger::{NoteTag, PaymentReference, Sequence};

/// A committed payment or withdrawal of this account.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SentPayment {
    /// The idempotency key.
    pub id: PaymentId,
    /// The operation.
    pub reference: PaymentReference,
    /// The amount, the recipient and the memo.
    pub terms: Terms,
    /// The point `S`, with which a receipt file proves the sender, the recipient and the amount.
    pub shared_point: EscrowPoint,
    /// The blinding in the claim of a withdrawal.
    pub beneficiary_blinding: Option<[u8; 32]>,
}

/// A payment or a deposit to this account.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceivedPayment {
    /// The operation.
    pub reference: PaymentReference,
    /// The position of the note, which is credited once.
    pub position: u64,
    /// The amount.
    pub amount: Amount,
    /// The payer's text.
    pub memo: Memo,
    /// The output's tag, which derives from the paid request if there is one.
    pub tag: NoteTag,
    /// The fingerprint of the request that the payer names.
    pub request_fingerprint: Option<[u8; 8]>,
    /// The nonce of that request.
    pub request_nonce: Option<[u8; 4]>,
}

/// The value of a record of [`crate::Table::History`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum HistoryEntry {
    /// Money has left the account.
    Sent(SentPayment),
    /// Money has entered the account.
    Received(ReceivedPayment),
}

impl HistoryEntry {
    /// Decodes the value of a record.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode_versioned(FORMAT_VERSION, bytes)
    }

    /// Returns the record's key. Keys sort in ledger order, and a payment to the own address has two entries.
    pub(crate) fn get_key(&self) -> ([u8; 8], bool) {
        let (Sequence(sequence), is_received) = match self {
            Self::Sent(payment) => (payment.reference.sequence, false),
            Self::Received(payment) => (payment.reference.sequence, true),
        };
        (sequence.to_be_bytes(), is_received)
    }
}
