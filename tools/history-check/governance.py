"""The procedures that need several operators: resolutions, successors and a restart of the ledger."""

from __future__ import annotations

import json
import random
import shutil
import signal
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from faults import FaultInjector
from ledger_format import BANKS, Json
from recorder import RETRY_TIMEOUT_S, get_error_code


class Governance:
    def __init__(self, injector: FaultInjector) -> None:
        self.injector, self.cluster, self.recorder = injector, injector.cluster, injector.recorder
        self.arguments, self.random = injector.arguments, injector.random
        self.restart_epoch, self.resolution_lock = 0, threading.Lock()
        self.submission_started = threading.Event()

    @contextmanager
    def lose_disks(self, banks: Sequence[int]) -> Iterator[None]:
        """Erases three or four disks, and follows the procedure that restarts the ledger."""
        self.restart_epoch += 1
        with self.resolution_lock, self.injector.record_fault("lose_disks", BANKS):
            self.recorder.write_event("fault_detail", erased_banks=banks)
            with self.injector.stop_processes(self.cluster.list_processes(banks)):
                for bank in banks:
                    shutil.rmtree(self.cluster.get_directory(bank) / "data")
            yield
            for bank in self.random.sample(BANKS, 7):
                with self.injector.stop_processes(self.cluster.list_processes([bank], ["validator"]), signal.SIGTERM):
                    self.recorder.run_command(
                        "operator",
                        "recovery",
                        "restart",
                        "--directory",
                        self.cluster.get_directory(bank),
                        "--epoch",
                        self.restart_epoch,
                    )

    def replace_bank(self, bank: int, approving_banks: Sequence[int]) -> None:
        """Gives `bank` to a new operator, who has an empty disk and the same addresses."""
        directory, processes = self.cluster.get_directory(bank), self.cluster.list_processes([bank])
        peer_directory, descriptor_path = self.cluster.get_directory(approving_banks[0]), directory / "descriptor.json"

        def read_epoch(path: Path) -> int | None:
            committee: Json = self.recorder.run_command("committee", "committee", "show", "--directory", path)
            return committee.get("epoch")

        with self.resolution_lock, self.injector.record_fault("successor", [bank]):
            with self.injector.stop_processes(processes):
                self.recorder.write_event("succession", bank=bank)
                self.cluster.replaced_banks.add(bank)
                settings, descriptor = (directory / "bank.toml").read_text(), json.loads(descriptor_path.read_text())
                self.cluster.disks[bank].unmount_image()
                self.cluster.disks[bank].format_image()
                self.recorder.run_command(
                    "operator",
                    "bank",
                    "init",
                    "--bank",
                    bank,
                    "--name",
                    f"Successor {time.time_ns()}",
                    "--host",
                    f"127.0.{bank}.1",
                    "--directory",
                    directory,
                )
                descriptor["descriptor"] = json.loads(descriptor_path.read_text())["descriptor"]
                descriptor_path.write_text(json.dumps(descriptor))
                (directory / "bank.toml").write_text(settings.partition("[[member]]")[0])
                descriptor_paths = [self.cluster.get_directory(item) / "descriptor.json" for item in BANKS]
                self.recorder.run_command(
                    "operator",
                    "bank",
                    "join",
                    "--successor",
                    "--genesis",
                    peer_directory / "genesis.json",
                    *descriptor_paths,
                    "--directory",
                    directory,
                )
                self.cluster.disks[bank].sync_writes()
            deadline = time.time() + RETRY_TIMEOUT_S
            while read_epoch(directory) != read_epoch(peer_directory):
                if time.time() > deadline:
                    raise TimeoutError(f"the successor of bank {bank} lacks the epoch after {RETRY_TIMEOUT_S} s")
                time.sleep(0.5)
            self.pass_resolution(approving_banks, bank, "successor")
            self.cluster.wait_until_ready([bank])
            entry_options = "--network", self.cluster.network_path, "--entry", directory / "directory-entry.json"
            self.pass_resolution([bank, *approving_banks], bank, "directory", *entry_options)
            self.injector.provision_officers(self.cluster.list_processes([bank], ["console"])[0])

    def pass_resolution(self, banks: Sequence[int], proposer: int, *words: object) -> None:
        path = self.cluster.work_directory / f"resolution-{time.time_ns()}.json"

        def run_step(event_type: str, bank: int, *step_words: object, **fields: Any) -> Any:
            return self.recorder.retry_command(
                event_type, "resolution", *step_words, "--directory", self.cluster.get_directory(bank), **fields
            )

        if words == ("decryption-key",):
            backup_path = path.with_suffix(".backup")
            for step_words in (
                ["generate"],
                ["backup", "--output", backup_path],
                ["propose", "--backup", backup_path, "--output", path],
            ):
                proposal = self.recorder.retry_command(
                    "key_proposal", "key", *step_words, "--directory", self.cluster.get_directory(proposer)
                )
        else:
            proposal = run_step("resolution_proposal", proposer, "propose", *words, "--output", path)
        approving_banks, deadline = random.sample(banks, 5), time.time() + RETRY_TIMEOUT_S
        options = ("--expected-id", proposal["id"]) if words[0] in ("member", "successor") else ()
        submission = "resolution", "submit", path, "--directory", self.cluster.get_directory(random.choice(banks))
        # A bank that has not installed its new approval key yet signs with the old one, and must approve again.
        while time.time() < deadline:
            for bank in approving_banks:
                run_step("resolution_approval", bank, "approve", path, *options)
            self.submission_started.set()
            result = self.recorder.run_command(
                "resolution", *submission, proposer=proposer, proposal=list(map(str, words))
            )
            if not get_error_code(result):
                return
            time.sleep(1)
        raise TimeoutError(f"resolution {words} is not committed after {RETRY_TIMEOUT_S} s")

    def reconfigure_banks(self, end_time: float) -> None:
        """Changes keys and shares, concurrently with the faults."""
        while (interval_s := self.arguments.reconfiguration_interval_s) and time.time() + 1.5 * interval_s < end_time:
            time.sleep(interval_s * random.uniform(0.5, 1.5))
            self.change_keys([bank for bank in BANKS if bank not in self.injector.excluded_banks[-2:]])

    def change_keys(self, banks: Sequence[int]) -> None:
        """Has `banks` replace keys of one of them or reshare, unless another resolution is in progress."""
        bank = random.choice(banks)
        # An older console backup opens only with the older result key.
        names = ["consensus", "worker", "custodian", "console", "approval"] + ["result"] * (
            bank not in self.injector.backup_banks
        )
        names = [name for name in names if f"{name}_key" not in self.arguments.skip_faults]
        keys = ",".join(random.sample(names, random.randint(1, len(names))))
        if self.resolution_lock.acquire(blocking=False):
            try:
                words = random.choice(
                    [("member", "--keys", keys)] * 4 + [("reshare",), ("approval-key",), ("decryption-key",)]
                )
                self.pass_resolution(banks, bank, *words)
                if words == ("decryption-key",):
                    self.pass_resolution(banks, bank, "reshare")
            finally:
                self.resolution_lock.release()
