//! The mailboxes of one host: writes, the owners' commands, and retention.

mod replay;
mod retention;
#[cfg(test)]
mod tests;
mod waiters;
mod writer;

use std::{
    convert::Infallible,
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use anyhow::Result;
use parking_lot::Mutex;
use septet_mailbox::{
    Cursor, HostKey, MAX_WAIT_MS, MailboxError, MailboxId, OwnerCommand, OwnerRequest, OwnerResponse, Page, Refusal,
    RefusalCode, SNAPSHOT_SIZES, SealedMessage, SealedSnapshot, WriteMessage,
};
use septet_oblivious::get_time_ms;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, timeout_at},
};

use self::{replay::ReplayFilter, waiters::WaiterTable, writer::WriteQueue};
use crate::{
    MailboxLimits,
    store::{Command, Head, Store, StoredMessage},
};

/// A page of receipts then fits a response of 256 KiB.
const PAGE_MESSAGE_COUNT: u64 = 64;
const MAX_CONCURRENT_READS: usize = 64;
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub struct Mailboxes {
    store: Box<dyn Store>,
    key: HostKey,
    limits: MailboxLimits,
    replay_filter: Mutex<ReplayFilter>,
    queue: WriteQueue,
    waiters: WaiterTable,
    read_permits: Semaphore,
    /// While set, only deletions are accepted.
    pub is_disk_full: AtomicBool,
    /// The error of the store's latest operation, if it failed.
    store_problem: Mutex<Option<String>>,
}

impl Mailboxes {
    pub fn new(store: Box<dyn Store>, key: HostKey, limits: MailboxLimits) -> Self {
        Self {
            store,
            key,
            limits,
            replay_filter: ReplayFilter::new(get_time_ms()).into(),
            queue: WriteQueue::default(),
            waiters: WaiterTable::default(),
            read_permits: Semaphore::new(MAX_CONCURRENT_READS),
            is_disk_full: false.into(),
            store_problem: None.into(),
        }
    }

    /// Returns why the host cannot store messages, if it cannot.
    pub fn find_problem(&self) -> Option<String> {
        let describe_full_disk = || format!("the disk has under {} free bytes", self.limits.min_free_bytes);
        self.store_problem.lock().clone().or_else(|| self.is_disk_full.load(Ordering::Relaxed).then(describe_full_disk))
    }

    /// Commits the queued commands, and wakes readers for other machines' writes. Fails if the store is unusable.
    pub async fn run_store(&self) -> Result<Infallible> {
        let watch_writes = async {
            loop {
                let result = self.store.watch_writes(&|id| self.waiters.wake_readers(id)).await;
                let _ = self.check_store_result(result);
                sleep(RETRY_INTERVAL).await;
            }
        };
        // Readiness must return without a request, because a load balancer may be waiting for it.
        let probe_store = async {
            loop {
                sleep(RETRY_INTERVAL).await;
                if self.store_problem.lock().is_some() {
                    let _ = self.read_messages(MailboxId([0; 16]), 0, 0).await;
                }
            }
        };
        tokio::select! {
            result = self.commit_batches() => result,
            never = watch_writes => never,
            never = probe_store => never,
        }
    }

    /// Clients learn only that the store has failed, because its errors name paths and addresses.
    fn check_store_result<T>(&self, result: Result<T>) -> Result<T, Refusal> {
        let problem = result.as_ref().err().map(|error| format!("the store has failed: {error:#}"));
        let last_problem = std::mem::replace(&mut *self.store_problem.lock(), problem.clone());
        if problem.is_some() && last_problem.is_none() {
            tracing::error!(problem, "cannot use the store");
        }
        result.map_err(|_| Refusal::new(RefusalCode::Unavailable, "the host's storage has failed"))
    }

    fn require_free_space(&self) -> Result<(), Refusal> {
        let is_full = self.is_disk_full.load(Ordering::Relaxed);
        if is_full { Err(Refusal::new(RefusalCode::HostFull, "the host's disk is nearly full")) } else { Ok(()) }
    }

    /// Returns once the message is durable.
    pub async fn write_message(&self, WriteMessage { mailbox_id, message }: WriteMessage) -> Result<(), Refusal> {
        let message = SealedMessage::try_from(message).map_err(|error| match error {
            MailboxError::TooLarge { .. } => Refusal::new(RefusalCode::TooLarge, error),
            _ => Refusal::new(RefusalCode::MalformedRequest, error),
        })?;
        if message.is_overflow_marker() {
            return Err(Refusal::new(RefusalCode::MalformedRequest, "only the host writes an overflow marker"));
        }
        self.require_free_space()?;
        let size = message.as_bytes().len();
        self.queue.run_command(mailbox_id, Command::Append(message.compute_id(&mailbox_id), message), size).await
    }

    pub async fn answer_owner(&self, request: OwnerRequest) -> Result<OwnerResponse, Refusal> {
        let id = self.key.authenticate_request(&request).ok_or_else(|| {
            Refusal::new(RefusalCode::Unauthorized, "the authenticator is not the owner's, or not for this host")
        })?;
        let is_new = self.replay_filter.lock().record_request(request.time_ms, request.nonce, get_time_ms())?;
        if !is_new || !self.check_store_result(self.store.record_request(request.time_ms, request.nonce).await)? {
            return Err(Refusal::new(RefusalCode::ReplayedRequest, "the host has already received this request"));
        }
        match request.command {
            OwnerCommand::Read { cursor, wait_ms } => {
                self.wait_for_page(id, cursor, wait_ms).await.map(OwnerResponse::Page)
            }
            OwnerCommand::Update { snapshot, acknowledged } => {
                self.update_mailbox(id, snapshot, acknowledged).await.map(|()| OwnerResponse::Updated)
            }
            OwnerCommand::ReadSnapshot => {
                let _permit = self.read_permits.acquire().await;
                self.check_store_result(self.store.read_snapshot(id).await).map(OwnerResponse::Snapshot)
            }
        }
    }

    async fn read_messages(
        &self,
        id: MailboxId,
        first_index: u64,
        max_count: u64,
    ) -> Result<(Head, Vec<StoredMessage>), Refusal> {
        let _permit = self.read_permits.acquire().await;
        self.check_store_result(self.store.read_messages(id, first_index, max_count).await)
    }

    async fn read_page(&self, id: MailboxId, cursor: Cursor) -> Result<Page, Refusal> {
        let (mut head, mut messages) = self.read_messages(id, cursor.index, PAGE_MESSAGE_COUNT).await?;
        if get_start(&head, &messages) != cursor && cursor.index > head.start.index {
            (head, messages) = self.read_messages(id, 0, PAGE_MESSAGE_COUNT).await?;
        }
        let start = get_start(&head, &messages);
        Ok(Page {
            start,
            has_more: start.index + (messages.len() as u64) < head.end.index,
            messages: messages.into_iter().map(|stored| stored.message).collect(),
            snapshot_version: head.snapshot_version,
        })
    }

    async fn wait_for_page(&self, id: MailboxId, cursor: Cursor, wait_ms: u32) -> Result<Page, Refusal> {
        if wait_ms == 0 {
            return self.read_page(id, cursor).await;
        }
        let deadline = Instant::now() + Duration::from_millis(wait_ms.min(MAX_WAIT_MS).into());
        // The registration precedes the read, so no write falls between them.
        let mut waiter = self.waiters.register_reader(id)?;
        loop {
            let page = self.read_page(id, cursor).await?;
            if page.start != cursor
                || !page.messages.is_empty()
                || timeout_at(deadline, waiter.wait_for_write()).await.is_err()
            {
                return Ok(page);
            }
        }
    }

    async fn update_mailbox(
        &self,
        id: MailboxId,
        snapshot: Option<SealedSnapshot>,
        acknowledged: Option<Cursor>,
    ) -> Result<(), Refusal> {
        let mut size = 0;
        if let Some(snapshot) = &snapshot {
            size = snapshot.bytes.len();
            if !SNAPSHOT_SIZES.contains(&size) {
                let is_large = SNAPSHOT_SIZES.iter().all(|allowed| size > *allowed);
                let code = if is_large { RefusalCode::TooLarge } else { RefusalCode::MalformedRequest };
                return Err(Refusal::new(
                    code,
                    format!("the snapshot has {size} bytes, expected one of {SNAPSHOT_SIZES:?}"),
                ));
            }
            self.require_free_space()?;
        }
        // A cursor from before a loss of data must not delete the messages that have taken those indexes.
        let mut start = None;
        if let Some(cursor) = acknowledged {
            let (head, messages) = self.read_messages(id, cursor.index, 1).await?;
            if get_start(&head, &messages) == cursor {
                start = Some((cursor, messages.first().map_or(head.write_time_ms, |stored| stored.time_ms)));
                size += (cursor.index - head.start.index) as usize * writer::DELETION_SIZE;
            }
        }
        self.queue.run_command(id, Command::Update { snapshot, start }, size).await
    }
}

/// Returns the position at which the result of a read starts.
fn get_start(head: &Head, messages: &[StoredMessage]) -> Cursor {
    messages.first().map_or(head.end, |stored| stored.cursor)
}
