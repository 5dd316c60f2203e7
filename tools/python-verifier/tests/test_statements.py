"""The bundle of a statement, as a bank and as a court receive it."""

import json
import random
import subprocess

import pytest

from septet_verifier.encoding import VerificationError
from septet_verifier.statement_bundle import verify_statement_bundle


@pytest.mark.parametrize("name", ["statement", "court-statement"])
def test_decrypts_the_same_rows_as_the_console(outputs, name):
    command = ["septet-verifier", "evidence", outputs.get_bundle_path(name), "--genesis", outputs.network.genesis_path]
    report = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)
    rows = [{"account": each["account"], "row": row} for each in report["accounts"] for row in each["rows"]]
    assert rows == outputs.statement["rows"]["items"]
    balances = [(each["opening_balance"], each["closing_balance"]) for each in report["accounts"]]
    assert balances == [(each["opening_balance"], each["closing_balance"]) for each in outputs.statement["accounts"]]
    debits = {(row["row"]["reference"], row["row"]["kind"], row["row"]["amount"]) for row in rows}
    kinds_and_amounts = [("outgoing", 125_075), ("outgoing", 1), ("withdrawal", 4_000)]
    expected = {(each["reference"], *fields) for each, fields in zip(outputs.payments, kinds_and_amounts, strict=True)}
    assert expected <= debits
    assert (report["kind"], report["cheating_banks"]) == ("statement", [])
    assert len(report["attesting_banks"]) >= 5


def test_rejects_any_changed_or_further_byte(outputs, genesis):
    data = outputs.get_bundle_path("statement").read_bytes()
    for offset in random.Random(1).sample(range(len(data)), 40):
        with pytest.raises(VerificationError):
            verify_statement_bundle(data[:offset] + bytes([data[offset] ^ 1]) + data[offset + 1 :], genesis)
    for changed in (data[:-1], data + b"\0"):
        with pytest.raises(VerificationError):
            verify_statement_bundle(changed, genesis)
