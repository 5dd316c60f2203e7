//! Times a bank's computations for private reads. Each figure is the least of many runs on one thread.
//!
//! ```sh
//! cargo test --release -p septet-api --test read_costs -- --ignored --nocapture
//! ```

use septet_api::reads::{HashedTile, RowTable, Share, TileSet, WINDOW_SIZE, build_directory, get_window, list_tiles};
use septet_crypto::TileId;
use septet_ledger::view::{BucketEntry, BucketKey, BucketKeys};
use std::{hint::black_box, sync::Arc, time::Instant};

fn measure_computation<T>(label: &str, compute: impl Fn() -> T) {
    let durations = (0..50).map(|_| {
        let start = Instant::now();
        black_box(compute());
        start.elapsed()
    });
    println!("{label:<45} {:>9.1?}", durations.min().unwrap());
}

#[test]
#[ignore = "a benchmark"]
fn measure_reads() {
    let (window, note_count, row_count) = (get_window(60_000), 1_100_000_123, WINDOW_SIZE as usize);
    let list_window_tiles = || list_tiles(window.clone().step_by(256), note_count);
    let hash_tile = |tile: TileId| (tile, Arc::new(HashedTile::new((0..tile.width.into()).map(u64::into).collect())));
    let hash_tiles = || list_window_tiles().into_iter().map(hash_tile).collect::<TileSet>();
    let (tiles, share) = (hash_tiles(), Share::Seed([1; 32]));
    measure_computation("Hash the tiles of an uncached window", hash_tiles);
    measure_computation("List the tiles of a window", list_window_tiles);
    measure_computation("One path of a cached window", || {
        let groups = share.list_rows(row_count / 4).into_iter();
        tiles.compute_result(&window, groups.map(|index| window.start + 4 * index).collect())
    });
    let table = RowTable::from_rows(vec![vec![1; size_of::<BucketEntry>()]; row_count]);
    measure_computation("One entry of a cached window", || table.compute_result(&share));
    for (key_count, slot_bits) in [(1 << 14, 10), (1 << 18, 12)] {
        let keys = BucketKeys {
            keys: (0..key_count).map(|offset| (BucketKey(rand::random()), offset)).collect(),
            end: key_count.into(),
        };
        measure_computation(&format!("One tag among {key_count} keys"), || {
            build_directory(keys.clone(), 0, slot_bits, 1).compute_result(&share)
        });
    }
}
