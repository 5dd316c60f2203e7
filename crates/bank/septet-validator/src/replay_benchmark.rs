//! Times one validator against replayed input: its fetches, execution, store, certificates and results, over real
//! sockets and files. Mock workers supply the bodies, and a timer replaces the consensus engine.
//!
//! `docs/benchmark.md` has the command. The settings are environment variables.

use std::{
    net::{SocketAddr, TcpListener},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use commonware_runtime::{Clock as _, Spawner as _, Supervisor as _};
use futures::future::{try_join_all, try_join3};
use metrics_exporter_prometheus::PrometheusBuilder;
use nix::sys::{
    resource::{UsageWho, getrusage},
    time::TimeValLike as _,
};
use rand::{Rng as _, SeedableRng as _, rngs::SmallRng};
use septet_consensus::Effect;
use septet_crypto::{BankId, Digest, FieldElement, QUORUM};
use septet_fixtures::{create_genesis, create_initial_dealings, create_payment_body, derive_link_key};
use septet_ledger::{
    CommitteeChain, Height, Operation, PaymentBody, Role,
    batch::{BatchBuilder, BatchHeader, BatchKind, MAX_BATCH_OPERATIONS},
    execution::{self, Executor, LedgerState, Verification},
};
use septet_link::{AllowedCaller, TokioContext, run_process};
use septet_messages::{
    validator::{Block, BlockFormat, Round, ValidatorClient, View, VotingMode},
    worker::{PackedBodies, WorkerProtocol, WorkerRequest, WorkerResponse},
};
use septet_store::{LocalDisk, Reader, StoreOptions};

use super::{ValidatorConfig, open_components, ordering::HashedBlock, run_tasks, service::LinkService};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BANK: BankId = BankId::ALL[0];
const FIRST_BLOCK_TIME_MS: u64 = 1_000;
const BLOCK_INTERVAL_MS: u64 = 10;
/// The least number of batches in a block: one from each bank.
const MIN_BATCH_COUNT: u64 = 7;

fn read_setting(name: &str, default: u64) -> u64 {
    std::env::var(name)
        .map_or(default, |text| text.parse().unwrap_or_else(|_| panic!("{name} is {text:?}, expected a number")))
}

/// The blocks of a run, and the bodies of their batches. Block 1 generates the escrow key.
struct Input {
    blocks: Vec<Arc<HashedBlock>>,
    dealing_bodies: Vec<u8>,
    state: LedgerState,
    payment_count: u64,
}

impl Input {
    fn new(rate: u64, duration_s: u64) -> Result<Self> {
        let genesis = create_genesis(None);
        let mut executor = Executor::new(genesis.clone(), Default::default());
        let operations = create_initial_dealings(executor.get_state());
        let mut builder = BatchBuilder::new(BatchKind::Control);
        operations.iter().for_each(|operation| _ = builder.add_operation(operation, None));
        let dealings = builder.seal(&genesis.get_ledger_id(), BANK, 0, &derive_link_key(BANK, Role::Worker));
        let block =
            execution::Block { height: Height(1), time_ms: FIRST_BLOCK_TIME_MS, operations, ..Default::default() };
        executor.execute_block(block, &std::collections::BTreeMap::new(), Verification::Full)?;

        let block_size = rate * BLOCK_INTERVAL_MS / 1_000;
        let batch_count = block_size.div_ceil(MAX_BATCH_OPERATIONS as u64).max(MIN_BATCH_COUNT);
        let mut input = Self {
            blocks: vec![HashedBlock::new(Arc::new(Block::create_root(&CommitteeChain::new(genesis.clone()))))],
            dealing_bodies: dealings.bodies,
            state: executor.get_state().clone(),
            payment_count: 0,
        };
        input.add_block(vec![dealings.header]);
        for _ in 0..duration_s * 1_000 / BLOCK_INTERVAL_MS {
            let create_header = |index| input.create_header(index, (block_size + index) / batch_count);
            let batches = (0..batch_count).map(create_header).collect();
            input.add_block(batches);
        }
        Ok(input)
    }

    /// `created_at_ms` holds the index of the first payment, from which the mock workers derive the bodies.
    fn create_header(&mut self, batch_index: u64, operation_count: u64) -> BatchHeader {
        let created_at_ms = self.payment_count;
        self.payment_count += operation_count;
        BatchHeader {
            origin: BankId::ALL[batch_index as usize % BankId::ALL.len()],
            kind: BatchKind::Payments,
            created_at_ms,
            operation_count: operation_count as u32,
            bodies_size: operation_count as u32 * (1 + PaymentBody::ENCODED_SIZE as u32),
            bodies_digest: Digest::default(),
            proofs_digest: Digest::default(),
        }
    }

    fn add_block(&mut self, batches: Vec<BatchHeader>) {
        let parent = self.blocks.last().expect("the first block is genesis");
        let round = Round { view: View(parent.height.0 + 1), ..Round::default() };
        self.blocks.push(HashedBlock::new(Arc::new(Block {
            format: BlockFormat::V2 { round, suspensions: Vec::new(), is_last_of_term: false },
            height: parent.height + 1,
            parent: parent.digest,
            time_ms: FIRST_BLOCK_TIME_MS + parent.height.0 * BLOCK_INTERVAL_MS,
            nonces: Vec::new(),
            batches,
        })));
    }

    fn create_bodies(&self, header: &BatchHeader) -> Vec<u8> {
        if header.kind == BatchKind::Control {
            return self.dealing_bodies.clone();
        }
        let mut bodies = Vec::with_capacity(header.bodies_size as usize);
        let mut rng = SmallRng::seed_from_u64(header.created_at_ms);
        let mut operation = Operation::Payment(create_payment_body(&self.state, 0));
        for _ in 0..header.operation_count {
            if let Operation::Payment(PaymentBody { nullifiers, outputs, .. }) = &mut operation {
                for (nullifier, output) in nullifiers.iter_mut().zip(outputs) {
                    nullifier.0 = draw_element(&mut rng);
                    output.commitment.0 = draw_element(&mut rng);
                    rng.fill_bytes(&mut output.tag.0);
                }
            }
            borsh::to_writer(&mut bodies, &operation).expect("a vector accepts every write");
        }
        bodies
    }
}

fn draw_element(rng: &mut SmallRng) -> FieldElement {
    let mut bytes = [0; 32];
    rng.fill_bytes(&mut bytes[..31]);
    FieldElement::from_bytes(bytes).expect("the modulus exceeds 2^248")
}

fn reserve_address() -> Result<SocketAddr> {
    Ok(TcpListener::bind("127.0.0.1:0")?.local_addr()?)
}

/// Serves the bodies, and returns when every worker has received the last block's results, with each block's latency.
async fn run_mock_workers(
    context: TokioContext,
    config: &ValidatorConfig,
    addresses: &[SocketAddr],
    input: &Arc<Input>,
    get_due_time: impl Fn(Height) -> Instant,
) -> Result<Vec<Duration>> {
    let worker_key = derive_link_key(BANK, Role::Worker);
    let validator_key = config.get_committee().get_bank(BANK).consensus_key;
    let run_worker = async |(worker_index, &address): (u32, &SocketAddr)| {
        let bodies = input.clone();
        let handler = move |_, request| {
            std::future::ready(match request {
                WorkerRequest::FetchBodies(headers) => WorkerResponse::BodiesList(
                    headers.iter().map(|header| PackedBodies::pack(&bodies.create_bodies(header))).collect(),
                ),
                _ => WorkerResponse::Forbidden,
            })
        };
        let callers = vec![AllowedCaller::from(validator_key)];
        septet_link::serve::<WorkerProtocol, _>(context.child("server"), address, worker_key.clone(), callers, handler)
            .await?;
        let client =
            ValidatorClient::new(context.child("client"), worker_key.clone(), config.listen_address, validator_key);
        let mut latencies = Vec::new();
        let mut height = Height(1);
        while height.0 + 1 < input.blocks.len() as u64 {
            let Ok(Some(results)) = client.get_results(Some(height), Some(worker_index)).await else {
                context.sleep(Duration::from_millis(10)).await;
                continue;
            };
            while height < results.checkpoint.checkpoint.height {
                height += 1;
                latencies.push(get_due_time(height).elapsed());
            }
        }
        anyhow::Ok(latencies)
    };
    Ok(try_join_all((0..).zip(addresses).map(run_worker)).await?.concat())
}

/// Proposes and finalizes each block at its time.
async fn replay_blocks(
    service: &LinkService<TokioContext>,
    input: &Input,
    get_due_time: impl Fn(Height) -> Instant,
) -> Result<()> {
    service.services.progress.set_mode(VotingMode::Voting);
    service.services.progress.set_nonce_height(Height(1));
    for block in &input.blocks[1..] {
        if block.height > Height(1) {
            service.context.sleep(get_due_time(block.height).saturating_duration_since(Instant::now())).await;
        }
        service.orderer.store_block(block);
        service.orderer.release_effects(vec![Effect::Finalize(block.digest)]);
    }
    Ok(())
}

/// Supplies four other banks' signatures for each checkpoint. It can read a checkpoint only after the commit.
async fn replay_signatures(service: &LinkService<TokioContext>, reader: &Reader, input: &Input) -> Result<()> {
    let keys = BankId::ALL.map(|bank| derive_link_key(bank, Role::Validator));
    for block in &input.blocks[1..] {
        service.services.progress.wait_until(|progress| (progress.executed_height >= block.height).then_some(())).await;
        let hash = reader.get_checkpoint(block.height)?.expect("the block is committed").compute_hash();
        for &bank in &BankId::ALL[1..QUORUM] {
            service.certifier.receive_signature(bank, block.height, block.digest, keys[bank.to_index()].sign(&hash));
        }
    }
    Ok(())
}

#[test]
#[ignore = "a benchmark"]
fn measure_replayed_input() -> Result<()> {
    let rate = read_setting("SEPTET_RATE", 300_000);
    let input = Arc::new(Input::new(rate, read_setting("SEPTET_DURATION_S", 10))?);
    let recorder = PrometheusBuilder::new().set_quantiles(&[0.5])?.install_recorder()?;
    let directory = tempfile::tempdir()?;
    let unused_address = reserve_address()?;
    let worker_addresses: Vec<_> =
        (0..read_setting("SEPTET_WORKER_COUNT", 8)).map(|_| reserve_address()).collect::<Result<_>>()?;
    let config = ValidatorConfig {
        committees: CommitteeChain::new(create_genesis(None)),
        bank: BANK,
        signing_key: derive_link_key(BANK, Role::Validator),
        listen_address: reserve_address()?,
        validator_addresses: BankId::ALL.map(|_| unused_address.into()),
        worker_addresses: worker_addresses.iter().map(|&address| address.into()).collect(),
        archive: None,
        hooks: Arc::new(()),
    };
    let start_time = Instant::now() + Duration::from_secs(2);
    let get_due_time = move |height: Height| start_time + Duration::from_millis(height.0 * BLOCK_INTERVAL_MS);
    let read_cpu_time_us =
        || getrusage(UsageWho::RUSAGE_SELF).map(|usage| (usage.user_time() + usage.system_time()).num_microseconds());

    let (latency_sender, latency_receiver) = tokio::sync::oneshot::channel();
    let run_workers = || {
        run_process(&directory.path().join("workers"), 4, |context| async {
            _ = latency_sender.send(run_mock_workers(context, &config, &worker_addresses, &input, get_due_time).await?);
            Ok(())
        })
    };
    let run_validator = async |context: TokioContext| {
        let disk = Arc::new(LocalDisk::open(&directory.path().join("ledger"))?);
        let mut components = open_components(&context, config.clone(), disk, StoreOptions::default(), None).await?;
        components.tasks.retain(|(name, _)| *name != "consensus");
        let service = components.service.clone();
        let validator = context.child("validator").spawn(|context| async move {
            run_tasks(context, components, &mut tokio::sync::mpsc::channel(1).1).await.map(drop)
        });
        let reader = service.certifier.get_reader();
        service.context.sleep(start_time.saturating_duration_since(Instant::now()) / 2).await;
        let replay = try_join3(
            replay_blocks(&service, &input, get_due_time),
            replay_signatures(&service, reader, &input),
            async {
                service.context.sleep(start_time.saturating_duration_since(Instant::now())).await;
                Ok((read_cpu_time_us()?, latency_receiver.await?))
            },
        );
        let ((), (), (start_cpu_us, mut latencies)) = tokio::select! {
            result = validator => return result?.map(drop),
            result = replay => result?,
        };
        let entry_count = service.get_status().entry_count;
        ensure!(entry_count == QUORUM as u64 + input.payment_count, "entry_count is {entry_count}");
        let goodput = input.payment_count as f64 / start_time.elapsed().as_secs_f64();
        let cpu_us = (read_cpu_time_us()? - start_cpu_us) as f64 / input.payment_count as f64;
        latencies.sort_unstable();
        let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
        println!("{goodput:.0} payments/s, {cpu_us:.1} us CPU each, latency p50 {p50:.1?} p99 {p99:.1?}");
        recorder
            .render()
            .lines()
            .filter(|line| line.starts_with("septet_validator_stage_seconds{"))
            .for_each(|line| println!("{line}"));
        Ok(())
    };
    std::thread::scope(|scope| {
        scope.spawn(|| run_workers().expect("the mock workers do not fail"));
        run_process(&directory.path().join("validator"), 4, run_validator).inspect_err(|error| {
            eprintln!("{error:#}");
            std::process::exit(1)
        })
    })
}
