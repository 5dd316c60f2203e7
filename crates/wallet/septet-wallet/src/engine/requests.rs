//! Runs the core's requests concurrently. The core bounds their number: one or two for each subaccount, and its jobs.

use super::Engine;
use crate::{Result, WalletError};
use septet_account::{Answer, ProofTask, Request, RequestId};
use septet_proof::{AccountMode, Proof, ProvingKey};
use std::{sync::Arc, time::Duration};
use tokio::{task::JoinSet, time::Instant};

/// A witness is fetched again if the proving key takes this much longer, because an old anchor would mark the operation.
const MAX_WITNESS_AGE: Duration = Duration::from_millis(300);

/// Who waits for the answer to a request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RequestClass {
    /// A payment or a sync, which a failure ends.
    Foreground,
    /// A submission, which follows any answer.
    Notice,
    /// Only the payee.
    Receipt,
}

impl RequestClass {
    pub fn from_request(request: &Request) -> Self {
        match request {
            Request::StoreNotice(..) => Self::Notice,
            Request::StoreReceipt { .. } => Self::Receipt,
            _ => Self::Foreground,
        }
    }
}

pub(super) struct Completion {
    pub id: RequestId,
    pub class: RequestClass,
    pub result: Result<Answer>,
}

/// Dropping it cancels the requests.
#[derive(Default)]
pub(super) struct RunningRequests {
    tasks: JoinSet<Completion>,
    receipt_count: usize,
}

impl RunningRequests {
    pub fn is_empty(&self) -> bool {
        self.tasks.is_empty()
    }

    /// Returns the number of requests that deliver no receipt, and the number of those that do.
    pub fn count_requests(&self) -> (usize, usize) {
        (self.tasks.len() - self.receipt_count, self.receipt_count)
    }

    pub fn start_request(&mut self, engine: &Arc<Engine>, id: RequestId, request: Request) {
        let (engine, class) = (engine.clone(), RequestClass::from_request(&request));
        self.receipt_count += usize::from(class == RequestClass::Receipt);
        self.tasks.spawn(async move { Completion { id, class, result: engine.answer_request(request).await } });
    }

    fn finish_request(&mut self, result: Result<Completion, tokio::task::JoinError>) -> Option<Completion> {
        match result {
            Ok(completion) => {
                self.receipt_count -= usize::from(completion.class == RequestClass::Receipt);
                Some(completion)
            }
            // Only the shutdown of the runtime cancels a task.
            Err(error) => error.try_into_panic().ok().map(|payload| std::panic::resume_unwind(payload)),
        }
    }

    pub async fn wait_for_completion(&mut self) -> Option<Completion> {
        let result = self.tasks.join_next().await?;
        self.finish_request(result)
    }

    /// Adds the requests that have already ended to `completions`.
    pub fn collect_completions(&mut self, completions: &mut Vec<Completion>) {
        while let Some(result) = self.tasks.try_join_next() {
            completions.extend(self.finish_request(result));
        }
    }
}

impl Engine {
    async fn answer_request(self: &Arc<Self>, request: Request) -> Result<Answer> {
        match request {
            Request::Prove(ProofTask::Account(task)) if matches!(task.0.mode, AccountMode::Private { withdrawal_amount, .. } if withdrawal_amount.0 > 0) =>
            {
                let store_decoy = self.network.store_decoy_notice(task.0.transition.state_nullifier);
                tokio::join!(store_decoy, self.prove(ProofTask::Account(task))).1.map(Answer::Proof)
            }
            Request::Prove(task) => self.prove(task).await.map(Answer::Proof),
            Request::ImportFirstCircuit => self.answer_import().await,
            Request::FetchWitness { positions, is_sweep } if self.options.prover.is_none() => {
                let fetch_witness = || async {
                    let request = Request::FetchWitness { positions: positions.clone(), is_sweep };
                    Ok((self.network.answer_request(request).await?, Instant::now()))
                };
                let (_, (witness, arrival_time)) = tokio::try_join!(self.load_proving_key(is_sweep), fetch_witness())?;
                Ok(if arrival_time.elapsed() > MAX_WITNESS_AGE { fetch_witness().await?.0 } else { witness })
            }
            request => Ok(self.network.answer_request(request).await?),
        }
    }

    /// Starts to read the account circuit's key, if the records name one, so that it loads during the first requests.
    pub fn preload_proving_key(self: &Arc<Self>) {
        if let Some(circuit) = self.network.get_shared().get_circuit(false).filter(|_| self.options.prover.is_none()) {
            let engine = self.clone();
            tokio::spawn(async move { engine.local_prover.preload_key(&circuit).await });
        }
    }

    async fn load_proving_key(&self, is_sweep: bool) -> Result<Arc<ProvingKey>> {
        let shared = self.network.get_shared();
        let circuit = match shared.get_circuit(is_sweep) {
            Some(circuit) => circuit,
            None => shared.fetch_circuit(is_sweep).await?,
        };
        let report_progress = |size, total| self.report_progress("Downloading the proving key", size, total);
        self.local_prover.load_key(is_sweep, &circuit, report_progress).await
    }

    async fn prove(&self, task: ProofTask) -> Result<Proof> {
        if let Some(prover) = &self.options.prover {
            return prover.prove(task).await.map_err(WalletError::Proof);
        }
        let key = self.load_proving_key(matches!(task, ProofTask::Sweep(..))).await?;
        self.local_prover.prove(key, task).await
    }
}
