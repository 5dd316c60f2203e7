"""The banks' officers, who enter deposits, payouts and court orders at the consoles."""

from __future__ import annotations

import base64
import queue
import random
import threading
import time
from collections.abc import Sequence
from typing import TYPE_CHECKING, Any

from history import format_amount
from ledger_format import BANKS, Json
from recorder import RETRY_TIMEOUT_S, get_error_code, names_former_operator

if TYPE_CHECKING:
    from clients import Clients

# A withdrawal's home bank, claim and reference.
Claim = tuple[int, str, str]
KINDS_WITH_RESULT = ("reveal", "identify", "statement")


def is_refused_row(order: Json, result: Any) -> bool:
    """Returns whether a console has refused a row, as it may after an expiry or a concurrent order."""
    return ("rows" in order or order["kind"] == "balances") and get_error_code(result) == "invalid_targets"


class Officers:
    def __init__(self, clients: Clients) -> None:
        self.clients, self.cluster, self.recorder = clients, clients.cluster, clients.recorder
        self.arguments = clients.arguments
        self.orders: list[Json] = []
        self.deposits: list[Json] = []
        self.claims: queue.Queue[Claim] = queue.Queue()
        self.paid_claims: list[Claim] = []

    def deposit_amount(self, intent: Json) -> None:
        wallet = self.clients.wallets[intent["payee"]]
        self.recorder.retry_command(
            "deposit",
            "customer",
            "deposit",
            "--account",
            wallet.account["address"],
            "--amount",
            format_amount(intent["amount"]),
            "--reference",
            intent["memo"],
            *self.cluster.select_officer(wallet.home_bank, "maker"),
            final_codes=["conflict"],
            memo=intent["memo"],
            bank=wallet.home_bank,
        )

    def deposit_repeatedly(self) -> None:
        while self.clients.sleep_while_running(random.uniform(0, 4)):
            intent = self.clients.create_intent(
                "deposit", None, random.choice(self.clients.payers).name, random.randint(1, 99_999)
            )
            self.deposits.append(intent)
            self.recorder.run_tasks(
                [(self.deposit_amount, item) for item in (intent, intent, random.choice(self.deposits))]
            )

    def pay_out_claim(self, bank: int, claim: str, reference: str) -> None:
        """Enters the claim twice concurrently. For an uncertain payout, the checker's finding follows the record."""
        deadline, entry = time.time() + RETRY_TIMEOUT_S, (bank, claim, reference)
        fields: Json = {"bank": bank, "reference": reference}
        while time.time() < deadline:
            codes: list[str | None] = []

            def enter_claim(codes: list[str | None]) -> None:
                codes.append(
                    get_error_code(
                        self.recorder.run_command(
                            "payout",
                            "customer",
                            "pay-out",
                            claim,
                            *self.cluster.select_officer(bank, "maker"),
                            **fields,
                        )
                    )
                )

            self.recorder.run_tasks([(enter_claim, codes)] * 2)
            checker = self.cluster.select_officer(bank, "checker")
            if None not in codes:
                listing = self.recorder.run_command("open_payouts", "customer", "open-payouts", *checker, **fields)
                if any(
                    item["reference"] == reference and item["state"] == "uncertain" for item in listing.get("items", [])
                ):
                    finding = "sent" if entry in self.paid_claims else "not_sent"
                    codes = [
                        get_error_code(
                            self.recorder.run_command(
                                "payout",
                                "customer",
                                "complete-payout",
                                reference,
                                "--finding",
                                finding,
                                *checker,
                                finding=finding,
                                **fields,
                            )
                        )
                    ]
                elif get_error_code(listing):
                    codes = []
            if None in codes or "already_paid_out" in codes:
                self.paid_claims.append(entry)
                return
            time.sleep(1)
        raise TimeoutError(f"payout {reference} at bank {bank} has no result after {RETRY_TIMEOUT_S} s")

    def pay_out_repeatedly(self) -> None:
        while self.clients.is_running() or not self.claims.empty():
            try:
                self.pay_out_claim(*self.claims.get(timeout=2))
            except queue.Empty:
                if self.paid_claims:
                    self.pay_out_claim(*random.choice(self.paid_claims))

    def read_order(self, order: Json, bank: int, deadline: float = 0) -> bool:
        """Returns whether `bank` shows the order as committed, with its result, before `deadline`."""
        maker = self.cluster.select_officer(bank, "maker")
        fields: Json = {"order_id": order["order_id"], "bank": bank}
        while True:
            detail = self.recorder.run_command("order_state", "order", "show", order["order_id"], *maker, **fields)
            result = {}
            if order["kind"] in KINDS_WITH_RESULT:
                result = self.recorder.run_command(
                    "order_result", "order", "result", order["order_id"], "--limit", 100_000, *maker, **fields
                )
            elif "rows" in order:
                self.recorder.run_command("outcomes", "order", "outcomes", order["order_id"], *maker, **fields)
            has_result = bank not in order["recipients"] or not get_error_code(result) or names_former_operator(result)
            is_complete = detail.get("order", {}).get("sequence") is not None and has_result
            if is_complete or time.time() > deadline:
                return is_complete
            time.sleep(0.7)

    def approve_at_bank(self, order: Json, bank: int) -> bool:
        """Makes one attempt, and returns whether the bank has approved the order or shows it as committed."""
        fields: Json = {"order_id": order["order_id"], "bank": bank}
        for role in ("maker", "checker", None):
            officer = self.cluster.select_officer(bank, role or "maker")
            state = self.recorder.run_command(
                "order_state", "order", "show", order["order_id"], *officer, **fields
            ).get("order")
            if not state or state["own_decision"] or state["sequence"] is not None:
                order["is_committed"] = order.get("is_committed") or bool(state and state["sequence"] is not None)
                return bool(state)
            if role and not state[role]:
                result = self.recorder.run_command(
                    "approval", "order", "approve", order["order_id"], *officer, role=role, **fields
                )
                order["is_refused"] = order.get("is_refused") or is_refused_row(order, result)
        return False

    def withdraw_order(self, order: Json, bank: int) -> None:
        self.recorder.retry_command(
            "order_withdrawal",
            *("order", "withdraw", order["order_id"], "--reason", "Test"),
            *self.cluster.select_officer(bank, "checker"),
            order_id=order["order_id"],
            bank=bank,
            final_codes=["ledger_rejected", "conflict"],
        )

    def propose_order(self, order: Json, bank: int, terms: Json, options: Sequence[object]) -> Any:
        """Makes one attempt. The command takes a period only in whole days, so a statement uses the API."""
        maker, case_number = self.cluster.select_officer(bank, "maker"), terms["case_number"]
        fields: Json = {"bank": bank} | {name: order.get(name) for name in ("kind", "rows", "wallets")}
        if "period" in order:
            request = terms | {
                "kind": order["kind"],
                "document_name": f"{case_number}.txt",
                "document": base64.b64encode(case_number.encode()).decode(),
                "targets": base64.b64encode("\n".join(order["targets"]).encode()).decode(),
                "period": order["period"],
                "recipient_banks": order["recipients"],
            }
            return self.recorder.post_to_console("proposal", maker[1], "orders", request, **fields)
        document = self.cluster.work_directory / f"{case_number}.txt"
        document.write_text(case_number)
        words = ["order", "propose", order["kind"], *order["targets"], *options, "--document", document, *maker]
        for name, value in terms.items():
            text = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(value // 1000)) if name.endswith("_ms") else value
            words += ["--" + name.removesuffix("_ms").replace("_", "-"), text]
        words += ["--recipients", ",".join(map(str, order["recipients"]))] * bool(order["recipients"])
        result = self.recorder.run_command("proposal", *words, **fields)
        return result.get("order", result)

    def run_order(
        self,
        kind: str,
        targets: list[str],
        approval_count: int = 5,
        is_withdrawn: bool = False,
        banks: Sequence[int] = BANKS,
        options: Sequence[object] = (),
        **fields: Any,
    ) -> Json:
        """Returns the order. With is_withdrawn, its proposer withdraws it concurrently with the fifth approval."""
        banks, case_number = random.sample(banks, len(banks)), self.clients.create_memo()
        recipients, start = sorted(random.sample(banks, 3)) if kind in KINDS_WITH_RESULT else [], time.time()
        terms: Json = {"court": "Sample Court", "case_number": case_number, "legal_basis": "Section 1"}
        terms |= {"deadline_ms": int(start + 86_400) * 1000, "served_ms": int(start - 3_600) * 1000}
        order: Json = {"kind": kind, "targets": targets, "recipients": recipients, "start": start, **fields}
        deadline = time.time() + RETRY_TIMEOUT_S

        def wait_for_retry() -> None:
            if time.time() > deadline:
                raise TimeoutError(f"order {order.get('order_id')} is incomplete after {RETRY_TIMEOUT_S} s")
            time.sleep(0.5)

        # A restore loses a draft, so the maker enters the order again.
        while True:
            proposal = self.propose_order(order, banks[0], terms, options)
            if is_refused_row(order, proposal):
                return order
            if not get_error_code(proposal):
                order["order_id"] = proposal["order_id"]
                self.recorder.write_event("order", **order)
                if self.approve_at_bank(order, banks[0]) or order.get("is_refused"):
                    break
            wait_for_retry()
        self.orders.append(order)
        for index, bank in enumerate(banks[1:approval_count], 2):
            if index == 5:
                self.read_order(order, random.choice(recipients or banks))
                if is_withdrawn:
                    thread = self.recorder.start_task(self.approve_at_bank, order, bank)
                    time.sleep(random.uniform(0, 0.15))
                    self.withdraw_order(order, banks[0])
                    thread.join()
                    return order
            while not order.get("is_refused") and not self.approve_at_bank(order, bank):
                wait_for_retry()
                # After a new approval key, the checker approves again. A successor may have to enter the order again.
                if not self.approve_at_bank(order, banks[0]) and banks[0] in self.cluster.replaced_banks:
                    return self.run_order(kind, targets, approval_count, is_withdrawn, banks, options, **fields)
        # A new approval key voids its bank's approval, so the other two banks approve too after a delay.
        approval_time = time.time()
        while approval_count >= 5 and not order.get("is_committed"):
            if order.get("is_refused"):
                self.withdraw_order(order, banks[0])
                return order
            wait_for_retry()
            self.approve_at_bank(order, random.choice(banks if time.time() > approval_time + 45 else banks[:5]))
        self.recorder.write_event("order_wait", start=approval_time, order_id=order["order_id"])
        return order

    def freeze_repeatedly(self, has_held_payment: bool) -> None:
        """Freezes and unfreezes paying wallets. A held payment is proved before the freeze and submitted around it."""
        while self.clients.sleep_while_running(random.uniform(0.3, 1.7) * self.arguments.freeze_interval_s):
            candidates = [*self.clients.payers[:3], *self.clients.debtors[:1], self.clients.wallets["shop"]]
            names = [random.choice(candidates).name] + ["held"] * has_held_payment
            intent = None
            if has_held_payment:
                self.clients.wallets["held"].sync_wallet("--full")
                intent = self.clients.wallets["held"].capture_payment()
            if intent and random.random() < 0.5:
                threading.Timer(
                    random.uniform(0.3, 1.5), self.clients.submit_payment, (intent, random.choice(BANKS))
                ).start()
            order = self.run_order(
                "freeze", [self.clients.wallets[name].account["account_id"] for name in names], wallets=names
            )
            if intent:
                self.clients.settle_payment(intent, random.sample(BANKS, 7))
                self.clients.replayed_intents.append(intent)
            self.clients.sleep_while_running(random.uniform(0, 0.7) * self.arguments.freeze_interval_s)
            self.run_order("unfreeze", [order["order_id"]])

    def reveal_repeatedly(self) -> None:
        while self.clients.sleep_while_running(random.uniform(2, 10)):
            options: Json = random.choice([{}, {}, {}, {"approval_count": 4}, {"is_withdrawn": True}])
            if random.random() < 0.2:
                order = self.run_order(
                    "identify",
                    [wallet.account["account_id"] for wallet in random.sample(self.clients.payers, 2)],
                    **options,
                )
            elif references := sorted(
                set(random.sample(self.clients.references, min(30, len(self.clients.references))))
            ):
                order = self.run_order("reveal", references, **options)
            else:
                continue
            self.recorder.run_tasks([(self.read_order, order, bank) for bank in BANKS])
