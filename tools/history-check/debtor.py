"""A customer whose account gets holds, and whose payments are large enough to reach its floor."""

from __future__ import annotations

import random
import threading
import time
from collections.abc import Callable
from typing import TYPE_CHECKING

from history import parse_amount
from ledger_format import Json
from wallet import Wallet

if TYPE_CHECKING:
    from clients import Clients

MAX_DEPOSIT_AMOUNT = 300_000


class Debtor(Wallet):
    def __init__(self, clients: Clients, name: str) -> None:
        super().__init__(clients, name)
        # An officer holds the lock while it captures a payment, which any other operation would invalidate.
        self.lock = threading.Lock()

    def get_available_amount(self) -> int:
        return parse_amount(self.balance["available"])

    def get_total_amount(self) -> int:
        return self.get_available_amount() + parse_amount(self.balance["held"] or "0")

    def choose_amount(self) -> int:
        """Returns an amount below, at or just above what the last sync showed as available."""
        available = self.get_available_amount()
        return max(1, random.choice([available, available + 1, *[random.randint(0, available // 3)] * 4]))

    def add_deposit(self) -> None:
        amount = random.randint(100_000, MAX_DEPOSIT_AMOUNT)
        self.clients.officers.deposit_amount(self.clients.create_intent("deposit", None, self.name, amount))

    def receive_payment(self) -> None:
        self.clients.open_requests += filter(None, [self.create_request(random.randint(1_000, 9_999))])

    def run_actions(self) -> None:
        weights: dict[Callable[[], None], int] = {
            lambda: self.pay_address(self.choose_amount()): 30,
            lambda: self.withdraw_amount(self.choose_amount()): 8,
            self.pay_batch: 8,
            self.repeat_payment: 4,
            self.add_deposit: 12,
            self.sync_wallet: 25,
            self.restore_from_seed: 3,
            self.restore_old_copy: 6,
        }
        while self.clients.is_running():
            with self.lock:
                if sum(request["payee"] == self.name for request in self.clients.open_requests) < 3:
                    self.receive_payment()
                random.choices(list(weights), list(weights.values()))[0]()
                self.repeat_deferred_payments()
            time.sleep(random.uniform(0.1, self.clients.arguments.think_time_s))

    def capture_available_amount(self) -> Json | None:
        """Returns an unsubmitted payment of all that is available, so that any further hold forbids it."""
        self.sync_wallet()
        payee, amount = random.choice(self.clients.payers), self.get_available_amount()
        request = {"payee": payee.name, "amount": amount, "memo": self.clients.create_memo()}
        return self.capture_payment(request | {"uri": payee.account["address"]}) if amount else None

    def withdraw_balance(self) -> None:
        """Withdraws everything, for which the wallet must have absorbed every note."""
        if amount := self.get_available_amount():
            self.withdraw_amount(amount)
        self.sync_wallet(stage="emptied")
