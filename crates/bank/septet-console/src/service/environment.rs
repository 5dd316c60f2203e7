//! What the process gives to the constructor of each domain.

use std::sync::Arc;

use septet_config::BankDirectory;
use septet_crypto::{BankId, SigningKey};
use septet_ledger::{Genesis, Role};
use septet_link::TokioContext;
use tokio::sync::SetOnce;

use crate::{service::tasks::TaskSpawner, storage::Storage};

/// A domain copies the fields that it needs, and keeps no reference to the whole.
pub(crate) struct Environment {
    pub bank: BankId,
    pub genesis: Arc<Genesis>,
    pub directory: Arc<BankDirectory>,
    pub storage: Arc<Storage>,
    pub console_key: Arc<SigningKey>,
    /// Set once the database agrees with the ledger.
    pub reconciliation: Arc<SetOnce<()>>,
    pub tasks: TaskSpawner,
}

impl Environment {
    pub fn open(context: TokioContext, directory: &BankDirectory) -> anyhow::Result<Self> {
        Ok(Self {
            bank: directory.get_bank(),
            genesis: Arc::new(directory.genesis.clone()),
            directory: Arc::new(directory.clone()),
            console_key: Arc::new(directory.read_signing_key(Role::Console)?),
            storage: Arc::new(Storage::open(directory)?),
            reconciliation: Arc::default(),
            tasks: TaskSpawner { context: Arc::new(context) },
        })
    }
}
