//! Orders that hold, release and seize amounts, from a court's list to the evidence of each row's outcome.
//!
//! `docs/holds.md` describes the lists, and `docs/protocol/court-batches.md` the two binary files.

mod batch;
mod bundle;
mod list;
mod rows;
#[cfg(test)]
mod tests;

pub use batch::{BatchContent, SignedBatch, VerifiedBatch};
pub use bundle::{HoldBundle, MAX_BUNDLE_BYTES};
pub use list::{DEFAULT_PRIORITY, HoldList, ListContext, ListEntry, ListVersion, ListedRow, MAX_LIST_BYTES};
pub use rows::{HoldTerms, OrderRow, RowCase, RowStatus, RowTotals, list_order_rows};
