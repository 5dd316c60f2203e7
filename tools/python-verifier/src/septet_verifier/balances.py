"""The balances that a statement's bundle has in place of tracing keys (docs/protocol/statements.md, "Balances")."""

from collections import defaultdict
from dataclasses import dataclass
from itertools import pairwise

from nacl.bindings import crypto_sign_ed25519_pk_to_curve25519

from .encoding import Reader, compute_hash, encode_integer, encode_list, require
from .genesis import Genesis
from .signatures import is_valid_signature
from .trace import BALANCES, Trace, list_chunks

SHARES, BANKS, COURT = range(3)
# One of this many banks is honest.
MIN_CONFIRMING_BANK_COUNT = 3


@dataclass(frozen=True)
class SignedBalances:
    """`balances` are those of the trace's states. `attesting_banks` is None if the court has signed them."""

    balances: list[int]
    attesting_banks: list[int] | None

    def is_confirmed(self) -> bool:
        banks = self.attesting_banks
        return banks is None or len(banks) >= MIN_CONFIRMING_BANK_COUNT or not self.balances


@dataclass(frozen=True)
class Signers:
    """What determines the keys that may sign the balances."""

    genesis: Genesis
    order_time_ms: int
    court_key: bytes | None


def read_bank_attestations(reader: Reader, digests: list[bytes], signers: Signers) -> list[int]:
    attestations = reader.read_list(lambda reader: (reader.read_bank(), reader.read_arrays(64)))
    banks = [bank for bank, _ in attestations]
    require(all(left < right for left, right in pairwise(banks)), f"the signing banks {banks} do not ascend strictly")
    for bank, signatures in attestations:
        keys = signers.genesis.list_custodian_keys(bank, signers.order_time_ms)
        is_valid = len(signatures) == len(digests) and all(
            any(is_valid_signature(key, digest, signature) for key in keys)
            for digest, signature in zip(digests, signatures, strict=True)
        )
        require(is_valid, f"bank {bank}'s attestation of the balances is invalid")
    return banks


def read_signed_balances(reader: Reader, trace: Trace, trace_digest: bytes, signers: Signers) -> SignedBalances | None:
    """Read and verify a `BalanceProof`. Return None if the bundle has shares instead."""
    variant = reader.read_variant("the proof of the balances", [SHARES, BANKS, COURT])
    if variant == SHARES:
        return None
    chunks = [chunk for chunk in list_chunks(trace) if chunk.purpose == BALANCES]
    balances = reader.read_list(lambda reader: reader.read_list(lambda reader: reader.read_integer(8)))
    has_equal_counts = [len(each) for each in balances] == [len(chunk.points) for chunk in chunks]
    require(has_equal_counts, "the states and the balances differ in number")
    encodings = [encode_list([encode_integer(balance, 8) for balance in each]) for each in balances]
    banks = None
    if variant == BANKS:
        digests = [
            compute_hash("septet/balance-attestation/v1", trace_digest, chunk.encode_id(), encoding)
            for chunk, encoding in zip(chunks, encodings, strict=True)
        ]
        banks = read_bank_attestations(reader, digests, signers)
    else:
        key, signature = reader.read_array(32), reader.read_array(64)
        digest = compute_hash("septet/opened-balances/v1", trace_digest, encode_list(encodings))
        is_valid = is_valid_signature(key, digest, signature) and convert_signing_key(key) == signers.court_key
        require(is_valid, "the court's signature of the balances is invalid")
    balances_by_month: defaultdict[int | None, list[int]] = defaultdict(list)
    for chunk, each in zip(chunks, balances, strict=True):
        balances_by_month[chunk.month] += each
    iterators = {month: iter(each) for month, each in balances_by_month.items()}
    return SignedBalances([next(iterators[state.month]) for state in trace.list_states()], banks)


def convert_signing_key(key: bytes) -> bytes | None:
    """Return the Montgomery form of the Ed25519 `key`, or None if its order is not prime."""
    try:
        return crypto_sign_ed25519_pk_to_curve25519(key)
    except RuntimeError:
        return None
