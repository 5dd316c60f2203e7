//! Hosts and socket addresses that may be DNS names. Nothing here resolves a name.

use std::{
    fmt,
    net::{IpAddr, SocketAddr},
    str::FromStr,
};

use arrayvec::ArrayString;
use serde::{Deserialize, Serialize};

const MAX_NAME_LENGTH: usize = 253;
const MAX_LABEL_LENGTH: usize = 63;

/// Text that is not a host or an address.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AddressError {
    /// The host is neither an IP address nor a DNS name.
    #[error("host is {0:?}, expected an IP address or a DNS name of ASCII letters, digits, hyphens and dots")]
    InvalidHost(String),
    /// The port is missing or malformed.
    #[error("address is {0:?}, expected HOST:PORT, with an IPv6 address in brackets")]
    InvalidAddress(String),
}

/// A syntactically valid host name, in lower case.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DnsName(ArrayString<MAX_NAME_LENGTH>);

impl DnsName {
    /// Returns the name.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// The last label starts with a letter, because resolvers read `10.1` and `0x7f000001` as IP addresses.
    fn parse(text: &str) -> Option<Self> {
        let is_valid_label = |label: &str| {
            (1..=MAX_LABEL_LENGTH).contains(&label.len())
                && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
                && !label.starts_with('-')
                && !label.ends_with('-')
        };
        let mut labels = text.strip_suffix('.').unwrap_or(text).split('.');
        let is_valid = labels.clone().all(is_valid_label)
            && labels.next_back()?.starts_with(|character: char| character.is_ascii_alphabetic());
        ArrayString::from(&text.to_ascii_lowercase()).ok().filter(|_| is_valid).map(Self)
    }
}

/// A machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[expect(clippy::large_enum_variant, reason = "hosts are configuration values, which are easier to pass by copy")]
pub enum Host {
    /// A fixed address.
    Ip(IpAddr),
    /// A name, whose addresses may change.
    Name(DnsName),
}

impl From<IpAddr> for Host {
    fn from(address: IpAddr) -> Self {
        Self::Ip(address)
    }
}

impl FromStr for Host {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        let host = text.parse().map(Self::Ip).ok().or_else(|| DnsName::parse(text).map(Self::Name));
        host.ok_or_else(|| AddressError::InvalidHost(text.into()))
    }
}

impl fmt::Display for Host {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ip(address) => address.fmt(formatter),
            Self::Name(name) => name.as_str().fmt(formatter),
        }
    }
}

/// Where a process accepts connections. Its text form is `HOST:PORT`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
#[expect(clippy::large_enum_variant, reason = "addresses are configuration values, which are easier to pass by copy")]
pub enum PeerAddress {
    /// A fixed address.
    Socket(SocketAddr),
    /// A name and a port.
    Name(DnsName, u16),
}

impl PeerAddress {
    /// Joins `host` and `port`.
    pub fn new(host: Host, port: u16) -> Self {
        match host {
            Host::Ip(address) => Self::Socket(SocketAddr::new(address, port)),
            Host::Name(name) => Self::Name(name, port),
        }
    }

    /// Returns the address without its port.
    pub fn get_host(&self) -> Host {
        match *self {
            Self::Socket(address) => Host::Ip(address.ip()),
            Self::Name(name, _) => Host::Name(name),
        }
    }
}

impl From<SocketAddr> for PeerAddress {
    fn from(address: SocketAddr) -> Self {
        Self::Socket(address)
    }
}

impl FromStr for PeerAddress {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        if let Ok(address) = text.parse() {
            return Ok(Self::Socket(address));
        }
        let parts = text.split_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
        let (host, port) = parts.ok_or_else(|| AddressError::InvalidAddress(text.into()))?;
        Ok(Self::new(host.parse()?, port))
    }
}

impl TryFrom<String> for PeerAddress {
    type Error = AddressError;

    fn try_from(text: String) -> Result<Self, AddressError> {
        text.parse()
    }
}

impl From<PeerAddress> for String {
    fn from(address: PeerAddress) -> Self {
        address.to_string()
    }
}

impl fmt::Display for PeerAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Socket(address) => address.fmt(formatter),
            Self::Name(name, port) => write!(formatter, "{}:{port}", name.as_str()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_and_formats_addresses() {
        for text in ["192.0.2.1:7700", "[2001:db8::1]:1", "[fe80::1%2]:1", "localhost:1", "1st-bank.example.:65535"] {
            assert_eq!(text.parse::<PeerAddress>().unwrap().to_string(), text);
        }
        assert_eq!("Bank.Example:1".parse::<PeerAddress>(), "bank.example:1".parse());
    }

    #[test]
    fn rejects_malformed_addresses() {
        for text in ["bank.example", "bank.example:65536", "2001:db8::1:7700", "https://bank.example:1"] {
            assert_eq!(text.parse::<PeerAddress>(), Err(AddressError::InvalidAddress(text.into())));
        }
        let long_name = "a.".repeat(127) + "a";
        for host in ["", ".", "a..b", "-a", "a b", "a/b", "bänk", "192.0.2.256", "10.1", "0x7f000001", &long_name] {
            assert_eq!(format!("{host}:1").parse::<PeerAddress>(), Err(AddressError::InvalidHost(host.into())));
        }
    }
}
