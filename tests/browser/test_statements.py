"""A disclosure by account and period, from the court's document to evidence that verifies offline."""

import csv
from datetime import date, timedelta
from decimal import Decimal
from pathlib import Path

from playwright.sync_api import expect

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
)


def read_csv(path: Path) -> list[dict[str, str]]:
    return list(csv.DictReader(path.read_text(encoding="utf-8-sig").splitlines()))


def test_discloses_statement(consoles: Consoles, network: Network, references: list[str], tmp_path: Path) -> None:
    account_id, payee_id = network.get_account_id(3), network.get_account_id(4)
    first_day, last_day = (date.today() + timedelta(days=days) for days in (-1, 1))
    page = consoles.open_page(1, "maker", "/orders/new")
    page.get_by_role("link", name="Disclose account statements").click()
    fill_case(page, "ST-2027-0001")
    fill_form(page, {"Or paste the list": account_id, "First day": str(last_day), "Last day": str(first_day)})
    page.get_by_label("Bank 2").check()
    page.get_by_label("Bank 3").check()
    click_button(page, "Preview")
    check_page(page, "statement-form", "is before the first day")
    fill_form(page, {"First day": str(first_day), "Last day": str(last_day)})
    click_button(page, "Preview")
    preview_url = page.url
    check_page(page, "statement-preview", f"{last_day} 23:59:59")
    order_path = send_to_checker(page)

    approve_at_banks(consoles, [1], order_path)
    expect_text(open_received_order(consoles, 2, "maker", order_path), f"{first_day} 00:00:00")
    approve_at_banks(consoles, [2, 3, 4, 5], order_path)
    page = consoles.open_page(1, "maker", order_path)
    click_link(page, "Open the result")
    check_page(page, "statement", "The statement cannot contain")
    expect(page.locator("#accounts")).to_contain_text("At least 5")
    expect(page.locator("#accounts")).not_to_contain_text("omplete")
    expect(page.get_by_role("row", name=references[3])).to_contain_text("\N{MINUS SIGN}320.25")

    rows = read_csv(download_file(page, "CSV"))
    assert (rows[0]["Kind"], rows[0]["Balance"]) == ("Opening balance (lower bound)", "0.00")
    closing = next(Decimal(row["Balance"]) for row in rows if row["Kind"] == "Closing balance (lower bound)")
    assert sum(Decimal(row["Credit"] or 0) - Decimal(row["Debit"] or 0) for row in rows) == closing
    assert any(row["Kind"] == "Limit" and "lower bounds" in row["Note"] for row in rows)
    assert ("Deposit", "5000.00") in [(row["Kind"], row["Credit"]) for row in rows]
    payments = [(row["Reference"], row["Counterparty"], row["Debit"]) for row in rows if row["Debit"]]
    assert (references[3], payee_id, "320.25") in payments
    assert {row["Reference"] for row in rows}.isdisjoint(references[index] for index in (0, 2, 4))
    bundle, verified_path = download_file(page, "Evidence bundle"), tmp_path / "verified.csv"
    report = network.run_command("audit", "verify", bundle, "--genesis", network.genesis_path, "--rows", verified_path)
    assert read_csv(verified_path) == rows

    click_link(page, "Report for the court")
    page.emulate_media(media="print")
    check_page(page, "statement-report", ", ".join(f"Bank {bank}" for bank in report["attesting_banks"]))
    expect_text(page, payee_id)
    page.emulate_media(media="screen")
    page.go_back()
    click_link(page, "Identify the counterparties")
    expect(page.get_by_label("Or paste the list")).to_contain_text(payee_id)

    page.goto(preview_url)
    click_link(page, "Change the order")
    click_button(page, "Preview")
    check_page(page, "statement-repetition", "This order has already been entered")
    page.get_by_label("The court wants this order to be executed once more").check()
    click_button(page, "Execute it again")
    expect_text(page, "This order executes the court's document once more")
    repetition_path = send_to_checker(page)
    assert repetition_path != order_path
    page = open_received_order(consoles, 1, "checker", repetition_path)
    check_page(page, "statement-repetition-approval", "This order executes the court's document once more")
    expect(page.get_by_label("The court wants its order to be executed once more")).to_have_attribute("required", "")
