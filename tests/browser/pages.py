"""What an officer does in the browser."""

import os
import re
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any

import pyotp
from axe_playwright_python.sync_playwright import Axe
from playwright.sync_api import Browser, Page, expect

from network import Network

TIMEOUT_MS = 90_000
PDF_HEADER = b"%PDF-1.7\n"

expect.set_options(timeout=TIMEOUT_MS)


class Consoles:
    """One browser session per officer. Script errors and content security policy violations are recorded."""

    def __init__(self, browser: Browser, network: Network) -> None:
        self.browser = browser
        self.network = network
        self.pages: dict[tuple[int, str], Page] = {}
        self.errors: list[str] = []

    def open_anonymous_page(self, bank: int) -> Page:
        base_url = self.network.read_credentials(bank, "maker")["console_url"]
        return self.create_page(base_url=base_url, viewport={"width": 1280, "height": 720})

    def create_page(self, **context_options: Any) -> Page:
        context = self.browser.new_context(**context_options)
        context.set_default_timeout(TIMEOUT_MS)
        page = context.new_page()
        page.on("pageerror", lambda error: self.errors.append(error.message))
        page.on("console", lambda message: self.errors.extend(re.findall(".*Content.Security.Policy.*", message.text)))
        return page

    def open_page(self, bank: int, role: str, path: str) -> Page:
        """Open `path` as the officer with `role`, who signs in on first use."""
        if (bank, role) not in self.pages:
            page, credentials = self.open_anonymous_page(bank), self.network.read_credentials(bank, role)
            page.goto("/")
            sign_in(
                page, credentials["username"], credentials["password"], pyotp.TOTP(credentials["totp_secret"]).now()
            )
            expect(page.get_by_role("button", name="Sign out")).to_be_visible()
            self.pages[bank, role] = page
        self.pages[bank, role].goto(path)
        return self.pages[bank, role]


def sign_in(page: Page, username: str, password: str, code: str) -> None:
    fill_form(page, {"Username": username, "Password": password, "Code": code})
    click_button(page, "Sign in")


def fill_form(page: Page, values: dict[str, str]) -> None:
    for label, value in values.items():
        page.get_by_label(label, exact=True).fill(value)


def click_button(page: Page, name: str) -> None:
    page.get_by_role("button", name=name, exact=True).click()


def click_link(page: Page, name: str) -> None:
    page.get_by_role("link", name=name, exact=True).click()


def expect_text(page: Page, text: str) -> None:
    expect(page.get_by_role("main")).to_contain_text(text)


def check_page(page: Page, name: str, expected_text: str) -> None:
    """Assert that the page shows `expected_text`, fits its window and violates no axe-core accessibility rule."""
    expect_text(page, expected_text)
    page.wait_for_load_state()
    if directory := os.environ.get("SEPTET_SCREENSHOT_DIRECTORY"):
        page.evaluate("scrollTo(0, 0)")
        page.screenshot(path=Path(directory) / f"{name}.png", full_page=True, caret="initial")
    assert page.evaluate("document.documentElement.scrollWidth <= innerWidth"), f"{name} is wider than the window"
    results = Axe().run(page)
    assert results.violations_count == 0, f"{name}: {results.generate_report()}"


def upload_file(page: Page, label: str, name: str, content: bytes) -> None:
    page.get_by_label(label).set_input_files({"name": name, "mimeType": "application/octet-stream", "buffer": content})


def download_file(page: Page, link_name: str) -> Path:
    with page.expect_download() as download:
        click_link(page, link_name)
    return download.value.path()


def fill_case(page: Page, case_number: str, days_to_deadline: int = 3) -> None:
    served, deadline = (datetime.now() + timedelta(days=days) for days in (-2, days_to_deadline))
    fill_form(
        page,
        {
            "Court": "Sample District Court",
            "Case number": case_number,
            "Legal basis": "Sample Act, section 12",
            "Time of service": f"{served:%Y-%m-%d}T09:30",
            "Deadline": f"{deadline:%Y-%m-%d}T17:00",
        },
    )
    upload_file(page, "Court's document", "order.pdf", PDF_HEADER + case_number.encode())


def send_to_checker(page: Page) -> str:
    """Store the previewed order, and return the path of its page."""
    click_button(page, "Send to a checker")
    expect_text(page, "The other banks receive this order when a checker")
    return page.url[page.url.index("/orders/") :]


def open_received_order(consoles: Consoles, bank: int, role: str, order_path: str) -> Page:
    """Wait in the live queue until the order arrives, and open it."""
    page = consoles.open_page(bank, role, "/orders")
    page.locator(f'a[href="{order_path}"]').click()
    return page


def approve_as(consoles: Consoles, bank: int, role: str, order_path: str) -> None:
    page = open_received_order(consoles, bank, role, order_path)
    page.get_by_label("I have read the court's document").check()
    click_button(page, "Record my review" if role == "maker" else "Approve for this bank")
    expect_text(page, f"by {role}-1")


def approve_at_banks(consoles: Consoles, banks: list[int], order_path: str) -> None:
    """Approve an order of bank 1, whose maker has reviewed it by entering it."""
    for bank in banks:
        if bank != 1:
            approve_as(consoles, bank, "maker", order_path)
        approve_as(consoles, bank, "checker", order_path)
