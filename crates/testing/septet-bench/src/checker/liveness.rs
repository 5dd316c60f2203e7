//! Work completes while a quorum exists, and only then.

use super::{
    Assumptions, Rule,
    violation::{Violations, require},
};
use crate::history::{History, PaymentKind, Settlement};

use std::{ops::Range, time::Duration};

pub fn check_liveness(history: &History, assumptions: &Assumptions, violations: &mut Violations) {
    for exit in &history.process_exits {
        violations.add(Rule::ProcessExit, format_args!("{exit}"));
    }
    for failure in &history.wallet_failures {
        violations.add(Rule::WalletFailure, format_args!("{failure}"));
    }
    // Faults are removed after the last phase, and each step of an order is retried for minutes after that.
    for order in &history.orders {
        if let Some(error) = &order.last_error {
            violations.add(Rule::UnfinishedOrder, format_args!("{} {:?}: {error}", order.kind, order.order_id));
        }
    }
    let quorum_periods = history.list_quorum_periods(true);
    for idle in list_idle_intervals(history, assumptions.stall_timeout.as_micros() as u64) {
        let is_stall = has_overlap(&quorum_periods, &idle, assumptions.stall_timeout);
        require!(violations, !is_stall, Stall, "no certificate during {idle:?} us");
    }
    let settlements = history.list_settlements();
    for period in history.list_quorum_periods(false) {
        check_no_commit(&settlements, &period, violations);
    }
}

/// Returns whether one of `periods` has at least `min_duration` in common with `interval`.
pub fn has_overlap(periods: &[Range<u64>], interval: &Range<u64>, min_duration: Duration) -> bool {
    let get_overlap_us =
        |period: &Range<u64>| interval.end.min(period.end).saturating_sub(interval.start.max(period.start));
    periods.iter().any(|period| Duration::from_micros(get_overlap_us(period)) >= min_duration)
}

/// Lists the long intervals that start with the submission of a valid payment and end with the next certificate.
fn list_idle_intervals(history: &History, min_duration_us: u64) -> Vec<Range<u64>> {
    let acknowledgements = history.payments.iter().filter_map(|payment| payment.find_acknowledgement());
    let valid_payments = history.payments.iter().filter(|payment| payment.kind == PaymentKind::Valid);
    let mut events: Vec<(u64, bool)> = acknowledgements
        .map(|(submission, _)| (submission.received_us, true))
        .chain(valid_payments.filter_map(|payment| Some((payment.get_first_sent_us()?, false))))
        .chain([(history.end_us, true)])
        .collect();
    events.sort_unstable();
    let groups = events.split_inclusive(|(_, is_certificate)| *is_certificate);
    let intervals = groups.map(|group| group[0].0..group[group.len() - 1].0);
    intervals.filter(|interval| interval.end - interval.start >= min_duration_us).collect()
}

fn check_no_commit(settlements: &[Settlement], period: &Range<u64>, violations: &mut Violations) {
    for settlement in settlements {
        let is_outside = settlement.sent_us < period.start || settlement.received_us >= period.end;
        require!(violations, is_outside, CommitWithoutQuorum, "{settlement:?} during {period:?} us");
    }
}
