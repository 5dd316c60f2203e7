//! Honest workers against a bank that sends invalid, late or withheld batches.

use anyhow::Context as _;
use blstrs::{G1Affine, G1Projective};
use group::Group as _;
use septet_api::ErrorCode;
use septet_bench::{retry::retry_until, simulator::AccountPayment};
use septet_crypto::{AccountId, Amount, BankId, Digest, Scalar, decode};
use septet_ledger::{
    Approvable as _, Approved, CaseReference, MAX_FREEZE_ACCOUNTS, Operation, Order, OrderAction, Rejection, Role,
    batch::{Batch, BatchBuilder, BatchError, BatchKind},
    execution::Outcome,
    view::{FindPayment, GetMonthSchedule, NullifierStatus},
};
use septet_messages::worker::{WorkerRequest, WorkerResponse};
use septet_process::BankConnection;
use septet_proof::Proof;
use septet_worker::BatchEvidence;
use serde_json::Value;
use std::{path::Path, process::Command};

use crate::{
    bad_input::{create_payment, negate_proof_points, post_payment, wait_for_block_time},
    harness::{BANKS, TestRun, create_deadline, create_workload, start_run},
    mock_worker::MockWorker,
};

fn create_freeze(run: &TestRun, accounts: impl IntoIterator<Item = AccountId>) -> Operation {
    let content = Order {
        ledger_id: run.devnet.network.genesis.get_ledger_id(),
        proposer: BANKS[0],
        case: CaseReference { court: "Court 1".to_owned(), case_number: "1".to_owned() },
        document_hash: Digest::default(),
        details_hash: Digest::default(),
        approval_deadline_ms: u64::MAX,
        action: OrderAction::Freeze { accounts: accounts.into_iter().collect() },
    };
    let approve =
        |&bank| (bank, content.sign_approval(&run.devnet.get_bank(bank).secrets.read_approval_key().unwrap()));
    Operation::Order(Approved { approvals: BANKS[..5].iter().map(approve).collect(), content })
}

async fn is_committed(run: &TestRun, bank: BankId, payment: &AccountPayment) -> anyhow::Result<bool> {
    let status = run.generator.client.send_query(bank, &FindPayment(payment.body.transition.state_nullifier)).await?;
    Ok(matches!(status, NullifierStatus::Spent(_)))
}

/// Moves the proof's `A` out of G1, and keeps its component in G1.
fn add_torsion_point(payment: &AccountPayment) -> AccountPayment {
    let decode_point = |bytes: &[u8]| Option::from(G1Affine::from_compressed_unchecked(bytes.try_into().unwrap()));
    let point: G1Affine = (1..).find_map(|x| decode_point(&[&[0x80][..], &[0; 46], &[x]].concat())).unwrap();
    // The library's scalar multiplication is correct only inside G1.
    let order_bits = (0..256).rev().map(|index| (-Scalar::from(1)).to_bytes_le()[index / 8] >> (index % 8) & 1 == 1);
    let multiple =
        order_bits.fold(G1Projective::identity(), |sum, bit| if bit { sum.double() + point } else { sum.double() });
    let mut payment = payment.clone();
    let moved = multiple + point + decode_point(&payment.proof.0[..48]).unwrap();
    payment.proof.0[..48].copy_from_slice(&moved.to_compressed());
    payment
}

/// Runs `septet audit` in the directory of `bank`, and returns its result or its error.
fn run_audit(run: &TestRun, bank: BankId, arguments: &str) -> Value {
    let mut command = Command::new(Path::new(env!("CARGO_BIN_EXE_septet-bench")).with_file_name("septet"));
    command.current_dir(&run.devnet.get_bank(bank).path).args(["--json", "audit"]).args(arguments.split(' '));
    let output = command.output().unwrap();
    serde_json::from_slice(if output.status.success() { &output.stdout } else { &output.stderr }).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn keeps_invalid_batch_as_evidence_and_frames_no_bank() {
    let run = start_run(create_workload(1, 0, &[])).await;
    let (sender, payment) = (MockWorker::start(&run, BANKS[6]).await, create_payment(&run, &BANKS).await);
    let bank = run.devnet.banks[0].clone();
    let fetch_schedule = move || {
        BankConnection::run(&bank, Role::Console, async |connection| {
            Ok(connection.validator.run_query(GetMonthSchedule, std::time::Duration::from_secs(120)).await?)
        })
    };
    let schedule = tokio::task::spawn_blocking(fetch_schedule).await.unwrap().unwrap();
    let status = schedule.status.clone();
    let list_batches =
        |bank| run_audit(&run, bank, "invalid-batches --directory . --output-directory out")["batches"].take();
    let verify_file = |bank, file: &str| run_audit(&run, bank, &format!("batch {file} --genesis genesis.json"));
    let invalid_batch = sender.seal_payment(&negate_proof_points(&payment, &[0]));

    let valid_batch = sender.seal_payment(&payment);
    let altered_batch = Batch { proofs: invalid_batch.proofs.clone(), ..valid_batch.clone() };
    let mut foreign_batch = invalid_batch.clone();
    foreign_batch.header.origin = BANKS[1];
    assert!(matches!(sender.send_batch(BANKS[0], &valid_batch).await, WorkerResponse::Acknowledged(_)));
    assert_eq!(
        sender.send_batch(BANKS[0], &altered_batch).await,
        WorkerResponse::InvalidBatch(BatchError::WrongContent)
    );
    assert_eq!(sender.send_batch(BANKS[0], &foreign_batch).await, WorkerResponse::Forbidden);
    assert_eq!(list_batches(BANKS[0]), serde_json::json!([]));
    let mut altered_status = status.clone();
    altered_status.parameters.escrow_key = Some(payment.body.transition.ephemeral_key);
    for (status, batch, expected) in [
        (&status, valid_batch.clone(), "the batch is valid"),
        (&altered_status, valid_batch, "not certified"),
        (&status, altered_batch, "does not match the digests"),
        (&status, foreign_batch, "signature is invalid"),
    ] {
        let path = run.devnet.get_bank(BANKS[0]).path.join("false.batch");
        std::fs::write(
            path,
            BatchEvidence { status: status.clone(), batch, month_schedule: Some(schedule.clone()) }.to_bytes(),
        )
        .unwrap();
        let error = &verify_file(BANKS[0], "false.batch")["error"];
        assert!(error["code"] == "invalid_evidence" && error.to_string().contains(expected), "{error}");
    }

    // Release 0.1.0 signed a batch with its origin's acknowledgement.
    let verify_acknowledged = |batch: Batch| {
        let signature = batch.header.sign_acknowledgement(&payment.body.header.ledger_id, &sender.config.signing_key);
        let evidence = BatchEvidence {
            status: status.clone(),
            batch: Batch { signature, ..batch },
            month_schedule: Some(schedule.clone()),
        };
        evidence.verify(&run.devnet.banks[0].committees, &mut rand::rng()).ok()
    };
    assert_eq!(verify_acknowledged(sender.seal_payment(&payment)), None);
    assert_eq!(verify_acknowledged(invalid_batch.clone()), Some(BatchError::InvalidProof));
    assert_eq!(verify_acknowledged(sender.seal_payment(&add_torsion_point(&payment))), Some(BatchError::InvalidProof));

    let (operation, invalid_proof) = (Operation::Account(payment.body.clone().into()), invalid_batch.proofs[0]);
    let seal_without_proof = |kind| sender.seal_batch(BatchBuilder::new(kind).add_operation(&operation, None));
    let cases = [
        (invalid_batch, BatchError::InvalidProof),
        (seal_without_proof(BatchKind::Control), BatchError::WrongKind),
        (seal_without_proof(BatchKind::Payments), BatchError::WrongProofCount),
    ];
    for (bank, (batch, expected)) in BANKS.into_iter().zip(cases) {
        assert_eq!(sender.send_batch(bank, &batch).await, WorkerResponse::InvalidBatch(expected.clone()));
        let finding = &list_batches(bank)[0];
        assert!(finding["bank"] == 7 && finding["defect"] == expected.to_string(), "{finding}");
        assert_eq!(&verify_file(bank, finding["file"].as_str().unwrap()), finding);
    }

    // A stored batch that proves nothing, like one signed with a replaced key, must not hide the others.
    let evidence_directory = run.devnet.get_bank(BANKS[0]).get_data_directory(Role::Worker, 0).join("evidence");
    let mut content = std::fs::read(evidence_directory.join("07")).unwrap();
    let offset = content.windows(Proof::SIZE).position(|window| window == invalid_proof.0).unwrap();
    content[offset] ^= 0x20;
    std::fs::write(evidence_directory.join("07"), content).unwrap();
    let listing = run_audit(&run, BANKS[0], "invalid-batches --directory .");
    assert!(listing["batches"] == serde_json::json!([]) && listing["unverified"][0]["bank"] == 7, "{listing}");

    for request in [WorkerRequest::SubmitOperation(Box::new(operation)), WorkerRequest::GetEvidence(BANKS[6])] {
        assert_eq!(sender.call_worker(BANKS[0], request).await, WorkerResponse::Forbidden);
    }
    assert!(post_payment(&run, BANKS[0], payment.to_bytes()).await.is_ok());
}

/// Banks 1 to 4 have verified the payment before the freeze, and banks 5 to 7 have not seen it.
#[tokio::test(flavor = "multi_thread")]
async fn rejects_cached_payment_after_freeze() {
    let run = start_run(create_workload(1, 0, &[])).await;
    let (sender, draft) = (MockWorker::start(&run, BANKS[6]).await, run.generator.draft_payment(1, 2, Amount(3)));
    let payment = run.generator.complete_draft(&draft);
    // No validator receives the acknowledgements, so only the certificate can have the batch ordered.
    let banks = run.local_banks.as_ref().unwrap();
    banks.cluster.lock().kill_processes(|process| process.role == Role::Validator);
    let certificate = sender.collect_acknowledgements(&sender.seal_payment(&payment), &BANKS[..4]).await;
    banks.cluster.lock().start_all().unwrap();
    banks.wait_until_ready(&run.devnet).await.unwrap();
    sender.submit_operation(create_freeze(&run, [draft.plaintext.sender])).await;

    let (outcomes, time_ms) = sender.execute_batch(&certificate).await;
    assert_eq!(outcomes, [Outcome::Rejected(Rejection::StaleFreezeRoot)]);
    wait_for_block_time(&run, &BANKS, time_ms).await;
    for bank in BANKS {
        assert!(!is_committed(&run, bank, &payment).await.unwrap());
        assert_eq!(post_payment(&run, bank, payment.to_bytes()).await, Err(ErrorCode::StaleFreezeRoot));
    }
}

/// Banks 6 and 7 send a batch to banks 1 to 3 only. Then one returns wrong bodies, and the other never answers.
#[tokio::test(flavor = "multi_thread")]
async fn fetches_batch_from_another_bank() {
    let run = start_run(create_workload(1, 0, &[])).await;
    let (sender, signer) = (MockWorker::start(&run, BANKS[6]).await, MockWorker::start(&run, BANKS[5]).await);
    let wrong_bodies = sender.seal_payment(&create_payment(&run, &BANKS).await).bodies;
    let cluster = &run.local_banks.as_ref().unwrap().cluster;
    cluster.lock().kill_processes(|process| process.role == Role::Worker && process.bank >= BANKS[5]);
    signer.serve_requests(move |_| Some(WorkerResponse::Bodies(wrong_bodies.clone()))).await;
    sender.serve_requests(|_| None).await;

    // The order of sources varies by batch, and either faulty bank can be the origin.
    for (sender, signer) in [(&sender, &signer), (&signer, &sender)].repeat(8) {
        let payment = create_payment(&run, &[]).await;
        let mut certificate = sender.collect_acknowledgements(&sender.seal_payment(&payment), &BANKS[..3]).await;
        let signature =
            certificate.header.sign_acknowledgement(&payment.body.header.ledger_id, &signer.config.signing_key);
        certificate.acknowledgements.0.insert(signer.config.bank, signature);
        sender.submit_certificate(&certificate).await;
        for &bank in &BANKS[..5] {
            let check_payment =
                async || is_committed(&run, bank, &payment).await?.then_some(()).context("the bank lags");
            retry_until(create_deadline(), check_payment).await.unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn commits_the_largest_order() {
    let run = start_run(create_workload(1, 0, &[])).await;
    let accounts = (1..=MAX_FREEZE_ACCOUNTS as u64)
        .map(|index| decode(&(Scalar::from(index) * <Scalar as ff::PrimeField>::ROOT_OF_UNITY).to_bytes_le()).unwrap());
    let order = create_freeze(&run, accounts);
    let certificate = MockWorker::start(&run, BANKS[0]).await.submit_operation(order.clone()).await;
    certificate.verify(&run.generator.client.get_committees(), &order.compute_hash()).unwrap();
}
