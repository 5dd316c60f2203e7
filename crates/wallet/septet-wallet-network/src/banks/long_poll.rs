//! Waits for the payment of one request.

use super::schedule::Attempt;
use super::{AGREEMENT_COUNT, Banks};
use crate::backoff::increase_repeat_delay;
use futures::{StreamExt, stream::FuturesUnordered};
use septet_account::RequestTag;
use septet_api::ApiClient;
use septet_ledger::view::CommittedOperation;
use septet_ledger::{Operation, OutputNote};
use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// A bank that has held a request for this long is asked again without a delay.
const MIN_HOLD_TIME: Duration = Duration::from_secs(1);

impl Banks {
    /// Returns the first verified payment of the request with `request_tag` that `open_output` accepts. The caller sets
    /// the timeout.
    ///
    /// Three banks hold the request, since one of them is honest. They see the public tag, so the session must carry
    /// nothing else. They know only recent payments, so call this before the payment can be made.
    pub async fn wait_for_tag<T>(
        &self,
        request_tag: RequestTag,
        open_output: impl Fn(&OutputNote) -> Option<T>,
    ) -> (CommittedOperation, T) {
        let tag = request_tag.derive_public_tag();
        let request = |_, client: ApiClient| async move {
            let start = Instant::now();
            let operations = client.wait_for_tag(&tag).await?;
            for CommittedOperation { certificate, .. } in &operations {
                self.learn_committees(&client, &certificate.certified_checkpoint).await?;
            }
            Ok((operations, start.elapsed() >= MIN_HOLD_TIME))
        };
        let open_payment = |payment: CommittedOperation| {
            let Operation::Payment(body) = &payment.operation else { return None };
            // A sync finds only an authentic payment.
            request_tag.match_output(&body.outputs[1].tag).filter(|_| request_tag.is_authentic(&body.into()))?;
            let content = open_output(&body.outputs[1])?;
            payment.verify(&self.get_current_committee()).is_ok().then_some((payment, content))
        };
        let mut queue: VecDeque<_> = self.preference.lock().iter().copied().map(Attempt::from).collect();
        let mut calls = FuturesUnordered::new();
        loop {
            while calls.len() < AGREEMENT_COUNT
                && let Some(attempt) = queue.pop_front()
            {
                calls.push(self.call_bank(attempt, &request));
            }
            let Some((Attempt { bank, delay }, answer)) = calls.next().await else {
                return std::future::pending().await;
            };
            let repetition = Attempt { bank, delay: increase_repeat_delay(delay) };
            let Ok((operations, was_held)) = answer else {
                queue.push_back(repetition);
                continue;
            };
            if let Some(result) = operations.into_iter().find_map(open_payment) {
                return result;
            }
            queue.push_front(if was_held { bank.into() } else { repetition });
        }
    }
}
