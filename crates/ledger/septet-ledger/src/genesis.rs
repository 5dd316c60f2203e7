//! The genesis file: the seven banks' public keys and the ledger's settings.

use crate::{BankDescriptor, CircuitKind, Committee, Currency, RuleVersion};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{Amount, BANK_COUNT, BankId, Digest, Hasher, LedgerId, encode};
use septet_proof::{CIRCUIT_VERSION, ProvingKey, VerifyingKey, circuit::Circuit};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, fmt, io, ops::Deref, sync::Arc};

/// One of a bank's four kinds of process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Orders batches, executes blocks and signs checkpoints.
    Validator,
    /// Serves wallets, verifies proofs and exchanges batches.
    Worker,
    /// Holds the escrow key share.
    Custodian,
    /// Serves the bank's officers.
    Console,
}

impl Role {
    /// Every role.
    pub const ALL: [Self; 4] = [Self::Validator, Self::Worker, Self::Custodian, Self::Console];
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Serialize::serialize(self, formatter)
    }
}

impl std::str::FromStr for Role {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::deserialize(serde::de::value::StrDeserializer::new(text))
    }
}

/// The proof parameters of one circuit version.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CircuitParameters {
    /// The `circuit_version` of the payments that these parameters verify.
    pub circuit_version: u8,
    /// The encoded verifying key.
    #[serde(with = "hex")]
    pub verifying_key: Vec<u8>,
    /// The hash against which wallets check the proving key.
    pub proving_key_hash: Digest,
}

impl CircuitParameters {
    /// Returns the parameters of `key` as a ledger's first version, and the encoding whose hash they name.
    pub fn encode_proving_key(key: &ProvingKey) -> (Self, Vec<u8>) {
        let bytes = key.to_bytes();
        let (verifying_key, proving_key_hash) = (encode(key.verifying_key()), ProvingKey::hash_bytes(&bytes));
        (Self { circuit_version: CIRCUIT_VERSION, verifying_key, proving_key_hash }, bytes)
    }

    /// Returns the hash of the constraint system, or `None` if the verifying key has an unknown format.
    pub fn get_circuit_hash(&self) -> Option<Digest> {
        VerifyingKey::read_circuit_hash(&self.verifying_key).ok()
    }

    /// Returns the kind of operation that the key verifies. A key that only a test genesis can have counts as a payment's.
    pub fn get_kind(&self) -> CircuitKind {
        let input_count = VerifyingKey::read_input_count(&self.verifying_key);
        let kind = input_count.and_then(|count| CircuitKind::find_by_input_count(count, RuleVersion::LATEST));
        kind.unwrap_or(CircuitKind::Payment)
    }
}

/// A ceremony that opens without a resolution.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PlannedCeremony {
    /// The version that the ceremony's parameters get.
    pub circuit_version: u8,
    /// The hash of the constraint system.
    pub circuit_hash: Digest,
}

impl PlannedCeremony {
    /// Lists the ceremonies of [`Circuit::INITIAL`].
    pub fn list_initial() -> Vec<Self> {
        Circuit::INITIAL
            .iter()
            .map(|&(circuit_version, circuit)| Self { circuit_version, circuit_hash: circuit.hash })
            .collect()
    }
}

/// Settings that only a test network may have. Whoever generated its proof parameters can forge payments.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "TestNetworkFields", into = "TestNetworkFields")]
pub struct TestNetwork {
    /// Parameters from one process instead of ceremonies, in ascending order of version.
    pub circuits: Vec<CircuitParameters>,
    /// Digest of the preloaded accounts, notes and nullifiers that exist at height 0.
    pub base_state: Option<Digest>,
}

/// The JSON form of a [`TestNetwork`]. A single circuit has its own field, which is the only one before format 4.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct TestNetworkFields {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    circuit: Option<CircuitParameters>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    circuits: Vec<CircuitParameters>,
    base_state: Option<Digest>,
}

impl From<TestNetworkFields> for TestNetwork {
    fn from(TestNetworkFields { circuit, circuits, base_state }: TestNetworkFields) -> Self {
        Self { circuits: circuit.into_iter().chain(circuits).collect(), base_state }
    }
}

impl From<TestNetwork> for TestNetworkFields {
    fn from(TestNetwork { mut circuits, base_state }: TestNetwork) -> Self {
        Self { circuit: if circuits.len() == 1 { circuits.pop() } else { None }, circuits, base_state }
    }
}

impl BorshSerialize for TestNetwork {
    /// A single circuit starts with its version, and a list with 0, which is no version.
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match &self.circuits[..] {
            [circuit] => BorshSerialize::serialize(&(circuit, self.base_state), writer),
            circuits => BorshSerialize::serialize(&(0_u8, circuits, self.base_state), writer),
        }
    }
}

/// The fields of a genesis file.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisContent {
    /// The version of this format, which is also the rule version of the first block.
    pub format_version: RuleVersion,
    /// The name that wallets and consoles show.
    pub network_name: String,
    /// The currency of all amounts.
    pub currency: Currency,
    /// How long an anchor stays live, which is also when its payments expire.
    pub anchor_lifetime_ms: u64,
    /// How far block time may be ahead of a voting validator's clock.
    pub max_clock_skew_ms: u64,
    /// Minimum block time between two freezes that change the freeze root. It also sets the [hold
    /// interval](Self::get_hold_interval_ms).
    pub freeze_interval_ms: u64,
    /// Each bank's initial issuance limit in minor units.
    pub issuance_limits: [Amount; BANK_COUNT],
    /// The founding banks in ascending order. Any of their keys may have been replaced: verify with a [`Committee`].
    #[serde(rename = "banks")]
    pub founding_banks: [BankDescriptor; BANK_COUNT],
    /// Present only on a test network.
    pub test_network: Option<TestNetwork>,
    /// The hash of version 0 of the [service directory](crate::ServiceDirectory), from `format_version` 4.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub directory_hash: Option<Digest>,
    /// The ceremonies of a production ledger, from `format_version` 4. The first is open at height 0, and each other
    /// opens when its predecessor's circuit is added. Without any, the ceremony of [`Circuit::FIRST`] is open.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ceremonies: Vec<PlannedCeremony>,
}

impl GenesisContent {
    /// Returns a production genesis with the default time limits and one `issuance_limit` for every bank.
    pub fn new(
        network_name: String,
        currency: Currency,
        issuance_limit: Amount,
        banks: [BankDescriptor; BANK_COUNT],
    ) -> Self {
        Self {
            format_version: RuleVersion::LATEST,
            network_name,
            currency,
            anchor_lifetime_ms: 3_600_000,
            max_clock_skew_ms: 2_000,
            freeze_interval_ms: 3_000,
            issuance_limits: [issuance_limit; BANK_COUNT],
            founding_banks: banks,
            test_network: None,
            directory_hash: None,
            ceremonies: Vec::new(),
        }
    }

    /// Returns the least block time between two blocks with routine holds: ten minutes, or less if the freeze interval is
    /// below its default.
    pub fn get_hold_interval_ms(&self) -> u64 {
        (200 * self.freeze_interval_ms).min(600_000)
    }

    fn validate_settings(&self) -> Result<(), GenesisError> {
        let check = |is_valid: bool, field, value: &dyn fmt::Debug, expected| {
            if is_valid {
                Ok(())
            } else {
                Err(GenesisError::InvalidField { field, value: format!("{value:?}"), expected })
            }
        };
        check(self.format_version.is_supported(), "format_version", &self.format_version.0, "1 to 4")?;
        let is_directory_allowed = self.directory_hash.is_none() || self.format_version >= RuleVersion::V4;
        check(is_directory_allowed, "directory_hash", &self.directory_hash, "none before format_version 4")?;
        if let [first, ..] = self.ceremonies[..] {
            let versions = Vec::from_iter(self.ceremonies.iter().map(|ceremony| ceremony.circuit_version));
            let is_allowed = self.format_version >= RuleVersion::V4 && self.test_network.is_none();
            check(is_allowed, "ceremonies", &versions, "none on a test network or before format_version 4")?;
            // The messages and the transcript of version 1 do not name their circuit.
            let min_version = CIRCUIT_VERSION + u8::from(first.circuit_hash != Circuit::FIRST.hash);
            let is_consecutive = first.circuit_version >= min_version
                && versions.is_sorted_by(|left, right| left.checked_add(1) == Some(*right));
            check(is_consecutive, "ceremonies", &versions, "consecutive versions, of which 1 is the first circuit")?;
        }
        if let Some(TestNetwork { circuits, .. }) = &self.test_network {
            let versions = Vec::from_iter(circuits.iter().map(|circuit| circuit.circuit_version));
            let is_ascending = versions.first() > Some(&0) && versions.is_sorted_by(|left, right| left < right);
            check(is_ascending, "the list of circuit versions", &versions, "ascending numbers from 1 to 255")?;
            let is_count_allowed = versions.len() == 1 || self.format_version >= RuleVersion::V4;
            check(is_count_allowed, "the list of circuit versions", &versions, "one before format_version 4")?;
        }
        let bank_names = self.founding_banks.iter().map(|descriptor| ("bank name", &descriptor.name));
        for (field, name) in bank_names.chain([("network_name", &self.network_name)]) {
            check(BankDescriptor::is_valid_name(name), field, name, "1 to 100 bytes of printable text")?;
        }
        let Currency { code, decimals } = &self.currency;
        let is_code_valid = code.len() == 3 && code.bytes().all(|byte| byte.is_ascii_uppercase());
        check(is_code_valid, "currency code", code, "three capital letters")?;
        check(*decimals <= Currency::MAX_DECIMALS, "currency decimals", decimals, "0 to 4")?;
        let (lifetime, skew, interval) = (self.anchor_lifetime_ms, self.max_clock_skew_ms, self.freeze_interval_ms);
        check((2_000..=86_400_000).contains(&lifetime), "anchor_lifetime_ms", &lifetime, "2 seconds to 24 hours")?;
        check((1..=10_000).contains(&skew), "max_clock_skew_ms", &skew, "1 to 10000")?;
        check(interval <= 60_000, "freeze_interval_ms", &interval, "at most 60000")
    }

    fn validate_banks(&self) -> Result<(), GenesisError> {
        let mut owners = BTreeMap::new();
        for (descriptor, expected) in self.founding_banks.iter().zip(BankId::ALL) {
            if descriptor.bank != expected {
                return Err(GenesisError::WrongBankNumber { actual: descriptor.bank, expected });
            }
            if let Some(first) = descriptor.list_key_ids().into_iter().find_map(|key| owners.insert(key, expected)) {
                return Err(GenesisError::RepeatedKey { first, second: expected });
            }
        }
        Ok(())
    }
}

/// The reason why a genesis is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    /// A setting is out of range.
    #[error("{field} is {value}, expected {expected}")]
    InvalidField { field: &'static str, value: String, expected: &'static str },
    /// The descriptors are not those of banks 1 to 7 in order.
    #[error("found the descriptor of bank {actual}, expected that of bank {expected}; each number must occur once")]
    WrongBankNumber { actual: BankId, expected: BankId },
    /// One key has two uses, so one signer could count twice.
    #[error("a key of bank {second} repeats a key of bank {first}")]
    RepeatedKey { first: BankId, second: BankId },
}

/// A validated genesis with its ledger id. Clones share the content.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "GenesisContent")]
pub struct Genesis {
    ledger_id: LedgerId,
    content: Arc<GenesisContent>,
    first_committee: Committee,
}

impl Genesis {
    /// Returns the hash of the content, which operators compare as its fingerprint.
    pub fn get_ledger_id(&self) -> LedgerId {
        self.ledger_id
    }

    pub(crate) fn get_first_committee(&self) -> &Committee {
        &self.first_committee
    }
}

impl TryFrom<GenesisContent> for Genesis {
    type Error = GenesisError;

    fn try_from(content: GenesisContent) -> Result<Self, GenesisError> {
        content.validate_settings()?;
        content.validate_banks()?;
        let mut hasher = Hasher::new("septet/genesis/v1");
        hasher.update_value(&content);
        // An absent field adds no bytes, so earlier genesis files keep their ids. The length of what follows the
        // content, 32 for the hash and 4 + 33n for the list, shows which fields are present.
        if let Some(directory_hash) = &content.directory_hash {
            hasher.update_value(directory_hash);
        }
        if !content.ceremonies.is_empty() {
            hasher.update_value(&content.ceremonies);
        }
        let ledger_id = LedgerId(hasher.finalize());
        Ok(Self {
            ledger_id,
            first_committee: Committee::new(ledger_id, &content.founding_banks),
            content: Arc::new(content),
        })
    }
}

impl Serialize for Genesis {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Serialize::serialize(&*self.content, serializer)
    }
}

impl Deref for Genesis {
    type Target = GenesisContent;

    fn deref(&self) -> &GenesisContent {
        &self.content
    }
}
