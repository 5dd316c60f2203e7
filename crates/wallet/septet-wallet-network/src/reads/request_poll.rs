//! Looks up one request at intervals. A long poll misses a payment during a pause, one with the unchanged tag of
//! version 0.1.0, and one that follows several others with its tag.

use super::{ContextQuery, LookupKey, round_start};
use crate::{Banks, Result};
use septet_account::RequestTag;
use septet_api::reads::{MAX_SHARES, MAX_TABLES, WINDOW_SIZE};
use septet_ledger::{OutputNote, view::BucketEntry};
use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_secs(5);

impl Banks {
    /// Returns the first payment of the request with `request_tag` from position `start` that `open_output` accepts.
    /// The caller sets the timeout. Banks see the payment's cover, so the session must serve only this request.
    pub async fn poll_directories<T>(
        &self,
        request_tag: RequestTag,
        mut start: u64,
        open_output: impl Fn(&OutputNote) -> Option<T>,
    ) -> (BucketEntry, T) {
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            if let Ok(Some(payment)) = self.find_request_payment(request_tag, &mut start, &open_output).await {
                return payment;
            }
        }
    }

    /// Advances `start` to the newest anchor, unless it finds a payment or fails first.
    async fn find_request_payment<T>(
        &self,
        request_tag: RequestTag,
        start: &mut u64,
        open_output: &impl Fn(&OutputNote) -> Option<T>,
    ) -> Result<Option<(BucketEntry, T)>> {
        let context = self.fetch_context(&ContextQuery::default()).await?;
        let anchor = context.certified_checkpoint.checkpoint.anchor;
        // The first `start` is the end of a sync, which must not show.
        let mut rounded_start = round_start(start.saturating_sub(2 * WINDOW_SIZE)..anchor.note_count).start;
        while *start < anchor.note_count {
            let starts = [(LookupKey::Request(request_tag), rounded_start)].into();
            let (matches, end) = self.look_up_keys(&starts, anchor.note_count, MAX_TABLES).await?;
            let mut positions: Vec<_> = matches.iter().map(|key_match| key_match.position).collect();
            positions.retain(|position| position >= start);
            for positions in positions.chunks(MAX_SHARES) {
                for entry in self.fetch_notes(&anchor, &context.nodes, positions, None).await?.entries {
                    if request_tag.match_output(&entry.output.tag).is_some()
                        && let Some(content) = open_output(&entry.output)
                    {
                        return Ok(Some((entry, content)));
                    }
                    *start = entry.position + 1;
                }
            }
            (*start, rounded_start) = (end.max(*start), end);
        }
        Ok(None)
    }
}
