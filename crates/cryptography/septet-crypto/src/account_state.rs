//! The hidden state of a subaccount, and the nullifiers of states and payment ids. `docs/protocol/accounts.md`
//! specifies them.

use crate::poseidon::{Domain, hash};
use crate::{
    AccountId, Amount, DecodeError, EscrowPoint, FieldElement, NoteCommitment, Nullifier, Scalar, SpendingKey,
    TracingSecret,
};
use borsh::{BorshDeserialize, BorshSerialize};
use ff::{Field, PrimeField};
use std::io;

/// The number of one of an account's independent chains of states.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub struct Subaccount(u8);

impl Subaccount {
    /// The width of the number.
    pub const BITS: usize = 6;
    /// The number of subaccounts of each account.
    pub const COUNT: u8 = 1 << Self::BITS;
    /// The subaccount that the public opening creates. A held account can pay others only from this one.
    pub const MAIN: Self = Self(0);

    /// Returns the number.
    pub fn get(self) -> u8 {
        self.0
    }
}

impl TryFrom<u8> for Subaccount {
    type Error = DecodeError;

    fn try_from(number: u8) -> Result<Self, DecodeError> {
        if number >= Self::COUNT {
            return Err(DecodeError::new(format!("subaccount is {number}, expected less than {}", Self::COUNT)));
        }
        Ok(Self(number))
    }
}

impl BorshDeserialize for Subaccount {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(u8::deserialize_reader(reader)?.try_into()?)
    }
}

/// The period of one monthly key, in calendar months since January 1970 (UTC).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, serde::Serialize, serde::Deserialize)]
pub struct Month(pub u16);

impl Month {
    /// The width of the number.
    pub const BITS: usize = u16::BITS as usize;
}

/// The payer's idempotency key. The ledger accepts one operation for each account and id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct PaymentId(pub [u8; 16]);

impl From<PaymentId> for FieldElement {
    fn from(id: PaymentId) -> Self {
        Scalar::from_u128(u128::from_le_bytes(id.0)).into()
    }
}

/// What a subaccount holds between two operations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountState {
    /// The owner.
    pub account: AccountId,
    /// The chain to which the state belongs.
    pub subaccount: Subaccount,
    /// The money in this subaccount.
    pub balance: Amount,
    /// The number of this subaccount's operations so far.
    pub counter: u64,
    /// The month of the last operation.
    pub month: Month,
    /// The number of this subaccount's operations in `month`, which is the index of its next tracing tag there.
    pub index: u64,
    /// The randomness that hides the other fields.
    pub blinding: FieldElement,
}

impl AccountState {
    /// The width of `counter` and of `index`. Every operation appends a leaf, so both stay below 2^42.
    pub const COUNTER_BITS: usize = 48;

    /// Returns the state that precedes the first operation of `subaccount`. It is in no tree.
    pub fn create_initial(account: AccountId, subaccount: Subaccount) -> Self {
        let blinding = FieldElement::ZERO;
        Self { account, subaccount, balance: Amount::ZERO, counter: 0, month: Month(0), index: 0, blinding }
    }

    /// Returns the index of the tracing tag of an operation that consumes this state in `month`.
    pub fn get_tag_index(&self, month: Month) -> u64 {
        if month == self.month { self.index } else { 0 }
    }

    /// Returns the state that an operation in `month` creates from this one.
    #[must_use]
    pub fn create_successor(&self, balance: Amount, month: Month, blinding: FieldElement) -> Self {
        Self { balance, counter: self.counter + 1, month, index: self.get_tag_index(month) + 1, blinding, ..*self }
    }

    /// Returns the state's leaf in the note tree.
    pub fn commit(&self, tracing_secret: &TracingSecret) -> NoteCommitment {
        let fields = [
            (self.balance.0, u64::BITS as usize),
            (self.counter, Self::COUNTER_BITS),
            (self.index, Self::COUNTER_BITS),
            (self.month.0.into(), Month::BITS),
            (self.subaccount.0.into(), Subaccount::BITS),
        ];
        let packed = (fields.iter())
            .rfold(Scalar::ZERO, |high, &(value, bits)| high * Scalar::from_u128(1 << bits) + Scalar::from(value));
        let inputs = [self.account.0, tracing_secret.to_element(), packed.into(), self.blinding];
        NoteCommitment(hash(Domain::StateCommitment, &inputs))
    }
}

impl SpendingKey {
    /// Returns the nullifier of the state of `subaccount` that has `counter`. It depends on no other field, so two
    /// copies of a wallet conflict, and a restore can predict it.
    pub fn derive_state_nullifier(
        &self,
        account: AccountId,
        subaccount: Subaccount,
        counter: u64,
        escrow_key: &EscrowPoint,
    ) -> Nullifier {
        let packed = Scalar::from_u128(u128::from(counter) << Subaccount::BITS | u128::from(subaccount.0));
        self.derive_account_nullifier(Domain::StateNullifier, account, packed.into(), escrow_key)
    }

    /// Returns the nullifier of `id`, which is a [`PaymentId`] or, in an operation without one, the state nullifier.
    pub fn derive_id_nullifier(&self, account: AccountId, id: FieldElement, escrow_key: &EscrowPoint) -> Nullifier {
        self.derive_account_nullifier(Domain::IdNullifier, account, id, escrow_key)
    }

    /// `escrow_key` keeps the nullifiers of one seed on two ledgers unrelated.
    fn derive_account_nullifier(
        &self,
        domain: Domain,
        account: AccountId,
        value: FieldElement,
        escrow_key: &EscrowPoint,
    ) -> Nullifier {
        Nullifier(hash(domain, &[*self.expose_secret(), account.0, value, escrow_key.to_coordinates()[0]]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restarts_the_index_exactly_when_the_month_changes() {
        let mut state = AccountState::create_initial(AccountId(1.into()), Subaccount::MAIN);
        let indexes = [684, 684, 684, 685, 685, 690].map(|month| {
            let index = state.get_tag_index(Month(month));
            state = state.create_successor(Amount::ZERO, Month(month), FieldElement::ZERO);
            index
        });
        assert_eq!((indexes, state.counter), ([0, 1, 2, 0, 1, 0], 6));
    }

    #[test]
    fn rejects_subaccount_64() {
        assert_eq!(crate::decode::<Subaccount>(&[63]).map(Subaccount::get), Ok(63));
        let error = crate::decode::<Subaccount>(&[64]).unwrap_err();
        assert_eq!(error.to_string(), "subaccount is 64, expected less than 64");
    }
}
