//! Encrypts identity records so that the console can read its own from the ledger after a restore.
//!
//! The randomness derives from a secret in the database, the account, and the second of the ledger's newest block. The
//! console publishes one record per account, and after a restore the ledger's time has advanced, so no seed repeats.

use rayon::prelude::*;
use septet_crypto::{AccountId, EscrowPoint, hash_value};
use septet_escrow::IdentityCiphertext;
use septet_ledger::{Registration, Rejection, view::LedgerStatus};
use zeroize::Zeroizing;

use super::Console;
use crate::{ErrorCode, Result, model::IdentityRecord, time::MINUTE_MS};

/// The record of a registration that took longer to commit is not recovered.
const MAX_COMMIT_DELAY_SECONDS: u64 = 3600;
/// Nearly every registration commits within this time, so it is searched first and on one thread.
const USUAL_COMMIT_DELAY_SECONDS: u64 = 8;

struct IdentitySecret {
    bytes: Zeroizing<[u8; 32]>,
    created_ms: u64,
}

impl IdentitySecret {
    fn derive_seed(&self, account_id: AccountId, second: u64) -> Zeroizing<[u8; 32]> {
        Zeroizing::new(hash_value("septet/console/identity-seed/v1", &(&*self.bytes, account_id, second)).0)
    }
}

fn get_escrow_key(status: &LedgerStatus) -> Result<EscrowPoint> {
    status.parameters.escrow_key.ok_or_else(|| ErrorCode::Unavailable.with_message(Rejection::KeyNotReady))
}

impl Console {
    fn read_identity_secret(&self) -> Result<IdentitySecret> {
        self.storage.records.read(|connection| {
            Ok(connection.query_one("SELECT identity_secret, identity_secret_ms FROM console_state", (), |row| {
                Ok(IdentitySecret { bytes: Zeroizing::new(row.get(0)?), created_ms: row.get(1)? })
            })?)
        })
    }

    pub(super) async fn encrypt_identity(
        &self,
        account_id: AccountId,
        identity: &IdentityRecord,
    ) -> Result<IdentityCiphertext> {
        let status = self.query_status().await?;
        let second = status.certified_checkpoint.checkpoint.time_ms / 1000;
        let seed = self.read_identity_secret()?.derive_seed(account_id, second);
        let ledger_id = self.genesis.get_ledger_id();
        IdentityCiphertext::encrypt_with_seed(identity, &get_escrow_key(&status)?, ledger_id, account_id, &seed)
            .map_err(|error| ErrorCode::InvalidInput.with_message(error))
    }

    /// Returns the record of `registration`, unless a database with another secret made it.
    pub(super) async fn recover_identity(
        &self,
        account_id: AccountId,
        registration: &Registration,
        committed_ms: u64,
    ) -> Result<Option<IdentityRecord>> {
        let secret = self.read_identity_secret()?;
        // The margin allows for the difference between the console's clock and the ledger's.
        if committed_ms + MINUTE_MS < secret.created_ms {
            return Ok(None);
        }
        let escrow_key = get_escrow_key(&self.query_status().await?)?;
        let decrypt_record = |delay_seconds: u64| {
            let seed = secret.derive_seed(account_id, (committed_ms / 1000).saturating_sub(delay_seconds));
            registration.identity.decrypt_with_seed(&escrow_key, &seed)
        };
        let long_delays = (USUAL_COMMIT_DELAY_SECONDS..MAX_COMMIT_DELAY_SECONDS).into_par_iter();
        Ok(tokio::task::block_in_place(|| {
            (0..USUAL_COMMIT_DELAY_SECONDS)
                .find_map(decrypt_record)
                .or_else(|| long_delays.find_map_any(decrypt_record))
        }))
    }
}
