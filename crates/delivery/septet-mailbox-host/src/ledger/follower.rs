//! Follows the certified checkpoints of three banks, of which at least one is honest.

use std::{
    collections::VecDeque,
    convert::Infallible,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context as _, Result};
use futures::future::select_all;
use metrics::{counter, gauge};
use parking_lot::Mutex;
use rand::seq::SliceRandom as _;
use septet_api::{
    ApiClient,
    reads::{ContextAnswer, ContextContent, ContextRead, ReadRequest},
};
use septet_crypto::{BankId, MAX_FAULTY_BANKS};
use septet_ledger::Checkpoint;
use septet_mailbox::ContextResponse;
use tokio::time::{sleep, sleep_until, timeout};

use super::{Ledger, View, freeze::FreezeFollower};

/// The second bank is asked for a checkpoint's data after this delay, and the third after twice as long.
const HEDGE_DELAY: Duration = Duration::from_millis(150);
/// The least time between two requests for a checkpoint to one bank.
const MIN_ROUND_TIME: Duration = Duration::from_millis(20);
/// Covers the download of the largest freeze list.
const MAX_ROUND_TIME: Duration = Duration::from_secs(120);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
const DIRECTORY_INTERVAL: Duration = Duration::from_secs(10);
/// The number of parameter sets, and of freeze trees, that a view has. Each block of a run of lifts has another tree.
const RETAINED_VALUE_COUNT: usize = 32;

/// Returns `newest`, followed by the newest of the `older` values.
fn prepend_value<T>(newest: Option<T>, older: &[Arc<T>]) -> Vec<Arc<T>> {
    newest.map(Arc::new).into_iter().chain(older.iter().cloned()).take(RETAINED_VALUE_COUNT).collect()
}

impl Ledger {
    /// Keeps the view current. A bank that fails or lies is replaced by one of the other four.
    pub async fn follow_banks(&self) -> Infallible {
        let mut banks = BankId::ALL;
        banks.shuffle(&mut rand::rng());
        let spare_banks = &Mutex::new(VecDeque::from(banks));
        let follow_any_bank = async |rank: u32| {
            loop {
                let bank = spare_banks.lock().pop_front().expect("there are more banks than followers");
                let Err(error) = self.follow_bank(bank, HEDGE_DELAY * rank).await;
                counter!("septet_mailbox_bank_failures_total", "bank" => bank.to_string()).increment(1);
                tracing::debug!(%bank, error = format!("{error:#}"), "cannot follow a bank");
                self.banks.discard_client(bank);
                spare_banks.lock().push_back(bank);
                sleep(RETRY_INTERVAL).await;
            }
        };
        select_all((0..=MAX_FAULTY_BANKS as u32).map(|rank| Box::pin(follow_any_bank(rank)))).await.0
    }

    async fn follow_bank(&self, bank: BankId, hedge_delay: Duration) -> Result<Infallible> {
        let mut freezes = FreezeFollower::default();
        loop {
            let (client, start) = (self.banks.get_client(bank)?, Instant::now());
            self.update_committee(&client).await?;
            while start.elapsed() < DIRECTORY_INTERVAL {
                let round_end = tokio::time::Instant::now() + MIN_ROUND_TIME;
                timeout(MAX_ROUND_TIME, self.update_view(&client, hedge_delay, &mut freezes)).await??;
                sleep_until(round_end).await;
            }
        }
    }

    /// Discards the view if its checkpoint is not of the new committee's chain.
    async fn update_committee(&self, client: &ApiClient) -> Result<()> {
        if timeout(MAX_ROUND_TIME, self.banks.update_from_bank(client)).await?? {
            let chain = self.banks.get_committee().0;
            self.view.send_if_modified(|view| {
                view.take_if(|view| view.context.certified_checkpoint.verify(&chain).is_err()).is_some()
            });
        }
        Ok(())
    }

    /// Waits for the bank's next anchor, freeze root or parameters, and adopts its checkpoint unless another bank's has arrived by `hedge_delay`.
    async fn update_view(&self, client: &ApiClient, hedge_delay: Duration, freezes: &mut FreezeFollower) -> Result<()> {
        let known = self.get_view();
        let context = Some(ContextRead {
            min_note_count: known.as_ref().map_or(0, |view| view.edge.note_count + 1),
            content: known.as_ref().map_or(ContextContent::Parameters { known_hash: None }, |view| {
                let Checkpoint { freeze_root, parameters_hash, .. } = *view.get_checkpoint();
                ContextContent::Change { known_freeze_root: freeze_root, known_parameters_hash: parameters_hash }
            }),
        });
        let answer = client.send_reads(&ReadRequest { context, tables: Vec::new() }).await?.context;
        let ContextAnswer { certified_checkpoint, .. } = answer.context("the answer has no checkpoint")?;
        let checkpoint = certified_checkpoint.checkpoint;
        let is_covered = |view: &Option<Arc<View>>| {
            view.as_ref().is_some_and(|view| view.get_checkpoint().time_ms >= checkpoint.time_ms)
        };
        // Banks send different checkpoints with one anchor, and each of them serves.
        let is_redundant = |view: &Option<Arc<View>>| {
            is_covered(view)
                || view.as_ref().map(|view| view.get_checkpoint()).is_some_and(|other| {
                    (other.anchor, other.freeze_root, other.parameters_hash)
                        == (checkpoint.anchor, checkpoint.freeze_root, checkpoint.parameters_hash)
                })
        };
        if timeout(hedge_delay, self.view.subscribe().wait_for(is_redundant)).await.is_ok() {
            return Ok(());
        }
        if certified_checkpoint.verify(&self.banks.get_committee()).is_err() {
            self.update_committee(client).await?;
            certified_checkpoint.verify(&self.banks.get_committee())?;
        }

        let previous = self.get_view().or(known);
        let (old_sets, old_trees) =
            previous.as_ref().map_or((&[][..], &[][..]), |view| (&view.parameter_sets, &view.freeze_trees));
        let parameters = match old_sets.first() {
            Some(set) if set.compute_hash() == checkpoint.parameters_hash => None,
            _ => Some(client.get_parameters(&checkpoint.parameters_hash).await?),
        };
        parameters.iter().try_for_each(|parameters| parameters.verify(&checkpoint))?;
        let freeze_tree = match old_trees.first() {
            Some(tree) if tree.root() == checkpoint.freeze_root => None,
            tree => match freezes.fetch_tree(client, tree, checkpoint.freeze_root).await? {
                None => return Ok(()),
                tree => tree,
            },
        };
        let edge = self.tiles.fetch_edge(client, previous.as_ref().map(|view| &view.edge), checkpoint.anchor).await?;
        let new_view = View {
            context: ContextResponse { certified_checkpoint, frontier_nodes: edge.list_frontier_nodes() },
            edge,
            parameter_sets: prepend_value(parameters, old_sets),
            freeze_trees: prepend_value(freeze_tree, old_trees),
            arrival_time: Instant::now(),
        };
        self.view.send_if_modified(|view| {
            let is_new = !is_covered(view);
            if is_new {
                *view = Some(new_view.into());
                gauge!("septet_mailbox_checkpoint_time_seconds").set(checkpoint.time_ms as f64 / 1e3);
            }
            is_new
        });
        Ok(())
    }
}
