//! Waits for mail with one long poll at each host, or with periodic reads where a relay would see a long poll end.

use super::{Mail, page::Page};
use crate::Network;
use crate::backoff::increase_repeat_delay;
use crate::witness::NoteCount;
use futures::stream::{self, BoxStream, SelectAll, StreamExt as _};
use septet_mailbox::MAX_WAIT_MS;
use septet_mailbox_client::OwnerSession;
use std::{collections::BTreeSet, time::Duration};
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
type Poll = (usize, Option<Page>);

/// Long polls at the account's hosts. Each continues while the other returns, so neither host can delay the other's mail.
pub struct MailListener {
    network: Network,
    is_direct: bool,
    polls: SelectAll<BoxStream<'static, Poll>>,
    /// The names of the account's two current hosts, if `polls` is not empty.
    hosts: [String; 2],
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
        let hosts = Default::default();
        let mut listener = MailListener {
            network: self.clone(),
            is_direct,
            polls,
            hosts,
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

    fn poll_host(&self, session: OwnerSession, is_direct: bool) -> impl stream::Stream<Item = Option<Page>> + use<> {
        let position = self.get_mailbox_record(session.get_host_name()).position;
        stream::unfold((self.clone(), session, position, Duration::ZERO), move |(network, session, position, delay)| {
            run_in_task(async move {
                sleep(delay).await;
                let is_periodic = !is_direct && !network.confirm_quiet_ledger().await;
                let wait_time = if is_periodic { Duration::ZERO } else { Duration::from_millis(MAX_WAIT_MS.into()) };
                let start = Instant::now();
                let read_page = || async {
                    let mut page = network.read_page(&session, position, wait_time).await?;
                    network.look_up_receipts(&mut page.mail).await?;
                    Ok(page)
                };
                let mut page = network.read_consistently(read_page).await.ok();
                if let Some(page) = &mut page {
                    // A sync beside the listener may have read and acknowledged the messages after `position`.
                    page.has_gap &=
                        network.get_mailbox_record(&page.host).position.cursor.index <= position.cursor.index;
                }
                let delay = match &page {
                    Some(page) if is_periodic && !page.mail.has_more => RELAYED_READ_INTERVAL,
                    // A relay that drops the responses has seen their sizes, and must not get more of them.
                    None if is_periodic => RELAYED_READ_INTERVAL,
                    Some(page) if !page.mail.inputs.is_empty() => Duration::ZERO,
                    Some(_) if !is_periodic && start.elapsed() > wait_time / 2 => Duration::ZERO,
                    // A host that answers at once and has nothing for the account must not keep the wallet busy.
                    _ => increase_repeat_delay(delay),
                };
                let position = page.as_ref().map_or(position, |page| page.position);
                (page, (network, session, position, delay))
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
        let sessions = network.open_sessions().unwrap_or_default();
        self.hosts = [0, 1].map(|index| sessions.get(index).map_or("", OwnerSession::get_host_name).to_owned());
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

    /// Returns the hosts with an unread mailbox after `page` of the poll at `index`, if they differ from the saved ones.
    fn compute_unread_hosts(&self, index: usize, page: Option<&Page>) -> Option<BTreeSet<String>> {
        // In an outage of all hosts, the search at the banks decides.
        if self.failures.iter().all(|has_failed| *has_failed) {
            return None;
        }
        let saved_hosts = self.network.list_unread_hosts();
        let is_unread = |(other_index, host): &(usize, &String)| match page {
            Some(page) if *other_index == index => {
                page.is_truncated || page.mail.has_more && saved_hosts.contains(*host)
            }
            _ => self.failures[*other_index] || saved_hosts.contains(*host),
        };
        let hosts = self.polled_hosts.iter().enumerate().filter(is_unread).map(|(_, host)| host.clone()).collect();
        (hosts != saved_hosts).then_some(hosts)
    }

    /// Returns the next mail. Every result must go to the core, in order. It is safe to cancel.
    pub async fn wait_for_mail(&mut self) -> Mail {
        loop {
            if Instant::now() >= self.refresh_time {
                self.refresh_time = Instant::now() + DIRECTORY_INTERVAL;
                // The known directory serves until the next refresh.
                let _ = self.network.shared.refresh_directory().await;
                self.start_polls();
            }
            let is_outage = self.failures.iter().all(|has_failed| *has_failed);
            if is_outage && Instant::now() >= self.fallback_time {
                let result = self.network.read_mail(false).await;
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
                    self.failures[index] = page.is_none();
                    // The caller has saved all earlier mail, so the awaited host reflects the other host's pages.
                    let hosts = self.hosts.each_ref().map(String::as_str);
                    let unread_hosts = self.compute_unread_hosts(index, page.as_ref());
                    let mut mail = self.network.combine_pages(Vec::from_iter(page), hosts, 0);
                    mail.progress.unread_hosts = unread_hosts;
                    if !mail.inputs.is_empty() || mail.progress.unread_hosts.is_some() {
                        return mail;
                    }
                }
                Ok(None) => sleep_until(deadline).await,
                Err(_) => {}
            }
        }
    }
}
