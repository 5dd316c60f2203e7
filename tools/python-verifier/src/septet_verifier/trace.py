"""The ciphertexts of a statement, and the chunks that decrypt them (docs/protocol/statements.md, "The trace")."""

from collections.abc import Iterator
from dataclasses import dataclass

from .encoding import Reader, compute_hash, encode_integer, encode_list
from .jubjub import P, Point, read_point, read_residue

CHUNK_SIZE = 1024
TRACING, BALANCES, ESCROWS = range(3)


@dataclass(frozen=True)
class Opening:
    time_ms: int
    month: int
    tracing_point: Point


@dataclass(frozen=True)
class State:
    account_id: bytes
    subaccount: int
    month: int
    ephemeral_key: Point
    balance_ciphertext: int


@dataclass(frozen=True)
class Escrow:
    ephemeral_key: Point
    ciphertext: list[int]


@dataclass(frozen=True)
class Movement:
    """One row of a statement. If it has an `escrow`, that holds its counterparty and amount."""

    kind: str
    sequence: int
    reference: str
    time_ms: int
    escrow: Escrow | None = None
    counterparty: bytes | None = None
    bank: int | None = None
    amount: int = 0
    is_uncounted: bool = False


@dataclass(frozen=True)
class TracedOperation:
    entry: tuple[int, str, int]
    state: State
    movements: list[Movement]
    has_undisclosed_notes: bool


@dataclass(frozen=True)
class SearchEnd:
    """The first operation of an account that the search for late notes has not read."""

    reference: str
    time_ms: int


@dataclass(frozen=True)
class Supplement:
    """What a trace has beyond the accounts' operations and the notes that those absorb."""

    unabsorbed_notes: list[tuple[bytes, Movement]]
    unburned_amounts: dict[bytes, int]
    earlier_seized_accounts: list[bytes]
    first_circuit_accounts: list[bytes]


@dataclass(frozen=True)
class Trace:
    group_index: int
    months: list[int]
    openings: dict[bytes, Opening]
    initial_states: list[State]
    operations: list[TracedOperation]
    # The notes that were absorbed after the period, and then the seizures, each with its account.
    other_movements: list[tuple[bytes, Movement]]
    search_ends: dict[bytes, SearchEnd]
    # Only a trace of release 0.4.0 has none.
    supplement: Supplement | None

    def get_unabsorbed_notes(self) -> list[tuple[bytes, Movement]]:
        return self.supplement.unabsorbed_notes if self.supplement else []

    def list_states(self) -> list[State]:
        return self.initial_states + [operation.state for operation in self.operations]

    def list_open_accounts(self, month: int) -> list[bytes]:
        return [account_id for account_id, opening in self.openings.items() if opening.month <= month]


@dataclass(frozen=True)
class TraceChunk:
    """`month` is that of the key, or None for the escrow key."""

    purpose: int
    month: int | None
    index: int
    points: list[Point]

    def encode_id(self) -> bytes:
        month = b"" if self.month is None else encode_integer(self.month, 2)
        return bytes([self.purpose]) + month + (b"" if self.purpose == TRACING else encode_integer(self.index, 4))

    def compute_digest(self, group_index: int) -> bytes:
        labels = compute_hash("septet/trace-labels/v1", encode_integer(group_index, 4), self.encode_id())
        return compute_hash("septet/chunk-targets/v1", labels, encode_list([point.to_bytes() for point in self.points]))


def read_entry_fields(reader: Reader) -> tuple[int, str, int]:
    """Return the sequence number, the reference and the time."""
    sequence = reader.read_integer(8)
    return sequence, f"P{sequence}-{reader.read_array(4).hex().upper()}", reader.read_integer(8)


def read_opening(reader: Reader) -> tuple[bytes, Opening]:
    return reader.read_array(32), Opening(reader.read_integer(8), reader.read_integer(2), read_point(reader))


def read_state(reader: Reader) -> State:
    account_id, subaccount, month = reader.read_array(32), reader.read_integer(1), reader.read_integer(2)
    return State(account_id, subaccount, month, read_point(reader), read_residue(reader, P))


def read_escrow(reader: Reader, ephemeral_key: Point) -> Escrow:
    return Escrow(ephemeral_key, [read_residue(reader, P) for _ in range(3)])


def read_note(reader: Reader) -> Movement:
    entry = read_entry_fields(reader)
    match reader.read_variant("a note's origin", range(3)):
        case 0:
            return Movement("incoming", *entry, escrow=read_escrow(reader, read_point(reader)))
        case 1:
            return Movement("deposit", *entry, bank=reader.read_bank(), amount=reader.read_integer(8))
        case _:
            return Movement("seizure_proceeds", *entry, amount=reader.read_integer(8))


def read_operation(reader: Reader) -> TracedOperation:
    entry, state, debits = read_entry_fields(reader), read_state(reader), []
    match reader.read_variant("an operation's debit", range(3)):
        case 1:
            debits.append(Movement("outgoing", *entry, escrow=read_escrow(reader, state.ephemeral_key)))
            if reader.read_variant("option tag", [0, 1]):
                debits.append(Movement("withdrawal", *entry, bank=reader.read_bank(), amount=reader.read_integer(8)))
        case 2:
            debits.append(Movement("burn", *entry, amount=reader.read_integer(8)))
    notes = reader.read_list(read_note)
    return TracedOperation(entry, state, notes + debits, bool(reader.read_variant("a flag", [0, 1])))


def read_seizure(reader: Reader) -> tuple[bytes, Movement]:
    entry, account_id = read_entry_fields(reader), reader.read_array(32)
    return account_id, Movement("seizure", *entry, counterparty=reader.read_array(32), amount=reader.read_integer(8))


def read_owned_notes(reader: Reader) -> list[tuple[bytes, Movement]]:
    return reader.read_list(lambda reader: (reader.read_array(32), read_note(reader)))


def read_supplement(reader: Reader) -> Supplement:
    notes = read_owned_notes(reader)
    unburned_amounts = dict(reader.read_list(lambda reader: (reader.read_array(32), reader.read_integer(8))))
    return Supplement(notes, unburned_amounts, reader.read_arrays(32), reader.read_arrays(32))


def read_trace(reader: Reader, version: int) -> Trace:
    group_index, months = reader.read_integer(4), reader.read_list(lambda reader: reader.read_integer(2))
    openings = dict(reader.read_list(read_opening))
    initial_states, operations = reader.read_list(read_state), reader.read_list(read_operation)
    other_movements = read_owned_notes(reader) + reader.read_list(read_seizure)
    search_ends = reader.read_list(lambda reader: (reader.read_array(32), SearchEnd(*read_entry_fields(reader)[1:])))
    supplement = reader.read_option(read_supplement) if version > 1 else None
    content = initial_states, operations, other_movements, dict(search_ends), supplement
    return Trace(group_index, months, openings, *content)


def split_points(purpose: int, month: int | None, points: list[Point]) -> Iterator[TraceChunk]:
    for index, start in enumerate(range(0, len(points), CHUNK_SIZE)):
        yield TraceChunk(purpose, month, index, points[start : start + CHUNK_SIZE])


def list_chunks(trace: Trace) -> Iterator[TraceChunk]:
    """Yield the chunks in the order in which a bundle has their shares."""
    for month in trace.months:
        points = [trace.openings[account_id].tracing_point for account_id in trace.list_open_accounts(month)]
        yield from split_points(TRACING, month, points)
    states = trace.list_states()
    for month in sorted({state.month for state in states}):
        yield from split_points(BALANCES, month, [state.ephemeral_key for state in states if state.month == month])
    movements = [movement for operation in trace.operations for movement in operation.movements]
    movements += [movement for _, movement in trace.other_movements + trace.get_unabsorbed_notes()]
    yield from split_points(ESCROWS, None, [movement.escrow.ephemeral_key for movement in movements if movement.escrow])
