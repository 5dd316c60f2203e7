//! Times an urgent hold, a signed batch of holds, an urgent freeze amid routine holds, and a batch of seizures.
//!
//! The seven local banks are 30 ms apart and settle simulated payments meanwhile. Bank 7 is down, and bank 6 sends bad shares.
//!
//! Every debtor has an opening with a true tracing tag and balance ciphertext, and a simulated proof. Each of the five
//! approving consoles decrypts every seized account's balance. Run `cargo build --release` first.

use std::{
    ops::Range,
    time::{Duration, Instant},
};

use anyhow::{Context as _, Result, ensure};
use clap::Parser;
use futures::{StreamExt as _, TryStreamExt as _};
use rayon::prelude::*;
use septet_bench::{
    base_state::get_account,
    checker::Rule,
    client::EncodedPayment,
    history::{OrderRecord, Response},
    report::Report,
    run::{Run, RunOptions},
    simulator::ACCOUNT_SIMULATOR,
    workload::Workload,
};
use septet_console::{ConsoleClient, ErrorCode, model::*, time::get_time_ms};
use septet_crypto::{
    Amount, BankId, EscrowRandomness, NoteCommitment, Nullifier, OrderId, QUORUM, Subaccount, TracingSecret,
};
use septet_escrow::ResultSecretKey;
use septet_evidence::holds::{BatchContent, HoldBundle, SignedBatch};
use septet_ledger::{
    AccountKind, CaseReference, HoldId, MAX_FREEZE_ACCOUNTS, OrderKind, ProvenOperation, ResolutionAction,
};
use septet_proof::{AccountInputs, AccountTransition};

const COURT: &str = "Sample Court";
const BALANCE: Amount = Amount(30_000);
const TIMEOUT: Duration = Duration::from_secs(1800);
const CONCURRENT_OPENING_COUNT: usize = 1024;
const CONCURRENT_ORDER_COUNT: usize = 32;
const WALLET_COUNT: u32 = 1_000_000;
const APPROVING_BANKS: &[BankId] = BankId::ALL.split_at(QUORUM).0;
/// Exceeds the longest freeze interval, so that no urgent order is queued behind the previous one.
const URGENT_ORDER_INTERVAL: Duration = Duration::from_secs(25);
/// The time in which wallets replace the proofs that an order has invalidated.
const SETTLING_TIME: Duration = Duration::from_secs(3);
const BASELINE_DURATION: Duration = Duration::from_secs(15);

#[derive(Parser)]
struct Options {
    /// Rows of the first batch, each on an account of its own
    #[arg(long, default_value_t = 27_000)]
    hold_count: u32,
    /// Rows of the second batch
    #[arg(long, default_value_t = 22_000)]
    seizure_count: u32,
    /// Single routine holds beside the urgent freeze
    #[arg(long, default_value_t = 1_000)]
    routine_order_count: u32,
    /// Accounts that are frozen before the load starts
    #[arg(long, default_value_t = 0)]
    frozen_count: u32,
    /// Payments per second
    #[arg(long, default_value_t = 3_000)]
    payment_rate: u32,
    /// Duration of the payments, which must cover all orders
    #[arg(long, default_value_t = 300)]
    duration_s: u32,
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
    let mut record = OrderRecord::new(kind, APPROVING_BANKS, run.get_clock().read_us());
    record.order_id = Some(order_id);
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
    record.completed_us = Some(run.get_clock().read_us());
    run.orders.records.lock().push(record);
    print_time("committed");
    let mut evidence = Vec::new();
    maker.download_order_file(order_id, OrderFile::Evidence, &mut evidence).await?;
    let (_, rows) = HoldBundle::verify_file(&evidence, &run.generator.client.get_committees())?;
    let applied_count = rows.iter().filter(|row| row.applied_amount == Some(expected_amount)).count();
    ensure!(applied_count == row_count as usize, "{applied_count} rows are applied, expected {row_count}");
    print_time(&format!("{} bytes of evidence verified", evidence.len()));
    Ok(order_id)
}

fn create_hold_request(index: u32, is_urgent: bool) -> OrderRequest {
    let targets = ["account;amount".into(), format!("{};500.00", get_account(index))];
    OrderRequest { is_urgent, ..OrderRequest::new_sample(OrderKind::Hold, &format!("H-{index}"), targets) }
}

/// The accounts follow those of the base state, so the freeze rejects no payer.
fn create_freeze_request(indexes: Range<u32>) -> OrderRequest {
    let case_number = format!("F-{}", indexes.start);
    OrderRequest::new_sample(OrderKind::Freeze, &case_number, indexes.map(|index| get_account(WALLET_COUNT + index)))
}

/// Returns the time from the fifth approval to the cutoff.
async fn measure_order(run: &Run, request: &OrderRequest) -> Result<Duration> {
    let mut record = OrderRecord::new(request.kind, APPROVING_BANKS, run.get_clock().read_us());
    ensure!(run.execute_order(request, &mut record).await, "{} fails: {:?}", request.case_number, record.last_error);
    let times_us = record.fifth_approval_us.zip(record.completed_us);
    run.orders.records.lock().push(record);
    times_us.map(|(start, end)| Duration::from_micros(end - start)).context("the order has no fifth approval")
}

async fn measure_urgent_order(run: &Run, request: OrderRequest) -> Result<()> {
    let duration = measure_order(run, &request).await?;
    println!("urgent {}: committed {duration:.0?} after the fifth approval", request.kind);
    tokio::time::sleep(SETTLING_TIME).await;
    Ok(())
}

/// Approves one hold for each account of `indexes`. They stay queued until the end of the hold interval.
async fn approve_routine_holds(run: &Run, indexes: Range<u32>) -> Result<()> {
    let (start, order_count) = (tokio::time::Instant::now(), indexes.len());
    let approve_hold = async |index| {
        let mut record = OrderRecord::new(OrderKind::Hold, APPROVING_BANKS, run.get_clock().read_us());
        run.officers.approve_order(&create_hold_request(index, false), &mut record, start + TIMEOUT).await.map(drop)
    };
    futures::stream::iter(indexes)
        .map(approve_hold)
        .buffer_unordered(CONCURRENT_ORDER_COUNT)
        .try_collect::<()>()
        .await?;
    println!("{order_count} routine holds: approved after {:.1?}", start.elapsed());
    Ok(())
}

fn create_workload(options: &Options) -> Result<Workload> {
    let mut workload: toml::Table = include_str!("../../../../workloads/smoke.toml").parse()?;
    workload["wallet_count"] = WALLET_COUNT.into();
    workload["round_trip_ms"] = 30.into();
    workload["phase"][0]["rate_per_s"] = options.payment_rate.into();
    workload["phase"][0]["duration_s"] = options.duration_s.into();
    workload.extend(toml::toml! {
        event = [
            { at_s = 0, action = "send_bad_shares", banks = [6], fraction = 0.001 },
            { at_s = 0, action = "kill", banks = [7] },
        ]
    });
    workload.to_string().parse()
}

/// Runs the orders in steps, and returns each step's name with the second in which it ended.
async fn measure_steps(run: &Run, options: &Options, secret_key: &ResultSecretKey) -> Result<Vec<(&'static str, u64)>> {
    let &Options { hold_count, seizure_count, routine_order_count, frozen_count, .. } = options;
    let (start, mut steps) = (Instant::now(), Vec::new());
    let mut finish_step = |name| steps.push((name, start.elapsed().as_secs() + 1));
    let sign_batch = |terms, list: String| {
        let content = BatchContent {
            ledger_id: run.devnet.network.genesis.get_ledger_id(),
            case: CaseReference { court: COURT.into(), case_number: "B-1".into() },
            legal_basis: "Sample Act".into(),
            deadline_ms: get_time_ms() + 86_400_000,
            terms,
            list: list.into(),
        };
        SignedBatch::sign(content, secret_key)
    };

    tokio::time::sleep(BASELINE_DURATION).await;
    finish_step("no order");

    measure_urgent_order(run, create_hold_request(hold_count + 1, true)).await?;
    finish_step("urgent hold");

    let rows = String::from_iter((0..hold_count).map(|index| format!("C-{index};{};500.00\n", get_account(index))));
    let batch = sign_batch(HoldTerms::Hold { is_urgent: false }, format!("case;account;amount\n{rows}"));
    let order_id = measure_batch(run, batch, hold_count, Amount(50_000)).await?;
    tokio::time::sleep(SETTLING_TIME).await;
    finish_step("batch of holds");
    tokio::time::sleep(URGENT_ORDER_INTERVAL).await;
    finish_step("no order");

    let measure_freeze = async {
        tokio::time::sleep(Duration::from_secs(3)).await;
        measure_urgent_order(run, create_freeze_request(frozen_count..frozen_count + 1)).await
    };
    tokio::try_join!(approve_routine_holds(run, WALLET_COUNT - routine_order_count..WALLET_COUNT), measure_freeze)?;
    finish_step("urgent freeze and routine holds");

    let format_row =
        |row_index| format!("C-{row_index};{};{};all\n", get_account(row_index), HoldId { order_id, row_index });
    let list = format!("case;account;hold;amount\n{}", String::from_iter((0..seizure_count).map(format_row)));
    let batch = sign_batch(HoldTerms::Seize { court_account: get_account(hold_count) }, list);
    measure_batch(run, batch, seizure_count, BALANCE).await?;
    finish_step("batch of seizures");
    Ok(steps)
}

/// Prints the distribution of the p99 of each second in `steps`, and fails if the run has a violation.
fn print_latencies(report: &Report, steps: &[(&str, u64)], opening_count: u32) -> Result<()> {
    let mut seconds = report.timeline.iter().zip(0..).peekable();
    for (name, end_s) in steps {
        let step_seconds = std::iter::from_fn(|| seconds.next_if(|(_, second)| second < end_s))
            .filter(|(second, _)| second.scheduled_count > 0);
        let mut p99s_ms =
            Vec::from_iter(step_seconds.map(|(second, _)| second.latency_p99_ms.unwrap_or(f64::INFINITY)));
        p99s_ms.sort_by(f64::total_cmp);
        if let Some(maximum) = p99s_ms.last() {
            let (count, median) = (p99s_ms.len(), p99s_ms[p99s_ms.len() / 2]);
            println!("{name}: payments' p99 in {count} seconds: median {median:.0} ms, maximum {maximum:.0} ms");
        }
    }
    println!("{} of {} payments missed their deadline", report.total.deadline_miss_count, report.total.scheduled_count);
    // The history has no record of the openings.
    let violations = Vec::from_iter(report.violations.iter().filter(|violation| {
        (violation.rule, violation.occurrence_count) != (Rule::UnsubmittedPayment, opening_count.into())
    }));
    ensure!(violations.is_empty(), "{violations:?}");
    let end_s = steps.last().map_or(0, |(_, end_s)| *end_s);
    ensure!(end_s <= report.workload.get_duration().as_secs(), "the orders took {end_s} s, which exceeds --duration-s");
    Ok(())
}

#[tokio::main]
async fn main() -> Result<()> {
    let options = Options::parse();
    ensure!(options.seizure_count <= options.hold_count, "--seizure-count exceeds --hold-count");
    let mut run_options = RunOptions::parse_from(["run", "--work-directory", env!("CARGO_TARGET_TMPDIR")]);
    run_options.local.bench_binary = Some(env!("CARGO_BIN_EXE_septet-bench").into());
    let run = Box::pin(Run::prepare(create_workload(&options)?, &run_options)).await?;

    let secret_key = ResultSecretKey::from_seed(&rand::random());
    let registration =
        ResolutionAction::RegisterCourtKey { court: COURT.into(), court_key: secret_key.get_public_key() };
    run.commit_resolution(APPROVING_BANKS, |_| registration).await?;
    open_accounts(&run, options.hold_count).await.context("cannot open the debtors' accounts")?;
    for first in (0..options.frozen_count).step_by(MAX_FREEZE_ACCOUNTS) {
        let end = options.frozen_count.min(first + MAX_FREEZE_ACCOUNTS as u32);
        measure_order(&run, &create_freeze_request(first..end)).await?;
    }
    if options.frozen_count > 0 {
        tokio::time::sleep(URGENT_ORDER_INTERVAL).await;
    }

    let ((), steps) = tokio::try_join!(Box::pin(run.execute()), Box::pin(measure_steps(&run, &options, &secret_key)))?;
    print_latencies(&Box::pin(run.finish()).await?, &steps, options.hold_count)
}
