//! A relay's directory: `relay.toml`, the ledger's `network.json`, and the TLS files.

use std::{
    net::SocketAddr,
    num::{NonZeroU32, NonZeroUsize},
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result, ensure};
use rand::CryptoRng;
use septet_config::{TlsConfig, create_certificate_if_absent, files};
use septet_ledger::{DirectoryEntry, RelayEntry};
use serde::{Deserialize, Serialize};
use url::Url;

/// What one client may use. A client is an IPv4 address or an IPv6 prefix, which many wallets can share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClientLimits {
    /// The sustained rate of requests. Each 16 KiB of a request and its response counts as one more.
    pub requests_per_second: NonZeroU32,
    /// The number of requests that an idle client can send at once.
    pub burst_size: NonZeroU32,
    /// The number of requests that may await a response.
    pub max_concurrent_requests: NonZeroU32,
    /// The number of open connections.
    pub max_connections: NonZeroU32,
    /// The number of leading bits of an IPv6 address that identify a client.
    pub ipv6_prefix_length: u8,
}

impl Default for ClientLimits {
    fn default() -> Self {
        let [requests_per_second, burst_size, max_concurrent_requests, max_connections] =
            [1_000, 10_000, 2_048, 256].map(|limit| NonZeroU32::new(limit).expect("no default is 0"));
        Self { requests_per_second, burst_size, max_concurrent_requests, max_connections, ipv6_prefix_length: 56 }
    }
}

/// The content of `relay.toml`. Relative paths start at the relay's directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelayConfig {
    /// The relay's name in the ledger's directory.
    pub name: String,
    /// The socket for wallets.
    pub listen: SocketAddr,
    /// The socket of `/metrics`, `/health` and `/ready`.
    pub metrics_listen: SocketAddr,
    /// The ledger's `network.json`.
    pub network_file: PathBuf,
    /// The certificate for wallets. Only a loopback socket may have none.
    pub tls: Option<TlsConfig>,
    /// The number of threads. The default is one for each core, and fewer use less CPU time on a shared machine.
    pub thread_count: Option<NonZeroUsize>,
    /// The limits of each client.
    #[serde(default)]
    pub client_limits: ClientLimits,
}

impl RelayConfig {
    /// The name of the file in the relay's directory.
    pub const FILE_NAME: &str = "relay.toml";

    /// Returns the settings of a relay with the default limits.
    pub fn new(name: String, listen: SocketAddr, metrics_listen: SocketAddr, network_file: PathBuf) -> Self {
        let client_limits = ClientLimits::default();
        Self { name, listen, metrics_listen, network_file, tls: None, thread_count: None, client_limits }
    }

    /// Returns whether `directory` holds a relay.
    pub fn exists(directory: &Path) -> bool {
        directory.join(Self::FILE_NAME).exists()
    }

    /// Reads and validates the settings in `directory`, and resolves their paths.
    pub fn read(directory: &Path) -> Result<Self> {
        let path = directory.join(Self::FILE_NAME);
        let parse_config = |bytes: &[u8]| toml::from_slice::<Self>(bytes)?.validate();
        let mut config =
            parse_config(&files::read_file(&path)?).with_context(|| format!("{} is invalid", path.display()))?;
        let tls_paths = config.tls.iter_mut().flat_map(|tls| [&mut tls.certificate, &mut tls.private_key]);
        tls_paths.chain([&mut config.network_file]).for_each(|path| *path = directory.join(&path));
        Ok(config)
    }

    fn validate(self) -> Result<Self> {
        let (listen, length) = (self.listen, self.client_limits.ipv6_prefix_length);
        ensure!((1..=128).contains(&length), "ipv6_prefix_length is {length}, expected 1 to 128");
        ensure!(
            self.tls.is_some() || listen.ip().is_loopback(),
            "listen is {listen}, which is no loopback address, so the relay needs a [tls] table and an https URL"
        );
        Ok(self)
    }

    /// Writes a new relay that wallets reach at `url` to `directory`. An https URL gets a self-signed certificate.
    pub fn create_relay(mut self, directory: &Path, url: &str, rng: &mut impl CryptoRng) -> Result<RelayEntry> {
        ensure!(!Self::exists(directory), "{} already holds a relay", directory.display());
        let mut entry = RelayEntry { name: self.name.clone(), url: url.to_owned(), tls_certificate: None };
        entry.validate()?;
        let url = Url::parse(url).with_context(|| format!("the URL {url:?} is invalid"))?;
        self.tls = (url.scheme() == "https")
            .then(|| TlsConfig { certificate: "relay.pem".into(), private_key: "relay.key".into() });
        let config = self.validate()?;
        files::create_private_directory(directory)?;
        if let Some(tls) = &config.tls {
            let host = url.host_str().unwrap_or_default();
            entry.tls_certificate = Some(create_certificate_if_absent(directory, tls, host, rng)?);
            septet_http::check_certificate_host(&directory.join(&tls.certificate), host)?;
        }
        files::write_json(&directory.join(DirectoryEntry::FILE_NAME), &DirectoryEntry::Relay(entry.clone()))?;
        // Written last: its presence marks a complete relay.
        files::write_public_file(&directory.join(Self::FILE_NAME), toml::to_string(&config)?.as_bytes())?;
        Ok(entry)
    }
}
