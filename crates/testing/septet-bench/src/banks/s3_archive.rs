//! Gives local banks their own buckets of one S3 server, behind emulated links.

use super::network_emulator::NetworkEmulator;
use crate::workload::ArchivePolicy;
use anyhow::{Context, Result};
use septet_config::{BankLayout, S3Config, files};
use std::{net::SocketAddr, path::Path, time::Duration};

/// Makes bank `N` of the policy's `s3_banks` archive to `BUCKET-N`, where the table at `config_path` names `BUCKET`.
pub(super) fn configure_s3_archives(
    layouts: &mut [BankLayout],
    policy: &ArchivePolicy,
    config_path: Option<&Path>,
    network: &mut NetworkEmulator,
) -> Result<()> {
    for &bank in &policy.s3_banks {
        let path = config_path.context("the workload has s3_banks, which needs --s3-config")?;
        let server: S3Config =
            toml::from_slice(&files::read_file(path)?).with_context(|| format!("invalid {}", path.display()))?;
        let address: SocketAddr = (server.endpoint.strip_prefix("http://").and_then(|address| address.parse().ok()))
            .with_context(|| format!("endpoint is {:?}, expected http://IP:PORT", server.endpoint))?;
        let link_address =
            network.add_link([bank; 2], Duration::from_secs_f64(policy.s3_round_trip_ms / 1e3), address)?;
        let (endpoint, bucket) = (format!("http://{link_address}"), format!("{}-{bank}", server.bucket));
        layouts[bank.to_index()].config.archive.s3 = Some(S3Config { endpoint, bucket, ..server });
    }
    Ok(())
}
