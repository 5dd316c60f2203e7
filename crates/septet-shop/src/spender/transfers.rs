//! Pays the pending refunds and withdrawals. The wallet pays each id once, so any of them may be attempted again.

use septet_crypto::Amount;
use septet_wallet::{Instruction, PaymentId, WalletError};

use super::{Result, Spender};
use crate::{
    model::{Failure, Transfer},
    records::transfers::{TransferKind, finish_transfer, list_pending_transfers},
    state::Topic,
};

const MAX_TRANSFERS_PER_CYCLE: usize = 32;
/// A transfer that needs more merges waits for the background rounds, so that it does not hold up the other work.
const MAX_REQUIRED_MERGES: usize = 8;

/// Returns the error of `result` as a value if the payment was not started, and repeating it would not help.
fn extract_refusal<T>(result: Result<T>) -> Result<Option<Failure>> {
    match result {
        Ok(_) => Ok(None),
        Err(
            error @ (WalletError::InvalidInput(_)
            | WalletError::IdConflict { .. }
            | WalletError::ExpiredRequest { .. }
            | WalletError::InsufficientFunds { .. }),
        ) => Ok(Some((&error).into())),
        Err(error) => Err(error),
    }
}

impl Spender {
    fn create_instruction(&self, transfer: &Transfer) -> Result<Instruction> {
        let Transfer { id, minor_units, payee, .. } = transfer;
        let kind = transfer.get_kind();
        let id = PaymentId::derive(&("shop", kind.get_name(), id));
        let to_error = |error| WalletError::InvalidInput(format!("invalid payee: {error}"));
        Ok(match kind {
            TransferKind::Refund => {
                Instruction::for_request(&payee.parse().map_err(to_error)?, Some(Amount(*minor_units)))?.with_id(id)
            }
            TransferKind::Withdrawal => Instruction::for_withdrawal(
                self.wallet.get_home_bank(),
                Amount(*minor_units),
                payee.parse().map_err(to_error)?,
                id,
            ),
        })
    }

    /// Pays the transfers that need few merges, and returns whether others remain.
    pub(super) async fn pay_transfers(&mut self) -> Result<bool> {
        // A payment that was interrupted holds its notes, and its transfer must not fail for lack of them.
        self.wallet.submit_pending_payments().await?;
        let pending_transfers = self.shop.database.run_operation(list_pending_transfers).await?;
        let pending_count = pending_transfers.len();
        let mut batch = Vec::new();
        let mut total = 0;
        for transfer in pending_transfers.into_iter().take(MAX_TRANSFERS_PER_CYCLE) {
            let new_total = total + u128::from(transfer.minor_units);
            let is_ready = match self.wallet.count_required_merges(new_total) {
                Some(merge_count) => merge_count <= MAX_REQUIRED_MERGES,
                // The wallet refuses it, unless it is already paid.
                None => batch.is_empty(),
            };
            if is_ready {
                total = new_total;
                batch.push((self.create_instruction(&transfer)?, transfer));
            }
        }
        let has_remainder = batch.len() < pending_count;
        let instructions: Vec<_> = batch.iter().map(|(instruction, _)| instruction.clone()).collect();
        let is_batch_paid = batch.len() > 1 && extract_refusal(self.wallet.pay_batch(&instructions).await)?.is_none();
        for (instruction, mut transfer) in batch {
            // After a refusal of the batch, single payments show which transfer it concerns.
            if !is_batch_paid {
                transfer.error = extract_refusal(self.wallet.pay(&instruction).await)?;
            }
            self.record_result(instruction, transfer).await?;
        }
        Ok(has_remainder)
    }

    /// Stores the error of `transfer`, or else the payment of `instruction`.
    async fn record_result(&self, instruction: Instruction, mut transfer: Transfer) -> Result<()> {
        if transfer.error.is_none() {
            let id = self.wallet.resolve_ids(&[instruction])[0].transfer().id;
            let entry = self.wallet.find_payment(&id).expect("the instruction is paid");
            transfer.reference = Some(entry.reference.to_string());
            transfer.claim = self.wallet.get_withdrawal_claim(entry).map(|claim| claim.to_string());
        }
        let topic = Topic::Transfer(transfer.id.clone());
        self.shop.database.run_operation(move |connection| finish_transfer(connection, &transfer)).await?;
        self.shop.update_status(&self.wallet, None);
        self.shop.announce_changes([topic]);
        Ok(())
    }
}
