//! Records the operations that wallets prove and submit, in the form that the checker and the report take.

use crate::{
    client::AccessNetwork,
    history::{PaymentKind, PaymentRecord, ProofSource, Response, Submission, WalletHistory},
    load::Generator,
};
use anyhow::Result;
use foldhash::HashMap;
use parking_lot::Mutex;
use septet_crypto::{AccountId, Amount, BankId, Digest, EscrowPlaintext, Nullifier};
use septet_ledger::{CommitCertificate, PaymentReference, ProvenOperation};
use septet_proof::AccountAction;
use septet_wallet::{ConnectionSettings, ProofTask, SharedNetwork};
use septet_wallet_network::NetworkError;
use std::{
    fmt::Display,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

/// What a proof's witness says of its operation.
#[derive(Clone, Copy)]
struct Description {
    /// The key in [`WalletHistory::operation_counts`].
    purpose: &'static str,
    source: ProofSource,
    plaintext: EscrowPlaintext,
}

/// The state nullifier, the recipient and the amount, which all attempts at one operation share.
type OperationKey = (Nullifier, AccountId, Amount);

/// The record of all wallets of one generator.
pub struct WalletRecorder {
    pub(super) generator: Arc<Generator>,
    pub(super) history: Mutex<WalletHistory>,
    /// By body hash, the proofs that have not been submitted.
    descriptions: Mutex<HashMap<Digest, Description>>,
    /// The operations that have been submitted and have no certificate.
    unsettled: Mutex<HashMap<OperationKey, PaymentRecord>>,
    /// By sender, the last of them that has a real proof.
    real_attempts: Mutex<HashMap<AccountId, (EscrowPlaintext, ProvenOperation)>>,
    /// Whether the scheduled load is running.
    is_measuring: AtomicBool,
}

impl WalletRecorder {
    /// Creates an empty record. Settled operations go to the records of `generator`.
    pub fn new(generator: Arc<Generator>) -> Arc<Self> {
        Arc::new(Self {
            generator,
            history: Mutex::default(),
            descriptions: Mutex::default(),
            unsettled: Mutex::default(),
            real_attempts: Mutex::default(),
            is_measuring: false.into(),
        })
    }

    pub(super) fn read_time_us(&self) -> u64 {
        self.generator.client.clock.read_us()
    }

    pub(super) fn set_measuring(&self, is_measuring: bool) {
        self.is_measuring.store(is_measuring, Ordering::Relaxed);
    }

    /// Returns a new access to the ledger through `dialer`, whose submissions are recorded.
    pub(super) fn create_network(self: &Arc<Self>, dialer: Arc<AccessNetwork>) -> Result<SharedNetwork> {
        let settings = ConnectionSettings { allow_direct_connection: true, ..ConnectionSettings::default() };
        let network = SharedNetwork::with_dialer(self.generator.network.clone(), settings, dialer)?;
        let recorder = self.clone();
        network.set_submission_observer(Box::new(move |operation| {
            let (recorder, attempt) = (recorder.clone(), recorder.record_submission(operation));
            Box::new(move |result| attempt.into_iter().for_each(|attempt| recorder.record_result(attempt, result)))
        }));
        Ok(network.omit_shared_records())
    }

    pub(super) fn record_failure(&self, step: &str, error: impl Display) {
        self.history.lock().failures.entry(step.to_owned()).or_insert_with(|| (0, error.to_string())).0 += 1;
    }

    /// Records that `sender` proves `task`, and returns whether that is a payment to another account.
    pub(super) fn record_proof(&self, sender: AccountId, source: ProofSource, task: &ProofTask) -> bool {
        let (body_hash, purpose, transfer) = match task {
            ProofTask::Sweep(task) => (task.0.binding, "sweep", None),
            ProofTask::Account(task) => match &task.1.action {
                AccountAction::Opening => (task.0.binding, "opening", None),
                AccountAction::Transfer(transfer) if transfer.recipient != sender => {
                    (task.0.binding, "payment", Some(transfer))
                }
                AccountAction::Transfer(transfer) if transfer.amount.0 > 0 => (task.0.binding, "move", Some(transfer)),
                AccountAction::Transfer(_) | AccountAction::Burn(_) => (task.0.binding, "absorption", None),
            },
        };
        let (recipient, amount) =
            transfer.map_or((sender, Amount::ZERO), |transfer| (transfer.recipient, transfer.amount));
        let plaintext = EscrowPlaintext { sender, recipient, amount };
        self.descriptions.lock().insert(body_hash, Description { purpose, source, plaintext });
        recipient != sender
    }

    /// An operation that no prover has described gets no record, so the checker reports it if it commits.
    fn record_submission(&self, operation: &ProvenOperation) -> Option<Attempt> {
        let (body, body_hash) = (operation.get_body(), operation.get_operation().compute_hash());
        let Description { purpose, source, plaintext } = self.descriptions.lock().remove(&body_hash)?;
        let (is_measured, sent_us) = (self.is_measuring.load(Ordering::Relaxed), self.read_time_us());
        let kind =
            if is_measured || source == ProofSource::Real { PaymentKind::Valid } else { PaymentKind::Background };
        if source == ProofSource::Real {
            self.real_attempts.lock().insert(plaintext.sender, (plaintext, operation.clone()));
        }
        let key = (body.get_first_nullifier(), plaintext.recipient, plaintext.amount);
        let earlier = self.unsettled.lock().remove(&key).and_then(|record| self.end_if_frozen(record));
        let mut record = earlier.unwrap_or_else(|| PaymentRecord {
            arrival_us: sent_us,
            ..PaymentRecord::new(kind, source, plaintext, body)
        });
        record.submissions.push(Submission::new(None, body_hash, sent_us));
        self.unsettled.lock().insert(key, record);
        Some(Attempt { key, body_hash, purpose: (is_measured && source == ProofSource::Simulated).then_some(purpose) })
    }

    /// Returns `record`, which has no certificate, unless a freeze of its sender explains that.
    fn end_if_frozen(&self, record: PaymentRecord) -> Option<PaymentRecord> {
        if !self.generator.view.has_been_frozen(&record.plaintext.sender) {
            return Some(record);
        }
        self.generator.records.lock().push(PaymentRecord { kind: PaymentKind::Frozen, ..record });
        None
    }

    fn record_result(self: &Arc<Self>, attempt: Attempt, result: &Result<CommitCertificate, NetworkError>) {
        let (client, received_us) = (&self.generator.client, self.read_time_us());
        let response = match result {
            Ok(certificate) if !client.knows_epoch(certificate.get_epoch()) => {
                let (recorder, certificate) = (self.clone(), certificate.clone());
                return drop(tokio::spawn(async move {
                    recorder.generator.client.wait_for_epoch(certificate.get_epoch()).await;
                    recorder.record_result(attempt, &Ok(certificate));
                }));
            }
            Ok(certificate) => (&client.verify_certificate(BankId::ALL[0], certificate, &attempt.body_hash)).into(),
            Err(NetworkError::Rejected(error) | NetworkError::Refused(error)) => {
                Response::Rejected(error.code.to_string().into())
            }
            Err(_) => Response::Abandoned,
        };
        self.record_response(attempt, response, received_us);
    }

    /// Records that `pay` has returned `reference`. After the refusal `repeated_id`, a wallet looks up the certificate of
    /// its earlier attempt, which no submission returns. The checker compares the sequence number with the ledger.
    pub(super) fn record_reference(&self, sender: AccountId, reference: PaymentReference) {
        let find_attempt = |(key, record): (&OperationKey, &PaymentRecord)| {
            let mut body_hashes = record.submissions.iter().map(|submission| submission.body_hash);
            let body_hash = body_hashes.find(|hash| PaymentReference::new(reference.sequence, hash) == reference)?;
            Some(Attempt { key: *key, body_hash, purpose: None })
        };
        let attempt =
            self.unsettled.lock().iter().filter(|(_, record)| record.plaintext.sender == sender).find_map(find_attempt);
        if let Some(attempt) = attempt {
            self.record_response(attempt, Response::Certified(reference.sequence), self.read_time_us());
        }
    }

    fn record_response(&self, attempt: Attempt, response: Response, received_us: u64) {
        let (is_certified, mut unsettled) = (matches!(response, Response::Certified(_)), self.unsettled.lock());
        let mut submissions = unsettled.get_mut(&attempt.key).into_iter().flat_map(|record| &mut record.submissions);
        if let Some(submission) = submissions.find(|submission| submission.body_hash == attempt.body_hash) {
            (submission.response, submission.received_us) = (response, received_us);
        }
        let Some(record) = is_certified.then(|| unsettled.remove(&attempt.key)).flatten() else { return };
        drop(unsettled);
        if record.source == ProofSource::Real {
            self.real_attempts.lock().remove(&record.plaintext.sender);
        }
        self.generator.records.lock().push(record);
        if let Some(purpose) = attempt.purpose {
            *self.history.lock().operation_counts.entry(purpose.to_owned()).or_default() += 1;
        }
    }

    /// Returns the last operation with a real proof that `sender` has submitted, unless it has a certificate.
    pub(super) fn find_real_attempt(&self, sender: &AccountId) -> Option<(EscrowPlaintext, ProvenOperation)> {
        self.real_attempts.lock().get(sender).cloned()
    }

    /// Gives the generator the operations that have no certificate, and returns everything else that was recorded.
    pub fn take_history(&self) -> WalletHistory {
        let unsettled = std::mem::take(&mut *self.unsettled.lock());
        let records = Vec::from_iter(unsettled.into_values().filter_map(|record| self.end_if_frozen(record)));
        self.generator.records.lock().extend(records);
        std::mem::take(&mut self.history.lock())
    }
}

/// One submission of a wallet, which asks several banks.
struct Attempt {
    key: OperationKey,
    body_hash: Digest,
    /// Present if the operation is part of the scheduled load.
    purpose: Option<&'static str>,
}
