//! The operations and assertions of tests that execute blocks, whatever keeps the ledger.

use crate::*;
use rand::SeedableRng as _;
use septet_crypto::{AccountId, AccountKey, Amount, BankId, OrderId};
use septet_escrow::{DecryptionKey, IdentityCiphertext, IdentityRecord, KeyShare};
use septet_ledger::{
    BankAction, Deposit, Genesis, Height, Operation, Order, OrderAction, Registration, Rejection, Resolution,
    ResolutionAction, RuleVersion, Sequence, SignedAction,
    execution::{Block, CompletedEpoch, LedgerState, Outcome},
};
use std::ops::Range;

pub const BANK_1: BankId = BankId::ALL[0];
pub const BANK_2: BankId = BankId::ALL[1];

/// One bank's copy of a ledger whose genesis has the keys of these fixtures.
pub trait TestLedger {
    fn get_genesis(&self) -> &Genesis;

    /// Returns the state after the last block.
    fn get_state(&self) -> &LedgerState;

    /// Returns the committed operation at `sequence`.
    fn get_operation(&self, sequence: Sequence) -> Operation;

    /// Commits a block with only `operation`, 1 ms after the previous one.
    fn submit_operation(&mut self, operation: &Operation) -> Outcome;

    fn create_block(&self, delay_ms: u64, operations: Vec<Operation>) -> Block {
        let (height, time_ms) =
            (self.get_state().checkpoint.height + 1, self.get_state().checkpoint.time_ms + delay_ms);
        Block { height, time_ms, consensus_data: height.0.to_le_bytes().into(), operations }
    }

    #[track_caller]
    fn assert_accepted(&mut self, operation: &Operation) -> Sequence {
        match self.submit_operation(operation) {
            Outcome::Accepted { sequence } => sequence,
            outcome => panic!("outcome is {outcome:?}, expected Accepted"),
        }
    }

    #[track_caller]
    fn assert_rejected(&mut self, operation: &Operation, expected: Rejection) {
        assert_eq!(self.submit_operation(operation), Outcome::Rejected(expected));
    }

    fn compute_order_id(&self, operation: &Operation) -> OrderId {
        OrderId(operation.compute_id(&self.get_genesis().get_ledger_id()))
    }

    fn create_payment(&self, index: u64) -> Operation {
        Operation::Payment(create_payment_body(self.get_state(), index))
    }

    fn create_payments(&self, indexes: Range<u64>) -> Vec<Operation> {
        indexes.map(|index| self.create_payment(index)).collect()
    }

    /// Signs `action` for bank 1.
    fn sign_action(&self, action: BankAction) -> Operation {
        let key = derive_signing_key("approval", BANK_1);
        Operation::Bank(SignedAction::sign(&self.get_genesis().get_ledger_id(), BANK_1, action, &key))
    }

    fn encrypt_identity(&self, account_index: u64) -> IdentityCiphertext {
        self.encrypt_identity_of(derive_account(account_index))
    }

    fn encrypt_identity_of(&self, account_id: AccountId) -> IdentityCiphertext {
        let (escrow_key, ledger_id) =
            (self.get_state().parameters.escrow_key.unwrap(), self.get_genesis().get_ledger_id());
        let (record, mut rng) =
            (IdentityRecord::default(), rand_chacha::ChaCha20Rng::seed_from_u64(self.get_state().checkpoint.height.0));
        IdentityCiphertext::encrypt(&record, &escrow_key, ledger_id, account_id, &mut rng).unwrap()
    }

    fn create_registration(&self, account_index: u64) -> Operation {
        let (account_key, identity) = (AccountKey(account_index.into()), self.encrypt_identity(account_index));
        self.sign_action(BankAction::Register(Box::new(Registration { account_key, identity })))
    }

    fn create_deposit(&self, account_index: u64, amount: Amount) -> Operation {
        let account_id = derive_account(account_index);
        let deposit_id = septet_crypto::hash_value("test/deposit", &(account_index, amount));
        self.sign_action(BankAction::Deposit(Deposit { deposit_id, account_id, amount }))
    }

    fn create_order(&self, case_number: u64, action: OrderAction) -> Order {
        create_order(self.get_genesis(), case_number, action)
    }

    fn create_freeze(&self, case_number: u64, account_indexes: impl IntoIterator<Item = u64>) -> Operation {
        let accounts = account_indexes.into_iter().map(derive_account).collect();
        Operation::Order(add_approvals(self.create_order(case_number, OrderAction::Freeze { accounts })))
    }

    fn create_unfreeze(&self, case_number: u64, freeze: &Operation) -> Operation {
        let action = OrderAction::Unfreeze { freeze_order_id: self.compute_order_id(freeze) };
        Operation::Order(add_approvals(self.create_order(case_number, action)))
    }

    /// The deadline differs at each height, which gives equal actions different ids.
    fn create_resolution(&self, action: ResolutionAction) -> Operation {
        let approval_deadline_ms = APPROVAL_DEADLINE_MS - self.get_state().checkpoint.height.0;
        Operation::Resolution(add_approvals(Resolution {
            ledger_id: self.get_genesis().get_ledger_id(),
            approval_deadline_ms,
            action,
        }))
    }
}

/// Returns the resolution that activates `rule_version` at `height`.
pub fn create_activation(ledger: &impl TestLedger, rule_version: u8, height: u64) -> Operation {
    let rule_version = RuleVersion(rule_version);
    ledger.create_resolution(ResolutionAction::ActivateRules { rule_version, height: Height(height) })
}

/// Recovers the share of `owner` in the current epoch from `ledger`, as a custodian does.
pub fn recover_share(ledger: &impl TestLedger, owner: BankId, key: &DecryptionKey) -> KeyShare {
    recover_share_of(ledger, ledger.get_state().keys.get_current().expect("the escrow key exists"), owner, key)
}

/// Like [`recover_share`], for any completed sharing.
pub fn recover_share_of(
    ledger: &impl TestLedger,
    epoch: &CompletedEpoch,
    owner: BankId,
    key: &DecryptionKey,
) -> KeyShare {
    let dealings = epoch
        .dealing_sequences
        .iter()
        .map(|&sequence| ledger.get_operation(sequence).into_dealing().expect("the entry is a dealing"));
    let share = KeyShare::recover(&epoch.context, &Vec::from_iter(dealings), owner, key).unwrap();
    assert_eq!(share.get_key_set(), &epoch.key_set);
    share
}

/// Returns an account of bank 1.
pub fn derive_account(index: u64) -> AccountId {
    AccountId::derive(&AccountKey(index.into()), BANK_1)
}

pub fn to_accepted(sequence: u64) -> Outcome {
    Outcome::Accepted { sequence: Sequence(sequence) }
}
