//! Conversions between block times and calendar months, in UTC.

use jiff::{Timestamp, civil::Date, tz::Offset};
use septet_crypto::Month;

const FIRST_YEAR: i16 = 1970;

/// Returns the month that contains the Unix time `time_ms`, or the last month for a later time.
pub fn compute_month(time_ms: u64) -> Month {
    let timestamp = i64::try_from(time_ms).ok().and_then(|time_ms| Timestamp::from_millisecond(time_ms).ok());
    let time = Offset::UTC.to_datetime(timestamp.unwrap_or(Timestamp::MAX));
    let number = 12 * i32::from(time.year() - FIRST_YEAR) + i32::from(time.month() - 1);
    Month(number.try_into().unwrap_or(u16::MAX))
}

/// Returns the first Unix millisecond of `month`.
pub fn compute_month_start_ms(month: Month) -> u64 {
    let timestamp = Offset::UTC.to_timestamp(to_first_day(month).into()).expect("the last month is in the year 7431");
    timestamp.as_millisecond().unsigned_abs()
}

/// Formats `month` as in `2027-01`.
pub fn format_month(month: Month) -> String {
    to_first_day(month).strftime("%Y-%m").to_string()
}

fn to_first_day(Month(number): Month) -> Date {
    Date::constant(FIRST_YEAR + (number / 12) as i16, (number % 12) as i8 + 1, 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn converts_at_every_month_boundary() {
        // 2028-03-01T00:00:00Z follows a leap day.
        assert_eq!(
            (compute_month_start_ms(Month(698)), format_month(Month(698))),
            (1_835_481_600_000, "2028-03".into())
        );
        for number in 1..=u16::MAX {
            let start_ms = compute_month_start_ms(Month(number));
            assert_eq!([start_ms - 1, start_ms].map(compute_month), [Month(number - 1), Month(number)]);
        }
        assert_eq!([0, u64::MAX].map(compute_month), [Month(0), Month(u16::MAX)]);
    }
}
