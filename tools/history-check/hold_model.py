"""Each account's money and holds, computed from what clients paid and from the committed orders."""

from __future__ import annotations

import math
from dataclasses import dataclass, field

from history import History


@dataclass
class Hold:
    hold_id: str
    wallet: str
    amount: int
    priority: int
    cutoff: int
    row_index: int
    expiry_ms: float
    # Pairs of an order's sequence number and an amount.
    lifts: list[tuple[int, int]] = field(default_factory=list)
    seizures: list[tuple[int, int]] = field(default_factory=list)

    def get_rank(self) -> tuple[int, int, int]:
        return self.priority, self.cutoff, self.row_index

    def get_remaining_amount(self, sequence: float, time_ms: float) -> int:
        """Returns the amount just before the entry `sequence`, in a block at `time_ms`."""
        is_active = self.cutoff < sequence and time_ms < self.expiry_ms
        return self.amount - sum_before(self.lifts + self.seizures, sequence) if is_active else 0


def sum_before(pairs: list[tuple[int, int]], sequence: float) -> int:
    return sum(amount for item, amount in pairs if item < sequence)


class HoldModel:
    """A `sequence` argument selects the state just before that entry."""

    def __init__(self, history: History) -> None:
        self.holds: dict[str, Hold] = {}
        # By wallet: pairs of a sequence number and an amount, which is negative if the wallet paid it.
        self.movements: dict[str, list[tuple[int, int]]] = {name: [] for name in history.accounts}
        for memo, sequence in history.commits.items():
            intent = history.intents[memo]
            for name, sign in (intent["payer"], -1), (intent["payee"], 1):
                if name:
                    self.movements[name].append((sequence, sign * intent["amount"]))

    def list_holds(self, wallet: str) -> list[Hold]:
        return [hold for hold in self.holds.values() if hold.wallet == wallet]

    def list_seizures(self, wallet: str | None = None) -> list[tuple[int, int]]:
        """Returns the total of each order, for `wallet` or for all wallets."""
        pairs = [pair for hold in self.holds.values() if wallet in (None, hold.wallet) for pair in hold.seizures]
        return [(key, sum(amount for item, amount in pairs if item == key)) for key in sorted(dict(pairs))]

    def get_held_amount(self, wallet: str, sequence: float, time_ms: float) -> int:
        return sum(hold.get_remaining_amount(sequence, time_ms) for hold in self.list_holds(wallet))

    def get_owned_amount(self, wallet: str, sequence: float = math.inf) -> int:
        """Returns all that `wallet` has received, absorbed or not, less its payments and the seizures from it."""
        return sum_before(self.movements[wallet], sequence) - sum_before(self.list_seizures(wallet), sequence)

    def get_caught_amount(self, hold: Hold, sequence: float, time_ms: float) -> int:
        """Returns what `hold` has caught if its wallet has absorbed everything."""
        better_holds = [item for item in self.list_holds(hold.wallet) if item.get_rank() < hold.get_rank()]
        amount = self.get_owned_amount(hold.wallet, sequence)
        amount -= sum(item.get_remaining_amount(sequence, time_ms) for item in better_holds)
        return max(0, min(amount, hold.get_remaining_amount(sequence, time_ms)))

    def list_held_amounts(self, wallet: str, sequences: tuple[int, int], times_ms: tuple[float, float]) -> set[int]:
        """Returns every total that the holds of `wallet` can have had within both closed intervals."""
        holds = self.list_holds(wallet)
        changes = [item + 1 for hold in holds for item in (hold.cutoff, *dict(hold.lifts + hold.seizures))]
        return {
            self.get_held_amount(wallet, sequence, time_ms)
            for sequence in (sequences[0], *changes)
            for time_ms in (times_ms[0], *(hold.expiry_ms for hold in holds))
            if sequences[0] <= sequence <= sequences[1] and times_ms[0] <= time_ms <= times_ms[1]
        }
