//! The recipient's side of the orders that disclose, as `docs/protocol/disclosure.md` specifies it. A [`Tracer`] finds the
//! targets of statements and balance inquiries.
//!
//! A [`Collector`] pulls sealed share chunks from the seven custodians into a *sealed bundle*, a file that only the
//! recipient's key can read. [`open_bundle`] turns it into an *evidence bundle*, which [`verify_bundle`] checks from
//! the genesis alone. The rules that all three apply are in [`VerifiedOrder`] and do no I/O.

#![warn(missing_docs)]

mod account_text;
mod bundle;
mod chunk;
mod collector;
mod frame;
pub mod holds;
mod ledger_source;
mod order;
pub mod person;
mod row;
mod sealed_bundle;
mod summary;
mod tracing;

pub use account_text::{MIN_ACCOUNT_DIGITS, parse_account};
pub use bundle::{BundleHeader, BundleReport, ChunkEvidence, open_bundle, verify_bundle};
pub use chunk::is_target_of;
pub use collector::{Collector, Event, Recipient};
pub use frame::has_signature;
pub use ledger_source::{
    LedgerSource, PrivateLedger, TargetError, fetch_entries, fetch_key_state, fetch_month_keys, fetch_order_proof,
    fetch_resolutions, resolve_targets, update_committees,
};
pub use order::{ApprovedKeys, VerifiedOrder, has_successor_since};
pub use row::{Row, format_time, is_control_character};
pub use sealed_bundle::{RecordKey, SealedBundle, check_sealed_bundle};
pub use summary::{BankSummary, Summary};
pub use tracing::{
    AccountStatement, BalanceChunk, BalanceProof, Balances, CollectedStatement, HoldStarts, MAX_TRACED_OPERATIONS,
    MonthTracingKeys, SealedStatement, SearchEnd, Statement, StatementBundle, StatementRow, StatementRowKind,
    StatementTotals, TooManyOperations, Trace, TraceChunk, Tracer, TracingTargets, VerifiedStatement,
    list_traced_months,
};
