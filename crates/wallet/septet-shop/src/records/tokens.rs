//! The scoped tokens. The database has only their hashes.

use rusqlite::{Connection, Error::FromSqlConversionFailure, OptionalExtension as _, Row, types::Type};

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

pub fn delete_token(connection: &Connection, id: &str) -> Result<Token> {
    let token = connection.query_one("DELETE FROM tokens WHERE id = ? RETURNING *", [id], read_token).optional()?;
    token.ok_or_else(|| ErrorCode::NotFound.with_message(format_args!("there is no token with the id {id:?}")))
}

/// Deletes the tokens that another main token has created, since whoever had that one could create any.
pub fn delete_foreign_tokens(connection: &Connection, issuer_hash: TokenHash) -> Result<()> {
    connection.execute("DELETE FROM tokens WHERE issuer_hash != ?", [issuer_hash.0])?;
    Ok(())
}
