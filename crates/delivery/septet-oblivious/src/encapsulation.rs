//! The encryption of one request and its response, with DHKEM(X25519, HKDF-SHA256), HKDF-SHA256 and AES-128-GCM.

use axum::http::{Request, Response};
use bytes::Bytes;
use ohttp::{
    ClientRequest, ClientResponse, KeyConfig, SymmetricSuite,
    hpke::{Aead, Kdf, Kem},
};
use septet_ledger::ScheduledKey;

use crate::message;

const KEM: Kem = Kem::X25519Sha256;
const SUITE: SymmetricSuite = SymmetricSuite::new(Kdf::HkdfSha256, Aead::Aes128Gcm);

/// The reason why a message cannot be encoded or decoded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ObliviousError {
    /// The message exceeds the largest padded size.
    #[error("the message has {size} bytes, expected at most {max_size}")]
    TooLarge { size: usize, max_size: usize },
    /// The message does not decrypt, or is not Binary HTTP.
    #[error("the message is malformed: {0}")]
    Malformed(String),
}

impl ObliviousError {
    pub(crate) fn from_cause(cause: impl ToString) -> Self {
        Self::Malformed(cause.to_string())
    }
}

/// Returns the key identifier of the key with `index`. A gateway accepts three consecutive keys, so it is unambiguous.
pub(crate) fn get_key_id(index: u32) -> u8 {
    index as u8
}

/// Derives the key pair with `index` from `seed` by HPKE's `DeriveKeyPair`.
pub(crate) fn derive_key_config(index: u32, seed: &[u8; 32]) -> KeyConfig {
    KeyConfig::derive(get_key_id(index), KEM, vec![SUITE], seed).expect("the library supports the suite")
}

/// Returns the key configuration of `key`, in the format of section 3.1 of RFC 9458.
pub fn encode_key_config(key: &ScheduledKey) -> Vec<u8> {
    let suites = [4, SUITE.kdf().into(), SUITE.aead().into()].map(u16::to_be_bytes);
    [&[get_key_id(key.index)][..], &u16::from(KEM).to_be_bytes(), &key.public_key, suites.as_flattened()].concat()
}

/// The secret with which a client decrypts the response to one request.
pub struct ResponseDecapsulator(ClientResponse);

/// Pads and encrypts `request` to `key` in a new HPKE context.
///
/// The library draws the ephemeral key from the operating system's generator, and accepts no other.
pub fn encapsulate_request(
    key: &ScheduledKey,
    request: &Request<Bytes>,
) -> Result<(Vec<u8>, ResponseDecapsulator), ObliviousError> {
    let plaintext = message::encode_request(request)?;
    let result =
        ClientRequest::from_encoded_config(&encode_key_config(key)).and_then(|client| client.encapsulate(&plaintext));
    let (ciphertext, context) = result.map_err(ObliviousError::from_cause)?;
    Ok((ciphertext, ResponseDecapsulator(context)))
}

impl ResponseDecapsulator {
    /// Decrypts the response. It succeeds only if the holder of the gateway's key has answered this request.
    pub fn decapsulate_response(self, ciphertext: &[u8]) -> Result<Response<Bytes>, ObliviousError> {
        message::decode_response(&self.0.decapsulate(ciphertext).map_err(ObliviousError::from_cause)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encodes_the_key_configuration_as_the_library_does() {
        let config = derive_key_config(257, &[7; 32]);
        let public_key = config.encoded_public_key().unwrap().try_into().unwrap();
        let key = ScheduledKey { index: 257, public_key, path: Vec::new() };
        assert_eq!(encode_key_config(&key), config.encode().unwrap());
    }
}
