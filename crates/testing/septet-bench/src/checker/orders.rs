//! Court orders have exactly their approved effect, and the escrow key has five dealers.

use super::{
    Assumptions, LedgerRow,
    violation::{Violations, require},
};
use crate::history::{History, OrderRecord};
use foldhash::HashMap;
use septet_crypto::{AccountId, BankId, EscrowPlaintext, OrderId, QUORUM};
use septet_ledger::{AccountKind, ApprovedOrder, BankAction, Operation, OrderAction, Sequence, SignedAction};
use std::collections::BTreeSet;

pub struct OrderChecker<'a> {
    assumptions: &'a Assumptions,
    records: HashMap<OrderId, &'a OrderRecord>,
    order_sequences: HashMap<OrderId, Sequence>,
    active_freezes: HashMap<OrderId, BTreeSet<AccountId>>,
    /// For each account, the cutoffs of the active freezes that cover it.
    cutoffs: HashMap<AccountId, Vec<Sequence>>,
    /// What was paid in each payment that a reveal names.
    target_plaintexts: HashMap<Sequence, Option<EscrowPlaintext>>,
    dealers: BTreeSet<BankId>,
    blamed_banks: BTreeSet<BankId>,
}

impl<'a> OrderChecker<'a> {
    pub fn new(histories: &'a [History], assumptions: &'a Assumptions) -> Self {
        let records = histories.iter().flat_map(|history| &history.orders);
        Self {
            assumptions,
            records: records.clone().filter_map(|record| Some((record.order_id?, record))).collect(),
            order_sequences: HashMap::default(),
            active_freezes: HashMap::default(),
            cutoffs: HashMap::default(),
            target_plaintexts: records.flat_map(|record| &record.targets).map(|target| (*target, None)).collect(),
            dealers: BTreeSet::new(),
            blamed_banks: BTreeSet::new(),
        }
    }

    pub fn check_row(&mut self, row: &LedgerRow, plaintext: Option<&EscrowPlaintext>, violations: &mut Violations) {
        let sequence = row.0.sequence;
        match &row.1 {
            Operation::Payment(_) => self.check_payment(sequence, plaintext, violations),
            Operation::Account(body) if matches!(body.kind, AccountKind::Private { .. }) => {
                self.check_payment(sequence, plaintext, violations);
            }
            Operation::Order(order) => self.apply_order(sequence, order, violations),
            Operation::Bank(SignedAction { bank, action: BankAction::Deal { .. }, .. }) => {
                self.dealers.insert(*bank);
            }
            Operation::Bank(SignedAction { action: BankAction::Blame(evidence), .. }) => {
                self.blamed_banks.insert(evidence.get_header().bank);
            }
            _ => {}
        }
    }

    fn check_payment(&mut self, sequence: Sequence, plaintext: Option<&EscrowPlaintext>, violations: &mut Violations) {
        let dealers = &self.dealers;
        require!(violations, dealers.len() >= QUORUM, TooFewDealers, "only {dealers:?} dealt before {sequence}");
        let cutoff = plaintext.and_then(|plaintext| self.cutoffs.get(&plaintext.sender)?.first());
        require!(violations, cutoff.is_none(), PaymentAfterFreeze, "the sender of {sequence} was frozen at {cutoff:?}");
        self.target_plaintexts.entry(sequence).and_modify(|target| *target = plaintext.copied());
    }

    fn apply_order(&mut self, sequence: Sequence, order: &ApprovedOrder, violations: &mut Violations) {
        let order_id = order.content.compute_id();
        let signers = order.approvals.list_banks();
        let is_approved = signers.len() >= QUORUM
            && match self.records.get(&order_id) {
                Some(record) => {
                    let possible_signers = &record.approving_banks | &self.assumptions.faulty_banks;
                    signers.iter().all(|bank| possible_signers.contains(bank))
                }
                None => !self.assumptions.requires_record(sequence),
            };
        require!(violations, is_approved, UnapprovedOrder, "order {order_id} at {sequence} is signed by {signers:?}");
        self.order_sequences.insert(order_id, sequence);

        match &order.content.action {
            OrderAction::Freeze { accounts } => {
                for account in accounts {
                    self.cutoffs.entry(*account).or_default().push(sequence);
                }
                self.active_freezes.insert(order_id, accounts.clone());
            }
            OrderAction::Unfreeze { freeze_order_id } => {
                for account in self.active_freezes.remove(freeze_order_id).unwrap_or_default() {
                    let lifted_cutoff = self.order_sequences[freeze_order_id];
                    self.cutoffs.entry(account).or_default().retain(|cutoff| *cutoff != lifted_cutoff);
                }
            }
            OrderAction::Reveal(_)
            | OrderAction::Identify(_)
            | OrderAction::Statement(_)
            | OrderAction::FindPerson { .. }
            | OrderAction::Balances { .. }
            | OrderAction::Hold { .. }
            | OrderAction::LiftHold { .. }
            | OrderAction::Seize { .. } => {}
        }
    }

    pub fn finish(self, violations: &mut Violations) {
        let reported_banks = self.records.values().flat_map(|record| &record.blamed_banks);
        for bank in BTreeSet::from_iter(self.blamed_banks.iter().chain(reported_banks)) {
            require!(violations, self.assumptions.blamable_banks.contains(bank), HonestBankBlamed, "bank {bank}");
        }
        for (order_id, record) in &self.records {
            let expected = self.order_sequences.get(order_id);
            for (bank, sequence) in &record.sequences {
                let is_equal = expected == Some(sequence) || self.assumptions.faulty_banks.contains(bank);
                require!(
                    violations,
                    is_equal,
                    CutoffMismatch,
                    "bank {bank} has {order_id} at {sequence}, not {expected:?}"
                );
            }
            if !record.revealed_rows.is_empty() {
                require!(violations, expected.is_some(), UnauthorizedReveal, "order {order_id} is not in the ledger");
            }
            if !record.revealed_rows.is_empty() || record.completed_us.is_some() {
                self.check_result(order_id, record, violations);
            }
        }
    }

    fn check_result(&self, order_id: &OrderId, record: &OrderRecord, violations: &mut Violations) {
        let mut remaining_targets: BTreeSet<_> = record.targets.iter().collect();
        for (sequence, actual) in &record.revealed_rows {
            let is_target = remaining_targets.remove(sequence);
            require!(violations, is_target, UnauthorizedReveal, "order {order_id} has an extra row for {sequence}");
            if let Some(expected) = self.target_plaintexts.get(sequence) {
                let is_equal = expected.as_ref() == Some(actual);
                require!(violations, is_equal, WrongReveal, "payment {sequence} is {expected:?}, not {actual:?}");
            }
        }
        let missing = remaining_targets.first();
        require!(violations, missing.is_none(), WrongReveal, "order {order_id} has no row for {missing:?}");
        for bank in &record.corrupting_banks {
            let is_named = record.blamed_banks.contains(bank) && self.blamed_banks.contains(bank);
            require!(violations, is_named, BadSharesNotBlamed, "bank {bank} in order {order_id}");
        }
    }
}
