//! Limits on what a server reads from one caller key, and on what a client decodes.

use septet_crypto::PublicKey;

/// The responses that a client decodes.
///
/// A faulty server can answer with any variant, and some are many times larger in memory than encoded.
#[derive(Clone, Debug)]
pub struct ResponseLimit {
    /// Maximum encoded size in bytes.
    pub max_size: usize,
    /// The first bytes of the expected variant.
    pub prefix: Vec<u8>,
}

impl ResponseLimit {
    /// A response of at most this size, such as a refusal, is always decoded.
    pub const UNCONDITIONAL_SIZE: usize = 4 << 10;

    /// Accepts any variant of at most `max_size` bytes.
    pub fn from_size(max_size: usize) -> Self {
        Self { max_size, prefix: Vec::new() }
    }

    pub fn accepts(&self, response: &[u8]) -> bool {
        response.len() <= Self::UNCONDITIONAL_SIZE
            || (response.len() <= self.max_size && response.starts_with(&self.prefix))
    }
}

/// A key whose holders may call a server.
#[derive(Clone, Copy, Debug)]
pub struct AllowedCaller {
    /// The key with which the caller authenticates.
    pub key: PublicKey,
    /// `None` leaves only the limits of the [`Protocol`](crate::Protocol).
    pub limits: Option<CallerLimits>,
}

impl From<PublicKey> for AllowedCaller {
    fn from(key: PublicKey) -> Self {
        Self { key, limits: None }
    }
}

/// Bounds the CPU time and the memory that another bank's requests can take.
#[derive(Clone, Copy, Debug)]
pub struct CallerLimits {
    /// A larger request closes its connection.
    pub max_request_size: usize,
    /// The rate at which the server reads large records, over all connections of the key.
    pub bytes_per_s: u32,
    /// The same for small records. Each request has at least one record.
    pub records_per_s: u32,
}
