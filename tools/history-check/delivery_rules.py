"""Rules for the delivery of payments: each committed payment reaches its payee, once, without a scan of the ledger."""

from __future__ import annotations

import itertools
from collections import Counter

from history import History, parse_amount
from ledger_format import HOSTS, Json, parse_sequence

# A payee looks a notice up 15 s after its anchor, and after a random delay of up to 4.5 s.
DELIVERY_TIMEOUT_S = 30
# A service that has been started again is ready after this time.
RECOVERY_S = 5


def is_reachable(history: History, host: str, start: float, end: float) -> bool:
    """Returns whether `host` and at least one relay worked from `start` to `end`."""
    faults = history.list_service_faults(start - RECOVERY_S, end)
    relay_faults = [fault for fault in faults if fault["service"] not in HOSTS]
    return all(fault["service"] != host for fault in faults) and not any(
        first["service"] != second["service"] and second["start"] < first["end"] + RECOVERY_S
        for first, second in itertools.combinations(relay_faults, 2)
    )


def is_delivery_due(history: History, intent: Json, sync: Json) -> bool:
    """Returns whether one host has stored the payment of `intent` in time, has kept it, and has answered `sync`."""
    start: float = intent.get("start") or intent["end"]
    commit_time = history.commit_times_ms[history.commits[intent["memo"]]] / 1000
    # The intervals between the lookups of a notice double, so the next can follow after as long as the commit took.
    due_time = commit_time + max(commit_time - start, 0) + DELIVERY_TIMEOUT_S
    erased_hosts = {
        fault["service"] for fault in history.list_service_faults(start, sync["end"]) if fault["name"] == "erase"
    }
    return due_time < sync["sync_start"] and any(
        is_reachable(history, host, start, commit_time + RECOVERY_S)
        and is_reachable(history, host, sync["sync_start"], sync["end"])
        for host in set(HOSTS) - erased_hosts
    )


def check_deliveries(history: History) -> None:
    payments = [intent for memo in history.commits if (intent := history.intents[memo])["payer"] and intent["payee"]]
    for sync in history.list_successes("history"):
        name = sync["wallet"]
        counts = Counter(parse_sequence(row["reference"]) for row in sync["result"] if parse_amount(row["amount"]) > 0)
        for intent in payments:
            if intent["payee"] == name:
                sequence = history.commits[intent["memo"]]
                context = f"{intent['kind']} {intent['memo']} at sequence {sequence}, in the history of {name}"
                history.require(counts[sequence] <= 1, "delivered_twice", context, sync)
                if sequence in history.commit_times_ms and is_delivery_due(history, intent, sync):
                    history.require(counts[sequence], "undelivered_payment", context, sync)
