//! The state machine's entry points.

use crate::chains::{Chains, list_subaccounts};
use crate::holds::KnownHolds;
use crate::jobs::Jobs;
use crate::notes::Notes;
use crate::notices::Notices;
use crate::opening::{Opening, read_opening};
use crate::payments::{Call, CallLimits, Payments};
use crate::records::{FORMAT_VERSION, WorkingValue};
use crate::revocation::OtherAttempts;
use crate::scan::{Poll, Scanner};
use crate::step::Step;
use crate::{
    Answer, Change, Event, Failure, Input, Instruction, Keys, Output, PaymentGroup, PaymentId, PaymentRequest,
    RecordReader, Request, RequestId, SentPayment, StorageError, absorption, attempts, get_ledger_prefix, import,
    notices, paid_ids, planner, receiving, revocation, rollback, scan, settlement, snapshot,
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{Amount, EscrowPoint, LedgerId, Nullifier, Subaccount, TracingSecret, encoding::decode_versioned};
use septet_proof::SpentNote;
use std::collections::BTreeSet;

/// The values of a ledger that never change.
#[derive(Clone, Copy, Debug)]
pub struct Ledger {
    /// The hash of its genesis.
    pub id: LedgerId,
    /// The consortium's escrow key.
    pub escrow_key: EscrowPoint,
}

/// How the wallet uses the ledger. The settings may differ each time that it is loaded.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// The number of subaccounts, from 1 to 64, over which it spreads its work. It spends the money of all 64 anyway.
    pub subaccount_count: u8,
    /// Whether the driver can prove sweeps, whose proving key is four times as large.
    pub can_sweep: bool,
    /// The upper bound of the random time between an event that could identify the wallet and its next operation.
    pub max_delay_ms: u32,
}

impl Default for Settings {
    /// Returns the settings of a person's wallet.
    fn default() -> Self {
        Self { subaccount_count: 1, can_sweep: false, max_delay_ms: 4_500 }
    }
}

/// The account's money, in minor units.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Balance {
    /// The sum of all subaccounts and of the received payments that they have not absorbed.
    pub total: u128,
    /// The sum of the courts' holds when the wallet last read the freeze list. It can exceed `total`.
    pub held: u128,
    /// What courts had seized by then. `total` includes it until the wallet has burned it.
    pub seized: u128,
    /// The sum of the payments that the wallet is still trying to make.
    pub pending: u128,
    /// The number of payments that have not ended, including those that are about to fail.
    pub pending_count: usize,
    /// The number of operations that the wallet is preparing or has submitted, including those that pay nothing.
    pub attempt_count: usize,
    /// The number of unabsorbed notes.
    pub note_count: usize,
    /// The number of received payments that `total` includes, and that become notes once their positions are known.
    pub unlocated_count: usize,
    /// The number of outputs that another copy has received, and that this one has yet to read.
    pub unread_output_count: usize,
    /// The number of receipts to deliver, outputs to read and aliases to record on the ledger.
    pub job_count: usize,
    /// Whether the wallet lacks some of the account's operations, so that `total` may be wrong.
    pub is_restoring: bool,
    /// Whether the wallet is still consuming the states for which a lost copy may have submitted a payment.
    pub is_revoking: bool,
}

pub(crate) struct Identity {
    pub keys: Keys,
    pub ledger: Ledger,
    pub tracing_secret: TracingSecret,
}

impl Identity {
    pub fn derive_state_nullifier(&self, subaccount: Subaccount, counter: u64) -> Nullifier {
        let Keys { spending_key, address, .. } = &self.keys;
        spending_key.derive_state_nullifier(address.account_id, subaccount, counter, &self.ledger.escrow_key)
    }

    pub fn derive_id_nullifier(&self, id: septet_crypto::PaymentId) -> Nullifier {
        self.keys.spending_key.derive_id_nullifier(self.keys.address.account_id, id.into(), &self.ledger.escrow_key)
    }

    /// Returns the dummy note whose nullifier depends only on the caller key of `id`, so that the ledger accepts it once.
    pub fn create_name_note(&self, id: PaymentId) -> SpentNote {
        let name = septet_crypto::PaymentId(PaymentId::from_keys([0; 8], id.get_caller_key()).0);
        SpentNote::create_account_dummy(self.keys.address.account_id, self.derive_id_nullifier(name).0)
    }
}

/// The saved facts that belong to no chain, note or payment.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Progress {
    /// The wallet has had an [`Input::Open`].
    pub is_started: bool,
    /// The first circuit is closed to the account, and the ids of all its payments are in the index.
    pub is_imported: bool,
    /// The ledger may have operations that the chains lack. No proof starts until a scan has ended.
    pub is_behind: bool,
    /// The time of the last event that could identify the wallet, by its own clock.
    pub access_time_ms: u64,
    /// The number of the last restart of the ledger that the wallet has applied.
    pub restart_count: u32,
    /// The account may use subaccounts other than 0. The record of an operation in subaccount 0 announces this, so a copy
    /// without it conflicts there with every copy that has it.
    pub is_parallel: bool,
    pub other_attempts: OtherAttempts,
    /// A gap of version 0.4.0, which has no positions. The next step passes it on as an [`Event::FoundGap`].
    pub may_lack_payments: bool,
    /// Only version 0.4.0 sets it. The driver's own records have the same fact.
    pub has_provisional_gap: bool,
    /// The block time until which an imported attempt of the first circuit can commit.
    pub first_circuit_expiry_ms: u64,
    /// A freeze has interrupted such an attempt, and its notes are unspent.
    pub has_frozen_attempt: bool,
    /// The block time before which banks could attribute a withdrawal to the account.
    pub withdrawal_time_ms: u64,
    pub holds: KnownHolds,
}

#[derive(Default)]
pub(crate) struct RequestIds {
    next: u64,
    /// The answers to earlier requests are ignored.
    first_valid: u64,
}

impl RequestIds {
    pub fn add_request(&mut self, step: &mut Step, request: Request) -> RequestId {
        let id = RequestId(self.next);
        self.next += 1;
        step.output.requests.push((id, request));
        id
    }

    pub fn invalidate_requests(&mut self) {
        self.first_valid = self.next;
    }
}

/// See [`Input::PauseReads`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReadState {
    Initial,
    Paused,
    Synced,
}

/// One copy of a wallet, whose state equals its saved records.
pub struct Account {
    pub(crate) identity: Identity,
    pub(crate) settings: Settings,
    pub(crate) progress: Progress,
    pub(crate) chains: Chains,
    pub(crate) notes: Notes,
    pub(crate) payments: Payments,
    pub(crate) jobs: Jobs,
    pub(crate) scanner: Scanner,
    pub(crate) notices: Notices,
    pub(crate) import: Poll,
    /// The payments that were failing when the running import of a frozen account began.
    pub(crate) importing_failing_ids: BTreeSet<PaymentId>,
    /// The anchor time of the last witness, if it showed that the account is frozen.
    pub(crate) frozen_time_ms: Option<u64>,
    /// The latest block time that the driver has seen, or 0.
    pub(crate) ledger_time_ms: u64,
    /// The block time at which an anchor of `ledger_time_ms` expires, and with it a payment that starts now.
    pub(crate) anchor_expiry_ms: Option<u64>,
    /// The block time until which an attempt of a lost copy can commit.
    pub(crate) other_attempts_expiry_ms: u64,
    /// The time of the last step, or 0.
    time_ms: u64,
    /// The floor of a hold, if a witness has shown one since the last [`Input::Pay`].
    pub(crate) floor: Option<Amount>,
    /// Whether it has had an [`Input::UpdateHolds`]. A command that only pays thus starts no burn next to its payment.
    pub(crate) may_burn: bool,
    /// The notes that the last [`Input::AbsorbNotes`] has selected.
    pub(crate) due_positions: BTreeSet<u64>,
    /// Whether an [`Input::SweepNotes`] has selected them instead.
    pub(crate) must_sweep: bool,
    /// Whether it has had an [`Input::StartListening`].
    pub(crate) is_listening: bool,
    pub(crate) read_state: ReadState,
    /// The opening as of the last step, for the snapshot.
    pub(crate) opening: Option<Opening>,
    pub(crate) request_ids: RequestIds,
}

/// The result of a step. It withholds the account, the requests and the events until its changes are saved.
///
/// ```compile_fail,E0616
/// fn send_before_saving(step: septet_account::UnsavedStep) -> septet_account::Output {
///     step.output
/// }
/// ```
#[must_use = "dropping the step drops the account"]
pub struct UnsavedStep {
    account: Account,
    changes: Vec<Change>,
    output: Output,
}

impl UnsavedStep {
    /// Calls `write_changes` unless the step has neither changes nor events. That function must store the changes
    /// atomically and durably. It may store the events with them, but must not show them.
    ///
    /// If it fails, nobody knows what is stored, so the account is dropped and the driver must load it again.
    pub fn save<E>(
        self,
        write_changes: impl FnOnce(&[Change], &[Event]) -> Result<(), E>,
    ) -> Result<(Account, Output), E> {
        if !self.changes.is_empty() || !self.output.events.is_empty() {
            write_changes(&self.changes, &self.output.events)?;
        }
        Ok((self.account, self.output))
    }
}

impl Account {
    /// Loads a wallet from the values of [`crate::Table::Working`], in any order. A new or restored one has none.
    pub fn load(
        keys: Keys,
        ledger: Ledger,
        settings: Settings,
        working_values: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Result<Self, StorageError> {
        let mut account = Self {
            identity: Identity { tracing_secret: keys.derive_tracing_secret(&ledger.id), keys, ledger },
            settings,
            progress: Progress::default(),
            chains: Chains::default(),
            notes: Notes::default(),
            payments: Payments::default(),
            jobs: Jobs::default(),
            scanner: Scanner::default(),
            notices: Notices::default(),
            import: Poll::default(),
            importing_failing_ids: BTreeSet::new(),
            frozen_time_ms: None,
            ledger_time_ms: 0,
            anchor_expiry_ms: None,
            other_attempts_expiry_ms: 0,
            time_ms: 0,
            floor: None,
            may_burn: false,
            due_positions: BTreeSet::new(),
            is_listening: false,
            must_sweep: false,
            read_state: ReadState::Initial,
            opening: None,
            request_ids: RequestIds::default(),
        };
        for bytes in working_values {
            match decode_versioned::<WorkingValue>(FORMAT_VERSION, bytes.as_ref())? {
                WorkingValue::Progress(progress) => account.progress = progress,
                WorkingValue::Chain(subaccount, chain) => account.chains[subaccount] = *chain,
                WorkingValue::Note(position, note) => account.notes.load_note(position, note),
                WorkingValue::PaymentWithoutExpiry(payment) => account.payments.load_payment(*payment),
                WorkingValue::Payment(payment, expiry_ms) => {
                    account.payments.load_payment(payment.with_expiry(expiry_ms))
                }
                WorkingValue::OtherAttemptsExpiry(expiry_ms) => account.other_attempts_expiry_ms = expiry_ms,
                WorkingValue::Job(job) => account.jobs.load_job(job),
                WorkingValue::NoticeV1(notice) => account.notices.load_notice(notice.into()),
                WorkingValue::Notice(notice) => account.notices.load_notice(notice),
                WorkingValue::Unacknowledged(id, terms) => account.payments.load_unacknowledged(id, terms),
                WorkingValue::UnrecordedAlias(alias) => account.payments.load_unrecorded_alias(alias),
            }
        }
        for (subaccount, attempt) in account.chains.list_attempts() {
            let has_notes = attempt.positions.iter().all(|&position| account.notes.get_note(position).is_some());
            if !has_notes || attempt.payment.is_some_and(|id| account.payments.get_instruction(id).is_none()) {
                let number = subaccount.get();
                return Err(StorageError(format!("a note or the payment of subaccount {number} is missing")));
            }
            attempt.positions.iter().for_each(|&position| account.notes.reserve_note(position));
            attempt.payment.inspect(|&id| account.payments.reserve_payment(id));
        }
        account.payments.forget_unstarted_rows();
        // A process starts with requests that identify the wallet, or with another payment.
        account.chains.suspend_attempts();
        // Only its submissions tell the age of a payment without an expiry.
        account.payments.fill_expiries(|id| revocation::find_submission_expiry_ms(&account.chains, id).unwrap_or(0));
        Ok(account)
    }

    /// Returns the account's money.
    pub fn get_balance(&self) -> Balance {
        Balance {
            total: self.chains.get_total() + self.notes.get_total() + self.jobs.get_unlocated_total(),
            held: self.progress.holds.held.into(),
            seized: self.progress.holds.seized.into(),
            pending: self.payments.get_total(),
            pending_count: self.payments.count_pending(),
            attempt_count: self.chains.list_attempts().count(),
            note_count: self.notes.count_notes(),
            unlocated_count: self.jobs.count_unlocated_outputs(),
            unread_output_count: self.jobs.count_unread_outputs(),
            job_count: self.jobs.count_jobs() + self.payments.list_unrecorded_aliases().len(),
            is_revoking: matches!(self.progress.other_attempts, OtherAttempts::ToRevoke | OtherAttempts::Revoking),
            is_restoring: self.progress.is_behind || !self.progress.is_imported,
        }
    }

    /// Returns whether the records are of version 0.4.0, and say that any output may be a lost payment.
    pub fn has_unconverted_gap(&self) -> bool {
        self.progress.may_lack_payments || self.progress.has_provisional_gap
    }

    /// Changes [`Settings::max_delay_ms`] for the delays that start from now on.
    pub fn set_max_delay(&mut self, max_delay_ms: u32) {
        self.settings.max_delay_ms = max_delay_ms;
    }

    /// Sets the latest block time that the driver has seen. A payment expires `anchor_lifetime_ms` after its command.
    pub fn set_ledger_time(&mut self, time_ms: u64, anchor_lifetime_ms: u64) {
        (self.ledger_time_ms, self.anchor_expiry_ms) = (time_ms, Some(time_ms.saturating_add(anchor_lifetime_ms)));
    }

    /// Changes [`Settings::can_sweep`]. With `false`, the next step replaces each unsubmitted sweep by single absorptions.
    pub fn set_can_sweep(&mut self, can_sweep: bool) {
        self.settings.can_sweep = can_sweep;
    }

    /// Returns whether there has been a sign of another copy since the last revocation.
    pub fn may_have_other_copy(&self) -> bool {
        self.progress.other_attempts != OtherAttempts::Absent
    }

    /// Returns whether the wallet has had an [`Input::Open`].
    pub fn is_started(&self) -> bool {
        self.progress.is_started
    }

    /// Returns whether the first circuit is closed to the account, and its whole history is imported.
    pub fn is_imported(&self) -> bool {
        self.progress.is_imported
    }

    /// Returns whether the wallet is about to read an output or look for a notice's payment. A sync waits for that.
    pub fn has_due_reads(&self) -> bool {
        self.jobs.list_reads().next().is_some() || self.notices.has_due_lookup(self.time_ms, self.settings.max_delay_ms)
    }

    /// Returns the number of receipts that wait for the end of a random delay.
    pub fn count_delayed_receipts(&self) -> usize {
        self.jobs.count_delayed_receipts()
    }

    /// Returns the positions whose paths a later [`Request::FetchWitness`] can ask for.
    pub fn list_witness_positions(&self) -> Vec<u64> {
        let heads = list_subaccounts().filter_map(|subaccount| self.chains[subaccount].head);
        heads.map(|head| head.position).chain(self.notes.list_positions(0)).collect()
    }

    /// Lists the instructions that have not ended yet.
    pub fn list_pending(&self) -> impl Iterator<Item = &Instruction> {
        self.payments.list_instructions()
    }

    /// Returns the pending instruction that has either key of `id`.
    pub fn find_pending(&self, id: PaymentId) -> Option<&Instruction> {
        self.payments.get_instruction(self.payments.resolve_id(id)?)
    }

    /// Returns the id under which [`Input::PayUnnamed`] would pay `instruction`.
    pub fn resolve_unnamed_id(&self, instruction: &Instruction) -> PaymentId {
        self.payments.resolve_unnamed_id(instruction)
    }

    /// Returns the committed payment that has either key of `id`.
    pub fn find_payment(&self, reader: &dyn RecordReader, id: PaymentId) -> Result<Option<SentPayment>, StorageError> {
        Step::run_query(reader, 0, |step| paid_ids::find_payment(step, id))
    }

    /// Returns whether this copy has had an [`Input::RecordMarker`] with `id`, or has found another copy's on the ledger.
    pub fn has_marker(&self, reader: &dyn RecordReader, id: PaymentId) -> Result<bool, StorageError> {
        Step::run_query(reader, 0, |step| paid_ids::has_caller_key(step, id.get_caller_key()))
    }

    /// Lists the aliases and the markers that the ledger lacks. The wallet's snapshot names them.
    pub fn list_unrecorded_aliases(&self) -> BTreeSet<PaymentId> {
        self.payments.list_unrecorded_aliases().collect()
    }

    /// Lists the committed payments of `group`. An old copy knows them all after its first [`crate::Event::Synced`].
    pub fn list_group_payments(
        &self,
        reader: &dyn RecordReader,
        group: PaymentGroup,
    ) -> Result<Vec<SentPayment>, StorageError> {
        Step::run_query(reader, 0, |step| paid_ids::list_group_payments(step, group))
    }

    /// Lists the stored requests for which a payment can still commit at `time_ms`, including those that have one.
    pub fn list_open_requests(
        &self,
        reader: &dyn RecordReader,
        time_ms: u64,
    ) -> Result<Vec<PaymentRequest>, StorageError> {
        Step::run_query(reader, time_ms, receiving::list_open_requests)
    }

    /// Returns the number of the last [`Input::ApplyRestart`] that the wallet has applied, or 0.
    pub fn get_restart_count(&self) -> u32 {
        self.progress.restart_count
    }

    /// Applies `inputs`, which may be empty, and starts all work that is due. One step takes one write, so a busy driver
    /// passes all inputs that have arrived.
    ///
    /// `time_ms` is the driver's Unix time, which must not go back while the account is loaded. `entropy` is fresh and secret.
    pub fn handle_inputs(
        mut self,
        inputs: Vec<Input>,
        time_ms: u64,
        entropy: [u8; 32],
        reader: &dyn RecordReader,
    ) -> Result<UnsavedStep, StorageError> {
        let mut step = Step::new(time_ms, entropy, reader);
        let saved_progress = self.progress;
        self.progress.has_provisional_gap = false;
        if std::mem::take(&mut self.progress.may_lack_payments) {
            step.report_event(Event::FoundGap { min_position: 0 });
        }
        self.payments.delete_forgotten_rows(&mut step);
        for input in inputs {
            self.apply_input(&mut step, input);
        }
        self.payments.resume_alias_calls(&mut step);
        // An old copy of a parallel account could pay without a conflict, and so without finding the other copy.
        if self.time_ms == 0 && self.progress.is_parallel && self.payments.has_resumed_payment() {
            scan::mark_behind(&mut self);
        }
        revocation::date_other_attempts(&mut self, &mut step);
        revocation::finish_revocation(&mut self);
        planner::plan_attempts(&mut self, &mut step);
        attempts::start_due_requests(&mut self, &mut step);
        if self.read_state != ReadState::Paused {
            scan::start_due_scan(&mut self, &mut step);
            self.jobs.start_due_jobs(&mut step, &mut self.request_ids, self.settings.max_delay_ms);
        }
        if self.opening.is_none() {
            self.opening = read_opening(&self, &mut step);
        }
        notices::start_due_lookup(&mut self, &mut step);
        self.time_ms = time_ms;
        if self.progress != saved_progress {
            step.write_working(WorkingValue::Progress(self.progress));
        }
        let (changes, output) = step.finish()?;
        Ok(UnsavedStep { account: self, changes, output })
    }

    /// Returns the money that payments can take.
    pub(crate) fn get_funds(&self) -> u128 {
        self.get_balance().total.saturating_sub(self.floor.map_or(0, u128::from))
    }

    /// Returns the limits of a new command. A hold may have been lifted, so it counts only for a batch, which follows a sync.
    pub(crate) fn reset_limits(&mut self, is_batch: bool) -> CallLimits {
        let KnownHolds { held, seized, .. } = self.progress.holds;
        self.floor = Some(Amount(held.0.saturating_add(seized.0))).filter(|&floor| is_batch && floor != Amount::ZERO);
        let ledger_prefix = get_ledger_prefix(&self.identity.ledger.id);
        CallLimits { ledger_prefix, funds: self.get_funds(), time_ms: self.ledger_time_ms }
    }

    fn queue_instructions(&mut self, step: &mut Step, instructions: Vec<Instruction>, is_row: bool) {
        // The rows of a batch must not reach the banks together.
        if instructions.len() > 1 {
            self.progress.access_time_ms = step.time_ms;
        }
        let limits = self.reset_limits(is_row);
        // Many payments can take hours, so the lifetime of each starts with its first attempt.
        let expiry_ms = self.anchor_expiry_ms.filter(|_| instructions.len() == 1);
        let calls = instructions.into_iter().map(|row| Call::for_command(row, is_row, expiry_ms));
        self.payments.queue_calls(step, calls.collect(), &limits);
    }

    fn apply_input(&mut self, step: &mut Step, input: Input) {
        match input {
            Input::Open(notes) => {
                import::import_notes(self, step, &notes);
                if !std::mem::replace(&mut self.progress.is_started, true) {
                    scan::mark_behind(self);
                }
            }
            Input::Pay(instructions) => self.queue_instructions(step, instructions, false),
            Input::PayBatch(instructions) => self.queue_instructions(step, instructions, true),
            Input::PayUnnamed(instruction) => {
                let limits = self.reset_limits(false);
                self.payments.queue_unnamed(
                    step,
                    Call::for_command(instruction, false, self.anchor_expiry_ms),
                    &limits,
                );
            }
            Input::Acknowledge(id) => self.payments.acknowledge_payment(step, id),
            Input::RecordMarker(id) => {
                if paid_ids::add_alias(step, id.to_marker()) {
                    self.payments.add_unrecorded_alias(step, id.to_marker());
                }
            }
            Input::Cancel(id) => {
                let Some(id) = self.payments.resolve_id(id) else { return };
                self.payments.fail_payment(step, id, Failure::Cancelled);
                if let Some(subaccount) = self.chains.find_attempt(|attempt| attempt.payment == Some(id)) {
                    attempts::abandon_attempt(self, step, subaccount);
                }
            }
            Input::Sync => {
                self.read_state = ReadState::Synced;
                self.scanner.request_scan();
            }
            Input::PauseReads if self.read_state == ReadState::Initial => self.read_state = ReadState::Paused,
            Input::PauseReads => {}
            Input::RecordCopy => revocation::record_copy(self, step),
            Input::RevokeAttempts => revocation::request_revocation(self),
            Input::Import(history) => import::import_history(self, step, *history),
            Input::WatchRequest(request) => receiving::store_request(step, &request),
            Input::Receive(delivery) => receiving::credit_delivery(self, step, &delivery, None),
            Input::ReceiveNote(delivery, note) => receiving::credit_delivery(self, step, &delivery, Some(note)),
            Input::ReceiveReceipt(receipt) => receiving::credit_receipt(self, step, *receipt),
            Input::ReceiveNotice { notice, expiry_ms, min_position } => {
                notices::receive_notice(self, step, &notice, expiry_ms, min_position);
            }
            Input::CheckNotices => self.notices.advance_lookups(step, self.settings.max_delay_ms),
            Input::MergeSnapshot(bytes) => snapshot::merge_snapshot(self, step, &bytes),
            Input::RecordAccess => self.progress.access_time_ms = step.time_ms,
            Input::StartListening => self.is_listening = true,
            Input::RecordWitnessRead { time_ms, positions } => attempts::record_witness_read(self, time_ms, &positions),
            Input::UpdateHolds { amounts, time_ms } => {
                self.progress.holds.update_amounts(amounts, time_ms);
                (self.frozen_time_ms, self.may_burn) = (None, true);
            }
            Input::AbsorbNotes { time_ms } => {
                self.frozen_time_ms = None;
                absorption::select_due_notes(self, time_ms);
            }
            Input::SweepNotes => absorption::select_all_notes(self),
            Input::ApplyRestart(restart) => rollback::apply_restart(self, step, &restart),
            Input::Answer(request, _) if request.0 < self.request_ids.first_valid => {}
            Input::Answer(request, answer) => self.apply_answer(step, request, answer),
        }
    }

    /// Certified facts count whichever request they answer. The rest counts only for a request that is still awaited.
    fn apply_answer(&mut self, step: &mut Step, request: RequestId, mut answer: Answer) {
        let is_scan = self.scanner.is_waiting_for(request);
        match &mut answer {
            Answer::Committed(operation) => settlement::settle_operation(self, step, operation, is_scan),
            Answer::Operations { operations, .. } => {
                operations.sort_by_key(|operation| operation.sequence);
                operations.iter().for_each(|operation| settlement::settle_operation(self, step, operation, is_scan));
            }
            Answer::Output(delivery) => receiving::credit_delivery(self, step, delivery, None),
            Answer::Spends { outputs, .. } => {
                outputs.iter().for_each(|(_, delivery)| receiving::credit_delivery(self, step, delivery, None));
            }
            _ => {}
        }
        if is_scan {
            scan::finish_round(self, step, matches!(answer, Answer::Operations { .. }));
        } else if self.import.is_waiting_for(request) {
            import::finish_import(self, step, answer);
        } else if self.notices.is_waiting_for(request) {
            notices::finish_lookup(self, step, &answer);
        } else if let Some(id) = self.jobs.finish_request(request) {
            receiving::finish_job(self, step, id, &answer);
        } else if let Some(subaccount) = self.chains.find_attempt(|attempt| attempt.is_waiting_for(request)) {
            attempts::advance_attempt(self, step, subaccount, request, answer);
        }
    }
}
