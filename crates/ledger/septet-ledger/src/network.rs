//! What a wallet must know of a ledger before it can ask a bank.

use crate::{CertificateError, CommitteeChain, CommitteeChange, Genesis};
use septet_crypto::{BANK_COUNT, decode, encode};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error as _};

/// The public `network.json` from which a wallet learns a ledger and its banks' addresses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NetworkFile {
    /// For each bank, the base URLs of its workers' wallet API.
    pub wallet_urls: [Vec<String>; BANK_COUNT],
    /// For each bank, a PEM root certificate that wallets trust for that bank's URLs only.
    pub tls_certificates: [Option<String>; BANK_COUNT],
    /// The ledger's genesis, whose `format_version` also versions this file.
    pub genesis: Genesis,
    /// The unverified service directory, from which a wallet learns its first relays.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub directory: Option<crate::DirectoryProof>,
    /// The unverified changes of the committee that the addresses already reflect.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[serde(serialize_with = "serialize_changes", deserialize_with = "deserialize_changes")]
    pub committee_changes: Vec<CommitteeChange>,
}

fn serialize_changes<S: Serializer>(changes: &[CommitteeChange], serializer: S) -> Result<S::Ok, S::Error> {
    hex::serialize(encode(&changes), serializer)
}

fn deserialize_changes<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<CommitteeChange>, D::Error> {
    decode(&hex::deserialize::<_, Vec<u8>>(deserializer)?).map_err(D::Error::custom)
}

impl NetworkFile {
    /// Verifies `committee_changes` from the genesis.
    pub fn verify_committees(&self) -> Result<CommitteeChain, CertificateError> {
        CommitteeChain::new(self.genesis.clone()).to_extended(&self.committee_changes)
    }

    /// Appends the changes of `committees` that the file lacks, and adopts the addresses that they publish.
    ///
    /// Each change is applied once, so an address that a user has edited since then is kept.
    pub fn apply_changes(&mut self, committees: &CommitteeChain) {
        for change in committees.get_changes().iter().skip(self.committee_changes.len()) {
            if let Some(replacement) = change.get_replacement()
                && let Some(endpoints) = &replacement.endpoints
            {
                self.wallet_urls[replacement.bank.to_index()].clone_from(&endpoints.wallet_urls);
                self.tls_certificates[replacement.bank.to_index()].clone_from(&endpoints.tls_certificate);
            }
            self.committee_changes.push(change.clone());
        }
    }
}
