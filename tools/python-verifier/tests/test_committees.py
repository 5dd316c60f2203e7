"""Files from after a change of the committee, and signatures by the keys that it replaced."""

import io

import pytest
from nacl.signing import SigningKey

from septet_verifier.bundle import CHAINED_MAGIC, MAGIC, verify_bundle
from septet_verifier.committees import read_changes, verify_certificate, verify_chain_file
from septet_verifier.encoding import Reader, VerificationError, compute_hash, encode_integer, encode_list

CHECKPOINT_SIZE = 272
EPOCH_OFFSET = 38


@pytest.fixture
def certificate(outputs):
    return bytes.fromhex(outputs.replacement.payment["certificate"])


@pytest.fixture
def chain(outputs, genesis):
    return verify_chain_file((outputs.network.directory / "committees.bin").read_bytes(), genesis)


def get_founding_key(outputs, bank, role):
    return SigningKey(outputs.replacement.founding_key_files[bank, role][-32:])


def test_verifies_certificates_of_both_epochs(outputs, genesis, chain, certificate):
    for trusted in (genesis, chain):
        for epoch, data in enumerate([bytes.fromhex(outputs.payments[0]["certificate"]), certificate]):
            assert verify_certificate(data, trusted)[1].committee_epoch == epoch


def test_rejects_every_changed_byte(genesis, certificate):
    for offset, byte in enumerate(certificate):
        with pytest.raises(VerificationError):
            verify_certificate(certificate[:offset] + bytes([byte ^ 1]) + certificate[offset + 1 :], genesis)


@pytest.mark.parametrize(("epoch", "message"), [(0, "not part of committee epoch 0"), (1, "bank 2's signature")])
def test_rejects_replaced_consensus_key(outputs, chain, certificate, epoch, message):
    reader = Reader(certificate)
    reader.read_integer(1)
    read_changes(reader, chain)
    reader.read_array(48)  # entry
    reader.read_arrays(32)  # path
    prefix, checkpoint = reader.get_bytes_since(0), reader.read_array(CHECKPOINT_SIZE)
    checkpoint = checkpoint[:EPOCH_OFFSET] + encode_integer(epoch, 2) + checkpoint[EPOCH_OFFSET + 2 :]
    digest = compute_hash("septet/checkpoint/v1", checkpoint)
    keys = {bank: get_founding_key(outputs, bank, "validator") for bank in range(1, 6)}
    signatures = [bytes([bank]) + key.sign(digest).signature for bank, key in keys.items()]
    with pytest.raises(VerificationError, match=message):
        verify_certificate(prefix + checkpoint + encode_list(signatures), chain)


def test_accepts_replaced_custodian_key_only_for_earlier_orders(outputs, chain):
    (end,), old_key = chain.epoch_ends, bytes(get_founding_key(outputs, 2, "custodian").verify_key)
    assert chain.list_custodian_keys(2, end.time_ms) == [old_key, end.new_keys["custodian_key"]]
    assert chain.list_custodian_keys(2, end.time_ms + 1) == [end.new_keys["custodian_key"]]


def test_verifies_bundles_of_both_epochs(outputs, genesis, chain):
    assert len(verify_bundle(io.BytesIO(outputs.get_bundle_path("reveal").read_bytes()), chain).rows) == 3
    path = outputs.get_bundle_path("replaced")
    assert [row.amount for row in verify_bundle(io.BytesIO(path.read_bytes()), genesis).rows] == [125_075, 100]
    report = outputs.network.run_command("audit", "verify", path, "--genesis", outputs.network.genesis_path)
    assert report["row_count"] == 2

    frames = Reader(path.read_bytes().removeprefix(CHAINED_MAGIC))
    frames.read_bytes()
    with pytest.raises(VerificationError, match="no changes lead to committee epoch 1"):
        verify_bundle(io.BytesIO(MAGIC + frames.read_remainder()), genesis)
