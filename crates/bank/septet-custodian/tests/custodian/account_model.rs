//! Accounts that make operations with true tags and ciphertexts but without proofs, and a record of what they did.

use crate::mock_ledger::{MockLedger, generate_element};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};
use rayon::prelude::*;
use septet_crypto::*;
use septet_escrow::{IdentityCiphertext, IdentityRecord};
use septet_fixtures::{create_account_body, create_sweep_body};
use septet_ledger::{execution::LedgerState, view::GetFirstNotePosition, *};
use septet_proof::TransitionInputs;
use std::{collections::BTreeMap, num::NonZeroU64, sync::Arc};

/// A payment or a deposit.
#[derive(Clone)]
pub struct Transfer {
    pub entry: LedgerEntry,
    /// The paying account and the `R` of its escrow, unless it is a deposit.
    pub sender: Option<(AccountId, EscrowPoint)>,
    pub recipient: AccountId,
    pub amount: u64,
    /// The index in [`Model::operations`] of the operation that has absorbed it.
    pub absorption: Option<usize>,
    position: u64,
}

#[derive(Clone)]
pub struct AccountOperation {
    pub entry: LedgerEntry,
    pub account: AccountId,
    pub subaccount: u8,
    pub month: Month,
    pub ephemeral_key: EscrowPoint,
    pub balance: u64,
    pub withdrawal: u64,
}

/// An operation before it is encoded.
#[derive(Clone, Default)]
pub struct Step {
    pub account_index: usize,
    pub subaccount: u8,
    /// The indexes of the absorbed transfers. More than one make a sweep.
    pub notes: Vec<usize>,
    /// The index of the recipient, and the amount.
    pub payment: Option<(usize, u64)>,
    pub withdrawal: u64,
    pub burn: u64,
}

#[derive(Clone, Copy, Default)]
struct SubaccountState {
    balance: u64,
    month: u16,
    operation_count: u64,
}

struct Account {
    secret: TracingSecret,
    states: BTreeMap<u8, SubaccountState>,
    unabsorbed: Vec<usize>,
}

pub struct Model {
    pub ledger: Arc<MockLedger>,
    pub account_ids: Vec<AccountId>,
    pub transfers: Vec<Transfer>,
    pub operations: Vec<AccountOperation>,
    pub rng: StdRng,
    accounts: Vec<Account>,
}

/// A step with its tag index, the balance after it, and whether it is the account's first.
type PlannedStep = (Step, u64, u64, bool);

impl Model {
    /// Registers `account_count` accounts at bank 1.
    pub fn new(ledger: Arc<MockLedger>, account_count: usize, seed: u64) -> Self {
        let (ledger_id, escrow_key) =
            (ledger.genesis.get_ledger_id(), ledger.get_state().parameters.escrow_key.unwrap());
        let register_account = |_| {
            let account_key = AccountKey(generate_element());
            let account = AccountId::derive(&account_key, BankId::ALL[0]);
            let record = IdentityRecord::default();
            let identity =
                IdentityCiphertext::encrypt(&record, &escrow_key, ledger_id, account, &mut rand::rng()).unwrap();
            let action = BankAction::Register(Registration { account_key, identity }.into());
            (account, ledger.sign_action(BankId::ALL[0], action))
        };
        let (account_ids, registrations): (_, Vec<_>) = (0..account_count).map(register_account).unzip();
        ledger.commit_operations(&registrations);
        let create_account = |_| Account {
            secret: TracingSecret::generate(&mut rand::rng()),
            states: BTreeMap::new(),
            unabsorbed: Vec::new(),
        };
        let (accounts, rng) = ((0..account_count).map(create_account).collect(), StdRng::seed_from_u64(seed));
        Self { ledger, account_ids, transfers: Vec::new(), operations: Vec::new(), rng, accounts }
    }

    pub fn add_transfer(
        &mut self,
        entry: LedgerEntry,
        sender: Option<(AccountId, EscrowPoint)>,
        recipient_index: usize,
        amount: u64,
    ) {
        let position = self.ledger.run_query(GetFirstNotePosition(entry.sequence)) + u64::from(sender.is_some());
        self.accounts[recipient_index].unabsorbed.push(self.transfers.len());
        let recipient = self.account_ids[recipient_index];
        self.transfers.push(Transfer { entry, sender, recipient, amount, absorption: None, position });
    }

    /// Returns the index of the new transfer.
    pub fn commit_deposit(&mut self, account_index: usize, amount: u64) -> usize {
        let deposit = Deposit {
            deposit_id: Digest(rand::random()),
            account_id: self.account_ids[account_index],
            amount: Amount(amount),
        };
        let entries =
            self.ledger.commit_operations(&[self.ledger.sign_action(BankId::ALL[0], BankAction::Deposit(deposit))]);
        self.add_transfer(entries[0], None, account_index, amount);
        self.transfers.len() - 1
    }

    /// Commits one block with `step_count` random steps of the first `account_count` accounts.
    pub fn commit_random_steps(&mut self, account_count: usize, step_count: usize) {
        let state = self.ledger.get_state();
        let steps = Vec::from_iter((0..step_count).map(|_| {
            let step = self.generate_step(account_count);
            self.plan_step(&state, step)
        }));
        self.commit_planned_steps(&state, steps);
    }

    /// Commits `step` under the anchor of `state`, which may be old.
    pub fn commit_step(&mut self, state: &LedgerState, step: Step) {
        let planned = self.plan_step(state, step);
        self.commit_planned_steps(state, vec![planned]);
    }

    fn generate_step(&mut self, account_count: usize) -> Step {
        let rng = &mut self.rng;
        let account_index = rng.random_range(0..account_count);
        let account = &mut self.accounts[account_index];
        account.unabsorbed.shuffle(rng);
        let is_opening = account.states.is_empty();
        let subaccount = if is_opening { 0 } else { [0, 0, 0, 1, 63][rng.random_range(0..5)] };
        let max_note_count = [0, 1, 1, 1, 1, 1, 1, if is_opening { 1 } else { 16 }][rng.random_range(0..8)];
        let notes = Vec::from_iter(account.unabsorbed.iter().copied().take(max_note_count));
        let mut step = Step { account_index, subaccount, notes, ..Step::default() };
        let funds = account.states.get(&subaccount).map_or(0, |state| state.balance)
            + step.notes.iter().map(|&index| self.transfers[index].amount).sum::<u64>();
        if !is_opening && step.notes.len() < 2 && funds >= 4 {
            step.payment =
                rng.random_bool(0.8).then(|| (rng.random_range(0..account_count), rng.random_range(1..=funds / 2)));
            step.withdrawal = if rng.random_bool(0.1) { 1 + funds / 1000 } else { 0 };
        }
        step
    }

    fn plan_step(&mut self, ledger_state: &LedgerState, step: Step) -> PlannedStep {
        let (Month(month), _) = ledger_state.find_month_key(ledger_state.checkpoint.anchor.time_ms).unwrap();
        let account = &mut self.accounts[step.account_index];
        account.unabsorbed.retain(|index| !step.notes.contains(index));
        let is_opening = account.states.is_empty();
        let state = account.states.entry(step.subaccount).or_default();
        let tag_index = if state.month == month { state.operation_count } else { 0 };
        let balance = state.balance + step.notes.iter().map(|&index| self.transfers[index].amount).sum::<u64>()
            - step.payment.map_or(0, |(_, amount)| amount)
            - step.withdrawal
            - step.burn;
        *state = SubaccountState { balance, month, operation_count: tag_index + 1 };
        (step, tag_index, balance, is_opening)
    }

    fn commit_planned_steps(&mut self, state: &LedgerState, steps: Vec<PlannedStep>) {
        let (month, _) = state.find_month_key(state.checkpoint.anchor.time_ms).unwrap();
        let encode_step = |(offset, step)| self.encode_step(state, (self.operations.len() + offset) as u64, step);
        let (operations, ephemeral_keys): (Vec<_>, Vec<_>) = steps.par_iter().enumerate().map(encode_step).unzip();
        let entries = self.ledger.commit_operations(&operations);
        for (((step, _, balance, _), entry), ephemeral_key) in steps.into_iter().zip(entries).zip(ephemeral_keys) {
            let Step { account_index, subaccount, notes, payment, withdrawal, .. } = step;
            let account = self.account_ids[account_index];
            notes.into_iter().for_each(|index| self.transfers[index].absorption = Some(self.operations.len()));
            self.operations.push(AccountOperation {
                entry,
                account,
                subaccount,
                month,
                ephemeral_key,
                balance,
                withdrawal,
            });
            if let Some((recipient_index, amount)) = payment {
                self.add_transfer(entry, Some((account, ephemeral_key)), recipient_index, amount);
            }
        }
    }

    fn encode_step(&self, state: &LedgerState, index: u64, planned: &PlannedStep) -> (Operation, EscrowPoint) {
        let (step, _, _, is_opening) = planned;
        let (sender, randomness) = (self.account_ids[step.account_index], EscrowRandomness::generate(&mut rand::rng()));
        if step.notes.len() > 1 {
            let mut body = create_sweep_body(state, index);
            self.encrypt_transition(state, planned, &randomness, &mut body.transition);
            let ephemeral_key = body.transition.ephemeral_key;
            return (Operation::Sweep(body.into()), ephemeral_key);
        }
        let mut body = create_account_body(state, index);
        self.encrypt_transition(state, planned, &randomness, &mut body.transition);
        let (recipient_index, amount) = step.payment.unwrap_or((step.account_index, 0));
        let plaintext =
            EscrowPlaintext { sender, recipient: self.account_ids[recipient_index], amount: Amount(amount) };
        let keystream =
            EscrowKeystream::derive(&randomness.derive_shared_point(&state.parameters.escrow_key.unwrap()).to_affine());
        let ephemeral_key = body.transition.ephemeral_key;
        body.escrow_ciphertext = keystream.encrypt(ephemeral_key, &plaintext).elements;
        let create_withdrawal =
            |amount| Withdrawal { amount, paying_bank: BankId::ALL[1], beneficiary_commitment: Digest([1; 32]) };
        body.kind = if *is_opening {
            AccountKind::Opening {
                account: sender,
                tracing_point: self.accounts[step.account_index].secret.derive_tracing_point(),
            }
        } else if let Some(amount) = NonZeroU64::new(step.burn) {
            AccountKind::Burn { account: sender, amount }
        } else {
            AccountKind::Private {
                freeze_root: state.checkpoint.freeze_root,
                withdrawal: NonZeroU64::new(step.withdrawal).map(create_withdrawal),
            }
        };
        (Operation::Account(body.into()), ephemeral_key)
    }

    fn encrypt_transition<const NOTE_COUNT: usize, const ELEMENT_COUNT: usize>(
        &self,
        state: &LedgerState,
        (step, tag_index, balance, _): &PlannedStep,
        randomness: &EscrowRandomness,
        transition: &mut TransitionInputs<NOTE_COUNT, ELEMENT_COUNT>,
    ) {
        let (month, month_key) = state.find_month_key(state.checkpoint.anchor.time_ms).unwrap();
        let key = self.accounts[step.account_index].secret.derive_tracing_key(
            self.account_ids[step.account_index],
            month,
            month_key,
        );
        let positions: [_; NOTE_COUNT] = std::array::from_fn(|input| {
            step.notes.get(input).map_or(DUMMY_POSITION, |&index| self.transfers[index].position)
        });
        transition.ephemeral_key = randomness.derive_ephemeral_key();
        transition.tracing_tag = key.derive_tag(step.subaccount.try_into().unwrap(), *tag_index);
        transition.position_ciphertext = key.encrypt_positions(&transition.ephemeral_key, &positions);
        let balance_point = randomness.derive_shared_point(month_key.get_public_key());
        transition.balance_ciphertext = key.encrypt_balance(&balance_point, Amount(*balance));
    }

    /// Returns the last operation of each subaccount of `account` among those that `is_counted` selects.
    pub fn list_last_operations(
        &self,
        account: AccountId,
        is_counted: impl Fn(&AccountOperation) -> bool,
    ) -> Vec<&AccountOperation> {
        let operations =
            self.operations.iter().filter(|operation| operation.account == account && is_counted(operation));
        BTreeMap::from_iter(operations.map(|operation| (operation.subaccount, operation))).into_values().collect()
    }
}
