//! Answers queries from entries that other banks have proven, while this bank cannot read its own.

use super::{
    Reader,
    view::{CertifiedView, ReadResult},
};
use septet_ledger::{
    Sequence,
    execution::{IndexKey, KeyOrigin},
    view::{
        CommittedOperation, FindOperations, FindRegistrations, GetOrder, GetOrderOutcomes, GetWalletOperation, Query,
        QueryError, QueryResult, ResolveReferences,
    },
};

impl Reader {
    /// Returns the entries that [`Self::answer_with_entries`] needs for `query`, in ascending order.
    ///
    /// Returns `None` if the query needs more of the history than single entries.
    pub fn list_required_entries(&self, query: &Query) -> Result<Option<Vec<Sequence>>, QueryError> {
        let _guard = self.start_query()?;
        self.get_view()?.list_required_entries(query).map_err(|error| self.convert_error(error))
    }

    /// Returns the error for a `query` that has failed with [`QueryError::HistoryUnavailable`].
    ///
    /// It names the gap, unless the query needs only entries outside it. For an audit or a ceremony, it else names the
    /// archived history.
    pub fn diagnose_unavailable_history(&self, query: &Query) -> QueryError {
        let missing = self.get_tables().entries.get_missing_indexes();
        let is_outside_gap = |sequences: Vec<Sequence>| !sequences.iter().any(|sequence| missing.contains(&sequence.0));
        if missing.is_empty() && self.has_archived_history() && reads_whole_history(query) {
            let archive = &self.get_tables().archive;
            return QueryError::ArchiveUnavailable {
                entry_count: archive.count_entries(),
                last_height: archive.get_height(),
            };
        }
        if missing.is_empty() || self.list_required_entries(query).ok().flatten().is_some_and(is_outside_gap) {
            return QueryError::HistoryUnavailable;
        }
        QueryError::HistoryIncomplete {
            first_sequence: Sequence(missing.start),
            last_sequence: Sequence(missing.end - 1),
        }
    }

    /// Like [`Self::answer`], but it reads none of `entries` from the store. The caller must have verified them.
    pub fn answer_with_entries(
        &self,
        query: Query,
        entries: Vec<CommittedOperation>,
    ) -> Result<QueryResult, QueryError> {
        let _guard = self.start_query()?;
        let fetched_entries = entries.into_iter().map(|entry| (entry.certificate.entry.sequence, entry)).collect();
        let view = CertifiedView { fetched_entries, ..CertifiedView::clone(&*self.get_view()?) };
        view.answer_query(query).map_err(|error| self.convert_error(error))
    }
}

fn reads_whole_history(query: &Query) -> bool {
    matches!(
        query,
        Query::GetBlocks(_)
            | Query::ListCheckpoints(_)
            | Query::ListEntries(_)
            | Query::ListBookEntries(_)
            | Query::HashEntries(_)
            | Query::ListCeremonyEntries(_)
    )
}

impl CertifiedView {
    fn list_required_entries(&self, query: &Query) -> ReadResult<Option<Vec<Sequence>>> {
        let find_entries = |keys: Vec<IndexKey>| -> ReadResult<Vec<Sequence>> {
            Ok(self.find_keys(keys)?.into_iter().flatten().filter_map(KeyOrigin::to_sequence).collect())
        };
        let mut sequences = match query {
            Query::FindOperations(FindOperations(ids)) => {
                find_entries(ids.iter().map(IndexKey::from_operation_id).collect())?
            }
            Query::FindRegistrations(FindRegistrations(accounts)) => {
                find_entries(accounts.iter().map(IndexKey::from_account).collect())?
            }
            Query::GetOrder(GetOrder(order_id)) => Vec::from_iter(self.find_order_sequence(*order_id)),
            Query::GetOrderOutcomes(GetOrderOutcomes(order_id)) => {
                Vec::from_iter(self.find_order_sequence(*order_id).map(|sequence| Sequence(sequence.0 + 1)))
            }
            Query::GetWalletOperation(GetWalletOperation(sequence)) => vec![*sequence],
            Query::GetDirectory(_) => {
                Vec::from_iter(self.state.extension.directory_entry.map(|(_, sequence)| sequence))
            }
            Query::ResolveReferences(ResolveReferences(references)) => {
                references.iter().map(|reference| reference.sequence).collect()
            }
            _ => return Ok(None),
        };
        sequences.retain(|&sequence| self.is_certified(sequence));
        sequences.sort_unstable();
        sequences.dedup();
        Ok(Some(sequences))
    }
}
