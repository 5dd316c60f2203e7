//! Checks the promises against what clients observed and what each bank's ledger holds.
//!
//! The checker uses the ledger's data types and hashes, but none of its execution rules. Ledgers are streamed, so
//! memory depends on the number of payments and not on their size or on the number of banks.

mod anchors;
mod delivery;
mod liveness;
mod money;
mod orders;
mod payments;
#[cfg(test)]
mod tests;
mod total_order;
mod violation;

pub use violation::{Promise, Rule, Violation};

use crate::{history::History, workload::Workload};
use anchors::AnchorChecker;
use delivery::DeliveryChecker;
use money::MoneyChecker;
use orders::OrderChecker;
use payments::PaymentChecker;
use septet_crypto::BankId;
use septet_ledger::{LedgerEntry, Operation, OrderKind, Sequence};
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use total_order::TotalOrderChecker;
use violation::Violations;

const MIN_STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// One accepted operation as a bank stores it.
pub type LedgerRow = (LedgerEntry, Operation);

/// The conditions of a run that clients cannot observe.
#[derive(Clone, Debug)]
pub struct Assumptions {
    /// The banks with a faulty validator or worker. Their answers break no promise.
    pub faulty_banks: BTreeSet<BankId>,
    /// The banks with any faulty process. Only they may be blamed.
    pub blamable_banks: BTreeSet<BankId>,
    /// The sequence number, if there is one, from which the histories hold every payment and order.
    pub first_recorded_sequence: Option<Sequence>,
    /// How long a wallet tries to settle a payment.
    pub payment_deadline: Duration,
    /// How long a quorum may certify nothing before P4 counts as broken.
    pub stall_timeout: Duration,
    /// Whether the banks can carry the load, so that overload justifies no missed deadline.
    pub is_within_capacity: bool,
}

impl Assumptions {
    /// Returns the assumptions of a run of `workload`.
    pub fn new(workload: &Workload, first_recorded_sequence: Option<Sequence>) -> Self {
        Self {
            faulty_banks: workload.list_byzantine_banks(),
            blamable_banks: workload.list_faulty_behaviors().map(|(bank, _)| bank).collect(),
            first_recorded_sequence,
            payment_deadline: workload.get_deadline(),
            stall_timeout: workload.get_deadline().max(MIN_STALL_TIMEOUT),
            is_within_capacity: workload.is_within_capacity,
        }
    }

    fn requires_record(&self, sequence: Sequence) -> bool {
        self.first_recorded_sequence.is_some_and(|first| sequence >= first)
    }
}

/// Consumes the banks' ledgers from sequence number 0, and then reports the violations.
pub struct Checker<'a> {
    histories: &'a [History],
    assumptions: &'a Assumptions,
    total_order: TotalOrderChecker,
    payments: PaymentChecker<'a>,
    orders: OrderChecker<'a>,
    money: MoneyChecker,
    delivery: DeliveryChecker<'a>,
    anchors: AnchorChecker,
    violations: Violations,
}

impl<'a> Checker<'a> {
    /// Prepares to check the `histories` of all generators of one run.
    pub fn new(histories: &'a [History], assumptions: &'a Assumptions) -> Self {
        let mut violations = Violations::default();
        Self {
            histories,
            assumptions,
            total_order: TotalOrderChecker::new(histories, &mut violations),
            payments: PaymentChecker::new(histories, assumptions),
            orders: OrderChecker::new(histories, assumptions),
            money: MoneyChecker::new(histories),
            delivery: DeliveryChecker::new(histories),
            anchors: AnchorChecker::default(),
            violations,
        }
    }

    /// Consumes the next range of sequence numbers from each bank. A bank whose ledger ends has fewer rows.
    pub fn check_pages(&mut self, pages: &[(BankId, Arc<[LedgerRow]>)]) {
        let violations = &mut self.violations;
        for row @ (entry, operation) in self.total_order.compare_pages(pages, violations) {
            self.total_order.check_row(row, violations);
            self.anchors.record_entry(entry);
            let plaintext = match operation {
                Operation::Payment(_) | Operation::Account(_) | Operation::Sweep(_) => {
                    self.payments.check_payment(entry, operation, violations)
                }
                Operation::Order(order) if order.content.get_kind() == OrderKind::Freeze => {
                    self.payments.record_freeze();
                    None
                }
                Operation::Resolution(resolution) => {
                    self.payments.record_resolution(&resolution.content.action);
                    None
                }
                _ => None,
            };
            self.orders.check_row(row, plaintext, violations);
            self.money.check_row(row, plaintext, violations);
            plaintext.inspect(|plaintext| self.delivery.check_operation(entry.sequence, plaintext, violations));
        }
    }

    /// Runs the checks that need whole ledgers, and returns every broken rule.
    pub fn finish(mut self) -> Vec<Violation> {
        let violations = &mut self.violations;
        self.total_order.finish(self.histories, violations);
        self.payments.finish(violations);
        self.orders.finish(violations);
        self.money.finish(violations);
        self.delivery.finish(self.histories, self.assumptions, violations);
        self.anchors.finish(self.histories, self.assumptions, violations);
        for history in self.histories {
            liveness::check_liveness(history, self.assumptions, violations);
        }
        self.violations.into_list()
    }
}

/// Returns the number of ledger entries that the certified checkpoints of `histories` cover.
pub fn count_certified_entries(histories: &[History]) -> u64 {
    let checkpoints = histories.iter().flat_map(|history| &history.checkpoints);
    checkpoints.map(|checkpoint| checkpoint.entry_count).max().unwrap_or(0)
}
