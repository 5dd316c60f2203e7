//! Saved requests that follow a commit, and are repeated until they succeed. No payment's result waits for them.

use crate::account::RequestIds;
use crate::records::{WorkingKey, WorkingValue};
use crate::step::{MAX_RETRY_DELAY_MS, Step};
use crate::{Request, RequestId};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{Address, Amount};
use septet_ledger::Sequence;
use std::collections::{BTreeMap, BTreeSet};

/// The limit applies to reads and to receipts separately, so a host that is down delays no read.
const MAX_RUNNING_JOBS: usize = 128;
const MAX_RECEIPT_RETRY_DELAY_MS: u64 = 600_000;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum Job {
    /// `start_time_ms` is by the wallet's clock.
    StoreReceipt {
        sequence: Sequence,
        payee: Address,
        receipt: Vec<u8>,
        start_time_ms: u64,
    },
    ReadOutput(u64),
    /// `amount` is that of the history's entry, or 0 if the wallet knows only the sequence number.
    LocateOutput {
        sequence: Sequence,
        amount: Amount,
        receipt: Vec<u8>,
        excluded_positions: Vec<u64>,
    },
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize)]
pub(crate) enum JobId {
    StoreReceipt(Sequence),
    ReadOutput(u64),
    LocateOutput(Sequence),
}

impl JobId {
    pub fn is_read(self) -> bool {
        !matches!(self, Self::StoreReceipt(_))
    }
}

impl Job {
    pub fn get_id(&self) -> JobId {
        match *self {
            Self::StoreReceipt { sequence, .. } => JobId::StoreReceipt(sequence),
            Self::ReadOutput(position) => JobId::ReadOutput(position),
            Self::LocateOutput { sequence, .. } => JobId::LocateOutput(sequence),
        }
    }

    fn get_unlocated_amount(&self) -> u128 {
        if let Self::LocateOutput { amount, .. } = *self { amount.into() } else { 0 }
    }

    /// Returns the index of the job's counter in `Jobs::read_counts`.
    fn get_count_index(&self) -> Option<usize> {
        self.get_id()
            .is_read()
            .then(|| usize::from(matches!(self, Self::LocateOutput { receipt, .. } if !receipt.is_empty())))
    }

    fn to_request(&self) -> Request {
        match self.clone() {
            Self::StoreReceipt { sequence, payee, receipt, .. } => Request::StoreReceipt { sequence, payee, receipt },
            Self::ReadOutput(position) => Request::ReadOutput(position),
            Self::LocateOutput { sequence, receipt, excluded_positions, .. } => {
                Request::LocateOutput { sequence, receipt, excluded_positions }
            }
        }
    }
}

#[derive(Default)]
struct Queue {
    /// The jobs that are not running, by due time. Some may have ended since.
    waiting: BTreeSet<(u64, JobId)>,
    running: BTreeMap<RequestId, JobId>,
}

#[derive(Default)]
pub(crate) struct Jobs {
    /// Each job with its number of failures.
    jobs: BTreeMap<JobId, (Job, u32)>,
    /// The receipts and the reads.
    queues: [Queue; 2],
    /// The jobs whose random delay starts at the end of this step.
    unscheduled: Vec<JobId>,
    /// The receipts that have such a delay, until their first request.
    delayed_receipts: BTreeSet<JobId>,
    unlocated_total: u128,
    /// The numbers of the reads of outputs that the history lacks, and of those that it has.
    read_counts: [usize; 2],
}

impl Jobs {
    pub fn count_jobs(&self) -> usize {
        self.jobs.len()
    }

    /// Returns the sum of the received payments whose position is not known yet.
    pub fn get_unlocated_total(&self) -> u128 {
        self.unlocated_total
    }

    /// Returns the number of outputs that only another copy's snapshot or operation has named.
    pub fn count_unread_outputs(&self) -> usize {
        self.read_counts[0]
    }

    /// Returns the number of received payments whose position is not known yet.
    pub fn count_unlocated_outputs(&self) -> usize {
        self.read_counts[1]
    }

    fn subtract_job(&mut self, job: &Job) {
        self.unlocated_total -= job.get_unlocated_amount();
        job.get_count_index().inspect(|&index| self.read_counts[index] -= 1);
    }

    pub fn list_reads(&self) -> impl Iterator<Item = JobId> {
        self.jobs.range(JobId::ReadOutput(0)..).map(|(&id, _)| id)
    }

    pub fn get_job(&self, id: JobId) -> Option<&Job> {
        self.jobs.get(&id).map(|(job, _)| job)
    }

    pub fn count_delayed_receipts(&self) -> usize {
        self.delayed_receipts.len()
    }

    /// The job starts after a random delay, because a process starts with requests that identify the wallet.
    pub fn load_job(&mut self, job: Job) {
        self.insert_job(job, true);
    }

    fn insert_job(&mut self, job: Job, has_delay: bool) {
        let id = job.get_id();
        self.unlocated_total += job.get_unlocated_amount();
        job.get_count_index().inspect(|&index| self.read_counts[index] += 1);
        match self.jobs.insert(id, (job, 0)) {
            Some((previous, _)) => self.subtract_job(&previous),
            None if has_delay => {
                self.unscheduled.push(id);
                self.delayed_receipts.extend(Some(id).filter(|id| !id.is_read()));
            }
            None => _ = self.queues[usize::from(id.is_read())].waiting.insert((0, id)),
        }
    }

    /// Adds `job`, or replaces the one with its id.
    pub fn add_job(&mut self, step: &mut Step, job: Job) {
        self.schedule_job(step, job, false);
    }

    /// Like [`Self::add_job`]. With `has_delay`, a new job starts after a random delay.
    pub fn schedule_job(&mut self, step: &mut Step, job: Job, has_delay: bool) {
        step.write_working(WorkingValue::Job(job.clone()));
        self.insert_job(job, has_delay);
    }

    pub fn remove_job(&mut self, step: &mut Step, id: JobId) {
        if let Some((job, _)) = self.jobs.remove(&id) {
            self.subtract_job(&job);
            self.delayed_receipts.remove(&id);
            step.delete_working(WorkingKey::Job(id));
        }
    }

    /// Starts all jobs again, because the answers to their requests will be ignored.
    pub fn restart_jobs(&mut self) {
        std::mem::take(self).jobs.into_values().for_each(|(job, _)| self.load_job(job));
    }

    pub fn start_due_jobs(&mut self, step: &mut Step, request_ids: &mut RequestIds, max_delay_ms: u32) {
        for id in self.unscheduled.drain(..) {
            let due_time_ms = step.draw_start_time(step.time_ms, max_delay_ms);
            self.queues[usize::from(id.is_read())].waiting.insert((due_time_ms, id));
        }
        for Queue { waiting, running } in &mut self.queues {
            while running.len() < MAX_RUNNING_JOBS
                && let Some(&(due_time_ms, id)) = waiting.first()
                && (!self.jobs.contains_key(&id) || step.poll_time(due_time_ms))
            {
                waiting.pop_first();
                self.delayed_receipts.remove(&id);
                if let Some((job, _)) = self.jobs.get(&id) {
                    running.insert(request_ids.add_request(step, job.to_request()), id);
                }
            }
        }
    }

    /// Returns the job to which `request` belongs, which the caller must then remove or retry.
    pub fn finish_request(&mut self, request: RequestId) -> Option<JobId> {
        self.queues.iter_mut().find_map(|queue| queue.running.remove(&request))
    }

    /// Does nothing if the job has ended.
    pub fn retry_job(&mut self, step: &mut Step, id: JobId) {
        let Some((job, failure_count)) = self.jobs.get_mut(&id) else { return };
        let max_delay_ms = match *job {
            Job::StoreReceipt { .. } => MAX_RECEIPT_RETRY_DELAY_MS,
            _ => MAX_RETRY_DELAY_MS,
        };
        let due_time_ms = step.schedule_retry(failure_count, max_delay_ms);
        self.queues[usize::from(id.is_read())].waiting.insert((due_time_ms, id));
    }
}
