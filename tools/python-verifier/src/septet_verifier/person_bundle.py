"""Verification of a search for a person (docs/protocol/disclosure.md, "Search for a person")."""

from dataclasses import astuple, dataclass, field
from itertools import pairwise

from .bundle import read_approved_order
from .certificate import Entry
from .committees import read_changes
from .encoding import BANKS, Reader, VerificationError, compute_hash, require
from .genesis import Genesis
from .operations import Order, Registration, read_committed_operations
from .rows import IdentityRecord
from .signatures import QUORUM_SIZE, is_valid_signature

PERSON_MAGIC = b"septet-person-v1\n"
MAX_ACCOUNT_COUNT = 200
MAX_RECORD_SIZE = 368


@dataclass(frozen=True)
class Person:
    name: str
    date_of_birth: str
    identity_number: str


@dataclass(frozen=True)
class FoundAccount:
    """`identity` is the home bank's own record."""

    account_id: bytes
    identity: IdentityRecord


@dataclass(frozen=True)
class Answer:
    """The counts are of further matches, and of accounts whose identity records `bank` has lost."""

    bank: int
    accounts: list[FoundAccount]
    omitted_count: int
    unsearched_count: int


@dataclass(frozen=True)
class PersonEvidence:
    """What a valid bundle proves. It says nothing about the accounts of `silent_banks`, and has no shares."""

    order_entry: Entry
    order: Order
    person: Person
    answers: list[Answer]
    silent_banks: list[int]
    cheating_banks: set[int] = field(default_factory=set)


def read_account(reader: Reader) -> FoundAccount:
    account_id, identity = reader.read_array(32), IdentityRecord(*(reader.read_text() for _ in range(4)))
    size = len("".join(astuple(identity)).encode())
    require(size <= MAX_RECORD_SIZE, f"an identity record has {size} bytes, expected at most {MAX_RECORD_SIZE}")
    return FoundAccount(account_id, identity)


def read_answer(reader: Reader, genesis: Genesis, order_entry: Entry, order: Order) -> Answer:
    start_offset = reader.offset
    answer = Answer(reader.read_bank(), reader.read_list(read_account), reader.read_integer(4), reader.read_integer(4))
    digest = compute_hash("septet/person-answer/v1", order.order_id, reader.get_bytes_since(start_offset))
    bank, signature, count = answer.bank, reader.read_array(64), len(answer.accounts)
    keys = genesis.list_console_keys(bank, order_entry.time_ms)
    require(any(is_valid_signature(key, digest, signature) for key in keys), f"bank {bank}'s signature is invalid")
    require(count <= MAX_ACCOUNT_COUNT, f"bank {bank} lists {count} accounts, expected at most {MAX_ACCOUNT_COUNT}")
    registrations = read_committed_operations(reader, genesis)
    require(len(registrations) == count, f"bank {bank} has {len(registrations)} registrations, expected {count}")
    sequences = [*(entry.sequence for entry, _ in registrations), order_entry.sequence]
    is_ascending = all(left < right for left, right in pairwise(sequences))
    require(is_ascending, f"bank {bank}'s registrations are not in ledger order, or not before the order")
    for account, (_, operation) in zip(answer.accounts, registrations, strict=True):
        expected = (bank, account.account_id)
        if not isinstance(operation, Registration) or (operation.home_bank, operation.account_id) != expected:
            raise VerificationError(f"bank {bank} has not registered account {account.account_id.hex()}")
    return answer


def verify_person_bundle(data: bytes, genesis: Genesis) -> PersonEvidence:
    """Return what the bundle `data` proves, or raise VerificationError."""
    reader = Reader(data)
    require(reader.read_array(len(PERSON_MAGIC)) == PERSON_MAGIC, "the file is not the bundle of a search for a person")
    genesis = read_changes(reader, genesis)
    order_entry, order = read_approved_order(reader, genesis)
    start_offset = reader.offset
    reader.read_array(32)  # salt
    person = Person(reader.read_text(), reader.read_text(), reader.read_text())
    commitment = compute_hash("septet/person/v1", reader.get_bytes_since(start_offset))
    require(commitment == order.person_commitment, "the order does not commit to this person")
    answers = reader.read_list(lambda reader: read_answer(reader, genesis, order_entry, order))
    reader.check_end()
    banks = [answer.bank for answer in answers]
    require(all(left < right for left, right in pairwise(banks)), f"the answering banks {banks} do not ascend strictly")
    require(len(banks) >= QUORUM_SIZE, f"{len(banks)} banks have answered, expected at least {QUORUM_SIZE}")
    return PersonEvidence(order_entry, order, person, answers, [bank for bank in BANKS if bank not in banks])
