"""Times the real wallet commands on a busy ledger with 30 ms between all servers.

It measures from the start of `septet wallet pay` to the shop's `paid`, on 8 cores at 30 ms from the relay and on
2 cores at 160 ms, and also `request` and a sync that finds five payments. It then pauses two banks, one relay and one
mailbox host, and measures again. Times are in seconds.
"""

import argparse
import contextlib
import json
import math
import os
import re
import shutil
import signal
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

from access_link import AccessLink

# More than 65,536 wallets make the ledger too large for the wallet's shortcuts on small ones.
WORKLOAD = """seed = 1
wallet_count = 70_000
preloaded_nullifier_count = 10_000
preloaded_payment_count = 0
round_trip_ms = 30
wallet_round_trip_ms = 30
retry_timeout_ms = 750
deadline_ms = 20_000
[traffic]
payer_zipf_exponent = 0.7
payee_zipf_exponent = 1.1
amount_median = 2_000
amount_sigma = 1.0
entry_bank_weights = [1, 1, 1, 1, 1, 1, 1]
duplicate_fraction = 0.0
double_spend_fraction = 0.0
invalid_proof_fraction = 0.0
[[phase]]
duration_s = {duration_s}
rate_per_s = {rate_per_s}
arrival = "poisson"
"""
IDLE_TIME_S = 5
SERVER_ROUND_TRIP_MS = 30
# The core count, the round trip in milliseconds and the payer count of each device, which runs one command at a time.
DEVICES = [(8, 30, 6), (2, 160, 3), (2, 160, 3), (2, 160, 3)]
PAUSED_DIRECTORIES = ["bank-6", "bank-7", "relay-1", "host-2"]
SYNCED_PAYMENT_COUNT = 5
PAYEE_COUNT = 3
HTTP_CLIENT = urllib.request.build_opener(urllib.request.ProxyHandler({}))
START_TIME_S = time.monotonic()

T = TypeVar("T")
R = TypeVar("R")


class CommandError(Exception):
    """A `septet` command has failed."""


def report_progress(message: str) -> None:
    print(f"{time.monotonic() - START_TIME_S:5.0f} s: {message}", file=sys.stderr, flush=True)


def map_concurrently(function: Callable[[T], R], items: Iterable[T]) -> list[R]:
    with ThreadPoolExecutor(32) as executor:
        return list(executor.map(function, items))


def wait_until(description: str, predicate: Callable[[], object], timeout_s: float = 300) -> None:
    deadline_s = time.monotonic() + timeout_s
    while time.monotonic() < deadline_s:
        try:
            if predicate():
                return
        except CommandError as error:
            report_progress(str(error))
        except OSError:
            pass
        time.sleep(0.2)
    raise TimeoutError(f"the condition '{description}' did not hold within {timeout_s} s")


def summarize_values(values: list[float]) -> dict[str, float]:
    """Percentiles are nearest ranks, so p99 is the maximum of up to 99 values."""
    ranks = {f"p{percent}": math.ceil(len(values) * percent / 100) - 1 for percent in (50, 90, 99)}
    return {"count": len(values)} | {
        name: round(sorted(values)[rank], 3) for name, rank in ({"min": 0} | ranks).items()
    }


def pin_command(cores: list[int], *command: str) -> list[str]:
    return ["taskset", "--cpu-list", ",".join(map(str, cores)), *command]


def run_septet(cores: list[int], *arguments: str) -> Any:
    command = pin_command(cores, "septet", "--json", *arguments)
    process = subprocess.run(
        command, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=600, check=False
    )
    if process.returncode != 0:
        raise CommandError(f"septet {arguments} exited with {process.returncode}: {process.stderr.strip()}")
    return json.loads(process.stdout)


def start_process(log_name: str, command: list[str]) -> subprocess.Popen[bytes]:
    with open(log_name, "wb") as log:
        return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)


class Ledger:
    """The banks, relays and hosts of a run of `septet-bench`, which also makes the background load."""

    def __init__(self, cores: list[int], rate_per_s: int, duration_s: int) -> None:
        Path("load.toml").write_text(WORKLOAD.format(rate_per_s=rate_per_s, duration_s=duration_s))
        command = pin_command(cores, "septet-bench", "run", "load.toml", "--work-directory", "bench")
        self.process = start_process("bench.log", command)
        wait_until("the servers exist", self.find_directory)
        network = json.loads((self.directory / "network.json").read_text())
        self.checkpoint_url = network["wallet_urls"][0][0].rstrip("/") + "/v1/checkpoint"
        os.environ["SEPTET_NETWORK"] = str(self.directory / "network.json")
        os.environ["SEPTET_CREDENTIALS"] = str(self.directory / "bank-1/officers/maker-1.json")
        wait_until("the ledger is busy", lambda: self.fetch_entry_count() > rate_per_s)

    def require_process(self) -> None:
        if self.process.poll() is not None:
            raise RuntimeError(f"septet-bench exited with {self.process.returncode}: {Path('bench.log').read_text()}")

    def find_directory(self) -> bool:
        self.require_process()
        for path in Path("bench").resolve().glob("**/emulated-network.json"):
            self.directory = path.parent
            return True
        return False

    def fetch_entry_count(self) -> int:
        self.require_process()
        return int(json.load(HTTP_CLIENT.open(self.checkpoint_url, timeout=20))["checkpoint"]["entry_count"])

    def create_link(self, round_trip_ms: int) -> AccessLink:
        """The benchmark already delays every connection to a host."""
        relay_ports, host_ports = self.list_ports("relay"), self.list_ports("host")
        return AccessLink(dict.fromkeys(relay_ports, round_trip_ms / 1e3) | dict.fromkeys(host_ports, 0.0))

    def list_ports(self, role: str) -> list[int]:
        paths = self.directory.glob(f"{role}-*/directory-entry.json")
        return [int(json.loads(path.read_text())["url"].rpartition(":")[2]) for path in paths]

    def pause_servers(self, name: str) -> None:
        paths = [path for path in Path("/proc").glob("[0-9]*") if self.is_server(path, name)]
        if not paths:
            raise RuntimeError(f"no process runs in the directory {name}")
        for path in paths:
            os.kill(int(path.name), signal.SIGSTOP)

    def is_server(self, process_path: Path, name: str) -> bool:
        with contextlib.suppress(OSError):
            return f"{self.directory.name}/{name}\0" in (process_path / "cmdline").read_text()
        return False


class Shop:
    def __init__(self, cores: list[int], link: AccessLink) -> None:
        self.link = link
        command = pin_command(cores, "septet", "wallet", "--wallet", "shop", "serve")
        self.process = link.call_function(lambda: start_process("shop.log", command))
        wait_until("the shop is ready", lambda: self.send_request("status")["is_ready"])

    def send_request(self, path: str, body: object = None) -> Any:
        request = urllib.request.Request(
            "http://127.0.0.1:7480/v1/" + path,
            None if body is None else json.dumps(body).encode(),
            {"Authorization": "Bearer " + Path("shop/shop-token").read_text().strip()},
            method="GET" if body is None else "PUT",
        )
        return self.link.call_function(lambda: json.load(HTTP_CLIENT.open(request, timeout=150)))

    def wait_for_payment(self, path: str) -> float:
        """Returns the monotonic time at which the request at `path` was `paid`."""
        for _ in range(4):
            if self.send_request(path + "?wait_seconds=15")["status"] == "paid":
                return time.monotonic()
        raise TimeoutError(f"{path} is not paid after 60 s")


@dataclass
class Device:
    cores: list[int]
    round_trip_ms: int
    link: AccessLink
    # The monotonic time at which each payer's last command ended.
    end_times_s: dict[str, float]
    is_traced: bool

    def get_label(self) -> str:
        return f"{len(self.cores)}_cores_{self.round_trip_ms}_ms"

    def run_wallet(self, name: str, *arguments: str) -> tuple[float, Any]:
        """Returns the duration and the result of a wallet command. The link then has that command's segments."""
        self.link.segments.clear()
        start_s = time.monotonic()
        result = self.link.call_function(lambda: run_septet(self.cores, "wallet", "--wallet", name, *arguments))
        if self.is_traced:
            segments = [
                f"{(time_s - start_s) * 1e3:.0f}:{port % 100}{'>' if is_sent else '<'}{size}"
                for time_s, port, is_sent, size in sorted(self.link.segments)
            ]
            report_progress(f"{self.get_label()} {name} {arguments[0]}: {' '.join(segments)}")
        return time.monotonic() - start_s, result

    def pay_request(self, uri: str, shop: Shop | None = None, path: str = "") -> tuple[float, float]:
        """Pays with the payer that has been idle longest. Returns the times until `paid` and until its end."""
        name = min(self.end_times_s, key=self.end_times_s.__getitem__)
        time.sleep(max(0, self.end_times_s[name] + IDLE_TIME_S - time.monotonic()))
        with ThreadPoolExecutor(1) as executor:
            paid_time = executor.submit(shop.wait_for_payment, path) if shop else None
            start_s = time.monotonic()
            duration_s, _ = self.run_wallet(name, "pay", uri)
            self.end_times_s[name] = time.monotonic()
            paid_s = paid_time.result() - start_s if paid_time else duration_s
        if self.is_traced:
            report_progress(f"{self.get_label()} {name}: paid after {paid_s:.3f} s, ended after {duration_s:.3f} s")
        return paid_s, duration_s

    def pay_sales(self, shop: Shop, sale_count: int) -> list[tuple[float, float]]:
        paths = [f"requests/{os.urandom(8).hex()}" for _ in range(sale_count)]
        return [self.pay_request(shop.send_request(path, {"minor_units": 100})["uri"], shop, path) for path in paths]


def create_wallet(cores: list[int], name: str) -> None:
    account = run_septet(cores, "wallet", "--wallet", name, "init", "--home-bank", "1")
    identity = [
        "--name",
        name,
        "--date-of-birth",
        "1990-01-31",
        "--identity-number",
        name,
        "--address",
        "1 Main Street",
    ]
    run_septet(cores, "customer", "register", "--account-key", account["account_key"], *identity)
    is_payer = name.startswith("payer")
    if is_payer:
        run_septet(
            cores, "customer", "deposit", "--account", account["address"], "--amount", "900", "--reference", name
        )
    if name != "shop":
        shutil.copy("shop/proving-key.bin", name)

    def has_expected_balance() -> bool:
        result = run_septet(cores, "wallet", "--wallet", name, "sync")
        return float(result["balance"]["available"]) > 0 or not is_payer

    wait_until(f"{name} is registered", lambda: run_septet(cores, "wallet", "--wallet", name, "register"))
    wait_until(f"{name} has its balance", has_expected_balance)


def measure_syncs(devices: list[Device], payees: list[str]) -> dict[str, Any]:
    device = devices[0]
    requests = [device.run_wallet(name, "request", "--amount", "1") for name in payees * SYNCED_PAYMENT_COUNT]
    payers = [name for other in devices for name in other.end_times_s]
    cores = [core for other in devices for core in other.cores]
    uris = [str(result["request"]) for _, result in requests]
    map_concurrently(
        lambda pair: run_septet(cores, "wallet", "--wallet", pair[0], "pay", pair[1]), zip(payers, uris, strict=True)
    )
    for other in devices:
        other.end_times_s = dict.fromkeys(other.end_times_s, time.monotonic())
    durations_s, sizes_kb = [], []
    for name in payees:
        previous = float(device.run_wallet(name, "balance")[1]["available"])
        duration_s, result = device.run_wallet(name, "sync")
        if (found := float(result["balance"]["available"]) - previous) != SYNCED_PAYMENT_COUNT:
            raise RuntimeError(f"the sync of {name} found {found} payments, expected {SYNCED_PAYMENT_COUNT}")
        durations_s.append(duration_s)
        sizes_kb.append(sum(segment.size for segment in device.link.segments) / 1e3)
    return {
        "request_s": summarize_values([duration_s for duration_s, _ in requests]),
        "sync_s": summarize_values(durations_s),
        "sync_kb": summarize_values(sizes_kb),
    }


def measure_phase(ledger: Ledger, shop: Shop, devices: list[Device], payees: list[str], count: int) -> dict[str, Any]:
    start_s, entry_count = time.monotonic(), ledger.fetch_entry_count()
    labels = [device.get_label() for device in devices]
    results = map_concurrently(
        lambda one: one.pay_sales(shop, math.ceil(count / labels.count(one.get_label()))), devices
    )
    report: dict[str, Any] = {}
    for label in dict.fromkeys(labels):
        times_s = [pair for other, pairs in zip(labels, results, strict=True) if other == label for pair in pairs]
        report[label] = {
            "pay_to_paid_s": summarize_values([paid_s for paid_s, _ in times_s]),
            "pay_command_s": summarize_values([duration_s for _, duration_s in times_s]),
        }
    report_progress(json.dumps(report))
    report |= measure_syncs(devices, payees)
    report["ledger_entries_per_s"] = round((ledger.fetch_entry_count() - entry_count) / (time.monotonic() - start_s))
    return report | {"load_average": round(os.getloadavg()[0], 1)}


def main() -> None:
    parser = argparse.ArgumentParser(prog="measure-latency", description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help=argparse.SUPPRESS)
    parser.add_argument("--payment-count", type=int, default=40, help="payments for each figure (default: 40)")
    parser.add_argument("--rate", type=int, default=1000, help="background payments per second (default: 1000)")
    parser.add_argument("--load-duration", type=int, default=400, help="seconds of background load (default: 400)")
    parser.add_argument("--trace", action="store_true", help="print milliseconds:port>sent and <received bytes")
    arguments = parser.parse_args()
    all_cores = sorted(os.sched_getaffinity(0))
    device_core_count = sum(core_count for core_count, _, _ in DEVICES)
    if len(all_cores) < device_core_count + 2:
        parser.error(f"the process has {len(all_cores)} cores, expected at least {device_core_count + 2}")
    device_cores, server_cores = all_cores[:device_core_count], all_cores[device_core_count:]
    os.chdir(arguments.directory)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    os.environ["SEPTET_WALLET_PASSPHRASE"] = "test passphrase"

    ledger, devices = Ledger(server_cores, arguments.rate, arguments.load_duration), []
    for index, (core_count, round_trip_ms, payer_count) in enumerate(DEVICES):
        cores, device_cores = device_cores[:core_count], device_cores[core_count:]
        end_times_s = {f"payer-{index}-{number}": 0.0 for number in range(payer_count)}
        devices.append(Device(cores, round_trip_ms, ledger.create_link(round_trip_ms), end_times_s, arguments.trace))
    report_progress("the ledger is busy")
    payees = [f"payee-{index}" for index in range(PAYEE_COUNT)]
    create_wallet(all_cores, "shop")
    payers = [name for device in devices for name in device.end_times_s]
    map_concurrently(lambda name: create_wallet(all_cores, name), payers + payees)
    shop = Shop(server_cores, ledger.create_link(SERVER_ROUND_TRIP_MS))
    # Each wallet thereby learns the latency of its link.
    time.sleep(IDLE_TIME_S)
    map_concurrently(lambda device: device.pay_sales(shop, len(device.end_times_s)), devices)
    report_progress("each payer has paid once")

    processor = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
    report: dict[str, Any] = {"processor": processor and processor[1], "core_count": len(all_cores)}
    try:
        report["without_faults"] = measure_phase(ledger, shop, devices, payees, arguments.payment_count)
        for name in PAUSED_DIRECTORIES:
            ledger.pause_servers(name)
        report["with_faults"] = measure_phase(ledger, shop, devices, payees, arguments.payment_count)
    finally:
        print(json.dumps(report | {"duration_s": round(time.monotonic() - START_TIME_S)}, indent=2), flush=True)


if __name__ == "__main__":
    main()
