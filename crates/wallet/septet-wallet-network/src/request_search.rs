//! Follows the payments of many requests at the banks. One cursor serves all of them.

use crate::reads::{LookupKey, round_start};
use crate::{Network, NetworkError};
use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::try_join_all;
use septet_account::{Delivery, RequestTag};
use septet_api::reads::MAX_TABLES;

/// The end of a search for the payments of requests. The default is the account's registration.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct SearchCursor {
    /// The search has covered all blocks up to this ledger time.
    pub time_ms: u64,
    note_count: u64,
    /// The time of the newest restart that `note_count` reflects.
    restart_time_ms: u64,
}

impl Network {
    /// Returns the outputs after `cursor` that pay the requests of `list_tags`, and the end of the search.
    ///
    /// It calls `list_tags` once that end is fixed, so a request that the list lacks has no payment before it.
    pub async fn search_requests<E: From<NetworkError>, F: Future<Output = Result<Vec<RequestTag>, E>>>(
        &self,
        cursor: SearchCursor,
        list_tags: impl FnOnce() -> F,
    ) -> Result<(Vec<Delivery>, SearchCursor), E> {
        let (banks, restart_time_ms) = (self.shared.create_bank_session(), self.get_restart_time_ms());
        let horizon = self.fetch_horizon(&banks).await?;
        let (note_count, tags) = (horizon.anchor.note_count, list_tags().await?);
        let first_position = self.get_registration().map_or(0, |registration| registration.position);
        let searched_count = if cursor.restart_time_ms == restart_time_ms { cursor.note_count } else { 0 };
        let start = first_position.max(searched_count);
        let (mut end, mut positions) = (round_start(start.min(note_count)..note_count).start, Vec::new());
        while end < note_count {
            let starts = tags.iter().map(|tag| (LookupKey::Request(*tag), end)).collect();
            let matches;
            (matches, end) = banks.look_up_keys(&starts, note_count, MAX_TABLES).await?;
            positions.extend(matches.iter().map(|found| found.position).filter(|&position| position >= start));
        }
        let deliveries = try_join_all(positions.into_iter().map(|position| self.read_output(position))).await?;
        let deliveries = deliveries.into_iter().collect::<Option<_>>();
        let deliveries = deliveries.ok_or_else(|| NetworkError::from_unavailable("the banks lack a listed output"))?;
        Ok((deliveries, SearchCursor { time_ms: horizon.time_ms, note_count, restart_time_ms }))
    }
}
