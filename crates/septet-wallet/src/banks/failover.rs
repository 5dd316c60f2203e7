//! The banks of a route that one request may use.

use crate::routing::Route;
use septet_crypto::BankId;
use std::time::Duration;
use tokio::time::Instant;

/// Makes one more bank of a route eligible after each `delay` without a result.
pub(super) struct Failover<'a> {
    route: &'a Route,
    delay: Duration,
    eligible_count: usize,
    last_time: Instant,
}

impl<'a> Failover<'a> {
    pub fn new(route: &'a Route, delay: Duration, now: Instant) -> Self {
        Self { route, delay, eligible_count: route.count_eligible_banks(), last_time: now }
    }

    pub fn get_eligible_banks(&self) -> &'a [BankId] {
        &self.route.banks[..self.eligible_count]
    }

    /// Returns the time of the next failover, unless every bank is eligible.
    pub fn get_due_time(&self) -> Option<Instant> {
        (self.eligible_count < self.route.banks.len()).then(|| self.last_time + self.delay)
    }

    /// Returns the bank that becomes eligible at `now`. With `skips_delay`, the failover need not be due.
    pub fn add_bank(&mut self, now: Instant, skips_delay: bool) -> Option<BankId> {
        if now < self.get_due_time()? && !skips_delay {
            return None;
        }
        (self.eligible_count, self.last_time) = (self.eligible_count + 1, now);
        self.route.record_failover(self.eligible_count);
        self.get_eligible_banks().last().copied()
    }
}
