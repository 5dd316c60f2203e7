//! The values that versions up to 0.3.0 wrote to change records and wallet files. Their encodings never change.

use borsh::{BorshDeserialize, BorshSerialize};
use septet_account::{Keys, Memo, PaymentId, PaymentRequest, open_content};
use septet_crypto::{AccountId, Amount, BankId, EscrowRandomness, Note, Nullifier};
use septet_ledger::{NoteTag, OutputNote, Payment, PaymentReference, Sequence};

/// The randomness of one payment attempt, from which its other secrets derive.
pub(crate) type Salt = [u8; 16];

/// The sequence number of an entry, and whether it is incoming. A payment to the own address has both keys.
pub(crate) type EntryKey = (Sequence, bool);

/// Where the amount of a payment goes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Destination {
    /// To output 1, which `recipient` owns.
    Account { recipient: AccountId, memo: Memo },
    /// Out of the ledger, through `paying_bank`.
    Withdrawal { paying_bank: BankId, beneficiary: Memo },
    /// The amount is zero, and both inputs become change.
    Merge,
    /// To a second flagged note of the payer.
    Split,
    /// The amount is zero, and these pages of 256 outputs have payments to the payer's bare address. Without pages, the
    /// payment records that its id is an alias of a paid request.
    PageList { pages: Vec<u64> },
}

/// One payment's effect on the balance.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Transfer {
    pub id: PaymentId,
    pub amount: Amount,
    pub destination: Destination,
}

impl Transfer {
    /// Returns whether the amount leaves the payer's balance.
    pub fn is_outgoing(&self) -> bool {
        matches!(self.destination, Destination::Account { .. } | Destination::Withdrawal { .. })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Event {
    Registration,
    Deposit {
        amount: Amount,
    },
    /// `tag` is the name of the paid request, or else the output's tag.
    Received {
        amount: Amount,
        memo: Memo,
        tag: NoteTag,
    },
    Sent(Transfer),
}

/// One committed operation of the account. Merges and splits have no entry.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Entry {
    pub reference: PaymentReference,
    pub time_ms: u64,
    pub event: Event,
}

/// The committed attempt of an outgoing payment.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct SentAttempt {
    pub sequence: Sequence,
    pub salt: Salt,
    /// The position of output 0, once it is located.
    pub change_position: Option<u64>,
}

/// A payment that a bank may have seen, and whose change the wallet has not located.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct PendingPayment {
    pub transfer: Transfer,
    pub encryption_key: Option<[u8; 32]>,
    pub request: Option<PaymentRequest>,
    pub inputs: (u64, Option<u64>),
    /// The latest attempt, which is also the last to expire.
    pub payment: Payment,
    pub salt: Salt,
    pub is_committed: bool,
}

/// The content of output 0: all that a restored wallet needs to know of a payment that it made.
#[derive(Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ChangeRecord {
    pub salt: Salt,
    pub change_amount: Amount,
    /// The position of input 1, unless it is a dummy.
    pub second_input: Option<u64>,
    /// The number of payment requests that the wallet had issued.
    pub request_count: u32,
    pub transfer: Transfer,
}

impl ChangeRecord {
    /// Returns the record and the change note if `output` is the account's own change.
    pub fn decrypt(keys: &Keys, output: &OutputNote) -> Option<(Self, Note)> {
        let record: Self = open_content(&keys.derive_key("change-key", &output.commitment), &output.ciphertext.0)?;
        let (owner, blinding) = (keys.get_address().account_id, keys.derive_element("change-blinding", &record.salt));
        let note = Note { owner, amount: record.change_amount, is_registered: true, blinding };
        (note.commit() == output.commitment).then_some((record, note))
    }
}

/// Returns the tag of the change of the payment whose input 0 has `nullifier`.
pub(crate) fn derive_change_tag(keys: &Keys, nullifier: &Nullifier) -> NoteTag {
    NoteTag(*keys.derive_key("change-tag", nullifier))
}

pub(crate) fn derive_escrow_randomness(keys: &Keys, salt: &Salt) -> EscrowRandomness {
    EscrowRandomness::from_uniform_bytes(&keys.derive_key("escrow-randomness", salt))
}

#[cfg(test)]
mod tests {
    use super::*;
    use septet_account::Mnemonic;
    use septet_crypto::LedgerId;

    /// A change to these values, which the protocol document repeats, would make existing seeds lose their funds.
    #[test]
    fn derives_the_documented_values() {
        let keys = Keys::derive(&Mnemonic::from_entropy(&[0; 32]).unwrap().to_seed(""), BankId::ALL[0]);
        let commitment = Note::for_registration(keys.get_address().account_id).commit();
        let nullifier = keys.get_spending_key().derive_nullifier(&commitment, 5);
        let request_tag = keys.derive_request_tag(&LedgerId(Default::default()), 1);
        let values = [
            keys.get_spending_key().expose_secret().to_string(),
            keys.get_address().account_id.to_string(),
            keys.get_address().to_string(),
            commitment.to_string(),
            nullifier.to_string(),
            derive_change_tag(&keys, &nullifier).to_string(),
            hex::encode(keys.derive_key::<32>("change-key", &commitment)),
            request_tag.0.to_string(),
            request_tag.derive_payment_tag((&nullifier).into()).to_string(),
            keys.derive_element("change-blinding", &Salt::default()).to_string(),
            derive_escrow_randomness(&keys, &Salt::default()).derive_ephemeral_key().to_string(),
        ];
        let document = include_str!("../../../../docs/protocol/wallets.md");
        assert!(values.iter().all(|value| document.contains(value)), "{values:#?}");
    }
}
