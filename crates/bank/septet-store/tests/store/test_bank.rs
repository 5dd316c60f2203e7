//! One bank's store on an in-memory disk, with a block clock.

use crate::consortium::*;
use rand::SeedableRng;
use septet_crypto::{AccountId, AccountKey, Amount, BankId, OrderId};
use septet_escrow::{IdentityCiphertext, IdentityRecord};
use septet_ledger::{
    BankAction, CommitteeChain, Deposit, Genesis, Operation, Order, OrderAction, Registration, Rejection, Resolution,
    ResolutionAction, Sequence, SignedAction,
    execution::{Block, Outcome},
    view::TypedQuery,
};
use septet_store::{ExecutedBlock, MemoryDisk, Store, StoreError, StoreOptions};
use std::{ops::Range, sync::Arc, sync::LazyLock};

pub const BANK_1: BankId = BankId::ALL[0];
pub const BANK_2: BankId = BankId::ALL[1];

pub struct TestBank {
    pub genesis: Genesis,
    pub disk: MemoryDisk,
    pub store: Store,
}

impl TestBank {
    pub fn open(disk: MemoryDisk, genesis: &Genesis) -> Result<Self, StoreError> {
        let options = StoreOptions {
            snapshot_interval_bytes: 10_000,
            certified_snapshot_interval: 16,
            ..StoreOptions::deterministic()
        };
        let store = Store::open_on(Arc::new(disk.clone()), genesis.clone(), options)?;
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

    pub fn create_block(&self, delay_ms: u64, operations: Vec<Operation>) -> Block {
        let (height, time_ms) =
            (self.store.get_checkpoint().height + 1, self.store.get_checkpoint().time_ms + delay_ms);
        Block { height, time_ms, consensus_data: height.0.to_le_bytes().into(), operations }
    }

    /// Executes and certifies a block, `delay_ms` after the previous one.
    pub fn commit_block(&mut self, delay_ms: u64, operations: Vec<Operation>) -> ExecutedBlock {
        let executed = self.store.execute_blocks(vec![self.create_block(delay_ms, operations)]).unwrap().remove(0);
        self.store.get_reader().record_certified(certify_checkpoint(executed.checkpoint)).unwrap();
        executed
    }

    pub fn submit_operation(&mut self, operation: &Operation) -> Outcome {
        self.commit_block(1, vec![operation.clone()]).outcomes[0]
    }

    #[track_caller]
    pub fn assert_accepted(&mut self, operation: &Operation) -> Sequence {
        match self.submit_operation(operation) {
            Outcome::Accepted { sequence } => sequence,
            outcome => panic!("outcome is {outcome:?}, expected Accepted"),
        }
    }

    #[track_caller]
    pub fn assert_rejected(&mut self, operation: &Operation, expected: Rejection) {
        assert_eq!(self.submit_operation(operation), Outcome::Rejected(expected));
    }

    #[track_caller]
    pub fn run_query<Q: TypedQuery>(&self, query: Q) -> Q::Output {
        self.store.get_reader().run_query(query).unwrap()
    }

    pub fn compute_order_id(&self, operation: &Operation) -> OrderId {
        OrderId(operation.compute_id(&self.genesis.get_ledger_id()))
    }

    pub fn create_payment(&self, index: u64) -> Operation {
        Operation::Payment(create_payment_body(self.store.get_state(), index))
    }

    pub fn create_payments(&self, indexes: Range<u64>) -> Vec<Operation> {
        indexes.map(|index| self.create_payment(index)).collect()
    }

    /// Signs `action` for bank 1.
    pub fn sign_action(&self, action: BankAction) -> Operation {
        let key = derive_signing_key("approval", BANK_1);
        Operation::Bank(SignedAction::sign(&self.genesis.get_ledger_id(), BANK_1, action, &key))
    }

    pub fn encrypt_identity(&self, account_index: u64) -> IdentityCiphertext {
        let (escrow_key, ledger_id) =
            (self.store.get_state().parameters.escrow_key.unwrap(), self.genesis.get_ledger_id());
        let (record, mut rng) =
            (IdentityRecord::default(), rand_chacha::ChaCha20Rng::seed_from_u64(self.store.get_checkpoint().height.0));
        IdentityCiphertext::encrypt(&record, &escrow_key, ledger_id, derive_account(account_index), &mut rng).unwrap()
    }

    pub fn create_registration(&self, account_index: u64) -> Operation {
        let (account_key, identity) = (AccountKey(account_index.into()), self.encrypt_identity(account_index));
        self.sign_action(BankAction::Register(Box::new(Registration { account_key, identity })))
    }

    pub fn create_deposit(&self, account_index: u64, amount: Amount) -> Operation {
        let account_id = derive_account(account_index);
        let deposit_id = septet_crypto::hash_value("test/deposit", &(account_index, amount));
        self.sign_action(BankAction::Deposit(Deposit { deposit_id, account_id, amount }))
    }

    pub fn create_order(&self, case_number: u64, action: OrderAction) -> Order {
        create_order(&self.genesis, case_number, action)
    }

    pub fn create_freeze(&self, case_number: u64, account_indexes: impl IntoIterator<Item = u64>) -> Operation {
        let accounts = account_indexes.into_iter().map(derive_account).collect();
        Operation::Order(add_approvals(self.create_order(case_number, OrderAction::Freeze { accounts })))
    }

    pub fn create_unfreeze(&self, case_number: u64, freeze: &Operation) -> Operation {
        let action = OrderAction::Unfreeze { freeze_order_id: self.compute_order_id(freeze) };
        Operation::Order(add_approvals(self.create_order(case_number, action)))
    }

    /// The deadline differs at each height, which gives equal actions different ids.
    pub fn create_resolution(&self, action: ResolutionAction) -> Operation {
        let approval_deadline_ms = APPROVAL_DEADLINE_MS - self.store.get_checkpoint().height.0;
        Operation::Resolution(add_approvals(Resolution {
            ledger_id: self.genesis.get_ledger_id(),
            approval_deadline_ms,
            action,
        }))
    }
}

/// Returns an account of bank 1.
pub fn derive_account(index: u64) -> AccountId {
    AccountId::derive(&AccountKey(index.into()), BANK_1)
}

pub fn to_accepted(sequence: u64) -> Outcome {
    Outcome::Accepted { sequence: Sequence(sequence) }
}
