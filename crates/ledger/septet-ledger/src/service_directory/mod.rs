//! The relays, the mailbox hosts and the banks' gateway keys that the ledger certifies, from rule version 4.

mod key_schedule;
mod proof;

use crate::Endpoints;
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{BankId, Digest, PublicKey, QUORUM, encode, hash_value};
use serde::{Deserialize, Serialize};
use std::{cmp::Reverse, fmt};

pub use key_schedule::{KEY_PERIOD_MS, KeySchedule, KeyTree, ScheduledKey};
pub use proof::{DirectoryProof, VerifiedDirectory};

/// The number of hosts that hold each mailbox.
pub const HOSTS_PER_MAILBOX: usize = 2;
/// One relay could stall every wallet.
const MIN_RELAY_COUNT: usize = 2;
const MAX_RELAY_COUNT: usize = 32;
const MAX_HOST_COUNT: usize = 64;
const MAX_NAME_BYTES: usize = 32;
const MAX_DIRECTORY_BYTES: usize = 128 << 10;

/// An Oblivious HTTP relay.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelayEntry {
    /// Identifies the relay in all versions of the directory.
    pub name: String,
    /// The base URL.
    pub url: String,
    /// The PEM root certificate of `url`, unless a public authority issued its certificate.
    pub tls_certificate: Option<String>,
}

/// A mailbox host, which is also a gateway.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HostEntry {
    /// Identifies the host in all versions of the directory. It alone decides which mailboxes the host has.
    pub name: String,
    /// The base URL.
    pub url: String,
    /// The PEM root certificate of `url`, unless a public authority issued its certificate.
    pub tls_certificate: Option<String>,
    /// The owners of mailboxes authenticate their requests to this key.
    pub signing_key: PublicKey,
    /// The host's gateway keys.
    pub key_schedule: KeySchedule,
}

/// The gateway keys that all workers of one bank share. The committee has the workers' URLs.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BankEntry {
    /// The bank.
    pub bank: BankId,
    /// The bank's gateway keys.
    pub key_schedule: KeySchedule,
}

/// The public file with which one operator applies for the directory.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum DirectoryEntry {
    /// A bank's gateway keys.
    Bank(BankEntry),
    /// A relay.
    Relay(RelayEntry),
    /// A mailbox host.
    Host(Box<HostEntry>),
}

impl DirectoryEntry {
    /// The name of the file in its operator's directory.
    pub const FILE_NAME: &str = "directory-entry.json";

    /// Returns the name of a relay or a host.
    pub fn get_name(&self) -> Option<&str> {
        match self {
            Self::Bank(_) => None,
            Self::Relay(relay) => Some(&relay.name),
            Self::Host(host) => Some(&host.name),
        }
    }
}

/// The owner of a [`KeySchedule`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum GatewayId {
    /// The workers of a bank.
    Bank(BankId),
    /// The mailbox host with this name.
    Host(String),
}

impl fmt::Display for GatewayId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Bank(bank) => write!(formatter, "bank {bank}"),
            Self::Host(name) => write!(formatter, "host {name}"),
        }
    }
}

/// The reason why a directory is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the service directory is invalid: {0}")]
pub struct DirectoryError(String);

/// The services through which wallets reach the ledger and each other. Clients use a [`VerifiedDirectory`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServiceDirectory {
    /// 0 in a genesis. Each resolution has the version that follows the ledger's.
    pub version: u32,
    /// The banks that are gateways, in ascending order.
    pub banks: Vec<BankEntry>,
    /// The relays, in ascending order of name.
    pub relays: Vec<RelayEntry>,
    /// The mailbox hosts, in ascending order of name.
    pub hosts: Vec<HostEntry>,
}

fn require(condition: bool, describe_cause: impl FnOnce() -> String) -> Result<(), DirectoryError> {
    if condition { Ok(()) } else { Err(DirectoryError(describe_cause())) }
}

/// The checks use no URL parser, because a rule must not depend on a parser's version.
fn validate_service(name: &str, url: &str, tls_certificate: Option<&str>) -> Result<(), DirectoryError> {
    let is_name_byte = |byte: u8| byte.is_ascii_lowercase() || byte.is_ascii_digit() || byte == b'-';
    require((1..=MAX_NAME_BYTES).contains(&name.len()) && name.bytes().all(is_name_byte), || {
        format!("name is {name:?}, expected 1 to {MAX_NAME_BYTES} lowercase letters, digits or hyphens")
    })?;
    let has_scheme = url.starts_with("https://") || url.starts_with("http://");
    require(has_scheme && Endpoints::is_valid_address(url), || {
        format!("the url of {name} is {url:?}, expected an http or https URL of up to 300 ASCII characters")
    })?;
    require(tls_certificate.is_none_or(Endpoints::is_valid_certificate), || {
        format!("the tls_certificate of {name} is not ASCII text of up to 8 KiB")
    })
}

fn validate_order<T: Ord + fmt::Display>(field: &str, keys: impl Iterator<Item = T>) -> Result<(), DirectoryError> {
    Vec::from_iter(keys).windows(2).try_for_each(|pair| {
        require(pair[0] < pair[1], || {
            format!("{field} lists {} before {}, expected each once and in ascending order", pair[0], pair[1])
        })
    })
}

impl RelayEntry {
    /// Checks the form of the name, the URL and the certificate.
    pub fn validate(&self) -> Result<(), DirectoryError> {
        validate_service(&self.name, &self.url, self.tls_certificate.as_deref())
    }
}

impl HostEntry {
    /// Checks the form of the name, the URL and the certificate.
    pub fn validate(&self) -> Result<(), DirectoryError> {
        validate_service(&self.name, &self.url, self.tls_certificate.as_deref())
    }
}

impl ServiceDirectory {
    /// Returns the valid directory with `entries`, which can be in any order.
    pub fn from_entries(
        version: u32,
        entries: impl IntoIterator<Item = DirectoryEntry>,
    ) -> Result<Self, DirectoryError> {
        let mut directory = Self { version, banks: Vec::new(), relays: Vec::new(), hosts: Vec::new() };
        for entry in entries {
            match entry {
                DirectoryEntry::Bank(bank) => directory.banks.push(bank),
                DirectoryEntry::Relay(relay) => directory.relays.push(relay),
                DirectoryEntry::Host(host) => directory.hosts.push(*host),
            }
        }
        directory.banks.sort_by_key(|entry| entry.bank);
        directory.relays.sort_by(|left, right| left.name.cmp(&right.name));
        directory.hosts.sort_by(|left, right| left.name.cmp(&right.name));
        directory.validate().map(|()| directory)
    }

    /// Lists the entries from which [`Self::from_entries`] returns this directory.
    pub fn list_entries(&self) -> impl Iterator<Item = DirectoryEntry> {
        let banks = self.banks.iter().cloned().map(DirectoryEntry::Bank);
        let hosts = self.hosts.iter().map(|host| DirectoryEntry::Host(host.clone().into()));
        banks.chain(self.relays.iter().cloned().map(DirectoryEntry::Relay)).chain(hosts)
    }

    /// Checks every rule for a directory except that of its version.
    pub fn validate(&self) -> Result<(), DirectoryError> {
        let (bank_count, relay_count, host_count) = (self.banks.len(), self.relays.len(), self.hosts.len());
        require(bank_count >= QUORUM, || format!("it has {bank_count} banks, expected at least {QUORUM}"))?;
        require((MIN_RELAY_COUNT..=MAX_RELAY_COUNT).contains(&relay_count), || {
            format!("it has {relay_count} relays, expected {MIN_RELAY_COUNT} to {MAX_RELAY_COUNT}")
        })?;
        require(host_count == 0 || (HOSTS_PER_MAILBOX..=MAX_HOST_COUNT).contains(&host_count), || {
            format!("it has {host_count} hosts, expected none, or {HOSTS_PER_MAILBOX} to {MAX_HOST_COUNT}")
        })?;
        self.relays.iter().try_for_each(RelayEntry::validate)?;
        self.hosts.iter().try_for_each(HostEntry::validate)?;
        validate_order("banks", self.banks.iter().map(|entry| entry.bank))?;
        validate_order("relays", self.relays.iter().map(|relay| &relay.name))?;
        validate_order("hosts", self.hosts.iter().map(|host| &host.name))?;
        for (gateway, KeySchedule { key_count, .. }) in self.list_gateways() {
            require((1..=KeySchedule::MAX_KEY_COUNT).contains(key_count), || {
                format!("the key_count of {gateway} is {key_count}, expected 1 to {}", KeySchedule::MAX_KEY_COUNT)
            })?;
        }
        let size = encode(self).len();
        require(size <= MAX_DIRECTORY_BYTES, || format!("it has {size} bytes, expected at most {MAX_DIRECTORY_BYTES}"))
    }

    /// Returns the digest by which a genesis names its directory.
    pub fn compute_hash(&self) -> Digest {
        hash_value("septet/service-directory/v1", self)
    }

    /// Lists the banks and the hosts with their keys.
    pub fn list_gateways(&self) -> impl Iterator<Item = (GatewayId, &KeySchedule)> {
        let banks = self.banks.iter().map(|entry| (GatewayId::Bank(entry.bank), &entry.key_schedule));
        banks.chain(self.hosts.iter().map(|host| (GatewayId::Host(host.name.clone()), &host.key_schedule)))
    }

    /// Returns the host with `name`.
    pub fn find_host(&self, name: &str) -> Option<&HostEntry> {
        self.hosts.iter().find(|host| host.name == name)
    }

    /// Returns the keys of `gateway`, if the directory lists it.
    pub fn find_key_schedule(&self, gateway: &GatewayId) -> Option<&KeySchedule> {
        match gateway {
            GatewayId::Bank(bank) => Some(&self.banks.iter().find(|entry| entry.bank == *bank)?.key_schedule),
            GatewayId::Host(name) => Some(&self.find_host(name)?.key_schedule),
        }
    }

    /// Returns the two hosts of the mailbox of an address's `encryption_key`, or `None` if the directory has no hosts.
    ///
    /// This is rendezvous hashing, so adding or removing one host changes at most one host of any mailbox.
    pub fn select_hosts(&self, encryption_key: &[u8; 32]) -> Option<[&HostEntry; HOSTS_PER_MAILBOX]> {
        let mut hosts = Vec::from_iter(&self.hosts);
        hosts.sort_by_cached_key(|host| Reverse(hash_value("septet/mailbox-host/v1", &(&host.name, encryption_key)).0));
        hosts.first_chunk().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use septet_crypto::SigningKey;

    const KEY_SCHEDULE: KeySchedule = KeySchedule { first_day: 0, key_count: 1, root: Digest([0; 32]) };

    fn create_directory(host_count: usize) -> ServiceDirectory {
        let url = || "https://service.example".to_owned();
        let create_relay = |name: &str| RelayEntry { name: name.into(), url: url(), tls_certificate: None };
        let create_host = |index| HostEntry {
            name: format!("host-{index}"),
            url: url(),
            tls_certificate: None,
            signing_key: SigningKey::from_seed(&[1; 32]).get_public_key(),
            key_schedule: KEY_SCHEDULE,
        };
        ServiceDirectory {
            version: 1,
            banks: BankId::ALL.map(|bank| BankEntry { bank, key_schedule: KEY_SCHEDULE }).into(),
            relays: ["a", "b"].map(create_relay).into(),
            hosts: (0..host_count).map(create_host).collect(),
        }
    }

    fn select_names(directory: &ServiceDirectory, index: u32) -> [&str; 2] {
        directory.select_hosts(&hash_value("test/key", &index).0).unwrap().map(|host| host.name.as_str())
    }

    #[test]
    fn spreads_mailboxes_and_moves_them_only_to_an_added_host() {
        let (before, after, mut counts) = (create_directory(4), create_directory(5), [0; 5]);
        for index in 0..5_000 {
            let (old_names, new_names) = (select_names(&before, index), select_names(&after, index));
            assert_ne!(new_names[0], new_names[1]);
            assert!(new_names.iter().all(|name| old_names.contains(name) || *name == "host-4"));
            new_names.iter().for_each(|name| counts[name[5..].parse::<usize>().unwrap()] += 1);
        }
        assert!(counts.iter().all(|count| (1_850..2_150).contains(count)), "{counts:?}");
        assert_eq!(create_directory(0).select_hosts(&[0; 32]), None);
    }

    #[test]
    fn names_the_cause_of_an_invalid_directory() {
        type Change = fn(&mut ServiceDirectory);
        let cases: [(Change, &str); 9] = [
            (|directory| directory.banks.truncate(4), "4 banks"),
            (|directory| directory.relays.truncate(1), "1 relays"),
            (|directory| directory.hosts.truncate(1), "1 hosts"),
            (|directory| directory.banks[1].bank = BankId::ALL[0], "banks lists 1 before 1"),
            (|directory| directory.relays.reverse(), "relays lists b before a"),
            (|directory| directory.hosts[0].name = "../a".into(), "name is \"../a\""),
            (|directory| directory.relays[0].url = "relay.example".into(), "the url of a"),
            (|directory| directory.hosts[1].tls_certificate = Some("\u{1b}".into()), "tls_certificate of host-1"),
            (|directory| directory.hosts[0].key_schedule.key_count = 0, "key_count of host host-0 is 0"),
        ];
        for (change_directory, expected) in cases {
            let mut directory = create_directory(2);
            assert_eq!(ServiceDirectory::from_entries(1, directory.list_entries()).as_ref(), Ok(&directory));
            change_directory(&mut directory);
            let message = directory.validate().unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
