//! Waits for mail with one long poll at each host, or with periodic reads where a relay would see a long poll end.

use super::Mail;
use super::coverage::ReadState;
use crate::Network;
use crate::backoff::increase_repeat_delay;
use crate::witness::NoteCount;
use futures::stream::{self, BoxStream, SelectAll, StreamExt as _};
use septet_mailbox::MAX_WAIT_MS;
use septet_mailbox_client::OwnerSession;
use std::{sync::atomic::Ordering, time::Duration};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

/// The interval at which the listener looks for a new directory, which can move a mailbox.
const DIRECTORY_INTERVAL: Duration = Duration::from_mins(10);
/// A listener that no host has answered for this long searches at the banks, and again at this interval.
const FALLBACK_INTERVAL: Duration = Duration::from_secs(2);
/// A relay could pair the end of a long poll with the payer's write, and so learn both addresses. A read at this interval
/// shows it only that one of the writes since the previous read was for this client: one of 12,000 at 3,000 payments/s.
const RELAYED_READ_INTERVAL: Duration = Duration::from_secs(4);
/// A poll through a relay waits this long at most for the ledger's rate.
const RATE_TIMEOUT: Duration = Duration::from_secs(2);

/// The result of one poll, and the index of its host.
type Poll = (usize, Option<Mail>);

/// Long polls at the account's hosts. Each continues while the other returns, so neither host can delay the other's mail.
pub struct MailListener {
    network: Network,
    is_direct: bool,
    polls: SelectAll<BoxStream<'static, Poll>>,
    /// The version of the directory from which `polls` has its hosts.
    directory_version: Option<u32>,
    /// The name of the host of each poll.
    polled_hosts: Vec<String>,
    /// Whether the latest poll of each host has failed.
    failures: Vec<bool>,
    refresh_time: Instant,
    fallback_time: Instant,
}

/// Runs one poll as a task, which ends when this future is dropped. It returns `None` if the runtime shuts down.
///
/// A poll takes locks that other reads need, so it must continue while the listener runs such a read, or is not called.
async fn run_in_task<T: Send + 'static>(poll: impl Future<Output = T> + Send + 'static) -> Option<T> {
    let mut tasks = tokio::task::JoinSet::new();
    tasks.spawn(poll);
    let result = tasks.join_next().await?;
    result.map_err(|error| error.try_into_panic().map(|payload| std::panic::resume_unwind(payload))).ok()
}

impl Network {
    /// Starts from the last accepted mail. With `is_direct`, the hosts see the connections, and no relay does.
    pub fn listen_for_mail(&self, is_direct: bool) -> MailListener {
        let (polls, failures, now) = (SelectAll::new(), Vec::new(), Instant::now());
        self.state.is_listening.store(true, Ordering::Relaxed);
        let mut listener = MailListener {
            network: self.clone(),
            is_direct,
            polls,
            directory_version: None,
            polled_hosts: Vec::new(),
            failures,
            refresh_time: now,
            fallback_time: now,
        };
        listener.start_polls();
        listener
    }

    /// Returns whether a new checkpoint proves the ledger quiet. It sends no request if the last one has shown otherwise.
    async fn confirm_quiet_ledger(&self) -> bool {
        if self.shared.get_checkpoint().is_some() && !self.shared.is_ledger_quiet() {
            return false;
        }
        // A relay must not get long polls by withholding the context.
        let context = timeout(RATE_TIMEOUT, self.wait_for_context(NoteCount::Secret(0), Duration::ZERO)).await;
        matches!(context, Ok(Ok(_))) && self.shared.is_ledger_quiet()
    }

    fn poll_host(&self, session: OwnerSession, is_direct: bool) -> impl stream::Stream<Item = Option<Mail>> + use<> {
        stream::unfold((self.clone(), session, Duration::ZERO), move |(network, session, delay)| {
            run_in_task(async move {
                sleep(delay).await;
                let is_periodic = !is_direct && !network.confirm_quiet_ledger().await;
                let wait_time = if is_periodic { Duration::ZERO } else { Duration::from_millis(MAX_WAIT_MS.into()) };
                let start = Instant::now();
                let read_page = || async {
                    let mut page = network.read_page(&session, Some(wait_time), network.get_ledger_end()).await?;
                    network.look_up_receipts(&mut page).await?;
                    Ok(page)
                };
                let page = network.read_mail_consistently(read_page).await.ok();
                let delay = match &page {
                    Some(page) if is_periodic && !page.has_more => RELAYED_READ_INTERVAL,
                    // A relay that drops the responses has seen their sizes, and must not get more of them.
                    None if is_periodic => RELAYED_READ_INTERVAL,
                    Some(page) if !page.inputs.is_empty() => Duration::ZERO,
                    Some(_) if !is_periodic && start.elapsed() > wait_time / 2 => Duration::ZERO,
                    // A host that answers at once and has nothing for the account must not keep the wallet busy.
                    _ => increase_repeat_delay(delay),
                };
                (page, (network, session, delay))
            })
        })
    }
}

impl MailListener {
    fn start_polls(&mut self) {
        let (network, is_direct) = (&self.network, &self.is_direct);
        let connect = |session: OwnerSession| {
            if *is_direct { session.connect_directly(network.shared.state.dialer.clone()).ok() } else { Some(session) }
        };
        self.directory_version = network.get_directory_version();
        let sessions = network.open_sessions().unwrap_or_default();
        let sessions = Vec::from_iter(sessions.into_iter().filter_map(connect));
        self.polled_hosts = sessions.iter().map(|session| session.get_host_name().to_owned()).collect();
        self.polls = sessions
            .into_iter()
            .enumerate()
            .map(|(index, session)| network.poll_host(session, *is_direct).map(move |page| (index, page)).boxed())
            .collect();
        self.failures = vec![false; self.polls.len()];
        self.refresh_time = Instant::now() + DIRECTORY_INTERVAL;
    }

    /// Returns the `page` of the poll at `index`, or its failure, unless it changes nothing that the caller saves.
    fn convert_poll(&mut self, index: usize, page: Option<Mail>) -> Option<Mail> {
        self.failures[index] = page.is_none();
        let mut mail = page.unwrap_or_default();
        // In an outage of all hosts, the search at the banks decides.
        if self.failures.iter().all(|has_failed| *has_failed) {
            return None;
        }
        let is_new_failure = |(host, has_failed): &(&String, &bool)| {
            **has_failed && self.network.get_mailbox_record(host).state != ReadState::Failed
        };
        let failed_hosts = self.polled_hosts.iter().zip(&self.failures).filter(is_new_failure);
        mail.progress.failed_hosts = failed_hosts.map(|(host, _)| host.clone()).collect();
        let has_news = mail.progress.pages.iter().any(|page| {
            let record = self.network.get_mailbox_record(&page.host);
            let has_news = page.has_loss || page.cursors.0 != page.cursors.1;
            has_news
                || record.state != ReadState::Complete
                || record.has_open_loss
                || record.claimed_snapshot_version > 0
        });
        if has_news || !mail.inputs.is_empty() || !mail.progress.failed_hosts.is_empty() {
            return Some(mail);
        }
        // An empty page only extends the covered positions, which needs no step of the core.
        if mail.progress.restart_time_ms == self.network.get_restart_time_ms() {
            self.network.accept_mail(mail.progress);
        }
        None
    }

    /// Returns the next mail, which the caller must accept before it calls again. It is safe to cancel.
    pub async fn wait_for_mail(&mut self) -> Mail {
        loop {
            if self.network.get_directory_version() != self.directory_version {
                self.start_polls();
            }
            if Instant::now() >= self.refresh_time {
                self.refresh_time = Instant::now() + DIRECTORY_INTERVAL;
                // The known directory serves until the next refresh.
                let _ = self.network.shared.refresh_directory().await;
                self.start_polls();
            }
            let is_outage = self.failures.iter().all(|has_failed| *has_failed);
            if is_outage && Instant::now() >= self.fallback_time {
                let result = self.network.read_mail().await;
                let has_more = result.as_ref().is_ok_and(|mail| mail.has_more);
                self.fallback_time = Instant::now() + if has_more { Duration::ZERO } else { FALLBACK_INTERVAL };
                if self.polls.is_empty() {
                    self.start_polls();
                }
                if let Ok(mail) = result {
                    return mail;
                }
            }
            let deadline = if is_outage { self.fallback_time } else { self.refresh_time };
            match timeout_at(deadline, self.polls.next()).await {
                Ok(Some((index, page))) => {
                    if let Some(mail) = self.convert_poll(index, page) {
                        return mail;
                    }
                }
                Ok(None) => sleep_until(deadline).await,
                Err(_) => {}
            }
        }
    }
}
