//! The rules and queries of the shop's tables.

pub mod cursors;
pub mod events;
pub mod lost_blocks;
pub mod payments;
pub mod refunds;
pub mod requests;
#[cfg(test)]
mod tests;
pub mod tokens;
pub mod transfers;
