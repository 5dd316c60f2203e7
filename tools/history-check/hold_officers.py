"""Officers who enter holds, lifts, balance orders, seizures and statements against the debtors."""

from __future__ import annotations

import json
import random
import threading
import time
from datetime import UTC, datetime
from typing import TYPE_CHECKING

from debtor import Debtor
from history import format_amount
from ledger_format import BANKS, Json
from recorder import RETRY_TIMEOUT_S

if TYPE_CHECKING:
    from clients import Clients

# A routine hold waits for this long after the previous one.
HOLD_INTERVAL_S = 600
MAX_HOLD_COUNT = 3


class HoldOfficers:
    def __init__(self, clients: Clients) -> None:
        self.clients, self.officers, self.recorder = clients, clients.officers, clients.recorder
        self.start_time = time.time()

    def list_holds(self, debtor: Debtor, bank: int | None = None, is_final: bool = False) -> list[Json]:
        """Returns the active holds at `bank` or else at any bank that answers, once it has decrypted the balance."""
        deadline = time.time() + RETRY_TIMEOUT_S
        while time.time() < deadline:
            selected_bank = bank or random.choice(BANKS)
            words = "order", "holds", debtor.account["account_id"], "--limit", 256
            maker = self.clients.cluster.select_officer(selected_bank, "maker")
            fields: Json = {"wallet": debtor.name, "bank": selected_bank, "is_final": is_final}
            holds: list[Json] | None = self.recorder.run_command("holds", *words, *maker, **fields).get("items")
            if holds is not None and all(hold["caught"]["status"] != "pending" for hold in holds):
                return holds
            time.sleep(1)
        raise TimeoutError(f"the holds of {debtor.name} have no caught amount after {RETRY_TIMEOUT_S} s")

    def run_row_order(self, kind: str, rows: list[Json], *options: object) -> None:
        """Enters `rows` as a JSON list. A row's amount is in minor units, or None for `all`."""
        entries = [
            {
                "account": self.clients.wallets[row["wallet"]].account["account_id"],
                "amount": "all" if row["amount"] is None else format_amount(row["amount"]),
                **{name: row[name] for name in ("hold", "priority") if name in row},
                **(
                    {"expiry": datetime.fromtimestamp(row["expiry_ms"] // 1000, UTC).isoformat()}
                    if row.get("expiry_ms")
                    else {}
                ),
            }
            for row in rows
        ]
        path = self.clients.cluster.work_directory / f"{self.clients.create_memo()}.json"
        path.write_text(json.dumps(entries))
        self.officers.run_order(kind, [], options=["--targets-file", path, *options], rows=rows)

    def create_hold_row(self, debtor: Debtor) -> Json:
        return {
            "wallet": debtor.name,
            "amount": random.randint(10_000, max(50_000, debtor.get_total_amount() * 2 // 3)),
            "priority": random.choice([10, 100, 100]),
            "expiry_ms": random.choice([None, (int(time.time()) + random.randint(15, 70)) * 1000]),
        }

    def place_urgent_hold(self, debtor: Debtor) -> None:
        # One case can hold an account only once.
        debtors = {debtor, random.choice([debtor, *self.clients.debtors])}
        self.run_row_order("hold", list(map(self.create_hold_row, debtors)), "--urgent")

    def race_hold_with_payment(self, debtor: Debtor) -> None:
        """The payment is proved before the hold, and is submitted after its cutoff or at about that time."""
        with debtor.lock:
            intent = debtor.capture_available_amount()
            if intent and random.random() < 0.4:
                arguments = intent, random.choice(BANKS)
                threading.Timer(random.uniform(0.5, 4), self.clients.submit_payment, arguments).start()
            self.place_urgent_hold(debtor)
            if intent:
                self.clients.settle_payment(intent, random.sample(BANKS, 7))
                self.clients.replayed_intents.append(intent)
                debtor.sync_wallet()

    def lift_hold(self, debtor: Debtor, hold: Json) -> None:
        amount = random.choice([None, random.randint(1, hold["remaining_amount"])])
        self.run_row_order("lift_hold", [{"wallet": debtor.name, "hold": hold["hold_id"], "amount": amount}])

    def seize_holds(self, debtor: Debtor) -> None:
        """Some rows exceed what their hold has caught, so the consoles must refuse them."""
        self.officers.run_order("balances", [debtor.account["account_id"]], wallets=[debtor.name])
        holds, rows = self.list_holds(debtor), []
        for hold in random.sample(holds, min(len(holds), random.choice([1, 1, 2]))):
            caught = hold["caught"].get("amount", 0)
            amount = random.choice([None, None, caught or 1, random.randint(1, caught or 1), hold["remaining_amount"]])
            rows.append({"wallet": debtor.name, "hold": hold["hold_id"], "amount": amount})
        if rows:
            self.run_row_order("seize", rows, "--court-account", self.clients.court.account["account_id"])

    def enter_orders_repeatedly(self) -> None:
        """Two officers run this concurrently, and so sometimes change the account that the other seizes from."""
        while self.clients.sleep_while_running(random.uniform(0, 4)):
            debtor = random.choice(self.clients.debtors)
            holds, choice = self.list_holds(debtor), random.random()
            if not holds or (choice < 0.3 and len(holds) < MAX_HOLD_COUNT):
                random.choice([self.place_urgent_hold, self.race_hold_with_payment])(debtor)
            elif choice < 0.55:
                self.lift_hold(debtor, random.choice(holds))
            else:
                self.seize_holds(debtor)

    def place_routine_holds(self) -> None:
        delay_s = random.uniform(0, 20)
        while self.clients.sleep_while_running(delay_s):
            self.run_row_order("hold", [self.create_hold_row(debtor) for debtor in self.clients.debtors])
            delay_s = HOLD_INTERVAL_S

    def order_statement(self, names: list[str], start_time: float, end_time: float) -> None:
        accounts = [self.clients.wallets[name].account["account_id"] for name in names]
        period = {"start_ms": int(start_time * 1000), "end_ms": int(end_time * 1000)}
        order = self.officers.run_order("statement", accounts, period=period, wallets=names)
        self.recorder.run_tasks([(self.officers.read_order, order, bank, time.time() + 20) for bank in BANKS])

    def order_statements_repeatedly(self) -> None:
        while self.clients.sleep_while_running(random.uniform(10, 30)):
            start_time = random.choice([self.start_time - 3600, random.uniform(self.start_time, time.time())])
            end_time = random.uniform(max(start_time, self.start_time) + 1, time.time() + 20)
            self.order_statement(random.sample(list(self.clients.wallets), 5), start_time, end_time)

    def release_debtor(self, debtor: Debtor) -> None:
        """Records the holds that remain, lifts them, and completes the debtor's interrupted batches."""
        debtor.sync_wallet()
        if holds := [self.list_holds(debtor, bank, is_final=True) for bank in BANKS][-1]:
            rows = [{"wallet": debtor.name, "hold": hold["hold_id"], "amount": None} for hold in holds]
            self.run_row_order("lift_hold", rows)
        debtor.add_deposit()
        time.sleep(3)
        debtor.sync_wallet()
        debtor.repeat_deferred_payments()

    def order_final_statements(self) -> None:
        """Orders all accounts' statements of the whole run, and of two periods that divide it."""
        boundary = random.uniform(self.start_time, self.clients.end_time)
        first, last = self.start_time - 3600, time.time() + 3600
        periods = (first, last), (first, boundary), (boundary, last)
        self.recorder.run_tasks([(self.order_statement, list(self.clients.wallets), *period) for period in periods])
