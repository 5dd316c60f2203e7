"""Commands that few wallets run at a time: after an interruption, a restore or a freeze, with merges, or late."""

import random
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from network import SCANNED_NOTE_COUNT, Network, Note, Payment
from scenario import PatternTrial, Trials, Wallet, alter_request, wait_for_next_window

# A wallet reads all windows of a range of up to 32, which 3,000 payments/s fill in 109 s.
LATE_SYNC_INTERVAL_S = 120
# The workload has a freeze every 60 s.
FREEZE_TIMEOUT_S = 180
# Three deposits take a split, and then two merges in one round.
MERGED_DEPOSIT_COUNT = 3


class RareScenario:
    """One trial of each question. The payer also acts as the colluding banks' own wallet."""

    def __init__(self, network: Network, index: int, trials: Trials) -> None:
        self.network, self.trials = network, trials
        self.payer = Wallet(network, f"rare-payer-{index}", records_all_banks=True)
        self.payee = Wallet(network, f"rare-payee-{index}")
        self.issuer = Wallet(network, f"rare-issuer-{index}")

    def run_steps(self) -> None:
        self.issuer.register_customer()
        request = self.issuer.create_request()
        self.issuer.record_sync()
        late_sync_time_s = time.monotonic() + LATE_SYNC_INTERVAL_S
        self.restore_and_pay(self.pay_after_interruption())
        notes = [self.pay_marked_request(request, "1")]
        self.merge_deposits()
        notes += [self.pay_marked_request(request, "2")]
        self.merge_received_note()
        notes += [self.pay_marked_request(request, "3")]
        freeze_root = self.network.fetch_freeze_root()
        time.sleep(max(0, late_sync_time_s - time.monotonic()))
        self.find_marked_notes(notes)
        self.pay_after_freeze(freeze_root, notes[-1])

    def record_payments(self, run_command: Callable[[], object]) -> list[Payment]:
        """Return the payments and merges that the payer submits during `run_command`, in the order of their commits."""
        previous = self.payer.collect_submissions()
        run_command()
        bodies = [body for nullifier, body in self.payer.collect_submissions().items() if nullifier not in previous]
        return sorted(map(self.network.find_submitted_payment, bodies), key=lambda payment: payment.change.position)

    def interrupt_payment(self, request: str) -> None:
        """Kill `pay` as soon as a bank has received its submission."""
        command = ["septet", "--json", "wallet", f"--wallet={self.payer.directory}", "pay", request]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            while process.poll() is None:
                connections = self.payer.connections + self.payer.unobserved_connections
                if any(connection.close_time_s is None and connection.list_submissions() for connection in connections):
                    process.kill()
                time.sleep(0.02)

    def pay_after_interruption(self) -> Payment:
        self.payer.register_customer()
        self.payer.deposit_funds()
        requests = [self.payee.create_request() for _ in range(2)]
        self.interrupt_payment(requests[0])
        wait_for_next_window()
        payment, log = self.payer.make_payment(requests[1]), self.payer.last_log
        command, notes = "pay after a killed first pay", self.payer.find_notes("registration", "deposit")
        self.trials.positions[command, "registration or deposit"].append((log, notes))
        self.trials.positions[command, "previous payment"].append((log, self.payer.find_notes("sent")[:1]))
        self.trials.timing[command, "the payment"].append((log, payment))
        return payment

    def restore_and_pay(self, previous_payment: Payment) -> None:
        request, log = self.payee.create_request(), self.payer.record_restore()
        self.trials.positions["restore after pay", "that payment"].append((log, [previous_payment.change]))
        self.payer.directory = self.payer.get_restored_directory()
        self.trials.timing["restore, then pay", "the payment"].append((log, self.payer.make_payment(request)))

    def pay_marked_request(self, request: str, amount: str) -> Note:
        return self.payer.make_payment(alter_request(request, minor_units=amount)).output

    def merge_deposits(self) -> None:
        for index in range(MERGED_DEPOSIT_COUNT):
            self.payer.deposit_funds(f"-extra-{index}")
        self.payer.record_sync()
        request = alter_request(self.payee.create_request(), minor_units=str(9_900 * MERGED_DEPOSIT_COUNT + 100))
        split, *merges, payment = self.record_payments(lambda: self.payer.run_command("pay", request))
        # Banks do not know which merge of a round is the first.
        first, second = random.sample(merges, 2)
        self.trials.timing["pay with merges", "a merge of the next round"].append((split, first))
        self.trials.timing["pay with merges", "another merge of the round"].append((first, second))
        self.trials.timing["pay with merges", "the payment after the last merge"].append((merges[-1], payment))

    def merge_received_note(self) -> None:
        self.payee.register_customer()
        self.payee.deposit_funds()
        self.payee.make_payment(self.payer.account["address"], "--amount=1", f"--receipts={self.payee.name}-receipts")
        [receipt] = Path(f"{self.payee.name}-receipts").iterdir()
        [merge] = self.record_payments(lambda: self.payer.run_command("receive", receipt))
        self.trials.timing["receive", "the merge that records it"].append((self.payer.last_log, merge))

    def find_marked_notes(self, notes: list[Note]) -> None:
        subject = "issuer of a request that banks pay"
        self.trials.patterns["late sync", subject].append(trial := self.issuer.record_marked_sync(notes))
        self.trials.positions["late sync", "three received payments"].append((trial.log, notes))
        period = range(SCANNED_NOTE_COUNT, self.network.fetch_note_count())
        self.trials.patterns["restore", subject].append(PatternTrial(notes, self.issuer.record_restore(), period))

    def pay_after_freeze(self, previous_root: str, previous_note: Note) -> None:
        deadline = time.monotonic() + FREEZE_TIMEOUT_S
        while self.network.fetch_freeze_root() == previous_root:
            if time.monotonic() > deadline:
                raise RuntimeError(f"the freeze root is unchanged after {FREEZE_TIMEOUT_S} s")
            time.sleep(1)
        payment, log = self.payer.make_payment(self.payee.create_request()), self.payer.last_log
        self.trials.positions["pay after a freeze", "previous payment"].append((log, [previous_note]))
        self.trials.timing["pay after a freeze", "the payment"].append((log, payment))
