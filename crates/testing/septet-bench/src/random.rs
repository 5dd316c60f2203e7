//! Reproducible randomness.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use septet_crypto::{FieldElement, hash_value};

/// Returns the generator for item `index` of `purpose`. Generators with different arguments are independent.
pub fn derive_rng(seed: u64, purpose: &str, index: u64) -> ChaCha8Rng {
    ChaCha8Rng::from_seed(hash_value("septet/bench-rng/v1", &(seed, purpose, index)).0)
}

/// Returns the field element that the low 254 bits of `bytes` encode.
pub fn truncate_to_field(mut bytes: [u8; 32]) -> FieldElement {
    bytes[31] &= 0x3f;
    FieldElement::from_bytes(bytes).expect("the modulus is above 2^254")
}

/// Returns a uniform 254-bit field element.
pub fn sample_field_element(rng: &mut impl Rng) -> FieldElement {
    let mut bytes = [0; 32];
    rng.fill_bytes(&mut bytes);
    truncate_to_field(bytes)
}
