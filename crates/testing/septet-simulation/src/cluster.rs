//! The processes, disks and machines of seven banks, and the faults that a test can apply to them.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context as _, Result};
use commonware_runtime::{AbortOnDrop, Clock as _, Spawner as _, Supervisor as _, deterministic};
use parking_lot::Mutex;
use rand::RngExt as _;
use septet_crypto::{BANK_COUNT, BankId};
use septet_fixtures::derive_link_key;
use septet_ledger::{CommitteeChain, CommitteeEpoch, Genesis, Height, Role};
use septet_link::run_with_timeout;
use septet_messages::{
    committees::wait_for_change,
    validator::{PeerMessage, ValidatorClient, ValidatorStatus},
};
use septet_store::{Disk as _, MemoryDisk, MemoryShards, Store, StoreOptions, attach_shard_link};
use septet_validator::{ArchiveSettings, Handover, Hooks};
use septet_worker::Worker;
use tokio::sync::{mpsc, oneshot};

use crate::{
    environment::{CrashKind, MachineConditions, ProcessResources, SimulatedContext, SimulatedNetwork},
    genesis::{COMMITTEES, GENESIS},
    monitor::{MessageFilter, Monitor, MonitoringHooks},
    process::{ProcessId, ValidatorInputs, WorkerSlot},
};

pub const QUERY_TIMEOUT: Duration = Duration::from_secs(1);
pub const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Limit on any wait for a healthy cluster, in simulated time.
pub const LIVENESS_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Default)]
struct Disks {
    runtime: MemoryDisk,
    ledger: MemoryDisk,
    /// A validator's shard machines, and its operator's list of them.
    shards: Arc<MemoryShards>,
}

impl Disks {
    fn copy_after_crash(&self, kind: CrashKind, seed: u64) -> Self {
        let copy_disk = |disk: &MemoryDisk| match kind {
            CrashKind::Kill => disk.copy_after_process_crash(),
            CrashKind::PowerLoss => disk.copy_after_power_loss(),
            CrashKind::TornWrites => disk.copy_after_torn_writes(seed),
        };
        Self {
            runtime: copy_disk(&self.runtime),
            ledger: copy_disk(&self.ledger),
            shards: Arc::new(self.shards.copy_machines(copy_disk)),
        }
    }

    fn get_linked_ledger(&self) -> Arc<dyn septet_store::Disk> {
        attach_shard_link(Arc::new(self.ledger.clone()), self.shards.clone())
    }

    fn open_store(&self) -> Result<Store> {
        Ok(Store::open_on(self.get_linked_ledger(), Genesis::clone(&GENESIS), StoreOptions::deterministic())?)
    }
}

/// A copy of all disks. The default has only empty disks.
#[derive(Default)]
pub struct DiskImages(BTreeMap<ProcessId, Disks>);

impl DiskImages {
    /// Adds a durable file to the disks of `id`. `path` starts with `ledger/` or `runtime/`, which selects the disk.
    pub fn add_file(&mut self, id: ProcessId, path: &str, content: &[u8]) -> Result<()> {
        let disks = self.0.entry(id).or_default();
        let (disk, name) = match path.split_once('/') {
            Some(("ledger", name)) => (&disks.ledger, name),
            Some(("runtime", name)) => (&disks.runtime, name),
            _ => anyhow::bail!("path is {path}, expected one under ledger/ or runtime/"),
        };
        let file = disk.create_file(name)?;
        file.write_at(0, content)?;
        file.sync_data()?;
        Ok(disk.sync_directory()?)
    }

    /// Empties every disk except the ledger stores of `banks`.
    pub fn retain_ledgers(&mut self, banks: &[BankId]) {
        self.0.retain(|id, _| banks.contains(&id.get_bank()));
        self.0.values_mut().for_each(|disks| disks.runtime = MemoryDisk::default());
    }
}

struct RunningProcess {
    resources: Arc<ProcessResources>,
    worker_slot: WorkerSlot,
    _task: AbortOnDrop<()>,
}

#[derive(Default)]
struct Process {
    disks: Disks,
    running: Option<RunningProcess>,
    is_failure_expected: bool,
    last_error: Option<String>,
}

/// Seven banks, each on its own machine.
pub struct Cluster {
    /// The simulation's clock and randomness.
    pub context: deterministic::Context,
    pub(crate) monitor: Arc<Mutex<Monitor>>,
    pub(crate) validators: Vec<ValidatorClient>,
    network: Arc<SimulatedNetwork>,
    conditions: [Arc<Mutex<MachineConditions>>; BANK_COUNT],
    hooks: Arc<Mutex<BTreeMap<BankId, Arc<dyn Hooks>>>>,
    archives: Mutex<BTreeMap<BankId, ArchiveSettings>>,
    message_filter: Arc<Mutex<Option<MessageFilter>>>,
    processes: Mutex<BTreeMap<ProcessId, Process>>,
    /// The `committees.bin` of each bank, which is outside its data directory and so survives the loss of a disk.
    committees: Mutex<[CommitteeChain; BANK_COUNT]>,
    validator_start_counts: Mutex<[u64; BANK_COUNT]>,
}

impl Cluster {
    /// Returns a cluster with empty disks and no running process.
    pub(crate) fn new(context: deterministic::Context, monitor: Monitor) -> Arc<Self> {
        let mut cluster = Self {
            network: SimulatedNetwork::new(context.child("network")),
            context,
            monitor: Arc::new(Mutex::new(monitor)),
            validators: Vec::new(),
            conditions: Default::default(),
            hooks: Arc::default(),
            archives: Mutex::default(),
            message_filter: Arc::default(),
            processes: Mutex::default(),
            validator_start_counts: Mutex::default(),
            committees: Mutex::new(BankId::ALL.map(|_| COMMITTEES.clone())),
        };
        cluster.validators = BankId::ALL.map(|bank| cluster.connect_to_validator(bank, Role::Console, bank)).into();
        cluster.reset_conditions();
        Arc::new(cluster)
    }

    pub(crate) fn create_context(&self, bank: BankId, disk: MemoryDisk) -> SimulatedContext {
        let (machine_index, network) = (bank.to_index(), self.network.clone());
        let conditions = self.conditions[machine_index].clone();
        let resources = ProcessResources {
            machine_index,
            conditions,
            network,
            disk,
            is_disk_blocked: Mutex::default(),
            crash: Mutex::default(),
        };
        SimulatedContext {
            inner: self.context.child("process").with_attribute("bank", bank),
            resources: Arc::new(resources),
        }
    }

    /// Returns the environment for an operator's command on the disk of the stopped validator of `bank`.
    pub fn create_operator_context(&self, bank: BankId) -> impl septet_link::Environment {
        self.create_context(
            bank,
            self.processes.lock().entry(ProcessId::Validator(bank)).or_default().disks.runtime.clone(),
        )
    }

    /// Starts the processes of `banks` that are not running.
    pub fn start_banks(self: &Arc<Self>, banks: &[BankId]) {
        for id in ProcessId::list_processes(banks) {
            let mut processes = self.processes.lock();
            let Process { disks, running, .. } = processes.entry(id).or_default();
            running.get_or_insert_with(|| self.spawn_process(id, disks.clone()));
        }
    }

    /// Declares `bank` faulty, and starts a second validator on a copy of its disks. Every second machine reaches it.
    pub fn start_duplicate_validator(self: &Arc<Self>, bank: BankId) {
        self.monitor.lock().faulty_banks.insert(bank);
        let (id, mut processes) = (ProcessId::DuplicateValidator(bank), self.processes.lock());
        let disks = processes[&ProcessId::Validator(bank)].disks.copy_after_crash(CrashKind::Kill, 0);
        processes.insert(id, Process { running: Some(self.spawn_process(id, disks)), ..Process::default() });
    }

    fn spawn_process(self: &Arc<Self>, id: ProcessId, disks: Disks) -> RunningProcess {
        let bank = id.get_bank();
        self.validator_start_counts.lock()[bank.to_index()] += u64::from(id == ProcessId::Validator(bank));
        let context = self.create_context(bank, disks.runtime.clone());
        let committees = self.committees.lock()[bank.to_index()].clone();
        let hooks = Arc::new(MonitoringHooks {
            committee: committees.get_newest().clone().into(),
            resources: context.resources.clone(),
            bank,
            min_served_height: self.monitor.lock().served_height,
            monitor: self.monitor.clone(),
            faulty_hooks: self.hooks.clone(),
            message_filter: self.message_filter.clone(),
        });
        let (resources, worker_slot, cluster) = (context.resources.clone(), WorkerSlot::default(), self.clone());
        let (slot, archive) = (worker_slot.clone(), self.archives.lock().get(&bank).cloned());
        let task = context.spawn(move |context| async move {
            let (follower, (sender, handovers)) = (context.child("follower"), mpsc::channel(1));
            let inputs = ValidatorInputs { ledger_disk: disks.get_linked_ledger(), archive, hooks: hooks.clone(), handovers };
            let result = tokio::select! {
                biased;
                result = id.run(context, committees.clone(), inputs, slot) => result,
                () = cluster.follow_committees(&follower, &hooks, committees, sender), if id == ProcessId::Validator(bank) => {
                    return cluster.restart_processes(ProcessId::list_processes(&[bank]));
                }
            };
            cluster.record_exit(id, result.map_or_else(|error| format!("{error:#}"), |()| "no error".into()));
        });
        RunningProcess { resources, worker_slot, _task: task.abort_on_drop() }
    }

    /// Passes each new link to the validator of `bank`, and returns at the first for which it must start again.
    async fn follow_committees(
        self: &Arc<Self>,
        context: &SimulatedContext,
        MonitoringHooks { bank, committee, .. }: &MonitoringHooks,
        mut committees: CommitteeChain,
        handovers: mpsc::Sender<Handover>,
    ) {
        let (bank, validator_addresses) =
            (*bank, BankId::ALL.map(|bank| ProcessId::Validator(bank).get_address().into()));
        loop {
            committees = wait_for_change(context, &committees, &validator_addresses).await;
            self.committees.lock()[bank.to_index()] = committees.clone();
            let (completion, is_complete) = oneshot::channel();
            let handover = Handover { committees: committees.clone(), validator_addresses, completion };
            if handovers.try_send(handover).is_err() || is_complete.await.is_err() {
                return;
            }
            *committee.lock() = committees.get_newest().clone();
            let ids = ProcessId::list_processes(&[bank]).into_iter().filter(|&id| id != ProcessId::Validator(bank));
            self.restart_processes(ids);
        }
    }

    /// Returns how often the validator of `bank` has started, and so has opened its ledger store.
    pub fn count_validator_starts(&self, bank: BankId) -> u64 {
        self.validator_start_counts.lock()[bank.to_index()]
    }

    /// Starts those of `ids` again that run, as each does when it learns of a new link.
    fn restart_processes(self: &Arc<Self>, ids: impl IntoIterator<Item = ProcessId>) {
        for id in ids {
            let is_running = |process: &&Process| process.running.is_some();
            let is_failure_expected =
                self.processes.lock().get(&id).filter(is_running).map(|process| process.is_failure_expected);
            let Some(is_failure_expected) = is_failure_expected else { continue };
            self.crash_process(id, CrashKind::Kill);
            let mut processes = self.processes.lock();
            let process = processes.entry(id).or_default();
            process.is_failure_expected = is_failure_expected;
            process.running = Some(self.spawn_process(id, process.disks.clone()));
        }
    }

    /// Returns the longest committee chain of any bank.
    pub fn get_committees(&self) -> CommitteeChain {
        self.committees
            .lock()
            .iter()
            .max_by_key(|chain| chain.get_links().len())
            .expect("there are seven banks")
            .clone()
    }

    /// Returns the newest committee epoch that `bank` knows.
    pub(crate) fn get_committee_epoch(&self, bank: BankId) -> CommitteeEpoch {
        self.committees.lock()[bank.to_index()].get_newest().get_epoch()
    }

    /// Makes `bank` lose the links of its committee chain, from its next start on.
    pub fn erase_committees(&self, bank: BankId) {
        self.committees.lock()[bank.to_index()] = COMMITTEES.clone();
    }

    fn record_exit(&self, id: ProcessId, error: String) {
        if !self.processes.lock()[&id].is_failure_expected {
            self.monitor.lock().violations.push(format!("{id:?} exited: {error}"));
        }
        self.processes.lock().entry(id).or_default().last_error = Some(error);
        self.crash_process(id, CrashKind::TornWrites);
    }

    /// Ends the process `id` if it is running.
    pub fn crash_process(&self, id: ProcessId, kind: CrashKind) {
        let mut processes = self.processes.lock();
        let process = processes.entry(id).or_default();
        if let Some(running) = process.running.take() {
            *running.resources.crash.lock() = Some(kind);
            process.disks = process.disks.copy_after_crash(kind, self.context.child("rng").random());
            process.is_failure_expected = false;
        }
    }

    /// Ends all processes of `banks`.
    pub fn crash_banks(&self, banks: &[BankId], kind: CrashKind) {
        ProcessId::list_processes(banks).into_iter().for_each(|id| self.crash_process(id, kind));
    }

    /// Makes each disk of the running process `id` full after `write_count` more writes or syncs. When the process
    /// exits, only a random part of its unsynced writes survives.
    pub fn fail_writes_after(&self, id: ProcessId, write_count: u64) {
        if let Some(process) = self.processes.lock().get_mut(&id).filter(|process| process.running.is_some()) {
            process.is_failure_expected = true;
            for disk in [&process.disks.runtime, &process.disks.ledger] {
                disk.fail_writes_from(disk.get_write_count().saturating_add(write_count), io::ErrorKind::StorageFull);
            }
        }
    }

    /// Makes the syncs of the consensus log or batch log of `id` hang, until that process next crashes.
    pub fn block_syncs(&self, id: ProcessId) {
        if let Some(running) = &self.processes.lock()[&id].running {
            *running.resources.is_disk_blocked.lock() = true;
        }
    }

    /// Permits the running process `id` to exit by itself, which is otherwise a violation.
    pub fn permit_exit(&self, id: ProcessId) {
        self.processes.lock().entry(id).or_default().is_failure_expected = true;
    }

    /// Undoes [`Self::permit_exit`].
    pub(crate) fn forbid_exit(&self, id: ProcessId) {
        self.processes.lock().entry(id).or_default().is_failure_expected = false;
    }

    /// Returns the error with which `id` last exited by itself, and forgets it.
    pub fn take_exit_error(&self, id: ProcessId) -> Option<String> {
        self.processes.lock().get_mut(&id)?.last_error.take()
    }

    /// Makes the unsynced writes of all ledger stores durable, as the kernel's writeback does after a while.
    pub fn write_back_ledgers(&self) -> io::Result<()> {
        self.processes.lock().values().try_for_each(|Process { disks: Disks { ledger, .. }, .. }| {
            ledger.list_files()?.iter().try_for_each(|name| ledger.open_file(name)?.sync_data())?;
            ledger.sync_directory()
        })
    }

    /// Returns the disk of the ledger store of `bank`, until its validator next crashes.
    pub fn get_ledger_disk(&self, bank: BankId) -> MemoryDisk {
        self.processes.lock()[&ProcessId::Validator(bank)].disks.ledger.clone()
    }

    /// Copies all disks, as a backup would.
    pub fn copy_disks(&self) -> DiskImages {
        DiskImages(
            self.processes
                .lock()
                .iter()
                .map(|(&id, process)| (id, process.disks.copy_after_crash(CrashKind::Kill, 0)))
                .collect(),
        )
    }

    /// Ends the processes of `banks` and gives them their disks from `images`.
    ///
    /// A bank with an even number keeps the disks of its shard machines if its validator gets an empty one.
    pub fn replace_disks(&self, banks: &[BankId], images: &DiskImages) {
        self.crash_banks(banks, CrashKind::PowerLoss);
        for id in ProcessId::list_processes(banks) {
            let disks = images.0.get(&id).map(|disks| disks.copy_after_crash(CrashKind::Kill, 0));
            let mut processes = self.processes.lock();
            let process = processes.entry(id).or_default();
            let shards =
                if id.get_bank().get().is_multiple_of(2) { process.disks.shards.clone() } else { Arc::default() };
            process.disks = disks.unwrap_or(Disks { shards, ..Disks::default() });
        }
    }

    /// Gives the validator of `bank` an archive from its next start on. It survives the replacement of the disks.
    pub fn set_archive(&self, bank: BankId, archive: ArchiveSettings) {
        self.archives.lock().insert(bank, archive);
    }

    /// Declares `bank` faulty. From now on, `hooks` alter the output of its validator.
    pub fn set_hooks(&self, bank: BankId, hooks: Arc<dyn Hooks>) {
        self.monitor.lock().faulty_banks.insert(bank);
        self.hooks.lock().insert(bank, hooks);
    }

    /// Drops the messages between validators for which `is_delivered` is false, given sender and recipient.
    pub fn filter_messages(&self, is_delivered: impl FnMut(BankId, BankId, &PeerMessage) -> bool + Send + 'static) {
        *self.message_filter.lock() = Some(Box::new(is_delivered));
    }

    /// Holds back what `banks` send to the others and, unless `is_one_way` is true, what the others send to them.
    pub fn partition_banks(&self, banks: &[BankId], is_one_way: bool) {
        self.block_routes(|source, destination| {
            banks.contains(source) != banks.contains(destination) && (banks.contains(source) || !is_one_way)
        });
    }

    /// Holds back what a source sends to a destination if `is_blocked` is true for them, and releases other traffic.
    pub fn block_routes(&self, is_blocked: impl Fn(&BankId, &BankId) -> bool) {
        let pairs = BankId::ALL.into_iter().flat_map(|source| BankId::ALL.map(|destination| (source, destination)));
        let routes = pairs.filter(|(source, destination)| is_blocked(source, destination));
        self.network
            .set_blocked_routes(routes.map(|(source, destination)| (source.to_index(), destination.to_index())));
    }

    /// Sets the round trip between banks. Each message takes up to a quarter longer.
    pub fn set_round_trip(&self, round_trip: Duration) {
        self.network.set_delay(round_trip / 2, round_trip / 8);
    }

    /// Lengthens the round trips between `bank` and all other banks by `round_trip`.
    pub fn set_added_round_trip(&self, bank: BankId, round_trip: Duration) {
        self.network.set_added_delay(bank.to_index(), round_trip / 2);
    }

    /// Limits what each of `banks` sends to and receives from all other banks together, in bits per second.
    pub fn set_bandwidth(&self, banks: &[BankId], upload_bits_per_s: Option<u64>, download_bits_per_s: Option<u64>) {
        for bank in banks {
            self.network.change_limits(bank.to_index(), |limits| {
                (limits.upload_bits_per_s, limits.download_bits_per_s) = (upload_bits_per_s, download_bits_per_s);
            });
        }
    }

    /// Returns the bytes that `bank` has sent to and received from other banks, with packet headers.
    pub fn count_bytes(&self, bank: BankId) -> [u64; 2] {
        self.network.count_bytes(bank.to_index())
    }

    /// Loses each packet between banks with `probability`.
    pub fn set_packet_loss(&self, probability: f64) {
        (0..BANK_COUNT)
            .for_each(|index| self.network.change_limits(index, |limits| limits.loss_probability = probability));
    }

    /// Sets the duration of a sync of the consensus log and the batch logs of `banks`.
    pub fn set_sync_duration(&self, banks: &[BankId], duration: Duration) {
        banks.iter().for_each(|bank| self.conditions[bank.to_index()].lock().sync_duration = duration);
    }

    /// Steps the clock of `bank` to the simulation's time plus `offset_ms`.
    pub fn set_clock_offset(&self, bank: BankId, offset_ms: i64) {
        self.conditions[bank.to_index()].lock().clock_offset_ms = offset_ms;
    }

    /// Ends all faults of the network, corrects all clocks, and sets 30 ms round trips and 1 ms syncs.
    pub fn reset_conditions(&self) {
        self.partition_banks(&[], false);
        *self.message_filter.lock() = None;
        self.set_round_trip(Duration::from_millis(30));
        self.set_bandwidth(&BankId::ALL, None, None);
        self.set_packet_loss(0.0);
        self.set_sync_duration(&BankId::ALL, Duration::from_millis(1));
        for bank in BankId::ALL {
            self.set_clock_offset(bank, 0);
            self.set_added_round_trip(bank, Duration::ZERO);
        }
    }

    /// Returns the worker `id` if it is running.
    pub fn find_worker(&self, id: ProcessId) -> Option<Arc<Worker<impl septet_link::Environment + use<>>>> {
        self.processes.lock().get(&id)?.running.as_ref()?.worker_slot.get().cloned()
    }

    /// Returns the size of the consensus log of `bank` in bytes.
    pub fn get_consensus_log_size(&self, bank: BankId) -> io::Result<u64> {
        let disk = self.processes.lock()[&ProcessId::Validator(bank)].disks.runtime.clone();
        disk.list_files()?.iter().map(|name| disk.open_file(name)?.get_size()).sum()
    }

    /// Returns the height that the ledger store of the stopped `bank` recovers.
    pub fn read_stored_height(&self, bank: BankId) -> Result<Height> {
        Ok(self.open_store_copy(bank)?.get_checkpoint().height)
    }

    /// Opens the ledger store of the stopped `bank`.
    pub(crate) fn open_store(&self, bank: BankId) -> Result<Store> {
        self.processes.lock()[&ProcessId::Validator(bank)].disks.open_store()
    }

    pub(crate) fn open_store_copy(&self, bank: BankId) -> Result<Store> {
        self.processes.lock()[&ProcessId::Validator(bank)].disks.copy_after_crash(CrashKind::Kill, 0).open_store()
    }

    /// Returns the shard machines of `bank`, until its validator next crashes, which they do with it.
    pub fn get_shards(&self, bank: BankId) -> Arc<MemoryShards> {
        self.processes.lock()[&ProcessId::Validator(bank)].disks.shards.clone()
    }

    /// Returns the highest checkpoint that any validator has served to its own bank.
    pub fn get_served_height(&self) -> Height {
        self.monitor.lock().served_height
    }

    /// Permits validators that start from now on to serve lower heights, after a loss of certified blocks.
    pub fn reset_served_height(&self) {
        self.monitor.lock().served_height = Height::ZERO;
    }

    /// Returns the bank that made the last proposal.
    pub fn get_leader(&self) -> Option<BankId> {
        self.monitor.lock().last_proposal.as_ref().map(|(bank, _)| *bank)
    }

    /// Waits for the first proposal of another leader, and returns that bank with the next six in the order of their terms.
    pub async fn wait_for_next_term(&self) -> Result<[BankId; BANK_COUNT]> {
        let old_leader = self.get_leader();
        let leader = self
            .wait_for("another leader", async || self.get_leader().filter(|&bank| Some(bank) != old_leader))
            .await?;
        let mut banks = BankId::ALL;
        banks.rotate_left(leader.to_index());
        Ok(banks)
    }

    /// Returns the banks that the last proposal suspends, oldest first.
    pub fn list_suspended_banks(&self) -> Vec<BankId> {
        let monitor = self.monitor.lock();
        let suspensions = monitor.last_proposal.iter().flat_map(|(_, block)| block.get_suspensions());
        suspensions.map(|suspension| suspension.bank).collect()
    }

    /// Returns a connection to the validator of `bank` from within that bank.
    pub fn get_validator(&self, bank: BankId) -> &ValidatorClient {
        &self.validators[bank.to_index()]
    }

    /// Declares `bank` faulty, and connects to the validator of `recipient` with the key of its workers.
    pub fn connect_as_faulty_worker(&self, bank: BankId, recipient: BankId) -> ValidatorClient {
        self.monitor.lock().faulty_banks.insert(bank);
        self.connect_to_validator(bank, Role::Worker, recipient)
    }

    fn connect_to_validator(&self, bank: BankId, role: Role, recipient: BankId) -> ValidatorClient {
        let context = self.create_context(bank, MemoryDisk::default());
        let address = ProcessId::Validator(recipient).get_address();
        ValidatorClient::new(
            context,
            derive_link_key(bank, role),
            address,
            COMMITTEES.get_newest().get_bank(recipient).consensus_key,
        )
    }

    /// Returns the number of views in which `bank` has ever sent a vote.
    pub fn count_voted_views(&self, bank: BankId) -> usize {
        self.monitor.lock().count_voted_views(bank)
    }

    /// Returns whether a bank that was declared faulty has sent conflicting votes.
    pub fn has_seen_equivocation(&self) -> bool {
        self.monitor.lock().has_seen_equivocation
    }

    /// Returns the banks that any validator has accused of violating the protocol.
    pub fn list_accused_banks(&self) -> BTreeSet<BankId> {
        self.monitor.lock().accused_banks.clone()
    }

    /// Returns the status of the validator of `bank`, if it answers.
    pub async fn get_status(&self, bank: BankId) -> Option<ValidatorStatus> {
        self.validators[bank.to_index()].get_status(QUERY_TIMEOUT).await.ok()
    }

    /// Repeats `attempt` until it returns a value. Fails with `description` after a minute of simulated time.
    pub async fn wait_for<T>(&self, description: &str, mut attempt: impl AsyncFnMut() -> Option<T>) -> Result<T> {
        let repetition = async {
            loop {
                match attempt().await {
                    Some(value) => return value,
                    None => self.context.sleep(POLL_INTERVAL).await,
                }
            }
        };
        run_with_timeout(&self.context, LIVENESS_TIMEOUT, repetition)
            .await
            .with_context(|| format!("timed out waiting for {description}"))
    }

    /// Waits until the validators of `banks` vote and answer queries.
    pub async fn wait_until_ready(&self, banks: &[BankId]) -> Result<()> {
        for &bank in banks {
            self.wait_for(&format!("bank {bank} to be ready"), async || {
                self.get_status(bank).await.filter(|status| status.is_ready)
            })
            .await?;
        }
        Ok(())
    }
}
