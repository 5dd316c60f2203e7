//! Times the note tree and the freeze tree at full size.
//!
//! ```sh
//! RAYON_NUM_THREADS=1 cargo run --release -p septet-crypto --example measure_trees
//! ```

use ff::Field;
use septet_crypto::{
    AccountId, FreezeChange, FreezeShard, FreezeTree, NoteFrontier, Scalar, encode, get_freeze_shard_index,
};
use std::{hint::black_box, time::Instant};

fn generate_elements<T: From<Scalar>>(count: usize) -> Vec<T> {
    (0..count).map(|_| Scalar::random(&mut rand::rng()).into()).collect()
}

/// Prints the shortest and the longest of `run_count` runs.
fn measure_task<T>(label: &str, run_count: usize, mut task: impl FnMut() -> T) {
    let measure_run = |_| {
        let start = Instant::now();
        black_box(task());
        start.elapsed()
    };
    let mut durations: Vec<_> = (0..run_count).map(measure_run).collect();
    durations.sort();
    println!("{label}: {:.2?} to {:.2?}", durations[0], durations[run_count - 1]);
}

fn main() {
    let (mut frontier, commitments) = (NoteFrontier::default(), generate_elements(2000));
    measure_task("append the notes of 1,000 payments", 10, || frontier.append(&commitments));

    let accounts: Vec<AccountId> = generate_elements(1_000_020);
    let mut changes = accounts.iter().copied().map(FreezeChange::Freeze);
    let mut tree = FreezeTree::default();
    let mut freeze_accounts = |count| tree.apply(&changes.by_ref().take(count).collect::<Vec<_>>());
    measure_task("freeze 1 account in an empty list", 10, || freeze_accounts(1));
    measure_task("freeze 100,000 accounts", 10, || freeze_accounts(100_000));
    measure_task("freeze 1 account in a list of 1,000,000", 10, || freeze_accounts(1));

    let slots = Vec::from_iter(tree.list_entries());
    measure_task("rebuild that list at a restart", 1, || FreezeTree::restore(0, slots.clone()));
    let index = get_freeze_shard_index(&accounts[0]);
    let excerpt = tree.get_excerpt(index - index % 4, 4);
    measure_task("rebuild a wallet's shard", 10, || FreezeShard::restore(index, &excerpt.shards[index % 4]));
    let update = tree.get_update(tree.version() - 255);
    println!("excerpt: {} bytes; update of 255 changes: {} bytes", encode(&excerpt).len(), encode(&update).len());
}
