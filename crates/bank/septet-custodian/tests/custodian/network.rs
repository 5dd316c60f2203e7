//! Starts and stops custodians, and serves them the mock ledger as their validators and workers would.

use crate::mock_ledger::{KnownTarget, MockLedger};
use commonware_runtime::{Handle, Runner, Spawner, Supervisor};
use parking_lot::{Mutex, RwLock};
use septet_crypto::{BANK_COUNT, BankId, Digest, KeyEpoch, OrderId};
use septet_custodian::{self as custodian, CustodianSettings};
use septet_devnet::{Devnet, DevnetOptions, PortReservation};
use septet_escrow::{BadShareEvidence, SealedChunk, ShareChunk};
use septet_evidence::{Collector, Event, Recipient, Row, Summary};
use septet_fixtures::{ACCOUNT_VERSION, SWEEP_VERSION, create_test_circuit};
use septet_ledger::view::{Query, QueryError, QueryResult};
use septet_ledger::{
    CircuitParameters, DisclosureTarget, Operation, Recipients, Rejection, Role, TargetLabel, TestNetwork,
};
use septet_link::{Client, TokioContext, serve};
use septet_messages::custodian::{
    CustodianProtocol, CustodianRequest, CustodianResponse, ShareRecipient, ShareRefusal, ShareRequest,
};
use septet_messages::validator::{Request, Response, ValidatorClient, ValidatorProtocol};
use septet_messages::worker::{WorkerProtocol, WorkerRequest, WorkerResponse};
use septet_proof::{AccountInputs, Instance as _, SweepInputs};
use std::{collections::BTreeMap, future::ready, path::PathBuf, sync::Arc, time::Duration};

const TEST_TIMEOUT: Duration = Duration::from_secs(900);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

type AnswerEditor = Box<dyn Fn(BankId, &Query, &mut Result<QueryResult, QueryError>) + Send + Sync>;

#[derive(Default)]
pub struct Faults {
    /// Changes what a bank's validator answers.
    pub edit_answer: RwLock<Option<AnswerEditor>>,
    /// While this is `Some`, workers put each distinct operation here instead of committing it.
    pub held_operations: Mutex<Option<Vec<Operation>>>,
}

pub struct Network {
    pub context: TokioContext,
    pub ledger: Arc<MockLedger>,
    pub faults: Arc<Faults>,
    directory: PathBuf,
    custodians: Mutex<[Option<Handle<()>>; BANK_COUNT]>,
}

pub struct Collection {
    pub rows: Vec<Row>,
    pub evidence: Vec<BadShareEvidence>,
    pub summary: Summary,
}

pub fn get_bank(number: u8) -> BankId {
    number.try_into().unwrap()
}

/// Returns banks 1 to 3.
pub fn get_bank_recipients() -> Recipients {
    Recipients { banks: [1, 2, 3].map(get_bank).into(), court_key: None }
}

pub fn list_labels(targets: &[KnownTarget]) -> Vec<TargetLabel> {
    targets.iter().map(|(target, _)| target.label).collect()
}

#[track_caller]
pub fn assert_rows_match(rows: &[Row], targets: &[KnownTarget]) {
    assert_eq!(rows.len(), targets.len());
    rows.iter().zip(targets).for_each(|(row, (_, expected))| assert_eq!(row, expected));
}

pub fn build_request(order_id: OrderId, targets: &[KnownTarget]) -> ShareRequest {
    let targets =
        DisclosureTarget::build_chunk(&targets.iter().map(|(target, _)| *target).collect::<Vec<_>>()).unwrap();
    ShareRequest { order_id, recipient: ShareRecipient::CallingBank, epoch: KeyEpoch(0), chunk_index: 0, targets }
}

pub async fn wait_until(mut condition: impl FnMut() -> bool) {
    while !condition() {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Runs `test` on a network whose custodians are not started.
pub fn run_test(test: impl AsyncFnOnce(&Network)) {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortReservation::acquire().unwrap());
    let circuit =
        CircuitParameters { circuit_version: 1, verifying_key: Vec::new(), proving_key_hash: Digest::default() };
    let account_circuits = [(ACCOUNT_VERSION, AccountInputs::COUNT), (SWEEP_VERSION, SweepInputs::COUNT)];
    let circuits =
        [circuit].into_iter().chain(account_circuits.map(|(version, count)| create_test_circuit(version, count).0));
    let options = DevnetOptions {
        has_wallet_tls: false,
        service_base_port: None,
        layouts: ports.create_layouts(1).unwrap(),
        parameters: None,
        seed: None,
        edit_genesis: Box::new(|genesis| {
            genesis.test_network = Some(TestNetwork { circuits: circuits.collect(), base_state: None })
        }),
        map_address: Box::new(|_, _, address| address),
    };
    let ledger = Arc::new(MockLedger::new(Devnet::create(&directory.path().join("devnet"), options).unwrap().banks));
    ledger.execute_block(Vec::new());
    let config = commonware_runtime::tokio::Config::new().with_storage_directory(directory.path().join("runtime"));
    commonware_runtime::tokio::Runner::new(config.with_worker_threads(16)).start(async |context| {
        let directory = directory.path().to_owned();
        let network = Network { context, ledger, faults: Arc::default(), directory, custodians: Mutex::default() };
        for bank in BankId::ALL {
            network.serve_ledger(bank).await;
        }
        tokio::time::timeout(TEST_TIMEOUT, test(&network)).await.unwrap();
    });
}

impl Network {
    async fn serve_ledger(&self, bank: BankId) {
        let (directory, descriptor) =
            (&self.ledger.banks[bank.to_index()], self.ledger.get_committees().get_newest().get_bank(bank));
        let callers = [descriptor.custodian_key, descriptor.console_key];

        let (ledger, faults) = (self.ledger.clone(), self.faults.clone());
        let answer_query = move |_, request| {
            let (ledger, faults) = (ledger.clone(), faults.clone());
            let answer = tokio::task::spawn_blocking(move || {
                let Request::Query(query) = request else { return Response::Forbidden };
                let mut answer = ledger.answer_query(*query.clone());
                faults.edit_answer.read().iter().for_each(|edit_answer| edit_answer(bank, &query, &mut answer));
                Response::Query(answer)
            });
            async { answer.await.unwrap_or(Response::Unavailable) }
        };
        let (context, key) = (self.context.child("validator"), directory.read_signing_key(Role::Validator).unwrap());
        serve::<ValidatorProtocol, _>(context, directory.config.validator.listen, key, callers, answer_query)
            .await
            .unwrap();

        let (ledger, faults) = (self.ledger.clone(), self.faults.clone());
        let submit_operation = move |_, request| {
            let WorkerRequest::SubmitOperation(operation) = request else { return ready(WorkerResponse::Forbidden) };
            match faults.held_operations.lock().as_mut() {
                Some(held) => held.extend((!held.contains(&operation)).then_some(*operation)),
                None => drop(ledger.execute_block(vec![*operation])),
            }
            // A custodian must learn the fate of its dealing from the certified key state, whatever a worker says.
            ready(WorkerResponse::Rejected(Rejection::UnexpectedDealing))
        };
        let (context, key) = (self.context.child("worker"), directory.read_signing_key(Role::Worker).unwrap());
        serve::<WorkerProtocol, _>(context, directory.config.workers[0].listen, key, callers, submit_operation)
            .await
            .unwrap();
    }

    pub async fn stop_custodians(&self, numbers: impl IntoIterator<Item = u8>) {
        for bank in numbers.into_iter().map(get_bank) {
            let task = self.custodians.lock()[bank.to_index()].take();
            if let Some(task) = task {
                // A task that is still starting would otherwise compete with the probe below for its port.
                task.abort();
                _ = task.await;
            }
            let address = self.ledger.banks[bank.to_index()].config.custodian.listen;
            wait_until(|| std::net::TcpListener::bind(address).is_ok()).await;
        }
    }

    /// Starts the custodians with `numbers`, after stopping those that run.
    pub async fn restart_custodians(&self, numbers: impl IntoIterator<Item = u8>) {
        for number in numbers {
            self.restart_custodian_with(number, |_| {}).await;
        }
    }

    pub async fn restart_custodian_with(
        &self,
        number: u8,
        before_signing: impl Fn(&mut ShareChunk) + Send + Sync + 'static,
    ) {
        self.stop_custodians([number]).await;
        let directory = &self.ledger.banks[get_bank(number).to_index()];
        let (settings, keyring) =
            (CustodianSettings::from_directory(directory).unwrap(), Arc::new(directory.secrets.clone()));
        let settings = CustodianSettings { thread_count: 2, ..settings };
        let run_custodian = async |context| custodian::start(context, settings, keyring, before_signing).await.unwrap();
        self.custodians.lock()[get_bank(number).to_index()] =
            Some(self.context.child("custodian").spawn(run_custodian));
    }

    pub async fn wait_for_epoch(&self, epoch: u32) {
        wait_until(|| self.ledger.get_state().keys.get_key_set(KeyEpoch(epoch)).is_some()).await;
    }

    /// Runs key generation with all banks, and commits a reveal of `payment_count` new payments to banks 1 to 3.
    pub async fn prepare_reveal(&self, payment_count: usize) -> (OrderId, Vec<KnownTarget>) {
        self.restart_custodians(1..=7).await;
        self.wait_for_epoch(0).await;
        let targets = self.ledger.commit_payments(payment_count);
        self.wait_for_shares(1..=7, 0).await;
        (self.ledger.commit_order(&targets, get_bank_recipients()), targets)
    }

    /// Waits until the custodians with `numbers` serve shares of `epoch`.
    pub async fn wait_for_shares(&self, numbers: impl IntoIterator<Item = u8>, epoch: u32) {
        let targets = self.ledger.commit_payments(2);
        let request = build_request(self.ledger.commit_order(&targets, get_bank_recipients()), &targets);
        for number in numbers {
            while self
                .request_shares(1, number, ShareRequest { epoch: KeyEpoch(epoch), ..request.clone() })
                .await
                .is_err()
            {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
    }

    fn connect_to_custodian(&self, caller: u8, bank: BankId) -> Client<CustodianProtocol> {
        let directory = &self.ledger.banks[get_bank(caller).to_index()];
        let (key, address) =
            (directory.read_signing_key(Role::Console).unwrap(), directory.config.get_addresses(bank).custodian);
        Client::new(self.context.child("client"), key, address, directory.get_committee().get_bank(bank).custodian_key)
    }

    pub async fn request_shares(
        &self,
        caller: u8,
        custodian: u8,
        request: ShareRequest,
    ) -> Result<SealedChunk, ShareRefusal> {
        self.call_custodian(caller, custodian, CustodianRequest::Shares(request)).await.into_chunk()
    }

    pub async fn call_custodian(&self, caller: u8, custodian: u8, request: CustodianRequest) -> CustodianResponse {
        let client = self.connect_to_custodian(caller, get_bank(custodian));
        loop {
            client.wait_until_connected().await;
            if let Ok(response) = client.call(request.clone(), TEST_TIMEOUT).await {
                return response;
            }
        }
    }

    /// Returns the collector of bank `number`, with the bank's result key.
    pub fn create_collector(&self, number: u8) -> Collector<ValidatorClient> {
        let bank = get_bank(number);
        let directory = &self.ledger.banks[bank.to_index()];
        let (key, address) =
            (directory.read_signing_key(Role::Console).unwrap(), directory.config.get_addresses(bank).validator);
        Collector {
            ledger: ValidatorClient::new(
                self.context.child("client"),
                key,
                address,
                directory.get_committee().get_bank(bank).consensus_key,
            ),
            custodians: BankId::ALL.map(|bank| self.connect_to_custodian(number, bank)),
            recipient: Recipient::Bank(directory.secrets.read_result_key().unwrap()),
            committees: directory.committees.clone(),
        }
    }

    pub fn get_sealed_path(&self, order_id: OrderId) -> PathBuf {
        self.directory.join(format!("{order_id}.sealed"))
    }

    /// Collects an order as bank 1.
    pub async fn collect_order(&self, order_id: OrderId, targets: &[KnownTarget]) -> anyhow::Result<Collection> {
        let (mut chunks, mut evidence) = (BTreeMap::new(), Vec::new());
        let record_event = |event| match event {
            Event::Rows { chunk_index, rows } => assert!(chunks.insert(chunk_index, rows).is_none()),
            Event::BadShares(item) => evidence.push(*item),
            Event::Progress(_) => {}
        };
        let (collector, path) = (self.create_collector(1), self.get_sealed_path(order_id));
        let summary = collector.collect(&self.context, order_id, &list_labels(targets), &path, record_event).await?;
        Ok(Collection { rows: chunks.into_values().flatten().collect(), evidence, summary })
    }
}
