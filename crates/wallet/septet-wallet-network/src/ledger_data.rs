//! The newest anchor and the parameters, from the hosts or else from the banks.

use crate::activity::LedgerActivity;
use crate::reads::ContextQuery;
use crate::witness::SUBTREE_SIZE;
use crate::{NetworkError, Result, SharedNetwork, is_outdated, reject_response};
use parking_lot::Mutex;
use septet_account::Ledger;
use septet_api::{ApiClient, reads::PathRow};
use septet_crypto::{BankId, Digest, list_path_nodes};
use septet_ledger::execution::MIN_ANCHOR_INTERVAL_MS;
use septet_ledger::view::ProvingParameters;
use septet_ledger::{CertifiedCheckpoint, Checkpoint, CircuitParameters, CurrentCommittee, GatewayId, Height};
use septet_mailbox::{Context, ContextResponse};
use septet_mailbox_client::MailboxClient;
use septet_oblivious::get_time_ms;
use septet_proof::circuit::Circuit;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, timeout, timeout_at};

/// The banks are asked too once the hosts have been silent for this many hedge delays. Two hedges fit that time.
const FALLBACK_DELAY_FACTOR: u32 = 10;
/// The same, while every host is suspected.
const SUSPECTED_FALLBACK_DELAY_FACTOR: u32 = 2;
/// A wallet waits for a subtree if the ledger fills one in this time, which takes 256 operations a second, or 1,024 for a wide one.
const MAX_SUBTREE_INTERVAL_MS: u64 = 500;

pub(crate) struct Parameters {
    pub hash: Digest,
    pub value: ProvingParameters,
}

struct NewestCheckpoint {
    checkpoint: Checkpoint,
    signers: Vec<BankId>,
    /// The time and the note count of an earlier checkpoint, from which the rate of notes is measured.
    sample: (u64, u64),
    /// The number of notes, and the milliseconds, between the last two samples.
    growth: (u64, u64),
}

#[derive(Default)]
pub(crate) struct LedgerData {
    newest: Mutex<Option<NewestCheckpoint>>,
    activity: Mutex<LedgerActivity>,
    parameters: Mutex<Option<Arc<Parameters>>>,
    /// Held while the parameters are fetched.
    parameters_lock: tokio::sync::Mutex<()>,
}

impl LedgerData {
    /// `certified` must be verified.
    pub fn record_checkpoint(&self, certified: &CertifiedCheckpoint) {
        let (checkpoint, newest) = (certified.checkpoint, &mut *self.newest.lock());
        let (mut sample, mut growth) = ((checkpoint.time_ms, checkpoint.note_count), (0, MIN_ANCHOR_INTERVAL_MS));
        match newest {
            Some(newest) if newest.checkpoint.time_ms >= checkpoint.time_ms => return,
            Some(newest) => {
                growth = (sample.1.saturating_sub(newest.sample.1), sample.0 - newest.sample.0);
                // A few notes in a short time can be the wallet's own.
                if growth.1 < if growth.0 < SUBTREE_SIZE { MAX_SUBTREE_INTERVAL_MS } else { MIN_ANCHOR_INTERVAL_MS } {
                    (sample, growth) = (newest.sample, newest.growth);
                }
            }
            None => {}
        }
        self.activity.lock().record_sample((&checkpoint).into());
        let signers = certified.signatures.0.keys().copied().collect();
        *newest = Some(NewestCheckpoint { checkpoint, signers, sample, growth });
    }

    pub fn list_signers(&self) -> Vec<BankId> {
        self.newest.lock().as_ref().map(|newest| newest.signers.clone()).unwrap_or_default()
    }

    pub fn get_activity(&self) -> LedgerActivity {
        *self.activity.lock()
    }

    /// Continues from the samples of an earlier process, unless this one has its own.
    pub fn restore_activity(&self, saved: Option<LedgerActivity>) {
        let activity = &mut *self.activity.lock();
        *activity = saved.filter(|_| *activity == LedgerActivity::default()).unwrap_or(*activity);
    }

    /// Returns whether the ledger is known to be too slow for wallets to wait for the subtrees of their new states.
    pub fn is_ledger_slow(&self) -> bool {
        let newest = self.newest.lock().as_ref().map(|newest| (&newest.checkpoint).into());
        let rate = newest.and_then(|newest| self.get_activity().compute_rate(newest));
        rate.is_some_and(|rate| 2 * rate * MAX_SUBTREE_INTERVAL_MS < SUBTREE_SIZE * 1_000)
    }

    /// Returns whether the ledger has filled the subtree of `size` leaves that has note `note_count - 1`, or is about to.
    pub fn fills_subtree(&self, note_count: u64, size: u64) -> bool {
        self.newest.lock().as_ref().is_some_and(|NewestCheckpoint { checkpoint, growth, .. }| {
            let is_fast = growth.0 * MAX_SUBTREE_INTERVAL_MS >= size * growth.1;
            is_fast || checkpoint.anchor.note_count >= note_count.next_multiple_of(size)
        })
    }

    pub fn get_parameters(&self) -> Option<Arc<Parameters>> {
        self.parameters.lock().clone()
    }

    pub fn restore_parameters(&self, value: Option<ProvingParameters>) {
        if let (parameters @ None, Some(value)) = (&mut *self.parameters.lock(), value) {
            *parameters = Some(Parameters { hash: value.compute_hash(), value }.into());
        }
    }
}

impl Parameters {
    pub fn select_circuit(&self, is_sweep: bool) -> Result<&CircuitParameters> {
        let public = &self.value.public;
        public.find_circuit(if is_sweep { &Circuit::SWEEP } else { &Circuit::ACCOUNT }).ok_or_else(|| {
            match public.circuits.last() {
                Some(newest) => NetworkError::UnsupportedCircuit { circuit_version: newest.circuit_version },
                None => NetworkError::from_unavailable("the ledger has no proof parameters yet"),
            }
        })
    }
}

impl SharedNetwork {
    /// Returns the newest checkpoint that this process has verified.
    pub fn get_checkpoint(&self) -> Option<Checkpoint> {
        self.state.ledger_data.newest.lock().as_ref().map(|newest| newest.checkpoint)
    }

    /// Returns whether that checkpoint proves the ledger to have so few operations that no delay would hide one.
    pub fn is_ledger_quiet(&self) -> bool {
        self.get_checkpoint().is_some_and(|newest| self.state.ledger_data.get_activity().is_quiet((&newest).into()))
    }

    /// Returns the first result of `ask_hosts` and `ask_banks`. The latter starts only if the hosts fail or stall.
    ///
    /// A wait for the relay's rate limit is no stall: the requests for the banks would count toward the same limit.
    pub(crate) async fn read_with_fallback<T, F: Future<Output = Result<T>>>(
        &self,
        allowance: Duration,
        ask_hosts: impl FnOnce(MailboxClient) -> F,
        ask_banks: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        // Only rare reads need the large state of this future.
        let mut ask_banks = Box::pin(ask_banks);
        let (Ok(hosts), Some(relays)) = (self.get_hosts(), self.get_relays()) else { return ask_banks.await };
        let is_suspected = |name: &String| relays.is_suspected(&GatewayId::Host(name.clone()));
        let is_outage = hosts.list_hosts().iter().all(is_suspected);
        let factor = if is_outage { SUSPECTED_FALLBACK_DELAY_FACTOR } else { FALLBACK_DELAY_FACTOR };
        let (mut ask_hosts, deadline) = (pin!(ask_hosts(hosts)), Instant::now() + self.get_timeout());
        let mut was_delayed_by_limit = false;
        let result = loop {
            match timeout(relays.get_hedge_delay() * factor + allowance, &mut ask_hosts).await {
                Err(_) if relays.is_rate_limited() => was_delayed_by_limit = true,
                result => break result,
            }
        };
        match result {
            Ok(Ok(result)) => Ok(result),
            Ok(Err(error)) if was_delayed_by_limit && relays.is_rate_limited() => Err(error),
            Ok(Err(_)) => ask_banks.await,
            Err(_) => tokio::select! {
                result = &mut ask_hosts => if result.is_ok() { result } else { ask_banks.await },
                result = &mut ask_banks => match result {
                    Err(error) => timeout_at(deadline, ask_hosts).await.ok().and_then(Result::ok).ok_or(error),
                    result => result,
                },
            },
        }
    }

    /// Returns the newest context. The servers see `min_note_count`, and wait briefly for an anchor that has so many.
    ///
    /// With `has_lower_bound`, the caller can reject an old anchor, so one host suffices.
    pub(crate) async fn fetch_context(&self, min_note_count: u64, has_lower_bound: bool) -> Result<Context> {
        let ask_hosts = async |hosts: MailboxClient| {
            let context = match has_lower_bound {
                true => hosts.advance_context(min_note_count).await?,
                false => hosts.fetch_context(min_note_count).await?,
            };
            let time_ms = context.get_checkpoint().time_ms;
            if time_ms < get_time_ms() && is_outdated(time_ms) {
                return Err(NetworkError::from_unavailable("the hosts' checkpoints are outdated"));
            }
            Ok(context)
        };
        let context =
            self.read_with_fallback(Duration::ZERO, ask_hosts, self.fetch_bank_context(min_note_count)).await?;
        self.state.ledger_data.record_checkpoint(context.get_certified_checkpoint());
        Ok(context)
    }

    async fn fetch_bank_context(&self, min_note_count: u64) -> Result<Context> {
        let query = ContextQuery { min_note_count, ..ContextQuery::default() };
        let banks = self.create_bank_session();
        let mut context = banks.fetch_context(&query).await?;
        // Two of the three may lie while the third is cut off.
        if is_outdated(context.certified_checkpoint.checkpoint.time_ms) {
            let newest = banks.fetch_status(Height::ZERO, true).await?.certified_checkpoint.checkpoint;
            if newest.time_ms > context.certified_checkpoint.checkpoint.time_ms {
                context = banks.wait_for_context(PathRow::default(), newest.height, 0).await?;
            }
        }
        let note_count = context.certified_checkpoint.checkpoint.anchor.note_count;
        let frontier_nodes = list_path_nodes(note_count, note_count).filter_map(|node| context.nodes.get_node(node));
        let response = ContextResponse {
            frontier_nodes: frontier_nodes.collect(),
            certified_checkpoint: context.certified_checkpoint,
        };
        response.verify(&CurrentCommittee(self.get_committees())).map_err(NetworkError::from_unavailable)
    }

    /// Returns the parameters of `context`, without a request if they are the known ones.
    pub(crate) async fn fetch_parameters(&self, context: &Context) -> Result<Arc<Parameters>> {
        let (data, checkpoint) = (&self.state.ledger_data, context.get_checkpoint());
        let hash = checkpoint.parameters_hash;
        let _guard = data.parameters_lock.lock().await;
        if let Some(parameters) = data.get_parameters().filter(|parameters| parameters.hash == hash) {
            return Ok(parameters);
        }
        let ask_hosts = async |hosts: MailboxClient| Ok(hosts.fetch_parameters(context).await?);
        let request = |client: ApiClient| async move {
            let parameters = client.get_parameters(&hash).await?;
            parameters.verify(checkpoint).map(|()| parameters).map_err(reject_response)
        };
        let ask_banks = async { self.create_bank_session().request_verified(request).await };
        let value = self.read_with_fallback(Duration::ZERO, ask_hosts, ask_banks).await?;
        Ok(data.parameters.lock().insert(Parameters { hash, value }.into()).clone())
    }

    async fn fetch_newest_parameters(&self) -> Result<Arc<Parameters>> {
        self.fetch_parameters(&self.fetch_context(0, false).await?).await
    }

    /// Returns the ledger's id and escrow key, without a request once they are known.
    pub async fn fetch_ledger(&self) -> Result<Ledger> {
        let get_key = |parameters: Arc<Parameters>| parameters.value.public.escrow_key;
        let escrow_key = match self.state.ledger_data.get_parameters().and_then(get_key) {
            Some(key) => Some(key),
            None => get_key(self.fetch_newest_parameters().await?),
        };
        let escrow_key =
            escrow_key.ok_or_else(|| NetworkError::from_unavailable("the ledger has no escrow key yet"))?;
        Ok(Ledger { id: self.get_committees().get_genesis().get_ledger_id(), escrow_key })
    }

    /// Returns the newest accepted version of the account circuit or the sweep circuit.
    pub async fn fetch_circuit(&self, is_sweep: bool) -> Result<CircuitParameters> {
        self.fetch_newest_parameters().await?.select_circuit(is_sweep).cloned()
    }

    /// Returns whether the last fetched parameters accept no sweep circuit of this software, as during an upgrade.
    pub fn lacks_sweep_circuit(&self) -> bool {
        self.state.ledger_data.get_parameters().is_some_and(|parameters| parameters.select_circuit(true).is_err())
    }

    /// Like [`Self::fetch_circuit`], as of the last witness.
    pub fn get_circuit(&self, is_sweep: bool) -> Option<CircuitParameters> {
        self.state.ledger_data.get_parameters()?.select_circuit(is_sweep).ok().cloned()
    }
}
