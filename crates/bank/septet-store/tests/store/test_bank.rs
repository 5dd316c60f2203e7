//! One bank's store on an in-memory disk, with a block clock.

use crate::consortium::*;
pub use septet_fixtures::{BANK_1, TestLedger, derive_account, to_accepted};
use septet_ledger::{
    CommitteeChain, Genesis, Operation, Sequence,
    execution::{LedgerState, Outcome},
    view::{GetEntries, TypedQuery},
};
use septet_store::{Disk, ExecutedBlock, MemoryDisk, Store, StoreError, StoreOptions};
use std::sync::{Arc, LazyLock};

pub struct TestBank {
    pub genesis: Genesis,
    pub disk: MemoryDisk,
    pub store: Store,
}

impl TestBank {
    pub fn open(disk: MemoryDisk, genesis: &Genesis) -> Result<Self, StoreError> {
        Self::open_through(Arc::new(disk.clone()), disk, genesis)
    }

    /// Opens the store on `access`, which must read and write `disk`.
    pub fn open_through(access: Arc<dyn Disk>, disk: MemoryDisk, genesis: &Genesis) -> Result<Self, StoreError> {
        let options = StoreOptions {
            snapshot_interval_bytes: 10_000,
            certified_snapshot_interval: 16,
            ..StoreOptions::deterministic()
        };
        let store = Store::open_on(access, genesis.clone(), options)?;
        Ok(Self { genesis: genesis.clone(), disk, store })
    }

    pub fn at_genesis() -> Self {
        Self::open(MemoryDisk::default(), &create_genesis(None)).unwrap()
    }

    /// Returns a bank at height 1 and time 1,000, whose five entries have completed key generation.
    pub fn with_escrow_key() -> Self {
        static BANK: LazyLock<TestBank> = LazyLock::new(|| {
            let mut bank = TestBank::at_genesis();
            bank.generate_escrow_key();
            bank
        });
        BANK.restart_copy()
    }

    pub fn generate_escrow_key(&mut self) {
        self.commit_block(1_000, create_initial_dealings(self.store.get_state()));
    }

    pub fn get_committees(&self) -> CommitteeChain {
        self.store.get_reader().get_committees()
    }

    pub fn restart_copy(&self) -> Self {
        Self::open(self.disk.copy_after_process_crash(), &self.genesis).unwrap()
    }

    /// Executes and certifies a block, `delay_ms` after the previous one.
    pub fn commit_block(&mut self, delay_ms: u64, operations: Vec<Operation>) -> ExecutedBlock {
        let executed = self.store.execute_blocks(vec![self.create_block(delay_ms, operations)]).unwrap().remove(0);
        self.store.get_reader().record_certified(certify_checkpoint(executed.checkpoint)).unwrap();
        executed
    }

    #[track_caller]
    pub fn run_query<Q: TypedQuery>(&self, query: Q) -> Q::Output {
        self.store.get_reader().run_query(query).unwrap()
    }
}

impl TestLedger for TestBank {
    fn get_genesis(&self) -> &Genesis {
        &self.genesis
    }

    fn get_state(&self) -> &LedgerState {
        self.store.get_state()
    }

    fn get_operation(&self, sequence: Sequence) -> Operation {
        self.run_query(GetEntries { sequences: vec![sequence], certified_checkpoint: None }).entries.remove(0).operation
    }

    fn submit_operation(&mut self, operation: &Operation) -> Outcome {
        self.commit_block(1, vec![operation.clone()]).outcomes[0]
    }
}
