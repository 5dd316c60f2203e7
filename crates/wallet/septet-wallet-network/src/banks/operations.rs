//! Fetches single operations. A bank sees which one the request names.

use super::{AGREEMENT_COUNT, Banks, reject_response, schedule::RequestKind};
use crate::Result;
use septet_api::{ApiClient, ClientError};
use septet_crypto::Nullifier;
use septet_ledger::view::{CommittedOperation, FindPayment, GetWalletOperation, NullifierStatus};
use septet_ledger::{ProvenBody, Sequence};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;

/// What the banks know of a nullifier.
pub(crate) enum Spend {
    /// This operation has spent it.
    Spent(Box<CommittedOperation>),
    /// An honest bank knows no spend up to this block time.
    Unspent { time_ms: u64 },
}

fn has_nullifier(body: ProvenBody, nullifier: &Nullifier) -> bool {
    body.get_first_nullifier() == *nullifier
        || match body {
            ProvenBody::Payment(body) => body.nullifiers.contains(nullifier),
            ProvenBody::Account(body) => {
                body.id_nullifier == *nullifier || body.transition.note_nullifiers.contains(nullifier)
            }
            ProvenBody::Sweep(body) => body.transition.note_nullifiers.contains(nullifier),
        }
}

impl Banks {
    /// Checks that the current committee has certified `committed`, which `client` has sent.
    async fn verify_operation(&self, client: &ApiClient, committed: &CommittedOperation) -> Result<(), ClientError> {
        self.learn_committees(client, &committed.certificate.certified_checkpoint).await?;
        committed.verify(&self.get_current_committee()).map_err(reject_response)
    }

    /// Returns the operation that has spent `nullifier`, or the word of three banks that none has.
    pub(crate) async fn find_spend(&self, nullifier: Nullifier) -> Result<Spend> {
        let request = |_, client: ApiClient| async move {
            match client.send_query(&FindPayment(nullifier)).await? {
                NullifierStatus::Unspent { time_ms } => Ok(Spend::Unspent { time_ms }),
                NullifierStatus::Spent(committed)
                    if committed.operation.to_proven_body().is_some_and(|body| has_nullifier(body, &nullifier)) =>
                {
                    self.verify_operation(&client, &committed).await.map(|()| Spend::Spent(committed))
                }
                _ => Err(reject_response("the bank names no operation with the nullifier")),
            }
        };
        let mut times_ms = BTreeMap::new();
        let decide = |bank, spend| {
            let Spend::Unspent { time_ms } = spend else { return Some(spend) };
            times_ms.insert(bank, time_ms);
            let time_ms = *times_ms.values().min().filter(|_| times_ms.len() >= AGREEMENT_COUNT)?;
            Some(Spend::Unspent { time_ms })
        };
        self.collect_answers(Instant::now(), RequestKind::AgreedQuery(Duration::ZERO), request, decide).await
    }

    /// Returns the operation at `sequence`, or `None` if three banks have no payment, registration or deposit there.
    pub(crate) async fn find_operation(&self, sequence: Sequence) -> Result<Option<CommittedOperation>> {
        let request = |_, client: ApiClient| async move {
            let Some(committed) = client.send_query(&GetWalletOperation(sequence)).await? else { return Ok(None) };
            if committed.certificate.entry.sequence != sequence {
                return Err(reject_response(format!("the entry does not have the sequence number {sequence}")));
            }
            self.verify_operation(&client, &committed).await.map(|()| Some(committed))
        };
        let mut denying_banks = std::collections::BTreeSet::new();
        let decide = |bank, committed: Option<_>| {
            denying_banks.insert(bank);
            (committed.is_some() || denying_banks.len() >= AGREEMENT_COUNT).then_some(committed)
        };
        self.collect_answers(Instant::now(), RequestKind::VerifiedQuery, request, decide).await
    }
}
