//! Submits operations, and finds the positions of committed ones.

use crate::banks::Spend;
use crate::ledger_data::Parameters;
use crate::witness::{MAX_READ_CONTEXT_AGE, NoteCount};
use crate::{Network, NetworkError, Result};
use futures::future::try_join_all;
use septet_account::{Answer, CommittedBody, Delivery, OperationBody};
use septet_api::ErrorCode;
use septet_crypto::{Nullifier, decode, encode};
use septet_ledger::execution::list_outputs;
use septet_ledger::view::CommittedOperation;
use septet_ledger::{CurrentCommittee, Operation, PaymentReference, ProvenOperation, Sequence};
use septet_mailbox::{Context, NoteLocation, Receipt};
use septet_mailbox_client::MailboxClient;
use septet_proof::Proof;
use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

/// Returns `committed` as the core takes it. `position` is that of its first leaf.
pub(crate) fn convert_operation(
    receipt: Receipt,
    position: u64,
    parameters: &Parameters,
) -> Result<septet_account::CommittedOperation> {
    let get_key = |month| {
        let key = parameters.value.get_month_key(month).copied();
        key.ok_or_else(|| {
            NetworkError::from_unavailable("the ledger's parameters lack the key of an operation's month")
        })
    };
    let body = match &receipt.committed.operation {
        Operation::Account(body) => CommittedBody::Account(body.clone(), get_key(body.header.month)?),
        Operation::Sweep(body) => CommittedBody::Sweep(body.clone(), get_key(body.header.month)?),
        Operation::Payment(body) => CommittedBody::FirstCircuit(body.nullifiers),
        _ => return Err(NetworkError::from_invalid_input("the operation has no proof")),
    };
    let entry = receipt.committed.certificate.entry;
    let (sequence, time_ms, receipt) = (entry.sequence, entry.time_ms, encode(&receipt));
    Ok(septet_account::CommittedOperation { sequence, time_ms, position, body, receipt })
}

/// Returns the receipt of an operation whose first leaf is at `position`. Its certificate can be far later.
pub(crate) fn create_located_receipt(committed: CommittedOperation, position: u64) -> Receipt {
    Receipt { committed, location: Some(NoteLocation { position: position + 1, siblings: None }) }
}

fn get_note_count(committed: &CommittedOperation) -> u64 {
    committed.certificate.get_checkpoint().note_count
}

impl Network {
    pub(crate) async fn submit_operation(
        &self,
        body: OperationBody,
        proof: Proof,
    ) -> Result<septet_account::CommittedOperation> {
        let operation = match body {
            OperationBody::Account(body) => ProvenOperation::from((*body, proof)),
            OperationBody::Sweep(body) => ProvenOperation::from((*body, proof)),
        };
        let committed = match (self.shared.settle_operation(&operation).await, operation.get_operation()) {
            // The refusal names an entry without a proof, whereas the id's nullifier leads to it with one.
            (Err(NetworkError::Refused(refusal)), Operation::Account(body))
                if refusal.code == ErrorCode::RepeatedId =>
            {
                return match self.shared.create_bank_session().find_spend(body.id_nullifier).await? {
                    Spend::Spent(committed) => self.complete_operation(*committed).await,
                    Spend::Unspent { .. } => Err(NetworkError::Refused(refusal)),
                };
            }
            (result, _) => result?,
        };
        let receipt = Receipt { committed, location: None };
        let mut locate = pin!(async {
            let note_count = NoteCount::Public(get_note_count(&receipt.committed));
            self.locate_operation(&receipt.committed, note_count).await
        });
        // The payee needs no position, so its receipt leaves at once. The core's own request completes the delivery.
        let (position, context) = tokio::select! {
            biased;
            () = self.start_receipt_delivery(&receipt) => locate.await?,
            result = &mut locate => result?,
        };
        convert_operation(receipt.clone(), position, &*self.shared.fetch_parameters(&context).await?)
    }

    /// Finds the position and the month's key of an operation that a bank has named.
    async fn complete_operation(&self, committed: CommittedOperation) -> Result<septet_account::CommittedOperation> {
        let (position, context) =
            self.locate_operation(&committed, NoteCount::Secret(get_note_count(&committed))).await?;
        let parameters = self.shared.fetch_parameters(&context).await?;
        convert_operation(create_located_receipt(committed, position), position, &parameters)
    }

    /// Returns the position of the first leaf of an operation with a proof, and a context that has it.
    async fn locate_operation(&self, committed: &CommittedOperation, note_count: NoteCount) -> Result<(u64, Context)> {
        let context = self.wait_for_context(note_count, MAX_READ_CONTEXT_AGE).await?;
        Ok((self.locate_leaf(&context, committed, 0, None, &[]).await?, context))
    }

    /// Returns the position of leaf `leaf_index` of an operation with a proof, and keeps its path if a host supplies it.
    async fn locate_leaf(
        &self,
        context: &Context,
        committed: &CommittedOperation,
        leaf_index: usize,
        location: Option<&NoteLocation>,
        excluded_positions: &[u64],
    ) -> Result<u64> {
        let certificate = &committed.certificate;
        let ask_hosts = async |hosts: MailboxClient| {
            let hosts = hosts.with_shared_tiles(self.state.tiles.clone());
            let commitment = list_outputs(&committed.operation)[leaf_index].commitment;
            let witness = hosts.find_witness(context, certificate, commitment, location, excluded_positions).await?;
            self.store_path(witness.path.position, &witness.nodes, context.get_checkpoint().anchor.note_count);
            Ok(witness.path.position)
        };
        let ask_banks = async {
            Ok(self.shared.create_bank_session().fetch_position(certificate.entry.sequence).await? + leaf_index as u64)
        };
        self.shared.read_with_fallback(Duration::ZERO, ask_hosts, ask_banks).await
    }

    pub(crate) async fn find_submitted(&self, nullifiers: &[Nullifier]) -> Result<Answer> {
        let banks = self.shared.create_bank_session();
        let (mut operations, mut times_ms) = (BTreeMap::new(), Vec::new());
        for spend in try_join_all(nullifiers.iter().map(|&nullifier| banks.find_spend(nullifier))).await? {
            match spend {
                Spend::Spent(committed) => drop(operations.insert(committed.certificate.entry.sequence, *committed)),
                Spend::Unspent { time_ms } => times_ms.push(time_ms),
            }
        }
        let commit_times_ms = operations.values().map(|committed| committed.certificate.get_checkpoint().time_ms);
        let time_ms = times_ms.into_iter().min().or(commit_times_ms.max()).unwrap_or_default();
        let operations =
            try_join_all(operations.into_values().map(|committed| self.complete_operation(committed))).await?;
        Ok(Answer::Operations { operations, time_ms })
    }

    /// Returns the operation with `reference`, with a current certificate. One bank sees which it is.
    pub async fn fetch_operation(&self, reference: PaymentReference) -> Result<CommittedOperation> {
        let committed = self.shared.create_bank_session().find_operation(reference.sequence).await?;
        let committed = committed.filter(|committed| committed.certificate.entry.to_reference() == reference);
        committed.ok_or_else(|| NetworkError::InvalidInput(format!("the ledger has no payment {reference}")))
    }

    /// Returns the last output of `committed` with its position, or `None` if the ledger does not have that output.
    pub async fn locate_output(&self, committed: &CommittedOperation) -> Result<Option<Delivery>> {
        let receipt = encode(&Receipt { committed: committed.clone(), location: None });
        let reference = committed.certificate.entry.to_reference();
        let delivery = self.read_consistently(|| self.locate_receipt(reference.sequence, &receipt, &[])).await?;
        Ok(delivery.filter(|delivery| delivery.reference == reference))
    }

    /// Locates the last output of the entry at `sequence`. Unless `receipt` proves that entry, a bank supplies it.
    pub(crate) async fn locate_receipt(
        &self,
        sequence: Sequence,
        receipt: &[u8],
        excluded_positions: &[u64],
    ) -> Result<Option<Delivery>> {
        // Only a context shows a restart that has voided the certificate. Replaced keys can sign anything.
        let context = self.wait_for_context(NoteCount::Secret(0), MAX_READ_CONTEXT_AGE).await?;
        let committee = CurrentCommittee(self.shared.get_committees());
        let Receipt { committed, location } = match decode::<Receipt>(receipt) {
            Ok(receipt) if receipt.committed.verify(&committee).is_ok() => receipt,
            _ => match self.shared.create_bank_session().find_operation(sequence).await? {
                Some(committed) => Receipt { committed, location: None },
                None => return Ok(None),
            },
        };
        let (entry, outputs) = (committed.certificate.entry, list_outputs(&committed.operation));
        match outputs[..] {
            [_, output] => {
                let context = match get_note_count(&committed) {
                    count if count <= context.get_checkpoint().anchor.note_count => context,
                    count => self.wait_for_context(NoteCount::Secret(count), MAX_READ_CONTEXT_AGE).await?,
                };
                let position = self.locate_leaf(&context, &committed, 1, location.as_ref(), excluded_positions).await?;
                let delivery = Delivery { reference: entry.to_reference(), time_ms: entry.time_ms, position, output };
                Ok(Some(delivery).filter(|_| !excluded_positions.contains(&position)))
            }
            // Equal deposits have equal leaves, so only the banks can tell their positions apart.
            [_] => {
                let deposits = self
                    .find_deposits(
                        NoteLocation::compute_min_position(&committed.certificate)..get_note_count(&committed),
                    )
                    .await?;
                Ok(deposits.into_iter().find(|deposit| deposit.reference == entry.to_reference()))
            }
            _ => Ok(None),
        }
    }
}
