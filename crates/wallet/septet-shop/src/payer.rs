//! Pays the pending refunds and withdrawals, each in its own task. The wallet pays each id once, so a task may start
//! again at any point.

use std::{collections::HashSet, convert::Infallible, sync::Arc, time::Duration};

use rusqlite::Connection;
use septet_crypto::Amount;
use septet_wallet::{Failure as WalletFailure, Instruction, PaymentGroup, WalletError};
use tokio::{task::JoinSet, time::sleep};

use crate::{
    error::{ApiError, ErrorCode},
    model::{Failure, Transfer},
    records::{
        refunds::{check_refund, list_paid_refunds},
        tokens::has_unrecorded_deletion,
        transfers::{
            TransferKind, confirm_token, fail_transfer, find_pending_transfer, list_pending_transfers, settle_transfer,
        },
    },
    state::Shop,
    token::TokenHash,
};

/// The pause before another attempt at a payment that the wallet has given up for a cause that can end.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The pending transfers are listed at most this often, since a burst of calls can make thousands.
const MIN_LIST_INTERVAL: Duration = Duration::from_millis(20);

type Result<T> = std::result::Result<T, WalletError>;

impl Shop {
    fn has_beneficiary(&self, withdrawal: &Transfer) -> bool {
        self.beneficiary.as_ref().is_some_and(|beneficiary| beneficiary.as_str() == withdrawal.payee)
    }

    /// Stops the withdrawals to an earlier beneficiary. It must precede every other use of the network.
    pub async fn cancel_outdated_withdrawals(&self) -> Result<()> {
        let transfers = self.database.run_operation(list_pending_transfers).await?.into_iter();
        let is_outdated =
            |transfer: &Transfer| transfer.get_kind() == TransferKind::Withdrawal && !self.has_beneficiary(transfer);
        self.wallet.cancel_payments(transfers.filter(is_outdated).map(|row| row.derive_payment_id()).collect()).await
    }

    fn announce_failure(&self, transfer: &Transfer) {
        self.announce_transfer(&transfer.id);
        self.failure_signal.notify_one();
    }

    async fn store_failure(self: &Arc<Self>, transfer: &Transfer, failure: Failure) -> Result<()> {
        let (shop, transfer) = (self.clone(), transfer.clone());
        let store = move |connection: &Connection| {
            shop.announce_failure(&transfer);
            fail_transfer(connection, &transfer, &failure)
        };
        Ok(self.database.run_operation(store).await?)
    }

    /// Ends `transfer` if the wallet has paid its id, and returns whether it has.
    async fn settle_if_paid(self: &Arc<Self>, transfer: &Transfer) -> Result<bool> {
        let id = transfer.derive_payment_id();
        let Some(payment) = self.wallet.find_payment(id).await? else { return Ok(false) };
        // The wallet has `id` as another name of a payment, because another copy paid the request during its attempt.
        if payment.id.to_keys().into_iter().zip(id.to_keys()).all(|(actual, expected)| actual != expected) {
            let message = format!("{} has paid an earlier payee request of this id", payment.reference);
            return self.store_failure(transfer, Failure::for_id_conflict(message)).await.map(|()| true);
        }
        // A till that sees a transfer as paid finds the sales that preceded it.
        self.store_feed().await?;
        let id = self.database.run_operation(move |connection| settle_transfer(connection, &payment)).await?;
        id.inspect(|id| self.announce_transfer(id));
        Ok(true)
    }

    /// Returns the group of the sale of `refund` and that group's limit, or fails the refund if it exceeds that sale.
    ///
    /// The API may have accepted the refund before the wallet had found those of another copy, or before they committed.
    /// The limit lets the wallet refuse the refund if another copy's commits after this check.
    async fn check_sale(self: &Arc<Self>, refund: &Transfer) -> Result<Option<(PaymentGroup, Amount)>> {
        self.wallet.revoke_other_attempts().await?;
        self.store_feed().await?;
        let (shop, refund) = (self.clone(), refund.clone());
        // The failure is in the same operation, so the check of the sale's next refund does not count this one.
        let check = move |connection: &Connection| {
            let (code, message) = match check_refund(connection, &refund) {
                Err(ApiError { code: ErrorCode::ExcessRefund, message }) => ("excess_refund", message),
                Err(ApiError { code: ErrorCode::PossibleDuplicate, message }) => ("possible_duplicate", message),
                result => {
                    let sale = result?;
                    return Ok(Some((list_paid_refunds(connection, &sale.id)?, sale)));
                }
            };
            shop.announce_failure(&refund);
            fail_transfer(connection, &refund, &Failure::new(code, message)).map(|()| None)
        };
        let Some((mut paid_refunds, sale)) = self.database.run_operation(check).await? else { return Ok(None) };
        // The refunds of versions up to 0.2.0 are in no group.
        let group = PaymentGroup::from_sale(&sale.uri);
        for payment in self.wallet.list_group_payments(group).await? {
            paid_refunds.remove(&payment.reference.to_string());
        }
        Ok(Some((group, Amount(paid_refunds.into_values().fold(sale.received_minor_units, u64::saturating_sub)))))
    }

    /// Returns the instruction of `transfer`, or fails the transfer if it must not be paid.
    async fn create_instruction(self: &Arc<Self>, transfer: &Transfer) -> Result<Option<Instruction>> {
        if self.wallet.find_markers(vec![transfer.derive_failure_marker()]).await? == [true] {
            let failure = Failure::new("failed", "another copy of the shop has reported this transfer as failed");
            return self.store_failure(transfer, failure).await.map(|()| None);
        }
        let (id, amount) = (transfer.derive_payment_id(), Amount(transfer.minor_units));
        if transfer.get_kind() == TransferKind::Withdrawal {
            let Some(beneficiary) = self.beneficiary.clone().filter(|_| self.has_beneficiary(transfer)) else {
                let failure = Failure::new("beneficiary_changed", "the server no longer has this --beneficiary");
                return self.store_failure(transfer, failure).await.map(|()| None);
            };
            return Ok(Some(Instruction::for_withdrawal(self.wallet.get_home_bank(), amount, beneficiary, id)));
        }
        let Some((group, limit)) = self.check_sale(transfer).await? else { return Ok(None) };
        let instruction = transfer.payee.parse().and_then(|request| Instruction::for_request(&request, Some(amount)));
        let instruction = instruction.map_err(|error| WalletError::InvalidInput(format!("invalid payee: {error}")))?;
        if let Some(payment) = self.wallet.find_payment(instruction.id).await? {
            let failure = Failure::for_id_conflict(format!("{} has paid the payee request", payment.reference));
            return self.store_failure(transfer, failure).await.map(|()| None);
        }
        Ok(Some(instruction.with_limited_group(group, limit).with_id(id)))
    }

    /// Returns whether the token of `transfer` was valid. An old copy accepts a revoked one until it has read the ledger.
    pub async fn check_token(&self, transfer: &Transfer) -> Result<bool> {
        let Some(hashes) = transfer.token_hashes else { return Ok(true) };
        let hashes = Vec::from_iter(hashes.as_chunks().0.iter().copied().map(TokenHash));
        // A deleted token may have been stolen. A routine replacement of the main token stops no transfer.
        for &hash in &hashes {
            if self.database.run_operation(move |connection| has_unrecorded_deletion(connection, hash)).await? {
                return Ok(false);
            }
        }
        if !self.select_revoked_tokens(hashes).await?.is_empty() {
            return Ok(false);
        }
        let transfer = transfer.clone();
        self.database.run_operation(move |connection| confirm_token(connection, &transfer)).await?;
        Ok(true)
    }

    /// Makes one attempt at the pending `transfer`. It returns an error other than [`WalletError::Storage`] only if
    /// nothing was paid and repeating it would not help.
    async fn attempt_transfer(self: &Arc<Self>, transfer: &Transfer) -> Result<()> {
        if self.settle_if_paid(transfer).await? {
            return Ok(());
        }
        // An attempt of an earlier process can commit whatever the checks say now.
        self.wallet.wait_for_payment_end(transfer.derive_payment_id()).await?;
        self.wait_for_wallet(|status| status.is_opened && !status.is_restoring && !status.is_frozen).await;
        if self.settle_if_paid(transfer).await? {
            return Ok(());
        } else if transfer.is_lost {
            let message = "a restart of the ledger has lost the payment";
            return self.store_failure(transfer, Failure::new(WalletError::LostBlocks.get_code(), message)).await;
        }
        // The token may have been confirmed, and then revoked, during the waits.
        let Some(transfer) = &self.find_pending_transfer(transfer.get_kind(), transfer.id.clone()).await? else {
            return Ok(());
        };
        if !self.check_token(transfer).await? {
            let failure = Failure::new("revoked_token", "the token that started the transfer is revoked");
            return self.store_failure(transfer, failure).await;
        }
        loop {
            let Some(instruction) = self.create_instruction(transfer).await? else { return Ok(()) };
            let failure = self.wallet.run_payment(instruction).await?;
            if self.settle_if_paid(transfer).await? {
                return Ok(());
            }
            match failure {
                // Without a failure, another name has paid the request, which the next instruction reports.
                None | Some(WalletFailure::AnchorExpired | WalletFailure::Cancelled | WalletFailure::Lost) => {}
                // The next check of the sale counts the other copy's refund.
                Some(WalletFailure::GroupLimit) => {}
                Some(WalletFailure::Frozen) => self.wait_for_wallet(|status| !status.is_frozen).await,
                // The wallet's message has the balance, which a token without the scope `read` must not learn.
                Some(failure @ WalletFailure::InsufficientFunds) => {
                    return self.store_failure(transfer, Failure::new("insufficient_funds", failure)).await;
                }
                Some(failure) => return Err(self.wallet.describe_failure(failure, transfer.minor_units.into())),
            }
            sleep(RETRY_DELAY).await;
        }
    }

    async fn find_pending_transfer(&self, kind: TransferKind, id: String) -> Result<Option<Transfer>> {
        Ok(self.database.run_operation(move |connection| find_pending_transfer(connection, kind, &id)).await?)
    }

    /// Returns when the transfer `id` has ended.
    async fn pay_transfer(self: &Arc<Self>, kind: TransferKind, id: String) -> Result<()> {
        // The list that named the transfer may precede the end of its last task.
        let Some(transfer) = self.find_pending_transfer(kind, id).await? else { return Ok(()) };
        match self.attempt_transfer(&transfer).await {
            Err(error) if !matches!(error, WalletError::Storage(_)) => {
                if self.settle_if_paid(&transfer).await? {
                    return Ok(());
                }
                self.store_failure(&transfer, (&error).into()).await
            }
            result => result,
        }
    }
}

/// Runs until a file cannot be written.
pub async fn pay_transfers(shop: Arc<Shop>) -> Result<Infallible> {
    shop.first_sync.wait().await;
    shop.wallet.preload_proving_key();
    let (mut tasks, mut running_ids) = (JoinSet::new(), HashSet::new());
    loop {
        for transfer in shop.database.run_operation(list_pending_transfers).await? {
            let (shop, kind, id) = (shop.clone(), transfer.get_kind(), transfer.id);
            if running_ids.insert((kind, id.clone())) {
                tasks.spawn(async move { shop.pay_transfer(kind, id.clone()).await.map(|()| (kind, id)) });
            }
        }
        sleep(MIN_LIST_INTERVAL).await;
        // A transfer can be pending again by the end of its task, so each end leads to another list.
        let mut result = tokio::select! {
            () = shop.payer_signal.notified() => None,
            result = tasks.join_next(), if !tasks.is_empty() => result,
        };
        while let Some(result) = result.take().or_else(|| tasks.try_join_next()) {
            running_ids.remove(&result.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))?);
        }
    }
}
