"""A maker who goes back, changes an order, or loses the session while entering it."""

from urllib.parse import parse_qs, urlparse

from playwright.sync_api import Page, expect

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
    upload_file,
)

ACCOUNTS = [f"{number:02x}" + "00" * 31 for number in (0x21, 0x22)]


def fill_freeze(consoles: Consoles, case_number: str) -> Page:
    page = consoles.open_page(7, "maker", "/orders/new?kind=freeze")
    fill_case(page, case_number)
    upload_file(page, "Upload a text, CSV or XLSX file", "annex.csv", ACCOUNTS[0].encode())
    page.get_by_label("Also freeze accounts that no bank has registered").check()
    return page


def test_input_survives_back_and_end_of_session(consoles: Consoles) -> None:
    page = fill_freeze(consoles, "IN-1")
    cookies = page.context.cookies()
    page.context.clear_cookies()
    click_button(page, "Preview")
    expect(page.get_by_role("button", name="Sign in")).to_be_visible()
    page.context.add_cookies(
        [{"name": cookie["name"], "value": cookie["value"], "url": page.url} for cookie in cookies]
    )
    page.goto(parse_qs(urlparse(page.url).query)["next"][0])
    expect_text(page, "Your session had ended")
    click_button(page, "Preview")
    expect(page.get_by_role("row", name="Row 1 ")).to_contain_text(ACCOUNTS[0])

    page = fill_freeze(consoles, "IN-2")
    click_button(page, "Preview")
    check_page(page, "order-preview-targets", "septet1")
    page.go_back()
    expect(page.get_by_label("Case number")).to_have_value("IN-2")
    expect_text(page, "Using annex.csv")


def test_changed_order_replaces_its_draft(consoles: Consoles) -> None:
    page = fill_freeze(consoles, "IN-3")
    click_button(page, "Preview")
    draft_paths = [send_to_checker(page)]
    page.go_back()
    click_link(page, "Change the order")
    fill_form(page, {"Or paste the list": ACCOUNTS[1]})
    click_button(page, "Preview")
    check_page(page, "order-form-two-lists", "both the file annex.csv and a pasted list")
    page.get_by_label("Remove annex.csv").check()
    click_button(page, "Preview")
    check_page(page, "order-preview-earlier-draft", ACCOUNTS[1])
    page.get_by_label("Replace the draft").check()
    draft_paths.append(send_to_checker(page))

    page.go_back()
    click_link(page, "Change the order")
    fill_form(page, {"Time of service": "2020-01-02T03:04"})
    click_button(page, "Preview")
    page.get_by_label("Add this as a further order").check()
    click_button(page, "Send to a checker")
    expect_text(page, "the same content with another time of service")
    page.go_back()
    page.get_by_label("Replace the draft").check()
    send_to_checker(page)
    expect_text(page, "2020-01-02 03:04")
    for path in draft_paths:
        page.goto(path)
        expect_text(page, "Replaced by order")


def test_old_preview_adds_no_second_order(consoles: Consoles) -> None:
    page = consoles.open_page(1, "maker", "/orders/new?kind=freeze")
    fill_case(page, "IN-4")
    page.get_by_label("Also freeze accounts that no bank has registered").check()
    fill_form(page, {"Or paste the list": "31" + "00" * 31})
    click_button(page, "Preview")
    old_page = page.context.new_page()
    old_page.goto(page.url)
    click_link(page, "Change the order")
    fill_form(page, {"Or paste the list": "32" + "00" * 31})
    click_button(page, "Preview")
    order_path = send_to_checker(page)
    page.goto(old_page.url)
    page.get_by_label("Replace the draft").check()
    approve_at_banks(consoles, [1], order_path)

    click_button(page, "Send to a checker")
    expect_text(page, "is no longer a draft")
    click_button(old_page, "Send to a checker")
    expect_text(old_page, "an overlapping order has been entered")
    page.goto(old_page.url)
    old_page.close()
    expect_text(page, "Same document")


def test_input_survives_restart(consoles: Consoles) -> None:
    page = fill_freeze(consoles, "IN-5")
    click_button(page, "Preview")
    expect_text(page, "Preview: Freeze 1 account")
    for action in ["down", "up"]:
        consoles.network.run_command("devnet", action)
    click_button(page, "Send to a checker")
    expect_text(page, "The console has restarted")
    click_button(page, "Preview")
    expect(page.get_by_role("row", name="Row 1 ")).to_contain_text(ACCOUNTS[0])


def test_typed_reason_survives_end_of_session(consoles: Consoles) -> None:
    page = fill_freeze(consoles, "IN-6")
    click_button(page, "Preview")
    send_to_checker(page)
    page.get_by_text("Discard the draft…").click()
    fill_form(page, {"Reason": "Wrong account"})
    cookies = page.context.cookies()
    page.context.clear_cookies()
    try:
        expect(page.locator("#connection-warning")).to_be_visible()
        expect(page.get_by_label("Reason")).to_have_value("Wrong account")
    finally:
        page.context.add_cookies(
            [{"name": item["name"], "value": item["value"], "domain": item["domain"], "path": "/"} for item in cookies]
        )


def preview_freeze(consoles: Consoles, case_number: str, rows: list[str]) -> Page:
    page = fill_freeze(consoles, case_number)
    upload_file(page, "Upload a text, CSV or XLSX file", "annex.csv", "\n".join(rows).encode())
    click_button(page, "Preview")
    return page


def test_freeze_list_with_amounts_needs_a_confirmation(consoles: Consoles) -> None:
    rows = ["Account,Amount", f"{'31' + '00' * 31},500.00"]
    page = preview_freeze(consoles, "IN-AMOUNT", rows)
    check_page(page, "order-preview-amounts", "A freeze holds an account's whole balance")
    expect(page.get_by_role("row", name='Column B ("Amount") is ignored')).to_contain_text("500.00")
    checkbox = page.get_by_label("Freeze the whole balance of each valid account")
    expect(checkbox).to_have_attribute("required", "")
    checkbox.evaluate("checkbox => checkbox.required = false")
    click_button(page, "Send to a checker")
    expect_text(page, "the whole balance of each account is to be frozen")

    page = preview_freeze(consoles, "IN-AMOUNT", rows)
    page.get_by_label("Freeze the whole balance of each valid account").check()
    send_to_checker(page)
    check_page(page, "order-ambiguous", "The proposer has accepted an ambiguous list")
    expect(page.locator("#warnings li")).to_contain_text("500.00")


def test_shows_every_remark_of_a_column(consoles: Consoles) -> None:
    remarks = ["see page 2", "only up to 500 EUR", "released by the court"]
    rows = [f"{0x5A + index:02x}{'00' * 31},{remark}" for index, remark in enumerate(remarks)]
    page = preview_freeze(consoles, "IN-REMARKS", ["Account,Remark", *rows])
    for remark in remarks:
        expect_text(page, remark)
    page.get_by_label("despite 3 ambiguous rows").check()
    send_to_checker(page)
    expect(page.locator("#warnings li")).to_contain_text(remarks)


def test_audit_log_finds_an_order_by_case_and_account(consoles: Consoles) -> None:
    account = "5e" + "00" * 31
    order_path = send_to_checker(preview_freeze(consoles, "IN-AUDITED", [account]))
    for search in ["IN-AUDITED", account]:
        page = consoles.open_page(7, "auditor", f"/audit-log?search={search}")
        rows = page.get_by_role("row").filter(has_text=order_path.rsplit("/", 1)[1])
        expect(rows.filter(has_text="Enter order")).to_be_visible()


def test_preview_names_the_cause_of_each_row(consoles: Consoles) -> None:
    accounts = [f"{number:02x}" + "00" * 31 for number in (0x32, 0x33)]
    rows = [
        "Name,Account",
        f"First Ltd,{accounts[0]}",
        f"Second Ltd,{'f9' * 32}",
        f"Third Ltd,1. Smith: {accounts[1]}",
        "Total Energies SE,",
        "Total,4",
    ]
    page = preview_freeze(consoles, "IN-CAUSES", rows)
    expect(page.get_by_role("row", name="Row 3 ")).to_contain_text("one of them is mistyped")
    expect(page.get_by_role("row", name="Row 4 ")).to_contain_text("other text beside its accounts")
    for row in ["Row 5 ", "Row 6 "]:
        expect(page.get_by_role("row", name=row)).to_contain_text("or stand for a missing entry")
    expect(page.get_by_label("Leave out 2 invalid rows")).to_be_visible()
    expect(page.get_by_label("despite 2 ambiguous rows")).to_be_visible()
