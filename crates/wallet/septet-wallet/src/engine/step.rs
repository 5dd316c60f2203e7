//! One step: the commands' and the requests' inputs go into the core, and everything that changes is saved together.

use super::requests::{Completion, RequestClass};
use super::{Command, Engine};
use crate::directory::{Lock, NETWORK_FILE_NAME};
use crate::records::{Partition, Records, Write, decode_value};
use crate::state::DriverState;
use crate::{FeedEvent, Paid, Profile, Result, Status, WalletError};
use anyhow::Context as _;
use septet_account::{
    Account, Answer, CommittedBody, Event, Failure, Input, OperationBody, PaymentId, Request, RequestId, Settings,
};
use septet_config::files;
use septet_crypto::NoteCommitment;
use septet_ledger::{CommitteeEpoch, NetworkFile, Sequence};
use std::collections::{BTreeMap, VecDeque};
use tokio::sync::mpsc::UnboundedSender;

/// Banks refuse a proof whose freeze root or anchor is stale, and the next one commits. One freeze makes the proofs of
/// all running attempts stale, so a failure takes this many refusals for each attempt, with no commit in between.
const MAX_REFUSALS_PER_ATTEMPT: usize = 8;
/// The last submissions of all 64 subaccounts.
const MAX_REMEMBERED_SUBMISSIONS: usize = 512;

/// How a payment command has ended for one id.
#[derive(Clone)]
pub(crate) enum Outcome {
    Paid(Box<Paid>),
    Failed(Failure),
    /// The whole command is invalid, so its other ids get no outcome.
    Refused(WalletError),
}

/// Receives one outcome for each id that it is registered for.
type Waiter = UnboundedSender<(PaymentId, Outcome)>;

/// The saved state of an open wallet.
pub(crate) struct Store {
    pub records: Records,
    pub state: DriverState,
    pub account: Option<Account>,
    /// Whether a command has needed the network. Until then the core takes no step, so it resumes no pending work.
    is_online: bool,
    waiters: BTreeMap<PaymentId, Vec<Waiter>>,
    /// The new states of the operations that this process has submitted and that have not been seen to commit.
    submissions: VecDeque<NoteCommitment>,
    refusal_count: usize,
    /// Whether a witness has shown a freeze since the last time when no request was running.
    has_frozen_witness: bool,
    /// A committee epoch and the time of a restart that the network file is known to have.
    saved_chain_end: Option<(CommitteeEpoch, u64)>,
    /// It is the last field, so the database is closed before another process can take the lock.
    lock: Option<Lock>,
}

/// The step that a command contributes to.
pub(crate) struct Draft<'a> {
    pub engine: &'a Engine,
    /// The state before the step. A command may change `state`.
    pub store: &'a mut Store,
    pub inputs: Vec<Input>,
    pub writes: Vec<Write>,
}

/// What the answers of one step mean to the callers.
#[derive(Default)]
struct AnswerSummary {
    failure: Option<WalletError>,
    delivery_failure: Option<WalletError>,
    has_progress: bool,
    /// The certified operations that this process has submitted.
    own_receipts: BTreeMap<Sequence, Vec<u8>>,
}

type StepOutput = (Vec<(RequestId, Request)>, Option<u64>);

impl Store {
    pub fn load(profile: &Profile, settings: Settings, mut records: Records, mut lock: Option<Lock>) -> Result<Self> {
        let mut state = DriverState::read(&records)?;
        if let Some(lock) = &mut lock {
            if !lock.has_known_records() && !std::mem::replace(&mut state.may_be_copy, true) {
                records.write_records(vec![state.to_write()])?;
            }
            lock.adopt_records();
        }
        Ok(Self {
            account: state.load_account(profile, settings, &records)?,
            records,
            state,
            is_online: false,
            waiters: BTreeMap::new(),
            submissions: VecDeque::new(),
            refusal_count: 0,
            has_frozen_witness: false,
            saved_chain_end: None,
            lock,
        })
    }

    pub fn get_status(&self) -> Status {
        Status::new(&self.state, self.account.as_ref())
    }

    pub fn is_online(&self) -> bool {
        self.is_online
    }

    pub fn add_waiter(&mut self, id: PaymentId, waiter: Waiter) {
        let waiters = self.waiters.entry(id).or_default();
        waiters.retain(|waiter| !waiter.is_closed());
        waiters.push(waiter);
    }

    /// Closes the records, and keeps the lock.
    pub fn into_lock(self) -> Option<Lock> {
        self.lock
    }

    fn take_network_writes(engine: &Engine) -> impl Iterator<Item = Write> {
        engine.network.take_changes().into_iter().map(|change| (Partition::NETWORK, change.key, change.value))
    }

    pub(super) fn save_network_changes(&mut self, engine: &Engine) -> Result<()> {
        self.save_committees(engine)?;
        Ok(self.records.write_records(Self::take_network_writes(engine).collect())?)
    }

    /// Adds the verified committee changes that the network file lacks. It reads the file again, to keep a user's edits.
    fn save_committees(&mut self, engine: &Engine) -> Result<()> {
        let Some(directory) = engine.directory.as_ref().filter(|_| self.is_online) else { return Ok(()) };
        let committees = engine.network.get_shared().get_committees();
        let chain_end = Some((committees.get_newest().get_epoch(), committees.get_restart_time_ms()));
        if self.saved_chain_end != chain_end {
            let path = directory.path.join(NETWORK_FILE_NAME);
            let mut network: NetworkFile = files::read_json(&path)?;
            if network.apply_changes(&committees).with_context(|| format!("cannot update {}", path.display()))? {
                files::write_json(&path, &network)?;
            }
            self.saved_chain_end = chain_end;
        }
        Ok(())
    }

    fn inspect_answer(&mut self, answer: &Answer, summary: &mut AnswerSummary) {
        let operations = match answer {
            Answer::Committed(operation) => std::slice::from_ref(&**operation),
            Answer::Operations { operations, .. } => operations,
            // A sweep's witness has no leaf of the freeze list, whether or not the account is frozen.
            Answer::Witness(witness) if witness.freeze_version.is_some() => {
                self.state.is_frozen = witness.freeze_witness.is_none();
                self.has_frozen_witness = self.state.is_frozen;
                return;
            }
            _ => return,
        };
        for operation in operations {
            (self.refusal_count, summary.has_progress) = (0, true);
            let commitment = match &operation.body {
                CommittedBody::Account(body, _) => body.transition.state_commitment,
                _ => continue,
            };
            if let Some(index) = self.submissions.iter().position(|submitted| *submitted == commitment) {
                self.submissions.remove(index);
                // The next snapshot tells the wallet's other copies to look for the operation.
                self.state.is_snapshot_outdated = true;
                summary.own_receipts.insert(operation.sequence, operation.receipt.clone());
            }
        }
    }

    fn convert_completion(&mut self, completion: Completion, summary: &mut AnswerSummary) -> Input {
        let error = match &completion.result {
            Ok(Answer::Rejected) => Some(WalletError::Rejected("three banks have rejected an operation".to_owned())),
            Ok(answer) => {
                self.inspect_answer(answer, summary);
                None
            }
            Err(error) => Some(error.clone()),
        };
        if completion.class == RequestClass::Receipt && error.is_some() {
            summary.delivery_failure.clone_from(&error);
        }
        let count_attempts = || self.account.as_ref().map_or(0, |account| account.get_balance().attempt_count).max(1);
        match error.filter(|_| completion.class == RequestClass::Foreground) {
            Some(WalletError::Rejected(_)) if self.refusal_count < MAX_REFUSALS_PER_ATTEMPT * count_attempts() => {
                self.refusal_count += 1;
            }
            // This step applies the restart, and the core repeats the request.
            Some(WalletError::LostBlocks) | None => {}
            error => summary.failure = error,
        }
        Input::Answer(completion.id, completion.result.unwrap_or(Answer::Failed))
    }

    /// Returns the inputs that must precede all others: the ledger's new restarts, a read at the banks for a witness, and
    /// the requests issued offline.
    fn list_leading_inputs(
        &mut self,
        engine: &Engine,
        account: &Account,
        writes: &mut Vec<Write>,
    ) -> Result<Vec<Input>> {
        let restarts = engine.network.list_restarts().into_iter();
        let restarts = restarts.filter(|restart| restart.number > account.get_restart_count());
        let mut inputs: Vec<_> = restarts.map(Input::ApplyRestart).collect();
        let to_input = |(time, positions)| Input::RecordWitnessRead { time_ms: engine.to_time_ms(time), positions };
        inputs.extend(engine.network.take_witness_read().map(to_input));
        if !std::mem::replace(&mut self.is_online, true) {
            inputs.extend(std::mem::take(&mut self.state.may_be_copy).then_some(Input::RecordCopy));
            for (key, value) in self.records.list_records(Partition::UNWATCHED_REQUESTS)? {
                inputs.push(Input::WatchRequest(decode_value(&value)?));
                writes.push((Partition::UNWATCHED_REQUESTS, key, None));
            }
        }
        Ok(inputs)
    }

    fn write_step(&mut self, engine: &Engine, mut writes: Vec<Write>, saved_state: DriverState) -> Result<()> {
        // The network layer's records are hints, which wait for the next write.
        if writes.is_empty() && self.state == saved_state {
            return Ok(());
        }
        writes.push(self.state.to_write());
        writes.extend(Self::take_network_writes(engine));
        Ok(self.records.write_records(writes)?)
    }

    /// Runs the core on `inputs`, and saves its changes with `writes` and all other changes since `saved_state`.
    fn run_core(
        &mut self,
        engine: &Engine,
        inputs: Vec<Input>,
        mut writes: Vec<Write>,
        saved_state: DriverState,
    ) -> Result<septet_account::Output> {
        let needs_core = self.is_online || !inputs.is_empty();
        if self.account.is_none() {
            self.account = self.state.load_account(&engine.profile, engine.options.settings, &self.records)?;
        }
        let Some(mut account) = self.account.take_if(|_| needs_core) else {
            writes.extend((self.state != saved_state).then(|| self.state.to_write()));
            self.records.write_records(writes)?;
            return Ok(septet_account::Output::default());
        };
        account.set_max_delay(engine.get_max_delay_ms());
        let checkpoint = engine.network.get_shared().get_checkpoint();
        let anchor_lifetime_ms = engine.profile.get_genesis().anchor_lifetime_ms;
        checkpoint.inspect(|checkpoint| account.set_ledger_time(checkpoint.time_ms, anchor_lifetime_ms));
        let lacks_sweep_circuit = engine.network.get_shared().lacks_sweep_circuit();
        account.set_can_sweep(engine.options.settings.can_sweep && !lacks_sweep_circuit);
        let mut all_inputs = self.list_leading_inputs(engine, &account, &mut writes)?;
        all_inputs.extend(inputs);
        let step = account.handle_inputs(all_inputs, engine.get_time_ms(), rand::random(), &self.records)?;
        // A saved operation's certificate must verify with the saved committees.
        self.save_committees(engine)?;
        let mut unsaved_writes = Some(writes);
        let (account, output) = step.save(|changes, events| {
            let mut writes = unsaved_writes.take().unwrap_or_default();
            writes.extend(changes.iter().map(|change| (change.table.into(), change.key.clone(), change.value.clone())));
            let feed_events = events.iter().filter_map(FeedEvent::from_event);
            writes.extend(feed_events.flat_map(|event| self.state.feed_end.append_event(&event)));
            self.state.record_gaps(&engine.network, events);
            self.write_step(engine, writes, saved_state)
        })?;
        unsaved_writes.map(|writes| self.write_step(engine, writes, saved_state)).transpose()?;
        self.account = Some(account);
        Ok(output)
    }

    fn notify_waiters(&mut self, event: Event, own_receipts: &BTreeMap<Sequence, Vec<u8>>) {
        let (id, outcome) = match event {
            Event::Paid(id, payment) => {
                let receipt = own_receipts.get(&payment.reference.sequence);
                (id, Outcome::Paid(Paid::new(payment, receipt.map(Vec::as_slice)).into()))
            }
            Event::Failed(id, failure) => (id, Outcome::Failed(failure)),
            Event::Refused(id, refusal) => {
                // Only the newest waiter is of this step. Any other waits for the payment with which it conflicts.
                if let Some(waiter) = self.waiters.get_mut(&id).and_then(Vec::pop) {
                    self.waiters.retain(|_, waiters| {
                        waiters.retain(|other| !other.same_channel(&waiter));
                        !waiters.is_empty()
                    });
                    waiter.send((id, Outcome::Refused(refusal.into()))).ok();
                }
                return;
            }
            _ => return,
        };
        for waiter in self.waiters.remove(&id).unwrap_or_default() {
            waiter.send((id, outcome.clone())).ok();
        }
    }

    /// The last argument has the numbers of the unanswered requests, as `RunningRequests::count_requests` returns them.
    pub(super) fn run_step(
        &mut self,
        engine: &Engine,
        commands: Vec<Command>,
        completions: Vec<Completion>,
        (mut foreground_count, mut delivery_count): (usize, usize),
    ) -> Result<StepOutput> {
        let (saved_state, mut summary) = (self.state, AnswerSummary::default());
        let mut draft = Draft { engine, store: self, inputs: Vec::new(), writes: Vec::new() };
        let replies: Vec<_> = commands.into_iter().map(|command| (command.prepare)(&mut draft)).collect();
        // The commands come first, so that the end of an earlier scan does not count for a new `Input::Sync`.
        let Draft { mut inputs, writes, .. } = draft;
        inputs.extend(completions.into_iter().map(|completion| self.convert_completion(completion, &mut summary)));
        let output = match self.run_core(engine, inputs, writes, saved_state) {
            Ok(output) => output,
            Err(error) => {
                replies.into_iter().for_each(|reply| reply(Err(error.clone())));
                return Err(error);
            }
        };

        for (_, request) in &output.requests {
            if let Request::Submit(OperationBody::Account(body), _) = request {
                self.submissions.push_front(body.transition.state_commitment);
                self.submissions.truncate(MAX_REMEMBERED_SUBMISSIONS);
            }
            let is_delivery = RequestClass::from_request(request) == RequestClass::Receipt;
            *(if is_delivery { &mut delivery_count } else { &mut foreground_count }) += 1;
        }
        // The core has now failed every payment that it can, and only waits for the end of the freeze.
        let has_sweep = self.account.as_ref().is_some_and(Account::has_frozen_sweep);
        if foreground_count == 0 && !has_sweep && std::mem::take(&mut self.has_frozen_witness) {
            summary.failure.get_or_insert(WalletError::Frozen);
        }
        let sync_count = output.events.iter().filter(|event| matches!(event, Event::Synced)).count() as u64;
        if sync_count > 0 {
            engine.network.record_complete_scan();
        }
        let status = self.get_status();
        engine.status.send_if_modified(|previous| std::mem::replace(previous, status) != status);
        output.events.into_iter().for_each(|event| self.notify_waiters(event, &summary.own_receipts));
        engine.activity.send_modify(|activity| {
            activity.feed_end = self.state.feed_end;
            activity.sync_count += sync_count;
            activity.failure_count += u64::from(summary.failure.is_some());
            activity.last_failure.take_if(|_| summary.has_progress || sync_count > 0);
            activity.last_failure = summary.failure.or(activity.last_failure.take());
            activity.attempt_count = self.account.as_ref().map_or(0, |account| account.get_balance().attempt_count);
            activity.is_revoking = self.account.as_ref().is_some_and(|account| account.get_balance().is_revoking);
            activity.has_due_reads = self.account.as_ref().is_some_and(Account::has_due_reads);
            activity.delayed_receipt_count = self.account.as_ref().map_or(0, Account::count_delayed_receipts);
            activity.delivery_count = delivery_count + activity.delayed_receipt_count;
            activity.delivery_failure = summary.delivery_failure.or(activity.delivery_failure.take());
        });
        replies.into_iter().for_each(|reply| reply(Ok(())));
        Ok((output.requests, output.wake_time_ms))
    }
}
