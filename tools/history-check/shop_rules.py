"""Rules for the shop's requests, payment list, refunds and withdrawals."""

from __future__ import annotations

from collections import Counter

from history import History
from ledger_format import parse_sequence


def is_excess_refund(history: History, path: str, refusal_time: float) -> bool:
    """Returns whether the refund at `path` has failed, and the refunds before `refusal_time` leave too little for it.

    Only an old copy of the shop can accept such a refund, before it knows the others.
    """
    statuses = {
        event["path"].removeprefix("refunds/"): event["result"].get("status")
        for event in history.events["shop_call"]
        if event.get("is_final") and event["path"].startswith("refunds/")
    }
    intent = history.intents[path.removeprefix("refunds/")]
    paid_intents = [history.intents[memo] for memo, status in statuses.items() if status == "paid"]
    earlier_intents = [item for item in paid_intents if item["sale"] == intent["sale"] and item["end"] < refusal_time]
    total = intent["amount"] + sum(item["amount"] for item in earlier_intents)
    is_excess = bool(total > history.intents[intent["sale"]]["amount"])
    is_old_copy = any(event["end"] < refusal_time for event in history.events["shop_replacement"])
    return statuses.get(intent["memo"]) == "failed" and is_excess and is_old_copy


def check_shop(history: History) -> None:
    states: dict[str, str | None] = {}
    store_times: dict[str, float] = {}
    paid_times: dict[str, float] = {}
    references: list[str] = []
    final_references: list[str] = []
    replacements, lost_paths = list(history.events["shop_replacement"]), set[str]()
    for event in history.events["shop_call"]:
        path, result = event["path"].split("?")[0], event["result"]
        kind, _, memo = path.partition("/")
        # An old copy lacks the later objects, and learns of later payments at its next sync.
        while replacements and replacements[0]["end"] < event["end"]:
            copy_time = replacements.pop(0)["start"]
            for item in [item for item, time in store_times.items() if time > copy_time]:
                lost_paths.add(item)
                del states[item], store_times[item]
            states |= {item: None for item in states if paid_times.get(item, 0) > copy_time}
        if event["status"] != 200:
            codes = ("excess_refund", "not_found") if kind == "refunds" else ("not_found",) * (path in lost_paths)
            is_expected = event["status"] == 503 or (path not in states and result["code"] in codes)
            if not is_expected and kind == "refunds" and result["code"] == "excess_refund":
                is_expected = is_excess_refund(history, path, event["end"])
            history.require(is_expected, "unexpected_shop_error", f"{path}: {result}", event)
            continue
        if kind == "payments":
            for payment in result["payments"]:
                (final_references if event.get("is_final") else references).append(payment["reference"])
                expected = payment["memo"], history.intents.get(payment["memo"], {}).get("amount"), True
                if f"requests/{payment['memo']}" in lost_paths and not payment["request_id"]:
                    expected = None, expected[1], False
                history.require(
                    (payment["request_id"], payment["minor_units"], payment["completes_request"]) == expected,
                    "wrong_shop_payment",
                    payment,
                    event,
                )
                history.record_commit(payment["memo"], payment["reference"], event)
            continue
        history.require(
            states.get(path) != "paid" or result["status"] == "paid",
            "paid_status_reverted",
            path,
            event,
        )
        if result["status"] == "paid" and states.get(path) != "paid":
            paid_times[path] = event["end"]
        states[path] = result["status"]
        store_times.setdefault(path, event["end"])
        if kind == "withdrawals":
            history.intents.setdefault(
                memo,
                {
                    "kind": "withdrawal",
                    "payer": "shop",
                    "payee": None,
                    "amount": result["minor_units"],
                    "memo": memo,
                },
            )
        if kind != "requests" and result["status"] == "paid":
            history.record_commit(memo, result["reference"], event)
        if kind == "requests" and (result["status"] == "paid" or event.get("is_final")):
            expected_state = ("paid", result["minor_units"]) if memo in history.commits else ("open", 0)
            history.require(
                (result["status"], result["received_minor_units"]) == expected_state,
                "wrong_request_status",
                result,
                event,
            )
        elif event.get("is_final"):
            history.require(result["status"] != "pending", "incomplete_transfer", result, event)
    expected_sequences = sorted(
        sequence
        for memo, sequence in history.commits.items()
        if history.intents[memo]["payee"] == "shop" and history.intents[memo]["payer"]
    )
    is_complete = (
        sorted(map(parse_sequence, final_references)) == expected_sequences
        and final_references[: len(references)] == references
    )
    history.require(
        is_complete,
        "wrong_payment_list",
        f"{len(references)} followed, {len(final_references)} listed, {len(expected_sequences)} expected",
    )


def check_refunds(history: History) -> None:
    totals: Counter[str] = Counter()
    for intent in (history.intents[memo] for memo in history.commits):
        if intent["kind"] == "refund":
            totals[intent["sale"]] += intent["amount"]
    for sale, total in totals.items():
        history.require(total <= history.intents[sale]["amount"], "excess_refund", sale)


def check_failed_transfers(history: History) -> None:
    for event in history.events["shop_call"]:
        if event.get("is_final") and event["result"].get("status") == "failed":
            history.require(event["result"]["id"] not in history.commits, "failed_transfer_paid", event["result"])
