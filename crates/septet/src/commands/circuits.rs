//! The description of a ledger's circuits.

use septet_crypto::Digest;
use septet_ledger::{
    Sequence,
    view::{CeremonyOpening, CircuitHistory, PublicParameters},
};
use septet_proof::circuit::Circuit;
use serde::Serialize;
use std::{collections::BTreeMap, fmt};

#[derive(Serialize)]
struct AcceptedCircuit {
    circuit_version: u8,
    circuit_hash: Option<Digest>,
    proving_key_hash: Digest,
    is_supported: bool,
}

/// What `septet ceremony status` and `septet audit ledger` print.
#[derive(Serialize)]
pub struct CircuitReport {
    accepted: Vec<AcceptedCircuit>,
    /// The cutoff of each retired version.
    retired: BTreeMap<u8, Sequence>,
    open_ceremony: Option<CeremonyOpening>,
    next_version: Option<u8>,
}

pub fn describe_circuit(circuit_hash: Option<Digest>) -> String {
    match circuit_hash {
        Some(hash) if Circuit::find_supported(&hash).is_ok() => format!("circuit {hash}"),
        Some(hash) => format!("circuit {hash}, which this software lacks"),
        None => "a circuit that this software lacks".into(),
    }
}

impl CircuitReport {
    pub fn new(parameters: &PublicParameters, history: &CircuitHistory) -> Self {
        let accepted = parameters.circuits.iter().map(|circuit| AcceptedCircuit {
            circuit_version: circuit.circuit_version,
            circuit_hash: circuit.get_circuit_hash(),
            proving_key_hash: circuit.proving_key_hash,
            is_supported: circuit.get_circuit_hash().is_some_and(|hash| Circuit::find_supported(&hash).is_ok()),
        });
        Self {
            accepted: accepted.collect(),
            retired: history.retirements.clone(),
            open_ceremony: history.find_open_ceremony(&parameters.circuits),
            next_version: history.get_next_version(&parameters.circuits),
        }
    }
}

impl fmt::Display for CircuitReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (circuit_version, sequence) in &self.retired {
            writeln!(formatter, "Circuit version {circuit_version} is retired from sequence number {sequence}.")?;
        }
        for AcceptedCircuit { circuit_version, circuit_hash, proving_key_hash, .. } in &self.accepted {
            writeln!(formatter, "Circuit version {circuit_version} is accepted.")?;
            writeln!(formatter, "  {}\n  proving key {proving_key_hash}", describe_circuit(*circuit_hash))?;
        }
        if let Some(CeremonyOpening { circuit_version, circuit_hash, .. }) = self.open_ceremony {
            writeln!(formatter, "The ceremony of circuit version {circuit_version} is open.")?;
            writeln!(formatter, "  {}", describe_circuit(Some(circuit_hash)))?;
        }
        match self.next_version {
            Some(circuit_version) => write!(formatter, "The next circuit version is {circuit_version}."),
            None => write!(formatter, "All circuit versions are used."),
        }
    }
}
