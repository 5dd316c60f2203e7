"""The state that all clients share, and direct requests to the banks. A unique memo identifies each intent."""

from __future__ import annotations

import itertools
import json
import random
import threading
import time
from argparse import Namespace
from collections.abc import Sequence
from typing import Any

import ledger_format
from cluster import Cluster
from debtor import Debtor
from hold_officers import HoldOfficers
from ledger_format import BANKS, COURT, Json
from officers import Officers
from recorder import RETRY_TIMEOUT_S, Connection, Task
from recording_proxy import GatewayKeys
from shop import Shop
from wallet import Wallet


class Clients:
    def __init__(self, cluster: Cluster, arguments: Namespace) -> None:
        self.cluster, self.recorder, self.arguments = cluster, cluster.recorder, arguments
        self.end_time, self.is_polling = 0.0, True
        self.gateway_keys = GatewayKeys(cluster.network_directory)
        self.lock, self.memo_numbers = threading.Lock(), itertools.count(100_000)
        self.open_requests: list[Json] = []
        self.references: list[str] = []
        self.replayed_intents: list[Json] = []
        self.preloaded_sequences, self.officers = range(0), Officers(self)
        names = [f"payer-{index}" for index in range(arguments.payer_count)]
        self.wallets = {name: Wallet(self, name) for name in names + ["double", "held", "shop", "probe", "probe-payee"]}
        self.payers, self.shop = [self.wallets[name] for name in names], Shop(self)
        self.debtors = [Debtor(self, f"debtor-{index}") for index in range(arguments.debtor_count)]
        self.court, self.hold_officers = Debtor(self, COURT), HoldOfficers(self)
        self.wallets |= {wallet.name: wallet for wallet in [*self.debtors, self.court]}
        self.ledger_id = bytes.fromhex(
            json.loads(self.connect_to_bank(1).send_request("/v1/checkpoint")[1])["checkpoint"]["ledger_id"]
        )
        self.recorder.write_event("genesis", genesis=cluster.network["genesis"], ledger_id=self.ledger_id.hex())

    def is_running(self) -> bool:
        return time.time() < self.end_time

    def sleep_while_running(self, duration_s: float) -> bool:
        time.sleep(max(0, min(duration_s, self.end_time - time.time())))
        return self.is_running()

    def connect_to_bank(self, bank: int, timeout_s: float = 20) -> Connection:
        return Connection(random.choice(self.cluster.network["wallet_urls"][bank - 1]), timeout_s)

    def read_entry_count(self) -> int:
        return int(json.loads(self.connect_to_bank(1).send_request("/v1/checkpoint")[1])["checkpoint"]["entry_count"])

    def create_memo(self) -> str:
        return f"M{next(self.memo_numbers)}"

    def create_intent(
        self, kind: str, payer: str | None, payee: str | None, amount: int, memo: str | None = None, **fields: Any
    ) -> Json:
        intent = {
            "kind": kind,
            "payer": payer,
            "payee": payee,
            "amount": amount,
            "memo": memo or self.create_memo(),
            **fields,
        }
        self.recorder.write_event("intent", **intent)
        return intent

    def take_request(self, payer: str) -> Json | None:
        with self.lock:
            if candidates := [request for request in self.open_requests if request["payee"] != payer]:
                self.open_requests.remove(request := random.choice(candidates))
                return request
        return None

    def poll_bank(self, bank: int, url: str) -> None:
        """Alternates between the checkpoint, the newest acknowledged operation and its first nullifier."""
        connection, last_data = Connection(url, 1), None
        while self.is_polling:
            time.sleep(0.1)
            start, (status, body) = time.time(), connection.send_request("/v1/status")
            data = body[1 : 1 + ledger_format.CHECKPOINT_SIZE + 4 + 7 * 65] if status == 200 else b""
            self.recorder.write_event(
                "poll",
                bank=bank,
                url=url,
                start=start,
                status=status,
                **({"checkpoint": data.hex()} if data and data != last_data else {}),
            )
            last_data = data or last_data
            if self.references and status == 200 and random.random() < 0.3:
                reference, start = self.references[-1], time.time()
                status, body = connection.send_request(f"/v1/operations/{ledger_format.parse_sequence(reference)}")
                self.recorder.write_event(
                    "lookup",
                    bank=bank,
                    url=url,
                    start=start,
                    status=status,
                    reference=reference,
                    is_present=body[1:2] == b"\1",
                )
                if status == 200 and (operation := ledger_format.extract_body(body[2:])):
                    start, (status, body) = (
                        time.time(),
                        connection.send_request(f"/v1/nullifiers/{ledger_format.list_nullifiers(operation)[0].hex()}"),
                    )
                    self.recorder.write_event(
                        "lookup",
                        bank=bank,
                        url=url,
                        start=start,
                        status=status,
                        reference=reference,
                        is_present=body[1:2] == b"\1",
                    )

    def submit_payment(self, intent: Json, bank: int) -> int | str:
        start, query = time.time(), random.choice(["", "", "?hold_ms=60"])
        status, body = self.connect_to_bank(bank, 6).send_request(
            "/v1/payments" + query, bytes.fromhex(intent["payment"])
        )
        try:
            code = None if status == 200 else json.loads(body)["code"]
        except (ValueError, KeyError):
            code = None
        self.recorder.write_event(
            "submission",
            bank=bank,
            start=start,
            status=status,
            code=code,
            memo=intent["memo"],
            certificate=body.hex() if status == 200 else None,
        )
        return status

    def settle_payment(self, intent: Json, banks: Sequence[int]) -> None:
        """Submits to `banks` in turn until one certifies the payment or there are three rejections."""
        rejection_count, deadline = 0, time.time() + RETRY_TIMEOUT_S
        for bank in itertools.cycle(banks):
            status = self.submit_payment(intent, bank)
            rejection_count += status in (409, 422)
            if status == 200 or rejection_count == 3:
                return
            if time.time() > deadline:
                raise TimeoutError(f"payment {intent['memo']} has no result after {RETRY_TIMEOUT_S} s")
            time.sleep(0.2)

    def replay_payments(self) -> None:
        while self.sleep_while_running(0.15):
            if self.replayed_intents:
                self.submit_payment(
                    random.choice(self.replayed_intents[random.choice([0, -4]) :]), random.choice(BANKS)
                )

    def probe_banks(self, banks: Sequence[int], timeout_s: float = 75) -> bool:
        """Returns whether a payment and its reveal complete through `banks`, while the others keep their faults."""
        start, wallet, payee = time.time(), self.wallets["probe"], self.wallets["probe-payee"]
        request = payee.create_request()
        assert request, f"{payee.name} is reported as frozen"
        wallet.execute_payment(
            ["pay", request["uri"]],
            [self.create_intent("request", wallet.name, payee.name, request["amount"], request["memo"])],
        )
        payee.sync_wallet()
        order = self.officers.run_order("reveal", sorted(set(self.references[-3:] + self.references[:1])), banks=banks)
        is_complete = all([self.officers.read_order(order, bank, start + timeout_s) for bank in order["recipients"]])
        self.recorder.write_event(
            "probe", start=start, banks=banks, order_id=order["order_id"], is_complete=is_complete
        )
        return is_complete

    def list_tasks(self) -> list[Task]:
        return [
            *[(wallet.run_actions,) for wallet in [*self.payers, *self.debtors]],
            *[(self.hold_officers.enter_orders_repeatedly,)] * 2,
            (self.hold_officers.place_routine_holds,),
            (self.hold_officers.order_statements_repeatedly,),
            (self.wallets["double"].spend_twice_repeatedly,),
            (self.replay_payments,),
            (self.replay_payments,),
            (self.officers.deposit_repeatedly,),
            (self.officers.deposit_repeatedly,),
            (self.officers.pay_out_repeatedly,),
            (self.officers.pay_out_repeatedly,),
            (self.officers.freeze_repeatedly, True),
            (self.officers.freeze_repeatedly, False),
            (self.officers.reveal_repeatedly,),
            (self.officers.reveal_repeatedly,),
            (self.shop.restart_repeatedly,),
            (self.shop.repeat_transfers,),
            (self.shop.follow_payments, self.is_running),
        ]
