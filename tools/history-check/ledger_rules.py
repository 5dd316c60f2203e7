"""Rules for the banks' ledgers, checkpoints and answers to submissions."""

from __future__ import annotations

import itertools
import struct
from collections import defaultdict

import ledger_format
from history import History, RunningMaximum
from ledger_format import BANKS, Json, parse_sequence

# Certificates that were complete before a quorum was lost can still be published for this long.
QUORUM_LOSS_MARGIN_S = 1.5
STALL_TIMEOUT_S = 20


def check_ledger(history: History) -> None:
    for read in history.events["final_read"]:
        sequence, context = read["sequence"], f"bank {read['bank']}, sequence {read['sequence']}"
        history.require(read["status"] == 200, "unreadable_ledger", f"{context}: {read['status']}")
        if read["status"] == 200:
            body_hash = read.get("body_hash")
            history.require(history.ledger.setdefault(sequence, body_hash) == body_hash, "divergent_ledgers", context)
            for nullifier in read.get("nullifiers", ()):
                history.require(history.spenders.setdefault(nullifier, sequence) == sequence, "double_spend", context)
            if "certificate" in read:
                history.require(
                    history.check_certificate(read["certificate"], body_hash, read) == sequence,
                    "invalid_path",
                    context,
                )
                history.bodies[sequence] = read["body"]
    history.sequences = {body_hash: sequence for sequence, body_hash in history.ledger.items()}


def check_polls(history: History) -> None:
    polls_by_url: defaultdict[str, list[Json]] = defaultdict(list)
    entry_counts: defaultdict[int, list[tuple[float, int]]] = defaultdict(list)
    answers: list[tuple[float, int]] = []
    for event in sorted(history.events["poll"] + history.events["lookup"], key=lambda event: event["start"]):
        polls_by_url[event["url"]].append(event)
    first_answers = []
    for url, events in polls_by_url.items():
        checkpoint, height, entry_count = None, 0, 0
        start_times = [
            item["end"]
            for item in history.events["process_start"]
            if (item["bank"], item["role"]) == (events[0]["bank"], "validator")
        ]
        for event in events:
            if "checkpoint" in event:
                try:
                    checkpoint = ledger_format.decode_checkpoint(bytes.fromhex(event["checkpoint"]))
                except (IndexError, struct.error):
                    history.require(history.is_byzantine(event), "malformed_answer", url, event)
                if checkpoint and (not history.is_byzantine(event) or history.verifier.has_quorum(checkpoint)):
                    history.check_checkpoint(checkpoint, event)
            if event["status"] != 200 or history.is_byzantine(event):
                continue
            if event["type"] == "lookup":
                history.require(
                    event["is_present"] or parse_sequence(event["reference"]) >= entry_count,
                    "regressed_lookup",
                    f"{url} lacks {event['reference']} after entry_count {entry_count}",
                    event,
                )
                continue
            assert checkpoint, f"{url} answered a poll, but has served no checkpoint"
            history.require(
                checkpoint.height >= height,
                "regressed_height",
                f"{url} served {checkpoint.height} after {height}",
                event,
            )
            height, entry_count = max(height, checkpoint.height), max(entry_count, checkpoint.entry_count)
            answers.append((event["end"], checkpoint.height))
            entry_counts[event["bank"]].append((event["end"], entry_count))
            while start_times and start_times[0] < event["start"]:
                first_answers.append((start_times.pop(0), checkpoint.height, event))
    heights = RunningMaximum(answers)
    history.served_entry_counts = {bank: RunningMaximum(entry_counts[bank]) for bank in BANKS}
    for start_time, height, event in first_answers:
        expected = heights.get_value(start_time)
        history.require(
            height >= expected,
            "stale_after_restart",
            f"{event['url']} served {height}, expected {expected}",
            event,
        )
    for earlier, later in itertools.pairwise(history.checkpoints[height] for height in sorted(history.checkpoints)):
        is_ordered = (
            earlier.entry_count <= later.entry_count
            and earlier.time_ms < later.time_ms
            and earlier.epoch <= later.epoch
        )
        history.require(is_ordered, "decreasing_checkpoint", f"height {later.height}")
        if later.height == earlier.height + 1:
            history.require(later.previous_hash == earlier.digest, "broken_hash_chain", f"height {later.height}")
    for fault in history.events["fault"]:
        if fault["prevents_quorum"]:
            late = [
                item.height
                for item in history.checkpoints.values()
                if fault["start"] + QUORUM_LOSS_MARGIN_S < item.time_ms / 1000
                and item.height <= heights.get_value(fault["end"])
            ]
            history.require(not late, "commit_without_quorum", f"heights {late[:5]}", fault)
    progress = RunningMaximum(pair for pairs in entry_counts.values() for pair in pairs)
    end_time = (history.events["load_end"] or history.events["poll"])[-1]["end"]
    times = [
        time
        for time, (old, new) in zip(progress.times[1:], itertools.pairwise(progress.values), strict=False)
        if new > old and time < end_time
    ]
    for start, end in itertools.pairwise(times + [end_time]):
        is_waiting = end - start > STALL_TIMEOUT_S and any(
            start < event["start"] < end and event["status"] in (202, 503) for event in history.events["submission"]
        )
        history.require(
            not is_waiting or history.measure_quorum_time(start, end) < STALL_TIMEOUT_S,
            "stall",
            f"no entry for {end - start:.0f} s",
            {"end": start},
        )


def check_submissions(history: History) -> None:
    bodies = {
        memo: body
        for memo, intent in history.intents.items()
        if intent["kind"] == "captured" and (body := ledger_format.extract_body(bytes.fromhex(intent["payment"])))
    }
    load_end_time = (history.events["load_end"] or history.events["poll"])[-1]["end"]
    hashes = {memo: ledger_format.hash_body(body).hex() for memo, body in bodies.items()}
    history.commits |= {
        memo: history.sequences[body_hash] for memo, body_hash in hashes.items() if body_hash in history.sequences
    }
    for event in history.events["submission"]:
        memo, code = event["memo"], event["code"]
        context = f"bank {event['bank']} answered {event['status']} {code} for {memo}"
        if history.is_byzantine(event):
            continue
        if event["status"] == 200:
            history.record_commit(
                memo, f"P{history.check_certificate(event['certificate'], hashes[memo], event)}-{hashes[memo]}", event
            )
        elif event["status"] in (409, 422):
            entry_count = history.served_entry_counts[event["bank"]].get_value(event["start"])
            history.require(
                history.commits.get(memo, entry_count) >= entry_count,
                "committed_payment_rejected",
                context,
                event,
            )
            spenders = {history.spenders.get(item[:16].hex()) for item in ledger_format.list_nullifiers(bodies[memo])}
            is_justified = (
                spenders - {None, history.commits.get(memo)}
                if code == "spent_nullifier"
                else code in ("stale_freeze_root", "unknown_anchor")
            )
            history.require(is_justified, "wrong_rejection", context, event)
        elif isinstance(event["status"], int):
            history.require(event["status"] in (202, 408, 429, 503), "unexpected_status", context, event)
        if event["start"] > load_end_time:
            history.require(
                event["status"] in ((200,) if memo in history.commits else (409,)),
                "unanswered_resubmission",
                context,
                event,
            )
