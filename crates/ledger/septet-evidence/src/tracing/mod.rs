//! Statements and balance inquiries, as `docs/protocol/statements.md` specifies them.
//!
//! Five banks' shares give the tracing keys of an order's accounts. With them, the collecting console and every
//! custodian each run a [`Tracer`] on their own bank's ledger. All get the same [`Trace`], which determines the further
//! shares that a custodian releases.

mod balances;
mod booking;
mod bundle;
mod collection;
mod export;
mod first_circuit;
mod seizures;
mod statement;
mod tags;
mod trace;
mod tracer;
mod unabsorbed;

pub use balances::Balances;
pub use bundle::{BalanceProof, SealedStatement, StatementBundle, VerifiedStatement};
pub use collection::CollectedStatement;
pub use statement::{AccountStatement, Statement, StatementRow, StatementRowKind, StatementTotals};
pub use trace::{BalanceChunk, MonthTracingKeys, SearchEnd, Trace, TraceChunk, TracingTargets};
pub use tracer::{HoldStarts, MAX_TRACED_OPERATIONS, TooManyOperations, Tracer, list_traced_months};
