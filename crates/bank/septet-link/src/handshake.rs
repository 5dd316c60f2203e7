//! Parameters of the authenticated key exchange.

use std::time::Duration;

use commonware_codec::DecodeExt as _;
use commonware_cryptography::{ChaCha20Poly1305, ed25519, handshake::sake::Error as HandshakeError};
use commonware_stream::{SakeCups, cups, sake};
use septet_crypto::{PublicKey, SigningKey};

use crate::Protocol;

pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(15);
/// Both ends confirm fresh ephemeral keys, so a replay cannot complete a handshake whatever its timestamp. Any bound
/// would cut off a bank with a wrong clock from the reports that correct it.
const MAX_CLOCK_SKEW: Duration = Duration::from_millis(u64::MAX);
/// The version of the framing and of every protocol's messages. The handshake fails unless both ends have the same one.
///
/// A release raises it whenever it changes a message, or relies on behavior that earlier programs lack. No code
/// therefore has to serve or call an earlier program.
pub(crate) const LINK_VERSION: u16 = 2;

pub(crate) type Handshake = SakeCups<ed25519::PrivateKey, ChaCha20Poly1305>;

pub(crate) fn create_handshake(signing_key: &SigningKey) -> Handshake {
    let key_exchange = sake::Sake {
        signer: convert_signing_key(signing_key),
        synchrony_bound: MAX_CLOCK_SKEW,
        max_handshake_age: MAX_CLOCK_SKEW,
        version: sake::Version::V1,
    };
    Handshake::new(key_exchange, cups::Version::V1)
}

pub(crate) fn format_namespace<P: Protocol>() -> Vec<u8> {
    format!("septet/link/{LINK_VERSION}/{}", P::NAME).into_bytes()
}

/// Returns whether the peer signed another namespace or other keys than this end expects.
pub(crate) fn is_signature_mismatch(error: &sake::Error) -> bool {
    matches!(error, sake::Error::HandshakeError(HandshakeError::InvalidSignature))
}

/// Converts `signing_key` to commonware's type.
pub fn convert_signing_key(signing_key: &SigningKey) -> ed25519::PrivateKey {
    ed25519::PrivateKey::decode(commonware_codec::Copying(&signing_key.expose_seed()[..]))
        .expect("every 32-byte string is an Ed25519 seed")
}

/// Converts `public_key` to commonware's type.
pub fn convert_public_key(public_key: &PublicKey) -> ed25519::PublicKey {
    ed25519::PublicKey::decode(commonware_codec::Copying(&public_key.as_bytes()[..]))
        .expect("PublicKey holds a valid curve point")
}
