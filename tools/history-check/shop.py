"""A merchant who sells, refunds and withdraws through `septet wallet serve`, which is killed and restored."""

from __future__ import annotations

import json
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from typing import TYPE_CHECKING, Any

from ledger_format import Json
from recorder import ENVIRONMENT, RETRY_TIMEOUT_S, Connection
from wallet import Wallet

if TYPE_CHECKING:
    from clients import Clients


class Shop:
    def __init__(self, clients: Clients) -> None:
        self.clients, self.recorder, self.wallet = clients, clients.recorder, clients.wallets["shop"]
        self.process: subprocess.Popen[bytes] | None = None
        self.token = ""
        self.paths: list[str] = []
        self.sales: list[tuple[str, int]] = []
        self.transfers: dict[str, Json] = {}
        self.copy_time: float | None = None

    def start_server(self) -> None:
        with (self.clients.cluster.output_directory / "logs/shop.log").open("a") as log:
            self.process = subprocess.Popen(
                ["septet", "wallet", "serve", "--wallet", self.wallet.directory, "--beneficiary", "TESTUS33/1"],
                env=ENVIRONMENT,
                stdout=log,
                stderr=log,
            )

    def stop_server(self, number: int = signal.SIGKILL) -> None:
        assert self.process, "the shop was not started"
        if self.process.poll() is not None:
            self.recorder.write_event(
                "process_exit",
                name="shop",
                exit_status=self.process.returncode,
                log=(self.clients.cluster.output_directory / "logs/shop.log").read_text()[-500:],
            )
        self.process.send_signal(number)
        try:
            self.process.wait(45)
        except subprocess.TimeoutExpired:
            self.recorder.write_event("ignored_sigterm", name="shop")
            self.process.kill()
            self.process.wait()

    def restart_repeatedly(self) -> None:
        while self.clients.sleep_while_running(random.uniform(5, 30)):
            number = random.choice([signal.SIGKILL, signal.SIGTERM])
            self.stop_server(number)
            if random.random() < 0.6:
                self.wallet.lose_power()
            copy_path, is_selected = (
                self.wallet.directory.with_suffix(".copy"),
                random.random() < self.clients.arguments.shop_copy_probability,
            )
            if is_selected and self.copy_time:
                shutil.rmtree(self.wallet.directory)
                copy_path.rename(self.wallet.directory)
                self.recorder.write_event("shop_replacement", start=self.copy_time)
                self.copy_time = None
            elif is_selected:
                shutil.copytree(self.wallet.directory, copy_path)
                self.copy_time = time.time()
            self.wallet.disk.sync_writes()
            time.sleep(random.uniform(0, 2))
            self.start_server()

    def repeat_transfers(self) -> None:
        while self.clients.sleep_while_running(random.uniform(0, 4)):
            if self.transfers:
                self.call_api(*random.choice(list(self.transfers.items())[-8:]))

    def call_api(self, path: str, body: Json | None = None, **fields: Any) -> Json:
        """Repeats the call until it has an answer other than 503."""
        deadline, token_path = time.time() + RETRY_TIMEOUT_S, self.wallet.directory / "shop-token"
        while time.time() < deadline:
            with suppress(OSError):
                self.token = self.token or token_path.read_text().strip()
            start, token = time.time(), self.token
            connection = Connection("http://127.0.0.1:7480", 60, {"Authorization": f"Bearer {token}"})
            status, data = connection.send_request(
                f"/v1/{path}", json.dumps(body) if body else None, "PUT" if body else "GET"
            )
            if isinstance(status, int) and token:
                result: Json = json.loads(data)
                self.recorder.write_event(
                    "shop_call", start=start, path=path, body=body, status=status, result=result, **fields
                )
                if status != 503:
                    return result
            time.sleep(0.5)
        raise TimeoutError(f"the shop did not answer {path} within {RETRY_TIMEOUT_S} s")

    def put_object(self, path: str, body: Json) -> Json:
        self.paths.append(path)
        if not path.startswith("requests/"):
            self.transfers[path] = body
        return [self.call_api(path, body) for _ in range(random.randint(1, 2))][-1]

    def sell_to_wallet(self, wallet: Wallet) -> None:
        memo, amount = self.clients.create_memo(), random.randint(100, 999)
        sale = self.put_object(f"requests/{memo}", {"minor_units": amount, "memo": memo, "expires_in_seconds": 7200})
        wallet.execute_payment(
            ["pay", sale["uri"]], [self.clients.create_intent("request", wallet.name, "shop", amount, memo)]
        )
        if self.call_api(f"requests/{memo}?wait_seconds=12").get("status") != "paid":
            return
        self.sales.append((memo, amount))
        # The second refund of a sale exceeds it, so the shop must refuse it.
        for _ in range(random.choice([0, 1, 2])):
            memo, amount = random.choice(self.sales[-5:])
            if request := wallet.create_request(amount // 2 + 1):
                self.clients.create_intent("refund", "shop", wallet.name, request["amount"], request["memo"], sale=memo)
                self.put_object(
                    f"refunds/{request['memo']}",
                    {"request_id": memo, "minor_units": request["amount"], "payee": request["uri"]},
                )
        if random.random() < 0.3:
            self.put_object(f"withdrawals/{self.clients.create_memo()}", {"minor_units": random.randint(1, 999)})

    def follow_payments(self, should_continue: Callable[[], bool], **fields: Any) -> None:
        cursor = ""
        while True:
            payments = self.call_api(f"payments?{cursor}wait_seconds=2", **fields)["payments"]
            if payments:
                cursor = f"after={payments[-1]['reference']}&"
            elif not should_continue():
                return

    def read_final_state(self) -> None:
        for path, body in self.transfers.items():
            self.call_api(path, body)
        deadline = time.time() + 90
        for path in self.paths:
            while (
                self.call_api(f"{path}?wait_seconds=1").get("status") in ("pending", "open") and time.time() < deadline
            ):
                pass
            if reference := (result := self.call_api(path, is_final=True)).get("reference"):
                self.clients.references.append(reference)
            if result.get("claim"):
                self.clients.officers.claims.put((self.wallet.home_bank, result["claim"], result["reference"]))
        self.follow_payments(lambda: False, is_final=True)
        self.stop_server(signal.SIGTERM)
