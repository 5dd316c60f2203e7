//! Reads the account's two mailboxes, and keeps its snapshots there.

mod gaps;
mod listener;
mod page;

pub use listener::MailListener;
pub(crate) use page::PageRuns;

use self::{gaps::AwaitedHost, page::Page};
use crate::lookups::RequestLookups;
use crate::records::Key;
use crate::{Network, NetworkError, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use futures::{StreamExt as _, future::join_all, stream::FuturesUnordered};
use septet_account::Input;
use septet_crypto::encode;
use septet_ledger::{GatewayId, Sequence};
use septet_mailbox::{Cursor, MAX_SNAPSHOT_CONTENT_SIZE, OwnerKey, Snapshot};
use septet_mailbox_client::OwnerSession;
use septet_oblivious::get_time_ms;
use std::{collections::BTreeSet, time::Duration};
use tokio::time::{Instant, timeout, timeout_at};

/// Payers can use an outdated directory for two days, so a host is read for this long after it has lost the mailbox.
const FORMER_HOST_TIME_MS: u64 = 3 * 86_400_000;
/// After the first host's answer, the others get this many hedge delays. The first may have lied, or missed a
/// delivery. The wait ends earlier at half of the wallet's timeout.
const STRAGGLER_DELAY_FACTOR: u32 = 12;
/// The same, if the others have recently exceeded that timeout, and have not answered any request since.
const OUTAGE_STRAGGLER_DELAY_FACTOR: u32 = 1;
/// The time that hosts get for a large page before the banks are asked too.
const PAGE_ALLOWANCE: Duration = Duration::from_secs(2);
/// A wallet without a working host decrypts the outputs that it has not seen, if there are at most this many.
const MAX_FALLBACK_SCAN_COUNT: u64 = 1 << 16;

/// The largest snapshot of the core. The rest of a [`SnapshotContent`] has under 64 bytes, with a host's name of 32.
pub const MAX_SNAPSHOT_BYTES: usize = MAX_SNAPSHOT_CONTENT_SIZE - 64;

/// The plaintext of a snapshot at a host.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct SnapshotContent {
    /// The host that decides the provisional gap of the copy that has stored the snapshot.
    awaited_host: Option<AwaitedHost>,
    /// The core's snapshot.
    account: Vec<u8>,
}

/// What the wallet has found for the account.
#[derive(Debug, Default)]
pub struct Mail {
    /// The inputs for the core. All ledger data in them is verified, and they may repeat earlier ones.
    pub inputs: Vec<Input>,
    /// Whether another read would return more.
    pub has_more: bool,
    /// Whether a host has a snapshot that this copy of the wallet had not seen, so that another copy may have paid.
    pub has_other_copy: bool,
    /// The argument of [`Network::accept_mail`].
    pub progress: MailProgress,
    /// The entries that receipts of an earlier committee name, until [`Network::look_up_receipts`] has read them.
    pub(crate) unverified_sequences: BTreeSet<Sequence>,
}

/// How far the reads of a [`Mail`] have come.
#[derive(Debug, Default)]
pub struct MailProgress {
    mailboxes: Vec<(String, MailboxPosition)>,
    /// The new value of [`Key::AwaitedHost`], if it changes.
    awaited_host: Option<Option<AwaitedHost>>,
    /// The new value of [`Key::UnreadHosts`], if the read shows it.
    unread_hosts: Option<BTreeSet<String>>,
    /// The newest restart that the following positions reflect.
    restart_time_ms: u64,
    pub(crate) public_notes_end: Option<u64>,
    pub(crate) request_ends: Option<RequestLookups>,
    scan_end: Option<u64>,
}

/// What the core has of one mailbox.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
struct MailboxPosition {
    cursor: Cursor,
    /// The version of the newest snapshot there that the core has merged or made.
    snapshot_version: u64,
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct MailboxRecord {
    position: MailboxPosition,
    /// When the wallet first saw a directory that assigns the mailbox to other hosts.
    removal_time_ms: Option<u64>,
}

impl Mail {
    fn append_mail(&mut self, other: Self) {
        self.inputs.extend(other.inputs);
        self.unverified_sequences.extend(other.unverified_sequences);
        self.has_more |= other.has_more;
        self.has_other_copy |= other.has_other_copy;
        self.progress.mailboxes.extend(other.progress.mailboxes);
    }
}

impl Network {
    fn get_mailbox_record(&self, host: &str) -> MailboxRecord {
        self.lock_records().get_value(&Key::Mailbox(host.to_owned())).unwrap_or_default()
    }

    fn list_unread_hosts(&self) -> BTreeSet<String> {
        self.lock_records().get_value(&Key::UnreadHosts).unwrap_or_default()
    }

    /// Returns whether the accepted mail lacks the end of a mailbox, which may have payments that no other host has.
    pub fn has_unread_mailbox(&self) -> bool {
        !self.list_unread_hosts().is_empty()
    }

    fn update_mailbox_record(&self, host: &str, update: impl FnOnce(&mut MailboxRecord)) {
        let (key, mut records) = (Key::Mailbox(host.to_owned()), self.lock_records());
        let mut record = records.get_value(&key).unwrap_or_default();
        update(&mut record);
        records.set_value(key, &record);
    }

    /// Returns sessions with the account's two hosts, followed by those with its former hosts that may still get mail.
    fn open_sessions(&self) -> Result<Vec<OwnerSession>> {
        let (hosts, key) = (self.shared.get_hosts()?, OwnerKey::new(self.state.keys.get_decryption_key().as_bytes()));
        let mut sessions = Vec::from(hosts.open_sessions(&key)?);
        let known_keys = Vec::from_iter(self.lock_records().list_keys(Key::Mailbox(String::new())).cloned());
        for known_key in known_keys {
            let Key::Mailbox(name) = &known_key else { continue };
            let is_current = sessions.iter().any(|session| session.get_host_name() == name);
            let removal_time_ms = self.get_mailbox_record(name).removal_time_ms.unwrap_or_else(get_time_ms);
            self.update_mailbox_record(name, |record| {
                record.removal_time_ms = (!is_current).then_some(removal_time_ms)
            });
            match hosts.find_host(name) {
                _ if is_current => {}
                Some(host) if removal_time_ms + FORMER_HOST_TIME_MS > get_time_ms() => {
                    sessions.push(hosts.open_session(&key, host));
                }
                _ => self.lock_records().delete_value(&known_key),
            }
        }
        Ok(sessions)
    }

    /// Like [`Self::read_consistently`], and notes in the result which restarts its positions reflect.
    pub(crate) async fn read_mail_consistently<F>(&self, read: impl Fn() -> F) -> Result<Mail>
    where
        F: Future<Output = Result<Mail>>,
    {
        let mut mail = Box::pin(self.read_consistently(read)).await?;
        mail.progress.restart_time_ms = self.get_restart_time_ms();
        Ok(mail)
    }

    /// Returns one page of each mailbox, from where the last accepted mail ended.
    ///
    /// If no host answers, it searches the ledger's outputs instead, unless it has missed too many of them.
    /// With `expects_snapshot`, as in a restore, a mailbox without a snapshot may have lost any message.
    pub async fn read_mail(&self, expects_snapshot: bool) -> Result<Mail> {
        self.read_mail_consistently(|| async {
            if self.shared.get_hosts().is_err() {
                self.shared.refresh_directory().await?;
            }
            let scan = async {
                self.scan_new_outputs().await.map_err(|cause| {
                    NetworkError::Unavailable(format!("no mailbox host answers, and the banks do not suffice: {cause}"))
                })
            };
            let read_mailboxes = |_| self.read_mailboxes(expects_snapshot);
            let mut mail = self.shared.read_with_fallback(PAGE_ALLOWANCE, read_mailboxes, scan).await?;
            self.look_up_receipts(&mut mail).await?;
            Ok(mail)
        })
        .await
    }

    async fn scan_new_outputs(&self) -> Result<Mail> {
        let start = self.lock_records().get_value(&Key::ScanPosition);
        let start = start.or_else(|| Some(self.get_registration()?.position)).unwrap_or(0);
        let (deliveries, end, note_count) = self.scan_window(start, MAX_FALLBACK_SCAN_COUNT).await?;
        let inputs = deliveries.into_iter().map(|delivery| Input::Receive(delivery.into())).collect();
        // The ledger's outputs include every payment that a mailbox can have.
        let unread_hosts = (end >= note_count).then(BTreeSet::new);
        let progress = MailProgress { scan_end: Some(end), unread_hosts, ..MailProgress::default() };
        Ok(Mail { inputs, has_more: end < note_count, progress, ..Mail::default() })
    }

    async fn read_mailboxes(&self, expects_snapshot: bool) -> Result<Mail> {
        let (sessions, relays) = (self.open_sessions()?, self.shared.get_relays().expect("hosts need relays"));
        let read_page = async |session: &OwnerSession| {
            let (host, position) = (session.get_host_name(), self.get_mailbox_record(session.get_host_name()).position);
            (GatewayId::Host(host.to_owned()), self.read_page(session, position, Duration::ZERO).await)
        };
        let mut silent_hosts =
            Vec::from_iter(sessions.iter().map(|session| GatewayId::Host(session.get_host_name().into())));
        let mut reads = FuturesUnordered::from_iter(sessions.iter().map(read_page));
        let (start, awaited_host) = (Instant::now(), self.get_awaited_host().map(|host| GatewayId::Host(host.name)));
        let (mut pages, mut deadline) = (Vec::<Page>::new(), start + self.shared.get_timeout());
        let hosts = [0, 1].map(|index| sessions[index].get_host_name());
        let min_snapshot_version = u64::from(expects_snapshot);
        let mut error = NetworkError::from_unavailable("no host of the account has answered in time");
        let mut is_short_timeout = false;
        while let Ok(Some((host, result))) = timeout_at(deadline, reads.next()).await {
            silent_hosts.retain(|other| *other != host);
            match result {
                Ok(page) => pages.push(page),
                Err(cause) => error = cause,
            }
            if !pages.is_empty() {
                is_short_timeout =
                    silent_hosts.iter().all(|host| relays.is_down(host) && awaited_host.as_ref() != Some(host));
                let factor = if is_short_timeout { OUTAGE_STRAGGLER_DELAY_FACTOR } else { STRAGGLER_DELAY_FACTOR };
                // The caller's timeout must not precede this one, or it would discard `pages`.
                let (latest_time, now) = (start + self.shared.get_timeout() / 2, Instant::now());
                let hedge_delay = relays.get_hedge_delay();
                deadline = (now + hedge_delay * factor).min(latest_time.max(now + hedge_delay));
                if pages.iter().all(|page| page.is_incomplete(min_snapshot_version) || page.awaited_host.is_some()) {
                    // Only a silent host can have the missing messages.
                    deadline = deadline.max(latest_time);
                }
            }
        }
        for host in silent_hosts {
            if is_short_timeout { relays.record_failure(host) } else { relays.record_outage(host) }
        }
        if pages.is_empty() {
            return Err(error);
        }
        let is_unread = |host: &&str| pages.iter().all(|page| page.host != *host || page.is_truncated);
        let unread_hosts = sessions.iter().map(OwnerSession::get_host_name).filter(is_unread).map(Into::into).collect();
        let mut mail = self.combine_pages(pages, hosts, min_snapshot_version);
        mail.progress.unread_hosts = Some(unread_hosts);
        Ok(mail)
    }

    /// Records that the core has the inputs of a [`Mail`]. The resulting changes must be saved with that step.
    pub fn accept_mail(&self, progress: MailProgress) {
        for (host, position) in progress.mailboxes {
            self.update_mailbox_record(&host, |record| {
                // A snapshot may have been stored since the read.
                let snapshot_version = position.snapshot_version.max(record.position.snapshot_version);
                record.position = MailboxPosition { snapshot_version, ..position };
            });
        }
        match progress.awaited_host {
            Some(Some(host)) => self.lock_records().set_value(Key::AwaitedHost, &host),
            Some(None) => self.lock_records().delete_value(&Key::AwaitedHost),
            None => {}
        }
        match progress.unread_hosts {
            Some(hosts) if hosts.is_empty() => self.lock_records().delete_value(&Key::UnreadHosts),
            Some(hosts) => self.lock_records().set_value(Key::UnreadHosts, &hosts),
            None => {}
        }
        if progress.restart_time_ms == self.get_restart_time_ms() {
            let mut records = self.lock_records();
            progress.public_notes_end.inspect(|end| records.set_value(Key::PublicNotes, end));
            progress.request_ends.inspect(|ends| records.set_value(Key::RequestLookups, ends));
            progress.scan_end.inspect(|end| records.set_value(Key::ScanPosition, end));
        }
    }

    /// Stores the core's snapshot `account` at both hosts, and deletes the messages that have been accepted by the time of this call.
    ///
    /// It succeeds if one host has stored it. A host with another copy's newer snapshot changes nothing. Unless
    /// `may_lack_payments`, a scan has made up for any provisional gap.
    pub fn store_snapshot(
        &self,
        account: Vec<u8>,
        may_lack_payments: bool,
    ) -> impl Future<Output = Result<()>> + use<> {
        let add_position = |session: OwnerSession| (self.get_mailbox_record(session.get_host_name()).position, session);
        // A new snapshot would hide that the awaited host has lost its last one.
        let awaited_host = self.get_awaited_host();
        let is_updated =
            |session: &OwnerSession| awaited_host.as_ref().is_none_or(|host| host.name != session.get_host_name());
        let sessions = self
            .open_sessions()
            .map(|sessions| Vec::from_iter(sessions.into_iter().filter(is_updated).map(add_position)));
        // Another copy lacks this one's cursor, so only the version shows it that the awaited host has lost data.
        let awaited_host = awaited_host.filter(|_| may_lack_payments).map(|host| {
            let known_version = self.get_mailbox_record(&host.name).position.snapshot_version;
            AwaitedHost { min_snapshot_version: host.min_snapshot_version.max(known_version), ..host }
        });
        let content = encode(&SnapshotContent { awaited_host, account });
        let (network, content) = (self.clone(), Snapshot { version: 0, content: content.into() });
        async move {
            let relays = network.shared.get_relays();
            let update_mailbox = async |(position, session): (MailboxPosition, OwnerSession)| {
                let (host, relays) = (session.get_host_name(), relays.as_ref().expect("hosts need relays"));
                let snapshot = Snapshot { version: position.snapshot_version + 1, ..content.clone() };
                let is_suspected = relays.is_suspected(&GatewayId::Host(host.to_owned()));
                let time_limit = if is_suspected { relays.get_hedge_delay() } else { network.shared.get_timeout() };
                let result = timeout(time_limit, session.store_snapshot(&snapshot, Some(position.cursor))).await;
                result.map_err(|_| {
                    NetworkError::Unavailable(format!("host {host} has not stored the snapshot in time"))
                })??;
                network.update_mailbox_record(host, |record| record.position.snapshot_version = snapshot.version);
                Ok(())
            };
            join_all(sessions?.into_iter().map(update_mailbox)).await.into_iter().reduce(Result::or).unwrap_or(Ok(()))
        }
    }
}
