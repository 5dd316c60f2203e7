//! Everything that precedes the first phase.

use super::{Run, coordination::Followers};
use crate::{
    banks::{LocalBanks, LocalOptions, LocalServices},
    base_state::BaseState,
    history::ProofSource,
    load::{Assignment, Generator, Load, check_real_proof_workload},
    orders::{Officers, OrderLog},
    progress::start_progress,
    simulator::PROVING_TIME,
    wallets::{RealWallets, WalletRecorder},
    workload::{Action, Workload},
};
use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use septet_devnet::Devnet;
use std::{
    fs::File,
    net::SocketAddr,
    num::NonZeroUsize,
    path::{Path, PathBuf},
    time::Duration,
};
use tokio::task::{block_in_place, spawn_blocking};

/// How to run a workload.
#[derive(Clone, Debug, clap::Parser)]
pub struct RunOptions {
    /// The directory of cached fixtures and of each run's servers
    #[arg(long, default_value = ".septet/bench", value_name = "DIRECTORY")]
    pub work_directory: PathBuf,
    /// Keep the run's bank directories and logs
    #[arg(long, env = "SEPTET_KEEP_DIRECTORY")]
    pub keep_directory: bool,
    /// How the scheduled payments are proved
    #[arg(long, value_enum, default_value_t = ProofSource::Simulated)]
    pub proof_source: ProofSource,
    /// Send this many status queries per second beside the payments
    #[arg(long, default_value_t = 0, value_name = "RATE")]
    pub status_query_rate: u32,
    /// How long a bank may take after the run to serve the next page of its ledger
    #[arg(long, default_value_t = 300, value_name = "SECONDS")]
    pub catch_up_timeout: u32,
    /// Drive the running banks that `prepare` wrote to this directory, instead of starting banks
    #[arg(long, value_name = "DIRECTORY", conflicts_with_all = ["worker_count", "thread_count", "bank_cores"])]
    pub network: Option<PathBuf>,
    /// Write everything that clients sent and received to this file, for `check`
    #[arg(long, value_name = "FILE", requires = "network")]
    pub history: Option<PathBuf>,
    /// Share the load among this many generators: this one and those that `join` it
    #[arg(long, default_value_t = NonZeroUsize::MIN, value_name = "COUNT", requires = "listen")]
    pub generator_count: NonZeroUsize,
    /// The socket on which the other generators join
    #[arg(long, value_name = "ADDRESS", requires = "generator_count")]
    pub listen: Option<SocketAddr>,
    #[command(flatten)]
    pub local: LocalOptions,
}

impl Run {
    /// Starts or finds the banks, funds the real wallets, commits the preloaded payments and prepares the load.
    pub async fn prepare(workload: Workload, options: &RunOptions) -> Result<Self> {
        if options.proof_source == ProofSource::Real {
            check_real_proof_workload(&workload)?;
        }
        let directory = create_run_directory(options)?;
        let create_file = |path: &Path| File::create(path).with_context(|| format!("cannot write {}", path.display()));
        let history_file = options.history.as_deref().map(create_file).transpose()?;
        let listener = options.listen.map(std::net::TcpListener::bind).transpose().context("cannot bind --listen")?;
        let progress = start_progress("Generating proof parameters", None);
        let proving_time = match workload.proving_time_ms {
            Some(time_ms) => Duration::from_secs_f64(time_ms / 1e3),
            None => spawn_blocking(|| *PROVING_TIME).await?,
        };
        drop(progress);
        let (devnet, local_banks) = match &options.network {
            Some(path) => (open_network(path, &workload)?, None),
            None => {
                start_banks(directory.path(), &workload, options).await.map(|(devnet, banks)| (devnet, Some(banks)))?
            }
        };

        let services = LocalServices::start(&devnet, &options.local.get_septet_binary()?).await?;
        if devnet.network.directory.is_some() {
            let _progress = start_progress("Waiting for the services", None);
            services.wait_until_ready().await?;
        }

        let progress = start_progress("Funding the real wallets", None);
        let (orders, home_banks) = (OrderLog::new(workload.events.len()), workload.list_officer_banks());
        let assignment = Assignment {
            host_round_trip: local_banks.as_ref().map_or(Duration::ZERO, |_| workload.get_service_round_trip()),
            workload,
            proof_source: options.proof_source,
            proving_time,
            status_query_rate: options.status_query_rate,
            generator_index: 0,
            generator_count: options.generator_count.get(),
            first_sequence: None,
        };
        let generator = Generator::connect(&devnet.network, assignment).await?;
        let officers = Officers::new(&devnet, generator.client.clock)?;
        let recorder = WalletRecorder::new(generator.clone());
        let real_wallets = RealWallets::create(&recorder, &officers, &home_banks).await?;
        drop(progress);

        let followers = Followers::accept(listener, &devnet.network, &generator.assignment).await?;
        generator.preload_payments().await?;
        let load = Load::prepare(&generator, &recorder).await?;
        block_in_place(|| followers.wait_until_ready())?;
        Ok(Self {
            devnet,
            local_banks,
            services,
            generator,
            officers,
            real_wallets,
            orders,
            load,
            resolution_count: Default::default(),
            recorder,
            followers,
            results: Mutex::default(),
            catch_up_timeout: Duration::from_secs(options.catch_up_timeout.into()),
            history_file,
            _directory: directory,
        })
    }
}

fn create_run_directory(options: &RunOptions) -> Result<tempfile::TempDir> {
    let parent = &options.work_directory;
    std::fs::create_dir_all(parent).with_context(|| format!("cannot create {}", parent.display()))?;
    let directory =
        tempfile::Builder::new().prefix("run-").disable_cleanup(options.keep_directory).tempdir_in(parent)?;
    if options.keep_directory {
        eprintln!("Run directory: {}", directory.path().display());
    }
    Ok(directory)
}

fn open_network(path: &Path, workload: &Workload) -> Result<Devnet> {
    let has_fault = !workload.impairments.is_empty()
        || workload
            .events
            .iter()
            .any(|event| event.action.is_fault() && !matches!(event.action, Action::SendBadShares { .. }));
    ensure!(!has_fault, "the workload injects faults, which needs banks on this machine; --network cannot be used");
    Devnet::open(path)
}

async fn start_banks(path: &Path, workload: &Workload, options: &RunOptions) -> Result<(Devnet, LocalBanks)> {
    let (base_workload, cache_directory) = (workload.clone(), options.work_directory.clone());
    let base = spawn_blocking(move || BaseState::load_or_build(&base_workload, &cache_directory)).await??;
    let (devnet, banks) = block_in_place(|| LocalBanks::start(path, workload, &base, &options.local))?;
    banks.wait_until_ready(&devnet).await?;
    Ok((devnet, banks))
}
