//! Recovers the bank's key shares from the dealings on the ledger, and keeps the monthly ones that orders have used.

use super::Keyring;
use anyhow::{Context, Result, bail, ensure};
use septet_crypto::{BankId, Month};
use septet_escrow::{DecryptionKey, KeyShare};
use septet_evidence::LedgerSource;
use septet_ledger::view::{CertifiedMonthKeys, CompletedEpoch, GetEntries};
use septet_link::{Environment, run_blocking};
use septet_messages::validator::ValidatorClient;
use std::{collections::BTreeMap, sync::Arc};
use tokio::sync::OnceCell;

/// What a custodian needs to decrypt its share of any sharing.
#[derive(Clone)]
pub(super) struct ShareRecovery {
    pub bank: BankId,
    pub validator: ValidatorClient,
    pub keyring: Arc<dyn Keyring>,
}

/// One certified key state. Each change of the key state replaces this value, which erases its monthly shares.
pub(super) struct MonthShares {
    pub certified: Arc<CertifiedMonthKeys>,
    recovery: ShareRecovery,
    shares: BTreeMap<Month, OnceCell<Arc<KeyShare>>>,
}

impl ShareRecovery {
    /// Decrypts this bank's share of the escrow key or of a monthly key.
    pub async fn recover_share(&self, context: &impl Environment, current: &CompletedEpoch) -> Result<KeyShare> {
        let (bank, epoch, keyring) = (self.bank, current.key_set.epoch, self.keyring.clone());
        let is_receiver =
            |key: &DecryptionKey| key.get_encryption_key() == current.context.encryption_keys[bank.to_index()];
        let Some(key) = run_blocking(context, move || keyring.list_keys()).await?.into_iter().find(is_receiver) else {
            bail!(
                "the decryption key of epoch {epoch} is missing; `septet key restore` restores it from a backup, and \
                 a new operator gets its share from the next resharing"
            );
        };
        let query = GetEntries { sequences: current.dealing_sequences.clone(), certified_checkpoint: None };
        let entries = self.validator.query(query).await?.entries.into_iter();
        let dealings = Vec::from_iter(entries.filter_map(|entry| entry.operation.into_dealing()));
        let dealing_context = current.context.clone();
        let share = run_blocking(context, move || KeyShare::recover(&dealing_context, &dealings, bank, &key)).await?;
        ensure!(*share.get_key_set() == current.key_set, "the validator's dealings do not give the certified key set");
        Ok(share)
    }
}

impl MonthShares {
    pub fn new(certified: Arc<CertifiedMonthKeys>, recovery: ShareRecovery) -> Self {
        let sharings = certified.month_keys.get_sharings().iter();
        Self { shares: sharings.map(|sharing| (sharing.month, OnceCell::new())).collect(), certified, recovery }
    }

    /// Returns the share of `month` in the current epoch. The first call for a month verifies its five dealings.
    pub async fn obtain_share(&self, context: &impl Environment, month: Month) -> Result<Arc<KeyShare>> {
        let CertifiedMonthKeys { month_keys, epochs } = &*self.certified;
        let sharing = month_keys.find_sharing(&epochs.key_state, month).context("the month has no key")?;
        let recover_share = async || self.recovery.recover_share(context, &sharing).await.map(Arc::new);
        self.shares[&month].get_or_try_init(recover_share).await.cloned()
    }
}
