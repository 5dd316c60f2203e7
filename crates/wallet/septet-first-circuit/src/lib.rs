//! Reads the wallet files of earlier versions, and finds an account's notes and payments of the first circuit.
//!
//! It makes no proof. A caller repeats [`Importer::fetch_horizon`], [`Importer::start_sync`], [`ImportSync::run_step`] and
//! [`ImportSync::take_result`]. `docs/protocol/wallets.md` specifies the keys, the tags and the change records.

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
