//! Times a signed batch of holds and then one of seizures on seven local banks, from the upload to each row's result.
//!
//! Every debtor has an opening with a true tracing tag and balance ciphertext, and a simulated proof. Each of the five
//! approving consoles decrypts every seized account's balance. Run `cargo build --release` first.

use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, ensure};
use clap::Parser;
use futures::{StreamExt as _, TryStreamExt as _};
use rayon::prelude::*;
use septet_bench::{
    base_state::get_account,
    client::EncodedPayment,
    history::Response,
    run::{Run, RunOptions},
    simulator::ACCOUNT_SIMULATOR,
};
use septet_console::{ConsoleClient, ErrorCode, model::*, time::get_time_ms};
use septet_crypto::{
    Amount, BankId, EscrowRandomness, NoteCommitment, Nullifier, OrderId, QUORUM, Subaccount, TracingSecret,
};
use septet_escrow::ResultSecretKey;
use septet_evidence::holds::{BatchContent, HoldBundle, SignedBatch};
use septet_ledger::{AccountKind, CaseReference, HoldId, ProvenOperation, ResolutionAction};
use septet_proof::{AccountInputs, AccountTransition};

const COURT: &str = "Sample Court";
const BALANCE: Amount = Amount(30_000);
const TIMEOUT: Duration = Duration::from_secs(1800);
const CONCURRENT_OPENING_COUNT: usize = 1024;

#[derive(Parser)]
struct Options {
    /// Rows of the first batch, each on an account of its own
    #[arg(long, default_value_t = 27_000)]
    hold_count: u32,
    /// Rows of the second batch
    #[arg(long, default_value_t = 22_000)]
    seizure_count: u32,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

/// Returns the opening of the preloaded account `index`, which leaves it with [`BALANCE`].
fn create_opening(run: &Run, index: u32) -> ProvenOperation {
    let (account, drafter, rng) = (get_account(index), &run.generator.drafter, &mut rand::rng());
    let (circuit, state) = run.generator.view.get_newest_state(&account);
    let context = drafter.create_context(&circuit, &state.roots.anchor);
    let (secret, randomness) = (TracingSecret::from_uniform_bytes(&rand::random()), EscrowRandomness::generate(rng));
    let key = secret.derive_tracing_key(account, context.month, &context.month_key);
    let kind = AccountKind::Opening { account, tracing_point: secret.derive_tracing_point() };
    let ephemeral_key = randomness.derive_ephemeral_key();
    let generate_element = || rand::random::<u64>().into();
    let inputs = AccountInputs {
        transition: AccountTransition {
            state_nullifier: Nullifier(generate_element()),
            state_commitment: NoteCommitment(generate_element()),
            tracing_tag: key.derive_tag(Subaccount::MAIN, 0),
            ephemeral_key,
            balance_ciphertext: key
                .encrypt_balance(&randomness.derive_shared_point(context.month_key.get_public_key()), BALANCE),
            note_nullifiers: [Nullifier(generate_element())],
            position_ciphertext: key.encrypt_positions(&ephemeral_key, &[septet_crypto::DUMMY_POSITION]),
        },
        context,
        id_nullifier: Nullifier(generate_element()),
        output_commitment: NoteCommitment(generate_element()),
        escrow_ciphertext: std::array::from_fn(|_| generate_element()),
        mode: kind.into(),
        binding: Default::default(),
    };
    let mut body = drafter.assemble_account_body(circuit.version, &state.roots, &inputs);
    body.kind = kind;
    let (partial_proofs, inputs) =
        (ACCOUNT_SIMULATOR.start_proofs(1, rng), AccountInputs { binding: body.compute_hash(), ..inputs });
    (body, ACCOUNT_SIMULATOR.finish_proofs(circuit.version, &[(&partial_proofs[0], inputs)]).remove(0)).into()
}

async fn open_accounts(run: &Run, account_count: u32) -> Result<()> {
    let create_openings = || (0..account_count).into_par_iter().map(|index| create_opening(run, index)).collect();
    let openings: Vec<_> = tokio::task::block_in_place(create_openings);
    let submit_opening = async |(opening, &bank): (&ProvenOperation, &BankId)| loop {
        match run.generator.client.submit_payment(bank, EncodedPayment::from(opening)).await {
            Response::Certified(_) => return Ok(()),
            Response::Rejected(code) => anyhow::bail!("an opening is rejected with {code}"),
            _ => tokio::time::sleep(Duration::from_millis(200)).await,
        }
    };
    let submissions = futures::stream::iter(openings.iter().zip(BankId::ALL.iter().cycle())).map(submit_opening);
    submissions.buffer_unordered(CONCURRENT_OPENING_COUNT).try_collect().await
}

/// Repeats a request while the console is still decrypting balances.
async fn repeat_request<T>(request: impl AsyncFn() -> septet_console::Result<T>) -> Result<T> {
    let start = Instant::now();
    loop {
        match request().await {
            Err(error) if error.code == ErrorCode::Unavailable && start.elapsed() < TIMEOUT => eprintln!("{error}"),
            result => return Ok(result?),
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

/// Takes a batch through five banks, one officer after the other, and verifies that every row has `expected_amount`.
async fn measure_batch(run: &Run, batch: SignedBatch, row_count: u32, expected_amount: Amount) -> Result<OrderId> {
    let (maker, kind) = (run.officers.get_maker(BankId::ALL[0]), batch.content.terms.get_kind());
    let request = BatchRequest {
        file_name: "orders.batch".into(),
        batch: batch.to_bytes(),
        served_ms: None,
        exclude_invalid_rows: false,
    };
    let start = Instant::now();
    let print_time = |step: &str| println!("{kind} of {row_count} rows: {step} after {:.1?}", start.elapsed());
    let order_id = repeat_request(async || maker.propose_batch(&request).await).await?.order_id;
    print_time("stored as a draft");
    for bank in &run.devnet.banks[..QUORUM] {
        for role in [OfficerRole::Maker, OfficerRole::Checker] {
            let client = ConsoleClient::for_test_officer(&bank.path, role)?;
            client.wait_for_order(order_id, TIMEOUT, |_| true).await?;
            repeat_request(async || client.approve_order(order_id).await).await?;
        }
    }
    print_time("approved by five banks");
    maker.wait_for_order(order_id, TIMEOUT, |detail| detail.order.sequence.is_some()).await?;
    print_time("committed");
    let mut evidence = Vec::new();
    maker.download_order_file(order_id, OrderFile::Evidence, &mut evidence).await?;
    let (_, rows) = HoldBundle::verify_file(&evidence, &run.generator.client.get_committees())?;
    let applied_count = rows.iter().filter(|row| row.applied_amount == Some(expected_amount)).count();
    ensure!(applied_count == row_count as usize, "{applied_count} rows are applied, expected {row_count}");
    print_time(&format!("{} bytes of evidence verified", evidence.len()));
    Ok(order_id)
}

#[tokio::main]
async fn main() -> Result<()> {
    let Options { hold_count, seizure_count, .. } = Options::parse();
    ensure!(seizure_count <= hold_count, "--seizure-count exceeds --hold-count");
    let mut workload: toml::Table = include_str!("../../../../workloads/smoke.toml").parse()?;
    workload["wallet_count"] = i64::from(hold_count + 1).into();
    let mut options = RunOptions::parse_from(["run", "--work-directory", env!("CARGO_TARGET_TMPDIR")]);
    options.local.bench_binary = Some(env!("CARGO_BIN_EXE_septet-bench").into());
    let run = Box::pin(Run::prepare(workload.to_string().parse()?, &options)).await?;

    let secret_key = ResultSecretKey::from_seed(&rand::random());
    let registration =
        ResolutionAction::RegisterCourtKey { court: COURT.into(), court_key: secret_key.get_public_key() };
    run.commit_resolution(&BankId::ALL[..QUORUM], |_| registration).await?;
    open_accounts(&run, hold_count).await.context("cannot open the debtors' accounts")?;
    let sign_batch = |terms, list: String| {
        let content = BatchContent {
            ledger_id: run.devnet.network.genesis.get_ledger_id(),
            case: CaseReference { court: COURT.into(), case_number: "B-1".into() },
            legal_basis: "Sample Act".into(),
            deadline_ms: get_time_ms() + 86_400_000,
            terms,
            list: list.into(),
        };
        SignedBatch::sign(content, &secret_key)
    };

    let rows = String::from_iter((0..hold_count).map(|index| format!("C-{index};{};500.00\n", get_account(index))));
    let batch = sign_batch(HoldTerms::Hold { is_urgent: false }, format!("case;account;amount\n{rows}"));
    let order_id = measure_batch(&run, batch, hold_count, Amount(50_000)).await?;

    let format_row =
        |row_index| format!("C-{row_index};{};{};all\n", get_account(row_index), HoldId { order_id, row_index });
    let list = format!("case;account;hold;amount\n{}", String::from_iter((0..seizure_count).map(format_row)));
    let batch = sign_batch(HoldTerms::Seize { court_account: get_account(hold_count) }, list);
    measure_batch(&run, batch, seizure_count, BALANCE).await.map(drop)
}
