//! Parameters of the authenticated key exchange.

use std::time::Duration;

use commonware_codec::DecodeExt as _;
use commonware_cryptography::{ChaCha20Poly1305, ed25519};
use commonware_stream::{SakeCups, cups, sake};
use septet_crypto::{PublicKey, SigningKey};

use crate::Protocol;

pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(15);
/// Both ends confirm fresh ephemeral keys, so a replay cannot complete a handshake whatever its timestamp. Any bound
/// would cut off a bank with a wrong clock from the reports that correct it.
const MAX_CLOCK_SKEW: Duration = Duration::from_millis(u64::MAX);
const FRAMING_VERSION: u16 = 1;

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
    format!("septet/link/{FRAMING_VERSION}/{}/{}", P::NAME, P::VERSION).into_bytes()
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
