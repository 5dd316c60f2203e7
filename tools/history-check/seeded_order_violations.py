"""Alterations for the rules of holds, statements and books. Most are wrong by only one minor unit."""

from __future__ import annotations

from history import History, format_amount, parse_amount
from ledger_format import COURT, Json
from recorder import get_error_code
from seeded_violations import find_success, register_violation


def reduce_first_deposit(intents: list[Json], wallet: str, amount: int) -> None:
    next(item for item in intents if (item["kind"], item["payee"]) == ("deposit", wallet))["amount"] -= amount


def has_burn(sync: Json) -> bool:
    return any(row["kind"] == "seizure" for row in sync["result"])


def find_proceeds(syncs: list[Json], history: History) -> tuple[list[Json], Json]:
    rows = find_success(syncs, lambda sync: sync["wallet"] == COURT)["result"]
    return rows, next(row for row in rows if history.is_seizure_row(COURT, row))


def find_statement_row(results: list[Json], kind: str, wallet_prefix: str, history: History) -> tuple[Json, Json]:
    """Returns the last statement that has a row of `kind` for a wallet whose name starts so, and that row."""
    accounts = {account for name, account in history.accounts.items() if name.startswith(wallet_prefix)}
    return next(
        (event["result"], item)
        for event in reversed(results)
        for item in event["result"].get("rows", {}).get("items", ())
        if item["row"]["kind"] == kind and item["account"] in accounts - {item["row"]["counterparty"]}
    )


def find_statement(results: list[Json]) -> Json:
    statement: Json = find_success(results, lambda event: "accounts" in event["result"])["result"]
    return statement


@register_violation("payment_below_floor", "intent")
def underfund_payment(events: list[Json], history: History) -> None:
    model = history.hold_model
    name, excess = next(
        (name, model.get_owned_amount(name, sequence + 1) - floor)
        for name, movements in model.movements.items()
        for sequence, amount in movements
        if amount < 0 and (floor := model.get_held_amount(name, sequence, history.commit_times_ms.get(sequence, 0)))
    )
    reduce_first_deposit(events, name, excess + 1)


@register_violation("excess_seizure", "intent")
def underfund_seizure(events: list[Json], history: History) -> None:
    model = history.hold_model
    name, sequence, amount = next((hold.wallet, *pair) for hold in model.holds.values() for pair in hold.seizures)
    reduce_first_deposit(events, name, model.get_owned_amount(name, sequence) - amount + 1)


@register_violation("unspendable_money", "intent")
def leave_one_cent(events: list[Json], _: History) -> None:
    reduce_first_deposit(events, COURT, -1)


@register_violation("divergent_outcomes", "outcomes")
def refuse_row_at_one_bank(events: list[Json], _: History) -> None:
    event = find_success(events, lambda event: event["result"]["items"][0]["status"] == "applied")
    event["result"]["items"][0]["status"] = "refused"


@register_violation("missing_outcome", "outcomes")
def omit_last_rows(events: list[Json], _: History) -> None:
    for event in events:
        event["result"].get("items", [None]).pop()


@register_violation("wrong_row_outcome", "outcomes")
def apply_one_cent_less(events: list[Json], _: History) -> None:
    for row in (row for event in events for row in event["result"].get("items", ()) if row["applied_amount"]):
        row["applied_amount"] -= 1


@register_violation("false_insufficient_funds", "pay")
def refuse_covered_payment(events: list[Json], _: History) -> None:
    event = find_success(events, lambda event: event["wallet"].startswith("payer"))
    events.append(event | {"result": {"error": {"code": "insufficient_funds"}}})


@register_violation("refused_payment_committed", "pay")
def refuse_committed_payment(events: list[Json], _: History) -> None:
    event = find_success(events, lambda event: len(event["memos"]) == 1)
    events.append(event | {"result": {"error": {"code": "insufficient_funds"}}})


@register_violation("excess_burn", "history")
def burn_one_cent_more(events: list[Json], _: History) -> None:
    row = next(row for row in find_success(events, has_burn)["result"] if row["kind"] == "seizure")
    row["amount"] = "-" + format_amount(1 - parse_amount(row["amount"]))


@register_violation("unburned_seizure", "history")
def omit_burns(events: list[Json], _: History) -> None:
    sync = find_success(events, lambda sync: sync["is_final"] and has_burn(sync))
    sync["result"] = [row for row in sync["result"] if row["kind"] != "seizure"]


@register_violation("wrong_held_amount", "history")
def show_one_cent_less_held(events: list[Json], _: History) -> None:
    balance = find_success(events, lambda sync: sync["balance"]["held"] and not sync["balance"]["is_frozen"])["balance"]
    balance["held"] = format_amount(parse_amount(balance["held"]) - 1)


@register_violation("unordered_hold", "history")
def show_missing_cent_as_held(events: list[Json], _: History) -> None:
    balance = find_success(events, lambda sync: sync["wallet"].startswith("payer"))["balance"]
    balance |= {"available": format_amount(parse_amount(balance["available"]) - 1), "held": "0.01", "is_frozen": True}


@register_violation("unexpected_console_error", "proposal")
def refuse_valid_hold(events: list[Json], _: History) -> None:
    event = find_success(
        events, lambda event: event["kind"] == "hold" and not any(row["expiry_ms"] for row in event["rows"])
    )
    events.append(event | {"result": {"error": {"code": "invalid_targets"}}})


@register_violation("wrong_seized_amount", "history")
def show_burned_money_as_seized(events: list[Json], _: History) -> None:
    find_success(events, has_burn)["balance"]["seized"] = "0.01"


@register_violation("excess_proceeds", "history")
def credit_court_twice(events: list[Json], history: History) -> None:
    rows, row = find_proceeds(events, history)
    rows.append(row)


@register_violation("missing_proceeds", "history")
def omit_proceeds(events: list[Json], history: History) -> None:
    rows, row = find_proceeds(events, history)
    rows.remove(row)


@register_violation("unknown_hold", "holds")
def list_unordered_hold(events: list[Json], _: History) -> None:
    find_success(events, lambda event: event["result"]["items"])["result"]["items"][0]["hold_id"] += "0"


@register_violation("excess_caught_amount", "holds")
def catch_more_than_held(events: list[Json], history: History) -> None:
    item = next(item for event in events for item in event["result"].get("items", ()) if "amount" in item["caught"])
    item["caught"]["amount"] = history.hold_model.holds[item["hold_id"]].amount + 1


@register_violation("wrong_hold_list", "holds")
def list_hold_with_one_cent_more(events: list[Json], history: History) -> None:
    hold = next(iter(history.hold_model.holds.values()))
    event = find_success(events, lambda event: event["is_final"] and event["wallet"] == hold.wallet)
    item = {"hold_id": hold.hold_id, "remaining_amount": hold.amount + 1, "caught": {"status": "outdated"}}
    event["result"]["items"].append(item)


@register_violation("extra_statement_row", "order")
def shorten_periods(events: list[Json], history: History) -> None:
    """The last payment of each period is then outside it by one millisecond."""
    times_ms = [history.commit_times_ms.get(sequence, 0) for sequence in history.commits.values()]
    for period in (event["period"] for event in events if "period" in event):
        period["end_ms"] = max((time_ms for time_ms in times_ms if time_ms < period["end_ms"]), default=0)


@register_violation("missing_statement_row", "order_result")
def omit_absorbed_payment(events: list[Json], history: History) -> None:
    statement, item = find_statement_row(events, "incoming", "debtor", history)
    statement["rows"]["items"].remove(item)


@register_violation("wrong_opening_balance", "order_result")
def report_deposit_as_earlier_funds(events: list[Json], history: History) -> None:
    find_statement_row(events, "deposit", "debtor", history)[1]["row"]["kind"] = "earlier_funds"


@register_violation("wrong_statement_balance", "order_result")
def alter_running_balance(events: list[Json], history: History) -> None:
    find_statement_row(events, "outgoing", "payer", history)[1]["row"]["balance"] += 1


@register_violation("divergent_statements", "order_result")
def alter_time_at_one_bank(events: list[Json], history: History) -> None:
    find_statement_row(events, "outgoing", "payer", history)[1]["row"]["time_ms"] += 1


@register_violation("unattested_statement", "order_result")
def keep_four_attestations(events: list[Json], _: History) -> None:
    del find_statement(events)["attesting_banks"][4:]


@register_violation("wrong_statement_accounts", "order_result")
def disclose_other_account(events: list[Json], _: History) -> None:
    accounts = find_statement(events)["accounts"]
    accounts.append(accounts[0] | {"account": "another account"})


@register_violation("wrong_books", "books")
def book_one_cent_more(events: list[Json], _: History) -> None:
    find_success(events)["result"]["positions"]["seized"] += 1


@register_violation("wrong_settlement", "books")
def settle_one_cent_more(events: list[Json], _: History) -> None:
    find_success(events)["result"]["settlement"]["banks"][0]["net_payment"] += 1


@register_violation("wrong_event_feed", "book_events")
def omit_deposit_event(events: list[Json], history: History) -> None:
    pages = [event["result"]["events"] for event in events if not get_error_code(event["result"])]
    page, item = next((page, item) for page in pages for item in page if item["sequence"] in history.deposit_sequences)
    page.remove(item)
