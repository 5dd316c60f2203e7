"""The bundle of a search for a person, from after a change of the committee."""

import json
import random
import subprocess

import pytest

from septet_verifier.encoding import VerificationError
from septet_verifier.person_bundle import verify_person_bundle


def test_reports_the_account_with_that_identity_number(outputs):
    bundle_path = outputs.get_bundle_path("person")
    command = ["septet-verifier", "evidence", bundle_path, "--genesis", outputs.network.genesis_path]
    report = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)
    rows = [{"home_bank": answer["bank"], **account} for answer in report["answers"] for account in answer["accounts"]]
    assert rows == [outputs.identity_rows[8]]
    assert (report["kind"], report["person"]["identity_number"]) == ("find_person", "id 9")


def test_rejects_any_changed_or_further_byte(outputs, genesis):
    data = outputs.get_bundle_path("person").read_bytes()
    offsets = [data.index(b"id 9"), data.index(b"Customer 9"), *random.Random(1).sample(range(len(data)), 40)]
    for offset in offsets:
        with pytest.raises(VerificationError):
            verify_person_bundle(data[:offset] + bytes([data[offset] ^ 1]) + data[offset + 1 :], genesis)
    for changed in (data[:-1], data + b"\0"):
        with pytest.raises(VerificationError):
            verify_person_bundle(changed, genesis)
