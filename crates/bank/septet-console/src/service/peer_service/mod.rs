//! The server for the other banks' consoles.

mod requests;

use std::sync::Arc;

use septet_config::BankDirectory;
use septet_crypto::{BankId, SigningKey};

use crate::{
    service::{
        Environment, ledger::Ledger, order_store::OrderStore, orders::Orders, peers::Peers, persons::Persons,
        tasks::TaskSpawner,
    },
    storage::Storage,
};

pub(crate) struct PeerService {
    bank: BankId,
    directory: Arc<BankDirectory>,
    storage: Arc<Storage>,
    console_key: Arc<SigningKey>,
    tasks: TaskSpawner,
    ledger: Arc<Ledger>,
    peers: Arc<Peers>,
    order_store: Arc<OrderStore>,
    persons: Arc<Persons>,
    orders: Arc<Orders>,
}

impl PeerService {
    pub fn new(
        environment: &Environment,
        ledger: &Arc<Ledger>,
        peers: &Arc<Peers>,
        order_store: &Arc<OrderStore>,
        persons: &Arc<Persons>,
        orders: &Arc<Orders>,
    ) -> Arc<Self> {
        Arc::new(Self {
            bank: environment.bank,
            directory: environment.directory.clone(),
            storage: environment.storage.clone(),
            console_key: environment.console_key.clone(),
            tasks: environment.tasks.clone(),
            ledger: ledger.clone(),
            peers: peers.clone(),
            order_store: order_store.clone(),
            persons: persons.clone(),
            orders: orders.clone(),
        })
    }
}
