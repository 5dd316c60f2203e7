"""The bundle of a statement, as a bank and as a court receive it."""

import json
import random
import subprocess
import tarfile
from pathlib import Path

import pytest

from septet_verifier.encoding import Reader, VerificationError, encode_integer, encode_list
from septet_verifier.genesis import parse_genesis
from septet_verifier.operations import StatementScope
from septet_verifier.statement import Booking, decrypt_statements, settle_opening_balance
from septet_verifier.statement_bundle import verify_statement_bundle
from septet_verifier.trace import Movement, SearchEnd, read_trace


@pytest.mark.parametrize("name", ["statement", "court-statement"])
def test_decrypts_the_same_rows_as_the_console(outputs, name):
    command = ["septet-verifier", "evidence", outputs.get_bundle_path(name), "--genesis", outputs.network.genesis_path]
    report = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)
    rows = [{"account": each["account"], "row": row} for each in report["accounts"] for row in each["rows"]]
    assert rows == outputs.statement["rows"]["items"]
    for key in ("opening_balance", "closing_balance", "coverage"):
        assert [each[key] for each in report["accounts"]] == [each[key] for each in outputs.statement["accounts"]]
    debits = {(row["row"]["reference"], row["row"]["kind"], row["row"]["amount"]) for row in rows}
    kinds_and_amounts = [("outgoing", 125_075), ("outgoing", 1), ("withdrawal", 4_000)]
    expected = {(each["reference"], *fields) for each, fields in zip(outputs.payments, kinds_and_amounts, strict=True)}
    assert expected <= debits
    assert (report["kind"], report["cheating_banks"]) == ("statement", [])
    assert len(report["attesting_banks"]) >= 5


def test_verifies_the_bundle_of_the_fourth_release():
    with tarfile.open(Path(__file__).parents[3] / "tests" / "release-data" / "c19993b2.tar.xz") as archive:
        names = "./statement.bundle", "./devnet/genesis.json", "./debtor-payment.json"
        bundle, genesis, payment = (archive.extractfile(name).read() for name in names)
    evidence = verify_statement_bundle(bundle, parse_genesis(genesis))
    assert json.loads(payment)["reference"] in [row.reference for each in evidence.statements for row in each.rows]
    assert not evidence.has_public_notes


@pytest.mark.parametrize(
    ("unburned_amount", "rows", "expected_rows"),
    [
        (0, [("seizure", 30), ("earlier_funds", 50)], [("earlier_funds", 30), ("seizure", 30), ("earlier_funds", 20)]),
        (30, [("earlier_funds", 10), ("earlier_funds", 40)], [("earlier_funds", 20)]),
    ],
)
def test_counts_seized_money_once_as_earlier_funds(unburned_amount, rows, expected_rows):
    booking = Booking(has_all_subaccounts=True, may_use_first_circuit=True, unburned_amount=unburned_amount)
    movements = [Movement(kind, index, f"P{index}", 0, amount=amount) for index, (kind, amount) in enumerate(rows)]
    opening_balance, movements = settle_opening_balance(booking, movements)
    assert (opening_balance, [(each.kind, each.amount) for each in movements]) == (0, expected_rows)


def test_reports_the_end_of_the_search_for_its_account_only():
    account_ids = [bytes([number]) * 32 for number in (1, 2)]
    search_end = account_ids[1] + encode_integer(7, 8) + bytes.fromhex("0000000A") + encode_integer(9, 8)
    reader = Reader(encode_integer(0, 4) + encode_list([]) * 6 + encode_list([search_end]))
    trace = read_trace(reader, 1)
    reader.check_end()
    statements = decrypt_statements(StatementScope(account_ids, 0, 1), trace, [], {}, True)
    assert [statement.search_end for statement in statements] == [None, SearchEnd("P7-0000000A", 9)]


@pytest.mark.parametrize("name", ["statement", "court-statement"])
def test_rejects_any_changed_or_further_byte(outputs, genesis, name):
    data = outputs.get_bundle_path(name).read_bytes()
    # The balances and their signatures end the file.
    for offset in [*random.Random(1).sample(range(len(data)), 40), *range(len(data) - 260, len(data), 20)]:
        with pytest.raises(VerificationError):
            verify_statement_bundle(data[:offset] + bytes([data[offset] ^ 1]) + data[offset + 1 :], genesis)
    for changed in (data[:-1], data + b"\0"):
        with pytest.raises(VerificationError):
            verify_statement_bundle(changed, genesis)
