//! The console's own SQL functions, for queries, triggers and migrations.

use rusqlite::{
    Connection,
    functions::{Context, FunctionFlags},
};

use crate::{
    matching::{SearchPattern, derive_identity_key, derive_reference_key, format_identity_terms, format_text_terms},
    time::{format_time_with_seconds, get_time_ms},
};

fn format_stored_identity(context: &mut Context<'_>) -> rusqlite::Result<String> {
    let identity = septet_crypto::decode(context.get_raw(0).as_blob()?);
    Ok(format_identity_terms(&identity.map_err(|error| rusqlite::Error::UserFunctionError(error.into()))?))
}

/// Applies `is_match` to the search text in the second argument, and the stored text in the first.
fn match_search(context: &mut Context<'_>, is_match: fn(&SearchPattern, &str) -> bool) -> rusqlite::Result<bool> {
    let pattern = context.get_or_create_aux(1, |search| search.as_str().map(SearchPattern::from_text))?;
    Ok(is_match(&pattern, context.get_raw(0).as_str()?))
}

pub(super) fn register_functions(connection: &Connection) -> rusqlite::Result<()> {
    let flags = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_INNOCUOUS;
    connection.create_scalar_function("get_time_ms", 0, flags, |_| Ok(get_time_ms()))?;
    connection
        .create_scalar_function("format_time", 1, flags, |context| Ok(format_time_with_seconds(context.get(0)?)))?;
    let flags = flags | FunctionFlags::SQLITE_DETERMINISTIC;
    for (name, convert_text) in [
        ("derive_identity_key", derive_identity_key as fn(&str) -> String),
        ("derive_reference_key", derive_reference_key),
        ("format_text_terms", format_text_terms),
    ] {
        connection
            .create_scalar_function(name, 1, flags, move |context| Ok(convert_text(context.get_raw(0).as_str()?)))?;
    }
    connection.create_scalar_function("matches_search", 2, flags, |context| {
        match_search(context, |pattern, text| pattern.is_contained_in(text) || pattern.matches_text(text))
    })?;
    connection
        .create_scalar_function("matches_id", 2, flags, |context| match_search(context, SearchPattern::matches_id))?;
    connection.create_scalar_function("format_identity_terms", 1, flags, format_stored_identity)
}
