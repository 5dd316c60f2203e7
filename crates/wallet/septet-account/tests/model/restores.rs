//! A restore with a snapshot reads no entry that names its account.

use crate::setup::*;
use crate::world::{World, create_payment};
use septet_account::*;
use septet_crypto::Subaccount;

/// Restores the payer with its current snapshot, and returns the positions that it reads and the state nullifiers that it
/// looks up.
fn restore_with_snapshot(world: &mut World, snapshot: Vec<u8>) -> (Vec<u64>, Vec<septet_crypto::Nullifier>) {
    world.replace_disk(PAYER, Default::default());
    let account_id = world.wallets[PAYER].account_id;
    let notes = world.ledger.list_first_circuit_notes(account_id, ImportedNoteStatus::Exposed);
    let deposits = world.mailboxes[&account_id].iter().map(|&deposit| Input::Receive(deposit.into()));
    let inputs = [Input::PauseReads, Input::MergeSnapshot(snapshot)].into_iter().chain(deposits);
    for input in Vec::from_iter(inputs.chain([Input::Open(notes)])) {
        world.wallets[PAYER].inputs.push(input);
        world.run_steps();
        assert!(world.messages.is_empty(), "the wallet reads before its sync");
    }
    world.wallets[PAYER].inputs.push(Input::Sync);
    let (mut positions, mut nullifiers) = (Vec::new(), Vec::new());
    while world.run_tick() {
        for message in &world.messages {
            match &message.request {
                Request::ReadOutput(position) => positions.push(*position),
                Request::FindStates(states) => nullifiers.extend(states),
                _ => {}
            }
        }
    }
    (positions, nullifiers)
}

fn derive_opening_nullifier(world: &World) -> septet_crypto::Nullifier {
    let (keys, account_id) = (crate::world::derive_keys(0), world.wallets[PAYER].account_id);
    keys.get_spending_key().derive_state_nullifier(account_id, Subaccount::MAIN, 0, &world.ledger.constants.escrow_key)
}

#[test]
fn reads_neither_the_opening_nor_a_deposit() {
    for payment_count in 0..3 {
        let mut world = create_world(Settings::default(), 1_000);
        run_payments(&mut world, PAYER, (0..payment_count).map(|number| create_payment(number, 1, 1)).collect());
        world.make_deposit(PAYER, 5);
        world.run_until_idle();
        // The second snapshot is that of a restored wallet.
        for _ in 0..2 {
            let snapshot = world.get_account(PAYER).create_snapshot(1_000).unwrap();
            let (positions, nullifiers) = restore_with_snapshot(&mut world, snapshot);
            assert_eq!(positions, [0; 0]);
            assert!(!nullifiers.contains(&derive_opening_nullifier(&world)), "the restore looks for the opening");
            assert_eq!(world.get_balance(PAYER).total, 1_005 - u128::from(payment_count));
        }
        assert_eq!(run_payments(&mut world, PAYER, vec![create_payment(9, 1, 900)]), [Ok(900)]);
        world.check_final_state();
    }
}

/// The restart comes before or after the restore.
#[test]
fn forgets_an_opening_of_a_snapshot_that_a_restart_has_lost() {
    for is_restored_first in [false, true] {
        let mut world = World::new(0);
        world.add_wallet(0, Settings::default());
        world.make_deposit(PAYER, 1_000);
        let earlier = world.ledger.clone();
        world.run_until_idle();
        let snapshot = world.get_account(PAYER).create_snapshot(1_000).unwrap();
        if is_restored_first {
            restore_with_snapshot(&mut world, snapshot.clone());
        }
        world.lose_blocks(&earlier);
        if !is_restored_first {
            restore_with_snapshot(&mut world, snapshot);
        }
        assert_eq!(run_payments(&mut world, PAYER, vec![crate::world::create_withdrawal(1, 900)]), [Ok(900)]);
        world.check_final_state();
    }
}
