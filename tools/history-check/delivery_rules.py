"""Rules for the delivery of payments: each committed payment reaches its payee, once, without a scan of the ledger."""

from __future__ import annotations

import itertools
from collections import Counter

from history import History, parse_amount, parse_time_ms
from ledger_format import HOSTS, Json, parse_sequence
from service_faults import DATA_LOSSES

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
    # A sync looks up every open notice, so it has each announced payment up to the time that its balance shows.
    is_earlier = commit_time < min(sync["sync_start"], parse_time_ms(sync["balance"]["synced_time"]) / 1000)
    erased_hosts = {
        fault["service"] for fault in history.list_service_faults(start, sync["end"]) if fault["name"] in DATA_LOSSES
    }
    return is_earlier and any(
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


def list_retained_events(history: History, event_type: str) -> list[Json]:
    """Returns the requests or imports of committed payments that no restore has removed before the `full` read."""
    syncs = {sync["wallet"]: sync for sync in history.list_successes("history") if sync["stage"] == "full"}
    return [
        event
        for event in history.list_successes(event_type)
        if event["memo"] in history.commits
        and (sync := syncs.get(event["wallet"]))
        and not any(
            item["wallet"] == event["wallet"] and event["start"] < item["end"] < sync["end"]
            for item in history.events["wallet_replacement"]
        )
    ]


def check_final_reads(history: History) -> None:
    """Checks the reads that precede the final scan, which no fault of a relay or a host excuses."""
    sequences = {
        (sync["wallet"], sync["stage"]): {parse_sequence(row["reference"]) for row in sync["result"]}
        for sync in history.list_successes("history")
    }
    for event_type, rule in ("request", "requested_payment_not_found"), ("receive", "imported_payment_not_found"):
        for event in list_retained_events(history, event_type):
            is_found = history.commits[event["memo"]] in sequences[event["wallet"], "full"]
            history.require(is_found, rule, f"{event['memo']} of {event['wallet']}", event)
    for name in history.accounts:
        lost = sequences.get((name, "full"), set()) - sequences.get((name, "restored"), set())
        history.require(not lost, "payment_lost_by_restore", f"{name} lacks the entries {sorted(lost)}")
