//! Reads from the databases that restores have replaced what the ledger cannot give back: the secrets and records of
//! identities, and the revocations that no anchor has.

use std::{fs, path::Path};

use anyhow::Result;
use rusqlite::{Connection, params_from_iter};

use super::{
    RECORDS_FILE_NAME,
    database::{DatabaseKey, open_existing},
    storage_key::select_database_key,
};

const IDENTITY_INSERTION: &str = "INSERT OR IGNORE INTO imported_identities SELECT ?1, ?2, ?3, ?4
    WHERE NOT EXISTS (SELECT 1 FROM accounts WHERE account_id = ?5 AND identity_status != 'missing')";
const SECRET_INSERTION: &str = "INSERT OR IGNORE INTO identity_secrets VALUES (?)";

/// Executes `insertion` with each row of `selection`, and returns the number of inserted rows.
fn copy_rows((source, selection): (&Connection, &str), (target, insertion): (&Connection, &str)) -> Result<usize> {
    let (mut selection, mut insertion) = (source.prepare(selection)?, target.prepare(insertion)?);
    let column_count = selection.column_count();
    let row_counts = selection.query_map((), |row| {
        let values = (0..column_count).map(|index| row.get_ref_unwrap(index));
        insertion.execute(params_from_iter(values))
    })?;
    Ok(row_counts.sum::<rusqlite::Result<_>>()?)
}

/// `source` can have the schema of any release.
fn import_database(source: &Connection, target: &Connection) -> Result<()> {
    let copy_table = |table: &str, selection, insertion| {
        let is_present = source.table_exists(None, table)?;
        if is_present { copy_rows((source, selection), (target, insertion)) } else { Ok(0) }
    };
    let secret_count = copy_table("identity_secrets", "SELECT secret FROM identity_secrets", SECRET_INSERTION)?
        + copy_table("console_state", "SELECT identity_secret FROM console_state", SECRET_INSERTION)?;
    if secret_count > 0 {
        // The reconciliation then tries the new secrets on the accounts without a record.
        let sql = "UPDATE console_state SET next_sequence = first_sequence
                   FROM (SELECT min(sequence) AS first_sequence FROM account_states WHERE identity_status = 'missing')
                   WHERE first_sequence < next_sequence";
        target.execute(sql, ())?;
    }
    copy_table(
        "revocations",
        "SELECT revocation_id, username FROM revocations, console_state WHERE is_pending AND is_anchored",
        "INSERT OR IGNORE INTO revocations (revocation_id, username, is_applied) VALUES (?, ?, FALSE)",
    )?;
    // Release 0.2.0 names the officer of a revocation by the revoked password hash.
    let selection = "SELECT password_hash FROM pending_revocations, console_state WHERE is_anchored";
    copy_table("pending_revocations", selection, "INSERT OR IGNORE INTO pending_revocations VALUES (?)")?;
    copy_table(
        "pending_revocations",
        selection,
        "INSERT INTO revocations (username, is_applied) SELECT username, FALSE FROM officers WHERE password_hash = ?",
    )?;
    let has_status = source.column_exists(None, "accounts", "identity_status")?;
    let status = if has_status { "identity_status" } else { "'registered'" };
    let selection = format!(
        "SELECT operation_id, identity, identity_number, {status}, account_id FROM accounts WHERE {status} != 'missing'"
    );
    copy_rows((source, &selection), (target, IDENTITY_INSERTION)).map(drop)
}

/// Imports each replaced database in `console_path` once. Of a damaged one, it keeps what it could read.
pub(super) fn import_previous_databases(
    connection: &Connection,
    console_path: &Path,
    keys: &[DatabaseKey],
) -> Result<()> {
    for entry in fs::read_dir(console_path)? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        let path = console_path.join(&name).join(RECORDS_FILE_NAME);
        let is_imported = connection.prepare("SELECT 1 FROM imported_databases WHERE name = ?")?.exists([&name])?;
        if is_imported || !name.starts_with("before-restore-") || !path.exists() {
            continue;
        }
        match open_existing(&path, select_database_key(&path, keys))
            .and_then(|source| import_database(&source, connection))
        {
            Ok(()) => _ = connection.execute("INSERT INTO imported_databases VALUES (?)", [name])?,
            Err(error) => tracing::warn!("cannot import identity records from {}: {error:#}", path.display()),
        }
    }
    Ok(())
}
