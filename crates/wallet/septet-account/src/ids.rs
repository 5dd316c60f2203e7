//! The ids by which a wallet pays once, and the labels that it keeps with a payment.

use crate::PaymentRequest;
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{AccountId, hash_value};
use std::ops::RangeInclusive;

/// The idempotency key of a payment: a wallet pays each id at most once, also after a restore.
///
/// It consists of two keys. The request key identifies the paid request, and the caller key the caller's name for the
/// payment. A payment that has only one of those takes both keys from it. An id is paid if either key is.
///
/// The ledger compares the request key by the id nullifier, and the caller key by the nullifier of a dummy note.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct PaymentId(pub [u8; 16]);

septet_crypto::impl_hex_format!(PaymentId);

impl PaymentId {
    /// Generates the id of a payment without a name.
    pub fn generate() -> Self {
        Self(rand::random())
    }

    /// Derives an id from any value by which the caller identifies the payment.
    pub fn derive(key: &(impl BorshSerialize + ?Sized)) -> Self {
        Self(hash_value("septet/payment-id/v1", key).0.as_chunks().0[0])
    }

    /// Derives the id of the payment or withdrawal that the user calls `name`.
    pub fn from_name(name: &str) -> Self {
        Self::derive(&("name", name))
    }

    /// Derives the id of the row with `index` among those of a batch that pay `account_id`.
    pub fn from_batch_row(batch_name: &str, account_id: AccountId, index: u32) -> Self {
        Self::derive(&("batch", batch_name, Some(account_id), index))
    }

    /// Derives the id of the payment of `request` without a name.
    pub fn from_request(request: &PaymentRequest) -> Self {
        Self::derive(&("request", request))
    }

    /// Combines the request key and the caller key.
    pub fn from_keys(request_key: [u8; 8], caller_key: [u8; 8]) -> Self {
        Self([request_key, caller_key].as_flattened().as_chunks().0[0])
    }

    /// Returns the request key and the caller key.
    pub fn to_keys(self) -> [[u8; 8]; 2] {
        let keys = self.0.as_chunks().0;
        [keys[0], keys[1]]
    }

    /// Returns the key that identifies the paid request.
    pub fn get_request_key(self) -> [u8; 8] {
        self.to_keys()[0]
    }

    /// Returns the id whose nullifier the ledger accepts once. It has only the request key, so that no copy of the wallet
    /// can pay a request again under another name.
    pub fn to_ledger_id(self) -> septet_crypto::PaymentId {
        septet_crypto::PaymentId(Self::from_keys(self.get_request_key(), [0; 8]).0)
    }

    /// Returns whether this id gives the request of `other` another name.
    pub(crate) fn is_alias_of(self, other: Self) -> bool {
        self.get_request_key() == other.get_request_key() && self != other
    }

    /// Returns the alias that records this id as a marker. No payment has its two equal keys.
    pub(crate) fn to_marker(self) -> Self {
        Self::from_keys(self.get_caller_key(), self.get_caller_key())
    }

    /// Returns the key that identifies the caller's name for the payment.
    pub fn get_caller_key(self) -> [u8; 8] {
        self.to_keys()[1]
    }

    /// Returns the ids that have the same request key.
    pub fn to_request_range(self) -> RangeInclusive<Self> {
        Self::from_keys(self.to_keys()[0], [0; 8])..=Self::from_keys(self.to_keys()[0], [u8::MAX; 8])
    }
}

/// Identifies related payments, such as the refunds of one sale. A restore recovers it, and no bank sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct PaymentGroup([u8; 6]);

impl PaymentGroup {
    /// Derives a group from the caller's own name for it.
    pub fn derive(key: &(impl BorshSerialize + ?Sized)) -> Self {
        Self(*hash_value("septet/payment-group/v1", key).0[2..].first_chunk().expect("a digest has 32 bytes"))
    }

    /// Derives the group of the refunds of the sale whose payment request is `uri`.
    pub fn from_sale(uri: &str) -> Self {
        Self::derive(&("shop", "sale", uri))
    }
}

/// What a payer's own record on the ledger says of a payment, besides its id and its terms.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PaymentLabel {
    /// Nothing.
    #[default]
    Plain,
    /// It belongs to this group.
    Group(PaymentGroup),
    /// It is a row of a batch that the user has confirmed as new.
    Confirmed,
    /// A version up to 0.2.0 made it, and recorded no label.
    Unmarked,
}

impl PaymentLabel {
    const GROUP_MARKER: [u8; 2] = [0x67, 0x01];
    const PLAIN_MARKER: [u8; 4] = [0x67, 0x02, 0, 0];
    const CONFIRMED_MARKER: [u8; 4] = [0x67, 0x02, 0, 1];

    /// Reads the label at the start of a payment's `salt`. One in 65,536 of versions up to 0.2.0 has a random group.
    pub fn from_first_circuit_salt(salt: &[u8; 16]) -> Self {
        match salt.strip_prefix(&Self::GROUP_MARKER).and_then(<[u8]>::first_chunk) {
            Some(group) => Self::Group(PaymentGroup(*group)),
            None if salt.starts_with(&Self::PLAIN_MARKER) => Self::Plain,
            None if salt.starts_with(&Self::CONFIRMED_MARKER) => Self::Confirmed,
            None => Self::Unmarked,
        }
    }

    /// Overwrites at most the first 8 bytes of `salt` with the label.
    pub fn write_into_salt(self, salt: &mut [u8; 16]) {
        let prefix = match self {
            Self::Plain => Self::PLAIN_MARKER.to_vec(),
            Self::Group(PaymentGroup(group)) => [Self::GROUP_MARKER.as_slice(), &group].concat(),
            Self::Confirmed => Self::CONFIRMED_MARKER.to_vec(),
            Self::Unmarked => Vec::new(),
        };
        salt[..prefix.len()].copy_from_slice(&prefix);
    }

    /// Returns the group, if the label is one.
    pub fn get_group(self) -> Option<PaymentGroup> {
        if let Self::Group(group) = self { Some(group) } else { None }
    }
}
