//! The anchors, freeze lists and health reports that simulated wallets know, with the time at which they learned each.

use super::LedgerClient;
use crate::simulator::Roots;
use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::RwLock;
use septet_api::HealthyBanks;
use septet_crypto::{AccountId, BANK_COUNT, BankId, FREEZE_SHARD_COUNT, FreezeRoot, FreezeTree, MAX_FAULTY_BANKS};
use septet_first_circuit::settlement::rank_banks;
use septet_ledger::{Anchor, Checkpoint, view::GetFreezeExcerpt};
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::Notify,
    task::spawn_blocking,
    time::{MissedTickBehavior, interval, sleep, timeout},
};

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

impl<T> Timeline<T> {
    fn new(first: T) -> Self {
        Self(RwLock::new(vec![(0, first)]))
    }

    /// Calls `read` with the values that are known at `time_us`, newest first.
    fn read_known<R>(&self, time_us: u64, read: impl FnOnce(&mut dyn Iterator<Item = &T>) -> Option<R>) -> R {
        let values = self.0.read();
        let mut known = values.iter().rev().skip_while(|(known_us, _)| *known_us > time_us).map(|(_, value)| value);
        read(&mut known).expect("the first value is always known")
    }
}

/// Follows the certified ledger on behalf of all simulated wallets.
pub struct LedgerView {
    client: Arc<LedgerClient>,
    anchors: Timeline<Anchor>,
    freeze_trees: Timeline<FreezeTree>,
    freeze_changes: Notify,
    /// The reports of the last three banks that answered.
    health_reports: Timeline<Vec<HealthyBanks>>,
}

impl LedgerView {
    /// Starts from the newest checkpoint that `client` has verified.
    pub async fn new(client: Arc<LedgerClient>) -> Result<Self> {
        let (checkpoint, bank) = (*client.newest_checkpoint.borrow()).context("no checkpoint is verified")?;
        let (anchors, freeze_trees) = (Timeline::new(checkpoint.anchor), Timeline::new(FreezeTree::default()));
        let view = Self {
            client,
            anchors,
            freeze_trees,
            freeze_changes: Notify::new(),
            health_reports: Timeline::new(Vec::new()),
        };
        view.apply_checkpoint(&checkpoint, bank).await?;
        Ok(view)
    }

    /// Returns what `account` proves against if it starts proving at `time_us`.
    pub fn get_proving_state(&self, account: &AccountId, time_us: u64) -> ProvingState {
        let anchor = self.anchors.read_known(time_us, |anchors| anchors.next().copied());
        self.freeze_trees.read_known(time_us, |trees| {
            let (age, tree) = trees.enumerate().find(|(_, tree)| tree.get_slot(account).is_none())?;
            Some(ProvingState { roots: Roots { anchor, freeze_root: tree.root() }, is_frozen: age > 0 })
        })
    }

    /// Returns the newest known freeze root.
    pub fn get_freeze_root(&self) -> FreezeRoot {
        self.freeze_trees.read_known(u64::MAX, |trees| trees.next().map(FreezeTree::root))
    }

    /// Waits until the newest known freeze root differs from `root`.
    pub async fn wait_for_other_freeze_root(&self, root: FreezeRoot) {
        loop {
            let change = self.freeze_changes.notified();
            if self.get_freeze_root() != root {
                return;
            }
            change.await;
        }
    }

    /// Ranks `banks` as a wallet does that starts proving at `time_us`.
    pub fn rank_banks(&self, banks: &mut [BankId], time_us: u64) {
        self.health_reports.read_known(time_us, |reports| reports.next().map(|reports| rank_banks(banks, reports)));
    }

    /// Keeps the view current. It never returns.
    pub async fn follow_ledger(self: Arc<Self>) {
        tokio::join!(self.follow_checkpoints(), self.follow_health());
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
            if self.health_reports.read_known(u64::MAX, |known| known.next().map(|last| *last != reports)) {
                self.health_reports.0.write().push((self.client.clock.read_us(), reports.clone()));
            }
        }
    }

    async fn follow_checkpoints(&self) {
        let mut checkpoints = self.client.newest_checkpoint.subscribe();
        let mut has_failed = false;
        for next_bank in BankId::ALL.into_iter().cycle() {
            if has_failed || timeout(POLL_INTERVAL, checkpoints.changed()).await.is_err() {
                // A bank that is down or slow is skipped. A verified status updates `checkpoints`.
                let _ = timeout(POLL_INTERVAL, self.client.get_status(next_bank)).await;
            }
            let (checkpoint, sender) = (*checkpoints.borrow_and_update()).expect("`new` found a checkpoint");
            has_failed = self.apply_checkpoint(&checkpoint, if has_failed { next_bank } else { sender }).await.is_err();
            if has_failed {
                sleep(RETRY_INTERVAL).await;
            }
        }
    }

    async fn apply_checkpoint(&self, checkpoint: &Checkpoint, bank: BankId) -> Result<()> {
        if self.anchors.read_known(u64::MAX, |anchors| anchors.next().copied()) != checkpoint.anchor {
            self.anchors.0.write().push((self.client.clock.read_us(), checkpoint.anchor));
        }
        if self.get_freeze_root() != checkpoint.freeze_root {
            let tree = self.download_freeze_tree(bank).await?;
            ensure!(tree.root() == checkpoint.freeze_root, "the freeze list of bank {bank} is not the certified one");
            self.freeze_trees.0.write().push((self.client.clock.read_us(), tree));
            self.freeze_changes.notify_waiters();
        }
        Ok(())
    }

    async fn download_freeze_tree(&self, bank: BankId) -> Result<FreezeTree> {
        let (mut version, mut shards) = (0, Vec::new());
        while shards.len() < FREEZE_SHARD_COUNT {
            let (first_shard, shard_count) = (shards.len() as u8, (FREEZE_SHARD_COUNT - shards.len()) as u8);
            let query = GetFreezeExcerpt { first_shard, shard_count };
            let excerpt = timeout(DOWNLOAD_TIMEOUT, self.client.send_query(bank, &query)).await??;
            ensure!(!excerpt.shards.is_empty(), "bank {bank} sent no shard of the freeze list");
            version = excerpt.summary.version;
            shards.extend(excerpt.shards);
        }
        Ok(spawn_blocking(move || FreezeTree::restore(version, shards.into_iter().flatten())).await??)
    }
}
