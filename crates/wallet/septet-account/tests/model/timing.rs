//! Measures batches and refunds in simulated time, with a latency for each request and a queue for each circuit's proofs.

use crate::setup::*;
use crate::world::{World, create_id, create_payment};
use septet_account::*;
use septet_crypto::{Amount, Subaccount};

const BATCH: Settings = Settings { subaccount_count: Subaccount::COUNT, can_sweep: false, max_delay_ms: 4_500 };
/// The time between two steps of the wallet.
const TICK_MS: u64 = 10;
/// The intervals at which 16 cores without IFMA complete account proofs and sweep proofs.
const PROOF_INTERVALS_MS: [u64; 2] = [50, 300];
/// The latency of an account proof, after its wait for the prover.
const PROOF_LATENCY_MS: u64 = 150;
const SUBMISSION_LATENCY_MS: u64 = 400;
const READ_LATENCY_MS: u64 = 60;
const SALE_AMOUNT: u64 = 1_000;

struct TimedWorld {
    world: World,
    /// The delivery time of each of `world.messages`.
    delivery_times_ms: Vec<u64>,
    /// The time at which the prover of each circuit has finished its queue.
    prover_times_ms: [u64; 2],
    /// The amount that the payer receives in each tick.
    sale_amount: Option<u64>,
}

impl TimedWorld {
    fn new(settings: Settings) -> Self {
        let world = create_world(settings, 0);
        Self { world, delivery_times_ms: Vec::new(), prover_times_ms: [0; 2], sale_amount: None }
    }

    fn run_tick(&mut self) {
        self.sale_amount.inspect(|&amount| self.world.make_deposit(PAYER, amount));
        self.world.run_steps();
        let time_ms = self.world.ledger.time_ms;
        for message in &self.world.messages[self.delivery_times_ms.len()..] {
            self.delivery_times_ms.push(match &message.request {
                Request::Prove(task) => {
                    let index = usize::from(matches!(task, ProofTask::Sweep(_)));
                    self.prover_times_ms[index] = self.prover_times_ms[index].max(time_ms) + PROOF_INTERVALS_MS[index];
                    self.prover_times_ms[index] + PROOF_LATENCY_MS
                }
                Request::Submit(..) => time_ms + SUBMISSION_LATENCY_MS,
                _ => time_ms + READ_LATENCY_MS,
            });
        }
        self.world.ledger.time_ms += TICK_MS;
        while let Some(index) = self.delivery_times_ms.iter().position(|&due_ms| due_ms <= time_ms + TICK_MS) {
            self.delivery_times_ms.swap_remove(index);
            self.world.deliver_message(index, false);
        }
    }

    /// Pays `instructions`, and returns the duration in milliseconds.
    fn measure_payments(&mut self, instructions: Vec<Instruction>) -> u64 {
        let (start_ms, mut remaining_count) = (self.world.ledger.time_ms, instructions.len());
        self.world.pay_instructions(PAYER, instructions);
        while remaining_count > 0 {
            assert!(self.world.ledger.time_ms < start_ms + 3_600_000, "{remaining_count} payments are still pending");
            self.run_tick();
            let results = take_results(&mut self.world, PAYER);
            assert!(results.iter().all(Result::is_ok), "{results:?}");
            remaining_count -= results.len();
        }
        self.world.ledger.time_ms - start_ms
    }
}

/// Returns the duration of a batch of `row_count` rows, for which the payer has `funding_factor` times their sum.
fn measure_batch(row_count: u32, funding_factor: u64) -> u64 {
    let mut timed = TimedWorld::new(BATCH);
    let row = create_payment(0, 1, 1);
    let create_row =
        |number| Instruction { amount: Amount(100 * u64::from(number)), id: create_id(number), ..row.clone() };
    let rows = Vec::from_iter((1..=row_count).map(create_row));
    timed.world.make_deposit(PAYER, funding_factor * rows.iter().map(|row| row.amount.0).sum::<u64>());
    let duration_ms = timed.measure_payments(rows);
    timed.world.check_final_state();
    duration_ms
}

/// The last rows need the remainders of all subaccounts.
#[test]
fn merges_remainders_concurrently_in_a_batch_that_spends_all_funds() {
    let [exact_ms, surplus_ms] = [1, 2].map(|funding_factor| measure_batch(300, funding_factor));
    println!("{exact_ms} ms, and {surplus_ms} ms with twice the funds");
    assert!(exact_ms < surplus_ms + 50_000, "{exact_ms} ms, and {surplus_ms} ms with twice the funds");
}

#[test]
fn merges_only_the_balances_that_the_payments_need() {
    let mut timed = TimedWorld::new(Settings { max_delay_ms: 0, ..BATCH });
    (0..60).for_each(|_| timed.world.make_deposit(PAYER, 100));
    timed.world.run_until_idle();
    timed.world.ledger.accepted.clear();
    timed.measure_payments(vec![create_payment(1, 1, 250), create_payment(2, 1, 250)]);
    let operation_count = timed.world.ledger.accepted.len();
    assert!(operation_count <= 10, "{operation_count} operations");
}

/// Returns the sorted durations of refunds of `amount`, in a shop that sells faster than it absorbs.
fn measure_refunds(amount: u64) -> Vec<u64> {
    let mut timed = TimedWorld::new(Settings { can_sweep: true, max_delay_ms: 500, ..BATCH });
    timed.sale_amount = Some(SALE_AMOUNT);
    let measure_refund = |number: u32| {
        (0..if number == 0 { 2_000 } else { 100 }).for_each(|_| timed.run_tick());
        let group = PaymentGroup::derive(&number.to_string());
        timed.measure_payments(vec![create_payment(number, 1, amount).with_limited_group(group, Amount(amount))])
    };
    let mut durations_ms = Vec::from_iter((0..20).map(measure_refund));
    durations_ms.sort();
    println!("refunds of {amount}: {durations_ms:?} ms");
    assert!(timed.world.get_balance(PAYER).note_count > 1_000, "the shop has no backlog");
    durations_ms
}

#[test]
fn refunds_a_sale_without_waiting_for_queued_sweeps() {
    let durations_ms = measure_refunds(SALE_AMOUNT);
    assert!(durations_ms.iter().all(|&duration_ms| duration_ms <= 2_000), "{durations_ms:?}");
}

#[test]
fn refunds_more_than_any_note_without_waiting_for_queued_sweeps() {
    let durations_ms = measure_refunds(10 * SALE_AMOUNT);
    assert!(durations_ms.iter().all(|&duration_ms| duration_ms <= 4_000), "{durations_ms:?}");
}
