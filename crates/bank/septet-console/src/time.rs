//! Times as officers read and type them: in the time zone of the process, which the `TZ` variable selects.

use std::{
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use jiff::{Timestamp, ZonedDateTime, civil, tz::TimeZone};

use crate::{ErrorCode, Result};

pub(crate) const MINUTE_MS: u64 = 60_000;
pub(crate) const HOUR_MS: u64 = 60 * MINUTE_MS;
pub(crate) const DAY_MS: u64 = 24 * HOUR_MS;
/// The start of the year 9999. Times from other banks are capped at this value.
pub(crate) const MAX_TIME_MS: u64 = 253_370_764_800_000;

/// A running ledger's newest block is much younger than this.
pub(crate) const MAX_CLOCK_LEAD_MS: u64 = MINUTE_MS;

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

/// Parses an ISO 8601 date and time. Without an offset it is local, and a date alone is the start of that day.
pub fn parse_time(text: &str) -> Result<u64> {
    let text = text.trim();
    let parse_local_time =
        |_| Ok::<_, jiff::Error>(text.parse::<civil::DateTime>()?.to_zoned_datetime(TimeZone::system())?.timestamp());
    let timestamp = text.parse::<Timestamp>().or_else(parse_local_time).ok();
    timestamp.and_then(|timestamp| timestamp.as_millisecond().try_into().ok()).ok_or_else(|| {
        ErrorCode::InvalidInput.with_message(format_args!("{text:?} is not a date and time such as 2027-01-31 17:00"))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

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
