//! Pays the pending refunds and withdrawals. The wallet pays each id once, so any of them may be attempted again.

use septet_wallet::{Instruction, PaymentId, WalletError};

use super::{Result, Spender};
use crate::{
    model::Transfer,
    records::transfers::{TransferKind, finish_transfer, list_pending_transfers},
    state::Topic,
};

const MAX_TRANSFERS_PER_CYCLE: usize = 32;
/// A transfer that needs more merges waits for the background rounds, so that it does not hold up the other work.
const MAX_REQUIRED_MERGES: usize = 8;

/// Returns whether `error` says that an instruction was not started, and that repeating it would not help.
fn is_final(error: &WalletError) -> bool {
    matches!(
        error,
        WalletError::InvalidInput(_)
            | WalletError::IdConflict { .. }
            | WalletError::ExpiredRequest { .. }
            | WalletError::InsufficientFunds { .. }
    )
}

impl Spender {
    fn create_instruction(&self, transfer: &Transfer) -> Result<Instruction> {
        let Transfer { id, minor_units, payee, .. } = transfer;
        let kind = transfer.get_kind();
        let id = PaymentId::derive(&("shop", kind.get_name(), id));
        let to_error = |error| WalletError::InvalidInput(format!("invalid payee: {error}"));
        Ok(match kind {
            TransferKind::Refund => {
                Instruction::for_request(&payee.parse().map_err(to_error)?, Some(*minor_units))?.with_id(id)
            }
            TransferKind::Withdrawal => Instruction::for_withdrawal(
                self.wallet.get_home_bank(),
                *minor_units,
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
        if batch.len() > 1 {
            let instructions: Vec<_> = batch.iter().map(|(instruction, _)| instruction.clone()).collect();
            // After a refusal, the single payments below show which transfer it concerns.
            self.wallet
                .pay_batch(&instructions)
                .await
                .map(drop)
                .or_else(|error| if is_final(&error) { Ok(()) } else { Err(error) })?;
        }
        for (instruction, transfer) in batch {
            self.pay_transfer(&instruction, transfer).await?;
        }
        Ok(has_remainder)
    }

    async fn pay_transfer(&mut self, instruction: &Instruction, mut transfer: Transfer) -> Result<()> {
        match self.wallet.pay(instruction).await {
            Ok(payment) => {
                let entry = self.wallet.find_payment(&instruction.transfer().id);
                transfer.claim =
                    entry.and_then(|entry| self.wallet.get_withdrawal_claim(entry)).map(|claim| claim.to_string());
                transfer.reference = Some(payment.reference.to_string());
            }
            Err(error) if is_final(&error) => transfer.error = Some((&error).into()),
            Err(error) => return Err(error),
        }
        let topic = Topic::Transfer(transfer.id.clone());
        self.shop.database.run_operation(move |connection| finish_transfer(connection, &transfer)).await?;
        self.shop.update_status(&self.wallet, None);
        self.shop.announce_changes([topic]);
        Ok(())
    }
}
