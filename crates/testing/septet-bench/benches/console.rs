//! Times a console's pages and exports on seven local banks, with a large reveal and a long history of orders.
//!
//! The revealed payments have simulated proofs. Every order passes through five banks' makers and checkers.
//! Run `cargo build --release` first, because the banks run the `septet` executable.

use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, ensure};
use clap::Parser;
use futures::{StreamExt as _, TryStreamExt as _};
use septet_bench::run::{Run, RunOptions};
use septet_console::{ConsoleClient, Credentials, ErrorCode, generate_totp_code, model::*};
use septet_crypto::{AccountId, BankId, OrderId, QUORUM};
use septet_ledger::{MAX_FREEZE_ACCOUNTS, OrderKind};
use septet_table::{Cell, write_xlsx};

const MAX_REPETITION_COUNT: usize = 101;
/// An operation is not repeated once its runs have taken this long.
const REPETITION_BUDGET_MS: f64 = 1_000.0;
const TIMEOUT: Duration = Duration::from_secs(1800);

#[derive(Parser)]
struct Options {
    /// Payments in the reveal
    #[arg(long, default_value_t = 50_000)]
    row_count: usize,
    /// Committed orders in the queue; the default is five years at 40 per week
    #[arg(long, default_value_t = 10_400, value_parser = clap::value_parser!(u64).range(2..))]
    order_count: u64,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

/// Prints the duration of the first run of `operation`, and the median and the maximum of all runs.
async fn measure_operation(name: &str, operation: impl AsyncFn() -> Result<()>) -> Result<()> {
    let mut durations_ms = Vec::new();
    while durations_ms.len() < MAX_REPETITION_COUNT && durations_ms.iter().sum::<f64>() < REPETITION_BUDGET_MS {
        let start = Instant::now();
        operation().await.context(name.to_owned())?;
        durations_ms.push(start.elapsed().as_secs_f64() * 1e3);
    }
    let first_ms = durations_ms[0];
    durations_ms.sort_by(f64::total_cmp);
    let (median_ms, max_ms) = (durations_ms[durations_ms.len() / 2], durations_ms[durations_ms.len() - 1]);
    println!("{name:32} first {first_ms:8.1} ms, median {median_ms:8.1} ms, maximum {max_ms:8.1} ms");
    Ok(())
}

/// The web session of bank 1's maker.
struct WebSession {
    http: reqwest::Client,
    console_url: String,
    cookie: String,
}

impl WebSession {
    async fn sign_in(run: &Run) -> Result<Self> {
        let Credentials { console_url, username, password, totp_secret, .. } =
            Credentials::read(&Credentials::get_test_officer_path(&run.devnet.banks[0].path, OfficerRole::Maker))?;
        let (password, totp_secret) = password.zip(totp_secret).context("the credentials have no factors")?;
        let form = SignInRequest { username, password, code: generate_totp_code(&totp_secret)? };
        let http = reqwest::Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none()).build()?;
        let response = http
            .post(format!("{console_url}/sign-in"))
            .header("content-type", "application/x-www-form-urlencoded")
            .body(serde_urlencoded::to_string(form)?)
            .send()
            .await?;
        let header = response.headers().get("set-cookie").context("the sign-in failed")?.to_str()?;
        Ok(Self { http, console_url, cookie: header.split(';').take(1).collect() })
    }

    async fn measure_page(&self, name: &str, path: &str, expected_text: &str) -> Result<()> {
        let fetch_page = async || {
            let response =
                self.http.get(format!("{}{path}", self.console_url)).header("cookie", &self.cookie).send().await?;
            ensure!(response.status() == 200, "the status is {}", response.status());
            let has_text =
                response.bytes().await?.windows(expected_text.len()).any(|bytes| bytes == expected_text.as_bytes());
            ensure!(has_text, "the response does not contain {expected_text:?}");
            Ok(())
        };
        measure_operation(name, fetch_page).await
    }
}

/// Approves `order_ids` at five banks, waits until bank 1 shows them all complete, and prints both durations.
async fn commit_orders(run: &Run, name: &str, order_ids: &[OrderId]) -> Result<()> {
    let (start, mut last_approval_start) = (Instant::now(), Instant::now());
    for bank in &run.devnet.banks[..QUORUM] {
        for role in [OfficerRole::Maker, OfficerRole::Checker] {
            let (client, mut pending_ids) = (ConsoleClient::for_test_officer(&bank.path, role)?, order_ids.to_vec());
            while let Some(&order_id) = pending_ids.last() {
                client.wait_for_order(order_id, TIMEOUT, |_| true).await?;
                last_approval_start = Instant::now();
                for chunk in std::mem::take(&mut pending_ids).chunks(MAX_BULK_APPROVALS) {
                    for ApprovalOutcome { order_id, error } in client.approve_orders(chunk).await? {
                        ensure!(error.as_ref().is_none_or(|error| error.code == ErrorCode::NotFound), "{error:?}");
                        pending_ids.extend(error.map(|_| order_id));
                    }
                }
            }
        }
    }
    let (maker, filter) =
        (run.officers.get_maker(BankId::ALL[0]), OrderFilter { view: OrderView::InProgress, ..Default::default() });
    while maker.list_orders(&filter, &PageQuery::default()).await?.total_count > 0 {
        ensure!(start.elapsed() < TIMEOUT, "the orders did not complete");
        tokio::time::sleep(last_approval_start.elapsed() / 20).await;
    }
    println!(
        "{name:32} complete {:.3?} after the first approval, {:.3?} after the fifth",
        start.elapsed(),
        last_approval_start.elapsed()
    );
    for &order_id in order_ids {
        ensure!(maker.get_order(order_id).await?.order.status == OrderStatus::Committed, "order {order_id} failed");
    }
    Ok(())
}

/// Waits until all seven consoles list `freeze_count` freezes, so that none is busy while pages are timed.
async fn wait_for_all_consoles(run: &Run, freeze_count: usize) -> Result<()> {
    let (start, filter) = (Instant::now(), OrderFilter { view: OrderView::ActiveFreezes, ..Default::default() });
    for bank in BankId::ALL {
        while run.officers.get_maker(bank).list_orders(&filter, &PageQuery::default()).await?.total_count < freeze_count
        {
            ensure!(start.elapsed() < TIMEOUT, "bank {bank} lists fewer than {freeze_count} freezes");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
    Ok(())
}

async fn measure_preview(
    maker: &ConsoleClient,
    name: &str,
    request: &OrderRequest,
    expected_count: usize,
) -> Result<()> {
    let preview_order = async || {
        let count = maker.preview_order(request).await?.target_count;
        ensure!(count == expected_count, "the preview has {count} targets, expected {expected_count}");
        Ok(())
    };
    measure_operation(name, preview_order).await
}

async fn measure_reveal(run: &Run, session: &WebSession, row_count: usize) -> Result<()> {
    let maker = run.officers.get_maker(BankId::ALL[0]);
    let references: Vec<_> = run.generator.records.lock().iter().filter_map(|record| record.get_reference()).collect();
    let rows = || {
        (1..)
            .zip(&references)
            .map(|(number, reference)| [number.to_string(), reference.to_string(), "Überweisung".into()])
    };
    let mut request = OrderRequest::new_sample(OrderKind::Reveal, "R-1", rows().map(|row| row.join(";")));
    measure_preview(maker, "preview of a CSV file", &request, row_count).await?;
    request.targets = write_xlsx(&["No.", "Payment", "Note"], rows().map(|row| row.map(Cell::Text).into()))?;
    measure_preview(maker, "preview of an XLSX file", &request, row_count).await?;
    request.accept_ambiguities = true;
    let order_id = maker.propose_order(&request).await?.order_id;
    commit_orders(run, "reveal", &[order_id]).await?;
    measure_preview(maker, "preview with full overlap", &request, row_count).await?;

    let last_reference = references.iter().max().context("there is no payment")?.to_string();
    for (name, path, expected_text) in [
        ("first result page", "result", "Recipient"),
        (
            "last result page",
            &format!("result?offset={}", row_count.saturating_sub(DEFAULT_PAGE_SIZE)),
            &last_reference,
        ),
        ("search in the result", &format!("result?search={last_reference}"), "Recipient"),
        ("totals by account", "totals", "Received"),
        ("flow diagram", "flows", "<svg"),
        ("printable report", "report", "Recipient"),
        ("CSV export", "files/csv", "Recipient"),
        ("XLSX export", "files/xlsx", "PK"),
        ("evidence bundle", "files/evidence", "R-1"),
    ] {
        session.measure_page(name, &format!("/orders/{order_id}/{path}"), expected_text).await?;
    }
    Ok(())
}

async fn measure_freezes(run: &Run, session: &WebSession, order_count: u64) -> Result<()> {
    let maker = run.officers.get_maker(BankId::ALL[0]);
    let propose_freeze = async |numbers: std::ops::Range<u64>| {
        let request = OrderRequest::new_sample(
            OrderKind::Freeze,
            &format!("F-{}", numbers.start),
            numbers.map(|number| AccountId(number.into())),
        );
        maker.propose_order(&request).await.map(|order| order.order_id)
    };
    commit_orders(run, "freeze of one account", &[propose_freeze(0..1).await?]).await?;

    let page_size = order_count.min(DEFAULT_PAGE_SIZE as u64);
    for numbers in [1..page_size, page_size..order_count].into_iter().filter(|numbers| !numbers.is_empty()) {
        let proposals = futures::stream::iter(numbers.clone()).map(|number| propose_freeze(number..number + 1));
        let order_ids: Vec<_> = proposals.buffered(8).try_collect().await?;
        commit_orders(run, &format!("{} freezes in bulk", order_ids.len()), &order_ids).await?;
        wait_for_all_consoles(run, numbers.end as usize).await?;
        session.measure_page(&format!("queue of {} orders", numbers.end), "/orders", "Sample Court").await?;
    }
    for (name, path) in [
        ("active freezes", "/freezes"),
        ("last page of the queue", &format!("/orders?offset={}", order_count.saturating_sub(DEFAULT_PAGE_SIZE as u64))),
        ("search for a case", "/orders?search=sample+f-1"),
        ("search for an account", &format!("/freezes?search={}", AccountId(1.into()))),
    ] {
        session.measure_page(name, path, "Sample Court").await?;
    }
    let largest_id = propose_freeze(1 << 32..(1 << 32) + MAX_FREEZE_ACCOUNTS as u64).await?;
    tokio::time::sleep(Duration::from_millis(run.devnet.network.genesis.freeze_interval_ms)).await;
    commit_orders(run, &format!("freeze of {MAX_FREEZE_ACCOUNTS} accounts"), &[largest_id]).await
}

#[tokio::main]
async fn main() -> Result<()> {
    let Options { row_count, order_count, .. } = Options::parse();
    let mut workload: toml::Table = include_str!("../../../../workloads/smoke.toml").parse()?;
    workload["preloaded_payment_count"] = i64::try_from(row_count)?.into();
    let mut options = RunOptions::parse_from(["run", "--work-directory", env!("CARGO_TARGET_TMPDIR")]);
    options.local.bench_binary = Some(env!("CARGO_BIN_EXE_septet-bench").into());
    let run = Box::pin(Run::prepare(workload.to_string().parse()?, &options)).await?;

    let session = WebSession::sign_in(&run).await?;
    measure_reveal(&run, &session, row_count).await?;
    measure_freezes(&run, &session, order_count).await
}
