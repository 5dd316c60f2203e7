"""The commands that real wallets run, each with two banks' log of it and the true answer to the observer's question."""

import hashlib
import json
import random
import subprocess
import time
import urllib.request
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import parse_qsl, urlencode

from network import FIRST_NULLIFIER_BYTES, SCANNED_NOTE_COUNT, Network, Note, Payment, start_process
from relay import Connection, start_relay

OBSERVED_BANKS = (1, 2)
BECH32_ALPHABET = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"
# Longer than the 3.4 s in which 3,000 payments/s fill a window.
STEP_INTERVALS_S = (4, 7)

Log = list[Connection]


class PatternTrial(NamedTuple):
    notes: list[Note]
    log: Log
    # The positions that any wallet with the same times of syncs would have had to search. The log does not affect them.
    period: range


class Trials:
    """The questions to the observer, by command and subject. Each trial ends with its true answer."""

    def __init__(self) -> None:
        # Which notes are those of the log's sender?
        self.positions: dict[tuple[str, str], list[tuple[Log, list[Note]]]] = defaultdict(list)
        # Which payment follows this log, or this earlier payment?
        self.timing: dict[tuple[str, str], list[tuple[Log | Payment, Payment]]] = defaultdict(list)
        # Which sync is by the wallet that looks for the tag of these notes?
        self.patterns: dict[tuple[str, str], list[PatternTrial]] = defaultdict(list)
        self.errors: list[str] = []
        self.summary = ""


def run_septet(*arguments: object) -> Any:
    return json.loads(subprocess.check_output(["septet", "--json", *map(str, arguments)]))


def wait_for_next_window() -> None:
    time.sleep(random.uniform(*STEP_INTERVALS_S))


def alter_request(request: str, **changes: str) -> str:
    """Return `request`, which has an amount and no memo, with `changes` to its parameters and a matching checksum."""
    address, _, query = request.partition("?")
    fields = dict(parse_qsl(query)) | changes
    bits = "".join(f"{BECH32_ALPHABET.index(character):05b}" for character in address.rpartition("1")[2])
    content = int(bits[8:520], 2).to_bytes(64) + bytes.fromhex(fields["ledger"] + fields["tag"][:24] + fields["nonce"])
    content += int(fields["expires"]).to_bytes(8, "little") + b"\1" + int(fields["minor_units"]).to_bytes(8, "little")
    domain = b"septet/payment-request/v1"
    checksum = hashlib.sha256(bytes([len(domain)]) + domain + content + b"\0").hexdigest()[:8]
    return f"{address}?{urlencode(fields | {'checksum': checksum})}"


class Wallet:
    """A new wallet with relays of its own, which attribute each connection to a command for the scoring."""

    def __init__(self, network: Network, name: str, *, records_all_banks: bool = False) -> None:
        self.network, self.name, self.directory = network, name, name
        self.connections: Log = []
        # The other banks' connections, which supply only true answers.
        self.unobserved_connections: Log = []
        self.synced_note_count = network.fetch_note_count()
        self.last_log: Log = []
        description = json.loads(Path("net/network.json").read_text())
        for bank in range(1, 8) if records_all_banks else OBSERVED_BANKS:
            log = self.connections if bank in OBSERVED_BANKS else self.unobserved_connections
            port = start_relay(network.get_wallet_port(bank), log)
            description["wallet_urls"][bank - 1] = [f"http://127.0.0.1:{port}"]
        Path(f"{name}.json").write_text(json.dumps(description))
        self.account = self.run_command("init", "--home-bank=1", f"--network={name}.json")

    def run_command(self, *arguments: object) -> Any:
        start_index = len(self.connections)
        result = run_septet("wallet", f"--wallet={self.directory}", *arguments)
        self.last_log = self.connections[start_index:]
        return result

    def register_customer(self) -> None:
        identity = ["--name=Customer", "--date-of-birth=1990-01-31", f"--identity-number={self.name}", "--address=A"]
        run_septet("customer", "register", "--account-key", self.account["account_key"], *identity)

    def deposit_funds(self, reference_suffix: str = "") -> None:
        options = ["--account", self.account["address"], "--amount=99", f"--reference={self.name}{reference_suffix}"]
        run_septet("customer", "deposit", *options)

    def create_request(self) -> str:
        return str(self.run_command("request", "--amount=1")["request"])

    def make_payment(self, *arguments: object) -> Payment:
        return self.network.find_payment(self.run_command("pay", *arguments)["reference"])

    def list_references(self, *kinds: str) -> list[str]:
        history = run_septet("wallet", f"--wallet={self.directory}", "history")
        return [row["reference"] for row in history if row["kind"] in kinds]

    def find_notes(self, *kinds: str) -> list[Note]:
        return list(map(self.network.find_first_note, self.list_references(*kinds)))

    def record_sync(self) -> Log:
        self.run_command("sync")
        self.synced_note_count = self.network.fetch_note_count()
        return self.last_log

    def record_marked_sync(self, notes: list[Note]) -> PatternTrial:
        period = range(self.synced_note_count, self.network.fetch_note_count())
        return PatternTrial(notes, self.record_sync(), period)

    def record_restore(self) -> Log:
        """Restore the seed into a new directory, which later commands do not use."""
        seed_path, directory = Path(f"{self.name}.seed"), self.directory
        seed_path.write_text(self.account["seed_phrase"])
        self.directory = self.get_restored_directory()
        self.run_command("restore", f"--seed-file={seed_path}", f"--network={self.name}.json")
        self.directory = directory
        return self.last_log

    def get_restored_directory(self) -> str:
        return f"{self.name}-restored"

    def collect_submissions(self) -> dict[bytes, bytes]:
        """Return all payments that any recorded bank has received from this wallet, by their first nullifiers."""
        connections = self.connections + self.unobserved_connections
        bodies = (body for connection in connections for body in connection.list_submissions())
        return {body[FIRST_NULLIFIER_BYTES]: body for body in bodies}


class Scenario:
    """One trial of each question. The third wallet acts as a customer, and as the colluding banks' own wallet."""

    def __init__(self, network: Network, index: int, trials: Trials) -> None:
        self.network, self.trials = network, trials
        self.shop_address = f"127.0.0.1:{network.base_port + 500 + index}"
        self.payer, self.payee, self.third = (
            Wallet(network, f"{role}-{index}") for role in ("payer", "payee", "third")
        )

    def run_steps(self) -> None:
        first_payment = self.follow_readme()
        self.pay_and_sync(first_payment, self.follow_wallet_guide())
        self.pay_request_repeatedly()
        self.pay_batch()
        self.poll_for_payment()
        self.import_receipt()
        self.restore_payer()
        if b" serve " in subprocess.check_output(["septet", "wallet", "--help"]):
            self.pay_shop()

    def follow_readme(self) -> Payment:
        self.payer.register_customer()
        self.payer.deposit_funds()
        wait_for_next_window()
        payment = self.payer.make_payment(self.payee.create_request())
        log, notes = self.payer.last_log, self.payer.find_notes("registration", "deposit")
        self.trials.positions["README's pay", "registration or deposit"].append((log, notes))
        self.trials.timing["README's pay", "the payment"].append((log, payment))
        wait_for_next_window()
        self.trials.positions["README's sync", "received payment"].append((self.payee.record_sync(), [payment.output]))
        return payment

    def follow_wallet_guide(self) -> Payment:
        with ThreadPoolExecutor() as executor:
            command = executor.submit(self.third.run_command, "register")
            time.sleep(1)
            self.third.register_customer()
            command.result()
        logs = {"register": self.third.last_log}
        request = self.payee.create_request()
        self.third.deposit_funds()
        logs["sync"] = self.third.record_sync()
        payment = self.third.make_payment(request)
        logs["first pay"] = self.third.last_log
        self.trials.timing["sync, then pay", "the payment"].append((logs["sync"], payment))
        notes = self.third.find_notes("registration", "deposit")
        for name, log in logs.items():
            self.trials.positions[name, "registration or deposit"].append((log, notes))
        return payment

    def pay_and_sync(self, previous_payment: Payment, other_payment: Payment) -> None:
        payment = self.payer.make_payment(self.payee.create_request())
        self.trials.positions["second pay", "previous payment"].append((self.payer.last_log, [previous_payment.change]))
        wait_for_next_window()
        notes = [other_payment.output, payment.output]
        self.trials.positions["sync", "two received payments"].append((self.payee.record_sync(), notes))
        self.trials.positions["sync", "sent payment"].append((self.payer.record_sync(), [payment.change]))

    def pay_request_repeatedly(self) -> None:
        request, notes = self.payee.create_request(), []
        for amount in "123":
            wait_for_next_window()
            notes.append(self.third.make_payment(alter_request(request, minor_units=amount)).output)
        self.trials.patterns["sync", "issuer of a request that banks pay"].append(self.payee.record_marked_sync(notes))

    def pay_batch(self) -> None:
        path = Path(f"{self.payer.name}.csv")
        path.write_text("payee,amount\n" + "".join(f"{self.third.create_request()},1\n" for _ in range(2)))
        self.payer.run_command("pay", f"--batch={path}", "--id=batch")
        first, second = map(self.network.find_payment, self.payer.list_references("sent")[-2:])
        self.trials.timing["pay --batch", "the next payment"].append((first, second))

    def poll_for_payment(self) -> None:
        request = self.payee.create_request()
        self.payee.record_sync()
        with ThreadPoolExecutor() as executor:
            payment = executor.submit(self.payer.make_payment, request)
            while not self.payee.run_command("sync")["new_entries"] and not (payment.done() and payment.exception()):
                time.sleep(0.1)
        trial = (self.payee.last_log, [payment.result().output])
        self.trials.positions["sync in a loop", "received payment"].append(trial)

    def import_receipt(self) -> None:
        directory = Path(f"{self.payer.name}-receipts")
        payment = self.payer.make_payment(self.third.account["address"], "--amount=1", f"--receipts={directory}")
        wait_for_next_window()
        self.third.run_command("receive", *directory.iterdir())
        self.trials.positions["receive", "received payment"].append((self.third.last_log, [payment.output]))

    def restore_payer(self) -> None:
        period, log = range(SCANNED_NOTE_COUNT, self.network.fetch_note_count()), self.payer.record_restore()
        notes = self.payer.find_notes("sent")[:3]
        self.trials.patterns["restore", "payer of three payments"].append(PatternTrial(notes, log, period))
        for subject, kinds in ("sent payments", ["sent"]), ("registration or deposit", ["registration", "deposit"]):
            self.trials.positions["restore", subject].append((log, self.payer.find_notes(*kinds)))

    def call_shop(self, path: str, body: bytes | None = None) -> Any:
        headers = {"Authorization": f"Bearer {Path(self.third.name, 'shop-token').read_text().strip()}"}
        url, method = f"http://{self.shop_address}/v1/{path}", "PUT" if body else "GET"
        with urllib.request.urlopen(urllib.request.Request(url, body, headers, method=method)) as response:
            return json.load(response)

    def pay_shop(self) -> None:
        self.third.record_sync()
        start_index, log_path = len(self.third.connections), Path(f"{self.third.name}.log")
        with ExitStack() as stack:
            options = [f"--wallet={self.third.name}", f"--listen={self.shop_address}"]
            shop = start_process(stack, log_path.name, "septet", "wallet", "serve", *options)
            while self.shop_address not in log_path.read_text() and shop.poll() is None:
                time.sleep(0.2)
            request = self.call_shop("requests/sale", b'{"minor_units": 100}')["uri"]
            wait_for_next_window()
            payment = self.payer.make_payment(request)
            self.call_shop("requests/sale?wait_seconds=60")
        self.trials.positions["serve", "sale"].append((self.third.connections[start_index:], [payment.output]))
