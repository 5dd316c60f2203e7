//! Tells a waiting payee about the payment with its tag, as soon as that is certified.

use std::{
    collections::{HashMap, VecDeque},
    convert::Infallible,
    time::Duration,
};

use futures::future::{OptionFuture, try_join_all};
use parking_lot::Mutex;
use septet_api::{ApiError, ErrorCode, reads::WINDOW_SIZE};
use septet_ledger::{
    NoteTag, Sequence,
    view::{BucketEntry, CommittedOperation, GetBucket, GetWalletOperation, MAX_BUCKET_ENTRIES},
};
use septet_link::{Environment, Watched, run_with_timeout};
use tokio::sync::{Semaphore, watch};

use super::run_loads;
use crate::Worker;

/// How long a request waits for its tag.
const WAIT_TIMEOUT: Duration = Duration::from_secs(10);
/// The worker follows the ledger's outputs for this long after a request.
const FOLLOW_TIMEOUT_MS: u64 = 60_000;
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// After this many failures to load some outputs, as from an unavailable archive, the worker goes on with newer ones.
const MAX_LOAD_ATTEMPTS: usize = 3;
/// Covers the pause between a payee's requests: 8 s of the peak rate.
const MAX_RECENT_OUTPUTS: usize = 1 << 17;
const MAX_WAITERS: usize = 1 << 16;
/// Anyone can repeat a tag, so a response has only its first payments.
const MAX_PAYMENTS_PER_TAG: usize = 4;

#[derive(Default)]
struct RecentTags {
    sequences: HashMap<NoteTag, Vec<Sequence>>,
    /// The keys of `sequences`, oldest first.
    tags: VecDeque<NoteTag>,
    /// The waiters of a tag share one channel, so that ending a wait takes constant time.
    waiters: HashMap<NoteTag, watch::Sender<()>>,
}

impl RecentTags {
    fn insert_output(&mut self, tag: NoteTag, sequence: Sequence) {
        let sequences = self.sequences.entry(tag).or_default();
        self.tags.extend(sequences.is_empty().then_some(tag));
        if sequences.len() < MAX_PAYMENTS_PER_TAG && !sequences.contains(&sequence) {
            sequences.push(sequence);
        }
        if self.tags.len() > MAX_RECENT_OUTPUTS {
            self.tags.pop_front().and_then(|oldest| self.sequences.remove(&oldest));
        }
        if let Some(sender) = self.waiters.get(&tag) {
            sender.send_replace(());
        }
    }
}

pub struct TagService {
    recent: Mutex<RecentTags>,
    last_request_time_ms: Watched<Option<u64>>,
    waiter_permits: Semaphore,
}

impl Default for TagService {
    fn default() -> Self {
        Self {
            recent: Mutex::default(),
            last_request_time_ms: Watched::default(),
            waiter_permits: Semaphore::new(MAX_WAITERS),
        }
    }
}

/// The last one of a tag removes the channel, when its request ends or is cancelled.
struct Waiter<'a> {
    service: &'a TagService,
    tag: NoteTag,
    /// `None` only while the waiter is dropped.
    receiver: Option<watch::Receiver<()>>,
}

impl Waiter<'_> {
    async fn wait_for_output(&mut self) {
        OptionFuture::from(self.receiver.as_mut().map(watch::Receiver::changed)).await;
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        let waiters = &mut self.service.recent.lock().waiters;
        self.receiver = None;
        if waiters.get(&self.tag).is_some_and(watch::Sender::is_closed) {
            waiters.remove(&self.tag);
        }
    }
}

impl TagService {
    /// Returns a waiter, unless `tag` has a recent output.
    fn add_waiter(&self, tag: NoteTag) -> Option<Waiter<'_>> {
        let mut recent = self.recent.lock();
        (!recent.sequences.contains_key(&tag)).then(|| {
            let receiver = Some(recent.waiters.entry(tag).or_default().subscribe());
            Waiter { service: self, tag, receiver }
        })
    }
}

impl<E: Environment> Worker<E> {
    /// Returns the recent operations that have an output with `tag`, whatever its authenticator, or none after
    /// [`WAIT_TIMEOUT`].
    pub async fn wait_for_tag(&self, tag: NoteTag) -> Result<Vec<CommittedOperation>, ApiError> {
        let (service, tag) = (&self.reads.tags, tag.remove_authenticator());
        let _permit = service.waiter_permits.try_acquire().map_err(|_| ErrorCode::Overloaded)?;
        self.ledger.get_current_view().ok_or(ErrorCode::Unavailable)?;
        service.last_request_time_ms.update(|time_ms| *time_ms = Some(self.get_time_ms()));
        if let Some(mut waiter) = service.add_waiter(tag) {
            run_with_timeout(&self.context, WAIT_TIMEOUT, waiter.wait_for_output()).await;
        }
        let sequences = service.recent.lock().sequences.get(&tag).cloned().unwrap_or_default();
        let queries = sequences.into_iter().map(|sequence| self.answer_query(GetWalletOperation(sequence)));
        Ok(try_join_all(queries).await?.into_iter().flatten().collect())
    }

    /// Reads each new output once for all waiting payees, while there are any.
    pub(crate) async fn follow_tags(&self) -> Infallible {
        let (service, mut next_position) = (&self.reads.tags, 0);
        loop {
            let is_recent = |time_ms: &u64| self.get_time_ms() < time_ms + FOLLOW_TIMEOUT_MS;
            service.last_request_time_ms.wait_until(|time_ms| time_ms.filter(is_recent)).await;
            let view = self.ledger.wait_for_view(|view| view.get_checkpoint().note_count > next_position).await;
            let end = view.get_checkpoint().note_count;
            let entries = self.load_available_entries(next_position.max(end.saturating_sub(WINDOW_SIZE)), end).await;
            let mut recent = service.recent.lock();
            for entry in entries {
                recent.insert_output(entry.output.tag.remove_authenticator(), entry.reference.sequence);
            }
            next_position = end;
        }
    }

    /// Returns no entry if some are unavailable. A payee also asks other banks, and looks its request up.
    async fn load_available_entries(&self, start: u64, end: u64) -> Vec<BucketEntry> {
        for _ in 0..MAX_LOAD_ATTEMPTS {
            if let Ok(entries) = self.load_entries(start, end).await {
                return entries;
            }
            self.context.sleep(RETRY_DELAY).await;
        }
        Vec::new()
    }

    async fn load_entries(&self, start: u64, end: u64) -> Result<Vec<BucketEntry>, ApiError> {
        let load_page = |start: u64| {
            let positions = start..end.min(start + MAX_BUCKET_ENTRIES as u64);
            self.answer_query(GetBucket { prefix: 0, prefix_bits: 0, positions })
        };
        let pages = run_loads((start..end).step_by(MAX_BUCKET_ENTRIES).map(load_page)).await?;
        Ok(pages.into_iter().flat_map(|page| page.entries).collect())
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt as _;

    use super::*;

    #[test]
    fn keeps_one_channel_for_all_waiters_of_a_tag() {
        let (service, tag) = (TagService::default(), NoteTag([1; 16]));
        let mut waiters = Vec::from_iter((0..MAX_WAITERS).flat_map(|_| service.add_waiter(tag)));
        assert_eq!(service.recent.lock().waiters[&tag].receiver_count(), MAX_WAITERS);
        waiters.truncate(2);
        assert!(waiters[0].wait_for_output().now_or_never().is_none());
        service.recent.lock().insert_output(tag, Sequence(1));
        assert!(waiters.into_iter().all(|mut waiter| waiter.wait_for_output().now_or_never().is_some()));
        assert!(service.recent.lock().waiters.is_empty());
    }

    #[test]
    fn bounds_the_recent_tags_and_forgets_cancelled_waiters() {
        let (service, create_tag) = (TagService::default(), |index: usize| NoteTag((index as u128).to_le_bytes()));
        let mut waiter = service.add_waiter(create_tag(0)).unwrap();
        drop(service.add_waiter(create_tag(1)));
        assert_eq!(service.recent.lock().waiters.len(), 1);
        (0..9).for_each(|sequence| service.recent.lock().insert_output(create_tag(0), Sequence(sequence)));
        assert!(waiter.wait_for_output().now_or_never().is_some());
        assert_eq!(service.recent.lock().sequences[&create_tag(0)].len(), MAX_PAYMENTS_PER_TAG);
        assert!(service.add_waiter(create_tag(0)).is_none());

        (1..=MAX_RECENT_OUTPUTS).for_each(|index| service.recent.lock().insert_output(create_tag(index), Sequence(9)));
        assert!(service.add_waiter(create_tag(0)).is_some() && service.add_waiter(create_tag(1)).is_none());
    }
}
