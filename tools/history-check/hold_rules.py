"""Rules for holds, lifts, seizures and burns, against the model of what clients paid."""

from __future__ import annotations

import math
from collections import Counter

from history import History, parse_amount
from hold_model import Hold, HoldModel, sum_before
from ledger_format import COURT, Json, parse_sequence
from recorder import get_error_code, reports_interrupting_hold

# A wallet accepts a checkpoint that is up to 30 s old.
MAX_CHECKPOINT_AGE_S = 31


def collect_outcomes(history: History) -> dict[str, list[tuple[str, int | None, int | None]]]:
    """Returns the status, the ordered amount and the applied amount of each row, on which all banks must agree."""
    outcomes: dict[str, list[tuple[str, int | None, int | None]]] = {}
    for event in history.list_successes("outcomes"):
        rows = [(row["status"], row["amount"], row["applied_amount"]) for row in event["result"]["items"]]
        if all(status != "pending" for status, _, _ in rows):
            is_equal = outcomes.setdefault(event["order_id"], rows) == rows
            history.require(is_equal, "divergent_outcomes", f"{event['order_id']} at bank {event['bank']}", event)
    return outcomes


def was_changed_concurrently(history: History, model: HoldModel, order: Json, wallet: str) -> bool:
    """Returns whether another order or an expiry can have changed the account's version since `order` was entered."""
    first, _ = history.get_entry_counts(order["start"] - 2, order["start"])
    cutoff, holds = history.cutoffs[order["order_id"]], model.list_holds(wallet)
    sequences = [item for hold in holds for item in (hold.cutoff, *dict(hold.lifts + hold.seizures))]
    start_ms, end_ms = (order["start"] - MAX_CHECKPOINT_AGE_S) * 1000, history.commit_times_ms[cutoff]
    return any(first <= item < cutoff for item in sequences) or any(
        start_ms <= hold.expiry_ms <= end_ms for hold in holds
    )


def build_model(history: History) -> HoldModel:
    """Applies the committed rows in the ledger's order, and checks each outcome."""
    model, outcomes = HoldModel(history), collect_outcomes(history)
    for order_id, sequence in sorted(history.cutoffs.items(), key=lambda pair: pair[1]):
        order, time_ms = history.orders[order_id], history.commit_times_ms.get(sequence, 0)
        rows, results = order.get("rows", []), outcomes.get(order_id, [])
        history.require(len(rows) == len(results), "missing_outcome", f"{order['kind']} {order_id}: {results}")
        for index, (row, (status, ordered_amount, applied_amount)) in enumerate(zip(rows, results, strict=False)):
            context = f"{order['kind']} {order_id} at {sequence}: {row} is {status} with {applied_amount}"
            history.require(row["amount"] in (None, ordered_amount), "wrong_row_outcome", context)
            allowed: set[int | None]
            if order["kind"] == "hold":
                terms = row["wallet"], row["amount"], row["priority"], sequence, index, row["expiry_ms"] or math.inf
                hold = Hold(f"{order_id}:{index}", *terms)
                allowed = {hold.amount if time_ms < hold.expiry_ms else None}
                if applied_amount:
                    model.holds[hold.hold_id] = hold
            elif not (known_hold := model.holds.get(row["hold"])):
                allowed = {None}
            else:
                hold, remaining = known_hold, known_hold.get_remaining_amount(sequence, time_ms)
                amount = ordered_amount or remaining
                allowed = {amount if 0 < amount <= remaining else None}
                if order["kind"] == "seize" and was_changed_concurrently(history, model, order, hold.wallet):
                    allowed.add(None)
                if order["kind"] == "seize" and applied_amount:
                    caught = model.get_caught_amount(hold, sequence, time_ms)
                    history.require(applied_amount <= caught, "excess_seizure", f"{context}, caught {caught}")
                if applied_amount:
                    (hold.seizures if order["kind"] == "seize" else hold.lifts).append((sequence, applied_amount))
            is_expected = applied_amount in allowed and status == ("applied" if applied_amount else "refused")
            history.require(is_expected, "wrong_row_outcome", f"{context}, expected one of {allowed}")
    return model


def check_floors(history: History, model: HoldModel) -> None:
    for name, movements in model.movements.items():
        for sequence, amount in movements if model.list_holds(name) else ():
            if amount < 0:
                floor = model.get_held_amount(name, sequence, history.commit_times_ms.get(sequence, 0))
                owned = model.get_owned_amount(name, sequence + 1)
                message = f"{name} paid {-amount} at {sequence}, which left {owned} under holds of {floor}"
                history.require(owned >= floor, "payment_below_floor", message)


def check_refusals(history: History, model: HoldModel) -> None:
    """A wallet may report `insufficient_funds` only if the money that it knew, less its floor, was too little."""
    syncs = history.list_successes("history")
    for event in history.events["pay"]:
        is_interrupted = reports_interrupting_hold(event["result"])
        if get_error_code(event["result"]) != "insufficient_funds" and not is_interrupted:
            continue
        name, start = event["wallet"], event["start"] - MAX_CHECKPOINT_AGE_S
        first, last = history.get_entry_counts(start, event["end"] + 2)
        rows = [sync["result"] for sync in syncs if sync["wallet"] == name and sync["end"] < event["start"]][-1]
        known = sum(max(0, parse_amount(row["amount"])) for row in rows)
        known += sum_before([pair for pair in model.movements[name] if pair[1] < 0], last)
        known -= sum_before(model.list_seizures(name), last)
        held = max(model.list_held_amounts(name, (first, last), (start * 1000, event["end"] * 1000)))
        unpaid_memos = [memo for memo in event["memos"] if history.commits.get(memo, last) >= last]
        amount = sum(history.intents[memo]["amount"] for memo in (unpaid_memos if is_interrupted else event["memos"]))
        message = f"{name} refused {amount} with {known} and holds of at most {held}: {event['result']}"
        history.require(amount > known - held, "false_insufficient_funds", message, event)
        if is_interrupted:
            # An amount of 0 also exceeds what a large hold leaves.
            _, end_count = history.get_entry_counts(start, event["end"])
            has_unpaid_row = any(history.commits.get(memo, end_count) >= end_count for memo in event["memos"])
            history.require(has_unpaid_row, "false_insufficient_funds", f"all rows are paid, but {message}", event)
        if len(event["memos"]) == 1:
            history.require(event["memos"][0] not in history.commits, "refused_payment_committed", message, event)


def check_wallets(history: History, model: HoldModel) -> None:
    for sync in history.list_successes("history"):
        name, balance = sync["wallet"], sync["balance"]
        start, end = sync["sync_start"] - MAX_CHECKPOINT_AGE_S, sync["end"] + 2
        first, last = history.get_entry_counts(start, end)
        held, seized = (parse_amount(balance[key] or "0") for key in ("held", "seized"))
        burned = -sum(parse_amount(row["amount"]) for row in sync["result"] if row["kind"] == "seizure")
        seizures = model.list_seizures(name)
        context = f"{name} shows {held} held, {seized} seized and {burned} burned, after the seizures {seizures}"
        history.require(0 <= burned <= sum_before(seizures, last), "excess_burn", context, sync)
        # `wrong_balance` subtracts both amounts, so a frozen or outdated wallet too may show only earlier ones.
        is_possible = not held or held in model.list_held_amounts(name, (0, last), (0, end * 1000))
        history.require(is_possible and seized + burned <= sum_before(seizures, last), "unordered_hold", context, sync)
        if balance["is_current"] and not balance["is_frozen"]:
            amounts = model.list_held_amounts(name, (first, last), (start * 1000, end * 1000))
            history.require(held in amounts, "wrong_held_amount", f"{context}, expected {amounts} held", sync)
            totals = {sum_before(seizures, item) for item in (first, *(key + 1 for key, _ in seizures if key < last))}
            is_expected = seized + burned in totals and seized + burned >= sum_before(seizures, first)
            history.require(is_expected, "wrong_seized_amount", context, sync)
        if sync["is_final"]:
            history.require(burned == sum_before(seizures, math.inf), "unburned_seizure", context, sync)
        if sync["stage"] == "emptied":
            owned = model.get_owned_amount(name) + sum_before(model.list_seizures(), math.inf) * (name == COURT)
            history.require(owned == 0, "unspendable_money", f"{name} has withdrawn all but {owned}", sync)
        if name == COURT:
            # The entry of the court's note follows those of the order and of its outcomes.
            expected = Counter((sequence + 2, amount) for sequence, amount in model.list_seizures())
            actual = Counter(
                (parse_sequence(row["reference"]), parse_amount(row["amount"]))
                for row in sync["result"]
                if history.is_seizure_row(name, row)
            )
            history.require(not actual - expected, "excess_proceeds", list(actual - expected), sync)
            missing = [pair for pair in expected - actual if sync["stage"] or pair[0] < first]
            history.require(not missing, "missing_proceeds", missing, sync)


def check_listed_holds(history: History, model: HoldModel) -> None:
    sequences = {history.commit_times_ms.get(sequence): sequence for sequence in sorted(history.cutoffs.values())}
    for event in history.list_successes("holds"):
        items, context = event["result"]["items"], f"{event['wallet']} at bank {event['bank']}"
        for item in items:
            hold, caught = model.holds.get(item["hold_id"]), item["caught"]
            history.require(hold and hold.wallet == event["wallet"], "unknown_hold", f"{context}: {item}", event)
            if hold and caught["status"] == "known":
                # Several orders can share the block of `time_ms`, and a payment can stand between them.
                limit = max(
                    model.get_caught_amount(hold, sequence + 1, caught["time_ms"])
                    for sequence in (sequences.get(caught["time_ms"], 0), *history.cutoffs.values())
                    if history.commit_times_ms.get(sequence, caught["time_ms"]) == caught["time_ms"]
                )
                history.require(caught["amount"] <= limit, "excess_caught_amount", f"{context}: {item}, {limit}", event)
        if event["is_final"]:
            count, _ = history.get_entry_counts(event["start"], event["start"])
            actual = {item["hold_id"]: item["remaining_amount"] for item in items}
            for hold in model.list_holds(event["wallet"]):
                times_ms = (event["start"] - MAX_CHECKPOINT_AGE_S) * 1000, event["end"] * 1000
                amounts = {hold.get_remaining_amount(count, time_ms) for time_ms in times_ms}
                message = f"{context} lists {actual}, expected {amounts} for {hold.hold_id}"
                history.require(actual.get(hold.hold_id, 0) in amounts, "wrong_hold_list", message, event)


def check_holds(history: History) -> None:
    history.hold_model = model = build_model(history)
    for check in check_floors, check_refusals, check_wallets, check_listed_holds:
        check(history, model)
