"""Wallets, a shop and officers, with the balances and certificates that they must end with."""

import json
import threading
import time
import urllib.request
from collections.abc import Callable
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any

from network import NETWORK_FILE, Processes, Release, select_officer, wait_until

# The generators fund their wallets at other banks, so this bank's net issuance is the money of these clients.
HOME_BANK = 7
BENEFICIARY = "DE02120300000000202051"
SHOP_ADDRESS = "127.0.0.1:7480"
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def format_amount(minor_units: int) -> str:
    return f"{minor_units // 100}.{minor_units % 100:02}"


def parse_amount(text: str) -> int:
    return int(text.replace(".", ""))


class Wallet:
    """A wallet directory, and the release that its owner has installed."""

    def __init__(self, name: str, release: Release) -> None:
        self.name, self.release, self.lock = name, release, threading.RLock()
        # The signed amount of each deposit, payment and withdrawal, by its id.
        self.changes: dict[str, int] = {}
        # The arguments and the first result of each payment and withdrawal, by its id.
        self.payments: dict[str, tuple[list[object], Any]] = {}
        self.account = self.run_command("init", "--network", NETWORK_FILE, "--home-bank", HOME_BANK)

    def run_command(self, *arguments: object) -> Any:
        with self.lock:
            return self.release.retry_command("wallet", "--wallet", self.name, *arguments)

    def create_request(self, amount: int) -> str:
        return str(self.run_command("request", "--amount", format_amount(amount))["request"])

    def spend_amount(self, payment_id: str, amount: int, arguments: list[object]) -> Any:
        arguments = [*arguments, "--id", payment_id]
        result = self.run_command(*arguments)
        self.changes[payment_id] = -amount
        self.payments.setdefault(payment_id, (arguments, result))
        return result

    def pay_wallet(self, payment_id: str, payee: "Wallet", amount: int, request: str | None = None) -> Any:
        """Pays `request`, or else the payee's address."""
        target = [request] if request else [payee.account["address"], "--amount", format_amount(amount)]
        result = self.spend_amount(payment_id, amount, ["pay", *target, "--receipts", "receipts"])
        payee.changes[payment_id] = amount
        return result

    def withdraw_amount(self, payment_id: str, amount: int) -> Any:
        arguments: list[object] = ["withdraw", "--amount", format_amount(amount), "--beneficiary", BENEFICIARY]
        return self.spend_amount(payment_id, amount, arguments)

    def install_release(self, release: Release) -> None:
        """Follows the changelog's steps for a wallet, after the last sync of the earlier version."""
        with self.lock:
            self.release = release
            Path(self.name, "network.json").write_bytes(Path(NETWORK_FILE).read_bytes())
            self.run_command("sync")


def run_customer_command(release: Release, *arguments: object) -> Any:
    return release.retry_command("customer", *arguments, *select_officer(HOME_BANK))


def deposit_amount(release: Release, wallet: Wallet, reference: str, amount: int) -> Any:
    options = ["--account", wallet.account["address"], "--amount", format_amount(amount), "--reference", reference]
    result = run_customer_command(release, "deposit", *options)
    wallet.changes[reference] = amount
    return result


def open_account(release: Release, name: str) -> Wallet:
    wallet = Wallet(name, release)
    identity = ["--name", name, "--date-of-birth", "1990-01-31", "--identity-number", name, "--address", "1 Street"]
    run_customer_command(release, "register", "--account-key", wallet.account["account_key"], *identity)
    deposit_amount(release, wallet, f"first-{name}", 10_000)
    wait_until(lambda: wallet.run_command("sync")["balance"]["available"] == "100.00")
    return wallet


def commit_order(release: Release, case_number: str, *arguments: object) -> str:
    """Has five banks approve an order, saves its certificate as `CASE_NUMBER.certificate`, and returns its id."""
    Path("order.txt").write_text("Test order\n")
    deadline = (datetime.now() + timedelta(days=7)).strftime("%Y-%m-%d 12:00")
    options = ["--court", "Sample District Court", "--case-number", case_number, "--legal-basis", "Sample Act"]
    options += ["--document", "order.txt", "--deadline", deadline, *select_officer(1)]
    order_id = str(release.retry_command("order", "propose", *arguments, *options)["order"]["order_id"])

    def approve_order(bank: int, role: str) -> None:
        wait_until(lambda: release.run_command("order", "approve", order_id, *select_officer(bank, role)))

    for bank in range(1, 6):
        for role in ("checker",) if bank == 1 else ("maker", "checker"):
            approve_order(bank, role)
    download_file(release, order_id, "certificate", f"{case_number}.certificate")
    return order_id


def download_file(release: Release, order_id: str, kind: str, path: str) -> None:
    wait_until(lambda: release.run_command("order", "download", order_id, kind, "--output", path, *select_officer(1)))


def start_shop(processes: Processes, release: Release, *options: object) -> None:
    options += ("--listen", SHOP_ADDRESS, "--beneficiary", BENEFICIARY)
    processes.start_process("shop", release.septet, "wallet", "--wallet", "shop", "serve", *options)
    wait_until(lambda: call_shop("status")["is_ready"])


def call_shop(path: str, body: object = None) -> Any:
    """Sends a PUT if there is a `body`, and repeats the call while it fails."""

    def send_request() -> Any:
        headers = {"Authorization": f"Bearer {Path('shop/shop-token').read_text().strip()}"}
        data, method = (json.dumps(body).encode(), "PUT") if body else (None, "GET")
        request = urllib.request.Request(f"http://{SHOP_ADDRESS}/v1/{path}", data, headers, method=method)
        with OPENER.open(request, timeout=150) as response:
            return json.load(response)

    return wait_until(send_request)


def create_sale(sale_id: str, amount: int) -> str:
    return str(call_shop(f"requests/{sale_id}", {"minor_units": amount, "expires_in_seconds": 86_400})["uri"])


class Buyer(threading.Thread):
    """Pays a new sale of the shop every few seconds, throughout the upgrade."""

    def __init__(self, wallet: Wallet, shop: Wallet, get_step_name: Callable[[], str]) -> None:
        super().__init__(daemon=True)
        self.wallet, self.shop, self.get_step_name, self.stop_event = wallet, shop, get_step_name, threading.Event()
        # For each sale, the step in which its payment ended, and the seconds that `pay` took.
        self.durations: list[tuple[str, float]] = []
        self.start()

    def run(self) -> None:
        while not self.stop_event.wait(5):
            sale_id = f"sale-{len(self.durations)}"
            request, start = create_sale(sale_id, 7), time.monotonic()
            self.wallet.pay_wallet(sale_id, self.shop, 7, request)
            self.durations.append((self.get_step_name(), time.monotonic() - start))
