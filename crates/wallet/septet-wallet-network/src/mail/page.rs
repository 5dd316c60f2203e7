//! Turns one page of a mailbox into inputs for the core. Anyone can have written it, and the host can lie.

use super::{Mail, MailboxPosition, SnapshotContent, gaps::AwaitedHost};
use crate::witness::NoteCount;
use crate::{Network, Result};
use futures::future::try_join_all;
use septet_account::{Input, VerifiedReceipt};
use septet_crypto::{decode, encode};
use septet_ledger::{CurrentCommittee, Height, Sequence};
use septet_mailbox::{Continuity, Message, Notice, Receipt};
use septet_mailbox_client::OwnerSession;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A sync stops reading a host after this many full pages without a new payment. The next one continues.
const MAX_FRUITLESS_PAGES: usize = 64;

pub(super) struct Page {
    pub host: String,
    pub mail: Mail,
    pub position: MailboxPosition,
    /// Whether the host lacks messages that neither this copy nor a snapshot has.
    pub has_gap: bool,
    /// Whether the host has more messages, which this sync will not read.
    pub is_truncated: bool,
    /// The host that another copy was awaiting when it stored the snapshot that `mail` has.
    pub awaited_host: Option<AwaitedHost>,
}

impl Page {
    /// Returns whether only the other host can have some messages, if this one must have `min_snapshot_version`.
    pub fn is_incomplete(&self, min_snapshot_version: u64) -> bool {
        self.has_gap || self.position.snapshot_version < min_snapshot_version
    }
}

/// For each host that announces more, the payments in its consecutive pages and the number of pages without a new one.
#[derive(Default)]
pub(crate) struct PageRuns(BTreeMap<String, (BTreeSet<Sequence>, usize)>);

impl PageRuns {
    /// Returns whether the wallet should read the next page, which the host claims to have if `has_more`.
    fn continue_run(&mut self, host: &str, mail: &Mail, has_more: bool) -> bool {
        let (mut sequences, mut fruitless_count) = self.0.remove(host).unwrap_or_default();
        let known_count = sequences.len();
        sequences.extend(&mail.unverified_sequences);
        sequences.extend(mail.inputs.iter().filter_map(|input| match input {
            Input::ReceiveReceipt(receipt) => Some(receipt.reference.sequence),
            _ => None,
        }));
        fruitless_count += usize::from(sequences.len() == known_count);
        let continues = has_more && fruitless_count < MAX_FRUITLESS_PAGES;
        self.0.extend(continues.then(|| (host.to_owned(), (sequences, fruitless_count))));
        continues
    }
}

impl Network {
    /// Reads the page after `position`. If there is no message, the host waits up to `wait_time` for one.
    pub(super) async fn read_page(
        &self,
        session: &OwnerSession,
        position: MailboxPosition,
        wait_time: Duration,
    ) -> Result<Page> {
        let (host, mut mail, mut awaited_host) = (session.get_host_name(), Mail::default(), None);
        let inbox = session.read_messages(position.cursor, wait_time).await?;
        // This copy may have stored a snapshot during the wait.
        let mut snapshot_version =
            position.snapshot_version.max(self.get_mailbox_record(host).position.snapshot_version);
        if inbox.snapshot_version > snapshot_version
            && let Some(snapshot) = session.read_snapshot().await?.filter(|found| found.version > snapshot_version)
        {
            (snapshot_version, mail.has_other_copy) = (snapshot.version, true);
            mail.inputs.push(decode(&snapshot.content).map_or(Input::RecordGap, |content: SnapshotContent| {
                awaited_host = content.awaited_host;
                Input::MergeSnapshot(content.account)
            }));
        }
        // The cursor of a mailbox that has had no message yet shows no loss, but the version of its snapshot does.
        let is_continued =
            inbox.continuity == Continuity::Continued && inbox.snapshot_version >= position.snapshot_version;
        let has_gap = !is_continued && !mail.has_other_copy;
        for message in inbox.messages {
            match message {
                Message::Notice(notice) => mail.inputs.extend(self.convert_notice(notice)),
                Message::Receipt(receipt) => self.add_receipt(&mut mail, &receipt).await?,
            }
        }
        mail.has_more = self.state.page_runs.lock().continue_run(host, &mail, inbox.has_more);
        let position = MailboxPosition { cursor: inbox.cursor, snapshot_version };
        mail.progress.mailboxes.push((host.to_owned(), position));
        let is_truncated = inbox.has_more && !mail.has_more;
        Ok(Page { host: host.to_owned(), mail, position, has_gap, is_truncated, awaited_host })
    }

    fn convert_notice(&self, notice: Notice) -> Option<Input> {
        let Notice { note, nullifier, anchor_time_ms, request_tag: request_name, memo } = notice;
        let (payee, memo) = (self.state.keys.get_address(), memo.parse().ok()?);
        let expiry_ms = anchor_time_ms.saturating_add(self.shared.get_committees().get_genesis().anchor_lifetime_ms);
        let notice = septet_account::Notice { payee, note, nullifier, anchor_time_ms, request_name, memo };
        Some(Input::ReceiveNotice { notice: notice.into(), expiry_ms })
    }

    /// Omits `receipt` only if it is certainly useless, since the wallet will not read it again.
    async fn add_receipt(&self, mail: &mut Mail, receipt: &Receipt) -> Result<()> {
        let (certificate, keys) = (&receipt.committed.certificate, &self.state.keys);
        let output = septet_ledger::execution::list_outputs(&receipt.committed.operation).pop();
        let Some(output) = output.filter(|output| keys.decrypt_note(output).is_some()) else { return Ok(()) };
        let is_current = || receipt.verify(&CurrentCommittee(self.shared.get_committees())).is_ok();
        if !is_current() {
            self.learn_committees_until(certificate.get_checkpoint().time_ms).await?;
            if !is_current() {
                // The receipt of an earlier committee is only a reason to look for that entry at the banks.
                if receipt.verify(&self.shared.get_committees()).is_ok() {
                    mail.unverified_sequences.insert(certificate.entry.sequence);
                }
                return Ok(());
            }
        }
        let (reference, time_ms) = (certificate.entry.to_reference(), certificate.entry.time_ms);
        let receipt = VerifiedReceipt { reference, time_ms, output, receipt: encode(receipt) };
        mail.inputs.push(Input::ReceiveReceipt(receipt.into()));
        Ok(())
    }

    /// Replaces the `unverified_sequences` of `mail` by the outputs that the banks have for them.
    ///
    /// It must run outside any timeout of a host, because the number of the banks' reads depends on the page.
    pub(super) async fn look_up_receipts(&self, mail: &mut Mail) -> Result<()> {
        let sequences = std::mem::take(&mut mail.unverified_sequences).into_iter();
        let deliveries = try_join_all(sequences.map(|sequence| self.locate_receipt(sequence, &[], &[]))).await?;
        mail.inputs.extend(deliveries.into_iter().flatten().map(|delivery| Input::Receive(delivery.into())));
        Ok(())
    }

    /// Returns once the wallet knows every committee change and restart up to block time `time_ms`, or up to now.
    async fn learn_committees_until(&self, time_ms: u64) -> Result<()> {
        let is_known = || self.shared.get_checkpoint().is_some_and(|checkpoint| checkpoint.time_ms >= time_ms);
        if !is_known() {
            self.wait_for_context(NoteCount::Secret(0), Duration::ZERO).await?;
        }
        if !is_known() {
            self.shared.create_bank_session().fetch_status(Height::ZERO, true).await?;
        }
        Ok(())
    }
}
