//! Group commit: the commands that arrive during one sync share the next.

use std::{convert::Infallible, sync::Arc, time::Instant};

use anyhow::{Result, bail};
use metrics::{counter, histogram};
use septet_mailbox::{MailboxId, Refusal, RefusalCode};
use septet_oblivious::get_time_ms;
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

use super::Mailboxes;
use crate::store::{Batch, Command, Outcome};

const MAX_QUEUE_BYTES: usize = 128 << 20;
/// A batch takes no further command once it has this size.
const BATCH_BYTES: usize = 4 << 20;
/// The memory of a command without its ciphertext.
const COMMAND_SIZE: usize = 512;
/// The memory that the deletion of one message takes in a batch.
pub const DELETION_SIZE: usize = 64;

struct QueuedCommand {
    command: (MailboxId, Command),
    permit: OwnedSemaphorePermit,
    sender: oneshot::Sender<Outcome>,
}

pub struct WriteQueue {
    /// One permit for each byte, which bounds the channel.
    permits: Arc<Semaphore>,
    sender: mpsc::UnboundedSender<QueuedCommand>,
    receiver: Mutex<mpsc::UnboundedReceiver<QueuedCommand>>,
}

impl Default for WriteQueue {
    fn default() -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        Self { permits: Semaphore::new(MAX_QUEUE_BYTES).into(), sender, receiver: receiver.into() }
    }
}

impl WriteQueue {
    /// Returns the outcome of `command`, whose data has `size` bytes, once it is durable.
    pub async fn run_command(&self, id: MailboxId, command: Command, size: usize) -> Outcome {
        let permit = self.permits.clone().try_acquire_many_owned((COMMAND_SIZE + size).min(BATCH_BYTES) as u32);
        let permit = permit.map_err(|_| Refusal::new(RefusalCode::Overloaded, "the host's write queue is full"))?;
        let (sender, receiver) = oneshot::channel();
        let _ = self.sender.send(QueuedCommand { command: (id, command), permit, sender });
        receiver.await.unwrap_or_else(|_| Err(Refusal::new(RefusalCode::Unavailable, "the host's storage has failed")))
    }
}

impl Mailboxes {
    pub(super) async fn commit_batches(&self) -> Result<Infallible> {
        let mut receiver = self.queue.receiver.lock().await;
        loop {
            let mut next_command = receiver.recv().await;
            let (mut commands, mut clients, mut size) = (Vec::new(), Vec::new(), 0);
            while let Some(QueuedCommand { command, permit, sender }) = next_command {
                size += permit.num_permits();
                clients.push((matches!(command.1, Command::Append(..)).then_some(command.0), sender, permit));
                commands.push(command);
                next_command = if size < BATCH_BYTES { receiver.try_recv().ok() } else { None };
            }
            let batch =
                Batch { commands, time_ms: get_time_ms(), max_message_count: self.limits.max_messages.get().into() };
            let start = Instant::now();
            let result = self.store.commit_batch(batch).await;
            histogram!("septet_mailbox_commit_seconds").record(start.elapsed());
            counter!("septet_mailbox_commands_total").increment(clients.len() as u64);
            if let (Err(error), false) = (&result, self.store.can_recover()) {
                bail!("cannot write to the store: {error:#}");
            }
            for ((written_id, sender, _), outcome) in
                clients.into_iter().zip(self.check_store_result(result).unwrap_or_default())
            {
                written_id.inspect(|id| self.waiters.wake_readers(Some(*id)));
                let _ = sender.send(outcome);
            }
        }
    }
}
