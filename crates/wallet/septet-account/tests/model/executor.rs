//! Runs wallets against the banks' own executor, which has no holds and cannot lose blocks, and so cannot replace the model.

use crate::ledger::NoteTree;
use crate::world::{Disk, create_payment, create_withdrawal, derive_keys};
use septet_account::*;
use septet_crypto::{AccountId, Amount, FreezeTree, FreezeWitness, Note, hash_value};
use septet_fixtures::{memory_bank::MemoryBank, *};
use septet_ledger::execution::{Outcome, list_outputs};
use septet_ledger::{BankAction, Deposit, Operation, PaymentReference, Registration, Rejection, RuleVersion, Sequence};
use septet_proof::{Proof, circuit::synthesize_assignment};
use std::collections::BTreeMap;

struct Bank {
    bank: MemoryBank,
    tree: NoteTree,
    /// Each operation with outputs, with its time and its first position.
    entries: BTreeMap<Sequence, (Operation, u64, u64)>,
    rejections: Vec<Rejection>,
    duplicate_count: usize,
}

impl Bank {
    fn new() -> Self {
        let mut bank = MemoryBank::with_escrow_key(RuleVersion::V4);
        add_account_circuits(&mut bank);
        generate_month_key(&mut bank);
        Self { bank, tree: NoteTree::default(), entries: BTreeMap::new(), rejections: Vec::new(), duplicate_count: 0 }
    }

    fn commit_operation(&mut self, operation: Operation) -> Option<Sequence> {
        let result = self.bank.commit_block(1, vec![operation.clone()]);
        match result.outcomes[0] {
            Outcome::Accepted { sequence } => {
                self.tree
                    .append_leaves(&Vec::from_iter(list_outputs(&operation).iter().map(|output| output.commitment)));
                let item = &result.entries[0];
                self.entries.insert(sequence, (operation, item.entry.time_ms, item.first_note_position));
                return Some(sequence);
            }
            Outcome::Duplicate { sequence } => {
                self.duplicate_count += 1;
                return Some(sequence);
            }
            Outcome::Rejected(rejection) => self.rejections.push(rejection),
            Outcome::Queued => panic!("only orders are queued"),
        }
        None
    }

    fn register_account(&mut self, keys: &Keys) -> Input {
        let (account_key, owner) = (keys.get_spending_key().derive_account_key(), keys.get_address().account_id);
        let registration = Registration { account_key, identity: self.bank.encrypt_identity_of(owner) };
        let sequence = self.commit_operation(self.bank.sign_action(BankAction::Register(registration.into()))).unwrap();
        let (note, position) = (Note::for_registration(owner), self.get_delivery(sequence).position);
        Input::Open(vec![ImportedNote { note, position, status: ImportedNoteStatus::Unseen }])
    }

    fn make_deposit(&mut self, account_id: AccountId, amount: u64) -> Input {
        let deposit =
            Deposit { deposit_id: hash_value("test/deposit", &self.entries.len()), account_id, amount: Amount(amount) };
        let sequence = self.commit_operation(self.bank.sign_action(BankAction::Deposit(deposit))).unwrap();
        Input::Receive(self.get_delivery(sequence).into())
    }

    fn get_delivery(&self, sequence: Sequence) -> Delivery {
        let (operation, time_ms, first_position) = &self.entries[&sequence];
        let (mut outputs, reference) =
            (list_outputs(operation), PaymentReference::new(sequence, &operation.compute_hash()));
        let output = outputs.pop().unwrap();
        Delivery { reference, time_ms: *time_ms, position: first_position + outputs.len() as u64, output }
    }

    fn get_committed(&self, sequence: Sequence) -> CommittedOperation {
        let (operation, time_ms, position) = self.entries[&sequence].clone();
        let month_key = *self.bank.get_state().find_month_key(time_ms).unwrap().1;
        let body = match operation {
            Operation::Account(body) => CommittedBody::Account(body, month_key),
            Operation::Sweep(body) => CommittedBody::Sweep(body, month_key),
            _ => panic!("entry {sequence} has no state"),
        };
        CommittedOperation { sequence, time_ms, position, body, receipt: Vec::new() }
    }

    fn answer_request(&mut self, account_id: AccountId, request: Request) -> Answer {
        match request {
            Request::FetchWitness { positions, is_sweep } => {
                self.bank.commit_block(1_000, Vec::new());
                let (state, anchor) = (self.bank.get_state(), self.bank.get_state().checkpoint.anchor);
                let (month, month_key) = state.find_month_key(anchor.time_ms).unwrap();
                Answer::Witness(Box::new(Witness {
                    freeze_version: None,
                    circuit_version: if is_sweep { SWEEP_VERSION } else { ACCOUNT_VERSION },
                    anchor,
                    anchor_expiry_ms: anchor.time_ms + self.bank.genesis.anchor_lifetime_ms,
                    month,
                    month_key: *month_key,
                    paths: self.tree.compute_paths(&positions),
                    seized: Amount::ZERO,
                    freeze_witness: FreezeTree::default().find_gap(&account_id).map(FreezeWitness::Gap),
                    result_keys: state.get_committee(&self.bank.genesis).list_result_keys(),
                }))
            }
            Request::Prove(task) => {
                let error = match task {
                    ProofTask::Account(task) => synthesize_assignment(&task.0, &task.1).err(),
                    ProofTask::Sweep(task) => synthesize_assignment(&task.0, &task.1).err(),
                };
                assert_eq!(error, None);
                Answer::Proof(Proof([0; Proof::SIZE]))
            }
            Request::Submit(body, _) => {
                let sequence = self.commit_operation(match body {
                    OperationBody::Account(body) => Operation::Account(body),
                    OperationBody::Sweep(body) => Operation::Sweep(body),
                });
                sequence.map_or(Answer::Failed, |sequence| Answer::Committed(self.get_committed(sequence).into()))
            }
            Request::FindSubmitted(nullifiers) | Request::FindStates(nullifiers) => {
                let sequences = nullifiers.iter().filter_map(|nullifier| self.bank.find_spender(nullifier));
                let operations = sequences.map(|sequence| self.get_committed(sequence)).collect();
                Answer::Operations { operations, time_ms: self.bank.get_state().checkpoint.time_ms }
            }
            Request::ReadOutput(position) => {
                let mut deliveries = self.entries.keys().map(|&sequence| self.get_delivery(sequence));
                Answer::Output(deliveries.find(|delivery| delivery.position == position).unwrap().into())
            }
            Request::StoreNotice(_) | Request::StoreReceipt { .. } => Answer::Stored,
            Request::ImportFirstCircuit => Answer::FirstCircuit(Box::default()),
            Request::FindFreeze { .. } => panic!("no anchor has expired"),
            Request::LocateOutput { .. } | Request::FindNotices { .. } => panic!("the wallet has read no mailbox"),
        }
    }

    /// Loads the wallet of account 0 from `disk`, and runs it until it is idle. Returns its balance and its paid amounts.
    fn run_wallet(&mut self, disk: &mut Disk, mut inputs: Vec<Input>) -> (u128, Vec<u64>) {
        let (keys, escrow_key) = (derive_keys(0), self.bank.get_state().parameters.escrow_key.unwrap());
        let (account_id, ledger) =
            (keys.get_address().account_id, Ledger { id: self.bank.genesis.get_ledger_id(), escrow_key });
        let settings = Settings { subaccount_count: 4, can_sweep: true, max_delay_ms: 0 };
        let mut account = Account::load(keys, ledger, settings, disk.list_values(Table::Working)).unwrap();
        let (mut time_ms, mut amounts) = (self.bank.get_state().checkpoint.time_ms, Vec::new());
        for step_index in 0..1_000 {
            let entropy = hash_value("test/entropy", &(self.entries.len(), step_index)).0;
            let step = account.handle_inputs(inputs, time_ms, entropy, disk).unwrap();
            let Ok((saved_account, output)) = step.save(|changes, _| {
                disk.apply_changes(changes);
                Ok::<_, std::convert::Infallible>(())
            });
            account = saved_account;
            let get_amount =
                |event| if let Event::Paid(_, payment) = event { Some(payment.terms.amount.0) } else { None };
            amounts.extend(output.events.into_iter().filter_map(get_amount));
            amounts.sort();
            let answer_request = |(id, request)| Input::Answer(id, self.answer_request(account_id, request));
            inputs = output.requests.into_iter().map(answer_request).collect();
            match output.wake_time_ms {
                Some(wake_time_ms) => time_ms = wake_time_ms,
                None if inputs.is_empty() => return (account.get_balance().total, amounts),
                None => {}
            }
        }
        panic!("the wallet is busy after 1,000 steps");
    }
}

#[test]
fn opens_sweeps_pays_and_restores_under_the_rules_of_execution() {
    let (mut bank, mut disk, account_id) = (Bank::new(), Disk::default(), derive_keys(0).get_address().account_id);
    let opening = bank.register_account(&derive_keys(0));
    let deposits = Vec::from_iter((0..33).map(|_| bank.make_deposit(account_id, 10)));
    assert_eq!(bank.run_wallet(&mut disk, [vec![opening.clone()], deposits].concat()), (330, vec![]));
    let backup = disk.clone();

    let ledger_id = bank.bank.genesis.get_ledger_id();
    let request = derive_keys(1).create_request(&ledger_id, Some(Amount(7)), Memo::default(), u64::MAX, [1; 32]);
    let payment = Instruction::for_request(&request, None).unwrap();
    let named = payment.clone().with_id(PaymentId::from_name("Rent"));
    let rows = vec![named, create_payment(1, 1, 8), create_withdrawal(2, 300)];
    assert_eq!(bank.run_wallet(&mut disk, vec![Input::Pay(rows.clone())]), (15, vec![7, 8, 300]));
    assert_eq!((bank.rejections.len(), bank.duplicate_count), (0, 0));

    assert_eq!(bank.run_wallet(&mut backup.clone(), vec![Input::Pay(vec![payment])]), (15, vec![7]));
    assert_eq!((bank.rejections.len(), bank.duplicate_count), (0, 1));
    let other_payment = Input::PayUnnamed(create_payment(3, 1, 5));
    assert_eq!(bank.run_wallet(&mut backup.clone(), vec![other_payment]), (10, vec![5]));
    assert_eq!((bank.rejections.len(), bank.duplicate_count), (1, 1), "{:?}", bank.rejections);
    assert_eq!(bank.run_wallet(&mut Disk::default(), vec![opening, Input::Pay(rows)]), (10, vec![7, 8, 300]));
}
