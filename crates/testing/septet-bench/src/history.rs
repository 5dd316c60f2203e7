//! The record of what clients sent and received.
//!
//! Every time is in microseconds on the recording generator's [`Clock`].

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use septet_api::ClientError;
use septet_crypto::{AccountId, Amount, BankId, Digest, EscrowPlaintext, Nullifier, OrderId};
use septet_ledger::{Checkpoint, OrderKind, PaymentReference, ProvenBody, Sequence};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{AddAssign, Range, SubAssign},
    time::{Duration, SystemTime},
};
use tokio::time::Instant;

/// A monotonic clock that starts at zero.
#[derive(Clone, Copy, Debug)]
pub struct Clock(Instant);

impl Clock {
    /// Starts a clock.
    pub fn start() -> Self {
        Self(Instant::now())
    }

    /// Returns the current time.
    pub fn read_us(&self) -> u64 {
        self.0.elapsed().as_micros() as u64
    }

    /// Returns the Unix time at which the clock started.
    pub fn get_epoch_unix_us(&self) -> u64 {
        (SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64).saturating_sub(self.read_us())
    }

    /// Returns the instant at which the clock reads `time_us`.
    pub fn to_instant(&self, time_us: u64) -> Instant {
        self.0 + Duration::from_micros(time_us)
    }
}

/// Everything that one generator observed.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct History {
    /// The Unix time of time 0. Only the first generator records it.
    pub epoch_unix_us: u64,
    /// Start of the first phase. Earlier payments are preloaded.
    pub start_us: u64,
    /// End of the run, after the last payment and order.
    pub end_us: u64,
    pub payments: Vec<PaymentRecord>,
    pub orders: Vec<OrderRecord>,
    /// Each distinct checkpoint that carried five valid signatures.
    pub checkpoints: Vec<Checkpoint>,
    /// The effect of the injected faults, in time order. It is empty if the faults are not known.
    pub quorum_changes: Vec<QuorumChange>,
    /// The honest banks' processes that exited without being killed.
    pub process_exits: Vec<String>,
    /// The errors with which real wallets gave up, minutes after the last phase.
    pub wallet_failures: Vec<String>,
    /// The number of status queries by outcome.
    pub status_queries: BTreeMap<String, u64>,
    pub wallets: WalletHistory,
}

/// What the wallets of the shipped library were asked to do, and what they reported.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct WalletHistory {
    pub payments: Vec<WholePayment>,
    pub receptions: Vec<Reception>,
    /// One for each wallet that has completed its last sync.
    pub balances: Vec<WalletBalance>,
    pub syncs: Vec<SyncRecord>,
    /// The committed operations of the scheduled load, by purpose.
    pub operation_counts: BTreeMap<String, u64>,
    /// Its requests, by kind.
    pub requests: BTreeMap<String, Traffic>,
    /// Its connections: those of the payers, and those of the shops.
    pub connections: [Traffic; 2],
    /// The number of failures and the first cause, by the step that failed.
    pub failures: BTreeMap<String, (u64, String)>,
}

/// Who receives a scheduled payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PayeeKind {
    Shop,
    Person,
    /// A person in a payroll.
    Employee,
}

/// A payment that a wallet was asked to make. A time is `None` if its step failed.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct WholePayment {
    /// `None` for a payment of the three real wallets, which has no times either.
    pub payee_kind: Option<PayeeKind>,
    pub plaintext: EscrowPlaintext,
    /// The scheduled start of `pay`.
    pub start_us: u64,
    /// Its actual start.
    pub call_us: Option<u64>,
    /// When the payer started its last proof.
    pub context_us: Option<u64>,
    /// When `pay` returned.
    pub end_us: Option<u64>,
    /// When it failed instead.
    pub failure_us: Option<u64>,
    /// The operation that the payer reported.
    pub sequence: Option<Sequence>,
    /// Whether the payer reported a freeze instead.
    pub is_frozen: bool,
}

impl WholePayment {
    /// Returns the record of a payment that has not started.
    pub fn new(payee_kind: Option<PayeeKind>, plaintext: EscrowPlaintext, start_us: u64) -> Self {
        Self {
            payee_kind,
            plaintext,
            start_us,
            call_us: None,
            context_us: None,
            end_us: None,
            failure_us: None,
            sequence: None,
            is_frozen: false,
        }
    }

    /// Returns whether a scheduled payment has ended with an error other than a freeze.
    pub fn has_failed(&self) -> bool {
        self.payee_kind.is_some() && self.sequence.is_none() && !self.is_frozen
    }
}

/// A payment that the wallet of `account` has reported as received.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Reception {
    pub account: AccountId,
    pub sequence: Sequence,
    pub amount: Amount,
    pub time_us: u64,
}

/// The funds of one wallet.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct WalletBalance {
    pub account: AccountId,
    /// What the base state has given it.
    pub preloaded: Amount,
    /// What it showed after the run.
    pub shown: Amount,
}

/// One sync, from its scheduled start. It has no end if it failed.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct SyncRecord {
    pub start_us: u64,
    pub end_us: Option<u64>,
    pub follows_absence: bool,
}

/// A number of connections or requests, with their bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Traffic {
    pub count: u64,
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

impl AddAssign for Traffic {
    fn add_assign(&mut self, other: Self) {
        self.count += other.count;
        self.sent_bytes += other.sent_bytes;
        self.received_bytes += other.received_bytes;
    }
}

impl SubAssign for Traffic {
    fn sub_assign(&mut self, other: Self) {
        self.count -= other.count;
        self.sent_bytes -= other.sent_bytes;
        self.received_bytes -= other.received_bytes;
    }
}

/// One acknowledged payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Settlement {
    pub sequence: Sequence,
    /// The time of the first submission.
    pub sent_us: u64,
    /// The time of the first certificate.
    pub received_us: u64,
}

impl History {
    /// Lists the acknowledged payments by sequence number.
    ///
    /// A frozen real wallet has one record for each attempt with one proof, and any attempt may be the one that commits.
    pub fn list_settlements(&self) -> Vec<Settlement> {
        let frozen_payments = self.payments.iter().filter(|payment| payment.kind == PaymentKind::Frozen);
        let attempts = frozen_payments.flat_map(|payment| &payment.submissions);
        let first_attempts_us = attempts.map(|attempt| (attempt.body_hash, attempt.sent_us)).into_grouping_map().min();
        let create_settlement = |payment: &PaymentRecord| {
            let (submission, sequence) = payment.find_acknowledgement()?;
            let first_attempt_us = first_attempts_us.get(&submission.body_hash).copied().unwrap_or(u64::MAX);
            let sent_us = payment.get_first_sent_us()?.min(first_attempt_us);
            Some(Settlement { sequence, sent_us, received_us: submission.received_us })
        };
        self.payments.iter().filter_map(create_settlement).sorted_unstable().collect()
    }

    /// Lists the maximal intervals throughout which the quorum is known to be `has_quorum`.
    pub fn list_quorum_periods(&self, has_quorum: bool) -> Vec<Range<u64>> {
        let ends_us = self.quorum_changes.iter().skip(1).map(|change| change.time_us).chain([self.end_us]);
        let changes = self.quorum_changes.iter().zip(ends_us);
        changes
            .filter_map(|(change, end_us)| (change.has_quorum == Some(has_quorum)).then_some(change.time_us..end_us))
            .coalesce(
                |left, right| if left.end == right.start { Ok(left.start..right.end) } else { Err((left, right)) },
            )
            .collect()
    }
}

/// The state of the quorum from `time_us` on.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct QuorumChange {
    pub time_us: u64,
    /// True if five honest banks reach each other, false if no five running banks are connected, otherwise `None`.
    pub has_quorum: Option<bool>,
}

/// What the client knows about a payment's validity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PaymentKind {
    /// It must commit, unless a conflicting payment does.
    Valid,
    /// It has a nullifier or the id of the preceding record, and commits only if that one does not.
    Conflicting,
    /// Its sender saw itself frozen under a certified root.
    Frozen,
    /// It spends a nullifier of the base state.
    PreloadedNullifier,
    /// Its proof is for another statement.
    InvalidProof,
    /// A wallet made it before or after the scheduled load, and may have been closed before its result.
    Background,
}

/// How a payment's proof was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, clap::ValueEnum)]
#[derive(serde::Serialize, serde::Deserialize)]
pub enum ProofSource {
    /// By the prover, from a witness
    Real,
    /// By the zero-knowledge simulator, from the trapdoor
    Simulated,
}

/// One intended payment with all its submissions.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PaymentRecord {
    pub kind: PaymentKind,
    pub source: ProofSource,
    /// The scheduled arrival, from which latency is measured.
    pub arrival_us: u64,
    pub plaintext: EscrowPlaintext,
    /// The result of [`get_input_nullifiers`].
    pub nullifiers: [Nullifier; 2],
    /// Present once the payment has been proved as an account operation.
    pub id_nullifier: Option<Nullifier>,
    /// The time of the anchor of the first proof.
    pub anchor_time_ms: u64,
    pub submissions: Vec<Submission>,
}

impl PaymentRecord {
    /// Returns the record of a payment that has not arrived yet.
    pub fn new(kind: PaymentKind, source: ProofSource, plaintext: EscrowPlaintext, body: ProvenBody) -> Self {
        let (nullifiers, id_nullifier) = (get_input_nullifiers(body), get_id_nullifier(body));
        let anchor_time_ms = body.get_context().anchor_time_ms;
        Self {
            kind,
            source,
            arrival_us: 0,
            plaintext,
            nullifiers,
            id_nullifier,
            anchor_time_ms,
            submissions: Vec::new(),
        }
    }

    /// Returns the submission that brought the first verified certificate, with the certified sequence number.
    pub fn find_acknowledgement(&self) -> Option<(&Submission, Sequence)> {
        let acknowledgements = self.submissions.iter().filter_map(|submission| match submission.response {
            Response::Certified(sequence) => Some((submission, sequence)),
            _ => None,
        });
        acknowledgements.min_by_key(|(submission, _)| submission.received_us)
    }

    /// Returns the reference of an acknowledged payment.
    pub fn get_reference(&self) -> Option<PaymentReference> {
        self.find_acknowledgement().map(|(submission, sequence)| PaymentReference::new(sequence, &submission.body_hash))
    }

    /// Returns the time of the first submission.
    pub fn get_first_sent_us(&self) -> Option<u64> {
        self.submissions.iter().map(|submission| submission.sent_us).min()
    }
}

/// Returns the nullifiers of the state and of the first note, or those of both inputs of the first circuit.
pub fn get_input_nullifiers(body: ProvenBody) -> [Nullifier; 2] {
    match body {
        ProvenBody::Payment(body) => body.nullifiers,
        ProvenBody::Account(body) => [body.transition.state_nullifier, body.transition.note_nullifiers[0]],
        ProvenBody::Sweep(body) => [body.transition.state_nullifier, body.transition.note_nullifiers[0]],
    }
}

/// Returns the id nullifier of an account operation.
pub fn get_id_nullifier(body: ProvenBody) -> Option<Nullifier> {
    if let ProvenBody::Account(body) = body { Some(body.id_nullifier) } else { None }
}

/// One request to one bank.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Submission {
    /// `None` if the wallet library chose the bank.
    pub bank: Option<BankId>,
    pub body_hash: Digest,
    pub sent_us: u64,
    /// When the response was verified. It equals `sent_us` if there is none.
    pub received_us: u64,
    pub response: Response,
}

impl Submission {
    /// Returns a submission without a response.
    pub fn new(bank: Option<BankId>, body_hash: Digest, sent_us: u64) -> Self {
        Self { bank, body_hash, sent_us, received_us: sent_us, response: Response::Abandoned }
    }
}

/// A bank's answer to a submission.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Response {
    /// A certificate that verifies for the submitted body.
    Certified(Sequence),
    /// A statement that the payment is invalid, with its error code.
    Rejected(Box<str>),
    /// A statement that the bank has no result yet, with its error code.
    Refused(Box<str>),
    /// A false certificate or a malformed response, with the cause.
    Invalid(Box<str>),
    /// The connection failed.
    Disconnected,
    /// The client stopped waiting.
    Abandoned,
}

impl From<&Result<Sequence, ClientError>> for Response {
    fn from(result: &Result<Sequence, ClientError>) -> Self {
        match result {
            Ok(sequence) => Self::Certified(*sequence),
            Err(ClientError::Api(error)) if error.code.is_transient() => Self::Refused(error.code.to_string().into()),
            Err(ClientError::Api(error)) => Self::Rejected(error.code.to_string().into()),
            Err(error @ ClientError::InvalidResponse(_)) => Self::Invalid(error.to_string().into()),
            Err(
                ClientError::Connection(_)
                | ClientError::Unreachable(_)
                | ClientError::Transport(_)
                | ClientError::Configuration(_),
            ) => Self::Disconnected,
        }
    }
}

/// One court order as the officers saw it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct OrderRecord {
    pub kind: OrderKind,
    /// `None` if no console accepted the proposal.
    pub order_id: Option<OrderId>,
    pub started_us: u64,
    /// The banks whose officers were asked to approve.
    pub approving_banks: BTreeSet<BankId>,
    /// When the approval of the fifth bank was submitted.
    pub fifth_approval_us: Option<u64>,
    /// When the cutoff or the last plaintext was first seen.
    pub completed_us: Option<u64>,
    /// The order's sequence number according to each console.
    pub sequences: BTreeMap<BankId, Sequence>,
    /// The payments that a reveal names.
    pub targets: Vec<Sequence>,
    /// The result of a reveal.
    pub revealed_rows: Vec<(Sequence, EscrowPlaintext)>,
    /// The banks that recipients named for bad shares.
    pub blamed_banks: BTreeSet<BankId>,
    /// The banks that corrupted shares and were reachable throughout the reveal.
    pub corrupting_banks: BTreeSet<BankId>,
    /// The last error of a step that had not succeeded when the run ended.
    pub last_error: Option<String>,
}

impl OrderRecord {
    /// Returns the record of an order that has not been proposed yet.
    pub fn new(kind: OrderKind, approving_banks: &[BankId], started_us: u64) -> Self {
        Self {
            kind,
            order_id: None,
            started_us,
            approving_banks: approving_banks.iter().copied().collect(),
            fifth_approval_us: None,
            completed_us: None,
            sequences: BTreeMap::new(),
            targets: Vec::new(),
            revealed_rows: Vec::new(),
            blamed_banks: BTreeSet::new(),
            corrupting_banks: BTreeSet::new(),
            last_error: None,
        }
    }
}
