//! The files of a ledger store. They take megabytes, so an input lists changes to a valid store.

use std::{io, sync::LazyLock};

use rand::RngExt as _;
use septet_crypto::{TileId, decode, encode};
use septet_ledger::{
    Height, Operation,
    view::{FindPayment, GetBlocks, GetBucket, GetEntries, GetTile, Query, QueryError, QueryResult},
};
use septet_store::{Disk as _, MemoryDisk};

use crate::{
    Decoder,
    ledger::{LEDGER, open_store},
};

pub const DECODER: Decoder = Decoder {
    name: "store_files",
    check_input: check_store,
    generate_input: |rng| encode::<[Change; 2]>(&[(); 2].map(|()| (rng.random(), rng.random(), [0; 4]))),
};

/// A file index, an offset from the file's end, and the bits to flip there. A mask of all ones truncates the file.
type Change = (u8, u16, [u8; 4]);
const CHANGE_SIZE: usize = 7;

/// Queries that read every table, with their answers.
static ANSWERS: LazyLock<Vec<(Query, QueryResult)>> = LazyLock::new(|| {
    let note_count = LEDGER.checkpoints.last().expect("the ledger has blocks").note_count;
    let sequences = LEDGER.entries[5..].iter().map(|(entry, _)| entry.sequence).collect();
    let mut queries: Vec<Query> = vec![
        GetEntries { sequences, certified_checkpoint: None }.into(),
        GetBucket { prefix: 0, prefix_bits: 0, positions: 0..note_count }.into(),
        GetTile(TileId { level: 0, index: 0, width: note_count as u16 }).into(),
        GetBlocks { first_height: Height(2) }.into(),
    ];
    for (_, operation) in &LEDGER.entries {
        if let Operation::Payment(body) = operation {
            queries.push(FindPayment(body.nullifiers[0]).into());
        }
    }
    queries.into_iter().map(|query| (query.clone(), LEDGER.reader.answer(query).expect("the query is valid"))).collect()
});

fn apply_change(disk: &MemoryDisk, (file_index, distance, mask): Change) -> io::Result<()> {
    let names = disk.list_files()?;
    let file = disk.open_file(&names[usize::from(file_index) % names.len()])?;
    let Some(max_offset) = file.get_size()?.checked_sub(mask.len() as u64) else { return Ok(()) };
    let (offset, mut bytes) = (max_offset - u64::from(distance) % (max_offset + 1), [0; 4]);
    if mask == [0xff; 4] {
        return file.set_size(offset);
    }
    file.read_at(offset, &mut bytes)?;
    file.write_at(offset, &(u32::from_le_bytes(bytes) ^ u32::from_le_bytes(mask)).to_le_bytes())
}

/// A damaged store has a state that the ledger once had. It gives the right answer, or reports a storage failure.
fn check_store(input: &[u8]) -> bool {
    let disk = LEDGER.disk.copy_after_process_crash();
    for change in input.chunks_exact(CHANGE_SIZE) {
        apply_change(&disk, decode(change).expect("any bytes are a change")).expect("the change is within the file");
    }
    let Ok(store) = open_store(disk) else { return false };
    assert!(LEDGER.checkpoints.contains(&store.get_checkpoint()));
    let reader = store.get_reader();
    let check_answer = |(query, expected): &&(Query, QueryResult)| {
        let answer = reader.answer(query.clone());
        let is_refused = matches!(answer, Err(QueryError::StorageFailure | QueryError::HistoryUnavailable));
        assert!(answer.as_ref() == Ok(expected) || is_refused, "{query:?}: {answer:?}");
        answer.is_ok()
    };
    reader.get_certified() == LEDGER.reader.get_certified()
        && ANSWERS.iter().filter(check_answer).count() == ANSWERS.len()
}
