"""The operations of bundles and receipts, and their inclusion proofs (docs/protocol/disclosure.md)."""

import math
from dataclasses import dataclass, replace
from enum import IntEnum

from .certificate import Entry, read_certified_checkpoint, read_entry, verify_inclusion
from .encoding import Reader, compute_hash, encode_integer, require
from .genesis import KEY_SIZES, Genesis
from .jubjub import P, Point, read_point, read_residue
from .poseidon import ACCOUNT_ID_DOMAIN, permute_state
from .signatures import read_signatures


class OrderKind(IntEnum):
    REVEAL = 2
    IDENTIFY = 3
    STATEMENT = 4
    FIND_PERSON = 9


@dataclass(frozen=True)
class Payment:
    """An operation with an escrow. `account_id` is public only if `kind` is an opening or a burn."""

    kind: str
    ephemeral_key: Point
    ciphertext: list[int]
    output_commitment: int
    withdrawal_amount: int = 0
    account_id: bytes | None = None
    burned_amount: int = 0


@dataclass(frozen=True)
class Sweep:
    """An operation that only absorbs notes. It has no escrow, so no order can name it."""

    kind: str = "sweep"


@dataclass(frozen=True)
class Registration:
    home_bank: int
    account_id: bytes
    ephemeral_key: Point
    ciphertext: bytes


@dataclass(frozen=True)
class StatementScope:
    """The period excludes `end_ms`."""

    account_ids: list[bytes]
    start_ms: int
    end_ms: int


@dataclass(frozen=True)
class Order:
    order_id: bytes
    kind: OrderKind
    court: str
    case_number: str
    document_hash: bytes
    target_count: int
    chunk_digests: list[bytes]
    scope: StatementScope | None
    approvals: dict[int, bytes]
    person_commitment: bytes | None = None
    court_key: bytes | None = None


@dataclass(frozen=True)
class Replacement:
    """A resolution that gives `bank` the `new_keys`, indexed by name."""

    digest: bytes
    bank: int
    new_keys: dict[str, bytes]
    ends_epoch: bool
    approvals: dict[int, bytes]


Operation = Payment | Sweep | Registration | Order | Replacement


def read_output_commitment(reader: Reader) -> int:
    commitment = read_residue(reader, P)
    reader.read_array(16 + 176)  # tag, ciphertext
    return commitment


def read_withdrawal_amount(reader: Reader) -> int:
    amount = reader.read_integer(8)
    reader.read_array(1 + 32)  # paying bank, beneficiary commitment
    return amount


def read_payment(reader: Reader, genesis: Genesis) -> Payment:
    genesis.read_ledger_id(reader)
    reader.read_array(393 - 32)  # The fields from circuit_version to output 0.
    commitment, ephemeral_key = read_output_commitment(reader), read_point(reader)
    ciphertext = [read_residue(reader, P) for _ in range(3)]
    return Payment("first_circuit_payment", ephemeral_key, ciphertext, commitment, read_withdrawal_amount(reader))


def read_state_transition(reader: Reader, genesis: Genesis, note_count: int) -> Point:
    """Read a body of docs/protocol/accounts.md, "Encoding", up to its state ciphertext, and return its `R`."""
    genesis.read_ledger_id(reader)
    reader.read_array(171 - 32)  # The fields from circuit_version to the tracing tag.
    ephemeral_key = read_point(reader)
    for _ in range(1 + note_count + math.ceil(note_count / 6)):  # balance, note nullifiers, positions
        read_residue(reader, P)
    reader.read_array(128)  # state ciphertext
    return ephemeral_key


def read_account_operation(reader: Reader, genesis: Genesis) -> Payment:
    """The escrow of an opening or a burn has a payment of nothing to its own account."""
    ephemeral_key = read_state_transition(reader, genesis, 1)
    reader.read_array(32)  # id nullifier
    commitment = read_output_commitment(reader)
    payment = Payment("account_operation", ephemeral_key, [read_residue(reader, P) for _ in range(3)], commitment)
    match reader.read_variant("the account operation's kind", range(3)):
        case 0:
            reader.read_array(32)  # freeze_root
            return replace(payment, withdrawal_amount=read_withdrawal_amount(reader))
        case 1:
            account_id, _tracing_point = reader.read_array(32), read_point(reader)
            return replace(payment, kind="opening", account_id=account_id)
        case _:
            return replace(payment, kind="burn", account_id=reader.read_array(32), burned_amount=reader.read_integer(8))


def read_registration(reader: Reader) -> Registration:
    home_bank = reader.read_bank()
    reader.read_variant("the bank action's variant", [0])
    account_id = permute_state([ACCOUNT_ID_DOMAIN, read_residue(reader, P), home_bank])[1]
    registration = Registration(home_bank, encode_integer(account_id, 32), read_point(reader), reader.read_array(384))
    reader.read_array(64 + 64)  # The proof of knowledge and the bank's signature, which execution has checked.
    return registration


def read_order(reader: Reader, genesis: Genesis) -> Order:
    start_offset = reader.offset
    genesis.read_ledger_id(reader)
    reader.read_bank()  # proposing bank
    court, case_number, document_hash = reader.read_text(), reader.read_text(), reader.read_array(32)
    reader.read_array(32)  # details_hash
    reader.read_integer(8)  # deadline_ms
    kind = OrderKind(reader.read_variant("the order's kind", [kind.value for kind in OrderKind]))
    commitment = reader.read_array(32) if kind == OrderKind.FIND_PERSON else None
    chunk_digests: list[bytes]
    if kind == OrderKind.STATEMENT:
        scope = StatementScope(reader.read_arrays(32), reader.read_integer(8), reader.read_integer(8))
        target_count, chunk_digests = len(scope.account_ids), []
    elif kind == OrderKind.FIND_PERSON:
        scope, target_count, chunk_digests = None, 1, []
    else:
        scope, target_count, chunk_digests = None, reader.read_integer(4), reader.read_arrays(32)
    reader.read_list(Reader.read_bank)  # recipient banks
    court_key = reader.read_option(lambda reader: reader.read_array(32))
    order_id = compute_hash("septet/order/v1", reader.get_bytes_since(start_offset))
    approvals = read_signatures(reader)
    case = court, case_number, document_hash
    return Order(order_id, kind, *case, target_count, chunk_digests, scope, approvals, commitment, court_key)


def skip_endpoints(reader: Reader) -> None:
    reader.read_text()  # validator
    reader.read_list(Reader.read_text)  # workers
    reader.read_text()  # custodian
    reader.read_text()  # console
    reader.read_list(Reader.read_text)  # wallet URLs
    reader.read_option(Reader.read_text)  # TLS certificate


def read_member_keys(reader: Reader) -> dict[str, bytes]:
    """Read a `MemberReplacement` after its bank, and return its keys."""
    reader.read_integer(2)  # replaced_epoch
    reader.read_option(Reader.read_text)  # name
    keys = {}
    for name, size in KEY_SIZES.items():
        if reader.read_variant("option tag", [0, 1]):
            keys[name] = reader.read_array(size)
    reader.read_option(skip_endpoints)
    reader.read_arrays(64)  # The proofs of possession, which execution has checked.
    return keys


def read_replacement(reader: Reader, genesis: Genesis) -> Replacement:
    start_offset = reader.offset
    genesis.read_ledger_id(reader)
    reader.read_integer(8)  # deadline_ms
    ends_epoch = reader.read_variant("the resolution's variant", [1, 8]) == 8
    bank = reader.read_bank()
    new_keys = read_member_keys(reader) if ends_epoch else {"approval_key": reader.read_array(32)}
    digest = compute_hash("septet/resolution/v1", reader.get_bytes_since(start_offset))
    return Replacement(digest, bank, new_keys, ends_epoch, read_signatures(reader))


def read_operation(reader: Reader, genesis: Genesis) -> Operation:
    match reader.read_variant("the operation's variant", range(6)):
        case 0:
            return read_payment(reader, genesis)
        case 1:
            return read_registration(reader)
        case 2:
            return read_order(reader, genesis)
        case 3:
            return read_replacement(reader, genesis)
        case 4:
            return read_account_operation(reader, genesis)
        case _:
            read_state_transition(reader, genesis, 16)
            return Sweep()


def read_committed_operations(reader: Reader, genesis: Genesis) -> list[tuple[Entry, Operation]]:
    """Read `ProvenEntries`, and verify that every operation is committed."""
    checkpoint = read_certified_checkpoint(reader, genesis)

    def read_element(reader: Reader) -> tuple[Entry, Operation]:
        entry = read_entry(reader)
        start_offset = reader.offset
        operation = read_operation(reader, genesis)
        operation_hash = compute_hash("septet/operation/v1", reader.get_bytes_since(start_offset))
        require(operation_hash == entry.operation_hash, f"entry {entry.sequence} has another operation's hash")
        verify_inclusion(entry, reader.read_arrays(32), checkpoint)
        return entry, operation

    return reader.read_list(read_element)
