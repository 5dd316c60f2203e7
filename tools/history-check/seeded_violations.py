"""Alterations of a record, each of which must violate one rule.

Each function gets a copy of the events of one type, and the checked history of the unaltered record.
"""

from __future__ import annotations

from collections.abc import Callable

import delivery_rules
from history import History
from ledger_format import Json
from recorder import get_error_code

Alteration = Callable[[list[Json], History], None]

SEEDED_VIOLATIONS: dict[str, tuple[str, Alteration]] = {}


def register_violation(rule_name: str, event_type: str) -> Callable[[Alteration], None]:
    return lambda function: SEEDED_VIOLATIONS.update({rule_name: (event_type, function)})


def find_success(events: list[Json], condition: Callable[[Json], object] = lambda event: True) -> Json:
    return next(event for event in reversed(events) if not get_error_code(event["result"]) and condition(event))


def flip_bit(text: str, byte_offset: int) -> str:
    data = bytearray.fromhex(text)
    data[byte_offset] ^= 1
    return data.hex()


@register_violation("invalid_quorum", "pay")
def corrupt_signature(events: list[Json], _: History) -> None:
    result = find_success(events, lambda event: "certificate" in event["result"])["result"]
    result["certificate"] = flip_bit(result["certificate"], -20)


@register_violation("lost_payment", "final_read")
def remove_payment_everywhere(events: list[Json], _: History) -> None:
    sequence = next(event["sequence"] for event in events if "certificate" in event)
    events[:] = [event for event in events if event["sequence"] != sequence]


@register_violation("divergent_ledgers", "final_read")
def remove_payment_at_one_bank(events: list[Json], _: History) -> None:
    event = next(event for event in events if "certificate" in event)
    del event["certificate"], event["body_hash"]


@register_violation("double_spend", "final_read")
def repeat_nullifier(events: list[Json], _: History) -> None:
    payments = [event for event in events if "nullifiers" in event]
    payments[-1]["nullifiers"][1] = payments[0]["nullifiers"][0]


@register_violation("conflicting_checkpoints", "poll")
def fork_checkpoint(events: list[Json], _: History) -> None:
    event = next(event for event in events if "checkpoint" in event)
    events.append(event | {"checkpoint": flip_bit(event["checkpoint"], 100)})


@register_violation("regressed_height", "poll")
def serve_old_checkpoint(events: list[Json], _: History) -> None:
    polls = [event for event in events if "checkpoint" in event]
    polls[-1]["checkpoint"] = polls[0]["checkpoint"]


@register_violation("commit_without_quorum", "fault")
def claim_lost_quorum(events: list[Json], history: History) -> None:
    events.append(
        {
            "name": "split",
            "banks": [],
            "prevents_quorum": True,
            "start": history.start_time,
            "end": history.events["run_end"][0]["end"],
        }
    )


@register_violation("real_time_order", "pay")
def delay_first_payment(events: list[Json], _: History) -> None:
    memos = next(event["memos"] for event in events if not get_error_code(event["result"]))
    next(event for event in events if event["memos"] == memos)["start"] = events[-1]["end"]


@register_violation("paid_twice", "pay")
def pay_intent_twice(events: list[Json], _: History) -> None:
    event = find_success(events, lambda event: "reference" in event["result"])
    events.append(event | {"result": event["result"] | {"reference": "P1-00000000"}})


@register_violation("deposited_twice", "deposit")
def deposit_reference_twice(events: list[Json], _: History) -> None:
    event = find_success(events)
    events.append(event | {"result": event["result"] | {"sequence": 1}})


@register_violation("paid_out_twice", "payout")
def pay_out_twice(events: list[Json], _: History) -> None:
    events.append(find_success(events, lambda event: "finding" not in event))


@register_violation("supply_changed", "history")
def add_one_cent(events: list[Json], _: History) -> None:
    find_success(events, lambda event: event["stage"] == "emptied")["balance"]["pending"] = "0.01"


@register_violation("missing_history_row", "history")
def drop_history_row(events: list[Json], _: History) -> None:
    event = find_success(events, lambda event: not event["stage"])
    event["result"] = [row for row in event["result"] if row["kind"] != "deposit"]


@register_violation("unsettled_wallet", "history")
def leave_payment_pending_until_scan(events: list[Json], _: History) -> None:
    find_success(events, lambda event: event["stage"] == "restored")["balance"]["pending_count"] = 1


@register_violation("unexpected_wallet_error", "sync")
def refuse_sync_for_funds(events: list[Json], _: History) -> None:
    events.append(find_success(events) | {"result": {"error": {"code": "insufficient_funds"}}})


@register_violation("undelivered_payment", "history")
def drop_received_payments(events: list[Json], _: History) -> None:
    for event in events:
        if not get_error_code(event["result"]) and not event["is_final"]:
            event["result"] = [row for row in event["result"] if row["kind"] != "received"]


@register_violation("delivered_twice", "history")
def repeat_received_payment(events: list[Json], _: History) -> None:
    rows = find_success(events, lambda event: any(row["kind"] == "received" for row in event["result"]))["result"]
    rows.append(next(row for row in rows if row["kind"] == "received"))


@register_violation("committed_payment_rejected", "submission")
def reject_committed_payment(events: list[Json], history: History) -> None:
    event, time = (
        next(event for event in events if event["memo"] in history.commits),
        history.events["run_end"][0]["end"],
    )
    events.append(event | {"status": 409, "code": "stale_freeze_root", "start": time, "end": time})


@register_violation("payment_after_freeze", "order")
def omit_unfreezes(events: list[Json], history: History) -> None:
    next(event for event in events if event["kind"] == "freeze")["wallets"] = list(history.accounts)
    for event in events:
        if event["kind"] == "unfreeze":
            event["targets"] = ["another order"]


@register_violation("cutoff_mismatch", "order_state")
def shift_cutoff(events: list[Json], _: History) -> None:
    find_success(events, lambda event: event["result"]["order"]["sequence"])["result"]["order"]["sequence"] += 1


@register_violation("effect_without_five_approvals", "approval")
def omit_approvals(events: list[Json], _: History) -> None:
    events[:] = [event for event in events if event["bank"] > 3]


@register_violation("wrong_order_result", "order_result")
def alter_revealed_amount(events: list[Json], _: History) -> None:
    find_success(events, lambda event: "amount" in event["result"].get("items", [{}])[0])["result"]["items"][0][
        "amount"
    ] += 1


@register_violation("result_at_other_bank", "order_result")
def show_result_to_other_bank(events: list[Json], _: History) -> None:
    find_success(events)["bank"] = 0


@register_violation("honest_bank_blamed", "order_state")
def blame_honest_bank(events: list[Json], _: History) -> None:
    find_success(events)["result"]["banks"][0] |= {"bank": 0, "blame_sequence": 1}


@register_violation("wrong_payment_list", "shop_call")
def omit_sale(events: list[Json], _: History) -> None:
    next(event for event in events if event.get("is_final") and event["result"].get("payments"))["result"][
        "payments"
    ].pop()


@register_violation("paid_status_reverted", "shop_call")
def revert_paid_status(events: list[Json], _: History) -> None:
    event = next(event for event in events if event["result"].get("status") == "paid")
    # A later restore of an old copy could remove the object, so the altered answer follows at once.
    events.insert(events.index(event) + 1, event | {"result": event["result"] | {"status": "open"}})


@register_violation("excess_refund", "intent")
def move_refund_to_smaller_sale(events: list[Json], history: History) -> None:
    refund = next(event for event in events if event["kind"] == "refund" and event["memo"] in history.commits)
    next(event for event in events if event["memo"] == refund["sale"])["amount"] = refund["amount"] - 1


@register_violation("result_at_successor", "resolution")
def claim_successors(events: list[Json], _: History) -> None:
    fields = {"proposal": ["successor"], "result": {"sequence": 2**40}, "start": 0, "end": 0}
    events += [fields | {"proposer": bank} for bank in range(1, 8)]


@register_violation("paid_reported_as_not_started", "pay")
def refuse_paid_payment(events: list[Json], history: History) -> None:
    time = history.events["run_end"][0]["end"]
    events.append(find_success(events) | {"result": {"error": {"code": "account_frozen"}}, "start": time, "end": time})


@register_violation("generator_violation", "generator")
def report_generator_violation(events: list[Json], _: History) -> None:
    events[0]["log"] += "VIOLATION  P2 DoubleSpend"


@register_violation("incomplete_shards", "shard_completion")
def leave_shard_incomplete(events: list[Json], _: History) -> None:
    next(event for event in events if event["is_complete"])["is_complete"] = False


@register_violation("unused_shards", "shard_completion")
def keep_all_keys_local(events: list[Json], _: History) -> None:
    next(event for event in events if event["is_final"] and event["report"])["report"]["sharded_key_count"] = 0


def remove_received_payments(events: list[Json], stage: str) -> None:
    for event in events:
        if event["stage"] == stage and not get_error_code(event["result"]):
            event["result"] = [row for row in event["result"] if row["kind"] != "received"]


@register_violation("requested_payment_not_found", "history")
def miss_requested_payments(events: list[Json], _: History) -> None:
    remove_received_payments(events, "full")


@register_violation("imported_payment_not_found", "history")
def miss_imported_payments(events: list[Json], history: History) -> None:
    next(iter(delivery_rules.list_retained_events(history, "receive")))
    remove_received_payments(events, "full")


@register_violation("payment_lost_by_restore", "history")
def restore_without_payments(events: list[Json], _: History) -> None:
    remove_received_payments(events, "restored")
