//! Wallets commit exactly the payments that they were asked for, and each reaches its payee once.

use super::{
    Assumptions, Rule,
    liveness::has_overlap,
    violation::{Violations, require},
};
use crate::history::{History, Reception, WalletHistory};
use foldhash::{HashMap, HashSet};
use septet_crypto::{AccountId, Amount, EscrowPlaintext};
use septet_ledger::Sequence;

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
        let deadline = assumptions.payment_deadline;
        for history in histories.iter().filter(|_| assumptions.is_within_capacity) {
            let quorum_periods = history.list_quorum_periods(true);
            for payment in history.wallets.payments.iter().filter(|payment| payment.has_failed()) {
                let interval = payment.start_us..payment.start_us + deadline.as_micros() as u64;
                require!(violations, !has_overlap(&quorum_periods, &interval, deadline), FailedPayment, "{payment:?}");
            }
        }
    }
}
