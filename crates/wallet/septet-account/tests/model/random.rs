//! Random commands and faults, for three accounts with five copies.

use crate::ledger::{ANCHOR_LIFETIME_MS, Restriction};
use crate::world::{Disk, World, create_id, create_payment, create_withdrawal, derive_keys};
use rand::RngExt;
use septet_account::{ImportedNoteStatus, Input, Instruction, Settings};

const OWNER_COUNT: u8 = 3;
const ID_COUNT: u32 = 40;
const ACTION_COUNT: usize = 120;

/// Copies mostly agree on the terms of an id.
fn generate_instruction(world: &mut World, number: u32) -> Instruction {
    let amount = u64::from(1 + number * number % 97 * (1 + number % 3)) + u64::from(world.rng.random_bool(0.03));
    let payee_owner = number as u8 % 4;
    match number % 12 {
        _ if payee_owner == 3 => create_withdrawal(number, amount),
        0..4 => create_payment(number, payee_owner, amount),
        _ => {
            let expiry_seconds = if number.is_multiple_of(5) { 20 } else { u64::MAX };
            let request = world.create_request(payee_owner, number, amount, expiry_seconds);
            let instruction = Instruction::for_request(&request, None).unwrap();
            if world.rng.random_bool(0.5) { instruction.with_id(create_id(number)) } else { instruction }
        }
    }
}

fn run_action(world: &mut World, backups: &mut [Disk]) {
    let index = world.rng.random_range(..world.wallets.len());
    let (owner, account_id) = (world.wallets[index].owner, world.wallets[index].account_id);
    let (number, amount) = (world.rng.random_range(..ID_COUNT), world.rng.random_range(1..400));
    match world.rng.random_range(0..100) {
        0..30 => {
            let instruction = generate_instruction(world, number);
            world.pay_instructions(index, vec![instruction]);
        }
        30..35 => {
            let rows = (number..number + 14).map(|number| generate_instruction(world, number % ID_COUNT)).collect();
            world.pay_instructions(index, rows);
        }
        35..45 => world.make_deposit(index, amount),
        45..47 => (0..17).for_each(|_| world.make_deposit(index, 1 + amount / 10)),
        47..53 => world.read_mailbox(index),
        53..55 => {
            let model = world.ledger.get_account(account_id);
            // The first circuit of the model ignores holds, and approvers count no notes of that circuit.
            if model.paid_ids.len() > model.first_circuit_payments.len() {
                model.seized = (model.seized + amount / 4).min(model.money as u64);
                model.restriction = Restriction::Held(amount);
            }
            world.read_freeze_list(index);
        }
        55..60 => world.wallets[index].inputs.extend((0..ID_COUNT).map(|number| Input::Cancel(create_id(number)))),
        60..62 => {
            let snapshot = world.get_account(index).create_snapshot(2_000);
            for wallet in world.wallets.iter_mut().filter(|wallet| wallet.owner == owner) {
                wallet.inputs.extend(snapshot.clone().map(Input::MergeSnapshot));
            }
        }
        62..64 => world.wallets[index].inputs.push(Input::Sync),
        64..69 => world.restart_wallet(index),
        69..74 => backups[index] = world.wallets[index].disk.clone(),
        // One account never loses records, so all of its receipts must arrive.
        74..78 if owner != 0 => world.replace_disk(index, backups[index].clone()),
        78..80 if owner != 0 => {
            let snapshot = world.get_account(index).create_snapshot(2_000).filter(|_| amount % 2 == 1);
            world.replace_disk(index, Disk::default());
            if let Some(snapshot) = snapshot {
                world.wallets[index].inputs.extend([Input::PauseReads, Input::MergeSnapshot(snapshot)]);
                world.run_steps();
            }
            world.open_wallet(index, ImportedNoteStatus::Exposed);
        }
        80..82 => world.ledger.get_account(account_id).restriction = Restriction::Frozen,
        82..85 => world.ledger.get_account(account_id).restriction = Restriction::Held(amount),
        85..91 => world.ledger.get_account(account_id).restriction = Restriction::Unrestricted,
        91..92 => world.ledger.time_ms += ANCHOR_LIFETIME_MS,
        92..95 => world.ledger.pay_with_first_circuit(&derive_keys(owner), create_id(number)),
        _ => {
            for (body, proof) in world.replays.iter().rev().take(8) {
                world.ledger.submit_operation(body, proof);
            }
        }
    }
}

/// Returns the number of paid ids.
fn run_seed(seed: u64, checks_constraints: bool) -> usize {
    println!("seed {seed}");
    let mut world = World::new(seed);
    world.ledger.checks_constraints = checks_constraints;
    world.repeats_entropy = seed % 4 == 3;
    for owner in 0..OWNER_COUNT {
        (0..=owner).for_each(|index| world.ledger.register_account(&derive_keys(owner), 500 + u64::from(index)));
    }
    for (owner, subaccount_count) in [(0, 1), (0, 3), (1, 1), (2, 6), (2, 2)] {
        world.add_wallet(owner, Settings { subaccount_count, can_sweep: subaccount_count > 1, max_delay_ms: 200 });
    }
    let mut backups: Vec<_> = world.wallets.iter().map(|wallet| wallet.disk.clone()).collect();
    world.fault_rate = [0.02, 0.08, 0.2][seed as usize % 3];
    let mut earlier_ledger = world.ledger.clone();
    for _ in 0..ACTION_COUNT {
        if seed % 5 < 2 && world.rng.random_bool(0.12) {
            if world.rng.random_bool(0.3) {
                world.lose_blocks(&earlier_ledger);
            }
            earlier_ledger = world.ledger.clone();
        }
        run_action(&mut world, &mut backups);
        for _ in 0..world.rng.random_range(0..30) {
            world.run_tick();
        }
    }
    world.ledger.accounts.values_mut().for_each(|model| model.restriction = Restriction::Unrestricted);
    world.check_final_state();
    world.ledger.accounts.values().map(|model| model.paid_ids.len()).sum()
}

#[test]
fn accounts_for_every_cent_through_faults() {
    let range = std::env::var("SEPTET_SEEDS").unwrap_or("0..12".to_owned());
    let (start, end) = range.split_once("..").expect("SEPTET_SEEDS has the form START..END");
    let seeds = start.parse::<u64>().unwrap()..end.parse().unwrap();
    let paid_count: usize = seeds.clone().map(|seed| run_seed(seed, false)).sum();
    assert!(paid_count > 10 * seeds.count(), "only {paid_count} ids were paid");
}

#[test]
fn satisfies_the_circuits_through_faults() {
    // A change to the wallet changes what each seed draws, and a single one can pay as few as 3 ids.
    let paid_count: usize = (0..3).map(|seed| run_seed(seed, true)).sum();
    assert!(paid_count > 30, "only {paid_count} ids were paid");
}
