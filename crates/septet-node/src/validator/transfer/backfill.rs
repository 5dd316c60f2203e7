//! Downloads the blocks that an installed snapshot has skipped, while the bank votes and signs.

use std::{convert::Infallible, time::Duration};

use anyhow::Result;
use septet_link::{Environment, run_blocking};
use septet_store::{Backfill, ImportError, Reader};

use super::{HEDGE_DELAY, RETRY_DELAY, chunks::fetch_chunk};
use crate::validator::Services;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Fills each gap that an install leaves in the store of `reader`.
pub(super) async fn fill_gaps<E: Environment>(
    context: &E,
    services: &Services<E>,
    reader: &Reader,
) -> Result<Infallible> {
    loop {
        // Catching up comes first, since the bank counts as faulty until it has.
        if reader.has_gap() && services.progress.read().is_ready {
            let reader = reader.clone();
            if let Some(backfill) = run_blocking(context, move || reader.start_backfill()).await? {
                fill_gap(context, services, backfill).await?;
            }
        }
        context.sleep(POLL_INTERVAL).await;
    }
}

async fn fill_gap<E: Environment>(context: &E, services: &Services<E>, mut backfill: Backfill) -> Result<()> {
    let heights = backfill.get_missing_heights();
    tracing::info!(start_height = %heights.start, end_height = %heights.end, "restoring skipped blocks");
    let mut faulty_banks = Vec::new();
    while let Some(query) = backfill.get_query() {
        let Some((bank, chunk)) = fetch_chunk(context, services, query, HEDGE_DELAY, &faulty_banks).await else {
            continue;
        };
        if chunk.blocks.is_empty() {
            context.sleep(RETRY_DELAY).await;
        }
        let result;
        (result, backfill) = run_blocking(context, move || (backfill.import_chunk(chunk), backfill)).await;
        match result {
            Ok(()) => {}
            Err(ImportError::Store(error)) => return Err(error.into()),
            Err(error) => {
                services.faults.report_misbehavior(bank, &format!("its state transfer chunk is invalid: {error}"));
                faulty_banks.push(bank);
            }
        }
    }
    tracing::info!("restored all skipped blocks");
    Ok(())
}
