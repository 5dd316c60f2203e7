//! A small ledger with an escrow key, payments, a registration and an identify order.

use std::sync::{Arc, LazyLock};

use rand::SeedableRng as _;
use rand_chacha::ChaCha8Rng;
use septet_crypto::{AccountId, AccountKey, BankId};
use septet_escrow::{IdentityCiphertext, IdentityRecord};
use septet_fixtures::*;
use septet_ledger::{
    BankAction, Checkpoint, Disclosure, DisclosureTarget, Genesis, LedgerEntry, Operation, OrderAction, Recipients,
    Registration, SignedAction,
    execution::{Block, LedgerState},
};
use septet_store::{MemoryDisk, Reader, Store, StoreError, StoreOptions};

/// The home bank of the account, and the recipient of the order.
pub const BANK: BankId = BankId::ALL[0];

pub static GENESIS: LazyLock<Genesis> = LazyLock::new(|| create_genesis(None));
pub static LEDGER: LazyLock<Ledger> = LazyLock::new(Ledger::new);

pub struct Ledger {
    pub disk: MemoryDisk,
    pub reader: Reader,
    pub checkpoints: Vec<Checkpoint>,
    /// They start with the five dealings, and end with the registration and the order.
    pub entries: Vec<(LedgerEntry, Operation)>,
}

pub fn open_store(disk: MemoryDisk) -> Result<Store, StoreError> {
    let options = StoreOptions { snapshot_interval_bytes: 10_000, ..StoreOptions::deterministic() };
    Store::open_on(Arc::new(disk), GENESIS.clone(), options)
}

impl Ledger {
    fn new() -> Self {
        let disk = MemoryDisk::default();
        let store = &mut open_store(disk.clone()).expect("the disk is empty");
        let mut ledger = Self { disk, reader: store.get_reader(), checkpoints: Vec::new(), entries: Vec::new() };
        ledger.commit_block(create_initial_dealings(store.get_state()), store);
        for first_index in (0..40).step_by(4) {
            let create_payment = |index| Operation::Payment(create_payment_body(store.get_state(), index));
            ledger.commit_block((first_index..first_index + 4).map(create_payment).collect(), store);
        }
        ledger.commit_block(vec![create_registration(store.get_state())], store);
        let target =
            ledger.entries.last().and_then(|(entry, operation)| DisclosureTarget::from_operation(entry, operation));
        let disclosure = Disclosure::new(target.as_slice(), Recipients { banks: BankId::ALL.into(), court_key: None });
        let order = add_approvals(create_order(&GENESIS, 0, OrderAction::Identify(disclosure)));
        ledger.commit_block(vec![Operation::Order(order)], store);
        ledger
    }

    fn commit_block(&mut self, operations: Vec<Operation>, store: &mut Store) {
        let height = store.get_checkpoint().height + 1;
        let block =
            Block { height, time_ms: 1_000 * height.0, consensus_data: Vec::new(), operations: operations.clone() };
        let executed = store.execute_blocks(vec![block]).expect("the disk does not fail").remove(0);
        assert_eq!(executed.entries.len(), operations.len(), "outcomes are {:?}", executed.outcomes);
        self.reader.record_certified(certify_checkpoint(executed.checkpoint)).expect("the checkpoint is executed");
        self.checkpoints.push(executed.checkpoint);
        self.entries.extend(executed.entries.into_iter().zip(operations));
    }
}

fn create_registration(state: &LedgerState) -> Operation {
    let (account_key, ledger_id) = (AccountKey(1.into()), GENESIS.get_ledger_id());
    let escrow_key = state.parameters.escrow_key.expect("key generation is complete");
    let (account, rng) = (AccountId::derive(&account_key, BANK), &mut ChaCha8Rng::seed_from_u64(0));
    let identity = IdentityCiphertext::encrypt(&IdentityRecord::default(), &escrow_key, ledger_id, account, rng);
    let action =
        BankAction::Register(Box::new(Registration { account_key, identity: identity.expect("the record fits") }));
    Operation::Bank(SignedAction::sign(&ledger_id, BANK, action, &derive_signing_key("approval", BANK)))
}
