//! Brings a wallet up to date with its mailboxes and with the ledger.

use super::Wallet;
use crate::engine::{Draft, Store};
use crate::{Result, WalletError};
use septet_account::{Account, ImportedNoteStatus, Input, PaymentRequest};
use septet_wallet_network::Mail;
use std::{convert::Infallible, time::Duration};
use tokio::time::{Instant, sleep, sleep_until, timeout};

/// The pause of a listening wallet after a failure.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A listening wallet acknowledges its messages at this interval, and looks for deposits and freezes.
const LISTENER_SYNC_INTERVAL: Duration = Duration::from_secs(10);

const BACKLOG_POLL_INTERVAL: Duration = Duration::from_millis(100);

const DEFAULT_MAX_SCAN_COUNT: u64 = 65_536;

/// What a sync does beyond the usual.
#[derive(Clone, Copy, Debug, Default)]
pub struct SyncOptions {
    /// Trial-decrypts the outputs of [`crate::Status::unscanned_count`], or without those every output of the ledger, which
    /// finds a payment that no mailbox has delivered.
    pub scans_outputs: bool,
    /// If the mailboxes have lost messages, a sync scans up to this many outputs anyway. The default is 65,536.
    pub max_scan_count: Option<u64>,
    /// Asks the banks for deposits and for the payments of the stored requests, without any sign that the hosts lack them.
    pub is_full: bool,
}

impl Draft<'_> {
    /// Fails if the ledger has had a restart since the one at `restart_time_ms`, which earlier data may then not reflect.
    fn require_restart_time(&self, restart_time_ms: u64) -> Result<()> {
        let has_restarted = self.engine.network.get_restart_time_ms() != restart_time_ms;
        if has_restarted { Err(WalletError::LostBlocks) } else { Ok(()) }
    }

    /// Passes the core the account's holds in the freeze list that the wallet has read at block time `time_ms`.
    fn update_holds(&mut self, time_ms: u64) {
        let (amounts, status) = (self.engine.network.get_held_amounts(), self.store.get_status());
        if !status.is_frozen && (amounts.is_some() || status.held + status.seized > 0) {
            self.inputs.push(Input::UpdateHolds { amounts, time_ms });
        }
    }

    /// Starts the absorption of the notes that were due at the last sync.
    fn absorb_notes(&mut self) {
        let status = self.store.get_status();
        let Some(time_ms) = status.synced_time_ms.filter(|_| status.note_count > 0) else { return };
        if !status.is_frozen {
            self.inputs.push(Input::AbsorbNotes { time_ms });
        } else if !self.engine.network.get_shared().lacks_sweep_circuit() {
            self.inputs.push(Input::SweepNotes);
        }
    }

    /// Saves `mail` together with the cursors that follow it, and returns whether more follows.
    fn accept_mail(&mut self, mail: Mail) -> bool {
        self.store.state.is_snapshot_outdated |= !mail.inputs.is_empty();
        self.store.state.may_lack_operations |= mail.has_other_copy;
        self.inputs.extend(mail.inputs);
        self.inputs.push(Input::RecordAccess);
        self.engine.network.accept_mail(mail.progress);
        self.store.state.update_coverage(&self.engine.network);
        mail.has_more
    }
}

impl Wallet {
    /// Returns the timeout of work that any later sync can repeat. The default of 10 s covers the longest random delay,
    /// a proof and a commit.
    fn get_background_timeout(&self) -> Duration {
        self.get_shared_network().get_timeout() / 2
    }

    /// Returns how long a program should wait in [`Self::wait_for_deliveries`] before it exits, which is 2 s by default.
    pub fn get_delivery_timeout(&self) -> Duration {
        self.get_shared_network().get_timeout() / 10
    }

    /// Loads the core, which needs the ledger's escrow key.
    pub(super) async fn load_core(&self) -> Result<()> {
        if !self.engine.read_store(|store| Ok(store.account.is_some())).await? {
            self.engine.import_wallet_file().await?;
            let escrow_key = self.get_shared_network().fetch_ledger().await?.escrow_key;
            let store_key = move |draft: &mut Draft<'_>| {
                draft.store.state.escrow_key = Some(escrow_key);
                Ok(())
            };
            self.engine.run_command(Vec::new(), store_key).await?;
        }
        Ok(())
    }

    /// Runs `read`, and passes its result to `apply` in a step. It reads again if the ledger restarts in between.
    pub(super) async fn apply_read<
        T: Send + 'static,
        F: Future<Output = Result<T, impl Into<WalletError>>>,
        R: Send + 'static,
    >(
        &self,
        read: impl Fn() -> F,
        apply: fn(&mut Draft<'_>, T) -> Result<R>,
    ) -> Result<R> {
        loop {
            let restart_time_ms = self.engine.network.get_restart_time_ms();
            let result = match read().await.map_err(Into::into) {
                Ok(value) => {
                    let prepare = move |draft: &mut Draft<'_>| {
                        draft.require_restart_time(restart_time_ms)?;
                        apply(draft, value)
                    };
                    self.engine.run_command(Vec::new(), prepare).await
                }
                Err(error) => Err(error),
            };
            let has_restarted = self.engine.network.get_restart_time_ms() != restart_time_ms;
            if !(has_restarted && matches!(result, Err(WalletError::LostBlocks))) {
                return result;
            }
        }
    }

    /// Saves the mail that `read` returns until no more follows.
    pub(super) async fn receive_mail<F: Future<Output = Result<Mail, impl Into<WalletError>>>>(
        &self,
        read: impl Fn() -> F,
    ) -> Result<()> {
        while self.apply_read(&read, |draft, mail| Ok(draft.accept_mail(mail))).await? {}
        Ok(())
    }

    /// Saves the mail of long polls, until the wallet stops.
    pub(super) async fn poll_mailboxes(&self, is_direct: bool) -> Result<Infallible> {
        let network = &self.engine.network;
        loop {
            let (restart_time_ms, mut listener) = (network.get_restart_time_ms(), network.listen_for_mail(is_direct));
            loop {
                let mail = listener.wait_for_mail().await;
                let accept = move |draft: &mut Draft<'_>| {
                    draft.require_restart_time(restart_time_ms)?;
                    draft.inputs.push(Input::StartListening);
                    Ok(draft.accept_mail(mail))
                };
                match self.engine.run_command(Vec::new(), accept).await {
                    // A new listener reads from the saved cursors.
                    Err(WalletError::LostBlocks) => break,
                    result => _ = result?,
                }
            }
        }
    }

    /// Stores a snapshot of the saved state, with which the hosts delete the messages that it covers.
    pub async fn store_snapshot(&self) -> Result<()> {
        // No step runs meanwhile, so the account has exactly the messages that the network layer acknowledges.
        let network = self.engine.network.clone();
        let start = move |store: &Store| {
            Ok(store.account.as_ref().map(|account| {
                let has_changed = store.state.is_snapshot_outdated;
                let upload = network.store_snapshot(&|max_bytes| account.create_snapshot(max_bytes), has_changed);
                (has_changed.then_some(store.state.feed_end), account.list_unrecorded_aliases(), upload)
            }))
        };
        let Some((feed_end, aliases, upload)) = self.engine.read_store(start).await? else { return Ok(()) };
        upload.await?;
        let Some(feed_end) = feed_end else { return Ok(()) };
        let finish = move |draft: &mut Draft<'_>| {
            let Store { state, account, .. } = &mut *draft.store;
            let has_new_alias =
                account.as_ref().is_some_and(|account| !account.list_unrecorded_aliases().is_subset(&aliases));
            state.is_snapshot_outdated = state.feed_end != feed_end || has_new_alias || !draft.inputs.is_empty();
            Ok(())
        };
        self.engine.run_command(Vec::new(), finish).await
    }

    /// Tries to store a snapshot if a freeze keeps aliases from the ledger, so that a restore has them.
    pub(super) async fn store_frozen_aliases(&self) {
        let request_snapshot = |draft: &mut Draft<'_>| {
            let has_aliases =
                draft.store.account.as_ref().is_some_and(|account| !account.list_unrecorded_aliases().is_empty());
            draft.store.state.is_snapshot_outdated |= has_aliases;
            Ok(has_aliases)
        };
        if self.get_status().is_frozen && self.engine.run_command(Vec::new(), request_snapshot).await == Ok(true) {
            // The next sync repeats a failed attempt.
            timeout(self.get_background_timeout(), self.store_snapshot()).await.ok();
        }
    }

    /// Stores a snapshot with the new opening, without which a restore would show banks its account.
    async fn store_opening(&self) -> Result<()> {
        let request_snapshot = |draft: &mut Draft<'_>| {
            draft.store.state.is_snapshot_outdated = true;
            Ok(())
        };
        self.engine.run_command(Vec::new(), request_snapshot).await?;
        self.store_snapshot().await
    }

    async fn receive_public_notes(&self, is_full: bool) -> Result<()> {
        let asks_hosts = !is_full && self.get_status().is_registered;
        self.receive_mail(|| self.engine.network.find_public_notes(asks_hosts)).await?;
        let Some(mut note) = self.engine.network.get_registration().filter(|_| !self.get_status().is_registered) else {
            return Ok(());
        };
        if self.engine.has_importer().await? {
            return self.engine.import_first_circuit(SyncOptions::default()).await.map(drop);
        }
        let open = move |draft: &mut Draft<'_>| {
            let is_started = draft.store.account.as_ref().is_some_and(|account| account.is_started());
            // Only a wallet that may have had an earlier copy can have shown the note's nullifier.
            if draft.store.state.is_complete {
                note.status = ImportedNoteStatus::Unseen;
            }
            draft.inputs.extend((!is_started).then(|| Input::Open(vec![note])));
            Ok(())
        };
        self.engine.run_command(Vec::new(), open).await
    }

    async fn find_request_payments(&self) -> Result<()> {
        let time_ms = self.engine.network.get_request_search_time_ms();
        let list_tags = move |store: &Store| {
            let requests = store.account.as_ref().map(|account| account.list_open_requests(&store.records, time_ms));
            Ok(requests.transpose()?.iter().flatten().map(PaymentRequest::get_lookup_tag).collect())
        };
        let tags: Vec<_> = self.engine.read_store(list_tags).await?;
        self.receive_mail(|| self.engine.network.find_request_payments(&tags)).await
    }

    /// Scans the gaps, if they are small or `options` ask for it. Without a gap, those ask for a scan of all outputs.
    async fn scan_outputs(&self, options: SyncOptions) -> Result<()> {
        let (network, total) = (&self.engine.network, self.get_status().unscanned_count);
        if total > 0 && (options.scans_outputs || total <= options.max_scan_count.unwrap_or(DEFAULT_MAX_SCAN_COUNT)) {
            let scan_gaps = || {
                let completed = total.saturating_sub(network.count_unscanned_outputs());
                self.engine.report_progress("Scanning the outputs", completed, total);
                network.scan_gaps()
            };
            return self.receive_mail(scan_gaps).await;
        } else if !options.scans_outputs {
            return Ok(());
        }
        let mut next_start = Some(self.engine.read_store(|store| Ok(store.state.scan_position.unwrap_or(0))).await?);
        while let Some(start) = next_start {
            let note_count = self.get_shared_network().get_checkpoint().map_or(0, |checkpoint| checkpoint.note_count);
            self.engine.report_progress("Scanning the outputs", start, note_count.max(start));
            let apply = |draft: &mut Draft<'_>, (mail, next_position): (Mail, Option<u64>)| {
                draft.store.state.scan_position = next_position;
                draft.accept_mail(mail);
                Ok(next_position)
            };
            next_start = self.apply_read(|| network.scan_outputs(start), apply).await?;
        }
        Ok(())
    }

    /// Returns when the wallet has every operation that its copies had made before this call.
    async fn find_operations(&self, failure_count: u64) -> Result<()> {
        let start = |draft: &mut Draft<'_>| {
            draft.store.state.may_lack_operations = false;
            draft.inputs.push(Input::Sync);
            Ok(draft.engine.activity.borrow().sync_count)
        };
        let sync_count = self.engine.run_command(Vec::new(), start).await?;
        self.engine.wait_for_reads(failure_count, |activity| activity.sync_count > sync_count).await
    }

    /// Updates the freeze status, and returns the ledger's time and its number of outputs.
    pub(super) async fn read_context(&self) -> Result<(u64, u64)> {
        let apply = |draft: &mut Draft<'_>, ()| {
            let network = &draft.engine.network;
            draft.store.state.is_frozen = network.is_frozen();
            Ok(network
                .get_shared()
                .get_checkpoint()
                .map_or((0, 0), |checkpoint| (checkpoint.time_ms, checkpoint.note_count)))
        };
        self.apply_read(|| self.engine.network.prefetch_witness(), apply).await
    }

    /// Credits all that has arrived, and finds what other copies have done. It waits for no operation of this copy.
    pub async fn update_balance(&self, options: SyncOptions) -> Result<()> {
        self.run_sync(options, false).await
    }

    async fn run_sync(&self, options: SyncOptions, is_listening: bool) -> Result<()> {
        let (engine, failure_count) = (&self.engine, self.engine.get_failure_count());
        self.load_core().await?;
        let is_restore = engine.read_store(|store| Ok(!store.state.is_complete)).await?;
        if is_restore {
            self.apply_input(Input::PauseReads).await?;
        }
        let (time_ms, note_count) = self.read_context().await?;
        engine.import_first_circuit(options).await?;
        let read_mailboxes = async {
            self.receive_mail(|| engine.network.read_mail()).await?;
            // A listener receives the receipts that are still on their way, and has time to wait for overdue ones.
            if !is_listening {
                self.apply_input(Input::CheckNotices).await?;
            }
            if is_restore { Ok(()) } else { self.find_operations(failure_count).await }
        };
        tokio::try_join!(read_mailboxes, self.receive_public_notes(options.is_full))?;
        if is_restore {
            self.find_operations(failure_count).await?;
        }
        if options.is_full || self.get_status().unscanned_count > 0 {
            self.find_request_payments().await?;
        }
        self.scan_outputs(options).await?;
        if is_listening {
            // Each new receipt adds a read, so only the reads of what other copies have received can end.
            while self.read_backlog().await?.unread_output_count > 0 {
                sleep(BACKLOG_POLL_INTERVAL).await;
            }
        } else {
            engine.wait_for_reads(failure_count, |activity| !activity.has_due_reads).await?;
        }
        let finish = move |draft: &mut Draft<'_>| {
            draft.update_holds(time_ms);
            let state = &mut draft.store.state;
            (state.synced_time_ms, state.synced_note_count, state.is_complete) = (Some(time_ms), note_count, true);
            Ok(())
        };
        engine.run_command(Vec::new(), finish).await
    }

    /// Calls [`Self::update_balance`] and [`Self::complete_pending_work`].
    pub async fn sync(&self, options: SyncOptions) -> Result<()> {
        self.update_balance(options).await?;
        self.complete_pending_work().await
    }

    /// Completes the pending payments and their deliveries, absorbs the notes that are two days old or that a hold
    /// or a freeze needs, and acknowledges the mailboxes. The first call also opens the account, and migrates its notes of the first
    /// circuit.
    pub async fn complete_pending_work(&self) -> Result<()> {
        let (engine, failure_count) = (&self.engine, self.engine.get_failure_count());
        let was_opened = self.get_status().is_opened;
        let complete_operations = async {
            // The tiles of the received notes identify the wallet to its hosts, so they must not follow a payment.
            let wait = engine.wait_until(failure_count, |_, status| status.pending_count == 0 && status.is_ready());
            tokio::join!(wait, self.complete_note_paths()).0?;
            let absorb_notes = |draft: &mut Draft<'_>| {
                draft.absorb_notes();
                Ok(())
            };
            engine.run_command(Vec::new(), absorb_notes).await?;
            self.wait_for_operations().await;
            Ok(())
        };
        // The messages stay at a host that fails, and the next sync acknowledges them.
        let use_hosts = async {
            timeout(self.get_background_timeout(), self.update_hosts()).await.ok();
        };
        let (result, ()) = tokio::join!(complete_operations, use_hosts);
        if !was_opened && self.get_status().is_opened {
            timeout(self.get_background_timeout(), self.store_opening()).await.ok();
        }
        self.wait_for_deliveries(self.get_delivery_timeout()).await;
        // A host can delay its response to the snapshot, so the next operation's delay counts from the end of this call.
        match result.and(self.apply_input(Input::RecordAccess).await) {
            // The status shows a freeze, and a wallet without a circuit still receives.
            Err(WalletError::Frozen | WalletError::UnsupportedCircuit(_)) => Ok(()),
            Err(error) if self.get_status().pending_count > 0 => Err(WalletError::into_pending(error)),
            result => result,
        }
    }

    /// Waits for the operations that pay nothing: those that absorb notes, replace an abandoned attempt, or record another
    /// name of a paid request. Returns whether all have ended. It waits for half of `timeout_seconds`, and again after each
    /// absorption. Any later command continues those that have been submitted.
    pub async fn wait_for_operations(&self) -> bool {
        let failure_count = self.engine.get_failure_count();
        loop {
            let note_count = self.get_status().note_count;
            let wait = self.engine.wait_until(failure_count, |activity, status| {
                activity.attempt_count == 0 || status.note_count < note_count
            });
            if !matches!(timeout(self.get_background_timeout(), wait).await, Ok(Ok(()))) {
                return false;
            } else if self.engine.activity.borrow().attempt_count == 0 {
                return true;
            }
        }
    }

    /// Waits up to `max_duration` for the home bank to register the account, and then syncs.
    pub async fn wait_for_registration(&self, max_duration: Duration) -> Result<()> {
        // The wait below would report an unreachable ledger as a missing registration.
        self.read_context().await?;
        if !self.get_status().is_registered {
            let registration = timeout(max_duration, self.engine.network.wait_for_registration()).await;
            registration.map_err(|_| WalletError::NotRegistered(self.get_home_bank()))??;
        }
        self.sync(SyncOptions::default()).await
    }

    /// Credits each payment as soon as a mailbox host has it, until the future is dropped or the wallet stops.
    ///
    /// With `is_direct` it polls the hosts without a relay, which could pair the responses with the payers' requests.
    /// It retries every failure of the network, and passes each result of its periodic sync to `report_sync`.
    pub async fn listen(&self, is_direct: bool, report_sync: impl Fn(Result<()>) + Sync) -> Result<Infallible> {
        let poll_hosts = async {
            while let Err(error) = self.load_core().await {
                tracing::warn!(%error, "cannot read the ledger's escrow key");
                sleep(RETRY_INTERVAL).await;
            }
            self.poll_mailboxes(is_direct).await
        };
        let sync_periodically = async {
            let mut start = Instant::now();
            let mut result = self.run_sync(SyncOptions::default(), true).await;
            loop {
                let has_failed = result.is_err();
                report_sync(result);
                sleep_until(if has_failed { Instant::now() + RETRY_INTERVAL } else { start + LISTENER_SYNC_INTERVAL })
                    .await;
                start = Instant::now();
                result = if has_failed {
                    self.run_sync(SyncOptions::default(), true).await
                } else {
                    self.refresh_listener().await
                };
            }
        };
        // The wallet's hosts see its syncs, so the times of the writes to other people's mailboxes do not depend on those.
        let repeat_receipts = async {
            loop {
                sleep(LISTENER_SYNC_INTERVAL.mul_f64(rand::random_range(0.0..2.0))).await;
                self.engine.network.retry_deliveries().await;
            }
        };
        tokio::select! {
            result = poll_hosts => result,
            never = repeat_receipts => Ok(never),
            result = sync_periodically => result,
            never = self.engine.poll_first_circuit() => Ok(never),
            error = self.wait_for_stop() => Err(error),
        }
    }

    /// Does the part of a sync that the long polls leave.
    async fn refresh_listener(&self) -> Result<()> {
        let (failure_count, (time_ms, _)) = (self.engine.get_failure_count(), self.read_context().await?);
        let find_operations = async {
            let has_other_copy = self.engine.read_store(|store| Ok(store.state.may_lack_operations)).await?;
            if has_other_copy { self.find_operations(failure_count).await } else { Ok(()) }
        };
        tokio::try_join!(self.receive_public_notes(false), find_operations)?;
        let finish = move |draft: &mut Draft<'_>| {
            draft.store.state.synced_time_ms = Some(time_ms);
            draft.store.state.update_coverage(&draft.engine.network);
            draft.update_holds(time_ms);
            draft.absorb_notes();
            Ok(())
        };
        self.engine.run_command(Vec::new(), finish).await?;
        tokio::join!(self.store_snapshot(), self.complete_note_paths()).0
    }

    async fn update_hosts(&self) -> Result<()> {
        let retry_deliveries = async {
            if self.engine.network.count_pending_deliveries() > 0 {
                self.wait_for_random_delay().await;
                self.engine.network.retry_deliveries().await;
            }
        };
        tokio::join!(self.store_snapshot(), retry_deliveries).0
    }

    /// Separates a write to another person's mailbox from the requests that name this wallet's own.
    async fn wait_for_random_delay(&self) {
        sleep(Duration::from_millis(rand::random_range(0..=self.engine.get_max_delay_ms()).into())).await;
    }

    /// Fetches the lowest nodes in the paths of the received notes, whose times the account's hosts know anyway.
    ///
    /// It leaves out the account's states, which a host could attribute by the read of the mailbox.
    async fn complete_note_paths(&self) {
        let list_positions =
            |account: &Account| (Vec::from_iter(account.list_note_positions()), account.list_witness_positions());
        let read_positions = move |store: &Store| Ok(store.account.as_ref().map(list_positions));
        if let Ok(Some((positions, kept_positions))) = self.engine.read_store(read_positions).await {
            timeout(self.get_background_timeout(), self.engine.network.complete_paths(&positions, &kept_positions))
                .await
                .ok();
        }
    }
}
