//! Submits operations, and finds the positions of committed ones.

use crate::banks::Spend;
use crate::ledger_data::Parameters;
use crate::witness::{MAX_READ_CONTEXT_AGE, NoteCount};
use crate::{Banks, Network, NetworkError, Result};
use futures::future::try_join_all;
use septet_account::{Answer, CommittedBody, Delivery, OperationBody};
use septet_api::ErrorCode;
use septet_crypto::{Nullifier, decode, encode};
use septet_ledger::execution::list_outputs;
use septet_ledger::view::CommittedOperation;
use septet_ledger::{AccountKind, CurrentCommittee, Operation, PaymentReference, ProvenOperation, Sequence};
use septet_mailbox::{Context, NoteLocation, Receipt};
use septet_mailbox_client::MailboxClient;
use septet_proof::Proof;
use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

/// Returns `operation` as the core takes it.
pub(crate) fn convert_body(operation: &Operation, parameters: &Parameters) -> Result<CommittedBody> {
    let get_key = |month| {
        let key = parameters.value.get_month_key(month).copied();
        key.ok_or_else(|| {
            NetworkError::from_unavailable("the ledger's parameters lack the key of an operation's month")
        })
    };
    match operation {
        Operation::Account(body) => Ok(CommittedBody::Account(body.clone(), get_key(body.header.month)?)),
        Operation::Sweep(body) => Ok(CommittedBody::Sweep(body.clone(), get_key(body.header.month)?)),
        Operation::Payment(body) => Ok(CommittedBody::FirstCircuit(body.nullifiers)),
        _ => Err(NetworkError::from_invalid_input("the operation has no proof")),
    }
}

/// `position` is that of the operation's first leaf.
fn convert_operation(
    receipt: &Receipt,
    position: u64,
    parameters: &Parameters,
) -> Result<septet_account::CommittedOperation> {
    let (body, entry) = (convert_body(&receipt.committed.operation, parameters)?, receipt.committed.certificate.entry);
    let (sequence, time_ms, receipt) = (entry.sequence, entry.time_ms, encode(receipt));
    Ok(septet_account::CommittedOperation { sequence, time_ms, position, body, receipt })
}

/// Returns the receipt of an operation whose first leaf is at `position`. Its certificate can be far later.
fn create_located_receipt(committed: CommittedOperation, position: u64) -> Receipt {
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
                let banks = self.shared.create_bank_session();
                return match banks.find_spend(body.id_nullifier).await? {
                    Spend::Spent(committed) => self.complete_operation(&banks, *committed).await,
                    Spend::Unspent { .. } => Err(NetworkError::Refused(refusal)),
                };
            }
            (result, _) => result?,
        };
        let receipt = Receipt { committed, location: None };
        let mut locate = pin!(async {
            self.shared.state.ledger_data.record_checkpoint(&receipt.committed.certificate.certified_checkpoint);
            let context = self.wait_for_subtree(NoteCount::Public, get_note_count(&receipt.committed)).await?;
            Ok::<_, NetworkError>((self.locate_leaf(&context, &receipt.committed, 0, None, &[]).await?, context))
        });
        if let Operation::Account(body) = &receipt.committed.operation
            && matches!(body.kind, AccountKind::Private { withdrawal: Some(_), .. })
        {
            let ((), result) = tokio::join!(self.store_decoy_receipt(body.transition.state_nullifier), locate);
            let (position, context) = result?;
            return convert_operation(&receipt, position, &*self.shared.fetch_parameters(&context).await?);
        }
        // The payee needs no position, so its receipt leaves at once. The core's own request completes the delivery.
        let (position, context) = tokio::select! {
            biased;
            () = self.start_receipt_delivery(&receipt) => locate.await?,
            result = &mut locate => result?,
        };
        convert_operation(&receipt, position, &*self.shared.fetch_parameters(&context).await?)
    }

    /// Finds the position and the month's key of an operation that `banks` have named.
    ///
    /// It asks no host, which could attribute the tile by a read of the mailbox or a notice at about this time.
    async fn complete_operation(
        &self,
        banks: &Banks,
        committed: CommittedOperation,
    ) -> Result<septet_account::CommittedOperation> {
        let fetch_context = self.wait_for_context(NoteCount::Secret(get_note_count(&committed)), MAX_READ_CONTEXT_AGE);
        let (position, context) =
            tokio::try_join!(banks.fetch_position(committed.certificate.entry.sequence), fetch_context)?;
        let parameters = self.shared.fetch_parameters(&context).await?;
        convert_operation(&create_located_receipt(committed, position), position, &parameters)
    }

    /// Returns the receipt of an operation that a scan has found without its certificate. Banks see `sequence`.
    pub(crate) async fn fetch_receipt(&self, sequence: Sequence) -> Result<Receipt> {
        let banks = self.shared.create_bank_session();
        let (committed, position) = tokio::try_join!(banks.find_operation(sequence), banks.fetch_position(sequence))?;
        let committed =
            committed.ok_or_else(|| NetworkError::Unavailable(format!("the banks lack entry {sequence}")))?;
        Ok(create_located_receipt(committed, position))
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
            try_join_all(operations.into_values().map(|committed| self.complete_operation(&banks, committed))).await?;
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

    /// Locates the last output of the entry at `sequence`. Unless `receipt` proves that entry, private reads find it.
    pub(crate) async fn locate_receipt(
        &self,
        sequence: Sequence,
        receipt: &[u8],
        excluded_positions: &[u64],
    ) -> Result<Option<Delivery>> {
        // Only a context shows a restart that has voided the certificate. Replaced keys can sign anything.
        self.wait_for_context(NoteCount::Secret(0), MAX_READ_CONTEXT_AGE).await?;
        let committee = CurrentCommittee(self.shared.get_committees());
        let receipt = decode::<Receipt>(receipt).ok().filter(|receipt| receipt.committed.verify(&committee).is_ok());
        let Some(Receipt { committed, location }) = receipt else {
            let delivery = self.find_last_output(sequence).await?;
            return Ok(delivery.filter(|delivery| !excluded_positions.contains(&delivery.position)));
        };
        let (entry, outputs) = (committed.certificate.entry, list_outputs(&committed.operation));
        match outputs[..] {
            [_, output] => {
                let context = self.wait_for_subtree(NoteCount::Secret, get_note_count(&committed)).await?;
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
