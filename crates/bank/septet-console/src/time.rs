//! Times as officers read and type them: in the time zone of the process, which the `TZ` variable selects.

use std::{
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use anyhow::{Context as _, bail, ensure};
use jiff::{
    Timestamp, ZonedDateTime, civil,
    fmt::temporal::{Pieces, PiecesOffset},
    tz::{AmbiguousOffset, TimeZone},
};

use crate::{ErrorCode, Result};

pub(crate) const MINUTE_MS: u64 = 60_000;
pub(crate) const HOUR_MS: u64 = 60 * MINUTE_MS;
pub(crate) const DAY_MS: u64 = 24 * HOUR_MS;
/// The start of the year 9999. Times from other banks are capped at this value.
pub(crate) const MAX_TIME_MS: u64 = 253_370_764_800_000;

/// A running ledger's newest block is much younger than this.
pub(crate) const MAX_CLOCK_LEAD_MS: u64 = MINUTE_MS;

const SYSTEM_ZONE_PATH: &str = "/etc/localtime";

static CLOCK_OFFSET_MS: AtomicU64 = AtomicU64::new(0);
/// The time of the newest certified block that this process has seen, or 0.
static BLOCK_TIME_MS: AtomicU64 = AtomicU64::new(0);

/// Returns the machine's Unix time in milliseconds, for a comparison with the time of a block.
pub(crate) fn get_system_time_ms() -> u64 {
    Timestamp::now().as_millisecond().max(0) as u64
}

/// Returns the current Unix time in milliseconds, by which sessions, codes, limits and deadlines expire.
pub fn get_time_ms() -> u64 {
    get_system_time_ms() + CLOCK_OFFSET_MS.load(Ordering::Relaxed)
}

pub(crate) fn record_block_time(time_ms: u64) {
    BLOCK_TIME_MS.fetch_max(time_ms, Ordering::Relaxed);
}

/// Returns the time by which tokens expire. A slow clock revives none.
pub(crate) fn get_token_time_ms() -> u64 {
    get_ledger_time_ms()
}

/// Like [`get_time_ms`], but at least the newest block's time, by which the ledger ends an approval period.
pub(crate) fn get_ledger_time_ms() -> u64 {
    get_system_time_ms().max(BLOCK_TIME_MS.load(Ordering::Relaxed)) + CLOCK_OFFSET_MS.load(Ordering::Relaxed)
}

/// Returns the time of the newest block, which no clock of this machine affects, or 0 if the process has seen none.
pub(crate) fn get_block_time_ms() -> u64 {
    BLOCK_TIME_MS.load(Ordering::Relaxed) + CLOCK_OFFSET_MS.load(Ordering::Relaxed)
}

/// Returns the number of the current UTC day. The newest block bounds it, so that a wrong clock renews no limit.
pub(crate) fn get_ledger_day() -> u64 {
    let block_time_ms = BLOCK_TIME_MS.load(Ordering::Relaxed);
    let time_ms = get_system_time_ms().clamp(block_time_ms, block_time_ms + MAX_CLOCK_LEAD_MS);
    (time_ms + CLOCK_OFFSET_MS.load(Ordering::Relaxed)) / DAY_MS
}

/// Moves [`get_time_ms`] forward, for a test that runs a console in its own process. No command calls it.
#[doc(hidden)]
pub fn advance_clock(duration: Duration) {
    CLOCK_OFFSET_MS.fetch_add(duration.as_millis() as u64, Ordering::Relaxed);
}

/// Returns the time zone of the process. It is UTC only if the machine selects no zone, and never instead of an unknown one.
pub(crate) fn get_time_zone() -> Result<TimeZone> {
    TimeZone::try_system().or_else(|error| {
        let source = match std::env::var_os("TZ") {
            Some(name) => format!("TZ={name:?}"),
            None if std::fs::symlink_metadata(SYSTEM_ZONE_PATH).is_ok() => SYSTEM_ZONE_PATH.to_owned(),
            None => return Ok(TimeZone::UTC),
        };
        Err(ErrorCode::InvalidInput.with_message(format_args!(
            "the time zone of {source} is unknown; name one such as Europe/Berlin, and install the tzdata package ({error})"
        )))
    })
}

fn to_local_time(time_ms: u64) -> ZonedDateTime {
    Timestamp::from_millisecond(time_ms.min(MAX_TIME_MS) as i64)
        .unwrap_or(Timestamp::MAX)
        .to_zoned_datetime(TimeZone::system())
}

/// Returns the current local date.
pub(crate) fn get_date() -> civil::Date {
    to_local_time(get_time_ms()).date()
}

/// Formats `time_ms` like `2027-01-08 14:30 CET`.
pub fn format_time(time_ms: u64) -> String {
    to_local_time(time_ms).strftime("%Y-%m-%d %H:%M %Z").to_string()
}

/// Formats `time_ms` like `2027-01-08 14:30:05 CET`.
pub fn format_time_with_seconds(time_ms: u64) -> String {
    to_local_time(time_ms).strftime("%Y-%m-%d %H:%M:%S %Z").to_string()
}

/// Returns the name of the time zone, such as `Europe/Berlin`.
pub fn get_time_zone_name() -> String {
    to_local_time(get_time_ms()).strftime("%Q").to_string()
}

/// Returns the one instant that `pieces` name, or the cause for which they name none or two.
fn resolve_instant(pieces: &Pieces<'_>) -> anyhow::Result<Timestamp> {
    let datetime = pieces.date().to_datetime(pieces.time().unwrap_or_default());
    let named_zone = pieces.to_time_zone().context("its time zone is unknown")?;
    ensure!(named_zone.as_ref().is_none_or(|zone| !zone.is_unknown()), "its time zone is unknown");
    if let Some(offset) = pieces.offset() {
        let timestamp = offset.to_numeric_offset().to_timestamp(datetime)?;
        // By RFC 9557, `Z` names an instant and says nothing of the offset in the zone that follows it.
        if let (Some(zone), PiecesOffset::Numeric(offset)) = (named_zone, offset) {
            let zone_offset = zone.to_offset(timestamp);
            ensure!(zone_offset == offset.offset(), "its time zone has the offset {zone_offset} at that time");
        }
        return Ok(timestamp);
    }
    let candidates = named_zone.map_or_else(get_time_zone, Ok)?.to_ambiguous_timestamp(datetime);
    match candidates.offset() {
        AmbiguousOffset::Gap { .. } if pieces.time().is_some() => {
            bail!("the clocks skip that time when they go forward")
        }
        AmbiguousOffset::Fold { before, after } if pieces.time().is_some() => {
            bail!(
                "that time occurs twice when the clocks go back; add the offset {before} or {after}, or choose another"
            )
        }
        _ => Ok(candidates.compatible()?),
    }
}

/// Parses an ISO 8601 date and time, with an optional offset and an optional time zone in brackets.
///
/// Without either it is local, and a date alone is the start of that day. Text that does not name exactly one instant is refused.
pub fn parse_time(text: &str) -> Result<u64> {
    let text = text.trim();
    let pieces = Pieces::parse(text).map_err(|_| {
        ErrorCode::InvalidInput.with_message(format_args!(
            "{text:?} is not a date and time such as 2027-01-31 17:00, 2027-01-31 17:00+01:00 or \
             2027-01-31 17:00[Europe/Berlin]"
        ))
    })?;
    resolve_instant(&pieces)
        .and_then(|timestamp| timestamp.as_millisecond().try_into().ok().context("it is before 1970"))
        .map_err(|cause| ErrorCode::InvalidInput.with_message(format_args!("invalid time {text:?}: {cause:#}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn applies_the_offset_or_the_time_zone_of_the_text() {
        for (text, expected) in [
            ("2027-01-31 17:00[Asia/Tokyo]", "2027-01-31T08:00Z"),
            ("2027-01-31T17:00+09:00[Asia/Tokyo]", "2027-01-31T08:00Z"),
            ("2027-01-31T17:00Z[Asia/Tokyo]", "2027-01-31T17:00Z"),
            ("2027-01-31 17:00[-05:00]", "2027-01-31T22:00Z"),
            ("2027-01-31[Europe/Berlin]", "2027-01-30T23:00Z"),
            ("2027-10-31 02:30+01[Europe/Berlin]", "2027-10-31T01:30Z"),
        ] {
            assert_eq!(parse_time(text), Ok(expected.parse::<Timestamp>().unwrap().as_millisecond() as u64), "{text}");
        }
    }

    #[test]
    fn refuses_text_that_names_no_single_instant() {
        for (text, expected_cause) in [
            ("2027-01-31 17:00[Europe/Berlim]", "time zone is unknown"),
            ("2027-01-31 17:00[Etc/Unknown]", "time zone is unknown"),
            ("2027-01-31 17:00+02:00[Europe/Berlin]", "has the offset +01"),
            ("2027-03-28 02:30[Europe/Berlin]", "skip that time"),
            ("2027-10-31 02:30[Europe/Berlin]", "occurs twice"),
            ("2027-01-31 17:00 (CET)", "is not a date and time"),
            ("1969-12-31 00:00Z", "before 1970"),
        ] {
            let message = parse_time(text).unwrap_err().message;
            assert!(message.contains(expected_cause), "{message}");
        }
    }

    #[test]
    fn follows_ledger_when_clock_is_wrong() {
        let now_ms = get_time_ms();
        let noon_ms = now_ms / DAY_MS * DAY_MS + 12 * HOUR_MS;
        for block_time_ms in [noon_ms - 2 * DAY_MS, noon_ms + 2 * DAY_MS] {
            record_block_time(block_time_ms);
            assert_eq!(get_ledger_day(), block_time_ms / DAY_MS);
            assert!(get_token_time_ms() >= now_ms.max(block_time_ms));
        }
    }
}
