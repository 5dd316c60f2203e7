//! The audit log, and its anchors on the ledger.

mod anchors;
mod log;
mod revocations;
mod starts;

use std::sync::{Arc, atomic::AtomicU64};

use septet_config::BankDirectory;
use septet_crypto::{BankId, SigningKey};
use septet_ledger::Genesis;
use tokio::sync::SetOnce;

use self::log::RecentViews;
pub(crate) use self::{
    anchors::{AnchorContent, count_audit_gaps},
    log::{AuditWriter, check_last_signer},
    revocations::{CREDENTIALS_DOMAIN, ID_BYTES, USERNAME_DOMAIN},
    starts::record_clean_stop,
};
use crate::{
    service::{Environment, ledger::Ledger, operations::Operations},
    storage::Storage,
};

pub(crate) struct AuditLog {
    bank: BankId,
    genesis: Arc<Genesis>,
    directory: Arc<BankDirectory>,
    storage: Arc<Storage>,
    console_key: Arc<SigningKey>,
    reconciliation: Arc<SetOnce<()>>,
    ledger: Arc<Ledger>,
    operations: Arc<Operations>,
    recent_views: RecentViews,
    /// The number of an anchor that the ledger is known to have, or 0.
    known_number: AtomicU64,
    /// Held while an anchor is submitted.
    submission_lock: tokio::sync::Mutex<()>,
}

impl AuditLog {
    pub fn new(environment: &Environment, ledger: &Arc<Ledger>, operations: &Arc<Operations>) -> Arc<Self> {
        Arc::new(Self {
            bank: environment.bank,
            genesis: environment.genesis.clone(),
            directory: environment.directory.clone(),
            storage: environment.storage.clone(),
            console_key: environment.console_key.clone(),
            reconciliation: environment.reconciliation.clone(),
            ledger: ledger.clone(),
            operations: operations.clone(),
            recent_views: Default::default(),
            known_number: Default::default(),
            submission_lock: Default::default(),
        })
    }
}
