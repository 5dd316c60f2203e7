//! Finds the operations of other copies of the wallet, by the predictable nullifiers of all 64 chains.
//!
//! A restore is a scan from counter 0. A scan also precedes every report that a payment has failed.

use crate::PaymentId;
use crate::chains::list_subaccounts;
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
    /// The wallet has since learned of an operation that this scan may miss.
    is_outdated: bool,
}

#[derive(Default)]
pub(crate) struct Scanner {
    scan: Option<Scan>,
    /// Whether a scan must start, even if one is running.
    is_requested: bool,
    poll: Poll,
    /// Whether a scan has ended since the account was loaded.
    pub has_scanned: bool,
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
    let Account { scanner, payments, progress, chains, identity, request_ids, .. } = account;
    // A failure must wait for the first circuit's ids too.
    let failing_ids = if progress.is_imported { payments.list_failing() } else { &scanner.imported_failing_ids };
    let failing_ids = Some(failing_ids).filter(|ids| !ids.is_empty());
    if scanner.scan.is_none() && (scanner.is_requested || progress.is_behind || failing_ids.is_some()) {
        let end_counters = list_subaccounts().map(|subaccount| (subaccount, 0)).collect();
        let failing_ids = failing_ids.cloned().unwrap_or_default();
        scanner.scan = Some(Scan { failing_ids, end_counters, window: 1, is_outdated: false });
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
    if let Some(max_window) = MAX_ROUND_NULLIFIERS.checked_div(scan.end_counters.len() as u64) {
        account.scanner.scan = Some(Scan { window: (scan.window * WINDOW_GROWTH).min(max_window), ..scan });
    } else if !scan.is_outdated {
        (account.progress.is_behind, account.scanner.has_scanned) = (false, true);
        account.scanner.imported_failing_ids.retain(|id| !scan.failing_ids.contains(id));
        let funds = account.get_funds();
        account.payments.end_failing_payments(step, &scan.failing_ids, funds);
        if !account.scanner.is_requested {
            step.report_event(Event::Synced);
        }
    }
}
