#!/usr/bin/env python3
"""Checks the record of run_treasury_check.py, and that each rule detects a seeded violation."""

from __future__ import annotations

import json
import re
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

from ledger_format import Json


def select_events(events: list[Json], event_type: str) -> list[Json]:
    return [event for event in events if event["type"] == event_type and "error" not in event.get("result", {})]


def list_violations(events: list[Json]) -> Iterator[tuple[str, object]]:
    feed = [item for page in select_events(events, "final_feed") for item in page["result"]["events"]]
    outcomes = Counter(event["reference"] for event in select_events(events, "money_sent"))
    outcomes.update(item["reference"] for item in feed if item["kind"] == "return")
    for event in select_events(events, "withdraw"):
        if (outcome_count := outcomes[event["result"]["reference"]]) != 1:
            yield "paid_twice" if outcome_count else "never_paid", event["result"]["reference"]

    files = defaultdict(set)
    for event in select_events(events, "payout_file"):
        files[re.findall("<MsgId>(.*?)<", event["result"]["file"])[0]].add(event["result"]["file"])
    yield from (("changed_file", message_id) for message_id, contents in files.items() if len(contents) > 1)

    # The amount identifies a deposit, whose reference a restore can lose.
    credits = Counter(item["amount"] for item in feed if item["kind"] == "deposit")
    yield from (("deposited_twice", amount) for amount, credit_count in credits.items() if credit_count > 1)
    deposits = [deposit for event in select_events(events, "batch") for deposit in event["result"]["deposits"]]
    yield from (("lost_deposit", deposit) for deposit in deposits if not credits[deposit["amount"]])
    reported_amount = sum(deposit["amount"] for deposit in deposits if not deposit["is_repeat"])

    transfers, decisions = defaultdict(set), defaultdict(set)
    for event in select_events(events, "decision"):
        transfers[event["number"]].add(json.dumps(event["transfer"], sort_keys=True))
        decisions[event["number"]].add(event["decision"])
        if event["transfer"]["kind"] == "deposit_batch" and event["decision"] == "approve":
            reported_amount += event["result"]["credited_amount"]
    yield from (("reused_request_number", number) for number, items in transfers.items() if len(items) > 1)
    yield from (("approved_and_rejected", number) for number, items in decisions.items() if len(items) > 1)
    (start,) = select_events(events, "run_start")
    if reported_amount > sum(credits.elements()) - start["initial_amount"]:
        yield "overstated_credit", reported_amount
    yield from (("incomplete_work", event["message"]) for event in select_events(events, "task_failure"))


def create_seeded_events(events: list[Json]) -> dict[str, Json]:
    """Returns for each rule an event whose addition must violate it."""
    download, decision = (select_events(events, event_type)[0] for event_type in ("payout_file", "decision"))
    opposite = {"decision": "reject" if decision["decision"] == "approve" else "approve"}
    return {
        "paid_twice": select_events(events, "money_sent")[0],
        "never_paid": {"type": "withdraw", "result": {"reference": "P0-00000000"}},
        "changed_file": download | {"result": {"file": download["result"]["file"].replace("EndToEndId>P", "")}},
        "deposited_twice": select_events(events, "final_feed")[0],
        "lost_deposit": {"type": "batch", "result": {"deposits": [{"amount": 0, "is_repeat": True}]}},
        "overstated_credit": {"type": "batch", "result": {"deposits": [{"amount": 2**62, "is_repeat": False}]}},
        "reused_request_number": decision | {"transfer": decision["transfer"] | {"amount": 0}},
        "approved_and_rejected": decision | opposite | {"result": {"credited_amount": 0}},
        "incomplete_work": {"type": "task_failure", "message": "seeded"},
    }


def check_record(path: Path) -> int:
    """Prints the violations, and returns the exit status."""
    events = [json.loads(line) for line in path.read_text().splitlines()]
    violations = list(list_violations(events))
    for rule, event in create_seeded_events(events).items():
        if not any(found[0] == rule and found not in violations for found in list_violations([*events, event])):
            violations.append(("undetected_seeded_violation", rule))
    for rule, subject in violations:
        print(f"VIOLATION {rule}: {subject}")
    counts = {name: len(select_events(events, name)) for name in ("withdraw", "payout_file", "decision", "fault")}
    print(f"{len(violations)} violations; successful events: {counts}")
    return int(bool(violations))


if __name__ == "__main__":
    sys.exit(check_record(Path(sys.argv[1])))
