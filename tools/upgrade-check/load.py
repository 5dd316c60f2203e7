"""Background load from `septet-bench`, and the certificates that the generator of 0.3.0 has recorded."""

import io
import struct
import threading
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from network import Processes, Release

WORKLOAD = """\
seed = 1
wallet_count = 10_000
preloaded_nullifier_count = 100_000
preloaded_payment_count = 0
round_trip_ms = 0
retry_timeout_ms = 2_000
deadline_ms = 60_000
phase = [{{ duration_s = {duration_s}, rate_per_s = {rate_per_s}, arrival = "poisson" }}]
{extra_keys}

[traffic]
payer_zipf_exponent = 0.7
payee_zipf_exponent = 1.1
amount_median = 2_000
amount_sigma = 1.0
entry_bank_weights = [1, 1, 1, 1, 1, 1, 1]
duplicate_fraction = 0.01
double_spend_fraction = 0
invalid_proof_fraction = 0
"""
HISTORY_FORMAT_VERSION = 2
# The variants of a submission's response. Those between these two contain a string.
CERTIFIED, DISCONNECTED = 0, 4


def write_workload(name: str, duration_s: int, rate_per_s: int, extra_keys: str = "") -> str:
    path = Path(f"{name}.toml")
    path.write_text(WORKLOAD.format(duration_s=duration_s, rate_per_s=rate_per_s, extra_keys=extra_keys))
    return str(path)


class Generator(threading.Thread):
    """Repeats a workload until `stop_after_run`. Run N writes `NAME-N.history` and `NAME-N.report`."""

    def __init__(self, processes: Processes, release: Release, name: str, workload: str, *options: object) -> None:
        super().__init__(name=name, daemon=True)
        self.processes, self.is_last_run = processes, False
        self.words = [release.bench, "run", workload, *options]
        self.runs: list[str] = []
        self.start()

    def run(self) -> None:
        while not (self.is_last_run and self.runs):
            name = f"{self.name}-{len(self.runs)}"
            self.runs.append(name)
            outputs = ["--history", f"{name}.history", "--report", f"{name}.report"]
            self.processes.start_process(name, *self.words, *outputs).wait()
            del self.processes.children[name]
            if not Path(f"{name}.history").stat().st_size:
                return

    def stop_after_run(self) -> None:
        self.is_last_run = True
        self.join()


@dataclass(frozen=True, order=True)
class Settlement:
    received_us: int
    arrival_us: int
    sequence: int
    body_hash: bytes


def read_settlements(path: str) -> tuple[list[Settlement], int]:
    """Returns the first certificate of each payment in a history of 0.3.0, and the number of payments without one."""
    stream = io.BytesIO(Path(path).read_bytes())

    def read_fields(layout: str) -> tuple[Any, ...]:
        return struct.unpack("<" + layout, stream.read(struct.calcsize("<" + layout)))

    version, assignment_size = read_fields("BI")
    if version != HISTORY_FORMAT_VERSION:
        raise ValueError(f"{path} has format version {version}, expected {HISTORY_FORMAT_VERSION}")
    # The history count and three times precede the payments.
    (payment_count,) = read_fields(f"{assignment_size}x28xI")
    settlements = []
    for _ in range(payment_count):
        # The skipped fields are the kind, the source, the plaintext, two nullifiers and the anchor's time.
        arrival_us, submission_count = read_fields("2xQ144xI")
        certified = []
        for _ in range(submission_count):
            (has_bank,) = read_fields("B")
            body_hash, received_us, response = read_fields(f"{has_bank}x32s8xQB")
            if response == CERTIFIED:
                certified.append(Settlement(received_us, arrival_us, read_fields("Q")[0], body_hash))
            elif response < DISCONNECTED:
                stream.read(read_fields("I")[0])
        settlements += sorted(certified)[:1]
    return sorted(settlements), payment_count - len(settlements)
