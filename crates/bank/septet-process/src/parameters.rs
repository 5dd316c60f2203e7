//! The check of the proof parameters before a worker or validator starts.

use anyhow::{Context, Result, ensure};
use septet_config::{BankDirectory, files};
use septet_crypto::decode;
use septet_ledger::CircuitKind;
use septet_proof::{ProvingKey, VerifyingKey};

/// Fails if a verifying key in genesis is degenerate, or a stored proving key does not have the hash in its name.
///
/// Execution applies the same check to a verifying key from the ceremony.
pub(crate) fn verify_proof_parameters(directory: &BankDirectory) -> Result<()> {
    for circuit in directory.genesis.test_network.iter().flat_map(|network| &network.circuits) {
        let key: VerifyingKey = decode(&circuit.verifying_key).context("the genesis has invalid parameters")?;
        let (count, rule_version) = (key.get_input_count(), directory.genesis.format_version);
        ensure!(
            CircuitKind::find_by_input_count(count, rule_version).is_some(),
            "the genesis has a verifying key for {count} public inputs, which no operation of rule version \
             {rule_version} has"
        );
    }
    files::create_private_directory(&directory.get_parameters_directory())?;
    for entry in std::fs::read_dir(directory.get_parameters_directory())? {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == "proving-key") {
            let hash = ProvingKey::hash_bytes(&files::read_file(&path)?);
            let is_intact = path == directory.get_proving_key_path(&hash);
            ensure!(is_intact, "{} has hash {hash}; delete it, and a worker downloads it again", path.display());
        }
    }
    Ok(())
}
