//! What a process that belongs to no bank, such as a relay, does before it serves.

use crate::{certificate, startup, telemetry};
use anyhow::Result;
use septet_config::TlsConfig;
use std::{net::SocketAddr, path::Path};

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

    /// Tells systemd that the settings are valid and the sockets are bound.
    pub fn report_start(&self) -> Result<()> {
        tracing::info!(role = self.role, name = self.name, version = env!("CARGO_PKG_VERSION"), "starting");
        startup::notify_systemd()
    }
}
