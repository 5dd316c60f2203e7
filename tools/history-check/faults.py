"""The fault injector. Each fault is a context manager that injects on entry and repairs, as documented, on exit."""

from __future__ import annotations

import glob
import random
import re
import shutil
import signal
import subprocess
import time
from argparse import Namespace
from collections import defaultdict
from collections.abc import Collection, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager
from pathlib import Path
from typing import TypeVar

from cluster import BankProcess, Cluster
from ledger_format import BANKS

Name = TypeVar("Name", bound=str | None)

BEHAVIORS: dict[str, list[str | None]] = {
    "validator": [
        "twins",
        "twins",
        "silent-leader",
        "censoring-leader",
        "delaying-leader",
        "future-time",
        "past-time",
        "repeated-batches",
        "forged-batches",
        "withheld-finalization",
        "false-checkpoints",
        "false-state",
        "withheld-state",
    ],
    "worker": [
        "withheld-batches",
        "single-recipient",
        "invalid-proofs",
        "false-answers",
        "false-answers",
        "dropped-payments",
        "false-overload",
        None,
    ],
    "custodian": ["bad-shares"],
}
ARCHIVE_MODES = {"fails": 1, "blocks": 2}


class FaultInjector:
    def __init__(self, cluster: Cluster, arguments: Namespace) -> None:
        self.cluster, self.recorder, self.arguments = cluster, cluster.recorder, arguments
        self.random = random.Random(arguments.seed)
        self.backup_banks = self.random.sample(BANKS, 3)
        self.packet_rules: list[str] = []
        # The banks that are Byzantine or down for a whole episode.
        self.excluded_banks: list[int] = []
        self.restored_consoles: list[BankProcess] = []

    def choose_fault(self, names: Sequence[Name]) -> Name:
        return self.random.choice([name for name in names if name not in self.arguments.skip_faults])

    def choose_processes(self, bank: int) -> list[BankProcess]:
        processes = self.cluster.list_processes([bank])
        if self.random.random() < 0.5:
            processes = self.random.sample(processes, self.random.randint(1, 2))
        self.recorder.write_event("fault_detail", processes=[process.name for process in processes])
        return processes

    @contextmanager
    def stop_processes(self, processes: list[BankProcess], number: int = signal.SIGKILL) -> Iterator[None]:
        for process in processes:
            process.stop_process(number)
        try:
            yield
        finally:
            for process in processes:
                process.start_process()

    @contextmanager
    def add_packet_rules(self, rules: list[str]) -> Iterator[None]:
        self.packet_rules += rules
        self.cluster.set_packet_rules(self.packet_rules)
        yield
        for rule in rules:
            self.packet_rules.remove(rule)
        self.cluster.set_packet_rules(self.packet_rules)

    def format_rule(self, sources: Collection[int], targets: Collection[int], verdict: str = "drop") -> str:
        """Matches the connections that the banks in `sources` open to those in `targets`."""
        group_ids = ",".join(str(process.group_id) for process in self.cluster.list_processes(sources))
        return f"meta skgid {{{group_ids}}} ip daddr {{{','.join(f'127.0.{bank}.1' for bank in targets)}}} {verdict}"

    def cut_links(
        self, left: Collection[int], right: Collection[int], verdict: str = "drop"
    ) -> AbstractContextManager[None]:
        return self.add_packet_rules([self.format_rule(left, right, verdict), self.format_rule(right, left, verdict)])

    def inject_kill(self, bank: int) -> AbstractContextManager[None]:
        return self.stop_processes(self.choose_processes(bank))

    def inject_terminate(self, bank: int) -> AbstractContextManager[None]:
        return self.stop_processes(self.choose_processes(bank), signal.SIGTERM)

    @contextmanager
    def inject_pause(self, bank: int) -> Iterator[None]:
        processes = self.choose_processes(bank)
        for process in processes:
            process.send_signal(signal.SIGSTOP)
        yield
        for process in processes:
            process.send_signal(signal.SIGCONT)

    def inject_isolate(self, bank: int) -> AbstractContextManager[None]:
        return self.cut_links(
            [bank], set(BANKS) - {bank}, self.random.choice(["drop", "ip protocol tcp reject with tcp reset"])
        )

    def inject_cut_inbound(self, bank: int) -> AbstractContextManager[None]:
        return self.add_packet_rules([self.format_rule(set(BANKS) - {bank}, [bank])])

    def inject_cut_outbound(self, bank: int) -> AbstractContextManager[None]:
        return self.add_packet_rules([self.format_rule([bank], set(BANKS) - {bank})])

    def inject_cut_some_peers(self, bank: int) -> AbstractContextManager[None]:
        return self.cut_links([bank], self.random.sample(sorted(set(BANKS) - {bank}), self.random.randint(1, 4)))

    def inject_lose_packets(self, bank: int) -> AbstractContextManager[None]:
        return self.cut_links([bank], set(BANKS) - {bank}, "numgen random mod 100 < 20 drop")

    def inject_cut_internal(self, bank: int) -> AbstractContextManager[None]:
        return self.add_packet_rules([self.format_rule([bank], [bank])])

    def inject_cut_clients(self, bank: int) -> AbstractContextManager[None]:
        return self.add_packet_rules([f"meta skgid 0 ip daddr 127.0.{bank}.1 drop"])

    def inject_drop_responses(self, bank: int) -> AbstractContextManager[None]:
        """Requests arrive at the wallet API and the console, but only handshakes and acknowledgements return."""
        tables = [process.settings for process in self.cluster.list_processes([bank], ["worker", "console"])]
        ports = ",".join((table.get("wallet_listen") or table["web_listen"]).split(":")[1] for table in tables)
        return self.add_packet_rules([f"ip saddr 127.0.{bank}.1 tcp sport {{{ports}}} ip length > 200 drop"])

    @contextmanager
    def inject_crash_repeatedly(self, bank: int) -> Iterator[None]:
        yield
        self.crash_repeatedly(self.choose_processes(bank))

    def crash_repeatedly(self, processes: list[BankProcess]) -> None:
        for _ in range(self.random.randint(1, 5)):
            time.sleep(self.random.uniform(0.05, 1.5))
            with self.stop_processes(processes):
                pass

    @contextmanager
    def inject_fill_disk(self, bank: int) -> Iterator[None]:
        self.cluster.full_disk_end_times[bank] = float("inf")
        self.cluster.disks[bank].allocate_free_space(self.random.choice([0, 65536, 1 << 20]))
        yield
        self.cluster.disks[bank].release_free_space()
        self.cluster.full_disk_end_times[bank] = time.time()

    @contextmanager
    def inject_slow_disk(self, bank: int) -> Iterator[None]:
        sync_delay_ms = self.random.choice([20, 100, 500, 3000, 60_000])
        self.recorder.write_event("fault_detail", bank=bank, sync_delay_ms=sync_delay_ms)
        self.cluster.set_disk_faults(bank, sync_delay_ms=sync_delay_ms)
        yield
        self.cluster.set_disk_faults(bank)

    @contextmanager
    def inject_fail_archive(self, bank: int) -> Iterator[None]:
        mode = self.random.choice(list(ARCHIVE_MODES))
        self.recorder.write_event("fault_detail", bank=bank, archive_mode=mode)
        self.cluster.set_disk_faults(bank, archive_mode=ARCHIVE_MODES[mode])
        yield
        self.cluster.set_disk_faults(bank)

    def inject_lose_power(self, bank: int) -> AbstractContextManager[None]:
        return self.lose_power([bank])

    @contextmanager
    def lose_power(self, banks: Sequence[int]) -> Iterator[None]:
        """Stops all processes of `banks` at once and drops their unsynced writes, of which slow syncs leave more."""
        processes, sync_delay_ms = self.cluster.list_processes(banks), self.random.choice([0, 30, 300])
        self.recorder.write_event("fault_detail", banks=banks, sync_delay_ms=sync_delay_ms)
        for bank in banks:
            self.cluster.set_disk_faults(bank, sync_delay_ms=self.random.choice([sync_delay_ms, sync_delay_ms // 5]))
        time.sleep(self.random.uniform(0, 1.5) * bool(sync_delay_ms))
        with ExitStack() as locks:
            for process in processes:
                locks.enter_context(process.lock)
            for process in processes:
                process.send_signal(signal.SIGSTOP)
            for process in processes:
                process.stop_process()
        disks = [self.cluster.disks[bank] for bank in banks]
        disks += [machine.disk for machine in self.cluster.list_shard_machines(banks)]
        for disk in disks:
            disk.drop_unsynced_writes()
        for bank in banks:
            self.cluster.set_disk_faults(bank)
        for disk in disks:
            disk.remount_image()
        yield
        for process in processes:
            process.start_process()

    @contextmanager
    def inject_shift_clock(self, bank: int, offset: str | None = None) -> Iterator[None]:
        offset = offset or self.random.choice(["+3", "-3", "+45", "-45", "+4000", "-4000"])
        self.recorder.write_event("fault_detail", clock_offset_s=offset)
        library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
        processes = self.cluster.list_processes([bank], ["validator", "worker", "custodian"])

        def restart_processes(environment: dict[str, str]) -> None:
            with self.stop_processes(processes):
                for process in processes:
                    process.environment = environment

        restart_processes(
            {"LD_PRELOAD": library, "FAKETIME": offset, "FAKETIME_DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1"}
        )
        yield
        restart_processes({})

    @contextmanager
    def inject_wipe(self, bank: int) -> Iterator[None]:
        directory = self.cluster.get_directory(bank)
        with self.stop_processes(self.cluster.list_processes([bank])):
            shutil.rmtree(directory / "data")
            if self.random.random() < 0.3:
                self.recorder.write_event("fault_detail", deleted="committees.bin")
                (directory / "committees.bin").unlink(missing_ok=True)
            yield

    @contextmanager
    def inject_wipe_part(self, bank: int) -> Iterator[None]:
        role, pattern = self.random.choice(
            [
                ("validator", "validator/consensus"),
                ("validator", "validator/ledger"),
                ("validator", "validator"),
                ("worker", "worker*"),
                ("custodian", "custodian*"),
            ]
        )
        self.recorder.write_event("fault_detail", deleted=pattern)
        with self.stop_processes(self.cluster.list_processes([bank], [role])):
            for path in (self.cluster.get_directory(bank) / "data").glob(pattern):
                shutil.rmtree(path)
            yield

    @contextmanager
    def inject_corrupt_file(self, bank: int) -> Iterator[None]:
        """Flips a bit, zeroes a sector or copies another sector over one, in a file of a random kind."""
        with self.stop_processes(self.cluster.list_processes([bank], ["validator", "worker"])):
            paths_by_kind, directory = defaultdict(list), self.cluster.get_directory(bank) / "data"
            for path in sorted(directory.rglob("*")):
                if path.is_file() and path.name != "probe" and path.read_bytes().strip(b"\0"):
                    paths_by_kind[re.sub(r"[0-9a-f]{6,}|\d+", "", str(path.relative_to(directory)))].append(path)
            path = self.random.choice(paths_by_kind[self.random.choice(sorted(paths_by_kind))])
            data, mode = path.read_bytes(), self.random.choice(["flip", "zero", "copy"])
            offsets = [offset for offset in range(0, len(data), 512) if any(data[offset : offset + 512])]
            offset, source_offset = self.random.choice(offsets), self.random.choice(offsets)
            sector = bytearray(data[offset : offset + 512])
            if mode == "flip":
                sector[self.random.randrange(len(sector))] ^= 1
            else:
                source = data[source_offset : source_offset + len(sector)] if mode == "copy" else b""
                sector[:] = source.ljust(len(sector), b"\0")
            with path.open("r+b") as file:
                file.seek(offset)
                file.write(sector)
            self.cluster.corrupted_banks.add(bank)
            self.recorder.write_event(
                "fault_detail", corrupted=str(path.relative_to(directory)), mode=mode, offset=offset, size=len(data)
            )
        yield

    def get_backup_path(self, bank: int, name: str) -> Path:
        return self.cluster.work_directory / f"backup-{bank}-{name}"

    def back_up_bank(self, bank: int) -> None:
        directory, new_path = self.cluster.get_directory(bank), self.get_backup_path(bank, "new")
        shutil.rmtree(new_path, ignore_errors=True)
        if "error" not in self.recorder.run_command(
            "console_backup", "console", "backup", "--directory", directory, "--output", new_path
        ):
            shutil.rmtree(self.get_backup_path(bank, "console"), ignore_errors=True)
            new_path.rename(self.get_backup_path(bank, "console"))
        with self.record_fault("backup", [bank]), self.stop_processes(self.cluster.list_processes([bank])):
            shutil.rmtree(self.get_backup_path(bank, "data"), ignore_errors=True)
            subprocess.run(["cp", "-a", directory / "data", self.get_backup_path(bank, "data")], check=True)

    @contextmanager
    def inject_restore_data(self, bank: int) -> Iterator[None]:
        directory = self.cluster.get_directory(bank)
        with self.stop_processes(self.cluster.list_processes([bank])):
            shutil.rmtree(directory / "data")
            subprocess.run(["cp", "-a", self.get_backup_path(bank, "data"), directory / "data"], check=True)
            self.recorder.run_command("operator", "recovery", "rejoin", "--directory", directory)
            yield

    @contextmanager
    def inject_restore_ledger(self, bank: int) -> Iterator[None]:
        path = self.cluster.get_directory(bank) / "data/validator/ledger"
        with self.stop_processes(self.cluster.list_processes([bank], ["validator"])):
            shutil.rmtree(path)
            subprocess.run(["cp", "-a", self.get_backup_path(bank, "data") / "validator/ledger", path], check=True)
            yield

    @contextmanager
    def inject_restore_console(self, bank: int) -> Iterator[None]:
        directory, (console,) = self.cluster.get_directory(bank), self.cluster.list_processes([bank], ["console"])
        with self.stop_processes([console]):
            self.recorder.run_command(
                "console_restore",
                "console",
                "restore",
                self.get_backup_path(bank, "console"),
                "--directory",
                directory,
                bank=bank,
            )
            yield
        self.restored_consoles.append(console)

    def provision_officers(self, console: BankProcess) -> None:
        """A restore ends every API token, so the operator recovers the officers."""
        for role in ("maker", "checker", "auditor"):
            path = self.cluster.select_officer(console.bank, role)[1]
            self.recorder.run_command("old_token", "order", "list", "--credentials", path, bank=console.bank)
            self.recorder.retry_command(
                "provision",
                "officer",
                "provision",
                f"{role}-1",
                "--role",
                role,
                "--url",
                "http://" + console.settings["web_listen"],
                "--credentials",
                path.with_suffix(".new"),
                "--directory",
                self.cluster.get_directory(console.bank),
            )
            path.with_suffix(".new").replace(path)
        self.recorder.write_event("officers_provisioned", bank=console.bank)

    @contextmanager
    def inject_byzantine(self, bank: int) -> Iterator[None]:
        processes = self.cluster.list_processes([bank], BEHAVIORS)
        behaviors = {role: self.choose_fault(names) for role, names in BEHAVIORS.items()}
        self.recorder.write_event("fault_detail", behaviors=behaviors)
        (self.cluster.get_directory(bank) / "bad-share-fraction.json").write_text("0.5")
        with self.stop_processes(processes):
            for process in processes:
                process.behavior = behaviors[process.role]
        self.excluded_banks.append(bank)
        yield
        self.excluded_banks.remove(bank)
        with self.stop_processes(processes):
            for process in processes:
                process.behavior = None
            shutil.rmtree(self.cluster.get_directory(bank) / "data/validator")

    @contextmanager
    def inject_outage(self, bank: int) -> Iterator[None]:
        self.excluded_banks.append(bank)
        with self.random.choice([self.inject_lose_power, self.inject_lose_power, self.inject_isolate])(bank):
            yield
        self.excluded_banks.remove(bank)

    @contextmanager
    def record_fault(self, name: str, banks: Sequence[int], prevents_quorum: bool = False) -> Iterator[None]:
        start = time.time()
        self.recorder.write_event("fault_start", name=name, banks=list(banks))
        yield
        self.recorder.write_event("fault", start=start, name=name, banks=list(banks), prevents_quorum=prevents_quorum)

    def enter_fault(self, stack: ExitStack, name: str, bank: int) -> None:
        stack.enter_context(self.record_fault(name, [bank]))
        stack.enter_context(getattr(self, f"inject_{name}")(bank))
