//! Follows the certified key state: deals the escrow key and the monthly keys, recovers the escrow share,
//! and destroys replaced keys.
//!
//! Every step depends only on the ledger and the keyring, so a restart at any point is safe. A custodian that
//! restarts after dealing may deal again. The ledger keeps whichever dealing it orders first.

use super::month_shares::{MonthShares, ShareRecovery};
use super::{CurrentMonthShares, CurrentShare, CustodianSettings, Keyring};
use anyhow::{Context, Result, ensure};
use septet_crypto::{BankId, Month};
use septet_escrow::{Dealing, DealingContext, DecryptionKey, KeyShare};
use septet_evidence::{ApprovedKeys, LedgerSource, fetch_month_keys, fetch_resolutions};
use septet_ledger::view::{CertifiedKeyState, CertifiedMonthKeys, CompletedEpoch, GetRules, GetStatus, KeyState};
use septet_ledger::{BankAction, Operation, Rejection, RuleVersion, SignedAction, format_month};
use septet_link::{Environment, run_blocking};
use septet_messages::validator::ValidatorClient;
use septet_messages::worker::{SubmitError, WorkerPool};
use std::{convert::Infallible, sync::Arc, time::Duration};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// After this long without a result, the key state is read again before the dealing is resubmitted.
const SUBMIT_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) struct KeyManager<E> {
    context: E,
    settings: CustodianSettings,
    validator: ValidatorClient,
    workers: WorkerPool,
    recovery: ShareRecovery,
    share: CurrentShare,
    month_shares: CurrentMonthShares,
    certified: Option<Arc<CertifiedMonthKeys>>,
    dealing: Option<(DealingContext, Operation)>,
}

impl<E: Environment> KeyManager<E> {
    pub fn new(
        context: E,
        settings: CustodianSettings,
        validator: ValidatorClient,
        workers: WorkerPool,
        keyring: Arc<dyn Keyring>,
        share: CurrentShare,
        month_shares: CurrentMonthShares,
    ) -> Self {
        let recovery = ShareRecovery { bank: settings.bank, validator: validator.clone(), keyring };
        Self { context, settings, validator, workers, recovery, share, month_shares, certified: None, dealing: None }
    }

    pub async fn follow_ledger(mut self) -> Infallible {
        let mut previous_error = None;
        loop {
            let error = self.reconcile_state().await.err().map(|error| format!("{error:#}"));
            if let Some(error) = error.as_ref().filter(|_| error != previous_error) {
                tracing::warn!(error, "key management is delayed");
            }
            previous_error = error;
            self.context.sleep(POLL_INTERVAL).await;
        }
    }

    async fn reconcile_state(&mut self) -> Result<()> {
        let (certified, time_ms) = self.refresh_key_state().await?;
        if let Some(current) = certified.epochs.key_state.get_current() {
            self.update_escrow_share(current).await?;
        }
        let dealing_result = self.deal_open_sharing(&certified, time_ms).await;
        // A restored backup can bring a replaced key back at any time, also while this bank cannot deal.
        let (keyring, bank) = (self.recovery.keyring.clone(), self.settings.bank);
        let destroy_keys = move || destroy_replaced_keys(&*keyring, &certified.epochs.key_state, bank);
        dealing_result.and(run_blocking(&self.context, destroy_keys).await)
    }

    /// Submits a dealing if a sharing needs one from this bank at block time `time_ms`.
    async fn deal_open_sharing(&mut self, certified: &CertifiedMonthKeys, time_ms: u64) -> Result<()> {
        let (key_state, month_keys, bank) = (&certified.epochs.key_state, &certified.month_keys, self.settings.bank);
        let has_month_keys = certified.epochs.month_keys_hash.is_some()
            || self.validator.query(GetRules).await?.require_version(RuleVersion::V4).is_ok();
        let reshare_count = month_keys.count_keys_to_reshare(key_state);
        if has_month_keys {
            metrics::gauge!("septet_custodian_month_keys")
                .set(month_keys.schedule.count_remaining_keys(time_ms) as f64);
            metrics::gauge!("septet_custodian_month_keys_to_reshare").set(reshare_count as f64);
        }
        // The month comes first, so a new ledger has the current month's key as soon as it accepts registrations.
        let month_sharing = month_keys.find_open_sharing(key_state, time_ms).filter(|_| has_month_keys);
        let escrow_sharing = key_state.open.clone().filter(|_| reshare_count == 0);
        let sharings =
            [month_sharing.map(|(month, open)| (Some(month), open)), escrow_sharing.map(|open| (None, open))];
        if let Some((month, open)) =
            sharings.into_iter().flatten().find(|(_, open)| open.generation.needs_dealing(bank))
        {
            let context = open.generation.get_context();
            ensure!(
                !key_state.is_bad_dealer(bank, context.epoch),
                "this bank's custodian key has signed an invalid dealing in epoch {}",
                context.epoch
            );
            self.submit_dealing(certified, month, context).await?;
        }
        Ok(())
    }

    /// Returns the newest certified key state that this process has seen, and the validator's block time. That time is
    /// not verified: a false one can only make this bank deal for a month that the ledger does not accept yet.
    async fn refresh_key_state(&mut self) -> Result<(Arc<CertifiedMonthKeys>, u64)> {
        let status = self.validator.query(GetStatus).await?;
        let known = self.certified.as_deref().map(|known| &known.epochs);
        if known.is_none_or(|known| known.status.parameters.key_state_hash != status.parameters.key_state_hash) {
            let update = fetch_month_keys(&self.validator, &self.settings.committees).await?;
            let get_height = |certified: &CertifiedKeyState| certified.status.certified_checkpoint.checkpoint.height;
            if Some(get_height(&update.epochs)) > known.map(get_height) {
                let KeyState { bad_dealers, open, .. } = &update.epochs.key_state;
                for dealer in bad_dealers.iter().skip(known.map_or(0, |known| known.key_state.bad_dealers.len())) {
                    tracing::warn!(bank = %dealer.bank, epoch = %dealer.epoch, "a bank signed an invalid dealing");
                }
                metrics::gauge!("septet_custodian_bad_dealings").set(bad_dealers.len() as f64);
                metrics::gauge!("septet_custodian_is_epoch_open").set(u8::from(open.is_some()));
                let update = Arc::new(update);
                *self.month_shares.lock() = Some(Arc::new(MonthShares::new(update.clone(), self.recovery.clone())));
                self.certified = Some(update);
            }
        }
        let certified = self.certified.clone().context("the validator returned no key state")?;
        let checkpoint = status.certified_checkpoint.checkpoint;
        let lacks_month_key = status.parameters.needs_month_keys()
            && certified.month_keys.schedule.find_month_key(checkpoint.anchor.time_ms).is_none();
        septet_config::set_readiness_check("month_key", move || {
            lacks_month_key.then(|| "the newest anchor has no monthly key yet, so no account can pay".to_owned())
        });
        Ok((certified, checkpoint.time_ms))
    }

    fn set_share(&self, share: Option<KeyShare>) {
        let has_share = share.is_some();
        *self.share.lock() = share.map(Arc::new);
        metrics::gauge!("septet_custodian_has_key_share").set(u8::from(has_share));
        septet_config::set_ready(has_share);
    }

    /// Replaces the share of an earlier epoch with that of `current`. The old share is destroyed even on failure.
    async fn update_escrow_share(&self, current: &CompletedEpoch) -> Result<()> {
        if self.share.lock().as_ref().is_some_and(|share| *share.get_key_set() == current.key_set) {
            return Ok(());
        }
        self.set_share(None);
        self.set_share(Some(self.recovery.recover_share(&self.context, current).await?));
        let epoch = current.key_set.epoch;
        metrics::gauge!("septet_custodian_key_epoch").set(epoch.0);
        tracing::info!(%epoch, "recovered the key share");
        Ok(())
    }

    /// Deals the key of `month`, or the escrow key if that is `None`.
    async fn submit_dealing(
        &mut self,
        certified: &CertifiedMonthKeys,
        month: Option<Month>,
        context: &DealingContext,
    ) -> Result<()> {
        let operation = match self.dealing.take().filter(|(dealt_context, _)| dealt_context == context) {
            Some((_, operation)) => operation,
            None => self.create_dealing(certified, month, context.clone()).await?,
        };
        self.dealing = Some((context.clone(), operation.clone()));
        match self.workers.submit_operation(operation, SUBMIT_TIMEOUT).await {
            // Five other dealings, or one of this bank from before a restart, may have been ordered first. A deferred
            // dealing is submitted again if the next key state still needs it.
            Ok(_) | Err(SubmitError::Rejected(Rejection::UnexpectedDealing | Rejection::DeferredDealing)) => Ok(()),
            Err(error) => Err(error).context("cannot submit the dealing"),
        }
    }

    async fn create_dealing(
        &self,
        certified: &CertifiedMonthKeys,
        month: Option<Month>,
        context: DealingContext,
    ) -> Result<Operation> {
        let CustodianSettings { committees, bank, signing_key, .. } = &self.settings;
        let genesis = committees.get_genesis();
        let epoch = context.epoch;
        // A resharing hands this bank's share to the receivers, so it needs five approvals as an order does.
        let approved = ApprovedKeys::derive(genesis, &fetch_resolutions(&self.validator).await?)?;
        let is_approved = approved.encryption_keys_by_epoch.get(epoch.0 as usize) == Some(&context.encryption_keys);
        ensure!(is_approved, "five banks have not approved the encryption keys of epoch {epoch}");
        // A monthly share is recovered only when it is needed, so the number of months does not affect the start time.
        let share = match month.map(|month| certified.month_keys.find_sharing(&certified.epochs.key_state, month)) {
            Some(Some(sharing)) => Some(Arc::new(self.recovery.recover_share(&self.context, &sharing).await?)),
            Some(None) => None,
            None => self.share.lock().clone(),
        };
        // The context reads the operating system's generator. A seeded one would leave its state in freed memory, and
        // that state with the public dealing gives this bank's old share.
        let (bank, mut rng) = (*bank, self.context.child("rng"));
        let generate_dealing = move || Dealing::generate(&context, bank, share.as_deref(), &mut rng);
        let dealing = run_blocking(&self.context, generate_dealing).await?.to_bytes();
        tracing::info!(%epoch, month = month.map(format_month), "created a dealing");
        let action = match month {
            Some(month) => BankAction::DealMonth { epoch, month, dealing },
            None => BankAction::Deal { epoch, dealing },
        };
        Ok(Operation::Bank(SignedAction::sign(&genesis.get_ledger_id(), bank, action, signing_key)))
    }
}

/// Destroys the keys that are older than that of the current epoch, unless a later epoch will use them.
///
/// Old dealings stay on the ledger, so an old decryption key is as good as an old share.
fn destroy_replaced_keys(keyring: &dyn Keyring, key_state: &KeyState, bank: BankId) -> Result<()> {
    let Some(current) = key_state.get_current() else { return Ok(()) };
    let keys: Vec<_> = keyring.list_keys()?.iter().map(DecryptionKey::get_encryption_key).collect();
    let current_index = keys.iter().position(|key| *key == current.context.encryption_keys[bank.to_index()]);
    let open_key = key_state.open.as_ref().map(|open| open.generation.get_context().encryption_keys[bank.to_index()]);
    for key in &keys[..current_index.unwrap_or(0)] {
        if Some(*key) != open_key && *key != key_state.encryption_keys[bank.to_index()] {
            keyring.destroy_key(key)?;
            tracing::info!("destroyed a replaced decryption key; its backups must be destroyed too");
        }
    }
    Ok(())
}
