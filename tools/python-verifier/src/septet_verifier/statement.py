"""Decryption of a trace into each account's statement (docs/protocol/statements.md, "Rows and balances")."""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field, replace
from datetime import UTC, datetime

from .encoding import VerificationError, require
from .jubjub import P, Point
from .operations import StatementScope
from .poseidon import BALANCE_PAD_DOMAIN, TRACING_KEY_DOMAIN, permute_state
from .rows import decrypt_escrow
from .trace import BALANCES, ESCROWS, TRACING, Movement, SearchEnd, State, Trace, TracedOperation

# The secrets of all chunks with one purpose and month, in order.
Secrets = Mapping[tuple[int, int | None], Iterator[Point]]

SIGNS = {"incoming": 1, "deposit": 1, "seizure_proceeds": 1, "earlier_funds": 1}
SIGNS |= {"outgoing": -1, "withdrawal": -1, "seizure": -1, "burn": 0, "own_transfer": 0}

LIMITS = [
    "A payment from an account outside this statement is missing until the payee's wallet has absorbed it, so the "
    "received amounts and the balances are lower bounds.",
    "The balances can lack money that was paid before the period, and that the wallet had not absorbed by its end.",
    "Payments after the order's entry in the ledger are missing.",
]


@dataclass(frozen=True, slots=True)
class StatementRow:
    """Amounts are in minor units. `balance` is a lower bound, or None if the account's balances are unknown."""

    kind: str
    reference: str
    time_ms: int
    counterparty: bytes | None
    bank: int | None
    amount: int
    is_uncounted: bool
    balance: int | None


@dataclass(frozen=True)
class AccountStatement:
    account: bytes
    opened_ms: int | None
    coverage: str
    has_all_subaccounts: bool
    may_use_first_circuit: bool
    may_include_seized_money: bool
    opening_balance: int | None
    closing_balance: int | None
    rows: list[StatementRow]
    # Unless it is None, the rows can lack payments of the period that this operation or a later one has absorbed.
    search_end: SearchEnd | None


@dataclass
class Booking:
    """The decrypted movements of one account so far."""

    has_all_subaccounts: bool
    may_use_first_circuit: bool
    # What was seized before the period, and is still in the states at its start.
    unburned_amount: int
    opening_balance: int = 0
    balances: dict[int, int] = field(default_factory=dict)
    movements: list[Movement] = field(default_factory=list)

    def add_unabsorbed_movement(self, movement: Movement) -> None:
        self.movements.append(replace(movement, is_uncounted=self.may_use_first_circuit))


def compute_change(movement: Movement) -> int:
    return 0 if movement.is_uncounted else SIGNS[movement.kind] * movement.amount


def derive_tracing_keys(trace: Trace, secrets: Secrets) -> dict[tuple[bytes, int], int]:
    keys = {}
    for month in trace.months:
        for account_id in trace.list_open_accounts(month):
            inputs = [*next(secrets[TRACING, month]).to_affine(), int.from_bytes(account_id, "little"), month]
            keys[account_id, month] = permute_state([TRACING_KEY_DOMAIN, *inputs])[1]
    return keys


def decrypt_balance(state: State, keys: Mapping[tuple[bytes, int], int], secrets: Secrets) -> int:
    require((state.account_id, state.month) in keys, "a state has no tracing key")
    inputs = [keys[state.account_id, state.month], *next(secrets[BALANCES, state.month]).to_affine(), 0]
    balance = (state.balance_ciphertext - permute_state([BALANCE_PAD_DOMAIN, *inputs])[1]) % P
    require(balance < 1 << 64, f"a state of account {state.account_id.hex()} is invalid")
    return balance


def decrypt_balances(trace: Trace, secrets: Secrets) -> list[int]:
    """Return the balance of each state, from a bundle that has the shares of the tracing keys."""
    keys = derive_tracing_keys(trace, secrets)
    return [decrypt_balance(state, keys, secrets) for state in trace.list_states()]


def decrypt_movement(account_id: bytes, movement: Movement, secrets: Secrets) -> Movement:
    if movement.escrow is None:
        return movement
    secret = next(secrets[ESCROWS, None])
    sender, recipient, amount = decrypt_escrow(movement.reference, movement.escrow.ciphertext, secret)
    own, other = (recipient, sender) if movement.kind == "incoming" else (sender, recipient)
    require(own == account_id, f"payment {movement.reference} is not of account {account_id.hex()}")
    return replace(movement, counterparty=other, amount=amount)


def book_operation(booking: Booking, operation: TracedOperation, balance: int, secrets: Secrets) -> None:
    state = operation.state
    movements = [decrypt_movement(state.account_id, movement, secrets) for movement in operation.movements]
    previous = booking.balances.get(state.subaccount, 0 if booking.has_all_subaccounts else None)
    burned_amount = sum(movement.amount for movement in movements if movement.kind == "burn")
    remainder = balance + burned_amount - sum(map(compute_change, movements)) - (previous or 0)
    is_explained = remainder == 0 or (remainder > 0 and (previous is None or operation.has_undisclosed_notes))
    require(is_explained, f"the balance after {operation.entry[1]} does not follow from its payments")
    if booking.may_use_first_circuit:
        booking.movements.append(Movement("earlier_funds", *operation.entry, amount=remainder))
    else:
        booking.opening_balance += remainder
    booking.movements += movements
    booking.balances[state.subaccount] = balance


def add_internal_payments(bookings: Mapping[bytes, Booking]) -> None:
    """Add the payments among the statement's accounts that their payees have not absorbed."""
    movements = [(account_id, each) for account_id, booking in bookings.items() for each in booking.movements]
    absorbed_sequences = {movement.sequence for _, movement in movements if movement.kind == "incoming"}
    for sender, movement in movements:
        is_unabsorbed = movement.kind == "outgoing" and movement.sequence not in absorbed_sequences
        if is_unabsorbed and movement.counterparty is not None and movement.counterparty in bookings:
            credit = replace(movement, kind="incoming", counterparty=sender)
            bookings[movement.counterparty].add_unabsorbed_movement(credit)


def arrange_movements(account_id: bytes, movements: list[Movement]) -> list[Movement]:
    """Sort `movements`, and replace both sides of each payment of the account to itself by one."""

    def get_sort_key(movement: Movement) -> tuple[int, int]:
        return movement.sequence, (1 + (movement.kind == "incoming")) * (movement.counterparty == account_id)

    arranged: list[Movement] = []
    for movement in sorted((each for each in movements if each.amount), key=get_sort_key):
        is_counted_credit = movement.kind == "incoming" and not movement.is_uncounted
        if (
            is_counted_credit
            and arranged
            and (arranged[-1].kind, arranged[-1].sequence) == ("outgoing", movement.sequence)
        ):
            arranged[-1] = replace(arranged[-1], kind="own_transfer")
        else:
            arranged.append(movement)
    return arranged


def advance_earlier_funds(opening_balance: int, movements: list[Movement]) -> list[Movement]:
    """Cover each deficit by earlier funds. Later ones lose that amount, and a negative `opening_balance`."""
    balance, advanced_amount, result = max(opening_balance, 0), max(-opening_balance, 0), []
    for movement in movements:
        amount = min(advanced_amount, movement.amount) if movement.kind == "earlier_funds" else 0
        remainder = replace(movement, amount=movement.amount - amount)
        deficit = max(-balance - compute_change(remainder), 0)
        balance += deficit + compute_change(remainder)
        advanced_amount += deficit - amount
        funds = Movement("earlier_funds", movement.sequence, movement.reference, movement.time_ms, amount=deficit)
        result += [each for each in (funds, remainder) if each.amount]
    return result


def settle_opening_balance(booking: Booking, movements: list[Movement]) -> tuple[int, list[Movement]]:
    """Return an opening balance and movements with which no balance is negative."""
    unburned_amount, change, min_change = booking.unburned_amount, 0, 0
    balance = booking.opening_balance - unburned_amount
    for movement in movements:
        unburned_amount += {"seizure": movement.amount, "burn": -movement.amount}.get(movement.kind, 0)
        # A burn of more than the known seizures shows an earlier one.
        balance += min(unburned_amount, 0)
        unburned_amount = max(unburned_amount, 0)
        change += compute_change(movement)
        min_change = min(change, min_change)
    if booking.may_use_first_circuit:
        return max(balance, 0), advance_earlier_funds(balance, movements)
    return max(balance, -min_change), movements


def finish_booking(account_id: bytes, trace: Trace, booking: Booking, is_confirmed: bool) -> AccountStatement:
    movements, rows = arrange_movements(account_id, booking.movements), []
    is_known = booking.has_all_subaccounts or bool(booking.balances)
    opening, movements = settle_opening_balance(booking, movements) if is_known else (None, movements)
    balance = opening
    for movement in movements:
        balance = None if balance is None else balance + compute_change(movement)
        fields = movement.kind, movement.reference, movement.time_ms, movement.counterparty, movement.bank
        rows.append(StatementRow(*fields, movement.amount, movement.is_uncounted, balance))
    may_include_seized_money = trace.supplement is not None and account_id in trace.supplement.earlier_seized_accounts
    coverages = {
        "unknown": not is_known,
        "unconfirmed": not is_confirmed,
        "lower bound before earlier seizures": may_include_seized_money,
        "lower bound of active subaccounts": not booking.has_all_subaccounts,
    }
    coverage = next((name for name, applies in coverages.items() if applies), "lower bound")
    opened_ms = trace.openings[account_id].time_ms if account_id in trace.openings else None
    flags = booking.has_all_subaccounts, booking.may_use_first_circuit, may_include_seized_money
    search_end = trace.search_ends.get(account_id)
    return AccountStatement(account_id, opened_ms, coverage, *flags, opening, balance, rows, search_end)


def find_traced_end_ms(scope: StatementScope, order_time_ms: int) -> int | None:
    """Return the end of the month after the period, if it precedes the order."""
    last_time = datetime.fromtimestamp(min(max(scope.end_ms - 1, 0), order_time_ms) // 1000, UTC)
    year, month_index = divmod(12 * last_time.year + last_time.month + 1, 12)
    end_ms = int(datetime(year, month_index + 1, 1, tzinfo=UTC).timestamp()) * 1000
    return end_ms if end_ms <= order_time_ms else None


def has_all_subaccounts(account_id: bytes, scope: StatementScope, trace: Trace) -> bool:
    opening = trace.openings.get(account_id)
    return not opening or opening.time_ms >= scope.start_ms or any(month <= opening.month for month in trace.months)


def create_booking(account_id: bytes, scope: StatementScope, trace: Trace) -> Booking:
    supplement = trace.supplement
    may_use_first_circuit = supplement is None or account_id in supplement.first_circuit_accounts
    unburned_amount = supplement.unburned_amounts.get(account_id, 0) if supplement else 0
    return Booking(has_all_subaccounts(account_id, scope, trace), may_use_first_circuit, unburned_amount)


def decrypt_statements(
    scope: StatementScope, trace: Trace, balances: list[int], secrets: Secrets, is_confirmed: bool
) -> list[AccountStatement]:
    """`balances` are those of the trace's states, and `is_confirmed` is whether the bundle proves them."""
    bookings = {account_id: create_booking(account_id, scope, trace) for account_id in scope.account_ids}

    def get_booking(account_id: bytes) -> Booking:
        if account_id not in bookings:
            raise VerificationError(f"the trace has account {account_id.hex()}, which the order does not name")
        return bookings[account_id]

    for state, balance in zip(trace.initial_states, balances, strict=False):
        booking = get_booking(state.account_id)
        require(state.subaccount not in booking.balances, "a subaccount has two initial states")
        booking.balances[state.subaccount] = balance
        booking.opening_balance += balance
    for operation, balance in zip(trace.operations, balances[len(trace.initial_states) :], strict=True):
        book_operation(get_booking(operation.state.account_id), operation, balance, secrets)
    for account_id, movement in trace.other_movements:
        get_booking(account_id).movements.append(decrypt_movement(account_id, movement, secrets))
    for account_id, note in trace.get_unabsorbed_notes():
        movement = decrypt_movement(account_id, note, secrets)
        if movement.time_ms < scope.start_ms:
            get_booking(account_id).opening_balance += movement.amount
        else:
            get_booking(account_id).add_unabsorbed_movement(movement)
    add_internal_payments(bookings)
    statements = [finish_booking(account_id, trace, each, is_confirmed) for account_id, each in bookings.items()]
    times = (row.time_ms for statement in statements for row in statement.rows)
    require(all(scope.start_ms <= time_ms < scope.end_ms for time_ms in times), "a row is outside the period")
    return statements
