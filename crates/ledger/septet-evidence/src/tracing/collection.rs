//! The console's side: it gets the tracing keys, passes them to the custodians, traces, and gets the further shares.
//!
//! Each bank is pulled at its own rate. Nothing is stored, so a collection starts again after a restart or a resharing,
//! and the custodians then answer from their caches.

use super::trace::{BalanceChunk, Secrets, Trace, TraceChunk, TracingTargets};
use super::{
    BalanceProof, Balances, HoldStarts, SealedStatement, Statement, StatementBundle, TooManyOperations, Tracer,
    list_traced_months,
};
use crate::chunk::{JudgedChunk, combine_quorum};
use crate::collector::run_on_pool;
use crate::ledger_source::fetch_key_state_update;
use crate::summary::Verdict;
use crate::{
    Collector, LedgerSource, Recipient, Summary, VerifiedOrder, fetch_month_keys, fetch_order_proof,
    has_successor_since,
};
use anyhow::{Context, Result, bail, ensure};
use futures::{FutureExt, StreamExt, TryStreamExt, future, stream};
use parking_lot::Mutex;
use septet_crypto::{
    AccountId, Amount, BANK_COUNT, BankId, Digest, EscrowPoint, KeyEpoch, MAX_FAULTY_BANKS, Month, OrderId, QUORUM,
    Signature,
};
use septet_escrow::{BadShareEvidence, ResultSecretKey, SealedChunk, SignedShareChunk, VerifiedShares};
use septet_ledger::MAX_STATEMENT_ACCOUNTS;
use septet_ledger::view::{CertifiedMonthKeys, ProvenEntries};
use septet_link::{Environment, run_with_timeout};
use septet_messages::custodian::{
    CustodianRequest, CustodianResponse, ShareRecipient, ShareRefusal, TraceChunkId, TraceRequest, TraceStep,
};
use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::ops::RangeBounds;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{SetOnce, watch};

/// A custodian answers a request for an attestation only when it has traced. A repeated request joins that work.
const CALL_TIMEOUT: Duration = Duration::from_secs(120);
const RETRY_DELAY: Duration = Duration::from_millis(200);
const KEY_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Most requests for shares of one group in flight to one custodian.
const WINDOW_SIZE: usize = 4;
/// Most groups of a balance inquiry that are collected at once.
const CONCURRENT_GROUP_COUNT: usize = 4;
/// How long the other banks may take after the fifth, so that one whose shares are bad is named.
const LATE_BALANCE_TIMEOUT: Duration = Duration::from_secs(1);
const LATE_STATEMENT_TIMEOUT: Duration = Duration::from_secs(5);
/// The same for a relay, which cannot tell whether the court needs those banks' shares.
const LATE_RELAY_TIMEOUT: Duration = Duration::from_secs(15);
/// How long the recipient banks may take to attest the balances, beyond [`LATE_STATEMENT_TIMEOUT`], for each chunk.
const BALANCE_CHUNK_TIMEOUT: Duration = Duration::from_millis(500);

/// A statement that a recipient bank has collected.
pub struct CollectedStatement {
    /// The result.
    pub statement: Statement,
    /// Its proof.
    pub bundle: StatementBundle,
    /// Each bank's responses.
    pub summary: Summary,
}

/// What all groups of one attempt share.
struct Attempt<'a, E, L> {
    collector: &'a Collector<L>,
    context: &'a E,
    order_proof: ProvenEntries,
    order: Arc<VerifiedOrder>,
    keys: Arc<CertifiedMonthKeys>,
    epoch: KeyEpoch,
    result_key: &'a ResultSecretKey,
    recipient: ShareRecipient,
    on_evidence: &'a (dyn Fn(BadShareEvidence) + Sync),
}

/// The responses for one chunk.
#[derive(Default)]
struct Responses {
    verdicts: BTreeMap<BankId, Verdict>,
    /// The first five valid responses.
    valid: Vec<SignedShareChunk>,
    verified: Vec<VerifiedShares>,
    bad: Vec<SignedShareChunk>,
    sealed: BTreeMap<BankId, SealedChunk>,
}

#[derive(Default)]
struct Progress {
    responses: BTreeMap<TraceChunkId, Responses>,
    attestations: BTreeMap<BankId, Signature>,
    /// The balances of each chunk of a statement for this bank, and the recipient banks' signatures of them.
    balances: Vec<Vec<Amount>>,
    balance_attestations: BTreeMap<BankId, Vec<Signature>>,
}

/// The collection of one group of accounts.
struct Group<'a, E, L> {
    attempt: &'a Attempt<'a, E, L>,
    targets: TracingTargets,
    hold_starts: &'a HoldStarts,
    progress: watch::Sender<Progress>,
    /// The steps that give a custodian the tracing keys.
    key_steps: SetOnce<Vec<TraceStep>>,
    /// The attestation digest and the chunks of this bank's own trace.
    expected: SetOnce<(Digest, Vec<TraceChunk>)>,
}

impl<L: LedgerSource> Collector<L> {
    /// Collects the result of the statement order `order_id` for this bank, and reports bad shares to `on_evidence`.
    ///
    /// It waits for the order to commit, and retries for as long as the validator or a quorum of custodians is
    /// unavailable. It fails with [`TooManyOperations`] if the statement exceeds the limit.
    pub async fn collect_statement(
        &self,
        context: &impl Environment,
        order_id: OrderId,
        on_evidence: impl Fn(BadShareEvidence) + Sync,
    ) -> Result<CollectedStatement> {
        let (attempt, mut groups) =
            self.collect_groups(context, order_id, (None, ShareRecipient::CallingBank), &on_evidence).await?;
        let scope = attempt.order.get_statement_scope().context("the order is not a statement order")?.clone();
        let (trace, mut progress) = groups.remove(0);
        let (summary, order_time_ms) = (progress.summarize(scope.accounts.len()), attempt.order.get_entry().time_ms);
        let decrypt = move || {
            let secrets = progress.combine_secrets(TraceChunkId::Escrows(0)..)?;
            let statement = Statement::decrypt((&scope, order_time_ms), &trace, &progress.balances, &secrets)?;
            let proof = BalanceProof::Banks(take(&mut progress.balances), take(&mut progress.balance_attestations));
            anyhow::Ok((statement, trace, progress, proof))
        };
        let (statement, trace, progress, proof) = run_on_pool(context, decrypt).await?;
        Ok(CollectedStatement { statement, bundle: attempt.build_bundle(trace, progress, proof), summary })
    }

    /// Like [`Self::collect_statement`], for the order's court key. This bank learns which operations the accounts have
    /// made, as every custodian does, but no amount and no counterparty.
    pub async fn collect_sealed_statement(
        &self,
        context: &impl Environment,
        order_id: OrderId,
        on_evidence: impl Fn(BadShareEvidence) + Sync,
    ) -> Result<SealedStatement> {
        let (attempt, mut groups) =
            self.collect_groups(context, order_id, (None, ShareRecipient::Court), &on_evidence).await?;
        let scope = attempt.order.get_statement_scope().context("the order is not a statement order")?;
        let court_key = scope.recipients.court_key.context("the order has no court key")?;
        let (trace, mut progress) = groups.remove(0);
        let sealed_responses = progress.responses.split_off(&TraceChunkId::Balances(Month(0), 0));
        let responses = sealed_responses.into_values().map(|responses| responses.sealed).collect();
        let bundle = attempt.build_bundle(trace, progress, BalanceProof::Shares);
        let bundle = run_on_pool(context, move || court_key.seal_record(&bundle, &mut rand::rng())).await;
        Ok(SealedStatement { bundle, responses, is_version_1: false })
    }

    /// Returns the balances that `accounts` had at the balance order `order_id`, which must name them.
    ///
    /// This bank traces on its own ledger and verifies every share, so no other bank can change the result. It retries
    /// like [`Self::collect_statement`].
    pub async fn collect_balances(
        &self,
        context: &impl Environment,
        order_id: OrderId,
        accounts: &BTreeSet<AccountId>,
        on_evidence: impl Fn(BadShareEvidence) + Sync,
    ) -> Result<Balances> {
        let (attempt, groups) =
            self.collect_groups(context, order_id, (Some(accounts), ShareRecipient::CallingBank), &on_evidence).await?;
        ensure!(attempt.order.get_statement_scope().is_none(), "order {order_id} is a statement order");
        let sums = accounts.iter().map(|account| (*account, Amount::ZERO)).collect();
        let mut balances = Balances { sequence: attempt.order.get_entry().sequence, sums };
        run_on_pool(context, move || {
            groups
                .iter()
                .try_for_each(|(trace, progress)| balances.add_trace(trace, &progress.combine_secrets(..)?))?;
            Ok(balances)
        })
        .await
    }

    /// Collects the groups that have any of `accounts`, or a statement's only group.
    async fn collect_groups<'a, E: Environment>(
        &'a self,
        context: &'a E,
        order_id: OrderId,
        (accounts, recipient): (Option<&BTreeSet<AccountId>>, ShareRecipient),
        on_evidence: &'a (dyn Fn(BadShareEvidence) + Sync),
    ) -> Result<(Attempt<'a, E, L>, Vec<(Trace, Progress)>)> {
        let Recipient::Bank(result_key) = &self.recipient else { bail!("tracing needs the bank's own result key") };
        let accused_banks = Mutex::new(BTreeSet::new());
        loop {
            let order_proof = fetch_order_proof(&self.ledger, order_id).await;
            let (Ok(Some(order_proof)), Ok(keys)) =
                (order_proof, fetch_month_keys(&self.ledger, &self.committees).await)
            else {
                context.sleep(RETRY_DELAY).await;
                continue;
            };
            let order = Arc::new(VerifiedOrder::verify_any_kind(&self.committees, &order_proof)?);
            ensure!(order.get_id() == order_id, "the validator returned another order than {order_id}");
            let group_indexes = list_group_indexes(&order, accounts)?;
            let epoch = get_epoch(&keys).context("the ledger has no escrow key")?;
            let keys = Arc::new(keys);
            let attempt = Attempt {
                collector: self,
                context,
                order_proof,
                order,
                keys,
                epoch,
                result_key,
                recipient,
                on_evidence,
            };
            let groups =
                Vec::from_iter(group_indexes.into_iter().map(|index| attempt.collect_group(index, &accused_banks)));
            let groups = tokio::select! {
                groups = stream::iter(groups).buffer_unordered(CONCURRENT_GROUP_COUNT).try_collect() => groups?,
                () = attempt.wait_for_key_change() => continue,
            };
            return Ok((attempt, groups));
        }
    }
}

fn get_epoch(keys: &CertifiedMonthKeys) -> Option<KeyEpoch> {
    keys.epochs.key_state.get_current().map(|current| current.key_set.epoch)
}

fn list_group_indexes(order: &VerifiedOrder, accounts: Option<&BTreeSet<AccountId>>) -> Result<BTreeSet<u32>> {
    let traced_accounts = order.get_traced_accounts();
    ensure!(!traced_accounts.is_empty(), "an order of kind {} traces no account", order.get_order().content.get_kind());
    let find_group_index = |account| {
        let index = traced_accounts.binary_search(account).ok();
        Ok((index.with_context(|| format!("the order does not name account {account}"))? / MAX_STATEMENT_ACCOUNTS)
            as u32)
    };
    accounts.map_or(Ok([0].into()), |accounts| accounts.iter().map(find_group_index).collect())
}

impl Progress {
    fn summarize(&self, account_count: usize) -> Summary {
        let mut summary = Summary::with_counts(account_count as u32, self.responses.len() as u32);
        for responses in self.responses.values() {
            let mut verdicts = [None; BANK_COUNT];
            responses
                .verdicts
                .iter()
                .for_each(|(bank, verdict)| summary.record_verdict(&mut verdicts, *bank, *verdict));
        }
        Summary { completed_target_count: summary.target_count, ..summary }
    }

    fn combine_secrets(&self, ids: impl RangeBounds<TraceChunkId>) -> Result<Secrets> {
        self.responses.range(ids).map(|(id, responses)| Ok((*id, combine_quorum(&responses.verified)?))).collect()
    }
}

impl<E: Environment, L: LedgerSource> Attempt<'_, E, L> {
    /// Returns once a resharing or a late monthly key has changed what the custodians compute.
    async fn wait_for_key_change(&self) {
        let Collector { ledger, committees, .. } = self.collector;
        let describe_keys =
            |keys: &CertifiedMonthKeys| (get_epoch(keys), list_traced_months(&self.order, &keys.month_keys.schedule));
        let mut known_hash = self.keys.epochs.status.parameters.key_state_hash;
        loop {
            self.context.sleep(KEY_POLL_INTERVAL).await;
            if let Ok(Some(_)) = fetch_key_state_update(ledger, committees, known_hash).await
                && let Ok(keys) = fetch_month_keys(ledger, committees).await
            {
                if describe_keys(&keys) != describe_keys(&self.keys) {
                    return;
                }
                known_hash = keys.epochs.status.parameters.key_state_hash;
            }
        }
    }

    fn get_tracer(&self) -> Tracer<'_, E, L> {
        Tracer {
            context: self.context,
            ledger: &self.collector.ledger,
            order: &self.order,
            max_later_operations: super::MAX_TRACED_OPERATIONS,
        }
    }

    /// Repeats `read` until the validator has answered all its queries.
    async fn retry_reads<T, F: Future<Output = Result<T>>>(&self, read: impl Fn() -> F) -> Result<T> {
        loop {
            match read().await {
                Err(error) if !error.is::<TooManyOperations>() => {
                    tracing::warn!(order_id = %self.order.get_id(), "tracing is delayed: {error:#}");
                }
                result => return result,
            }
            self.context.sleep(KEY_POLL_INTERVAL).await;
        }
    }

    /// Starts again whenever an account's release changes what the custodians trace.
    async fn collect_group(
        &self,
        group_index: u32,
        accused_banks: &Mutex<BTreeSet<BankId>>,
    ) -> Result<(Trace, Progress)> {
        let tracer = self.get_tracer();
        loop {
            let hold_starts = self.retry_reads(|| tracer.find_hold_starts(group_index)).await?;
            let wait_for_release = async {
                loop {
                    self.context.sleep(KEY_POLL_INTERVAL).await;
                    if tracer.find_hold_starts(group_index).await.is_ok_and(|starts| starts != hold_starts) {
                        return;
                    }
                }
            };
            tokio::select! {
                result = self.attempt_group(group_index, &hold_starts, accused_banks) => return result,
                () = wait_for_release => {}
            }
        }
    }

    async fn attempt_group(
        &self,
        group_index: u32,
        hold_starts: &HoldStarts,
        accused_banks: &Mutex<BTreeSet<BankId>>,
    ) -> Result<(Trace, Progress)> {
        let (tracer, months) = (self.get_tracer(), list_traced_months(&self.order, &self.keys.month_keys.schedule));
        let targets = self.retry_reads(|| tracer.find_targets(group_index, months.clone())).await?;
        let targets = targets.with_context(|| format!("the order has no group {group_index}"))?;
        let (key_steps, expected) = (SetOnce::new(), SetOnce::new());
        let group =
            Group { attempt: self, targets, hold_starts, progress: watch::Sender::default(), key_steps, expected };
        let chunks = group.targets.list_chunks();
        let mut banks = future::join_all(BankId::ALL.map(|bank| group.pull_bank(bank, &chunks, accused_banks))).fuse();
        let trace = tokio::select! {
            trace = group.trace_and_wait(&chunks) => trace?,
            never = (&mut banks).then(|_| future::pending()) => never,
        };
        let timeout = match (self.recipient, self.order.get_statement_scope()) {
            (ShareRecipient::Court, _) => LATE_RELAY_TIMEOUT,
            (ShareRecipient::CallingBank, Some(_)) => LATE_STATEMENT_TIMEOUT,
            (ShareRecipient::CallingBank, None) => LATE_BALANCE_TIMEOUT,
        };
        let wait_for_late_banks = async {
            if !future::FusedFuture::is_terminated(&banks) {
                run_with_timeout(self.context, timeout, &mut banks).await;
            }
        };
        let (trace, ()) = future::join(group.attest_balances(trace), wait_for_late_banks).await;
        Ok((trace?, group.progress.send_replace(Progress::default())))
    }

    fn build_bundle(&self, trace: Trace, progress: Progress, balances: BalanceProof) -> StatementBundle {
        let select_shares = |(id, Responses { valid, bad, .. })| {
            if balances.needs_shares(id) { [valid, bad].concat() } else { bad }
        };
        StatementBundle {
            changes: self.collector.committees.get_links().to_vec(),
            order_proof: self.order_proof.clone(),
            keys: (*self.keys).clone(),
            trace,
            attestations: progress.attestations,
            shares: progress.responses.into_iter().map(select_shares).collect(),
            balances,
        }
    }
}

impl<E: Environment, L: LedgerSource> Group<'_, E, L> {
    /// Traces once the tracing keys are known, and returns when five banks have attested and answered every chunk.
    async fn trace_and_wait(&self, tracing_chunks: &[TraceChunk]) -> Result<Trace> {
        let Attempt { context, order, .. } = self.attempt;
        self.wait_for_quorum(tracing_chunks, 0).await?;
        let (mut steps, mut shares) = (Vec::new(), Vec::new());
        for month in self.targets.list_months() {
            let (id, progress) = (TraceChunkId::Tracing(month), self.progress.borrow());
            let Responses { valid, verified, .. } = &progress.responses[&id];
            steps.push(TraceStep::StoreKeys(
                month,
                valid.clone().try_into().expect("the chunk has five valid responses"),
            ));
            shares.push((id, verified.clone()));
        }
        _ = self.key_steps.set(steps);
        let targets = self.targets.clone();
        let derive_keys = move || {
            let secrets = shares.iter().map(|(id, shares)| Ok((*id, combine_quorum(shares)?)));
            anyhow::Ok(targets.derive_all_keys(&secrets.collect::<Result<_>>()?))
        };
        let (keys, tracer) = (run_on_pool(*context, derive_keys).await?, self.attempt.get_tracer());
        let trace =
            self.attempt.retry_reads(|| tracer.trace_accounts(self.targets.clone(), &keys, self.hold_starts)).await?;
        let order_id = order.get_id();
        let describe_trace = move || ((trace.compute_attestation_digest(order_id), trace.list_chunks()), trace);
        let (expected, trace) = run_on_pool(*context, describe_trace).await;
        _ = self.expected.set(expected);
        self.wait_for_quorum(&self.expected.wait().await.1, QUORUM).await?;
        Ok(trace)
    }

    /// Decrypts the balances of a statement for this bank, and has up to three recipient banks attest them.
    async fn attest_balances(&self, trace: Trace) -> Result<Trace> {
        let Attempt { context, order, recipient, .. } = self.attempt;
        let (ShareRecipient::CallingBank, Some(scope)) = (recipient, order.get_statement_scope()) else {
            return Ok(trace);
        };
        let shares = Vec::from_iter(
            self.progress
                .borrow()
                .responses
                .range(..TraceChunkId::Escrows(0))
                .map(|(id, each)| (*id, each.verified.clone())),
        );
        let decrypt_balances = move || {
            let secrets = shares.iter().map(|(id, shares)| Ok((*id, combine_quorum(shares)?)));
            let secrets = secrets.collect::<Result<Secrets>>()?;
            anyhow::Ok((trace.decrypt_balances(&secrets)?, trace.list_balance_chunks(), secrets, trace))
        };
        let (balances, chunks, secrets, trace) = run_on_pool(*context, decrypt_balances).await?;
        let pull_attestations = async |bank| {
            let mut signatures = Vec::new();
            for (chunk, balances) in chunks.iter().zip(&balances) {
                signatures.push(self.pull_balance_attestation(bank, chunk, &secrets[&chunk.id], balances).await);
            }
            self.progress.send_modify(|progress| _ = progress.balance_attestations.insert(bank, signatures));
        };
        // The secrets disclose the balances, which a recipient's successor may not read.
        let is_recipient =
            |bank: &BankId| !has_successor_since(order.get_committees(), *bank, order.get_entry().time_ms);
        let pulls = Vec::from_iter(scope.recipients.banks.iter().copied().filter(is_recipient).map(pull_attestations));
        let pulls = stream::iter(pulls).buffer_unordered(BANK_COUNT).take(MAX_FAULTY_BANKS + 1).count();
        run_with_timeout(*context, LATE_STATEMENT_TIMEOUT + BALANCE_CHUNK_TIMEOUT * chunks.len() as u32, pulls).await;
        self.progress.send_modify(|progress| progress.balances = balances);
        Ok(trace)
    }

    async fn pull_balance_attestation(
        &self,
        bank: BankId,
        chunk: &BalanceChunk,
        secrets: &[EscrowPoint],
        balances: &[Amount],
    ) -> Signature {
        let digest = chunk.compute_attestation_digest(self.expected.wait().await.0, balances);
        loop {
            let step = TraceStep::AttestBalances(chunk.id, secrets.to_vec());
            if let Some(CustodianResponse::Attestation(signature)) = self.call_with_keys(bank, step).await
                && self.attempt.order.is_attestation(bank, &digest, &signature)
            {
                return signature;
            }
            self.attempt.context.sleep(RETRY_DELAY).await;
        }
    }

    async fn wait_for_quorum(&self, chunks: &[TraceChunk], attestation_count: usize) -> Result<()> {
        let has_too_many_bad =
            |progress: &Progress| progress.responses.values().any(|responses| responses.bad.len() > MAX_FAULTY_BANKS);
        let is_complete = |progress: &Progress| {
            let has_quorum = |responses: &Responses| responses.valid.len() + responses.sealed.len() >= QUORUM;
            progress.attestations.len() >= attestation_count
                && chunks.iter().all(|chunk| progress.responses.get(&chunk.id).is_some_and(has_quorum))
        };
        let mut receiver = self.progress.subscribe();
        let progress = receiver.wait_for(|progress| is_complete(progress) || has_too_many_bad(progress)).await?;
        ensure!(is_complete(&progress), "more than two banks signed bad shares for one chunk");
        Ok(())
    }

    /// Returns once `bank` has attested this bank's trace and answered every chunk.
    async fn pull_bank(&self, bank: BankId, tracing_chunks: &[TraceChunk], accused_banks: &Mutex<BTreeSet<BankId>>) {
        let pull_chunks = async |chunks: &[TraceChunk]| {
            let pulls = Vec::from_iter(chunks.iter().map(|chunk| self.pull_chunk(bank, chunk, accused_banks)));
            stream::iter(pulls).buffer_unordered(WINDOW_SIZE).collect::<()>().await;
        };
        let pull_trace = async {
            self.pull_attestation(bank).await;
            pull_chunks(&self.expected.wait().await.1).await;
        };
        future::join(pull_chunks(tracing_chunks), pull_trace).await;
    }

    async fn pull_attestation(&self, bank: BankId) {
        self.key_steps.wait().await;
        loop {
            if let Some(CustodianResponse::Attestation(signature)) = self.call_with_keys(bank, TraceStep::Attest).await
                && self.attempt.order.is_attestation(bank, &self.expected.wait().await.0, &signature)
            {
                return self.progress.send_modify(|progress| _ = progress.attestations.insert(bank, signature));
            }
            self.attempt.context.sleep(RETRY_DELAY).await;
        }
    }

    async fn pull_chunk(&self, bank: BankId, chunk: &TraceChunk, accused_banks: &Mutex<BTreeSet<BankId>>) {
        let Attempt { context, order, keys, result_key, recipient, on_evidence, .. } = self.attempt;
        let record_response = |verdict, store: &mut dyn FnMut(&mut Responses)| {
            self.progress.send_modify(|progress| {
                let responses = progress.responses.entry(chunk.id).or_default();
                responses.verdicts.insert(bank, verdict);
                store(responses);
            });
        };
        loop {
            if let Some(CustodianResponse::Chunk(sealed)) =
                self.call_with_keys(bank, TraceStep::GetShares(chunk.id)).await
            {
                if *recipient == ShareRecipient::Court && !matches!(chunk.id, TraceChunkId::Tracing(_)) {
                    return record_response(Verdict::Sealed, &mut |responses| {
                        _ = responses.sealed.insert(bank, sealed.clone())
                    });
                }
                let (own_chunk, order, keys, result_key) =
                    (chunk.clone(), order.clone(), keys.clone(), (*result_key).clone());
                match run_on_pool(*context, move || {
                    own_chunk.judge_response((&order, &keys), bank, &sealed, &result_key)
                })
                .await
                {
                    Some(JudgedChunk { signed, verified: Some(verified) }) => {
                        return record_response(Verdict::Valid, &mut |responses| {
                            if responses.valid.len() < QUORUM {
                                responses.valid.push(signed.clone());
                                responses.verified.push(verified.clone());
                            }
                        });
                    }
                    Some(JudgedChunk { signed, verified: None }) => {
                        record_response(Verdict::Bad, &mut |responses| responses.bad.push(signed.clone()));
                        if accused_banks.lock().insert(bank) {
                            on_evidence(BadShareEvidence { targets: chunk.targets.clone(), signed_chunk: signed });
                        }
                        return;
                    }
                    None => {}
                }
            }
            context.sleep(RETRY_DELAY).await;
        }
    }

    /// Calls the custodian of `bank`. If that lacks the tracing keys, as it does at first and after a restart, it gets
    /// them and is called again.
    async fn call_with_keys(&self, bank: BankId, step: TraceStep) -> Option<CustodianResponse> {
        let response = self.call_custodian(bank, step.clone()).await?;
        if !matches!(response, CustodianResponse::Refusal(ShareRefusal::TracingKeysMissing)) {
            return Some(response);
        }
        let calls =
            Vec::from_iter(self.key_steps.wait().await.iter().map(|step| self.call_custodian(bank, step.clone())));
        stream::iter(calls).buffer_unordered(WINDOW_SIZE).count().await;
        self.call_custodian(bank, step).await
    }

    async fn call_custodian(&self, bank: BankId, step: TraceStep) -> Option<CustodianResponse> {
        let &Attempt { collector, ref order, recipient, epoch, .. } = self.attempt;
        let request =
            TraceRequest { order_id: order.get_id(), recipient, epoch, group_index: self.targets.group_index, step };
        let result = collector.custodians[bank.to_index()].call(CustodianRequest::Trace(request), CALL_TIMEOUT).await;
        result.inspect_err(|error| tracing::debug!(%bank, "no response from a custodian: {error}")).ok()
    }
}
