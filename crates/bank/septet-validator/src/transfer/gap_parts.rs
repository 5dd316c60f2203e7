//! Downloads the parts of a gap that are copied instead of executed. Three peers give each one's hash, and one its bytes.

use std::pin::pin;

use anyhow::Result;
use futures::{StreamExt as _, stream};
use septet_crypto::encode;
use septet_ledger::view::{GapPartKind, GapQuery, GetSnapshotPart};
use septet_link::Environment;
use septet_store::{Backfill, ImportError};

use super::{parts::fetch_equal_parts, sources::Sources};
use crate::{Services, background::run_in_background};

/// The number of parts that are requested together.
const PREFETCH_COUNT: u64 = 6;
/// A part whose hash is known is requested this often before its hash is requested again.
const MAX_BODY_ATTEMPTS: usize = 6;
const MAX_SPAN: u64 = 1 << 14;

pub(super) struct PartDownloads<'a, E> {
    context: &'a E,
    services: &'a Services<E>,
    sources: Sources<E>,
    /// By [`GapPartKind`], the number of segments or blocks in each query. It adapts to what fits one answer.
    spans: [u64; 2],
}

impl<'a, E: Environment> PartDownloads<'a, E> {
    pub fn new(context: &'a E, services: &'a Services<E>) -> Self {
        Self { context, services, sources: Sources::new(services), spans: [1; 2] }
    }

    /// Imports the next parts of `kind`. Returns false if no three peers agree on even the next segment or block.
    pub async fn import_parts(&mut self, kind: GapPartKind, mut backfill: Backfill) -> Result<(bool, Backfill)> {
        let (first_index, span) = (backfill.get_next_index(kind), self.spans[kind as usize]);
        let starts = (0..if span == 1 { 1 } else { PREFETCH_COUNT }).map(|index| first_index + index * span);
        let queries = Vec::from_iter(starts.map(|start| backfill.create_part_query(kind, start..start + span)));
        let mut next_span = MAX_SPAN.min(span + span.div_ceil(2));
        {
            let answers = stream::iter(queries).map(|query| self.fetch_answer(query));
            let mut answers = pin!(answers.buffered(PREFETCH_COUNT as usize));
            while let Some(answer) = answers.next().await {
                let Some((query, answer)) = answer? else {
                    next_span = span.div_ceil(4);
                    break;
                };
                let indexes = query.indexes.clone();
                let result;
                (result, backfill) =
                    run_in_background(self.context, move || (backfill.import_part(&query, &answer), backfill)).await;
                match result {
                    Ok(_) => {}
                    Err(ImportError::Store(error)) => return Err(error.into()),
                    Err(error) => tracing::error!(%error, "three banks agree on history that is not certified"),
                }
                let imported_count = backfill.get_next_index(kind).saturating_sub(indexes.start);
                if imported_count < span {
                    next_span = (imported_count - imported_count / 4).max(1);
                    break;
                }
            }
        }
        self.spans[kind as usize] = next_span;
        Ok((span > 1 || backfill.get_next_index(kind) > first_index, backfill))
    }

    /// Returns the answer whose hash three peers give.
    async fn fetch_answer(&self, query: GapQuery) -> Result<Option<(GapQuery, Vec<u8>)>> {
        let hash_query = GetSnapshotPart::GapPartHash(query.clone());
        let Some(expected_hash) = fetch_equal_parts(&self.services.peers, hash_query).await else { return Ok(None) };
        for _ in 0..MAX_BODY_ATTEMPTS {
            let body_query = GetSnapshotPart::GapPart(query.clone());
            let Some((bank, answer)) = self.sources.fetch_answer(self.context, body_query, None).await else {
                continue;
            };
            let (hash, answer) = run_in_background(self.context, || (GapQuery::hash_answer(&answer), answer)).await;
            if encode(&hash) == expected_hash {
                return Ok(Some((query, answer)));
            }
            // A bank with another `segment_size` is honest, so no difference is reported as misbehavior.
            tracing::warn!(%bank, ?query.kind, "a bank's part of the history differs from that of three others");
            self.sources.postpone_bank(bank);
        }
        Ok(None)
    }
}
