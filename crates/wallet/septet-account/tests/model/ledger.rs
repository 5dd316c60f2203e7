//! A model of the ledger. It learns what each operation does from the prover's witness, and not from the wallet's records.

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use septet_account::{
    Answer, CommittedBody, CommittedOperation, Delivery, Destination, ImportedNote, ImportedNoteStatus, Keys, Memo,
    OperationBody, PaymentLabel, ProofTask, RestartCutoff, SentPayment, Terms, Witness,
};
use septet_crypto::poseidon::Domain;
use septet_crypto::*;
use septet_ledger::{
    AccountKind, Anchor, NOTE_CIPHERTEXT_SIZE, NoteCiphertext, NoteTag, OutputNote, PaymentReference, Sequence,
};
use septet_proof::{AccountAction, Proof, TransitionInputs, TransitionWitness, circuit::synthesize_assignment};
use std::collections::{BTreeMap, HashMap, HashSet};
use std::rc::Rc;
use std::sync::LazyLock;

pub const ANCHOR_LIFETIME_MS: u64 = 120_000;
const MONTH_MS: u64 = 50_000;

static RESULT_KEYS: LazyLock<[septet_escrow::ResultPublicKey; BANK_COUNT]> =
    LazyLock::new(|| BankId::ALL.map(|bank| septet_fixtures::derive_result_key(bank).get_public_key()));

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Restriction {
    #[default]
    Unrestricted,
    Held(u64),
    Frozen,
}

/// What a proof shows.
#[derive(Clone)]
pub struct Statement {
    pub sender: AccountId,
    pub id: Option<PaymentId>,
    pub recipient: AccountId,
    pub amount: u64,
    pub withdrawal_amount: u64,
    pub burned_amount: u64,
    /// The nullifiers of the state and of the real notes.
    pub consumed: Vec<Nullifier>,
    /// The positions of the real notes.
    pub positions: Vec<u64>,
    pub subaccount: Subaccount,
    /// The nullifiers, dummies included, and the tag.
    unique_keys: Vec<FieldElement>,
}

/// What has happened to one account.
#[derive(Clone, Default)]
pub struct AccountModel {
    pub money: u128,
    pub restriction: Restriction,
    /// The time of the last freeze, which is also the version of the freeze list that it has made.
    pub freeze_time_ms: Option<u64>,
    /// What courts have seized of `money`. It adds to the floor of `restriction`.
    pub seized: u64,
    pub burns: Vec<u64>,
    /// The commit time and amount of each paid id.
    pub paid_ids: BTreeMap<PaymentId, (u64, u64)>,
    /// The payments and deposits to the account, each with its amount and payer.
    pub deliveries: Vec<(Delivery, u64, Option<AccountId>)>,
    pub first_circuit_notes: Vec<(Note, u64, Nullifier)>,
    pub first_circuit_payments: Vec<SentPayment>,
}

#[derive(Clone)]
pub struct Ledger {
    pub constants: septet_account::Ledger,
    pub time_ms: u64,
    pub accounts: BTreeMap<AccountId, AccountModel>,
    pub statements: HashMap<Digest, Statement>,
    pub operations: Vec<CommittedOperation>,
    /// The hashes of the accepted account operations and sweeps, in order.
    pub accepted: Vec<Digest>,
    /// The bodies whose payments a wallet has reported as failed.
    pub forbidden: HashSet<Digest>,
    /// Whether every witness goes through the constraint system, and not only through the native checks.
    pub checks_constraints: bool,
    outputs: BTreeMap<u64, Delivery>,
    outputs_by_sequence: BTreeMap<Sequence, Delivery>,
    positions_by_commitment: HashMap<FieldElement, Vec<u64>>,
    spenders: HashMap<FieldElement, usize>,
    ephemeral_keys: HashMap<EscrowPoint, Digest>,
    month_keys: HashMap<Month, MonthKey>,
    tree: NoteTree,
    freeze_tree: Rc<FreezeTree>,
    /// The number of notes under each anchor, by its time and root.
    anchors: HashMap<(u64, NoteRoot), u64>,
    /// Each restart with the number of leaves that it has kept.
    pub restarts: Vec<(RestartCutoff, u64)>,
    /// The time of each entry.
    entry_times_ms: Vec<u64>,
}

#[derive(Clone, Default)]
pub struct NoteTree {
    pub frontier: NoteFrontier,
    levels: [Vec<FieldElement>; TILE_LEVEL_COUNT],
}

impl NoteTree {
    pub fn append_leaves(&mut self, leaves: &[NoteCommitment]) {
        for completed in self.frontier.append(leaves) {
            self.levels[usize::from(completed.tile_level)].extend(completed.nodes);
        }
    }

    pub fn compute_paths(&self, positions: &[u64]) -> Vec<NotePath> {
        let (note_count, mut tree) = (self.frontier.note_count(), PartialNoteTree::default());
        for tile in tree.find_missing_tiles(positions, note_count) {
            let nodes = &self.levels[usize::from(tile.level)][tile.index as usize * TILE_WIDTH..];
            tree.insert_tile(tile, nodes[..tile.width.into()].to_vec());
        }
        tree.compute_paths(positions, note_count).unwrap()
    }
}

fn generate_point(seed: u64) -> EscrowPoint {
    EscrowRandomness::generate(&mut ChaCha8Rng::seed_from_u64(seed)).derive_ephemeral_key()
}

pub fn compute_body_hash(body: &OperationBody) -> Digest {
    match body {
        OperationBody::Account(body) => body.compute_hash(),
        OperationBody::Sweep(body) => body.compute_hash(),
    }
}

fn describe_transition<const NOTE_COUNT: usize, const ELEMENT_COUNT: usize>(
    inputs: &TransitionInputs<NOTE_COUNT, ELEMENT_COUNT>,
    witness: &TransitionWitness<NOTE_COUNT>,
    anchor: NoteRoot,
) -> Statement {
    use septet_proof::StateSource;
    let (subaccount, source) = match &witness.source {
        StateSource::Opening => (Subaccount::MAIN, None),
        StateSource::Latest(source) => (source.state.subaccount, Some(source)),
        StateSource::NewSubaccount(subaccount, source) => (*subaccount, Some(source)),
    };
    let source = source.map(|source| (&source.path, source.state.commit(&witness.tracing_secret)));
    let list_notes = || witness.notes.iter().flatten().filter(|input| !input.is_account_dummy());
    for (path, leaf) in list_notes().map(|input| (&input.path, input.note.commit())).chain(source) {
        assert_eq!(path.compute_root(Domain::NoteNode, leaf.0), Some(anchor.0), "position {}", path.position);
    }
    let nullifiers = || [inputs.state_nullifier].into_iter().chain(inputs.note_nullifiers);
    let sender = witness.derive_account();
    Statement {
        sender,
        id: None,
        recipient: sender,
        amount: 0,
        withdrawal_amount: 0,
        consumed: nullifiers().take(1 + list_notes().count()).collect(),
        positions: list_notes().map(|input| input.path.position).collect(),
        burned_amount: 0,
        subaccount,
        unique_keys: nullifiers().map(|nullifier| nullifier.0).chain([inputs.tracing_tag.0]).collect(),
    }
}

impl Ledger {
    pub fn new() -> Self {
        Self {
            constants: septet_account::Ledger { id: LedgerId(Digest([7; 32])), escrow_key: generate_point(u64::MAX) },
            time_ms: 1,
            accounts: BTreeMap::new(),
            statements: HashMap::new(),
            operations: Vec::new(),
            accepted: Vec::new(),
            forbidden: HashSet::new(),
            checks_constraints: false,
            outputs: BTreeMap::new(),
            outputs_by_sequence: BTreeMap::new(),
            positions_by_commitment: HashMap::new(),
            spenders: HashMap::new(),
            ephemeral_keys: HashMap::new(),
            month_keys: HashMap::new(),
            tree: NoteTree::default(),
            freeze_tree: Rc::default(),
            anchors: HashMap::new(),
            restarts: Vec::new(),
            entry_times_ms: Vec::new(),
        }
    }

    /// Discards the entries that `earlier` lacks. A lost cancellation no longer stops its attempt.
    pub fn lose_blocks(&mut self, earlier: &Self) -> u64 {
        let Self { time_ms, statements, ephemeral_keys, mut anchors, mut restarts, .. } =
            std::mem::replace(self, earlier.clone());
        // The last three of the kept entries are above the highest block that a store has certified.
        let (certain_count, note_count) =
            (self.entry_times_ms.len().saturating_sub(3), self.tree.frontier.note_count());
        let restart = RestartCutoff {
            number: restarts.len() as u32 + 1,
            first_uncertain_sequence: Sequence(certain_count as u64),
            kept_times_ms: self.entry_times_ms[certain_count..].to_vec(),
        };
        restarts.push((restart, note_count));
        anchors.retain(|_, anchor_note_count| *anchor_note_count <= note_count);
        (self.time_ms, self.statements, self.ephemeral_keys) = (time_ms, statements, ephemeral_keys);
        (self.anchors, self.restarts, self.forbidden) = (anchors, restarts, HashSet::new());
        note_count
    }

    pub fn get_account(&mut self, account: AccountId) -> &mut AccountModel {
        self.accounts.entry(account).or_default()
    }

    fn append_entry(&mut self, leaves: &[NoteCommitment]) -> (Sequence, u64) {
        let position = self.tree.frontier.note_count();
        self.tree.append_leaves(leaves);
        self.time_ms += 1;
        self.entry_times_ms.push(self.time_ms);
        (Sequence(self.entry_times_ms.len() as u64 - 1), position)
    }

    fn add_flagged_note(&mut self, keys: &Keys, note: Note) -> (Sequence, u64) {
        let (sequence, position) = self.append_entry(&[note.commit()]);
        let nullifier = keys.get_spending_key().derive_nullifier(&note.commit(), position);
        self.get_account(note.owner).first_circuit_notes.push((note, position, nullifier));
        (sequence, position)
    }

    /// Gives the account a flagged note of `amount`, as the first circuit leaves it.
    pub fn register_account(&mut self, keys: &Keys, amount: u64) {
        let owner = keys.get_address().account_id;
        self.add_flagged_note(keys, Note { amount: Amount(amount), ..Note::for_registration(owner) });
        self.get_account(owner).money += u128::from(amount);
    }

    /// Lets a wallet of the first circuit withdraw 1, if it still has a flagged note.
    pub fn pay_with_first_circuit(&mut self, keys: &Keys, id: septet_account::PaymentId) {
        let owner = keys.get_address().account_id;
        let model = &self.accounts[&owner];
        let unspent =
            model.first_circuit_notes.iter().find(|(_, _, nullifier)| !self.spenders.contains_key(&nullifier.0));
        let Some(&(note, _, nullifier)) = unspent.filter(|(note, ..)| note.amount.0 > 0) else { return };
        assert_eq!(
            model.paid_ids.len(),
            model.first_circuit_payments.len(),
            "a payment preceded the last flagged note"
        );
        if model.paid_ids.contains_key(&id.to_ledger_id()) {
            return;
        }
        let (sequence, position) = self.add_flagged_note(keys, Note { amount: Amount(note.amount.0 - 1), ..note });
        self.spenders.insert(nullifier.0, self.operations.len());
        let (body, time_ms) = (CommittedBody::FirstCircuit([nullifier; 2]), self.time_ms);
        self.operations.push(CommittedOperation { sequence, time_ms, position, body, receipt: Vec::new() });
        let model = self.get_account(owner);
        model.money -= 1;
        model.paid_ids.insert(id.to_ledger_id(), (time_ms, 1));
        model.first_circuit_payments.push(SentPayment {
            id,
            reference: PaymentReference::new(sequence, &Digest::default()),
            terms: Terms {
                amount: Amount(1),
                destination: Destination::Withdrawal(BankId::ALL[0]),
                memo: Memo::default(),
            },
            time_ms,
            position: position + 1,
            label: PaymentLabel::Plain,
            shared_point: generate_point(0),
            beneficiary_blinding: None,
        });
    }

    pub fn list_first_circuit_notes(&self, account: AccountId, unspent: ImportedNoteStatus) -> Vec<ImportedNote> {
        let is_spent = |nullifier: Nullifier| {
            let spender = self.spenders.get(&nullifier.0).map(|&index| &self.operations[index].body);
            matches!(spender, Some(CommittedBody::FirstCircuit(_)))
        };
        let describe_note = |&(note, position, nullifier): &(Note, u64, Nullifier)| ImportedNote {
            note,
            position,
            status: if is_spent(nullifier) { ImportedNoteStatus::Spent } else { unspent },
        };
        self.accounts[&account].first_circuit_notes.iter().map(describe_note).collect()
    }

    pub fn make_deposit(&mut self, account: AccountId, amount: u64) -> Delivery {
        let commitment = Note::for_deposit(account, Amount(amount)).commit();
        let (sequence, position) = self.append_entry(&[commitment]);
        let mut ciphertext = NoteCiphertext([0; NOTE_CIPHERTEXT_SIZE]);
        ciphertext.0[..8].copy_from_slice(&amount.to_le_bytes());
        let output = OutputNote { commitment, tag: NoteTag(derive_account_tag(&account)), ciphertext };
        let delivery = Delivery {
            reference: PaymentReference::new(sequence, &Digest::default()),
            time_ms: self.time_ms,
            position,
            output,
        };
        self.add_output(delivery);
        let model = self.get_account(account);
        model.money += u128::from(amount);
        model.deliveries.push((delivery, amount, None));
        delivery
    }

    /// A flagged note has no readable output here, so the answer is that of an output of another account.
    pub fn read_output(&self, position: u64) -> Option<Delivery> {
        self.outputs.get(&position).copied().or_else(|| {
            let ciphertext = NoteCiphertext([0; NOTE_CIPHERTEXT_SIZE]);
            let commitment = NoteCommitment(*self.tree.levels[0].get(position as usize)?);
            let output = OutputNote { commitment, tag: NoteTag([0; 16]), ciphertext };
            Some(Delivery {
                reference: PaymentReference::new(Sequence(0), &Digest::default()),
                time_ms: 0,
                position,
                output,
            })
        })
    }

    /// Answers as a host does whose location is false: with the first output that has the operation's commitment.
    pub fn locate_output(&self, sequence: Sequence, excluded_positions: &[u64]) -> Option<Delivery> {
        let delivery = *self.outputs_by_sequence.get(&sequence)?;
        let mut positions = self.positions_by_commitment[&delivery.output.commitment.0].iter().copied();
        Some(Delivery { position: positions.find(|position| !excluded_positions.contains(position))?, ..delivery })
    }

    fn add_output(&mut self, delivery: Delivery) {
        self.outputs.insert(delivery.position, delivery);
        self.outputs_by_sequence.insert(delivery.reference.sequence, delivery);
        self.positions_by_commitment.entry(delivery.output.commitment.0).or_default().push(delivery.position);
    }

    pub fn find_outputs(&self, nullifiers: &[Nullifier]) -> Answer {
        let find_output = |nullifier: &Nullifier| {
            let operation = &self.operations[*self.spenders.get(&nullifier.0)?];
            Some((*nullifier, *self.outputs_by_sequence.get(&operation.sequence)?))
        };
        Answer::Spends { outputs: nullifiers.iter().filter_map(find_output).collect(), time_ms: self.time_ms }
    }

    fn get_month_key(&mut self, month: Month) -> MonthKey {
        *self.month_keys.entry(month).or_insert_with(|| MonthKey::new(generate_point(month.0.into())))
    }

    /// Each restriction has a freeze root of its own, so a change makes the account's proofs stale.
    fn get_freeze_witness(&self, account: AccountId) -> Option<FreezeWitness> {
        match (self.accounts[&account].restriction, self.get_held_amounts(account)) {
            (Restriction::Frozen, _) => None,
            (_, None) => self.freeze_tree.find_gap(&account).map(FreezeWitness::Gap),
            (_, Some(HeldAmounts { floor, .. })) => {
                let path = MerklePath::create_dummy(Domain::FreezeNode, HoldWitness::compute_leaf(account, floor), 0);
                Some(FreezeWitness::Hold(HoldWitness { account, floor, path }))
            }
        }
    }

    pub fn get_held_amounts(&self, account: AccountId) -> Option<HeldAmounts> {
        let AccountModel { restriction, seized, .. } = self.accounts[&account];
        let floor = seized + if let Restriction::Held(amount) = restriction { amount } else { 0 };
        (floor > 0).then_some(HeldAmounts { floor: Amount(floor), seized: Amount(seized) })
    }

    /// Returns whether the ledger has restarted, and its tree lacks one of `positions`.
    pub fn has_lost_position(&self, positions: &[u64]) -> bool {
        !self.restarts.is_empty() && positions.iter().any(|&position| position >= self.tree.frontier.note_count())
    }

    pub fn fetch_witness(&mut self, account: AccountId, positions: &[u64], is_sweep: bool) -> Witness {
        let note_count = self.tree.frontier.note_count();
        let (month, root) = (Month((self.time_ms / MONTH_MS) as u16), self.tree.frontier.compute_root());
        self.anchors.insert((self.time_ms, root), note_count);
        Witness {
            circuit_version: 2 + u8::from(is_sweep),
            anchor: Anchor { time_ms: self.time_ms, root, note_count },
            anchor_expiry_ms: self.time_ms + ANCHOR_LIFETIME_MS,
            month,
            month_key: self.get_month_key(month),
            paths: self.tree.compute_paths(positions),
            freeze_witness: self.get_freeze_witness(account),
            freeze_version: Some(self.time_ms),
            seized: Amount(self.accounts[&account].seized),
            result_keys: *RESULT_KEYS,
        }
    }

    /// Checks the witness in place of proving. The result has the hash of the body that it is valid for.
    pub fn prove_task(&mut self, task: &ProofTask) -> Proof {
        let (binding, ephemeral_key, statement) = match task {
            ProofTask::Sweep(task) => {
                let (inputs, witness) = &**task;
                assert_eq!(
                    self.checks_constraints.then(|| synthesize_assignment(inputs, witness).err()).flatten(),
                    None
                );
                let statement = describe_transition(&inputs.transition, witness, inputs.context.anchor);
                (inputs.binding, inputs.transition.ephemeral_key, statement)
            }
            ProofTask::Account(task) => {
                let (inputs, witness) = &**task;
                assert_eq!(
                    self.checks_constraints.then(|| synthesize_assignment(inputs, witness).err()).flatten(),
                    None
                );
                let mut statement = describe_transition(&inputs.transition, &witness.transition, inputs.context.anchor);
                statement.unique_keys.insert(0, inputs.id_nullifier.0);
                if let AccountAction::Burn(amount) = witness.action {
                    statement.burned_amount = amount.0;
                }
                if let AccountAction::Transfer(transfer) = &witness.action {
                    (statement.id, statement.recipient) = (transfer.id, transfer.recipient);
                    (statement.amount, statement.withdrawal_amount) = (transfer.amount.0, transfer.withdrawal_amount.0);
                    if let FreezeWitness::Hold(hold) = &transfer.freeze_witness {
                        let balance = witness.compute_effects(&inputs.context).unwrap().new_state.balance;
                        assert!(match statement.subaccount {
                            Subaccount::MAIN =>
                                statement.amount + statement.withdrawal_amount == 0 || balance >= hold.floor,
                            _ => statement.recipient == statement.sender && statement.withdrawal_amount == 0,
                        });
                    }
                }
                (inputs.binding, inputs.transition.ephemeral_key, statement)
            }
        };
        assert_eq!(
            *self.ephemeral_keys.entry(ephemeral_key).or_insert(binding),
            binding,
            "two bodies share their pads"
        );
        self.statements.insert(binding, statement);
        let mut proof = Proof([0; Proof::SIZE]);
        proof.0[..32].copy_from_slice(&binding.0);
        proof
    }

    /// Follows "Payments" of `docs/protocol/execution.md`.
    pub fn submit_operation(&mut self, body: &OperationBody, proof: &Proof) -> Answer {
        let hash = compute_body_hash(body);
        assert_eq!(proof.0[..32], hash.0, "the proof belongs to another body");
        let statement = self.statements[&hash].clone();
        if let Some(&index) = self.spenders.get(&statement.unique_keys[0]) {
            return Answer::Committed(self.operations[index].clone().into());
        }
        let (header, freeze_root, leaves) = match body {
            OperationBody::Sweep(body) => (body.header, None, vec![body.transition.state_commitment]),
            OperationBody::Account(body) => {
                let root =
                    if let AccountKind::Private { freeze_root, .. } = body.kind { Some(freeze_root) } else { None };
                (body.header, root, vec![body.transition.state_commitment, body.output.commitment])
            }
        };
        let accepted_root = self.get_freeze_witness(statement.sender).and_then(|witness| witness.compute_root());
        if statement.unique_keys.iter().any(|key| self.spenders.contains_key(key))
            || !self.anchors.contains_key(&(header.anchor_time_ms, header.anchor))
            || self.time_ms > header.anchor_time_ms + ANCHOR_LIFETIME_MS
            || statement.burned_amount > self.accounts[&statement.sender].seized
            || freeze_root.is_some_and(|root| Some(root) != accepted_root)
        {
            return Answer::Failed;
        }
        assert!(!self.forbidden.contains(&hash), "an attempt has committed after its payment had failed");

        let ((sequence, position), time_ms) = (self.append_entry(&leaves), self.time_ms);
        self.spenders.extend(statement.unique_keys.iter().map(|&key| (key, self.operations.len())));
        let outflow = statement.amount + statement.withdrawal_amount;
        let sender = self.get_account(statement.sender);
        sender.money -= u128::from(outflow + statement.burned_amount);
        sender.seized -= statement.burned_amount;
        sender.burns.extend((statement.burned_amount > 0).then_some(statement.burned_amount));
        self.get_account(statement.recipient).money += u128::from(statement.amount);
        let month_key = self.get_month_key(header.month);
        let body = match body.clone() {
            OperationBody::Sweep(body) => CommittedBody::Sweep(body, month_key),
            OperationBody::Account(body) => {
                let reference = PaymentReference::new(sequence, &hash);
                let delivery = Delivery { reference, time_ms, position: position + 1, output: body.output };
                self.add_output(delivery);
                if let Some(id) = statement.id {
                    let earlier = self.get_account(statement.sender).paid_ids.insert(id, (time_ms, outflow));
                    assert_eq!(earlier, None, "{id:?} is paid twice");
                    let deliveries = &mut self.get_account(statement.recipient).deliveries;
                    deliveries.extend((statement.amount > 0).then_some((
                        delivery,
                        statement.amount,
                        Some(statement.sender),
                    )));
                }
                CommittedBody::Account(body, month_key)
            }
        };
        let operation =
            CommittedOperation { sequence, time_ms, position, body, receipt: (position + 1).to_le_bytes().into() };
        self.operations.push(operation.clone());
        self.accepted.push(hash);
        Answer::Committed(operation.into())
    }

    pub fn find_spends(&self, nullifiers: &[Nullifier]) -> Answer {
        let indexes = nullifiers.iter().rev().filter_map(|nullifier| self.spenders.get(&nullifier.0));
        Answer::Operations {
            operations: indexes.map(|&index| self.operations[index].clone()).collect(),
            time_ms: self.time_ms,
        }
    }
}
