//! The client's side of TLS.

use std::{
    io,
    sync::{Arc, LazyLock},
};

use rustls_platform_verifier::BuilderVerifierExt as _;
use tokio_rustls::{
    TlsConnector,
    rustls::{
        self, ClientConfig, ConfigBuilder, WantsVerifier,
        client::{Resumption, WantsClientCert},
        crypto::aws_lc_rs,
        pki_types::ServerName,
    },
};
use url::Host;

use super::{ByteStream, WorkerStream, pinning::PinnedVerifier};
use crate::ClientError;

const HTTP2_PROTOCOL: &[u8] = b"h2";

/// The system's root certificates are read once, at the first handshake that needs them.
static SYSTEM_CONNECTOR: LazyLock<Result<TlsConnector, rustls::Error>> =
    LazyLock::new(|| start_config().with_platform_verifier().map(create_connector));

/// Seeds the random generator of TLS, which otherwise blocks a process's first handshake for 40 ms or more.
pub fn seed_tls_generator() {
    // A handshake reports a lasting failure.
    let _ = aws_lc_rs::default_provider().secure_random.fill(&mut [0]);
}

fn start_config() -> ConfigBuilder<ClientConfig, WantsVerifier> {
    let builder = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into());
    builder.with_safe_default_protocol_versions().expect("the provider supports the default versions")
}

fn create_connector(builder: ConfigBuilder<ClientConfig, WantsClientCert>) -> TlsConnector {
    let mut config = builder.with_no_client_auth();
    config.alpn_protocols = vec![HTTP2_PROTOCOL.to_vec(), b"http/1.1".to_vec()];
    // A session ticket would link two connections.
    config.resumption = Resumption::disabled();
    Arc::new(config).into()
}

fn create_pinned_connector(pem: &[u8]) -> Result<TlsConnector, ClientError> {
    let verifier = PinnedVerifier::from_pem(pem)
        .ok_or_else(|| ClientError::Configuration("the root certificates are not in PEM format".to_owned()))?;
    Ok(create_connector(start_config().dangerous().with_custom_certificate_verifier(Arc::new(verifier))))
}

pub(super) struct TlsSettings {
    server_name: ServerName<'static>,
    /// `None` trusts the system's root certificates.
    connector: Option<TlsConnector>,
}

impl TlsSettings {
    pub fn new(host: Host<&str>, root_certificates: Option<&[u8]>) -> Result<Self, ClientError> {
        let server_name = match host {
            Host::Ipv4(address) => address.into(),
            Host::Ipv6(address) => address.into(),
            Host::Domain(name) => ServerName::try_from(name.to_owned())
                .map_err(|_| ClientError::Configuration(format!("the host {name:?} is not a valid TLS name")))?,
        };
        Ok(Self { server_name, connector: root_certificates.map(create_pinned_connector).transpose()? })
    }

    pub async fn perform_handshake(&self, stream: Box<dyn ByteStream>) -> io::Result<WorkerStream> {
        let connector = match &self.connector {
            Some(connector) => connector,
            None => SYSTEM_CONNECTOR.as_ref().map_err(io::Error::other)?,
        };
        let stream = connector.connect(self.server_name.clone(), stream).await?;
        let supports_http2 = stream.get_ref().1.alpn_protocol() == Some(HTTP2_PROTOCOL);
        Ok(WorkerStream { stream: Box::new(stream), supports_http2 })
    }
}
