"""Deadlines, searches, lifts and their reports, on two freezes that share an account."""

import re
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from typing import Any
from urllib.parse import quote

import pytest
from playwright.sync_api import Page, expect

from network import Network
from pages import PDF_HEADER, Consoles, check_page, click_button, click_link, expect_text

PROPOSER = 2
DEADLINE_DATE = (datetime.now(UTC) + timedelta(days=3)).date()


def run_order_command(network: Network, bank: int, role: str, *arguments: object) -> Any:
    return network.run_command("order", "--credentials", network.get_credentials_path(bank, role), *arguments)


def propose_order(network: Network, kind: str, case_number: str, targets: list[str], time: str = "17:00") -> Any:
    document_path = network.directory / f"{case_number}.pdf"
    document_path.write_bytes(PDF_HEADER + case_number.encode())
    case = ["--court=Sample Court", f"--case-number={case_number}", "--legal-basis=Sample Act"]
    case += [f"--document={document_path}", f"--deadline={DEADLINE_DATE} {time}"]
    return run_order_command(network, PROPOSER, "maker", "propose", kind, *case, *targets)["order"]


def commit_order(consoles: Consoles, order_id: str) -> None:
    run_order_command(consoles.network, PROPOSER, "checker", "approve", order_id)
    for bank in [3, 4, 5, 6]:
        expect(consoles.open_page(bank, "maker", "/orders").locator(f'a[href="/orders/{order_id}"]')).to_be_visible()
        for role in ["maker", "checker"]:
            run_order_command(consoles.network, bank, role, "approve", order_id)
    expect(consoles.open_page(PROPOSER, "checker", f"/orders/{order_id}").locator("#particulars")).to_contain_text(
        "Ledger entry"
    )


@dataclass(frozen=True)
class Freezes:
    """The freeze WIDE covers both accounts, and the freeze NARROW only the shared one."""

    shared_account: str
    shared_address: str
    other_account: str
    wide_id: str
    narrow_id: str


@pytest.fixture(scope="module")
def freezes(shared_consoles: Consoles, network: Network) -> Freezes:
    wallets = [network.run_wallet_command(number, "init", "--home-bank", PROPOSER) for number in [21, 22]]
    for wallet, name in zip(wallets, ["Anna Müller", "Ben Weber"], strict=True):
        command = ["customer", "--credentials", network.get_credentials_path(PROPOSER, "maker"), "register"]
        identity = [f"--name={name}", f"--identity-number={name}", "--date-of-birth=1990-01-31", "--address=Street"]
        network.run_command(*command, "--account-key", wallet["account_key"], *identity)
    accounts = [wallet["account_id"] for wallet in wallets]
    wide_id = propose_order(network, "freeze", "WIDE", accounts)["order_id"]
    narrow_id = propose_order(network, "freeze", "NARROW", accounts[:1])["order_id"]
    for order_id in [wide_id, narrow_id]:
        commit_order(shared_consoles, order_id)
    return Freezes(accounts[0], wallets[0]["address"], accounts[1], wide_id, narrow_id)


def count_matches(page: Page, path: str, search: str) -> int:
    response = page.goto(f"{path}?search={quote(search)}")
    assert response is not None
    assert response.ok, f"{path}, {search}: {page.get_by_role('main').inner_text()}"
    return page.locator("tbody tr").count()


def test_deadline_has_the_time_zone_in_brackets(network: Network, freezes: Freezes) -> None:
    order = propose_order(network, "freeze", "TOKYO", [freezes.other_account], "17:00[Asia/Tokyo]")
    assert datetime.fromtimestamp(order["deadline_ms"] / 1000, UTC).isoformat() == f"{DEADLINE_DATE}T08:00:00+00:00"


def test_unknown_time_zone_is_refused(network: Network, freezes: Freezes, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("TZ", "Europe/Berlim")
    with pytest.raises(RuntimeError, match=r"Europe/Berlim.* is unknown"):
        propose_order(network, "freeze", "BERLIM", [freezes.other_account])


@pytest.mark.parametrize("form", ["final stop", "0x", "label", "printed address"])
def test_every_search_finds_an_account(consoles: Consoles, freezes: Freezes, form: str) -> None:
    targets_path = f"/orders/{freezes.narrow_id}/targets"
    page = consoles.open_page(PROPOSER, "maker", targets_path)
    search = {
        "final stop": f"{freezes.shared_account}.",
        "0x": f"0x{freezes.shared_account}",
        "label": f"Account: {freezes.shared_address}.",
        "printed address": page.locator("tbody small code").inner_text(),
    }[form]
    expected = {"/orders": 2, "/freezes": 2, "/customers": 1, f"/orders/{freezes.wide_id}/targets": 1}
    assert {path: count_matches(page, path, search) for path in expected} == expected


def test_search_finds_order_id_and_name_with_punctuation(consoles: Consoles, freezes: Freezes) -> None:
    page = consoles.open_page(PROPOSER, "maker", "/")
    assert count_matches(page, "/customers", "Müller,Anna") == 1
    for search in [f"{freezes.wide_id}.", f"0x{freezes.wide_id[:12]}"]:
        assert count_matches(page, "/orders", search) == 1


def test_every_search_names_a_mistyped_address(consoles: Consoles, freezes: Freezes) -> None:
    page, search = consoles.open_page(PROPOSER, "maker", "/"), freezes.shared_address[:-1]
    for path in ["/orders", "/freezes", "/customers", "/payouts", f"/orders/{freezes.wide_id}/targets"]:
        page.goto(f"{path}?search={search}")
        assert "Invalid address" in page.get_by_role("main").inner_text(), path


@pytest.mark.usefixtures("freezes")
def test_audit_search_finds_every_entry_of_a_date(consoles: Consoles) -> None:
    page = consoles.open_page(PROPOSER, "auditor", "/audit-log?limit=10000")
    rows = [row.split("\t") for row in page.locator("tbody tr").all_inner_texts()]
    date = datetime.fromisoformat(rows[0][1][:10])
    expected = {row[0] for row in rows if row[1].startswith(f"{date:%Y-%m-%d}")}
    for search in [f"{date:%Y-%m-%d}", f"{date:%d.%m.%Y}"]:
        page.goto(f"/audit-log?limit=10000&search={search}")
        assert expected <= set(page.locator("tbody td:first-child").all_inner_texts())
    assert count_matches(page, "/audit-log", f"{date - timedelta(days=30):%Y-%m-%d}") == 0


@pytest.mark.usefixtures("freezes")
def test_audit_pages_repeat_no_entry(consoles: Consoles) -> None:
    page, numbers = consoles.open_page(PROPOSER, "auditor", "/audit-log?limit=2"), []
    for _ in range(3):
        numbers += [int(text) for text in page.locator("tbody td:first-child").all_inner_texts()]
        with page.expect_navigation():
            click_link(page, "Next")
    assert numbers == list(range(numbers[0], numbers[0] - 6, -1))


def test_bulk_approval_survives_back(consoles: Consoles, network: Network, freezes: Freezes) -> None:
    for case_number in ["BULK-1", "BULK-2"]:
        propose_order(network, "freeze", case_number, [freezes.other_account])
    page = consoles.open_page(PROPOSER, "checker", "/orders?search=BULK")
    page.get_by_label("Select all on this page").check()
    click_button(page, "Approve selected")
    for heading in ["Confirm 2 orders", "Approved 2 of 2 orders"]:
        expect_text(page, heading)
        click_link(page, "BULK-1")
        expect_text(page, "Document SHA-256")
        page.go_back()
        expect_text(page, heading)
        if heading.startswith("Confirm"):
            page.get_by_label("I have read the court's document").check()
            click_button(page, "Approve for this bank")


def test_lift_is_visible_and_reported(consoles: Consoles, network: Network, freezes: Freezes) -> None:
    lift_id = propose_order(network, "unfreeze", "LIFT-WIDE", [freezes.wide_id])["order_id"]
    for path in [f"/orders/{freezes.wide_id}", "/freezes", f"/orders/new?kind=unfreeze&source={freezes.wide_id}"]:
        text = consoles.open_page(PROPOSER, "maker", path).get_by_role("main").inner_text()
        assert "has already entered a lift of this freeze: LIFT-WIDE" in text, path
    commit_order(consoles, lift_id)

    report = consoles.open_page(PROPOSER, "auditor", f"/orders/{lift_id}/report")
    check_page(report, "lift-report", freezes.wide_id)
    frozen, free = (report.locator(f"h2:has-text('{title}') + div") for title in ["still frozen", "can pay again"])
    expect(frozen.locator("tbody tr")).to_have_text([re.compile(f"{freezes.shared_account}.*NARROW")])
    expect(free.locator("tbody tr")).to_contain_text([freezes.other_account])

    page = consoles.open_page(PROPOSER, "maker", f"/orders/{lift_id}")
    expect_text(page, "Still frozen after the lift: 1 account")
    commit_order(consoles, propose_order(network, "unfreeze", "LIFT-NARROW", [freezes.narrow_id])["order_id"])
    expect(page.get_by_role("main")).not_to_contain_text("Still frozen after the lift")
    expect(free.locator("tbody tr")).to_have_count(2)
    expect(frozen).to_have_count(0)
