"""Seven local banks, two relays and two hosts under load, and their public ledger."""

import bisect
import json
import re
import socket
import struct
import subprocess
import time
import tomllib
import urllib.request
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from recording_proxy import Exchange, GatewayKeys, Server, record_connection

WORKLOAD_PATH = Path(__file__).resolve().with_name("workload.toml")
START_TIMEOUT_S = 120
COMMIT_TIMEOUT_S = 30
# A wallet may download this many outputs from position 0, and treats only a longer ledger as large.
SCANNED_NOTE_COUNT = 65_536
SERVICE_ROLES = {"relay-1": "relay", "relay-2": "relay", "host-1": "mailbox", "host-2": "mailbox"}
# A relay listens on its certified port plus this offset, so that the observer can take its place.
RELAY_PORT_OFFSET = 100
# In a submission, after the variant.
ANCHOR_TIME_OFFSET, STATE_NULLIFIER_BYTES = 1 + 33, slice(1 + 75, 1 + 107)
KIND_OFFSET, BODY_SIZES = 1 + 811, (885, 908, 852)

Log = list[Exchange]


@dataclass(frozen=True)
class Note:
    position: int
    sequence: int
    time_ms: int
    tag: bytes


@dataclass(frozen=True)
class Payment:
    state: Note
    output: Note
    anchor_time_ms: int


def start_process(stack: ExitStack, log_name: str, *arguments: object) -> subprocess.Popen[bytes]:
    with open(log_name, "ab") as log:
        process = stack.enter_context(subprocess.Popen(list(map(str, arguments)), stdout=log, stderr=log))
    stack.callback(process.terminate)
    return process


def list_socket_names(client: socket.socket) -> set[str]:
    """Return the targets of the links in /proc/PID/fd that can be the other end of `client`."""
    addresses = [f"0100007F:{port:04X}" for _, port in (client.getpeername(), client.getsockname())]
    rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines())
    return {f"socket:[{row[9]}]" for row in rows if row[1:3] == addresses}


def has_socket(pid: int, socket_names: set[str]) -> bool:
    with suppress(OSError):
        for path in Path(f"/proc/{pid}/fd").iterdir():
            with suppress(OSError):
                if str(path.readlink()) in socket_names:
                    return True
    return False


@dataclass
class Network:
    base_port: int
    # The factor for the workload's 3,000 payments/s.
    rate_scale: float
    min_note_count: int
    # The requests of each running wallet, by process id. This attribution serves only the scoring.
    logs: dict[int, Log] = field(default_factory=dict)

    def record_client(self, relay_port: int, keys: GatewayKeys, client: socket.socket) -> None:
        names = list_socket_names(client)
        log = next((log for pid, log in self.logs.copy().items() if has_socket(pid, names)), None)

        def record_request(exchange: Exchange) -> bool:
            if log is not None:
                log.append(exchange)
            return True

        record_connection(client, relay_port, keys, record_request)

    def start_services(self, stack: ExitStack) -> list[str]:
        """Start the hosts, and each relay behind a recording proxy. Return the URLs of their readiness."""
        urls, keys = [], GatewayKeys(Path("net").resolve())
        for name, role in SERVICE_ROLES.items():
            path = Path("net", name, f"{role}.toml")
            settings = tomllib.loads(path.read_text())
            if role == "relay":
                port = int(settings["listen"].rpartition(":")[2])
                relay_port = port + RELAY_PORT_OFFSET
                path.write_text(re.sub(rf":{port}\b", f":{relay_port}", path.read_text()))
                stack.enter_context(Server(port, partial(self.record_client, relay_port, keys)))
            start_process(stack, "services.log", "septet", role, "run", f"--directory={path.parent}")
            urls.append(f"http://{settings['metrics_listen']}/ready")
        return urls

    def start_processes(self, stack: ExitStack) -> None:
        """Start the servers and the load in the working directory. Closing `stack` ends them."""
        rate_option = f"--rate-scale={self.rate_scale}"
        options = ["--directory=net", f"--base-port={self.base_port}", rate_option, *["--bank=127.0.0.1"] * 7]
        subprocess.check_output(["septet-bench", "prepare", WORKLOAD_PATH, *options])
        for bank in range(1, 8):
            start_process(stack, "banks.log", "septet", "bank", "run", f"--directory=net/bank-{bank}")
        deadline = time.monotonic() + START_TIMEOUT_S
        commands = [["septet", "bank", "status", f"--directory=net/bank-{bank}"] for bank in range(1, 8)]
        for command in commands + [["curl", "--fail", "--noproxy", "*", url] for url in self.start_services(stack)]:
            while subprocess.run(command, capture_output=True).returncode != 0:
                if time.monotonic() > deadline:
                    raise RuntimeError(f"{command} fails after {START_TIMEOUT_S} s")
                time.sleep(0.5)
        load = start_process(stack, "load.log", "septet-bench", "run", WORKLOAD_PATH, "--network=net", rate_option)
        while "Running the workload" not in (log := Path("load.log").read_text()) or (
            self.fetch_note_count() <= self.min_note_count
        ):
            if load.poll() is not None:
                raise RuntimeError(f"the load did not start: {log}")
            time.sleep(1)
        self.min_note_count = self.fetch_note_count() - 1

    def fetch_resource(self, path: str) -> bytes:
        with urllib.request.urlopen(f"http://127.0.0.1:{self.base_port + 8}/v1/{path}") as response:
            return bytes(response.read())

    def fetch_note_count(self) -> int:
        return int(json.loads(self.fetch_resource("checkpoint"))["checkpoint"]["note_count"])

    def fetch_freeze_root(self) -> str:
        return str(json.loads(self.fetch_resource("checkpoint"))["checkpoint"]["freeze_root"])

    def fetch_note(self, position: int) -> Note:
        bucket = self.fetch_resource(f"buckets/0/0/{position}/{position + 1}")
        return Note(*struct.unpack_from("<5x Q Q 4x Q 32x 16s", bucket))

    def find_first_note(self, reference: str) -> Note:
        """Return the first leaf of the committed operation with a `reference` such as P1042-7F3A9C2B."""
        sequence = int(reference[1:].partition("-")[0])
        while self.fetch_note((note_count := self.fetch_note_count()) - 1).sequence < sequence:
            time.sleep(0.1)
        positions = range(self.min_note_count, note_count)
        index = bisect.bisect_left(positions, sequence, key=lambda position: self.fetch_note(position).sequence)
        return self.fetch_note(positions[index])

    def find_payment(self, reference: str) -> Payment:
        state = self.find_first_note(reference)
        # The version and the variant of an option precede the operation.
        operation = self.fetch_resource(f"operations/{state.sequence}")[2:]
        [anchor_time_ms] = struct.unpack_from("<Q", operation, ANCHOR_TIME_OFFSET)
        return Payment(state, self.fetch_note(state.position + 1), anchor_time_ms)

    def find_submitted_operation(self, submission: bytes) -> Payment:
        """Return the committed operation with the state nullifier of `submission`."""
        path, deadline = f"nullifiers/{submission[STATE_NULLIFIER_BYTES].hex()}", time.monotonic() + COMMIT_TIMEOUT_S
        while len(operation := self.fetch_resource(path)[2:]) <= KIND_OFFSET:
            if time.monotonic() > deadline:
                raise RuntimeError(f"{path} is unspent after {COMMIT_TIMEOUT_S} s")
            time.sleep(0.1)
        [sequence] = struct.unpack_from("<Q", operation, 1 + BODY_SIZES[operation[KIND_OFFSET]])
        return self.find_payment(f"P{sequence}")
