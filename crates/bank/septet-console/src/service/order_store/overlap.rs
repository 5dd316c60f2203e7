//! The index from targets, and from the cases of signed batches' rows, to the orders that name them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use septet_crypto::{Digest, OrderId};
use septet_evidence::holds::SignedBatch;
use septet_ledger::TargetLabel;

use super::{OrderStore, records::read_order};
use crate::{
    Result,
    matching::{SearchPattern, derive_identity_key},
    model::{OrderRecord, Overlap, Page, PageQuery, has_rows},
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

/// Returns the index key of `case_number`, which its punctuation and letter case do not change.
fn derive_case_index_key(key: &StorageKey, case_number: &str) -> [u8; 16] {
    let hash = key.hash_value("septet/console/row-case/v1", &derive_identity_key(case_number)).0;
    std::array::from_fn(|index| hash[index])
}

impl OrderStore {
    /// Returns the index keys of the cases that the rows of an order's signed batch name.
    fn list_case_keys(&self, order_id: OrderId) -> Result<BTreeSet<[u8; 16]>> {
        let order = self.load_proposal(order_id)?.proposal.order;
        if !has_rows(order.get_kind()) {
            return Ok(BTreeSet::new());
        }
        let document = self.load_document(order.document_hash)?;
        let batch = tokio::task::block_in_place(|| SignedBatch::from_bytes(&document)?.verify(&self.genesis));
        let case_numbers = batch.iter().flat_map(|batch| &batch.list.rows).filter_map(|row| row.case_number.as_ref());
        Ok(case_numbers.map(|case_number| derive_case_index_key(&self.storage.key, case_number)).collect())
    }

    pub(super) fn index_targets(&self, order_id: OrderId) -> Result<()> {
        let mut target_keys = derive_target_keys(&self.storage.key, &self.load_targets(order_id)?);
        target_keys.extend(self.list_case_keys(order_id)?);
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

    /// Marks all orders as unindexed if the index derives from another hashing key, as after the loss of that key.
    ///
    /// An index of release 0.2.0 has no key id, and can mix several keys. Its entries stay, so that searches are
    /// complete while the missing ones are added.
    fn reset_outdated_index(&self) -> Result<()> {
        let key_id = self.storage.key.hash_value(crate::storage::HASHING_KEY_ID_DOMAIN, &()).0;
        let sql = "SELECT key_id FROM target_index_key";
        let stored_ids: Vec<[u8; 32]> =
            self.storage.content.read(|connection| query_rows(connection, sql, (), |row| row.get(0)))?;
        if stored_ids == [key_id] {
            return Ok(());
        }
        self.storage.content.write(|connection| {
            if !stored_ids.is_empty() {
                tracing::warn!("indexing the targets of all orders again, because the hashing key has changed");
                connection.execute_batch("DELETE FROM target_index; DELETE FROM target_index_key")?;
            }
            connection.execute("INSERT OR IGNORE INTO unindexed_proposals SELECT order_id FROM proposals", ())?;
            Ok(connection.execute("INSERT INTO target_index_key VALUES (?)", [key_id]).map(drop)?)
        })
    }

    /// Returns each order that names any of `labels`, with the number that it names.
    pub fn count_shared_targets(&self, labels: &[TargetLabel]) -> Result<BTreeMap<OrderId, usize>> {
        self.count_shared_keys(&derive_target_keys(&self.storage.key, labels))
    }

    /// Returns the signed batches with a row of the case `case_number`.
    pub fn find_batches(&self, case_number: &str) -> Result<Vec<OrderId>> {
        Ok(self.count_shared_keys(&[derive_case_index_key(&self.storage.key, case_number)])?.into_keys().collect())
    }

    /// Returns the orders with the target or the row's case that `text` names.
    pub fn find_indexed_orders(&self, text: &str) -> Result<Vec<OrderId>> {
        let counts = self.count_shared_targets(&SearchPattern::from_text(text).list_targets())?;
        Ok(counts.into_keys().chain(self.find_batches(text)?).collect())
    }

    fn count_shared_keys(&self, target_keys: &[[u8; 16]]) -> Result<BTreeMap<OrderId, usize>> {
        self.storage.content.read(|connection| {
            let mut counts = BTreeMap::<i64, usize>::new();
            let mut find_numbers =
                connection.prepare_cached("SELECT proposal_number FROM target_index WHERE target_key = ?")?;
            for target_key in target_keys {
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

    /// Returns the newest orders that name any of `labels` or have the document.
    ///
    /// With `stored_order`, the lifts of the same freeze count too, and the order itself and that freeze do not.
    pub fn find_overlaps(
        &self,
        labels: &[TargetLabel],
        document_hash: Digest,
        stored_order: Option<&OrderRecord>,
    ) -> Result<Page<Overlap>> {
        let counts = self.count_shared_targets(labels)?;
        let freeze_id = stored_order.and_then(|order| order.lifts);
        let parameters = (
            serde_json::json!(Vec::from_iter(counts.keys())).to_string(),
            document_hash.to_string(),
            freeze_id.map(|id| id.to_string()),
            stored_order.map(|order| order.order_id.to_string()),
        );
        // Thousands of orders can share a document, so only indexes are read beyond the first page.
        let sql = "SELECT order_number FROM orders WHERE document_hash = ?2
                   UNION SELECT order_number FROM orders WHERE order_id IN (SELECT value FROM json_each(?1))
                   UNION SELECT order_number FROM orders WHERE lifts = ?3
                   EXCEPT SELECT order_number FROM orders WHERE order_id IN (?3, ?4)
                   ORDER BY 1 DESC";
        self.storage.records.read(|connection| {
            let numbers: Vec<i64> = query_rows(connection, sql, parameters, |row| row.get(0))?;
            let Page { items: numbers, total_count } = PageQuery::default().select_page(&numbers);
            let mut select_order = connection.prepare_cached("SELECT * FROM order_states WHERE order_number = ?")?;
            let read_overlap = |number| {
                let order = select_order.query_one([number], read_order)?;
                let is_equal_lift = freeze_id.is_some() && order.lifts == freeze_id;
                let target_count = counts.get(&order.order_id).copied().unwrap_or(0);
                let shared_target_count = if is_equal_lift { labels.len() } else { target_count };
                Ok(Overlap { shared_target_count, has_same_document: order.document_hash == document_hash, order })
            };
            Ok(Page { items: numbers.into_iter().map(read_overlap).collect::<Result<_>>()?, total_count })
        })
    }

    /// Adds the targets of a stored order to the index, in the background.
    pub fn start_indexing(self: &Arc<Self>, order_id: OrderId) {
        self.indexing_jobs.start_job(self, order_id);
    }

    pub fn resume_indexing(self: &Arc<Self>) -> Result<()> {
        self.reset_outdated_index()?;
        let sql = "SELECT order_id FROM unindexed_proposals";
        self.indexing_jobs.resume_jobs(self, &self.storage.content, sql, (), |row| row.parse_column("order_id"))
    }
}
