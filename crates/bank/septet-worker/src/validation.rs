//! The checks of wallets' payments at their entry worker: against the ledger, and of their proofs.

use std::time::SystemTime;

use septet_api::{ApiError, ErrorCode};
use septet_crypto::{Digest, Nullifier};
use septet_ledger::{
    Rejection,
    view::{CheckPayments, FindPayment, NullifierStatus, PaymentCheck, PaymentProbe},
};
use septet_link::Environment;
use septet_proof::ProofHints;

use super::{
    Worker,
    queries::QUERY_TIMEOUT,
    submissions::{PaymentResult, Submission},
};

/// The payments of a group that belong in a batch.
pub struct ValidPayments {
    pub submissions: Vec<Submission>,
    pub hints: Vec<ProofHints>,
    /// When the ledger check ended.
    pub check_time: SystemTime,
}

impl<E: Environment> Worker<E> {
    /// Completes the payments that are committed, inadmissible or invalid, and returns the others.
    pub(super) async fn validate_payments(&self, submissions: Vec<Submission>) -> ValidPayments {
        let ledger_results = self.query_ledger(&submissions, ErrorCode::Unavailable).await;
        let admissible = self.submissions.complete_resolved(submissions, ledger_results);
        let check_time = self.context.current();
        let proof_results = self.verify_proofs(&admissible).await;
        let hints = proof_results.iter().flatten().copied().collect();
        let failures = proof_results.into_iter().map(|result| result.err().map(|code| Err(code.into())));
        ValidPayments { submissions: self.submissions.complete_resolved(admissible, failures), hints, check_time }
    }

    /// Returns the result of each payment that the ledger has committed or would reject, and `None` for each other.
    ///
    /// If the validator does not answer, every result is `failure_code`.
    pub(super) async fn query_ledger(
        &self,
        submissions: &[Submission],
        failure_code: ErrorCode,
    ) -> Vec<Option<PaymentResult>> {
        if submissions.is_empty() {
            return Vec::new();
        }
        // Read before the query, so that the validator knows everything that this view does.
        let view = self.ledger.get_last_view().expect("a payment is admitted only after the first view");
        let probes =
            submissions.iter().map(|item| PaymentProbe::new(item.payment.get_body(), item.body_hash)).collect();
        let checks = self.get_own_validator().run_query(CheckPayments(probes), QUERY_TIMEOUT).await;
        let mut checks = checks.unwrap_or_default().into_iter();
        let find_result = |submission: &Submission| match checks.next().unwrap_or(PaymentCheck::Unknown) {
            PaymentCheck::Admissible => None,
            PaymentCheck::Committed(certificate) => Some(Ok(*certificate)),
            PaymentCheck::RepeatedId(sequence) => Some(Err(ApiError::from_repeated_id(sequence))),
            PaymentCheck::Unknown => Some(Err(failure_code.into())),
            PaymentCheck::Rejected(cause)
                if view.may_lag_behind(&submission.payment.get_body().get_context(), cause, self.get_time_ms()) =>
            {
                Some(Err(ErrorCode::Unavailable.into()))
            }
            PaymentCheck::Rejected(cause) => Some(Err(cause.into())),
        };
        submissions.iter().map(find_result).collect()
    }

    /// Returns the result of the payment with `body_hash` if its first `nullifier` is spent.
    ///
    /// The check of a group never waits for the archive, so it cannot tell which archived payment has spent a nullifier.
    pub(super) async fn find_archived_result(&self, nullifier: Nullifier, body_hash: Digest) -> Option<PaymentResult> {
        let NullifierStatus::Spent(spender) = self.answer_query(FindPayment(nullifier)).await.ok()? else {
            return None;
        };
        let is_same_payment = spender.certificate.entry.operation_hash == body_hash;
        Some(if is_same_payment { Ok(spender.certificate) } else { Err(Rejection::SpentNullifier.into()) })
    }

    /// Returns the hints of each payment's proof, or the reason why it has none.
    async fn verify_proofs(&self, submissions: &[Submission]) -> Vec<Result<ProofHints, ErrorCode>> {
        let keys = self.ledger.get_last_view().expect("a payment is admitted only after the first view").keys.clone();
        let mut items = Vec::with_capacity(submissions.len());
        let add_item = |Submission { payment, body_hash, .. }: &Submission| {
            items.push(keys.create_item(payment.get_body(), *body_hash, payment.proof)?);
            Some(items.len() - 1)
        };
        let item_indexes: Vec<_> = submissions.iter().map(add_item).collect();
        let hints = self.verifier.verify_submissions(&self.context, keys, items).await;
        // An admissible payment has no item if the validator has certified a key that this worker has yet to receive.
        let get_hints =
            |index: Option<usize>| hints[index.ok_or(ErrorCode::Unavailable)?].ok_or(ErrorCode::InvalidProof);
        item_indexes.into_iter().map(get_hints).collect()
    }
}
