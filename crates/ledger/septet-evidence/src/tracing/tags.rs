//! Finds the operations of many subaccounts and months by their tags, with one lookup for all in each round.

use super::Tracer;
use crate::LedgerSource;
use crate::collector::run_on_pool;
use anyhow::{Result, ensure};
use septet_crypto::{AccountId, Month, Subaccount, TracingKey};
use septet_ledger::Sequence;
use septet_ledger::view::{FindTags, MAX_QUERY_ITEMS};
use septet_link::Environment;
use std::sync::Arc;

/// The index of an operation within its month has 48 bits.
const MAX_CHAIN_LENGTH: u64 = 1 << 48;

/// The operations of one subaccount in one month. Their indexes start at 0 and have no gap.
#[derive(Clone)]
pub(super) struct Chain {
    pub account: AccountId,
    pub month: Month,
    pub subaccount: Subaccount,
    pub key: Arc<TracingKey>,
}

/// The operations of a chain that precede a sequence number.
#[derive(Clone, Copy, Default)]
pub(super) struct ChainPrefix {
    pub length: u64,
    pub last_sequence: Option<Sequence>,
}

impl<E: Environment, L: LedgerSource> Tracer<'_, E, L> {
    /// Returns the entry of the operation at each index of a chain.
    pub(super) async fn find_operations(&self, operations: &[(&Chain, u64)]) -> Result<Vec<Option<Sequence>>> {
        let mut sequences = Vec::with_capacity(operations.len());
        for page in operations.chunks(MAX_QUERY_ITEMS) {
            let inputs =
                Vec::from_iter(page.iter().map(|(chain, index)| (chain.key.clone(), chain.subaccount, *index)));
            let derive_tags = move || {
                TracingKey::derive_tags(inputs.iter().map(|(key, subaccount, index)| (&**key, *subaccount, *index)))
            };
            let tags = run_on_pool(self.context, derive_tags).await;
            sequences.extend(self.query_list(FindTags(tags), page.len()).await?);
        }
        Ok(sequences)
    }

    /// Finds the prefix of each chain before `end` by an exponential search, so a long chain takes few lookups.
    pub(super) async fn find_prefixes(&self, chains: &[Chain], end: Sequence) -> Result<Vec<ChainPrefix>> {
        let mut prefixes = vec![ChainPrefix::default(); chains.len()];
        // Each search has the index of its chain, and the lowest index that is known to be absent.
        let mut searches = Vec::from_iter((0..chains.len()).map(|chain_index| (chain_index, None::<u64>)));
        while !searches.is_empty() {
            let probes = Vec::from_iter(searches.iter().map(|&(chain_index, absent_index)| {
                let length = prefixes[chain_index].length;
                (&chains[chain_index], absent_index.map_or(2 * length, |absent_index| length.midpoint(absent_index)))
            }));
            let sequences = self.find_operations(&probes).await?;
            for (((chain_index, absent_index), (_, index)), sequence) in searches.iter_mut().zip(probes).zip(sequences)
            {
                match sequence.filter(|sequence| *sequence < end) {
                    None => *absent_index = Some(index),
                    last_sequence => {
                        ensure!(index < MAX_CHAIN_LENGTH, "the validator has a tag with index {index}");
                        prefixes[*chain_index] = ChainPrefix { length: index + 1, last_sequence };
                    }
                }
            }
            searches.retain(|&(chain_index, absent_index)| absent_index != Some(prefixes[chain_index].length));
        }
        Ok(prefixes)
    }
}
