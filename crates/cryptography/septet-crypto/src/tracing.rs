//! The keys, tags and ciphertexts with which five banks can list one account's operations of one month.

use crate::poseidon::{Domain, WIDTH_5, absorb, hash, hash_many};
use crate::{
    AccountId, Amount, DecodeError, EscrowPoint, EscrowRandomness, FieldElement, MAX_NOTE_COUNT, Month,
    NOTE_TREE_DEPTH, Scalar, Subaccount, TracingTag,
};
use ff::Field;
use jubjub::{AffinePoint, ExtendedPoint};
use rand_core::CryptoRng;
use zeroize::{ZeroizeOnDrop, Zeroizing};

/// The width of a position in the note tree.
pub const POSITION_BITS: usize = 2 * NOTE_TREE_DEPTH;
/// The number of positions that one ciphertext element holds.
pub const POSITIONS_PER_ELEMENT: usize = 6;
/// The position of every dummy note of an account operation: the last leaf, which always stays empty.
pub const DUMMY_POSITION: u64 = MAX_NOTE_COUNT;

/// The public key `PK_month`, with the multiples that shorten its two scalar multiplications in a circuit.
///
/// [`Self::new`] takes 189 doublings and three inversions, so callers keep the result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MonthKey([EscrowPoint; 4]);

impl MonthKey {
    /// The width of the part of a scalar that each multiple serves.
    pub const PART_BITS: usize = 63;

    /// Expands `public_key`, which must be in the subgroup of `G`, as a generated key is.
    pub fn new(public_key: EscrowPoint) -> Self {
        let mut multiples = [public_key; 4];
        for index in 1..multiples.len() {
            let previous = ExtendedPoint::from(multiples[index - 1].to_affine());
            let multiple = AffinePoint::from((0..Self::PART_BITS).fold(previous, |point, _| point.double()));
            multiples[index] = multiple.try_into().expect("doubling keeps the prime-order component");
        }
        Self(multiples)
    }

    /// Returns `PK_month`.
    pub fn get_public_key(&self) -> &EscrowPoint {
        &self.0[0]
    }

    /// Returns `2^(63*i) * PK_month` for `i` from 0 to 3.
    pub fn get_multiples(&self) -> &[EscrowPoint; 4] {
        &self.0
    }
}

/// The nonzero scalar `a` that all states of one account share.
#[derive(Clone)]
pub struct TracingSecret(EscrowRandomness);

impl TracingSecret {
    /// Generates a random scalar.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self(EscrowRandomness::generate(rng))
    }

    /// Reduces a uniformly random little-endian integer.
    pub fn from_uniform_bytes(bytes: &[u8; 64]) -> Self {
        Self(EscrowRandomness::from_uniform_bytes(bytes))
    }

    /// Returns the little-endian scalar, which the prover needs.
    pub fn expose_secret(&self) -> &[u8; 32] {
        self.0.expose_secret()
    }

    /// Returns `A = a*G`, which the account's opening publishes.
    pub fn derive_tracing_point(&self) -> EscrowPoint {
        self.0.derive_ephemeral_key()
    }

    /// Returns the key of `account` for `month`, whose public key is `month_key`.
    pub fn derive_tracing_key(&self, account: AccountId, month: Month, month_key: &MonthKey) -> TracingKey {
        TracingKey::derive(&self.0.derive_shared_point(month_key.get_public_key()), account, month)
    }

    pub(crate) fn to_element(&self) -> FieldElement {
        FieldElement::from_bytes(*self.expose_secret()).expect("the order of G is below the modulus")
    }
}

/// The secret `k` of one account and month.
#[derive(Clone, ZeroizeOnDrop)]
pub struct TracingKey(FieldElement);

impl TracingKey {
    /// Hashes `month_point`, which is `a*PK_month` to the owner and `x_month*A` to the recipient of an order.
    pub fn derive(month_point: &EscrowPoint, account: AccountId, month: Month) -> Self {
        let [u, v] = month_point.to_coordinates();
        Self(hash(Domain::TracingKey, &[u, v, account.0, u64::from(month.0).into()]))
    }

    /// Returns the tag of the operation that has `index` among those of `subaccount` in the key's month.
    pub fn derive_tag(&self, subaccount: Subaccount, index: u64) -> TracingTag {
        let subaccount = u64::from(subaccount.get()).into();
        TracingTag(hash(Domain::TracingTag, &[self.0, subaccount, index.into(), FieldElement::ZERO]))
    }

    /// Returns [`Self::derive_tag`] of each key, subaccount and index, several times faster than one by one.
    pub fn derive_tags<'a>(inputs: impl IntoIterator<Item = (&'a Self, Subaccount, u64)>) -> Vec<TracingTag> {
        let to_elements = |(key, subaccount, index): (&Self, Subaccount, u64)| {
            [key.0, u64::from(subaccount.get()).into(), index.into(), FieldElement::ZERO]
        };
        let inputs = Zeroizing::new(Vec::from_iter(inputs.into_iter().map(to_elements)));
        hash_many(Domain::TracingTag, &inputs).into_iter().map(TracingTag).collect()
    }

    /// Encrypts the positions of the notes that the operation with `ephemeral_key` absorbs, dummies included.
    pub fn encrypt_positions<const NOTE_COUNT: usize, const ELEMENT_COUNT: usize>(
        &self,
        ephemeral_key: &EscrowPoint,
        positions: &[u64; NOTE_COUNT],
    ) -> [FieldElement; ELEMENT_COUNT] {
        const { assert!(ELEMENT_COUNT == NOTE_COUNT.div_ceil(POSITIONS_PER_ELEMENT) && ELEMENT_COUNT <= 4) };
        let pads = self.derive_pads(Domain::PositionPads, ephemeral_key);
        std::array::from_fn(|index| {
            let group = positions.iter().skip(index * POSITIONS_PER_ELEMENT).take(POSITIONS_PER_ELEMENT);
            let shift = Scalar::from(1 << POSITION_BITS);
            (group.rfold(Scalar::ZERO, |high, &position| high * shift + Scalar::from(position)) + pads[index]).into()
        })
    }

    /// Returns the position of each absorbed note, and `None` for each dummy.
    ///
    /// With 1 or 16 notes, a wrong key passes the range check with a probability below 2^-86.
    pub fn decrypt_positions<const NOTE_COUNT: usize, const ELEMENT_COUNT: usize>(
        &self,
        ephemeral_key: &EscrowPoint,
        ciphertext: &[FieldElement; ELEMENT_COUNT],
    ) -> Result<[Option<u64>; NOTE_COUNT], DecodeError> {
        let pads = self.derive_pads(Domain::PositionPads, ephemeral_key);
        let positions: [u64; NOTE_COUNT] = std::array::from_fn(|index| {
            let (element_index, offset) = (index / POSITIONS_PER_ELEMENT, index % POSITIONS_PER_ELEMENT);
            let bytes = (ciphertext[element_index].to_scalar() - pads[element_index]).to_bytes_le();
            let bits = offset * POSITION_BITS..(offset + 1) * POSITION_BITS;
            bits.rfold(0, |high, bit| high << 1 | u64::from(bytes[bit / 8] >> (bit % 8) & 1))
        });
        if self.encrypt_positions(ephemeral_key, &positions) != *ciphertext {
            return Err(DecodeError::new("tracing key does not decrypt the positions: the plaintext has excess bits"));
        }
        Ok(positions.map(|position| (position != DUMMY_POSITION).then_some(position)))
    }

    /// Encrypts the balance that an operation leaves. `balance_point` is `r*PK_month` to the owner and `x_month*R` to the
    /// recipient of an order. It is independent of the escrow's `S`, so a balance discloses no payment.
    pub fn encrypt_balance(&self, balance_point: &EscrowPoint, balance: Amount) -> FieldElement {
        (Scalar::from(balance.0) + self.derive_pads(Domain::BalancePad, balance_point)[0]).into()
    }

    /// Decrypts the output of [`Self::encrypt_balance`]. A wrong secret passes the range check with probability 2^-190.
    pub fn decrypt_balance(
        &self,
        balance_point: &EscrowPoint,
        ciphertext: FieldElement,
    ) -> Result<Amount, DecodeError> {
        let balance =
            FieldElement::from(ciphertext.to_scalar() - self.derive_pads(Domain::BalancePad, balance_point)[0]);
        balance.to_u64().map(Amount).ok_or_else(|| {
            DecodeError::new("tracing key and balance point do not decrypt the balance: it exceeds 64 bits")
        })
    }

    fn derive_pads(&self, domain: Domain, point: &EscrowPoint) -> [Scalar; 4] {
        let [u, v] = point.to_coordinates();
        let [_, pads @ ..] = absorb(&WIDTH_5, domain, &[self.0, u, v, FieldElement::ZERO]);
        pads
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decrypts_only_with_the_key_of_the_same_account_and_month() {
        let rng = &mut rand::rng();
        let (secret, account, month) = (TracingSecret::generate(rng), AccountId(1.into()), Month(684));
        let [month_secret, other_secret, randomness] = [(); 3].map(|()| EscrowRandomness::generate(rng));
        let owner_key = secret.derive_tracing_key(account, month, &MonthKey::new(month_secret.derive_ephemeral_key()));
        let [ephemeral_key, balance_point] = [&randomness, &other_secret].map(EscrowRandomness::derive_ephemeral_key);
        let positions = [0, 1, DUMMY_POSITION, DUMMY_POSITION - 1, 5, 1 << 41, 7];
        let position_ciphertext: [_; 2] = owner_key.encrypt_positions(&ephemeral_key, &positions);
        let balance_ciphertext = owner_key.encrypt_balance(&balance_point, Amount::MAX);

        let month_point = month_secret.derive_shared_point(&secret.derive_tracing_point());
        let court_key = TracingKey::derive(&month_point, account, month);
        assert_eq!(court_key.derive_tag(Subaccount::MAIN, 3), owner_key.derive_tag(Subaccount::MAIN, 3));
        assert_eq!(
            TracingKey::derive_tags([(&court_key, Subaccount::MAIN, 3)]),
            [owner_key.derive_tag(Subaccount::MAIN, 3)]
        );
        let expected = [Some(0), Some(1), None, Some(DUMMY_POSITION - 1), Some(5), Some(1 << 41), Some(7)];
        assert_eq!(court_key.decrypt_positions(&ephemeral_key, &position_ciphertext), Ok(expected));
        assert_eq!(court_key.decrypt_balance(&balance_point, balance_ciphertext), Ok(Amount::MAX));
        assert!(court_key.decrypt_balance(&ephemeral_key, balance_ciphertext).is_err());

        let other_keys = [
            TracingKey::derive(&other_secret.derive_shared_point(&secret.derive_tracing_point()), account, month),
            TracingKey::derive(&month_point, AccountId(2.into()), month),
            TracingKey::derive(&month_point, account, Month(685)),
        ];
        for key in other_keys {
            assert_ne!(key.derive_tag(Subaccount::MAIN, 3), owner_key.derive_tag(Subaccount::MAIN, 3));
            assert!(key.decrypt_positions::<7, 2>(&ephemeral_key, &position_ciphertext).is_err());
            assert!(key.decrypt_balance(&balance_point, balance_ciphertext).is_err());
        }
    }
}
