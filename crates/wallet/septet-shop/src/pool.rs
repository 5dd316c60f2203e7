//! The requests that the wallet has reserved and the API has not issued yet.
//!
//! The pool is not stored. A restart discards it, so an old copy of the database issues no tag twice, unless the
//! account is frozen.

use std::{
    collections::VecDeque,
    ops::Range,
    time::{Duration, Instant},
};

use septet_crypto::Amount;
use septet_first_circuit::{Memo, ReservedRequest};

use crate::{
    model::{MAX_LIFETIME_SECONDS, NewRequest},
    pool_record::PoolRecord,
};

/// A reservation waits in the pool for up to half of this time.
pub const RESERVATION_LIFETIME: Duration = Duration::from_secs(2 * MAX_LIFETIME_SECONDS);
/// A refill waits for a round of merges and for its own payment, which can take ten seconds at 100 requests/s.
const MIN_POOL_SIZE: usize = 2048;
const MAX_POOL_SIZE: usize = 65_536;
/// A refill provides for this time at the rate since the previous one.
const SUPPLY_DURATION: Duration = Duration::from_secs(120);

/// A request's index, and the ledger time in seconds until which it can be paid.
pub type Expiry = (u32, u64);

pub struct PooledRequest {
    pub reserved: ReservedRequest,
    /// Whether the ledger records the index, so that no other copy of the wallet issues it.
    pub is_recorded: bool,
}

#[derive(Default)]
pub struct Pool {
    requests: VecDeque<PooledRequest>,
    /// The time of the last refill, and the size of the pool after it.
    last_refill: Option<(Instant, usize)>,
    /// The index above those that the pool has issued.
    issued_count: u32,
    /// The consecutive recorded indexes with which the pool ends.
    last_indexes: Range<u32>,
    /// Holds `last_indexes` from the first refill on.
    pub record: Option<PoolRecord>,
    /// What the monitor has yet to watch. These lists are emptied faster than the pool is filled.
    pub unwatched_requests: Vec<ReservedRequest>,
    pub monitor_expiries: Vec<Expiry>,
    pub wallet_expiries: Vec<Expiry>,
}

impl Pool {
    pub fn count_requests(&self) -> usize {
        self.requests.len()
    }

    pub fn add_requests(&mut self, requests: Vec<ReservedRequest>, is_recorded: bool) {
        for index in requests.iter().filter(|_| is_recorded).map(|reserved| reserved.index) {
            let start = if index == self.last_indexes.end { self.last_indexes.start } else { index };
            self.last_indexes = start..index + 1;
        }
        self.update_record();
        self.requests.extend(requests.into_iter().map(|reserved| PooledRequest { reserved, is_recorded }));
        self.last_refill = Some((Instant::now(), self.requests.len()));
    }

    /// Returns the index above all issued ones, unless the pool holds any more.
    pub fn count_used_indexes(&self) -> Option<u32> {
        self.requests.is_empty().then_some(self.issued_count)
    }

    fn update_record(&mut self) {
        self.record = self.record.take().and_then(|record| record.write_indexes(self.last_indexes.clone()));
    }

    /// Empties the pool, and returns the indexes that no copy of the wallet has issued.
    pub fn take_indexes(&mut self) -> Vec<u32> {
        self.requests.drain(..).filter(|pooled| pooled.is_recorded).map(|pooled| pooled.reserved.index).collect()
    }

    fn discard_old_requests(&mut self, time_seconds: u64) {
        let is_old =
            |pooled: &mut PooledRequest| pooled.reserved.request.expiry_seconds <= time_seconds + MAX_LIFETIME_SECONDS;
        while self.requests.pop_front_if(is_old).is_some() {}
    }

    /// Returns how many requests to reserve at ledger time `time_seconds`, which is none above half of the target size.
    pub fn count_missing_requests(&mut self, time_seconds: u64) -> usize {
        self.discard_old_requests(time_seconds);
        let demand = self.last_refill.map_or(0.0, |(time, size)| {
            let elapsed = time.elapsed().max(SUPPLY_DURATION / 8);
            (size - self.requests.len()) as f64 * SUPPLY_DURATION.div_duration_f64(elapsed)
        });
        let target_size = (demand as usize).clamp(MIN_POOL_SIZE, MAX_POOL_SIZE);
        if self.requests.len() > target_size / 2 { 0 } else { target_size - self.requests.len() }
    }

    /// Takes a request, and gives it `terms` and `memo` at ledger time `time_ms`.
    pub fn issue_request(&mut self, terms: &NewRequest, memo: Memo, time_ms: u64) -> Option<PooledRequest> {
        let time_seconds = time_ms.div_ceil(1000);
        self.discard_old_requests(time_seconds);
        let PooledRequest { mut reserved, is_recorded } = self.requests.pop_front()?;
        reserved.request.amount = Some(Amount(terms.minor_units));
        reserved.request.memo = memo;
        reserved.request.expiry_seconds = time_seconds + terms.expires_in_seconds;
        // Another copy may have issued an unrecorded index with a later expiry.
        if is_recorded {
            self.monitor_expiries.push((reserved.index, reserved.request.expiry_seconds));
            self.wallet_expiries.push((reserved.index, reserved.request.expiry_seconds));
        }
        self.issued_count = reserved.index + 1;
        self.last_indexes.start = self.last_indexes.start.max(reserved.index + 1);
        self.update_record();
        Some(PooledRequest { reserved, is_recorded })
    }
}
