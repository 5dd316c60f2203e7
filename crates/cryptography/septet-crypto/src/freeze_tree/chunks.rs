//! Collections whose clones share the chunks that have not changed since.
//!
//! A bank clones its state after every block, so a change must not copy a whole shard.

use super::FreezeChange;
use std::{collections::VecDeque, sync::Arc};

const ARRAY_CHUNK_SIZE: usize = 128;
const LOG_CHUNK_SIZE: usize = 1 << 10;
/// A [`ChangeLog`] keeps this many chunks besides the incomplete one, which is about 60 MB.
const MAX_LOG_CHUNKS: usize = 1 << 10;

/// An unbounded array, whose elements are `padding` until they are set.
#[derive(Clone, Debug)]
pub(super) struct ChunkedArray<T> {
    chunks: Vec<Arc<[T; ARRAY_CHUNK_SIZE]>>,
    padding: T,
}

impl<T: Copy + PartialEq> ChunkedArray<T> {
    pub fn new(padding: T) -> Self {
        Self { chunks: Vec::new(), padding }
    }

    pub fn get(&self, index: usize) -> T {
        self.chunks.get(index / ARRAY_CHUNK_SIZE).map_or(self.padding, |chunk| chunk[index % ARRAY_CHUNK_SIZE])
    }

    pub fn set(&mut self, index: usize, value: T) {
        if self.get(index) == value {
            return;
        }
        let chunk_index = index / ARRAY_CHUNK_SIZE;
        if self.chunks.len() <= chunk_index {
            self.chunks.resize(chunk_index + 1, Arc::new([self.padding; ARRAY_CHUNK_SIZE]));
        }
        Arc::make_mut(&mut self.chunks[chunk_index])[index % ARRAY_CHUNK_SIZE] = value;
    }
}

/// The newest changes of a tree. Every chunk but the last is full.
#[derive(Clone, Debug, Default)]
pub(super) struct ChangeLog(VecDeque<Arc<Vec<FreezeChange>>>);

impl ChangeLog {
    pub fn append(&mut self, mut changes: &[FreezeChange]) {
        while !changes.is_empty() {
            if self.0.back().is_none_or(|chunk| chunk.len() == LOG_CHUNK_SIZE) {
                self.0.drain(..self.0.len().saturating_sub(MAX_LOG_CHUNKS));
                self.0.push_back(Arc::default());
            }
            let chunk = Arc::make_mut(self.0.back_mut().expect("the log has an incomplete chunk"));
            let (first, rest) = changes.split_at(changes.len().min(LOG_CHUNK_SIZE - chunk.len()));
            chunk.extend(first);
            changes = rest;
        }
    }

    /// Returns the last `count` changes, oldest first, or `None` if the log has fewer.
    pub fn list_last(&self, count: u64) -> Option<impl Iterator<Item = FreezeChange>> {
        let length = self.0.back().map_or(0, |last| (self.0.len() - 1) * LOG_CHUNK_SIZE + last.len());
        let start = (length as u64).checked_sub(count)? as usize;
        Some(
            self.0.range(start / LOG_CHUNK_SIZE..).flat_map(|chunk| chunk.iter().copied()).skip(start % LOG_CHUNK_SIZE),
        )
    }
}
