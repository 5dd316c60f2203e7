//! The state machine's entry points.

use crate::chains::Chains;
use crate::jobs::{Job, Jobs};
use crate::notes::Notes;
use crate::payments::Payments;
use crate::records::{FORMAT_VERSION, WorkingValue};
use crate::scan::{Poll, Scanner};
use crate::step::Step;
use crate::{
    Answer, Change, Failure, Input, Keys, Output, RecordReader, Request, RequestId, StorageError, attempts, planner,
    rollback, scan, settlement,
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{Amount, EscrowPoint, LedgerId, Nullifier, Subaccount, TracingSecret, encoding::decode_versioned};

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
    /// The sum of all subaccounts and unabsorbed notes.
    pub total: u128,
    /// The sum of the payments that the wallet is still trying to make.
    pub pending: u128,
    /// The number of unabsorbed notes.
    pub note_count: usize,
    /// The number of receipts to deliver and of history entries to read.
    pub job_count: usize,
    /// Whether the wallet lacks some of the account's operations, so that `total` may be wrong.
    pub is_restoring: bool,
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
    pub(crate) import: Poll,
    /// The floor of a hold, if a witness has shown one since the last [`Input::Pay`].
    pub(crate) floor: Option<Amount>,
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
    /// Calls `write_changes` unless there are none. That function must store them atomically and durably.
    ///
    /// If it fails, nobody knows what is stored, so the account is dropped and the driver must load it again.
    pub fn save<E>(self, write_changes: impl FnOnce(&[Change]) -> Result<(), E>) -> Result<(Account, Output), E> {
        if !self.changes.is_empty() {
            write_changes(&self.changes)?;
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
            import: Poll::default(),
            floor: None,
            request_ids: RequestIds::default(),
        };
        for bytes in working_values {
            match decode_versioned::<WorkingValue>(FORMAT_VERSION, bytes.as_ref())? {
                WorkingValue::Progress(progress) => account.progress = progress,
                WorkingValue::Chain(subaccount, chain) => account.chains[subaccount] = *chain,
                WorkingValue::Note(position, note) => account.notes.load_note(position, note),
                WorkingValue::Payment(payment) => account.payments.load_payment(payment),
                WorkingValue::Job(job) => account.jobs.load_job(job),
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
        Ok(account)
    }

    /// Returns the account's money.
    pub fn get_balance(&self) -> Balance {
        Balance {
            total: self.chains.get_total() + self.notes.get_total(),
            pending: self.payments.get_total(),
            note_count: self.notes.count_notes(),
            job_count: self.jobs.count_jobs(),
            is_restoring: self.progress.is_behind || !self.progress.is_imported,
        }
    }

    /// Returns the positions of the unabsorbed notes, which are all that a scan cannot restore from the seed.
    ///
    /// A driver stores them in the snapshot with which it acknowledges a mailbox's messages.
    pub fn list_note_positions(&self) -> Vec<u64> {
        self.notes.list_positions(0).collect()
    }

    /// Returns the number of the last [`Input::ApplyRestart`] that the wallet has applied, or 0.
    pub fn get_restart_count(&self) -> u32 {
        self.progress.restart_count
    }

    /// Applies `inputs`, which may be empty, and starts all work that is due. One step takes one write, so a busy driver
    /// passes all inputs that have arrived.
    ///
    /// `time_ms` is the driver's clock, which must not go back while the account is loaded. `entropy` is fresh and secret.
    pub fn handle_inputs(
        mut self,
        inputs: Vec<Input>,
        time_ms: u64,
        entropy: [u8; 32],
        reader: &dyn RecordReader,
    ) -> Result<UnsavedStep, StorageError> {
        let mut step = Step::new(time_ms, entropy, reader);
        let saved_progress = self.progress;
        for input in inputs {
            self.apply_input(&mut step, input);
        }
        planner::plan_attempts(&mut self, &mut step);
        attempts::start_due_requests(&mut self, &mut step);
        scan::start_due_scan(&mut self, &mut step);
        self.jobs.start_due_jobs(&mut step, &mut self.request_ids);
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

    fn apply_input(&mut self, step: &mut Step, input: Input) {
        match input {
            Input::Open(notes) => {
                settlement::import_notes(self, step, &notes);
                self.progress.is_started = true;
                scan::mark_behind(self);
            }
            Input::Pay(instructions) => {
                // The rows of a batch must not reach the banks together.
                if instructions.len() > 1 {
                    self.progress.access_time_ms = step.time_ms;
                }
                // A hold may have been lifted, and only a new witness shows that.
                self.floor = None;
                let funds = self.get_funds();
                self.payments.queue_instructions(step, instructions, funds);
            }
            Input::Cancel(id) => {
                self.payments.fail_payment(step, id, Failure::Cancelled);
                if let Some(subaccount) = self.chains.find_attempt(|attempt| attempt.payment == Some(id)) {
                    attempts::abandon_attempt(self, step, subaccount);
                }
            }
            Input::Sync => self.scanner.request_scan(),
            Input::Receive(delivery) => settlement::credit_delivery(self, step, &delivery),
            Input::RecordAccess => self.progress.access_time_ms = step.time_ms,
            Input::RestoreNotes(positions) => {
                positions.into_iter().for_each(|position| self.jobs.add_job(step, Job::ReadOutput(position)));
            }
            Input::ApplyRestart(restart) => rollback::apply_restart(self, step, restart),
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
            Answer::Output(delivery) => settlement::credit_delivery(self, step, delivery),
            _ => {}
        }
        if is_scan {
            scan::finish_round(self, step, matches!(answer, Answer::Operations { .. }));
        } else if self.import.is_waiting_for(request) {
            settlement::finish_import(self, step, answer);
        } else if let Some(subaccount) = self.chains.find_attempt(|attempt| attempt.is_waiting_for(request)) {
            attempts::advance_attempt(self, step, subaccount, request, answer);
        } else {
            self.jobs.finish_request(step, request, matches!(answer, Answer::Stored | Answer::Output(_)));
        }
    }
}
