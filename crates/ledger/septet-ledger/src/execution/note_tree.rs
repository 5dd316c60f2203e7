//! The note tree with deferred hashing, so that a run of small blocks is hashed as one parallel batch.

use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{CompletedNodes, NoteCommitment, NoteFrontier, NoteRoot};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct NoteTree {
    frontier: NoteFrontier,
    unhashed_notes: Vec<NoteCommitment>,
    completed_nodes: Vec<CompletedNodes>,
}

impl NoteTree {
    pub fn new(frontier: NoteFrontier) -> Self {
        Self { frontier, unhashed_notes: Vec::new(), completed_nodes: Vec::new() }
    }

    pub fn get_note_count(&self) -> u64 {
        self.frontier.note_count() + self.unhashed_notes.len() as u64
    }

    pub fn push(&mut self, commitment: NoteCommitment) {
        self.unhashed_notes.push(commitment);
    }

    pub fn compute_root(&mut self) -> NoteRoot {
        self.hash_notes();
        self.frontier.compute_root()
    }

    pub fn take_completed_nodes(&mut self) -> Vec<CompletedNodes> {
        self.hash_notes();
        std::mem::take(&mut self.completed_nodes)
    }

    pub fn hash_notes(&mut self) {
        self.completed_nodes.extend(self.frontier.append(&self.unhashed_notes));
        self.unhashed_notes.clear();
    }
}
