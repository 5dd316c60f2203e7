//! `septet demo`: the whole system on this machine, from key generation to a court order.

mod orders;
mod payments;

use super::devnet::STARTUP_TIMEOUT;
use crate::output::Output;
use anyhow::{Context, Result, anyhow};
use septet_console::{ConsoleClient, model::OfficerRole};
use septet_crypto::{Amount, BankId};
use septet_devnet::{
    Cluster, Devnet, DevnetOptions, PortReservation, Program, ServiceCluster, TestParameters, get_service_base_port,
};
use septet_process::wait_for_stop_signal;
use serde_json::json;
use std::{
    path::Path,
    time::{Duration, Instant},
};

const STEP_TIMEOUT: Duration = Duration::from_secs(120);
const PAYMENT_AMOUNT: Amount = Amount(4250);

/// Runs the demonstration in a temporary directory, which it deletes even after a failure or a signal.
pub async fn run_demo(output: Output) -> Result<()> {
    let stop_signal = wait_for_stop_signal()?;
    let directory = tempfile::Builder::new().prefix("septet-demo-").tempdir()?;
    tokio::select! {
        biased;
        () = stop_signal => Err(anyhow!("interrupted; the banks are stopped and their files are deleted")),
        result = run_steps(directory.path(), output) => result,
    }?;
    directory.close()?;
    let text = "\nEvery step passed, and the banks are stopped. `septet devnet up` starts a network that persists.";
    output.print(&json!({ "is_complete": true }), text)
}

/// Runs one step, and prints its title, its duration and the details that it returns.
async fn run_step<T>(output: Output, title: &str, step: impl Future<Output = Result<(T, Vec<String>)>>) -> Result<T> {
    let (started_at, progress) = (Instant::now(), output.start_progress(title, None));
    let (value, details) = step.await.with_context(|| format!("step \"{title}\" failed"))?;
    drop(progress);
    let seconds = started_at.elapsed().as_secs_f64();
    let lines: String = details.iter().map(|detail| format!("\n      {detail}")).collect();
    let summary = json!({ "step": title, "duration_s": seconds, "details": details });
    output.print(&summary, format_args!("ok  {title} ({seconds:.1} s){lines}"))?;
    Ok(value)
}

async fn run_steps(path: &Path, output: Output) -> Result<()> {
    let ports = PortReservation::acquire()?;
    let (devnet, mut cluster, _services) =
        run_step(output, "Start seven banks, two relays and two mailbox hosts", start_banks(path, &ports)).await?;
    let devnet = &devnet;
    let (payer, payee) = &run_step(output, "Open and fund wallets", payments::open_wallets(devnet)).await?;
    let old_copy = payments::copy_wallet(devnet, payer)?;
    let step = payments::pay_request(devnet, payer, payee);
    let payment = run_step(output, "Pay with a zero-knowledge proof", step).await?;
    run_step(output, "What a bank sees of that payment", payments::show_bank_view(devnet, &payment)).await?;
    run_step(output, "Verify the certificate offline", async { payments::verify_certificate(devnet, &payment) })
        .await?;
    run_step(output, "A double spend is refused", payments::attempt_double_spend(old_copy, payee)).await?;

    let step = orders::propose_reveal(devnet, payment.certificate.entry.to_reference());
    let order_id = run_step(output, "Four approvals of a court order reveal nothing", step).await?;
    let step = orders::complete_reveal(devnet, order_id, [payer, payee]);
    run_step(output, "The fifth approval reveals the payment", step).await?;
    let account_id =
        run_step(output, "Find a person's accounts at all banks", orders::find_payer(devnet, payer)).await?;
    let step = orders::disclose_statement(devnet, account_id, payee);
    run_step(output, "Disclose that person's statement", step).await?;

    cluster.kill_processes(|process| process.bank.get() >= 6);
    run_step(output, "Kill banks 6 and 7, and pay again", payments::pay_again(devnet, payer, payee)).await?;
    run_step(output, "A frozen wallet cannot pay", orders::freeze_payer(devnet, payer, payee)).await
}

async fn start_banks(path: &Path, ports: &PortReservation) -> Result<((Devnet, Cluster, ServiceCluster), Vec<String>)> {
    let parameters = TestParameters::generate();
    let service_base_port = Some(get_service_base_port(ports.get_base_port(), 1));
    let options = DevnetOptions { service_base_port, ..DevnetOptions::new(ports.create_layouts(1)?, &parameters) };
    let devnet = Devnet::create(path, options)?;
    let mut cluster = Cluster::new(&devnet.banks, Program::from_septet(std::env::current_exe()?));
    cluster.start_all()?;
    let mut services = ServiceCluster::start(&devnet.list_services()?, &std::env::current_exe()?)?;
    cluster.wait_until_ready(STARTUP_TIMEOUT).await?;
    services.wait_until_ready(STARTUP_TIMEOUT).await?;
    let details = vec![
        format!("{} processes: each bank's validator, worker, custodian and console", cluster.list_pids().len()),
        "they have generated a 5-of-7 escrow key without a dealer".into(),
        "this is a test network: one process generated its proof parameters".into(),
    ];
    Ok(((devnet, cluster, services), details))
}

fn sign_in(devnet: &Devnet, bank: BankId, role: OfficerRole) -> Result<ConsoleClient> {
    ConsoleClient::for_test_officer(&devnet.get_bank(bank).path, role)
}

fn format_amount(devnet: &Devnet, amount: impl Into<u128>) -> String {
    devnet.network.genesis.currency.format_amount(amount)
}
