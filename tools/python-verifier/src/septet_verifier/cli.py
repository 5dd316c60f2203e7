"""Verify a Septet certificate, receipt, operation or evidence bundle offline, and print what it proves as JSON."""

import argparse
import json
import sys
from dataclasses import asdict
from pathlib import Path
from typing import Any

from .bundle import Evidence, verify_bundle
from .committees import verify_certificate, verify_chain_file
from .encoding import VerificationError, require
from .genesis import Genesis, parse_genesis
from .holds import HOLD_SIGNATURE, verify_hold_bundle
from .operations import Sweep
from .person_bundle import PERSON_MAGIC, PersonEvidence, verify_person_bundle
from .receipts import verify_operation, verify_receipt
from .statement import LIMITS as STATEMENT_LIMITS
from .statement_bundle import STATEMENT_MAGIC, StatementEvidence, verify_statement_bundle

# Applies to a genesis, committee chain, certificate, receipt or operation. A bundle is read frame by frame.
MAX_FILE_SIZE = 33 << 20
PUBLIC_PAYMENT_FIELDS = ["withdrawal_amount", "account_id", "burned_amount"]


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="septet-verifier", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    certificate = commands.add_parser("certificate", help="verify a commit certificate")
    certificate.add_argument("path", metavar="FILE", type=Path, help="the certificate, in binary or hexadecimal")
    certificate.add_argument("--reference", type=str.upper, help="require this payment reference")
    certificate.add_argument("--operation-hash", metavar="HASH", type=str.lower, help="require this operation hash")
    certificate.set_defaults(build_report=build_certificate_report)
    evidence = commands.add_parser("evidence", help="verify the evidence bundle of an order")
    evidence.add_argument("path", metavar="FILE", type=Path, help="the evidence bundle")
    evidence.set_defaults(build_report=build_evidence_report)
    receipt = commands.add_parser("receipt", help="verify a payer's receipt")
    receipt.add_argument("path", metavar="FILE", type=Path, help="a file from `septet wallet receipt`")
    receipt.set_defaults(build_report=build_receipt_report)
    operation = commands.add_parser("operation", help="verify a payment, an opening or a sweep from the wallet API")
    operation.add_argument("path", metavar="FILE", type=Path, help="the response to GET /v1/operations/SEQUENCE")
    operation.set_defaults(build_report=build_operation_report)
    for command in (certificate, evidence, receipt, operation):
        command.add_argument("--genesis", metavar="FILE", type=Path, required=True, help="the trusted genesis.json")
        command.add_argument("--committees", metavar="FILE", type=Path, help="a file from `septet committee export`")
    return parser


def read_small_file(path: Path) -> bytes:
    with path.open("rb") as file:
        data = file.read(MAX_FILE_SIZE + 1)
    require(len(data) <= MAX_FILE_SIZE, f"{path} has more than {MAX_FILE_SIZE} bytes")
    return data


def read_certificate(path: Path) -> bytes:
    data = read_small_file(path)
    if data.startswith((b"\1", b"\2")):
        return data
    try:
        return bytes.fromhex(data.decode(json.detect_encoding(data)).strip().strip('"'))
    except ValueError as error:
        raise VerificationError(f"{path} is neither a certificate of version 1 or 2 nor hexadecimal text") from error


def build_certificate_report(arguments: argparse.Namespace, genesis: Genesis) -> dict[str, object]:
    entry, checkpoint = verify_certificate(read_certificate(arguments.path), genesis)
    identifiers = {"reference": entry.reference, "operation_hash": entry.operation_hash.hex()}
    for name, actual in identifiers.items():
        expected = getattr(arguments, name)
        require(expected in (None, actual), f"the certificate's {name} is {actual}, expected {expected}")
    return {
        **identifiers,
        "sequence": entry.sequence,
        "time_ms": entry.time_ms,
        "checkpoint_height": checkpoint.height,
        "committee_epoch": checkpoint.committee_epoch,
        "signing_banks": checkpoint.signing_banks,
    }


def build_evidence_report(arguments: argparse.Namespace, genesis: Genesis) -> dict[str, object]:
    with arguments.path.open("rb") as file:
        if file.peek(len(HOLD_SIGNATURE)).startswith(HOLD_SIGNATURE):
            return verify_hold_bundle(file.read(), genesis)
        if file.peek(len(PERSON_MAGIC)).startswith(PERSON_MAGIC):
            search = verify_person_bundle(file.read(), genesis)
            answers = {"person": search.person, "answers": search.answers, "silent_banks": search.silent_banks}
            return describe_order(search, genesis) | answers
        if not file.peek(len(STATEMENT_MAGIC)).startswith(STATEMENT_MAGIC):
            evidence = verify_bundle(file, genesis)
            return describe_order(evidence, genesis) | {"rows": evidence.rows}
        result = verify_statement_bundle(file.read(), genesis)
    period = {"start_ms": result.scope.start_ms, "end_ms": result.scope.end_ms}
    banks = {"attesting_banks": result.attesting_banks, "balance_attesting_banks": result.balance_attesting_banks}
    gaps = {"traced_end_ms": result.traced_end_ms, "has_public_notes": result.has_public_notes}
    content = {"limits": STATEMENT_LIMITS, "accounts": result.statements}
    return describe_order(result, genesis) | period | banks | gaps | content


def describe_order(evidence: Evidence | StatementEvidence | PersonEvidence, genesis: Genesis) -> dict[str, object]:
    order = evidence.order
    return {
        "order_id": order.order_id,
        "kind": order.kind.name.lower(),
        "court": order.court,
        "case_number": order.case_number,
        "document_hash": order.document_hash,
        "sequence": evidence.order_entry.sequence,
        "time_ms": evidence.order_entry.time_ms,
        "approving_banks": list(order.approvals),
        "cheating_banks": sorted(evidence.cheating_banks),
        "currency": {"code": genesis.currency_code, "decimals": genesis.currency_decimals},
    }


def build_receipt_report(arguments: argparse.Namespace, genesis: Genesis) -> dict[str, object]:
    currency = {"code": genesis.currency_code, "decimals": genesis.currency_decimals}
    return {"currency": currency, **asdict(verify_receipt(read_small_file(arguments.path), genesis))}


def build_operation_report(arguments: argparse.Namespace, genesis: Genesis) -> dict[str, object]:
    entry, operation = verify_operation(read_small_file(arguments.path), genesis)
    report = {"reference": entry.reference, "sequence": entry.sequence, "time_ms": entry.time_ms}
    public_fields = ["kind"] if isinstance(operation, Sweep) else ["kind", *PUBLIC_PAYMENT_FIELDS]
    return report | {name: getattr(operation, name) for name in public_fields}


def convert_to_json(value: Any) -> object:
    return value.hex() if isinstance(value, bytes) else asdict(value)


def main() -> None:
    """Print the report, or exit with status 1 and print nothing but the error."""
    arguments = build_parser().parse_args()
    try:
        genesis = parse_genesis(read_small_file(arguments.genesis))
        if arguments.committees:
            genesis = verify_chain_file(read_small_file(arguments.committees), genesis)
        report = arguments.build_report(arguments, genesis)
        ledger = {"ledger_id": genesis.ledger_id, "is_test_network": genesis.is_test_network}
        json.dump(ledger | report, sys.stdout, indent=2, default=convert_to_json)
        print(flush=True)
    except (OSError, VerificationError) as error:
        sys.exit(f"error: {error}")
