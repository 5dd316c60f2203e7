//! Submissions through relays, with the client that wallets use.

use super::EncodedPayment;
use anyhow::{Context, Result};
use septet_api::{ClientError, transport::Dialer};
use septet_ledger::{CommitCertificate, NetworkFile};
use septet_oblivious::{Destination, Discovery, ObliviousClient, RelayOptions};
use std::{
    sync::{
        Arc, LazyLock,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};
use tokio::runtime::{Builder, Runtime};
use tokio_util::task::AbortOnDropHandle;

/// The payments per second of one client. Their submissions fit its limit of requests in flight for 340 ms each.
const RATE_PER_CLIENT: f64 = 500.0;
const MAX_THREAD_COUNT: usize = 16;

/// Encryption would saturate the few threads of the simulated wallets, and delay their schedule.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(rayon::current_num_threads().min(MAX_THREAD_COUNT)).thread_name("relay-clients");
    builder.enable_all().build().expect("cannot start the threads of the relay clients")
});

/// Clients that take the submissions in turn. They start with different relays, as wallets do.
pub(super) struct RelayClients {
    clients: Vec<ObliviousClient>,
    submission_count: AtomicUsize,
}

impl RelayClients {
    pub fn new(network: &NetworkFile, rate_per_s: f64, dialer: Arc<dyn Dialer>) -> Result<Self> {
        let discovery = Discovery::from_network(network)?;
        let discovery = discovery.context("the workload sets uses_relays, but the network has no service directory")?;
        let options = RelayOptions { dialer, ..RelayOptions::new(None)? };
        let relays = &discovery.get_directory().relays;
        let client_count = ((rate_per_s / RATE_PER_CLIENT).ceil() as usize).max(relays.len()).max(1);
        let clients = relays.iter().cycle().take(client_count).map(|relay| {
            let client = ObliviousClient::new(discovery.clone(), options.clone());
            client.prefer_relay(&relay.name);
            client
        });
        Ok(Self { clients: clients.collect(), submission_count: AtomicUsize::new(0) })
    }

    /// The request has its own task, because a wallet that proves again does not poll it, and would block the client.
    pub async fn submit_payment(
        &self,
        worker: Destination,
        payment: &EncodedPayment,
        hold: Duration,
    ) -> Result<CommitCertificate, ClientError> {
        let index = self.submission_count.fetch_add(1, Ordering::Relaxed) % self.clients.len();
        let (client, bytes) = (self.clients[index].clone(), payment.bytes.clone());
        let submission = async move { client.submit_encoded_payment(&worker, bytes, hold).await };
        let result = AbortOnDropHandle::new(RUNTIME.spawn(submission)).await;
        result.unwrap_or_else(|error| Err(ClientError::Transport(error.to_string())))
    }
}
