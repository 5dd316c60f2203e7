"""Decryption of a trace into each account's statement (docs/protocol/statements.md, "Rows and balances")."""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field, replace

from .encoding import VerificationError, require
from .jubjub import P, Point
from .operations import StatementScope
from .poseidon import BALANCE_PAD_DOMAIN, TRACING_KEY_DOMAIN, permute_state
from .rows import decrypt_escrow
from .trace import BALANCES, ESCROWS, TRACING, Movement, SearchEnd, State, Trace, TracedOperation

# The secrets of all chunks with one purpose and month, in order.
Secrets = Mapping[tuple[int, int | None], Iterator[Point]]

CREDIT_KINDS = {"incoming", "deposit", "seizure_proceeds", "earlier_funds"}


@dataclass(frozen=True, slots=True)
class StatementRow:
    """Amounts are in minor units. `balance` is None if the row did not change the balance within the period."""

    kind: str
    reference: str
    time_ms: int
    counterparty: bytes | None
    bank: int | None
    amount: int
    balance: int | None


@dataclass(frozen=True)
class AccountStatement:
    account: bytes
    opened_ms: int | None
    has_all_subaccounts: bool
    opening_balance: int | None
    closing_balance: int | None
    rows: list[StatementRow]
    # Unless it is None, the rows can lack money of the period that this operation or a later one has absorbed.
    search_end: SearchEnd | None


@dataclass
class Booking:
    """The decrypted movements of one account so far."""

    has_all_subaccounts: bool
    opening_balance: int = 0
    balances: dict[int, int] = field(default_factory=dict)
    booked: list[Movement] = field(default_factory=list)
    others: list[Movement] = field(default_factory=list)


def get_signed_amount(movement: Movement) -> int:
    return movement.amount if movement.kind in CREDIT_KINDS else -movement.amount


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
    remainder = balance - sum(map(get_signed_amount, movements)) - (previous or 0)
    is_explained = remainder == 0 or (remainder > 0 and (previous is None or operation.has_undisclosed_notes))
    require(is_explained, f"the balance after {operation.entry[1]} does not follow from its payments")
    if previous is None:
        booking.opening_balance += remainder
    else:
        booking.booked.append(Movement("earlier_funds", *operation.entry, amount=remainder))
    booking.booked += movements
    booking.balances[state.subaccount] = balance


def create_row(movement: Movement, balance: int | None) -> StatementRow:
    fields = movement.kind, movement.reference, movement.time_ms, movement.counterparty, movement.bank
    return StatementRow(*fields, movement.amount, balance)


def finish_booking(account_id: bytes, trace: Trace, booking: Booking) -> AccountStatement:
    balance, rows = booking.opening_balance, []
    for movement in booking.booked:
        balance += get_signed_amount(movement)
        rows.append(create_row(movement, balance))
    rows += [create_row(movement, None) for movement in sorted(booking.others, key=lambda each: each.sequence)]
    is_known = booking.has_all_subaccounts or bool(booking.balances)
    opening, closing = (booking.opening_balance, balance) if is_known else (None, None)
    rows = [row for row in rows if row.amount]
    opened_ms = trace.openings[account_id].time_ms if account_id in trace.openings else None
    search_end = trace.search_ends.get(account_id)
    return AccountStatement(account_id, opened_ms, booking.has_all_subaccounts, opening, closing, rows, search_end)


def has_all_subaccounts(account_id: bytes, scope: StatementScope, trace: Trace) -> bool:
    opening = trace.openings.get(account_id)
    return not opening or opening.time_ms >= scope.start_ms or any(month <= opening.month for month in trace.months)


def decrypt_statements(scope: StatementScope, trace: Trace, secrets: Secrets) -> list[AccountStatement]:
    bookings = {account_id: Booking(has_all_subaccounts(account_id, scope, trace)) for account_id in scope.account_ids}

    def get_booking(account_id: bytes) -> Booking:
        if account_id not in bookings:
            raise VerificationError(f"the trace has account {account_id.hex()}, which the order does not name")
        return bookings[account_id]

    keys = derive_tracing_keys(trace, secrets)
    for state in trace.initial_states:
        booking = get_booking(state.account_id)
        require(state.subaccount not in booking.balances, "a subaccount has two initial states")
        booking.balances[state.subaccount] = decrypt_balance(state, keys, secrets)
        booking.opening_balance += booking.balances[state.subaccount]
    for operation in trace.operations:
        balance = decrypt_balance(operation.state, keys, secrets)
        book_operation(get_booking(operation.state.account_id), operation, balance, secrets)
    for account_id, movement in trace.other_movements:
        get_booking(account_id).others.append(decrypt_movement(account_id, movement, secrets))
    statements = [finish_booking(account_id, trace, booking) for account_id, booking in bookings.items()]
    times = (row.time_ms for statement in statements for row in statement.rows)
    require(all(scope.start_ms <= time_ms < scope.end_ms for time_ms in times), "a row is outside the period")
    return statements
