//! Times the parts of executing a payment on one thread, to separate the serial pass from the parallel work.

use anyhow::{Result, ensure};
use septet_fixtures::{create_genesis, create_initial_dealings, create_payment_body};
use septet_ledger::{
    Operation,
    execution::{Block, Executor, Verification},
};
use std::{
    collections::BTreeMap,
    hint::black_box,
    time::{Duration, Instant},
};

const BLOCK_COUNT: u64 = 200;
const BLOCK_SIZE: u64 = 3_000;

/// All blocks are in the first anchor's second, so none hashes notes.
fn create_block(executor: &Executor, operations: Vec<Operation>) -> Block {
    let height = executor.get_state().checkpoint.height + 1;
    Block { height, time_ms: 1_000 + height.0, consensus_data: Vec::new(), operations }
}

fn measure_step<T>(total: &mut Duration, run_step: impl FnOnce() -> T) -> T {
    let start_time = Instant::now();
    let output = black_box(run_step());
    *total += start_time.elapsed();
    output
}

fn main() -> Result<()> {
    rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build_global()?;
    let mut executor = Executor::new(create_genesis(None), Default::default());
    let empty_index = BTreeMap::new();
    let dealings = create_block(&executor, create_initial_dealings(executor.get_state()));
    executor.execute_block(dealings, &empty_index, Verification::Full)?;

    let [mut body_hashing, mut execution, mut note_hashing] = [Duration::ZERO; 3];
    for first_index in (0..BLOCK_COUNT).map(|block_index| block_index * BLOCK_SIZE) {
        let create_payment = |index| Operation::Payment(create_payment_body(executor.get_state(), index));
        let block = create_block(&executor, (first_index..first_index + BLOCK_SIZE).map(create_payment).collect());
        measure_step(&mut body_hashing, || block.operations.iter().map(Operation::compute_hash).collect::<Vec<_>>());
        let result = measure_step(&mut execution, || executor.execute_block(block, &empty_index, Verification::Full))?;
        ensure!(result.entries.len() as u64 == BLOCK_SIZE, "a payment was rejected");
        measure_step(&mut note_hashing, || executor.take_tile_nodes());
    }
    let [body_hashing, serial_pass, note_hashing] =
        [body_hashing, execution.saturating_sub(body_hashing), note_hashing]
            .map(|duration| duration.as_secs_f64() * 1e6 / (BLOCK_COUNT * BLOCK_SIZE) as f64);
    println!("us per payment: body hash {body_hashing:.2}, serial pass {serial_pass:.2}, note tree {note_hashing:.2}");
    Ok(())
}
