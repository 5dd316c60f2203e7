//! A host's directory: `mailbox.toml`, the ledger's `network.json`, the keys and the data.

use std::{
    net::SocketAddr,
    num::{NonZeroU32, NonZeroUsize},
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result, ensure};
use rand::CryptoRng;
use septet_config::{TlsConfig, create_certificate_if_absent, files};
use septet_crypto::SigningKey;
use septet_ledger::{DirectoryEntry, HostEntry};
use septet_oblivious::KeyFile;
use serde::{Deserialize, Serialize};
use url::Url;
use zeroize::Zeroizing;

const CONFIG_FILE: &str = "mailbox.toml";
const SIGNING_KEY_FILE: &str = "signing.key";
const GATEWAY_KEY_FILE: &str = "gateway.key";
/// A wallet that syncs this rarely must still find its payments.
const MIN_RETENTION_DAYS: u32 = 90;

/// The quotas and the retention of a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MailboxLimits {
    /// The number of unacknowledged messages in one mailbox. A payment has two.
    pub max_messages: NonZeroU32,
    /// While the disk is nearly full, older messages are deleted from the mailboxes that have no snapshot.
    pub message_retention_days: NonZeroU32,
    /// Has no effect, since snapshots never expire. Version 0.4.0 has written it into every file.
    #[serde(skip_serializing)]
    pub snapshot_retention_days: u32,
    /// With less free space on the disk of its directory, the host stores nothing further.
    pub min_free_bytes: u64,
    /// The disk space for the newest leaves of the note tree. The host fetches older ones from a bank when asked.
    pub max_leaf_bytes: u64,
}

impl Default for MailboxLimits {
    fn default() -> Self {
        let [max_messages, message_retention_days] =
            [20_000, 180].map(|limit| NonZeroU32::new(limit).expect("no default is 0"));
        Self {
            max_messages,
            message_retention_days,
            snapshot_retention_days: 0,
            min_free_bytes: 1 << 30,
            max_leaf_bytes: 64 << 30,
        }
    }
}

/// The database that the machines of one host share.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PostgresConfig {
    /// A private file with the connection string.
    pub url_file: PathBuf,
    /// The PEM certificate of the authority that issued the server's. Only a database on this machine may have none.
    pub root_certificate: Option<PathBuf>,
}

/// The content of `mailbox.toml`. Relative paths start at the host's directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HostConfig {
    /// The host's name in the ledger's directory.
    pub name: String,
    /// The socket for relays and shops.
    pub listen: SocketAddr,
    /// The socket of `/metrics`, `/health` and `/ready`.
    pub metrics_listen: SocketAddr,
    /// The ledger's `network.json`.
    pub network_file: PathBuf,
    /// The certificate for clients. Only a loopback socket may have none.
    pub tls: Option<TlsConfig>,
    /// The database of the mailboxes. Without one, they are in the host's directory.
    pub postgres: Option<PostgresConfig>,
    /// The number of threads for requests. The default is one for each core, and fewer use less CPU time on a shared machine.
    pub thread_count: Option<NonZeroUsize>,
    /// The quotas and the retention.
    #[serde(default)]
    pub limits: MailboxLimits,
}

/// Returns the file with the gateway keys of the host in `directory`.
pub fn get_gateway_key_file(directory: &Path) -> KeyFile {
    KeyFile(directory.join(GATEWAY_KEY_FILE))
}

pub(crate) fn read_signing_key(directory: &Path) -> Result<SigningKey> {
    let path = directory.join(SIGNING_KEY_FILE);
    files::check_private_file(&path)?;
    let bytes = Zeroizing::new(files::read_file(&path)?);
    let seed = bytes
        .as_slice()
        .try_into()
        .with_context(|| format!("{} has {} bytes, expected 32", path.display(), bytes.len()))?;
    Ok(SigningKey::from_seed(seed))
}

impl HostConfig {
    /// Returns the settings of a host with the embedded store and the default limits.
    pub fn new(name: String, listen: SocketAddr, metrics_listen: SocketAddr, network_file: PathBuf) -> Self {
        let limits = MailboxLimits::default();
        Self { name, listen, metrics_listen, network_file, tls: None, postgres: None, thread_count: None, limits }
    }

    /// Returns whether `directory` holds a host.
    pub fn exists(directory: &Path) -> bool {
        directory.join(CONFIG_FILE).exists()
    }

    /// Reads and validates the settings in `directory`, and resolves their paths.
    pub fn read(directory: &Path) -> Result<Self> {
        let path = directory.join(CONFIG_FILE);
        let parse_config = |bytes: &[u8]| toml::from_slice::<Self>(bytes)?.validate();
        let mut config =
            parse_config(&files::read_file(&path)?).with_context(|| format!("{} is invalid", path.display()))?;
        let tls_paths = config.tls.iter_mut().flat_map(|tls| [&mut tls.certificate, &mut tls.private_key]);
        let database_paths = config
            .postgres
            .iter_mut()
            .flat_map(|postgres| postgres.root_certificate.iter_mut().chain([&mut postgres.url_file]));
        tls_paths
            .chain(database_paths)
            .chain([&mut config.network_file])
            .for_each(|path| *path = directory.join(&path));
        Ok(config)
    }

    fn validate(self) -> Result<Self> {
        let (listen, message_days) = (self.listen, self.limits.message_retention_days);
        ensure!(
            message_days.get() >= MIN_RETENTION_DAYS,
            "message_retention_days is {message_days}, expected at least {MIN_RETENTION_DAYS}"
        );
        ensure!(
            self.tls.is_some() || listen.ip().is_loopback(),
            "listen is {listen}, which is no loopback address, so the host needs a [tls] table and an https URL"
        );
        Ok(self)
    }

    /// Writes a new host that clients reach at `url` to `directory`. An https URL gets a self-signed certificate.
    ///
    /// It keeps the keys that `directory` has. New gateway keys start on the day of `time_ms`.
    pub fn create_host(
        mut self,
        directory: &Path,
        url: &str,
        time_ms: u64,
        rng: &mut impl CryptoRng,
    ) -> Result<HostEntry> {
        ensure!(!Self::exists(directory), "{} already holds a mailbox host", directory.display());
        let parsed_url = Url::parse(url).with_context(|| format!("the URL {url:?} is invalid"))?;
        self.tls = (parsed_url.scheme() == "https")
            .then(|| TlsConfig { certificate: "tls.pem".into(), private_key: "tls.key".into() });
        let config = self.validate()?;
        files::create_private_directory(directory)?;
        let has_signing_key = directory.join(SIGNING_KEY_FILE).exists();
        let signing_key = if has_signing_key { read_signing_key(directory)? } else { SigningKey::generate(rng) };
        let key_schedule = get_gateway_key_file(directory).create_if_absent(time_ms, rng)?;
        let (name, url) = (config.name.clone(), url.to_owned());
        let mut entry =
            HostEntry { name, url, tls_certificate: None, signing_key: signing_key.get_public_key(), key_schedule };
        entry.validate()?;
        files::write_private_file(&directory.join(SIGNING_KEY_FILE), signing_key.expose_seed())?;
        if let Some(tls) = &config.tls {
            let host = parsed_url.host_str().unwrap_or_default();
            entry.tls_certificate = Some(create_certificate_if_absent(directory, tls, host, rng)?);
            septet_http::check_certificate_host(&directory.join(&tls.certificate), host)?;
        }
        files::write_json(&directory.join(DirectoryEntry::FILE_NAME), &DirectoryEntry::Host(entry.clone().into()))?;
        // Written last: its presence marks a complete host.
        files::write_public_file(&directory.join(CONFIG_FILE), toml::to_string(&config)?.as_bytes())?;
        Ok(entry)
    }
}
