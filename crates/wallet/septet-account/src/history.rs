//! The entries of a wallet's history.

use crate::records::FORMAT_VERSION;
use crate::{Memo, PaymentId, PaymentLabel, PaymentRequest, RequestFingerprint, Terms};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{AccountId, Amount, DecodeError, EscrowKeystream, EscrowPoint, encoding::decode_versioned};
use septet_ledger::{NoteTag, PaymentReference, ReturnClaim, WithdrawalClaim};

/// A committed payment or withdrawal of this account.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SentPayment {
    /// The idempotency key.
    pub id: PaymentId,
    /// The operation.
    pub reference: PaymentReference,
    /// The time of its block.
    pub time_ms: u64,
    /// The position of its output, which is the second of its two leaves.
    pub position: u64,
    /// The amount, the recipient and the memo.
    pub terms: Terms,
    /// Its group, or what else the wallet has recorded with it.
    pub label: PaymentLabel,
    /// The point `S`, with which a receipt file proves the sender, the recipient and the amount.
    pub shared_point: EscrowPoint,
    /// The blinding in the claim of a withdrawal.
    pub beneficiary_blinding: Option<[u8; 32]>,
}

impl SentPayment {
    /// Returns what the paying bank needs in order to pay a withdrawal out, or `None` for a payment to an account.
    pub fn to_withdrawal_claim(&self) -> Option<WithdrawalClaim> {
        let beneficiary = self.terms.memo.to_string();
        Some(WithdrawalClaim { reference: self.reference, beneficiary, blinding: self.beneficiary_blinding? })
    }

    /// Returns the proof that the wallet's own `account_id` made a withdrawal, or `None` for a payment to an account.
    pub fn to_return_claim(&self, account_id: AccountId) -> Option<ReturnClaim> {
        let blinding = EscrowKeystream::derive(&self.shared_point.to_affine()).get_output_blinding();
        self.beneficiary_blinding.map(|_| ReturnClaim { reference: self.reference, account_id, blinding })
    }
}

/// What has created a note of this account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ReceivedKind {
    /// A payment of any account.
    Payment,
    /// A bank's deposit, or its return of a withdrawal.
    Deposit,
    /// The account's registration, whose amount is 0.
    Registration,
}

/// A payment or a deposit to this account.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceivedPayment {
    /// The operation.
    pub reference: PaymentReference,
    /// The time of its block.
    pub time_ms: u64,
    /// The kind of the operation.
    pub kind: ReceivedKind,
    /// The amount.
    pub amount: Amount,
    /// The payer's text.
    pub memo: Memo,
    /// The [`PaymentRequest::tag`] of the paid request, or else the output's tag.
    pub tag: NoteTag,
    /// The fingerprint of the request that the payer names.
    pub request_fingerprint: Option<RequestFingerprint>,
}

impl ReceivedPayment {
    /// Returns whether this pays `request`. The payer can have sent another amount than the requested one.
    pub fn is_for(&self, request: &PaymentRequest) -> bool {
        self.tag == request.tag && request.matches_payment(self.amount, &self.memo, self.request_fingerprint)
    }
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

    /// Returns the reference of the entry's operation.
    pub fn get_reference(&self) -> PaymentReference {
        let (Self::Sent(SentPayment { reference, .. }) | Self::Received(ReceivedPayment { reference, .. })) = self;
        *reference
    }

    /// Returns the time of the operation's block.
    pub fn get_time_ms(&self) -> u64 {
        let (Self::Sent(SentPayment { time_ms, .. }) | Self::Received(ReceivedPayment { time_ms, .. })) = self;
        *time_ms
    }

    /// Returns the record's key. Keys sort in ledger order, and a payment to the own address has two entries.
    pub(crate) fn get_key(&self) -> ([u8; 8], bool) {
        (self.get_reference().sequence.0.to_be_bytes(), matches!(self, Self::Received(_)))
    }
}
