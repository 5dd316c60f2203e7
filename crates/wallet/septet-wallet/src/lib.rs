//! A wallet that trusts no two banks, pays exactly once, and is recoverable from its seed.
//!
//! [`Wallet`] is the entry point, and `examples/pay.rs` is a complete program. This crate stores the records of
//! `septet-account`, which makes all decisions, and runs its requests with `septet-wallet-network` and a prover.
//! `journal/wallet-driver.md` has the design.

mod directory;
mod engine;
mod error;
mod feed;
#[doc(hidden)]
pub mod fuzzing;
mod import;
mod profile;
mod prover;
mod reader;
mod records;
mod state;
mod wallet;

pub use directory::{LOCK_FILE_NAME, RECORDS_FILE_NAME, SEED_FILE_NAME};
pub use engine::{Progress, ProgressHandler};
pub use error::WalletError;
pub use feed::{FeedCursor, FeedEvent};
pub use profile::Profile;
pub use prover::Prover;
pub use reader::WalletReader;
pub use septet_account::{
    Destination, Failure, HistoryEntry, Instruction, MAX_REQUEST_LIFETIME, Memo, Mnemonic, Payee, PaymentGroup,
    PaymentId, PaymentLabel, PaymentRequest, ProofTask, Receipt, ReceivedKind, ReceivedPayment, RequestTag,
    SentPayment, Settings, Terms, derive_home_bank, generate_mnemonic, generate_mnemonic_for_bank, parse_mnemonic,
};
pub use septet_wallet_network::{ConnectionSettings, DelayHandler, SearchCursor, SharedNetwork};
pub use state::Status;
pub use wallet::{
    Backlog, BatchError, BatchReport, ImportedReceipt, Options, Paid, RequestSearch, RequestWatcher, SyncOptions,
    Wallet,
};

type Result<T, E = WalletError> = std::result::Result<T, E>;

fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

async fn run_blocking<T: Send + 'static>(task: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(task).await.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(value) => value,
        Err(Ok(payload)) => std::panic::resume_unwind(payload),
        // The runtime is shutting down, and will drop this future.
        Err(Err(_)) => std::future::pending().await,
    }
}
