"""Seven local banks under load, and their public ledger."""

import bisect
import json
import struct
import subprocess
import time
import urllib.request
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

WORKLOAD_PATH = Path(__file__).resolve().with_name("workload.toml")
START_TIMEOUT_S = 120
COMMIT_TIMEOUT_S = 30
# Every wallet downloads this many outputs from position 0, and treats only a longer ledger as large.
SCANNED_NOTE_COUNT = 65_536
# In a committed payment, after the version, two variant bytes, the ledger id and the circuit version.
ANCHOR_TIME_OFFSET = 36
# In a submission, after the version, the ledger id, the circuit version, the anchor and the freeze root.
FIRST_NULLIFIER_BYTES = slice(106, 138)
# In the status of a spent nullifier, after the version, two variant bytes and the payment's body.
SEQUENCE_OFFSET = 821


@dataclass(frozen=True)
class Note:
    position: int
    sequence: int
    time_ms: int
    tag: bytes


@dataclass(frozen=True)
class Payment:
    change: Note
    output: Note
    anchor_time_ms: int


def start_process(stack: ExitStack, log_name: str, *arguments: object) -> subprocess.Popen[bytes]:
    with open(log_name, "ab") as log:
        process = stack.enter_context(subprocess.Popen(list(map(str, arguments)), stdout=log, stderr=log))
    stack.callback(process.terminate)
    return process


@dataclass(frozen=True)
class Network:
    base_port: int
    # The factor for the workload's 3,000 payments/s.
    rate_scale: float

    def start_processes(self, stack: ExitStack) -> None:
        """Start the banks and the load in the working directory. Closing `stack` ends them."""
        rate_option = f"--rate-scale={self.rate_scale}"
        options = ["--directory=net", f"--base-port={self.base_port}", rate_option, *["--bank=127.0.0.1"] * 7]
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
        load = start_process(stack, "load.log", "septet-bench", "run", WORKLOAD_PATH, "--network=net", rate_option)
        while "Running the workload" not in (log := Path("load.log").read_text()) or (
            self.fetch_note_count() <= SCANNED_NOTE_COUNT
        ):
            if load.poll() is not None:
                raise RuntimeError(f"the load did not start: {log}")
            time.sleep(1)

    def get_wallet_port(self, bank: int) -> int:
        return self.base_port + 10 * bank - 2

    def fetch_resource(self, path: str) -> bytes:
        with urllib.request.urlopen(f"http://127.0.0.1:{self.get_wallet_port(1)}/v1/{path}") as response:
            return bytes(response.read())

    def fetch_note_count(self) -> int:
        return int(json.loads(self.fetch_resource("checkpoint"))["checkpoint"]["note_count"])

    def fetch_freeze_root(self) -> str:
        return str(json.loads(self.fetch_resource("checkpoint"))["checkpoint"]["freeze_root"])

    def fetch_note(self, position: int) -> Note:
        bucket = self.fetch_resource(f"buckets/0/0/{position}/{position + 1}")
        return Note(*struct.unpack_from("<5x Q Q 4x Q 32x 16s", bucket))

    def find_first_note(self, reference: str) -> Note:
        """Return the first output of the committed operation with a `reference` such as P1042-7F3A9C2B."""
        sequence = int(reference[1:].partition("-")[0])
        while self.fetch_note((note_count := self.fetch_note_count()) - 1).sequence < sequence:
            time.sleep(0.1)
        positions = range(SCANNED_NOTE_COUNT, note_count)
        index = bisect.bisect_left(positions, sequence, key=lambda position: self.fetch_note(position).sequence)
        return self.fetch_note(positions[index])

    def find_payment(self, reference: str) -> Payment:
        change = self.find_first_note(reference)
        operation = self.fetch_resource(f"operations/{change.sequence}")
        [anchor_time_ms] = struct.unpack_from("<Q", operation, ANCHOR_TIME_OFFSET)
        return Payment(change, self.fetch_note(change.position + 1), anchor_time_ms)

    def find_submitted_payment(self, submission: bytes) -> Payment:
        """Return the committed payment with the first nullifier of `submission`. No command lists merges."""
        path, deadline = f"nullifiers/{submission[FIRST_NULLIFIER_BYTES].hex()}", time.monotonic() + COMMIT_TIMEOUT_S
        while len(status := self.fetch_resource(path)) < SEQUENCE_OFFSET:
            if time.monotonic() > deadline:
                raise RuntimeError(f"{path} is unspent after {COMMIT_TIMEOUT_S} s")
            time.sleep(0.1)
        [sequence] = struct.unpack_from("<Q", status, SEQUENCE_OFFSET)
        payment = self.find_payment(f"P{sequence}")
        if payment.change.tag not in status:
            raise RuntimeError(f"entry {sequence} is not the payment of {path}")
        return payment
