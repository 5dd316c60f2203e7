//! One simulated wallet, from a payment's arrival to its certificate, its final rejection or its deadline.

use super::{
    Generator, Timeouts,
    arrivals::{Arrival, Content},
};
use crate::{
    client::{EncodedPayment, LedgerClient, SHARD_COUNT, get_shard_runtime},
    history::{PaymentKind, PaymentRecord, ProofSource, Response, Submission, get_id_nullifier},
    simulator::Draft,
};
use futures::{FutureExt, future::join_all};
use parking_lot::Mutex;
use septet_api::{ClientError, ErrorCode};
use septet_crypto::{BANK_COUNT, BankId, EscrowPlaintext};
use septet_ledger::{ProofContext, ProvenOperation, Sequence};
use septet_wallet_network::settlement::settle_payment;
use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};
use tokio::time::{Instant, timeout, timeout_at};

impl Generator {
    /// Completes the proofs of `arrivals` together, and then runs one task for each arrival, all in the next shard.
    pub(super) async fn start_payers(self: &Arc<Self>, arrivals: Vec<Arrival>, timeouts: Timeouts) {
        if arrivals.is_empty() {
            return;
        }
        let generator = self.clone();
        let permit = self.completion_permits.clone().acquire_owned().await.expect("the semaphore is never closed");
        let shard_index = self.started_batch_count.fetch_add(1, Ordering::Relaxed) % SHARD_COUNT;
        let start_batch = async move {
            let _permit = permit;
            for payers in generator.create_payers(arrivals) {
                generator.payers.spawn(generator.clone().run_payers(payers, timeouts));
            }
        };
        self.payers.spawn_on(start_batch, get_shard_runtime(shard_index));
    }

    async fn run_payers(self: Arc<Self>, payers: Vec<Payer>, timeouts: Timeouts) {
        let records = join_all(payers.into_iter().map(|payer| payer.settle_payment(&self, timeouts))).await;
        self.records.lock().extend(records);
    }

    /// Returns when a wallet that submits now read the ledger's state and started to prove.
    fn get_proving_start_us(&self) -> u64 {
        self.client.clock.read_us().saturating_sub(self.assignment.proving_time.as_micros() as u64)
    }

    fn create_payers(&self, arrivals: Vec<Arrival>) -> Vec<Vec<Payer>> {
        let proving_start_us = self.get_proving_start_us();
        let drafts = arrivals.iter().flat_map(|arrival| {
            let draft = if let Content::Simulated(draft) = &arrival.content { Some(draft) } else { None };
            draft.into_iter().chain(arrival.companions.iter().map(|(_, draft)| draft))
        });
        let senders = drafts.clone().map(|draft| &draft.plaintext.sender);
        let (circuit, states) = self.view.get_proving_states(senders, proving_start_us);
        let roots = states.iter().map(|state| state.roots);
        let payments = self.drafter.complete_operations(&circuit, drafts.zip(roots));

        let mut completed = payments.into_iter().zip(states);
        let mut create_simulated_payer = |kind, draft: Draft, arrival_us, bank| {
            let (payment, state) = completed.next().expect("each draft was completed");
            let mut payer = Payer::new(kind, draft.plaintext, &payment, Some(draft), arrival_us, bank);
            if state.is_frozen {
                payer.mark_frozen();
            }
            payer
        };
        let create_payers = |Arrival { schedule, content, companions }| {
            let (arrival_us, bank) = (schedule.arrival_us, schedule.entry_bank);
            let mut payers = vec![match content {
                Content::Simulated(draft) => create_simulated_payer(PaymentKind::Valid, draft, arrival_us, bank),
                Content::Real(plaintext, payment) => {
                    Payer::new(PaymentKind::Valid, plaintext, &payment, None, arrival_us, bank)
                }
            }];
            payers[0].has_duplicate = schedule.companions.has_duplicate;
            let other_bank = payers[0].banks[1];
            payers.extend(
                companions.into_iter().map(|(kind, draft)| create_simulated_payer(kind, draft, arrival_us, other_bank)),
            );
            payers
        };
        arrivals.into_iter().map(create_payers).collect()
    }

    /// Pays `draft` through `entry_bank` like a scheduled payment that arrives now.
    pub async fn settle_draft(self: &Arc<Self>, draft: Draft, entry_bank: BankId) {
        let (payment, arrival_us) = (self.complete_draft(&draft).to_operation(), self.client.clock.read_us());
        let payer = Payer::new(PaymentKind::Valid, draft.plaintext, &payment, Some(draft), arrival_us, entry_bank);
        self.clone().run_payers(vec![payer], self.get_timeouts()).await;
    }

    /// Submits `payment` once to each of `banks` at the same time, records it as `kind`, and returns the responses.
    pub async fn submit_to_banks(
        &self,
        mut record: PaymentRecord,
        payment: &ProvenOperation,
        banks: &[BankId],
    ) -> Vec<Response> {
        let (clock, payment) = (self.client.clock, &EncodedPayment::from(payment));
        let deadline = Instant::now() + self.assignment.workload.get_deadline();
        record.arrival_us = clock.read_us();
        let submit = async |&bank: &BankId| {
            let response = timeout_at(deadline, self.client.submit_payment(bank, payment.clone())).await;
            let submission = Submission::new(Some(bank), payment.body_hash, record.arrival_us);
            Submission { response: response.unwrap_or(Response::Abandoned), received_us: clock.read_us(), ..submission }
        };
        record.submissions = join_all(banks.iter().map(submit)).await;
        let responses = record.submissions.iter().map(|submission| submission.response.clone()).collect();
        self.records.lock().push(record);
        responses
    }
}

struct Payer {
    record: PaymentRecord,
    payment: EncodedPayment,
    /// The payments that [`Self::prove_again`] replaced.
    earlier_payments: Vec<EncodedPayment>,
    /// The circuit and the roots of `payment`.
    context: ProofContext,
    /// `None` for a real proof, which cannot be made again during the run.
    draft: Option<Draft>,
    /// The wallet's random order of the banks, which starts with the workload's entry bank.
    banks: [BankId; BANK_COUNT],
    has_duplicate: bool,
    /// Whether the wallet knows that the payment cannot commit, so that one rejection is enough.
    expects_rejection: bool,
}

/// The submissions of one payer, which run concurrently.
#[derive(Default)]
struct SubmissionLog(Mutex<Vec<Submission>>);

impl SubmissionLog {
    /// Submits `payment` and records the response. A submission whose future is dropped stays abandoned.
    async fn submit_payment(
        &self,
        client: &LedgerClient,
        bank: BankId,
        payment: &EncodedPayment,
        hold: Duration,
    ) -> Result<Sequence, ClientError> {
        let index = {
            let mut submissions = self.0.lock();
            submissions.push(Submission::new(Some(bank), payment.body_hash, client.clock.read_us()));
            submissions.len() - 1
        };
        let result = client.request_certificate(bank, payment.clone(), hold).await;
        let submission = &mut self.0.lock()[index];
        submission.response = Response::from(&result);
        submission.received_us = client.clock.read_us();
        result
    }
}

impl Payer {
    fn new(
        kind: PaymentKind,
        plaintext: EscrowPlaintext,
        payment: &ProvenOperation,
        draft: Option<Draft>,
        arrival_us: u64,
        bank: BankId,
    ) -> Self {
        let source = if draft.is_some() { ProofSource::Simulated } else { ProofSource::Real };
        let (body, payment) = (payment.get_body(), EncodedPayment::from(payment));
        // Seven is prime, so every stride visits all banks.
        let bank_stride = 1 + usize::from(payment.body_hash.0[0]) % (BANK_COUNT - 1);
        Self {
            record: PaymentRecord { arrival_us, ..PaymentRecord::new(kind, source, plaintext, body) },
            payment,
            earlier_payments: Vec::new(),
            context: body.get_context(),
            draft,
            banks: std::array::from_fn(|index| BankId::ALL[(bank.to_index() + index * bank_stride) % BANK_COUNT]),
            has_duplicate: false,
            expects_rejection: !matches!(kind, PaymentKind::Valid | PaymentKind::Conflicting),
        }
    }

    fn mark_frozen(&mut self) {
        self.expects_rejection = true;
        if self.record.kind == PaymentKind::Valid {
            self.record.kind = PaymentKind::Frozen;
        }
    }

    async fn settle_payment(mut self, generator: &Generator, timeouts: Timeouts) -> PaymentRecord {
        let deadline = generator.client.clock.to_instant(self.record.arrival_us) + timeouts.deadline;
        let log = SubmissionLog::default();
        let duplicate = self.has_duplicate.then(|| (self.banks[BANK_COUNT - 1], self.payment.clone()));
        let submit_duplicate = async {
            if let Some((bank, payment)) = duplicate {
                let _ = timeout(timeouts.retry, log.submit_payment(&generator.client, bank, &payment, Duration::ZERO))
                    .await;
            }
        };
        let _ = tokio::join!(biased; timeout_at(deadline, self.submit_until_final(generator, &log, timeouts)), submit_duplicate);
        PaymentRecord { submissions: log.0.into_inner().into_boxed_slice().into(), ..self.record }
    }

    /// Submits by the shipped wallet's policy until the payment has a certificate or can have none.
    async fn submit_until_final(&mut self, generator: &Generator, log: &SubmissionLog, timeouts: Timeouts) {
        loop {
            generator.view.rank_banks(&mut self.banks, generator.get_proving_start_us());
            let submit = |bank, hold| {
                let request = log.submit_payment(&generator.client, bank, &self.payment, hold);
                request.map(|result| match result {
                    Err(ClientError::Api(error)) if self.expects_rejection && !error.code.is_transient() => Ok(()),
                    result => result.map(drop),
                })
            };
            let Err(rejection) = settle_payment(self.banks, timeouts.retry, submit).await else { return };
            if rejection.code.is_outdated_proof() && self.draft.is_some() {
                if !self.prove_again(generator, rejection.code, Instant::now() + timeouts.retry).await {
                    return;
                }
            } else if let Some(payment) = self.earlier_payments.pop() {
                // An earlier payment may have committed although it was called stale. Resubmitting it gets its certificate.
                self.payment = payment;
            } else {
                return;
            }
        }
    }

    /// Replaces the payment with one under the new freeze root or circuit. Returns false if the sender is frozen.
    ///
    /// If no new root or circuit is certified until `time_limit`, the rejecting bank lags or lies, and the payment stays as it is.
    async fn prove_again(&mut self, generator: &Generator, cause: ErrorCode, time_limit: Instant) -> bool {
        let wait_for_change = async {
            match self.context.freeze_root.filter(|_| cause == ErrorCode::StaleFreezeRoot) {
                Some(root) => generator.view.wait_for_other_freeze_root(root).await,
                None => generator.view.wait_for_other_circuit(self.context.circuit_version).await,
            }
        };
        if timeout_at(time_limit, wait_for_change).await.is_err() {
            return true;
        }
        let (circuit, state) = generator.view.get_newest_state(&self.record.plaintext.sender);
        if state.is_frozen {
            self.mark_frozen();
            return false;
        }
        tokio::time::sleep(generator.assignment.proving_time).await;
        let drafts = self.draft.iter().map(|draft| (draft, state.roots));
        let payment = generator.drafter.complete_operations(&circuit, drafts).remove(0);
        self.earlier_payments.push(std::mem::replace(&mut self.payment, (&payment).into()));
        self.context = payment.get_body().get_context();
        self.record.id_nullifier = get_id_nullifier(payment.get_body());
        true
    }
}
