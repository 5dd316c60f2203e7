//! The transfer of a proving key to or from a worker, in parts.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::Digest;
use septet_link::Client;
use septet_proof::ProvingKey;

use super::worker::{WorkerProtocol, WorkerRequest, WorkerResponse};

const CALL_TIMEOUT: Duration = Duration::from_secs(10);

/// Consecutive bytes of an encoded proving key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProvingKeyPart {
    /// The hash of the whole key.
    pub hash: Digest,
    /// The index of the first of `bytes` within the key.
    pub offset: u64,
    /// [`Self::SIZE`] bytes, or fewer in the last part.
    pub bytes: Vec<u8>,
}

impl ProvingKeyPart {
    /// A larger part would delay the batches that share its connection.
    pub const SIZE: usize = 256 << 10;

    /// Appends the part to `key`, and returns whether the key with `expected_hash` is complete.
    ///
    /// Returns `None` if the part does not continue `key`, or if the result is too large or has another hash.
    pub fn append_to(&self, key: &mut Vec<u8>, expected_hash: &Digest) -> Option<bool> {
        let size = key.len() + self.bytes.len();
        if self.offset != key.len() as u64 || self.bytes.len() > Self::SIZE || size > ProvingKey::MAX_ENCODED_SIZE {
            return None;
        }
        key.extend(&self.bytes);
        let is_last = self.bytes.len() < Self::SIZE;
        (!is_last || ProvingKey::hash_bytes(key) == *expected_hash).then_some(is_last)
    }
}

/// Gives the encoded `key` to a `worker` of the caller's own bank. Returns whether that worker has stored it.
pub async fn upload_proving_key(worker: &Client<WorkerProtocol>, key: &[u8]) -> bool {
    let hash = ProvingKey::hash_bytes(key);
    for offset in (0..=key.len()).step_by(ProvingKeyPart::SIZE) {
        let bytes = key[offset..key.len().min(offset + ProvingKeyPart::SIZE)].to_vec();
        let request = WorkerRequest::StoreProvingKeyPart(ProvingKeyPart { hash, offset: offset as u64, bytes });
        match worker.call(request, CALL_TIMEOUT).await {
            Ok(WorkerResponse::ProvingKeyStored) => return true,
            Ok(WorkerResponse::Pending) => {}
            _ => break,
        }
    }
    false
}

/// Returns the encoded key with `hash`, if `worker` supplies it. The caller sets the timeout.
pub async fn download_proving_key(worker: &Client<WorkerProtocol>, hash: &Digest) -> Option<Vec<u8>> {
    let mut key = Vec::new();
    loop {
        let request = WorkerRequest::GetProvingKeyPart { hash: *hash, offset: key.len() as u64 };
        let WorkerResponse::ProvingKeyPart(part) = worker.call(request, CALL_TIMEOUT).await.ok()? else { return None };
        if part.append_to(&mut key, hash)? {
            return Some(key);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_only_consecutive_parts_with_the_expected_hash() {
        let expected = vec![7; ProvingKeyPart::SIZE];
        let hash = ProvingKey::hash_bytes(&expected);
        let append = |key: &mut Vec<u8>, offset, bytes: &[u8]| {
            ProvingKeyPart { hash, offset: offset as u64, bytes: bytes.to_vec() }.append_to(key, &hash)
        };
        let mut key = Vec::new();
        assert_eq!(append(&mut key, 1, &expected), None);
        assert_eq!(append(&mut key, 0, &vec![7; ProvingKeyPart::SIZE + 1]), None);
        assert_eq!(append(&mut key, 0, &expected), Some(false));
        assert_eq!(append(&mut key.clone(), expected.len(), &[7]), None);
        assert_eq!(append(&mut key, expected.len(), &[]), Some(true));
        assert_eq!(key, expected);
    }
}
