#!/usr/bin/env python3
"""Runs a treasurer at a console and its standby while both are killed and restored. Exits with 1 on a violation."""

from __future__ import annotations

import random
import re
import shutil
import sys
import time
import tomllib
from argparse import Namespace
from typing import Any

from cluster import BankProcess, Cluster
from history import format_amount
from recorder import Recorder, get_error_code
from run_history_check import enter_namespaces, parse_arguments
from treasurer import Console, Treasurer
from treasury_rules import check_record

BANK = 1
INITIAL_AMOUNT = 1_000_000
STANDBY_PORT_OFFSET = 3000


class StandbyProcess(BankProcess):
    def __init__(self, cluster: Cluster) -> None:
        self.directory = cluster.work_directory / "standby"
        shutil.copytree(cluster.get_directory(BANK), self.directory, ignore=shutil.ignore_patterns("data"))
        head, table = (self.directory / "bank.toml").read_text().split("[console]\n")
        table = re.sub(
            r'(listen = "[0-9.]+):(\d+)', lambda match: f"{match[1]}:{int(match[2]) + STANDBY_PORT_OFFSET}", table
        )
        (self.directory / "bank.toml").write_text(text := f"{head}[console]\n{table}")
        super().__init__(cluster, BANK, "console", 0, tomllib.loads(text)["console"], 41008 + 10 * BANK)
        self.name = f"{BANK}-standby"
        self.log_path = self.log_path.with_stem(self.name)

    def build_command(self) -> list[str]:
        return ["septet", "bank", "run", "--directory", str(self.directory), "--role", "console"]


class TreasuryRun:
    def __init__(self, arguments: Namespace) -> None:
        self.recorder = Recorder(arguments.output_directory / "record.jsonl")
        self.cluster, self.end_time = Cluster(arguments, self.recorder), 0.0
        self.cluster.prepare_banks()
        directory = self.cluster.get_directory(BANK)
        text = (directory / "bank.toml").read_text().replace("[console]\n", "[console]\npays_by_file = true\n")
        text = re.sub("maker_daily_limit = .*", f"maker_daily_limit = {2 * INITIAL_AMOUNT}", text)
        (directory / "bank.toml").write_text(text)
        (primary,), standby = self.cluster.list_processes([BANK], ["console"]), StandbyProcess(self.cluster)
        self.consoles = [Console(self.recorder, primary, directory), Console(self.recorder, standby, standby.directory)]

    def run_wallet(self, event_type: str, *words: object) -> Any:
        return self.recorder.retry_command(
            event_type, "wallet", *words, "--wallet", self.cluster.work_directory / "wallet"
        )

    def open_account(self) -> str:
        account = self.run_wallet("init", "init", "--network", self.cluster.network_path, "--home-bank", BANK)
        maker = self.cluster.select_officer(BANK, "maker")
        identity = ["--name=Customer", "--date-of-birth=1990-01-31", "--identity-number=ID-1", "--address=Street"]
        self.recorder.retry_command(
            "setup", "customer", "register", "--account-key", account["account_key"], *identity, *maker
        )
        self.run_wallet("setup", "register")
        deposit = ["--account", account["address"], "--amount", format_amount(INITIAL_AMOUNT), "--reference=FIRST"]
        self.recorder.retry_command("setup", "customer", "deposit", *deposit, *maker)
        self.run_wallet("setup", "sync")
        return str(account["account_id"])

    def restore_console(self, source: Console, target: Console) -> None:
        """Replaces the records of the stopped `target` with a new backup of `source`."""
        path = self.cluster.work_directory / "backup"
        shutil.rmtree(path, ignore_errors=True)
        result = self.recorder.run_command(
            "backup", "console", "backup", "--directory", source.directory, "--output", path
        )
        if not get_error_code(result):
            self.recorder.run_command("restore", "console", "restore", path, "--directory", target.directory)

    def withdraw_repeatedly(self, treasurer: Treasurer) -> None:
        while time.time() < self.end_time:
            options = ["--amount=1", "--beneficiary=TESTUS33/1", "--bank", BANK, "--id", time.time_ns()]
            reference = self.run_wallet("withdraw", "withdraw", *options)["reference"]
            treasurer.return_claims[reference] = self.run_wallet("claim", "return-claim", reference)["return_claim"]

    def work_repeatedly(self, treasurer: Treasurer) -> None:
        console = self.consoles[0]
        while time.time() < self.end_time:
            console = random.choice(self.consoles) if random.random() < 0.15 else console
            treasurer.take_random_action(console)
            time.sleep(0.1)

    def fail_consoles_repeatedly(self) -> None:
        while time.time() < self.end_time:
            time.sleep(random.uniform(5, 20))
            (target, source), is_restore = random.sample(self.consoles, 2), random.random() < 0.5
            self.recorder.write_event("fault", console=target.process.name, is_restore=is_restore)
            target.process.stop_process()
            if is_restore:
                self.restore_console(source, target)
            target.process.start_process()


def main() -> int:
    arguments = parse_arguments()
    enter_namespaces(arguments.output_directory)
    run = TreasuryRun(arguments)
    cluster, recorder, (primary, standby) = run.cluster, run.recorder, run.consoles
    cluster.start_banks()
    if not (cluster.wait_until_ready() and cluster.wait_for_services()):
        return 2
    treasurer = Treasurer(recorder, run.open_account())
    run.restore_console(primary, standby)
    standby.process.start_process()
    cluster.processes.append(standby.process)
    recorder.write_event("run_start", initial_amount=INITIAL_AMOUNT)
    run.end_time, primary.may_abort, standby.may_abort = time.time() + arguments.duration_s, True, True
    recorder.run_tasks(
        [(run.withdraw_repeatedly, treasurer), (run.work_repeatedly, treasurer), (run.fail_consoles_repeatedly,)]
    )

    # One console must find all remaining work without the other.
    last, other = random.sample(run.consoles, 2)
    cluster.wait_until_ready()
    other.process.stop_process()
    last.may_abort = False
    last.provision_officer("maker")
    last.provision_officer("checker")
    recorder.run_tasks([(treasurer.finish_listed_work, last)])
    page = {"has_more": True, "cursor": "E0-0"}
    while page["has_more"]:
        page = last.send_request("final_feed", "maker", f"events?cursor={page['cursor']}")
    exit_status = check_record(arguments.output_directory / "record.jsonl")
    if exit_status:
        cluster.hold_for_inspection()
    cluster.stop_banks()
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
