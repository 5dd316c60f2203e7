//! Time-based one-time codes (RFC 6238) with the parameters that authenticator apps assume: SHA-1, 6 digits, 30 s.

use subtle::ConstantTimeEq as _;
use totp_rs::{Builder, Totp};

use crate::{ErrorCode, Result, model::Secret, time::get_time_ms};

const CODE_LENGTH: usize = 6;
const SECRET_BYTES: usize = 20;
const STEP_SECONDS: u64 = 30;

/// A correct code.
#[derive(Clone, Copy)]
pub(crate) struct CodeMatch {
    pub step: u64,
    /// Whether the code of the previous step was entered before it.
    pub has_previous_code: bool,
}

pub(crate) fn to_step(time_ms: u64) -> u64 {
    time_ms / 1000 / STEP_SECONDS
}

pub(crate) fn generate_secret() -> Secret {
    totp_rs::Secret::from(rand::random::<[u8; SECRET_BYTES]>().to_vec()).to_base32().into()
}

/// Returns the secret that the holder of the random `seed` gets for `invitation`.
pub(crate) fn derive_secret(seed: &Secret, invitation: &Secret) -> Secret {
    let hash = septet_crypto::hash_value("septet/console/totp-secret/v1", &(seed.expose(), invitation.expose()));
    totp_rs::Secret::from(hash.0[..SECRET_BYTES].to_vec()).to_base32().into()
}

fn create_totp(secret: &Secret, builder: Builder) -> Result<Totp> {
    let secret = totp_rs::Secret::try_from_base32(secret.expose()).ok();
    let totp = secret.and_then(|secret| builder.with_secret(secret).with_skew(1).build().ok());
    totp.ok_or_else(|| ErrorCode::InvalidInput.with_message("totp_secret is not Base32 of at least 16 bytes"))
}

pub(crate) fn generate_code(secret: &Secret) -> Result<Secret> {
    Ok(create_totp(secret, Builder::new())?.generate(get_time_ms() / 1000).to_string().into())
}

/// Matches the code of the current or an adjacent step. In `codes`, the code of the step before may precede it.
pub(crate) fn check_code(secret: &Secret, codes: &Secret) -> Result<Option<CodeMatch>> {
    Ok(match_codes(&create_totp(secret, Builder::new())?, codes.expose(), get_time_ms() / 1000))
}

fn match_codes(totp: &Totp, codes: &str, time_seconds: u64) -> Option<CodeMatch> {
    let digits = codes.replace(' ', "");
    let (previous_code, code) = digits.split_at_checked(digits.len().checked_sub(CODE_LENGTH)?)?;
    let step = totp.check(code, time_seconds)?;
    let expected = totp.generate(step.saturating_sub(1) * STEP_SECONDS).to_string();
    let has_previous_code: bool = expected.as_bytes().ct_eq(previous_code.as_bytes()).into();
    (has_previous_code || previous_code.is_empty()).then_some(CodeMatch { step, has_previous_code })
}

/// Returns the `otpauth:` URL that an authenticator app reads from a QR code.
pub(crate) fn format_url(secret: &Secret, bank_name: &str, username: &str) -> Result<String> {
    let builder =
        Builder::new().with_issuer(Some(format!("Septet {}", bank_name.replace(':', " ")))).with_account_name(username);
    Ok(create_totp(secret, builder)?.to_url().map_err(anyhow::Error::from)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn matches_one_code_or_two_consecutive_codes() {
        let totp = create_totp(&"A".repeat(32).into(), Builder::new()).unwrap();
        for (steps, expected) in [
            (&[100][..], Some((100, false))),
            (&[99, 100], Some((100, true))),
            (&[98, 99], Some((99, true))),
            (&[97, 98], None),
            (&[98, 100], None),
            (&[100, 100], None),
            (&[98, 99, 100], None),
            (&[], None),
        ] {
            let codes: Vec<_> = steps.iter().map(|step| totp.generate(step * STEP_SECONDS).to_string()).collect();
            let code = match_codes(&totp, &codes.join(" "), 100 * STEP_SECONDS);
            assert_eq!(code.map(|code| (code.step, code.has_previous_code)), expected, "{steps:?}");
        }
        assert!(match_codes(&totp, "é12345", 100 * STEP_SECONDS).is_none());
    }
}
