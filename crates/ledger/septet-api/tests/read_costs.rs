//! Times a bank's computations for private reads. Each figure is the least of many runs on one thread.
//!
//! ```sh
//! cargo test --release -p septet-api --test read_costs -- --ignored --nocapture
//! ```

use septet_api::reads::{
    DirectoryBuilder, DirectoryKind, DirectoryLayout, HashedTile, MAX_DIRECTORY_POSITIONS, MAX_SHARES, RecentPaths,
    RowTable, Share, TileSet, WINDOW_SIZE, get_window, list_tiles,
};
use septet_crypto::TileId;
use septet_ledger::view::{BucketEntry, BucketKey, NullifierPrefix, PaymentKey, TagPrefix};
use std::{hint::black_box, sync::Arc, time::Instant};

fn measure_computation<T>(label: &str, compute: impl Fn() -> T) {
    let durations = (0..20).map(|_| {
        let start = Instant::now();
        black_box(compute());
        start.elapsed()
    });
    println!("{label:<45} {:>9.1?}", durations.min().unwrap());
}

#[test]
#[ignore = "a benchmark"]
fn measure_reads() {
    let (note_count, row_count) = (1_100_000_123, WINDOW_SIZE as usize);
    let window = get_window(60_000, note_count);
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
    let shares: Vec<_> = (0..8 * MAX_SHARES).map(|_| Share::Seed(rand::random())).collect();
    measure_computation("One entry of a cached window", || table.compute_results(&shares[..1]));

    let (mut paths, note_counts) = (RecentPaths::default(), [note_count, note_count - 600, note_count - 1_200]);
    let tiles = paths.list_missing_tiles(note_counts[2], note_count).into_iter().map(hash_tile).collect();
    paths.add_tables(note_counts[2], note_count, &tiles);
    measure_computation("One context under three anchors", || paths.compute_results(&share, &note_counts));

    let draw_key = || PaymentKey {
        nullifier_prefix: NullifierPrefix(rand::random()),
        tag_prefix: TagPrefix(BucketKey(rand::random()), rand::random()),
    };
    for note_count in [1 << 16, 1 << 20, MAX_DIRECTORY_POSITIONS] {
        let payments = (0..note_count).step_by(2).map(|position| (position, draw_key())).collect();
        let (layout, start) = (DirectoryLayout::for_lookup(DirectoryKind::Payee, 0..note_count), Instant::now());
        let mut builder = DirectoryBuilder::new(layout);
        builder.insert_payments(payments, note_count);
        let table = builder.build_table();
        let (duration, result_size) = (start.elapsed(), table.compute_results(&shares[..1])[0].len());
        println!(
            "{note_count} notes: built in {duration:.1?}, {} bytes, {result_size} per result",
            table.count_bytes()
        );
        for count in [1, 2, 3, MAX_SHARES, 8 * MAX_SHARES] {
            measure_computation(&format!("{count} tags among {note_count} notes"), || {
                table.compute_results(&shares[..count])
            });
        }
    }
}
