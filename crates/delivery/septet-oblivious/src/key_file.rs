//! The file with a gateway's keys.

use std::{convert::Infallible, path::PathBuf, time::Duration};

use anyhow::{Context as _, Result};
use rand::CryptoRng;
use septet_config::files;
use septet_ledger::KeySchedule;
use zeroize::Zeroizing;

use crate::{Gateway, GatewaySecret, get_time_ms};

const UPDATE_INTERVAL: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The private file of a [`GatewaySecret`]. Each machine of a gateway has a copy, and any older copy works too.
#[derive(Clone, Debug)]
pub struct KeyFile(pub PathBuf);

impl KeyFile {
    fn read_secret(&self) -> Result<GatewaySecret> {
        files::check_private_file(&self.0)?;
        let bytes = Zeroizing::new(files::read_file(&self.0)?);
        GatewaySecret::from_bytes(&bytes).with_context(|| format!("cannot read {}", self.0.display()))
    }

    /// Generates keys from the day of `time_ms` unless the file exists, and returns the commitment to the file's keys.
    pub fn create_if_absent(&self, time_ms: u64, rng: &mut impl CryptoRng) -> Result<KeySchedule> {
        if !self.0.exists() {
            let secret = GatewaySecret::generate(time_ms, GatewaySecret::DEFAULT_KEY_COUNT, rng);
            files::write_private_file(&self.0, &secret.to_bytes())?;
        }
        Ok(self.read_secret()?.get_schedule())
    }

    /// Gives `gateway` the keys of the file if it exists, and erases from both those that have expired at `time_ms`.
    ///
    /// The gateway has the keys even if the file cannot be written.
    pub fn update_gateway(&self, gateway: &Gateway, time_ms: u64) -> Result<()> {
        if !self.0.exists() {
            return Ok(());
        }
        let mut secret = self.read_secret()?;
        let new_content = secret.erase_expired_keys(time_ms).then(|| secret.to_bytes());
        gateway.set_secret(secret);
        new_content.map_or(Ok(()), |content| files::write_private_file(&self.0, &content))
    }

    /// Repeats [`Self::update_gateway`], so that a new file needs no restart.
    ///
    /// Erasure is irreversible, so it uses the earlier of this machine's clock and `get_certified_time_ms`, which returns
    /// the time of the newest verified checkpoint, or 0.
    pub async fn maintain_gateway(&self, gateway: &Gateway, get_certified_time_ms: impl Fn() -> u64) -> Infallible {
        let mut last_problem = None;
        loop {
            let (file, gateway_copy, time_ms) =
                (self.clone(), gateway.clone(), get_certified_time_ms().min(get_time_ms()));
            let result = tokio::task::spawn_blocking(move || file.update_gateway(&gateway_copy, time_ms)).await;
            let problem = result.unwrap_or_else(|error| Err(error.into())).err().map(|error| format!("{error:#}"));
            if problem.is_some() && problem != last_problem {
                tracing::error!(problem, "cannot update the gateway keys");
            }
            metrics::gauge!("septet_gateway_key_file_error").set(u8::from(problem.is_some()));
            last_problem = problem;
            tokio::time::sleep(if gateway.get_schedule().is_some() { UPDATE_INTERVAL } else { RETRY_INTERVAL }).await;
        }
    }
}
