"""The processes of a test network, and the commands of two releases."""

import json
import os
import re
import subprocess
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

BANKS = range(1, 8)
ROLES = ("validator", "worker", "custodian", "console")
SERVICES = {"relay-1": "relay", "relay-2": "relay", "host-1": "mailbox", "host-2": "mailbox"}
NETWORK_FILE = "net/network.json"
GENESIS_FILE = "net/bank-1/genesis.json"
TIMEOUT_S = 600
TRANSIENT_CODES = ("pending", "unavailable")
ENVIRONMENT = os.environ | {"SEPTET_WALLET_PASSPHRASE": "test passphrase"}

Item = TypeVar("Item")
Result = TypeVar("Result")


class CommandError(Exception):
    def __init__(self, words: list[str], stderr: str) -> None:
        super().__init__(f"{' '.join(words)}: {stderr[-2000:]}")
        try:
            self.code = str(json.loads(stderr.splitlines()[-1])["error"]["code"])
        except (ValueError, LookupError):
            self.code = "failed"


def map_concurrently(function: Callable[[Item], Result], items: Iterable[Item]) -> list[Result]:
    with ThreadPoolExecutor(32) as pool:
        return list(pool.map(function, items))


def wait_until(read_result: Callable[[], Result]) -> Result:
    """Calls `read_result` until it returns a true value. A failed command or connection counts as false."""
    deadline = time.monotonic() + TIMEOUT_S
    while True:
        try:
            if result := read_result():
                return result
            cause: Exception | None = None
        except (CommandError, OSError) as error:
            cause = error
        if time.monotonic() > deadline:
            raise TimeoutError(f"{read_result.__qualname__} is false after {TIMEOUT_S} s") from cause
        time.sleep(0.3)


def limit_threads(config_path: Path) -> None:
    """Sets `thread_count` for each process of a configuration file, because all processes share one machine."""
    config_path.write_text(re.sub("^(?=metrics_listen)", "thread_count = 2\n", config_path.read_text(), flags=re.M))


def select_bank(bank: int) -> list[str]:
    return ["--directory", f"net/bank-{bank}"]


def select_officer(bank: int, role: str = "maker") -> list[str]:
    return ["--credentials", f"net/bank-{bank}/officers/{role}-1.json"]


class Release:
    """The directory with one version's `septet` and `septet-bench`."""

    def __init__(self, directory: str) -> None:
        self.septet, self.bench = (str(Path(directory, name).resolve(True)) for name in ("septet", "septet-bench"))

    def run_command(self, *arguments: object) -> Any:
        """Returns the command's JSON output, and appends the command to `logs/commands.log`."""
        words, start = [self.septet, "--json", *map(str, arguments)], time.time()
        result = subprocess.run(words, env=ENVIRONMENT, capture_output=True, text=True)
        with open("logs/commands.log", "a") as log:
            print(f"{start:.1f} {time.time() - start:.1f} s {result.returncode}", *words, result.stderr, file=log)
        if result.returncode:
            raise CommandError(words, result.stderr)
        return json.loads(result.stdout)

    def retry_command(self, *arguments: object) -> Any:
        """Repeats a command while its error code asks for that."""
        deadline = time.monotonic() + TIMEOUT_S
        while True:
            try:
                return self.run_command(*arguments)
            except CommandError as error:
                if error.code not in TRANSIENT_CODES or time.monotonic() > deadline:
                    raise
            time.sleep(0.3)


class Processes:
    """Background processes by name. Each appends its output to `logs/NAME.log`."""

    def __init__(self) -> None:
        self.children: dict[str, subprocess.Popen[bytes]] = {}

    def start_process(self, name: str, *words: object) -> subprocess.Popen[bytes]:
        with open(f"logs/{name}.log", "a") as log:
            self.children[name] = subprocess.Popen(list(map(str, words)), env=ENVIRONMENT, stdout=log, stderr=log)
        return self.children[name]

    def stop_process(self, name: str) -> None:
        child = self.children.pop(name)
        child.terminate()
        child.wait(TIMEOUT_S)

    def start_role(self, release: Release, bank: int, role: str) -> None:
        self.start_process(f"{role}-{bank}", release.septet, "bank", "run", *select_bank(bank), "--role", role)

    def kill_all(self) -> None:
        for child in list(self.children.values()):
            child.kill()
            child.wait()
