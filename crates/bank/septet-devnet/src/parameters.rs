//! The proof parameters of a test network, which one process generates.

use anyhow::{Context, Result};
use rayon::prelude::*;
use septet_config::{BankDirectory, files};
use septet_ledger::CircuitParameters;
use septet_proof::{ProvingKey, Trapdoor, circuit::Circuit, generate_circuit_test_parameters};

/// The parameters of each circuit of a test network, each with its encoded proving key.
pub struct TestParameters(Vec<(CircuitParameters, Vec<u8>)>);

impl TestParameters {
    /// Generates the parameters of [`Circuit::INITIAL`] from random trapdoors, which it erases.
    pub fn generate() -> Self {
        Self::from_keys(Circuit::INITIAL, |circuit, _| {
            generate_circuit_test_parameters(&(circuit.synthesize_system)(), &Trapdoor::generate(&mut rand::rng()))
        })
    }

    /// Calls `generate_key` for each of `circuits` and its version, in parallel.
    pub fn from_keys(circuits: &[(u8, Circuit)], generate_key: impl Fn(Circuit, u8) -> ProvingKey + Sync) -> Self {
        let encode_key = |&(circuit_version, circuit): &(u8, Circuit)| {
            let (parameters, bytes) = CircuitParameters::encode_proving_key(&generate_key(circuit, circuit_version));
            (CircuitParameters { circuit_version, ..parameters }, bytes)
        };
        Self(circuits.par_iter().map(encode_key).collect())
    }

    /// Lists the parameters that a ledger certifies.
    pub fn list_circuits(&self) -> Vec<CircuitParameters> {
        self.0.iter().map(|(circuit, _)| circuit.clone()).collect()
    }

    /// Gives `banks` the proving key of `circuit`, if it is among these parameters.
    ///
    /// The banks' files are hard links to one copy. No process changes a key file in place.
    pub fn install_key(&self, circuit: &CircuitParameters, banks: &[BankDirectory]) -> Result<()> {
        let hash = &circuit.proving_key_hash;
        let key = self.0.iter().find(|(other, _)| other.proving_key_hash == *hash);
        let mut paths = banks.iter().map(|bank| bank.get_proving_key_path(hash)).filter(|path| !path.exists());
        let (Some((_, bytes)), Some(first_path)) = (key, paths.next()) else { return Ok(()) };
        files::write_public_file(&first_path, bytes)?;
        paths.try_for_each(|path| {
            std::fs::hard_link(&first_path, &path).with_context(|| format!("cannot create {}", path.display()))
        })
    }
}
