"""Court orders from receipt to evidence, through five banks' consoles."""

import csv
import json
import os
from pathlib import Path

import pytest
from playwright.sync_api import Page, Route, expect

from conftest import PAYMENTS
from network import Network
from pages import (
    PDF_HEADER,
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

MARKUP = '<script>alert(1)</script><img src="x">'


def read_csv(path: Path) -> list[dict[str, str]]:
    return list(csv.DictReader(path.read_text(encoding="utf-8-sig").splitlines()))


def enter_reveal(page: Page, references: list[str]) -> str:
    click_link(page, "Enter an order")
    check_page(page, "order-kinds", "What does the court order?")
    page.get_by_role("link", name="Reveal payments").click()
    fill_case(page, "CR-2027-0114")
    rows = [*references, references[0], "P9999999-00000000", references[1][:-1]]
    lines = [
        "Annex to the order",
        "",
        "No;Payment;Note",
        *(f"{n}; {row.lower()} ;für" for n, row in enumerate(rows, 1)),
    ]
    upload_file(page, "Upload a text, CSV or XLSX file", "annex.csv", "\r\n".join(lines).encode("utf-16"))
    check_page(page, "order-form", "Recipients")
    click_button(page, "Preview")
    check_page(page, "order-form-error", "at least 3 banks")

    page.get_by_label("Bank 2").check()
    page.get_by_label("Bank 3").check()
    click_button(page, "Preview")
    check_page(page, "order-preview", "Preview: Reveal 5 payments")
    expect(page.get_by_role("row", name="Row 9 P")).to_contain_text("Repeats row 4")
    expect(page.get_by_role("row", name="Row 10 P")).to_contain_text("no entry with this number")
    expect(page.get_by_role("row", name="Row 11 ")).to_contain_text("Expected a payment reference")
    page.get_by_label("Leave out 2 invalid rows").check()
    page.get_by_label("Use every valid target, despite 8 ambiguous rows").check()
    return send_to_checker(page)


def check_exports(page: Page, network: Network, references: list[str], verified_path: Path) -> None:
    accounts = {number: network.get_account_id(number) for number in range(1, 5)}
    expected = [
        (reference, accounts[payer], accounts[payee], amount)
        for reference, (payer, payee, amount) in zip(references, PAYMENTS, strict=True)
    ]
    rows = read_csv(download_file(page, "CSV"))
    assert [(row["Reference"], row["Sender"], row["Recipient"], row["Amount"]) for row in rows] == expected
    assert download_file(page, "XLSX").read_bytes().startswith(b"PK")

    bundle = download_file(page, "Evidence bundle")
    network.run_command("audit", "verify", bundle, "--genesis", network.genesis_path, "--rows", verified_path)
    assert read_csv(verified_path) == rows


def check_result_pages(page: Page, network: Network, references: list[str]) -> None:
    check_page(page, "result", "3,025.75")
    pasted_reference = references[2].replace("-", " \N{EN DASH} ") + ","
    for text, reference in [("1,250", references[0]), ("480,50", references[1]), (pasted_reference, references[2])]:
        page.get_by_role("searchbox").fill(text)
        click_button(page, "Search")
        expect(page.locator("tbody tr")).to_have_count(1)
        expect_text(page, reference)
    result_url, wallet = page.url.split("?")[0], network.run_wallet_command(2, "show")
    for text in [f"0x{wallet['account_id']}.", f"{wallet['address'][:59]}…"]:
        page.goto(f"{result_url}?search={text}")
        expect(page.locator("tbody tr")).to_have_count(2)
    page.goto(f"{result_url}?search={wallet['address'][:-1]}")
    expect_text(page, "Invalid address")
    page.goto(result_url)
    click_link(page, "Totals by account")
    check_page(page, "result-totals", "1,730.50")
    click_link(page, "Flows")
    check_page(page, "result-flows", "Money moves from")
    click_link(page, "Report for the court")
    page.emulate_media(media="print")
    check_page(page, "report", "Independent verification")
    if directory := os.environ.get("SEPTET_SCREENSHOT_DIRECTORY"):
        page.pdf(path=Path(directory) / "report.pdf")
    expect(page.locator(".running-header")).to_contain_text("CR-2027-0114")
    page.emulate_media(media="screen")
    assert json.loads(download_file(page, "genesis.json").read_text()) == json.loads(network.genesis_path.read_text())
    page.go_back()


def check_selection(page: Page, network: Network) -> None:
    """Select in several pages, searches and views, and assert that the follow-up order has exactly that selection."""
    accounts = {number: network.get_account_id(number) for number in range(1, 5)}
    checkboxes = {number: page.get_by_label(f"Select {account[:12]}") for number, account in accounts.items()}
    result_url = page.url.rsplit("/", 1)[0] + "/result"

    def expect_targets(numbers: list[int]) -> None:
        click_button(page, "Freeze selected")
        expected = "".join(sorted(f"{accounts[number]}\n" for number in numbers))
        targets = page.get_by_label("Or paste the list").input_value()
        assert "".join(sorted(targets.splitlines(keepends=True))) == expected

    page.goto(f"{result_url}?limit=2")
    page.get_by_label("Select all on this page").check()
    checkboxes[1].last.uncheck()
    expect(checkboxes[1].first).not_to_be_checked()
    check_page(page, "result-selection", "2 of 4 selected")
    click_link(page, "Next")
    checkboxes[2].uncheck()
    page.get_by_role("searchbox").fill("€75")
    click_button(page, "Search")
    expect(page.locator("tbody tr")).to_have_count(1)
    checkboxes[4].check()
    click_link(page, "Totals by account")
    expect_targets([3, 4])

    page.goto(result_url)
    click_button(page, "Select every account")
    checkboxes[4].first.uncheck()
    expect_targets([1, 2, 3])
    page.goto(result_url)
    with page.expect_response("**/selection"):
        checkboxes[2].first.uncheck()
    page.reload()
    expect_targets([1, 3])
    page.goto(result_url)
    click_button(page, "Clear")
    expect_text(page, "0 of 4 selected")


def check_selection_conflicts(page: Page, network: Network) -> None:
    """Assert that the Enter key, a second tab and a lost response neither add an account nor lose one."""
    result_url = page.url.rsplit("/", 1)[0] + "/result"
    other_page = page.context.new_page()

    def tick_account(tab: Page, number: int) -> None:
        with tab.expect_response("**/selection"):
            tab.get_by_label(f"Select {network.get_account_id(number)[:12]}").first.check()

    def drop_response(route: Route) -> None:
        route.fetch(max_redirects=0)
        route.abort()

    page.goto(f"{result_url}?limit=1")
    tick_account(page, 1)
    with page.expect_navigation():
        page.keyboard.press("Enter")
    assert page.locator("output").inner_text() == "1"

    other_page.goto(result_url)
    with other_page.expect_navigation():
        click_button(other_page, "Clear")
    tick_account(other_page, 4)
    other_page.close()
    tick_account(page, 2)
    expect_text(page, "The selection on other pages has changed")
    click_button(page, "Freeze selected")
    expect_text(page, "has changed the selection on other pages")
    page.goto(result_url)
    expect_text(page, "3 of 4 selected")

    with page.expect_navigation():
        click_button(page, "Clear")
    page.route("**/selection", drop_response, times=1)
    page.get_by_label(f"Select {network.get_account_id(1)[:12]}").first.check()
    expect_text(page, "The selection is not saved yet")
    tick_account(page, 2)
    page.reload()
    expect_text(page, "2 of 4 selected")
    with page.expect_navigation():
        click_button(page, "Clear")


def check_follow_up(consoles: Consoles, page: Page) -> None:
    click_link(page, "Payments")
    page.get_by_label(f"Select {consoles.network.get_account_id(3)[:12]}").first.check()
    click_button(page, "Identify selected")
    fill_case(page, "CR-2027-0114/2")
    click_button(page, "Preview")
    order_path = send_to_checker(page)
    approve_at_banks(consoles, [1, 2, 3, 4, 5], order_path)
    click_link(page, "Open the result")
    check_page(page, "result-identities", "=SUM(3) <b>Sample Street</b>")
    [row] = read_csv(download_file(page, "CSV"))
    assert (row["Name"], row["Address"]) == ("Customer 3", "'=SUM(3) <b>Sample Street</b>")


def check_follow_up_freeze(consoles: Consoles, reveal_path: str) -> None:
    """Freeze the account that the follow-up identify order named, with the reveal order's document."""
    page = consoles.open_page(1, "maker", f"{reveal_path}/result")
    click_link(page, "Totals by account")
    page.get_by_label(f"Select {consoles.network.get_account_id(3)[:12]}").check()
    click_button(page, "Freeze selected")
    expect(page.get_by_label("Case number")).to_have_value("CR-2027-0114")
    fill_case(page, "CR-2027-0114")
    click_button(page, "Preview")
    check_page(page, "order-preview-overlap", "Overlap with earlier orders")
    expect(page.get_by_role("row", name="Identify 1 account Bank 1")).to_contain_text("1 target")
    expect(page.get_by_role("row", name="Reveal 5 payments")).to_contain_text("Same document")
    approve_at_banks(consoles, [1, 2, 3, 4, 5], send_to_checker(page))
    check_page(page, "follow-up-freeze", "In force since")
    expect(page.locator("#overlaps")).to_contain_text("Identify 1 account")
    with pytest.raises(RuntimeError, match="frozen"):
        consoles.network.make_payment(3, 1, "1.00")


def test_reveal_and_follow_up(consoles: Consoles, network: Network, references: list[str], tmp_path: Path) -> None:
    page = consoles.open_page(1, "maker", "/orders")
    order_path = enter_reveal(page, references)
    assert consoles.open_page(2, "maker", "/").request.get(order_path).status == 404
    approve_at_banks(consoles, [1], order_path)

    reviewer = open_received_order(consoles, 6, "maker", order_path)
    assert download_file(reviewer, "order.pdf").read_bytes() == PDF_HEADER + b"CR-2027-0114"
    check_page(reviewer, "order-review", "Your decision")
    click_link(reviewer, "5 payments")
    check_page(reviewer, "targets", references[4])
    click_link(reviewer, "Back to the order")
    reviewer.get_by_text("Reject the order…").click()
    fill_form(reviewer, {"Reason": "ü" * 251})
    click_button(reviewer, "Reject the order")
    check_page(reviewer, "order-reason-error", "the limit is 500")
    expect(reviewer.get_by_label("Reason")).to_have_value("ü" * 251)
    fill_form(reviewer, {"Reason": "The annex is not signed."})
    click_button(reviewer, "Reject the order")

    approve_at_banks(consoles, [2, 3, 4], order_path)
    expect_text(page, "The annex is not signed.")
    check_page(page, "order-pending", "needs the approval of 1 more bank.")
    for path in ["result", "files/csv", "files/evidence"]:
        assert page.request.get(f"{order_path}/{path}").status == 409

    press_tab_until(page, "order.pdf")
    approve_at_banks(consoles, [5], order_path)
    expect(page.locator("#particulars")).to_contain_text("Ledger entry")
    expect(page.get_by_role("link", name="order.pdf")).to_be_focused()
    page.get_by_role("link", name="order.pdf").blur()
    check_page(page, "order-complete", "Result ready")
    check_page(consoles.open_page(4, "maker", f"{order_path}/result"), "forbidden", "not a recipient")
    click_link(page, "Open the result")
    check_exports(page, network, references, tmp_path / "verified.csv")
    check_result_pages(page, network, references)
    check_selection(page, network)
    check_selection_conflicts(page, network)
    check_follow_up(consoles, page)
    check_follow_up_freeze(consoles, order_path)
    audit_log = download_file(consoles.open_page(1, "auditor", "/audit-log"), "Export").read_text()
    assert all(action in audit_log for action in ["sign_in", "approve_order", "view_result", "export_file"])
    assert "480,50" not in audit_log


def enter_freeze(consoles: Consoles, case_number: str, account: str, days_to_deadline: int = 3) -> str:
    page = consoles.open_page(1, "maker", "/orders/new?kind=freeze")
    fill_case(page, case_number, days_to_deadline)
    fill_form(page, {"Or paste the list": account})
    page.get_by_label("Also freeze accounts that no bank has registered").check()
    click_button(page, "Preview")
    return send_to_checker(page)


def approve_in_bulk(consoles: Consoles, bank: int, role: str) -> None:
    page = consoles.open_page(bank, role, f"/orders?view=needs_{role}&search=fr-2027")
    expect(page.locator("tbody a")).to_have_text(["FR-2027-0032", "FR-2027-0031"])
    page.get_by_label("Select all on this page").check()
    click_button(page, "Review selected" if role == "maker" else "Approve selected")
    if bank == 1:
        check_page(page, "bulk-approval", "Confirm 2 orders")
    page.get_by_label("I have read the court's document").check()
    click_button(page, "Record my review" if role == "maker" else "Approve for this bank")
    expect_text(page, "2 of 2 orders")


@pytest.mark.usefixtures("references")
def test_freeze_in_bulk_and_lift(consoles: Consoles, network: Network) -> None:
    address = network.run_wallet_command(2, "show")["address"]
    order_path = enter_freeze(consoles, "FR-2027-0031", address.upper())
    unregistered_path = enter_freeze(consoles, "FR-2027-0032", "07" + "00" * 31, days_to_deadline=-1)
    page = consoles.open_page(1, "checker", unregistered_path)
    check_page(page, "order-unregistered", "1 account that no bank has registered")
    expect_text(consoles.open_page(1, "checker", f"{unregistered_path}/targets"), "Not registered")
    check_page(consoles.open_page(1, "checker", f"{order_path}/targets"), "targets-accounts", address[:58])
    check_page(consoles.open_page(1, "checker", "/orders"), "queue", "Overdue")
    for bank in range(1, 6):
        for role in ["checker"] if bank == 1 else ["maker", "checker"]:
            approve_in_bulk(consoles, bank, role)

    page = consoles.open_page(1, "maker", order_path)
    check_page(page, "freeze", "In force since")
    certificate = download_file(page, "Download the certificate")
    report = network.run_command("order", "verify", certificate, "--genesis", network.genesis_path)
    assert report["order"]["action"]["accounts"] == [network.get_account_id(2)]
    for bank in range(1, 7):
        expect_text(consoles.open_page(bank, "maker", order_path), f"after ledger entry {report['sequence']}.")
    with pytest.raises(RuntimeError, match="frozen"):
        network.make_payment(2, 1, "1.00")

    page.goto(f"/freezes?search={network.get_account_id(2)[:12]}")
    expect_text(page, "enter all 64 characters")
    page.goto(f"/freezes?search={address[:-1]}")
    check_page(page, "freezes-mistyped", "Invalid address")
    page.goto(f"/freezes?search={network.get_account_id(2)}")
    check_page(page, "freezes", "FR-2027-0031")
    other_page = consoles.open_page(6, "maker", "/freezes")
    for search in ["FR20270031", "20270031", "FR 2027/0031", "FR\N{EN DASH}2027\N{EN DASH}0031"]:
        other_page.goto(f"/freezes?search={search}")
        assert other_page.locator("tbody tr").count() == 1, search
    click_link(other_page, "Lift FR-2027-0031")
    fill_case(other_page, "FR-2027-0031/3")
    click_button(other_page, "Preview")
    send_to_checker(other_page)
    click_link(page, "Lift FR-2027-0031")
    fill_case(page, "FR-2027-0031/2")
    click_button(page, "Preview")
    approve_at_banks(consoles, [1, 2, 3, 4, 5], send_to_checker(page))
    check_page(page, "unfreeze", "The freeze was lifted")
    expect_text(other_page, "has already lifted the freeze")
    page.goto(f"/freezes?search={network.get_account_id(2)}")
    check_page(page, "freezes-empty", "Nothing matches")
    assert network.make_payment(2, 1, "1.00").startswith("P")


def press_tab_until(page: Page, text: str) -> None:
    """Move the focus forward to the control whose label contains `text`."""
    for _ in range(40):
        page.keyboard.press("Tab")
        if text in page.evaluate("(document.activeElement.labels?.[0] ?? document.activeElement).textContent"):
            return
    pytest.fail(f"the keyboard does not reach {text!r}")


def test_keyboard_use_and_markup_in_text(consoles: Consoles) -> None:
    order_path = enter_freeze(consoles, MARKUP, "09" + "00" * 31)
    page = consoles.open_page(1, "checker", "/orders?view=needs_checker")
    for text, key, expected_text in [
        ("Skip to content", "Enter", MARKUP),
        (MARKUP, "Enter", "Your decision"),
        ("I have read", "Space", "Your decision"),
        ("Approve for this bank", "Enter", "With other banks"),
        ("Withdraw the order", "Enter", "Reason"),
    ]:
        press_tab_until(page, text)
        page.keyboard.press(key)
        expect_text(page, expected_text)
    press_tab_until(page, "Reason")
    page.keyboard.type(f"{MARKUP}\n")
    check_page(page, "order-revoked", "The withdrawal is final")

    page = open_received_order(consoles, 2, "maker", order_path)
    page.set_viewport_size({"width": 400, "height": 720})
    check_page(page, "order-withdrawn-narrow", f"has withdrawn the order: {MARKUP}")
    page.set_viewport_size({"width": 1280, "height": 720})
    expect(page.locator("main script, main img")).to_have_count(0)
