//! The receipts that the console owes to its customers' wallets.

mod delivery;

use std::sync::Arc;

use parking_lot::Mutex;
use septet_config::BankDirectory;
use septet_ledger::{DirectoryProof, Genesis};
use septet_mailbox_client::MailboxClient;
use tokio::sync::Notify;

pub(crate) use self::delivery::check_wallet_address;
use crate::{
    service::{Environment, audit::AuditLog, ledger::Ledger, operations::Operations},
    storage::Storage,
};

pub(crate) struct Receipts {
    genesis: Arc<Genesis>,
    directory: Arc<BankDirectory>,
    storage: Arc<Storage>,
    ledger: Arc<Ledger>,
    operations: Arc<Operations>,
    audit_log: Arc<AuditLog>,
    /// Wakes the loop when an address makes a receipt due.
    address_changed: Notify,
    /// Keeps the connections and the gateways' keys, with the directory from which it was created.
    client: Mutex<Option<(DirectoryProof, MailboxClient)>>,
}

impl Receipts {
    pub fn new(
        environment: &Environment,
        ledger: &Arc<Ledger>,
        operations: &Arc<Operations>,
        audit_log: &Arc<AuditLog>,
    ) -> Arc<Self> {
        Arc::new(Self {
            genesis: environment.genesis.clone(),
            directory: environment.directory.clone(),
            storage: environment.storage.clone(),
            ledger: ledger.clone(),
            operations: operations.clone(),
            audit_log: audit_log.clone(),
            address_changed: Default::default(),
            client: Default::default(),
        })
    }
}
