//! Stores the wallet's snapshot at its hosts, which then delete the messages that it covers.

use super::coverage::{Coverage, MailboxRecord, Role};
use super::ranges::RangeSet;
use crate::{Network, NetworkError, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join_all;
use septet_crypto::encode;
use septet_ledger::GatewayId;
use septet_mailbox::{MAX_SNAPSHOT_CONTENT_SIZE, Snapshot};
use septet_mailbox_client::OwnerSession;
use tokio::time::timeout;

/// The plaintext of a snapshot at a host.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct SnapshotContent {
    pub(super) header: SnapshotHeader,
    /// The core's snapshot.
    pub(super) account: Vec<u8>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum SnapshotHeader {
    /// Version 0.4.0 has stored it.
    V1,
    /// The same after a loss at one host, with the other host's name and least snapshot version.
    V1AfterLoss(String, u64),
    V2(Coverage),
}

impl Network {
    /// Stores a snapshot at each host that lacks the newest one or has accepted messages, and deletes those messages.
    ///
    /// `create_snapshot` returns the core's snapshot, if it fits the given number of bytes. `has_changed` tells whether
    /// that differs from the last one. The result is `Ok` if one of the account's two hosts has it, or if it does not fit.
    /// The hosts then remain outdated.
    pub fn store_snapshot(
        &self,
        create_snapshot: &dyn Fn(usize) -> Option<Vec<u8>>,
        has_changed: bool,
    ) -> impl Future<Output = Result<()>> + use<> {
        let sessions = self.open_sessions();
        let (coverage, header) = self.update_coverage(|coverage| {
            coverage.mailboxes.values_mut().filter(|_| has_changed).for_each(|record| record.stored_cursor = None);
            (coverage.clone(), SnapshotHeader::V2(coverage.to_snapshot()))
        });
        let is_stored = |record: &MailboxRecord| record.role == Role::Current && !record.needs_snapshot();
        let is_stored = coverage.mailboxes.values().any(is_stored);
        // A new snapshot would hide that a host which has not been read has lost its last one.
        let add_record = |session: OwnerSession| {
            let record = coverage.mailboxes.get(session.get_host_name())?;
            (record.needs_snapshot() && record.has_answered()).then(|| (session, record.clone()))
        };
        let targets = sessions.map(|sessions| Vec::from_iter(sessions.into_iter().filter_map(add_record)));
        let mut content = SnapshotContent { header, account: Vec::new() };
        let account = match &targets {
            Ok(targets) if !targets.is_empty() => {
                create_snapshot(MAX_SNAPSHOT_CONTENT_SIZE.saturating_sub(encode(&content).len()))
            }
            _ => Some(Vec::new()),
        };
        let (network, gaps) = (self.clone(), coverage.list_gaps());
        async move {
            let Some(account) = account else { return Ok(()) };
            content.account = account;
            let content = Snapshot { version: 0, content: encode(&content).into() };
            let update_mailbox = async |(session, record): (OwnerSession, MailboxRecord)| {
                (record.role, network.update_mailbox(&session, &record, &content, &gaps).await)
            };
            let results = join_all(targets?.into_iter().map(update_mailbox)).await.into_iter();
            let first =
                if is_stored { Ok(()) } else { Err(NetworkError::from_unavailable("no host of the account answers")) };
            results.filter(|(role, _)| *role == Role::Current).map(|(_, result)| result).fold(first, Result::or)
        }
    }

    /// A host with another copy's newer snapshot changes nothing.
    async fn update_mailbox(
        &self,
        session: &OwnerSession,
        record: &MailboxRecord,
        content: &Snapshot,
        gaps: &RangeSet,
    ) -> Result<()> {
        let (host, relays) = (session.get_host_name(), self.shared.get_relays().expect("hosts need relays"));
        let version = record.get_next_version(self.get_ledger_end().map_or(0, |(_, time_ms)| time_ms));
        let snapshot = Snapshot { version, ..content.clone() };
        let is_suspected = relays.is_suspected(&GatewayId::Host(host.to_owned()));
        let time_limit = if is_suspected { relays.get_hedge_delay() } else { self.shared.get_timeout() };
        let result = timeout(time_limit, session.store_snapshot(&snapshot, Some(record.cursor))).await;
        result.map_err(|_| NetworkError::Unavailable(format!("host {host} has not stored the snapshot in time")))??;
        self.update_coverage(|coverage| {
            // The gaps can have changed during the upload.
            let is_newest = coverage.list_gaps() == *gaps;
            if let Some(saved) = coverage.mailboxes.get_mut(host) {
                saved.record_upload(snapshot.version, record.cursor);
                saved.stored_cursor.take_if(|_| !is_newest);
            }
        });
        Ok(())
    }
}
