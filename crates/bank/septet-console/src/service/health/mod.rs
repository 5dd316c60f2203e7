//! The state of the consortium's processes.

mod probes;

use std::sync::Arc;

use self::probes::CheckpointSamples;
use crate::{
    service::{Environment, banks::Banks, ledger::Ledger, peers::Peers},
    storage::Storage,
};

pub(crate) struct Health {
    storage: Arc<Storage>,
    banks: Arc<Banks>,
    ledger: Arc<Ledger>,
    peers: Arc<Peers>,
    checkpoint_samples: CheckpointSamples,
}

impl Health {
    pub fn new(environment: &Environment, banks: &Arc<Banks>, ledger: &Arc<Ledger>, peers: &Arc<Peers>) -> Arc<Self> {
        Arc::new(Self {
            storage: environment.storage.clone(),
            banks: banks.clone(),
            ledger: ledger.clone(),
            peers: peers.clone(),
            checkpoint_samples: Default::default(),
        })
    }
}
