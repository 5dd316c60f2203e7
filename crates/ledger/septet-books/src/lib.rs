//! The banks' books, as a function of the ledger alone. This crate opens no file or socket, and reads no clock.
//!
//! [`Totals::post_entry`] turns each [book entry](septet_ledger::view::BookEntry) into a [`Posting`], and adds it to the
//! [`Totals`]. [`Positions`] present the totals at one moment, and a [`Settlement`] compares two moments.
//! `docs/books.md` defines the figures.

#![warn(missing_docs)]

mod day;
mod payout_file;
mod positions;
mod posting;
mod report;
mod settlement;
mod statement;
mod totals;
mod xml;

pub use day::{Day, DayError};
pub use payout_file::{DebtorAccount, DebtorAccountError, PayoutFile, PayoutInstruction};
pub use positions::{BankPosition, Positions};
pub use posting::{Movement, MovementKind, Posting, PostingEffect, UnpaidWithdrawal};
pub use report::{BookReport, FutureDayError};
pub use settlement::{BankSettlement, NetTransfer, Settlement};
pub use statement::{Statement, StatementLine};
pub use totals::{BankTotals, MemoryBooks, MismatchError, Totals};
