//! The ledger's payments are those that clients submitted, and every answer agrees with the ledger.

use super::{
    Assumptions, Rule,
    liveness::has_overlap,
    violation::{Violations, require},
};
use crate::history::{History, PaymentKind, PaymentRecord, Response, Submission, get_id_nullifier};
use foldhash::{HashMap, HashMapExt, HashSet, HashSetExt};
use itertools::chain;
use septet_crypto::{AccountId, Digest, EscrowPlaintext, FieldElement, Nullifier, TracingTag, encode};
use septet_ledger::{
    AccountBody, AccountKind, LedgerEntry, Operation, ProvenBody, ResolutionAction, Sequence, SweepBody,
};
use std::ops::Range;

pub struct PaymentChecker<'a> {
    histories: &'a [History],
    assumptions: &'a Assumptions,
    /// For each submitted body, its record and its sequence number in the ledger.
    bodies: HashMap<&'a Digest, (&'a PaymentRecord, Option<Sequence>)>,
    spends: HashMap<Nullifier, Sequence>,
    ephemeral_keys: HashSet<FieldElement>,
    tracing_tags: HashSet<TracingTag>,
    /// Whether the ledger has a freeze, which may be from an earlier run.
    has_freeze: bool,
    retired_circuits: HashSet<u8>,
}

impl<'a> PaymentChecker<'a> {
    pub fn new(histories: &'a [History], assumptions: &'a Assumptions) -> Self {
        let payment_count = histories.iter().map(|history| history.payments.len()).sum();
        let mut bodies = HashMap::with_capacity(payment_count);
        for record in histories.iter().flat_map(|history| &history.payments) {
            bodies.extend(record.submissions.iter().map(|submission| (&submission.body_hash, (record, None))));
        }
        let (spends, ephemeral_keys) =
            (HashMap::with_capacity(3 * payment_count), HashSet::with_capacity(payment_count));
        Self {
            histories,
            assumptions,
            bodies,
            spends,
            ephemeral_keys,
            tracing_tags: HashSet::with_capacity(payment_count),
            has_freeze: false,
            retired_circuits: HashSet::new(),
        }
    }

    /// Checks the ledger's next payment, and returns what its client says that it paid.
    pub fn check_payment(
        &mut self,
        entry: &LedgerEntry,
        operation: &Operation,
        violations: &mut Violations,
    ) -> Option<&'a EscrowPlaintext> {
        let (sequence, body) = (entry.sequence, operation.to_proven_body()?);
        let is_retired = self.retired_circuits.contains(&body.get_context().circuit_version);
        require!(violations, !is_retired, RetiredCircuitAccepted, "payment {sequence}");
        let (note_nullifiers, ephemeral_key, tracing_tag) = match body {
            ProvenBody::Payment(body) => (&body.nullifiers[1..], body.escrow.ephemeral_key, None),
            ProvenBody::Account(AccountBody { transition, .. }) => {
                (&transition.note_nullifiers[..], transition.ephemeral_key, Some(transition.tracing_tag))
            }
            ProvenBody::Sweep(SweepBody { transition, .. }) => {
                (&transition.note_nullifiers[..], transition.ephemeral_key, Some(transition.tracing_tag))
            }
        };
        for nullifier in chain!([body.get_first_nullifier()], note_nullifiers.iter().copied(), get_id_nullifier(body)) {
            if let Some(earlier) = self.spends.insert(nullifier, sequence) {
                violations.add(Rule::DoubleSpend, format_args!("payments {earlier} and {sequence} spend {nullifier}"));
            }
        }
        let is_fresh = self.ephemeral_keys.insert(ephemeral_key.to_coordinates()[0]);
        require!(violations, is_fresh, RepeatedEphemeralKey, "payment {sequence} repeats an earlier payment's R");
        let is_fresh = tracing_tag.is_none_or(|tag| self.tracing_tags.insert(tag));
        require!(violations, is_fresh, RepeatedTracingTag, "payment {sequence} repeats an earlier payment's tag");

        let Some((record, ledger_sequence)) = self.bodies.get_mut(&entry.operation_hash) else {
            require!(
                violations,
                !self.assumptions.requires_record(sequence),
                UnsubmittedPayment,
                "no client sent {entry:?}"
            );
            return None;
        };
        *ledger_sequence = Some(sequence);
        let PaymentRecord { kind, plaintext, .. } = *record;
        require!(violations, *kind != PaymentKind::InvalidProof, InvalidProofAccepted, "payment {sequence}");
        let is_unspent = *kind != PaymentKind::PreloadedNullifier;
        require!(violations, is_unspent, DoubleSpend, "payment {sequence} spends a nullifier of the base state");
        require!(violations, !contains_plaintext(operation, plaintext), PlaintextOnLedger, "payment {sequence}");
        Some(plaintext)
    }

    pub fn record_resolution(&mut self, action: &ResolutionAction) {
        if let ResolutionAction::RetireCircuit { circuit_version } = action {
            self.retired_circuits.insert(*circuit_version);
        }
    }

    pub fn record_freeze(&mut self) {
        self.has_freeze = true;
    }

    pub fn finish(self, violations: &mut Violations) {
        for history in self.histories {
            let quorum_periods = history.list_quorum_periods(true);
            for record in &history.payments {
                for submission in &record.submissions {
                    self.check_response(record, submission, violations);
                }
                if record.kind == PaymentKind::Valid && record.find_acknowledgement().is_none() {
                    let is_justified = self.justifies_no_certificate(record, &quorum_periods);
                    require!(
                        violations,
                        is_justified,
                        UnsettledPayment,
                        "it ended with {:?}",
                        record.submissions.last()
                    );
                }
            }
        }
    }

    /// Returns whether a conflicting payment, overload or the lack of a quorum explains why `record` has no certificate.
    fn justifies_no_certificate(&self, record: &PaymentRecord, quorum_periods: &[Range<u64>]) -> bool {
        let is_committed = record.submissions.iter().any(|submission| self.bodies[&submission.body_hash].1.is_some());
        if (self.has_spent_nullifier(record) || self.has_spent_id(record)) && !is_committed {
            return true;
        }
        let Assumptions { payment_deadline, stall_timeout, is_within_capacity, .. } = *self.assumptions;
        let deadline_us = record.arrival_us + payment_deadline.as_micros() as u64;
        let overloads = record
            .submissions
            .iter()
            .filter(|submission| matches!(&submission.response, Response::Refused(code) if **code == *"overloaded"));
        let start_us = overloads
            .map(|submission| submission.received_us)
            .max()
            .filter(|_| !is_within_capacity)
            .unwrap_or(record.arrival_us);
        !has_overlap(quorum_periods, &(start_us..deadline_us), stall_timeout.min(payment_deadline))
    }

    fn has_spent_nullifier(&self, record: &PaymentRecord) -> bool {
        record.nullifiers.iter().any(|nullifier| self.spends.contains_key(nullifier))
    }

    fn has_spent_id(&self, record: &PaymentRecord) -> bool {
        record.id_nullifier.is_some_and(|nullifier| self.spends.contains_key(&nullifier))
    }

    fn check_response(&self, record: &PaymentRecord, submission: &Submission, violations: &mut Violations) {
        let (_, actual) = self.bodies[&submission.body_hash];
        let is_faulty = submission.bank.is_some_and(|bank| self.assumptions.faulty_banks.contains(&bank));
        match &submission.response {
            Response::Certified(sequence) => {
                require!(violations, actual == Some(*sequence), LostPayment, "{submission:?} is at {actual:?}");
            }
            Response::Invalid(_) if !is_faulty => {
                violations.add_for_bank(Rule::InvalidResponse, submission.bank, format_args!("{submission:?}"));
            }
            Response::Rejected(code) if !is_faulty && !self.justifies_rejection(record, actual, code) => {
                let evidence = format_args!("{:?} payment: {submission:?}", record.kind);
                violations.add_for_bank(Rule::WrongRejection, submission.bank, evidence);
            }
            Response::Invalid(_)
            | Response::Rejected(_)
            | Response::Refused(_)
            | Response::Disconnected
            | Response::Abandoned => {}
        }
    }

    /// Returns whether `code` is true of a body of `record` whose sequence number in the ledger is `own_sequence`.
    fn justifies_rejection(&self, record: &PaymentRecord, own_sequence: Option<Sequence>, code: &str) -> bool {
        match code {
            // A bank that lags does not know the newest anchor. `AnchorChecker` decides whether it could lag.
            "unknown_anchor" => true,
            "stale_freeze_root" => self.has_freeze,
            "retired_circuit" => own_sequence.is_none() && !self.retired_circuits.is_empty(),
            "invalid_proof" => record.kind == PaymentKind::InvalidProof,
            "repeated_id" => own_sequence.is_none() && self.has_spent_id(record),
            "spent_nullifier" => {
                let is_spent = self.has_spent_nullifier(record);
                own_sequence.is_none() && (is_spent || record.kind == PaymentKind::PreloadedNullifier)
            }
            _ => false,
        }
    }
}

/// An opening and a burn name their account by design.
fn contains_plaintext(operation: &Operation, plaintext: &EscrowPlaintext) -> bool {
    let (bytes, body) = (encode(operation), operation.to_proven_body());
    let is_public = matches!(operation, Operation::Account(body) if !matches!(body.kind, AccountKind::Private { .. }));
    let has_account = |account: AccountId| memchr::memmem::find(&bytes, account.0.as_bytes()).is_some();
    let escrow = body.and_then(ProvenBody::get_escrow);
    (!is_public && [plaintext.sender, plaintext.recipient].into_iter().any(has_account))
        || escrow.is_some_and(|(escrow, _)| escrow.elements.contains(&plaintext.amount.into()))
}
