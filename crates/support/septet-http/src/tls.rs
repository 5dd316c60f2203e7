//! A server's TLS certificate and key.

use std::{fs, ops::RangeInclusive, path::Path, sync::Arc};

use anyhow::{Context as _, Result, bail, ensure};
use tokio_rustls::{
    TlsAcceptor,
    rustls::{
        ServerConfig,
        client::verify_server_name,
        crypto::aws_lc_rs,
        pki_types::{CertificateDer, PrivateKeyDer, ServerName, pem::PemObject},
        server::{NoServerSessionStorage, ParsedCertificate},
    },
};
use zeroize::Zeroizing;

/// A certificate chain and its private key.
#[derive(Clone)]
pub struct TlsIdentity {
    pub(crate) acceptor: TlsAcceptor,
    validity: RangeInclusive<i64>,
}

impl TlsIdentity {
    /// Reads a PEM certificate chain, leaf first, and its PEM private key.
    pub fn load(certificate_path: &Path, key_path: &Path) -> Result<Self> {
        let describe_certificate = || format!("cannot read the TLS certificate {}", certificate_path.display());
        let chain = read_pem_file(certificate_path, "PEM certificate").with_context(describe_certificate)?;
        let validity = parse_validity(&chain).with_context(describe_certificate)?;
        let key = read_pem_file::<PrivateKeyDer>(key_path, "unencrypted PEM private key")
            .with_context(|| format!("cannot read the TLS private key {}", key_path.display()))?
            .swap_remove(0);
        let mut config = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, key)
            .with_context(|| {
                format!("{} is not a certificate for the key {}", certificate_path.display(), key_path.display())
            })?;
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        // Session resumption would link the connections of one client.
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        Ok(Self { acceptor: Arc::new(config).into(), validity })
    }

    /// Returns the Unix times, in seconds, at which the leaf and its issuer are both valid.
    pub fn get_validity(&self) -> RangeInclusive<i64> {
        self.validity.clone()
    }
}

/// Returns the objects of type `T` in the file at `path`, and fails with `object_name` if there is none.
fn read_pem_file<T: PemObject>(path: &Path, object_name: &str) -> Result<Vec<T>> {
    let bytes = Zeroizing::new(fs::read(path)?);
    ensure!(!bytes.trim_ascii().is_empty(), "the file is empty");
    // A byte order mark would hide the object that follows it, and concatenated files can have one each.
    let mut pem = Zeroizing::new(Vec::with_capacity(bytes.len()));
    for line in bytes.split_inclusive(|&byte| byte == b'\n') {
        pem.extend_from_slice(line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line));
    }
    let objects: Vec<_> = T::pem_slice_iter(&pem).collect::<Result<_, _>>()?;
    if objects.is_empty() {
        ensure!(str::from_utf8(&bytes).is_ok(), "the file is not UTF-8 text; convert DER or UTF-16 to PEM");
        bail!("the file has no {object_name}");
    }
    Ok(objects)
}

/// Fails unless the file at `path` has a PEM private key.
pub fn check_private_key(path: &Path) -> Result<()> {
    read_pem_file::<PrivateKeyDer>(path, "unencrypted PEM private key").map(drop)
}

/// Fails unless the first PEM certificate at `path` is valid for `host`, which is the host of a URL.
pub fn check_certificate_host(path: &Path, host: &str) -> Result<()> {
    let check_name = || {
        let chain = read_pem_file::<CertificateDer>(path, "PEM certificate")?;
        let name = ServerName::try_from(host.trim_matches(['[', ']']))?;
        anyhow::Ok(verify_server_name(&ParsedCertificate::try_from(&chain[0])?, &name)?)
    };
    check_name().with_context(|| {
        format!("{} has no certificate for {host}; move it and its key away to get a new one", path.display())
    })
}

/// Ignores certificates above the leaf's issuer, since a client can end the path at a root of its own.
fn parse_validity(chain: &[CertificateDer]) -> Result<RangeInclusive<i64>> {
    chain.iter().take(2).try_fold(i64::MIN..=i64::MAX, |range, certificate| {
        let (_, certificate) = x509_parser::parse_x509_certificate(certificate)?;
        let validity = certificate.validity();
        Ok(validity.not_before.timestamp().max(*range.start())..=validity.not_after.timestamp().min(*range.end()))
    })
}
