//! Encrypts identity records so that the console can read its own from the ledger after a restore.

use septet_crypto::{AccountId, EscrowPoint};
use septet_escrow::IdentityCiphertext;
use septet_ledger::{Registration, Rejection};
use zeroize::Zeroizing;

use super::Console;
use crate::{ErrorCode, Result, model::IdentityRecord};

impl Console {
    async fn query_escrow_key(&self) -> Result<EscrowPoint> {
        let escrow_key = self.query_status().await?.parameters.escrow_key;
        escrow_key.ok_or_else(|| ErrorCode::Unavailable.with_message(Rejection::KeyNotReady))
    }

    fn read_identity_secret(&self) -> Result<Zeroizing<[u8; 32]>> {
        let sql = "SELECT identity_secret FROM console_state";
        self.storage.records.read(|connection| Ok(Zeroizing::new(connection.query_one(sql, (), |row| row.get(0))?)))
    }

    pub(super) async fn encrypt_identity(
        &self,
        account_id: AccountId,
        identity: &IdentityRecord,
    ) -> Result<IdentityCiphertext> {
        let escrow_key = self.query_escrow_key().await?;
        let ledger_id = self.genesis.get_ledger_id();
        let secret = self.read_identity_secret()?;
        IdentityCiphertext::encrypt_recoverably(identity, &escrow_key, ledger_id, account_id, &secret, &mut rand::rng())
            .map_err(|error| ErrorCode::InvalidInput.with_message(error))
    }

    /// Returns the record of `registration`, unless a database with another secret made it.
    pub(super) async fn recover_identity(
        &self,
        account_id: AccountId,
        registration: &Registration,
    ) -> Result<Option<IdentityRecord>> {
        let escrow_key = self.query_escrow_key().await?;
        let secret = self.read_identity_secret()?;
        Ok(registration.identity.recover_record(&escrow_key, self.genesis.get_ledger_id(), account_id, &secret))
    }
}
