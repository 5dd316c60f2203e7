"""Registration, deposits and payouts."""

import hashlib
import re
from contextlib import closing

import pytest
import sqlcipher3
from playwright.sync_api import Page, expect

from network import Network
from pages import (
    Consoles,
    approve_at_banks,
    check_page,
    click_button,
    click_link,
    expect_text,
    fill_case,
    fill_form,
    send_to_checker,
)

BANK = 5
WALLET = 5
INTERRUPT_PAYOUTS = "CREATE TRIGGER failure BEFORE INSERT ON payouts BEGIN SELECT RAISE(ABORT, 'failure'); END"


def read_request_number(page: Page) -> int:
    """Return the number of the request that `page` has stored. Numbers jump when a console restarts."""
    return int(re.findall(r"stored as request (\d+)", page.get_by_role("main").inner_text())[0])


def execute_script(network: Network, script: str, bank: int = BANK) -> None:
    [database_path] = network.get_bank_directory(bank).rglob("records.sqlite")
    seed = (network.get_bank_directory(bank) / "secrets/console/result.key").read_bytes()[-32:]
    domain = b"septet/console/database-key/v1"
    key = hashlib.sha256(bytes([len(domain)]) + domain + seed).hexdigest()
    with closing(sqlcipher3.connect(database_path, timeout=60)) as database:
        database.execute(f"PRAGMA key = \"x'{key}'\"")
        database.executescript(script)


def check_two_person_transfers(consoles: Consoles, network: Network, account_id: str) -> None:
    """Deposit and pay out more than the maker's daily limit."""
    page = consoles.open_page(BANK, "maker", f"/customers/{account_id}")
    fill_form(page, {"Amount in EUR": "48000", "Reference": "Transfer 882"})
    click_button(page, "Deposit")
    check_page(page, "deposit-requested", "stored as request")
    request_number = read_request_number(page)
    assert network.run_wallet_command(WALLET, "sync")["balance"]["available"] == "1050.00"
    checker = consoles.open_page(BANK, "checker", "/transfer-requests")
    check_page(checker, "transfer-requests", "Café Customer 5")
    page.goto(f"/customers/{account_id}")
    expect(page.get_by_role("row", name="Transfer 882")).to_contain_text("Waits for a checker")
    click_button(checker, f"Approve request {request_number}")
    check_page(checker, "deposit-approved", "48,000.00")
    click_link(checker, "Back to the requests")
    check_page(checker, "transfer-requests-empty", "Nothing waits")

    network.run_wallet_command(WALLET, "sync")
    withdrawal = network.run_wallet_command(
        WALLET, "withdraw", "--amount=20000", "--beneficiary=DE02120300000000202051"
    )
    click_link(page, "Withdrawals")
    fill_form(page, {"Claim": withdrawal["withdrawal_claim"]})
    click_button(page, "Check claim")
    click_button(page, "Record payout")
    expect_text(page, "The payout is stored as request")
    assert read_request_number(page) > request_number
    checker.reload()
    click_button(checker, f"Approve request {read_request_number(page)}")
    expect_text(checker, "Pay the beneficiary now")
    # The browser sends the form again, as it does after a lost response.
    checker.reload()
    check_page(checker, "payout-repeated", "you alone were told to pay 20000.00 EUR to DE02120300000000202051")
    page.goto("/payouts?search=de0212")
    expect(page.locator("tbody tr")).to_have_count(1)
    check_page(page, "payouts", "Approved by checker-1")


def register_customer(page: Page, wallet: dict[str, str], name: str, identity_number: str) -> None:
    page.goto("/customers/new")
    fill_form(page, {"Legal name": name, "Date of birth or incorporation": "1985-03-04"})
    fill_form(page, {"Identity number": identity_number, "Postal address": "6 Sample Street"})
    fill_form(page, {"Account key": wallet["account_key"], "Wallet address": wallet["address"]})
    click_button(page, "Register")


def test_freeze_of_one_person(consoles: Consoles, network: Network) -> None:
    wallets = [network.run_wallet_command(number, "init", "--home-bank", 1) for number in range(61, 65)]
    page = consoles.open_page(1, "maker", "/")
    for wallet, name, identity_number in [
        (wallets[0], "Anna Maria Weiss", "Passport 77"),
        (wallets[1], "Anna Weiß", "T22 000129"),
        (wallets[2], "Anna Weiss", "t22000129"),
    ]:
        register_customer(page, wallet, name, identity_number)
        expect_text(page, wallet["account_id"])
    check_page(page, "customer-namesakes", "other identity number")
    expect_text(page, "Anna Maria Weiss")
    click_link(page, "Enter a freeze of 2 accounts")
    fill_case(page, "F-PERSON")
    click_button(page, "Preview")
    order_path = send_to_checker(page)
    approve_at_banks(consoles, [1, 2, 3, 4, 5], order_path)
    expect_text(consoles.open_page(1, "maker", order_path), "In force since")

    register_customer(page, wallets[3], "Anna Weiss", "\N{GREEK CAPITAL LETTER TAU}22 000129")
    check_page(page, "customer-frozen-owner", "2 of the accounts")
    page.get_by_label("Open the account although").check()
    click_button(page, "Register")
    check_page(page, "customer-partly-frozen", "Freezes cover 2 of this customer's 3 accounts")
    expect(page.get_by_text("Frozen", exact=True)).to_have_count(2)


def test_rejected_request_on_narrow_screen(consoles: Consoles, network: Network) -> None:
    wallet = network.run_wallet_command(65, "init", "--home-bank", 6)
    page = consoles.open_page(6, "maker", "/")
    register_customer(page, wallet, "Sample" * 40, "ID-65")
    fill_form(page, {"Amount in EUR": "48000", "Reference": "Transfer" * 20})
    click_button(page, "Deposit")
    expect_text(page, "stored as request")
    request_number = read_request_number(page)

    checker = consoles.open_page(6, "checker", "/transfer-requests")
    for width in [375, 1280]:
        checker.set_viewport_size({"width": width, "height": 720})
        check_page(checker, f"transfer-requests-{width}", "48,000.00")
        button = (
            checker.get_by_role("listitem")
            .get_by_role("button", name=f"Approve request {request_number}")
            .bounding_box()
        )
        assert button is not None
        assert button["x"] + button["width"] <= width
    click_link(checker, f"Reject request {request_number}")
    check_page(checker, "transfer-rejection", "No money moves")
    click_button(checker, "Reject request")
    expect_text(checker, "Nothing waits")
    page.goto(f"/customers/{wallet['account_id']}")
    check_page(page, "customer-rejected-deposit", "Rejected by checker-1")
    expect_text(consoles.open_page(6, "auditor", "/audit-log?search=checker-1"), "View transfer request")


def request_payout(network: Network, number: int) -> tuple[str, int]:
    """Have wallet `number` withdraw more than the maker's limit at bank 6. Return the claim and its request number."""
    maker, checker = (
        ["customer", "--credentials", network.get_credentials_path(6, role)] for role in ("maker", "checker")
    )

    def store_request(*arguments: str) -> int:
        with pytest.raises(RuntimeError, match="checker_approval_required"):
            network.run_command(*maker, *arguments)
        return int(network.run_command(*maker, "requests")["items"][-1]["request_number"])

    wallet = network.run_wallet_command(number, "init", "--home-bank", 6)
    identity = ["--name=Customer", f"--identity-number=ID-{number}", "--date-of-birth=1990-01-31", "--address=Street"]
    network.run_command(*maker, "register", "--account-key", wallet["account_key"], *identity)
    deposit = ["deposit", "--account", wallet["account_id"], "--amount=20000", f"--reference=D-{number}"]
    network.run_command(*checker, "approve", store_request(*deposit))
    network.run_wallet_command(number, "register")
    network.run_wallet_command(number, "sync")
    claim = network.run_wallet_command(number, "withdraw", "--amount=20000", "--beneficiary=DE02120300000000202051")[
        "withdrawal_claim"
    ]
    return claim, store_request("pay-out", claim)


def test_refusal_names_officer_who_was_told_to_pay(consoles: Consoles, network: Network) -> None:
    claim, request_number = request_payout(network, 66)
    execute_script(network, INTERRUPT_PAYOUTS, bank=6)
    checker = consoles.open_page(6, "checker", "/transfer-requests")
    click_button(checker, f"Approve request {request_number}")
    expect_text(checker, "The request may have taken effect")
    execute_script(network, "DROP TRIGGER failure", bank=6)

    maker = consoles.open_page(6, "maker", "/payouts/open")
    maker.locator("tbody a").click()
    click_button(maker, "Complete payout")
    expect_text(maker, "Pay the beneficiary now")
    click_link(maker, "Withdrawals")
    fill_form(maker, {"Claim": claim})
    click_button(maker, "Check claim")
    expect_text(maker, "already paid out by maker-1")
    checker.reload()
    expect_text(checker, "already paid out by maker-1")
    expect(checker.get_by_role("main")).not_to_contain_text("told to pay")


def test_second_settlement_needs_ticked_checkbox(consoles: Consoles, network: Network) -> None:
    _, request_number = request_payout(network, 67)
    execute_script(network, INTERRUPT_PAYOUTS, bank=6)
    page = consoles.open_page(6, "checker", "/transfer-requests")
    click_button(page, f"Approve request {request_number}")
    expect_text(page, "The request may have taken effect")
    execute_script(network, "UPDATE open_payouts SET is_uncertain = TRUE", bank=6)

    def settle_as_not_sent() -> None:
        page.get_by_label("The money was not sent").check()
        with page.expect_navigation():
            click_button(page, "Settle payout")

    # The first settlement fails after its note is on the ledger, and the next process does not know its outcome.
    page.goto("/payouts/open")
    page.locator("tbody a").click()
    settle_as_not_sent()
    expect_text(page, "the outcome is unknown")
    execute_script(network, "DROP TRIGGER failure", bank=6)
    network.run_command("devnet", "down")
    network.run_command("devnet", "up")

    page.goto("/payouts/open")
    page.locator("tbody a").click()
    expect_text(page, "What the bank's accounts show")
    checkbox = page.get_by_label("I have asked the other checkers")
    expect(checkbox).to_have_count(0)
    for _ in range(2):
        settle_as_not_sent()
        expect_text(page, "Do not pay: a checker settled withdrawal")
        expect(checkbox).not_to_be_checked()
    check_page(page, "open-payout-settled-earlier", "then tick the box")
    checkbox.check()
    settle_as_not_sent()
    expect_text(page, "Pay the beneficiary now")


def test_second_enter_sends_no_second_form(consoles: Consoles) -> None:
    page = consoles.open_page(6, "maker", "/payouts")
    fill_form(page, {"Claim": "none"})
    # Both submissions are in one task, so the second always precedes the response to the first.
    script = """form => {
        const isCancelled = [];
        addEventListener("submit", event => isCancelled.push(event.defaultPrevented));
        form.requestSubmit(form.querySelector("button"));
        form.requestSubmit(form.querySelector("button"));
        return isCancelled;
    }"""
    assert page.locator("form.card").evaluate(script) == [False, True]
    expect_text(page, "Invalid claim")


def test_registration_deposit_and_payout(consoles: Consoles, network: Network) -> None:
    wallet = network.run_wallet_command(WALLET, "init", "--home-bank", BANK)
    page = consoles.open_page(BANK, "maker", "/customers")
    check_page(page, "customers-empty", "not registered any customer")
    click_link(page, "Register a customer")
    fill_form(page, {"Legal name": "Café Customer 5", "Date of birth or incorporation": "2001-02-03"})
    fill_form(page, {"Identity number": "HRB-5", "Postal address": "5 Sample Street", "Account key": "12ab"})
    fill_form(page, {"Wallet address": wallet["address"]})
    click_button(page, "Register")
    check_page(page, "customer-form-error", "Invalid account key")
    fill_form(page, {"Account key": wallet["account_key"]})
    click_button(page, "Register")

    for amount, reference, expected_text in [
        ("1.250", "Transfer 881", "ambiguous"),
        ("1250", "Transfer 881", "with the reference “Transfer 881”."),
        ("7", "Transfer 881", "belongs to"),
        ("1250", "transfer-881", 'spelled "Transfer 881"'),
        ("1250", "Transfer 881", "Nothing was added"),
    ]:
        fill_form(page, {"Amount in EUR": amount, "Reference": reference})
        click_button(page, "Deposit")
        expect_text(page, expected_text)
    expect(page.get_by_role("alert")).to_have_count(0)
    check_page(page, "customer", "1,250.00")
    click_link(page, "Enter a freeze of 1 account")
    expect(page.get_by_label("Or paste the list")).to_have_value(wallet["account_id"] + "\n")
    page.goto("/customers?search=cafe+cust")
    check_page(page, "customers", "HRB-5")

    network.run_wallet_command(WALLET, "register")
    network.run_wallet_command(WALLET, "sync")
    withdrawal = network.run_wallet_command(WALLET, "withdraw", "--amount=200", "--beneficiary=DE89370400440532013000")
    assert withdrawal["balance"]["available"] == "1050.00"

    other_page = consoles.open_page(4, "maker", "/payouts")
    fill_form(other_page, {"Claim": withdrawal["withdrawal_claim"]})
    click_button(other_page, "Check claim")
    expect_text(other_page, "payable by Bank 5")

    # The first attempt fails after the ledger's record. The retry needs no checker, although the limit is exhausted.
    execute_script(network, INTERRUPT_PAYOUTS)
    command = ["customer", "--credentials", network.get_credentials_path(BANK, "maker"), "pay-out"]
    with pytest.raises(RuntimeError, match="internal"):
        network.run_command(*command, withdrawal["withdrawal_claim"])
    execute_script(network, "DROP TRIGGER failure; UPDATE maker_usage SET amount = '1000000'")

    click_link(page, "Withdrawals")
    fill_form(page, {"Claim": withdrawal["withdrawal_claim"]})
    click_button(page, "Check claim")
    check_page(page, "payout-confirmation", "200.00")
    click_link(page, "Cancel")
    click_link(page, "1 open payout")
    check_page(page, "open-payouts", "Not paid yet")
    click_link(page, withdrawal["reference"])
    check_page(page, "open-payout", "Nobody has been told to pay")
    click_button(page, "Complete payout")
    check_page(page, "payout-recorded", "Pay the beneficiary now")
    click_link(page, "Withdrawals")
    fill_form(page, {"Claim": withdrawal["withdrawal_claim"]})
    click_button(page, "Check claim")
    check_page(page, "payouts-error", "already paid out by maker-1")

    check_two_person_transfers(consoles, network, wallet["account_id"])

    # Equivalent to restoring a backup from during the payout.
    execute_script(network, f"DELETE FROM payouts WHERE reference = '{withdrawal['reference']}'")
    execute_script(network, "INSERT INTO payout_search (payout_search) VALUES ('delete-all')")
    fill_form(page, {"Claim": withdrawal["withdrawal_claim"]})
    click_button(page, "Check claim")
    check_page(page, "payout-uncertain", "The ledger shows a payout")
    checker = consoles.open_page(BANK, "checker", "/transfer-requests")
    click_link(checker, "1 open payout")
    click_link(checker, withdrawal["reference"])
    checker.get_by_label("The money was sent").check()
    check_page(checker, "open-payout-uncertain", "DE89370400440532013000")
    click_button(checker, "Settle payout")
    check_page(checker, "payout-settled", "Do not pay again")
