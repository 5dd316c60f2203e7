//! Drivers of wallets, a network that loses, repeats and reorders, and the checks of what the wallets report.

use crate::ledger::{ANCHOR_LIFETIME_MS, Ledger, Restriction, compute_body_hash};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use septet_account::*;
use septet_crypto::{AccountId, Amount, BankId, Digest, Nullifier, PaymentId as LedgerPaymentId};
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

const MAX_TICK_COUNT: usize = 1_000_000;
pub const BENEFICIARY: &str = "DE02120300000000202051";

pub fn derive_keys(owner: u8) -> Keys {
    Keys::derive(&[owner; 64], BankId::ALL[0])
}

pub fn create_id(number: u32) -> PaymentId {
    PaymentId::derive(&number)
}

pub fn create_payment(number: u32, payee_owner: u8, amount: u64) -> Instruction {
    let memo = format!("Invoice {number}").parse().unwrap();
    Instruction::for_address(&derive_keys(payee_owner).get_address(), Amount(amount), memo, create_id(number))
}

pub fn create_withdrawal(number: u32, amount: u64) -> Instruction {
    Instruction::for_withdrawal(BankId::ALL[2], Amount(amount), BENEFICIARY.parse().unwrap(), create_id(number))
}

/// The saved records of one copy, with what the test knows that this copy has submitted.
#[derive(Clone, Default)]
pub struct Disk {
    pub records: BTreeMap<(Table, Vec<u8>), Vec<u8>>,
    /// The id and the outflow of the last submission with each nullifier and its leaf's generation.
    exposures: HashMap<(Nullifier, u32), (Option<LedgerPaymentId>, u64)>,
    submissions: BTreeMap<LedgerPaymentId, Vec<Digest>>,
    /// The payee and the amount of the last notice with each state nullifier.
    announced: HashMap<Nullifier, (AccountId, u64)>,
    read_count: Cell<usize>,
}

impl RecordReader for Disk {
    fn read_record(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StorageError> {
        self.read_count.update(|count| count + 1);
        Ok(self.records.get(&(table, key.to_vec())).cloned())
    }

    fn list_keys(&self, table: Table, start_key: &[u8]) -> Result<Vec<Vec<u8>>, StorageError> {
        let records = self.records.range((table, start_key.to_vec())..).take_while(|((other, _), _)| *other == table);
        Ok(records.map(|((_, key), _)| key.clone()).inspect(|_| self.read_count.update(|count| count + 1)).collect())
    }
}

impl Disk {
    pub fn apply_changes(&mut self, changes: &[Change]) {
        for Change { table, key, value } in changes.iter().cloned() {
            match value {
                Some(value) => self.records.insert((table, key), value),
                None => self.records.remove(&(table, key)),
            };
        }
    }

    pub fn list_values(&self, table: Table) -> impl Iterator<Item = &Vec<u8>> {
        self.records.iter().filter(move |((other, _), _)| *other == table).map(|(_, value)| value)
    }
}

/// The work that a wallet has done.
#[derive(Clone, Debug, Default)]
pub struct Counts {
    pub step_count: usize,
    pub write_count: usize,
    pub read_count: usize,
    /// The number of requests of each kind.
    pub requests: BTreeMap<&'static str, usize>,
    /// The largest number of operations that were in progress at once.
    pub max_attempt_count: usize,
}

impl Counts {
    pub fn count_requests(&self, kind: &str) -> usize {
        self.requests.get(kind).copied().unwrap_or(0)
    }
}

fn get_kind(request: &Request) -> &'static str {
    match request {
        Request::FetchWitness { .. } => "FetchWitness",
        Request::Prove(_) => "Prove",
        Request::StoreNotice(_) => "StoreNotice",
        Request::Submit(..) => "Submit",
        Request::StoreReceipt { .. } => "StoreReceipt",
        Request::FindSubmitted(_) => "FindSubmitted",
        Request::FindStates(_) => "FindStates",
        Request::ReadOutput(_) => "ReadOutput",
        Request::LocateOutput { .. } => "LocateOutput",
        Request::FindNotices { .. } => "FindNotices",
        Request::FindFreeze { .. } => "FindFreeze",
        Request::ImportFirstCircuit => "ImportFirstCircuit",
    }
}

pub fn create_receipt_input(Delivery { reference, time_ms, output, .. }: Delivery) -> Input {
    Input::ReceiveReceipt(Box::new(VerifiedReceipt { reference, time_ms, output, nullifier: None, receipt: vec![1] }))
}

pub fn create_notice_input(notice: Notice) -> Input {
    let expiry_ms = notice.anchor_time_ms.saturating_add(ANCHOR_LIFETIME_MS);
    Input::ReceiveNotice { notice: notice.into(), expiry_ms, min_position: 0 }
}

pub struct Wallet {
    pub owner: u8,
    pub account_id: AccountId,
    pub settings: Settings,
    pub disk: Disk,
    pub account: Option<Account>,
    pub inputs: Vec<Input>,
    pub events: Vec<Event>,
    /// The largest number of bytes that one step has written.
    pub max_write_size: usize,
    pub counts: Counts,
    /// Counts the restarts, so that an answer reaches only the process that asked.
    generation: u32,
    wake_time_ms: Option<u64>,
    /// For each id, a time after which the wallet must look at the ledger before it reports a failure.
    command_times_ms: BTreeMap<PaymentId, u64>,
}

pub struct Message {
    pub wallet_index: usize,
    generation: u32,
    pub id: RequestId,
    pub request: Request,
}

pub struct World {
    pub rng: ChaCha8Rng,
    pub ledger: Ledger,
    pub wallets: Vec<Wallet>,
    pub messages: Vec<Message>,
    /// Submissions that an adversary keeps, and can send at any later time.
    pub replays: Vec<(OperationBody, septet_proof::Proof)>,
    /// The receipts at each account's hosts.
    pub mailboxes: BTreeMap<AccountId, Vec<Delivery>>,
    pub notices: BTreeMap<AccountId, Vec<Notice>>,
    /// Whether the hosts refuse receipts.
    pub refuses_receipts: bool,
    /// Whether the hosts lose the receipts that they acknowledge.
    pub loses_receipts: bool,
    /// The accounts of which some copy has lost saved records, and with them perhaps a receipt.
    pub rolled_back: BTreeSet<AccountId>,
    /// The probability of each kind of fault.
    pub fault_rate: f64,
    /// Whether every step gets the same entropy, as from a broken generator.
    pub repeats_entropy: bool,
}

impl World {
    pub fn new(seed: u64) -> Self {
        Self {
            rng: ChaCha8Rng::seed_from_u64(seed),
            ledger: Ledger::new(),
            wallets: Vec::new(),
            messages: Vec::new(),
            replays: Vec::new(),
            mailboxes: BTreeMap::new(),
            notices: BTreeMap::new(),
            refuses_receipts: false,
            loses_receipts: false,
            rolled_back: BTreeSet::new(),
            fault_rate: 0.0,
            repeats_entropy: false,
        }
    }

    /// Adds a copy of the wallet of `owner` that has only the seed, and returns its index.
    pub fn add_wallet(&mut self, owner: u8, settings: Settings) -> usize {
        let account_id = derive_keys(owner).get_address().account_id;
        let is_new = !self.ledger.accounts.contains_key(&account_id);
        if is_new {
            self.ledger.register_account(&derive_keys(owner), 0);
        }
        self.wallets.push(Wallet {
            owner,
            account_id,
            settings,
            disk: Disk::default(),
            account: None,
            inputs: Vec::new(),
            events: Vec::new(),
            max_write_size: 0,
            counts: Counts::default(),
            generation: 0,
            wake_time_ms: None,
            command_times_ms: BTreeMap::new(),
        });
        let index = self.wallets.len() - 1;
        let is_first_copy = self.wallets.iter().filter(|wallet| wallet.owner == owner).count() == 1;
        self.open_wallet(index, if is_first_copy { ImportedNoteStatus::Unseen } else { ImportedNoteStatus::Exposed });
        index
    }

    /// Takes a step without faults, since a user repeats this command until it succeeds.
    pub fn open_wallet(&mut self, index: usize, status: ImportedNoteStatus) {
        self.restart_wallet(index);
        let notes = self.ledger.list_first_circuit_notes(self.wallets[index].account_id, status);
        self.wallets[index].inputs.push(Input::Open(notes));
        let fault_rate = std::mem::take(&mut self.fault_rate);
        self.run_step(index);
        self.fault_rate = fault_rate;
    }

    /// Kills the process. Its requests stay in the network.
    pub fn restart_wallet(&mut self, index: usize) {
        let wallet = &mut self.wallets[index];
        let values = wallet.disk.list_values(Table::Working);
        wallet.account =
            Some(Account::load(derive_keys(wallet.owner), self.ledger.constants, wallet.settings, values).unwrap());
        wallet.generation += 1;
        wallet.inputs.clear();
        wallet.wake_time_ms = Some(0);
    }

    pub fn replace_disk(&mut self, index: usize, disk: Disk) {
        let wallet = &mut self.wallets[index];
        wallet.disk = disk;
        wallet.command_times_ms.values_mut().for_each(|time_ms| *time_ms = self.ledger.time_ms);
        self.rolled_back.insert(wallet.account_id);
        self.restart_wallet(index);
        self.wallets[index].inputs.push(Input::RecordCopy);
    }

    /// Restarts the ledger from `earlier`. Answers that have arrived stay, though they can describe lost blocks.
    pub fn lose_blocks(&mut self, earlier: &Ledger) {
        while let Some(index) = self.messages.iter().position(|message| !matches!(message.request, Request::Submit(..)))
        {
            self.deliver_message(index, true);
        }
        let note_count = self.ledger.lose_blocks(earlier);
        self.mailboxes.values_mut().for_each(|mailbox| mailbox.retain(|delivery| delivery.position < note_count));
        for wallet in &mut self.wallets {
            wallet.inputs.retain(|input| !matches!(input, Input::Receive(_) | Input::ReceiveReceipt(_)));
            wallet.wake_time_ms = Some(0);
            self.rolled_back.insert(wallet.account_id);
        }
    }

    pub fn make_deposit(&mut self, index: usize, amount: u64) {
        let account_id = self.wallets[index].account_id;
        let delivery = self.ledger.make_deposit(account_id, amount);
        self.mailboxes.entry(account_id).or_default().push(delivery);
        self.wallets[index].inputs.push(Input::Receive(delivery.into()));
    }

    /// Reads all messages again, as after a host has lost its cursors.
    pub fn read_mailbox(&mut self, index: usize) {
        let wallet = &mut self.wallets[index];
        let deliveries = self.mailboxes.get(&wallet.account_id).into_iter().flatten();
        let notices = self.notices.get(&wallet.account_id).into_iter().flatten().cloned();
        wallet.inputs.extend(notices.map(create_notice_input));
        wallet.inputs.extend(deliveries.copied().map(create_receipt_input).chain([Input::RecordAccess]));
    }

    /// Gives the wallet its amounts in the freeze list, and lets it absorb its due notes, as a sync does.
    pub fn read_freeze_list(&mut self, index: usize) {
        let (wallet, time_ms) = (&mut self.wallets[index], self.ledger.time_ms);
        if self.ledger.accounts[&wallet.account_id].restriction != Restriction::Frozen {
            let amounts = self.ledger.get_held_amounts(wallet.account_id);
            wallet.inputs.extend([Input::UpdateHolds { amounts, time_ms }, Input::AbsorbNotes { time_ms }]);
        } else {
            wallet.inputs.extend([Input::SweepNotes]);
        }
    }

    pub fn pay_instructions(&mut self, index: usize, instructions: Vec<Instruction>) {
        for instruction in &instructions {
            self.wallets[index].command_times_ms.entry(instruction.id).or_insert(self.ledger.time_ms);
        }
        self.wallets[index].inputs.push(Input::Pay(instructions));
    }

    pub fn get_balance(&self, index: usize) -> Balance {
        self.wallets[index].account.as_ref().unwrap().get_balance()
    }

    pub fn get_account(&self, index: usize) -> &Account {
        self.wallets[index].account.as_ref().unwrap()
    }

    /// Issues a request of `owner` that expires at `expiry_seconds`. Equal arguments give the same request.
    pub fn create_request(&self, owner: u8, number: u32, amount: u64, expiry_seconds: u64) -> PaymentRequest {
        let entropy = septet_crypto::hash_value("test/request", &number).0;
        derive_keys(owner).create_request(
            &self.ledger.constants.id,
            Some(Amount(amount)),
            Memo::default(),
            expiry_seconds,
            entropy,
        )
    }

    fn draw_fault(&mut self) -> bool {
        self.rng.random_bool(self.fault_rate)
    }

    fn run_step(&mut self, index: usize) {
        let entropy = if self.repeats_entropy { [0; 32] } else { self.rng.random() };
        let [is_killed_before_save, is_killed_after_save] =
            [(); 2].map(|()| self.rng.random_bool(self.fault_rate / 4.0));
        let wallet = &mut self.wallets[index];
        let (mut account, inputs) = (wallet.account.take().unwrap(), std::mem::take(&mut wallet.inputs));
        account.set_ledger_time(self.ledger.time_ms, ANCHOR_LIFETIME_MS);
        let restarts = self.ledger.restarts[account.get_restart_count() as usize..].iter().cloned();
        let inputs = restarts.map(|(restart, _)| Input::ApplyRestart(restart)).chain(inputs).collect();
        let step = account.handle_inputs(inputs, self.ledger.time_ms, entropy, &wallet.disk).unwrap();
        wallet.counts.step_count += 1;
        wallet.counts.read_count += wallet.disk.read_count.take();
        let result = step.save(|changes, _| {
            if is_killed_before_save {
                return Err(());
            }
            wallet.counts.write_count += changes.len();
            let size = changes.iter().map(|change| change.key.len() + change.value.as_ref().map_or(0, Vec::len)).sum();
            wallet.max_write_size = wallet.max_write_size.max(size);
            wallet.disk.apply_changes(changes);
            Ok(())
        });
        let Some((account, output)) = result.ok().filter(|_| !is_killed_after_save) else {
            return self.restart_wallet(index);
        };
        wallet.counts.max_attempt_count = wallet.counts.max_attempt_count.max(account.get_balance().attempt_count);
        (wallet.account, wallet.wake_time_ms) = (Some(account), output.wake_time_ms);
        let generation = wallet.generation;
        for event in output.events {
            self.check_event(index, &event);
            self.wallets[index].events.push(event);
        }
        for (id, request) in output.requests {
            *self.wallets[index].counts.requests.entry(get_kind(&request)).or_default() += 1;
            if let Request::Prove(task) = &request {
                self.check_exposure(index, task);
            }
            if let Request::StoreNotice(notice) = &request {
                self.wallets[index]
                    .disk
                    .announced
                    .insert(notice.nullifier, (notice.payee.account_id, notice.note.amount.0));
            }
            if let Request::Submit(body, proof) = &request {
                self.check_submission(index, body);
                self.replays.push((body.clone(), *proof));
            }
            self.messages.push(Message { wallet_index: index, generation, id, request });
        }
    }

    fn check_event(&mut self, index: usize, event: &Event) {
        let wallet = &mut self.wallets[index];
        let paid_ids = &self.ledger.accounts[&wallet.account_id].paid_ids;
        match event {
            Event::Paid(_, payment) => assert_eq!(paid_ids[&payment.id.to_ledger_id()].1, payment.terms.amount.0),
            Event::Failed(id, Failure::IdConflict) => {
                let payment = wallet.account.as_ref().unwrap().find_payment(&wallet.disk, *id).unwrap();
                assert!(paid_ids.contains_key(&payment.unwrap().id.to_ledger_id()));
            }
            Event::Failed(id, failure) => {
                let command_time_ms = wallet.command_times_ms.insert(*id, self.ledger.time_ms).unwrap_or(0);
                assert!(
                    paid_ids.get(&id.to_ledger_id()).is_none_or(|&(time_ms, _)| time_ms >= command_time_ms),
                    "paid id has {failure:?}"
                );
                let bodies = wallet.disk.submissions.remove(&id.to_ledger_id()).unwrap_or_default();
                assert!(bodies.iter().all(|hash| !self.ledger.accepted.contains(hash)), "own commit has {failure:?}");
                self.ledger.forbidden.extend(bodies);
            }
            _ => {}
        }
    }

    /// A payee that has seen a state nullifier in a notice must not recognize it in another payment.
    fn check_exposure(&self, index: usize, task: &ProofTask) {
        if let ProofTask::Account(task) = task
            && let septet_proof::AccountAction::Transfer(transfer) = &task.1.action
            && let Some(&announced) = self.wallets[index].disk.announced.get(&task.0.transition.state_nullifier)
            && transfer.id.is_some()
        {
            assert_eq!(announced, (transfer.recipient, transfer.amount.0), "a notice links two payments");
        }
    }

    /// A nullifier that banks have seen may recur only in a retry, or in an operation that pays nothing and has no id.
    fn check_submission(&mut self, index: usize, body: &OperationBody) {
        let (disk, hash) = (&mut self.wallets[index].disk, compute_body_hash(body));
        let statement = &self.ledger.statements[&hash];
        let purpose = (statement.id, statement.amount + statement.withdrawal_amount);
        // A burn names the account, so it must not share a nullifier with a move of the same amount either.
        let purpose = if statement.burned_amount > 0 { (None, !statement.burned_amount) } else { purpose };
        for (&nullifier, &position) in statement.consumed.iter().zip([0].iter().chain(&statement.positions)) {
            // A wallet forgets a lost note, so it cannot know that a new one at the same position is equal.
            let generation =
                self.ledger.restarts.iter().filter(|(_, note_count)| position >= *note_count).count() as u32;
            let earlier = disk.exposures.insert((nullifier, generation), purpose);
            assert!(
                purpose == (None, 0) || earlier.is_none_or(|earlier| earlier == purpose),
                "{earlier:?}, then {purpose:?}"
            );
        }
        if let Some(id) = statement.id {
            disk.submissions.entry(id).or_default().push(hash);
        }
    }

    fn execute_request(&mut self, account_id: AccountId, request: &Request) -> Answer {
        let to_answer =
            |delivery: Option<Delivery>| delivery.map_or(Answer::Absent, |delivery| Answer::Output(delivery.into()));
        match request {
            // A wallet can plan to absorb an imported note before its read shows that a restart has lost the note.
            Request::FetchWitness { positions, .. } if self.ledger.has_lost_position(positions) => Answer::Failed,
            Request::FetchWitness { positions, is_sweep } => {
                Answer::Witness(self.ledger.fetch_witness(account_id, positions, *is_sweep).into())
            }
            Request::Prove(task) => Answer::Proof(self.ledger.prove_task(task)),
            Request::StoreNotice(notice) => {
                assert_eq!(notice.note.owner, notice.payee.account_id);
                self.notices.entry(notice.payee.account_id).or_default().push((**notice).clone());
                Answer::Stored
            }
            Request::Submit(body, proof) => self.ledger.submit_operation(body, proof),
            Request::StoreReceipt { .. } if self.refuses_receipts => Answer::Failed,
            Request::StoreReceipt { .. } if self.loses_receipts => Answer::Stored,
            Request::StoreReceipt { payee, receipt, .. } => {
                let delivery = self.ledger.read_output(u64::from_le_bytes(receipt[..].try_into().unwrap()));
                self.mailboxes.entry(payee.account_id).or_default().extend(delivery);
                Answer::Stored
            }
            Request::FindSubmitted(nullifiers) | Request::FindStates(nullifiers) => self.ledger.find_spends(nullifiers),
            Request::ReadOutput(position) => to_answer(self.ledger.read_output(*position)),
            Request::LocateOutput { sequence, excluded_positions, .. } => {
                to_answer(self.ledger.locate_output(*sequence, excluded_positions))
            }
            Request::FindNotices { nullifiers, .. } => self.ledger.find_outputs(nullifiers),
            &Request::FindFreeze { since_version } => {
                Answer::Freeze { was_frozen: self.ledger.accounts[&account_id].freeze_time_ms >= Some(since_version) }
            }
            Request::ImportFirstCircuit => {
                let payments = self.ledger.accounts[&account_id].first_circuit_payments.iter().cloned();
                Answer::FirstCircuit(Box::new(FirstCircuitHistory {
                    notes: self.ledger.list_first_circuit_notes(account_id, ImportedNoteStatus::Exposed),
                    entries: payments.map(HistoryEntry::Sent).collect(),
                    ..FirstCircuitHistory::default()
                }))
            }
        }
    }

    /// Delivers the message at `message_index`, or fails it without any effect.
    pub fn deliver_message(&mut self, message_index: usize, is_lost: bool) {
        let Message { wallet_index, generation, id, request } = self.messages.swap_remove(message_index);
        let account_id = self.wallets[wallet_index].account_id;
        let answer = if is_lost { Answer::Failed } else { self.execute_request(account_id, &request) };
        let answers = match (self.draw_fault(), self.draw_fault()) {
            (false, false) => vec![answer],
            (false, true) => vec![answer.clone(), answer],
            (true, false) => vec![Answer::Failed],
            (true, true) => vec![Answer::Failed, answer],
        };
        let wallet = &mut self.wallets[wallet_index];
        if wallet.generation == generation {
            wallet.inputs.extend(answers.into_iter().map(|answer| Input::Answer(id, answer)));
        }
    }

    /// Lets each wallet take a step if it has a cause to.
    pub fn run_steps(&mut self) {
        for index in 0..self.wallets.len() {
            let wallet = &self.wallets[index];
            if !wallet.inputs.is_empty() || wallet.wake_time_ms.is_some_and(|time_ms| time_ms <= self.ledger.time_ms) {
                self.run_step(index);
            }
        }
    }

    /// Advances the time, and returns whether any work remains.
    pub fn run_tick(&mut self) -> bool {
        self.ledger.time_ms += self.rng.random_range(1..20);
        if self.messages.is_empty() && self.wallets.iter().all(|wallet| wallet.inputs.is_empty()) {
            let Some(time_ms) = self.wallets.iter().filter_map(|wallet| wallet.wake_time_ms).min() else {
                return false;
            };
            self.ledger.time_ms = self.ledger.time_ms.max(time_ms);
        }
        for _ in 0..self.messages.len().div_ceil(4) {
            let (message_index, is_lost) = (self.rng.random_range(..self.messages.len()), self.draw_fault());
            self.deliver_message(message_index, is_lost);
        }
        self.run_steps();
        true
    }

    pub fn run_until(&mut self, predicate: impl Fn(&Self) -> bool) {
        for _ in 0..MAX_TICK_COUNT {
            if predicate(self) {
                return;
            }
            assert!(self.run_tick(), "the wallets are idle, and the condition is false");
        }
        panic!("the condition is false after {MAX_TICK_COUNT} ticks");
    }

    pub fn run_until_idle(&mut self) {
        assert!((0..MAX_TICK_COUNT).any(|_| !self.run_tick()), "the wallets are busy after {MAX_TICK_COUNT} ticks");
    }

    /// Lets all work end without faults, and compares every copy's balance and history with the ledger.
    pub fn check_final_state(&mut self) {
        self.fault_rate = 0.0;
        self.run_until_idle();
        // An old copy can have forgotten a submission, which stays valid until its anchor expires.
        for (body, proof) in std::mem::take(&mut self.replays) {
            self.ledger.submit_operation(&body, &proof);
        }
        for (account_id, model) in &self.ledger.accounts {
            let mailbox = self.mailboxes.entry(*account_id).or_default();
            let receipt_positions: BTreeSet<_> = mailbox.iter().map(|stored| stored.position).collect();
            let notices = self.notices.get(account_id).into_iter().flatten();
            let announced: HashSet<_> = notices.map(|notice| notice.note.commit().0).collect();
            for (delivery, _, payer) in &model.deliveries {
                // Without a receipt, the payee must find the payment by its notice. A lost notice needs a scan.
                if !receipt_positions.contains(&delivery.position) {
                    assert!(self.rolled_back.contains(&payer.unwrap()), "{} has no receipt", delivery.reference);
                    mailbox.extend((!announced.contains(&delivery.output.commitment.0)).then_some(*delivery));
                }
            }
        }
        // The second pass finds the absorptions that the other copies made in the first.
        let mut operation_count = None;
        while operation_count.replace(self.ledger.operations.len()) != Some(self.ledger.operations.len()) {
            for index in 0..self.wallets.len() {
                self.read_mailbox(index);
                self.read_freeze_list(index);
                self.wallets[index].inputs.push(Input::Sync);
            }
            self.run_until_idle();
        }
        for index in 0..self.wallets.len() {
            let balance = self.get_balance(index);
            self.restart_wallet(index);
            assert_eq!(self.get_balance(index), balance, "the records of wallet {index} differ from its memory");
            let wallet = &self.wallets[index];
            let model = &self.ledger.accounts[&wallet.account_id];
            let expected = Balance { total: model.money, pending: 0, job_count: 0, is_restoring: false, ..balance };
            assert_eq!(balance, expected, "wallet {index}");

            let (mut sent, mut received, mut burns) = (Vec::new(), Vec::new(), Vec::new());
            for bytes in wallet.disk.list_values(Table::History) {
                match HistoryEntry::from_bytes(bytes).unwrap() {
                    HistoryEntry::Sent(payment) if payment.terms.destination == Destination::Seizure => {
                        burns.push(payment.terms.amount.0)
                    }
                    HistoryEntry::Sent(payment) => sent.push((payment.id.to_ledger_id(), payment.terms.amount.0)),
                    HistoryEntry::Received(payment) => received.push((payment.reference, payment.amount.0)),
                }
            }
            assert_eq!((&burns, balance.seized, model.seized), (&model.burns, 0, 0), "wallet {index}");
            sent.sort();
            assert_eq!(sent, model.paid_ids.iter().map(|(&id, &(_, amount))| (id, amount)).collect::<Vec<_>>());
            let deliveries = model.deliveries.iter().map(|&(delivery, amount, _)| (delivery.reference, amount));
            assert_eq!(received, deliveries.collect::<Vec<_>>());
        }
    }
}
