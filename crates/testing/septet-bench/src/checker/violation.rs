//! The rules that the checker enforces.

use septet_crypto::BankId;
use serde::Serialize;
use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

const MAX_EVIDENCE_COUNT: usize = 10;

/// A promise of the system.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Promise {
    /// Acknowledged payments are certified and durable, and no nullifier is spent twice.
    P1,
    /// There is one total order, and one cutoff for each freeze.
    P2,
    /// Decryption needs five approvals, and bad shares name their sender.
    P3,
    /// Work completes if and only if five banks can reach each other.
    P4,
    /// No bank sees the parties or the amount, and there is no dealer.
    P5,
    /// No relay or host can stop a payment or its delivery, or make a payee accept one that did not commit.
    P6,
    /// Money is neither created nor lost.
    Conservation,
}

/// An observable way to break a promise. `docs/benchmark.md` defines each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Rule {
    InvalidResponse,
    LostPayment,
    IncompleteLedger,
    DoubleSpend,
    DivergentLedgers,
    MalformedLedger,
    ConflictingCheckpoints,
    CheckpointMismatch,
    RealTimeOrder,
    PaymentAfterFreeze,
    CutoffMismatch,
    UnapprovedOrder,
    UnauthorizedReveal,
    WrongReveal,
    HonestBankBlamed,
    BadSharesNotBlamed,
    WrongRejection,
    StaleAnswer,
    UnsettledPayment,
    ProcessExit,
    WalletFailure,
    Stall,
    UnfinishedOrder,
    CommitWithoutQuorum,
    PlaintextOnLedger,
    RepeatedEphemeralKey,
    RepeatedTracingTag,
    TooFewDealers,
    UndeliveredPayment,
    RepeatedDelivery,
    FalseDelivery,
    FailedPayment,
    LatePayment,
    WrongPayment,
    InvalidProofAccepted,
    RetiredCircuitAccepted,
    UnsubmittedPayment,
    NegativeSupply,
    WrongBalance,
}

impl Rule {
    fn get_promise(self) -> Promise {
        use Rule::*;
        match self {
            InvalidResponse | LostPayment | IncompleteLedger | DoubleSpend => Promise::P1,
            DivergentLedgers
            | MalformedLedger
            | ConflictingCheckpoints
            | CheckpointMismatch
            | RealTimeOrder
            | PaymentAfterFreeze
            | CutoffMismatch => Promise::P2,
            UnapprovedOrder | UnauthorizedReveal | WrongReveal | HonestBankBlamed | BadSharesNotBlamed => Promise::P3,
            WrongRejection | StaleAnswer | UnsettledPayment | ProcessExit | WalletFailure | Stall | UnfinishedOrder
            | CommitWithoutQuorum => Promise::P4,
            PlaintextOnLedger | RepeatedEphemeralKey | RepeatedTracingTag | TooFewDealers => Promise::P5,
            UndeliveredPayment | RepeatedDelivery | FalseDelivery | FailedPayment | LatePayment => Promise::P6,
            WrongPayment
            | InvalidProofAccepted
            | RetiredCircuitAccepted
            | UnsubmittedPayment
            | NegativeSupply
            | WrongBalance => Promise::Conservation,
        }
    }
}

/// All occurrences of one broken rule.
#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    pub promise: Promise,
    pub rule: Rule,
    pub occurrence_count: u64,
    /// Descriptions of the first occurrences, and of each further bank's first wrong answer.
    pub evidence: Vec<String>,
}

#[derive(Default)]
pub(super) struct Violations {
    by_rule: BTreeMap<Rule, Violation>,
    banks_with_evidence: BTreeSet<(Rule, Option<BankId>)>,
}

impl Violations {
    pub fn add(&mut self, rule: Rule, evidence: fmt::Arguments) {
        self.add_for_bank(rule, None, evidence);
    }

    /// Always keeps the first `evidence` of `bank`, so that one bank's many violations cannot hide another's.
    pub fn add_for_bank(&mut self, rule: Rule, bank: Option<BankId>, evidence: fmt::Arguments) {
        let empty = Violation { promise: rule.get_promise(), rule, occurrence_count: 0, evidence: Vec::new() };
        let violation = self.by_rule.entry(rule).or_insert(empty);
        violation.occurrence_count += 1;
        if self.banks_with_evidence.insert((rule, bank)) || violation.evidence.len() < MAX_EVIDENCE_COUNT {
            violation.evidence.push(evidence.to_string());
        }
    }

    pub fn into_list(self) -> Vec<Violation> {
        self.by_rule.into_values().collect()
    }
}

/// Adds a violation of `$rule` with the formatted evidence unless `$condition` holds.
macro_rules! require {
    ($violations:expr, $condition:expr, $rule:ident, $($evidence:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            $violations.add($crate::checker::Rule::$rule, format_args!($($evidence)+));
        }
    };
}

pub(super) use require;
