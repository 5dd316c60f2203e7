//! Starts, signals and stops bank processes.

use anyhow::{Context, Result, bail, ensure};
use rustix::{
    io::retry_on_intr,
    process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid},
};
use septet_config::BankDirectory;
use septet_crypto::BankId;
use septet_ledger::Role;
use serde::Serialize;
use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::OsString,
    fmt, fs,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
    time::{Duration, Instant},
};

const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(20);

/// One process of one bank.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct ProcessId {
    /// The bank.
    pub bank: BankId,
    /// The process's role.
    pub role: Role,
    /// The worker's index, or 0 for another role.
    pub worker_index: usize,
}

impl ProcessId {
    /// The `/ready` response header that tells this process from another one on the same port.
    pub const IDENTITY_HEADER: &str = "septet-process";

    /// Returns the first, and except for workers the only, process of `role`.
    pub fn new(bank: BankId, role: Role) -> Self {
        Self { bank, role, worker_index: 0 }
    }

    /// Lists the processes of a bank.
    pub fn list(directory: &BankDirectory) -> Vec<Self> {
        let processes = directory.config.list_processes().into_iter();
        processes.map(|(role, worker_index)| Self { bank: directory.get_bank(), role, worker_index }).collect()
    }

    /// Returns the value of [`Self::IDENTITY_HEADER`].
    pub fn format_identity(self, directory: &BankDirectory) -> String {
        format!("{self} of ledger {}", directory.genesis.get_ledger_id())
    }

    fn format_name(self) -> String {
        if self.role == Role::Worker { format!("worker-{}", self.worker_index) } else { self.role.to_string() }
    }
}

impl fmt::Display for ProcessId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&format!("bank {} {}", self.bank, self.format_name()))
    }
}

/// A command that runs one process when given `--directory D --role R --worker-index N --exit-with-stdin`.
#[derive(Clone, Debug)]
pub struct Program {
    /// The executable file.
    pub executable: PathBuf,
    /// The arguments that precede those options.
    pub arguments: Vec<OsString>,
}

impl Program {
    /// Returns `bank run` of the `septet` binary at `executable`.
    pub fn from_septet(executable: impl Into<PathBuf>) -> Self {
        Self { executable: executable.into(), arguments: vec!["bank".into(), "run".into()] }
    }
}

/// Starts `command` with `--exit-with-stdin`, so that it stops with this process. It appends its log to `log_path`.
pub fn spawn_child(mut command: Command, log_path: Option<&Path>) -> Result<Child> {
    // A separate process group keeps the terminal's Ctrl-C from reaching the child before this process decides.
    command.arg("--exit-with-stdin").stdin(Stdio::piped()).stdout(Stdio::null()).process_group(0);
    command.env_remove("NOTIFY_SOCKET");
    if let Some(path) = log_path {
        fs::create_dir_all(path.with_file_name(""))?;
        command.stderr(fs::File::options().create(true).append(true).open(path)?);
    }
    command.spawn().with_context(|| format!("cannot run {}", command.get_program().display()))
}

fn signal_children(children: &[&Child], signal: Signal) {
    for child in children {
        kill_process(Pid::from_child(child), signal).expect("a child's pid is valid until it is reaped");
    }
}

/// Sends SIGSTOP to `children`, and waits until all their threads have stopped.
pub fn pause_children(children: &[&Child]) {
    signal_children(children, Signal::STOP);
    let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
    for child in children {
        retry_on_intr(|| waitid(WaitId::Pid(Pid::from_child(child)), options))
            .expect("the process is a child that has not been reaped");
    }
}

/// Sends SIGCONT to `children`.
pub fn resume_children(children: &[&Child]) {
    signal_children(children, Signal::CONT);
}

/// Child processes of one or more banks. They are killed on drop, and exit by themselves if this process dies.
pub struct Cluster {
    banks: Vec<BankDirectory>,
    default_program: Program,
    programs: BTreeMap<(BankId, Role), Program>,
    children: BTreeMap<ProcessId, Child>,
    uses_log_files: bool,
}

impl Cluster {
    /// Prepares to run `banks` with `program`. Each process logs to a file in its bank's `logs` directory.
    pub fn new(banks: &[BankDirectory], program: Program) -> Self {
        let (programs, children) = Default::default();
        Self { banks: banks.to_vec(), default_program: program, programs, children, uses_log_files: true }
    }

    /// Makes processes log to this process's standard error instead of files.
    pub fn inherit_stderr(&mut self) {
        self.uses_log_files = false;
    }

    /// Selects the program for later starts of one bank's `role`.
    pub fn set_program(&mut self, bank: BankId, role: Role, program: Program) {
        self.programs.insert((bank, role), program);
    }

    /// Selects `directory` for later starts of its bank.
    pub fn set_directory(&mut self, directory: BankDirectory) {
        self.banks.retain(|other| other.get_bank() != directory.get_bank());
        self.banks.push(directory);
    }

    /// Returns the directory of `bank`.
    ///
    /// # Panics
    /// If `bank` is not in this cluster.
    pub fn get_directory(&self, bank: BankId) -> &BankDirectory {
        self.banks.iter().find(|directory| directory.get_bank() == bank).expect("bank is in the cluster")
    }

    /// Returns the log file of `process`.
    pub fn get_log_path(&self, process: ProcessId) -> PathBuf {
        self.get_directory(process.bank).path.join("logs").join(process.format_name() + ".log")
    }

    /// Returns the operating system's id of each started process.
    pub fn list_pids(&self) -> Vec<(ProcessId, u32)> {
        self.children.iter().map(|(process, child)| (*process, child.id())).collect()
    }

    /// Starts `process`.
    pub fn start_process(&mut self, process: ProcessId) -> Result<()> {
        ensure!(!self.children.contains_key(&process), "{process} is already running");
        let program = self.programs.get(&(process.bank, process.role)).unwrap_or(&self.default_program);
        let mut command = Command::new(&program.executable);
        command.args(&program.arguments).arg("--directory").arg(&self.get_directory(process.bank).path);
        command.args(["--role", &process.role.to_string(), "--worker-index", &process.worker_index.to_string()]);
        let child = spawn_child(command, self.uses_log_files.then(|| self.get_log_path(process)).as_deref())?;
        self.children.insert(process, child);
        Ok(())
    }

    /// Starts each process of `bank` that is not running.
    pub fn start_bank(&mut self, bank: BankId) -> Result<()> {
        let mut processes = ProcessId::list(self.get_directory(bank));
        processes.retain(|process| !self.children.contains_key(process));
        processes.into_iter().try_for_each(|process| self.start_process(process))
    }

    /// Starts each process that is not running.
    pub fn start_all(&mut self) -> Result<()> {
        (0..self.banks.len()).try_for_each(|index| self.start_bank(self.banks[index].get_bank()))
    }

    fn send_signal(&self, signal: Signal, is_selected: impl Fn(ProcessId) -> bool) {
        signal_children(&self.list_children(is_selected), signal);
    }

    fn list_children(&self, is_selected: impl Fn(ProcessId) -> bool) -> Vec<&Child> {
        self.children.iter().filter(|(process, _)| is_selected(**process)).map(|(_, child)| child).collect()
    }

    /// Sends SIGKILL to all selected processes at once, and waits for them to exit.
    pub fn kill_processes(&mut self, is_selected: impl Fn(ProcessId) -> bool) {
        self.send_signal(Signal::KILL, &is_selected);
        for (_, mut child) in self.children.extract_if(.., |process, _| is_selected(*process)) {
            child.wait().expect("the process is a child that has not been reaped");
        }
    }

    /// Sends SIGKILL to every process of `bank`.
    pub fn kill_bank(&mut self, bank: BankId) {
        self.kill_processes(|process| process.bank == bank);
    }

    /// Sends SIGSTOP to every process of `bank`, and waits until all their threads have stopped.
    pub fn pause_bank(&self, bank: BankId) {
        pause_children(&self.list_children(|process| process.bank == bank));
    }

    /// Sends SIGCONT to every process of `bank`.
    pub fn resume_bank(&self, bank: BankId) {
        resume_children(&self.list_children(|process| process.bank == bank));
    }

    /// Deletes the ledger data of a killed bank. Its keys, settings and console records remain.
    pub fn wipe_bank(&self, bank: BankId) -> Result<()> {
        ensure!(self.children.keys().all(|process| process.bank != bank), "bank {bank} is running, expected killed");
        let path = self.get_directory(bank).get_data_root();
        fs::remove_dir_all(&path).with_context(|| format!("cannot delete {}", path.display()))
    }

    /// Removes and returns the processes that have exited by themselves.
    pub fn reap_exited(&mut self) -> Vec<(ProcessId, ExitStatus)> {
        let mut exited = Vec::new();
        self.children.retain(|process, child| {
            let status = child.try_wait().expect("the process is a child that has not been reaped");
            exited.extend(status.map(|status| (*process, status)));
            status.is_none()
        });
        exited
    }

    /// Fails, with the end of its log, if a process has exited by itself.
    pub fn check_alive(&mut self) -> Result<()> {
        let Some(&(process, status)) = self.reap_exited().first() else {
            return Ok(());
        };
        let path = self.get_log_path(process);
        let log = fs::read_to_string(&path).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        let last_lines = lines[lines.len().saturating_sub(3)..].join("\n");
        bail!("{process} stopped ({status}); {} ends with:\n{last_lines}", path.display())
    }

    /// Waits until every started process is ready.
    pub async fn wait_until_ready(&mut self, timeout: Duration) -> Result<()> {
        let (banks, started) = (self.banks.clone(), self.children.keys().copied().collect::<BTreeSet<_>>());
        crate::wait_until_ready(&banks, timeout, |process| started.contains(&process), || self.check_alive()).await
    }

    /// Asks every process to stop, and kills those that have not after 20 seconds.
    pub async fn shut_down(mut self) {
        self.send_signal(Signal::TERM, |_| true);
        self.send_signal(Signal::CONT, |_| true);
        let deadline = Instant::now() + SHUTDOWN_TIMEOUT;
        while !self.children.is_empty() && Instant::now() < deadline {
            tokio::time::sleep(Duration::from_millis(20)).await;
            self.reap_exited();
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.kill_processes(|_| true);
    }
}
