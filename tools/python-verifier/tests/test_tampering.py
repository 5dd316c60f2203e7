"""Changed certificates and bundles. `septet audit verify` must reach the same verdict on each structural change."""

import io
import struct
from dataclasses import dataclass, replace
from itertools import pairwise

import pytest
from nacl.signing import SigningKey

from septet_verifier.bundle import MAGIC, verify_bundle
from septet_verifier.committees import verify_certificate
from septet_verifier.encoding import Reader, VerificationError, compute_hash, encode_bytes, encode_integer, encode_list
from septet_verifier.jubjub import GENERATOR, P, Point, read_point, sum_products
from septet_verifier.operations import read_committed_operations, read_operation
from septet_verifier.rows import encode_label

CHECKPOINT_SIZE = 272
CHUNK_HEADER_SIZE = 105
ENTRY_SIZE = 48
SIGNATURE_ENTRY_SIZE = 65


@dataclass
class Bundle:
    """The encoded parts of a bundle with one chunk."""

    header: bytes
    entries: bytes
    valid_chunks: list[bytes]
    bad_chunks: list[bytes]
    rows: list[bytes]

    def encode(self):
        chunk = self.entries + b"".join(self.valid_chunks) + encode_list(self.bad_chunks) + encode_list(self.rows)
        return MAGIC + encode_bytes(self.header) + encode_bytes(chunk)


def parse_bundle(path, genesis):
    frames = Reader(path.read_bytes().removeprefix(MAGIC))
    header, reader = frames.read_bytes(), Reader(frames.read_bytes())
    targets = read_committed_operations(reader, genesis)
    entries = reader.get_bytes_since(0)
    valid_chunks = [reader.read_array(CHUNK_HEADER_SIZE + 4 + 64 * len(targets) + 128) for _ in range(5)]
    rows = reader.read_remainder()[8:]
    offsets = [rows.index(encode_label(*target)) for target in targets] + [len(rows)]
    bundle = Bundle(header, entries, valid_chunks, [], [rows[start:end] for start, end in pairwise(offsets)])
    assert bundle.encode() == path.read_bytes()
    return bundle


@pytest.fixture(params=["reveal", "identify"])
def bundle(request, outputs, genesis):
    return parse_bundle(outputs.get_bundle_path(request.param), genesis)


@pytest.fixture
def run_audit(outputs, tmp_path):
    def run_command(data):
        path = tmp_path / "changed.evidence"
        path.write_bytes(data)
        return outputs.network.run_command("audit", "verify", path, "--genesis", outputs.network.genesis_path)

    return run_command


@pytest.fixture
def assert_rejected(genesis, run_audit):
    def check_bundle(data, message):
        with pytest.raises(VerificationError, match=message):
            verify_bundle(io.BytesIO(data), genesis)
        with pytest.raises(RuntimeError, match="invalid_evidence"):
            run_audit(data)

    return check_bundle


def flip_bit(data, offset):
    changed = bytearray(data)
    changed[offset] ^= 1 << offset % 8
    return bytes(changed)


def replace_signatures(data, offset, select_signatures):
    """Apply `select_signatures` to the encoded list of signatures at `offset`."""
    reader = Reader(data[offset:])
    signatures = select_signatures(reader.read_arrays(SIGNATURE_ENTRY_SIZE))
    return data[:offset] + encode_list(signatures) + reader.read_remainder()


def sign_digest(outputs, bank, role, digest):
    """Sign with one of the devnet's own keys, as a faulty bank would."""
    seed = outputs.replacement.founding_key_files[bank, role][-32:]
    return SigningKey(seed).sign(digest).signature


def sign_changed_shares(outputs, signed_chunk, change_shares):
    """Return the chunk's bank, and the chunk with changed shares, its old proof and a new signature."""
    reader = Reader(signed_chunk)
    header, shares, proof = reader.read_array(CHUNK_HEADER_SIZE), reader.read_arrays(64), reader.read_array(64)
    bank, content = header[68], header + encode_list(change_shares(shares))
    digest = compute_hash("septet/share-signature/v1", compute_hash("septet/share-chunk/v1", content), proof)
    return bank, content + proof + sign_digest(outputs, bank, "custodian", digest)


def add_cancelling_errors(shares):
    errors = [1, -1] + [0] * (len(shares) - 2)
    return [
        sum_products([(1, read_point(Reader(share))), (error, GENERATOR)]).to_bytes()
        for share, error in zip(shares, errors, strict=True)
    ]


def test_rejects_flipped_certificate_bytes(outputs, genesis):
    certificate = bytes.fromhex(outputs.payments[0]["certificate"])
    verify_certificate(certificate, genesis)
    for offset in range(len(certificate)):
        for changed in (flip_bit(certificate, offset), certificate[:offset], certificate + b"\0"):
            with pytest.raises(VerificationError):
                verify_certificate(changed, genesis)


def test_rejects_flipped_bundle_bytes(bundle, genesis):
    data = bundle.encode()
    verify_bundle(io.BytesIO(data), genesis)
    # The stride is below the size of a digest, key or field element.
    for offset in range(0, len(data), 29):
        with pytest.raises(VerificationError):
            verify_bundle(io.BytesIO(flip_bit(data, offset)), genesis)


@pytest.mark.parametrize(
    ("select_signatures", "message"),
    [(lambda entries: entries[:4], "has 4 signatures"), (lambda entries: [*entries[:4], entries[3]], "ascend")],
)
def test_rejects_four_checkpoint_signers(outputs, genesis, bundle, assert_rejected, select_signatures, message):
    certificate = bytes.fromhex(outputs.payments[0]["certificate"])
    offset = certificate.index(genesis.ledger_id) + CHECKPOINT_SIZE
    with pytest.raises(VerificationError, match=message):
        verify_certificate(replace_signatures(certificate, offset, select_signatures), genesis)
    for part in ("header", "entries"):
        changed = replace_signatures(getattr(bundle, part), CHECKPOINT_SIZE, select_signatures)
        assert_rejected(replace(bundle, **{part: changed}).encode(), message)


def split_header(header, genesis):
    """Return the encoded operations of order_proof, and the part of `header` that follows order_proof."""

    def read_element(reader):
        reader.read_array(ENTRY_SIZE)
        start_offset = reader.offset
        read_operation(reader, genesis)
        operation = reader.get_bytes_since(start_offset)
        reader.read_arrays(32)
        return operation

    reader = Reader(header[CHECKPOINT_SIZE:])
    reader.read_arrays(SIGNATURE_ENTRY_SIZE)
    return reader.read_list(read_element), reader.read_remainder()


def certify_order_after_replacement(outputs, genesis, delay_ms, approval_count):
    """Return the reveal's bundle, for which five validators certify another ledger of two entries.

    They are the replacement of bank 2's approval key and, `delay_ms` later, the order that its old key approved.
    """
    bundle, other_bundle = (parse_bundle(outputs.get_bundle_path(name), genesis) for name in ("reveal", "identify"))
    (replacement, _), _ = split_header(other_bundle.header, genesis)
    (order,), key_state = split_header(bundle.header, genesis)
    order = replace_signatures(order, -4 - 5 * SIGNATURE_ENTRY_SIZE, lambda entries: entries[:approval_count])
    entries = [
        struct.pack("<QQ", sequence, 1 + sequence * delay_ms) + compute_hash("septet/operation/v1", operation)
        for sequence, operation in enumerate([replacement, order])
    ]
    leaves = [compute_hash("septet/entry/v1", entry) for entry in entries]
    checkpoint = bytearray(bundle.header[:CHECKPOINT_SIZE])
    checkpoint[80:120] = encode_integer(2, 8) + compute_hash("septet/log-node/v1", *leaves)  # entry_count, ledger_root
    digest = compute_hash("septet/checkpoint/v1", checkpoint)
    signatures = [bytes([bank]) + sign_digest(outputs, bank, "validator", digest) for bank in range(1, 6)]
    elements = [entries[0] + replacement + encode_list(leaves[1:]), entries[1] + order + encode_list(leaves[:1])]
    return replace(bundle, header=checkpoint + encode_list(signatures) + encode_list(elements) + key_state).encode()


def test_rejects_certified_order_with_four_approvals(outputs, genesis, assert_rejected):
    data = certify_order_after_replacement(outputs, genesis, delay_ms=0, approval_count=4)
    assert_rejected(data, "order has 4 signatures")


def test_replaces_approval_key_from_the_next_block(outputs, genesis, run_audit, assert_rejected):
    data = certify_order_after_replacement(outputs, genesis, delay_ms=0, approval_count=5)
    assert len(verify_bundle(io.BytesIO(data), genesis).rows) == run_audit(data)["row_count"] == 3
    data = certify_order_after_replacement(outputs, genesis, delay_ms=1, approval_count=5)
    assert_rejected(data, "bank 2's signature of the order is invalid")


@pytest.mark.parametrize(
    ("change_rows", "message"),
    [
        pytest.param(lambda rows: [flip_bit(rows[0], -16), *rows[1:]], "row 0 is not the decryption", id="changed"),
        pytest.param(lambda rows: rows[::-1], "row 0 is not the decryption", id="reordered"),
        pytest.param(lambda rows: [*rows, rows[0]], "row count", id="added"),
        pytest.param(lambda rows: rows[:-1], "row count", id="dropped"),
    ],
)
def test_rejects_changed_rows(bundle, assert_rejected, change_rows, message):
    assert_rejected(replace(bundle, rows=change_rows(bundle.rows)).encode(), message)


def test_rejects_dropped_or_added_chunk(outputs, assert_rejected):
    frames = Reader(outputs.get_bundle_path("large").read_bytes().removeprefix(MAGIC))
    header, first, second = (encode_bytes(frames.read_bytes()) for _ in range(3))
    assert_rejected(MAGIC + header + first, "ends before its last frame")
    assert_rejected(MAGIC + header + second + first, "entry count is 1, expected 1024")
    assert_rejected(MAGIC + header + first + second + second, "trailing bytes")


def test_rejects_shares_of_another_order(outputs, genesis, assert_rejected):
    reveal, identify = (parse_bundle(outputs.get_bundle_path(name), genesis) for name in ("reveal", "identify"))
    assert_rejected(replace(reveal, valid_chunks=identify.valid_chunks).encode(), "another order")
    assert_rejected(replace(reveal, bad_chunks=identify.valid_chunks[:1]).encode(), "another order")


def test_rejects_shares_of_four_banks(bundle, assert_rejected):
    bundle.valid_chunks[4] = bundle.valid_chunks[3]
    assert_rejected(bundle.encode(), "expected distinct banks")


def test_rejects_blame_of_honest_bank(bundle, assert_rejected):
    chunk = bundle.valid_chunks[0]
    assert_rejected(replace(bundle, bad_chunks=[chunk]).encode(), "listed as bad, but are valid")
    changed = flip_bit(chunk, CHUNK_HEADER_SIZE + 4)
    assert_rejected(replace(bundle, bad_chunks=[changed]).encode(), "signature of its shares is invalid")


@pytest.mark.parametrize(
    "change_shares",
    [
        add_cancelling_errors,
        pytest.param(lambda shares: shares[1:], id="missing"),
        pytest.param(lambda shares: [b"\xff" * 64, *shares[1:]], id="malformed"),
        pytest.param(lambda shares: [Point.from_affine(0, P - 1).to_bytes(), *shares[1:]], id="small_order"),
    ],
)
def test_identifies_sender_of_invalid_share(outputs, genesis, bundle, run_audit, assert_rejected, change_shares):
    bank, bad_chunk = sign_changed_shares(outputs, bundle.valid_chunks[0], change_shares)
    data = replace(bundle, bad_chunks=[bad_chunk]).encode()
    assert verify_bundle(io.BytesIO(data), genesis).cheating_banks == {bank}
    assert run_audit(data)["cheating_banks"] == [bank]
    bundle.valid_chunks[0] = bad_chunk
    assert_rejected(bundle.encode(), "listed as valid, but are bad")
