//! Answers to the queries that trace accounts.

use super::{
    history::read_sorted_records,
    view::{Answer, CertifiedView, ReadResult, check_item_count, require_certified, require_valid},
};
use septet_ledger::{
    Sequence,
    execution::{IndexKey, KeyOrigin},
    view::{CountEntriesBefore, FindLeafOrigins, FindOpenings, FindTags, LeafOrigin},
};

impl Answer for FindOpenings {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<Self::Output> {
        view.find_key_entries(self.0.iter().map(IndexKey::from_opening))
    }
}

impl Answer for FindTags {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<Self::Output> {
        view.find_key_entries(self.0.iter().map(IndexKey::from_tracing_tag))
    }
}

impl Answer for FindLeafOrigins {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<Self::Output> {
        let (positions, base_count) = (self.0, view.tables.base.get_note_count());
        check_item_count(positions.len())?;
        require_valid(positions.is_sorted() && positions.first().is_none_or(|first| *first >= base_count), || {
            format!("the positions must ascend from at least {base_count}")
        })?;
        require_certified(positions.last().is_none_or(|last| *last < view.state.checkpoint.note_count))?;
        let notes = read_sorted_records(&view.tables.notes, positions.iter().map(|position| position - base_count))?;
        let entries = read_sorted_records(&view.tables.entries, notes.iter().map(|note| note.sequence.0))?;
        let origins = positions.iter().zip(notes).zip(entries).map(|((position, note), entry)| LeafOrigin {
            sequence: note.sequence,
            output_index: position - entry.first_note_position,
        });
        Ok(origins.collect())
    }
}

impl Answer for CountEntriesBefore {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<u64> {
        require_certified(self.0 <= view.state.checkpoint.time_ms)?;
        let (mut low, mut high) = (0, view.state.checkpoint.entry_count);
        while low < high {
            let middle = low.midpoint(high);
            if view.tables.entries.read_record(middle)?.time_ms < self.0 { low = middle + 1 } else { high = middle }
        }
        Ok(low)
    }
}

impl CertifiedView {
    fn find_key_entries(&self, keys: impl ExactSizeIterator<Item = IndexKey>) -> ReadResult<Vec<Option<Sequence>>> {
        check_item_count(keys.len())?;
        Ok(self.find_keys(keys)?.into_iter().map(|origin| origin.and_then(KeyOrigin::to_sequence)).collect())
    }
}
