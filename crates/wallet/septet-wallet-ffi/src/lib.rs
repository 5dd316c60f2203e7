//! Exports [`septet_wallet`] to Kotlin, Swift and Python through UniFFI. `docs/bindings.md` has the manual.
//!
//! This crate only converts arguments, results and errors. Its doc comments become those of the generated code.

mod error;
mod runtime;
mod types;
mod wallet;

uniffi::setup_scaffolding!("septet_wallet");
