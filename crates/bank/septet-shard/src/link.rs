//! The validator's connections to its shard machines.

use crate::{
    ShardSettings, ShardStatus,
    protocol::{LinkKeys, ShardProtocol},
};
use anyhow::Result;
use parking_lot::Mutex;
use septet_config::PeerAddress;
use septet_link::{Client, Environment};
use septet_store::{ShardLink, ShardReport, ShardRequest, ShardResponder};
use std::{
    collections::BTreeMap,
    time::{Duration, UNIX_EPOCH},
};

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// A slow read is hedged long before this.
const READ_TIMEOUT: Duration = Duration::from_secs(10);
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(30);

/// A [`ShardLink`] that follows the files of [`ShardSettings`]. It opens no connection for a bank without shards.
pub struct NetworkShardLink<E> {
    context: E,
    settings: ShardSettings,
    clients: Mutex<BTreeMap<String, Client<ShardProtocol>>>,
    /// What was last logged, so that a lasting problem is logged once.
    logged_problems: Mutex<Vec<String>>,
}

impl<E: Environment> NetworkShardLink<E> {
    /// The connections and calls are tasks of `context`. The store must call the link from other threads than those.
    pub fn new(context: E, settings: ShardSettings) -> Self {
        Self { context, settings, clients: Mutex::default(), logged_problems: Mutex::default() }
    }

    fn get_client(&self, machine: &str) -> Result<Client<ShardProtocol>> {
        let mut clients = self.clients.lock();
        if let Some(client) = clients.get(machine) {
            return Ok(client.clone());
        }
        let (address, keys) = (machine.parse::<PeerAddress>()?, LinkKeys::read_file(&self.settings.get_key_path())?);
        let client = Client::new(self.context.child("machine"), keys.validator, address, keys.machine.get_public_key());
        clients.insert(machine.to_owned(), client.clone());
        Ok(client)
    }

    fn log_problems(&self, problems: Vec<String>) {
        let mut logged_problems = self.logged_problems.lock();
        if problems.is_empty() && !logged_problems.is_empty() {
            tracing::info!("the shards of the key index are complete");
        } else if problems != *logged_problems {
            tracing::warn!(?problems, "the shards of the key index are incomplete");
        }
        *logged_problems = problems;
    }
}

impl<E: Environment> ShardLink for NetworkShardLink<E> {
    fn list_machines(&self) -> Option<Vec<String>> {
        let machines = self.settings.read_machines().inspect_err(|error| self.log_problems(vec![format!("{error:#}")]));
        Some(machines.ok()??.iter().map(PeerAddress::to_string).collect())
    }

    fn send_request(&self, machine: &str, request: ShardRequest, responder: ShardResponder) {
        let client = match self.get_client(machine) {
            Ok(client) => client,
            Err(error) => return responder.complete_call(Err(format!("{error:#}"))),
        };
        let timeout = match &request {
            request if request.is_status() => STATUS_TIMEOUT,
            request if request.is_upload() => UPLOAD_TIMEOUT,
            _ => READ_TIMEOUT,
        };
        self.context.child("call").spawn(move |_| async move {
            responder.complete_call(client.call(request, timeout).await.map_err(|error| error.to_string()));
        });
    }

    fn record_report(&self, report: ShardReport) {
        let ShardReport { machines, incomplete_shard_count, sharded_key_count, local_key_count, problems } = report;
        if incomplete_shard_count == 0 {
            self.clients.lock().retain(|machine, _| machines.contains(machine));
        }
        let time_ms = self.context.current().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        let mut status =
            ShardStatus { time_ms, machines, incomplete_shard_count, sharded_key_count, local_key_count, problems };
        if let Err(error) = self.settings.write_status(&status) {
            status.problems.push(format!("cannot write the status file: {error:#}"));
        }
        self.log_problems(status.problems);
    }
}
