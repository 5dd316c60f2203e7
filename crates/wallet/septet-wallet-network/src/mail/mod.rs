//! Reads the account's two mailboxes, and keeps its snapshots there.

mod coverage;
mod gaps;
mod listener;
mod page;
mod ranges;
mod snapshot;
#[cfg(test)]
mod tests;

pub use listener::MailListener;
pub(crate) use page::PageRuns;
pub use snapshot::SnapshotContent;

use self::coverage::{FORMER_HOST_TIME_MS, HostList, PageProgress, ReadState};
use crate::lookups::RequestLookups;
use crate::records::Key;
use crate::{Network, NetworkError, Result};
use futures::{StreamExt as _, stream::FuturesUnordered};
use septet_account::Input;
use septet_ledger::{DirectoryProof, GatewayId, Sequence, VerifiedDirectory};
use septet_mailbox::{OwnerKey, Receipt};
use septet_mailbox_client::OwnerSession;
use septet_oblivious::get_time_ms;
use std::{collections::BTreeSet, ops::Range, time::Duration};
use tokio::time::{Instant, timeout, timeout_at};

/// After the first host's answer, the others get this many hedge delays. The first may have lied, or missed a
/// delivery. The wait ends earlier at half of the wallet's timeout.
const STRAGGLER_DELAY_FACTOR: u32 = 12;
/// The same, if the others have recently exceeded that timeout, and have not answered any request since.
const OUTAGE_STRAGGLER_DELAY_FACTOR: u32 = 1;
/// A host that is still sending gets more time, up to the size of a page, a snapshot and a directory with their paddings.
const MAX_READ_BYTES: usize = 1 << 20;
/// The time that hosts get for a large page before the banks are asked too.
const PAGE_ALLOWANCE: Duration = Duration::from_secs(2);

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
    /// The receipts that need the newest committees and restarts, until the same call.
    unverified_receipts: Vec<Receipt>,
}

/// How far the reads of a [`Mail`] have come.
#[derive(Debug, Default)]
pub struct MailProgress {
    pages: Vec<PageProgress>,
    failed_hosts: Vec<String>,
    /// The positions of which the inputs have all of the account's outputs.
    scanned_positions: Option<Range<u64>>,
    /// Whether that scan has found every payment that a mailbox can have.
    replaces_mailboxes: bool,
    /// The newest restart that the following positions reflect.
    restart_time_ms: u64,
    pub(crate) public_notes_end: Option<u64>,
    pub(crate) request_ends: Option<(RequestLookups, u64)>,
    scan_end: Option<u64>,
}

impl Mail {
    fn append_mail(&mut self, other: Self) {
        self.inputs.extend(other.inputs);
        self.unverified_sequences.extend(other.unverified_sequences);
        self.unverified_receipts.extend(other.unverified_receipts);
        self.has_more |= other.has_more;
        self.has_other_copy |= other.has_other_copy;
        self.progress.pages.extend(other.progress.pages);
    }
}

/// Returns the ledger's time at which `directory` took effect.
fn get_directory_time_ms(directory: &VerifiedDirectory) -> u64 {
    match directory.get_proof() {
        DirectoryProof::Genesis(_) => 0,
        DirectoryProof::Resolution(committed) => committed.certificate.entry.time_ms,
    }
}

impl Network {
    /// Records that the account is new, so that no earlier directory has sent it mail.
    pub fn record_new_account(&self) {
        self.update_coverage(|coverage| coverage.creation_time_ms = get_time_ms());
        let directory = self.shared.get_hosts().map(|hosts| hosts.get_directory()).ok();
        if let Some(directory) =
            directory.filter(|known| get_directory_time_ms(known) + FORMER_HOST_TIME_MS < get_time_ms())
        {
            self.update_coverage(|coverage| coverage.directory_version = Some(directory.version));
            // That adds the hosts of this directory, which the next one may replace.
            let _ = self.open_sessions();
        }
    }

    fn get_directory_version(&self) -> Option<u32> {
        Some(self.shared.get_hosts().ok()?.get_directory().version)
    }

    /// Returns sessions with the account's two hosts, and with the others that may have its mail.
    fn open_sessions(&self) -> Result<Vec<OwnerSession>> {
        let (hosts, key) = (self.shared.get_hosts()?, OwnerKey::new(self.state.keys.get_decryption_key().as_bytes()));
        let (directory, ledger_end) = (hosts.get_directory(), self.get_ledger_end());
        let current_hosts = directory.select_hosts(key.get_encryption_key()).into_iter().flatten();
        let list = HostList {
            version: directory.version,
            time_ms: get_directory_time_ms(&directory),
            current_hosts: current_hosts.map(|host| host.name.as_str()).collect(),
            listed_hosts: directory.hosts.iter().map(|host| host.name.as_str()).collect(),
        };
        Ok(self.update_coverage(|coverage| {
            coverage.update_hosts(&list, ledger_end);
            let entries = coverage.list_open_mailboxes().filter_map(|(name, _)| directory.find_host(name));
            entries.map(|host| hosts.open_session(&key, host.clone())).collect()
        }))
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
    /// If no host answers, it searches the ledger's outputs instead. If it has missed too many, the mailboxes stay unread.
    pub async fn read_mail(&self) -> Result<Mail> {
        self.read_mail_consistently(|| async {
            if self.shared.get_hosts().is_err() {
                self.shared.refresh_directory().await?;
            }
            let scan = async {
                self.scan_new_outputs().await.map_err(|cause| {
                    NetworkError::Unavailable(format!("no mailbox host answers, and the banks do not suffice: {cause}"))
                })
            };
            let version = self.get_directory_version();
            // A search that cannot succeed must not cancel a slow read.
            let has_fallback = version.is_none() || self.get_fallback_start().is_ok();
            let result = match has_fallback {
                true => self.shared.read_with_fallback(PAGE_ALLOWANCE, |_| self.read_mailboxes(), scan).await,
                false => self.read_mailboxes().await,
            };
            let mut mail = match result {
                Err(_) if version.is_some() && self.get_fallback_start().is_err() => {
                    // No host can tell that the directory has replaced all of them.
                    let _ = timeout(self.shared.get_timeout() / 4, self.shared.refresh_directory()).await;
                    let failed_hosts = self.open_sessions()?.iter().map(|other| other.get_host_name().into()).collect();
                    Mail { progress: MailProgress { failed_hosts, ..MailProgress::default() }, ..Mail::default() }
                }
                result => result?,
            };
            mail.has_more |= self.get_directory_version() != version;
            self.look_up_receipts(&mut mail).await?;
            Ok(mail)
        })
        .await
    }

    async fn read_mailboxes(&self) -> Result<Mail> {
        let (sessions, relays) = (self.open_sessions()?, self.shared.get_relays().expect("hosts need relays"));
        let ledger_end = self.get_ledger_end();
        let read_page = async |session: &OwnerSession| {
            let result = self.read_page(session, None, ledger_end).await;
            (GatewayId::Host(session.get_host_name().to_owned()), result)
        };
        let mut silent_hosts =
            Vec::from_iter(sessions.iter().map(|session| GatewayId::Host(session.get_host_name().into())));
        let mut reads = FuturesUnordered::from_iter(sessions.iter().map(read_page));
        let (start, has_gap) = (Instant::now(), self.count_unscanned_outputs() > 0);
        let (mut mail, mut deadline) = (Mail::default(), start + self.shared.get_timeout());
        let mut error = NetworkError::from_unavailable("no host of the account has answered in time");
        let count_received_bytes =
            || sessions.iter().map(|session| session.get_received_size().min(MAX_READ_BYTES)).sum();
        let (mut is_short_timeout, mut received_size): (_, usize) = (false, 0);
        loop {
            let result = timeout_at(deadline, reads.next()).await;
            let is_receiving = std::mem::replace(&mut received_size, count_received_bytes()) < received_size;
            let (host, result) = match result {
                Ok(Some(result)) => result,
                Err(_) if is_receiving => {
                    deadline = Instant::now() + relays.get_hedge_delay() * STRAGGLER_DELAY_FACTOR;
                    continue;
                }
                _ => break,
            };
            silent_hosts.retain(|other| *other != host);
            match result {
                Ok(page) => mail.append_mail(page),
                Err(cause) => error = cause,
            }
            if !mail.progress.pages.is_empty() {
                is_short_timeout = !has_gap && silent_hosts.iter().all(|host| relays.is_down(host));
                let factor = if is_short_timeout { OUTAGE_STRAGGLER_DELAY_FACTOR } else { STRAGGLER_DELAY_FACTOR };
                // The caller's timeout must not precede this one, or it would discard the pages.
                let (latest_time, now) = (start + self.shared.get_timeout() / 2, Instant::now());
                let hedge_delay = relays.get_hedge_delay();
                deadline = (now + hedge_delay * factor).min(latest_time.max(now + hedge_delay));
                if mail.progress.pages.iter().any(|page| page.has_loss) {
                    // Only a silent host can have the missing messages.
                    deadline = deadline.max(latest_time);
                }
            }
        }
        for host in silent_hosts {
            if is_short_timeout { relays.record_failure(host) } else { relays.record_outage(host) }
        }
        if mail.progress.pages.is_empty() {
            return Err(error);
        }
        let has_failed = |host: &&str| mail.progress.pages.iter().all(|page| page.host != *host);
        let failed_hosts =
            sessions.iter().map(OwnerSession::get_host_name).filter(has_failed).map(Into::into).collect();
        mail.progress.failed_hosts = failed_hosts;
        Ok(mail)
    }

    /// Records that the core has the inputs of a [`Mail`]. The resulting changes must be saved with that step.
    pub fn accept_mail(&self, progress: MailProgress) {
        self.update_coverage(|coverage| {
            coverage.apply_pages(&progress.pages, &progress.failed_hosts);
            progress.scanned_positions.inspect(|positions| coverage.apply_scan(positions));
            if progress.replaces_mailboxes {
                coverage.mailboxes.values_mut().for_each(|record| record.state = ReadState::Scanned);
            }
        });
        if progress.pages.iter().any(|page| page.snapshot.is_some()) {
            // A snapshot can name hosts that the directory has removed since, whose messages are lost.
            let _ = self.open_sessions();
        }
        if progress.restart_time_ms == self.get_restart_time_ms() {
            let mut records = self.lock_records();
            progress.public_notes_end.inspect(|end| records.set_value(Key::PublicNotes, end));
            if let Some((ends, time_ms)) = &progress.request_ends {
                records.set_value(Key::RequestLookups, ends);
                records.set_value(Key::RequestSearchTime, time_ms);
            }
            progress.scan_end.inspect(|end| records.set_value(Key::ScanPosition, end));
        }
    }
}
