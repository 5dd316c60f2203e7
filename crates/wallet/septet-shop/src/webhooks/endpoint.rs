//! Signs and sends one message by the Standard Webhooks specification.

use std::{
    net::IpAddr,
    path::Path,
    time::{Duration, SystemTime},
};

use anyhow::{Context as _, Result, ensure};
use base64::{Engine as _, prelude::BASE64_STANDARD};
use hmac::{Hmac, KeyInit as _, Mac as _};
use reqwest::{
    Client, Url,
    header::{CONTENT_TYPE, RETRY_AFTER},
    redirect::Policy,
};
use sha2::Sha256;
use zeroize::Zeroizing;

use crate::token::open_secret_file;

/// The file in the wallet's directory that holds the signing secret. If it is missing, the next start creates a new one.
pub const WEBHOOK_SECRET_FILE_NAME: &str = "webhook-secret";
const SECRET_PREFIX: &str = "whsec_";
/// Common firewalls refuse a request without that header.
const USER_AGENT: &str = "septet-shop";
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);

/// The receiver of the shop's events.
pub struct Endpoint {
    url: Url,
    client: Client,
    key: Zeroizing<Vec<u8>>,
}

/// An attempt that the receiver has not acknowledged.
pub struct DeliveryError {
    pub message: String,
    /// The response's `Retry-After`, or zero.
    pub min_delay: Duration,
}

fn generate_secret() -> Zeroizing<String> {
    let mut secret = Zeroizing::new(String::with_capacity(64) + SECRET_PREFIX);
    BASE64_STANDARD.encode_string(rand::random::<[u8; 32]>(), &mut secret);
    secret
}

fn is_loopback(host: &str) -> bool {
    host == "localhost" || host.trim_matches(['[', ']']).parse().is_ok_and(|address: IpAddr| address.is_loopback())
}

/// Returns the delay from `now` that a `Retry-After` header asks for, with a number of seconds or with a date.
pub(super) fn parse_retry_after(text: &str, now: jiff::Timestamp) -> Option<Duration> {
    text.parse().map(Duration::from_secs).ok().or_else(|| {
        let time = jiff::fmt::rfc2822::DateTimeParser::new().parse_timestamp(text).ok()?;
        time.duration_since(now).try_into().ok()
    })
}

impl Endpoint {
    /// Reads or creates the signing secret in `directory`. `url` must be HTTPS, or HTTP to a loopback address.
    pub fn open(directory: &Path, url: &str) -> Result<Self> {
        let url = Url::parse(url).context("the webhook URL is invalid")?;
        let (scheme, host) = (url.scheme(), url.host_str().unwrap_or_default());
        ensure!(
            scheme == "https" || scheme == "http" && is_loopback(host),
            "the webhook URL has the scheme {scheme:?} and the host {host:?}, expected https, or http with a loopback host"
        );
        let path = directory.join(WEBHOOK_SECRET_FILE_NAME);
        let secret = open_secret_file(&path, generate_secret)?;
        let key = secret.strip_prefix(SECRET_PREFIX.as_bytes()).and_then(|text| BASE64_STANDARD.decode(text).ok());
        let key = key.map(Zeroizing::new).filter(|key| (24..=64).contains(&key.len())).with_context(|| {
            format!("{} is invalid, expected {SECRET_PREFIX} and 24 to 64 bytes in Base64", path.display())
        })?;
        let builder =
            Client::builder().user_agent(USER_AGENT).no_proxy().redirect(Policy::none()).timeout(REQUEST_TIMEOUT);
        // Plain HTTP must work on a machine without root certificates.
        let builder = if scheme == "http" { builder.tls_certs_only([]) } else { builder };
        Ok(Self { client: builder.build().context("cannot create the webhook client")?, url, key })
    }

    /// Returns the value of the header `webhook-signature`.
    pub(super) fn sign_message(&self, id: &str, time_seconds: u64, body: &str) -> String {
        let mac = Hmac::<Sha256>::new_from_slice(&self.key).expect("HMAC accepts every key length");
        let signature = mac.chain_update(format!("{id}.{time_seconds}.{body}")).finalize();
        format!("v1,{}", BASE64_STANDARD.encode(signature.into_bytes()))
    }

    /// Makes one attempt. It never reads the response's body, and its error omits the URL, which can hold a credential.
    pub async fn send_message(&self, id: &str, body: String) -> Result<(), DeliveryError> {
        let time_seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let request = (self.client.post(self.url.clone()))
            .header(CONTENT_TYPE, "application/json")
            .header("webhook-id", id)
            .header("webhook-timestamp", time_seconds)
            .header("webhook-signature", self.sign_message(id, time_seconds, &body));
        let response = request.body(body).send().await.map_err(|error| DeliveryError {
            message: format!("{:#}", anyhow::Error::from(error.without_url())),
            min_delay: Duration::ZERO,
        })?;
        if response.status().is_success() {
            return Ok(());
        }
        let retry_after = response.headers().get(RETRY_AFTER).and_then(|value| value.to_str().ok());
        Err(DeliveryError {
            message: format!("the receiver answered with the status {}", response.status()),
            min_delay: retry_after.and_then(|text| parse_retry_after(text, jiff::Timestamp::now())).unwrap_or_default(),
        })
    }
}
