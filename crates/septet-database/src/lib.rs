//! Opens SQLite databases that SQLCipher encrypts.

use std::{path::Path, sync::Once};

use rusqlite::Connection;
use zeroize::Zeroizing;

/// Opens or creates the database at `path`. With a wrong `key`, the first query fails.
pub fn open_encrypted(path: &Path, key: &[u8; 32]) -> rusqlite::Result<Connection> {
    // SQLite releases its initialization lock before it initializes SQLCipher, and until then other threads cannot set
    // a key. If the initialization fails, so do the calls below.
    static INITIALIZATION: Once = Once::new();
    INITIALIZATION.call_once(|| drop(Connection::open_in_memory()));
    let connection = Connection::open(path)?;
    // SQLite without SQLCipher would ignore the key. It returns no row here, which is an error.
    connection.pragma_query_value(None, "cipher_version", |_| Ok(()))?;
    // A blob literal is a raw key, for which SQLCipher skips its password hash.
    let hex_key = Zeroizing::new(hex::encode(key));
    connection.execute_batch(&Zeroizing::new(
        ["PRAGMA cipher_log_level = NONE; PRAGMA key = \"x'", &hex_key, "'\""].concat(),
    ))?;
    Ok(connection)
}
