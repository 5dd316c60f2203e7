//! Changes to the backup directory while the server runs. A renamed directory simulates a mount.

use tempfile::TempDir;

use super::*;

const KEY: [u8; 32] = [7; 32];

/// Creates a shop with `request_count` requests, or adds the missing ones. Every other file contains `content`.
fn write_shop(directory: &Path, request_count: u32, content: &str) {
    fs::create_dir_all(directory).unwrap();
    FILE_NAMES.iter().for_each(|name| fs::write(directory.join(name), content).unwrap());
    let connection = open_connection(&directory.join(DATABASE_FILE_NAME), &KEY).unwrap();
    let sql = "INSERT OR IGNORE INTO requests
                   (id, tag, uri, minor_units, memo, expires_in_seconds, expiry_seconds)
               VALUES (?1, CAST(?1 AS BLOB), '', 1, '', 1, 1)";
    for index in 0..request_count {
        connection.execute(sql, [index]).unwrap();
    }
    septet_database::close_database(connection).unwrap();
}

/// Returns the paths of a shop with one request, of its running backup, and of a copy with `request_count` requests.
fn start_backup(root: &TempDir, request_count: u32) -> (Backup, [PathBuf; 3]) {
    let paths = ["shop", "backup", "disk"].map(|name| root.path().join(name));
    write_shop(&paths[0], 1, "shop");
    write_shop(&paths[2], request_count, "disk");
    (Backup::create(&paths[0], &paths[1], KEY.into(), Box::new(|path| Ok(fs::write(path, "records")?))).unwrap(), paths)
}

fn replace_directory(directory: &Path, replacement: &Path) {
    fs::rename(directory, directory.with_extension("hidden")).unwrap();
    fs::rename(replacement, directory).unwrap();
}

fn count_requests(directory: &Path) -> u32 {
    let connection = open_connection(&directory.join(DATABASE_FILE_NAME), &KEY).unwrap();
    connection.query_one("SELECT count(*) FROM requests", [], |row| row.get(0)).unwrap()
}

fn assert_update_fails(backup: &mut Backup, expected: &str) {
    for _ in 0..2 {
        let message = backup.update_files().unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn keeps_a_later_mounted_copy_with_requests_that_the_shop_lacks() {
    let root = TempDir::new().unwrap();
    let (mut backup, [shop, directory, disk]) = start_backup(&root, 3);
    replace_directory(&directory, &disk);
    assert_update_fails(&mut backup, "it has 2 requests");
    write_shop(&shop, 2, "shop");
    assert_update_fails(&mut backup, "it has 1 requests");
    assert_eq!(count_requests(&directory), 3);
    assert_eq!(fs::read(directory.join(SEED_FILE_NAME)).unwrap(), b"disk");
}

#[test]
fn keeps_a_database_that_was_copied_over_the_backup() {
    let root = TempDir::new().unwrap();
    let (mut backup, [shop, directory, disk]) = start_backup(&root, 1);
    write_shop(&shop, 2, "shop");
    write_shop(&disk, 100, "disk");
    fs::copy(disk.join(DATABASE_FILE_NAME), directory.join(DATABASE_FILE_NAME)).unwrap();
    assert_update_fails(&mut backup, "it has 98 requests");
    assert_eq!(count_requests(&directory), 100);
}

#[test]
fn keeps_a_later_mounted_wallet() {
    let root = TempDir::new().unwrap();
    let (mut backup, [_, directory, disk]) = start_backup(&root, 0);
    fs::remove_file(disk.join(DATABASE_FILE_NAME)).unwrap();
    replace_directory(&directory, &disk);
    assert_update_fails(&mut backup, "no shop's backup");
    assert_eq!(fs::read(directory.join(SEED_FILE_NAME)).unwrap(), b"disk");
}

#[test]
fn locks_and_updates_a_later_mounted_older_copy() {
    let root = TempDir::new().unwrap();
    let (mut backup, [_, directory, disk]) = start_backup(&root, 0);
    replace_directory(&directory, &disk);
    backup.update_files().unwrap();
    assert_eq!(count_requests(&directory), 1);
    let lock_result = File::create(directory.join(LOCK_FILE_NAME)).unwrap().try_lock();
    assert!(matches!(lock_result, Err(TryLockError::WouldBlock)), "{lock_result:?}");
    fs::remove_file(directory.join(DATABASE_FILE_NAME)).unwrap();
    backup.update_files().unwrap();
    assert_eq!(count_requests(&directory), 1);
}

#[test]
fn keeps_a_copy_with_a_newer_cancellation_or_token() {
    for sql in [
        "UPDATE requests SET is_cancelled = 1",
        "INSERT INTO tokens VALUES ('till', x'01', x'02', '[]')",
        "INSERT INTO revoked_tokens (hash) VALUES (x'01')",
    ] {
        let root = TempDir::new().unwrap();
        let (mut backup, [shop, directory, disk]) = start_backup(&root, 1);
        let apply_change = |directory: &Path| {
            let connection = open_connection(&directory.join(DATABASE_FILE_NAME), &KEY).unwrap();
            connection.execute(sql, []).unwrap();
        };
        apply_change(&disk);
        replace_directory(&directory, &disk);
        assert_update_fails(&mut backup, "it has 1 cancellations");
        // An older copy of the shop itself is replaced.
        fs::remove_dir_all(&directory).unwrap();
        fs::rename(directory.with_extension("hidden"), &directory).unwrap();
        apply_change(&shop);
        backup.update_files().unwrap();
    }
}

#[test]
fn pauses_longer_only_after_repeated_slow_updates() {
    for (seconds, expected_seconds) in [([0, 0], 5), ([0, 3_600], 5), ([3_600, 0], 5), ([3, 2], 20), ([3_600; 2], 300)]
    {
        assert_eq!(compute_interval(seconds.map(Duration::from_secs)).as_secs(), expected_seconds, "{seconds:?}");
    }
}
