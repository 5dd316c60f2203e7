//! Follows the certified key state: deals in open epochs, recovers the share, and destroys replaced keys.
//!
//! Every step depends only on the ledger and the keyring, so a restart at any point is safe. A custodian that
//! restarts after dealing may deal again. The ledger keeps whichever dealing it orders first.

use super::{CurrentShare, CustodianSettings, Keyring};
use anyhow::{Context, Result, bail, ensure};
use septet_crypto::{BankId, KeyEpoch};
use septet_escrow::{Dealing, DealingContext, DecryptionKey, KeyShare};
use septet_evidence::{ApprovedKeys, LedgerSource, fetch_key_state_update, fetch_resolutions};
use septet_ledger::view::{CertifiedKeyState, CompletedEpoch, GetEntries, KeyState};
use septet_ledger::{BankAction, Operation, Rejection, SignedAction};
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
    keyring: Arc<dyn Keyring>,
    share: CurrentShare,
    certified: Option<Arc<CertifiedKeyState>>,
    dealing: Option<(KeyEpoch, Operation)>,
}

impl<E: Environment> KeyManager<E> {
    pub fn new(
        context: E,
        settings: CustodianSettings,
        validator: ValidatorClient,
        workers: WorkerPool,
        keyring: Arc<dyn Keyring>,
        share: CurrentShare,
    ) -> Self {
        Self { context, settings, validator, workers, keyring, share, certified: None, dealing: None }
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
        let certified = self.refresh_key_state().await?;
        let (key_state, bank) = (&certified.key_state, self.settings.bank);
        if let Some(current) = key_state.get_current() {
            self.recover_share(current).await?;
        }
        if let Some(open) = key_state.open.as_ref().filter(|open| open.generation.needs_dealing(bank)) {
            let context = open.generation.get_context();
            let is_excluded =
                key_state.bad_dealers.iter().any(|dealer| (dealer.bank, dealer.epoch) == (bank, context.epoch));
            ensure!(!is_excluded, "this bank's custodian key has signed an invalid dealing in epoch {}", context.epoch);
            self.submit_dealing(context).await?;
        }
        // A restored backup can bring a replaced key back at any time.
        let keyring = self.keyring.clone();
        run_blocking(&self.context, move || destroy_replaced_keys(&*keyring, &certified.key_state, bank)).await
    }

    /// Returns the newest certified key state that this process has seen.
    async fn refresh_key_state(&mut self) -> Result<Arc<CertifiedKeyState>> {
        let get_height = |certified: &CertifiedKeyState| certified.status.certified_checkpoint.checkpoint.height;
        let known = self.certified.as_deref();
        let known_hash = known.map(|known| known.status.parameters.key_state_hash).unwrap_or_default();
        let update = fetch_key_state_update(&self.validator, &self.settings.committees, known_hash).await?;
        if let Some(update) = update.filter(|update| Some(get_height(update)) > known.map(get_height)) {
            for dealer in
                update.key_state.bad_dealers.iter().skip(known.map_or(0, |known| known.key_state.bad_dealers.len()))
            {
                tracing::warn!(bank = %dealer.bank, epoch = %dealer.epoch, "a bank signed an invalid dealing");
            }
            metrics::gauge!("septet_custodian_bad_dealings").set(update.key_state.bad_dealers.len() as f64);
            metrics::gauge!("septet_custodian_is_epoch_open").set(u8::from(update.key_state.open.is_some()));
            self.certified = Some(Arc::new(update));
        }
        self.certified.clone().context("the validator returned no key state")
    }

    fn set_share(&self, share: Option<KeyShare>) {
        let has_share = share.is_some();
        *self.share.lock() = share.map(Arc::new);
        metrics::gauge!("septet_custodian_has_key_share").set(u8::from(has_share));
        septet_config::set_ready(has_share);
    }

    /// Replaces the share of an earlier epoch with that of `current`. The old share is destroyed even on failure.
    async fn recover_share(&self, current: &CompletedEpoch) -> Result<()> {
        if self.share.lock().as_ref().is_some_and(|share| *share.get_key_set() == current.key_set) {
            return Ok(());
        }
        self.set_share(None);
        let (bank, epoch, keyring) = (self.settings.bank, current.key_set.epoch, self.keyring.clone());
        let is_receiver =
            |key: &DecryptionKey| key.get_encryption_key() == current.context.encryption_keys[bank.to_index()];
        let Some(key) = run_blocking(&self.context, move || keyring.list_keys()).await?.into_iter().find(is_receiver)
        else {
            bail!(
                "the decryption key of epoch {epoch} is missing; `septet key restore` restores it from a backup, and \
                 a new operator gets its share from the next resharing"
            );
        };
        let query = GetEntries { sequences: current.dealing_sequences.clone(), certified_checkpoint: None };
        let entries = self.validator.query(query).await?.entries.into_iter();
        let dealings = Vec::from_iter(entries.filter_map(|entry| match entry.operation {
            Operation::Bank(SignedAction { bank, action: BankAction::Deal { dealing, .. }, .. }) => {
                Some((bank, dealing))
            }
            _ => None,
        }));
        let context = current.context.clone();
        let share = run_blocking(&self.context, move || KeyShare::recover(&context, &dealings, bank, &key)).await?;
        ensure!(*share.get_key_set() == current.key_set, "the validator's dealings do not give the certified key set");
        self.set_share(Some(share));
        metrics::gauge!("septet_custodian_key_epoch").set(epoch.0);
        tracing::info!(%epoch, "recovered the key share");
        Ok(())
    }

    async fn submit_dealing(&mut self, context: &DealingContext) -> Result<()> {
        let operation = match self.dealing.take().filter(|(epoch, _)| *epoch == context.epoch) {
            Some((_, operation)) => operation,
            None => self.create_dealing(context.clone()).await?,
        };
        self.dealing = Some((context.epoch, operation.clone()));
        match self.workers.submit_operation(operation, SUBMIT_TIMEOUT).await {
            // Five other dealings, or one of this bank from before a restart, may have been ordered first.
            Ok(_) | Err(SubmitError::Rejected(Rejection::UnexpectedDealing)) => Ok(()),
            Err(error) => Err(error).context("cannot submit the dealing"),
        }
    }

    async fn create_dealing(&self, context: DealingContext) -> Result<Operation> {
        let CustodianSettings { committees, bank, signing_key, .. } = &self.settings;
        let genesis = committees.get_genesis();
        let epoch = context.epoch;
        // A resharing hands this bank's share to the receivers, so it needs five approvals as an order does.
        let approved = ApprovedKeys::derive(genesis, &fetch_resolutions(&self.validator).await?)?;
        let is_approved = approved.encryption_keys_by_epoch.get(epoch.0 as usize) == Some(&context.encryption_keys);
        ensure!(is_approved, "five banks have not approved the encryption keys of epoch {epoch}");
        // The context reads the operating system's generator. A seeded one would leave its state in freed memory, and
        // that state with the public dealing gives this bank's old share.
        let (bank, share, mut rng) = (*bank, self.share.lock().clone(), self.context.child("rng"));
        let generate_dealing = move || Dealing::generate(&context, bank, share.as_deref(), &mut rng);
        let dealing = run_blocking(&self.context, generate_dealing).await?.to_bytes();
        tracing::info!(%epoch, "created a dealing");
        let action = BankAction::Deal { epoch, dealing };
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
