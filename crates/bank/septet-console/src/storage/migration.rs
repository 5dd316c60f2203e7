//! The schemas of the databases, as lists of steps. A database's `user_version` is the number of steps that it has had.
//!
//! A new database runs every step, so it equals a migrated one. A released step never changes: append another.

use anyhow::{Context as _, Result, ensure};
use rusqlite::{Connection, TransactionBehavior};

/// The steps of `records.sqlite`. Each is SQL, and may call the functions of [`super::functions`].
pub(super) const RECORDS_STEPS: &[&str] = &[
    // Release 0.1.0.
    include_str!("schema/records_1.sql"),
    // The next release.
    include_str!("schema/records_orders.sql"),
    include_str!("schema/records_customers.sql"),
    include_str!("schema/records_recovery.sql"),
    include_str!("schema/records_relays.sql"),
    include_str!("schema/records_former_keys.sql"),
    include_str!("schema/records_deposit_ids.sql"),
    // After release 0.3.0.
    include_str!("schema/records_decisions.sql"),
    include_str!("schema/records_restarts.sql"),
    include_str!("schema/records_receipts.sql"),
    include_str!("schema/records_order_status.sql"),
    include_str!("schema/records_holds.sql"),
    include_str!("schema/records_account_statements.sql"),
    include_str!("schema/records_books.sql"),
    include_str!("schema/records_persons.sql"),
    // After release 0.4.0.
    include_str!("schema/records_order_facts.sql"),
    include_str!("schema/records_payout_files.sql"),
    include_str!("schema/records_caught_amounts.sql"),
];

/// The steps of `content.sqlite`.
pub(super) const CONTENT_STEPS: &[&str] = &[
    // Release 0.1.0.
    include_str!("schema/content_1.sql"),
    // After release 0.2.0.
    include_str!("schema/content_inputs.sql"),
    include_str!("schema/content_index_key.sql"),
    // After release 0.4.0.
    include_str!("schema/content_searches.sql"),
];

fn read_version(connection: &Connection) -> rusqlite::Result<usize> {
    connection.pragma_query_value(None, "user_version", |row| row.get(0))
}

/// Runs the `steps` that the database lacks in one transaction, so that a crash leaves the old version or the new one.
pub(super) fn migrate_database(connection: &mut Connection, steps: &[&str]) -> Result<()> {
    if read_version(connection)? == steps.len() {
        return Ok(());
    }
    // A step may rebuild a table that others refer to. The pragma has no effect inside a transaction.
    connection.pragma_update(None, "foreign_keys", false)?;
    let transaction = connection.transaction_with_behavior(TransactionBehavior::Exclusive)?;
    // Another process may have migrated the database while this one waited for the lock.
    let version = read_version(&transaction)?;
    ensure!(
        version <= steps.len(),
        "the schema version is {version}, expected at most {}; a newer release has written the file",
        steps.len()
    );
    for (index, step) in steps.iter().enumerate().skip(version) {
        transaction.execute_batch(step).with_context(|| format!("cannot migrate to schema version {}", index + 1))?;
    }
    let has_violation = transaction.prepare("PRAGMA foreign_key_check")?.exists(())?;
    ensure!(!has_violation, "the migration from schema version {version} violates a foreign key");
    transaction.pragma_update(None, "user_version", steps.len())?;
    transaction.commit()?;
    Ok(connection.pragma_update(None, "foreign_keys", true)?)
}

#[cfg(test)]
mod tests {
    use rusqlite::types::Value;

    use super::*;
    use crate::storage::{
        database::{DatabaseKey, open_connection},
        query_rows,
    };

    /// Each list of steps, with the rows that release 0.1.0 wrote on a test network.
    const RELEASE_DATABASES: [(&[&str], &str); 2] = [
        (RECORDS_STEPS, include_str!("schema/release_records.sql")),
        (CONTENT_STEPS, include_str!("schema/release_content.sql")),
    ];

    fn open_database(path: &std::path::Path) -> Connection {
        open_connection(path, &DatabaseKey::new([1; 32])).unwrap()
    }

    fn create_release_database(path: &std::path::Path, steps: &[&str], rows: &str) -> Connection {
        let mut connection = open_database(path);
        migrate_database(&mut connection, &steps[..1]).unwrap();
        connection.execute_batch(&format!("BEGIN; PRAGMA defer_foreign_keys = ON; {rows} COMMIT")).unwrap();
        connection
    }

    /// Returns a query of the stored columns of each table that later versions keep.
    fn list_table_queries(connection: &Connection) -> Vec<String> {
        let sql =
            "SELECT 'SELECT ' || group_concat(columns.name) || ' FROM ' || tables.name || ' ORDER BY 1, ' || count(*)
                   FROM sqlite_schema AS tables, pragma_table_info(tables.name) AS columns
                   WHERE tables.type = 'table' AND tables.name != 'charged_withdrawals' GROUP BY tables.name";
        query_rows(connection, sql, (), |row| row.get(0)).unwrap()
    }

    fn read_rows(connection: &Connection, sql: &str) -> Vec<Vec<Value>> {
        let read_row = |row: &rusqlite::Row<'_>| (0..row.as_ref().column_count()).map(|index| row.get(index)).collect();
        query_rows(connection, sql, (), read_row).unwrap_or_else(|error| panic!("{sql}: {error}"))
    }

    #[test]
    fn keeps_every_value_of_release() {
        for (steps, rows) in RELEASE_DATABASES {
            let directory = tempfile::tempdir().unwrap();
            let mut connection = create_release_database(&directory.path().join("test.sqlite"), steps, rows);
            let queries = list_table_queries(&connection);
            let expected: Vec<_> = queries.iter().map(|sql| read_rows(&connection, sql)).collect();
            assert!(expected.iter().filter(|rows| !rows.is_empty()).count() > queries.len() / 2);

            migrate_database(&mut connection, steps).unwrap();
            assert_eq!(read_version(&connection).unwrap(), steps.len());
            for (sql, expected_rows) in queries.iter().zip(expected) {
                let actual_rows = read_rows(&connection, sql);
                assert!(expected_rows.iter().all(|row| actual_rows.contains(row)), "{sql}: {actual_rows:?}");
            }
        }
    }

    /// Copies the files while the last step has spilled its pages and not committed, as a crash would leave them.
    #[test]
    fn resumes_after_crash_during_migration() {
        let directory = tempfile::tempdir().unwrap();
        let [path, crashed_path] = ["test.sqlite", "crashed.sqlite"].map(|name| directory.path().join(name));
        let (steps, rows) = RELEASE_DATABASES[0];
        let mut connection = create_release_database(&path, steps, rows);
        let expected_queries = list_table_queries(&connection);
        let copy_files = {
            let crashed_path = crashed_path.clone();
            move |_: &mut rusqlite::functions::Context<'_>| {
                for extension in ["sqlite", "sqlite-wal"] {
                    std::fs::copy(path.with_extension(extension), crashed_path.with_extension(extension)).unwrap();
                }
                Err::<bool, _>(rusqlite::Error::InvalidQuery)
            }
        };
        connection.create_scalar_function("crash", 0, Default::default(), copy_files).unwrap();
        connection.pragma_update(None, "cache_size", 1).unwrap();
        let last_step = "CREATE TABLE filler AS SELECT zeroblob(1000000); UPDATE officers SET role = crash()";
        let error = migrate_database(&mut connection, &[steps, &[last_step]].concat()).unwrap_err();
        assert!(error.to_string().contains(&format!("version {}", steps.len() + 1)), "{error}");

        assert!(std::fs::metadata(crashed_path.with_extension("sqlite-wal")).unwrap().len() > 1_000_000);
        for mut connection in [connection, open_database(&crashed_path)] {
            assert_eq!(read_version(&connection).unwrap(), 1);
            assert_eq!(list_table_queries(&connection), expected_queries);
            migrate_database(&mut connection, steps).unwrap();
        }
    }

    #[test]
    fn removes_only_the_payouts_of_a_former_operator() {
        let directory = tempfile::tempdir().unwrap();
        let mut connection = open_database(&directory.path().join("test.sqlite"));
        let release_step_count = 7;
        migrate_database(&mut connection, &RECORDS_STEPS[..release_step_count]).unwrap();
        let former = Some("(former operator)");
        for (index, payer) in [None, former, former, Some("maker-1"), None].into_iter().enumerate() {
            let sql = "INSERT INTO payouts (sequence, reference, amount, beneficiary, maker, created_ms, payer)
                       VALUES (?1, 'P' || ?1, '1', 'name' || char(97 + ?1), 'maker-1', 0, ?2)";
            connection.execute(sql, (index, payer)).unwrap();
        }
        migrate_database(&mut connection, RECORDS_STEPS).unwrap();
        let sql = "SELECT payout_number, sequence FROM payouts ORDER BY 1";
        assert_eq!(
            query_rows(&connection, sql, (), |row| <(u64, u64)>::try_from(row)).unwrap(),
            [(1, 0), (2, 3), (3, 4)]
        );
        for (word, expected) in [("namea", &[1][..]), ("nameb", &[]), ("namec", &[]), ("named", &[2]), ("namee", &[3])]
        {
            let sql = "SELECT rowid FROM payout_search WHERE payout_search MATCH ?";
            assert_eq!(query_rows(&connection, sql, [word], |row| row.get::<_, u64>(0)).unwrap(), expected, "{word}");
        }
    }

    /// Inserts an order for each combination of facts under release 0.1.0, whose SQL computed the status.
    fn create_all_orders(path: &std::path::Path) -> Connection {
        let mut connection = open_database(path);
        migrate_database(&mut connection, &RECORDS_STEPS[..1]).unwrap();
        let sql = "WITH RECURSIVE numbers (n) AS (VALUES (0) UNION ALL SELECT n + 1 FROM numbers WHERE n < 8191)
                   INSERT INTO orders (order_id, kind, proposer, court, case_number, document_hash, target_count,
                       search_text, served_ms, deadline_ms, approval_count, rejection_count, is_recipient, is_draft,
                       sequence, final_progress, ledger_rejection, withdrawal_reason, approval_deadline_ms)
                   SELECT n, 'reveal', 1, '', '', '', 1, '', 0, 0, n & 7, n >> 3 & 7, n >> 6 & 1, n >> 7 & 1,
                       nullif(n & 256, 0), nullif(n & 512, 0), nullif(n & 1024, 0), nullif(n & 2048, 0), (n & 4096) << 40
                   FROM numbers";
        connection.execute(sql, ()).unwrap();
        connection
    }

    #[test]
    fn keeps_status_of_every_order() {
        let directory = tempfile::tempdir().unwrap();
        let mut connection = create_all_orders(&directory.path().join("test.sqlite"));
        let sql = "SELECT order_id, status, unexpired_status, in_progress_until_ms FROM order_states ORDER BY 1";
        let expected = read_rows(&connection, sql);
        assert_eq!(read_rows(&connection, "SELECT DISTINCT status FROM order_states").len(), 9);
        migrate_database(&mut connection, RECORDS_STEPS).unwrap();
        assert!(read_rows(&connection, sql) == expected);
    }

    #[test]
    fn refuses_to_revive_an_order() {
        let directory = tempfile::tempdir().unwrap();
        let mut connection = create_all_orders(&directory.path().join("test.sqlite"));
        migrate_database(&mut connection, RECORDS_STEPS).unwrap();
        for (status, column) in [("withdrawn", "withdrawal_reason"), ("failed", "ledger_rejection")] {
            let sql = format!("UPDATE orders SET {column} = NULL WHERE unexpired_status = '{status}'");
            let error = connection.execute(&sql, ()).unwrap_err().to_string();
            assert!(error.contains(&format!("cannot change from {status} to ")), "{error}");
        }
        assert_eq!(connection.execute("UPDATE orders SET sequence = 1", ()).unwrap(), 8192);
    }

    #[test]
    fn refuses_newer_schema() {
        let mut connection = Connection::open_in_memory().unwrap();
        let steps = ["CREATE TABLE first (value)", "CREATE TABLE second (value)"];
        migrate_database(&mut connection, &steps).unwrap();
        let error = migrate_database(&mut connection, &steps[..1]).unwrap_err();
        assert!(error.to_string().contains("schema version is 2, expected at most 1"), "{error}");
    }
}
