//! Turns one page of a mailbox into inputs for the core. Anyone can have written it, and the host can lie.

use super::coverage::{Coverage, PageProgress};
use super::{Mail, SnapshotContent, snapshot::SnapshotHeader};
use crate::witness::NoteCount;
use crate::{Network, Result};
use futures::future::try_join_all;
use septet_account::{Input, VerifiedReceipt};
use septet_crypto::{decode, encode};
use septet_ledger::{CurrentCommittee, Height, Sequence};
use septet_mailbox::{Message, Notice, Receipt};
use septet_mailbox_client::OwnerSession;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, UNIX_EPOCH};
use tokio::time::Instant;

/// A sync stops reading a host after this many pages without a new payment, or once they have taken half of the timeout.
/// The next one continues.
const MAX_FRUITLESS_PAGES: usize = 64;
/// Seven operators cannot restart the ledger sooner after its last block.
const MIN_RESTART_DURATION: Duration = Duration::from_secs(10);

/// The consecutive pages of a host that announces more.
#[derive(Default)]
struct PageRun {
    /// The payments in them.
    sequences: BTreeSet<Sequence>,
    /// The number of the pages without a new one, and the time of their requests.
    fruitless_count: usize,
    fruitless_time: Duration,
}

/// The runs by host, and by whether a listener reads them.
#[derive(Default)]
pub(crate) struct PageRuns(BTreeMap<(String, bool), PageRun>);

impl PageRuns {
    /// Returns whether the wallet should read the next page, which the host claims to have if `has_more`.
    fn continue_run(
        &mut self,
        key: (String, bool),
        mail: &Mail,
        has_more: bool,
        time: Duration,
        max_time: Duration,
    ) -> bool {
        let mut run = self.0.remove(&key).unwrap_or_default();
        let known_count = run.sequences.len();
        run.sequences.extend(&mail.unverified_sequences);
        run.sequences.extend(mail.inputs.iter().filter_map(|input| match input {
            Input::ReceiveReceipt(receipt) => Some(receipt.reference.sequence),
            _ => None,
        }));
        if run.sequences.len() == known_count {
            (run.fruitless_count, run.fruitless_time) = (run.fruitless_count + 1, run.fruitless_time + time);
        }
        let continues = has_more && run.fruitless_count < MAX_FRUITLESS_PAGES && run.fruitless_time < max_time;
        self.0.extend(continues.then_some((key, run)));
        continues
    }
}

impl Network {
    /// Reads the page after the accepted mail. A listener passes the `wait_time` for which the host may await a message.
    ///
    /// `ledger_end` is from before this call. Without it, the page covers no position.
    pub(super) async fn read_page(
        &self,
        session: &OwnerSession,
        wait_time: Option<Duration>,
        mut ledger_end: Option<(u64, u64)>,
    ) -> Result<Mail> {
        let (host, mut mail) = (session.get_host_name(), Mail::default());
        let (record, start) = (self.get_mailbox_record(host), Instant::now());
        let inbox = session.read_messages(record.cursor, wait_time.unwrap_or_default()).await?;
        let mut is_continued = record.is_continued(&inbox, None);
        // This copy may have stored a snapshot during the wait.
        let mut snapshot_version = record.snapshot_version.max(self.get_mailbox_record(host).snapshot_version);
        let (mut coverage, mut min_position) = (None, record.get_min_position());
        if inbox.snapshot_version > snapshot_version
            && let Some(snapshot) = session.read_snapshot().await?.filter(|found| found.version > snapshot_version)
        {
            (snapshot_version, mail.has_other_copy) = (snapshot.version, true);
            // The core reports a gap for a snapshot that does not decode.
            let content = decode(&snapshot.content);
            let SnapshotContent { header, account } =
                content.unwrap_or(SnapshotContent { header: SnapshotHeader::V1, account: Vec::new() });
            mail.inputs.push(Input::MergeSnapshot(account));
            coverage = Some(match header {
                SnapshotHeader::V1 => {
                    is_continued = true;
                    Coverage::default()
                }
                SnapshotHeader::V1AfterLoss(other_host, version) => {
                    let mut coverage = Coverage::default();
                    is_continued = other_host == host;
                    coverage.mailboxes.entry(other_host).or_default().min_snapshot_version = version;
                    coverage
                }
                SnapshotHeader::V2(mut coverage) => {
                    self.apply_restarts(&mut coverage);
                    let other = coverage.mailboxes.get(host).cloned().unwrap_or_default();
                    // The other copy can have acknowledged this page since the read.
                    let has_overtaken =
                        snapshot.version > inbox.snapshot_version && other.cursor.index >= inbox.start.index;
                    is_continued = record.is_continued(&inbox, Some(&other)) || has_overtaken;
                    min_position = min_position.max(other.get_min_position());
                    coverage
                }
            });
        }
        let has_loss = !is_continued || inbox.has_overflow;
        // The loss can be as recent as the response.
        if (has_loss || record.has_open_loss) && (ledger_end.is_none() || wait_time.is_some()) {
            self.wait_for_context(NoteCount::Secret(0), Duration::ZERO).await?;
            ledger_end = self.get_ledger_end();
        }
        for message in inbox.messages {
            match message {
                Message::Notice(notice) => mail.inputs.extend(self.convert_notice(notice, min_position)),
                Message::Receipt(receipt) if self.may_precede_restart(&receipt) => {
                    mail.unverified_receipts.push(*receipt)
                }
                Message::Receipt(receipt) => {
                    let unverified = self.add_receipt(&mut mail, *receipt);
                    mail.unverified_receipts.extend(unverified);
                }
            }
        }
        let (key, max_time) = ((host.to_owned(), wait_time.is_some()), self.shared.get_timeout() / 2);
        mail.has_more = self.state.page_runs.lock().continue_run(key, &mail, inbox.has_more, start.elapsed(), max_time);
        mail.progress.pages.push(PageProgress {
            host: host.to_owned(),
            cursors: (record.cursor, inbox.cursor),
            host_snapshot_version: inbox.snapshot_version,
            snapshot_version,
            snapshot: coverage,
            has_loss,
            has_overflow: inbox.has_overflow,
            has_more: mail.has_more,
            is_truncated: inbox.has_more && !mail.has_more,
            ledger_end: ledger_end.unwrap_or_default(),
        });
        Ok(mail)
    }

    fn convert_notice(&self, notice: Notice, min_position: u64) -> Option<Input> {
        let Notice { note, nullifier, anchor_time_ms, request_tag: request_name, memo } = notice;
        let (payee, memo) = (self.state.keys.get_address(), memo.parse().ok()?);
        let expiry_ms = anchor_time_ms.saturating_add(self.shared.get_committees().get_genesis().anchor_lifetime_ms);
        let notice = septet_account::Notice { payee, note, nullifier, anchor_time_ms, request_name, memo };
        Some(Input::ReceiveNotice { notice: notice.into(), expiry_ms, min_position })
    }

    /// Returns whether an unknown restart of the ledger may have lost the payment of `receipt`. A shop polls its hosts
    /// before it has read any checkpoint, and must then still sell without the relays.
    fn may_precede_restart(&self, receipt: &Receipt) -> bool {
        let time = Duration::from_millis(receipt.committed.certificate.get_checkpoint().time_ms);
        let age = UNIX_EPOCH.elapsed().unwrap_or_default().abs_diff(time);
        age > MIN_RESTART_DURATION && self.shared.get_checkpoint().is_none()
    }

    /// Adds `receipt` to `mail` unless it is certainly useless. Returns it if no known committee has signed it.
    fn add_receipt(&self, mail: &mut Mail, receipt: Receipt) -> Option<Receipt> {
        let (certificate, keys) = (&receipt.committed.certificate, &self.state.keys);
        let output = septet_ledger::execution::list_outputs(&receipt.committed.operation).pop();
        let output = output.filter(|output| keys.decrypt_note(output).is_some())?;
        if receipt.verify(&CurrentCommittee(self.shared.get_committees())).is_err() {
            if receipt.verify(&self.shared.get_committees()).is_err() {
                return Some(receipt);
            }
            // The receipt of an earlier committee is only a reason to look for that entry at the banks.
            mail.unverified_sequences.insert(certificate.entry.sequence);
            return None;
        }
        let (reference, time_ms) = (certificate.entry.to_reference(), certificate.entry.time_ms);
        let nullifier = receipt.committed.operation.to_proven_body().map(|body| body.get_first_nullifier());
        let receipt = VerifiedReceipt { reference, time_ms, output, nullifier, receipt: encode(&receipt) };
        mail.inputs.push(Input::ReceiveReceipt(receipt.into()));
        None
    }

    /// Verifies the `unverified_receipts` of `mail` with the newest committees, and replaces its `unverified_sequences` by
    /// the outputs that the banks have for them.
    ///
    /// It must run outside any timeout of a host, because the number of the banks' reads depends on the page.
    pub(super) async fn look_up_receipts(&self, mail: &mut Mail) -> Result<()> {
        let receipts = std::mem::take(&mut mail.unverified_receipts);
        if let Some(time_ms) =
            receipts.iter().map(|receipt| receipt.committed.certificate.get_checkpoint().time_ms).max()
        {
            self.learn_committees_until(time_ms).await?;
            receipts.into_iter().for_each(|receipt| drop(self.add_receipt(mail, receipt)));
        }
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
