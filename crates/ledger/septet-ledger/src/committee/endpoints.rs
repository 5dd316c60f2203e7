//! The addresses that a replacement announces.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

const MAX_ADDRESS_BYTES: usize = 300;
const MAX_WORKER_COUNT: usize = 32;
const MAX_CERTIFICATE_BYTES: usize = 8 << 10;

/// Where banks and wallets reach one bank. Addresses are text, because a rule must not depend on a parser's version.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Endpoints {
    /// The validator's `host:port`.
    pub validator: String,
    /// Each worker's `host:port`, by worker index.
    pub workers: Vec<String>,
    /// The custodian's `host:port`.
    pub custodian: String,
    /// The console's `host:port`.
    pub console: String,
    /// The base URLs of the workers' wallet API.
    pub wallet_urls: Vec<String>,
    /// The PEM root certificate of `wallet_urls`, unless a public authority issued their certificate.
    pub tls_certificate: Option<String>,
}

impl Endpoints {
    /// Lists the addresses at which other banks connect.
    pub fn list_peer_addresses(&self) -> impl Iterator<Item = &String> {
        [&self.validator, &self.custodian, &self.console].into_iter().chain(&self.workers)
    }

    /// Returns whether there are 1 to 32 workers and URLs, and all text is printable ASCII of bounded size.
    pub fn is_valid(&self) -> bool {
        [&self.workers, &self.wallet_urls].iter().all(|list| (1..=MAX_WORKER_COUNT).contains(&list.len()))
            && self.list_peer_addresses().chain(&self.wallet_urls).all(|address| Self::is_valid_address(address))
            && self.tls_certificate.as_deref().is_none_or(Self::is_valid_certificate)
    }

    pub(crate) fn is_valid_address(address: &str) -> bool {
        (1..=MAX_ADDRESS_BYTES).contains(&address.len()) && address.bytes().all(|byte| byte.is_ascii_graphic())
    }

    pub(crate) fn is_valid_certificate(text: &str) -> bool {
        text.len() <= MAX_CERTIFICATE_BYTES
            && text.bytes().all(|byte| byte.is_ascii_graphic() || byte.is_ascii_whitespace())
    }
}
