"""Rules for the supply and the banks' books, against what clients deposited and withdrew."""

from __future__ import annotations

import math
from collections import Counter, defaultdict

from history import History, parse_amount
from hold_model import sum_before
from ledger_format import BANKS, Json


def check_books(history: History) -> None:
    # The bank, the kind, the sequence number and the amount of each deposit and withdrawal.
    transfers = [
        (history.home_banks[intent["payer"] or intent["payee"]], intent["kind"], sequence, intent["amount"])
        for memo, sequence in history.commits.items()
        if (intent := history.intents[memo])["kind"] in ("deposit", "withdrawal")
    ]
    feeds: defaultdict[int, list[Json]] = defaultdict(list)
    for page in history.list_successes("book_events"):
        feeds[page["bank"]] += page["result"]["events"]
    # `septet-bench` funds its own accounts before the load starts. Only the feeds show those deposits.
    background_deposits = [
        (bank, "deposit", item["sequence"], item["amount"])
        for bank, events in feeds.items()
        for item in events
        if item["kind"] == "deposit"
        and item["account_id"] not in history.accounts.values()
        and item["time_ms"] < history.start_time * 1000
    ]
    transfers += background_deposits
    totals: Counter[tuple[int, str]] = Counter()
    for bank, kind, _, amount in transfers:
        totals[bank, kind] += amount
    supply = sum(totals[bank, "deposit"] - totals[bank, "withdrawal"] for bank in BANKS)
    last_syncs = {
        sync["wallet"]: sync for sync in history.list_successes("history") if sync["stage"] in ("scanned", "emptied")
    }.values()
    owned = sum(parse_amount(sync["balance"][key] or "0") for sync in last_syncs for key in ("available", "pending"))
    owned += sum(amount for *_, amount in background_deposits)
    history.require(owned == supply, "supply_changed", f"balances total {owned}, expected {supply}")
    burned = -sum(
        parse_amount(row["amount"]) for sync in last_syncs for row in sync["result"] if row["kind"] == "seizure"
    )
    expected = {
        "supply": supply,
        "backing": supply,
        "seized": sum_before(history.hold_model.list_seizures(), math.inf),
        "burned": burned,
        "banks": [
            (deposited := totals[bank, "deposit"], withdrawn := totals[bank, "withdrawal"], deposited - withdrawn, 0)
            for bank in BANKS
        ],
    }
    reports = [(event, event["result"]) for event in history.list_successes("books")]
    history.require({event["bank"] for event, _ in reports} == set(BANKS), "wrong_books", "a bank has no books")
    reports += [(event, event["result"]["books"]) for event in history.list_successes("ledger_audit")]
    for event, report in reports:
        positions, keys = report["positions"], ("deposited", "withdrawn", "net_issuance", "unpaid")
        actual = positions | {
            "backing": sum(item["backing"] for item in positions["banks"]),
            "banks": [tuple(item[key] for key in keys) for item in positions["banks"]],
        }
        context = f"{event['type']} of bank {event['bank']}"
        history.require(actual == expected, "wrong_books", f"{context}: {actual}, expected {expected}")
        balances = Counter({item["bank"]: item["net_issuance"] - item["backing"] for item in positions["banks"]})
        # The run starts without money, so one day's settlement covers it unless it includes midnight.
        if report["time_ms"] // 86_400_000 == history.events["genesis"][0]["end"] // 86_400:
            net_payments = Counter({item["bank"]: item["net_payment"] for item in report["settlement"]["banks"]})
            history.require(net_payments == balances, "wrong_settlement", f"{context}: {report['settlement']}")
    for bank in BANKS:
        events = feeds[bank]
        listed = Counter(
            (bank, item["kind"], item["sequence"], item["amount"])
            for item in events
            if item["kind"] in ("deposit", "withdrawal")
        )
        recorded = Counter(item for item in transfers if item[0] == bank)
        orders = sorted((item["order_id"], item["sequence"]) for item in events if item["kind"] == "order")
        is_equal = listed == recorded and orders == sorted(history.cutoffs.items())
        history.require(is_equal, "wrong_event_feed", f"bank {bank}: {(listed - recorded) + (recorded - listed)}")
