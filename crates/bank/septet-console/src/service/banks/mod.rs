//! The banks' names, operators and keys over time.

mod former_operator;
mod history;

use std::sync::Arc;

use septet_config::BankDirectory;
use septet_crypto::BankId;

pub(crate) use self::former_operator::FORMER_OPERATOR;
use crate::{service::Environment, storage::Storage};

pub(crate) struct Banks {
    bank: BankId,
    directory: Arc<BankDirectory>,
    storage: Arc<Storage>,
}

impl Banks {
    pub fn new(environment: &Environment) -> Arc<Self> {
        Arc::new(Self {
            bank: environment.bank,
            directory: environment.directory.clone(),
            storage: environment.storage.clone(),
        })
    }
}
