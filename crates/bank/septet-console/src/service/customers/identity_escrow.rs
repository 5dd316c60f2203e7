//! Encrypts identity records so that the console can read its own from the ledger after a restore.

use septet_crypto::{AccountId, EscrowPoint};
use septet_escrow::IdentityCiphertext;
use septet_ledger::{Registration, Rejection};
use zeroize::Zeroizing;

use super::Customers;
use crate::{ErrorCode, Result, model::IdentityRecord, storage::query_rows};

impl Customers {
    async fn query_escrow_key(&self) -> Result<EscrowPoint> {
        let escrow_key = self.ledger.query_status().await?.parameters.escrow_key;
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

    /// Returns the record of `registration`, unless it was made with a secret that this database has never had.
    pub async fn recover_identity(
        &self,
        account_id: AccountId,
        registration: &Registration,
    ) -> Result<Option<IdentityRecord>> {
        let escrow_key = self.query_escrow_key().await?;
        let sql = "SELECT secret FROM identity_secrets";
        let read_secret = |row: &rusqlite::Row<'_>| row.get::<_, [u8; 32]>(0).map(Zeroizing::new);
        let secrets = self.storage.records.read(|connection| query_rows(connection, sql, (), read_secret))?;
        let ledger_id = self.genesis.get_ledger_id();
        Ok(secrets
            .iter()
            .find_map(|secret| registration.identity.recover_record(&escrow_key, ledger_id, account_id, secret)))
    }
}
