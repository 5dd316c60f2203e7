//! The two-phase ceremony that produces the proof parameters. This crate does no I/O.
//!
//! In each phase five banks in turn multiply the parameters by secrets of their own. Nobody can forge a proof if one
//! bank in each phase discards its secrets. `docs/protocol/ceremony.md` specifies the checks.

mod board;
mod ceremony;
mod circuit_key;
mod points;
mod powers;
#[cfg(test)]
mod tests;
mod transcript;
mod update_proof;

pub use board::{Board, BoardEvent, Message};
pub use ceremony::{Ceremony, CeremonyError, CeremonyResult, Contribution, Phase};
pub use transcript::Transcript;
