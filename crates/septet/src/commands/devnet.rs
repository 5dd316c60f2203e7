//! `septet devnet`: seven banks, two relays and two mailbox hosts on this machine, in the background.

use super::{bank::status::print_statuses, genesis::GenesisSummary};
use crate::output::Output;
use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use rustix::process::{Pid, Signal, kill_process};
use septet_console::{Credentials, model::OfficerRole};
use septet_crypto::{Amount, BankId};
use septet_devnet::{
    Cluster, Devnet, DevnetOptions, Program, ServiceCluster, ServiceStatus, ShardCluster, TestParameters,
    create_loopback_layouts, get_service_base_port, get_shard_base_port, wait_for_services,
};
use septet_ledger::Role;
use septet_process::{probe_banks, wait_for_stop_signal, wait_until_ready};
use serde_json::json;
use std::{
    fs::{self, File, TryLockError},
    io::Write,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Stdio},
    time::Duration,
};

const DEFAULT_BASE_PORT: u16 = 7700;
/// 10,000.00 EUR, so that a first deposit needs no checker.
const MAKER_DAILY_LIMIT: Amount = Amount(1_000_000);
/// Longest wait for seven banks to start and generate their key.
pub const STARTUP_TIMEOUT: Duration = Duration::from_secs(300);
/// Holds the supervisor's pid. The supervisor keeps it locked, so an unlocked file is stale.
const PID_FILE: &str = "supervisor.pid";
const LOG_FILE: &str = "supervisor.log";

#[derive(Args)]
pub struct DevnetCommand {
    /// The directory of the seven banks
    #[arg(long, global = true, env = "SEPTET_DEVNET_DIRECTORY", default_value = ".septet/devnet")]
    directory: PathBuf,
    #[command(subcommand)]
    action: Action,
}

#[derive(Subcommand)]
enum Action {
    /// Create the network if necessary, start it, wait until it is ready, and activate the newest rules and circuits
    Up(UpOptions),
    /// Show the state of every process
    Status,
    /// Stop every process. The ledger and the keys remain
    Down,
    /// Reject all further payments of the first circuit, with which the wallets of 0.3.0 and earlier pay
    RetireFirstCircuit,
    /// Run the banks in the foreground, for `up`
    #[command(hide = true)]
    Supervise,
}

#[derive(Args)]
struct UpOptions {
    /// First of the consecutive loopback ports, 78 with one worker per bank [default: 7700]
    #[arg(long)]
    base_port: Option<u16>,
    /// Workers per bank [default: 1]
    #[arg(long)]
    worker_count: Option<usize>,
    /// Shard machines per bank, none or at least 2, each on two further ports [default: 0]
    #[arg(long)]
    shard_machine_count: Option<u8>,
}

impl DevnetCommand {
    pub async fn run(self, output: Output) -> Result<()> {
        let path = self.directory.as_path();
        let is_up = matches!(self.action, Action::Up(_));
        ensure!(is_up || Devnet::exists(path), "{} holds no devnet; `septet devnet up` creates one", path.display());
        match self.action {
            Action::Up(options) => start_devnet(options.open_or_create(path, output)?, output).await,
            Action::Status => {
                let devnet = Devnet::open(path)?;
                print_statuses(
                    &devnet.network.genesis,
                    &probe_banks(&devnet.banks).await?,
                    &probe_services(&devnet).await?,
                    output,
                )
            }
            Action::Down => stop_devnet(path, output).await,
            Action::RetireFirstCircuit => retire_first_circuit(Devnet::open(path)?, output).await,
            Action::Supervise => supervise_devnet(path).await,
        }
    }
}

impl UpOptions {
    fn open_or_create(&self, path: &Path, output: Output) -> Result<Devnet> {
        if !Devnet::exists(path) {
            self.create_devnet(path, output)?;
        }
        let devnet = Devnet::open(path)?;
        let config = &devnet.banks[0].config;
        let (port, count) = (config.validator.listen.port(), config.workers.len());
        ensure!(
            self.base_port.unwrap_or(port) == port && self.worker_count.unwrap_or(count) == count,
            "{} was created with --base-port {port} and --worker-count {count}; select another --directory",
            path.display()
        );
        let machine_count = devnet.list_shard_machines()?.len() / devnet.banks.len();
        ensure!(
            self.shard_machine_count.is_none_or(|count| usize::from(count) == machine_count),
            "{} was created with --shard-machine-count {machine_count}; select another --directory",
            path.display()
        );
        Ok(devnet)
    }

    /// Creates the devnet beside `path` and renames it, so that an interruption leaves no partial network.
    fn create_devnet(&self, path: &Path, output: Output) -> Result<()> {
        let base_port = self.base_port.unwrap_or(DEFAULT_BASE_PORT);
        let worker_count = self.worker_count.unwrap_or(1);
        let mut layouts = create_loopback_layouts(base_port, worker_count)?;
        for layout in &mut layouts {
            layout.config.console.maker_daily_limit = Some(MAKER_DAILY_LIMIT);
        }
        fs::create_dir_all(path).with_context(|| format!("cannot create {}", path.display()))?;
        ensure!(fs::read_dir(path)?.next().is_none(), "{} is neither empty nor a devnet", path.display());
        let _progress = output.start_progress("Generating test proof parameters and bank keys", None);
        let parameters = TestParameters::generate();
        let path = path.canonicalize()?;
        let staging_directory = tempfile::tempdir_in(path.with_file_name(""))?;
        let service_base_port = Some(get_service_base_port(base_port, worker_count));
        let options = DevnetOptions { service_base_port, ..DevnetOptions::new(layouts, &parameters) };
        Devnet::create(staging_directory.path(), options)?.create_shard_machines(
            get_shard_base_port(base_port, worker_count),
            self.shard_machine_count.unwrap_or(0),
        )?;
        Ok(fs::rename(staging_directory.keep(), path)?)
    }
}

async fn probe_services(devnet: &Devnet) -> Result<Vec<ServiceStatus>> {
    futures::future::try_join_all(devnet.list_services()?.iter().map(|service| service.probe_status())).await
}

fn open_pid_file(path: &Path) -> Result<File> {
    let path = path.join(PID_FILE);
    let file = File::options().read(true).append(true).create(true).open(&path);
    file.with_context(|| format!("cannot open {}", path.display()))
}

fn is_running(path: &Path) -> Result<bool> {
    match open_pid_file(path)?.try_lock_shared() {
        Ok(()) => Ok(false),
        Err(TryLockError::WouldBlock) => Ok(true),
        Err(TryLockError::Error(error)) => Err(error.into()),
    }
}

async fn supervise_devnet(path: &Path) -> Result<()> {
    let mut stop_signal = std::pin::pin!(wait_for_stop_signal()?);
    let mut pid_file = open_pid_file(path)?;
    pid_file.try_lock().context("the devnet is already running")?;
    pid_file.set_len(0)?;
    write!(pid_file, "{}", std::process::id())?;
    let (devnet, executable) = (Devnet::open(path)?, std::env::current_exe()?);
    let mut shards = ShardCluster::start(&devnet.list_shard_machines()?, &executable)?;
    let mut cluster = Cluster::new(&devnet.banks, Program::from_septet(&executable));
    cluster.start_all()?;
    let mut services = ServiceCluster::start(&devnet.list_services()?, &executable)?;
    tokio::select! {
        () = &mut stop_signal => {}
        result = cluster.wait_until_ready(STARTUP_TIMEOUT) => {
            result?;
            services.check_alive()?;
            shards.check_alive()?;
            stop_signal.await;
        }
    }
    drop(services);
    cluster.shut_down().await;
    Ok(())
}

fn spawn_supervisor(path: &Path) -> Result<Child> {
    let mut command = std::process::Command::new(std::env::current_exe()?);
    command.args(["devnet", "supervise", "--directory"]).arg(path).process_group(0);
    Ok(command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(File::create(path.join(LOG_FILE))?).spawn()?)
}

async fn start_devnet(devnet: Devnet, output: Output) -> Result<()> {
    let progress = output.start_progress("Starting seven banks", None);
    // A devnet of an earlier release gets its services now, and their directory once the newest rules apply.
    let config = &devnet.banks[0].config;
    let new_directory =
        devnet.create_missing_services(get_service_base_port(config.validator.listen.port(), config.workers.len()))?;
    let bank_states = probe_banks(&devnet.banks).await?.into_iter().map(|status| status.state);
    let mut states = bank_states.chain(probe_services(&devnet).await?.into_iter().map(|status| status.state));
    if states.any(|state| state == septet_process::ProcessState::Down) {
        stop_supervisor(&devnet.path).await?;
    }
    let mut supervisor = if is_running(&devnet.path)? { None } else { Some(spawn_supervisor(&devnet.path)?) };
    let mut check_supervisor = || match supervisor.as_mut().map(Child::try_wait).transpose()?.flatten() {
        Some(_) => bail!("{}", fs::read_to_string(devnet.path.join(LOG_FILE))?.trim_start_matches("error: ").trim()),
        None => Ok(()),
    };
    // On a ledger of an earlier release, the consoles can wait for the activation.
    wait_until_ready(&devnet.banks, STARTUP_TIMEOUT, |process| process.role != Role::Console, &mut check_supervisor)
        .await?;
    let mut upgraded_devnet = devnet.clone();
    let upgrade_ledger = move || {
        upgraded_devnet.activate_latest_rules()?;
        upgraded_devnet.add_account_circuits(TestParameters::generate)?;
        new_directory.map_or(Ok(()), |directory| upgraded_devnet.publish_directory(directory))
    };
    tokio::task::spawn_blocking(upgrade_ledger).await??;
    wait_for_services(&devnet.list_services()?, STARTUP_TIMEOUT, &mut check_supervisor).await?;
    devnet.wait_for_shards(STARTUP_TIMEOUT, &mut check_supervisor).await?;
    wait_until_ready(&devnet.banks, STARTUP_TIMEOUT, |_| true, check_supervisor).await?;
    drop(progress);
    print_instructions(&devnet, output)
}

async fn retire_first_circuit(devnet: Devnet, output: Output) -> Result<()> {
    ensure!(is_running(&devnet.path)?, "the devnet is not running; `septet devnet up` starts it");
    let cutoff = tokio::task::spawn_blocking(move || devnet.retire_first_circuit()).await??;
    let text = match cutoff {
        Some(sequence) => format!("The first circuit is retired from sequence number {sequence}."),
        None => "The ledger does not accept the first circuit.".to_owned(),
    };
    output.print(&json!({ "sequence": cutoff }), text)
}

fn print_instructions(devnet: &Devnet, output: Output) -> Result<()> {
    let summary = GenesisSummary::new(&devnet.network.genesis);
    let mut text = format!("{summary}\nBank  Wallet API              Console\n");
    let mut banks = Vec::new();
    for (bank, wallet_urls) in BankId::ALL.into_iter().zip(&devnet.network.wallet_urls) {
        let console_url = devnet.get_console_url(bank);
        text += &format!("{bank:<6}{:<24}{console_url}\n", wallet_urls[0]);
        banks.push(json!({ "bank": bank, "wallet_urls": wallet_urls, "console_url": console_url }));
    }
    let services = devnet.list_services()?;
    text.extend(services.iter().map(|service| format!("\n{:<10}http://{}", service.name, service.address)));
    text.push('\n');
    let network_file = std::path::absolute(devnet.get_network_path())?;
    let credentials =
        std::path::absolute(Credentials::get_test_officer_path(&devnet.banks[0].path, OfficerRole::Maker))?;
    text += &format!(
        "\nTo use wallets, and to act as an officer of bank 1:\n  export SEPTET_NETWORK={network_file:?}\n  \
         export SEPTET_CREDENTIALS={credentials:?}\n\n\
         `septet officer show-sign-in` then prints that officer's password and code for the console.\n\
         Each bank's officers directory has a maker, a checker, an auditor and an administrator."
    );
    output
        .print(&json!({ "network": summary, "network_file": network_file, "banks": banks, "services": services }), text)
}

/// Stops the supervisor and its banks, and returns whether it was running.
async fn stop_supervisor(path: &Path) -> Result<bool> {
    if !is_running(path)? {
        return Ok(false);
    }
    let pid = fs::read_to_string(path.join(PID_FILE))?.parse().ok().and_then(Pid::from_raw);
    kill_process(pid.with_context(|| format!("{PID_FILE} holds no process id"))?, Signal::TERM)?;
    while is_running(path)? {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    Ok(true)
}

async fn stop_devnet(path: &Path, output: Output) -> Result<()> {
    let was_running = stop_supervisor(path).await?;
    let text = if was_running { "Stopped. `septet devnet up` resumes the same ledger." } else { "It is not running." };
    output.print(&json!({ "was_running": was_running }), text)
}
