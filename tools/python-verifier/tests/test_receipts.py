"""Receipts, and operations from the wallet API."""

import json
import subprocess
import tarfile
from pathlib import Path

import pytest

from septet_verifier.committees import verify_chain_file
from septet_verifier.encoding import Reader, VerificationError
from septet_verifier.genesis import parse_genesis
from septet_verifier.operations import Sweep, read_operation
from septet_verifier.receipts import verify_operation, verify_receipt

RELEASE_DIRECTORY = Path(__file__).parents[3] / "tests/release-data"


def run_verifier(outputs, *arguments):
    command = ["septet-verifier", *arguments, "--genesis", outputs.network.genesis_path]
    return json.loads(subprocess.run(command, capture_output=True, check=True).stdout)


def get_receipt_path(outputs, payment):
    return outputs.network.directory / f"{payment['reference']}.receipt"


@pytest.fixture
def current_genesis(outputs, genesis):
    return verify_chain_file((outputs.network.directory / "committees.bin").read_bytes(), genesis)


def test_verifies_receipts_of_both_committee_epochs(outputs):
    accounts = [row["account_id"] for row in outputs.identity_rows[:2]]
    for payment, amount in [(outputs.payments[0], 125075), (outputs.replacement.payment, 100)]:
        report = run_verifier(outputs, "receipt", get_receipt_path(outputs, payment))
        actual = [report[name] for name in ("reference", "sender", "recipient", "amount")]
        assert actual == [payment["reference"], *accounts, amount]


def test_verifies_the_receipts_of_the_first_release():
    with tarfile.open(RELEASE_DIRECTORY / "0cf39a3.tar.xz") as archive:
        files = {Path(member.name): archive.extractfile(member).read() for member in archive if member.isfile()}
    genesis = parse_genesis(files[Path("devnet/genesis.json")])
    reference = json.loads(files[Path("payment.json")])["reference"]
    assert verify_receipt(files[Path(f"receipts/{reference}.receipt")], genesis).reference == reference


def test_rejects_changed_receipts(outputs, genesis):
    data = get_receipt_path(outputs, outputs.payments[0]).read_bytes()
    # The version, the circuit version, the tracing tag or a nullifier, an output and the escrow.
    for offset in (0, 34, 150, 600, 750):
        with pytest.raises(VerificationError):
            verify_receipt(data[:offset] + bytes([data[offset] ^ 4]) + data[offset + 1 :], genesis)
    with pytest.raises(VerificationError, match="trailing bytes"):
        verify_receipt(data + b"\0", genesis)


def test_rejects_a_receipt_whose_output_is_another_note(outputs, genesis, monkeypatch):
    """No committed operation has such an output, so the test changes the commitment's domain."""
    monkeypatch.setattr("septet_verifier.receipts.NOTE_COMMITMENT_DOMAIN", 4)
    with pytest.raises(VerificationError, match="does not open the payment's output"):
        verify_receipt(get_receipt_path(outputs, outputs.payments[0]).read_bytes(), genesis)


def test_verifies_each_operation_and_rejects_a_changed_one(outputs, current_genesis):
    for sequence, data in outputs.operations.items():
        assert verify_operation(data, current_genesis)[0].sequence == sequence
        with pytest.raises(VerificationError, match="another operation's hash"):
            verify_operation(data[:35] + bytes([data[35] ^ 1]) + data[36:], current_genesis)


def test_reports_the_public_values_of_an_operation(outputs, tmp_path):
    reports = []
    for data in outputs.operations.values():
        (tmp_path / "operation").write_bytes(data)
        chain_path = outputs.network.directory / "committees.bin"
        reports.append(run_verifier(outputs, "operation", tmp_path / "operation", "--committees", chain_path))
    withdrawals = [(item["reference"], item["withdrawal_amount"]) for item in reports if item.get("withdrawal_amount")]
    assert withdrawals == [(outputs.payments[2]["reference"], 4000)]
    openings = {report["account_id"] for report in reports if report["kind"] == "opening"}
    assert openings == {row["account_id"] for row in outputs.identity_rows[:2]}


def test_reads_a_sweep_of_the_documented_size(outputs, genesis):
    """These wallets never sweep, so the body is an account operation's common fields, followed by zeros."""
    common_fields = next(data for data in outputs.operations.values() if data[2] == 4)[3 : 3 + 267]
    reader = Reader(b"\5" + common_fields.ljust(1003, b"\0"))
    assert read_operation(reader, genesis) == Sweep()
    reader.check_end()
