//! How an owner reads and updates its mailbox at one host.

use std::{
    sync::{
        Arc,
        atomic::{AtomicI64, AtomicUsize, Ordering},
    },
    time::Duration,
};

use septet_api::{
    ClientOptions,
    transport::{Connection, Dialer, Route},
};
use septet_crypto::DecodeError;
use septet_ledger::{HOSTS_PER_MAILBOX, HostEntry};
use septet_mailbox::{
    Cursor, HostRequest as _, Inbox, MAX_WAIT_MS, Mailbox, OwnerCommand, OwnerKey, OwnerRequest, OwnerResponse,
    RefusalCode, Snapshot,
};
use septet_oblivious::{
    Destination, RequestOptions, Traffic, get_time_ms, message::MAX_RESPONSE_BYTES, send_bounded_request,
};

use crate::{HostError, MailboxClient, decode_response, directory::read_directory_version, encode_request};

/// A request can be stale once, and can be a replay once for each of two slow relays.
const MAX_ATTEMPT_COUNT: usize = 4;
/// The time for a response, after the wait that the request names.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);

/// The owner's access to its mailbox at one host.
pub struct OwnerSession {
    client: MailboxClient,
    key: OwnerKey,
    host: HostEntry,
    mailbox: Mailbox,
    direct_connection: Option<Connection>,
    /// A time that the host accepts, minus this machine's.
    clock_offset_ms: AtomicI64,
    received_size: Arc<AtomicUsize>,
}

impl MailboxClient {
    /// Returns a session with each host of the address of `key`. Each has its own cursor and its own copies.
    pub fn open_sessions(&self, key: &OwnerKey) -> Result<[OwnerSession; HOSTS_PER_MAILBOX], HostError> {
        Ok(self.select_hosts(key.get_encryption_key())?.map(|host| self.open_session(key, host)))
    }

    /// Returns a session with any `host`, such as one that held the mailbox under an earlier directory.
    pub fn open_session(&self, key: &OwnerKey, host: HostEntry) -> OwnerSession {
        let mailbox = key.to_mailbox(self.get_ledger_id(), &host.name);
        OwnerSession {
            client: self.clone(),
            key: key.clone(),
            host,
            mailbox,
            direct_connection: None,
            clock_offset_ms: 0.into(),
            received_size: Arc::default(),
        }
    }
}

impl OwnerSession {
    /// Returns the host's name, under which a wallet stores its cursor.
    pub fn get_host_name(&self) -> &str {
        &self.host.name
    }

    /// Returns the number of bytes that have arrived through relays, including those of a running request.
    pub fn get_received_size(&self) -> usize {
        self.received_size.load(Ordering::Relaxed)
    }

    /// Makes the session reach its host with `dialer` and without a relay, as a shop does. The host sees that connection.
    pub fn connect_directly(mut self, dialer: Arc<dyn Dialer>) -> Result<Self, HostError> {
        let root_certificates = self.host.tls_certificate.clone().map(String::into_bytes);
        let options = ClientOptions { allow_direct_connection: true, root_certificates, ..Default::default() };
        let route = Route::new(&self.host.url, &options, dialer);
        let route = route.map_err(|cause| HostError::Unreachable { host: self.host.name.clone(), cause })?;
        self.direct_connection = Some(Connection::new(route.into()));
        Ok(self)
    }

    /// Returns the messages after `cursor`. If there is none, the host waits for one for `wait_time`, up to 15 s.
    pub async fn read_messages(&self, cursor: Cursor, wait_time: Duration) -> Result<Inbox, HostError> {
        let wait_ms = wait_time.as_millis().min(MAX_WAIT_MS.into()) as u32;
        match self.run_command(OwnerCommand::Read { cursor, wait_ms }, Duration::from_millis(wait_ms.into())).await? {
            OwnerResponse::Page(page) => Ok(self.key.open_page(&self.mailbox, cursor, &page)),
            _ => Err(self.create_mismatch_error()),
        }
    }

    /// Stores `snapshot`, and deletes the messages before `acknowledged`, which it must include.
    ///
    /// Nothing changes if another copy of the wallet has stored that version or a higher one.
    pub async fn store_snapshot(&self, snapshot: &Snapshot, acknowledged: Option<Cursor>) -> Result<(), HostError> {
        let sealed = self.key.seal_snapshot(&self.mailbox, snapshot, &mut rand::rng())?;
        let command = OwnerCommand::Update { snapshot: Some(sealed), acknowledged };
        let response = self.run_command(command, Duration::ZERO).await?;
        if response == OwnerResponse::Updated { Ok(()) } else { Err(self.create_mismatch_error()) }
    }

    /// Returns the host's snapshot. It is the owner's, but possibly not the newest.
    pub async fn read_snapshot(&self) -> Result<Option<Snapshot>, HostError> {
        let OwnerResponse::Snapshot(sealed) = self.run_command(OwnerCommand::ReadSnapshot, Duration::ZERO).await?
        else {
            return Err(self.create_mismatch_error());
        };
        let snapshot = sealed.map(|sealed| self.key.open_snapshot(&self.mailbox, &sealed)).transpose();
        snapshot.map_err(|error| HostError::from_invalid_response(&self.host.name, error))
    }

    fn create_mismatch_error(&self) -> HostError {
        HostError::from_invalid_response(&self.host.name, DecodeError::new("it answers another command"))
    }

    async fn run_command(&self, command: OwnerCommand, wait_time: Duration) -> Result<OwnerResponse, HostError> {
        let time_limit = wait_time + RESPONSE_TIMEOUT;
        let create_client = |wait| {
            let options = RequestOptions { wait, received_size: Some(self.received_size.clone()), relay_index: None };
            MailboxClient::new(self.client.relays.with_request_options(options))
        };
        let mut client = create_client(wait_time);
        for remaining_count in (0..MAX_ATTEMPT_COUNT).rev() {
            let time_ms = get_time_ms().saturating_add_signed(self.clock_offset_ms.load(Ordering::Relaxed));
            let request = self.key.authenticate_command(
                self.mailbox.ledger_id,
                &self.host,
                command.clone(),
                time_ms,
                &mut rand::rng(),
            )?;
            let result = match &self.direct_connection {
                Some(connection) => {
                    let (request, host) = (encode_request(&request), Destination::Host(self.host.name.clone()));
                    let record_traffic =
                        |traffic| client.relays.record_traffic(Some(&host), OwnerRequest::PATH, traffic);
                    record_traffic(Traffic::from_request(request.body().len()));
                    let response =
                        send_bounded_request(connection, request, MAX_RESPONSE_BYTES, time_limit, |_| Ok(())).await;
                    response.iter().for_each(|response| record_traffic(Traffic::from_response(response.body().len())));
                    self.client.follow_directory(&self.host.name, read_directory_version(&response)).await?;
                    decode_response::<OwnerRequest>(&self.host.name, response)
                }
                None => client.send_request(&self.host.name, &request).await,
            };
            let (Err(HostError::Refused { refusal, .. }), 1..) = (&result, remaining_count) else { return result };
            match (refusal.code, refusal.time_ms) {
                (RefusalCode::StaleRequest, Some(time_ms)) => {
                    self.clock_offset_ms
                        .store(time_ms.checked_signed_diff(get_time_ms()).unwrap_or_default(), Ordering::Relaxed);
                }
                // A slow relay has delivered the request too. The next attempt must not overtake itself again.
                (RefusalCode::ReplayedRequest, _) => client = create_client(time_limit),
                _ => return result,
            }
        }
        unreachable!("the last attempt returns its result")
    }
}
