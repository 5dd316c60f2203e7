//! Wallets of the shipped library, which make whole payments: with their reads, delays, deliveries and later operations.

mod member;
mod population;
mod provers;
mod real_wallets;
mod recorder;
mod traffic;

pub use population::Population;
pub use real_wallets::RealWallets;
pub use recorder::WalletRecorder;
