//! The values of a wallet that never change.

use crate::directory::NETWORK_FILE_NAME;
use crate::{Result, WalletError};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_account::{Keys, Mnemonic};
use septet_crypto::{AccountKey, Address, BankId, LedgerId};
use septet_ledger::{Genesis, NetworkFile};
use std::sync::Arc;
use zeroize::{Zeroize as _, Zeroizing};

/// The content of the seed file.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Seed {
    pub phrase: String,
    /// The BIP-39 seed of `phrase`, which takes milliseconds to derive.
    pub bytes: [u8; 64],
    pub ledger_id: LedgerId,
    pub home_bank: BankId,
}

impl Seed {
    pub fn from_mnemonic(mnemonic: &Mnemonic, ledger_id: LedgerId, home_bank: BankId) -> Self {
        Self { phrase: mnemonic.to_string(), bytes: mnemonic.to_seed(""), ledger_id, home_bank }
    }
}

impl Drop for Seed {
    fn drop(&mut self) {
        self.phrase.zeroize();
        self.bytes.zeroize();
    }
}

/// A wallet's keys and its ledger.
pub struct Profile {
    seed: Seed,
    pub(crate) keys: Arc<Keys>,
    /// The network file as of the time when the wallet was opened.
    pub(crate) network_file: Arc<NetworkFile>,
}

impl Profile {
    pub(crate) fn new(seed: Seed, network_file: Arc<NetworkFile>) -> Result<Self> {
        let (actual, expected) = (network_file.genesis.get_ledger_id(), seed.ledger_id);
        if actual != expected {
            let message = format!("{NETWORK_FILE_NAME} is of ledger {actual}, expected {expected}");
            return Err(WalletError::InvalidInput(message));
        }
        Ok(Self { keys: Arc::new(Keys::derive(&seed.bytes, seed.home_bank)), seed, network_file })
    }

    pub(crate) fn get_seed(&self) -> &Seed {
        &self.seed
    }

    /// Returns the ledger's genesis.
    pub fn get_genesis(&self) -> &Genesis {
        &self.network_file.genesis
    }

    /// Returns the hash of the genesis.
    pub fn get_ledger_id(&self) -> LedgerId {
        self.seed.ledger_id
    }

    /// Returns the bank that registers the account.
    pub fn get_home_bank(&self) -> BankId {
        self.seed.home_bank
    }

    /// Returns the home bank's name in the newest committee of the network file.
    pub fn find_home_bank_name(&self) -> Result<String> {
        let committees = self.network_file.verify_committees().map_err(WalletError::from_invalid_input)?;
        Ok(committees.get_newest().get_bank(self.get_home_bank()).name.clone())
    }

    /// Returns the value that the home bank needs for the registration.
    pub fn get_account_key(&self) -> AccountKey {
        self.keys.get_spending_key().derive_account_key()
    }

    /// Returns the account's permanent address.
    pub fn get_address(&self) -> Address {
        self.keys.get_address()
    }

    /// Returns the words from which anyone can restore and spend the account. A wallet in memory has none.
    pub fn expose_seed_phrase(&self) -> &str {
        &self.seed.phrase
    }

    /// Returns the key of a file that belongs to this wallet. Each `purpose` has its own.
    pub fn derive_file_key(&self, purpose: &str) -> Zeroizing<[u8; 32]> {
        self.keys.derive_file_key(purpose)
    }
}
