//! Follows the engine through its views, and decides when this validator votes to end the current term.
//!
//! The engine ends a term whose leader proposes nothing or whose blocks are not finalized. The rules here cover a
//! leader that is known to fail, and one that proposes on time but delays batches. A nullify vote is always safe.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};

use septet_consensus::{
    IDLE_BLOCK_INTERVAL, TermOutcome,
    terms::{Term, is_suspended, is_term_start},
};
use septet_crypto::{BANK_COUNT, BankId, Digest, MAX_FAULTY_BANKS};
use septet_link::{Environment, run_with_timeout};
use septet_messages::validator::{RestartEpoch, View};

use super::Orderer;

/// A leader marks its next block as its last after this time. Under full load its views run out earlier.
const TERM_DURATION: Duration = Duration::from_secs(4);
/// A change of leader takes about one view. On a slow network a term therefore lasts this many minimum view timeouts.
const MIN_TIMEOUTS_PER_TERM: u32 = 4;
/// While this many notarized blocks lack a finalization, only the first block of each term gets votes. The terms then
/// fail and the timeouts grow, so the engine's memory and the log grow by one block in several seconds.
const MAX_UNFINALIZED_VIEW_COUNT: usize = 64;
/// Syncs below this duration never make a bank decline its terms.
const MIN_SLOW_SYNC_DURATION: Duration = Duration::from_millis(20);
/// A bank with a slow disk leads after all if no other leader has had a block finalized for this time.
const MAX_DECLINED_DURATION: Duration = Duration::from_secs(2);
const CHECK_INTERVAL: Duration = Duration::from_millis(10);
const IDLE_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// What the engine has reported in the current epoch. All times are uptimes.
#[derive(Default)]
pub(super) struct TermMonitor {
    epoch: RestartEpoch,
    /// The engine's current view.
    pub view: View,
    view_start_time: Duration,
    pub finalized_view: View,
    /// The notarized views above `finalized_view` whose blocks are stored.
    unfinalized_views: BTreeSet<View>,
    /// When this validator proposed or accepted the block of each view above `finalized_view`.
    vote_times: BTreeMap<View, Duration>,
    /// The last view whose timeout this validator fired early.
    abandoned_view: View,
    finalization_time: Duration,
    /// The leaders of the last consecutive terms in which the own log's syncs outlasted the finalizations. A faulty
    /// leader can cause that by sending its blocks late, so it takes three.
    slow_sync_leaders: BTreeSet<BankId>,
    /// When a worker of this bank last reported that its batches wait for the links.
    pub link_backlog_time: Option<Duration>,
    pub term: TermState,
}

/// The state of the current term.
#[derive(Default)]
pub(super) struct TermState {
    pub start_time: Duration,
    /// The time beyond [`TERM_DURATION`] that the measured delays call for now.
    extension: Duration,
    /// The highest `extension` of the term, which a leader may have relied on.
    max_extension: Duration,
    is_leader_suspended: bool,
    /// The view of a notarized block that its leader marked as its last.
    last_view: Option<View>,
    has_overdue_batch: bool,
    /// The sum and the number of the delays from a vote to the finalization of its block.
    total_delay: Duration,
    delay_count: u32,
    /// The sum of the durations of the own log's last sync before each of those finalizations.
    total_sync_duration: Duration,
    /// As leader: the origins of listed batches that a voter lacked. Their batches now need a certificate.
    pub is_origin_demoted: [bool; BANK_COUNT],
}

impl TermMonitor {
    pub fn get_term(&self) -> Term {
        Term::from_view(self.view)
    }

    /// Returns whether a block of `view` may get this validator's vote now.
    pub fn permits_vote(&self, view: View) -> bool {
        is_term_start(view) || self.unfinalized_views.len() < MAX_UNFINALIZED_VIEW_COUNT
    }

    /// Returns whether this validator proposes nothing, so that it is suspended instead of delaying every block.
    pub fn declines_term(&self, now: Duration) -> bool {
        self.slow_sync_leaders.len() > MAX_FAULTY_BANKS && now < self.finalization_time + MAX_DECLINED_DURATION
    }

    /// Returns whether the leader's block for `view` must be its last.
    pub fn is_last_block_due(&self, view: View, now: Duration) -> bool {
        Term::from_view(view) == self.get_term() && now >= self.term.start_time + TERM_DURATION + self.term.extension
    }

    /// Returns the time since the own vote in the view before `view`, if that view is not finalized.
    pub fn get_time_since_parent_vote(&self, view: View, now: Duration) -> Option<Duration> {
        Some(now - *self.vote_times.get(&view.saturating_sub(1))?)
    }

    pub fn record_vote(&mut self, view: View, now: Duration) {
        if view > self.finalized_view {
            self.vote_times.entry(view).or_insert(now);
        }
    }

    fn record_finalization(&mut self, view: View, sync_duration: Duration, now: Duration) {
        if let Some(vote_time) = self.vote_times.get(&view).filter(|_| Term::from_view(view) == self.get_term()) {
            self.term.total_delay += now - *vote_time;
            self.term.delay_count += 1;
            self.term.total_sync_duration += sync_duration;
        }
        self.finalization_time = now;
        self.finalized_view = view;
        self.vote_times = self.vote_times.split_off(&(view + 1));
        self.unfinalized_views = self.unfinalized_views.split_off(&(view + 1));
    }

    /// Returns `None` if the term ends well but this validator has not measured it.
    fn get_outcome(&self, is_nullified: bool, is_leader_connected: bool, now: Duration) -> Option<TermOutcome> {
        let is_complete = self.term.last_view.is_some() && Term::from_view(self.finalized_view) == self.get_term();
        if self.term.is_leader_suspended || !is_leader_connected {
            Some(TermOutcome::Skipped)
        } else if is_nullified && !is_complete {
            Some(TermOutcome::Failed { last_view_duration: now - self.view_start_time })
        } else {
            Some(TermOutcome::Completed { mean_delay: self.term.total_delay.checked_div(self.term.delay_count)? })
        }
    }
}

impl<E: Environment> Orderer<E> {
    /// Returns the current term and the view timeout.
    pub fn get_term_and_timeout(&self) -> (Term, Duration) {
        let term = self.monitor.lock().get_term();
        (term, self.engine_clock.get_view_timeout())
    }

    /// Prepares for a new engine, which replays the views of `epoch` and then starts fresh timeouts.
    pub fn record_engine_start(&self, epoch: RestartEpoch) {
        let now = self.engine_clock.get_uptime();
        self.monitor.update(|monitor| {
            if monitor.epoch != epoch || monitor.view == View::ZERO {
                *monitor = TermMonitor { epoch, view: View(1), ..TermMonitor::default() };
            }
            monitor.abandoned_view = View::ZERO;
            monitor.view_start_time = now;
            monitor.term.start_time = now;
        });
    }

    /// Records that the block `digest` of `view` is notarized and stored, or finalized if `is_finalized` is true.
    pub fn record_block_certificate(&self, view: View, digest: Digest, is_finalized: bool) {
        let is_last_of_term = self.chain.lock().get_block(&digest).is_some_and(|block| block.is_last_of_term());
        let sync_duration = self.consensus.get_last_sync_duration();
        self.monitor.update(|monitor| {
            if view <= monitor.finalized_view {
                return;
            }
            if is_finalized {
                monitor.record_finalization(view, sync_duration, self.engine_clock.get_uptime());
                let leader = Term::from_view(view).get_leader();
                self.engine_clock
                    .update_backoff(|backoff| backoff.record_finalization(leader, self.peers.list_connected_banks()));
            } else {
                monitor.unfinalized_views.insert(view);
            }
            if view >= monitor.view {
                self.engine_clock.restart_idle_time();
                self.enter_view(monitor, view + 1, false);
            }
            if is_last_of_term && Term::from_view(view) == monitor.get_term() {
                monitor.term.last_view = Some(view);
            }
            self.check_term(monitor);
        });
    }

    pub fn record_nullification(&self, view: View) {
        self.monitor.update(|monitor| {
            self.enter_view(monitor, Term::from_view(view).get_end_view(), true);
            self.check_term(monitor);
        });
    }

    fn enter_view(&self, monitor: &mut TermMonitor, view: View, is_nullified: bool) {
        if view <= monitor.view {
            return;
        }
        let now = self.engine_clock.get_uptime();
        let term = Term::from_view(view);
        if term != monitor.get_term() {
            let leader = monitor.get_term().get_leader();
            if let Some(outcome) = monitor.get_outcome(is_nullified, !self.peers.is_disconnected(leader), now) {
                tracing::debug!(%leader, %view, ?outcome, "a term has ended");
                let labels = [("leader", leader.to_string()), ("outcome", outcome.get_name().into())];
                metrics::counter!("septet_consensus_terms_total", &labels).increment(1);
                self.engine_clock.update_backoff(|backoff| backoff.record_term(leader, outcome));
            }
            let TermState { total_delay, delay_count, total_sync_duration, .. } = monitor.term;
            if total_sync_duration > total_delay.max(delay_count * MIN_SLOW_SYNC_DURATION) {
                monitor.slow_sync_leaders.insert(leader);
            } else if delay_count > 0 {
                monitor.slow_sync_leaders.clear();
            }
            // Validators with different finalized blocks can disagree on the suspensions, so a stall lifts them.
            let is_stalled = term.count_terms_after(Term::from_view(monitor.finalized_view)) > BANK_COUNT as u64;
            let suspends_leader =
                |block: &Arc<super::HashedBlock>| is_suspended(block, term.get_leader(), self.get_time_ms());
            let is_leader_suspended = !is_stalled && self.chain.lock().get_finalized_tip().is_some_and(suspends_leader);
            monitor.term = TermState { start_time: now, is_leader_suspended, ..TermState::default() };
        }
        monitor.view = view;
        monitor.view_start_time = now;
    }

    /// Fires the timeout of the current view if its term should end. Validators can be in different views of a term,
    /// so this repeats in every view until five nullify votes meet in one.
    fn check_term(&self, monitor: &mut TermMonitor) {
        let term = &mut monitor.term;
        term.extension = (MIN_TIMEOUTS_PER_TERM * self.engine_clock.get_min_timeout()).saturating_sub(TERM_DURATION);
        term.max_extension = term.max_extension.max(term.extension);
        let max_duration =
            TERM_DURATION + term.max_extension + IDLE_BLOCK_INTERVAL + 2 * self.engine_clock.get_view_timeout();
        let must_end = term.is_leader_suspended
            || term.last_view.is_some()
            || term.has_overdue_batch
            || self.engine_clock.get_uptime() > term.start_time + max_duration
            || self.peers.is_disconnected(monitor.get_term().get_leader());
        if must_end && monitor.abandoned_view < monitor.view {
            monitor.abandoned_view = monitor.view;
            self.engine_clock.skip_view_timeout();
        }
    }

    /// Enforces the deadline of every batch that five banks have acknowledged.
    pub async fn monitor_terms(self: Arc<Self>) -> anyhow::Result<Infallible> {
        loop {
            let work = self.pool.wait_until(|pool| pool.has_confirmed_batches().then_some(()));
            run_with_timeout(&self.context, IDLE_CHECK_INTERVAL, work).await;
            self.context.sleep(CHECK_INTERVAL).await;
            let (term, start_time) = {
                let mut monitor = self.monitor.lock_silently();
                let now = self.engine_clock.get_uptime();
                let mut pool = self.pool.lock_silently();
                if self.is_execution_behind() {
                    pool.restart_deadlines(now);
                }
                let cutoff = now.saturating_sub(self.engine_clock.get_view_timeout());
                monitor.term.has_overdue_batch =
                    monitor.term.start_time < cutoff && pool.has_overdue_batch(monitor.get_term(), cutoff);
                self.check_term(&mut monitor);
                (monitor.get_term(), monitor.term.start_time)
            };
            self.forward_unlisted_batches(term, start_time).await;
        }
    }
}
