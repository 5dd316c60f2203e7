"""Rules for process exits, availability, commands' error codes and the result of `septet-bench`."""

from __future__ import annotations

import itertools
import re

from history import History
from ledger_format import Json
from ledger_rules import STALL_TIMEOUT_S
from recorder import get_error_code, reports_freeze, reports_interrupting_hold

WALLET_COMMANDS = ["init", "register", "sync", "history", "balance", "request", "pay", "receive", "restore"]
EXPECTED_WALLET_CODES = {None, "killed", "pending", "unavailable", "account_frozen", "partly_paid", "wallet_exists"}
EXPECTED_CONSOLE_CODES: dict[str, set[str]] = {
    "deposit": {"conflict"},
    "payout": {"already_paid_out", "conflict", "checker_approval_required", "not_found"},
    "approval": {"conflict", "not_found", "maker_review_required"},
    "proposal": set(),
    "holds": set(),
    "outcomes": {"not_found"},
    "order_state": {"not_found"},
    "order_result": {"conflict", "forbidden", "not_found"},
    "order_withdrawal": {"conflict", "ledger_rejected", "not_found"},
}
# `septet-bench` treats all banks as honest. Each pattern captures the bank that one of its violations is about.
BYZANTINE_EVIDENCE_PATTERNS = {
    "InvalidResponse": r"Submission \{ bank: Some\(BankId\((\d)\)\)",
    "WrongRejection": r"\w+ payment: Submission \{ bank: Some\(BankId\((\d)\)\)",
    "HonestBankBlamed": r"bank (\d)$",
}


def check_availability(history: History) -> None:
    for event in history.events["process_exit"]:
        # A failed preallocation is reported only when its segment is needed.
        had_full_disk = any(
            fault["name"] == "fill_disk" for fault in history.list_faults(event["end"] - 60, event["end"])
        )
        is_expected = (
            event.get("behavior")
            or event.get("has_full_disk")
            or event.get("is_documented_corruption")
            or (had_full_disk and "No space left" in event["log"][-200:])
        )
        history.require(
            is_expected,
            "process_exit",
            f"{event['name']} {event['exit_status']} {event['log'][-400:]}",
            event,
        )
    for event in history.events["ignored_sigterm"]:
        history.require(event.get("behavior"), "ignored_sigterm", event["name"], event)
    for event in history.events["readiness"]:
        history.require(not event["causes"], "not_ready", event["causes"], event)
    for event in history.events["shard_completion"]:
        history.require(event["is_complete"], "incomplete_shards", f"bank {event['bank']}: {event['report']}", event)
        if event["is_final"] and event["report"]:
            # Otherwise the run has not tested this bank's shard machines.
            history.require(event["report"]["sharded_key_count"], "unused_shards", f"bank {event['bank']}", event)
    for event in history.events["probe"]:
        message = f"banks {event['banks']}, order {event['order_id']}, {event['end'] - event['start']:.0f} s"
        history.require(
            event["is_complete"] and event["end"] - event["start"] < 75,
            "incomplete_with_five_banks",
            message,
            event,
        )
    for event in history.events["progress"]:
        duration_s = (
            min(event["end"], history.start_time + history.events["run_start"][0].get("duration_s", 1e9))
            - event["start"]
        )
        history.require(
            duration_s < STALL_TIMEOUT_S,
            "no_progress",
            f"banks {event['banks']} had no new entry for {duration_s:.0f} s",
            event,
        )
    for event in history.events["task_failure"]:
        history.require(False, "incomplete_work", event["message"][-500:], event)
    history.require(history.events["run_end"], "incomplete_work", "the record has no run_end event")


def is_refusal_justified(history: History, event: Json) -> bool:
    """Returns whether the console had a cause to answer `event` with `invalid_targets`."""
    order = event if "kind" in event else history.orders.get(event.get("order_id", ""), {})
    if order.get("kind") == "hold":
        return any(row["expiry_ms"] and row["expiry_ms"] / 1000 < event["end"] + 1 for row in order["rows"])
    if order.get("kind") == "balances":
        start, end = event["start"] - 2, event["end"] + 2
        sequences = history.get_entry_counts(start, end)
        return 0 in history.hold_model.list_held_amounts(order["wallets"][0], sequences, (start * 1000, end * 1000))
    return order.get("kind") in ("lift_hold", "seize")


def check_command_errors(history: History) -> None:
    for event in itertools.chain.from_iterable(history.events[name] for name in WALLET_COMMANDS):
        code, context = get_error_code(event["result"]), f"{event['wallet']} {event['type']}"
        # hold_rules.py checks each refusal of `pay`.
        is_expected = code in EXPECTED_WALLET_CODES or (event["type"], code) == ("pay", "insufficient_funds")
        history.require(is_expected, "unexpected_wallet_error", code and f"{context}: {event['result']}", event)
        is_ordered = reports_freeze(event["result"]) or reports_interrupting_hold(event["result"])
        if code in ("pending", "partly_paid", "unavailable") and not is_ordered:
            had_quorum = history.measure_quorum_time(event["start"], event["end"]) >= event["end"] - event["start"]
            history.require(not had_quorum, "wallet_failure_with_quorum", f"{context}: {event['result']}", event)
    for name, codes in EXPECTED_CONSOLE_CODES.items():
        for event in history.events[name]:
            code = get_error_code(event["result"])
            is_expected = code in {None, "unavailable", *codes} or (
                code == "unauthenticated" and history.has_ended_token(event)
            )
            is_expected |= code == "invalid_targets" and is_refusal_justified(history, event)
            if code == "unavailable" and "bank" in event and name != "order_result":
                has_own_fault = any(
                    event["bank"] in fault["banks"] for fault in history.list_faults(event["start"] - 20, event["end"])
                )
                has_restarted = any(
                    item["start"] < event["end"] and event["start"] < item["end"] + 20
                    for item in history.events["resolution"]
                )
                had_quorum = (
                    history.measure_quorum_time(event["start"] - 10, event["end"]) > event["end"] - event["start"] + 9.9
                )
                history.require(
                    has_own_fault or has_restarted or not had_quorum,
                    "console_failure_with_quorum",
                    f"{name} at bank {event['bank']}: {event['result']}",
                    event,
                )
            is_expected |= any(
                fault["name"] == "fill_disk" for fault in history.list_faults(event["start"] - 2, event["end"])
            )
            history.require(
                is_expected,
                "unexpected_console_error",
                code and f"{name} at bank {event.get('bank')}: {event['result']}",
                event,
            )
    for event in history.events["old_token"]:
        history.require(get_error_code(event["result"]), "token_survived_restore", f"bank {event['bank']}", event)
    for event in (
        history.events["console_restore"]
        + history.events["console_backup"]
        + history.events["operator"]
        + history.events["final_payouts"]
    ):
        history.require(
            not get_error_code(event["result"]),
            "failed_operator_command",
            f"{event['words'][:2]}: {event['result']}",
            event,
        )
    for event in history.events["log_check"]:
        is_expected = not get_error_code(event["result"]) or history.was_restored(event["bank"], 0, event["end"])
        history.require(is_expected, "false_audit_gap", f"bank {event['bank']}: {event['result']}")
    for event in history.events["key_status"]:
        history.require(
            event["result"].get("bad_dealers") == [] and not event["result"]["open_epoch"],
            "incomplete_resharing",
            event["result"],
        )


def is_byzantine_evidence(history: History, kind: str, evidence: str) -> bool:
    """Returns whether a violation that `septet-bench` reports is only a Byzantine bank's own answer or blame."""
    match = kind in BYZANTINE_EVIDENCE_PATTERNS and re.match(BYZANTINE_EVIDENCE_PATTERNS[kind], evidence)
    return int(match[1]) in history.byzantine_banks if match else False


def check_generator(history: History) -> None:
    for event in history.events["generator"]:
        # The log has the first occurrence of each kind of violation, and the report also has each bank's first.
        occurrences = re.findall(r"VIOLATION +\w+ (\w+)(?: \(\d+ times\): )?(.*)", event["log"])
        for violation in event.get("violations", []):
            kind = violation["rule"].title().replace("_", "")
            occurrences += [(kind, evidence) for evidence in violation["evidence"]]
        unexpected = [occurrence for occurrence in occurrences if not is_byzantine_evidence(history, *occurrence)]
        history.require(
            "Violations " in event["log"] and not unexpected, "generator_violation", unexpected or event["log"][-800:]
        )
