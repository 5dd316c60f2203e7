//! Random orders, delays and restarts against debtors who spend all that any leaf of any root has ever allowed.
//!
//! The model knows the hidden balances, and derives the floors from the ledger's entries alone.

use crate::{
    accounts::create_operation,
    holds::{COURT, approve_action, create_bank, create_burn, create_seizure_action},
    memory_bank::MemoryBank,
};
use rand::{RngExt as _, SeedableRng as _, rngs::StdRng, seq::IndexedRandom as _};
use septet_crypto::{AccountId, Amount, Digest, FreezeTree, HeldAmounts, OrderId, Restriction, encode};
use septet_fixtures::*;
use septet_ledger::{
    AccountKind, HoldId, HoldRow, Operation, OrderAction, OrderEffect, RowOutcome, RowRefusal, Sequence,
    execution::Outcome,
};
use std::collections::{BTreeMap, BTreeSet};

const DEBTOR_COUNT: u64 = 4;
const INITIAL_BALANCE: u64 = 1_000;

#[derive(Default)]
struct Debtor {
    balance: u64,
    seized: u64,
    holds: BTreeMap<HoldId, HoldRow>,
}

impl Debtor {
    fn get_floor(&self) -> u64 {
        self.seized + self.holds.values().map(|hold| hold.amount.0).sum::<u64>()
    }

    fn reduce_hold(&mut self, id: HoldId, amount: Amount) {
        let hold = self.holds.get_mut(&id).expect("an applied row names an active hold");
        hold.amount = hold.amount.checked_sub(amount).expect("a row takes at most its hold");
        self.holds.retain(|_, hold| hold.amount.0 > 0);
    }
}

struct Model {
    bank: MemoryBank,
    rng: StdRng,
    accounts: Vec<AccountId>,
    debtors: BTreeMap<AccountId, Debtor>,
    court_balance: u64,
    supply: u64,
    freezes: BTreeMap<OrderId, BTreeSet<AccountId>>,
    trees: Vec<FreezeTree>,
    /// The balances that approvers have learned, each with the entry that it preceded.
    inquiries: Vec<(AccountId, u64, Sequence)>,
    /// Approved orders that a faulty bank may submit at any time, and more than once.
    orders: Vec<Operation>,
    /// The payer, payee and amount of each submitted payment.
    payments: BTreeMap<Digest, (AccountId, AccountId, u64)>,
    operation_count: u64,
    /// The kinds of outcomes that have occurred.
    coverage: BTreeSet<String>,
}

impl Model {
    fn new(seed: u64) -> Self {
        let (bank, accounts) = (create_bank(), Vec::from_iter((0..DEBTOR_COUNT).map(derive_account)));
        Self {
            rng: StdRng::seed_from_u64(seed),
            debtors: accounts
                .iter()
                .map(|&id| (id, Debtor { balance: INITIAL_BALANCE, ..Debtor::default() }))
                .collect(),
            accounts,
            court_balance: 0,
            supply: DEBTOR_COUNT * INITIAL_BALANCE,
            freezes: BTreeMap::new(),
            trees: vec![bank.get_state().freezes.get_tree().clone()],
            bank,
            inquiries: Vec::new(),
            orders: Vec::new(),
            payments: BTreeMap::new(),
            operation_count: 0,
            coverage: BTreeSet::new(),
        }
    }

    fn draw_account(&mut self) -> AccountId {
        *self.accounts.choose(&mut self.rng).unwrap()
    }

    fn draw_action(&mut self) -> Option<OrderAction> {
        let (account, time_ms) = (self.draw_account(), self.bank.get_state().checkpoint.time_ms);
        Some(match self.rng.random_range(0..12) {
            0..3 => {
                let draw_row = |account| HoldRow {
                    priority: self.rng.random_range(0..3),
                    expiry_ms: self.rng.random_bool(0.6).then(|| time_ms + self.rng.random_range(0..900_000)),
                    ..create_hold_row(account, self.rng.random_range(1..600))
                };
                let rows = [account, self.accounts[0]].map(draw_row)[..self.rng.random_range(1..=2)].to_vec();
                OrderAction::Hold { is_urgent: self.rng.random(), rows }
            }
            3..5 => {
                let hold_id = **Vec::from_iter(self.debtors[&account].holds.keys()).choose(&mut self.rng)?;
                let amount = self.rng.random_bool(0.4).then(|| self.rng.random_range(1..400));
                OrderAction::LiftHold { rows: vec![create_lift_row(account, hold_id, amount)] }
            }
            5 if self.freezes.is_empty() => OrderAction::Freeze { accounts: [account].into() },
            5..7 => OrderAction::Unfreeze { freeze_order_id: *self.freezes.keys().next()? },
            _ => {
                // Honest approvers allow all that each hold has caught, from an inquiry of any age.
                let &(account, sum, sequence) =
                    self.inquiries[self.inquiries.len().saturating_sub(8)..].choose(&mut self.rng)?;
                let state = self.bank.get_state().extension.holds.get_account(&account)?;
                let rows =
                    Vec::from_iter(state.holds.iter().filter(|_| self.rng.random_bool(0.7)).filter_map(|hold| {
                        let caught =
                            state.compute_caught(&hold.id, Amount(sum), sequence).filter(|amount| amount.0 > 0)?;
                        Some(create_seizure_row(account, hold.id, state.version, caught.0))
                    }));
                (!rows.is_empty()).then(|| create_seizure_action(&self.bank, COURT, state.held_since, rows))?
            }
        })
    }

    /// Returns an operation that the circuit can prove: a burn, or the largest payment that a recent root allows.
    fn draw_operation(&mut self, account: AccountId) -> Option<Operation> {
        self.operation_count += 1;
        let Debtor { balance, seized, .. } = self.debtors[&account];
        if self.rng.random_bool(0.3) {
            let amount = self.rng.random_range(1..=seized + 9).min(balance);
            return (amount > 0).then(|| create_burn(&self.bank, self.operation_count, account, amount));
        }
        let tree = self.trees[self.trees.len().saturating_sub(6)..].choose(&mut self.rng)?;
        let floor = tree.find_gap(&account).map(|_| 0).or(tree.find_hold(&account).map(|leaf| leaf.floor.0))?;
        let (amount, freeze_root) = (balance.checked_sub(floor).filter(|&amount| amount > 0)?, tree.root());
        let kind = AccountKind::Private { freeze_root, withdrawal: None };
        let (operation, payee) =
            (create_operation(&self.bank, self.operation_count, |body| body.kind = kind), self.draw_account());
        self.payments.insert(operation.compute_hash(), (account, payee, amount));
        Some(operation)
    }

    fn run_block(&mut self) {
        let (account, first_sequence) = (self.draw_account(), self.bank.get_state().checkpoint.entry_count);
        self.inquiries.push((account, self.debtors[&account].balance, Sequence(first_sequence)));
        let order = self.draw_action().map(|action| approve_action(&self.bank, action));
        self.orders.extend(order.clone());
        let mut operations = Vec::from_iter(order.filter(|_| self.rng.random_bool(0.7)));
        operations.extend(self.orders[self.orders.len().saturating_sub(12)..].choose(&mut self.rng).cloned());
        for account in self.accounts.clone() {
            let index = self.rng.random_range(0..=operations.len());
            operations.splice(index..index, self.draw_operation(account));
        }
        let delay_ms = *[1, 50, 1_000, 4_000, 30_000, 100_000].choose(&mut self.rng).unwrap();
        let result = self.bank.commit_block(delay_ms, operations);
        let other_outcomes =
            result.outcomes.iter().filter(|outcome| matches!(outcome, Outcome::Queued | Outcome::Rejected(_)));
        self.coverage.extend(other_outcomes.map(|outcome| format!("{outcome:?}")));
        for debtor in self.debtors.values_mut() {
            debtor.holds.retain(|_, hold| hold.expiry_ms.is_none_or(|expiry_ms| result.checkpoint.time_ms < expiry_ms));
        }
        (first_sequence..result.checkpoint.entry_count).for_each(|sequence| self.apply_entry(sequence));
        self.check_state();
        if self.rng.random_bool(0.2) {
            self.debtors.get_mut(&account).unwrap().balance += 300;
            self.supply += 300;
        }
    }

    fn is_frozen(&self, account: &AccountId) -> bool {
        self.freezes.values().any(|accounts| accounts.contains(account))
    }

    fn apply_entry(&mut self, sequence: u64) {
        let operation = self.bank.get_operation(Sequence(sequence));
        match &operation {
            Operation::Account(body) => match body.kind {
                AccountKind::Burn { account, amount } => {
                    let debtor = self.debtors.get_mut(&account).unwrap();
                    debtor.seized =
                        debtor.seized.checked_sub(amount.get()).expect("a burn is at most the seized amount");
                    debtor.balance -= amount.get();
                    self.coverage.insert("burn".into());
                }
                _ => {
                    let (payer, payee, amount) = self.payments[&operation.compute_hash()];
                    assert!(!self.is_frozen(&payer), "a frozen account has paid in entry {sequence}");
                    let debtor = self.debtors.get_mut(&payer).unwrap();
                    debtor.balance -= amount;
                    assert!(debtor.balance >= debtor.get_floor(), "entry {sequence} spends held money");
                    self.coverage.extend((debtor.get_floor() > 0).then(|| "payment above a floor".into()));
                    self.debtors.get_mut(&payee).unwrap().balance += amount;
                }
            },
            Operation::Order(order) => match &order.content.action {
                OrderAction::Freeze { accounts } => {
                    _ = self.freezes.insert(order.content.compute_id(), accounts.clone())
                }
                OrderAction::Unfreeze { freeze_order_id } => _ = self.freezes.remove(freeze_order_id),
                action => self.apply_rows(action, self.bank.get_operation(Sequence(sequence + 1))),
            },
            Operation::Effect(OrderEffect::Credit { amount, .. }) => self.court_balance += amount.0,
            _ => {}
        }
    }

    fn apply_rows(&mut self, action: &OrderAction, next_entry: Operation) {
        let Operation::Effect(OrderEffect::Outcomes { order_id, outcomes }) = next_entry else { panic!("no outcomes") };
        for (index, outcome) in outcomes.into_iter().enumerate() {
            match (outcome, action) {
                (RowOutcome::Refused { cause }, _) => _ = self.coverage.insert(format!("{cause:?}")),
                (_, OrderAction::Hold { rows, .. }) => {
                    let id = HoldId { order_id, row_index: index as u32 };
                    self.debtors.get_mut(&rows[index].account).unwrap().holds.insert(id, rows[index]);
                }
                (RowOutcome::Applied { amount }, OrderAction::LiftHold { rows }) => {
                    self.debtors.get_mut(&rows[index].account).unwrap().reduce_hold(rows[index].hold_id, amount);
                }
                (_, OrderAction::Seize { rows, .. }) => {
                    let debtor = self.debtors.get_mut(&rows[index].account).unwrap();
                    debtor.reduce_hold(rows[index].hold_id, rows[index].amount);
                    debtor.seized += rows[index].amount.0;
                    self.coverage.insert("seizure".into());
                }
                _ => panic!("{action:?} has no rows"),
            }
        }
    }

    fn check_state(&mut self) {
        let state = self.bank.get_state();
        let tree = state.freezes.get_tree();
        let mut spendable = self.court_balance;
        for (account, debtor) in &self.debtors {
            spendable += debtor.balance.checked_sub(debtor.seized).expect("a seizure has created money");
            let expected = match debtor.get_floor() {
                _ if self.is_frozen(account) => Restriction::Frozen,
                0 => Restriction::None,
                floor => Restriction::Held(HeldAmounts { floor: Amount(floor), seized: Amount(debtor.seized) }),
            };
            assert_eq!(tree.get_restriction(account), expected);
        }
        assert_eq!(spendable, self.supply);
        let (totals, seized) = (state.extension.holds.get_totals(), self.debtors.values().map(|debtor| debtor.seized));
        assert_eq!(
            (totals.seized, totals.seized - totals.burned),
            (self.court_balance.into(), seized.sum::<u64>().into())
        );
        assert_eq!(
            totals.held + totals.seized - totals.burned,
            self.debtors.values().map(Debtor::get_floor).sum::<u64>().into()
        );
        if self.trees.last().is_some_and(|last| last.root() != tree.root()) {
            self.trees.push(tree.clone());
        }
    }
}

#[test]
fn keeps_the_supply_and_every_floor_through_random_orders() {
    let mut coverage = BTreeSet::new();
    for seed in 0..12 {
        let mut model = Model::new(seed);
        for _ in 0..3 {
            (0..100).for_each(|_| model.run_block());
            let restarted = model.bank.restart_copy();
            assert!(
                encode(restarted.get_state()) == encode(model.bank.get_state()),
                "seed {seed}: a restart changes the state"
            );
            model.bank = restarted;
        }
        // The replay compares each checkpoint with that of a bank that never restarted.
        model.bank.restart_copy();
        coverage.append(&mut model.coverage);
    }
    let refusals = [RowRefusal::StaleVersion, RowRefusal::UnknownHold, RowRefusal::ExcessAmount, RowRefusal::Expired];
    let others =
        ["burn", "seizure", "payment above a floor", "Queued", "Rejected(StaleFreezeRoot)", "Rejected(ExcessBurn)"];
    for expected in refusals.map(|cause| format!("{cause:?}")).into_iter().chain(others.map(String::from)) {
        assert!(coverage.contains(&expected), "{expected} is not among {coverage:?}");
    }
}
