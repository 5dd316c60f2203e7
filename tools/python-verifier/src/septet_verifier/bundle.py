"""Verification of an evidence bundle. The steps are those of docs/protocol/disclosure.md, "Verification"."""

from collections.abc import Sequence
from dataclasses import dataclass
from itertools import pairwise
from typing import BinaryIO

from .certificate import Entry
from .committees import read_changes
from .encoding import Reader, VerificationError, compute_hash, encode_list, require
from .genesis import Genesis
from .jubjub import Point
from .key_state import PublicShares, read_key_state
from .operations import Order, OrderKind, Payment, Registration, Replacement, read_committed_operations
from .rows import Row, Target, decrypt_row, encode_label
from .shares import ChunkId, SignedChunk, combine_shares, get_proven_shares, read_signed_chunk
from .signatures import QUORUM_SIZE, verify_quorum
from .trace import CHUNK_SIZE

MAGIC = b"septet-evidence-v1\n"
CHAINED_MAGIC = b"septet-evidence-v2\n"
MAX_FRAME_SIZE = 8 << 20
MAX_TARGET_COUNT = 1_000_000


@dataclass(frozen=True)
class Header:
    order_entry: Entry
    order: Order
    public_shares: PublicShares


@dataclass(frozen=True)
class Evidence:
    """What a valid bundle proves. `cheating_banks` have signed bad shares."""

    order_entry: Entry
    order: Order
    rows: list[Row]
    cheating_banks: set[int]


def read_frame(file: BinaryIO) -> Reader:
    prefix = file.read(4)
    require(len(prefix) == 4, "the bundle ends before its last frame")
    size = int.from_bytes(prefix, "little")
    require(size <= MAX_FRAME_SIZE, f"a frame has {size} bytes, expected at most {MAX_FRAME_SIZE}")
    payload = file.read(size)
    require(len(payload) == size, f"the bundle ends after {len(payload)} of a frame's {size} bytes")
    return Reader(payload)


def get_approval_keys(
    genesis: Genesis, replacements: Sequence[tuple[Entry, Replacement]], time_ms: int
) -> dict[int, bytes]:
    """Return the keys at the start of the block that has `time_ms`."""
    keys = dict(genesis.approval_keys)
    for entry, replacement in replacements:
        if entry.time_ms < time_ms and "approval_key" in replacement.new_keys:
            keys[replacement.bank] = replacement.new_keys["approval_key"]
    return keys


def read_approved_order(reader: Reader, genesis: Genesis) -> tuple[Entry, Order]:
    """Steps 1 and 2."""
    operations = read_committed_operations(reader, genesis)
    sequences = [entry.sequence for entry, _ in operations]
    require(len(sequences) > 0, "order_proof is empty")
    require(all(left < right for left, right in pairwise(sequences)), "order_proof does not ascend strictly")
    replacements: list[tuple[Entry, Replacement]] = []
    for entry, replacement in operations[:-1]:
        if not isinstance(replacement, Replacement):
            raise VerificationError(f"entry {entry.sequence} of order_proof does not replace an approval key")
        approval_keys = get_approval_keys(genesis, replacements, entry.time_ms)
        verify_quorum("resolution", replacement.digest, replacement.approvals, approval_keys)
        replacements.append((entry, replacement))
    entry, order = operations[-1]
    if not isinstance(order, Order):
        raise VerificationError(f"entry {entry.sequence}, the last of order_proof, is not an order")
    approval_keys = get_approval_keys(genesis, replacements, entry.time_ms)
    verify_quorum("order", compute_hash("septet/order-approval/v1", order.order_id), order.approvals, approval_keys)
    return entry, order


def check_chunk_digests(order: Order) -> None:
    is_disclosure = order.kind in (OrderKind.REVEAL, OrderKind.IDENTIFY)
    require(is_disclosure, f"the order is a {order.kind.name.lower()} order, expected reveal or identify")
    target_count, digest_count = order.target_count, len(order.chunk_digests)
    require(1 <= target_count <= MAX_TARGET_COUNT, f"target_count is {target_count}, expected 1 to {MAX_TARGET_COUNT}")
    chunk_count = (target_count + CHUNK_SIZE - 1) // CHUNK_SIZE
    require(digest_count == chunk_count, f"the order has {digest_count} chunk digests, expected {chunk_count}")


def read_targets(reader: Reader, genesis: Genesis, order: Order, chunk_index: int) -> list[tuple[Entry, Target]]:
    """Step 4."""
    targets: list[tuple[Entry, Target]] = []
    for entry, operation in read_committed_operations(reader, genesis):
        match order.kind, operation:
            case (OrderKind.REVEAL, Payment() as target) | (OrderKind.IDENTIFY, Registration() as target):
                targets.append((entry, target))
            case _:
                raise VerificationError(f"entry {entry.sequence} is not of the kind that the order discloses")
    expected_count = min(CHUNK_SIZE, order.target_count - chunk_index * CHUNK_SIZE)
    require(len(targets) == expected_count, f"entry count is {len(targets)}, expected {expected_count}")
    labels_hash = compute_hash("septet/chunk-labels/v1", encode_list([encode_label(*target) for target in targets]))
    ephemeral_keys = encode_list([target.ephemeral_key.to_bytes() for _, target in targets])
    digest = compute_hash("septet/chunk-targets/v1", labels_hash, ephemeral_keys)
    require(digest == order.chunk_digests[chunk_index], "the entries are not the order's targets")
    return targets


def read_secrets(
    reader: Reader, genesis: Genesis, header: Header, chunk_index: int, ephemeral_keys: Sequence[Point]
) -> tuple[list[Point], set[int]]:
    """Step 5. Return each target's secret, and the banks of the bad chunks."""
    chunk_id = ChunkId(genesis.ledger_id, header.order.order_id, chunk_index, header.order.chunk_digests[chunk_index])
    time_ms = header.order_entry.time_ms
    valid_chunks = [read_signed_chunk(reader, genesis, chunk_id, time_ms) for _ in range(QUORUM_SIZE)]
    bad_chunks = reader.read_list(lambda reader: read_signed_chunk(reader, genesis, chunk_id, time_ms))
    banks, epochs = [chunk.bank for chunk in valid_chunks], [chunk.epoch for chunk in valid_chunks]
    require(len(set(banks)) == QUORUM_SIZE, f"the valid shares are of banks {banks}, expected distinct banks")
    require(len(set(epochs)) == 1, f"the valid shares are of epochs {epochs}, expected one epoch")

    def get_shares(chunk: SignedChunk) -> list[Point] | None:
        require(chunk.epoch in header.public_shares, f"epoch {chunk.epoch} is not completed")
        return get_proven_shares(chunk, header.public_shares[chunk.epoch][chunk.bank], ephemeral_keys)

    shares_by_bank = {}
    for chunk in valid_chunks:
        if (shares := get_shares(chunk)) is None:
            raise VerificationError(f"bank {chunk.bank}'s shares are listed as valid, but are bad")
        shares_by_bank[chunk.bank] = shares
    for chunk in bad_chunks:
        require(get_shares(chunk) is None, f"bank {chunk.bank}'s shares are listed as bad, but are valid")
    return combine_shares(shares_by_bank), {chunk.bank for chunk in bad_chunks}


def read_rows(reader: Reader, targets: Sequence[tuple[Entry, Target]], secrets: Sequence[Point]) -> list[Row]:
    """Step 6."""
    row_count = reader.read_integer(4)
    require(row_count == len(targets), f"row count is {row_count}, expected {len(targets)}")
    rows = []
    for index, ((entry, target), secret) in enumerate(zip(targets, secrets, strict=True)):
        row = decrypt_row(entry, target, secret)
        expected = encode_label(entry, target) + row.encode_fields()
        actual = reader.read_array(len(expected))
        require(actual == expected, f"row {index} is not the decryption of entry {entry.sequence}")
        rows.append(row)
    return rows


def verify_chunk(reader: Reader, genesis: Genesis, header: Header, chunk_index: int) -> tuple[list[Row], set[int]]:
    targets = read_targets(reader, genesis, header.order, chunk_index)
    ephemeral_keys = [target.ephemeral_key for _, target in targets]
    secrets, cheating_banks = read_secrets(reader, genesis, header, chunk_index, ephemeral_keys)
    rows = read_rows(reader, targets, secrets)
    reader.check_end()
    return rows, cheating_banks


def verify_bundle(file: BinaryIO, genesis: Genesis) -> Evidence:
    """Return what the evidence bundle in `file` proves, or raise VerificationError."""
    magic = file.read(len(MAGIC))
    require(magic in (MAGIC, CHAINED_MAGIC), "the file is not an evidence bundle of version 1 or 2")
    if magic == CHAINED_MAGIC:
        reader = read_frame(file)
        genesis = read_changes(reader, genesis)
        reader.check_end()
    reader = read_frame(file)
    header = Header(*read_approved_order(reader, genesis), read_key_state(reader, genesis)[0])
    reader.check_end()
    check_chunk_digests(header.order)
    evidence = Evidence(header.order_entry, header.order, [], set())
    for chunk_index in range(len(header.order.chunk_digests)):
        try:
            rows, cheating_banks = verify_chunk(read_frame(file), genesis, header, chunk_index)
        except VerificationError as error:
            raise VerificationError(f"chunk {chunk_index}: {error}") from error
        evidence.rows.extend(rows)
        evidence.cheating_banks.update(cheating_banks)
    require(not file.read(1), "the bundle has trailing bytes after its last chunk")
    return evidence
