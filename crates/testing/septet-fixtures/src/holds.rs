//! The rows of hold, lift and seizure orders.

use septet_crypto::{AccountId, Amount, Digest};
use septet_ledger::{HoldId, HoldRow, LiftRow, SeizureRow};

/// Returns a hold of priority 0 without an expiry.
pub fn create_hold_row(account: AccountId, amount: u64) -> HoldRow {
    HoldRow { account, amount: Amount(amount), priority: 0, expiry_ms: None, case_hash: Digest::default() }
}

pub fn create_lift_row(account: AccountId, hold_id: HoldId, amount: Option<u64>) -> LiftRow {
    LiftRow { account, hold_id, amount: amount.map(Amount), case_hash: Digest::default() }
}

pub fn create_seizure_row(account: AccountId, hold_id: HoldId, version: u64, amount: u64) -> SeizureRow {
    SeizureRow { account, hold_id, version, amount: Amount(amount), case_hash: Digest::default() }
}
