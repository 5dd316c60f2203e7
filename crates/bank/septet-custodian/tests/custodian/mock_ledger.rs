//! A ledger that executes with the real rules and certifies each block at once, with all banks' consensus keys.

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use rayon::prelude::*;
use septet_config::BankDirectory;
use septet_crypto::{
    AccountId, AccountKey, Amount, BankId, Digest, EscrowKeystream, EscrowPlaintext, EscrowRandomness, FieldElement,
    NoteCommitment, Nullifier, OrderId, QUORUM,
};
use septet_escrow::{IdentityCiphertext, IdentityRecord};
use septet_evidence::Row;
use septet_ledger::execution::{Block, LedgerState, Outcome};
use septet_ledger::view::{Query, QueryError, QueryResult, TypedQuery};
use septet_ledger::*;
use septet_store::{ArchiveOptions, Archiver, MemoryDisk, ObjectStorage, Reader, Store, StoreOptions};
use std::{collections::BTreeMap, io, ops::Range, sync::Arc, time::Duration};
use tokio::runtime::Handle;

pub struct MockLedger {
    pub banks: Vec<BankDirectory>,
    pub genesis: Genesis,
    store: Mutex<Store>,
    reader: Reader,
}

struct MemoryArchive {
    objects: Mutex<BTreeMap<String, Bytes>>,
    latency: Duration,
    runtime: Handle,
}

impl ObjectStorage for MemoryArchive {
    fn write_object(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.objects.lock().insert(name.into(), bytes);
        Ok(())
    }

    fn start_read(&self, name: &str, range: Range<u64>) -> BoxFuture<'static, io::Result<Bytes>> {
        let select_bytes =
            |bytes: &Bytes| bytes.slice(bytes.len().min(range.start as usize)..bytes.len().min(range.end as usize));
        let (result, _guard) = (self.objects.lock().get(name).map(select_bytes), self.runtime.enter());
        // The archiver blocks within a task, whose cooperative budget would never be renewed.
        tokio::task::unconstrained(tokio::time::sleep(self.latency))
            .map(|()| Ok(result.ok_or(io::ErrorKind::NotFound)?))
            .boxed()
    }

    fn list_objects(&self, directory: &str) -> io::Result<Vec<String>> {
        Ok(self.objects.lock().keys().filter(|name| name.starts_with(&format!("{directory}/"))).cloned().collect())
    }
}

/// A committed target and the row that an order must disclose for it.
pub type KnownTarget = (DisclosureTarget, Row);

pub fn generate_element() -> FieldElement {
    let mut bytes: [u8; 32] = rand::random();
    bytes[31] = 0;
    FieldElement::from_bytes(bytes).unwrap()
}

impl MockLedger {
    pub fn new(banks: Vec<BankDirectory>) -> Self {
        let genesis = banks[0].genesis.clone();
        // Only blocks below a snapshot are archived.
        let options = StoreOptions {
            snapshot_interval_bytes: 256 << 10,
            use_background_threads: false,
            ..StoreOptions::default()
        };
        let store = Store::open_on(Arc::new(MemoryDisk::default()), genesis.clone(), options).unwrap();
        Self { banks, genesis, reader: store.get_reader(), store: Mutex::new(store) }
    }

    pub fn get_committees(&self) -> &CommitteeChain {
        &self.banks[0].committees
    }

    pub fn get_state(&self) -> LedgerState {
        self.store.lock().get_state().clone()
    }

    pub fn answer_query(&self, query: Query) -> Result<QueryResult, QueryError> {
        self.reader.answer_from_archive(query)
    }

    /// Moves all but the last day to an archive whose reads take `latency`, and returns the number of segments.
    pub fn archive_history(&self, latency: Duration, segment_size: u64) -> usize {
        let storage = Arc::new(MemoryArchive { objects: Mutex::default(), latency, runtime: Handle::current() });
        let options = ArchiveOptions { retention: Duration::from_secs(86_400), segment_size };
        let mut archiver = Archiver::new(self.reader.clone(), storage, options);
        (0..).take_while(|_| archiver.archive_segment().unwrap()).count()
    }

    pub fn run_query<Q: TypedQuery>(&self, query: Q) -> Q::Output {
        Q::extract_output(self.answer_query(query.into()).unwrap()).unwrap()
    }

    pub fn certify_checkpoint(&self, checkpoint: Checkpoint) -> CertifiedCheckpoint {
        let sign = |bank: &BankDirectory| {
            (bank.get_bank(), bank.read_signing_key(Role::Validator).unwrap().sign(&checkpoint.compute_hash()))
        };
        CertifiedCheckpoint { checkpoint, signatures: self.banks[..QUORUM].iter().map(sign).collect() }
    }

    pub fn execute_block(&self, operations: Vec<Operation>) -> (u64, Vec<Outcome>) {
        self.execute_block_after(1_000, operations)
    }

    pub fn execute_block_after(&self, delay_ms: u64, operations: Vec<Operation>) -> (u64, Vec<Outcome>) {
        let mut store = self.store.lock();
        let height = store.get_checkpoint().height + 1;
        let block = Block {
            height,
            time_ms: store.get_checkpoint().time_ms + delay_ms,
            consensus_data: Vec::new(),
            operations,
        };
        let executed = store.execute_blocks(vec![block]).unwrap().remove(0);
        self.reader.record_certified(self.certify_checkpoint(executed.checkpoint)).unwrap();
        (executed.checkpoint.time_ms, executed.outcomes)
    }

    pub fn commit_operations(&self, operations: &[Operation]) -> Vec<LedgerEntry> {
        let (time_ms, outcomes) = self.execute_block(operations.to_vec());
        let build_entry = |(operation, outcome): (&Operation, Outcome)| {
            let Outcome::Accepted { sequence } = outcome else { panic!("outcome is {outcome:?}, expected Accepted") };
            LedgerEntry { sequence, time_ms, operation_hash: operation.compute_hash() }
        };
        operations.iter().zip(outcomes).map(build_entry).collect()
    }

    fn commit_targets(
        &self,
        operations: &[Operation],
        build_row: impl Fn(usize, &LedgerEntry) -> Row,
    ) -> Vec<KnownTarget> {
        let build_target = |(index, entry): (usize, &LedgerEntry)| {
            (DisclosureTarget::from_operation(entry, &operations[index]).unwrap(), build_row(index, entry))
        };
        self.commit_operations(operations).iter().enumerate().map(build_target).collect()
    }

    pub fn commit_payments(&self, count: usize) -> Vec<KnownTarget> {
        let LedgerState { checkpoint, parameters, .. } = self.get_state();
        let generate_payment = |_| {
            let [sender, recipient] = [(); 2].map(|()| AccountId(generate_element()));
            let plaintext = EscrowPlaintext { sender, recipient, amount: Amount(rand::random()) };
            let randomness = EscrowRandomness::generate(&mut rand::rng());
            let keystream =
                EscrowKeystream::derive(&randomness.derive_shared_point(&parameters.escrow_key.unwrap()).to_affine());
            let output = OutputNote {
                commitment: NoteCommitment(generate_element()),
                tag: NoteTag(rand::random()),
                ciphertext: NoteCiphertext([0; NOTE_CIPHERTEXT_SIZE]),
            };
            let body = PaymentBody {
                ledger_id: checkpoint.ledger_id,
                circuit_version: 1,
                anchor_time_ms: checkpoint.anchor.time_ms,
                anchor: checkpoint.anchor.root,
                freeze_root: checkpoint.freeze_root,
                nullifiers: [(); 2].map(|()| Nullifier(generate_element())),
                outputs: [output; 2],
                escrow: keystream.encrypt(randomness.derive_ephemeral_key(), &plaintext),
                withdrawal: None,
            };
            (Operation::Payment(body), plaintext)
        };
        let (operations, plaintexts): (Vec<_>, Vec<_>) = (0..count).into_par_iter().map(generate_payment).unzip();
        self.commit_targets(&operations, |index, entry| {
            let EscrowPlaintext { sender, recipient, amount } = plaintexts[index];
            Row::Payment {
                reference: entry.to_reference(),
                time_ms: entry.time_ms,
                sender,
                recipient,
                amount,
                withdrawal_amount: Amount::ZERO,
            }
        })
    }

    /// Registers one customer at each bank.
    pub fn commit_registrations(&self) -> Vec<KnownTarget> {
        let (ledger_id, escrow_key) = (self.genesis.get_ledger_id(), self.get_state().parameters.escrow_key.unwrap());
        let generate_registration = |home_bank| {
            let account_key = AccountKey(generate_element());
            let account = AccountId::derive(&account_key, home_bank);
            let record = IdentityRecord { name: format!("Customer {home_bank}"), ..Default::default() };
            let identity =
                IdentityCiphertext::encrypt(&record, &escrow_key, ledger_id, account, &mut rand::rng()).unwrap();
            let operation =
                self.sign_action(home_bank, BankAction::Register(Box::new(Registration { account_key, identity })));
            (operation, Row::Identity { account, home_bank, record: Some(record) })
        };
        let (operations, rows): (Vec<_>, Vec<_>) = BankId::ALL.into_iter().map(generate_registration).unzip();
        self.commit_targets(&operations, |index, _| rows[index].clone())
    }

    pub fn sign_action(&self, bank: BankId, action: BankAction) -> Operation {
        let secrets = &self.banks[bank.to_index()].secrets;
        let key = match action {
            BankAction::Deal { .. } | BankAction::DealMonth { .. } => secrets.read_signing_key(Role::Custodian),
            _ => secrets.read_approval_key(),
        };
        Operation::Bank(SignedAction::sign(&self.genesis.get_ledger_id(), bank, action, &key.unwrap()))
    }

    /// Adds the approvals of banks 1 to `approval_count`.
    pub fn approve_content<T: Approvable>(&self, content: T, approval_count: usize) -> Approved<T> {
        let sign =
            |bank: &BankDirectory| (bank.get_bank(), content.sign_approval(&bank.secrets.read_approval_key().unwrap()));
        Approved { approvals: self.banks[..approval_count].iter().map(sign).collect(), content }
    }

    pub fn build_order(&self, targets: &[KnownTarget], recipients: Recipients) -> Order {
        let disclosure = Disclosure::new(&targets.iter().map(|(target, _)| *target).collect::<Vec<_>>(), recipients);
        self.build_action_order(match targets[0].0.label {
            TargetLabel::Payment(_) => OrderAction::Reveal(disclosure),
            TargetLabel::Account(_) => OrderAction::Identify(disclosure),
        })
    }

    pub fn build_action_order(&self, action: OrderAction) -> Order {
        Order {
            ledger_id: self.genesis.get_ledger_id(),
            proposer: BankId::ALL[0],
            case: CaseReference { court: "Court 1".into(), case_number: "Case 1".into() },
            document_hash: Digest(rand::random()),
            details_hash: Digest::default(),
            approval_deadline_ms: u64::MAX,
            action,
        }
    }

    pub fn commit_order(&self, targets: &[KnownTarget], recipients: Recipients) -> OrderId {
        if let Some(court_key) = recipients.court_key {
            self.commit_resolution(ResolutionAction::RegisterCourtKey { court: "Court 1".into(), court_key });
        }
        let order = self.build_order(targets, recipients);
        self.commit_operations(&[Operation::Order(self.approve_content(order.clone(), QUORUM))]);
        order.compute_id()
    }

    pub fn commit_resolution(&self, action: ResolutionAction) {
        let resolution = Resolution { ledger_id: self.genesis.get_ledger_id(), approval_deadline_ms: u64::MAX, action };
        self.commit_operations(&[Operation::Resolution(self.approve_content(resolution, QUORUM))]);
    }
}
