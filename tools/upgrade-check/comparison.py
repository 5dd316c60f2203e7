"""Compares the upgraded network with what its clients were told before and during the upgrade."""

import csv
import http.client
import json
import struct
from concurrent.futures import ProcessPoolExecutor
from itertools import pairwise, repeat
from multiprocessing import get_context
from pathlib import Path
from urllib.parse import urlsplit

from clients import (
    HOME_BANK,
    Wallet,
    call_shop,
    commit_order,
    deposit_amount,
    download_file,
    parse_amount,
    run_customer_command,
)
from load import read_settlements
from network import BANKS, GENESIS_FILE, NETWORK_FILE, map_concurrently, select_bank, select_officer, wait_until
from preparation import fetch_checkpoint, get_wallet_url
from scenario import Scenario


def complete_open_work(scenario: Scenario) -> None:
    new, wallets, requests = scenario.new, scenario.wallets, scenario.requests
    payer, payee, saver, shop = (wallets[name] for name in ("payer", "payee", "saver", "shop"))
    for name in ("unsent", "unconfirmed"):
        wallets[name].pay_wallet(name, saver, 250, requests[name])
    payer.pay_wallet("open-request", payee, 400, requests["open-request"])
    payer.pay_wallet("open-sale", shop, 300, requests["open-sale"])
    # This needs every note of the wallet.
    saver.pay_wallet("all-savings", payee, sum(saver.changes.values()))
    call_shop("refunds/refund", {"request_id": "old-sale", "minor_units": 500, "payee": payee.create_request(500)})
    wait_until(lambda: call_shop("refunds/refund?wait_seconds=60")["status"] == "paid")
    shop.changes["refund"], payee.changes["refund"] = -500, 500
    scenario.expect_equal("is_repeat", deposit_amount(new, payer, "first-payer", 10_000)["is_repeat"], True)


def complete_payouts(scenario: Scenario) -> None:
    new, withdrawals = scenario.new, scenario.wallets["payer"].payments
    references = [item["reference"] for item in run_customer_command(new, "open-payouts")["items"]]
    scenario.expect_equal("the open payouts", references, [withdrawals["open-payout"][1]["reference"]])
    # The restart has made the payout uncertain.
    checker = select_officer(HOME_BANK, "checker")
    new.run_command("customer", "complete-payout", *references, "--finding", "not_sent", *checker)
    run_customer_command(new, "pay-out", withdrawals["unclaimed"][1]["withdrawal_claim"])
    for name in ("paid-out", "open-payout", "unclaimed"):
        arguments = ["customer", "pay-out", withdrawals[name][1]["withdrawal_claim"], *select_officer(HOME_BANK)]
        scenario.expect_error(new, "already_paid_out", *arguments)


def check_orders(scenario: Scenario) -> None:
    new, wallets = scenario.new, scenario.wallets
    payment = ["pay", wallets["payee"].account["address"], "--amount", 1]
    scenario.expect_error(new, "account_frozen", "wallet", "--wallet", "frozen", *payment)
    for name in ("old-freeze", "old-reveal"):
        new.run_command("order", "verify", f"{name}.certificate", "--genesis", GENESIS_FILE)
    new.run_command("audit", "verify", "old-reveal.evidence", "--genesis", GENESIS_FILE)
    payments = [("payer", "unseen", "payee"), ("late", "old-to-new", "payee"), ("payer", "new-to-old", "late")]
    references = [wallets[payer].payments[payment_id][1]["reference"] for payer, payment_id, _ in payments]
    order_id = commit_order(new, "new-reveal", "reveal", *references, "--recipients", "1,2,3")
    download_file(new, order_id, "evidence", "new-reveal.evidence")
    new.run_command("audit", "verify", "new-reveal.evidence", "--genesis", GENESIS_FILE, "--rows", "rows.csv")
    rows = csv.DictReader(Path("rows.csv").read_text("utf-8-sig").splitlines())
    actual = {(row["Sender"], row["Recipient"], parse_amount(row["Amount"])) for row in rows}
    expected = {
        (wallets[payer].account["account_id"], wallets[payee].account["account_id"], wallets[payee].changes[payment_id])
        for payer, payment_id, payee in payments
    }
    scenario.expect_equal("the revealed rows", actual, expected)


def stop_buyer(scenario: Scenario) -> None:
    assert scenario.buyer
    scenario.expect_equal("whether the buyer still runs", scenario.buyer.is_alive(), True)
    scenario.buyer.stop_event.set()
    scenario.buyer.join()
    for generator in scenario.generators.values():
        generator.is_last_run = True
    scenario.figures["sale_count"] = len(scenario.buyer.durations)
    longest = {step: round(seconds, 1) for step, seconds in sorted(scenario.buyer.durations, key=lambda item: item[1])}
    scenario.figures["longest_pay_s"] = longest


def repeat_payments(scenario: Scenario) -> None:
    def repeat_wallet_payments(wallet: Wallet) -> None:
        for payment_id, (arguments, first_result) in wallet.payments.items():
            # The receipts must stay the files that the payer got first.
            result = wallet.run_command(*("repeated-receipts" if word == "receipts" else word for word in arguments))
            actual = (result["was_already_paid"], result["reference"])
            scenario.expect_equal(f"the repetition of {payment_id}", actual, (True, first_result["reference"]))

    map_concurrently(repeat_wallet_payments, scenario.wallets.values())


def check_balances(scenario: Scenario) -> None:
    def check_sale(sale_id: str) -> None:
        sale = call_shop(f"requests/{sale_id}?wait_seconds=60")
        expected = ("paid", scenario.wallets["shop"].changes[sale_id])
        scenario.expect_equal(f"the sale {sale_id}", (sale["status"], sale["received_minor_units"]), expected)

    def check_wallet(wallet: Wallet) -> None:
        balance, expected = wallet.run_command("sync")["balance"], sum(wallet.changes.values())
        actual = [parse_amount(balance[key]) for key in ("available", "pending")]
        scenario.expect_equal(f"the available and pending amounts of {wallet.name}", actual, [expected, 0])
        amounts = sorted(filter(None, (parse_amount(entry["amount"]) for entry in wallet.run_command("history"))))
        scenario.expect_equal(f"the history of {wallet.name}", amounts, sorted(wallet.changes.values()))

    map_concurrently(check_sale, scenario.wallets["shop"].changes.keys() - {"first-shop", "refund"})
    scenario.processes.stop_process("shop")
    map_concurrently(check_wallet, scenario.wallets.values())


def check_books(scenario: Scenario) -> None:
    total = sum(sum(wallet.changes.values()) for wallet in scenario.wallets.values())
    reports = [scenario.new.retry_command("books", "positions", *select_officer(bank)) for bank in BANKS]
    reports.append(scenario.new.run_command("audit", "ledger", *select_bank(1))["books"])
    for report in reports:
        position = report["positions"]["banks"][HOME_BANK - 1]
        scenario.expect_equal("net issuance and unpaid", (position["net_issuance"], position["unpaid"]), (total, 0))
    scenario.figures["total_minor_units"] = total


def check_generators(scenario: Scenario) -> None:
    for name, generator in scenario.generators.items():
        generator.stop_after_run()
        for run in generator.runs:
            if name == "old":
                settlements, missed_count = read_settlements(f"{run}.history")
                figures = {
                    "acknowledged_count": len(settlements),
                    "deadline_miss_count": missed_count,
                    "max_commit_gap_ms": max(b.received_us - a.received_us for a, b in pairwise(settlements)) // 1000,
                    "max_latency_ms": max(item.received_us - item.arrival_us for item in settlements) // 1000,
                }
            else:
                report = json.loads(Path(f"{run}.report").read_text())
                scenario.expect_equal(f"the violations of {run}", report["violations"], [])
                figures = {
                    key: report[key] for key in ("acknowledged_count", "deadline_miss_count", "max_commit_gap_ms")
                }
            scenario.figures[run] = figures
            scenario.expect_equal(f"the missed deadlines of {run}", figures["deadline_miss_count"], 0)
    exited = [name for name, child in scenario.processes.children.items() if child.poll() is not None]
    scenario.expect_equal("the processes that have exited", exited, [])


def check_certificates(scenario: Scenario) -> None:
    """Verifies the wallets' files, and finds their entries and the old generator's at each bank."""
    entries: list[tuple[int, bytes]] = []
    results = [result for wallet in scenario.wallets.values() for _, result in wallet.payments.values()]
    for result in results:
        Path("payment.certificate").write_text(result["certificate"])
        options = ["--genesis", GENESIS_FILE, "--reference", result["reference"]]
        entry = scenario.new.run_command("audit", "certificate", "payment.certificate", *options)["entry"]
        entries.append((entry["sequence"], bytes.fromhex(entry["operation_hash"])))
    receipts = list(Path("receipts").iterdir())
    for path in receipts:
        scenario.new.run_command("wallet", "verify-receipt", path, "--network", NETWORK_FILE)
    for run in scenario.generators["old"].runs:
        entries += [(item.sequence, item.body_hash) for item in read_settlements(f"{run}.history")[0]]
    scenario.figures |= {"certificate_count": len(results), "receipt_count": len(receipts), "entry_count": len(entries)}

    last_sequence, _ = max(entries)
    wait_until(lambda: all(fetch_checkpoint(bank)["entry_count"] > last_sequence for bank in BANKS))
    with ProcessPoolExecutor(len(BANKS), get_context("spawn")) as pool:
        for bank, missing in zip(BANKS, pool.map(list_missing_entries, BANKS, repeat(entries)), strict=True):
            scenario.expect_equal(f"the first missing entries of bank {bank}", missing[:10], [])


def list_missing_entries(bank: int, entries: list[tuple[int, bytes]]) -> list[int]:
    connection, missing = http.client.HTTPConnection(urlsplit(get_wallet_url(bank)).netloc), []
    for sequence, operation_hash in entries:
        connection.request("GET", f"/v1/operations/{sequence}")
        body = connection.getresponse().read()
        # The certificate in the answer starts with the sequence number, the time and the operation's hash.
        offset = body.find(operation_hash)
        if offset < 16 or struct.unpack_from("<Q", body, offset - 16)[0] != sequence:
            missing.append(sequence)
    return missing
