"""The state and the helpers that all rules share."""

from __future__ import annotations

import bisect
import itertools
from collections import Counter, defaultdict
from collections.abc import Iterable
from datetime import datetime
from decimal import Decimal
from typing import TYPE_CHECKING

import ledger_format
from ledger_format import BANKS, COURT, Json, parse_sequence
from recorder import get_error_code

if TYPE_CHECKING:
    from hold_model import HoldModel


def parse_amount(text: str) -> int:
    return int(Decimal(text) * 100)


def format_amount(minor_units: int) -> str:
    return f"{minor_units // 100}.{minor_units % 100:02}"


def parse_time_ms(text: str) -> int:
    return round(datetime.fromisoformat(text).timestamp() * 1000)


class RunningMaximum:
    """The greatest value that was observed up to a time."""

    def __init__(self, pairs: Iterable[tuple[float, int]]) -> None:
        pairs = sorted(pairs)
        self.times = [time for time, _ in pairs]
        self.values = list(itertools.accumulate((value for _, value in pairs), max))

    def get_value(self, time: float) -> int:
        index = bisect.bisect_right(self.times, time)
        return self.values[index - 1] if index else -1


class History:
    """The events of a record by type, the facts that rules derive from them, and the violations."""

    def __init__(self, events: dict[str, list[Json]], verifier: ledger_format.QuorumVerifier) -> None:
        self.events, self.verifier = events, verifier
        self.start_time: float = events["run_start"][0]["end"]
        self.intents: dict[str, Json] = {intent["memo"]: intent for intent in events["intent"]}
        self.accounts: dict[str, str] = {wallet["name"]: wallet["account_id"] for wallet in events["wallet"]}
        self.home_banks: dict[str, int] = {wallet["name"]: wallet["home_bank"] for wallet in events["wallet"]}
        self.orders: dict[str, Json] = {order["order_id"]: order for order in events["order"]}
        # The sequence number of each committed order.
        self.cutoffs: dict[str, int] = {}
        self.hold_model: HoldModel
        self.deposit_sequences = {event["result"]["sequence"] for event in self.list_successes("deposit")}
        self.byzantine_banks: set[int] = {
            bank for fault in events["fault_start"] if fault["name"] == "byzantine" for bank in fault["banks"]
        }
        # By rule name.
        self.violations: defaultdict[str, list[str]] = defaultdict(list)
        self.counts: Counter[str] = Counter()
        # By memo: the intent's sequence number, and when a client first observed it.
        self.commits: dict[str, int] = {}
        self.acknowledgement_times: dict[str, float] = {}
        # By sequence number. `ledger` has the body hash of a payment, and None for another operation.
        self.ledger: dict[int, str | None] = {}
        self.bodies: dict[int, str] = {}
        self.commit_times_ms: dict[int, int] = {}
        # Sequence numbers by body hash, and by the first 16 bytes of a nullifier.
        self.sequences: dict[str | None, int] = {}
        self.spenders: dict[str, int] = {}
        # By height, and by bank.
        self.checkpoints: dict[int, ledger_format.CertifiedCheckpoint] = {}
        self.served_entry_counts: dict[int, RunningMaximum] = {}

    def require(self, condition: object, rule: str, message: object, event: Json | None = None) -> None:
        self.counts[rule] += 1
        if not condition:
            self.violations[rule].append(
                (f"at {event['end'] - self.start_time:.1f} s: " if event else "") + str(message)[:900]
            )

    def list_successes(self, event_type: str) -> list[Json]:
        return [event for event in self.events[event_type] if not get_error_code(event["result"])]

    def list_faults(self, start: float, end: float) -> list[Json]:
        return [fault for fault in self.events["fault"] if fault["start"] <= end and start <= fault["end"]]

    def list_service_faults(self, start: float, end: float) -> list[Json]:
        faults = [fault for fault in self.events["service_fault"] if fault["start"] <= end and start <= fault["end"]]
        return sorted(faults, key=lambda fault: fault["start"])

    def get_entry_counts(self, start: float, end: float) -> tuple[int, int]:
        """Returns the greatest entry count that any bank had served by each of the two times."""
        first, last = (max(item.get_value(time) for item in self.served_entry_counts.values()) for time in (start, end))
        return first, last

    def is_seizure_row(self, wallet: str, row: Json) -> bool:
        """Returns whether `row` of the history of `wallet` is a burn, or the proceeds of a seizure."""
        is_proceeds = row["kind"] == "deposit" and parse_sequence(row["reference"]) not in self.deposit_sequences
        return bool(row["kind"] == "seizure" or (wallet == COURT and is_proceeds))

    def is_byzantine(self, event: Json) -> bool:
        return any(
            fault["name"] == "byzantine" and event["bank"] in fault["banks"]
            for fault in self.list_faults(event["start"], event["end"])
        )

    def was_restored(self, bank: int, start: float, end: float) -> bool:
        return any(
            event["bank"] == bank and start <= event["end"] <= end
            for event in self.events["console_restore"] + self.events["succession"]
        )

    def has_ended_token(self, event: Json) -> bool:
        """Returns whether a restore or a successor had ended the bank's tokens, and no new ones had been issued."""
        times = [
            item["end"]
            for item in self.events["officers_provisioned"]
            if item["bank"] == event["bank"] and item["end"] < event["start"]
        ]
        return self.was_restored(event["bank"], max(times, default=0), event["end"])

    def measure_quorum_time(self, start: float, end: float) -> float:
        """Returns the longest time within start..end in which at most two banks were faulty or recovering."""
        ready_times = sorted(
            event["end"]
            for event in self.events["readiness"]
            if not event["causes"] and set(event["banks"]) <= set(BANKS)
        )
        intervals = [
            (
                fault["start"],
                min([fault["end"] + 10] + ready_times[bisect.bisect(ready_times, fault["end"]) :][:1]),
                fault["banks"],
            )
            for fault in self.list_faults(start - 10, end)
        ]
        longest_s, quorum_start = 0.0, start
        for left, right in itertools.pairwise(
            sorted({start, end} | {time for item in intervals for time in item[:2] if start < time < end})
        ):
            if len({bank for first, last, banks in intervals if first < right and left < last for bank in banks}) > 2:
                quorum_start = right
            longest_s = max(longest_s, right - quorum_start)
        return longest_s

    def check_checkpoint(self, checkpoint: ledger_format.CertifiedCheckpoint, event: Json) -> None:
        self.require(self.verifier.has_quorum(checkpoint), "invalid_quorum", f"height {checkpoint.height}", event)
        first = self.checkpoints.setdefault(checkpoint.height, checkpoint)
        self.require(
            first.encoding == checkpoint.encoding,
            "conflicting_checkpoints",
            f"height {checkpoint.height}",
            event,
        )
        for last in self.verifier.last_checkpoints[checkpoint.epoch : checkpoint.epoch + 1]:
            self.require(
                checkpoint.height <= last.height, "certified_beyond_epoch", f"height {checkpoint.height}", event
            )

    def check_certificate(self, text: str, body_hash: str | None, event: Json) -> int:
        certificate = ledger_format.decode_certificate_file(text)
        self.check_checkpoint(certificate.checkpoint, event)
        is_valid = certificate.has_valid_path() and certificate.operation_hash.hex() == body_hash
        self.require(is_valid, "invalid_path", f"sequence {certificate.sequence}", event)
        self.commit_times_ms[certificate.sequence] = certificate.time_ms
        return certificate.sequence

    def record_commit(self, memo: str, reference: str, event: Json) -> None:
        """Requires that all observations of an intent name one ledger entry, which the final ledger contains."""
        sequence, intent = parse_sequence(reference), self.intents[memo]
        first = self.commits.setdefault(memo, sequence)
        rule = "deposited_twice" if intent["kind"] == "deposit" else "paid_twice"
        self.require(
            first == sequence,
            rule,
            f"{intent['kind']} {memo} of {intent['payer']} has sequences {first} and {sequence}",
            event,
        )
        if intent["kind"] != "deposit" and self.ledger:
            is_present = (self.ledger.get(sequence) or "").upper().startswith(reference.split("-")[1].upper())
            self.require(is_present, "lost_payment", f"{memo} {reference}", event)
        self.acknowledgement_times[memo] = min(event["end"], self.acknowledgement_times.get(memo, float("inf")))
