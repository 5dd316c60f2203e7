"""Verification of a statement's bundle. The steps are those of docs/protocol/statements.md, "Verification"."""

from collections import defaultdict
from dataclasses import dataclass

from .balances import Signers, read_signed_balances
from .bundle import read_approved_order
from .certificate import Entry
from .committees import read_changes
from .encoding import Reader, VerificationError, compute_hash, encode_integer, require
from .genesis import Genesis
from .jubjub import Point
from .key_state import KeySet, read_certified_key_sets
from .operations import Order, StatementScope
from .shares import ChunkId, combine_shares, get_proven_shares, read_signed_chunk
from .signatures import QUORUM_SIZE, is_valid_signature, read_signatures
from .statement import AccountStatement, decrypt_balances, decrypt_statements, find_traced_end_ms
from .trace import ESCROWS, TraceChunk, list_chunks, read_trace

STATEMENT_MAGIC = b"septet-statement-v"
VERSIONS = {b"1\n": 1, b"2\n": 2}


@dataclass(frozen=True)
class StatementEvidence:
    """What a valid bundle proves. `attesting_banks` have found exactly these operations on their own ledgers."""

    order_entry: Entry
    order: Order
    scope: StatementScope
    statements: list[AccountStatement]
    attesting_banks: list[int]
    # It is None if the court has signed the balances, or the bundle has their shares.
    balance_attesting_banks: list[int] | None
    cheating_banks: set[int]
    # Unless it is None, the rows lack each payment of the period that was absorbed from this time on.
    traced_end_ms: int | None
    # Release 0.4.0 did not search for unabsorbed deposits and proceeds.
    has_public_notes: bool


def read_attestations(reader: Reader, genesis: Genesis, digest: bytes, order_time_ms: int) -> list[int]:
    attestations = read_signatures(reader)
    count = len(attestations)
    require(count >= QUORUM_SIZE, f"{count} banks attest the operations, expected {QUORUM_SIZE}")
    for bank, signature in attestations.items():
        keys = genesis.list_custodian_keys(bank, order_time_ms)
        is_valid = any(is_valid_signature(key, digest, signature) for key in keys)
        require(is_valid, f"the attestation of bank {bank} is invalid")
    return list(attestations)


def read_shares(
    reader: Reader, genesis: Genesis, expected: tuple[ChunkId, TraceChunk, KeySet], order_time_ms: int
) -> tuple[dict[int, list[Point]], set[int]]:
    """Return the valid shares of one chunk by bank, and the banks whose shares are bad."""
    (chunk_id, chunk, (epoch, public_shares)), shares_by_bank, cheating_banks = expected, {}, set()
    for signed in reader.read_list(lambda reader: read_signed_chunk(reader, genesis, chunk_id, order_time_ms)):
        require(signed.epoch == epoch, f"bank {signed.bank}'s shares are of epoch {signed.epoch}, expected {epoch}")
        if (shares := get_proven_shares(signed, public_shares[signed.bank], chunk.points)) is None:
            cheating_banks.add(signed.bank)
        else:
            shares_by_bank[signed.bank] = shares
    return shares_by_bank, cheating_banks


def combine_quorum(shares_by_bank: dict[int, list[Point]]) -> list[Point]:
    count = len(shares_by_bank)
    require(count >= QUORUM_SIZE, f"{count} banks sent valid shares, expected {QUORUM_SIZE}")
    return combine_shares(dict(list(shares_by_bank.items())[:QUORUM_SIZE]))


def verify_statement_bundle(data: bytes, genesis: Genesis) -> StatementEvidence:
    """Return what the bundle `data` proves, or raise VerificationError."""
    reader = Reader(data)
    require(reader.read_array(len(STATEMENT_MAGIC)) == STATEMENT_MAGIC, "the file is not the bundle of a statement")
    version = VERSIONS.get(reader.read_array(2))
    if version is None:
        raise VerificationError("the bundle has an unknown version")
    genesis = read_changes(reader, genesis)
    entry, order = read_approved_order(reader, genesis)
    if order.scope is None:
        raise VerificationError("the order is not a statement order")
    key_sets = read_certified_key_sets(reader, genesis)
    start_offset = reader.offset
    trace = read_trace(reader, version)
    domain, trace_bytes = "septet/trace-attestation/v2", reader.get_bytes_since(start_offset)
    if trace.supplement is None:
        domain, trace_bytes = "septet/trace-attestation/v1", trace_bytes[:-1] if version > 1 else trace_bytes
    digest = compute_hash(domain, order.order_id, trace_bytes)
    attesting_banks = read_attestations(reader, genesis, digest, entry.time_ms)

    chunks, chunk_count = list(list_chunks(trace)), reader.read_integer(4)
    require(chunk_count == len(chunks), f"the bundle has {chunk_count} chunks, expected {len(chunks)}")
    chunk_shares = []
    cheating_banks: set[int] = set()
    for chunk in chunks:
        require(chunk.month in key_sets, f"month {chunk.month} has no key")
        key_id = genesis.ledger_id
        if chunk.month is not None:
            key_id = compute_hash("septet/month-dealing/v1", genesis.ledger_id, encode_integer(chunk.month, 2))
        chunk_id = ChunkId(key_id, order.order_id, chunk.index, chunk.compute_digest(trace.group_index))
        shares, banks = read_shares(reader, genesis, (chunk_id, chunk, key_sets[chunk.month]), entry.time_ms)
        chunk_shares.append(shares)
        cheating_banks |= banks
    signers = Signers(genesis, entry.time_ms, order.court_key)
    signed = read_signed_balances(reader, trace, digest, signers) if version > 1 else None
    reader.check_end()

    points: defaultdict[tuple[int, int | None], list[Point]] = defaultdict(list)
    for chunk, shares in zip(chunks, chunk_shares, strict=True):
        if signed is None or chunk.purpose == ESCROWS:
            points[chunk.purpose, chunk.month] += combine_quorum(shares)
    secrets = {key: iter(each) for key, each in points.items()}
    balances = signed.balances if signed else decrypt_balances(trace, secrets)
    statements = decrypt_statements(order.scope, trace, balances, secrets, signed is None or signed.is_confirmed())
    banks_by_role = attesting_banks, signed.attesting_banks if signed else None, cheating_banks
    gaps = find_traced_end_ms(order.scope, entry.time_ms), trace.supplement is not None
    return StatementEvidence(entry, order, order.scope, statements, *banks_by_role, *gaps)
