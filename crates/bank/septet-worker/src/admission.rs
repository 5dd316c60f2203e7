//! The decision to start a payment or to refuse it as excess load.
//!
//! Load lengthens two queues: for verification, until five banks have acknowledged a payment, and for execution. The
//! wait for consensus between them grows with load only if blocks are full, so a fixed limit alone bounds it.
//!
//! While neither queue is late, a worker admits all payments. Otherwise it limits their number to the recent rate times
//! a target latency. By Little's law latency then settles at that target, and the bottleneck never runs out of work.
//! The limit is higher for an older payment, so a full window refuses the youngest first.

use std::collections::BTreeMap;

/// A queue that delays payments for this long is late.
pub const LATE_DELAY_MS: u64 = 600;
/// Time from admission to the fifth acknowledgement while verification is the bottleneck.
const ACKNOWLEDGEMENT_TARGET_MS: f64 = 800.0;
/// Time from admission to the result while execution is the bottleneck.
const RESULT_TARGET_MS: f64 = 1_000.0;
/// The rate is the larger of two moving averages: one follows a rise quickly, and one outlasts a short stall.
const RATE_TIME_CONSTANTS_MS: [f64; 2] = [500.0, 4_000.0];
/// This many payments are admitted whatever the latency, which a slow network or disk can hold above the target.
const MIN_WINDOW: usize = 1_024;
/// The same while the links are the bottleneck, where every further payment only lengthens their queue.
const MIN_BANDWIDTH_WINDOW: usize = 16;
/// The delay that is late, and the target, while the links are the bottleneck. They keep the batches small, and with them
/// the time for which the slowest bank holds up a block.
const BANDWIDTH_LATE_DELAY_MS: u64 = 300;
const BANDWIDTH_TARGET_MS: f64 = 600.0;
/// The window grows with a payment's age, by [`MAX_AGE_BONUS`] of its size at this age.
const MAX_AGE_MS: u64 = 4_000;
const MAX_AGE_BONUS: f64 = 0.25;
/// The limit for the payments of a bank that one worker of another bank receives. It is half of their credit.
const MAX_WINDOW_PER_PEER_WORKER: usize = 48 << 10;
/// The latency that a worker assumes until it has settled a payment.
const INITIAL_LATENCY_MS: u64 = 200;

/// Identifies the payments that arrived between two seals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct GroupId(u64);

/// The recent rate at which payments leave one queue.
#[derive(Default)]
struct Throughput {
    /// Number of payments, each weighted by exponential decay as of `updated_at_ms`.
    counts: [f64; 2],
    updated_at_ms: u64,
}

impl Throughput {
    fn add_payments(&mut self, count: usize, now_ms: u64) {
        self.counts = [0, 1].map(|index| self.get_count(index, now_ms) + count as f64);
        self.updated_at_ms = now_ms;
    }

    fn compute_window(&self, target_ms: f64, min_window: usize, now_ms: u64) -> usize {
        let get_rate = |index| self.get_count(index, now_ms) / RATE_TIME_CONSTANTS_MS[index];
        ((get_rate(0).max(get_rate(1)) * target_ms) as usize).max(min_window)
    }

    fn get_count(&self, index: usize, now_ms: u64) -> f64 {
        let elapsed_ms = now_ms.saturating_sub(self.updated_at_ms) as f64;
        self.counts[index] * (-elapsed_ms / RATE_TIME_CONSTANTS_MS[index]).exp()
    }
}

/// What delays payments outside this worker.
#[derive(Clone, Copy, Default)]
pub struct Backlog {
    /// The block time by which execution is behind consensus.
    pub execution_delay_ms: u64,
    /// Whether acknowledgements wait for absent banks. Admitting payments meanwhile queues them in order of age.
    pub awaits_quorum: bool,
    /// Whether batches have recently waited for the links to a quorum.
    pub lacks_bandwidth: bool,
}

#[derive(Default)]
pub struct AdmissionWindow {
    max_window: usize,
    last_group_id: GroupId,
    /// The start time of each group without a batch certificate.
    unacknowledged_groups: BTreeMap<GroupId, u64>,
    /// The start time and the number of payments of each other group.
    acknowledged_groups: BTreeMap<GroupId, (u64, usize)>,
    acknowledged_count: usize,
    verification: Throughput,
    execution: Throughput,
    last_latency_ms: u64,
    last_acknowledgement_latency_ms: u64,
}

impl AdmissionWindow {
    /// `min_worker_count` is the lowest number of workers of any bank, over which this bank's batches are spread.
    pub fn new(worker_count: usize, min_worker_count: usize) -> Self {
        Self {
            max_window: MAX_WINDOW_PER_PEER_WORKER * min_worker_count / worker_count,
            last_latency_ms: INITIAL_LATENCY_MS,
            ..Self::default()
        }
    }

    /// Returns whether a payment of `age_ms` may join the `in_flight_count` that have no result yet.
    pub fn has_capacity(&self, in_flight_count: usize, age_ms: u64, backlog: Backlog, now_ms: u64) -> bool {
        let (late_delay_ms, target_ms, min_window) = if backlog.lacks_bandwidth {
            (BANDWIDTH_LATE_DELAY_MS, BANDWIDTH_TARGET_MS, MIN_BANDWIDTH_WINDOW)
        } else {
            (LATE_DELAY_MS, ACKNOWLEDGEMENT_TARGET_MS, MIN_WINDOW)
        };
        let age_factor = 1.0 + MAX_AGE_BONUS * age_ms.min(MAX_AGE_MS) as f64 / MAX_AGE_MS as f64;
        let exceeds = |count: usize, window: usize| count as f64 >= window as f64 * age_factor;
        let is_verification_late = !backlog.awaits_quorum
            && self.unacknowledged_groups.values().next().is_some_and(|start_ms| start_ms + late_delay_ms <= now_ms);
        let unacknowledged_count = in_flight_count.saturating_sub(self.acknowledged_count);
        let is_verification_full = is_verification_late
            && exceeds(unacknowledged_count, self.verification.compute_window(target_ms, min_window, now_ms));
        let is_execution_full = backlog.execution_delay_ms >= LATE_DELAY_MS
            && exceeds(in_flight_count, self.execution.compute_window(RESULT_TARGET_MS, MIN_WINDOW, now_ms));
        in_flight_count < self.max_window && !is_verification_full && !is_execution_full
    }

    /// Returns the latency of the last executed group, or the age of the oldest group in flight if that is more.
    pub fn estimate_latency_ms(&self, now_ms: u64) -> u64 {
        let acknowledged_start_ms = self.acknowledged_groups.values().next().map(|(start_ms, _)| start_ms);
        let start_times_ms = self.unacknowledged_groups.values().take(1).chain(acknowledged_start_ms);
        start_times_ms.map(|start_ms| now_ms.saturating_sub(*start_ms)).fold(self.last_latency_ms, u64::max)
    }

    /// Returns the time that the last acknowledged group took to its fifth acknowledgement.
    pub fn get_acknowledgement_latency_ms(&self) -> u64 {
        self.last_acknowledgement_latency_ms
    }

    /// Returns that time, or the age of the oldest group without five acknowledgements if that is more.
    pub fn estimate_acknowledgement_latency_ms(&self, now_ms: u64) -> u64 {
        let age_ms = self.unacknowledged_groups.values().next().map(|start_ms| now_ms.saturating_sub(*start_ms));
        age_ms.unwrap_or_default().max(self.last_acknowledgement_latency_ms)
    }

    pub fn count_groups(&self) -> usize {
        self.unacknowledged_groups.len() + self.acknowledged_groups.len()
    }

    /// Returns the oldest group, and whether it is acknowledged.
    pub fn find_oldest_group(&self) -> Option<(GroupId, bool)> {
        let unacknowledged = self.unacknowledged_groups.keys().next().map(|id| (*id, false));
        unacknowledged.into_iter().chain(self.acknowledged_groups.keys().next().map(|id| (*id, true))).min()
    }

    pub fn start_group(&mut self, now_ms: u64) -> GroupId {
        self.last_group_id.0 += 1;
        self.unacknowledged_groups.insert(self.last_group_id, now_ms);
        self.last_group_id
    }

    /// `payment_count` excludes payments that ended before the batch, since a flood of those says nothing of capacity.
    pub fn acknowledge_group(&mut self, group_id: GroupId, payment_count: usize, now_ms: u64) {
        if let Some(start_ms) = self.unacknowledged_groups.remove(&group_id) {
            self.acknowledged_groups.insert(group_id, (start_ms, payment_count));
            self.acknowledged_count += payment_count;
            self.last_acknowledgement_latency_ms = now_ms.saturating_sub(start_ms);
            self.verification.add_payments(payment_count, now_ms);
        }
    }

    pub fn finish_group(&mut self, group_id: GroupId, is_executed: bool, now_ms: u64) {
        self.unacknowledged_groups.remove(&group_id);
        let Some((start_ms, payment_count)) = self.acknowledged_groups.remove(&group_id) else { return };
        self.acknowledged_count -= payment_count;
        if is_executed {
            self.execution.add_payments(payment_count, now_ms);
            self.last_latency_ms = now_ms.saturating_sub(start_ms);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const DURATION_MS: u64 = 30_000;
    const ROUND_TRIP_MS: u64 = 50;
    const CAPACITY_PER_MS: usize = 5;
    /// The payments per millisecond of verification and of execution, with each as the bottleneck.
    const BOTTLENECKS: [[usize; 2]; 2] = [[CAPACITY_PER_MS, usize::MAX], [usize::MAX, CAPACITY_PER_MS]];

    /// Returns the refused count, the completed count and the last latency of two FIFO servers behind the window.
    fn simulate_load(offered_per_ms: usize, capacities: [usize; 2], consensus_ms: u64) -> (usize, usize, u64) {
        let mut window = AdmissionWindow::new(1, 1);
        let (mut unverified, mut unexecuted) = (VecDeque::new(), VecDeque::<(_, _, u64)>::new());
        let (mut refused_count, mut completed_count, mut latency_ms) = (0, 0, 0);
        for now_ms in 0..DURATION_MS {
            let delay_ms = unexecuted.front().map_or(0, |(_, _, finalized_ms)| now_ms.saturating_sub(*finalized_ms));
            for _ in 0..offered_per_ms {
                if window.has_capacity(
                    unverified.len() + unexecuted.len(),
                    0,
                    Backlog { execution_delay_ms: delay_ms, ..Backlog::default() },
                    now_ms,
                ) {
                    unverified.push_back((window.start_group(now_ms), now_ms));
                } else {
                    refused_count += 1;
                }
            }
            let verify = || unverified.pop_front_if(|(_, start_ms)| *start_ms + ROUND_TRIP_MS <= now_ms);
            for (id, start_ms) in std::iter::from_fn(verify).take(capacities[0]) {
                window.acknowledge_group(id, 1, now_ms);
                unexecuted.push_back((id, start_ms, now_ms + consensus_ms));
            }
            let execute = || unexecuted.pop_front_if(|(_, _, finalized_ms)| *finalized_ms <= now_ms);
            for (id, start_ms, _) in std::iter::from_fn(execute).take(capacities[1]) {
                window.finish_group(id, true, now_ms);
                (completed_count, latency_ms) = (completed_count + 1, now_ms - start_ms);
            }
        }
        (refused_count, completed_count, latency_ms)
    }

    #[test]
    fn refuses_nothing_after_step_to_full_capacity_at_any_consensus_latency() {
        for consensus_ms in [100, 4_000] {
            let (refused_count, _, latency_ms) = simulate_load(CAPACITY_PER_MS, [CAPACITY_PER_MS; 2], consensus_ms);
            assert_eq!((refused_count, latency_ms), (0, ROUND_TRIP_MS + consensus_ms));
        }
    }

    #[test]
    fn keeps_goodput_and_bounds_latency_under_overload() {
        for (factor, capacities) in [2, 10].into_iter().flat_map(|factor| BOTTLENECKS.map(|item| (factor, item))) {
            let (_, completed_count, latency_ms) = simulate_load(factor * CAPACITY_PER_MS, capacities, 100);
            assert!(completed_count > CAPACITY_PER_MS * DURATION_MS as usize * 98 / 100, "{completed_count}");
            assert!(latency_ms as f64 <= 1.05 * RESULT_TARGET_MS, "{latency_ms} ms with {capacities:?}");
        }
    }

    /// Returns how many payments of `age_ms` fit while one is late and none has been acknowledged.
    fn measure_late_window(age_ms: u64, backlog: Backlog) -> usize {
        let mut window = AdmissionWindow::new(1, 1);
        window.start_group(0);
        (0..).take_while(|&count| window.has_capacity(count, age_ms, backlog, LATE_DELAY_MS)).count()
    }

    #[test]
    fn refuses_younger_payments_first() {
        let windows = [0, 2_000, 4_000, u64::MAX].map(|age_ms| measure_late_window(age_ms, Backlog::default()));
        assert_eq!(windows, [1_024, 1_152, 1_280, 1_280]);
    }

    #[test]
    fn admits_few_payments_behind_a_slow_link() {
        assert_eq!(measure_late_window(0, Backlog { lacks_bandwidth: true, ..Backlog::default() }), 16);
    }

    #[test]
    fn bounds_payments_that_wait_for_consensus() {
        let (refused_count, ..) = simulate_load(CAPACITY_PER_MS, [CAPACITY_PER_MS; 2], DURATION_MS);
        assert_eq!(CAPACITY_PER_MS * DURATION_MS as usize - refused_count, MAX_WINDOW_PER_PEER_WORKER);
    }
}
