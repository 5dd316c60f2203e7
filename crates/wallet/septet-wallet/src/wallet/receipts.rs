//! Receipt files, which prove one payment to anyone.

use super::{SyncOptions, Wallet};
use crate::engine::{Draft, Store};
use crate::{FeedEvent, Result, WalletError};
use septet_account::{Account, Delivery, Destination, HistoryEntry, Input, Receipt, ReceivedPayment, SentPayment};
use septet_crypto::Note;
use septet_ledger::{PaymentReference, view::CommittedOperation};
use std::sync::atomic::{AtomicBool, Ordering};

/// The result of [`Wallet::import_receipt`].
#[derive(Clone, Debug)]
pub struct ImportedReceipt {
    /// The payment's entry in the history.
    pub payment: ReceivedPayment,
    /// Whether the user has seen the payment before, or another copy of the wallet had credited it.
    pub was_already_received: bool,
}

impl Wallet {
    /// Returns the operation `reference` with its verified certificate. It shows a bank the interest in that operation.
    pub async fn fetch_operation(&self, reference: PaymentReference) -> Result<CommittedOperation> {
        Ok(self.engine.network.fetch_operation(reference).await?)
    }

    /// Returns the receipt of `payment`. It asks a bank, unless the caller has the `committed` operation.
    pub async fn create_receipt(
        &self,
        payment: &SentPayment,
        committed: Option<CommittedOperation>,
    ) -> Result<Receipt> {
        if !matches!(payment.terms.destination, Destination::Account(_)) {
            return Err(WalletError::InvalidInput(format!("{} is not a payment to an account", payment.reference)));
        }
        let CommittedOperation { operation, certificate } = match committed {
            Some(committed) => committed,
            None => self.fetch_operation(payment.reference).await?,
        };
        let committee_changes = self.get_committees().attach_changes((), certificate.get_checkpoint()).changes;
        let (shared_point, position) = (payment.shared_point, payment.position);
        Ok(Receipt { operation, certificate, shared_point, position, committee_changes })
    }

    async fn find_received(&self, reference: PaymentReference) -> Result<Option<ReceivedPayment>> {
        let find_entry = move |store: &Store| {
            Ok(crate::reader::list_history(&store.records)?.into_iter().find_map(|entry| match entry {
                HistoryEntry::Received(payment) if payment.reference == reference => Some(payment),
                _ => None,
            }))
        };
        self.engine.read_store(find_entry).await
    }

    /// Updates the balance, and returns [`ImportedReceipt::was_already_received`] for the payment `reference`.
    async fn check_earlier_reception(&self, reference: PaymentReference) -> Result<bool> {
        self.load_core().await?;
        let was_known = self.find_received(reference).await?.is_some();
        let (is_in_mailbox, has_other_snapshot) = (AtomicBool::new(false), AtomicBool::new(false));
        let read_mail = || async {
            let mail = self.engine.network.read_mail().await?;
            let is_payment = |input: &Input| match input {
                Input::ReceiveReceipt(receipt) => receipt.reference == reference,
                Input::Receive(delivery) => delivery.reference == reference,
                _ => false,
            };
            has_other_snapshot.fetch_or(mail.has_other_copy, Ordering::Relaxed);
            is_in_mailbox.fetch_or(mail.inputs.iter().any(is_payment), Ordering::Relaxed);
            Result::<_>::Ok(mail)
        };
        self.receive_mail(read_mail).await?;
        self.update_balance(SyncOptions::default()).await?;
        let Some(payment) = self.find_received(reference).await? else { return Ok(false) };
        if !was_known {
            // Without a receipt in a mailbox, a notice or a search has found it, unless another copy has named it.
            let has_other_copy = |store: &Store| Ok(store.account.as_ref().is_some_and(Account::may_have_other_copy));
            let has_other_copy = has_other_snapshot.into_inner() || self.engine.read_store(has_other_copy).await?;
            return Ok(has_other_copy && !is_in_mailbox.into_inner());
        }
        Ok(!self.list_unreported_events().await?.0.contains(&FeedEvent::Recorded(HistoryEntry::Received(payment))))
    }

    /// Credits the payment of `receipt`, once. A later [`Self::sync`] records it in the snapshot at the mailbox hosts.
    pub async fn import_receipt(&self, receipt: Receipt) -> Result<ImportedReceipt> {
        let (_, note) = receipt.verify_output(&self.get_committees()).map_err(WalletError::from_invalid_input)?;
        if note.owner != self.get_address().account_id {
            return Err(WalletError::from_invalid_input("the receipt is of a payment to another account"));
        }
        let reference = receipt.certificate.entry.to_reference();
        let was_already_received = self.check_earlier_reception(reference).await?;
        // That sync may have shown a restart which has lost the payment.
        receipt.verify_output(&self.get_committees()).map_err(WalletError::from_invalid_input)?;
        let committed = CommittedOperation { operation: receipt.operation, certificate: receipt.certificate };
        let locate_output = || async {
            let delivery = self.engine.network.locate_output(&committed).await?;
            let create_error = || WalletError::InvalidInput(format!("the ledger has no output of {reference}"));
            delivery.map(|delivery| (delivery, note)).ok_or_else(create_error)
        };
        let credit = |draft: &mut Draft<'_>, (delivery, note): (Delivery, Note)| {
            draft.store.state.is_snapshot_outdated = true;
            draft.inputs.push(Input::ReceiveNote(Box::new(delivery), note));
            Ok(())
        };
        self.apply_read(locate_output, credit).await?;
        let payment = self.find_received(reference).await?;
        let payment = payment.ok_or_else(|| WalletError::InvalidInput(format!("{reference} has paid nothing")))?;
        Ok(ImportedReceipt { payment, was_already_received })
    }
}
