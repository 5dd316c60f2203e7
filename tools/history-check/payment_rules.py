"""Rules for payments, deposits, payouts, and the wallets' histories and balances."""

from __future__ import annotations

from collections import Counter, defaultdict

from history import History, RunningMaximum, parse_amount, parse_time_ms
from ledger_format import Json, parse_sequence
from recorder import get_error_code


def check_payments(history: History) -> None:
    start_times: dict[str, float] = {}
    for event in history.events["pay"]:
        for memo in event["memos"]:
            start_times.setdefault(memo, event["start"])
    for event in history.list_successes("pay"):
        result = event["result"]
        rows = result.get("payments", [result])
        history.require(
            sorted(row["memo"] for row in rows) == sorted(event["memos"]),
            "wrong_payment_result",
            event["memos"],
            event,
        )
        if all(memo in history.acknowledgement_times for memo in event["memos"]):
            history.require(
                result.get("was_already_paid") or result.get("paid_count") == 0,
                "repeated_payment_reported_as_new",
                event["memos"],
                event,
            )
        if "certificate" in result:
            history.check_certificate(result["certificate"], result["body_hash"], event)
        for row in rows:
            history.require(
                parse_amount(row["amount"]) == -history.intents[row["memo"]]["amount"],
                "wrong_payment_result",
                row,
                event,
            )
            history.record_commit(row["memo"], row["reference"], event)
    acknowledged = RunningMaximum((time, history.commits[memo]) for memo, time in history.acknowledgement_times.items())
    for memo, sequence in history.commits.items():
        history.require(
            sequence > acknowledged.get_value(start_times[memo]),
            "real_time_order",
            f"{memo} at sequence {sequence}",
        )
    # hold_rules.py checks that these refusals are right.
    last_codes = {memo: get_error_code(event["result"]) for event in history.events["pay"] for memo in event["memos"]}
    for memo, code in last_codes.items():
        history.require(
            memo in history.commits or code == "insufficient_funds", "incomplete_payment", history.intents[memo]
        )
    new_counts: Counter[str] = Counter()
    for event in history.events["deposit"]:
        if not get_error_code(event["result"]):
            history.require(event["result"]["sequence"] is not None, "success_without_effect", event["memo"], event)
            history.record_commit(event["memo"], f"P{event['result']['sequence'] or 0}", event)
            new_counts[event["memo"]] += not event["result"]["is_repeat"]
            history.require(new_counts[event["memo"]] <= 1, "repeated_deposit_reported_as_new", event["memo"], event)
        elif get_error_code(event["result"]) == "conflict":
            history.require(
                history.was_restored(event["bank"], 0, event["end"]), "false_conflict", event["result"], event
            )


def check_histories(history: History) -> None:
    histories = history.list_successes("history")
    deposits = {
        (intent["payee"], intent["amount"]): memo
        for memo, intent in history.intents.items()
        if intent["kind"] == "deposit"
    }
    known_sequences = set(history.commits.values())
    for event in histories:
        for row in event["result"]:
            history.commit_times_ms.setdefault(sequence := parse_sequence(row["reference"]), parse_time_ms(row["time"]))
            if history.is_seizure_row(event["wallet"], row):
                continue
            if row["memo"] in history.intents:
                history.record_commit(row["memo"], row["reference"], event)
            elif sequence not in known_sequences and (
                memo := deposits.get((event["wallet"], parse_amount(row["amount"])))
            ):
                history.record_commit(memo, row["reference"], event)
    for memo in deposits.values():
        history.require(memo in history.commits, "lost_deposit", history.intents[memo])
    expected_rows: defaultdict[str | None, dict[tuple[int, int], Json]] = defaultdict(dict)
    for memo, sequence in history.commits.items():
        intent = history.intents[memo]
        expected_rows[intent["payer"]][sequence, -intent["amount"]] = intent
        expected_rows[intent["payee"]][sequence, intent["amount"]] = intent
        if body := history.bodies.get(sequence):
            secrets = [
                memo.encode().hex(),
                history.accounts[intent["payer"]],
                history.accounts.get(intent["payee"], "none"),
            ]
            history.require(not any(secret in body for secret in secrets), "plaintext_on_ledger", memo)
    for event in histories:
        name, balance = event["wallet"], event["balance"]
        rows = Counter(
            (parse_sequence(row["reference"]), amount)
            for row in event["result"]
            if (amount := parse_amount(row["amount"])) and not history.is_seizure_row(name, row)
        )
        extra = rows - Counter(list(expected_rows[name]))
        history.require(not extra, "unknown_history_row", f"{name} has {list(extra)}", event)
        synced_time_ms = parse_time_ms(balance["synced_time"])
        missing = [
            (key, intent["kind"], intent["memo"])
            for key, intent in expected_rows[name].items()
            if key not in rows
            and (
                (event["is_final"] and intent.get("end", 0) < event["end"])
                or (
                    history.commit_times_ms.get(key[0], synced_time_ms) < synced_time_ms
                    # delivery_rules.py has the deadline of a received payment.
                    and (intent["kind"] == "deposit" or key[1] < 0)
                )
            )
        ]
        history.require(not missing, "missing_history_row", f"{name} lacks {missing}", event)
        pending, held, seized = (parse_amount(balance[key] or "0") for key in ("pending", "held", "seized"))
        actual = parse_amount(balance["available"]) + pending
        expected = sum(parse_amount(row["amount"]) for row in event["result"])
        if held or seized:
            expected = max(pending, expected - held - seized)
        history.require(
            actual == expected,
            "wrong_balance",
            f"{name} has {actual}, and its history totals {expected}: {balance}",
            event,
        )
        history.require(
            not balance["is_current"] or synced_time_ms / 1000 > event["sync_start"] - 31,
            "stale_balance",
            name,
            event,
        )
        if event["stage"]:
            # No read after the load may need a later scan to settle a payment or to learn of a lift.
            is_unsettled = balance["pending_count"] or balance["is_frozen"] or held
            is_unsettled = is_unsettled or (event["is_final"] and (seized or balance["unscanned_count"]))
            history.require(not is_unsettled, "unsettled_wallet", f"{name} after {event['stage']}: {balance}")
    tags: dict[str, str] = {}
    for event in history.list_successes("request"):
        # The first 12 bytes are the secret. The remainder is a random nonce.
        first = tags.setdefault(event["result"]["tag"][:24], event["memo"])
        history.require(first == event["memo"], "reused_tag", f"{event['wallet']}: {first} and {event['memo']}", event)


def check_payouts(history: History) -> None:
    intents = {sequence: history.intents[memo] for memo, sequence in history.commits.items()}
    payouts: defaultdict[str, list[Json]] = defaultdict(list)
    for event in history.list_successes("payout"):
        intent, earlier = intents.get(parse_sequence(event["reference"])), payouts[event["reference"]]
        history.require(
            intent and intent["amount"] == event["result"]["amount"], "wrong_payout", event["result"], event
        )
        if event.get("finding") != "sent":
            history.require(not earlier, "paid_out_twice", f"{event['reference']} at bank {event['bank']}", event)
            earlier.append(event)
    listed = Counter(
        parse_sequence(item["reference"])
        for event in history.list_successes("final_payouts")
        for item in event["result"]["items"]
    )
    for memo, sequence in history.commits.items():
        if history.intents[memo]["kind"] == "withdrawal":
            history.require(
                listed[sequence] == 1,
                "wrong_payout_count",
                f"sequence {sequence} has {listed[sequence]} payouts",
            )
