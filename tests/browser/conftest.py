"""One devnet and one browser for all tests."""

import os
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from playwright.sync_api import sync_playwright

from network import Network
from pages import Consoles

# Payer, payee and amount.
PAYMENTS = [(1, 2, "1250.00"), (1, 3, "480.50"), (2, 4, "900.00"), (3, 4, "320.25"), (4, 1, "75.00")]


@pytest.fixture(scope="session")
def network() -> Iterator[Network]:
    with tempfile.TemporaryDirectory() as directory:
        network = Network(Path(directory))
        with network.run_devnet():
            yield network


@pytest.fixture(scope="session")
def shared_consoles(network: Network) -> Iterator[Consoles]:
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=os.environ["SEPTET_CHROMIUM"], args=["--disable-quic"])
        yield Consoles(browser, network)
        browser.close()


@pytest.fixture
def consoles(shared_consoles: Consoles) -> Iterator[Consoles]:
    shared_consoles.errors.clear()
    yield shared_consoles
    for page in shared_consoles.pages.values():
        page.goto("about:blank")
    assert shared_consoles.errors == []


@pytest.fixture(scope="session")
def references(network: Network) -> list[str]:
    """Fund wallets 1 to 4 at banks 1 to 4, make PAYMENTS, and return their references."""
    with ThreadPoolExecutor() as executor:
        list(executor.map(network.fund_wallet, range(1, 5), range(1, 5)))
    return [network.make_payment(*payment) for payment in PAYMENTS]
