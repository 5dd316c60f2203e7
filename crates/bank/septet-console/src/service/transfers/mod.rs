//! Deposits, payouts and returns, and the requests for a checker.

mod approval_notes;
mod deposit_batches;
mod deposit_references;
mod deposits;
mod file_confirmations;
mod file_periods;
mod issuance;
mod open_payouts;
mod payout_notes;
mod payouts;
mod rejections;
mod request_states;
mod requests;
mod returns;

use std::sync::Arc;

use septet_config::BankDirectory;
use septet_crypto::BankId;
use septet_ledger::Genesis;

pub(crate) use self::{
    deposit_references::CONFIRMATION_ADVICE,
    file_confirmations::PayingFiles,
    file_periods::{AnchoredPeriod, format_period},
    open_payouts::{Withdrawal, has_payout_record},
    payout_notes::{get_noted_withdrawal, is_return_note},
    rejections::encode_rejection,
    request_states::{compute_unused_request_number, read_state},
    returns::{UNPAID_CONFIRMATION_ADVICE, get_returned_reference},
};
use crate::{
    service::{
        Environment, audit::AuditLog, banks::Banks, customers::Customers, ledger::Ledger, operations::Operations,
        receipts::Receipts,
    },
    storage::Storage,
};

pub(crate) struct Transfers {
    bank: BankId,
    genesis: Arc<Genesis>,
    directory: Arc<BankDirectory>,
    storage: Arc<Storage>,
    banks: Arc<Banks>,
    ledger: Arc<Ledger>,
    operations: Arc<Operations>,
    audit_log: Arc<AuditLog>,
    receipts: Arc<Receipts>,
    customers: Arc<Customers>,
}

impl Transfers {
    pub fn new(
        environment: &Environment,
        banks: &Arc<Banks>,
        ledger: &Arc<Ledger>,
        operations: &Arc<Operations>,
        audit_log: &Arc<AuditLog>,
        receipts: &Arc<Receipts>,
        customers: &Arc<Customers>,
    ) -> Arc<Self> {
        Arc::new(Self {
            bank: environment.bank,
            genesis: environment.genesis.clone(),
            directory: environment.directory.clone(),
            storage: environment.storage.clone(),
            banks: banks.clone(),
            ledger: ledger.clone(),
            operations: operations.clone(),
            audit_log: audit_log.clone(),
            receipts: receipts.clone(),
            customers: customers.clone(),
        })
    }
}
