//! The period of a statement and of a settlement.

use jiff::{Timestamp, civil::Date, tz::TimeZone};
use std::{fmt, str::FromStr};

const DAY_MS: u64 = 86_400_000;
/// The number of 9998-12-31, the last day whose end is a [`Timestamp`] in every time zone.
const MAX_NUMBER: u64 = 2_932_531;

/// A UTC day of block time, written like `2027-01-31`. All banks agree on the entries that it has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Day(u64);

/// Text that is not a [`Day`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the day is {0:?}, expected a date from 1970 to 9998 in the form 2027-01-31")]
pub struct DayError(String);

impl Day {
    /// Returns the day that contains the Unix time `time_ms`.
    pub fn from_time_ms(time_ms: u64) -> Self {
        Self((time_ms / DAY_MS).min(MAX_NUMBER))
    }

    /// Returns the number of days since 1970-01-01.
    pub fn get_number(self) -> u64 {
        self.0
    }

    /// Returns the day's first millisecond.
    pub fn get_start_ms(self) -> u64 {
        self.0 * DAY_MS
    }

    /// Returns the next day's first millisecond.
    pub fn get_end_ms(self) -> u64 {
        self.get_start_ms() + DAY_MS
    }
}

pub(crate) fn to_timestamp(time_ms: u64) -> Timestamp {
    time_ms.try_into().ok().and_then(|time_ms| Timestamp::from_millisecond(time_ms).ok()).unwrap_or(Timestamp::MAX)
}

impl fmt::Display for Day {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        TimeZone::UTC.to_datetime(to_timestamp(self.get_start_ms())).date().fmt(formatter)
    }
}

impl FromStr for Day {
    type Err = DayError;

    fn from_str(text: &str) -> Result<Self, DayError> {
        // `Date::from_str` would accept a time with an offset, and ignore both.
        let start = Date::strptime("%Y-%m-%d", text.trim()).and_then(|date| TimeZone::UTC.to_timestamp(date.into()));
        let number = start.ok().and_then(|start| u64::try_from(start.as_millisecond()).ok()).map(|ms| ms / DAY_MS);
        number.filter(|&number| number <= MAX_NUMBER).map(Self).ok_or_else(|| DayError(text.to_owned()))
    }
}

septet_crypto::impl_serde_as_text!(Day);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_only_dates() {
        let day: Day = " 2027-01-31".parse().unwrap();
        assert_eq!((day.to_string().as_str(), day.get_start_ms()), ("2027-01-31", 1_801_353_600_000));
        assert_eq!([day.get_start_ms(), day.get_end_ms() - 1].map(Day::from_time_ms), [day; 2]);
        assert_eq!(Day::from_time_ms(u64::MAX).to_string(), "9998-12-31");
        for text in ["", "2027-02-30", "31.01.2027", "27-01-31", "1969-12-31", "9999-01-01", "2027-01-31T23:00-05:00"] {
            assert!(text.parse::<Day>().is_err(), "{text:?} was accepted");
        }
    }
}
