//! What a client remembers of latencies and failures, and how many requests it may repeat.

use std::{collections::BTreeMap, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use septet_ledger::GatewayId;
use tokio::time::Instant;

/// A gateway or a relay that has failed is asked last for this long, unless it answers earlier.
const SUSPICION_MS: u64 = 600_000;
const MAX_LATENCY: Duration = Duration::from_secs(5);
/// The budget's unit is a tenth of a hedge, which each request earns.
const HEDGE_COST: u32 = 10;
const MAX_BUDGET: u32 = 10 * HEDGE_COST;
/// One hedge is always allowed after this time without any.
const HEDGE_INTERVAL: Duration = Duration::from_secs(1);

/// The observations with which a new process avoids the failures that an earlier one has met.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Health {
    /// The Unix time of each suspected relay's last failure, by its name.
    relay_failure_times_ms: BTreeMap<String, u64>,
    /// The Unix time of each suspected gateway's last failure.
    failure_times_ms: BTreeMap<GatewayId, u64>,
    /// The Unix time at which each gateway that counts as down has exceeded a caller's whole timeout.
    outage_times_ms: BTreeMap<GatewayId, u64>,
    /// The smoothed time of one request on an open connection.
    latency_ms: Option<u32>,
}

impl Health {
    /// Returns whether the difference to `saved` is worth a write.
    pub fn differs_from(&self, saved: &Self) -> bool {
        let [latency_ms, saved_ms] = [self, saved].map(|health| health.latency_ms.unwrap_or_default());
        let get_minutes =
            |health: &Self| Vec::from_iter(health.failure_times_ms.values().map(|time_ms| time_ms / 60_000));
        self.relay_failure_times_ms != saved.relay_failure_times_ms
            || self.failure_times_ms.keys().ne(saved.failure_times_ms.keys())
            || self.outage_times_ms != saved.outage_times_ms
            || get_minutes(self) != get_minutes(saved)
            || latency_ms.abs_diff(saved_ms) > saved_ms / 4 + 5
    }

    pub(crate) fn get_latency(&self) -> Option<Duration> {
        self.latency_ms.map(|latency_ms| Duration::from_millis(latency_ms.into()))
    }

    /// The estimate rises faster than it falls, so that the first slow response of an overload postpones all hedges.
    pub(crate) fn record_latency(&mut self, sample: Duration) {
        let sample_ms = sample.min(MAX_LATENCY).as_millis() as u32;
        let previous_ms = u64::from(self.latency_ms.unwrap_or(sample_ms));
        let weight = if u64::from(sample_ms) > previous_ms { 2 } else { 8 };
        self.latency_ms = Some(((previous_ms * (weight - 1) + u64::from(sample_ms)) / weight) as u32);
    }

    pub(crate) fn is_suspected(&self, gateway: &GatewayId, time_ms: u64) -> bool {
        self.failure_times_ms.get(gateway).is_some_and(|failure_ms| failure_ms.abs_diff(time_ms) < SUSPICION_MS)
    }

    pub(crate) fn record_failure(&mut self, gateway: GatewayId, time_ms: u64) {
        self.failure_times_ms.retain(|_, failure_ms| failure_ms.abs_diff(time_ms) < SUSPICION_MS);
        self.failure_times_ms.insert(gateway, time_ms);
    }

    pub(crate) fn is_relay_suspected(&self, name: &str, time_ms: u64) -> bool {
        self.relay_failure_times_ms.get(name).is_some_and(|failure_ms| failure_ms.abs_diff(time_ms) < SUSPICION_MS)
    }

    pub(crate) fn record_relay_failure(&mut self, name: &str, time_ms: u64) {
        self.relay_failure_times_ms.retain(|_, failure_ms| failure_ms.abs_diff(time_ms) < SUSPICION_MS);
        self.relay_failure_times_ms.entry(name.to_owned()).or_insert(time_ms);
    }

    pub(crate) fn record_relay_success(&mut self, name: &str) {
        self.relay_failure_times_ms.remove(name);
    }

    pub(crate) fn is_down(&self, gateway: &GatewayId, time_ms: u64) -> bool {
        self.outage_times_ms.get(gateway).is_some_and(|outage_ms| outage_ms.abs_diff(time_ms) < SUSPICION_MS)
    }

    /// A current outage keeps its time, so that the gateway gets a whole timeout again after [`SUSPICION_MS`].
    pub(crate) fn record_outage(&mut self, gateway: GatewayId, time_ms: u64) {
        self.outage_times_ms.retain(|_, outage_ms| outage_ms.abs_diff(time_ms) < SUSPICION_MS);
        self.outage_times_ms.entry(gateway.clone()).or_insert(time_ms);
        self.record_failure(gateway, time_ms);
    }

    pub(crate) fn record_success(&mut self, gateway: &GatewayId) {
        self.outage_times_ms.remove(gateway);
        self.failure_times_ms.remove(gateway);
    }
}

/// Limits the hedges that gain nothing to a tenth of all requests, and one a second.
pub(crate) struct HedgeBudget {
    balance: u32,
    last_hedge_time: Instant,
}

impl HedgeBudget {
    pub fn new() -> Self {
        Self { balance: MAX_BUDGET, last_hedge_time: Instant::now() }
    }

    pub fn record_request(&mut self) {
        self.balance = MAX_BUDGET.min(self.balance + 1);
    }

    /// A hedge that overtakes the first attempt shows a failure and not a queue, so it permits two more.
    pub fn record_successful_hedge(&mut self) {
        self.balance = MAX_BUDGET.min(self.balance + 2 * HEDGE_COST);
    }

    /// Returns whether a hedge may start, and charges it if so.
    pub fn acquire_hedge(&mut self) -> bool {
        let is_allowed = self.balance >= HEDGE_COST || self.last_hedge_time.elapsed() >= HEDGE_INTERVAL;
        if is_allowed {
            (self.balance, self.last_hedge_time) = (self.balance.saturating_sub(HEDGE_COST), Instant::now());
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn hedges_a_tenth_of_the_requests_while_no_hedge_wins() {
        let mut budget = HedgeBudget::new();
        let hedge_request = |_: &u32| {
            budget.record_request();
            budget.acquire_hedge()
        };
        assert_eq!((0..1_000).filter(hedge_request).count(), 109);
        assert!(!budget.acquire_hedge());
        tokio::time::advance(HEDGE_INTERVAL).await;
        assert!(budget.acquire_hedge());
    }

    #[test]
    fn ends_an_outage_at_a_response_or_a_fixed_time_after_its_start() {
        let (mut health, gateway) = (Health::default(), GatewayId::Host("host-1".into()));
        health.record_failure(gateway.clone(), 0);
        assert!(!health.is_down(&gateway, 0));
        for time_ms in [0, SUSPICION_MS - 1] {
            health.record_outage(gateway.clone(), time_ms);
            assert!(health.is_down(&gateway, time_ms));
        }
        assert!(!health.is_down(&gateway, SUSPICION_MS));
        health.record_outage(gateway.clone(), SUSPICION_MS);
        assert!(health.is_down(&gateway, SUSPICION_MS));
        health.record_success(&gateway);
        assert!(!health.is_down(&gateway, SUSPICION_MS));
    }

    #[test]
    fn expects_a_slow_response_after_the_first() {
        let mut health = Health::default();
        [30, 3_000].map(Duration::from_millis).into_iter().for_each(|sample| health.record_latency(sample));
        assert!(2 * health.get_latency().unwrap() >= Duration::from_secs(3));
    }
}
