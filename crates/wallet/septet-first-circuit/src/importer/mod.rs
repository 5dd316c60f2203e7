//! Reads the wallet files of earlier versions, and finds an account's notes and payments of the first circuit.

mod conversion;
mod discovery;
mod file;
mod horizon;
mod lookup;
mod records;
mod requests;
mod state;
mod sync;
#[cfg(test)]
mod tests;

pub use conversion::ImportResult;
pub use file::{FILE_VERSIONS, WalletFile};
pub use horizon::Horizon;
pub use state::Importer;
pub use sync::{ImportSync, SyncScope};
