"""The officers of a bank that pays by file, who use its console and its standby in turn and make ordinary mistakes."""

from __future__ import annotations

import json
import random
import re
import time
from itertools import count
from pathlib import Path
from typing import Any

from cluster import BankProcess
from ledger_format import Json
from recorder import Connection, Recorder, get_error_code

DEBTOR_ACCOUNT = "DE02120300000000202051"
ABORT_PROBABILITY = 0.08


class Console:
    def __init__(self, recorder: Recorder, process: BankProcess, directory: Path) -> None:
        self.recorder, self.process, self.directory = recorder, process, directory
        self.url, self.may_abort = "http://" + process.settings["web_listen"], False
        self.tokens: dict[str, str] = {}

    def provision_officer(self, role: str) -> None:
        path = self.directory.parent / f"credentials-{time.time_ns()}.json"
        words = ["officer", "provision", f"{role}-{self.process.name}", "--role", role, "--url", self.url]
        result = self.recorder.run_command("provision", *words, "--credentials", path, "--directory", self.directory)
        if not get_error_code(result):
            self.tokens[role] = json.loads(path.read_text())["api_token"]

    def send_request(self, event_type: str, role: str, path: str, body: Json | None = None, **fields: Any) -> Json:
        """Returns the response, {"file": text} for a download, or {"error": ...}. Some requests are aborted early."""
        timeout_s = random.uniform(0.005, 0.4) if self.may_abort and random.random() < ABORT_PROBABILITY else 100
        headers = {"Authorization": f"Bearer {self.tokens.get(role)}", "Content-Type": "application/json"}
        text = None if body is None else json.dumps(body)
        status, data = Connection(self.url, timeout_s, headers).send_request(f"/api/v1/{path}", text)
        result: Json = json.loads(data) if data.startswith(b"{") else {"file": data.decode()}
        if not isinstance(status, int) or status >= 300:
            result = {"error": {"code": "no_response", "message": str(status)} | result}
        self.recorder.write_event(event_type, console=self.process.name, path=path, result=result, **fields)
        if status == 401:
            self.provision_officer(role)
        return result

    def list_items(self, path: str) -> list[Json]:
        items: list[Json] = self.send_request("list", "checker", f"{path}?limit=1000").get("items", [])
        return items


def find_in_error(result: Json, pattern: str) -> re.Match[str] | None:
    return re.search(pattern, result["error"]["message"]) if get_error_code(result) else None


class Treasurer:
    """Knows what the payment system has executed, and otherwise only what the consoles list and answer."""

    def __init__(self, recorder: Recorder, account_id: str) -> None:
        self.recorder, self.account_id = recorder, account_id
        self.return_claims: dict[str, str] = {}
        self.paid_references: set[str] = set()
        self.executed_file_ids: set[str] = set()
        # An officer has had the payment cancelled in every file that ended before this time.
        self.cancellation_times_ms: dict[str, float] = {}
        self.last_end_ms, self.has_missing_download = 1, False
        self.row_numbers = count(1)
        self.rows: list[Json] = []

    def pay_out_withdrawals(self, console: Console, max_count: int) -> None:
        for withdrawal in console.list_items("withdrawals")[:max_count]:
            result = console.send_request("payout", "maker", "payouts", {"claim": withdrawal["claim"]})
            if find_in_error(result, "enter and approve it again"):
                self.request_return(console, withdrawal["reference"])

    def download_file(self, console: Console, start_ms: int, end_ms: int, options: str = "") -> Json:
        """Hands the file to the payment system, which ignores a second copy. Some downloads are lost on the way."""
        path = f"payout-file?start_ms={start_ms}&end_ms={end_ms}&debtor_account={DEBTOR_ACCOUNT}{options}"
        result = console.send_request("payout_file", "maker", path)
        if "file" not in result or (console.may_abort and random.random() < 0.2):
            self.has_missing_download |= get_error_code(result) in (None, "no_response", "unavailable")
            return result
        (message_id,) = re.findall("<MsgId>(.*?)<", result["file"])
        if message_id not in self.executed_file_ids:
            self.executed_file_ids.add(message_id)
            for reference in re.findall("<EndToEndId>(.*?)<", result["file"]):
                if end_ms > self.cancellation_times_ms.get(reference, 0):
                    self.paid_references.add(reference)
                    self.recorder.write_event("money_sent", reference=reference, message_id=message_id)
        if end_ms > self.last_end_ms:
            self.last_end_ms = end_ms
        return result

    def export_file(self, console: Console) -> None:
        start_ms, end_ms = self.last_end_ms, int(time.time() * 1000) - 1000
        # No console can notice a gap that skips a whole file which it has released.
        if console.may_abort and not self.has_missing_download and random.random() < 0.3:
            start_ms = end_ms - 1
        result = self.download_file(console, start_ms, end_ms)
        if self.last_end_ms == end_ms:
            self.has_missing_download = False
        if match := find_in_error(result, r"start_ms (\d+) and end_ms (\d+).* --replace (SEPTET-\w+)"):
            result = self.download_file(console, int(match[1]), int(match[2]))
            if find_in_error(result, "is not released again") and match[3] not in self.executed_file_ids:
                self.download_file(console, start_ms, end_ms, f"&replace={match[3]}")

    def send_with_confirmations(self, console: Console, role: str, path: str, reference: str, body: Json) -> None:
        """Repeats the request for an unpaid withdrawal with each confirmation that a refusal asks for."""
        for _ in range(4):
            result = console.send_request("confirmed_request", role, path, body, reference=reference)
            if match := find_in_error(result, r"--unpaid-file (\S+)"):
                self.cancellation_times_ms[reference] = time.time() * 1000
                body = body | {"unpaid_file": match[1]}
            elif match := find_in_error(result, r"--earlier-settlement-count (\d+)"):
                body = body | {"earlier_settlement_count": int(match[1])}
            else:
                if role == "checker" and find_in_error(result, "enter and approve it again"):
                    self.request_return(console, reference)
                return

    def settle_payouts(self, console: Console, max_count: int) -> None:
        payouts = console.list_items("open-payouts")
        for payout in random.sample(payouts, min(len(payouts), max_count)):
            reference, path = payout["reference"], f"open-payouts/{payout['reference']}/complete"
            if payout["state"] != "uncertain":
                console.send_request("completion", "checker", path, {})
            elif reference in self.paid_references:
                console.send_request("completion", "checker", path, {"finding": "sent"})
            else:
                self.send_with_confirmations(console, "checker", path, reference, {"finding": "not_sent"})

    def request_return(self, console: Console, reference: str) -> None:
        body = {"claim": self.return_claims[reference], "confirm_unpaid": True}
        self.send_with_confirmations(console, "maker", "returns", reference, body)

    def request_any_return(self, console: Console) -> None:
        if references := [item for item in list(self.return_claims)[-8:] if item not in self.paid_references]:
            self.request_return(console, random.choice(references))

    def decide_requests(self, console: Console, max_count: int) -> None:
        requests = console.list_items("transfer-requests")
        for request in random.sample(requests, min(len(requests), max_count)):
            transfer, number = request["transfer"], request["request_number"]
            decision = "reject" if console.may_abort and random.random() < 0.3 else "approve"
            # The checker looks in the payment system only if the request warns of a payout.
            if request["payout_note_count"] and transfer["reference"] in self.paid_references:
                decision = "reject"
            path, fields = f"transfer-requests/{number}/", {"number": number, "transfer": transfer}
            result = console.send_request("decision", "checker", path + decision, {}, decision=decision, **fields)
            if find_in_error(result, "which the maker has not ruled out"):
                console.send_request("decision", "checker", path + "reject", {}, decision="reject", **fields)

    def enter_batch(self, console: Console) -> None:
        """Sends new deposits with some earlier ones. Each has its own amount, and some need a checker."""
        numbers = [next(self.row_numbers) for _ in range(random.randint(1, 5))]
        base_amount = random.choice([0, 2_000_000])
        self.rows += [
            {"reference": f"T{number}X", "account_id": self.account_id, "amount": base_amount + number}
            for number in numbers
        ]
        rows = self.rows[-len(numbers) - random.choice([0, 2]) :]
        console.send_request("batch", "maker", "deposit-batches", {"deposits": random.sample(rows, len(rows))})

    def take_random_action(self, console: Console) -> None:
        choice = random.randrange(10)
        if choice < 2:
            self.pay_out_withdrawals(console, 3)
        elif choice < 4:
            self.export_file(console)
        elif choice < 6:
            self.settle_payouts(console, 3)
        elif choice < 8:
            self.decide_requests(console, 2)
        elif choice == 8:
            self.request_any_return(console)
        else:
            self.enter_batch(console)

    def finish_listed_work(self, console: Console) -> None:
        for _ in range(5):
            self.pay_out_withdrawals(console, 1000)
            self.decide_requests(console, 1000)
            self.settle_payouts(console, 1000)
            time.sleep(2)
            self.export_file(console)
