//! Malformed, non-canonical, replayed and invalid payments at the wallet API.

use anyhow::ensure;
use futures::future::{join_all, select_all};
use septet_api::{ErrorCode, decode_response, endpoint};
use septet_bench::{retry::retry_until, simulator::AccountPayment};
use septet_crypto::{Amount, BankId, Digest, Scalar, encode};
use septet_ledger::{
    BankAction, CommitCertificate, Deposit, Operation, ProvenBody, ProvenOperation, Role, Sequence, SignedAction,
    view::GetWalletOperation,
};

use crate::{
    byzantine::sum_metric,
    harness::{BANKS, TestRun, create_deadline, create_workload, format_workload, start_run},
    mock_worker::MockWorker,
};

/// Posts `body` until `bank` gives a final answer, and verifies a certificate.
pub async fn post_payment(run: &TestRun, bank: BankId, body: Vec<u8>) -> Result<Sequence, ErrorCode> {
    let url = format!("{}{}", run.devnet.network.wallet_urls[bank.to_index()][0], endpoint::PAYMENTS.path);
    let post = async || {
        let response = create_http_client().post(&url).body(body.clone()).send().await?;
        match decode_response::<CommitCertificate>(response.status().as_u16(), &response.bytes().await?) {
            Ok(certificate) => Ok(Ok(certificate)),
            Err(error) => Ok(Err(error.get_code().filter(|code| !code.is_transient()).ok_or(error)?)),
        }
    };
    let certificate = retry_until(create_deadline(), post).await.unwrap()?;
    certificate
        .verify(
            &run.generator.client.get_committees(),
            &ProvenOperation::from_bytes(&body).unwrap().get_operation().compute_hash(),
        )
        .unwrap();
    Ok(certificate.entry.sequence)
}

fn create_http_client() -> reqwest::Client {
    reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap()
}

/// Returns a valid payment whose anchor each of `banks` has.
pub async fn create_payment(run: &TestRun, banks: &[BankId]) -> AccountPayment {
    let payment = run.generator.complete_draft(&run.generator.draft_payment(1, 2, Amount(3)));
    wait_for_block_time(run, banks, payment.body.header.anchor_time_ms).await;
    payment
}

pub async fn wait_for_block_time(run: &TestRun, banks: &[BankId], time_ms: u64) {
    for &bank in banks {
        let check_time = async || {
            let status = run.generator.client.get_status(bank).await?;
            ensure!(status.certified_checkpoint.checkpoint.time_ms >= time_ms, "bank {bank} lags");
            Ok(())
        };
        retry_until(create_deadline(), check_time).await.unwrap();
    }
}

/// Returns the encoding of `payment` with `field` overwritten by `replacement`.
fn replace_field(payment: &AccountPayment, field: &impl borsh::BorshSerialize, replacement: &[u8]) -> Vec<u8> {
    let mut bytes = payment.to_bytes();
    let offset = memchr::memmem::find(&bytes, &encode(field)).unwrap();
    bytes[offset..][..replacement.len()].copy_from_slice(replacement);
    bytes
}

/// Negates the compressed proof points at `offsets`. Negating both A (0) and B (48) keeps a proof valid.
pub fn negate_proof_points(payment: &AccountPayment, offsets: &[usize]) -> AccountPayment {
    let mut payment = payment.clone();
    offsets.iter().for_each(|&offset| payment.proof.0[offset] ^= 0x20);
    payment
}

fn list_bad_inputs(payment: &AccountPayment) -> Vec<(&'static str, Vec<u8>, ErrorCode)> {
    use ErrorCode::{InvalidProof, MalformedPayment, RequestTooLarge, StaleFreezeRoot, UnknownAnchor, WrongLedger};
    let (bytes, body) = (payment.to_bytes(), &payment.body);
    let replace_point = |u: Scalar, v: Scalar| {
        replace_field(payment, &body.transition.ephemeral_key, &[u.to_bytes_le(), v.to_bytes_le()].concat())
    };
    let replace_proof_point = |flags: u8| replace_field(payment, &payment.proof, &[&[flags][..], &[0; 47]].concat());
    vec![
        ("empty body", Vec::new(), MalformedPayment),
        ("JSON", b"{}".to_vec(), MalformedPayment),
        ("truncated", bytes[..bytes.len() - 1].to_vec(), MalformedPayment),
        ("other version", [&[2], &bytes[1..]].concat(), MalformedPayment),
        ("trailing byte", [&bytes[..], &[0]].concat(), MalformedPayment),
        ("account operation as a payment", [&[1], &bytes[1..]].concat(), MalformedPayment),
        ("account operation as a sweep", [&[5], &bytes[1..]].concat(), MalformedPayment),
        ("one byte above the limit", vec![1; ProvenOperation::MAX_WIRE_SIZE + 1], RequestTooLarge),
        ("16 payments", bytes.repeat(16), RequestTooLarge),
        ("maximum values", [&bytes[..1], &vec![0xff; bytes.len() - 1]].concat(), MalformedPayment),
        ("identity escrow point", replace_point(0.into(), 1.into()), MalformedPayment),
        ("escrow point of order 2", replace_point(0.into(), -Scalar::from(1)), MalformedPayment),
        ("escrow point off the curve", replace_point(2.into(), 3.into()), MalformedPayment),
        ("identity proof point", replace_proof_point(0xc0), InvalidProof),
        ("proof point of order 3", replace_proof_point(0x80), InvalidProof),
        ("undecodable proof", replace_field(payment, &payment.proof, &[0xff; 192]), InvalidProof),
        ("false proof", negate_proof_points(payment, &[0]).to_bytes(), InvalidProof),
        ("other ledger", replace_field(payment, &body.header.ledger_id, &[1; 32]), WrongLedger),
        ("other anchor", replace_field(payment, &body.header.anchor, &[1; 32]), UnknownAnchor),
        (
            "other freeze root",
            replace_field(payment, &ProvenBody::Account(body).get_context().freeze_root.unwrap(), &[1; 32]),
            StaleFreezeRoot,
        ),
    ]
}

#[tokio::test(flavor = "multi_thread")]
async fn rejects_malformed_encoding() {
    let run = start_run(create_workload(1, 0, &[])).await;
    let (payment, other_payment) = (create_payment(&run, &BANKS).await, create_payment(&run, &BANKS).await);
    let rejections = join_all(list_bad_inputs(&payment).into_iter().map(async |(name, body, expected)| {
        assert_eq!(post_payment(&run, BANKS[0], body).await, Err(expected), "{name}");
    }));
    let (_, concurrent_result) = tokio::join!(rejections, post_payment(&run, BANKS[0], other_payment.to_bytes()));
    assert!(concurrent_result.is_ok());
    assert!(post_payment(&run, BANKS[0], payment.to_bytes()).await.is_ok());
}

/// Requests the status 16,384 times with a receive window of 0. Returns the connection's task and the open requests.
async fn open_unread_connection(
    url: &str,
) -> (tokio::task::JoinHandle<Result<(), h2::Error>>, Vec<impl Sized + use<>>) {
    let stream = tokio::net::TcpStream::connect(url.trim_start_matches("http://")).await.unwrap();
    let handshake = h2::client::Builder::new().initial_window_size(0).handshake::<_, bytes::Bytes>(stream);
    let (mut sender, connection) = handshake.await.unwrap();
    let task = tokio::spawn(connection);
    let request = http::Request::get(format!("{url}{}", endpoint::STATUS.path)).body(()).unwrap();
    let responses = (0..16_384).filter_map(|_| Some(sender.send_request(request.clone(), true).ok()?.0));
    (task, join_all(responses).await)
}

#[tokio::test(flavor = "multi_thread")]
async fn closes_connection_that_reads_no_result() {
    let run = start_run(create_workload(1, 0, &[])).await;
    let url = &run.devnet.network.wallet_urls[0][0];
    let (tasks, _responses): (Vec<_>, Vec<_>) =
        join_all((0..6).map(|_| open_unread_connection(url))).await.into_iter().unzip();
    _ = tokio::time::timeout_at(create_deadline(), select_all(tasks)).await.expect("every connection is still open");
    wait_for_block_time(&run, &BANKS[..1], 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rejects_noncanonical_nullifier() {
    let run = start_run(create_workload(1, 0, &[])).await;
    let payment = create_payment(&run, &BANKS).await;
    post_payment(&run, BANKS[0], payment.to_bytes()).await.unwrap();
    let add_modulus = |value: &Vec<u8>| {
        let mut carry = 1;
        let add_bytes = |(left, right): (&u8, u8)| {
            let sum = u16::from(*left) + u16::from(right) + carry;
            carry = sum >> 8;
            sum as u8
        };
        let sum = value.iter().zip((-Scalar::from(1)).to_bytes_le()).map(add_bytes).collect();
        (carry == 0).then_some(sum)
    };
    let nullifier = payment.body.transition.state_nullifier;
    for value in [encode(&nullifier), vec![0; 32]] {
        for alias in std::iter::successors(Some(add_modulus(&value).unwrap()), add_modulus) {
            let result = post_payment(&run, BANKS[0], replace_field(&payment, &nullifier, &alias)).await;
            assert_eq!(result, Err(ErrorCode::MalformedPayment));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn commits_rerandomized_payment_once() {
    let run = start_run(create_workload(1, 0, &[])).await;
    let payment = create_payment(&run, &BANKS).await;
    let body_offsets: Vec<_> = (1..payment.to_bytes().len() - payment.proof.0.len()).collect();
    for offsets in body_offsets.chunks(128) {
        let check_offset = async |&offset: &usize| {
            let mut bytes = payment.to_bytes();
            bytes[offset] ^= 1;
            assert!(post_payment(&run, BANKS[offset % 7], bytes).await.is_err(), "the proof ignores byte {offset}");
        };
        join_all(offsets.iter().map(check_offset)).await;
    }

    let copy = negate_proof_points(&payment, &[0, 48]);
    let (first, second) =
        tokio::join!(post_payment(&run, BANKS[0], payment.to_bytes()), post_payment(&run, BANKS[1], copy.to_bytes()));
    assert_eq!(first.unwrap(), second.unwrap());
    assert_eq!(post_payment(&run, BANKS[2], copy.to_bytes()).await, first);
    assert_deposit_commits_once(&run, first.unwrap()).await;
}

/// Submits a deposit concurrently through every bank. `last_sequence` is the ledger's last payment.
async fn assert_deposit_commits_once(run: &TestRun, last_sequence: Sequence) {
    let mut earlier_sequences = (0..last_sequence.0).rev().map(Sequence);
    let (bank, deposit) = loop {
        let query = GetWalletOperation(earlier_sequences.next().unwrap());
        let operation = run.generator.client.send_query(BANKS[0], &query).await.unwrap().map(|entry| entry.operation);
        if let Some(Operation::Bank(SignedAction { bank, action: BankAction::Deposit(deposit), .. })) = operation {
            break (bank, Deposit { deposit_id: Digest([1; 32]), amount: Amount(1), ..deposit });
        }
    };
    let (ledger_id, key) =
        (run.devnet.network.genesis.get_ledger_id(), run.devnet.get_bank(bank).secrets.read_approval_key());
    let operation = Operation::Bank(SignedAction::sign(&ledger_id, bank, BankAction::Deposit(deposit), &key.unwrap()));
    let submit_deposit = async |bank| MockWorker::start(run, bank).await.submit_operation(operation.clone()).await;
    let certificates = join_all(BANKS.map(submit_deposit)).await;
    assert!(certificates[0].entry.sequence > last_sequence);
    assert!(certificates.iter().all(|certificate| certificate.entry == certificates[0].entry));
    // Only anchors may lie in between, and not a second commit of the payment or of the deposit.
    for sequence in (last_sequence.0 + 1..certificates[0].entry.sequence.0).map(Sequence) {
        let entry = run.generator.client.send_query(BANKS[0], &GetWalletOperation(sequence)).await.unwrap();
        assert!(entry.is_none(), "entry {sequence:?} is a payment, a registration or a deposit");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn rejects_duplicate_nullifier() {
    let run = start_run(create_workload(1, 0, &[])).await;
    let nullifier = run.generator.draft_payment(1, 2, Amount(3)).nullifiers[0];
    let spend_nullifier = async |bank, input_indexes: &[usize]| {
        let mut draft = run.generator.draft_payment(1, 2, Amount(3));
        input_indexes.iter().for_each(|&index| draft.nullifiers[index] = nullifier);
        let payment = run.generator.complete_draft(&draft);
        wait_for_block_time(&run, &[bank], payment.body.header.anchor_time_ms).await;
        post_payment(&run, bank, payment.to_bytes()).await
    };
    assert_eq!(spend_nullifier(BANKS[0], &[0, 1]).await, Err(ErrorCode::DuplicateNullifier));

    // Four spends per bank meet within a batch, within a block and across blocks.
    let results = join_all((0..28).map(async |index| spend_nullifier(BANKS[index % 7], &[index % 2]).await)).await;
    let errors: Vec<_> = results.into_iter().filter_map(Result::err).collect();
    assert_eq!(errors, [ErrorCode::SpentNullifier; 27]);
    run.local_banks.as_ref().unwrap().cluster.lock().check_alive().unwrap();

    run.apply_action("action = 'kill', banks = [1, 2, 3, 4, 5, 6, 7]");
    run.apply_action("action = 'restart', banks = [1, 2, 3, 4, 5, 6, 7]");
    for bank in BANKS {
        assert_eq!(spend_nullifier(bank, &[1]).await, Err(ErrorCode::SpentNullifier));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn sustains_throughput_with_invalid_proofs() {
    let phase = "[[phase]]\nduration_s = 2\nrate_per_s = 100\narrival = 'poisson'";
    let tables = format!(
        "invalid_proof_fraction = 0.01\n{phase}\ninvalid_proof_fraction = 0.1\n{phase}\ninvalid_proof_fraction = 0.5
        [[event]]\nat_s = 4.5\naction = 'freeze'\nlabel = 'case'\nfirst_payer_rank = 9000\nwallet_count = 1
        approving_banks = [1, 2, 3, 4, 5]"
    );
    let run = start_run(format_workload(2, 100, &tables).parse().unwrap()).await;
    let draft = run.generator.draft_payment(1, 2, Amount(3));
    let payment = run.generator.complete_draft(&draft);
    run.submit_until_final(septet_bench::history::PaymentKind::Valid, &draft, &payment, BANKS[0]).await;

    let mut double_spend = run.generator.draft_payment(1, 3, Amount(3));
    double_spend.nullifiers[0] = draft.nullifiers[1];
    let double_spend = run.generator.complete_draft(&double_spend);
    let mut repetition = run.generator.draft_payment(1, 3, Amount(3));
    repetition.id_nullifier = draft.id_nullifier;
    let repetition = run.generator.complete_draft(&repetition);
    let metric_name = "septet_worker_verified_proofs_total";
    let count_verified_proofs =
        async || sum_metric(&run, &BANKS[..1], Role::Worker, metric_name, "wallet").await.unwrap();
    let expected_count = count_verified_proofs().await;
    assert!(expected_count > 0);
    assert_eq!(post_payment(&run, BANKS[0], double_spend.to_bytes()).await, Err(ErrorCode::SpentNullifier));
    assert_eq!(post_payment(&run, BANKS[0], repetition.to_bytes()).await, Err(ErrorCode::RepeatedId));
    assert!(post_payment(&run, BANKS[0], payment.to_bytes()).await.is_ok());
    assert_eq!(count_verified_proofs().await, expected_count);

    Box::pin(run.execute()).await.unwrap();
    let report = run.check_history().await;
    assert!(report.responses["invalid_proof"] >= 10 && report.orders[0].is_committed);
}

#[tokio::test(flavor = "multi_thread")]
async fn serves_only_certified_proving_keys() {
    let run = start_run(create_workload(1, 0, &[])).await;
    wait_for_block_time(&run, &BANKS[..1], 0).await;
    let parameters = run.generator.client.get_status(BANKS[0]).await.unwrap().parameters;
    let uncertified_hash = Digest([7; 32]);
    std::fs::write(run.devnet.get_bank(BANKS[0]).get_proving_key_path(&uncertified_hash), "key").unwrap();
    for (hash, expected_status) in [(parameters.circuits[0].proving_key_hash, 200), (uncertified_hash, 404)] {
        let url = format!("{}{}{hash}", run.devnet.network.wallet_urls[0][0], endpoint::PROVING_KEY.get_prefix());
        assert_eq!(create_http_client().get(url).send().await.unwrap().status(), expected_status);
    }
}
