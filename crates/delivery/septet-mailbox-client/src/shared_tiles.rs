//! Lets the concurrent reads of one tile share a request.

use std::sync::{Arc, Mutex, Weak};

use septet_crypto::PartialNoteTree;
use septet_ledger::Anchor;
use septet_mailbox::{Context, GetTile};
use tokio::sync::OnceCell;

type TileCell = OnceCell<PartialNoteTree>;

/// The tiles that one wallet is reading. Each is forgotten with its last reader, so an idle wallet keeps none.
#[derive(Default)]
pub struct SharedTiles(Mutex<Vec<(Anchor, GetTile, Weak<TileCell>)>>);

impl SharedTiles {
    /// Returns the cell for the nodes of `tile`, as verified under the anchor of `context`.
    pub(crate) fn acquire_cell(&self, context: &Context, tile: GetTile) -> Arc<TileCell> {
        let (anchor, mut reads) = (context.get_checkpoint().anchor, self.0.lock().expect("no holder panics"));
        reads.retain(|(.., cell)| cell.strong_count() > 0);
        let is_same_tree = |other: &Anchor| (other.root, other.note_count) == (anchor.root, anchor.note_count);
        let read = reads.iter().find(|(other_anchor, other_tile, _)| is_same_tree(other_anchor) && *other_tile == tile);
        read.and_then(|(.., cell)| cell.upgrade()).unwrap_or_else(|| {
            let cell = Arc::default();
            reads.push((anchor, tile, Arc::downgrade(&cell)));
            cell
        })
    }
}
