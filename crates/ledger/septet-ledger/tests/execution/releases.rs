//! Rule version 5: no release passes an earlier restriction of its accounts, and the freeze interval is constant.

use crate::{holds::approve_action, memory_bank::MemoryBank};
use rand::{RngExt as _, SeedableRng as _, rngs::StdRng, seq::IndexedRandom as _};
use septet_crypto::{AccountId, Amount, HeldAmounts, OrderId, Restriction, encode};
use septet_fixtures::*;
use septet_ledger::{HoldId, Operation, OrderAction, Rejection, RuleVersion, execution::Outcome};
use std::collections::{BTreeMap, BTreeSet};

const FREEZE_INTERVAL_MS: u64 = 3_000;
const HOLD_INTERVAL_MS: u64 = 600_000;

fn create_hold(bank: &MemoryBank, is_urgent: bool, account_index: u64, amount: u64) -> Operation {
    let rows = vec![create_hold_row(derive_account(account_index), amount)];
    approve_action(bank, OrderAction::Hold { is_urgent, rows })
}

fn create_lift(bank: &MemoryBank, account_index: u64, hold: &Operation) -> Operation {
    let hold_id = HoldId { order_id: bank.compute_order_id(hold), row_index: 0 };
    let rows = vec![create_lift_row(derive_account(account_index), hold_id, None)];
    approve_action(bank, OrderAction::LiftHold { rows })
}

fn get_restriction(bank: &MemoryBank, account_index: u64) -> Restriction {
    bank.get_state().freezes.get_tree().get_restriction(&derive_account(account_index))
}

fn to_held(floor: u64) -> Restriction {
    Restriction::Held(HeldAmounts { floor: Amount(floor), seized: Amount::ZERO })
}

/// Returns a bank whose hold interval has just begun, with a freeze of account 1 and a routine hold of 5 on account 2.
fn create_restricted_bank(rule_version: RuleVersion) -> (MemoryBank, [Operation; 2]) {
    let mut bank = MemoryBank::with_escrow_key(rule_version);
    let orders = [bank.create_freeze(0, [1]), create_hold(&bank, false, 2, 5)];
    bank.commit_block(1, orders.to_vec());
    (bank, orders)
}

#[test]
fn queues_releases_behind_the_routine_holds_of_their_accounts() {
    let (mut bank, [freeze, hold]) = create_restricted_bank(RuleVersion::V5);
    let unrelated_hold = create_hold(&bank, true, 3, 1);
    bank.commit_block(FREEZE_INTERVAL_MS, vec![unrelated_hold.clone()]);
    let holds = [1, 2].map(|index| create_hold(&bank, false, index, 8));
    let releases = [bank.create_unfreeze(1, &freeze), create_lift(&bank, 2, &hold)];
    assert_eq!(bank.commit_block(1, [holds, releases].concat()).outcomes, [Outcome::Queued; 4]);
    bank.assert_accepted(&create_lift(&bank, 3, &unrelated_hold));

    // The freeze queue is sequenced in between, and the queued unfreeze remains the only one of its freeze.
    assert_eq!(bank.submit_operation(&bank.create_freeze(2, [4])), Outcome::Queued);
    bank.commit_block(FREEZE_INTERVAL_MS, Vec::new());
    let mut bank = bank.restart_copy();
    bank.assert_rejected(&bank.create_unfreeze(3, &freeze), Rejection::UnknownFreeze);
    assert_eq!(bank.submit_operation(&create_lift(&bank, 2, &hold)), Outcome::Queued);
    assert_eq!([1, 2].map(|index| get_restriction(&bank, index)), [Restriction::Frozen, to_held(5)]);
    bank.commit_block(HOLD_INTERVAL_MS, Vec::new());
    assert_eq!([1, 2].map(|index| get_restriction(&bank, index)), [to_held(8); 2]);
}

#[test]
fn sequences_releases_before_a_routine_hold_under_version_4() {
    let (mut bank, [freeze, hold]) = create_restricted_bank(RuleVersion::V4);
    let holds = [1, 2].map(|index| create_hold(&bank, false, index, 8));
    assert_eq!(bank.commit_block(1, holds.into()).outcomes, [Outcome::Queued; 2]);
    bank.assert_accepted(&bank.create_unfreeze(1, &freeze));
    bank.assert_accepted(&create_lift(&bank, 2, &hold));
    assert_eq!([1, 2].map(|index| get_restriction(&bank, index)), [Restriction::None; 2]);
}

#[test]
fn keeps_a_release_behind_a_freeze_that_is_queued_when_the_hold_interval_ends() {
    let (mut bank, [freeze, _]) = create_restricted_bank(RuleVersion::V5);
    bank.commit_block(HOLD_INTERVAL_MS - 10, vec![bank.create_freeze(1, [7])]);
    let wider_freeze = bank.create_freeze(2, [1, 3]);
    let unfreezes = [bank.create_unfreeze(3, &freeze), bank.create_unfreeze(4, &wider_freeze)];
    let orders = [vec![create_hold(&bank, false, 1, 8), wider_freeze], unfreezes.into()].concat();
    assert_eq!(bank.commit_block(1, orders).outcomes, [Outcome::Queued; 4]);
    assert_eq!(bank.commit_block(10, Vec::new()).entries.len(), 2, "only the hold and its outcomes are due");
    assert_eq!(get_restriction(&bank, 1), Restriction::Frozen);
    let mut bank = bank.restart_copy();
    assert_eq!(bank.commit_block(FREEZE_INTERVAL_MS, Vec::new()).entries.len(), 3);
    assert_eq!([1, 3].map(|index| get_restriction(&bank, index)), [to_held(8), Restriction::None]);
}

/// Submits a freeze or an urgent hold every second for 80 s, and returns the longest time until one was sequenced.
fn measure_longest_wait_ms(bank: &mut MemoryBank) -> u64 {
    let (mut submission_times_ms, mut longest_wait_ms) = (BTreeMap::new(), 0);
    for _ in 0..80 {
        let index = 100 + bank.get_state().checkpoint.height.0;
        let order = if index.is_multiple_of(2) {
            bank.create_freeze(index, [index])
        } else {
            create_hold(bank, true, index, 1)
        };
        let hash = order.compute_hash();
        let result = bank.commit_block(1_000, vec![order]);
        submission_times_ms.insert(hash, result.checkpoint.time_ms);
        let times_ms = result.entries.iter().filter_map(|item| submission_times_ms.remove(&item.entry.operation_hash));
        longest_wait_ms = times_ms.map(|time_ms| result.checkpoint.time_ms - time_ms).fold(longest_wait_ms, u64::max);
    }
    longest_wait_ms
}

#[test]
fn limits_the_wait_to_the_freeze_interval_from_an_activation_during_a_run_of_freezes() {
    let (mut bank, [freeze, _]) = create_restricted_bank(RuleVersion::V4);
    assert_eq!(bank.submit_operation(&create_hold(&bank, false, 1, 8)), Outcome::Queued);
    assert!(measure_longest_wait_ms(&mut bank) > 5 * FREEZE_INTERVAL_MS);
    bank.assert_accepted(&create_activation(&bank, 5, 0));
    assert_eq!(bank.submit_operation(&bank.create_unfreeze(1, &freeze)), Outcome::Queued);
    let mut bank = bank.restart_copy();
    assert!(measure_longest_wait_ms(&mut bank) < FREEZE_INTERVAL_MS);
    assert_eq!(get_restriction(&bank, 1), Restriction::Frozen);
    bank.commit_block(HOLD_INTERVAL_MS, Vec::new());
    assert_eq!(get_restriction(&bank.restart_copy(), 1), to_held(8));
}

/// Executes each order at the moment at which the ledger accepts it, without any queue.
#[derive(Default)]
struct Model {
    freezes: BTreeMap<OrderId, BTreeSet<AccountId>>,
    holds: BTreeMap<HoldId, (AccountId, u64)>,
    /// Each accepted order in order of arrival, with its accounts and whether it releases them.
    arrivals: Vec<(OrderId, BTreeSet<AccountId>, bool)>,
    queued_unfreeze_count: usize,
}

impl Model {
    const ACCOUNT_COUNT: u64 = 5;

    fn draw_action(&self, rng: &mut StdRng) -> Option<OrderAction> {
        let accounts = BTreeSet::from_iter([(); 2].map(|()| derive_account(rng.random_range(0..Self::ACCOUNT_COUNT))));
        Some(match rng.random_range(0..10) {
            0..2 => OrderAction::Freeze { accounts },
            2..4 => {
                let rows = accounts.into_iter().map(|id| create_hold_row(id, rng.random_range(1..100))).collect();
                OrderAction::Hold { is_urgent: rng.random_bool(0.3), rows }
            }
            4..7 => OrderAction::Unfreeze { freeze_order_id: **Vec::from_iter(self.freezes.keys()).choose(rng)? },
            _ => {
                let (&hold_id, &(account, amount)) = *Vec::from_iter(&self.holds).choose(rng)?;
                let amount = rng.random_bool(0.3).then(|| rng.random_range(1..=amount));
                OrderAction::LiftHold { rows: vec![create_lift_row(account, hold_id, amount)] }
            }
        })
    }

    fn apply_action(&mut self, order_id: OrderId, action: OrderAction) {
        let (accounts, is_release) = match action {
            OrderAction::Freeze { accounts } => (self.freezes.entry(order_id).or_insert(accounts).clone(), false),
            OrderAction::Unfreeze { freeze_order_id } => (self.freezes.remove(&freeze_order_id).unwrap(), true),
            OrderAction::Hold { rows, .. } => {
                for (row, row_index) in rows.iter().zip(0..) {
                    self.holds.insert(HoldId { order_id, row_index }, (row.account, row.amount.0));
                }
                (rows.iter().map(|row| row.account).collect(), false)
            }
            OrderAction::LiftHold { rows } => {
                let (_, remaining) = self.holds.get_mut(&rows[0].hold_id).unwrap();
                *remaining -= rows[0].amount.map_or(*remaining, |amount| amount.0);
                self.holds.retain(|_, (_, remaining)| *remaining > 0);
                ([rows[0].account].into(), true)
            }
            _ => unreachable!("the model draws no {action:?}"),
        };
        self.arrivals.push((order_id, accounts, is_release));
    }

    /// Checks the order of the sequenced orders, and that the ledger restricts each account as the model does.
    fn check_ledger(&self, bank: &MemoryBank, seed: u64) {
        let sequences =
            BTreeMap::from_iter(bank.get_state().orders.iter().map(|order| (order.order_id, order.sequence)));
        assert_eq!([sequences.len(), bank.get_state().orders.len()], [self.arrivals.len(); 2], "seed {seed}");
        for (index, (release_id, accounts, _)) in self.arrivals.iter().enumerate().filter(|(_, arrival)| arrival.2) {
            for (restriction_id, others, _) in self.arrivals[..index].iter().filter(|arrival| !arrival.2) {
                let is_ordered = accounts.is_disjoint(others) || sequences[restriction_id] < sequences[release_id];
                assert!(is_ordered, "seed {seed}: release {release_id} has passed {restriction_id}");
            }
        }
        for index in 0..Self::ACCOUNT_COUNT {
            let account = derive_account(index);
            let expected = match self.holds.values().filter(|hold| hold.0 == account).map(|hold| hold.1).sum() {
                _ if self.freezes.values().any(|accounts| accounts.contains(&account)) => Restriction::Frozen,
                0 => Restriction::None,
                floor => to_held(floor),
            };
            assert_eq!(get_restriction(bank, index), expected, "seed {seed}, account {index}");
        }
    }
}

#[test]
fn ends_random_orders_as_their_execution_in_order_of_arrival_does() {
    let mut queued_unfreeze_count = 0;
    for seed in 0..40 {
        let (mut rng, mut model) = (StdRng::seed_from_u64(seed), Model::default());
        let (mut bank, mut orders) = (MemoryBank::with_escrow_key(RuleVersion::V5), Vec::new());
        for step in 0..80 {
            let Some(action) = model.draw_action(&mut rng) else { continue };
            let order = approve_action(&bank, action.clone());
            orders.push(order.clone());
            // The delays often end a hold interval within a freeze interval. Any earlier order can arrive again.
            let delay_ms = *[1, 500, 1_000, 3_000, HOLD_INTERVAL_MS - 2_000].choose(&mut rng).unwrap();
            let operations = vec![order.clone(), orders.choose(&mut rng).unwrap().clone()];
            let outcomes = bank.commit_block(delay_ms, operations).outcomes;
            assert!(matches!(outcomes[0], Outcome::Accepted { .. } | Outcome::Queued), "seed {seed}: {outcomes:?}");
            assert!(matches!(outcomes[1], Outcome::Duplicate { .. } | Outcome::Queued), "seed {seed}: {outcomes:?}");
            let is_unfreeze = matches!(action, OrderAction::Unfreeze { .. });
            model.queued_unfreeze_count += usize::from(is_unfreeze && outcomes[0] == Outcome::Queued);
            model.apply_action(bank.compute_order_id(&order), action);
            if step % 30 == 29 {
                let restarted = bank.restart_copy();
                assert!(encode(restarted.get_state()) == encode(bank.get_state()), "seed {seed}");
                bank = restarted;
            }
        }
        bank.commit_block(HOLD_INTERVAL_MS, Vec::new());
        model.check_ledger(&bank, seed);
        queued_unfreeze_count += model.queued_unfreeze_count;
    }
    assert!(queued_unfreeze_count > 0, "no unfreeze was queued");
}

#[test]
fn seizes_no_hold_whose_lift_is_queued() {
    for (rule_version, is_lift_queued) in [(RuleVersion::V4, false), (RuleVersion::V5, false), (RuleVersion::V5, true)]
    {
        let (mut bank, [_, hold]) = create_restricted_bank(rule_version);
        bank.assert_accepted(&bank.create_registration(crate::holds::COURT));
        let holds = bank.get_state().extension.holds.get_account(&derive_account(2)).unwrap().clone();
        if is_lift_queued || rule_version == RuleVersion::V4 {
            assert_eq!(bank.submit_operation(&create_hold(&bank, false, 2, 1)), Outcome::Queued);
        }
        assert_eq!(bank.submit_operation(&create_lift(&bank, 2, &hold)) == Outcome::Queued, is_lift_queued);
        let rows = vec![create_seizure_row(derive_account(2), holds.holds[0].id, holds.version, 5)];
        let action = crate::holds::create_seizure_action(&bank, crate::holds::COURT, holds.held_since, rows);
        bank.submit_operation(&approve_action(&bank, action));
        bank.commit_block(HOLD_INTERVAL_MS, Vec::new());
        assert_eq!(bank.get_state().extension.holds.get_totals().seized, 0, "{rule_version:?}, {is_lift_queued}");
    }
}

#[test]
fn refuses_no_routine_hold_because_of_queued_lifts() {
    for rule_version in [RuleVersion::V4, RuleVersion::V5] {
        let (mut bank, [_, hold]) = create_restricted_bank(rule_version);
        assert_eq!(bank.submit_operation(&create_hold(&bank, false, 2, 1)), Outcome::Queued);
        let order_id = bank.compute_order_id(&hold);
        for _ in 0..7 {
            let create_row = |row_index| create_lift_row(derive_account(2), HoldId { order_id, row_index }, None);
            let rows = (0..25_000).map(create_row).collect();
            bank.submit_operation(&approve_action(&bank, OrderAction::LiftHold { rows }));
        }
        let rows = vec![create_hold_row(derive_account(3), 1); 25_000];
        let order = approve_action(&bank, OrderAction::Hold { is_urgent: false, rows });
        assert_eq!(bank.submit_operation(&order), Outcome::Queued, "{rule_version:?}");
    }
}
