//! A bank's secret keys: one file each, so that a machine holds only the keys of its role.

use crate::files;
use anyhow::{Context, Result, ensure};
use rand::CryptoRng;
use septet_crypto::{BankId, SigningKey, hash_value};
use septet_escrow::{DecryptionKey, ResultSecretKey};
use septet_ledger::{BankDescriptor, KeyId, Role};
use std::path::{Path, PathBuf};
use zeroize::Zeroizing;

/// The 32 random bytes from which a secret key derives.
pub type Seed = Zeroizing<[u8; 32]>;

/// The start of a secret file. A checksum and the seed follow, with 32 bytes each.
const FILE_HEADER: &[u8] = b"septet-secret-v2\n";
/// The start of a secret file of 0.1.0 and 0.2.0. Only the seed follows.
pub(crate) const VERSION_1_HEADER: &[u8] = b"septet-secret-v1\n";

/// One of the keys that a bank generates for itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SecretName {
    /// The signing key of a role's processes.
    Link(Role),
    /// The console's key for approvals, registrations, deposits and blame.
    Approval,
    /// The custodian's key for its shares in dealings.
    Decryption,
    /// The console's key for decryption shares and stored results.
    Result,
}

/// The `secrets` directory of a bank.
#[derive(Clone, Debug)]
pub struct SecretStore {
    directory: PathBuf,
}

impl SecretStore {
    /// Returns the store inside `bank_directory`.
    pub fn new(bank_directory: &Path) -> Self {
        Self { directory: bank_directory.join("secrets") }
    }

    /// Returns the directory with the secrets that the processes of `role` need.
    pub fn get_role_directory(&self, role: Role) -> PathBuf {
        self.directory.join(role.to_string())
    }

    /// Returns the file of `name`.
    pub fn get_path(&self, name: SecretName) -> PathBuf {
        let (role, file_name) = match name {
            SecretName::Link(role) => (role, "signing.key"),
            SecretName::Approval => (Role::Console, "approval.key"),
            SecretName::Decryption => (Role::Custodian, "decryption.key"),
            SecretName::Result => (Role::Console, "result.key"),
        };
        self.get_role_directory(role).join(file_name)
    }

    /// Returns the file with the workers' Oblivious HTTP keys.
    pub fn get_gateway_keys_path(&self) -> PathBuf {
        self.get_role_directory(Role::Worker).join("gateway.keys")
    }

    /// Lists the files in `directory`, without those that an interrupted write has left.
    pub fn list_key_files(directory: &Path) -> Result<Vec<PathBuf>> {
        Ok(files::list_files(directory)?.into_iter().filter(|path| !files::is_temporary_file(path)).collect())
    }

    /// Returns the content of the secret file of `seed`.
    pub(crate) fn encode_seed(seed: &Seed) -> Zeroizing<Vec<u8>> {
        let checksum = hash_value("septet/secret-checksum/v1", &**seed);
        Zeroizing::new([FILE_HEADER, &checksum.0, seed.as_slice()].concat())
    }

    /// Returns the seed in the `content` of a secret file, unless that is damaged.
    pub fn decode_seed(content: &[u8]) -> Option<Seed> {
        let (prefix, seed) = content.split_last_chunk().map(|(prefix, seed)| (prefix, Seed::new(*seed)))?;
        (prefix == VERSION_1_HEADER || *Self::encode_seed(&seed) == content).then_some(seed)
    }

    /// Returns whether `path` is a secret file of version 1, in which only the public key shows a changed bit.
    pub fn lacks_checksum(path: &Path) -> bool {
        std::fs::read(path).is_ok_and(|content| Zeroizing::new(content).starts_with(VERSION_1_HEADER))
    }

    /// Reads the secret file at `path`. It refuses a file that other users can access.
    pub fn read_seed_file(path: &Path) -> Result<Seed> {
        files::check_private_file(path)?;
        let content = Zeroizing::new(files::read_file(path)?);
        Self::decode_seed(&content).with_context(|| {
            format!("{} is damaged, or is no secret file; move it away, and restore or replace the key", path.display())
        })
    }

    /// Writes `seed` to a secret file at `path`.
    pub fn write_seed_file(path: &Path, seed: &Seed) -> Result<()> {
        files::write_private_file(path, &Self::encode_seed(seed))
    }

    /// Generates a seed.
    pub fn generate_seed(rng: &mut impl CryptoRng) -> Seed {
        let mut seed = Seed::default();
        rng.fill_bytes(seed.as_mut());
        seed
    }

    /// Generates the seed of a key `name` that only `owner` can take. The `owner` of a court's key is `None`.
    pub fn generate_owned_seed(name: SecretName, owner: Option<BankId>, rng: &mut impl CryptoRng) -> Seed {
        loop {
            let seed = Self::generate_seed(rng);
            let key_id = match name {
                SecretName::Link(_) | SecretName::Approval => {
                    KeyId::new(&SigningKey::from_seed(&seed).get_public_key())
                }
                SecretName::Decryption => KeyId::new(&DecryptionKey::from_seed(&seed).get_encryption_key()),
                SecretName::Result => KeyId::new(&ResultSecretKey::from_seed(&seed).get_public_key()),
            };
            if key_id.get_owner() == owner {
                return seed;
            }
        }
    }

    /// Reads the seed of `name`.
    pub fn read_seed(&self, name: SecretName) -> Result<Seed> {
        Self::read_seed_file(&self.get_path(name))
    }

    /// Reads the key with which the processes of `role` sign and authenticate.
    pub fn read_signing_key(&self, role: Role) -> Result<SigningKey> {
        Ok(SigningKey::from_seed(&*self.read_seed(SecretName::Link(role))?))
    }

    /// Reads the approval key.
    pub fn read_approval_key(&self) -> Result<SigningKey> {
        Ok(SigningKey::from_seed(&*self.read_seed(SecretName::Approval)?))
    }

    /// Reads the decryption key.
    pub fn read_decryption_key(&self) -> Result<DecryptionKey> {
        Ok(DecryptionKey::from_seed(&*self.read_seed(SecretName::Decryption)?))
    }

    /// Reads the result key.
    pub fn read_result_key(&self) -> Result<ResultSecretKey> {
        Ok(ResultSecretKey::from_seed(&*self.read_seed(SecretName::Result)?))
    }

    /// Generates and stores every key of a new bank, and returns their public halves.
    pub(crate) fn generate_keys(&self, bank: BankId, name: &str, rng: &mut impl CryptoRng) -> Result<BankDescriptor> {
        for directory in Role::ALL.map(|role| self.get_role_directory(role)) {
            let has_keys = directory.exists() && !Self::list_key_files(&directory)?.is_empty();
            ensure!(!has_keys, "{} has files; existing keys are never replaced", directory.display());
        }
        Role::ALL.into_iter().try_for_each(|role| files::create_private_directory(&self.get_role_directory(role)))?;
        let other_names = [SecretName::Approval, SecretName::Decryption, SecretName::Result];
        for name in Role::ALL.map(SecretName::Link).into_iter().chain(other_names) {
            Self::write_seed_file(&self.get_path(name), &Self::generate_owned_seed(name, Some(bank), rng))?;
        }
        let read_public_key = |role| self.read_signing_key(role).map(|key| key.get_public_key());
        Ok(BankDescriptor {
            bank,
            name: name.to_owned(),
            consensus_key: read_public_key(Role::Validator)?,
            worker_key: read_public_key(Role::Worker)?,
            custodian_key: read_public_key(Role::Custodian)?,
            console_key: read_public_key(Role::Console)?,
            approval_key: self.read_approval_key()?.get_public_key(),
            encryption_key: self.read_decryption_key()?.get_encryption_key(),
            result_key: self.read_result_key()?.get_public_key(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{fs, os::unix::fs::PermissionsExt};

    #[test]
    fn keeps_existing_keys_and_refuses_exposed_ones() {
        let directory = tempfile::tempdir().unwrap();
        let store = SecretStore::new(directory.path());
        let descriptor = store.generate_keys(BankId::ALL[0], "Bank 1", &mut rand::rng()).unwrap();
        assert!(store.generate_keys(BankId::ALL[0], "Bank 1", &mut rand::rng()).is_err());
        assert_eq!(store.read_approval_key().unwrap().get_public_key(), descriptor.approval_key);

        fs::set_permissions(store.get_path(SecretName::Approval), fs::Permissions::from_mode(0o644)).unwrap();
        assert!(store.read_approval_key().unwrap_err().to_string().contains("has mode 644"));
    }
}
