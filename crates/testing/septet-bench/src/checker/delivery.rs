//! Wallets commit exactly the payments that they were asked for, and each reaches its payee once.

use super::{
    Assumptions, Rule,
    violation::{Violations, require},
};
use crate::history::{History, PayeeKind, Reception, WalletHistory, WholePayment};
use foldhash::{HashMap, HashSet};
use septet_crypto::{AccountId, Amount, EscrowPlaintext};
use septet_ledger::Sequence;
use std::{ops::Range, time::Duration};

/// The quorum is unknown while a fault is injected, even if it exists before and after. So short a time justifies nothing.
const MAX_INJECTION_US: u64 = 1_000_000;
/// The random delays before a payment, and before an absorption that it needs.
const MAX_DELAYS: Duration = Duration::from_secs(9);

pub struct DeliveryChecker<'a> {
    /// The wallets whose payments and receptions are all recorded.
    accounts: HashSet<AccountId>,
    /// By sender, recipient and amount, the number of requested payments that the ledger has not had yet.
    requested_counts: HashMap<(AccountId, AccountId, Amount), i64>,
    /// What payers have reported as paid, and the ledger has not had yet.
    paid: HashMap<Sequence, Vec<&'a EscrowPlaintext>>,
    /// The same for what payees have reported as received.
    receptions: HashMap<Sequence, Vec<&'a Reception>>,
}

impl<'a> DeliveryChecker<'a> {
    pub fn new(histories: &'a [History]) -> Self {
        let mut checker = Self {
            accounts: histories
                .iter()
                .flat_map(|history| &history.wallets.balances)
                .map(|balance| balance.account)
                .collect(),
            requested_counts: HashMap::default(),
            paid: HashMap::default(),
            receptions: HashMap::default(),
        };
        for WalletHistory { payments, receptions, .. } in histories.iter().map(|history| &history.wallets) {
            for payment in payments {
                let EscrowPlaintext { sender, recipient, amount } = payment.plaintext;
                *checker.requested_counts.entry((sender, recipient, amount)).or_default() += 1;
                payment
                    .sequence
                    .inspect(|sequence| checker.paid.entry(*sequence).or_default().push(&payment.plaintext));
            }
            receptions
                .iter()
                .for_each(|reception| checker.receptions.entry(reception.sequence).or_default().push(reception));
        }
        checker
    }

    /// Checks the ledger's operation at `sequence`, which has the escrow `plaintext`.
    pub fn check_operation(&mut self, sequence: Sequence, plaintext: &EscrowPlaintext, violations: &mut Violations) {
        let EscrowPlaintext { sender, recipient, amount } = *plaintext;
        if sender == recipient {
            return;
        }
        if self.accounts.contains(&sender) {
            let count = self.requested_counts.entry((sender, recipient, amount)).or_default();
            *count -= 1;
            require!(violations, *count >= 0, WrongPayment, "nobody asked for {sequence}, which is {plaintext:?}");
        }
        if let Some(paid) = self.paid.remove(&sequence) {
            require!(
                violations,
                paid == [plaintext],
                WrongPayment,
                "{sequence} is {plaintext:?}, but was reported for {paid:?}"
            );
        }
        let receptions = self.receptions.remove(&sequence).unwrap_or_default().into_iter();
        let (own, others): (Vec<&Reception>, Vec<_>) =
            receptions.partition(|reception| (reception.account, reception.amount) == (recipient, amount));
        require!(violations, others.is_empty(), FalseDelivery, "{sequence} is {plaintext:?}, but {others:?}");
        require!(violations, own.len() <= 1, RepeatedDelivery, "{own:?}");
        let is_delivered = !own.is_empty() || !self.accounts.contains(&recipient);
        require!(violations, is_delivered, UndeliveredPayment, "{sequence}, which is {plaintext:?}");
    }

    pub fn finish(self, histories: &[History], assumptions: &Assumptions, violations: &mut Violations) {
        for (sequence, paid) in self.paid {
            violations.add(Rule::WrongPayment, format_args!("{sequence} is no payment, but was reported for {paid:?}"));
        }
        for (sequence, receptions) in self.receptions {
            violations.add(Rule::FalseDelivery, format_args!("{sequence} is no payment, but {receptions:?}"));
        }
        if assumptions.is_within_capacity {
            check_completion(histories, assumptions.payment_deadline, violations);
        }
    }
}

/// Checks that each whole payment has succeeded in time, unless a quorum may have been missing meanwhile.
fn check_completion(histories: &[History], deadline: Duration, violations: &mut Violations) {
    // Only the first generator knows the faults. All generators start their first phase together.
    let Some(first) = histories.first() else { return };
    let quorum_periods = first.list_quorum_periods(true);
    for history in histories {
        let has_quorum = |payment: &WholePayment, end_us: u64| {
            let [start_us, end_us] =
                [payment.start_us, end_us].map(|time_us| (time_us + first.start_us).saturating_sub(history.start_us));
            let get_overlap_us =
                |period: &Range<u64>| end_us.min(period.end).saturating_sub(start_us.max(period.start));
            let quorum_us: u64 = quorum_periods.iter().map(get_overlap_us).sum();
            quorum_us > 0 && quorum_us + MAX_INJECTION_US >= end_us - start_us
        };
        for payment in &history.wallets.payments {
            if payment.has_failed() {
                let end_us = payment.failure_us.unwrap_or(history.end_us).max(payment.start_us + 1);
                require!(violations, !has_quorum(payment, end_us), FailedPayment, "{payment:?}");
            }
            // A payroll returns only with its last row, so its rows have no deadline.
            let due_us = payment.start_us + (deadline + MAX_DELAYS).as_micros() as u64;
            let is_single = matches!(payment.payee_kind, Some(PayeeKind::Shop | PayeeKind::Person));
            let is_late = is_single && payment.end_us.is_some_and(|end_us| end_us > due_us);
            require!(violations, !(is_late && has_quorum(payment, due_us)), LatePayment, "{payment:?}");
        }
    }
}
