//! What the user asks the wallet to pay.

use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{AccountId, Address, Amount, BankId, DecodeError, Nullifier, PaymentId, hash_value};
use septet_ledger::{NoteTag, view::NullifierPrefix};
use std::{io, str::FromStr};

/// Up to 64 bytes of text that only the payer and the payee can read.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Memo(String);

impl Memo {
    /// Largest length in UTF-8 bytes.
    pub const MAX_BYTES: usize = 64;

    /// Returns the text, which another person may have chosen.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for Memo {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        if text.len() > Self::MAX_BYTES {
            let cause = format!("the text has {} bytes, expected at most {}", text.len(), Self::MAX_BYTES);
            return Err(DecodeError::new(cause));
        }
        Ok(Self(text.to_owned()))
    }
}

impl BorshSerialize for Memo {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&[self.0.len() as u8])?;
        writer.write_all(self.0.as_bytes())
    }
}

impl BorshDeserialize for Memo {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut bytes = vec![0; u8::deserialize_reader(reader)?.into()];
        reader.read_exact(&mut bytes)?;
        Ok(str::from_utf8(&bytes).map_err(DecodeError::new)?.parse()?)
    }
}

/// The values by which a payee recognizes the payment of one of its requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PaidRequest {
    /// The 12 secret bytes of the request's tag, and its nonce.
    pub name: NoteTag,
    /// The hash of the request's name and expiry.
    pub fingerprint: [u8; 8],
}

impl PaidRequest {
    const SECRET_BYTES: usize = 12;
    const VERSION_SUFFIX: [u8; 4] = [0, 0, 0, 2];
    const SLOT_END: usize = 5;

    pub(crate) fn get_nonce(&self) -> [u8; 4] {
        *self.name.0.last_chunk().expect("a tag is longer than a nonce")
    }

    /// Returns the output's tag in an operation with `state_nullifier`, as `docs/protocol/wallets.md` specifies it.
    pub(crate) fn derive_output_tag(&self, state_nullifier: &Nullifier) -> NoteTag {
        const SLOT_START: usize = NoteTag::AUTHENTICATOR_BYTES;
        let mut secret = self.name.0;
        secret[Self::SECRET_BYTES..].copy_from_slice(&Self::VERSION_SUFFIX);
        let authenticator =
            hash_value("septet/tag-authenticator/v1", &(secret, NullifierPrefix::from(state_nullifier)));
        let mut tag: [u8; 16] = hash_value("septet/request-id/v1", &secret).0.as_chunks().0[0];
        tag[..SLOT_START].copy_from_slice(&authenticator.0[..SLOT_START]);
        tag[SLOT_START..Self::SLOT_END].copy_from_slice(&secret[SLOT_START..Self::SLOT_END]);
        NoteTag(tag)
    }
}

/// Who receives an instruction's amount.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Payee {
    /// An account on the ledger.
    Account { address: Address, memo: Memo, request: Option<PaidRequest> },
    /// An account outside the ledger. `beneficiary` must be a valid [`septet_ledger::Beneficiary`].
    Withdrawal { paying_bank: BankId, beneficiary: Memo },
}

/// A payment or a withdrawal that the wallet is to make.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Instruction {
    /// The ledger accepts one operation of this account with this id.
    pub id: PaymentId,
    /// The amount, which must not be zero.
    pub amount: Amount,
    /// The recipient.
    pub payee: Payee,
    /// The ledger time after which no first attempt starts, such as the expiry of the payee's request.
    pub expiry_ms: u64,
}

/// The part of a [`Payee`] that the ledger keeps for the payer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Destination {
    /// The owner of the output.
    Account(AccountId),
    /// The bank that pays the withdrawal out.
    Withdrawal(BankId),
}

/// The values that a repeated instruction must not change.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Terms {
    /// The amount.
    pub amount: Amount,
    /// The recipient.
    pub destination: Destination,
    /// The memo of a payment, or the beneficiary of a withdrawal.
    pub memo: Memo,
}

impl Instruction {
    /// Returns the values that a repetition must not change.
    pub fn to_terms(&self) -> Terms {
        let (destination, memo) = match &self.payee {
            Payee::Account { address, memo, .. } => (Destination::Account(address.account_id), memo),
            Payee::Withdrawal { paying_bank, beneficiary } => (Destination::Withdrawal(*paying_bank), beneficiary),
        };
        Terms { amount: self.amount, destination, memo: memo.clone() }
    }
}
