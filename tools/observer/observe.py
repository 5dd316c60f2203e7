"""Links wallets' commands by the requests that banks 1 and 2 receive, at 3,000 payments/s.

All wallets perform each step, in a new random order. A command is linked if its requests name a position in the ledger
near that of the same wallet's command in an earlier step. Other wallets' commands give the count expected by chance.
"""

import argparse
import itertools
import json
import os
import random
import subprocess
import tempfile
import time
import urllib.request
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from positions import Interval, list_intervals
from relay import Relay

WORKLOAD_PATH = Path(__file__).resolve().with_name("workload.toml")
STEPS = ["registration", "first payment", "second payment", "sync", "restore"]
COMMAND_INTERVAL_S = 0.3
STEP_INTERVAL_S = 15
START_TIMEOUT_S = 120
# A position this many notes from a command counts as naming it. The ledger gains more between two steps.
MAX_DISTANCE = 65_536


@dataclass(frozen=True)
class Observation:
    """One command, with the ledger's note count at its end and the intervals that its requests named."""

    note_count: int
    intervals: list[Interval]

    def compute_distance(self, earlier: "Observation") -> int:
        return min(max(abs(bound - earlier.note_count) for bound in interval) for interval in self.intervals)


def run_command(*arguments: object) -> Any:
    return json.loads(subprocess.check_output(["septet", "--json", *map(str, arguments)]))


def start_process(stack: ExitStack, log_name: str, *arguments: object) -> subprocess.Popen[bytes]:
    with open(log_name, "ab") as log:
        process = stack.enter_context(subprocess.Popen(list(map(str, arguments)), stdout=log, stderr=log))
    stack.callback(process.terminate)
    return process


def start_network(stack: ExitStack, base_port: int) -> None:
    options = ["--directory=net", f"--base-port={base_port}", *["--bank=127.0.0.1"] * 7]
    subprocess.check_output(["septet-bench", "prepare", WORKLOAD_PATH, *options])
    for bank in range(1, 8):
        start_process(stack, "banks.log", "septet", "bank", "run", f"--directory=net/bank-{bank}")
    deadline = time.monotonic() + START_TIMEOUT_S
    for bank in range(1, 8):
        command = ["septet", "bank", "status", f"--directory=net/bank-{bank}"]
        while subprocess.run(command, capture_output=True).returncode != 0:
            if time.monotonic() > deadline:
                raise RuntimeError(f"bank {bank} is not ready after {START_TIMEOUT_S} s")
            time.sleep(0.5)
    load = start_process(stack, "load.log", "septet-bench", "run", WORKLOAD_PATH, "--network=net")
    while "Running the workload" not in (log := Path("load.log").read_text()):
        if load.poll() is not None:
            raise RuntimeError(f"the load did not start: {log}")
        time.sleep(1)
    # Wallets scan the ledger's first 65,536 outputs, which is not how they treat a large ledger.
    time.sleep(12)


def perform_step(step: str, index: int, account: dict[str, str]) -> None:
    wallet = ["wallet", f"--wallet=wallet-{index}"]
    if step == "registration":
        identity = ["--name=Customer", "--date-of-birth=1990-01-31", f"--identity-number={index}", "--address=Street"]
        run_command("customer", "register", "--account-key", account["account_key"], *identity)
        run_command("customer", "deposit", "--account", account["address"], "--amount=100", f"--reference={index}")
        run_command(*wallet, "sync")
    elif step == "sync":
        run_command(*wallet, "sync")
    elif step.endswith("payment"):
        run_command(*wallet, "pay", account[step])
    else:
        Path("seed.txt").write_text(account["seed_phrase"])
        run_command("wallet", f"--wallet=restored-{index}", "restore", "--seed-file=seed.txt")


def fetch_note_count(base_port: int) -> int:
    with urllib.request.urlopen(f"http://127.0.0.1:{base_port + 8}/v1/checkpoint") as response:
        return int(json.load(response)["checkpoint"]["note_count"])


def record_steps(base_port: int, wallet_count: int) -> dict[str, dict[int, Observation]]:
    relays = [Relay(base_port + 8), Relay(base_port + 18)]
    network = json.loads(Path("net/network.json").read_text())
    network["wallet_urls"][:2] = [[f"http://127.0.0.1:{relay.port}"] for relay in relays]
    Path("observed.json").write_text(json.dumps(network))
    payee = ["wallet", f"--wallet=wallet-{wallet_count}"]
    perform_step("registration", wallet_count, run_command(*payee, "init", "--home-bank=1"))
    accounts = []
    for index in range(wallet_count):
        accounts.append(account := run_command("wallet", f"--wallet=wallet-{index}", "init", "--home-bank=1"))
        for step in ("first payment", "second payment"):
            account[step] = run_command(*payee, "request", "--amount=1")["request"]
    observations: dict[str, dict[int, Observation]] = {step: {} for step in STEPS}
    for step in STEPS:
        for relay in relays:
            relay.take_requests()
        for index in random.sample(range(wallet_count), wallet_count):
            perform_step(step, index, accounts[index])
            note_count = fetch_note_count(base_port)
            time.sleep(COMMAND_INTERVAL_S)
            requests = [request for relay in relays for request in relay.take_requests()]
            intervals = [interval for request in requests for interval in list_intervals(request)]
            observations[step][index] = Observation(note_count, intervals)
        print(f"{time.strftime('%T')} {step}: {note_count} notes", flush=True)
        time.sleep(STEP_INTERVAL_S)
    return observations


def print_links(observations: dict[str, dict[int, Observation]]) -> None:
    print("| Command | Earlier step | Observed | Linked | By chance |")
    for earlier_step, step in itertools.combinations(STEPS, 2):
        candidates = observations[earlier_step]
        observed = {index: observation for index, observation in observations[step].items() if observation.intervals}
        if not observed:
            raise RuntimeError(f"the relays recorded no position in the step {step!r}")
        pairs = [
            (index, earlier_index)
            for index, earlier_index in itertools.product(observed, candidates)
            if observed[index].compute_distance(candidates[earlier_index]) <= MAX_DISTANCE
        ]
        linked_count = sum(index == earlier_index for index, earlier_index in pairs)
        print(f"| {step} | {earlier_step} | {len(observed)} | {linked_count} | {len(pairs) / len(candidates):.1f} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary_directory", type=Path, help="the directory of septet and septet-bench")
    parser.add_argument("--wallet-count", type=int, default=30)
    parser.add_argument("--base-port", type=int, default=7000)
    arguments = parser.parse_args()
    os.environ.update(
        PATH=f"{arguments.binary_directory.resolve()}{os.pathsep}{os.environ['PATH']}",
        SEPTET_NETWORK="observed.json",
        SEPTET_CREDENTIALS="net/bank-1/officers/maker-1.json",
        SEPTET_WALLET_PASSPHRASE="observed wallet",
    )
    with ExitStack() as stack:
        os.chdir(stack.enter_context(tempfile.TemporaryDirectory()))
        start_network(stack, arguments.base_port)
        print_links(record_steps(arguments.base_port, arguments.wallet_count))


if __name__ == "__main__":
    main()
