"""Seven banks, two relays and two hosts as separate processes, with a supervisor that restarts a failed one after 1 s.

Bank N listens on 127.0.N.1 and has its own ext4 image. Each process has its own group id, which nftables rules match.
"""

from __future__ import annotations

import json
import re
import shutil
import signal
import struct
import subprocess
import threading
import time
import tomllib
from argparse import Namespace
from collections.abc import Container, Sequence
from pathlib import Path

from disk import DISK_SIZE, Disk
from ledger_format import BANKS, HOSTS, RELAYS, Json
from recorder import ENVIRONMENT, Connection, Recorder

NO_BANK = 0
SHARD_BASE_PORT = 7900
# A bank's store, batch logs and archive, with a margin for a state transfer.
DISK_BYTES_PER_PAYMENT = 8_000
BASE_MEMORY_SIZE = 14 << 30
# Seven banks, three backups and the audits' copies.
MAX_LEDGER_COPY_COUNT = 14
WORKLOAD = """seed = {seed}
wallet_count = {base_wallet_count}
preloaded_nullifier_count = 10000
preloaded_payment_count = {preloaded_payment_count}
round_trip_ms = 0
retry_timeout_ms = 1000
deadline_ms = 20000
[traffic]
payer_zipf_exponent = 0.7
payee_zipf_exponent = 1.1
amount_median = 2000
amount_sigma = 1.0
entry_bank_weights = [1, 1, 1, 1, 1, 1, 1]
duplicate_fraction = 0.02
double_spend_fraction = 0.02
invalid_proof_fraction = 0.002
[[phase]]
duration_s = {duration_s}
rate_per_s = {rate}
arrival = "poisson"
"""


class BankProcess:
    def __init__(
        self, cluster: Cluster, bank: int, role: str, worker_index: int, settings: Json, group_id: int
    ) -> None:
        self.cluster, self.bank, self.role = cluster, bank, role
        self.worker_index, self.group_id = worker_index, group_id
        self.name, self.settings = f"{bank}-{role}{worker_index if role == 'worker' else ''}", settings
        self.log_path = cluster.output_directory / "logs" / f"{self.name}.log"
        self.process: subprocess.Popen[bytes] | None = None
        self.behavior: str | None = None
        self.environment: dict[str, str] = {}
        self.lock = threading.RLock()

    def build_command(self) -> list[str]:
        program = ["septet-bench", "faulty-bank", self.behavior] if self.behavior else ["septet", "bank", "run"]
        options = ["--directory", str(self.cluster.get_directory(self.bank)), "--role", self.role]
        return program + options + (["--worker-index", str(self.worker_index)] if self.worker_index else [])

    def start_process(self) -> None:
        with self.lock:
            if self.process:
                return
            with self.log_path.open("a") as log:
                print(f"=== start {time.time():.3f} {self.behavior or ''}", file=log, flush=True)
                self.cluster.recorder.write_event("process_start", bank=self.bank, role=self.role, name=self.name)
                environment = ENVIRONMENT | self.environment
                environment["LD_PRELOAD"] = f"{self.cluster.library_path} {self.environment.get('LD_PRELOAD', '')}"
                environment["DISK_FAULTS_PATH"] = str(self.cluster.get_disk_faults_path(self.bank))
                self.process = subprocess.Popen(
                    self.build_command(),
                    env=environment,
                    group=self.group_id,
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                )

    def send_signal(self, number: int) -> None:
        with self.lock:
            if self.process:
                self.process.send_signal(number)

    def stop_process(self, number: int = signal.SIGKILL) -> None:
        with self.lock:
            process, self.process = self.process, None
            if process:
                process.send_signal(number)
                process.send_signal(signal.SIGCONT)
                try:
                    process.wait(45)
                except subprocess.TimeoutExpired:
                    self.cluster.recorder.write_event("ignored_sigterm", name=self.name, behavior=self.behavior)
                    process.kill()
                    process.wait()

    def restart_after_exit(self) -> None:
        if not self.lock.acquire(blocking=False):
            return
        try:
            if self.process and self.process.poll() is not None:
                self.cluster.recorder.write_event(
                    "process_exit",
                    name=self.name,
                    bank=self.bank,
                    exit_status=self.process.returncode,
                    behavior=self.behavior,
                    has_full_disk=time.time() < self.cluster.full_disk_end_times[self.bank] + 3,
                    is_documented_corruption=self.bank in self.cluster.corrupted_banks and self.repair_corruption(),
                    log=self.log_path.read_text(errors="replace")[-700:],
                )
                self.process = None
                self.start_process()
        finally:
            self.lock.release()

    def repair_corruption(self) -> bool:
        """Takes the documented action for the process's last message. Returns False if there is none."""
        message = self.log_path.read_text(errors="replace").splitlines()[-1]
        directory = self.cluster.get_directory(self.bank) / "data"
        if "remove the store directory" in message:
            shutil.rmtree(directory / "validator/ledger")
        elif "cannot read consensus/" in message:
            shutil.rmtree(directory / "validator/consensus")
        elif match := re.search(r"batches/\w+", message):
            (directory / f"worker-{self.worker_index}" / match[0]).unlink()
        else:
            return "start the process again, which repairs it" in message
        return True

    def get_readiness(self) -> tuple[int | str, str]:
        status, body = Connection("http://" + self.settings["metrics_listen"], 2).send_request("/ready")
        return status, body.decode()


class ServiceProcess(BankProcess):
    """A relay or a mailbox host. It has the clients' group id, and the number of no bank."""

    def __init__(self, cluster: Cluster, name: str) -> None:
        role, self.directory = "relay" if name in RELAYS else "mailbox", cluster.network_directory / name
        super().__init__(cluster, NO_BANK, role, 0, tomllib.loads((self.directory / f"{role}.toml").read_text()), 0)
        self.name, self.log_path = name, self.log_path.with_stem(name)

    def build_command(self) -> list[str]:
        return ["septet", self.role, "run", "--directory", str(self.directory)]


class ShardProcess(BankProcess):
    """A shard machine. It has its own disk, and also shares its bank's kills, pauses, slow syncs and power losses."""

    def __init__(self, cluster: Cluster, bank: int, index: int) -> None:
        self.address = f"127.0.{bank}.1:{SHARD_BASE_PORT + 2 * index}"
        settings = {"metrics_listen": f"127.0.{bank}.1:{SHARD_BASE_PORT + 2 * index + 1}"}
        super().__init__(cluster, bank, "shard", index, settings, 41009 + 10 * bank)
        self.name = f"{bank}-shard{index}"
        self.log_path = self.log_path.with_stem(self.name)
        self.disk = Disk(cluster.work_directory / f"{self.name}.img", cluster.work_directory / self.name)
        self.directory = self.disk.mount_point / "shards"
        self.key_path = cluster.work_directory / f"shard-{bank}.key"

    def build_command(self) -> list[str]:
        options = ["--directory", str(self.directory), "--key-file", str(self.key_path), "--listen", self.address]
        return ["septet", "shard", "run", *options, "--metrics-listen", self.settings["metrics_listen"]]


class Cluster:
    def __init__(self, arguments: Namespace, recorder: Recorder) -> None:
        self.arguments, self.recorder = arguments, recorder
        self.output_directory: Path = arguments.output_directory
        self.work_directory: Path = self.output_directory / "work"
        self.network_directory: Path = self.work_directory / "net"
        self.network_path = self.network_directory / "network.json"
        self.library_path, self.is_stopped = self.work_directory / "disk_faults.so", False
        self.network: Json = {}
        self.processes: list[BankProcess] = []
        self.shard_machines: list[ShardProcess] = []
        self.services: dict[str, ServiceProcess] = {}
        self.disks: dict[int, Disk] = {}
        self.full_disk_end_times = dict.fromkeys([NO_BANK, *BANKS], 0.0)
        self.replaced_banks: set[int] = set()
        self.corrupted_banks: set[int] = set()

    def get_disk_faults_path(self, bank: int) -> Path:
        return self.work_directory / f"disk-faults-{bank}"

    def set_disk_faults(self, bank: int, sync_delay_ms: int = 0, archive_mode: int = 0) -> None:
        """Writes the settings of disk_faults.c, which running processes read at once."""
        self.get_disk_faults_path(bank).touch()
        with self.get_disk_faults_path(bank).open("r+b") as file:
            file.write(struct.pack("II", sync_delay_ms, archive_mode))

    def get_directory(self, bank: int) -> Path:
        return self.network_directory / f"bank-{bank}"

    def select_officer(self, bank: int, role: str) -> tuple[str, Path]:
        return "--credentials", self.work_directory / f"officers-{bank}/{role}-1.json"

    def list_processes(self, banks: Container[int] = BANKS, roles: Container[str] | None = None) -> list[BankProcess]:
        return [item for item in self.processes if item.bank in banks and (roles is None or item.role in roles)]

    def list_shard_machines(self, banks: Container[int]) -> list[ShardProcess]:
        return [machine for machine in self.shard_machines if machine.bank in banks]

    def prepare_banks(self) -> None:
        arguments, work_directory = self.arguments, self.work_directory
        (self.output_directory / "logs").mkdir()
        work_directory.mkdir()
        load_size = DISK_BYTES_PER_PAYMENT * arguments.rate * arguments.duration_s
        memory_size = BASE_MEMORY_SIZE + MAX_LEDGER_COPY_COUNT * load_size
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={memory_size}", "tmpfs", work_directory], check=True)
        source_path = Path(__file__).with_name("disk_faults.c")
        subprocess.run(["gcc", "-O2", "-shared", "-fPIC", "-o", self.library_path, source_path], check=True)
        (work_directory / "load.toml").write_text(WORKLOAD.format(**vars(arguments) | {"rate": max(1, arguments.rate)}))
        hosts = [
            word
            for bank in BANKS
            for word in (
                "--bank",
                ",".join([f"127.0.{bank}.1"] * (3 if bank <= arguments.two_worker_bank_count else 1)),
            )
        ]
        subprocess.run(
            ["septet-bench", "prepare", "load.toml", "--directory", "net", "--work-directory", "cache", *hosts],
            cwd=work_directory,
            check=True,
            capture_output=True,
        )
        self.network = json.loads(self.network_path.read_text())
        for bank in BANKS:
            directory = self.get_directory(bank)
            original_directory = directory.rename(work_directory / "original")
            shutil.copytree(original_directory / "officers", work_directory / f"officers-{bank}")
            self.disks[bank] = Disk(work_directory / f"bank-{bank}.img", directory, DISK_SIZE + load_size)
            self.set_disk_faults(bank)
            subprocess.run(["cp", "-a", f"{original_directory}/.", directory], check=True)
            shutil.rmtree(original_directory)
            text = (directory / "bank.toml").read_text()
            text = re.sub(
                r"(?m)^(\[validator\]|\[\[worker\]\]|\[custodian\]|\[console\])$", r"\1\nthread_count = 2", text
            )
            if arguments.retention_s:
                text = re.sub(r"retention_seconds = \d+", f"retention_seconds = {arguments.retention_s}", text)
                text = re.sub(r"segment_size = \d+", f"segment_size = {arguments.segment_size}", text)
            (directory / "bank.toml").write_text(text)
            self.create_shard_machines(bank)
            self.disks[bank].sync_writes()
            settings = tomllib.loads(text)
            tables = [(role, 0, settings[role]) for role in ("validator", "custodian", "console")]
            tables += [("worker", index, table) for index, table in enumerate(settings["worker"])]
            self.processes += [
                BankProcess(self, bank, *table, 41000 + 10 * bank + index) for index, table in enumerate(tables)
            ]
        self.set_disk_faults(NO_BANK)
        self.services = {name: ServiceProcess(self, name) for name in RELAYS + HOSTS}
        self.processes += self.services.values()

    def create_shard_machines(self, bank: int) -> None:
        counts = self.arguments.shard_machine_counts
        if not (machines := [ShardProcess(self, bank, index) for index in range(counts[(bank - 1) % len(counts)])]):
            return
        for words in (["init"], ["add", "--no-wait", *[machine.address for machine in machines]]):
            command = ["septet", "shard", *words, "--directory", str(self.get_directory(bank))]
            subprocess.run(command, check=True, capture_output=True)
        shutil.copy(self.get_directory(bank) / "shards/shard.key", machines[0].key_path)
        self.shard_machines += machines
        self.processes += machines

    def start_banks(self) -> None:
        for process in self.processes:
            process.start_process()
        self.recorder.start_task(self.supervise_processes)

    def supervise_processes(self) -> None:
        while not self.is_stopped:
            time.sleep(1)
            for process in self.processes:
                process.restart_after_exit()

    def wait_until_ready(self, banks: Sequence[int] = BANKS, timeout_s: float = 75) -> bool:
        """Returns whether every process of the banks became ready within timeout_s, and records the result."""
        start = time.time()
        while True:
            states = {process.name: process.get_readiness() for process in self.list_processes(banks)}
            causes = {name: state for name, state in states.items() if state[0] != 200}
            if not causes or time.time() > start + timeout_s:
                self.recorder.write_event("readiness", start=start, banks=list(banks), causes=causes)
                return not causes
            time.sleep(0.4)

    def wait_for_services(self) -> bool:
        return self.wait_until_ready([NO_BANK])

    def wait_for_new_entry(self, banks: Sequence[int], timeout_s: float = 75, worker_index: int = 0) -> bool:
        """Returns whether each of the banks served, within timeout_s, an entry that none of them had at first."""

        def read_entry_count(bank: int) -> int:
            status, body = Connection(self.network["wallet_urls"][bank - 1][worker_index], 2).send_request(
                "/v1/checkpoint"
            )
            return json.loads(body)["checkpoint"]["entry_count"] if status == 200 else 0

        start, first_count = time.time(), max(map(read_entry_count, banks))
        while (
            stalled_banks := [bank for bank in banks if read_entry_count(bank) <= first_count]
        ) and time.time() < start + timeout_s:
            time.sleep(0.2)
        self.recorder.write_event("progress", start=start, banks=banks, stalled_banks=stalled_banks)
        return not stalled_banks

    def hold_for_inspection(self) -> None:
        """Keeps the banks and the faults as they are while the file `hold` exists, for at most --hold-s."""
        hold_path, deadline = self.output_directory / "hold", time.time() + self.arguments.hold_s
        hold_path.touch()
        while hold_path.exists() and time.time() < deadline:
            time.sleep(1)
        hold_path.unlink(missing_ok=True)

    def set_packet_rules(self, rules: list[str], table: str = "faults") -> None:
        script = f"table ip {table}\ndelete table ip {table}\ntable ip {table} {{\nchain output {{\n"
        script += "type filter hook output priority 0;\n" + "\n".join(rules) + "\n}\n}\n"
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

    def stop_banks(self) -> None:
        self.is_stopped = True
        for process in self.processes:
            process.stop_process()
