//! The scoped tokens. The database has only their hashes.

use rusqlite::{Connection, Error::FromSqlConversionFailure, OptionalExtension as _, Row, types::Type};

use super::cursors::{LastMainToken, load_cursor, store_cursor};
use crate::{
    error::{ErrorCode, Result},
    model::Token,
    token::TokenHash,
};

const MAX_TOKEN_COUNT: usize = 1000;

fn read_token(row: &Row<'_>) -> rusqlite::Result<Token> {
    let scopes = serde_json::from_str(&row.get::<_, String>("scopes")?);
    let scopes = scopes.map_err(|error| FromSqlConversionFailure(0, Type::Text, error.into()))?;
    Ok(Token { id: row.get("id")?, scopes })
}

/// Stores `token`, whose secret has `hash`, and which the main token with `issuer_hash` has created.
pub fn insert_token(connection: &Connection, token: &Token, hash: TokenHash, issuer_hash: TokenHash) -> Result<()> {
    let Token { id, scopes } = token;
    if connection.prepare_cached("SELECT 1 FROM tokens WHERE id = ?")?.exists([id])? {
        return Err(ErrorCode::IdConflict.with_message(format_args!("token {id:?} exists; revoke it to reuse its id")));
    }
    if connection.query_one("SELECT count(*) FROM tokens", [], |row| row.get::<_, usize>(0))? >= MAX_TOKEN_COUNT {
        return Err(ErrorCode::InvalidInput.with_message(format_args!("{MAX_TOKEN_COUNT} tokens exist; revoke one")));
    }
    let scopes = serde_json::to_string(scopes).expect("scopes are JSON strings");
    connection.execute("INSERT INTO tokens VALUES (?, ?, ?, ?)", (id, hash.0, issuer_hash.0, scopes))?;
    Ok(())
}

pub fn find_token(connection: &Connection, hash: TokenHash) -> Result<Option<Token>> {
    Ok(connection.prepare_cached("SELECT * FROM tokens WHERE hash = ?")?.query_one([hash.0], read_token).optional()?)
}

pub fn list_tokens(connection: &Connection) -> Result<Vec<Token>> {
    Ok(connection.prepare("SELECT * FROM tokens ORDER BY id")?.query_map([], read_token)?.collect::<Result<_, _>>()?)
}

pub fn list_token_hashes(connection: &Connection) -> Result<Vec<TokenHash>> {
    let mut statement = connection.prepare_cached("SELECT hash FROM tokens")?;
    Ok(statement.query_map([], |row| row.get(0).map(TokenHash))?.collect::<Result<_, _>>()?)
}

/// Lists the revoked tokens whose revocations the ledger lacks.
pub fn list_unrecorded_revocations(connection: &Connection) -> Result<Vec<TokenHash>> {
    let mut statement = connection.prepare_cached("SELECT hash FROM revoked_tokens")?;
    Ok(statement.query_map([], |row| row.get(0).map(TokenHash))?.collect::<Result<_, _>>()?)
}

/// Returns whether this copy has deleted the scoped token with `hash`, and the ledger still lacks that revocation.
pub fn has_unrecorded_deletion(connection: &Connection, hash: TokenHash) -> Result<bool> {
    Ok(connection.prepare_cached("SELECT 1 FROM revoked_tokens WHERE hash = ? AND id NOTNULL")?.exists([hash.0])?)
}

/// Deletes the token with `hash`, which another copy has revoked.
pub fn delete_token(connection: &Connection, hash: TokenHash) -> Result<()> {
    connection.execute("DELETE FROM tokens WHERE hash = ?", [hash.0])?;
    Ok(())
}

/// Deletes the revocation of the token with `hash`, which the ledger has.
pub fn forget_revocation(connection: &Connection, hash: TokenHash) -> Result<()> {
    connection.execute("DELETE FROM revoked_tokens WHERE hash = ?", [hash.0])?;
    Ok(())
}

/// Returns a revoked token with `id` whose revocation the ledger lacks.
pub fn find_unrecorded_revocation(connection: &Connection, id: &str) -> Result<Option<Token>> {
    Ok(connection.query_row("SELECT * FROM revoked_tokens WHERE id = ?", [id], read_token).optional()?)
}

/// Revokes the token `id`. It can be repeated until the ledger has the revocation.
pub fn revoke_token(connection: &Connection, id: &str) -> Result<Token> {
    connection
        .execute("INSERT OR IGNORE INTO revoked_tokens SELECT hash, id, scopes FROM tokens WHERE id = ?", [id])?;
    let token = connection.query_one("DELETE FROM tokens WHERE id = ? RETURNING *", [id], read_token).optional()?;
    let token = token.or(find_unrecorded_revocation(connection, id)?);
    token.ok_or_else(|| ErrorCode::NotFound.with_message(format_args!("there is no token with the id {id:?}")))
}

/// Revokes an earlier main token, and deletes the tokens that it has created, since whoever had it could create any.
pub fn set_main_token(connection: &Connection, hash: TokenHash) -> Result<()> {
    let LastMainToken(last_hash) = load_cursor(connection)?;
    if last_hash == Some(hash.0) {
        return Ok(());
    } else if let Some(last_hash) = last_hash {
        connection.execute("INSERT OR IGNORE INTO revoked_tokens (hash) VALUES (?)", [last_hash])?;
    }
    connection.execute("DELETE FROM tokens WHERE issuer_hash != ?", [hash.0])?;
    store_cursor(connection, &LastMainToken(Some(hash.0)))
}
