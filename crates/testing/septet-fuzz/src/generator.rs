//! Valid encodings of any Borsh type, found by answering its decoder's reads with plausible bytes.
//!
//! A new field or variant is therefore covered without a change here.

use std::{io, sync::LazyLock};

use borsh::BorshDeserialize;
use group::{Group as _, GroupEncoding as _};
use jubjub::{AffinePoint, ExtendedPoint, SubgroupPoint};
use rand::{Rng as _, RngExt as _};
use rand_chacha::ChaCha8Rng;
use septet_crypto::{FieldElement, PublicKey, decode};

/// Bytes that are at once a field element, an Ed25519 public key and a point of Jubjub's subgroup.
static UNIVERSAL_KEY: LazyLock<[u8; 32]> = LazyLock::new(|| {
    let points = std::iter::successors(Some(SubgroupPoint::generator()), |point| Some(point.double()));
    let is_valid = |bytes: &[u8; 32]| PublicKey::from_bytes(bytes).is_ok() && FieldElement::from_bytes(*bytes).is_ok();
    points.map(|point| point.to_bytes()).find(is_valid).expect("the sequence is infinite")
});

/// Replays `reads`, and then extends them.
struct GeneratingReader<'a> {
    reads: &'a mut Vec<Vec<u8>>,
    read_count: usize,
    rng: &'a mut ChaCha8Rng,
}

impl io::Read for GeneratingReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.read_count == self.reads.len() {
            self.reads.push(generate_field(buffer.len(), self.rng));
        }
        buffer.copy_from_slice(&self.reads[self.read_count]);
        self.read_count += 1;
        Ok(buffer.len())
    }
}

fn generate_field(size: usize, rng: &mut ChaCha8Rng) -> Vec<u8> {
    match size {
        1 if rng.random() => vec![rng.random_range(0..2)],
        1 => vec![rng.random_range(0..32)],
        4 => rng.random_range(0..4u32).to_le_bytes().to_vec(),
        32 => UNIVERSAL_KEY.to_vec(),
        _ if rng.random() => vec![0; size],
        _ => {
            let mut bytes = vec![0; size];
            rng.fill_bytes(&mut bytes);
            bytes
        }
    }
}

/// Returns a valid encoding of `T`. After an error it changes the last reads and decodes again.
pub fn generate_encoding<T: BorshDeserialize>(rng: &mut ChaCha8Rng) -> Vec<u8> {
    let point = AffinePoint::from(ExtendedPoint::from(SubgroupPoint::random(&mut *rng)));
    let coordinates = [point.get_u(), point.get_v()].map(|coordinate| coordinate.to_bytes().to_vec());
    let mut reads = Vec::new();
    while T::deserialize_reader(&mut GeneratingReader { reads: &mut reads, read_count: 0, rng }).is_err() {
        match reads.last_chunk_mut::<2>() {
            Some(pair) if pair.iter().all(|read| *read == *UNIVERSAL_KEY) => *pair = coordinates.clone(),
            // The number of discarded reads has a heavy tail, since the cause can lie far before the error.
            _ => reads.truncate(reads.len().saturating_sub(1_000 / rng.random_range(1..=1_000))),
        }
    }
    reads.concat()
}

/// Returns a random value of `T`.
pub fn generate_value<T: BorshDeserialize>(rng: &mut ChaCha8Rng) -> T {
    decode(&generate_encoding::<T>(rng)).expect("the encoding is valid")
}
