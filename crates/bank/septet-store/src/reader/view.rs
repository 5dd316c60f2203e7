//! The ledger as of one certified checkpoint, and the reads that several queries share.
//!
//! A query reads entries on its caller's thread, so that execution does not wait behind it in the thread pool.

use crate::{StoreError, streams::MerkleLog, tables::Tables};
use septet_crypto::Digest;
use septet_ledger::{
    CertifiedCheckpoint, CommitCertificate, LedgerEntry, Operation, Sequence,
    execution::{IndexKey, KeyOrigin, LedgerIndex, LedgerState},
    view::{CommittedOperation, MAX_QUERY_ITEMS, Query, QueryError, QueryResult, TypedQuery},
};
use std::collections::HashMap;

#[derive(Clone)]
pub(super) struct CertifiedView {
    pub tables: std::sync::Arc<Tables>,
    pub certified_checkpoint: CertifiedCheckpoint,
    pub state: LedgerState,
    /// Verified entries from other banks, which take the place of the stored ones.
    pub fetched_entries: HashMap<Sequence, CommittedOperation>,
}

#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub(super) enum ReadError {
    Query(#[from] QueryError),
    Store(#[from] StoreError),
}

pub(super) type ReadResult<T> = Result<T, ReadError>;

/// The implementation of one query.
pub(super) trait Answer: TypedQuery {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<Self::Output>;
}

impl CertifiedView {
    pub fn answer_query(&self, query: Query) -> ReadResult<QueryResult> {
        match query {
            Query::GetStatus(query) => self.wrap_answer(query),
            Query::GetTile(query) => self.wrap_answer(query),
            Query::GetBucket(query) => self.wrap_answer(query),
            Query::GetBucketKeys(query) => self.wrap_answer(query),
            Query::GetPaymentKeys(query) => self.wrap_answer(query),
            Query::GetNoteOperations(query) => self.wrap_answer(query),
            Query::GetNotePosition(query) => self.wrap_answer(query),
            Query::GetFirstNotePosition(query) => self.wrap_answer(query),
            Query::FindOpenings(query) => self.wrap_answer(query),
            Query::FindTags(query) => self.wrap_answer(query),
            Query::FindLeafOrigins(query) => self.wrap_answer(query),
            Query::CountEntriesBefore(query) => self.wrap_answer(query),
            Query::GetFreezeUpdate(query) => self.wrap_answer(query),
            Query::FindHolds(query) => self.wrap_answer(query),
            Query::ListQueuedOrders(query) => self.wrap_answer(query),
            Query::GetHoldTotals(query) => self.wrap_answer(query),
            Query::GetInquiryId(query) => self.wrap_answer(query),
            Query::GetOrderOutcomes(query) => self.wrap_answer(query),
            Query::ListFreezeChanges(query) => self.wrap_answer(query),
            Query::GetFreezeExcerpt(query) => self.wrap_answer(query),
            Query::FindPayment(query) => self.wrap_answer(query),
            Query::GetWalletOperation(query) => self.wrap_answer(query),
            Query::GetDirectory(query) => self.wrap_answer(query),
            Query::CheckPayments(query) => self.wrap_answer(query),
            Query::FindOperations(query) => self.wrap_answer(query),
            Query::GetOrder(query) => self.wrap_answer(query),
            Query::GetKeyState(query) => self.wrap_answer(query),
            Query::GetMonthKeys(query) => self.wrap_answer(query),
            Query::GetMonthSchedule(query) => self.wrap_answer(query),
            Query::ResolveReferences(query) => self.wrap_answer(query),
            Query::FindAccounts(query) => self.wrap_answer(query),
            Query::FindRegistrations(query) => self.wrap_answer(query),
            Query::ListOrders(query) => self.wrap_answer(query),
            Query::ListFreezes(query) => self.wrap_answer(query),
            Query::ListResolutions(query) => self.wrap_answer(query),
            Query::ListBlames(query) => self.wrap_answer(query),
            Query::ListBankActions(query) => self.wrap_answer(query),
            Query::ListBookEntries(query) => self.wrap_answer(query),
            Query::GetIssuance(query) => self.wrap_answer(query),
            Query::GetRules(query) => self.wrap_answer(query),
            Query::GetCourtKeys(query) => self.wrap_answer(query),
            Query::GetCircuitHistory(query) => self.wrap_answer(query),
            Query::ListCeremonyEntries(query) => self.wrap_answer(query),
            Query::GetEntries(query) => self.wrap_answer(query),
            Query::ListEntries(query) => self.wrap_answer(query),
            Query::HashEntries(query) => self.wrap_answer(query),
            Query::ListCheckpoints(query) => self.wrap_answer(query),
            Query::GetBlocks(query) => self.wrap_answer(query),
            Query::GetSnapshotStatus(query) => self.wrap_answer(query),
            Query::GetSnapshotPart(query) => self.wrap_answer(query),
            Query::GetCommitteeChanges(query) => self.wrap_answer(query),
        }
    }

    fn wrap_answer<Q: Answer>(&self, query: Q) -> ReadResult<QueryResult> {
        query.compute_answer(self).map(Q::wrap_output)
    }

    pub fn is_certified(&self, sequence: Sequence) -> bool {
        sequence.0 < self.state.checkpoint.entry_count
    }

    /// Looks up `keys`, treating those of entries after the checkpoint as absent.
    pub fn find_keys(&self, keys: impl IntoIterator<Item = IndexKey>) -> ReadResult<Vec<Option<KeyOrigin>>> {
        let is_certified = |origin: &KeyOrigin| origin.to_sequence().is_none_or(|sequence| self.is_certified(sequence));
        let origins = self.tables.find_keys(&Vec::from_iter(keys))?;
        Ok(origins.into_iter().map(|origin| origin.filter(is_certified)).collect())
    }

    pub fn build_certificate(&self, entry: LedgerEntry) -> ReadResult<CommitCertificate> {
        let get_node = create_node_reader(&self.tables, MerkleLog::Ledger);
        let path = self.state.ledger.to_path_builder().build_path(entry.sequence.0, get_node)?;
        Ok(CommitCertificate { entry, path, certified_checkpoint: self.certified_checkpoint.clone() })
    }

    pub fn read_operation(&self, sequence: Sequence) -> ReadResult<(LedgerEntry, Operation)> {
        if let Some(CommittedOperation { operation, certificate }) = self.fetched_entries.get(&sequence) {
            return Ok((certificate.entry, operation.clone()));
        }
        let stored = self.tables.read_entry(sequence)?;
        Ok((stored.entry, stored.operation))
    }

    pub fn read_committed_operation(&self, sequence: Sequence) -> ReadResult<CommittedOperation> {
        if let Some(fetched) = self.fetched_entries.get(&sequence) {
            return Ok(fetched.clone());
        }
        let stored = self.tables.read_entry(sequence)?;
        Ok(CommittedOperation { operation: stored.operation, certificate: self.build_certificate(stored.entry)? })
    }
}

/// Returns `get_node(level, index)` for a Merkle log. It reads each node once, since paths share their upper nodes.
pub(super) fn create_node_reader(
    tables: &Tables,
    log: MerkleLog,
) -> impl FnMut(u32, u64) -> Result<Digest, StoreError> {
    let mut cache = HashMap::new();
    move |level, index| {
        if let Some(&node) = cache.get(&(level, index)) {
            return Ok(node);
        }
        let node = tables.read_node(log, level, index)?;
        cache.insert((level, index), node);
        Ok(node)
    }
}

pub(super) fn require_valid(is_valid: bool, describe_cause: impl FnOnce() -> String) -> Result<(), QueryError> {
    if is_valid { Ok(()) } else { Err(QueryError::Invalid(describe_cause())) }
}

pub(super) fn require_certified(is_certified: bool) -> Result<(), QueryError> {
    if is_certified { Ok(()) } else { Err(QueryError::NotCertified) }
}

pub(super) fn check_item_count(item_count: usize) -> Result<(), QueryError> {
    require_valid(item_count <= MAX_QUERY_ITEMS, || {
        format!("it has {item_count} items, expected at most {MAX_QUERY_ITEMS}")
    })
}
