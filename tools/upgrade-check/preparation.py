"""A network of 0.3.0 whose clients have work in every state."""

import json
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from clients import (
    HOME_BANK,
    OPENER,
    Buyer,
    call_shop,
    commit_order,
    create_sale,
    deposit_amount,
    download_file,
    open_account,
    run_customer_command,
    start_shop,
)
from load import Generator, write_workload
from network import (
    BANKS,
    NETWORK_FILE,
    ROLES,
    Release,
    limit_threads,
    map_concurrently,
    select_bank,
    select_officer,
    wait_until,
)
from scenario import Scenario

WALLET_NAMES = ("payer", "payee", "saver", "frozen", "unsent", "unconfirmed", "late", "buyer", "shop")
RUN_DURATION_S = 90


def wait_for_banks(release: Release) -> None:
    map_concurrently(lambda bank: wait_until(lambda: release.run_command("bank", "status", *select_bank(bank))), BANKS)


@contextmanager
def pause_processes(scenario: Scenario, *names: str) -> Iterator[None]:
    for name in names:
        scenario.processes.children[name].send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        for name in names:
            scenario.processes.children[name].send_signal(signal.SIGCONT)


def start_old_network(scenario: Scenario) -> None:
    workload = write_workload("old", RUN_DURATION_S, scenario.rate_per_s)
    subprocess.run(
        [scenario.old.bench, "prepare", workload, "--directory", "net", *["--bank=127.0.0.1"] * 7], check=True
    )
    for bank in BANKS:
        limit_threads(Path(f"net/bank-{bank}/bank.toml"))
        for role in ROLES:
            scenario.processes.start_role(scenario.old, bank, role)
    wait_for_banks(scenario.old)


def open_accounts(scenario: Scenario) -> None:
    wallets = map_concurrently(lambda name: open_account(scenario.old, name), WALLET_NAMES)
    scenario.wallets = {wallet.name: wallet for wallet in wallets}
    start_shop(scenario.processes, scenario.old)


def create_history(scenario: Scenario) -> None:
    old, wallets = scenario.old, scenario.wallets
    payer, payee, saver, late, shop = (wallets[name] for name in ("payer", "payee", "saver", "late", "shop"))

    def pay_rent() -> None:
        reference = payer.pay_wallet("rent", payee, 1_000)["reference"]
        order_id = commit_order(old, "old-reveal", "reveal", reference, "--recipients", "1,2,3")
        download_file(old, order_id, "evidence", "old-reveal.evidence")
        payee.run_command("sync")
        for payment_id, amount in (("open-request", 400), ("request-for-old-wallet", 410)):
            scenario.requests[payment_id] = payee.create_request(amount)
        # The payee does not sync again with this release.
        payer.pay_wallet("unseen", payee, 2_000, payee.create_request(2_000))

    def collect_notes() -> None:
        for index in range(6):
            deposit_amount(old, saver, f"saving-{index}", 100 + index)
        for index in range(3):
            late.pay_wallet(f"gift-{index}", saver, 11 + index)
        saver.run_command("sync")

    def withdraw_amounts() -> None:
        run_customer_command(old, "pay-out", payer.withdraw_amount("paid-out", 500)["withdrawal_claim"])
        payer.withdraw_amount("open-payout", 600)
        payer.withdraw_amount("unclaimed", 700)

    def sell_goods() -> None:
        wallets["buyer"].pay_wallet("old-sale", shop, 900, create_sale("old-sale", 900))
        wait_until(lambda: call_shop("requests/old-sale?wait_seconds=60")["status"] == "paid")
        scenario.requests["open-sale"] = create_sale("open-sale", 300)

    def freeze_account() -> None:
        commit_order(old, "old-freeze", "freeze", wallets["frozen"].account["account_id"])

    map_concurrently(lambda task: task(), [pay_rent, collect_notes, withdraw_amounts, sell_goods, freeze_account])


def kill_pending_payment(scenario: Scenario, name: str, delay_s: float) -> None:
    """Kills a `pay` of the wallet `name`, `delay_s` after it has saved its payment."""
    wallet, path = scenario.wallets[name], Path(name, "wallet.bin")
    scenario.requests[name] = scenario.wallets["saver"].create_request(250)
    words = [scenario.old.septet, "wallet", "--wallet", name, "pay", scenario.requests[name], "--id", name]
    content, child = path.read_bytes(), scenario.processes.start_process("pay", *words)
    while child.poll() is None:
        if path.read_bytes() != content:
            with pause_processes(scenario, "pay"):
                content = path.read_bytes()
                is_pending = wallet.run_command("balance")["pending"] == "2.50"
                if is_pending and not delay_s:
                    child.kill()
            if is_pending:
                time.sleep(delay_s)
                child.kill()
        time.sleep(0.001)
    del scenario.processes.children["pay"]
    scenario.expect_equal(f"the pending amount of {name}", wallet.run_command("balance")["pending"], "2.50")


def interrupt_commands(scenario: Scenario) -> None:
    kill_pending_payment(scenario, "unsent", 0)
    # This payment reaches the banks, and commits when they have a quorum again.
    with pause_processes(scenario, "validator-4", "validator-5", "validator-6"):
        kill_pending_payment(scenario, "unconfirmed", 3)
    wait_for_banks(scenario.old)
    claim = scenario.wallets["payer"].payments["open-payout"][1]["withdrawal_claim"]
    with pause_processes(scenario, f"worker-{HOME_BANK}"), suppress(subprocess.TimeoutExpired):
        subprocess.run([scenario.old.septet, "customer", "pay-out", claim, *select_officer(HOME_BANK)], timeout=5)
    wait_until(lambda: run_customer_command(scenario.old, "open-payouts")["items"])


def start_old_load(scenario: Scenario) -> None:
    # Release 0.3.0 refuses a network file with a service directory, so its generator keeps a copy.
    Path("old-net").mkdir()
    shutil.copy(NETWORK_FILE, "old-net")
    for bank in BANKS:
        Path(f"old-net/bank-{bank}").symlink_to(f"../net/bank-{bank}")
    # It cannot connect to upgraded validators, so its own check fails, and `check_certificates` replaces that.
    options = ["--network", "old-net", "--catch-up-timeout", 1]
    scenario.generators["old"] = Generator(scenario.processes, scenario.old, "old", "old.toml", *options)
    scenario.buyer = Buyer(scenario.wallets["buyer"], scenario.wallets["shop"], lambda: scenario.step_name)
    wait_for_load(scenario)


def wait_for_load(scenario: Scenario) -> None:
    """Waits until the ledger has grown by ten seconds of load."""
    entry_count = fetch_checkpoint(1)["entry_count"] + 10 * scenario.rate_per_s
    wait_until(lambda: fetch_checkpoint(1)["entry_count"] >= entry_count)


def get_wallet_url(bank: int) -> str:
    return str(json.loads(Path(NETWORK_FILE).read_text())["wallet_urls"][bank - 1][0])


def fetch_checkpoint(bank: int) -> Any:
    with OPENER.open(f"{get_wallet_url(bank)}/v1/checkpoint", timeout=60) as response:
        return json.load(response)["checkpoint"]
