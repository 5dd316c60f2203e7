"""Decryption shares, their proofs and their combination (docs/protocol/disclosure.md, "Shares")."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from math import prod

from .encoding import Reader, VerificationError, compute_hash, encode_bytes, encode_integer, require
from .genesis import Genesis
from .jubjub import GENERATOR, Point, Q, read_point, read_residue, sum_products
from .signatures import is_valid_signature

# The least common denominator of the Lagrange coefficients of any five banks. Shares are divided by 8 times this.
LAGRANGE_SCALE = 360


@dataclass(frozen=True)
class ChunkId:
    """`key_id` is the ledger's id for the escrow key, and the month's id for a monthly key."""

    key_id: bytes
    order_id: bytes
    chunk_index: int
    chunk_digest: bytes


@dataclass(frozen=True)
class SignedChunk:
    """One bank's answer for one chunk. Its signature is valid, but its shares and proof may not be."""

    epoch: int
    bank: int
    shares: list[bytes]
    share_digest: bytes
    proof: bytes


def read_signed_chunk(reader: Reader, genesis: Genesis, expected_id: ChunkId, order_time_ms: int) -> SignedChunk:
    """Read a `SignedChunk`, and verify that it is attributable to its bank."""
    start_offset = reader.offset
    key_id = reader.read_array(32)
    order_id, epoch, bank = reader.read_array(32), reader.read_integer(4), reader.read_bank()
    chunk_id = ChunkId(key_id, order_id, reader.read_integer(4), reader.read_array(32))
    require(chunk_id == expected_id, f"bank {bank}'s shares are for another order, key or chunk")
    shares = reader.read_arrays(64)
    share_digest = compute_hash("septet/share-chunk/v1", reader.get_bytes_since(start_offset))
    proof, signature = reader.read_array(64), reader.read_array(64)
    digest = compute_hash("septet/share-signature/v1", share_digest, proof)
    keys = genesis.list_custodian_keys(bank, order_time_ms)
    is_valid = any(is_valid_signature(key, digest, signature) for key in keys)
    require(is_valid, f"bank {bank}'s signature of its shares is invalid")
    return SignedChunk(epoch, bank, shares, share_digest, proof)


def expand_seed(seed: bytes, index: int) -> int:
    return int.from_bytes(compute_hash("septet/escrow-expand/v1", seed, encode_integer(index, 4))[:16], "little")


def verify_linear_proof(proof: bytes, context: bytes, equations: Sequence[tuple[Point, Point]]) -> None:
    """Verify a `Proof<1>` that one scalar maps base to image in each (base, image) of `equations`."""
    reader = Reader(proof)
    challenge, response = read_residue(reader, Q), read_residue(reader, Q)
    statement, commitments = [context], []
    for base, image in ((base.clear_cofactor(), image.clear_cofactor()) for base, image in equations):
        statement += [encode_bytes(b"\0"), base.to_compressed(), image.to_compressed()]
        commitments.append(sum_products([(response, base), (-challenge, image)]).to_compressed())
    digest = compute_hash("septet/linear-proof-statement/v1", *statement)
    halves = [compute_hash("septet/linear-proof-challenge/v1", digest, *commitments, half) for half in (b"\0", b"\1")]
    require(challenge == int.from_bytes(b"".join(halves), "little") % Q, "the proof is invalid")


def get_proven_shares(chunk: SignedChunk, public_share: Point, ephemeral_keys: Sequence[Point]) -> list[Point] | None:
    """Return the shares of `chunk` if its verdict is valid, and None if it is bad."""
    if len(chunk.shares) != len(ephemeral_keys):
        return None
    weight_seed = compute_hash("septet/share-weights/v1", chunk.share_digest, public_share.to_compressed())
    weights = [expand_seed(weight_seed, index) for index in range(len(ephemeral_keys))]
    try:
        shares = [read_point(Reader(share)) for share in chunk.shares]
        base = sum_products(zip(weights, ephemeral_keys, strict=True))
        image = sum_products([(8 * LAGRANGE_SCALE, sum_products(zip(weights, shares, strict=True)))])
        verify_linear_proof(chunk.proof, chunk.share_digest, [(GENERATOR, public_share), (base, image)])
    except VerificationError:
        return None
    return shares


def combine_shares(shares_by_bank: Mapping[int, Sequence[Point]]) -> list[Point]:
    """Return each target's secret S from five banks' valid shares."""
    coefficients = []
    for bank in shares_by_bank:
        others = [other for other in shares_by_bank if other != bank]
        coefficients.append(LAGRANGE_SCALE * prod(others) // prod(other - bank for other in others))
    return [
        sum_products(zip(coefficients, shares, strict=True)).clear_cofactor()
        for shares in zip(*shares_by_bank.values(), strict=True)
    ]
