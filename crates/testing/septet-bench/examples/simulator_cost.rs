//! Times the simulator on one core: `cargo run --release -p septet-bench --example simulator_cost`.

use septet_bench::{
    base_state::get_account,
    simulator::{PaymentDrafter, ProvingCircuit, Roots},
};
use septet_crypto::{
    Amount, Digest, EscrowPlaintext, FreezeRoot, LedgerId, Month, MonthKey, NoteRoot, get_escrow_generator,
};
use septet_ledger::Anchor;
use std::{hint::black_box, time::Instant};

const PAYMENT_COUNT: usize = 256;
const REPETITION_COUNT: usize = 50;

fn print_minimum_time(label: &str, process_payments: impl Fn()) {
    let measure_time = |_| {
        let start = Instant::now();
        process_payments();
        start.elapsed() / PAYMENT_COUNT as u32
    };
    println!("{label}: {:.1?} per payment", (0..REPETITION_COUNT).map(measure_time).min().unwrap_or_default());
}

fn main() -> anyhow::Result<()> {
    rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build_global()?;
    let drafter = PaymentDrafter::new(LedgerId(Digest::default()), get_escrow_generator().try_into()?);
    let plaintexts =
        [EscrowPlaintext { sender: get_account(1), recipient: get_account(2), amount: Amount(3) }; PAYMENT_COUNT];
    print_minimum_time("draft, before the run", || {
        drop(black_box(drafter.draft_payments(&plaintexts, &mut rand::rng())))
    });

    let drafts = drafter.draft_payments(&plaintexts, &mut rand::rng());
    let circuit = ProvingCircuit { version: 2, month: Some((Month(0), MonthKey::new(drafter.escrow_key))) };
    for batch_size in [1, 8, 32] {
        print_minimum_time(&format!("complete, in batches of {batch_size}"), || {
            // A new body hash selects other table entries, as it does in a run.
            let anchor = Anchor { time_ms: rand::random(), root: NoteRoot(1.into()), note_count: 1 };
            let roots = Roots { anchor, freeze_root: FreezeRoot(2.into()) };
            for batch in drafts.chunks(batch_size) {
                black_box(drafter.complete_operations(&circuit, batch.iter().map(|draft| (draft, roots))));
            }
        });
    }
    Ok(())
}
