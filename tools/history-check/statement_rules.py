"""Rules for statements: each has what clients paid and received in its period, and nothing else."""

from __future__ import annotations

import math
from collections import Counter

from history import History, parse_amount, parse_time_ms
from hold_model import sum_before
from ledger_format import COURT, QUORUM, Json, parse_sequence

# The kind, the sequence number, the counterparty's account or the bank, and the amount.
Row = tuple[str, int, str | int | None, int]
CREDIT_KINDS = ("incoming", "deposit", "seizure_proceeds", "earlier_funds")


def list_recorded_rows(history: History, name: str) -> list[tuple[Row, float]]:
    """Returns every movement of wallet `name` with its time."""
    rows: list[Row] = []
    model, home_bank = history.hold_model, history.home_banks[name]
    for memo, sequence in history.commits.items():
        payer, payee, amount = (history.intents[memo][key] for key in ("payer", "payee", "amount"))
        if payer == name:
            rows.append(
                ("outgoing", sequence, history.accounts[payee], amount)
                if payee
                else ("withdrawal", sequence, home_bank, amount)
            )
        elif payee == name:
            rows.append(
                ("incoming", sequence, history.accounts[payer], amount)
                if payer
                else ("deposit", sequence, home_bank, amount)
            )
    timed_rows: list[tuple[Row, float]] = [(row, history.commit_times_ms.get(row[1], math.inf)) for row in rows]
    for hold in model.list_holds(name):
        timed_rows += [
            (("seizure", sequence, history.accounts[COURT], amount), history.commit_times_ms[sequence])
            for sequence, amount in hold.seizures
        ]
    for sequence, amount in model.list_seizures() if name == COURT else ():
        timed_rows.append((("seizure_proceeds", sequence + 2, None, amount), history.commit_times_ms[sequence]))
    burns = {
        ("burn", parse_sequence(row["reference"]), None, -parse_amount(row["amount"])): parse_time_ms(row["time"])
        for sync in history.list_successes("history")
        if sync["wallet"] == name and sync["is_final"]
        for row in sync["result"]
        if row["kind"] == "seizure"
    }
    return timed_rows + list(burns.items())


def get_signed_amount(kind: str, amount: int) -> int:
    """A seizure is the debit, and its burn changes no balance."""
    return amount if kind in CREDIT_KINDS else -amount * (kind not in ("burn", "own_transfer"))


def check_account(history: History, event: Json, name: str, recorded_rows: list[tuple[Row, float]]) -> None:
    order_id, account = event["order_id"], history.accounts[name]
    period, cutoff = history.orders[order_id]["period"], history.cutoffs.get(order_id, 0)
    context = f"{name} in {order_id} at bank {event['bank']}"
    rows = [item["row"] for item in event["result"]["rows"]["items"] if item["account"] == account]
    actual = Counter(
        (row["kind"], parse_sequence(row["reference"]), row["counterparty"] or row["bank"], row["amount"])
        for row in rows
        if row["kind"] != "earlier_funds" and row["counterparty"] != account
    )
    recorded_rows = [(row, time_ms) for row, time_ms in recorded_rows if row[1] < cutoff]
    expected = Counter(row for row, time_ms in recorded_rows if period["start_ms"] <= time_ms < period["end_ms"])
    history.require(not actual - expected, "extra_statement_row", f"{context}: {list(actual - expected)}", event)

    # No client sees an absorption. A wallet that has paid everything out has absorbed all that it had received.
    movements = [(row[1], get_signed_amount(row[0], row[3])) for row, _ in recorded_rows]
    empty_sequence = max((item for item, _ in movements if not sum_before(movements, item + 1)), default=-1)
    missing = [row for row in expected - actual if row[0] != "incoming" or row[1] < empty_sequence]
    history.require(not missing, "missing_statement_row", f"{context}: {missing}", event)

    summary = next(item for item in event["result"]["accounts"] if item["account"] == account)
    balance = summary["opening_balance"] or 0
    earlier_funds = balance + sum(row["amount"] for row in rows if row["kind"] == "earlier_funds")
    # An absorbed payment that the statement omits would raise the earlier funds above what the account had.
    owned = sum(get_signed_amount(row[0], row[3]) for row, time_ms in recorded_rows if time_ms < period["start_ms"])
    was_emptied = (
        empty_sequence >= 0
        and period["start_ms"]
        <= dict((row[1], time_ms) for row, time_ms in recorded_rows)[empty_sequence]
        < period["end_ms"]
    )
    is_expected = earlier_funds == owned if was_emptied else earlier_funds <= owned
    history.require(is_expected, "wrong_opening_balance", f"{context}: {earlier_funds}, and it had {owned}", event)
    for row in rows:
        if row["balance"] is not None:
            balance += get_signed_amount(row["kind"], row["amount"])
            history.require(row["balance"] == balance, "wrong_statement_balance", f"{context}: {row}", event)
    history.require(summary["closing_balance"] == balance, "wrong_statement_balance", f"{context}: {summary}", event)


def check_statements(history: History) -> None:
    recorded_rows = {name: list_recorded_rows(history, name) for name in history.accounts}
    first_results: dict[str, object] = {}
    for event in history.list_successes("order_result"):
        order, result = history.orders[event["order_id"]], event["result"]
        if order["kind"] != "statement":
            continue
        context, content = f"{event['order_id']} at bank {event['bank']}", (result["accounts"], result["rows"])
        is_equal = first_results.setdefault(event["order_id"], content) == content
        history.require(is_equal, "divergent_statements", context, event)
        history.require(len(set(result["attesting_banks"])) >= QUORUM, "unattested_statement", context, event)
        accounts = {item["account"] for item in result["accounts"] + result["rows"]["items"]}
        history.require(accounts == set(order["targets"]), "wrong_statement_accounts", context, event)
        for name in order["wallets"]:
            check_account(history, event, name, recorded_rows[name])
