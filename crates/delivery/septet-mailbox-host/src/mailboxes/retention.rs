//! Makes room on a full disk. Otherwise only its owner deletes a message, which may be the only trace of a payment.

use std::sync::atomic::Ordering;

use futures::{StreamExt as _, TryStreamExt as _, stream};
use metrics::{counter, gauge};
use septet_mailbox::{MailboxId, Refusal};

use super::{Mailboxes, PAGE_MESSAGE_COUNT, writer::DELETION_SIZE};
use crate::{
    DAY_MS,
    store::{Command, Head},
};

/// A relay can repeat a write for as long as the host accepts its gateway key, which is three days.
const MESSAGE_ID_RETENTION_MS: u64 = 3 * DAY_MS;
const HEADS_PER_READ: usize = 4_096;
/// The deletions of this many mailboxes can share a sync.
const CONCURRENT_MAILBOX_COUNT: usize = 32;

impl Mailboxes {
    /// Deletes all that has expired at `time_ms`, and publishes the size of the rest.
    pub async fn delete_expired_data(&self, time_ms: u64) -> Result<(), Refusal> {
        self.check_store_result(self.store.expire_message_ids(time_ms.saturating_sub(MESSAGE_ID_RETENTION_MS)).await)?;
        let (mut previous_id, mut mailbox_count, mut message_count) = (None, 0, 0);
        loop {
            let heads = self.check_store_result(self.store.list_heads(previous_id, HEADS_PER_READ).await)?;
            let Some(&(last_id, _)) = heads.last() else { break };
            previous_id = Some(last_id);
            mailbox_count += heads.len();
            message_count += heads.iter().map(|(_, head)| head.count_messages()).sum::<u64>();
            let expire_mailbox = |(id, head)| self.expire_mailbox(id, head, time_ms);
            stream::iter(heads).map(Ok).try_for_each_concurrent(CONCURRENT_MAILBOX_COUNT, expire_mailbox).await?;
        }
        gauge!("septet_mailbox_stored_mailboxes").set(mailbox_count as f64);
        gauge!("septet_mailbox_stored_messages").set(message_count as f64);
        Ok(())
    }

    /// Anyone can write to any id, so a full disk loses the old messages of mailboxes that no owner has ever updated.
    async fn expire_mailbox(&self, id: MailboxId, mut head: Head, time_ms: u64) -> Result<(), Refusal> {
        if head.snapshot_version > 0 || !self.is_disk_full.load(Ordering::Relaxed) {
            return Ok(());
        }
        let message_limit_ms = time_ms.saturating_sub(u64::from(self.limits.message_retention_days.get()) * DAY_MS);
        while head.count_messages() > 0 && head.start_time_ms < message_limit_ms {
            let messages;
            (head, messages) = self.read_messages(id, 0, PAGE_MESSAGE_COUNT).await?;
            let count = messages.iter().take_while(|stored| stored.time_ms < message_limit_ms).count();
            let Some(last) = messages[..count].last() else { break };
            head.start = last.cursor.append_message(&last.message.compute_id(&id));
            head.start_time_ms = messages.get(count).unwrap_or(last).time_ms;
            let command = Command::Update { snapshot: None, start: Some((head.start, head.start_time_ms)) };
            self.queue.run_command(id, command, count * DELETION_SIZE).await?;
            counter!("septet_mailbox_expired_messages_total").increment(count as u64);
        }
        Ok(())
    }
}
