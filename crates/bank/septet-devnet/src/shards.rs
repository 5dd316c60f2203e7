//! The shard machines of a devnet's banks, as processes on this machine.

use crate::Devnet;
use anyhow::{Context, Result, bail, ensure};
use septet_config::{BankDirectory, PeerAddress};
use septet_crypto::BankId;
use septet_process::{pause_children, resume_children, spawn_child};
use septet_shard::ShardSettings;
use std::{
    collections::BTreeMap,
    fs,
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    process::{Child, Command},
    time::{Duration, Instant},
};

/// The name of a machine's directory is this and its port.
const DIRECTORY_PREFIX: &str = "machine-";

/// One shard machine of one bank.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ShardMachine {
    /// The bank.
    pub bank: BankId,
    /// Its position among the bank's machines, from 1.
    pub number: u8,
    /// The socket for the validator. The next port serves its metrics.
    pub address: SocketAddr,
    /// Its directory, inside that of the bank's shard settings.
    pub path: PathBuf,
    key_path: PathBuf,
}

impl ShardMachine {
    /// The consecutive ports that one machine takes.
    pub const PORT_COUNT: u16 = 2;

    /// Describes a machine of `bank` on the loopback `port`.
    pub fn new(bank: &BankDirectory, number: u8, port: u16) -> Self {
        let settings = ShardSettings::new(bank);
        Self {
            bank: bank.get_bank(),
            number,
            address: (Ipv4Addr::LOCALHOST, port).into(),
            path: settings.get_directory().join(format!("{DIRECTORY_PREFIX}{port}")),
            key_path: settings.get_key_path(),
        }
    }

    /// Deletes the shards of a killed machine.
    pub fn wipe_disk(&self) -> Result<()> {
        fs::remove_dir_all(self.path.join("index")).with_context(|| format!("cannot wipe {}", self.path.display()))
    }

    fn get_log_path(&self) -> PathBuf {
        self.path.join("shard.log")
    }
}

impl Devnet {
    /// Gives each bank `machine_count` shard machines, on loopback ports from `base_port`. It starts none.
    pub fn create_shard_machines(&self, base_port: u16, machine_count: u8) -> Result<()> {
        let mut ports = (base_port..u16::MAX).step_by(ShardMachine::PORT_COUNT.into());
        for bank in self.banks.iter().filter(|_| machine_count > 0) {
            let settings = ShardSettings::new(bank);
            settings.create_key()?;
            let mut addresses = Vec::new();
            for number in 1..=machine_count {
                let port = ports.next().context("the shard machines need ports above 65535")?;
                let machine = ShardMachine::new(bank, number, port);
                fs::create_dir_all(&machine.path)?;
                addresses.push(PeerAddress::from(machine.address));
            }
            settings.write_machines(&addresses)?;
        }
        Ok(())
    }

    /// Lists the machines that [`Self::create_shard_machines`] has created.
    pub fn list_shard_machines(&self) -> Result<Vec<ShardMachine>> {
        let mut machines = Vec::new();
        for bank in &self.banks {
            let directory = ShardSettings::new(bank).get_directory().to_owned();
            if !directory.try_exists()? {
                continue;
            }
            let mut ports = Vec::new();
            for entry in fs::read_dir(directory)? {
                let name = entry?.file_name();
                ports.extend(name.to_str().and_then(|name| name.strip_prefix(DIRECTORY_PREFIX)?.parse::<u16>().ok()));
            }
            ports.sort_unstable();
            machines.extend((1..).zip(ports).map(|(number, port)| ShardMachine::new(bank, number, port)));
        }
        Ok(machines)
    }

    /// Waits until the validator of each bank with a list of shard machines has reported two copies of every shard.
    pub async fn wait_for_shards(&self, timeout: Duration, mut check_alive: impl FnMut() -> Result<()>) -> Result<()> {
        let deadline = Instant::now() + timeout;
        for bank in &self.banks {
            let settings = ShardSettings::new(bank);
            while settings.read_machines()?.is_some()
                && let status = settings.read_status()
                && status.as_ref().is_none_or(|status| status.incomplete_shard_count > 0)
            {
                check_alive()?;
                let (bank, problems) = (bank.get_bank(), status.map(|status| status.problems).unwrap_or_default());
                ensure!(
                    Instant::now() < deadline,
                    "the shards of bank {bank} are incomplete after {timeout:?}: {problems:?}"
                );
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
        Ok(())
    }
}

/// The processes of shard machines. They are killed on drop, and exit by themselves if this process dies.
pub struct ShardCluster {
    executable: PathBuf,
    children: BTreeMap<ShardMachine, Child>,
}

impl ShardCluster {
    /// Starts `machines` with the `septet` binary at `executable`.
    pub fn start(machines: &[ShardMachine], executable: &Path) -> Result<Self> {
        let mut cluster = Self { executable: executable.into(), children: BTreeMap::new() };
        machines.iter().try_for_each(|machine| cluster.start_machine(machine))?;
        Ok(cluster)
    }

    /// Starts `machine` unless it is running.
    pub fn start_machine(&mut self, machine: &ShardMachine) -> Result<()> {
        if self.children.contains_key(machine) {
            return Ok(());
        }
        let metrics_address = SocketAddr::new(machine.address.ip(), machine.address.port() + 1);
        let mut command = Command::new(&self.executable);
        command.args(["shard", "run", "--directory"]).arg(&machine.path).arg("--key-file").arg(&machine.key_path);
        command.args(["--listen", &machine.address.to_string(), "--metrics-listen", &metrics_address.to_string()]);
        self.children.insert(machine.clone(), spawn_child(command, Some(&machine.get_log_path()))?);
        Ok(())
    }

    /// Sends SIGKILL to the selected machines, and waits for them to exit.
    pub fn kill_machines(&mut self, is_selected: impl Fn(&ShardMachine) -> bool) {
        let mut children = Vec::from_iter(self.children.extract_if(.., |machine, _| is_selected(machine)));
        children.iter_mut().for_each(|(_, child)| child.kill().expect("the process is a child"));
        children.iter_mut().for_each(|(_, child)| _ = child.wait().expect("the process is a child"));
    }

    /// Sends SIGSTOP to the selected machines, and waits until all their threads have stopped.
    pub fn pause_machines(&self, is_selected: impl Fn(&ShardMachine) -> bool) {
        pause_children(&self.list_children(is_selected));
    }

    /// Sends SIGCONT to the selected machines.
    pub fn resume_machines(&self, is_selected: impl Fn(&ShardMachine) -> bool) {
        resume_children(&self.list_children(is_selected));
    }

    /// Returns the operating system's id of each running process.
    pub fn list_pids(&self) -> Vec<u32> {
        self.children.values().map(Child::id).collect()
    }

    /// Fails if a process has exited without being killed.
    pub fn check_alive(&mut self) -> Result<()> {
        let mut exited = self.children.extract_if(.., |_, child| !matches!(child.try_wait(), Ok(None)));
        let Some((machine, _)) = exited.next() else { return Ok(()) };
        let log = fs::read_to_string(machine.get_log_path()).unwrap_or_default();
        bail!("shard machine {} of bank {} stopped: {}", machine.number, machine.bank, log.lines().last().unwrap_or(""))
    }

    fn list_children(&self, is_selected: impl Fn(&ShardMachine) -> bool) -> Vec<&Child> {
        self.children.iter().filter(|(machine, _)| is_selected(machine)).map(|(_, child)| child).collect()
    }
}

impl Drop for ShardCluster {
    fn drop(&mut self) {
        self.kill_machines(|_| true);
    }
}
