//! Seven banks as child processes.

use super::{
    create_network,
    fault_state::FaultState,
    impairment::impair_program,
    network_emulator::NetworkEmulator,
    s3_archive::configure_s3_archives,
    services::{add_service_link, configure_local_services, create_services},
    shared_segments::SharedSegments,
};
use crate::{
    base_state::BaseState,
    faulty,
    history::{Clock, QuorumChange},
    progress::start_progress,
    workload::{Action, Processes, Workload},
};
use anyhow::{Result, ensure};
use itertools::iproduct;
use parking_lot::Mutex;
use septet_config::BankDirectory;
use septet_crypto::BankId;
use septet_devnet::{Devnet, PortReservation, Service, ShardCluster, ShardMachine, get_service_base_port};
use septet_ledger::Role;
use septet_process::{Cluster, ProcessId, Program};
use std::{
    collections::BTreeSet,
    num::NonZeroUsize,
    path::{Path, PathBuf},
    time::Duration,
};

const READINESS_TIMEOUT: Duration = Duration::from_secs(300);
/// The whole payments per second for each thread of a relay or a host, which carries all of them while the other is down.
const RATE_PER_SERVICE_THREAD: f64 = 250.0;

/// How to run the banks on this machine.
#[derive(Clone, Debug, clap::Args)]
pub struct LocalOptions {
    /// The `septet` binary that honest banks, relays and hosts run [default: the one beside this program]
    #[arg(long, value_name = "FILE")]
    pub septet_binary: Option<PathBuf>,
    /// The `septet-bench` binary that faulty banks run. The default is this program.
    #[arg(skip)]
    pub bench_binary: Option<PathBuf>,
    /// Workers per bank
    #[arg(long, default_value_t = NonZeroUsize::MIN, value_name = "COUNT")]
    pub worker_count: NonZeroUsize,
    /// Computation threads per bank process [default: a quarter of the cores, and at least 2]
    #[arg(long, value_name = "COUNT")]
    pub thread_count: Option<NonZeroUsize>,
    /// Confine the honest banks to these cores, such as 0-15, so that overload cannot starve the generator
    #[arg(long, value_name = "LIST")]
    pub bank_cores: Option<String>,
    /// The content of an `[archive.s3]` table, for the workload's `s3_banks`. Bank N uses the bucket BUCKET-N
    #[arg(long, env = "SEPTET_TEST_S3_CONFIG", value_name = "FILE")]
    pub s3_config: Option<PathBuf>,
    /// Keep one copy of the banks' equal archive segments below this directory, instead of one in each bank's
    #[arg(long, value_name = "DIRECTORY")]
    pub segment_directory: Option<PathBuf>,
}

impl LocalOptions {
    fn get_bench_binary(&self) -> Result<PathBuf> {
        Ok(self.bench_binary.clone().map_or_else(std::env::current_exe, Ok)?)
    }

    /// Returns the path of the `septet` binary.
    pub fn get_septet_binary(&self) -> Result<PathBuf> {
        self.septet_binary.clone().map_or_else(|| Ok(self.get_bench_binary()?.with_file_name("septet")), Ok)
    }
}

/// The local banks and their faults. The processes are killed on drop.
pub struct LocalBanks {
    /// The processes, for faults that no workload action describes.
    pub cluster: Mutex<Cluster>,
    /// The Byzantine processes with the keys of replaced operators.
    replaced_operators: Mutex<Cluster>,
    shard_machines: Vec<ShardMachine>,
    shard_cluster: Mutex<ShardCluster>,
    network: NetworkEmulator,
    link_limits: [super::LinkLimits; septet_crypto::BANK_COUNT],
    state: Mutex<FaultState>,
    quorum_changes: Mutex<Vec<QuorumChange>>,
    /// Their workers report that they are not ready.
    wrong_clock_banks: BTreeSet<BankId>,
    /// Declared after the processes, so that it is deleted once they have been killed.
    shared_segments: Option<SharedSegments>,
    _ports: [PortReservation; 2],
}

impl LocalBanks {
    /// Creates the banks of `workload` in `path` and starts their processes.
    pub fn start(path: &Path, workload: &Workload, base: &BaseState, options: &LocalOptions) -> Result<(Devnet, Self)> {
        let (bench_binary, septet_binary) = (options.get_bench_binary()?, options.get_septet_binary()?);
        ensure!(septet_binary.is_file(), "{} does not exist; build the `septet` package", septet_binary.display());

        let ports = PortReservation::acquire()?;
        let mut layouts = ports.create_layouts(options.worker_count.get())?;
        if let Some(thread_count) = options.thread_count {
            layouts.iter_mut().for_each(|layout| layout.config.set_thread_count(thread_count));
        }
        let thread_count = layouts[0].config.validator.thread_count;

        let mut network = NetworkEmulator::default();
        if let Some(policy) = &workload.archive {
            configure_s3_archives(&mut layouts, policy, options.s3_config.as_deref(), &mut network)?;
        }
        let has_partition = workload.events.iter().any(|event| matches!(event.action, Action::Partition { .. }));
        let link_limits = workload.list_link_limits();
        let has_limits = link_limits.iter().any(|limits| *limits != Default::default());
        let mut proxy_result = Ok(());
        let service_port = get_service_base_port(ports.get_base_port(), options.worker_count.get());
        let service_round_trip = workload.get_service_round_trip();
        create_services(&Service::list_defaults(path, service_port)?, workload, |address| {
            add_service_link(&mut network, BankId::ALL[0], service_round_trip, address)
        })?;
        let devnet = create_network(path, workload, layouts, base, service_port, |source, destination, address| {
            let round_trip = workload.get_round_trip(source, destination);
            if round_trip.is_zero() && !has_partition && !has_limits {
                return address;
            }
            network
                .add_link([source, destination], round_trip, address)
                .map_err(|error| proxy_result = Err(error))
                .unwrap_or(address)
        })?;
        proxy_result?;
        let wallet_rate_per_s = if workload.wallets.is_some() { workload.get_peak_rate() } else { 0.0 };
        let service_thread_count = ((wallet_rate_per_s / RATE_PER_SERVICE_THREAD).ceil() as usize)
            .min(rayon::current_num_threads())
            .max(thread_count.map_or(0, |count| count.get() / 2));
        let service_thread_count = NonZeroUsize::new(service_thread_count).unwrap_or(NonZeroUsize::MIN);
        configure_local_services(&devnet, service_round_trip, service_thread_count, &mut network)?;
        let shared_segments = options.segment_directory.as_deref().map(SharedSegments::create).transpose()?;
        if let Some(segments) = &shared_segments {
            devnet.banks.iter().try_for_each(|bank| segments.link_archive(bank))?;
        }

        let shard_ports = PortReservation::acquire()?;
        devnet.create_shard_machines(shard_ports.get_base_port(), workload.shard_machine_count)?;
        let shard_machines = devnet.list_shard_machines()?;
        let shard_cluster = ShardCluster::start(&shard_machines, &septet_binary)?.into();

        let mut honest_program = Program::from_septet(septet_binary);
        if let Some(cores) = &options.bank_cores {
            let executable = std::mem::replace(&mut honest_program.executable, "taskset".into());
            honest_program.arguments.splice(..0, ["--cpu-list".into(), cores.into(), executable.into()]);
        }
        let mut cluster = Cluster::new(&devnet.banks, honest_program.clone());
        for (index, impairment) in workload.impairments.iter().filter(|item| item.affects_processes()).enumerate() {
            let library_path = path.join(format!("impairment-{index}.so"));
            let program = impair_program(honest_program.clone(), impairment, &library_path)?;
            // A console keeps its clock, because the officers' one-time codes depend on it.
            for (bank, role) in iproduct!(&impairment.banks, [Role::Validator, Role::Worker, Role::Custodian]) {
                cluster.set_program(*bank, role, program.clone());
            }
        }
        let mut state = FaultState::default();
        for (bank, behavior) in workload.list_faulty_behaviors() {
            cluster.set_program(bank, behavior.get_role(), behavior.to_program(&bench_binary));
        }
        state.byzantine = workload.list_byzantine_banks();
        state.needs_relay = workload.needs_relays();
        cluster.start_all()?;
        let quorum_changes = Mutex::new(vec![QuorumChange { time_us: 0, has_quorum: state.has_quorum() }]);
        let wrong_clocks = workload.impairments.iter().filter(|impairment| impairment.clock_offset_ms != 0);
        let wrong_clock_banks = wrong_clocks.flat_map(|impairment| impairment.banks.clone()).collect();
        let (cluster, state) = (cluster.into(), state.into());
        let replaced_operators =
            Cluster::new(&devnet.banks, faulty::Behavior::ReplacedKeys.to_program(&bench_binary)).into();
        Ok((
            devnet,
            Self {
                cluster,
                replaced_operators,
                shard_machines,
                shard_cluster,
                network,
                link_limits,
                state,
                quorum_changes,
                wrong_clock_banks,
                shared_segments,
                _ports: [ports, shard_ports],
            },
        ))
    }

    /// Waits until every process of the banks that order honestly is ready, except workers with a wrong clock. Then
    /// limits the links.
    pub async fn wait_until_ready(&self, devnet: &Devnet) -> Result<()> {
        let _progress = start_progress("Waiting for the banks", None);
        let byzantine = self.state.lock().byzantine.clone();
        let check_alive = || self.cluster.lock().check_alive();
        septet_process::wait_until_ready(
            &devnet.banks,
            READINESS_TIMEOUT,
            |process| {
                let has_wrong_clock = process.role == Role::Worker && self.wrong_clock_banks.contains(&process.bank);
                !byzantine.contains(&process.bank) && !has_wrong_clock
            },
            check_alive,
        )
        .await?;
        devnet.wait_for_shards(READINESS_TIMEOUT, || self.check_shard_machines()).await?;
        self.network.set_limits(self.link_limits);
        Ok(())
    }

    /// Lists the role and the operating system's id of each running process.
    pub fn list_processes(&self) -> Vec<(String, u32)> {
        let shard_pids = self.shard_cluster.lock().list_pids().into_iter().map(|id| ("shard".to_owned(), id));
        let bank_pids = self.cluster.lock().list_pids().into_iter();
        bank_pids.map(|(process, id)| (process.role.to_string(), id)).chain(shard_pids).collect()
    }

    /// Fails if a shard machine has exited without being killed.
    pub fn check_shard_machines(&self) -> Result<()> {
        self.shard_cluster.lock().check_alive()
    }

    /// Returns the cause once the emulated network has failed.
    pub async fn wait_for_network_failure(&self) -> anyhow::Error {
        self.network.failure.wait_for_cause().await
    }

    /// Applies the fault of `action`, and records its effect on the quorum at the time of `clock`.
    ///
    /// `apply_to_services` applies the part that concerns relays and hosts.
    pub fn inject_fault(
        &self,
        action: &Action,
        clock: Clock,
        apply_to_services: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let mut state = self.state.lock();
        state.apply_action(action);
        if matches!(action, Action::SendBadShares { .. }) {
            return self.execute_action(action);
        }
        self.quorum_changes.lock().push(QuorumChange { time_us: clock.read_us(), has_quorum: None });
        self.execute_action(action)?;
        self.apply_to_shard_machines(action)?;
        apply_to_services()?;
        self.quorum_changes.lock().push(QuorumChange { time_us: clock.read_us(), has_quorum: state.has_quorum() });
        Ok(())
    }

    fn execute_action(&self, action: &Action) -> Result<()> {
        let mut cluster = self.cluster.lock();
        match action {
            Action::Kill(Processes { banks, .. }) => cluster.kill_processes(|process| banks.contains(&process.bank)),
            Action::Restart(Processes { banks, .. }) => banks.iter().try_for_each(|bank| cluster.start_bank(*bank))?,
            Action::Pause(Processes { banks, .. }) => banks.iter().for_each(|bank| cluster.pause_bank(*bank)),
            Action::Resume(Processes { banks, .. }) => banks.iter().for_each(|bank| cluster.resume_bank(*bank)),
            Action::Wipe { banks } => {
                for &bank in banks {
                    cluster.wipe_bank(bank)?;
                    if let Some(segments) = &self.shared_segments {
                        segments.link_archive(cluster.get_directory(bank))?;
                    }
                }
            }
            Action::Partition { groups } => self.network.set_partition(groups),
            Action::Heal {} => self.network.set_partition(&[]),
            Action::SendBadShares { banks, fraction } => banks
                .iter()
                .try_for_each(|bank| faulty::set_bad_share_fraction(cluster.get_directory(*bank), *fraction))?,
            Action::WipeShardMachines { .. } => {}
            Action::Freeze { .. } | Action::Unfreeze { .. } | Action::Reveal { .. } => {}
            Action::ActivateRules { .. } | Action::ReplaceKeys { .. } | Action::ReplaceBank { .. } => {}
        }
        Ok(())
    }

    fn apply_to_shard_machines(&self, action: &Action) -> Result<()> {
        let (Action::Kill(Processes { shard_machines: numbers, .. })
        | Action::Restart(Processes { shard_machines: numbers, .. })
        | Action::Pause(Processes { shard_machines: numbers, .. })
        | Action::Resume(Processes { shard_machines: numbers, .. })
        | Action::WipeShardMachines { shard_machines: numbers }) = action
        else {
            return Ok(());
        };
        let (mut cluster, is_selected) =
            (self.shard_cluster.lock(), |machine: &ShardMachine| numbers.contains(&machine.number));
        let mut machines = self.shard_machines.iter().filter(|machine| is_selected(machine));
        match action {
            Action::Restart(_) => machines.try_for_each(|machine| cluster.start_machine(machine))?,
            Action::Pause(_) => cluster.pause_machines(is_selected),
            Action::Resume(_) => cluster.resume_machines(is_selected),
            Action::Kill(_) => cluster.kill_machines(is_selected),
            _ => {
                cluster.kill_machines(is_selected);
                machines.try_for_each(ShardMachine::wipe_disk)?;
            }
        }
        Ok(())
    }

    /// Starts `successor` on its bank's ports, and Byzantine processes with the previous operator's keys.
    pub fn replace_operator(&self, successor: &BankDirectory) -> Result<()> {
        let (bank, mut cluster) = (successor.get_bank(), self.cluster.lock());
        cluster.kill_bank(bank);
        cluster.set_directory(successor.clone());
        cluster.start_bank(bank)?;
        let start_process = |role| self.replaced_operators.lock().start_process(ProcessId::new(bank, role));
        [Role::Validator, Role::Worker, Role::Custodian].into_iter().try_for_each(start_process)
    }

    /// Fails if a process with replaced keys has exited, because the run would then not test those keys.
    pub fn check_replaced_operators(&self) -> Result<()> {
        self.replaced_operators.lock().check_alive()
    }

    /// Returns the banks that corrupt shares, if no other fault of the run so far could have silenced them.
    pub fn list_corrupting_banks(&self) -> BTreeSet<BankId> {
        let corrupting = {
            let state = self.state.lock();
            &state.corrupting - &state.byzantine
        };
        if self.quorum_changes.lock().len() == 1 { corrupting } else { BTreeSet::new() }
    }

    /// Returns the effect of every fault so far.
    pub fn list_quorum_changes(&self) -> Vec<QuorumChange> {
        self.quorum_changes.lock().clone()
    }
}
