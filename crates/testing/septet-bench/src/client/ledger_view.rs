//! The anchors, freeze lists and health reports that simulated wallets know, with the time at which they learned each.

use super::{
    LedgerClient,
    freeze_list::{FreezeHistory, FreezeList},
};
use crate::simulator::{ProvingCircuit, Roots};
use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::RwLock;
use septet_api::HealthyBanks;
use septet_crypto::{AccountId, BANK_COUNT, BankId, Digest, FreezeRoot, MAX_FAULTY_BANKS};
use septet_ledger::{
    Anchor, Checkpoint, CircuitKind,
    view::{GetFreezeExcerpt, GetFreezeUpdate, ProvingParameters},
};
use septet_wallet_network::settlement::rank_banks;
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::{Notify, watch},
    task::block_in_place,
    time::{MissedTickBehavior, interval, sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

/// Certificates carry checkpoints, so a status is requested only after this long without one.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A real wallet gets three health reports just before it proves. These are up to three intervals older.
const HEALTH_POLL_INTERVAL: Duration = Duration::from_millis(25);
const RETRY_INTERVAL: Duration = Duration::from_millis(10);
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(1);

/// What a wallet proves against.
#[derive(Clone, Copy)]
pub struct ProvingState {
    /// A frozen wallet has the last freeze root under which it was not frozen.
    pub roots: Roots,
    pub is_frozen: bool,
}

/// A list of values, each with the time from which it is known. The first is known from time 0.
struct Timeline<T>(RwLock<Vec<(u64, T)>>);

impl<T: PartialEq> Timeline<T> {
    /// Adds `value` as known from `time_us`, unless it equals the newest one. Returns whether it was added.
    fn add_value(&self, time_us: u64, value: T) -> bool {
        let mut values = self.0.write();
        let is_new = values.last().is_none_or(|(_, newest)| *newest != value);
        values.extend(is_new.then_some((time_us, value)));
        is_new
    }

    /// Calls `read` with the newest value that is known at `time_us`.
    fn read_known<R>(&self, time_us: u64, read: impl FnOnce(&T) -> R) -> R {
        let values = self.0.read();
        read(&values.iter().rfind(|(known_us, _)| *known_us <= time_us).unwrap_or(&values[0]).1)
    }
}

/// Follows the certified ledger on behalf of all simulated wallets.
pub struct LedgerView {
    client: Arc<LedgerClient>,
    anchors: Timeline<(Anchor, ProvingCircuit)>,
    freezes: RwLock<FreezeHistory>,
    changes: Notify,
    /// The reports of the last three banks that answered.
    health_reports: Timeline<Vec<HealthyBanks>>,
}

impl LedgerView {
    /// Waits until a wallet can prove under the newest checkpoint that `client` has verified. The task keeps the view current.
    pub async fn start(client: Arc<LedgerClient>) -> (Arc<Self>, AbortOnDropHandle<()>) {
        let view = Arc::new(Self {
            client,
            anchors: Timeline(RwLock::default()),
            freezes: RwLock::default(),
            changes: Notify::new(),
            health_reports: Timeline(RwLock::new(vec![(0, Vec::new())])),
        });
        let task = AbortOnDropHandle::new(tokio::spawn(view.clone().follow_ledger()));
        let has_freeze_list = || view.get_freeze_root() == view.client.get_newest_checkpoint().freeze_root;
        view.wait_until(|| !view.anchors.0.read().is_empty() && has_freeze_list()).await;
        (view, task)
    }

    /// Returns the circuit of a wallet that starts proving at `time_us`, and what each of `accounts` proves against.
    pub fn get_proving_states<'a>(
        &self,
        accounts: impl IntoIterator<Item = &'a AccountId>,
        time_us: u64,
    ) -> (ProvingCircuit, Vec<ProvingState>) {
        let ((anchor, circuit), freezes) = (self.anchors.read_known(time_us, |known| *known), self.freezes.read());
        let get_state = |account| {
            let (freeze_root, is_frozen) = freezes.find_usable_root(account, time_us);
            ProvingState { roots: Roots { anchor, freeze_root }, is_frozen }
        };
        (circuit, accounts.into_iter().map(get_state).collect())
    }

    /// Returns the newest circuit, and the newest state that `account` can use.
    pub fn get_newest_state(&self, account: &AccountId) -> (ProvingCircuit, ProvingState) {
        let (circuit, states) = self.get_proving_states([account], u64::MAX);
        (circuit, states[0])
    }

    /// Returns whether any known root has covered `account`.
    pub fn has_been_frozen(&self, account: &AccountId) -> bool {
        self.freezes.read().has_been_frozen(account)
    }

    /// Returns the newest known freeze root.
    pub fn get_freeze_root(&self) -> FreezeRoot {
        self.freezes.read().get_newest_root()
    }

    /// Waits until the newest known freeze root differs from `root`.
    pub async fn wait_for_other_freeze_root(&self, root: FreezeRoot) {
        self.wait_until(|| self.get_freeze_root() != root).await;
    }

    /// Waits until wallets prove for a circuit other than `version`.
    pub async fn wait_for_other_circuit(&self, version: u8) {
        self.wait_until(|| self.anchors.read_known(u64::MAX, |(_, circuit)| circuit.version != version)).await;
    }

    async fn wait_until(&self, condition: impl Fn() -> bool) {
        loop {
            let change = self.changes.notified();
            if condition() {
                return;
            }
            change.await;
        }
    }

    /// Ranks `banks` as a wallet does that starts proving at `time_us`.
    pub fn rank_banks(&self, banks: &mut [BankId], time_us: u64) {
        self.health_reports.read_known(time_us, |reports| rank_banks(banks, reports));
    }

    /// The freeze list has its own task, so that hashing a large order delays no anchor.
    async fn follow_ledger(self: Arc<Self>) {
        let _freezes = AbortOnDropHandle::new(tokio::spawn(self.clone().follow_freezes()));
        tokio::join!(self.follow_anchors(), self.follow_health());
    }

    async fn follow_health(&self) {
        let mut ticks = interval(HEALTH_POLL_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut polls = FuturesUnordered::new();
        let mut reports = Vec::new();
        let mut bank_index = 0;
        loop {
            tokio::select! {
                _ = ticks.tick() => {
                    bank_index = (bank_index + 1) % BANK_COUNT;
                    polls.push(timeout(DOWNLOAD_TIMEOUT, self.client.fetch_healthy_banks(BankId::ALL[bank_index])));
                }
                Some(answer) = polls.next() => reports.extend(answer.ok().flatten()),
            }
            reports.drain(..reports.len().saturating_sub(MAX_FAULTY_BANKS + 1));
            self.health_reports.add_value(self.client.clock.read_us(), reports.clone());
        }
    }

    async fn follow_anchors(&self) {
        let (mut checkpoints, mut parameters) = (CheckpointFeed::new(&self.client), None);
        loop {
            let (checkpoint, bank) = checkpoints.take_next().await;
            checkpoints.has_failed = self.update_anchor(&mut parameters, &checkpoint, bank).await.is_err();
        }
    }

    async fn update_anchor(
        &self,
        known: &mut Option<(Digest, ProvingParameters)>,
        checkpoint: &Checkpoint,
        bank: BankId,
    ) -> Result<()> {
        let (_, parameters) = match known {
            Some(known) if known.0 == checkpoint.parameters_hash => known,
            _ => {
                let parameters = timeout(DOWNLOAD_TIMEOUT, self.client.fetch_parameters(bank, checkpoint)).await??;
                known.insert((checkpoint.parameters_hash, parameters))
            }
        };
        // The simulator lacks the trapdoor of a ceremony, so wallets stay with a version until it is retired.
        let circuits = &parameters.public.circuits;
        let circuit = circuits.iter().find(|circuit| circuit.get_kind() == CircuitKind::Account).or(circuits.first());
        let circuit = circuit.context("the ledger has no circuit")?;
        let find_month = || parameters.find_month_key(checkpoint.anchor.time_ms).context("the anchor has no month");
        let month = (circuit.get_kind() == CircuitKind::Account).then(find_month).transpose()?;
        let circuit =
            ProvingCircuit { version: circuit.circuit_version, month: month.map(|(month, key)| (month, *key)) };
        if self.anchors.add_value(self.client.clock.read_us(), (checkpoint.anchor, circuit)) {
            self.changes.notify_waiters();
        }
        Ok(())
    }

    async fn follow_freezes(self: Arc<Self>) {
        let (mut checkpoints, mut list) = (CheckpointFeed::new(&self.client), FreezeList::default());
        loop {
            let (Checkpoint { freeze_root, .. }, bank) = checkpoints.take_next().await;
            checkpoints.has_failed = self.get_freeze_root() != freeze_root
                && self.update_freeze_list(&mut list, freeze_root, bank).await.is_err();
        }
    }

    /// Brings `list` to the certified `root`. After a failure, it keeps the shards that it has updated.
    async fn update_freeze_list(&self, list: &mut FreezeList, root: FreezeRoot, bank: BankId) -> Result<()> {
        let query = GetFreezeUpdate { since_version: list.version };
        let update = timeout(DOWNLOAD_TIMEOUT, self.client.send_query(bank, &query)).await??;
        ensure!(update.summary.compute_root() == root, "bank {bank} has another freeze root than {root}");
        block_in_place(|| list.apply_changes(&update.changes.unwrap_or_default()));
        let mut next_index = 0;
        while let Some(indexes) = list.find_outdated_shards(&update.summary, next_index) {
            let query = GetFreezeExcerpt { first_shard: indexes.start as u8, shard_count: indexes.len() as u8 };
            let shards = timeout(DOWNLOAD_TIMEOUT, self.client.send_query(bank, &query)).await??.shards;
            ensure!(!shards.is_empty(), "bank {bank} sent no shard of the freeze list");
            block_in_place(|| list.replace_shards(indexes.start, &shards))?;
            next_index = indexes.start + shards.len();
        }
        let changes = list.take_changes(&update.summary)?;
        self.freezes.write().add_root(self.client.clock.read_us(), root, &changes);
        self.changes.notify_waiters();
        Ok(())
    }
}

/// The newest verified checkpoints, each with the bank to ask about it.
struct CheckpointFeed<'a> {
    client: &'a LedgerClient,
    checkpoints: watch::Receiver<Option<(Checkpoint, BankId)>>,
    bank_index: usize,
    /// Whether the last bank gave no usable answer, so that the next one is asked.
    has_failed: bool,
}

impl<'a> CheckpointFeed<'a> {
    fn new(client: &'a LedgerClient) -> Self {
        Self { client, checkpoints: client.newest_checkpoint.subscribe(), bank_index: 0, has_failed: false }
    }

    async fn take_next(&mut self) -> (Checkpoint, BankId) {
        self.bank_index = (self.bank_index + 1) % BANK_COUNT;
        let next_bank = BankId::ALL[self.bank_index];
        if self.has_failed {
            sleep(RETRY_INTERVAL).await;
        }
        if self.has_failed || timeout(POLL_INTERVAL, self.checkpoints.changed()).await.is_err() {
            // A bank that is down or slow is skipped. A verified status updates `checkpoints`.
            let _ = timeout(POLL_INTERVAL, self.client.get_status(next_bank)).await;
        }
        let (checkpoint, sender) = (*self.checkpoints.borrow_and_update()).expect("a checkpoint is verified");
        (checkpoint, if self.has_failed { next_bank } else { sender })
    }
}
