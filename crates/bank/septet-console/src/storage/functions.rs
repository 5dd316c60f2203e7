//! The console's own SQL functions, for queries, triggers and migrations.

use rusqlite::{
    Connection,
    functions::{Context, FunctionFlags},
};

use crate::{
    matching::{
        SearchPattern, derive_case_key, derive_identity_key, derive_reference_key, format_identity_terms,
        format_text_terms,
    },
    model::{OrderFacts, OrderStatus},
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
        ("derive_case_key", derive_case_key),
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
    connection.create_scalar_function("format_identity_terms", 1, flags, format_stored_identity)?;
    register_status_functions(connection, flags)
}

fn get_status(context: &Context<'_>, index: usize) -> rusqlite::Result<OrderStatus> {
    let status = context.get_raw(index).as_str()?.parse::<OrderStatus>();
    status.map_err(|error| rusqlite::Error::UserFunctionError(error.into()))
}

/// Registers the rules of [`OrderStatus`].
fn register_status_functions(connection: &Connection, flags: FunctionFlags) -> rusqlite::Result<()> {
    connection.create_scalar_function("derive_status", 7, flags, |context| {
        let facts = OrderFacts {
            is_committed: context.get(0)?,
            awaits_result: context.get(1)?,
            is_refused: context.get(2)?,
            is_withdrawn: context.get(3)?,
            approval_count: context.get(4)?,
            rejection_count: context.get(5)?,
            is_draft: context.get(6)?,
        };
        Ok(facts.derive_status().to_string())
    })?;
    connection.create_scalar_function("is_open", 1, flags, |context| Ok(get_status(context, 0)?.is_open()))?;
    connection.create_scalar_function("apply_expiry", 3, flags, |context| {
        Ok(get_status(context, 0)?.apply_expiry(context.get(1)?, context.get(2)?).to_string())
    })?;
    connection.create_scalar_function("compute_progress_end", 2, flags, |context| {
        Ok(get_status(context, 0)?.compute_progress_end(context.get(1)?))
    })?;
    connection.create_scalar_function("allows_transition", 2, flags, |context| {
        Ok(get_status(context, 0)?.allows_transition(get_status(context, 1)?))
    })
}
