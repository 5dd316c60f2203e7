//! A database after a crash, damage, or a restore over its files.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::Result;
use rusqlite::{Connection, config::DbConfig};
use septet_database::{
    close_database, copy_database, create_database, is_key_mismatch, open_encrypted, prepare_database, run_transaction,
};

const KEY: [u8; 32] = [1; 32];
const HEADER_SIZE: usize = 32;
const FRAME_SIZE: usize = 24 + 4096;

fn create_paths() -> (tempfile::TempDir, PathBuf, PathBuf) {
    let directory = tempfile::tempdir().unwrap();
    let [path, log_path] = ["a?b #%41.sqlite", "a?b #%41.sqlite-wal"].map(|name| directory.path().join(name));
    (directory, path, log_path)
}

fn open_database(path: &Path) -> Result<Connection> {
    create_database(path, &KEY)?;
    prepare_database(path, &KEY)?;
    let connection = open_encrypted(path, &KEY)?;
    connection.execute_batch("CREATE TABLE IF NOT EXISTS amounts (amount)")?;
    Ok(connection)
}

fn insert_rows(path: &Path, row_count: usize) -> Connection {
    let mut connection = open_database(path).unwrap();
    for _ in 0..row_count {
        run_transaction(&mut connection, |transaction| transaction.execute("INSERT INTO amounts VALUES (1)", ()))
            .unwrap();
    }
    connection
}

fn count_rows(path: &Path) -> Result<usize> {
    Ok(open_database(path)?.query_one("SELECT count(*) FROM amounts", (), |row| row.get(0))?)
}

/// Leaves the files as a killed process does.
fn close_without_checkpoint(connection: Connection) {
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true).unwrap();
}

#[test]
fn loses_no_transaction_to_a_zeroed_sector_without_an_error() {
    let (_directory, path, log_path) = create_paths();
    close_without_checkpoint(insert_rows(&path, 3));
    let (file_bytes, log_bytes) = (fs::read(&path).unwrap(), fs::read(&log_path).unwrap());
    for sector_size in [512, 4096] {
        for offset in (0..log_bytes.len()).step_by(sector_size) {
            let mut damaged_bytes = log_bytes.clone();
            damaged_bytes[offset..log_bytes.len().min(offset + sector_size)].fill(0);
            fs::write(&path, &file_bytes).and_then(|()| fs::write(&log_path, &damaged_bytes)).unwrap();
            assert_eq!(count_rows(&path).unwrap_or(3), 3, "{sector_size} bytes at {offset}");
        }
    }
}

#[test]
fn discards_a_damaged_log_of_another_state() {
    let (_directory, path, log_path) = create_paths();
    close_database(insert_rows(&path, 1)).unwrap();
    let copy_bytes = fs::read(&path).unwrap();
    for offset in [9, 1000, HEADER_SIZE + 2 * FRAME_SIZE + 1000] {
        close_without_checkpoint(insert_rows(&path, 2));
        let mut log_bytes = fs::read(&log_path).unwrap();
        log_bytes[offset] ^= 1;
        fs::write(&path, &copy_bytes).and_then(|()| fs::write(&log_path, log_bytes)).unwrap();
        assert_eq!(count_rows(&path).unwrap(), 1, "offset {offset}");
    }
}

#[test]
fn loses_no_transaction_to_a_damaged_log_without_an_error() {
    let (_directory, path, log_path) = create_paths();
    close_without_checkpoint(insert_rows(&path, 3));
    let (file_bytes, log_bytes) = (fs::read(&path).unwrap(), fs::read(&log_path).unwrap());
    let frame_offsets = (HEADER_SIZE..log_bytes.len()).step_by(FRAME_SIZE);
    let field_offsets = frame_offsets.flat_map(|start| [3, 7, 8, 16, 1000].map(|offset| start + offset));
    for offset in [0, 9, 16, 31].into_iter().chain(field_offsets) {
        let mut damaged_bytes = log_bytes.clone();
        damaged_bytes[offset] ^= 2;
        fs::write(&path, &file_bytes).and_then(|()| fs::write(&log_path, &damaged_bytes)).unwrap();
        let result = count_rows(&path).map_err(|error| format!("{error:#}"));
        if offset >= log_bytes.len() - FRAME_SIZE {
            assert_eq!(result, Ok(3), "offset {offset}");
        } else {
            assert!(result.as_ref().is_err_and(|message| message.contains("sqlite-wal")), "{offset}: {result:?}");
            assert!(fs::read(&log_path).unwrap() == damaged_bytes && fs::read(&path).unwrap() == file_bytes);
        }
    }
}

#[test]
fn recovers_from_a_torn_last_transaction() {
    let (_directory, path, log_path) = create_paths();
    close_without_checkpoint(insert_rows(&path, 3));
    let (file_bytes, mut log_bytes) = (fs::read(&path).unwrap(), fs::read(&log_path).unwrap());
    log_bytes.truncate(log_bytes.len() - 2 * FRAME_SIZE);
    for offset in (log_bytes.len() - 2 * FRAME_SIZE..log_bytes.len() - 512).step_by(512) {
        let mut torn_bytes = log_bytes.clone();
        torn_bytes[offset..offset + 512].fill(0);
        fs::write(&path, &file_bytes).and_then(|()| fs::write(&log_path, &torn_bytes)).unwrap();
        assert_eq!(count_rows(&path).unwrap(), 2, "offset {offset}");
    }
}

#[test]
fn recovers_from_a_torn_checkpoint_and_keeps_the_log_under_a_wrong_key() {
    let (_directory, path, _) = create_paths();
    close_without_checkpoint(insert_rows(&path, 3));
    assert!(is_key_mismatch(&prepare_database(&path, &[2; 32]).unwrap_err()));
    let mut file_bytes = fs::read(&path).unwrap();
    file_bytes[512..1024].fill(0);
    fs::write(&path, file_bytes).unwrap();
    assert_eq!(count_rows(&path).unwrap(), 3);
}

#[test]
fn applies_no_log_to_an_older_copy() {
    let (directory, path, _) = create_paths();
    let backup_path = directory.path().join("backup.sqlite");
    let connection = insert_rows(&path, 1);
    copy_database(&connection, &backup_path, &KEY).unwrap();
    close_database(connection).unwrap();
    for copy_bytes in [&path, &backup_path].map(|path| fs::read(path).unwrap()) {
        close_without_checkpoint(insert_rows(&path, 2));
        fs::write(&path, copy_bytes).unwrap();
        assert_eq!(count_rows(&path).unwrap(), 1);
    }
}

#[test]
fn keeps_the_transactions_of_concurrent_writers() {
    let (_directory, path, _) = create_paths();
    let first_connection = insert_rows(&path, 1);
    drop(insert_rows(&path, 2));
    close_without_checkpoint(first_connection);
    assert_eq!(count_rows(&path).unwrap(), 3);
}
