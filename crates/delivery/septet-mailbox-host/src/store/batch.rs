//! The commands that share one sync, and their effects.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use septet_crypto::hash_value;
use septet_mailbox::{Cursor, MailboxId, MessageId, Refusal, RefusalCode, SealedMessage, SealedSnapshot};

use super::{Head, StoredMessage};

pub type Outcome = Result<(), Refusal>;

pub enum Command {
    /// Appends the message, unless its id is known.
    Append(MessageId, SealedMessage),
    /// Stores `snapshot`, and deletes the messages before `start`: a position of this mailbox, and its message's time.
    Update { snapshot: Option<SealedSnapshot>, start: Option<(Cursor, u64)> },
}

pub struct Batch {
    pub commands: Vec<(MailboxId, Command)>,
    pub time_ms: u64,
    pub max_message_count: u64,
}

/// What an engine writes for one batch. `None` deletes a value.
#[derive(Default)]
pub struct Changes {
    /// Has every mailbox of the batch.
    pub heads: BTreeMap<MailboxId, Option<Head>>,
    pub snapshots: BTreeMap<MailboxId, Option<SealedSnapshot>>,
    pub new_messages: Vec<(MailboxId, MessageId, StoredMessage)>,
    pub deleted_messages: Vec<(MailboxId, Range<u64>)>,
}

impl Changes {
    fn append_message(
        &mut self,
        id: MailboxId,
        head: &mut Head,
        message_id: MessageId,
        message: SealedMessage,
        time_ms: u64,
    ) {
        self.new_messages.push((id, message_id, StoredMessage { cursor: head.end, time_ms, message }));
        head.start_time_ms = if head.count_messages() == 0 { time_ms } else { head.start_time_ms };
        (head.end, head.write_time_ms) = (head.end.append_message(&message_id), time_ms);
    }

    /// Appends the message that shows the owner that the mailbox has refused writes.
    fn append_overflow_marker(&mut self, id: MailboxId, head: &mut Head, time_ms: u64) {
        let marker = SealedMessage::create_overflow_marker(head.end.index);
        self.append_message(id, head, marker.compute_id(&id), marker, time_ms);
    }
}

impl Batch {
    pub fn list_mailbox_ids(&self) -> BTreeSet<MailboxId> {
        self.commands.iter().map(|(id, _)| *id).collect()
    }

    pub fn list_message_ids(&self) -> impl Iterator<Item = MessageId> {
        self.commands
            .iter()
            .filter_map(|(_, command)| if let Command::Append(id, _) = command { Some(*id) } else { None })
    }

    /// Runs the commands in order, on the stored `heads` of the batch's mailboxes and the `known_ids` of its messages.
    pub fn plan_changes(
        self,
        heads: BTreeMap<MailboxId, Option<Head>>,
        mut known_ids: BTreeSet<MessageId>,
    ) -> (Changes, Vec<Outcome>) {
        let (Self { commands, time_ms, max_message_count }, mut changes) =
            (self, Changes { heads, ..Changes::default() });
        let run_command = |(id, command)| {
            let mut head = changes.heads[&id].unwrap_or_default();
            match command {
                Command::Append(message_id, _) if known_ids.contains(&message_id) => {}
                Command::Append(..) if head.count_messages() >= max_message_count => {
                    // Only the marker takes a mailbox beyond its quota.
                    if head.count_messages() == max_message_count {
                        changes.append_overflow_marker(id, &mut head, time_ms);
                        changes.heads.insert(id, Some(head));
                    }
                    let message = format!("the mailbox has reached its quota of {max_message_count} messages");
                    return Err(Refusal::new(RefusalCode::MailboxFull, message));
                }
                Command::Append(message_id, message) => {
                    known_ids.insert(message_id);
                    changes.append_message(id, &mut head, message_id, message, time_ms);
                }
                Command::Update { snapshot, start } => {
                    if let Some(snapshot) = snapshot {
                        let (version, hash) = (snapshot.version, hash_value("septet/mailbox-snapshot/v1", &snapshot));
                        if version <= head.snapshot_version && hash != head.snapshot_hash {
                            let message =
                                format!("the snapshot has version {version}, expected over {}", head.snapshot_version);
                            return Err(Refusal::new(RefusalCode::OutdatedSnapshot, message));
                        }
                        (head.snapshot_version, head.snapshot_hash, head.write_time_ms) = (version, hash, time_ms);
                        changes.snapshots.insert(id, Some(snapshot));
                    }
                    if let Some(start) =
                        start.filter(|(cursor, _)| (head.start.index + 1..=head.end.index).contains(&cursor.index))
                    {
                        changes.deleted_messages.push((id, head.start.index..start.0.index));
                        let has_overflow = head.count_messages() > max_message_count;
                        (head.start, head.start_time_ms) = start;
                        // The refusals have continued since the owner read the first marker.
                        if has_overflow && head.count_messages() < max_message_count {
                            changes.append_overflow_marker(id, &mut head, time_ms);
                        }
                    }
                }
            }
            changes.heads.insert(id, (head != Head::default()).then_some(head));
            Ok(())
        };
        let outcomes = commands.into_iter().map(run_command).collect();
        (changes, outcomes)
    }
}
