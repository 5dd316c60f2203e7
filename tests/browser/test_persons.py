"""A search for a person's accounts, from the court's document to a statement order and a hold."""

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


def register_customer(network: Network, bank: int, name: str, identity_number: str) -> str:
    command = ["customer", "--credentials", network.get_credentials_path(bank, "maker"), "register"]
    identity = [f"--name={name}", f"--identity-number={identity_number}", "--date-of-birth=1971-05-06"]
    account_key = (7100 + bank).to_bytes(32, "little").hex()
    account = network.run_command(*command, "--account-key", account_key, *identity, "--address=<b>Road</b>")
    return str(account["account_id"])


def test_finds_accounts_and_starts_further_orders(consoles: Consoles, network: Network) -> None:
    customers = [(1, "Jörg Brandt", "PS 71"), (2, "Joerg Peter Brandt", "ps-71"), (4, "Jorg Brandt", "PS 72")]
    first_id, second_id, namesake_id = (register_customer(network, *customer) for customer in customers)
    page = consoles.open_page(1, "maker", "/orders/new")
    page.get_by_role("link", name="Find a person's accounts").click()
    fill_case(page, "PS-2027-0001")
    fill_form(page, {"Name": "BRANDT, Jörg", "Date of birth": "06/05/1971"})
    page.get_by_label("Bank 2").check()
    page.get_by_label("Bank 3").check()
    click_button(page, "Preview")
    check_page(page, "person-form", "can mean 1971-05-06 or 1971-06-05")
    fill_form(page, {"Date of birth": "6 May 1971"})
    click_button(page, "Preview")
    check_page(page, "person-preview", "BRANDT, Jörg, born 1971-05-06")
    order_path = send_to_checker(page)

    approve_at_banks(consoles, [1], order_path)
    expect_text(open_received_order(consoles, 2, "maker", order_path), "BRANDT, Jörg, born 1971-05-06")
    approve_at_banks(consoles, [2, 3, 4, 5], order_path)
    page = consoles.open_page(1, "maker", order_path)
    click_link(page, "Open the result")
    check_page(page, "person-accounts", "Several persons match")
    bundle = download_file(page, "Evidence bundle")
    assert network.run_command("audit", "verify", bundle, "--genesis", network.genesis_path)["row_count"] == 3
    click_link(page, "Report for the court")
    page.emulate_media(media="print")
    check_page(page, "person-report", "What the result does not prove")
    expect_text(page, namesake_id)
    page.emulate_media(media="screen")

    def start_order(button_name: str) -> None:
        page.goto(f"{order_path}/accounts")
        for account_id in (first_id, second_id):
            page.get_by_label(f"Select {account_id[:12]}").check()
        click_button(page, button_name)
        expect(page.get_by_label("Case number")).to_have_value("PS-2027-0001")

    start_order("Disclose statements of selected")
    assert set(page.get_by_label("Or paste the list").input_value().split()) == {first_id, second_id}
    start_order("Hold an amount on selected")
    fill_case(page, "PS-2027-0002")
    fill_form(page, {"Amount": "500"})
    click_button(page, "Preview")
    expect_text(page, "Hold 2 amounts")


def test_selects_no_possible_match(consoles: Consoles, network: Network) -> None:
    certain_id = register_customer(network, 3, "Ann Berg", "PS 73")
    possible_id = register_customer(network, 5, "Anna Berger", "PS 75")
    page = consoles.open_page(1, "maker", "/orders/new?kind=find_person")
    fill_case(page, "PS-2027-0003")
    fill_form(page, {"Name": "Ann Berg", "Date of birth": "1971-05-06"})
    page.get_by_label("Bank 2").check()
    page.get_by_label("Bank 3").check()
    click_button(page, "Preview")
    order_path = send_to_checker(page)
    approve_at_banks(consoles, [1, 2, 3, 4, 5], order_path)
    page = consoles.open_page(1, "maker", order_path)
    click_link(page, "Open the result")
    check_page(page, "person-possible-match", "Possible matches: 1")
    expect(page.locator("main")).not_to_contain_text("Berger")
    expect(page.get_by_label(f"Select {certain_id[:12]}")).to_be_checked()
    expect(page.get_by_label(f"Select {possible_id[:12]}")).not_to_be_checked()
    page.get_by_label(f"Select {certain_id[:12]}").uncheck()
    page.get_by_label(f"Select {possible_id[:12]}").check()
    click_button(page, "Identify selected")
    assert page.get_by_label("Or paste the list").input_value().split() == [possible_id]
