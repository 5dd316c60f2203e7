//! Pays the pending refunds and withdrawals. The wallet pays each id once, so any of them may be attempted again.

use septet_crypto::Amount;
use septet_first_circuit::{Destination, Event, HistoryEntry, Instruction, PaymentRequest, WalletError};

use super::{Result, Spender};
use crate::{
    error::{ApiError, ErrorCode},
    model::{Failure, Transfer, TransferStatus},
    records::{
        requests::load_request,
        transfers::{finish_transfer, list_failed_transfers, list_pending_transfers},
    },
    state::Topic,
};

const MAX_TRANSFERS_PER_CYCLE: usize = 8;
/// A transfer that needs more merges waits for the background rounds, so that it does not hold up the other work.
const MAX_REQUIRED_MERGES: usize = 8;
const ID_CONFLICT_CODE: &str = "id_conflict";

fn create_failure(code: &str, message: impl ToString) -> Failure {
    Failure { code: code.to_owned(), message: message.to_string() }
}

/// Returns the error of `result` as a value if the payment was not started, and repeating it would not help.
fn extract_refusal<T>(result: Result<T>) -> Result<Option<Failure>> {
    match result {
        Ok(_) => Ok(None),
        Err(
            error @ (WalletError::InvalidInput(_)
            | WalletError::IdConflict { .. }
            | WalletError::ExpiredRequest { .. }
            | WalletError::LinkableWithdrawal { .. }
            | WalletError::InsufficientFunds { .. }),
        ) => Ok(Some((&error).into())),
        Err(error) => Err(error),
    }
}

/// Returns the payment of the payee request of `refund`, without its id.
fn create_refund_instruction(refund: &Transfer) -> Result<Instruction> {
    let to_error = |error| WalletError::InvalidInput(format!("invalid payee: {error}"));
    Instruction::for_request(&refund.payee.parse().map_err(to_error)?, Some(Amount(refund.minor_units)))
}

impl Spender {
    /// Returns the instruction of `transfer`, or the reason for which it must not be paid.
    async fn create_instruction(&self, transfer: &Transfer) -> Result<std::result::Result<Instruction, Failure>> {
        let (id, amount) = (transfer.get_kind().derive_payment_id(&transfer.id), Amount(transfer.minor_units));
        let Some(request_id) = transfer.request_id.clone() else {
            return Ok(
                match self.shop.beneficiary.clone().filter(|beneficiary| beneficiary.as_str() == transfer.payee) {
                    Some(beneficiary) => {
                        Ok(Instruction::for_withdrawal(self.wallet.get_home_bank(), amount, beneficiary, id))
                    }
                    None => Err(create_failure("beneficiary_changed", "the server no longer has this --beneficiary")),
                },
            );
        };
        let (shop, refund) = (self.shop.clone(), transfer.clone());
        let check_refund = move |connection: &_| {
            let refunds = shop.committed_refunds.lock();
            let mut sale = refunds.load_sale(connection, &request_id, &refund)?;
            sale.refunded_minor_units -= refund.minor_units;
            refunds.check_refund(connection, &sale, &refund).map(|()| sale)
        };
        // The API may have accepted the refund before the wallet had found those of another copy.
        let sale = match self.shop.database.run_operation(check_refund).await {
            Err(ApiError { code: ErrorCode::ExcessRefund, message }) => {
                return Ok(Err(create_failure("excess_refund", message)));
            }
            Err(ApiError { code: ErrorCode::PossibleDuplicate, message }) => {
                return Ok(Err(create_failure("possible_duplicate", message)));
            }
            result => result?,
        };
        let instruction = create_refund_instruction(transfer)?;
        if let Some(entry) = self.wallet.find_payment(&instruction.transfer().id) {
            return Ok(Err(create_failure(
                ID_CONFLICT_CODE,
                format!("{} has paid the payee request", entry.reference),
            )));
        }
        let instruction = instruction.with_id(id).with_group(sale.derive_refund_group());
        // If another copy paid an earlier payee request during its attempt, `id` is an alias that the wallet never pays.
        let resolved = self.wallet.resolve_ids(std::slice::from_ref(&instruction));
        Ok(match self.wallet.find_payment(&resolved[0].transfer().id) {
            Some(entry) => Err(create_failure(
                ID_CONFLICT_CODE,
                format!("{} has paid an earlier payee request of this id", entry.reference),
            )),
            None => Ok(instruction),
        })
    }

    /// Pays the transfers that need few merges, and returns whether others remain.
    pub(super) async fn pay_transfers(&mut self) -> Result<bool> {
        self.record_committed_transfers().await?;
        let pending_transfers = self.shop.database.run_operation(list_pending_transfers).await?;
        let (pending_count, mut finished_count) = (pending_transfers.len(), 0);
        for transfer in pending_transfers {
            if !self.is_fenced || finished_count == MAX_TRANSFERS_PER_CYCLE {
                break;
            }
            // The wallet refuses a transfer that the balance does not cover.
            let merge_count = self.wallet.count_required_merges(transfer.minor_units.into());
            if merge_count.is_none_or(|merge_count| merge_count <= MAX_REQUIRED_MERGES)
                && let Some(result) = self.pay_transfer(transfer).await?
            {
                self.store_result(result).await?;
                finished_count += 1;
            }
        }
        Ok(!self.is_fenced || finished_count < pending_count)
    }

    /// Returns the final state of `transfer`, unless the wallet found that another copy has paid its payee request.
    async fn pay_transfer(&mut self, transfer: Transfer) -> Result<Option<Transfer>> {
        let error = match self.create_instruction(&transfer).await? {
            Ok(instruction) => extract_refusal(self.wallet.pay_batch(&[instruction]).await)?,
            Err(failure) => Some(failure),
        };
        self.release_requests();
        Ok(self.find_result(&transfer).await?.or_else(|| error.is_some().then_some(Transfer { error, ..transfer })))
    }

    /// Returns the final state of `transfer` if the wallet has paid its id.
    async fn find_result(&self, transfer: &Transfer) -> Result<Option<Transfer>> {
        let id = transfer.get_kind().derive_payment_id(&transfer.id);
        let Some(entry @ HistoryEntry { reference, event: Event::Sent(sent), .. }) =
            self.sent_entries.get(&id.get_caller_key())
        else {
            return Ok(None);
        };
        let (payee, has_same_payee) = match &sent.destination {
            Destination::Withdrawal { beneficiary, .. } => (beneficiary.to_string(), true),
            Destination::Account { recipient, .. } => match transfer.payee.parse::<PaymentRequest>() {
                Ok(request) if request.address.account_id == *recipient => (transfer.payee.clone(), true),
                _ => (recipient.to_string(), false),
            },
            _ => return Ok(None),
        };
        let mut has_same_sale = true;
        if let Some((request_id, group)) = transfer.request_id.clone().zip(self.wallet.get_payment_group(&sent.id)) {
            let sale =
                self.shop.database.run_operation(move |connection| load_request(connection, &request_id, 0)).await?;
            has_same_sale = group == sale.derive_refund_group();
        } else if transfer.request_id.is_some() && transfer.status == TransferStatus::Failed {
            // Version 0.2.0 recorded no sale, and may have reused the id for another one.
            has_same_sale =
                create_refund_instruction(transfer).is_ok_and(|refund| refund.with_id(id).transfer() == sent);
        }
        let conflict = Some(create_failure(ID_CONFLICT_CODE, format!("{reference} has paid this id with other terms")));
        // Another copy may have repeated a transfer with any terms, if it had failed before the id was paid.
        let has_fixed_terms = transfer.status == TransferStatus::Pending || transfer.error == conflict;
        if !has_same_sale || has_fixed_terms && !(has_same_payee && sent.amount.0 == transfer.minor_units) {
            return Ok((transfer.error != conflict).then(|| Transfer { error: conflict, ..transfer.clone() }));
        }
        Ok(Some(Transfer {
            minor_units: sent.amount.0,
            payee,
            reference: Some(reference.to_string()),
            claim: self.wallet.get_withdrawal_claim(entry).map(|claim| claim.to_string()),
            error: None,
            ..transfer.clone()
        }))
    }

    /// Stores the result of each transfer whose id the wallet has paid, in whichever operation it learned of that.
    pub(super) async fn record_committed_transfers(&mut self) -> Result<()> {
        self.index_history();
        let mut transfers = self.shop.database.run_operation(list_pending_transfers).await?;
        if !self.is_reconciled {
            transfers.extend(self.shop.database.run_operation(list_failed_transfers).await?);
            self.is_reconciled = !self.wallet.is_restoring();
        }
        for transfer in transfers {
            if let Some(result) = self.find_result(&transfer).await? {
                self.store_result(result).await?;
            }
        }
        Ok(())
    }

    async fn store_result(&self, transfer: Transfer) -> Result<()> {
        let topic = Topic::Transfer(transfer.id.clone());
        self.shop.database.run_operation(move |connection| finish_transfer(connection, &transfer)).await?;
        self.shop.update_status(&self.wallet, None);
        self.shop.announce_changes([topic]);
        Ok(())
    }
}
