"""The commands that real wallets run, each with its requests and the true answers to the observer's questions."""

import json
import random
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

from network import STATE_NULLIFIER_BYTES, Log, Network, Note, Payment
from views import BANKS, HOST, RELAY

# Longer than the 3.4 s in which 3,000 payments/s make 10,000 candidates.
STEP_INTERVALS_S = (4, 7)
# The workload has a freeze every 60 s.
FREEZE_TIMEOUT_S = 180
COMMAND_TIMEOUT_S = 300
ABSORBED_DEPOSIT_COUNT = 3
DEPOSIT_AMOUNT = 99


class Question(NamedTuple):
    party: str
    command: str
    subject: str


class TimingTrial(NamedTuple):
    # The requests of a command, or an earlier operation of the same wallet.
    source: Log | Payment
    payment: Payment
    payer_log: Log


@dataclass
class Trials:
    """The questions to the observer. Each trial ends with its true answer."""

    # Which notes are those of the log's sender?
    positions: dict[Question, list[tuple[Log, list[Note]]]] = field(default_factory=dict)
    # Which payment goes with this source?
    timing: dict[Question, list[TimingTrial]] = field(default_factory=dict)
    errors: list[str] = field(default_factory=list)
    summary: str = ""

    def add_notes(self, parties: list[str], command: str, subject: str, log: Log, notes: list[Note]) -> None:
        for party in parties:
            self.positions.setdefault(Question(party, command, subject), []).append((log, notes))

    def add_timing(self, parties: list[str], command: str, subject: str, trial: TimingTrial) -> None:
        for party in parties:
            self.timing.setdefault(Question(party, command, subject), []).append(trial)


def run_septet(*arguments: object) -> Any:
    return json.loads(subprocess.check_output(["septet", "--json", *map(str, arguments)]))


def wait_for_other_payments() -> None:
    time.sleep(random.uniform(*STEP_INTERVALS_S))


def list_submissions(log: Log) -> list[bytes]:
    """Return one submission for each state that `log` spends, in order."""
    bodies = [exchange.body for exchange in log if exchange.path.startswith("/v1/payments")]
    return list({body[STATE_NULLIFIER_BYTES]: body for body in bodies}.values())


class Wallet:
    """A new wallet with the default settings."""

    def __init__(self, network: Network, name: str) -> None:
        self.network, self.name, self.directory = network, name, name
        self.last_log: Log = []
        self.account = self.run_command("init", "--home-bank=1", "--network=net/network.json")

    @contextmanager
    def start_command(self, *arguments: object) -> Iterator[subprocess.Popen[bytes]]:
        command = ["septet", "--json", "wallet", f"--wallet={self.directory}", *map(str, arguments)]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            self.last_log = self.network.logs[process.pid] = []
            try:
                yield process
            finally:
                process.kill()
                del self.network.logs[process.pid]

    def run_command(self, *arguments: object) -> Any:
        with self.start_command(*arguments) as process:
            output, _ = process.communicate(timeout=COMMAND_TIMEOUT_S)
        if process.returncode != 0:
            raise RuntimeError(f"{arguments[0]} of {self.name} has the exit status {process.returncode}")
        return json.loads(output)

    def record_command(self, *arguments: object) -> Log:
        self.run_command(*arguments)
        if not self.last_log:
            raise RuntimeError(f"{arguments[0]} of {self.name} has sent no request through a relay")
        return self.last_log

    def register_customer(self) -> None:
        identity = ["--name=Customer", "--date-of-birth=1990-01-31", f"--identity-number={self.name}", "--address=A"]
        run_septet("customer", "register", "--account-key", self.account["account_key"], *identity)

    def deposit_funds(self, reference_suffix: str = "") -> None:
        options = ["--account", self.account["address"], f"--reference={self.name}{reference_suffix}"]
        run_septet("customer", "deposit", f"--amount={DEPOSIT_AMOUNT}", *options)

    def record_restore(self) -> Log:
        """Restore the seed into a new directory, which all later commands use."""
        seed_path = Path(f"{self.name}.seed")
        seed_path.touch(0o600)
        seed_path.write_text(self.account["seed_phrase"])
        self.directory += "-restored"
        return self.record_command("restore", f"--seed-file={seed_path}", "--network=net/network.json")

    def create_request(self, amount: int = 1) -> str:
        return str(self.run_command("request", f"--amount={amount}")["request"])

    def make_payment(self, request: str) -> TimingTrial:
        payment = self.network.find_payment(self.run_command("pay", request)["reference"])
        return TimingTrial(self.last_log, payment, self.last_log)

    def find_notes(self, *kinds: str) -> list[Note]:
        history = run_septet("wallet", f"--wallet={self.directory}", "history")
        return [self.network.find_first_note(row["reference"]) for row in history if row["kind"] in kinds]

    def list_operations(self) -> list[Payment]:
        """Return the operations of the last command in the ledger's order. No command lists absorptions."""
        operations = map(self.network.find_submitted_operation, list_submissions(self.last_log))
        return sorted(operations, key=lambda operation: operation.state.position)


class Scenario:
    """One trial of each question."""

    def __init__(self, network: Network, index: int, trials: Trials) -> None:
        self.network, self.trials = network, trials
        self.payer, self.payee = Wallet(network, f"payer-{index}"), Wallet(network, f"payee-{index}")

    def run_steps(self) -> None:
        freeze_root = self.network.fetch_freeze_root()
        self.pay_and_sync(self.follow_readme())
        self.follow_wallet_guide()
        self.wait_for_payment()
        self.pay_batch()
        self.pay_after_interruption()
        self.pay_with_absorptions()
        self.pay_after_freeze(freeze_root)
        self.restore_and_pay()
        self.sync_late_and_restore()

    def pay_payee(self, command: str, earlier_log: Log | None = None) -> TimingTrial:
        """Ask which payment follows the requests of `earlier_log`, or else those of the payment's own command."""
        trial = self.payer.make_payment(self.payee.create_request())
        self.trials.add_timing(
            [BANKS, HOST], command, "the payment", trial._replace(source=earlier_log or trial.source)
        )
        return trial

    def follow_readme(self) -> Payment:
        self.payer.register_customer()
        self.payer.deposit_funds()
        wait_for_other_payments()
        trial = self.pay_payee("README's pay")
        opening, notes = self.payer.list_operations()[0], self.payer.find_notes("registration", "deposit")
        self.trials.add_timing([BANKS], "README's pay", "the payment after the opening", trial._replace(source=opening))
        self.trials.add_notes([BANKS], "README's pay", "registration or deposit", trial.payer_log, notes)
        return trial.payment

    def pay_and_sync(self, previous_payment: Payment) -> None:
        trial = self.pay_payee("second pay")
        self.trials.add_notes(
            [BANKS, HOST], "second pay", "previous payment", trial.payer_log, [previous_payment.state]
        )
        self.trials.add_timing([BANKS], "second pay", "the next payment", trial._replace(source=previous_payment))
        wait_for_other_payments()
        notes = [previous_payment.output, trial.payment.output]
        self.trials.add_notes([BANKS], "sync", "received payments", self.payee.record_command("sync"), notes)
        log = self.payer.record_command("sync")
        self.trials.add_notes([BANKS, HOST], "sync", "sent payment", log, [trial.payment.state])
        self.pay_payee("sync, then pay", log)

    def follow_wallet_guide(self) -> None:
        self.payee.register_customer()
        logs = {"register": self.payee.record_command("register")}
        self.payee.deposit_funds()
        logs["sync after a deposit"] = self.payee.record_command("sync")
        notes = self.payee.find_notes("registration", "deposit")
        for command, log in logs.items():
            self.trials.add_notes([BANKS], command, "registration or deposit", log, notes)

    def wait_for_payment(self) -> None:
        with self.payee.start_command("request", "--amount=1", "--wait") as process, ThreadPoolExecutor() as executor:
            assert process.stdout
            request = json.loads(process.stdout.readline())["request"]
            wait_for_other_payments()
            trial = self.payer.make_payment(request)
            try:
                executor.submit(process.stdout.read).result(COMMAND_TIMEOUT_S)
            finally:
                process.kill()
        trial = trial._replace(source=self.payee.last_log)
        self.trials.add_timing([RELAY], "request --wait", "the payer's address", trial)
        self.trials.add_notes(
            [BANKS], "request --wait", "received payment", self.payee.last_log, [trial.payment.output]
        )

    def pay_batch(self) -> None:
        path = Path(f"{self.payer.name}.csv")
        path.write_text("payee,amount\n" + "".join(f"{self.payee.create_request()},1\n" for _ in range(2)))
        log = self.payer.record_command("pay", f"--batch={path}", "--id=batch")
        first, second = self.payer.list_operations()[-2:]
        self.trials.add_timing([BANKS], "pay --batch", "the next payment", TimingTrial(first, second, log))
        self.trials.add_timing([BANKS, HOST], "pay --batch", "the first payment", TimingTrial(log, first, log))

    def pay_after_interruption(self) -> None:
        with self.payer.start_command("pay", self.payee.create_request()) as process:
            while process.poll() is None and not list_submissions(self.payer.last_log):
                time.sleep(0.02)
        submissions = list_submissions(self.payer.last_log)
        wait_for_other_payments()
        trial = self.pay_payee(command := "pay after a killed pay")
        killed_payment = self.network.find_submitted_operation(submissions[0])
        self.trials.add_notes([HOST], command, "its payment", trial.payer_log, [killed_payment.state])
        notes = self.payer.find_notes("registration", "deposit")
        self.trials.add_notes([BANKS], command, "registration or deposit", trial.payer_log, notes)
        log = self.payer.record_command("sync")
        self.trials.add_notes([HOST], "sync after a killed pay", "sent payments", log, [killed_payment.state])
        self.trials.add_timing([BANKS], command, "the next payment", trial._replace(source=killed_payment))

    def pay_with_absorptions(self) -> None:
        for index in range(ABSORBED_DEPOSIT_COUNT):
            self.payer.deposit_funds(f"-extra-{index}")
        trial = self.payer.make_payment(self.payee.create_request(DEPOSIT_AMOUNT * ABSORBED_DEPOSIT_COUNT + 1))
        trial = trial._replace(source=self.payer.list_operations()[-2])
        self.trials.add_timing([BANKS], "pay with absorptions", "the next operation", trial)

    def pay_after_freeze(self, previous_root: str) -> None:
        deadline = time.monotonic() + FREEZE_TIMEOUT_S
        while self.network.fetch_freeze_root() == previous_root:
            if time.monotonic() > deadline:
                raise RuntimeError(f"the freeze root is unchanged after {FREEZE_TIMEOUT_S} s")
            time.sleep(1)
        notes, log = self.payer.find_notes("sent")[-1:], self.pay_payee("pay after a freeze").payer_log
        self.trials.add_notes([BANKS], "pay after a freeze", "previous payment", log, notes)

    def restore_and_pay(self) -> None:
        notes, log = self.payer.find_notes("sent"), self.payer.record_restore()
        self.trials.add_notes([BANKS, HOST], "restore", "sent payments", log, notes)
        log = self.pay_payee("restore, then pay", log).payer_log
        self.trials.add_notes([BANKS, HOST], "restore, then pay", "previous payment", log, notes[-1:])

    def sync_late_and_restore(self) -> None:
        """The payee has not synced since `wait_for_payment`."""
        known_notes, log = self.payee.find_notes("received"), self.payee.record_command("sync")
        payments = [self.network.find_payment(f"P{note.sequence}") for note in self.payee.find_notes("received")]
        notes = [payment.output for payment in payments if payment.state not in known_notes]
        self.trials.add_notes([BANKS], "late sync", "received payments", log, notes)
        self.trials.add_notes([BANKS], "restore", "received payments", self.payee.record_restore(), notes)
