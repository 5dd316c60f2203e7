//! Finds the operations of other copies of the wallet, by the predictable nullifiers of its chains.
//!
//! A restore is a scan from counter 0. A scan also precedes every report that a payment has failed.

use crate::PaymentId;
use crate::chains::list_subaccounts;
use crate::revocation::{self, OtherAttempts};
use crate::step::{MAX_RETRY_DELAY_MS, Step};
use crate::{Account, Event, Request, RequestId};
use septet_crypto::Subaccount;
use std::collections::BTreeSet;

/// Each round looks this many times as far ahead as the previous one, in the chains that have not ended.
const WINDOW_GROWTH: u64 = 8;
const MAX_ROUND_NULLIFIERS: u64 = 1_024;

/// A request that is repeated with a growing delay.
#[derive(Default)]
pub(crate) struct Poll {
    pub request: Option<RequestId>,
    due_time_ms: u64,
    failure_count: u32,
}

impl Poll {
    pub fn is_waiting_for(&self, request: RequestId) -> bool {
        self.request == Some(request)
    }

    pub fn is_due(&self, step: &mut Step) -> bool {
        self.request.is_none() && step.poll_time(self.due_time_ms)
    }

    pub fn finish_request(&mut self, step: &mut Step, is_success: bool) {
        self.request = None;
        if is_success {
            self.failure_count = 0;
        } else {
            self.due_time_ms = step.schedule_retry(&mut self.failure_count, MAX_RETRY_DELAY_MS);
        }
    }
}

struct Scan {
    /// The payments that were failing when the scan began.
    failing_ids: BTreeSet<PaymentId>,
    /// The chains that may continue, each with the counter after the last one that the current round asks for.
    end_counters: Vec<(Subaccount, u64)>,
    window: u64,
    /// Whether the scan has included the subaccounts other than 0.
    is_parallel: bool,
    /// The wallet has since learned of an operation that this scan may miss.
    is_outdated: bool,
}

impl Scan {
    /// Adds the subaccounts other than 0 once the account may use them.
    fn add_subaccounts(&mut self, is_parallel: bool) {
        if is_parallel && !std::mem::replace(&mut self.is_parallel, true) {
            self.end_counters.extend(list_subaccounts().skip(1).map(|subaccount| (subaccount, 0)));
        }
    }
}

#[derive(Default)]
pub(crate) struct Scanner {
    scan: Option<Scan>,
    /// Whether a scan must start, even if one is running.
    is_requested: bool,
    poll: Poll,
    /// The payments that were failing when an import began, which has ended without closing the first circuit.
    pub imported_failing_ids: BTreeSet<PaymentId>,
}

impl Scanner {
    pub fn request_scan(&mut self) {
        self.is_requested = true;
    }

    pub fn is_waiting_for(&self, request: RequestId) -> bool {
        self.poll.is_waiting_for(request)
    }
}

/// Stops new proofs until a scan that starts after this call has ended.
pub(crate) fn mark_behind(account: &mut Account) {
    account.progress.is_behind = true;
    if let Some(scan) = &mut account.scanner.scan {
        scan.is_outdated = true;
    }
}

pub(crate) fn start_due_scan(account: &mut Account, step: &mut Step) {
    let is_revoking = account.progress.other_attempts == OtherAttempts::Revoking;
    let can_fail = !(is_revoking && revocation::is_delaying_failures(account));
    let Account { scanner, payments, progress, chains, identity, request_ids, .. } = account;
    // A failure must wait for the first circuit's ids too.
    let failing_ids = if progress.is_imported { payments.list_failing() } else { &scanner.imported_failing_ids };
    let failing_ids = Some(failing_ids).filter(|ids| can_fail && !ids.is_empty());
    let is_due = scanner.is_requested || progress.is_behind || progress.other_attempts == OtherAttempts::ToRevoke;
    if scanner.scan.is_none() && (is_due || failing_ids.is_some()) {
        let (failing_ids, end_counters) = (failing_ids.cloned().unwrap_or_default(), vec![(Subaccount::MAIN, 0)]);
        let scan = Scan { failing_ids, end_counters, window: 1, is_parallel: false, is_outdated: false };
        scanner.scan.insert(scan).add_subaccounts(progress.is_parallel);
        scanner.is_requested = false;
    }
    if let Some(scan) = &mut scanner.scan
        && scanner.poll.is_due(step)
    {
        let mut nullifiers = Vec::new();
        for (subaccount, end_counter) in &mut scan.end_counters {
            let counter = chains[*subaccount].get_counter();
            *end_counter = counter + scan.window;
            nullifiers
                .extend((counter..*end_counter).map(|counter| identity.derive_state_nullifier(*subaccount, counter)));
        }
        scanner.poll.request = Some(request_ids.add_request(step, Request::FindStates(nullifiers)));
    }
}

/// Continues the scan after the operations of its answer are settled.
pub(crate) fn finish_round(account: &mut Account, step: &mut Step, is_success: bool) {
    account.scanner.poll.finish_request(step, is_success);
    account.progress.access_time_ms = step.time_ms;
    let Some(mut scan) = account.scanner.scan.take_if(|_| is_success) else { return };
    scan.end_counters.retain(|&(subaccount, end_counter)| account.chains[subaccount].get_counter() >= end_counter);
    scan.add_subaccounts(account.progress.is_parallel);
    if let Some(max_window) = MAX_ROUND_NULLIFIERS.checked_div(scan.end_counters.len() as u64) {
        account.scanner.scan = Some(Scan { window: (scan.window * WINDOW_GROWTH).min(max_window), ..scan });
    } else if !scan.is_outdated {
        account.progress.is_behind = false;
        let is_failing = !scan.failing_ids.is_disjoint(account.payments.list_failing());
        if is_failing && revocation::is_delaying_failures(account) {
            revocation::request_revocation(account);
        } else {
            account.scanner.imported_failing_ids.retain(|id| !scan.failing_ids.contains(id));
            let funds = account.get_funds();
            account.payments.end_failing_payments(step, &scan.failing_ids, funds);
        }
        revocation::start_revocation(account, step);
        if !account.scanner.is_requested {
            step.report_event(Event::Synced);
        }
    }
}
