//! Serves the same syncs by XOR retrieval and by the home bank, and checks that both return the same notes and paths.

use rand::{RngExt as _, SeedableRng as _};
use rand_chacha::ChaCha20Rng;
use septet_api::reads::{
    DirectoryBuilder, DirectoryLayout, HashedTile, MAX_PUBLIC_ROWS, RowTable, TileSet, combine_results, decode_path,
    list_common_nodes, list_frontier_nodes, list_tiles, split_selection, verify_row,
};
use septet_crypto::{FieldElement, NodeId, TileId, encode, list_path_nodes};
use septet_ledger::view::{BucketKey, BucketKeys};
use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

const ACCOUNT_COUNT: u32 = 25_000_000;
const NOTE_COUNT: u64 = 1_100_000_123;
/// One deposit per account and month, at 6,000 notes/s.
const NOTES_PER_DEPOSIT: usize = 622;
/// The previous sync was eight hours ago.
const SYNC_START: u64 = NOTE_COUNT - 8 * 3_600 * 6_000;
const ENTRY_BYTES: usize = 252;
const SYNC_COUNT: usize = 20;

/// Each note's entry and its path without the frontier, by position.
type Notes = BTreeMap<u64, (Vec<u8>, BTreeMap<NodeId, FieldElement>)>;

/// The totals of all banks.
#[derive(Default)]
struct Cost {
    byte_count: usize,
    tile_count: usize,
    answer_time: Duration,
    hash_time: Duration,
}

fn measure_time<T>(total: &mut Duration, compute: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = compute();
    *total += start.elapsed();
    result
}

fn derive_key(account: u32) -> BucketKey {
    BucketKey(account.wrapping_mul(0x9e37_79b1) >> 8)
}

fn get_cohort_index(account: u32) -> usize {
    derive_key(account).0 as usize >> 14
}

fn create_entry(account: u32, position: u64) -> Vec<u8> {
    encode(&(account, position)).into_iter().cycle().take(ENTRY_BYTES).collect()
}

/// Hashes synthetic tiles, as a worker does after a cache miss.
fn load_tiles(positions: &[u64], cost: &mut Cost) -> TileSet {
    let hash_tile = |tile: TileId| {
        let nodes =
            (0..u64::from(tile.width)).map(|offset| (tile.index << 12 | offset << 4 | u64::from(tile.level)).into());
        (tile, HashedTile::new(nodes.collect()).into())
    };
    let tiles = list_tiles(positions.iter().copied(), NOTE_COUNT);
    cost.tile_count += tiles.len();
    measure_time(&mut cost.hash_time, || tiles.into_iter().map(hash_tile).collect())
}

fn deliver_from_home_bank(positions: &[u64], account: u32, cost: &mut Cost) -> Notes {
    // The request has the account's tag, the start and the anchor's note count.
    cost.byte_count += 32;
    let frontier = list_frontier_nodes(NOTE_COUNT);
    let deliver_note = |&position: &u64| {
        let tiles = load_tiles(&[position], cost);
        let (entry, ids, nodes) = measure_time(&mut cost.answer_time, || {
            let ids: Vec<_> = list_path_nodes(position, NOTE_COUNT).filter(|id| !frontier.contains(id)).collect();
            let nodes = tiles.get_nodes(&ids);
            (create_entry(account, position), ids, nodes)
        });
        cost.byte_count += encode(&(&entry, &nodes)).len();
        (position, (entry, ids.into_iter().zip(nodes).collect()))
    };
    positions.iter().filter(|&&position| position >= SYNC_START).map(deliver_note).collect()
}

fn retrieve_by_xor(cohort: &[(u32, u64)], account: u32, cost: &mut Cost) -> Notes {
    let cohort = &cohort[cohort.partition_point(|&(_, position)| position < SYNC_START)..];
    // Three banks hash the cohort's keys, and one sends them.
    for share in split_selection(0, 1) {
        let answer = measure_time(&mut cost.answer_time, || {
            let keys = cohort.iter().map(|&(owner, position)| (derive_key(owner), (position - SYNC_START) as u32));
            let mut builder = DirectoryBuilder::new(DirectoryLayout::for_public_notes(SYNC_START..NOTE_COUNT));
            builder.insert_public_keys(BucketKeys { keys: keys.collect(), end: NOTE_COUNT });
            let table = builder.build_table();
            (table.get_root(), table.compute_results(&[share]))
        });
        cost.byte_count += encode(&answer).len();
    }
    cohort.chunks(MAX_PUBLIC_ROWS).flat_map(|page| retrieve_page(page, account, cost)).collect()
}

fn retrieve_page(page: &[(u32, u64)], account: u32, cost: &mut Cost) -> Notes {
    let positions: Vec<_> = page.iter().map(|&(_, position)| position).collect();
    let range = positions[0]..positions[page.len() - 1] + 1;
    let mut indexes_by_key = HashMap::<_, Vec<_>>::new();
    page.iter().enumerate().for_each(|(index, note)| indexes_by_key.entry(derive_key(note.0)).or_default().push(index));
    let mut row_indexes = indexes_by_key.get(&derive_key(account)).cloned().unwrap_or_default();
    row_indexes.resize(indexes_by_key.values().map(Vec::len).max().unwrap(), 0);
    let selections: Vec<_> = row_indexes.iter().map(|&index| split_selection(index, page.len())).collect();
    let (common_ids, frontier) = (list_common_nodes(&range, NOTE_COUNT), list_frontier_nodes(NOTE_COUNT));
    let answers = [0, 1, 2].map(|bank_index| {
        let shares: Vec<_> = selections.iter().map(|shares| shares[bank_index].clone()).collect();
        let tiles = load_tiles(&positions, cost);
        let answer = measure_time(&mut cost.answer_time, || {
            let table = RowTable::from_rows(page.iter().map(|&(owner, position)| create_entry(owner, position)));
            let paths = shares.iter().map(|share| {
                let selected = share.list_rows(page.len()).into_iter().map(|index| positions[index as usize]);
                tiles.compute_result(&range, selected.collect())
            });
            (table.get_root(), table.compute_results(&shares), Vec::from_iter(paths), tiles.get_nodes(&common_ids))
        });
        cost.byte_count += encode(&(&shares, &answer)).len();
        answer
    });
    let decode_note = |(index, &row_index): (usize, &usize)| {
        let row = combine_results(answers.each_ref().map(|answer| answer.1[index].as_slice()));
        let path = combine_results(answers.each_ref().map(|answer| answer.2[index].as_slice()));
        let (entry, position) = (verify_row(row, row_index, page.len(), &answers[0].0).unwrap(), positions[row_index]);
        let mut nodes = BTreeMap::from_iter(decode_path(path, &range, position, NOTE_COUNT).unwrap());
        nodes.extend(common_ids.iter().copied().zip(answers[0].3.iter().copied()));
        nodes.retain(|id, _| !frontier.contains(id));
        entry.starts_with(&account.to_le_bytes()).then_some((position, (entry, nodes)))
    };
    row_indexes.iter().enumerate().filter_map(decode_note).collect()
}

fn main() {
    let mut rng = ChaCha20Rng::seed_from_u64(1);
    let registrations = (0..ACCOUNT_COUNT).map(|account| (account, u64::from(account)));
    let deposit_positions = (u64::from(ACCOUNT_COUNT)..NOTE_COUNT).step_by(NOTES_PER_DEPOSIT);
    let deposits: Vec<_> = deposit_positions.map(|position| (rng.random_range(0..ACCOUNT_COUNT), position)).collect();
    let (mut cohorts, mut positions_by_account) = (vec![Vec::new(); 1_024], vec![Vec::new(); ACCOUNT_COUNT as usize]);
    for (account, position) in registrations.chain(deposits.iter().copied()) {
        cohorts[get_cohort_index(account)].push((account, position));
        positions_by_account[account as usize].push(position);
    }
    for recent_deposits in deposits.rchunks(SYNC_COUNT).take(3) {
        let (mut home_cost, mut xor_cost) = (Cost::default(), Cost::default());
        for &(account, position) in recent_deposits {
            let notes = deliver_from_home_bank(&positions_by_account[account as usize], account, &mut home_cost);
            assert!(notes.contains_key(&position));
            assert_eq!(retrieve_by_xor(&cohorts[get_cohort_index(account)], account, &mut xor_cost), notes);
        }
        for (name, cost) in [("Home bank", home_cost), ("XOR", xor_cost)] {
            let [byte_count, tile_count] = [cost.byte_count, cost.tile_count].map(|total| total / SYNC_COUNT);
            let [answer_time, hash_time] = [cost.answer_time, cost.hash_time].map(|total| total / SYNC_COUNT as u32);
            println!("{name}: {byte_count} bytes, {answer_time:.1?}, and {hash_time:.1?} to hash {tile_count} tiles");
        }
    }
}
