//! The parts of each payment from which workers build directories.

use super::BucketKey;
use crate::{NoteTag, PaymentBody};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::Nullifier;
use std::ops::Range;

/// Most positions in one [`GetPaymentKeys`].
pub const MAX_PAYMENT_KEY_POSITIONS: u64 = 1 << 18;

/// The first bytes of a payment's nullifier 0. Unlike a tag, a nullifier is a hash that the proof fixes, so a payer
/// cannot copy these bytes from another payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct NullifierPrefix(pub [u8; 5]);

impl From<&Nullifier> for NullifierPrefix {
    fn from(nullifier: &Nullifier) -> Self {
        Self(nullifier.0.as_bytes().as_chunks().0[0])
    }
}

/// The [`BucketKey`] of a payment's output, and the next byte of its tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TagPrefix(pub BucketKey, pub u8);

impl From<&NoteTag> for TagPrefix {
    fn from(tag: &NoteTag) -> Self {
        Self(BucketKey::for_payment(tag), tag.0[size_of::<BucketKey>()])
    }
}

/// All that a wallet needs in order to decide whether it reads an output of a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PaymentKey {
    /// Identifies the payment to its payer.
    pub nullifier_prefix: NullifierPrefix,
    /// That of output 1.
    pub tag_prefix: TagPrefix,
}

impl From<&PaymentBody> for PaymentKey {
    fn from(body: &PaymentBody) -> Self {
        Self { nullifier_prefix: (&body.nullifiers[0]).into(), tag_prefix: (&body.outputs[1].tag).into() }
    }
}

/// Asks for the payments that have an output at `positions`. The result has the position of each one's output 0, and
/// its key, in ascending order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GetPaymentKeys {
    /// From 1 to [`MAX_PAYMENT_KEY_POSITIONS`] positions in the note tree.
    pub positions: Range<u64>,
}
