//! Decides whether messages are lost. One host's complete mailbox makes up for a gap in the other's.
//!
//! A gap at one host is provisional until the other host has been read, which can happen in a later process or in
//! another copy of the wallet.

use super::Mail;
use super::page::Page;
use crate::Network;
use crate::records::Key;
use borsh::{BorshDeserialize, BorshSerialize};
use septet_account::Input;

/// The host whose mailbox decides a provisional gap at the other host.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct AwaitedHost {
    pub name: String,
    /// The mailbox is complete only if its snapshot has at least this version.
    pub min_snapshot_version: u64,
}

impl Mail {
    /// Adds `resolution`, the input that ends a provisional gap.
    fn with_resolution(mut self, resolution: Input) -> Self {
        self.inputs.push(resolution);
        self.progress.awaited_host = Some(None);
        self
    }
}

impl Network {
    pub(super) fn get_awaited_host(&self) -> Option<AwaitedHost> {
        self.lock_records().get_value(&Key::AwaitedHost)
    }

    /// Returns the mail of `pages`, with what they show about lost messages. `hosts` are the names of the account's two
    /// current hosts. A mailbox whose snapshot precedes `min_snapshot_version` may have lost any message.
    pub(super) fn combine_pages(&self, pages: Vec<Page>, hosts: [&str; 2], min_snapshot_version: u64) -> Mail {
        let mut mail = evaluate_gaps(self.get_awaited_host(), &pages, hosts, min_snapshot_version);
        pages.into_iter().for_each(|page| mail.append_mail(page.mail));
        mail
    }
}

fn evaluate_gaps(saved_host: Option<AwaitedHost>, pages: &[Page], hosts: [&str; 2], min_snapshot_version: u64) -> Mail {
    let mut new_hosts = Vec::from_iter(pages.iter().filter_map(|page| page.awaited_host.clone()));
    for (host, other_host) in [(hosts[0], hosts[1]), (hosts[1], hosts[0])] {
        if pages.iter().any(|page| page.host == host && page.is_incomplete(min_snapshot_version)) {
            new_hosts.push(AwaitedHost { name: other_host.into(), min_snapshot_version });
        }
    }
    let (mut mail, awaited_hosts) = (Mail::default(), new_hosts.iter().chain(&saved_host));
    let Some(awaited_host) = awaited_hosts.clone().max_by_key(|host| host.min_snapshot_version) else { return mail };
    if awaited_hosts.clone().any(|host| host.name != awaited_host.name) {
        return mail.with_resolution(Input::RecordGap);
    }
    match pages.iter().find(|page| page.host == awaited_host.name) {
        Some(page) if page.is_incomplete(awaited_host.min_snapshot_version) => mail.with_resolution(Input::RecordGap),
        Some(page) if !page.mail.has_more => mail.with_resolution(Input::ClearProvisionalGap),
        _ if new_hosts.is_empty() => mail,
        _ => {
            mail.inputs.push(Input::RecordProvisionalGap);
            mail.progress.awaited_host = Some(Some(awaited_host.clone()));
            mail
        }
    }
}
