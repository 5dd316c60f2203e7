#!/usr/bin/env python3
"""Upgrades a running network of 0.3.0 under load, by the steps of CHANGELOG.md, and checks its clients' records."""

import argparse
import json
import os
import sys
import time
from collections.abc import Callable

import comparison
import preparation
import upgrade
from network import Release
from scenario import Scenario


def list_steps(uses_test_parameters: bool) -> list[Callable[[Scenario], None]]:
    resolutions = (
        [upgrade.activate_with_test_parameters, upgrade.export_network, upgrade.start_new_load]
        if uses_test_parameters
        else [
            upgrade.activate_rules,
            upgrade.add_account_circuit,
            upgrade.add_sweep_circuit,
            upgrade.set_directory,
            upgrade.export_network,
        ]
    )
    return [
        preparation.start_old_network,
        preparation.open_accounts,
        preparation.create_history,
        preparation.interrupt_commands,
        preparation.start_old_load,
        upgrade.prepare_banks,
        upgrade.restart_banks,
        *resolutions,
        upgrade.upgrade_wallets,
        upgrade.pay_old_shop,
        upgrade.upgrade_shop,
        upgrade.pay_across_versions,
        upgrade.upgrade_buyer,
        upgrade.retire_first_circuit,
        upgrade.upgrade_late_wallet,
        comparison.complete_open_work,
        comparison.complete_payouts,
        comparison.check_orders,
        comparison.stop_buyer,
        comparison.repeat_payments,
        comparison.check_balances,
        comparison.check_books,
        comparison.check_generators,
        comparison.check_certificates,
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", type=Release, help="the directory with septet and septet-bench of 0.3.0")
    parser.add_argument("new", type=Release, help="the same of this version")
    parser.add_argument("work_directory", help="a new directory for the network, the wallets and the logs")
    parser.add_argument("--rate", type=int, default=300, help="each generator's payments per second")
    parser.add_argument("--test-parameters", action="store_true", help="use the new generator instead of ceremonies")
    arguments = parser.parse_args()
    os.makedirs(os.path.join(arguments.work_directory, "logs"))
    os.chdir(arguments.work_directory)
    scenario = Scenario(arguments.old, arguments.new, arguments.rate)
    try:
        for step in list_steps(arguments.test_parameters):
            scenario.step_name, start = step.__name__, time.monotonic()
            step(scenario)
            print(
                f"{step.__name__}: {time.monotonic() - start:.1f} s, load average {os.getloadavg()[0]:.0f}", flush=True
            )
    finally:
        scenario.processes.kill_all()
    print(json.dumps(scenario.figures | {"violations": scenario.violations}, indent=2))
    sys.exit(bool(scenario.violations))


if __name__ == "__main__":
    main()
