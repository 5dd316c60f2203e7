//! A server's TLS certificate and key.

use std::{ops::RangeInclusive, path::Path, sync::Arc};

use anyhow::{Context as _, Result};
use tokio_rustls::{
    TlsAcceptor,
    rustls::{
        ServerConfig,
        crypto::aws_lc_rs,
        pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject as _},
        server::NoServerSessionStorage,
    },
};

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
        let chain: Vec<_> = CertificateDer::pem_file_iter(certificate_path)
            .and_then(Iterator::collect)
            .with_context(describe_certificate)?;
        let validity = parse_validity(&chain).with_context(describe_certificate)?;
        let key = PrivateKeyDer::from_pem_file(key_path)
            .with_context(|| format!("cannot read the TLS private key {}", key_path.display()))?;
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

/// Ignores certificates above the leaf's issuer, since a client can end the path at a root of its own.
fn parse_validity(chain: &[CertificateDer]) -> Result<RangeInclusive<i64>> {
    chain.iter().take(2).try_fold(i64::MIN..=i64::MAX, |range, certificate| {
        let (_, certificate) = x509_parser::parse_x509_certificate(certificate)?;
        let validity = certificate.validity();
        Ok(validity.not_before.timestamp().max(*range.start())..=validity.not_after.timestamp().min(*range.end()))
    })
}
