//! Processes that follow the protocol and also send their peers the most expensive requests that they can.

use super::{batches::BatchOrigin, count_faulty_action};
use anyhow::Result;
use commonware_runtime::Supervisor;
use futures::future::join_all;
use septet_config::BankDirectory;
use septet_crypto::{BankId, Digest, Signature};
use septet_ledger::{
    BankAction, CommitteeEpoch, Height, Operation, Role, SignedAction,
    batch::{Batch, BatchBuilder, BatchCertificate, BatchHeader, BatchKind},
    view::GetBlocks,
};
use septet_link::{Client, EncodedRequest, Protocol, TokioContext, run_process};
use septet_messages::{
    validator::{EngineChannel, PeerMessage, Request, RestartEpoch, ValidatorProtocol},
    worker::WorkerRequest,
};
use septet_validator as validator;
use septet_worker::{self as worker, WorkerConfig};
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// Each kind of request is sent for this long, over new connections, before the next kind.
const ROUND_DURATION: Duration = Duration::from_millis(500);
/// Concurrent calls to each peer.
const CALL_COUNT: usize = 256;
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// Lengths of the lists in requests: one that a peer accepts, and two that it should refuse.
const LIST_LENGTHS: [u64; 3] = [100, 10_000, 100_000];
const LARGE_OPERATION_SIZE: usize = 3 << 20;

pub(super) fn run_validator(directory: &BankDirectory) -> Result<()> {
    start_flood(directory, async |context, directory| {
        let key = directory.read_signing_key(Role::Validator)?;
        let connect = |bank| {
            let (address, peer) =
                (directory.config.get_addresses(bank).validator, directory.get_committee().get_bank(bank));
            Client::<ValidatorProtocol>::new(context.child("peer"), key.clone(), address, peer.consensus_key)
        };
        for request in list_validator_requests(directory.get_committee().get_epoch()).iter().cycle() {
            let peers = BankId::ALL.into_iter().filter(|bank| *bank != directory.get_bank());
            flood_peers(&Vec::from_iter(peers.map(connect)), request).await?;
        }
        Ok(())
    });
    validator::run(directory)
}

pub(super) fn run_worker(directory: &BankDirectory, worker_index: usize) -> Result<()> {
    let config = WorkerConfig::from_directory(directory, worker_index)?;
    start_flood(directory, async move |context, _| {
        let connect = || BatchOrigin::connect(&context, config.clone());
        loop {
            let batch = create_large_batch(&connect(), &config);
            let unsigned_batch = Batch { signature: Signature([1; 64]), bodies: Default::default(), ..batch.clone() };
            flood_peers(&connect().workers, &WorkerRequest::StoreBatch(batch.clone().into())).await?;
            flood_peers(&connect().workers, &WorkerRequest::GetBodies(batch.header.compute_digest())).await?;
            flood_peers(&connect().workers, &WorkerRequest::StoreBatch(unsigned_batch.into())).await?;
            for length in LIST_LENGTHS {
                flood_peers(&connect().validators, &Request::SubmitBatches(forge_certificates(&batch, length))).await?;
            }
        }
    });
    worker::run(directory, worker_index)
}

/// Runs `flood` on a runtime with one thread, so that it does not slow the rest of its own process.
fn start_flood(
    directory: &BankDirectory,
    flood: impl AsyncFnOnce(TokioContext, &BankDirectory) -> Result<()> + Send + 'static,
) {
    let directory = directory.clone();
    std::thread::spawn(move || {
        let result = run_process(&directory.get_data_root().join("flood"), 1, |context| flood(context, &directory));
        if let Err(error) = result {
            eprintln!("error: the flood has stopped: {error:#}");
            std::process::exit(1);
        }
    });
}

async fn flood_peers<P: Protocol>(clients: &[Client<P>], request: &P::Request) -> Result<()> {
    let request = &EncodedRequest::new(request)?;
    let repeat_call = async |client: &Client<P>| {
        loop {
            match client.call_encoded(request.clone(), ROUND_DURATION).await {
                Ok(_) | Err(septet_link::LinkError::Malformed(_)) => count_faulty_action(),
                Err(_) => sleep(RETRY_DELAY).await,
            }
        }
    };
    _ = timeout(ROUND_DURATION, join_all(clients.iter().cycle().take(CALL_COUNT * clients.len()).map(repeat_call)))
        .await;
    Ok(())
}

fn list_validator_requests(epoch: CommitteeEpoch) -> Vec<Request> {
    let create_message = |index: u64| match index % 3 {
        0 => PeerMessage::Nonce(Digest(rand::random())),
        1 => PeerMessage::CheckpointSignature {
            height: Height(index),
            block_digest: Digest(rand::random()),
            signature: Signature([1; 64]),
        },
        _ => PeerMessage::Engine {
            epoch: RestartEpoch(0),
            channel: EngineChannel::Votes,
            bytes: index.to_le_bytes().to_vec().into(),
        },
    };
    let deliveries = LIST_LENGTHS.map(|length| Request::Deliver(epoch, (0..length).map(create_message).collect()));
    let transfer_query = Request::Query(Box::new(GetBlocks { first_height: Height(1) }.into()));
    let certificate_requests = Request::Deliver(epoch, (0..LIST_LENGTHS[0]).map(create_certificate_request).collect());
    // The certificate requests come first, because an invalid vote gets this bank's engine messages ignored.
    let other_requests = [transfer_query, Request::GetVoteReport, Request::GetCertifiedCheckpoint];
    [certificate_requests].into_iter().chain(deliveries).chain(other_requests).collect()
}

/// Returns a well-formed request for the certificate of view 1, which every validator answers with a finalization.
pub fn create_certificate_request(request_id: u64) -> PeerMessage {
    let bytes = [&request_id.to_be_bytes()[..], &[0], &1_u64.to_be_bytes()].concat();
    PeerMessage::Engine { epoch: RestartEpoch(0), channel: EngineChannel::Resolver, bytes: bytes.into() }
}

/// Returns a batch that peers store, but that never gets a certificate.
fn create_large_batch(origin: &BatchOrigin, config: &WorkerConfig) -> Batch {
    let action = BankAction::PostCeremonyPart(vec![0; LARGE_OPERATION_SIZE]);
    let action = SignedAction::sign(&config.get_genesis().get_ledger_id(), config.bank, action, &config.signing_key);
    let mut builder = BatchBuilder::new(BatchKind::Control);
    builder.add_operation(&Operation::Bank(action), None);
    origin.seal_batch(builder)
}

/// Returns `count` distinct certificates whose signatures are well-formed but invalid.
fn forge_certificates(batch: &Batch, count: u64) -> Vec<BatchCertificate> {
    let forge_certificate = |_| BatchCertificate {
        header: BatchHeader { bodies_digest: Digest(rand::random()), ..batch.header },
        acknowledgements: BankId::ALL.into_iter().map(|bank| (bank, batch.signature)).collect(),
    };
    (0..count).map(forge_certificate).collect()
}
