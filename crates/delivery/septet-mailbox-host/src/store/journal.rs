//! Checks fjall's journals before it replays them.
//!
//! fjall truncates a journal at the first entry that does not parse, even if confirmed batches follow, and fails at a
//! torn last batch that does parse. Each batch is synced before the next is written, so only the last can be torn.

use std::{
    fs::{self, File},
    path::Path,
};

use anyhow::{Context as _, Result, bail};
use xxhash_rust::xxh3::xxh3_64;

const START_TAG: u8 = 1;
const ITEM_TAG: u8 = 2;
const END_TAG: u8 = 3;
const CLEAR_TAG: u8 = 4;
/// Ends each batch, and names the version of the format.
const TRAILER: &[u8; 4] = b"FJL\x03";
/// The tag, the number of entries and the sequence number.
const BATCH_HEADER_SIZE: usize = 13;
/// No key of the store is longer.
const MAX_KEY_SIZE: usize = 64;

fn take_bytes<const SIZE: usize>(bytes: &mut &[u8]) -> Option<[u8; SIZE]> {
    bytes.split_off(..SIZE)?.try_into().ok()
}

/// Takes an entry's header, and returns the size of its key and value unless the header contradicts itself.
fn take_entry_header(bytes: &mut &[u8]) -> Option<usize> {
    match take_bytes(bytes)? {
        [ITEM_TAG] => {
            let [_value_kind, compression, _keyspace @ ..] = take_bytes::<10>(bytes)?;
            let key_size = usize::from(u16::from_le_bytes(take_bytes(bytes)?));
            let value_size = u32::from_le_bytes(take_bytes(bytes)?) as usize;
            let stored_size = u32::from_le_bytes(take_bytes(bytes)?) as usize;
            // LZ4 adds less than 1% to a large value that it cannot compress.
            let is_size_valid =
                stored_size == value_size || compression != 0 && stored_size <= value_size + value_size / 100;
            (key_size <= MAX_KEY_SIZE && is_size_valid).then_some(key_size + stored_size)
        }
        [CLEAR_TAG] => take_bytes::<8>(bytes).map(|_| 0),
        _ => None,
    }
}

fn skip_entry(bytes: &mut &[u8]) -> Option<()> {
    let size = take_entry_header(bytes)?;
    bytes.split_off(..size).map(drop)
}

/// Returns the offset at which the entries of the damaged batch at the start of `journal` stop being readable.
fn find_end_of_entries(journal: &[u8]) -> usize {
    let mut end = BATCH_HEADER_SIZE;
    while let Some(mut bytes) = journal.get(end..)
        && let Some(size) = take_entry_header(&mut bytes)
    {
        end = journal.len() - bytes.len() + size;
    }
    end
}

/// Returns whether an intact batch follows the damaged one at the start of `journal`, which is zero after `last_index`.
fn has_later_batch(journal: &[u8], last_index: usize) -> bool {
    // A client's message can contain the bytes of a batch.
    let entries_end = find_end_of_entries(journal);
    (1..last_index).any(|offset| measure_batch(&journal[offset..]).is_some_and(|size| offset + size > entries_end))
}

/// Returns the size of the batch at the start of `journal`, if that batch is intact.
fn measure_batch(journal: &[u8]) -> Option<usize> {
    let mut bytes = journal.strip_prefix(&[START_TAG])?;
    let entry_count = u32::from_le_bytes(take_bytes(&mut bytes)?);
    let _sequence_number = take_bytes::<8>(&mut bytes)?;
    let entries = bytes;
    (0..entry_count).try_for_each(|_| skip_entry(&mut bytes))?;
    let entries = &entries[..entries.len() - bytes.len()];
    let (checksum, rest) = bytes.strip_prefix(&[END_TAG])?.split_first_chunk()?;
    let rest = rest.strip_prefix(TRAILER)?;
    (xxh3_64(entries) == u64::from_le_bytes(*checksum)).then_some(journal.len() - rest.len())
}

fn check_journal(path: &Path, is_newest: bool) -> Result<()> {
    let journal = fs::read(path)?;
    let mut intact_size = 0;
    while let Some(size) = measure_batch(&journal[intact_size..]) {
        intact_size += size;
    }
    // A journal is preallocated.
    let Some(last_index) = journal[intact_size..].iter().rposition(|&byte| byte != 0) else { return Ok(()) };
    if !is_newest || has_later_batch(&journal[intact_size..], last_index) {
        bail!(
            "the journal is damaged at byte {intact_size}, before confirmed writes; nothing was changed; restore the \
             store's directory from a backup, or move it away to start as after a lost disk"
        );
    }
    tracing::warn!(path = %path.display(), offset = intact_size, "discarding the journal's last write, which is torn");
    let file = File::options().write(true).open(path)?;
    Ok(file.set_len(intact_size as u64).and_then(|()| file.sync_all())?)
}

/// Discards a torn last write of the store in `directory`, and fails if an earlier write is damaged.
pub(super) fn check_journals(directory: &Path) -> Result<()> {
    // The last write of a running process would look torn. fjall locks the same file.
    let lock_path = directory.join("lock");
    if !lock_path.exists() {
        return Ok(());
    }
    let lock_file = File::open(lock_path)?;
    lock_file.try_lock().with_context(|| format!("another process is using {}", directory.display()))?;
    let mut journal_ids = Vec::new();
    for entry in fs::read_dir(directory)? {
        let file_name = entry?.file_name();
        journal_ids.extend(file_name.to_str().and_then(|name| name.strip_suffix(".jnl")?.parse::<u64>().ok()));
    }
    journal_ids.sort_unstable();
    journal_ids.iter().try_for_each(|id| {
        let path = directory.join(format!("{id}.jnl"));
        check_journal(&path, Some(id) == journal_ids.last()).with_context(|| format!("cannot use {}", path.display()))
    })
}

#[cfg(test)]
mod tests {
    use fjall::{Database, KeyspaceCreateOptions, PersistMode};

    use super::*;

    const SECTOR_SIZE: usize = 512;
    const BATCH_COUNT: usize = 4;

    fn open_database(path: &Path) -> (Database, fjall::Keyspace) {
        let database = Database::builder(path).worker_threads(1).open().unwrap();
        let keyspace = database.keyspace("messages", KeyspaceCreateOptions::default).unwrap();
        (database, keyspace)
    }

    /// Returns the journal of one batch for each of `values`.
    fn create_journal(directory: &Path, values: &[&[u8]]) -> Vec<u8> {
        let (database, keyspace) = open_database(directory);
        for value in values {
            let mut batch = database.batch().durability(Some(PersistMode::SyncData));
            batch.insert(&keyspace, [1; 24], *value);
            batch.insert(&keyspace, [2; 32], []);
            batch.commit().unwrap();
        }
        drop((database, keyspace));
        let mut journal = fs::read(directory.join("0.jnl")).unwrap();
        journal.truncate(journal.iter().rposition(|&byte| byte != 0).unwrap() + 1);
        journal
    }

    #[test]
    fn takes_no_part_of_a_truncated_value_for_a_later_batch() {
        let imitation = create_journal(tempfile::tempdir().unwrap().path(), &[b"value"]);
        // fjall compresses the larger value.
        for size in [1_000, 5_000] {
            let random_bytes = Vec::from_iter((0..size).map(|_| rand::random::<u8>()));
            let value = [&random_bytes[..], &imitation, &random_bytes[..1]].concat();
            let journal = create_journal(tempfile::tempdir().unwrap().path(), &[&value]);
            assert_eq!(measure_batch(&journal), Some(journal.len()));
            for end in journal.len() - 200..journal.len() {
                assert!(!has_later_batch(&journal[..end], end - 1), "size {size}, end {end}");
                assert!(!has_later_batch(&[&journal[..end], &[0; 300]].concat(), end - 1), "size {size}, end {end}");
            }
        }
    }

    #[test]
    fn finds_the_later_batch_after_any_changed_bit() {
        let journal = create_journal(tempfile::tempdir().unwrap().path(), &[&[7; 100], &[]]);
        for bit_index in 0..8 * measure_batch(&journal).unwrap() {
            let mut damaged = journal.clone();
            damaged[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(has_later_batch(&damaged, damaged.len() - 1), "bit {bit_index}");
        }
    }

    #[test]
    fn discards_only_a_damaged_last_batch() {
        let directory = tempfile::tempdir().unwrap();
        let (database, keyspace) = open_database(directory.path());
        for index in 0..BATCH_COUNT {
            let mut batch = database.batch().durability(Some(PersistMode::SyncData));
            batch.insert(&keyspace, index.to_be_bytes(), [7; 2_944]);
            batch.remove(&keyspace, b"absent");
            batch.commit().unwrap();
        }
        drop((database, keyspace));
        let path = directory.path().join("0.jnl");
        let mut journal = fs::read(&path).unwrap();
        let batch_size = measure_batch(&journal).unwrap();
        journal.resize((BATCH_COUNT * batch_size).next_multiple_of(SECTOR_SIZE) + SECTOR_SIZE, 0);
        let last_batch = (BATCH_COUNT - 1) * batch_size..BATCH_COUNT * batch_size;

        for start in (0..journal.len()).step_by(SECTOR_SIZE) {
            let mut damaged = journal.clone();
            // A torn write leaves the earlier batch's part of a shared sector as it was.
            let start = if start + SECTOR_SIZE > last_batch.start { start.max(last_batch.start) } else { start };
            damaged[start..(start + 1).next_multiple_of(SECTOR_SIZE)].fill(0);
            fs::write(&path, &damaged).unwrap();
            let result = check_journals(directory.path());
            if start < last_batch.start {
                assert!(format!("{:#}", result.unwrap_err()).contains("damaged at byte"));
                assert!(fs::read(&path).unwrap() == damaged, "the check has changed a damaged journal");
            } else {
                result.unwrap();
                let expected = BATCH_COUNT - usize::from(last_batch.contains(&start));
                assert_eq!(open_database(directory.path()).1.len().unwrap(), expected, "offset {start}");
            }
        }
    }
}
