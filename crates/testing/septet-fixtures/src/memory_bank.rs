//! One bank's executor, with its index and its blocks in memory.

use crate::{TestLedger, create_genesis, create_initial_dealings};
use septet_crypto::{Nullifier, decode, encode};
use septet_ledger::{
    Genesis, GenesisContent, Operation, RuleVersion, Sequence,
    execution::{Block, BlockResult, Executor, IndexKey, LedgerState, OperationSource, Outcome, Verification},
};
use std::collections::BTreeMap;

pub struct MemoryBank {
    pub genesis: Genesis,
    executor: Executor,
    index: BTreeMap<IndexKey, Sequence>,
    results: Vec<BlockResult>,
}

impl MemoryBank {
    pub fn at_genesis(format_version: RuleVersion) -> Self {
        let content = GenesisContent { format_version, ..(*create_genesis(None)).clone() };
        let genesis = Genesis::try_from(content).unwrap();
        let executor = Executor::new(genesis.clone(), Default::default());
        Self { genesis, executor, index: BTreeMap::new(), results: Vec::new() }
    }

    /// Returns a bank at height 1 and time 1,000, whose five entries have completed key generation.
    pub fn with_escrow_key(format_version: RuleVersion) -> Self {
        let mut bank = Self::at_genesis(format_version);
        bank.commit_block(1_000, create_initial_dealings(bank.get_state()));
        bank
    }

    /// Executes a block, `delay_ms` after the previous one.
    pub fn commit_block(&mut self, delay_ms: u64, operations: Vec<Operation>) -> BlockResult {
        self.execute_block(self.create_block(delay_ms, operations), Verification::Full)
    }

    fn execute_block(&mut self, block: Block, verification: Verification) -> BlockResult {
        let result = self.executor.execute_block(block, &self.index, verification).unwrap();
        self.index.extend(result.keys.iter().copied());
        self.results.push(result.clone());
        result
    }

    pub fn find_spender(&self, nullifier: &Nullifier) -> Option<Sequence> {
        self.index.get(&IndexKey::from_nullifier(nullifier)).copied()
    }

    /// Does what a store does at a restart: it replays the recorded blocks, and resumes from an encoded snapshot.
    pub fn restart_copy(&self) -> Self {
        let mut copy = Self::at_genesis(self.genesis.format_version);
        for result in &self.results {
            let replayed = copy.execute_block(result.recorded_block.clone(), Verification::Recorded);
            assert_eq!(replayed.checkpoint, result.checkpoint);
        }
        let snapshot = decode(&encode(&copy.executor.to_snapshot())).unwrap();
        Self { executor: Executor::from_snapshot(self.genesis.clone(), snapshot), ..copy }
    }
}

impl TestLedger for MemoryBank {
    fn get_genesis(&self) -> &Genesis {
        &self.genesis
    }

    fn get_state(&self) -> &LedgerState {
        self.executor.get_state()
    }

    fn get_operation(&self, sequence: Sequence) -> Operation {
        let result = self.results.iter().find(|result| sequence.0 < result.checkpoint.entry_count).unwrap();
        match &result.entries.iter().find(|item| item.entry.sequence == sequence).unwrap().source {
            OperationSource::Block(index) => result.recorded_block.operations[*index].clone(),
            OperationSource::Queue(operation) => Operation::clone(operation),
        }
    }

    fn submit_operation(&mut self, operation: &Operation) -> Outcome {
        self.commit_block(1, vec![operation.clone()]).outcomes[0]
    }
}
