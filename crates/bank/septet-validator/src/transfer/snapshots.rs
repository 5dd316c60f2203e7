//! Hashes and signs this bank's snapshots, and collects five signatures for each. No block waits for any of it.

use std::{convert::Infallible, time::Duration};

use anyhow::Result;
use futures::StreamExt as _;
use septet_ledger::{BankSignatures, CertifiedSnapshot, SnapshotId};
use septet_link::{Environment, run_blocking};
use septet_store::{Reader, SnapshotBuilder, StoreError};

use super::poll_snapshot_statuses;
use crate::Services;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const MISMATCH_METRIC: &str = "septet_snapshot_mismatches_total";

/// Certifies the snapshots of the store of `reader`. One that is still uncertified when the next is due is dropped.
pub(crate) async fn certify_snapshots<E: Environment>(
    context: E,
    services: Services<E>,
    reader: Reader,
) -> Result<Infallible> {
    metrics::counter!(MISMATCH_METRIC).increment(0);
    loop {
        wait_for_snapshot(&context, &reader).await;
        let own_reader = reader.clone();
        let Some(builder) = run_blocking(&context, move || own_reader.start_snapshot()).await? else { continue };
        let Some(id) = hash_snapshot(&context, builder).await? else { continue };
        if id.checkpoint.committee_epoch != services.config.get_committee_epoch() {
            continue;
        }
        let signature = services.config.signing_key.sign(&id.compute_signed_digest(&reader.get_committees()));
        let own_reader = reader.clone();
        run_blocking(&context, move || own_reader.record_signed_snapshot(id, signature)).await?;
        let signatures = BankSignatures::from_iter([(services.config.bank, signature)]);
        tokio::select! {
            biased;
            certified = collect_signatures(&context, &services, CertifiedSnapshot { id, signatures }) => {
                let reader = reader.clone();
                run_blocking(&context, move || reader.record_certified_snapshot(certified)).await?;
            }
            () = wait_for_snapshot(&context, &reader) => {}
        }
    }
}

async fn wait_for_snapshot(context: &impl Environment, reader: &Reader) {
    loop {
        context.sleep(POLL_INTERVAL).await;
        if reader.is_snapshot_due() {
            return;
        }
    }
}

/// Returns `None` if it meets damage, which is repaired before the next snapshot, or an unreachable archive or shard.
async fn hash_snapshot(context: &impl Environment, mut builder: SnapshotBuilder) -> Result<Option<SnapshotId>> {
    loop {
        let result;
        (result, builder) = run_blocking(context, move || (builder.run_step(), builder)).await;
        match result {
            Ok(None) => {}
            Err(
                StoreError::DamagedIndex { .. }
                | StoreError::DamagedHistory { .. }
                | StoreError::HistoryUnavailable { .. }
                | StoreError::ShardUnavailable { .. },
            ) => return Ok(None),
            result => return Ok(result?),
        }
    }
}

/// Adds the peers' signatures to `own` until there are five, or returns a peer's certificate of the same snapshot.
async fn collect_signatures<E: Environment>(
    context: &E,
    services: &Services<E>,
    mut own: CertifiedSnapshot,
) -> CertifiedSnapshot {
    let (committees, committee) = (&services.config.committees, services.config.get_committee());
    let mut statuses = poll_snapshot_statuses(context, services, POLL_INTERVAL / 2);
    while !own.signatures.has_quorum() {
        let Some((bank, status)) = statuses.next().await else { continue };
        if let Some(certified) = status.certified
            && certified.id.checkpoint == own.id.checkpoint
            && certified.verify(committees).is_ok()
        {
            if certified.id == own.id {
                return certified;
            }
            metrics::counter!(MISMATCH_METRIC).increment(1);
            tracing::error!(height = %own.id.checkpoint.height, "this bank's snapshot differs from the certified one");
            return std::future::pending().await;
        }
        if let Some((id, signature)) = status.signed
            && id == own.id
            && !own.signatures.0.contains_key(&bank)
            && committee.get_bank(bank).consensus_key.verify(&id.compute_signed_digest(committees), &signature)
        {
            own.signatures.0.insert(bank, signature);
        }
    }
    own
}
