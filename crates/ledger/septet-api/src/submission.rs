//! What a wallet needs to choose where, and how urgently, it submits a payment.

use std::{fmt, str::FromStr, time::Duration};

use hyper::header::HeaderMap;
use septet_crypto::{BANK_COUNT, BankId, Nullifier};

use crate::{ApiError, ErrorCode, endpoint};

/// The response header of `/v1/status` and `/v1/reads` that holds [`HealthyBanks`].
pub const HEALTHY_BANKS_HEADER: &str = "septet-healthy-banks";
/// The query parameter with which a submission is a backup.
pub const HOLD_PARAMETER: &str = "hold_ms";
/// The largest value of [`HOLD_PARAMETER`].
pub const MAX_HOLD_MS: u64 = 1_000;

/// The banks that one worker expects to settle a payment promptly. It is that bank's claim, without a proof.
///
/// Its text form lists bank numbers between commas.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HealthyBanks([bool; BANK_COUNT]);

impl HealthyBanks {
    /// Returns the list in a response's `headers`, if it has a valid one.
    pub fn from_headers(headers: &HeaderMap) -> Option<Self> {
        headers.get(HEALTHY_BANKS_HEADER)?.to_str().ok()?.parse().ok()
    }

    /// Returns whether `bank` is listed.
    pub fn contains(&self, bank: BankId) -> bool {
        self.0[bank.to_index()]
    }
}

impl FromIterator<BankId> for HealthyBanks {
    fn from_iter<I: IntoIterator<Item = BankId>>(banks: I) -> Self {
        let mut result = Self::default();
        banks.into_iter().for_each(|bank| result.0[bank.to_index()] = true);
        result
    }
}

impl FromStr for HealthyBanks {
    type Err = <BankId as FromStr>::Err;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.split(',').map(str::trim).filter(|number| !number.is_empty()).map(str::parse).collect()
    }
}

impl fmt::Display for HealthyBanks {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let banks = BankId::ALL.into_iter().filter(|bank| self.contains(*bank));
        banks.enumerate().try_for_each(|(index, bank)| write!(formatter, "{}{bank}", if index > 0 { "," } else { "" }))
    }
}

/// Returns which of a bank's `worker_count` workers should get the payment whose first nullifier is `nullifier`.
///
/// That worker also receives the other banks' batches with this payment, so it recognizes a backup or a retry.
pub fn select_entry_worker(nullifier: &Nullifier, worker_count: usize) -> usize {
    let bytes = septet_crypto::encode(nullifier);
    usize::from(u16::from_le_bytes([bytes[0], bytes[1]])) % worker_count.max(1)
}

/// Returns the path and query of a submission that the bank holds for `hold`, or for [`MAX_HOLD_MS`] if that is less.
pub fn format_submission_path(hold: Duration) -> String {
    match hold.as_millis().min(MAX_HOLD_MS.into()) {
        0 => endpoint::PAYMENTS.path.to_owned(),
        hold_ms => format!("{}?{HOLD_PARAMETER}={hold_ms}", endpoint::PAYMENTS.path),
    }
}

/// Returns the hold time in the `query` of a submission's URL. Other parameters are ignored.
pub fn parse_hold(query: Option<&str>) -> Result<Duration, ApiError> {
    let mut parameters = query.unwrap_or_default().split('&').filter_map(|parameter| parameter.split_once('='));
    let Some((_, value)) = parameters.find(|(name, _)| *name == HOLD_PARAMETER) else { return Ok(Duration::ZERO) };
    let hold = value.parse().ok().filter(|hold_ms| *hold_ms <= MAX_HOLD_MS).map(Duration::from_millis);
    hold.ok_or_else(|| {
        ApiError::new(ErrorCode::InvalidQuery, format!("{HOLD_PARAMETER} must be an integer from 0 to {MAX_HOLD_MS}"))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_and_formats_healthy_banks() {
        for text in ["", "7", "1,3,4"] {
            assert_eq!(text.parse::<HealthyBanks>().unwrap().to_string(), text);
        }
        assert!("1,8".parse::<HealthyBanks>().is_err());
    }

    #[test]
    fn parses_only_a_hold_within_the_limit() {
        for (hold_ms, expected_ms) in [(0, 0), (60, 60), (5_000, MAX_HOLD_MS)] {
            let path = format_submission_path(Duration::from_millis(hold_ms));
            assert_eq!(
                parse_hold(path.split_once('?').map(|(_, query)| query)),
                Ok(Duration::from_millis(expected_ms))
            );
        }
        for query in ["hold_ms=1001", "hold_ms=-1", "a=1&hold_ms="] {
            assert_eq!(parse_hold(Some(query)).unwrap_err().code, ErrorCode::InvalidQuery);
        }
    }
}
