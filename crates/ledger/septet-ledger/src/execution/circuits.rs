//! The rules that open a ceremony, add its circuit and retire another.

use super::{LedgerState, state::require};
use crate::{CircuitKind, CircuitParameters, Genesis, PlannedCeremony, Rejection, RuleVersion, Sequence};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{BANK_COUNT, BankId, Digest};
use septet_proof::{CIRCUIT_VERSION, VerifyingKey, circuit::Circuit};
use serde::Serialize;
use std::{collections::BTreeMap, sync::Arc};

/// The most that one bank may post for one ceremony. It covers five contributions to each phase of the largest circuit,
/// which an honest bank posts if it loses every race.
const MAX_CEREMONY_BYTES: u64 = 256 << 20;
/// The same before rule version 4, which has no sweep circuit.
const MAX_CEREMONY_BYTES_BEFORE_V4: u64 = 128 << 20;
/// The least that a part counts toward [`MAX_CEREMONY_BYTES`], which bounds the number of parts.
const MIN_CEREMONY_PART_BYTES: u64 = 4 << 10;

/// What a ceremony is for, and where its messages begin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct CeremonyOpening {
    /// The version that the ceremony's parameters get.
    pub circuit_version: u8,
    /// The hash of the constraint system.
    pub circuit_hash: Digest,
    /// The first entry that can belong to the ceremony.
    pub first_sequence: Sequence,
}

impl CeremonyOpening {
    /// The ceremony that is open at a genesis without parameters and without planned ceremonies.
    pub const FIRST: Self =
        Self { circuit_version: CIRCUIT_VERSION, circuit_hash: Circuit::FIRST.hash, first_sequence: Sequence(0) };
}

/// The changes to the circuits since rule version 2. The accepted circuits are among the public parameters.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct CircuitHistory {
    /// The ceremonies that resolutions and the plan in the genesis have opened, oldest first.
    pub ceremonies: Vec<CeremonyOpening>,
    /// For each retired version, the entry of its resolution. No later entry is a payment with that version.
    pub retirements: BTreeMap<u8, Sequence>,
}

impl CircuitHistory {
    pub(super) fn new(genesis: &Genesis) -> Self {
        let first = genesis.ceremonies.first().map(|&PlannedCeremony { circuit_version, circuit_hash }| {
            CeremonyOpening { circuit_version, circuit_hash, first_sequence: Sequence(0) }
        });
        Self { ceremonies: Vec::from_iter(first), retirements: BTreeMap::new() }
    }

    /// Returns the ceremony that was opened last.
    pub fn get_newest_ceremony(&self) -> CeremonyOpening {
        self.ceremonies.last().copied().unwrap_or(CeremonyOpening::FIRST)
    }

    /// Returns the ceremony that takes messages, given the `accepted` circuits.
    pub fn find_open_ceremony(&self, accepted: &[CircuitParameters]) -> Option<CeremonyOpening> {
        let Some(&newest) = self.ceremonies.last() else {
            return accepted.is_empty().then_some(CeremonyOpening::FIRST);
        };
        self.list_added_versions(accepted).all(|version| version != newest.circuit_version).then_some(newest)
    }

    /// Returns the version of the next ceremony, given the `accepted` circuits, or `None` if all versions are used.
    ///
    /// No version is used twice, so a verified proof stays valid, and a withheld resolution cannot reopen a ceremony.
    pub fn get_next_version(&self, accepted: &[CircuitParameters]) -> Option<u8> {
        self.list_added_versions(accepted).fold(self.get_newest_ceremony().circuit_version, u8::max).checked_add(1)
    }

    fn list_added_versions(&self, accepted: &[CircuitParameters]) -> impl Iterator<Item = u8> {
        accepted.iter().map(|circuit| circuit.circuit_version).chain(self.retirements.keys().copied())
    }
}

impl LedgerState {
    pub(super) fn get_circuit_kind(&self, circuit_version: u8) -> Result<CircuitKind, Rejection> {
        match self.parameters.get_circuit(circuit_version) {
            Some(circuit) => Ok(circuit.get_kind()),
            None if self.extension.circuits.retirements.contains_key(&circuit_version) => {
                Err(Rejection::RetiredCircuit)
            }
            None => Err(Rejection::UnknownCircuit),
        }
    }

    fn find_open_ceremony(&self) -> Option<CeremonyOpening> {
        self.extension.circuits.find_open_ceremony(&self.parameters.circuits)
    }

    /// Supersedes a ceremony that is still open.
    pub(super) fn open_ceremony(&mut self, circuit_version: u8, circuit_hash: Digest) -> Result<(), Rejection> {
        let expected_version = self.extension.circuits.get_next_version(&self.parameters.circuits);
        require(expected_version == Some(circuit_version), Rejection::WrongCircuitVersion)?;
        self.start_ceremony(circuit_version, circuit_hash);
        Ok(())
    }

    fn start_ceremony(&mut self, circuit_version: u8, circuit_hash: Digest) {
        let first_sequence = Sequence(self.get_next_sequence().0 + 1);
        let opening = CeremonyOpening { circuit_version, circuit_hash, first_sequence };
        Arc::make_mut(&mut self.extension.circuits).ceremonies.push(opening);
        self.ceremony_byte_counts = [0; BANK_COUNT];
    }

    pub(super) fn count_ceremony_part(&mut self, bank: BankId, part: &[u8]) -> Result<(), Rejection> {
        let byte_count = self.ceremony_byte_counts[bank.to_index()] + MIN_CEREMONY_PART_BYTES.max(part.len() as u64);
        let max_byte_count =
            if self.get_rule_version() >= RuleVersion::V4 { MAX_CEREMONY_BYTES } else { MAX_CEREMONY_BYTES_BEFORE_V4 };
        require(self.find_open_ceremony().is_some() && byte_count <= max_byte_count, Rejection::CeremonyClosed)?;
        self.ceremony_byte_counts[bank.to_index()] = byte_count;
        Ok(())
    }

    /// Closes the open ceremony. If `genesis` has planned that one and a successor, the successor opens.
    pub(super) fn add_circuit(&mut self, genesis: &Genesis, circuit: &CircuitParameters) -> Result<(), Rejection> {
        require(self.parameters.get_circuit(circuit.circuit_version).is_none(), Rejection::InvalidResolution)?;
        let key: VerifyingKey =
            septet_crypto::decode(&circuit.verifying_key).map_err(|_| Rejection::InvalidResolution)?;
        let kind = CircuitKind::find_by_input_count(key.get_input_count(), self.get_rule_version());
        require(kind.is_some(), Rejection::InvalidResolution)?;
        if self.get_rule_version() >= RuleVersion::V2 {
            let expected = self.find_open_ceremony().map(|opening| (opening.circuit_version, opening.circuit_hash));
            require(expected == Some((circuit.circuit_version, key.get_circuit_hash())), Rejection::NoSuchCeremony)?;
        } else {
            // The first release cannot decode the key of another circuit.
            require(key.get_circuit_hash() == Circuit::FIRST.hash, Rejection::InvalidResolution)?;
        }
        Arc::make_mut(&mut self.parameters).circuits.push(circuit.clone());
        let completed =
            PlannedCeremony { circuit_version: circuit.circuit_version, circuit_hash: key.get_circuit_hash() };
        if let Some(&[_, next]) = genesis.ceremonies.array_windows().find(|[planned, _]| *planned == completed) {
            // The completed ceremony had the highest version so far, and the plan's versions are consecutive.
            self.start_ceremony(next.circuit_version, next.circuit_hash);
        }
        Ok(())
    }

    /// Applies to the next entry, within the same block too.
    pub(super) fn retire_circuit(&mut self, circuit_version: u8) -> Result<(), Rejection> {
        let has_other_circuit = |kind| {
            let mut circuits = self.parameters.circuits.iter();
            circuits.any(|circuit| circuit.circuit_version != circuit_version && circuit.get_kind() == kind)
        };
        // A note can be absorbed into a state, but only an account circuit can spend a state.
        let has_successor = match self.get_circuit_kind(circuit_version)? {
            CircuitKind::Payment => {
                let has_month_key = self.find_month_key(self.checkpoint.anchor.time_ms).is_some();
                has_other_circuit(CircuitKind::Payment) || has_other_circuit(CircuitKind::Account) && has_month_key
            }
            CircuitKind::Account => has_other_circuit(CircuitKind::Account),
            CircuitKind::Sweep => true,
        };
        require(has_successor, Rejection::LastCircuit)?;
        let sequence = self.get_next_sequence();
        Arc::make_mut(&mut self.parameters).circuits.retain(|circuit| circuit.circuit_version != circuit_version);
        Arc::make_mut(&mut self.extension.circuits).retirements.insert(circuit_version, sequence);
        Ok(())
    }
}
