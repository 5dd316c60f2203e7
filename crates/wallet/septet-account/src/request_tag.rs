//! How the tag of a payment derives from the secret tag of its request.
//!
//! It authenticates the payment's nullifier, so the payee recognizes a copy in another payment without reading it.

use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::hash_value;
use septet_ledger::NoteTag;
use septet_ledger::view::{NullifierPrefix, PaymentKey, TagPrefix};
use serde::{Deserialize, Serialize};
use std::ops::Range;

const SECRET_BYTES: usize = 12;
/// Follows the secret.
const VERSION_SUFFIX: [u8; 4] = [0, 0, 0, 2];
/// These bytes select the row of a directory, so every payment of a request has the same.
const SLOT_BYTES: Range<usize> = NoteTag::AUTHENTICATOR_BYTES..5;

/// Tells apart the requests with one secret, which two copies of a wallet can both issue. It is random.
///
/// A request without a nonce has the last four bytes of its tag as this value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(transparent)]
pub struct RequestNonce(#[serde(with = "hex")] pub [u8; 4]);

impl RequestNonce {
    /// Returns the nonce in the tag of a request.
    pub fn from_tag(tag: &NoteTag) -> Self {
        Self(*tag.0.last_chunk().expect("a tag is longer than a nonce"))
    }

    /// Returns the tag of the request that has this nonce and the secret of `tag`.
    pub fn insert_into(self, mut tag: NoteTag) -> NoteTag {
        tag.0[SECRET_BYTES..].copy_from_slice(&self.0);
        tag
    }
}

/// The tag under which a payee looks up the payments of a request. Only the payee and the payers know it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RequestTag(pub NoteTag);

impl RequestTag {
    /// Returns the tag with `secret`, which must be pseudorandom.
    pub fn from_secret(secret: &[u8; SECRET_BYTES]) -> Self {
        let mut tag = [0; 16];
        tag[..SECRET_BYTES].copy_from_slice(secret);
        tag[SECRET_BYTES..].copy_from_slice(&VERSION_SUFFIX);
        Self(NoteTag(tag))
    }

    /// Returns the tag that has the secret of `tag`, and no nonce.
    pub fn remove_nonce(tag: NoteTag) -> Self {
        Self(RequestNonce(VERSION_SUFFIX).insert_into(tag))
    }

    /// Returns the tag of output 1 in a payment of the request with `nullifier_prefix`.
    pub fn derive_payment_tag(&self, nullifier_prefix: NullifierPrefix) -> NoteTag {
        let mut tag = self.derive_public_tag();
        let authenticator = hash_value("septet/tag-authenticator/v1", &(self.0, nullifier_prefix)).0;
        tag.0[..NoteTag::AUTHENTICATOR_BYTES].copy_from_slice(&authenticator[..NoteTag::AUTHENTICATOR_BYTES]);
        tag
    }

    /// Returns a tag that differs from those of the request's payments only in the authenticator. Banks may learn it.
    pub fn derive_public_tag(&self) -> NoteTag {
        let mut tag = NoteTag(hash_value("septet/request-id/v1", &self.0).0.as_chunks().0[0]);
        tag.0[SLOT_BYTES].copy_from_slice(&self.0.0[SLOT_BYTES]);
        tag.remove_authenticator()
    }

    /// Returns whether the payment with `key` is from someone who knows this tag.
    ///
    /// A restore also meets payments that version 0.1.0 made or requested, whose tags start with the secret itself.
    pub fn is_authentic(&self, key: &PaymentKey) -> bool {
        let tags = [self.derive_payment_tag(key.nullifier_prefix), self.0];
        tags.each_ref().map(TagPrefix::from).contains(&key.tag_prefix)
    }

    /// Returns the tag with which a request without a nonce was issued, if `output_tag` is that of one of its payments.
    pub fn match_output(&self, output_tag: &NoteTag) -> Option<NoteTag> {
        if output_tag.0[..SECRET_BYTES] == self.0.0[..SECRET_BYTES] {
            return Some(*output_tag);
        }
        (output_tag.remove_authenticator() == self.derive_public_tag()).then_some(self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PREFIX: NullifierPrefix = NullifierPrefix([1; 5]);

    fn create_key(nullifier_prefix: NullifierPrefix, tag: NoteTag) -> PaymentKey {
        PaymentKey { nullifier_prefix, tag_prefix: (&tag).into() }
    }

    #[test]
    fn rejects_a_tag_in_a_payment_with_any_other_nullifier_bit() {
        let request_tag = RequestTag::from_secret(&[7; 12]);
        let tag = request_tag.derive_payment_tag(PREFIX);
        assert!(request_tag.is_authentic(&create_key(PREFIX, tag)));
        assert_eq!(request_tag.match_output(&tag), Some(request_tag.0));
        assert_eq!(RequestTag::from_secret(&[8; 12]).match_output(&tag), None);
        assert!(!request_tag.is_authentic(&create_key(PREFIX, request_tag.derive_public_tag())));
        for bit_index in 0..40 {
            let mut other_prefix = PREFIX;
            other_prefix.0[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(!request_tag.is_authentic(&create_key(other_prefix, tag)), "bit {bit_index}");
        }
    }

    #[test]
    fn finds_the_payments_of_version_0_1_0() {
        let (request_tag, old_tag) = (RequestTag::from_secret(&[7; 12]), NoteTag([7; 16]));
        assert_eq!(RequestTag::remove_nonce(old_tag), request_tag);
        for tag in [old_tag, request_tag.0] {
            assert!(request_tag.is_authentic(&create_key(PREFIX, tag)));
            assert_eq!(request_tag.match_output(&tag), Some(tag));
        }
    }
}
