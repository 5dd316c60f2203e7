"""Rules for court orders: approvals, results, blame, evidence and freezes."""

from __future__ import annotations

import itertools
from collections import defaultdict

from history import History
from ledger_format import QUORUM, Json, parse_sequence
from recorder import get_error_code, names_former_operator, reports_freeze

ORDER_TIMEOUT_S = 40


def check_orders(history: History) -> None:
    orders, cutoffs = history.orders, history.cutoffs
    intents = {sequence: history.intents[memo] for memo, sequence in history.commits.items()}
    approval_times: defaultdict[str, dict[int, float]] = defaultdict(dict)
    for event in history.events["approval"]:
        if event["role"] == "checker":
            approval_times[event["order_id"]].setdefault(event["bank"], event["start"])

    def check_commit(order_id: str, sequence: int | None, event: Json) -> None:
        approval_count = sum(time < event["end"] for time in approval_times[order_id].values())
        history.require(approval_count >= QUORUM, "effect_without_five_approvals", order_id, event)
        if sequence is not None:
            history.require(cutoffs.setdefault(order_id, sequence) == sequence, "cutoff_mismatch", order_id, event)

    for event in history.list_successes("order_state"):
        if (sequence := event["result"]["order"]["sequence"]) is not None:
            check_commit(event["order_id"], sequence, event)
        named_banks = {
            item["bank"]
            for item in event["result"]["banks"]
            if item["blame_sequence"] is not None or item["shares"] == "invalid"
        }
        history.require(
            named_banks <= history.byzantine_banks, "honest_bank_blamed", f"{event['order_id']}: {named_banks}", event
        )
    for event in history.events["ledger_audit"]:
        history.require(not get_error_code(event["result"]), "failed_audit", f"bank {event['bank']}: {event['result']}")
        if (audited := event["result"].get("orders")) is not None:
            for order in audited:
                check_commit(order["order_id"], order["sequence"], event)
                history.commit_times_ms[order["sequence"]] = order["time_ms"]
                history.require(
                    set(order["approving_banks"]) <= set(approval_times[order["order_id"]]),
                    "forged_approval",
                    order,
                )
            history.require(
                {order["order_id"] for order in audited} == set(cutoffs),
                "missing_order",
                f"bank {event['bank']}",
            )
    last_states = {(event["order_id"], event["bank"]): event for event in history.list_successes("order_state")}
    for (order_id, bank), event in last_states.items():
        for item in event["result"]["banks"]:
            if item["shares"] == "invalid" and not any(
                "custodian" in str(change["proposal"]) and change["proposer"] == item["bank"]
                for change in history.events["resolution"]
            ):
                history.require(
                    item["blame_sequence"] is not None,
                    "bad_shares_not_blamed",
                    f"{order_id} at bank {bank}: {item}",
                    event,
                )
    for event in history.list_successes("order_result"):
        order, rows = orders[event["order_id"]], event["result"].get("items")
        check_commit(event["order_id"], None, event)
        history.require(event["bank"] in order["recipients"], "result_at_other_bank", event["order_id"], event)
        if order["kind"] == "statement":
            continue
        actual: list[tuple[str | int | None, ...]]
        expected: list[tuple[str | int | None, ...]]
        if order["kind"] == "identify":
            actual = sorted((row["account"], (row["record"] or {}).get("name")) for row in rows)
            expected = sorted(
                (account_id, name) for name, account_id in history.accounts.items() if account_id in order["targets"]
            )
        else:
            actual = sorted(
                (row["reference"], row["sender"], row["recipient"], row["amount"], row["withdrawal_amount"])
                for row in rows
            )
            expected = []
            for reference in sorted(order["targets"]):
                if intent := intents.get(parse_sequence(reference)):
                    amounts = (intent["amount"], 0) if intent["payee"] else (0, intent["amount"])
                    expected.append(
                        (
                            reference,
                            history.accounts[intent["payer"]],
                            history.accounts[intent["payee"] or intent["payer"]],
                            *amounts,
                        )
                    )
        history.require(
            actual == expected,
            "wrong_order_result",
            f"{event['order_id']}: {set(actual) ^ set(expected)}",
            event,
        )
    successions = [event for event in history.list_successes("resolution") if event["proposal"] == ["successor"]]
    for event in history.events["order_result"] + history.events["download"]:
        sequences = [
            item["result"]["sequence"]
            for item in successions
            if item["proposer"] == event["bank"] and item["start"] < event["end"]
        ]
        is_earlier = cutoffs.get(event["order_id"], float("inf")) < max(sequences, default=0)
        context = f"{event['order_id']} at bank {event['bank']}"
        if names_former_operator(event["result"]):
            history.require(is_earlier, "recipient_refused", context, event)
        elif not get_error_code(event["result"]):
            history.require(not is_earlier, "result_at_successor", context, event)
    for event in history.events["final_order"]:
        context = f"{orders[event['order_id']]['kind']} {event['order_id']} at bank {event['bank']}"
        history.require(event["is_complete"] or event["order_id"] not in cutoffs, "incomplete_order", context)
    for event in history.events["order_wait"]:
        history.require(
            history.measure_quorum_time(event["start"], event["end"]) < ORDER_TIMEOUT_S,
            "delayed_order",
            event["order_id"],
            event,
        )
    for event in history.events["order_withdrawal"]:
        if (code := get_error_code(event["result"])) in (None, "ledger_rejected"):
            history.require(
                (event["order_id"] in cutoffs) == bool(code),
                "wrong_order_withdrawal_result",
                f"{event['order_id']}: {code}",
                event,
            )
        history.require(code != "conflict", "wrong_order_withdrawal_code", event["result"], event)
    for event in history.events["evidence"]:
        history.require(
            not get_error_code(event["result"]),
            "invalid_evidence",
            f"bank {event['bank']} {event['order_id']}: {event['result']}",
        )
    check_freezes(history, orders, cutoffs)


def check_freezes(history: History, orders: dict[str, Json], cutoffs: dict[str, int]) -> None:
    """`cutoffs` has the sequence number of each committed order."""
    lifts = {
        order["targets"][0]: cutoffs[order_id]
        for order_id, order in orders.items()
        if order["kind"] == "unfreeze" and order_id in cutoffs
    }
    freezes = [
        (order["wallets"], cutoffs[order_id], lifts.get(order_id, float("inf")))
        for order_id, order in orders.items()
        if order["kind"] == "freeze" and order_id in cutoffs
    ]
    for (memo, sequence), (names, cutoff, lift) in itertools.product(history.commits.items(), freezes):
        if history.intents[memo]["payer"] in names:
            history.require(
                not cutoff < sequence < lift,
                "payment_after_freeze",
                f"{memo} at {sequence}, frozen in {cutoff}..{lift}",
            )
    for event in history.events["pay"]:
        code = get_error_code(event["result"])
        if code == "account_frozen":
            # The code means that no payment of the command was started.
            paid = [
                memo
                for memo in event["memos"]
                if memo in history.commits
                and history.commit_times_ms.get(history.commits[memo], float("inf")) < event["start"] * 1000
            ]
            history.require(not paid, "paid_reported_as_not_started", f"{event['wallet']} {paid}", event)
        if reports_freeze(event["result"]):
            # A wallet accepts a checkpoint that is up to 30 s old.
            first, last = history.get_entry_counts(event["start"] - 30, event["end"] + 2)
            is_frozen = any(
                event["wallet"] in names and cutoff <= last and first <= lift for names, cutoff, lift in freezes
            )
            history.require(is_frozen, "false_freeze", event["wallet"], event)
