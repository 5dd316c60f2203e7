//! Checks the store's indexes in the background, and repairs their damaged pages.

use std::{convert::Infallible, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use septet_ledger::view::GetSnapshotPart;
use septet_link::{Environment, run_blocking};
use septet_store::{Disk, Reader, Store, StoreError, StoreOptions};

use super::parts::{MIN_EQUAL_ANSWER_COUNT, fetch_equal_parts};
use crate::Services;

/// Steps of 1 MiB at this interval read a year's indexes in six days.
const STEP_INTERVAL: Duration = Duration::from_millis(100);
const FIRST_PASS_DELAY: Duration = Duration::from_secs(60);
const REPAIR_POLL_INTERVAL: Duration = Duration::from_secs(2);
const PASS_INTERVAL: Duration = Duration::from_secs(3_600);
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Opens the store, for which it can wait for the shards. If the replay of its log meets a damaged page of the key index, that page is repaired first.
pub async fn open_store<E: Environment>(
    context: &E,
    services: &Services<E>,
    disk: Arc<dyn Disk>,
    options: StoreOptions,
) -> Result<Store> {
    let get_arguments = || (disk.clone(), services.config.get_genesis().clone());
    loop {
        let (disk, genesis) = get_arguments();
        match run_blocking(context, move || Store::open_on(disk, genesis, options)).await {
            Err(error @ StoreError::DamagedIndex { .. }) => {
                let (disk, genesis) = get_arguments();
                let reader = run_blocking(context, move || Reader::open_for_repair(disk, genesis, options)).await?;
                ensure!(reader.has_damaged_index(), error);
                repair_indexes(context, services, &reader).await?;
            }
            Err(error @ StoreError::ShardUnavailable { .. }) => {
                tracing::warn!(%error, "cannot open the store yet");
                context.sleep(super::SHARD_RETRY_DELAY).await;
            }
            result => return Ok(result?),
        }
    }
}

pub(super) async fn check_indexes<E: Environment>(
    context: &E,
    services: &Services<E>,
    reader: &Reader,
) -> Result<Infallible> {
    metrics::counter!("septet_store_index_repairs_total").increment(0);
    tokio::select! {
        biased;
        result = scan_indexes(context, reader) => result,
        result = repair_marked_runs(context, services, reader) => result,
    }
}

async fn scan_indexes(context: &impl Environment, reader: &Reader) -> Result<Infallible> {
    context.sleep(FIRST_PASS_DELAY).await;
    loop {
        let mut check = reader.start_index_check();
        let mut has_next_step = true;
        while has_next_step {
            (has_next_step, check) =
                run_blocking(context, move || check.run_step().map(|output| (output, check))).await?;
            context.sleep(STEP_INTERVAL).await;
        }
        context.sleep(PASS_INTERVAL).await;
    }
}

async fn repair_marked_runs<E: Environment>(
    context: &E,
    services: &Services<E>,
    reader: &Reader,
) -> Result<Infallible> {
    loop {
        context.sleep(REPAIR_POLL_INTERVAL).await;
        // Until the bank is ready, the repair that precedes its execution may be running.
        if services.progress.read().is_ready {
            repair_indexes(context, services, reader).await?;
        }
    }
}

/// Repairs the marked runs. It returns only when the key index has none.
pub(super) async fn repair_indexes<E: Environment>(context: &E, services: &Services<E>, reader: &Reader) -> Result<()> {
    if !reader.has_damaged_index() {
        return Ok(());
    }
    loop {
        let reader = reader.clone();
        let start_repair = move || reader.repair_tags().and_then(|()| reader.start_key_repair());
        let Some(mut repair) = run_blocking(context, start_repair).await? else { return Ok(()) };
        while let queries = repair.list_queries()
            && !queries.is_empty()
        {
            let mut answers = Vec::new();
            for query in queries {
                answers.push(fetch_equal_answers(context, services, query).await);
            }
            repair = run_blocking(context, move || repair.import_answers(&answers).map(|()| repair)).await?;
        }
        run_blocking(context, move || repair.finish_repair()).await?;
    }
}

/// Asks all peers until three give the same answer.
async fn fetch_equal_answers<E: Environment>(context: &E, services: &Services<E>, query: GetSnapshotPart) -> Vec<u8> {
    loop {
        if let Some(answer) = fetch_equal_parts(&services.peers, query.clone()).await {
            return answer;
        }
        tracing::warn!("cannot repair the key index yet: fewer than {MIN_EQUAL_ANSWER_COUNT} banks gave equal answers");
        context.sleep(RETRY_DELAY).await;
    }
}
