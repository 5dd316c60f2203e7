//! The keys, genesis and signed operations that tests share. No product crate depends on it.

mod accounts;
mod consortium;
mod holds;
pub mod memory_bank;
mod operations;
mod replacement;
mod test_ledger;

pub use accounts::*;
pub use consortium::*;
pub use holds::*;
pub use operations::*;
pub use replacement::*;
pub use test_ledger::*;
