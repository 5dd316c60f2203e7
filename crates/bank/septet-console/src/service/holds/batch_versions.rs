//! Recognizes a batch that its court has signed in two format versions. The files differ, but are one instruction.

use septet_crypto::{Digest, encode};
use septet_evidence::holds::SignedBatch;
use septet_ledger::OrderKind;

use super::Holds;
use crate::{Result, model::OrderRecord, service::order_store::read_order, storage::query_rows};

impl Holds {
    /// Lists the valid orders of `kind`, `case_number` and `deadline_ms` whose batch is another file than the one with
    /// `document_hash`, and has its content. `load_batch` returns that file, and is called only if there is a candidate.
    pub(super) fn list_other_version_orders(
        &self,
        (kind, case_number, deadline_ms): (OrderKind, &str, u64),
        document_hash: Digest,
        load_batch: impl FnOnce() -> Result<Vec<u8>>,
    ) -> Result<Vec<OrderRecord>> {
        let sql = "SELECT * FROM order_states WHERE kind = ? AND case_number = ? AND deadline_ms = ?
                       AND document_hash != ? AND batch_key NOTNULL AND target_error IS NULL ORDER BY order_number";
        let parameters = (kind.to_string(), case_number, deadline_ms, document_hash.to_string());
        let candidates = self.storage.records.read(|connection| query_rows(connection, sql, parameters, read_order))?;
        let mut orders = Vec::new();
        if !candidates.is_empty() {
            let encode_content = |file: Vec<u8>| SignedBatch::from_bytes(&file).map(|batch| encode(&batch.content));
            let content = encode_content(load_batch()?)?;
            for order in candidates {
                if encode_content(self.order_store.load_document(order.document_hash)?)? == content {
                    orders.push(order);
                }
            }
        }
        Ok(orders)
    }
}
