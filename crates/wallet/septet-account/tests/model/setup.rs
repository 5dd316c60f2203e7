//! A payer and a payee, and the steps that several tests share.

use crate::ledger::{Restriction, Statement};
use crate::world::{World, create_payment};
use septet_account::*;

pub const PAYER: usize = 0;
pub const PAYEE: usize = 1;
pub const SHOP: Settings = Settings { subaccount_count: 16, can_sweep: true, max_delay_ms: 4_500 };

/// Returns two opened accounts, of which the payer has one note of `amount`.
pub fn create_world(settings: Settings, amount: u64) -> World {
    let mut world = World::new(0);
    world.add_wallet(0, settings);
    world.add_wallet(1, Settings::default());
    world.make_deposit(PAYER, amount);
    world.run_until_idle();
    world.ledger.accepted.clear();
    world.wallets[PAYER].events.clear();
    world
}

pub fn list_accepted(world: &World) -> Vec<&Statement> {
    world.ledger.accepted.iter().map(|hash| &world.ledger.statements[hash]).collect()
}

/// Returns how the wallet's payments have ended since the last call.
pub fn take_results(world: &mut World, index: usize) -> Vec<Result<u64, Failure>> {
    let get_result = |event| match event {
        Event::Paid(_, payment) => Some(Ok(payment.terms.amount.0)),
        Event::Failed(_, failure) => Some(Err(failure)),
        _ => None,
    };
    world.wallets[index].events.drain(..).filter_map(get_result).collect()
}

pub fn run_payments(world: &mut World, index: usize, instructions: Vec<Instruction>) -> Vec<Result<u64, Failure>> {
    world.pay_instructions(index, instructions);
    world.run_until_idle();
    take_results(world, index)
}

pub fn has_submission(world: &World) -> bool {
    world.messages.iter().any(|message| matches!(message.request, Request::Submit(..)))
}

/// Starts a payment of 30, whose first submission the network loses.
pub fn lose_submission(world: &mut World) {
    world.pay_instructions(PAYER, vec![create_payment(1, 1, 30)]);
    world.run_until(has_submission);
    world.deliver_message(0, true);
}

pub fn set_restriction(world: &mut World, restriction: Restriction) {
    let time_ms = Some(world.ledger.time_ms).filter(|_| restriction == Restriction::Frozen);
    let model = world.ledger.get_account(world.wallets[PAYER].account_id);
    (model.restriction, model.freeze_time_ms) = (restriction, time_ms.or(model.freeze_time_ms));
}

pub fn pay_request(request: &PaymentRequest) -> Instruction {
    Instruction::for_request(request, None).unwrap()
}

/// Returns the payments that the wallet has recorded as received since its events were last taken.
pub fn take_received(world: &mut World, index: usize) -> Vec<ReceivedPayment> {
    let get_payment =
        |event| if let Event::Recorded(HistoryEntry::Received(payment)) = event { Some(payment) } else { None };
    world.wallets[index].events.drain(..).filter_map(get_payment).collect()
}

/// Replaces the wallet's directory by one that has only the seed.
pub fn restore_wallet(world: &mut World, index: usize) {
    world.replace_disk(index, Default::default());
    world.open_wallet(index, ImportedNoteStatus::Exposed);
}

pub fn count_payments(world: &World) -> usize {
    world.ledger.accounts[&world.wallets[PAYER].account_id].paid_ids.len()
}
