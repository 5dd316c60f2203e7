//! The connections to the ledger's processes, and this bank's approval key.

mod court_keys;
mod current_ledger;
mod queries;
mod signing;

use std::{collections::VecDeque, sync::Arc};

use commonware_runtime::Supervisor as _;
use parking_lot::Mutex;
use septet_config::BankDirectory;
use septet_crypto::{BANK_COUNT, BankId, Digest, PublicKey};
use septet_ledger::Genesis;
use septet_link::Client;
use septet_messages::{custodian::CustodianProtocol, validator::ValidatorClient, worker::WorkerPool};

pub(crate) use self::{current_ledger::INTERACTIVE_QUERY_TIMEOUT, queries::to_ledger_error, signing::SUBMIT_TIMEOUT};
use crate::service::Environment;

pub(crate) struct Ledger {
    bank: BankId,
    genesis: Arc<Genesis>,
    directory: Arc<BankDirectory>,
    pub validators: [ValidatorClient; BANK_COUNT],
    pub custodians: [Client<CustodianProtocol>; BANK_COUNT],
    pub workers: WorkerPool,
    /// The banks' approval keys in the newest checkpoint that this console has seen.
    approval_keys: Mutex<Option<[PublicKey; BANK_COUNT]>>,
    /// Distinguishes this process's signatures on the ledger from those of another console of the bank.
    signature_salt: [u8; 32],
    /// The hashes of the newest submitted operations, which a replaced approval key can no longer sign again.
    submitted_hashes: Mutex<VecDeque<Digest>>,
}

impl Ledger {
    pub fn new(environment: &Environment) -> Arc<Self> {
        let Environment { directory, console_key, tasks, .. } = environment;
        let (context, console_key, committee) = (&*tasks.context, &**console_key, directory.get_committee());
        let members = BankId::ALL.map(|bank| (directory.config.get_addresses(bank), committee.get_bank(bank)));
        let (own_addresses, own_keys) = members[environment.bank.to_index()];
        Arc::new(Self {
            bank: environment.bank,
            genesis: environment.genesis.clone(),
            directory: environment.directory.clone(),
            validators: septet_process::connect_validators(context, directory, console_key),
            custodians: members.map(|(addresses, keys)| {
                Client::new(context.child("custodian"), console_key.clone(), addresses.custodian, keys.custodian_key)
            }),
            workers: WorkerPool::new(
                context.child("workers"),
                console_key.clone(),
                &own_addresses.workers,
                own_keys.worker_key,
            ),
            approval_keys: Default::default(),
            signature_salt: rand::random(),
            submitted_hashes: Default::default(),
        })
    }
}
