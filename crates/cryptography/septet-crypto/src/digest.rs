//! Domain-separated SHA-256.

use borsh::{BorshDeserialize, BorshSerialize};
use sha2::{Digest as _, Sha256};

/// A SHA-256 output.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Digest(pub [u8; 32]);

crate::impl_hex_format!(Digest);

/// Computes `SHA-256(length of domain as one byte || domain || data)`.
#[derive(Clone)]
pub struct Hasher(Sha256);

impl Hasher {
    /// Starts a hash. Each use has its own `domain`, of the form `septet/<purpose>/v1`.
    pub fn new(domain: &'static str) -> Self {
        let length = u8::try_from(domain.len()).expect("domain is shorter than 256 bytes");
        Self(Sha256::new().chain_update([length]).chain_update(domain))
    }

    /// Appends `bytes` without a length prefix.
    pub fn update(&mut self, bytes: &[u8]) -> &mut Self {
        self.0.update(bytes);
        self
    }

    /// Appends the canonical encoding of `value`.
    pub fn update_value<T: BorshSerialize + ?Sized>(&mut self, value: &T) -> &mut Self {
        value.serialize(self).expect("every encoded collection has fewer than 2^32 elements");
        self
    }

    /// Returns the hash of everything appended so far.
    pub fn finalize(&self) -> Digest {
        Digest(self.0.clone().finalize().into())
    }
}

impl std::io::Write for Hasher {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.update(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

/// Hashes the canonical encoding of `value` under `domain`.
pub fn hash_value<T: BorshSerialize + ?Sized>(domain: &'static str, value: &T) -> Digest {
    Hasher::new(domain).update_value(value).finalize()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn separates_domain_from_data() {
        assert_eq!(hash_value("ab", b"c").0, <[u8; 32]>::from(Sha256::digest(b"\x02abc")));
        assert_ne!(hash_value("ab", b"c"), hash_value("a", b"bc"));
    }
}
