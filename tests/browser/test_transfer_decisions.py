"""Rejections, repeated approvals, settlements after a restore, and returns."""

import json
from pathlib import Path
from typing import Any

import pytest
from playwright.sync_api import Page, expect

from network import Network
from pages import Consoles, check_page, click_button, click_link, expect_text, fill_form
from test_customers import execute_script, register_customer

BANK = 7
IBAN = "DE02120300000000202051"
# A maker with an unused daily limit stands for another maker.
EXHAUST_LIMIT = "UPDATE maker_usage SET amount = '1000000'"
RENEW_LIMIT = "DELETE FROM maker_usage"


def enter_deposit(page: Page, account_id: str, amount: str, reference: str) -> None:
    page.goto(f"/customers/{account_id}")
    fill_form(page, {"Amount in EUR": amount, "Reference": reference})
    click_button(page, "Deposit")


def open_account(page: Page, network: Network, number: int) -> str:
    """Register wallet `number`, deposit 100.00, and return its account id."""
    wallet = network.run_wallet_command(number, "init", "--home-bank", BANK)
    register_customer(page, wallet, f"Customer {number}", f"ID-{number}")
    expect_text(page, "Make a deposit")
    enter_deposit(page, wallet["account_id"], "100", f"Opening {number}")
    expect_text(page, "Credited 100.00")
    return str(wallet["account_id"])


def withdraw_amount(page: Page, network: Network, number: int) -> Any:
    open_account(page, network, number)
    network.run_wallet_command(number, "register")
    network.run_wallet_command(number, "sync")
    return network.run_wallet_command(number, "withdraw", "--amount=40", f"--beneficiary={IBAN}")


def enter_claim(page: Page, withdrawal: Any) -> None:
    page.goto("/payouts")
    fill_form(page, {"Claim": withdrawal["withdrawal_claim"]})
    click_button(page, "Check claim")


def reject_request(consoles: Consoles, reference: str) -> Page:
    checker = consoles.open_page(BANK, "checker", "/transfer-requests")
    checker.get_by_role("listitem").filter(has_text=reference).get_by_role("link", name="Reject").click()
    click_button(checker, "Reject request")
    checker.wait_for_url("**/transfer-requests")
    return checker


def approve_request(checker: Page, reference: str) -> None:
    checker.get_by_role("listitem").filter(has_text=reference).get_by_role("button", name="Approve").click()


def request_batch(network: Network, path: Path, account_id: str, amounts: dict[str, int]) -> None:
    deposits = [{"reference": text, "account_id": account_id, "amount": amount} for text, amount in amounts.items()]
    path.write_text(json.dumps({"deposits": deposits}))
    with pytest.raises(RuntimeError, match="checker_approval_required"):
        network.run_command(
            "customer", "deposit-batch", path, "--credentials", network.get_credentials_path(BANK, "maker")
        )


def test_rejected_payout_needs_checker(consoles: Consoles, network: Network) -> None:
    page = consoles.open_page(BANK, "maker", "/")
    withdrawal = withdraw_amount(page, network, 81)
    execute_script(network, EXHAUST_LIMIT, BANK)
    enter_claim(page, withdrawal)
    click_button(page, "Record payout")
    expect_text(page, "stored as request")
    checker = reject_request(consoles, withdrawal["reference"])

    execute_script(network, RENEW_LIMIT, BANK)
    enter_claim(page, withdrawal)
    check_page(page, "payout-rejected-earlier", "was rejected by checker-1")
    expect(page.get_by_role("main")).not_to_contain_text("is unpaid")
    click_button(page, "Send to a checker")
    expect_text(page, "No money moves until then")
    checker.reload()
    check_page(checker, "transfer-request-rejected-earlier", "was rejected by checker-1")
    approve_request(checker, withdrawal["reference"])
    expect_text(checker, "Pay the beneficiary now")


def test_rejected_deposit_needs_checker(consoles: Consoles, network: Network) -> None:
    page = consoles.open_page(BANK, "maker", "/")
    account_id = open_account(page, network, 82)
    enter_deposit(page, account_id, "48000", "Wire 82")
    expect_text(page, "stored as request")
    reject_request(consoles, "Wire 82")
    enter_deposit(page, account_id, "48", "wire-82")
    expect_text(page, "was rejected by checker-1")
    expect_text(page, "No money moves until then")


def test_repeated_approval_names_first(consoles: Consoles, network: Network) -> None:
    page = consoles.open_page(BANK, "maker", "/")
    enter_deposit(page, open_account(page, network, 83), "48000", "Wire 83")
    expect_text(page, "stored as request")
    checker = consoles.open_page(BANK, "checker", "/transfer-requests")
    approve_request(checker, "Wire 83")
    expect_text(checker, "The ledger has credited the account")
    checker.reload()
    check_page(checker, "deposit-approved-earlier", "was approved by checker-1")
    expect_text(checker, "this approval added nothing")


def test_settled_payout_names_no_later_maker(consoles: Consoles, network: Network) -> None:
    page = consoles.open_page(BANK, "maker", "/")
    withdrawal = withdraw_amount(page, network, 84)
    enter_claim(page, withdrawal)
    click_button(page, "Record payout")
    expect_text(page, "Pay the beneficiary now")
    # Equivalent to restoring a backup from before the payout.
    script = """DELETE FROM payout_search WHERE rowid = (SELECT max(payout_number) FROM payouts);
                DELETE FROM payouts WHERE payout_number = (SELECT max(payout_number) FROM payouts)"""
    execute_script(network, script, BANK)
    enter_claim(page, withdrawal)
    expect_text(page, "The ledger shows a payout")
    execute_script(network, "UPDATE open_payouts SET beneficiary = NULL", BANK)
    page.goto("/payouts/open")
    expect(page.get_by_role("row", name=withdrawal["reference"])).to_contain_text(IBAN)
    checker = consoles.open_page(BANK, "checker", f"/payouts/open/{withdrawal['reference']}")
    checker.get_by_label("The money was sent").check()
    click_button(checker, "Settle payout")
    expect_text(checker, "Do not pay again")
    page.goto("/payouts")
    row = page.get_by_role("row", name=withdrawal["reference"])
    expect(row).not_to_contain_text("maker-1")
    expect(row).to_contain_text("Settled by checker-1")


def test_return_of_undelivered_payout(consoles: Consoles, network: Network) -> None:
    page = consoles.open_page(BANK, "maker", "/")
    withdrawal = withdraw_amount(page, network, 85)
    enter_claim(page, withdrawal)
    click_button(page, "Record payout")
    click_link(page, "Back to withdrawals")
    click_link(page, "Returns")
    claim = network.run_wallet_command(85, "return-claim", withdrawal["reference"])["return_claim"]
    fill_form(page, {"Return claim": claim})
    click_button(page, "Send to a checker")
    check_page(page, "return-needs-confirmation", "confirm that it is unpaid")
    page.get_by_label("The money was not sent, or has come back").check()
    click_button(page, "Send to a checker")
    expect_text(page, "The return is stored as request")

    checker = consoles.open_page(BANK, "checker", "/transfer-requests")
    check_page(checker, "return-requested", "A payout was recorded")
    approve_request(checker, withdrawal["reference"])
    check_page(checker, "return-approved", "Do not pay it out")
    assert network.run_wallet_command(85, "sync")["balance"]["available"] == "100.00"
    enter_claim(page, withdrawal)
    expect_text(page, "was returned to its customer")
    expect(page.get_by_role("row", name=withdrawal["reference"])).to_contain_text("Returned")
    click_link(page, "Returns")
    check_page(page, "returns", "Approved by checker-1")


def test_overlapping_batches(consoles: Consoles, network: Network, tmp_path: Path) -> None:
    account_id, path = open_account(consoles.open_page(BANK, "maker", "/"), network, 86), tmp_path / "batch.json"
    request_batch(network, path, account_id, {"T-1": 500_000, "T-2": 700_000})
    checker = reject_request(consoles, "2 deposits")
    request_batch(network, path, account_id, {"T-2": 700_000, "T-1": 500_000})
    request_batch(network, path, account_id, {"T-1": 500_000, "T-2": 700_000, "T-3": 500})
    checker.reload()
    equal, larger = (checker.get_by_role("listitem").filter(has_text=f"{count} deposits") for count in (2, 3))
    expect(equal).to_contain_text("with the same reference")
    expect(larger).to_contain_text("with 2 of the references of this batch")

    click_link(checker, "3 deposits")
    check_page(checker, "deposit-batch-summary", "12,005.00")
    expect_text(checker, "Waits for a checker")
    checker.goto(f"{checker.url}?search=t3")
    expect(checker.get_by_role("row", name="T-3")).to_be_visible()
    click_link(checker, "Back to the requests")
    approve_request(checker, "2 deposits")
    click_link(checker, "Back to the requests")
    approve_request(checker, "3 deposits")
    check_page(checker, "deposit-batch-credited-in-part", "this approval added 5.00")
    auditor = consoles.open_page(BANK, "auditor", "/audit-log")
    expect_text(auditor, "5.00 EUR in 1 deposit")


def test_request_of_disabled_maker(consoles: Consoles, network: Network) -> None:
    page = consoles.open_page(BANK, "maker", "/")
    enter_deposit(page, open_account(page, network, 87), "20000", "Of a former maker")
    expect_text(page, "stored as request")
    script = "UPDATE officers SET status = '{}' WHERE username = 'maker-1'"
    execute_script(network, script.format("disabled"), BANK)
    try:
        expect_text(consoles.open_page(BANK, "checker", "/transfer-requests"), "Its maker maker-1 is disabled")
    finally:
        execute_script(network, script.format("active"), BANK)
    reject_request(consoles, "Of a former maker")
