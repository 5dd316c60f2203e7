//! The index from targets to the orders that name them.

use std::collections::BTreeMap;

use septet_crypto::{Digest, OrderId};
use septet_ledger::TargetLabel;

use super::records::find_order;
use crate::{
    Result,
    model::{Overlap, Page, PageQuery},
    service::Console,
    storage::{RowExt as _, StorageKey, query_rows},
};

/// Keeps each transaction short, so that indexing a large order does not delay the storing of another.
const TARGETS_PER_TRANSACTION: usize = 20_000;
/// Payments in one aligned range of this many sequence numbers share a key prefix. An order on recent payments then
/// touches only their index pages, however large the index is.
const SEQUENCES_PER_PREFIX: u64 = 1 << 24;

/// Returns the index keys of `labels`, sorted. Each is 32 bits of prefix and 96 bits of the label's keyed hash.
fn derive_target_keys(key: &StorageKey, labels: &[TargetLabel]) -> Vec<[u8; 16]> {
    let derive_key = |label: &TargetLabel| {
        let range_index = match label {
            TargetLabel::Payment(reference) => Some(reference.sequence.0 / SEQUENCES_PER_PREFIX),
            TargetLabel::Account(_) => None,
        };
        let prefix = key.hash_value("septet/console/target-prefix/v1", &range_index).0;
        let hash = key.hash_value("septet/console/target/v1", label).0;
        std::array::from_fn(|index| if index < 4 { prefix[index] } else { hash[index] })
    };
    tokio::task::block_in_place(|| {
        let mut keys: Vec<_> = labels.iter().map(derive_key).collect();
        keys.sort_unstable_by_key(|&key| u128::from_be_bytes(key));
        keys
    })
}

impl Console {
    pub(in crate::service) fn index_targets(&self, order_id: OrderId) -> Result<()> {
        let target_keys = derive_target_keys(&self.storage.key, &self.load_targets(order_id)?);
        let (mut chunks, order_id) = (target_keys.chunks(TARGETS_PER_TRANSACTION), order_id.to_string());
        loop {
            let (chunk, is_last_chunk) = (chunks.next().unwrap_or_default(), chunks.len() == 0);
            self.storage.content.write(|connection| {
                let number: i64 = connection.query_one(
                    "SELECT proposal_number FROM proposals WHERE order_id = ?",
                    [&order_id],
                    |row| row.get(0),
                )?;
                let mut insert = connection.prepare_cached("INSERT OR IGNORE INTO target_index VALUES (?, ?)")?;
                for target_key in chunk {
                    insert.execute((target_key, number))?;
                }
                Ok(connection
                    .execute("DELETE FROM unindexed_proposals WHERE order_id = ? AND ?", (&order_id, is_last_chunk))?)
            })?;
            if is_last_chunk {
                return Ok(());
            }
        }
    }

    /// Returns each order that names any of `labels`, with the number that it names.
    pub(super) fn count_shared_targets(&self, labels: &[TargetLabel]) -> Result<BTreeMap<OrderId, usize>> {
        self.storage.content.read(|connection| {
            let mut counts = BTreeMap::<i64, usize>::new();
            let mut find_numbers =
                connection.prepare_cached("SELECT proposal_number FROM target_index WHERE target_key = ?")?;
            for target_key in derive_target_keys(&self.storage.key, labels) {
                for number in find_numbers.query_map([target_key], |row| row.get(0))? {
                    *counts.entry(number?).or_default() += 1;
                }
            }
            let mut find_id = connection.prepare_cached("SELECT order_id FROM proposals WHERE proposal_number = ?")?;
            counts
                .into_iter()
                .map(|(number, count)| Ok((find_id.query_one([number], |row| row.parse_column("order_id"))?, count)))
                .collect()
        })
    }

    pub(super) fn find_overlaps(&self, labels: &[TargetLabel], document_hash: Digest) -> Result<Page<Overlap>> {
        Ok(PageQuery::default().select_page(&self.list_overlaps(labels, document_hash)?))
    }

    /// Returns the orders that name any of `labels` or have the document, the latest served first.
    pub(super) fn list_overlaps(&self, labels: &[TargetLabel], document_hash: Digest) -> Result<Vec<Overlap>> {
        let mut counts = self.count_shared_targets(labels)?;
        self.storage.records.read(|connection| {
            let sql = "SELECT order_id FROM orders WHERE document_hash = ?";
            for order_id in
                query_rows(connection, sql, [document_hash.to_string()], |row| row.parse_column("order_id"))?
            {
                counts.entry(order_id).or_default();
            }
            let mut overlaps = Vec::new();
            for (order_id, shared_target_count) in counts {
                if let Some(order) = find_order(connection, order_id)? {
                    overlaps.push(Overlap {
                        shared_target_count,
                        has_same_document: order.document_hash == document_hash,
                        order,
                    });
                }
            }
            overlaps.sort_by_key(|overlap| std::cmp::Reverse(overlap.order.served_ms));
            Ok(overlaps)
        })
    }
}
