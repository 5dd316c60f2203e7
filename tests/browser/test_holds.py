"""A hold, a lift, a seizure and a signed batch, from the court's document to evidence that verifies offline."""

import csv
import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from urllib.parse import urlparse

import pytest
from playwright.sync_api import Page, expect

from network import Network
from pages import (
    Consoles,
    approve_at_banks,
    check_page,
    click_button,
    click_link,
    download_file,
    expect_text,
    fill_case,
    fill_form,
    open_received_order,
    send_to_checker,
    upload_file,
)

COURT = "Sample Enforcement Court"
DEBTOR, OTHER_DEBTOR, COURT_WALLET, THIRD_DEBTOR = 41, 42, 43, 44
DEPOSITS = {DEBTOR: "301.00", OTHER_DEBTOR: "1001.00", COURT_WALLET: "1.00", THIRD_DEBTOR: "501.00"}
VERIFIER_DIRECTORY = Path(__file__).parents[2] / "tools" / "python-verifier" / "src"


@pytest.fixture(scope="module")
def accounts(network: Network) -> dict[int, str]:
    """Fund the wallets of DEPOSITS, and return their account ids."""

    def fund_wallet(number: int) -> str:
        wallet = network.run_wallet_command(number, "init", "--home-bank", 6)
        command = ["customer", "--credentials", network.get_credentials_path(6, "maker")]
        identity = [f"--name=Debtor {number}", f"--identity-number=H-{number}", "--date-of-birth=1971-05-06"]
        network.run_command(*command, "register", "--account-key", wallet["account_key"], *identity, "--address=Road")
        deposit = [f"--account={wallet['account_id']}", f"--amount={DEPOSITS[number]}", f"--reference=HOLD-{number}"]
        network.run_command(*command, "deposit", *deposit)
        network.run_wallet_command(number, "register")
        network.run_wallet_command(number, "sync")
        return str(wallet["account_id"])

    with ThreadPoolExecutor() as executor:
        account_ids = dict(zip(DEPOSITS, executor.map(fund_wallet, DEPOSITS), strict=True))
    # A payment absorbs the deposit, which a hold can then catch.
    for debtor in (DEBTOR, OTHER_DEBTOR, THIRD_DEBTOR):
        network.make_payment(debtor, COURT_WALLET, "1.00")
    return account_ids


def commit_order(consoles: Consoles, order_path: str) -> Page:
    """Approve in the browser at banks 1 and 2 and by command at three more, and return the committed order's page."""
    network, order_id = consoles.network, order_path.removeprefix("/orders/")
    approve_at_banks(consoles, [1, 2], order_path)
    for bank in (3, 4, 5):
        expect_text(open_received_order(consoles, bank, "maker", order_path), "needs the approval")
        for role in ("maker", "checker"):
            network.run_command("order", "--credentials", network.get_credentials_path(bank, role), "approve", order_id)
    page = consoles.open_page(1, "maker", order_path)
    expect_text(page, "Report for the court")
    return page


def run_python_verifier(network: Network, path: Path) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-c", "from septet_verifier.cli import main; main()", "evidence", str(path)]
    environment = os.environ | {"PYTHONPATH": str(VERIFIER_DIRECTORY)}
    return subprocess.run(
        [*command, f"--genesis={network.genesis_path}"], env=environment, capture_output=True, text=True
    )


def verify_evidence(page: Page, network: Network, expected_amount: int) -> Any:
    """Check the evidence of the page's order with both verifiers, and return the report of the Python one."""
    path = download_file(page, "Evidence bundle")
    report = network.run_command("audit", "verify", path, "--genesis", network.genesis_path)
    assert report["totals"]["applied_amount"] == expected_amount
    result = run_python_verifier(network, path)
    assert result.returncode == 0, result.stderr
    python_report = json.loads(result.stdout)
    assert python_report["order_id"] == report["order_id"]
    assert sum(row["applied_amount"] for row in python_report["rows"]) == expected_amount

    # The order's amount, the outcome's amount and the case are each covered.
    data, amount = path.read_bytes(), python_report["rows"][0]["applied_amount"].to_bytes(8, "little")
    for index in (data.index(amount), data.rindex(amount), len(data) - 1):
        path.write_bytes(data[:index] + bytes([data[index] ^ 1]) + data[index + 1 :])
        assert run_python_verifier(network, path).stderr.startswith("error: ")
    return python_report


def start_order_on_hold(consoles: Consoles, account: str, link_name: str, case_number: str) -> Page:
    page = consoles.open_page(1, "maker", f"/holds?search={account}")
    page.get_by_role("link", name=link_name, exact=True).first.click()
    fill_case(page, case_number)
    return page


def check_balance(consoles: Consoles, account: str, case_number: str) -> Page:
    page = start_order_on_hold(consoles, account, "Check the balance", case_number)
    click_button(page, "Preview")
    return commit_order(consoles, send_to_checker(page))


def test_holds_and_seizes_an_amount(consoles: Consoles, network: Network, accounts: dict[int, str]) -> None:
    debtor, court_account = accounts[DEBTOR], accounts[COURT_WALLET]
    page = consoles.open_page(1, "maker", "/orders/new")
    page.get_by_role("link", name="Hold amounts").click()
    fill_case(page, "EN-2027-0001")
    fill_form(page, {"Debtor's account": debtor, "Amount": "1,250", "Expiry (optional)": "2099-01-31T17:00"})
    page.get_by_label("Urgent").check()
    check_page(page, "hold-form", "Routine holds take effect together")
    click_button(page, "Preview")
    expect_text(page, "The list has no valid amount")
    click_link(page, "Change the order")
    fill_form(page, {"Amount": "500,00"})
    click_button(page, "Preview")
    check_page(page, "hold-preview", "500.00\xa0EUR")
    hold_path = send_to_checker(page)
    page = commit_order(consoles, hold_path)
    check_page(page, "hold-order", "The holds took effect")
    assert verify_evidence(page, network, 50_000)["is_urgent"]
    page = consoles.open_page(1, "maker", f"/holds?search={debtor}")
    expect_text(page, "What it has caught needs a balance order")
    expect(page.get_by_role("link", name="Seize", exact=True)).to_have_count(0)
    balance_path = urlparse(check_balance(consoles, debtor, "EN-2027-0001").url).path
    page = consoles.open_page(1, "maker", f"{hold_path}/report")
    check_page(page, "hold-report", "Caught 300.00\xa0EUR")

    page = consoles.open_page(1, "maker", f"/holds?search={debtor}")
    check_page(page, "holds", "Holds 500.00\xa0EUR")
    page = start_order_on_hold(consoles, debtor, "Seize", "EN-2027-0002")
    fill_form(page, {"Amount": "300.01", "Court's account": court_account})
    click_button(page, "Preview")
    expect_text(page, "The hold has caught 300.00 EUR")
    click_link(page, "Change the order")
    fill_form(page, {"Amount": "all"})
    click_button(page, "Preview")
    order_path = send_to_checker(page)
    check_page(page, "seizure-order", "each hold has caught the amount to seize")
    page = commit_order(consoles, order_path)
    assert verify_evidence(page, network, 30_000)["court_account"] == court_account
    click_link(page, "Report for the court")
    check_page(page, "seizure-report", "The money was credited to the court's account")

    page = check_balance(consoles, debtor, "EN-2027-0003")
    click_link(page, "Open the holds")
    expect(page.get_by_role("row").last).to_contain_text("Holds 200.00\xa0EURCaught 0.00\xa0EUR")

    page = start_order_on_hold(consoles, debtor, "Lift", "EN-2027-0004")
    fill_form(page, {"Amount": "150.00"})
    click_button(page, "Preview")
    verify_evidence(commit_order(consoles, send_to_checker(page)), network, 15_000)
    expect_text(consoles.open_page(1, "maker", f"/holds?search={debtor}"), "Holds 50.00\xa0EUR")

    page = start_order_on_hold(consoles, debtor, "Lift", "EN-2027-0005")
    fill_form(page, {"Amount": "all"})
    click_button(page, "Preview")
    commit_order(consoles, send_to_checker(page))
    page = consoles.open_page(1, "maker", f"{hold_path}/report")
    check_page(page, "ended-hold-report", "The hold ended at")
    expect_text(page, "It had caught 0.00\xa0EUR")
    expect_text(page, "Seizures took 300.00\xa0EUR")
    page = consoles.open_page(1, "maker", f"{balance_path}/report")
    expect(page.get_by_role("row").filter(has_text=debtor).first).to_contain_text("300.00\xa0EUR")


def expect_repetition(page: Page, order_path: str, expected_text: str) -> None:
    click_button(page, "Preview")
    expect_text(page, expected_text)
    expect(page.get_by_role("button", name="Send to a checker")).to_have_count(0)
    expect(page.get_by_role("link", name="Open the earlier order")).to_have_attribute("href", order_path)


def test_holds_and_seizes_once_for_a_repeated_form(consoles: Consoles, accounts: dict[int, str]) -> None:
    debtor = accounts[THIRD_DEBTOR]

    def fill_hold(bank: int) -> Page:
        page = consoles.open_page(bank, "maker", "/orders/new?kind=hold")
        fill_case(page, "EN-2027-0021")
        fill_form(page, {"Debtor's account": debtor, "Amount": "500.00"})
        page.get_by_label("Urgent").check()
        return page

    page = fill_hold(1)
    form_url = page.url
    click_button(page, "Preview")
    hold_path = send_to_checker(page)
    commit_order(consoles, hold_path)
    page.goto(form_url)
    page.get_by_label("Urgent").uncheck()
    expect_repetition(page, hold_path, "This order has already been entered, with another urgency.")
    page = fill_hold(2)
    expect_repetition(page, hold_path, "This order has already been entered. Bank 1 entered it as")
    check_page(page, "hold-repetition", "Nothing new is stored")

    check_balance(consoles, debtor, "EN-2027-0022")
    page = start_order_on_hold(consoles, debtor, "Seize", "EN-2027-0023")
    form_url = page.url
    fill_form(page, {"Amount": "200.00", "Court's account": debtor})
    click_button(page, "Preview")
    expect_text(page, "The court's account is the debtor's own account")
    click_link(page, "Change the order")
    fill_form(page, {"Court's account": accounts[COURT_WALLET]})
    click_button(page, "Preview")
    seizure_path = send_to_checker(page)
    commit_order(consoles, seizure_path)
    check_balance(consoles, debtor, "EN-2027-0024")
    page.goto(form_url)
    expect_repetition(page, seizure_path, "This order has already been entered.")


def register_court_key(network: Network, key_path: Path) -> None:
    court_key, path = network.run_command("audit", "court-key", "--key", key_path)["court_key"], f"{key_path}.json"

    def run_at_bank(bank: int, *arguments: str) -> None:
        network.run_command("resolution", *arguments, "--directory", network.get_bank_directory(bank))

    run_at_bank(1, "propose", "court-key", "--court", COURT, "--court-key", court_key, "--output", path)
    for bank in range(1, 6):
        run_at_bank(bank, "approve", path)
    run_at_bank(1, "submit", path)


def test_executes_a_signed_batch(
    consoles: Consoles, network: Network, accounts: dict[int, str], tmp_path: Path
) -> None:
    key_path, list_path, batch_path = (tmp_path / name for name in ("court.key", "holds.json", "holds.batch"))
    register_court_key(network, key_path)
    debtor = accounts[OTHER_DEBTOR]
    rows = [
        {"case": "EN-11", "account": debtor, "amount": "800.00"},
        {"case": "EN-12", "account": "07" + "00" * 31, "amount": "5.00"},
        {"case": "EN-13 <b>", "account": debtor, "amount": "450.00", "priority": 1},
    ]
    list_path.write_text(json.dumps(rows))
    case = [f"--court={COURT}", "--case-number=BATCH-7", "--legal-basis=Sample Act", "--deadline=2099-01-31"]
    paths = [f"--key={key_path}", f"--genesis={network.genesis_path}", f"--output={batch_path}"]
    network.run_command("audit", "sign-batch", "hold", list_path, "--urgent", *case, *paths)

    page = consoles.open_page(1, "maker", "/orders/new")
    page.get_by_role("link", name="Enter a signed batch").click()
    fill_form(page, {"Time of service": "2020-01-02T09:30"})
    upload_file(page, "Signed batch", "holds.json", list_path.read_bytes())
    click_button(page, "Preview")
    check_page(page, "batch-form", "The file is not a batch")
    upload_file(page, "Signed batch", "holds.batch", batch_path.read_bytes())
    click_button(page, "Preview")
    check_page(page, "batch-preview", "No bank has registered this account")
    page.get_by_label("Leave out 1 invalid row").check()
    order_path = send_to_checker(page)
    expect_text(page, "The batch is signed with a registered key")
    page = commit_order(consoles, order_path)
    check_page(page, "batch-order", "1 of 3 rows had no effect")
    assert download_file(page, "its list").read_bytes() == list_path.read_bytes()
    report = verify_evidence(page, network, 125_000)
    assert [row["case_number"] for row in report["rows"]] == ["EN-11", "EN-13 <b>"]

    check_balance(consoles, debtor, "EN-11")
    expect_text(consoles.open_page(1, "maker", "/orders?view=all&search=en 12"), "BATCH-7")
    page = consoles.open_page(1, "maker", order_path)
    click_link(page, "Open the rows")
    check_page(page, "batch-rows", "Caught 550.00\xa0EUR")
    results = csv.DictReader(download_file(page, "CSV").read_text(encoding="utf-8-sig").splitlines())
    actual = [(row["Row"], row["Status"], row["Caught amount"]) for row in results]
    assert actual == [("1", "applied", "550.00"), ("2", "excluded", ""), ("3", "applied", "450.00")]
    expect_text(consoles.open_page(2, "maker", f"{order_path}/report"), "1 of 3 rows had no effect")
