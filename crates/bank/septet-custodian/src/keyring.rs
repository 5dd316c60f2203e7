//! The custodian's access to its decryption keys.

use anyhow::Result;
use parking_lot::Mutex;
use septet_config::SecretStore;
use septet_escrow::{DecryptionKey, EncryptionKey};

/// A store of decryption keys. An operator may add a key while the custodian runs.
pub trait Keyring: Send + Sync {
    /// Returns the keys, oldest first.
    fn list_keys(&self) -> Result<Vec<DecryptionKey>>;

    /// Destroys the key whose public half is `encryption_key`.
    fn destroy_key(&self, encryption_key: &EncryptionKey) -> Result<()>;
}

impl Keyring for SecretStore {
    fn list_keys(&self) -> Result<Vec<DecryptionKey>> {
        Ok(self.list_decryption_keys()?.into_iter().map(|file| file.key).collect())
    }

    fn destroy_key(&self, encryption_key: &EncryptionKey) -> Result<()> {
        let files = self.list_decryption_keys()?;
        files.iter().filter(|file| file.key.get_encryption_key() == *encryption_key).try_for_each(|file| file.destroy())
    }
}

/// The keyring of a simulated custodian.
impl Keyring for Mutex<Vec<DecryptionKey>> {
    fn list_keys(&self) -> Result<Vec<DecryptionKey>> {
        Ok(self.lock().clone())
    }

    fn destroy_key(&self, encryption_key: &EncryptionKey) -> Result<()> {
        self.lock().retain(|key| key.get_encryption_key() != *encryption_key);
        Ok(())
    }
}
