"""The steps of the changelog's section 0.4.0, in its order."""

import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from clients import create_sale, deposit_amount, start_shop
from load import Generator, write_workload
from network import BANKS, NETWORK_FILE, ROLES, SERVICES, limit_threads, map_concurrently, select_bank, wait_until
from preparation import RUN_DURATION_S, wait_for_banks, wait_for_load
from scenario import Scenario

SERVICE_BASE_PORT = 7200
ACTIVATION = 'event = [{ at_s = 5, action = "activate_rules", rule_version = 4, approving_banks = [1, 2, 3, 4, 5] }]'
# The default measures real proofs at the start of each run.
PROVING_TIME = "proving_time_ms = 500"


def commit_resolution(scenario: Scenario, name: str, *proposal: object) -> None:
    path = f"{name}.json"
    scenario.new.run_command("resolution", "propose", *proposal, "--output", path, *select_bank(1))
    for bank in range(1, 6):
        scenario.new.run_command("resolution", "approve", path, *select_bank(bank))
    scenario.new.run_command("resolution", "submit", path, *select_bank(1))


def prepare_banks(scenario: Scenario) -> None:
    for index, (name, role) in enumerate(SERVICES.items()):
        address, metrics_address = (f"127.0.0.1:{SERVICE_BASE_PORT + 2 * index + offset}" for offset in (0, 1))
        options = ["--directory", f"net/{name}", "--name", name, "--url", f"http://{address}", "--listen", address]
        scenario.new.run_command(role, "init", *options, "--metrics-listen", metrics_address, "--network", NETWORK_FILE)
        limit_threads(Path(f"net/{name}/{role}.toml"))
        scenario.processes.start_process(name, scenario.new.septet, role, "run", "--directory", f"net/{name}")
    for bank in BANKS:
        scenario.old.run_command("console", "backup", "--output", f"console-backup-{bank}", *select_bank(bank))


def restart_banks(scenario: Scenario) -> None:
    def restart_process(bank: int, role: str) -> None:
        scenario.processes.stop_process(f"{role}-{bank}")
        scenario.processes.start_role(scenario.new, bank, role)

    def pay_during_restart() -> None:
        start = time.monotonic()
        scenario.wallets["late"].pay_wallet("during-restart", scenario.wallets["shop"], 120, request)
        scenario.figures["pay_during_restart_s"] = round(time.monotonic() - start, 1)

    request = create_sale("during-restart", 120)
    tasks: list[Callable[[], None]] = [partial(restart_process, bank, role) for bank in BANKS for role in ROLES]
    map_concurrently(lambda task: task(), [pay_during_restart, *tasks])
    wait_for_banks(scenario.new)


def activate_rules(scenario: Scenario) -> None:
    commit_resolution(scenario, "rules", "rules", "--rule-version", 4)
    wait_until(lambda: scenario.new.run_command("key", "status", *select_bank(1))["month_keys"]["month_in_use"])


def set_directory(scenario: Scenario) -> None:
    for bank in BANKS:
        scenario.new.run_command("directory", "bank-entry", *select_bank(bank))
    entries = sorted(Path("net").glob("*/directory-entry.json"))
    commit_resolution(scenario, "directory", "directory", "--network", NETWORK_FILE, "--entry", *entries)


def run_ceremony(scenario: Scenario, circuit: str, version: int) -> None:
    commit_resolution(scenario, circuit, "ceremony", "--circuit-version", version, "--circuit", circuit)
    map_concurrently(lambda bank: scenario.new.run_command("ceremony", "run", *select_bank(bank)), BANKS)


def add_account_circuit(scenario: Scenario) -> None:
    run_ceremony(scenario, "account", 2)


def add_sweep_circuit(scenario: Scenario) -> None:
    run_ceremony(scenario, "sweep", 3)


def activate_with_test_parameters(scenario: Scenario) -> None:
    """Lets the new generator commit the rules, the directory, and circuits for which it can simulate proofs."""
    workload = write_workload("activation", 30, scenario.rate_per_s, f"{PROVING_TIME}\n{ACTIVATION}")
    scenario.generators["old"].is_last_run = True
    scenario.generators["activation"] = Generator(
        scenario.processes, scenario.new, "activation", workload, "--network=net"
    )
    scenario.generators["activation"].stop_after_run()


def export_network(scenario: Scenario) -> None:
    scenario.new.run_command("directory", "export", "--network", NETWORK_FILE)


def start_new_load(scenario: Scenario) -> None:
    workload = write_workload("new", RUN_DURATION_S, scenario.rate_per_s, PROVING_TIME)
    scenario.generators["new"] = Generator(scenario.processes, scenario.new, "new", workload, "--network=net")
    wait_for_load(scenario)


def upgrade_wallets(scenario: Scenario) -> None:
    def upgrade_wallet(name: str) -> None:
        # The others skip the last sync, which would complete their pending payments and find their notes.
        if name in ("payer", "frozen"):
            scenario.wallets[name].run_command("sync")
        start = time.monotonic()
        scenario.wallets[name].install_release(scenario.new)
        scenario.figures.setdefault("first_sync_s", {})[name] = round(time.monotonic() - start, 1)

    map_concurrently(upgrade_wallet, ["payer", "payee", "saver", "frozen", "unsent", "unconfirmed"])


def pay_old_shop(scenario: Scenario) -> None:
    request = create_sale("new-to-old-shop", 130)
    scenario.wallets["payer"].pay_wallet("new-to-old-shop", scenario.wallets["shop"], 130, request)


def upgrade_shop(scenario: Scenario) -> None:
    scenario.processes.stop_process("shop")
    scenario.wallets["shop"].install_release(scenario.new)
    start_shop(scenario.processes, scenario.new, "--backup-directory", "shop-backup")


def pay_across_versions(scenario: Scenario) -> None:
    payer, payee, late, shop = (scenario.wallets[name] for name in ("payer", "payee", "late", "shop"))
    payer.pay_wallet("new-to-old", late, 150, late.create_request(150))
    payer.pay_wallet("new-to-old-address", late, 155)
    late.pay_wallet("old-to-new", payee, 160, payee.create_request(160))
    late.pay_wallet("request-for-old-wallet", payee, 410, scenario.requests["request-for-old-wallet"])
    late.pay_wallet("old-to-new-shop", shop, 170, create_sale("old-to-new-shop", 170))
    deposit_amount(scenario.new, late, "deposit-to-old", 180)
    deposit_amount(scenario.new, payee, "deposit-to-new", 190)


def upgrade_buyer(scenario: Scenario) -> None:
    scenario.wallets["buyer"].install_release(scenario.new)
    scenario.generators["old"].stop_after_run()


def retire_first_circuit(scenario: Scenario) -> None:
    commit_resolution(scenario, "retirement", "circuit-retirement", "--circuit-version", 1)


def upgrade_late_wallet(scenario: Scenario) -> None:
    late, payee = scenario.wallets["late"], scenario.wallets["payee"]
    request = payee.create_request(210)
    scenario.expect_error(scenario.old, "unsupported_circuit", "wallet", "--wallet", "late", "pay", request)
    late.run_command("sync")
    late.install_release(scenario.new)
    late.pay_wallet("after-retirement", payee, 210, request)
