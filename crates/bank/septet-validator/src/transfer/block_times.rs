//! Tells whether a checkpoint is on the peers' chain, which a certificate does not prove during an all-bank restart,
//! or after one that is in no committee chain because it preceded version 0.4.0.

use std::{collections::BTreeMap, time::Duration};

use futures::StreamExt as _;
use septet_crypto::BANK_COUNT;
use septet_ledger::{Checkpoint, Height};
use septet_link::{Environment, run_with_timeout};
use septet_messages::validator::{Request, Response};

use super::parts::MIN_EQUAL_ANSWER_COUNT;
use crate::Services;

/// The peers may have to read the block from their archives.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns the `time_ms` with which three peers, and so an honest one, serve the certified block at `height`.
pub(super) async fn fetch_block_time<E: Environment>(
    context: &E,
    services: &Services<E>,
    height: Height,
) -> Option<u64> {
    let mut responses = services.peers.poll_peers(context, Request::GetBlockTime(height), LOOKUP_TIMEOUT);
    let compare_answers = async {
        let (mut time_by_bank, mut max_equal_count) = (BTreeMap::new(), 0);
        while max_equal_count + (BANK_COUNT - 1 - time_by_bank.len()) >= MIN_EQUAL_ANSWER_COUNT {
            let (bank, response) = responses.next().await?;
            let time_ms = match response {
                Response::BlockTime(time_ms) => time_ms,
                _ => None,
            };
            time_by_bank.insert(bank, time_ms);
            let equal_count = time_by_bank.values().filter(|other| other.is_some() && **other == time_ms).count();
            if equal_count >= MIN_EQUAL_ANSWER_COUNT {
                return time_ms;
            }
            max_equal_count = max_equal_count.max(equal_count);
        }
        None
    };
    run_with_timeout(context, LOOKUP_TIMEOUT, compare_answers).await?
}

/// Halts the bank if three peers have another block than the store's last, `own`. An install would not notice that.
pub(super) async fn check_last_block<E: Environment>(context: &E, services: &Services<E>, own: Checkpoint) {
    let height = own.height;
    if height > Height::ZERO
        && fetch_block_time(context, services, height).await.is_some_and(|time_ms| time_ms != own.time_ms)
    {
        services.faults.halt_bank(format!("three banks have another block than the ledger store at height {height}"));
        std::future::pending().await
    }
}
