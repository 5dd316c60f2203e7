//! The reads that wait for a message.

use std::collections::HashMap;

use metrics::gauge;
use parking_lot::Mutex;
use septet_mailbox::{MailboxId, Refusal, RefusalCode};
use tokio::sync::watch;

pub const MAX_WAITER_COUNT: usize = 1 << 16;
/// One write makes each of these readers read a page.
const MAX_MAILBOX_WAITER_COUNT: usize = 16;

#[derive(Default)]
struct State {
    /// Each mailbox's channel, and its number of readers.
    channels: HashMap<MailboxId, (watch::Sender<()>, usize)>,
    waiter_count: usize,
}

#[derive(Default)]
pub struct WaiterTable(Mutex<State>);

pub struct Waiter<'a> {
    table: &'a WaiterTable,
    id: MailboxId,
    receiver: watch::Receiver<()>,
}

impl WaiterTable {
    pub fn register_reader(&self, id: MailboxId) -> Result<Waiter<'_>, Refusal> {
        let State { channels, waiter_count } = &mut *self.0.lock();
        if *waiter_count >= MAX_WAITER_COUNT
            || channels.get(&id).is_some_and(|(_, count)| *count >= MAX_MAILBOX_WAITER_COUNT)
        {
            let limits = format!("{MAX_MAILBOX_WAITER_COUNT} for one mailbox and {MAX_WAITER_COUNT} in total");
            return Err(Refusal::new(
                RefusalCode::Overloaded,
                format!("too many reads are waiting: the limits are {limits}"),
            ));
        }
        let (sender, count) = channels.entry(id).or_default();
        (*count, *waiter_count) = (*count + 1, *waiter_count + 1);
        gauge!("septet_mailbox_waiting_reads").set(*waiter_count as f64);
        Ok(Waiter { table: self, id, receiver: sender.subscribe() })
    }

    /// Wakes the readers of the mailbox with `id`, or of all mailboxes.
    pub fn wake_readers(&self, id: Option<MailboxId>) {
        let channels = &self.0.lock().channels;
        let wake_channel = |(sender, _): &(watch::Sender<()>, usize)| sender.send_replace(());
        match id {
            Some(id) => channels.get(&id).into_iter().for_each(wake_channel),
            None => channels.values().for_each(wake_channel),
        }
    }
}

impl Waiter<'_> {
    /// Returns once the mailbox may have changed since the registration or the previous call.
    pub async fn wait_for_write(&mut self) {
        self.receiver.changed().await.expect("the table keeps the sender of a registered reader");
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        let State { channels, waiter_count } = &mut *self.table.0.lock();
        let (_, count) = channels.get_mut(&self.id).expect("the reader is registered");
        (*count, *waiter_count) = (*count - 1, *waiter_count - 1);
        if *count == 0 {
            channels.remove(&self.id);
        }
        gauge!("septet_mailbox_waiting_reads").set(*waiter_count as f64);
    }
}
