//! The connections to the other banks' consoles.

mod calls;

use std::{collections::BTreeMap, sync::Arc};

use commonware_runtime::Supervisor as _;
use septet_crypto::{BankId, SigningKey};
use septet_link::Client;
use septet_messages::console::ConsoleProtocol;

use crate::service::Environment;

pub(crate) struct Peers {
    pub clients: BTreeMap<BankId, Client<ConsoleProtocol>>,
}

impl Peers {
    pub fn new(environment: &Environment) -> Arc<Self> {
        let Environment { directory, console_key, tasks, .. } = environment;
        let connect_peer = |bank| {
            let (address, peer_key) =
                (directory.config.get_addresses(bank).console, directory.get_committee().get_bank(bank).console_key);
            (bank, Client::new(tasks.context.child("peer"), SigningKey::clone(console_key), address, peer_key))
        };
        Arc::new(Self {
            clients: BankId::ALL.into_iter().filter(|&bank| bank != environment.bank).map(connect_peer).collect(),
        })
    }
}
