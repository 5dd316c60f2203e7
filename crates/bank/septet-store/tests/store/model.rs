//! Random histories, checked against the promises that execution must keep.

use crate::{consortium::*, test_bank::*};
use proptest::{collection::vec, prelude::*};
use septet_crypto::{AccountId, Amount, FreezeRoot, FreezeTree, OrderId};
use septet_ledger::{
    BankAction, Height, Operation, OrderAction, Sequence, SignedAction,
    execution::{Executor, LedgerState, Verification},
    view::{GetBlocks, ListEntries},
};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug)]
enum Step {
    /// A payment that was proved `age` blocks ago.
    Pay {
        nullifier_indexes: [u64; 2],
        age: usize,
    },
    Register(u64),
    Deposit(u64, u64),
    /// The bits of the number select the accounts.
    Freeze(u64),
    Unfreeze(u64),
}

fn generate_step() -> impl Strategy<Value = Step> {
    prop_oneof![
        5 => ([0..80u64, 0..80], 0..3usize).prop_map(|(nullifier_indexes, age)| Step::Pay { nullifier_indexes, age }),
        1 => (0..3u64).prop_map(Step::Register),
        1 => (0..3u64, 300..303u64).prop_map(|(account_index, amount)| Step::Deposit(account_index, amount)),
        1 => (1..8u64).prop_map(Step::Freeze),
        1 => (1..8u64).prop_map(Step::Unfreeze),
    ]
}

fn create_operation(bank: &TestBank, states: &[LedgerState], step: &Step) -> Operation {
    let create_freeze = |mask: u64| bank.create_freeze(mask, (0..3).filter(|bit| mask >> bit & 1 == 1));
    match *step {
        Step::Pay { nullifier_indexes, age } => {
            let mut body = create_payment_body(&states[states.len().saturating_sub(age + 1)], 0);
            body.nullifiers = nullifier_indexes.map(|index| derive_element("test/nullifier", index).to_scalar().into());
            Operation::Payment(body)
        }
        Step::Register(account_index) => bank.create_registration(account_index),
        Step::Deposit(account_index, amount) => bank.create_deposit(account_index, Amount(amount)),
        Step::Freeze(mask) => create_freeze(mask),
        Step::Unfreeze(mask) => bank.create_unfreeze(states.len() as u64, &create_freeze(mask)),
    }
}

/// Checks the ledger's entries alone, given the freeze tree behind each root.
fn check_entries(bank: &TestBank, trees: &BTreeMap<FreezeRoot, &FreezeTree>) {
    let (mut nullifiers, mut ids, mut deposited) = (BTreeSet::new(), BTreeSet::new(), 0);
    let mut freezes = BTreeMap::<OrderId, BTreeSet<AccountId>>::new();
    for (_, operation) in bank.run_query(ListEntries { first_sequence: Sequence(0), max_count: u32::MAX }) {
        assert!(ids.insert(operation.compute_id(&bank.genesis.get_ledger_id())));
        match operation {
            Operation::Payment(body) => {
                assert!(body.nullifiers.into_iter().all(|nullifier| nullifiers.insert(nullifier)));
                assert!(freezes.values().flatten().all(|account| trees[&body.freeze_root].get_slot(account).is_some()));
            }
            Operation::Order(order) => match &order.content.action {
                OrderAction::Freeze { accounts } => drop(freezes.insert(order.content.compute_id(), accounts.clone())),
                OrderAction::Unfreeze { freeze_order_id } => assert!(freezes.remove(freeze_order_id).is_some()),
                _ => {}
            },
            Operation::Bank(SignedAction { action: BankAction::Deposit(deposit), .. }) => deposited += deposit.amount.0,
            _ => {}
        }
    }
    assert!(deposited <= ISSUANCE_LIMIT.0);
    let frozen_count = BTreeSet::from_iter(freezes.values().flatten()).len() as u64;
    assert_eq!(bank.store.get_state().freezes.get_tree().account_count(), frozen_count);
}

/// Executes the recorded blocks, which lack the rejected operations, without a store and without restarts.
fn check_recorded_blocks(bank: &TestBank) {
    let (mut executor, mut index) = (Executor::new(bank.genesis.clone(), Default::default()), BTreeMap::new());
    for block in bank.run_query(GetBlocks { first_height: Height(1) }).blocks {
        let keys = executor.execute_block(block, &index, Verification::Full).unwrap().keys;
        index.extend(keys);
    }
    assert_eq!(executor.get_state().checkpoint, bank.store.get_checkpoint());
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn keeps_ledger_invariants_across_random_blocks_and_power_losses(
        blocks in vec((1..2_000u64, vec(generate_step(), 0..10), proptest::option::weighted(0.1, any::<u64>())), 1..25),
    ) {
        let mut bank = TestBank::with_escrow_key();
        let mut states = vec![bank.store.get_state().clone()];
        for (delay_ms, steps, power_loss_seed) in blocks {
            if let Some(seed) = power_loss_seed {
                bank = TestBank::open(bank.disk.copy_after_torn_writes(seed), &bank.genesis)?;
            }
            bank.commit_block(delay_ms, steps.iter().map(|step| create_operation(&bank, &states, step)).collect());
            states.push(bank.store.get_state().clone());
        }
        prop_assert_eq!(bank.store.get_checkpoint().height.0, states.len() as u64);
        check_entries(&bank, &states.iter().map(|state| (state.checkpoint.freeze_root, state.freezes.get_tree())).collect());
        check_recorded_blocks(&bank);
    }
}
