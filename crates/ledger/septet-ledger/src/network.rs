//! What a wallet must know of a ledger before it can ask a bank.

use crate::{CertificateError, ChainLink, CommitteeChain, Genesis};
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
    /// The unverified committee changes and restarts that the addresses already reflect.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[serde(serialize_with = "serialize_changes", deserialize_with = "deserialize_changes")]
    pub committee_changes: Vec<ChainLink>,
}

fn serialize_changes<S: Serializer>(changes: &[ChainLink], serializer: S) -> Result<S::Ok, S::Error> {
    hex::serialize(encode(&changes), serializer)
}

fn deserialize_changes<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<ChainLink>, D::Error> {
    decode(&hex::deserialize::<_, Vec<u8>>(deserializer)?).map_err(D::Error::custom)
}

impl NetworkFile {
    /// Verifies `committee_changes` from the genesis.
    pub fn verify_committees(&self) -> Result<CommitteeChain, CertificateError> {
        CommitteeChain::new(self.genesis.clone()).to_extended(&self.committee_changes)
    }

    /// Adds the links of `committees` that the file lacks, adopts the addresses that they publish, and returns whether
    /// there were any. It removes a directory whose certificate a restart has voided. An error changes nothing.
    ///
    /// Each change is applied once, so an address that a user has edited since then is kept.
    pub fn apply_changes(&mut self, committees: &CommitteeChain) -> Result<bool, CertificateError> {
        let mut chain = self.verify_committees()?;
        let has_changed = chain.extend(committees.get_links().iter().cloned())?;
        let kept_count =
            chain.get_links().iter().zip(&self.committee_changes).take_while(|(new, old)| new == old).count();
        for replacement in
            chain.get_links()[kept_count..].iter().filter_map(|link| link.get_change()?.get_replacement())
        {
            if let Some(endpoints) = &replacement.endpoints {
                self.wallet_urls[replacement.bank.to_index()].clone_from(&endpoints.wallet_urls);
                self.tls_certificates[replacement.bank.to_index()].clone_from(&endpoints.tls_certificate);
            }
        }
        // The error is not `LostBlock` if the restart has also replaced the links that led to the certificate.
        if has_changed && self.verify_directory(&chain).is_err() {
            self.directory = None;
        }
        self.committee_changes = chain.get_links().to_vec();
        Ok(has_changed)
    }
}
