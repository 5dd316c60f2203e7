"""A customer who runs random wallet commands, and whose wallet is killed, loses power and is restored."""

from __future__ import annotations

import json
import random
import shutil
import subprocess
import threading
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any

from disk import Disk
from history import format_amount
from ledger_format import BANKS, Json
from recorder import ENVIRONMENT, get_error_code
from recording_proxy import Exchange, start_socks_proxy

if TYPE_CHECKING:
    from clients import Clients

# A write of a receipt is larger, and one of a notice is smaller.
MAX_NOTICE_WRITE_SIZE = 1_024
# The arguments of Wallet.execute_payment.
PaymentCommand = tuple[Sequence[object], list[Json], bool, Path | None]


class Wallet:
    """One customer. Only its own thread uses its directory."""

    def __init__(self, clients: Clients, name: str) -> None:
        self.clients, self.recorder, self.cluster, self.name = clients, clients.recorder, clients.cluster, name
        self.disk = Disk(self.cluster.work_directory / f"{name}.img", self.cluster.work_directory / f"{name}-disk")
        self.directory = self.disk.mount_point / name
        self.home_bank, self.imported_count = random.choice(BANKS), 0
        self.account: Json = {}
        self.balance: Json = {}
        self.receipts: list[Path] = []
        self.paid_commands: list[PaymentCommand] = []
        self.deferred_commands: list[PaymentCommand] = []

    def run_command(self, event_type: str, *words: object, **fields: Any) -> Any:
        return self.recorder.run_command(
            event_type, "wallet", *words, "--wallet", self.directory, wallet=self.name, **fields
        )

    def retry_command(self, event_type: str, *words: object, **fields: Any) -> Any:
        """Repeats a command until it has a final result. Some first attempts are killed at a random time."""
        while self.clients.is_running() and random.random() < self.clients.arguments.kill_probability:
            result = self.run_command(
                event_type,
                *words,
                kill_after_s=random.uniform(0.1, 1.2),
                **{name: value for name, value in fields.items() if name != "final_codes"},
            )
            if random.random() < 0.5:
                self.lose_power()
            if not get_error_code(result):
                return result
        return self.recorder.retry_command(
            event_type, "wallet", *words, "--wallet", self.directory, wallet=self.name, **fields
        )

    def lose_power(self) -> None:
        self.recorder.write_event("wallet_power_loss", wallet=self.name)
        self.disk.drop_unsynced_writes()
        self.disk.remount_image()

    def open_account(self) -> None:
        self.account = self.retry_command(
            "init", "init", "--network", self.cluster.network_path, "--home-bank", self.home_bank
        )
        self.recorder.write_event(
            "wallet", name=self.name, account_id=self.account["account_id"], home_bank=self.home_bank
        )
        self.recorder.retry_command(
            "registration",
            "customer",
            "register",
            "--account-key",
            self.account["account_key"],
            "--name",
            self.name,
            "--date-of-birth",
            "1990-01-31",
            "--identity-number",
            self.name,
            "--address",
            "1 Sample Street",
            *self.cluster.select_officer(self.home_bank, "maker"),
        )
        self.retry_command("register", "register")
        self.clients.officers.deposit_amount(self.clients.create_intent("deposit", None, self.name, 1_000_000))
        time.sleep(1.5)
        self.sync_wallet()

    def sync_wallet(self, *options: object, stage: str | None = None) -> None:
        """`stage` names one of the reads after the load: `ordinary`, `full`, `restored`, `scanned` or `emptied`."""
        start, result = time.time(), self.retry_command("sync", "sync", *options, final_codes=["account_frozen"])
        if not get_error_code(result):
            self.balance = result["balance"]
            fields: Json = {"sync_start": start, "stage": stage, "is_final": stage == "scanned"}
            self.run_command("history", "history", balance=self.balance, **fields)

    def create_request(self, amount: int | None = None, memo: str | None = None) -> Json | None:
        amount, memo = amount or random.randint(1, 999), memo or self.clients.create_memo()
        result = self.retry_command(
            "request",
            "request",
            "--amount",
            format_amount(amount),
            "--memo",
            memo,
            final_codes=["account_frozen"],
            memo=memo,
        )
        return (
            None
            if get_error_code(result)
            else {"payee": self.name, "amount": amount, "memo": memo, "uri": result["request"]}
        )

    def execute_payment(
        self,
        words: Sequence[object],
        intents: list[Json],
        is_repeatable: bool = True,
        receipt_directory: Path | None = None,
    ) -> None:
        """Pays until there is a result. A payment that a freeze refuses is repeated later."""
        memos = [intent["memo"] for intent in intents]
        if (
            is_repeatable
            and self in [*self.clients.payers, *self.clients.debtors]
            and self.clients.is_running()
            and random.random() < 0.04 * len(intents)
        ):
            self.run_command("pay", *words, kill_after_s=random.uniform(0.2, 0.6 + 0.4 * len(intents)), memos=memos)
            self.restore_from_seed()
        result = self.retry_command(
            "pay",
            *words,
            final_codes=["account_frozen", "partly_paid", "id_conflict", "insufficient_funds"],
            memos=memos,
        )
        command = words, intents, is_repeatable, receipt_directory
        if get_error_code(result) in ("account_frozen", "partly_paid"):
            self.deferred_commands.append(command)
            time.sleep(2)
        if get_error_code(result):
            return
        if is_repeatable and command not in self.paid_commands:
            self.paid_commands.append(command)
        for row in result.get("payments", [result]):
            self.clients.references.append(row["reference"])
            if row["withdrawal_claim"]:
                self.clients.officers.claims.put((self.home_bank, row["withdrawal_claim"], row["reference"]))
        if receipt_directory:
            self.clients.wallets[intents[0]["payee"]].receipts += receipt_directory.glob("*.receipt")

    def take_request(self) -> tuple[Json, Json] | None:
        if not (request := self.clients.take_request(self.name)):
            return None
        return request, self.clients.create_intent(
            "request", self.name, request["payee"], request["amount"], request["memo"]
        )

    def pay_request(self) -> None:
        if pair := self.take_request():
            self.execute_payment(["pay", pair[0]["uri"], *random.choice([(), ("--id", pair[0]["memo"])])], [pair[1]])

    def pay_address(self, amount: int | None = None) -> None:
        payee = random.choice([item for item in [*self.clients.payers, *self.clients.debtors] if item is not self])
        intent = self.clients.create_intent("address", self.name, payee.name, amount or random.randint(1, 999))
        has_id = random.random() < 0.5
        directory = random.choice([None, self.cluster.work_directory / "receipts" / intent["memo"]])
        words = ["pay", payee.account["address"], "--amount", format_amount(intent["amount"]), "--memo", intent["memo"]]
        words += ["--receipts", directory] * bool(directory) + ["--id", intent["memo"]] * has_id
        self.execute_payment(words, [intent], has_id, directory)

    def pay_batch(self) -> None:
        if pairs := list(filter(None, (self.take_request() for _ in range(random.randint(2, 6))))):
            path = self.cluster.work_directory / f"{pairs[0][0]['memo']}.csv"
            path.write_text(
                "payee,amount\n" + "".join(f"{item['uri']},{format_amount(item['amount'])}\n" for item, _ in pairs)
            )
            self.execute_payment(["pay", "--batch", path, "--id", path.stem], [intent for _, intent in pairs])

    def withdraw_amount(self, amount: int | None = None) -> None:
        beneficiary = f"TESTUS33/{self.clients.create_memo()}"
        intent, has_id = (
            self.clients.create_intent("withdrawal", self.name, None, amount or random.randint(1, 999), beneficiary),
            random.random() < 0.5,
        )
        words = ["withdraw", "--amount", format_amount(intent["amount"]), "--beneficiary", intent["memo"]]
        # After a freeze, the wallet would otherwise refuse withdrawals for longer than a run takes.
        words.append("--allow-linking")
        self.execute_payment(words + ["--id", intent["memo"]] * has_id, [intent], has_id)

    def repeat_payment(self) -> None:
        if self.paid_commands:
            self.execute_payment(*random.choice(self.paid_commands[-6:]))

    def repeat_deferred_payments(self) -> None:
        commands, self.deferred_commands = self.deferred_commands, []
        for command in commands:
            self.execute_payment(*command)

    def import_receipts(self) -> None:
        for path in self.receipts[self.imported_count :]:
            self.retry_command("receive", "receive", path, final_codes=["account_frozen"], memo=path.parent.name)
            self.imported_count += 1

    def restore_from_seed(self, stage: str | None = None) -> None:
        shutil.rmtree(self.directory)
        seed_path = self.directory.with_suffix(".seed")
        seed_path.touch(0o600)
        seed_path.write_text(self.account["seed_phrase"])
        self.disk.sync_writes()
        self.recorder.write_event("wallet_replacement", wallet=self.name, source="seed")
        self.retry_command(
            "restore",
            "restore",
            "--network",
            self.cluster.network_path,
            "--seed-file",
            seed_path,
            final_codes=["wallet_exists"],
        )
        self.repeat_payment()
        self.sync_wallet(stage=stage)

    def restore_old_copy(self) -> None:
        copy_path = self.directory.with_suffix(".copy")
        if not copy_path.exists():
            shutil.copytree(self.directory, copy_path)
            self.disk.sync_writes()
        else:
            shutil.rmtree(self.directory)
            copy_path.rename(self.directory)
            self.disk.sync_writes()
            self.recorder.write_event("wallet_replacement", wallet=self.name, source="copy")
            self.repeat_payment()
            self.sync_wallet("--full")

    def run_actions(self) -> None:
        weights: dict[Callable[[], None], int] = {
            self.pay_request: 30,
            self.pay_address: 8,
            self.pay_batch: 8,
            self.withdraw_amount: 10,
            self.repeat_payment: 6,
            self.sync_wallet: 20,
            self.import_receipts: 10,
            self.restore_from_seed: 3,
            self.restore_old_copy: 6,
            lambda: self.clients.shop.sell_to_wallet(self): self.clients.arguments.sale_weight,
        }
        while self.clients.is_running():
            if len(self.clients.open_requests) < 25:
                self.clients.open_requests += filter(None, [self.create_request()])
            if self.deferred_commands:
                self.sync_wallet()
                self.repeat_deferred_payments()
            else:
                random.choices(list(weights), list(weights.values()))[0]()
            time.sleep(random.uniform(0, self.clients.arguments.think_time_s))

    def capture_payment(self, request: Json | None = None) -> Json | None:
        """Returns a payment with a real proof that no bank has received, from a temporary copy of this wallet.

        Its payee has the notice, and never gets a receipt.
        """
        if not (request := request or self.clients.take_request(self.name)):
            return None
        directory = self.cluster.work_directory / f"capture-{request['memo']}"
        shutil.copytree(self.directory, directory)
        # The notice precedes the intent's event.
        start, submissions, has_notice = time.time(), list[bytes](), threading.Event()

        def capture_submission(exchange: Exchange) -> bool:
            if exchange.path == "/v1/messages" and len(exchange.body) <= MAX_NOTICE_WRITE_SIZE:
                has_notice.set()
            # An operation without a notice only absorbs a note, or replaces an abandoned attempt.
            if is_payment := exchange.path.startswith("/v1/payments") and has_notice.is_set():
                submissions.append(exchange.body)
            return not is_payment

        with start_socks_proxy(0, self.clients.gateway_keys, capture_submission) as proxy:
            path = directory / "connection.json"
            path.write_text(
                json.dumps(json.loads(path.read_text()) | {"proxy_address": f"127.0.0.1:{proxy.server_address[1]}"})
            )
            command = ["septet", "wallet", "pay", request["uri"], "--wallet", directory]
            if not request["uri"].startswith("septet:"):
                command += ["--amount", format_amount(request["amount"]), "--memo", request["memo"]]
            with subprocess.Popen(
                command, env=ENVIRONMENT, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
            ) as process:
                while process.poll() is None and not submissions:
                    time.sleep(0.05)
                process.kill()
        shutil.rmtree(directory)
        if not submissions:
            return None
        terms = request["payee"], request["amount"], request["memo"]
        return self.clients.create_intent("captured", self.name, *terms, payment=submissions[0].hex(), start=start)

    def spend_twice_repeatedly(self) -> None:
        """Submits two payments from one state at the same time, to disjoint sets of banks."""
        while self.clients.is_running():
            intents = list(filter(None, [self.capture_payment(), self.capture_payment()]))
            banks = random.sample(BANKS, 7)
            if len(intents) == 2:
                self.recorder.run_tasks(
                    [
                        (self.clients.settle_payment, *pair)
                        for pair in zip(intents, [banks[:3], banks[3:]], strict=False)
                    ]
                )
                self.clients.replayed_intents += intents
            time.sleep(3)
            self.sync_wallet("--full")
