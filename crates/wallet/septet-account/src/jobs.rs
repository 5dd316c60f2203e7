//! Saved requests that follow a commit, and are repeated until they succeed. No payment waits for them.

use crate::account::RequestIds;
use crate::records::{WorkingKey, WorkingValue};
use crate::step::Step;
use crate::{Request, RequestId, RestartCutoff};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::Address;
use septet_ledger::Sequence;
use std::collections::{BTreeMap, BTreeSet};

const MAX_RUNNING_JOBS: usize = 128;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum Job {
    StoreReceipt { sequence: Sequence, payee: Address, receipt: Vec<u8> },
    ReadOutput(u64),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize)]
pub(crate) enum JobId {
    StoreReceipt(Sequence),
    ReadOutput(u64),
}

impl Job {
    pub fn get_id(&self) -> JobId {
        match *self {
            Self::StoreReceipt { sequence, .. } => JobId::StoreReceipt(sequence),
            Self::ReadOutput(position) => JobId::ReadOutput(position),
        }
    }
}

#[derive(Default)]
pub(crate) struct Jobs {
    /// Each job with its number of failures.
    jobs: BTreeMap<JobId, (Job, u32)>,
    /// The jobs that are not running, by due time.
    queue: BTreeSet<(u64, JobId)>,
    running: BTreeMap<RequestId, JobId>,
}

impl Jobs {
    pub fn count_jobs(&self) -> usize {
        self.jobs.len()
    }

    pub fn load_job(&mut self, job: Job) {
        let id = job.get_id();
        if self.jobs.insert(id, (job, 0)).is_none() {
            self.queue.insert((0, id));
        }
    }

    pub fn add_job(&mut self, step: &mut Step, job: Job) {
        step.write_working(WorkingValue::Job(job.clone()));
        self.load_job(job);
    }

    /// Deletes the jobs for lost operations, and starts all others again.
    pub fn discard_lost_jobs(&mut self, step: &mut Step, restart: &RestartCutoff) {
        for (id, (job, _)) in std::mem::take(self).jobs {
            let is_lost = match id {
                JobId::StoreReceipt(sequence) => sequence.0 >= restart.entry_count,
                JobId::ReadOutput(position) => position >= restart.note_count,
            };
            if is_lost {
                step.delete_working(WorkingKey::Job(id));
            } else {
                self.load_job(job);
            }
        }
    }

    pub fn start_due_jobs(&mut self, step: &mut Step, request_ids: &mut RequestIds) {
        while self.running.len() < MAX_RUNNING_JOBS
            && let Some(&(due_time_ms, id)) = self.queue.first()
            && step.poll_time(due_time_ms)
        {
            self.queue.pop_first();
            let request = match self.jobs[&id].0.clone() {
                Job::StoreReceipt { payee, receipt, .. } => Request::StoreReceipt { payee, receipt },
                Job::ReadOutput(position) => Request::ReadOutput(position),
            };
            self.running.insert(request_ids.add_request(step, request), id);
        }
    }

    /// Does nothing unless `request` belongs to a running job.
    pub fn finish_request(&mut self, step: &mut Step, request: RequestId, is_success: bool) {
        let Some(id) = self.running.remove(&request) else { return };
        if is_success {
            self.jobs.remove(&id);
            step.delete_working(WorkingKey::Job(id));
        } else if let Some((_, failure_count)) = self.jobs.get_mut(&id) {
            self.queue.insert((step.schedule_retry(failure_count), id));
        }
    }
}
