//! A wallet that trusts no two banks, pays exactly once, and is recoverable from its seed.
//!
//! [`Wallet`] is the entry point, and `examples/pay.rs` is a complete program. `docs/protocol/wallets.md` specifies
//! the keys, tags and ciphertexts.

mod account;
mod error;
mod freeze;
#[doc(hidden)]
pub mod fuzzing;
mod importer;
mod instruction;
mod keys;
mod migration;
mod note_encryption;
mod payment_delay;
mod planner;
mod state;
mod storage;
mod wallet;

pub use account::{Account, Balance, Prover};
pub use error::WalletError;
pub use importer::{FILE_VERSIONS, Horizon, ImportResult, ImportSync, Importer, SyncScope, WalletFile};
pub use instruction::{Destination, Instruction, Transfer};
pub use septet_account::{
    MAX_REQUEST_LIFETIME, Memo, Mnemonic, Payee, PaymentGroup, PaymentId, PaymentRequest, Receipt, RequestFingerprint,
    RequestTag, derive_home_bank, generate_mnemonic, generate_mnemonic_for_bank, parse_mnemonic,
};
pub use septet_wallet_network::{Banks, ConnectionSettings, DelayHandler, reads, settlement};
pub use state::{Event, HistoryEntry};
pub use wallet::{
    FingerprintedEntry, Progress, ProgressHandler, RequestMonitor, ReservedRequest, RestoreHandler, SettledPayment,
    SyncOptions, SyncReport, Wallet,
};

type Result<T, E = WalletError> = std::result::Result<T, E>;
