//! What a process that belongs to no bank, such as a relay, does before it serves.

use crate::{certificate, startup, telemetry};
use anyhow::Result;
use septet_config::{TlsConfig, files};
use septet_ledger::{CommitteeChain, NetworkFile};
use std::{convert::Infallible, net::SocketAddr, path::Path, time::Duration};

/// The committee changes that the service has verified. They publish the banks' addresses.
const COMMITTEES_FILE: &str = "committees.bin";
const SAVE_INTERVAL: Duration = Duration::from_secs(1);

/// Reads the network file at `path`, and applies the changes that the service in `directory` has saved since.
///
/// It ignores a saved file that is damaged or contradicts the network file, as after an all-bank restart that has lost
/// a change. The service then learns the changes from the banks again.
pub fn read_service_network(directory: &Path, path: &Path) -> Result<NetworkFile> {
    let mut network: NetworkFile = files::read_json(path)?;
    if let Ok(bytes) = files::read_file(&directory.join(COMMITTEES_FILE))
        && let Ok(committees) = CommitteeChain::from_bytes(network.genesis.clone(), &bytes)
    {
        _ = network.apply_changes(&committees);
    }
    Ok(network)
}

/// A process of a service in the ledger's directory.
pub struct ServiceProcess<'a> {
    /// The `role` label of its metrics.
    pub role: &'static str,
    /// Its name in the directory, which is the `member` label of its metrics.
    pub name: &'a str,
    /// The directory with its settings.
    pub directory: &'a Path,
    /// Whether it stops when standard input closes, as it does when the parent process dies.
    pub exit_with_stdin: bool,
}

impl ServiceProcess<'_> {
    /// Starts the logging and the metrics endpoint at `metrics_address`. It must not be called inside a runtime.
    pub fn prepare(&self, metrics_address: SocketAddr, tls: Option<&TlsConfig>) -> Result<()> {
        telemetry::install_logging()?;
        startup::raise_descriptor_limit()?;
        if self.exit_with_stdin {
            startup::stop_when_stdin_closes();
        }
        telemetry::serve_metrics(telemetry::MetricsEndpoint {
            address: metrics_address,
            member: self.name.to_owned(),
            role: self.role.to_owned(),
            identity: format!("{} {}", self.role, self.name),
            data_directory: self.directory.to_owned(),
        })?;
        tls.map_or(Ok(()), certificate::watch_certificate)
    }

    /// Saves each new result of `get_committees` for [`read_service_network`].
    pub async fn save_committees(&self, get_committees: impl Fn() -> CommitteeChain) -> Infallible {
        let path = self.directory.join(COMMITTEES_FILE);
        // An existing file may be one that the start has ignored.
        let (mut saved_links, mut has_failed) = ((!path.exists()).then(Vec::new), false);
        loop {
            let committees = get_committees();
            if Some(committees.get_links()) != saved_links.as_deref() {
                let result = tokio::task::block_in_place(|| files::write_public_file(&path, &committees.to_bytes()));
                match &result {
                    Ok(()) => saved_links = Some(committees.get_links().to_vec()),
                    Err(error) if !has_failed => tracing::warn!("cannot save the banks' addresses: {error:#}"),
                    Err(_) => {}
                }
                has_failed = result.is_err();
            }
            tokio::time::sleep(SAVE_INTERVAL).await;
        }
    }

    /// Tells systemd that the settings are valid and the sockets are bound.
    pub fn report_start(&self) -> Result<()> {
        tracing::info!(role = self.role, name = self.name, version = env!("CARGO_PKG_VERSION"), "starting");
        startup::notify_systemd()
    }
}
