use super::*;
use crate::poseidon::hash;
use crate::{NoteCommitment, NoteRoot};

fn create_commitments(positions: std::ops::Range<u64>) -> Vec<NoteCommitment> {
    positions.map(|position| NoteCommitment((position + 1).into())).collect()
}

/// Hashes the whole tree level by level.
fn compute_expected_root(note_count: u64) -> NoteRoot {
    let mut level: Vec<_> = create_commitments(0..note_count).iter().map(|commitment| commitment.0).collect();
    let mut empty_node = FieldElement::ZERO;
    for _ in 0..NOTE_TREE_DEPTH {
        level.resize(level.len().max(1).next_multiple_of(4), empty_node);
        level = level.as_chunks::<4>().0.iter().map(|children| hash(Domain::NoteNode, children)).collect();
        empty_node = hash(Domain::NoteNode, &[empty_node; 4]);
    }
    NoteRoot(level[0])
}

#[derive(Default)]
struct TileStore {
    frontier: NoteFrontier,
    levels: [Vec<FieldElement>; TILE_LEVEL_COUNT],
}

impl TileStore {
    fn grow_to(&mut self, note_count: u64) {
        for completed in self.frontier.append(&create_commitments(self.frontier.note_count()..note_count)) {
            let level = &mut self.levels[usize::from(completed.tile_level)];
            assert_eq!(completed.first_index, level.len() as u64);
            level.extend(completed.nodes);
        }
    }

    fn supply_tiles(&self, tree: &mut PartialNoteTree, positions: &[u64], note_count: u64) {
        for tile in tree.find_missing_tiles(positions, note_count) {
            let nodes = &self.levels[usize::from(tile.level)][tile.index as usize * TILE_WIDTH..];
            tree.insert_tile(tile, nodes[..tile.width.into()].to_vec());
        }
    }
}

#[test]
fn computes_the_same_root_for_any_batching() {
    let mut store = TileStore::default();
    for note_count in [0, 1, 3, 4, 5, 5, 16, 255, 256, 257, 1024, 1500] {
        store.grow_to(note_count);
        assert_eq!(store.frontier.compute_root(), compute_expected_root(note_count), "note count {note_count}");
    }
    let mut frontier = NoteFrontier::default();
    frontier.append(&create_commitments(0..1500));
    assert_eq!(frontier, store.frontier);
}

#[test]
fn computes_paths_from_tiles_at_earlier_note_counts() {
    let mut store = TileStore::default();
    store.grow_to(66_000);
    let mut tree = PartialNoteTree::default();
    for note_count in [1, 2, 255, 256, 257, 1000, 65_536, 65_900] {
        let positions = [0, note_count / 2, note_count - 1];
        store.supply_tiles(&mut tree, &positions, note_count);
        tree = tree.extract_paths(&positions, note_count);
        let expected = compute_expected_root(note_count).0;
        for path in tree.compute_paths(&positions, note_count).unwrap() {
            assert_eq!(path.compute_root(Domain::NoteNode, (path.position + 1).into()), Some(expected));
            assert_eq!(path.compute_root(Domain::NoteNode, FieldElement::ZERO), None);
        }
        assert_eq!(tree.compute_paths(&[note_count], note_count), None);
    }
}

#[test]
fn needs_only_edge_tiles_once_the_leaf_tile_was_full() {
    let mut store = TileStore::default();
    store.grow_to(2000);
    let mut tree = PartialNoteTree::default();
    assert_eq!(tree.compute_paths(&[7], 300), None);
    store.supply_tiles(&mut tree, &[7], 300);
    tree = tree.extract_paths(&[7], 300);
    assert_eq!(tree.find_missing_tiles(&[7], 2000), PartialNoteTree::default().find_missing_tiles(&[], 2000));
}
