//! Watches the validity of a process's TLS certificate.
//!
//! A process with an expired certificate still starts, because other banks need it and do not use that certificate.

use anyhow::Result;
use jiff::Timestamp;
use septet_config::{TlsConfig, set_readiness_check};
use septet_http::TlsIdentity;
use std::ops::RangeInclusive;

/// Exports the expiry time of the certificate of `tls`, and makes the process not ready while it is invalid.
pub(crate) fn watch_certificate(tls: &TlsConfig) -> Result<()> {
    let validity = TlsIdentity::load(&tls.certificate, &tls.private_key)?.get_validity();
    metrics::gauge!("septet_tls_certificate_expiry_time_seconds").set(*validity.end() as f64);
    let path = tls.certificate.clone();
    set_readiness_check("certificate", move || {
        let problem = find_problem(&validity, Timestamp::now().as_second())?;
        Some(format!("the TLS certificate {} {problem}", path.display()))
    });
    Ok(())
}

fn find_problem(validity: &RangeInclusive<i64>, now_s: i64) -> Option<String> {
    let format_time = |time_s| Timestamp::from_second(time_s).unwrap_or(Timestamp::MAX);
    if now_s < *validity.start() {
        Some(format!("is not valid before {}", format_time(*validity.start())))
    } else {
        (now_s > *validity.end())
            .then(|| format!("expired at {}; replace it and restart", format_time(*validity.end())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_time_outside_the_validity() {
        let problems = [59, 60, 120, 121].map(|now_s| find_problem(&(60..=120), now_s).unwrap_or_default());
        let expired = "expired at 1970-01-01T00:02:00Z; replace it and restart";
        assert_eq!(problems, ["is not valid before 1970-01-01T00:01:00Z", "", "", expired]);
    }
}
