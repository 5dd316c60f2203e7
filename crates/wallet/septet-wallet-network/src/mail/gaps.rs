//! Decides whether messages are lost. One host's complete mailbox makes up for a gap in the other's.
//!
//! A gap at one host is provisional until the other host has been read, which can happen in a later process.

use super::Mail;
use super::page::Page;
use crate::Network;
use crate::records::Key;
use borsh::{BorshDeserialize, BorshSerialize};
use septet_account::Input;

/// The host whose mailbox decides a provisional gap at the other host.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct AwaitedHost {
    pub name: String,
    /// Whether the gap is one of a restore, for which only a mailbox with a snapshot is complete.
    expects_snapshot: bool,
}

impl AwaitedHost {
    /// Returns the input that ends the provisional gap, if `page` decides it.
    pub fn resolve_gap(&self, page: &Page) -> Option<Input> {
        if page.host != self.name {
            None
        } else if page.is_incomplete(self.expects_snapshot) {
            Some(Input::RecordGap)
        } else {
            (!page.mail.has_more).then_some(Input::ClearProvisionalGap)
        }
    }
}

impl Mail {
    /// Adds `resolution`, the input that ends a provisional gap.
    pub(super) fn end_provisional_gap(&mut self, resolution: Input) {
        self.inputs.push(resolution);
        self.progress.awaited_host = Some(None);
    }
}

impl Network {
    pub(super) fn get_awaited_host(&self) -> Option<AwaitedHost> {
        self.lock_records().get_value(&Key::AwaitedHost)
    }

    /// Returns what `pages` show about lost messages. `hosts` are the names of the account's two current hosts.
    pub(super) fn evaluate_gaps(&self, pages: &[Page], hosts: [&str; 2], expects_snapshot: bool) -> Mail {
        let (mut mail, mut awaited_host, mut is_new) = (Mail::default(), self.get_awaited_host(), false);
        for (host, other_host) in [(hosts[0], hosts[1]), (hosts[1], hosts[0])] {
            if !pages.iter().any(|page| page.host == host && page.is_incomplete(expects_snapshot)) {
                continue;
            }
            if awaited_host.as_ref().is_some_and(|awaited| awaited.name != other_host) {
                mail.end_provisional_gap(Input::RecordGap);
                return mail;
            }
            let expects_snapshot = expects_snapshot || awaited_host.is_some_and(|awaited| awaited.expects_snapshot);
            (awaited_host, is_new) = (Some(AwaitedHost { name: other_host.into(), expects_snapshot }), true);
        }
        let Some(awaited_host) = awaited_host else { return mail };
        if let Some(resolution) = pages.iter().find_map(|page| awaited_host.resolve_gap(page)) {
            mail.end_provisional_gap(resolution);
        } else if is_new {
            mail.inputs.push(Input::RecordProvisionalGap);
            mail.progress.awaited_host = Some(Some(awaited_host));
        }
        mail
    }
}
