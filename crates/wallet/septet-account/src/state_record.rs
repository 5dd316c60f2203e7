//! The plaintext of a state ciphertext: what a wallet cannot decrypt from the rest of its own operation.

use crate::PaymentId;
use crate::ciphertext::{open_content, seal_content};
use crate::keys::Salt;
use crate::{Keys, Memo};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{NoteCommitment, Subaccount};
use septet_ledger::{STATE_CIPHERTEXT_SIZE, StateCiphertext};
use std::io;

/// What an operation does with the money that leaves its subaccount.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum RecordKind {
    /// Nothing leaves.
    Absorption,
    /// A payment or a withdrawal.
    Payment,
    /// The same, with a [`crate::PaymentLabel`] at the start of the salt.
    LabelledPayment,
    /// The output is a note for another subaccount.
    Move,
    /// Nothing leaves, and the id is a further name of a paid request.
    Alias,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct StateRecord {
    pub salt: Salt,
    /// The subaccount, and whether the account may use subaccounts other than 0 from this operation on.
    #[borsh(serialize_with = "write_chain", deserialize_with = "read_chain")]
    pub chain: (Subaccount, bool),
    #[borsh(serialize_with = "write_counter", deserialize_with = "read_counter")]
    pub counter: u64,
    #[borsh(serialize_with = "write_counter", deserialize_with = "read_counter")]
    pub index: u64,
    /// Zeros, unless `kind` is a payment or an alias.
    pub id: PaymentId,
    pub kind: RecordKind,
    /// The memo of a payment, or the beneficiary of a withdrawal.
    pub memo: Memo,
}

const COUNTER_BYTES: usize = septet_crypto::AccountState::COUNTER_BITS / 8;

const PARALLEL_FLAG: u8 = 0x80;

fn write_chain<W: io::Write>(&(subaccount, is_parallel): &(Subaccount, bool), writer: &mut W) -> io::Result<()> {
    (subaccount.get() | if is_parallel { PARALLEL_FLAG } else { 0 }).serialize(writer)
}

fn read_chain<R: io::Read>(reader: &mut R) -> io::Result<(Subaccount, bool)> {
    let byte = u8::deserialize_reader(reader)?;
    Ok((Subaccount::try_from_slice(&[byte & !PARALLEL_FLAG])?, byte & PARALLEL_FLAG != 0))
}

fn write_counter<W: io::Write>(counter: &u64, writer: &mut W) -> io::Result<()> {
    writer.write_all(&counter.to_le_bytes()[..COUNTER_BYTES])
}

fn read_counter<R: io::Read>(reader: &mut R) -> io::Result<u64> {
    let mut bytes = [0; 8];
    reader.read_exact(&mut bytes[..COUNTER_BYTES])?;
    Ok(u64::from_le_bytes(bytes))
}

impl StateRecord {
    pub fn encrypt(&self, keys: &Keys, state_commitment: &NoteCommitment) -> StateCiphertext {
        let mut ciphertext = [0; STATE_CIPHERTEXT_SIZE];
        seal_content(&keys.derive_state_key(state_commitment), self, &mut ciphertext);
        StateCiphertext(ciphertext)
    }

    pub fn decrypt(keys: &Keys, state_commitment: &NoteCommitment, ciphertext: &StateCiphertext) -> Option<Self> {
        open_content(&keys.derive_state_key(state_commitment), &ciphertext.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use septet_crypto::{BankId, encode};

    #[test]
    fn fills_the_ciphertext_in_the_documented_layout() {
        let record = StateRecord {
            salt: [1; 16],
            chain: (63.try_into().unwrap(), true),
            counter: 0x0706_0504_0302,
            index: 8,
            id: PaymentId([9; 16]),
            kind: RecordKind::LabelledPayment,
            memo: "m".repeat(Memo::MAX_BYTES).parse().unwrap(),
        };
        let fields: [&[u8]; 7] =
            [&[1; 16], &[128 + 63], &[2, 3, 4, 5, 6, 7], &[8, 0, 0, 0, 0, 0], &[9; 16], &[2, 64], &[b'm'; 64]];
        assert_eq!(encode(&record), fields.concat());

        let [keys, other_keys] = [1, 2].map(|byte| Keys::derive(&[byte; 64], BankId::ALL[0]));
        let [commitment, other_commitment] = [1, 2].map(|value: u64| NoteCommitment(value.into()));
        let ciphertext = record.encrypt(&keys, &commitment);
        assert_eq!(StateRecord::decrypt(&keys, &commitment, &ciphertext), Some(record));
        assert_eq!(StateRecord::decrypt(&other_keys, &commitment, &ciphertext), None);
        assert_eq!(StateRecord::decrypt(&keys, &other_commitment, &ciphertext), None);
    }
}
