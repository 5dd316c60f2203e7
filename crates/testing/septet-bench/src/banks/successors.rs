//! The new keys of the `replace_keys` and `replace_bank` events. They derive from the workload's seed.

use crate::workload::{Action, Workload};
use anyhow::Result;
use rand::{SeedableRng, rngs::StdRng};
use septet_config::{
    BankDirectory, BankLayout, DescriptorFile, Membership, SecretName, SecretStore, Seed, create_bank, files,
    join_as_successor,
};
use septet_crypto::{BankId, SigningKey, hash_value};
use septet_devnet::Devnet;
use septet_escrow::ResultSecretKey;
use septet_ledger::{NewKeys, Role};
use std::path::{Path, PathBuf};

const SIGNING_KEY_NAMES: [SecretName; 5] = [
    SecretName::Link(Role::Validator),
    SecretName::Link(Role::Worker),
    SecretName::Link(Role::Custodian),
    SecretName::Link(Role::Console),
    SecretName::Approval,
];

/// Returns the directory of the new operator of `bank` in the network at `path`.
pub fn get_successor_path(path: &Path, bank: BankId) -> PathBuf {
    path.join(format!("successor-{bank}"))
}

fn derive_seed(workload: &Workload, bank: BankId, name: SecretName) -> Seed {
    let digest = hash_value("septet/bench-staged-key/v1", &(workload.seed, bank, format!("{name:?}")));
    SecretStore::generate_owned_seed(name, Some(bank), &mut StdRng::from_seed(digest.0))
}

/// Returns the public and the signing keys of a `replace_keys` event.
pub fn derive_staged_keys(workload: &Workload, bank: BankId) -> (NewKeys, Vec<SigningKey>) {
    let signers = SIGNING_KEY_NAMES.map(|name| SigningKey::from_seed(&derive_seed(workload, bank, name)));
    let [consensus_key, worker_key, custodian_key, console_key, approval_key] =
        signers.each_ref().map(|signer| Some(signer.get_public_key()));
    let result_key =
        Some(ResultSecretKey::from_seed(&derive_seed(workload, bank, SecretName::Result)).get_public_key());
    let keys = NewKeys {
        consensus_key,
        worker_key,
        custodian_key,
        console_key,
        approval_key,
        encryption_key: None,
        result_key,
    };
    (keys, signers.into())
}

/// Returns the public and the signing keys of a `replace_bank` event.
pub fn read_successor_keys(successor: &BankDirectory) -> Result<(NewKeys, Vec<SigningKey>)> {
    let descriptor = DescriptorFile::read(&successor.path.join(DescriptorFile::FILE_NAME))?.descriptor;
    let read_key = |name| Ok(SigningKey::from_seed(&*successor.secrets.read_seed(name)?));
    Ok((NewKeys::from(&descriptor), SIGNING_KEY_NAMES.into_iter().map(read_key).collect::<Result<_>>()?))
}

/// Stages the keys and creates the successors' directories that the events of `workload` need.
pub(super) fn prepare_replacements(devnet: &Devnet, workload: &Workload, layouts: &[BankLayout]) -> Result<()> {
    for event in &workload.events {
        match event.action {
            Action::ReplaceKeys { bank, .. } => {
                for name in SIGNING_KEY_NAMES.into_iter().chain([SecretName::Result]) {
                    devnet.get_bank(bank).secrets.stage_seed(name, &derive_seed(workload, bank, name))?;
                }
            }
            Action::ReplaceBank { bank, .. } => create_successor(devnet, workload, layouts[bank.to_index()].clone())?,
            _ => {}
        }
    }
    Ok(())
}

/// The successor has its predecessor's addresses, so that it keeps the emulated links, and no ledger data.
fn create_successor(devnet: &Devnet, workload: &Workload, layout: BankLayout) -> Result<()> {
    let bank = layout.config.bank;
    let (predecessor, path) = (devnet.get_bank(bank), get_successor_path(&devnet.path, bank));
    let mut rng = StdRng::from_seed(hash_value("septet/bench-successor/v1", &(workload.seed, bank)).0);
    create_bank(&path, &format!("Successor {bank}"), layout, &mut rng)?;
    let successor = join_as_successor(&path, &predecessor.genesis, predecessor.config.members.clone())?;
    septet_devnet::initialize_validator(&successor)?;
    for entry in predecessor.get_parameters_directory().read_dir()? {
        let entry = entry?;
        let copy_path = successor.get_parameters_directory().join(entry.file_name());
        files::write_public_file(&copy_path, &files::read_file(&entry.path())?)?;
    }
    Ok(())
}

/// Returns the directory of the operator of `bank` under the newest committee that any bank at `path` has recorded.
pub fn open_current_operator(path: &Path, bank: BankId) -> Result<BankDirectory> {
    let devnet = Devnet::open(path)?;
    let chains = devnet.banks.iter().map(|directory| &directory.committees);
    let committees = chains.max_by_key(|chain| chain.get_changes().len()).expect("a devnet has seven banks").clone();
    let successor_path = get_successor_path(path, bank);
    if successor_path.exists() {
        let successor = BankDirectory { committees: committees.clone(), ..BankDirectory::open(&successor_path)? };
        if matches!(successor.find_membership(Role::Console)?, Membership::Current(_)) {
            return Ok(successor);
        }
    }
    Ok(BankDirectory { committees, ..devnet.get_bank(bank).clone() })
}
