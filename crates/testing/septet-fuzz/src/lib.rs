//! The decoders of untrusted input, each with its properties and a generator of valid inputs.
//!
//! The property tests of this crate and the fuzz target in `fuzz/` share this table. No product crate depends on it.

mod binary;
mod books;
mod bundles;
mod frames;
mod generator;
mod holds;
mod ledger;
mod mailbox;
mod oblivious;
mod persons;
mod store;
mod text;

use rand_chacha::ChaCha8Rng;

/// One input format.
#[derive(Clone, Copy)]
pub struct Decoder {
    /// Selects the decoder for fuzzing.
    pub name: &'static str,
    /// Decodes the input and returns whether it is valid. Panics if a property of the format does not hold.
    pub check_input: fn(&[u8]) -> bool,
    /// Returns a random valid input.
    pub generate_input: fn(&mut ChaCha8Rng) -> Vec<u8>,
}

/// The decoders that open a store or verify a bundle, which takes milliseconds and megabytes.
pub const LEDGER_DECODERS: &[Decoder] =
    &[store::DECODER, bundles::EVIDENCE_DECODER, bundles::SEALED_DECODER, bundles::STATEMENT_DECODER];

/// Lists every decoder.
pub fn list_decoders() -> Vec<Decoder> {
    [
        binary::DECODERS,
        books::DECODERS,
        frames::DECODERS,
        holds::DECODERS,
        mailbox::DECODERS,
        oblivious::DECODERS,
        persons::DECODERS,
        text::DECODERS,
        LEDGER_DECODERS,
    ]
    .concat()
}
