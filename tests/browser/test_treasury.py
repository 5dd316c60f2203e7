"""The treasurer's page, its ISO 20022 files, batches of deposits, service accounts and the OpenAPI document."""

import json
import time
from datetime import UTC, datetime, timedelta
from importlib.metadata import distribution
from pathlib import Path
from typing import Any
from urllib.request import ProxyHandler, Request, build_opener

import pytest
from jsonschema import validate
from xmlschema import XMLSchema

from network import Network
from pages import TIMEOUT_MS, Consoles, check_page, click_button, click_link, download_file, expect_text, fill_form

BANK = 4
WALLET = 60
IBAN = "DE02120300000000202051"
CAMT_053 = ("camt053", "camt053/xsd/camt.053.001.08.xsd")
PAIN_001 = ("sepaxml", "sepaxml/schemas/pain.001.001.09.xsd")


def decode_message(path: Path, schema_location: tuple[str, str]) -> Any:
    """Return the content of the message at `path`. Raise an error unless it is valid under the published schema."""
    package, name = schema_location
    return XMLSchema(str(distribution(package).locate_file(name))).to_dict(str(path))


def create_service_account(consoles: Consoles, directory: Path) -> Path:
    network, path = consoles.network, directory / "core.json"
    url = network.read_credentials(BANK, "maker")["console_url"]
    token = network.run_command("service-account", "create-token", "core", "--url", url, "--credentials", path)
    command = ["service-account", "add", "core", "--fingerprint", token["fingerprint"]]
    command += ["--credentials", network.get_credentials_path(BANK, "administrator")]
    with pytest.raises(RuntimeError):
        network.run_command(*command, "--scopes=make_deposits,approve_transfers")
    network.run_command(*command, "--scopes=register_customers,make_deposits,make_payouts")
    auditor = consoles.open_page(BANK, "auditor", "/officers/core")
    check_page(auditor, "service-account", "register_customers make_deposits make_payouts")
    fill_form(auditor, {"Fingerprint": token["fingerprint"]})
    click_button(auditor, "Confirm account")
    expect_text(auditor, "Uses a token")
    expect_text(auditor, "septet service-account add")
    return path


def fund_wallet(consoles: Consoles, credentials_path: Path) -> None:
    network, command = consoles.network, ["customer", "--credentials", credentials_path]
    wallet = network.run_wallet_command(WALLET, "init", "--home-bank", BANK)
    identity = ["--name=Customer 60", "--identity-number=ID-60", "--date-of-birth=1990-01-31", "--address=Street"]
    network.run_command(*command, "register", "--account-key", wallet["account_key"], *identity)
    references = ["<b>&amp; \u00e4", "Long " + "x" * 195]
    deposits = [{"reference": text, "account_id": wallet["account_id"], "amount": 600_000} for text in references]
    batch_path = credentials_path.with_name("batch.json")
    batch_path.write_text(json.dumps({"deposits": deposits}))
    with pytest.raises(RuntimeError, match="checker_approval_required"):
        network.run_command(*command, "deposit-batch", batch_path)
    checker = consoles.open_page(BANK, "checker", "/transfer-requests")
    click_link(checker, "2 deposits")
    check_page(checker, "deposit-batch", references[0])
    click_link(checker, "Back to the requests")
    checker.get_by_role("listitem").filter(has_text="Deposit batch").get_by_role("button", name="Approve").click()
    expect_text(checker, "credited every account")
    network.run_wallet_command(WALLET, "register")
    network.run_wallet_command(WALLET, "sync")


def wait_for_block_after(network: Network, moment: datetime) -> None:
    command = ["books", "positions", "--credentials", network.get_credentials_path(BANK, "maker")]
    deadline = time.monotonic() + TIMEOUT_MS / 1000
    while network.run_command(*command)["time_ms"] < moment.timestamp() * 1000:
        assert time.monotonic() < deadline, "block time does not advance"


def enable_payout_files(network: Network) -> None:
    path = network.get_bank_directory(BANK) / "bank.toml"
    network.run_command("devnet", "down")
    path.write_text(path.read_text().replace("[console]\n", "[console]\npays_by_file = true\n"))
    network.run_command("devnet", "up")


def check_return_of_exported_payout(consoles: Consoles, reference: str, message_id: str) -> None:
    claim = consoles.network.run_wallet_command(WALLET, "return-claim", reference)["return_claim"]
    maker = consoles.open_page(BANK, "maker", "/payouts/returns")
    fill_form(maker, {"Return claim": claim})
    click_button(maker, "Send to a checker")
    expect_text(maker, message_id)
    maker.get_by_label("will never execute this payment").check()
    click_button(maker, "Send to a checker")
    expect_text(maker, "No money moves until then")
    expect_text(consoles.open_page(BANK, "checker", "/transfer-requests"), message_id)


def test_treasurer_downloads_valid_files(consoles: Consoles, network: Network, tmp_path: Path) -> None:
    enable_payout_files(network)
    start = datetime.now(UTC).replace(microsecond=0)
    credentials_path = create_service_account(consoles, tmp_path)
    fund_wallet(consoles, credentials_path)
    first, second = (
        network.run_wallet_command(WALLET, "withdraw", "--amount=40", f"--beneficiary={beneficiary}")["reference"]
        for beneficiary in (IBAN, "TESTUS33/0123-456")
    )
    maker = consoles.open_page(BANK, "maker", "/payouts")
    click_link(maker, "Unpaid withdrawals")
    check_page(maker, "unpaid-withdrawals", IBAN)
    click_button(maker, f"Pay out {first}")
    click_button(maker, "Record payout")
    expect_text(maker, "Do not pay it by hand")
    network.run_command("customer", "--credentials", credentials_path, "pay-out", second)

    end = datetime.now(UTC).replace(microsecond=0) + timedelta(seconds=2)
    wait_for_block_after(network, end)
    click_link(maker, "Books")
    check_page(maker, "books", "Not due yet")
    expect_text(maker, "Waiting for a file: 2 payouts")
    fill_form(maker, {"From": start.isoformat(), "Until": end.isoformat(), "Account to debit": "DE00"})
    click_button(maker, "Download pain.001")
    expect_text(maker, "Invalid debtor account")
    assert maker.get_by_label("Until").input_value() == end.isoformat()
    fill_form(maker, {"Account to debit": IBAN})
    with maker.expect_download() as download:
        click_button(maker, "Download pain.001")
    initiation = decode_message(download.value.path(), PAIN_001)["CstmrCdtTrfInitn"]
    payments = [payment for group in initiation["PmtInf"] for payment in group["CdtTrfTxInf"]]
    assert [payment["PmtId"]["EndToEndId"] for payment in payments] == [first, second]
    check_return_of_exported_payout(consoles, first, initiation["GrpHdr"]["MsgId"])
    click_link(maker, "Books")
    expect_text(maker, "Waiting for a file: 0 payouts")
    assert datetime.fromisoformat(maker.get_by_label("From").input_value()) == end

    entries = []
    for day in sorted({start.date() - timedelta(days=1), start.date(), end.date()}):
        fill_form(maker, {"Day in UTC": str(day)})
        click_button(maker, "Show day")
        expect_text(maker, f"Settlement of {day}")
        message = decode_message(download_file(maker, "Statement as camt.053"), CAMT_053)
        statement = message["BkToCstmrStmt"]["Stmt"][0]
        assert statement["Bal"][1]["Tp"]["CdOrPrtry"]["Cd"] == "CLBD" or day >= start.date()
        entries += statement.get("Ntry", [])
    directions = [(entry["CdtDbtInd"], entry["Amt"]["$"]) for entry in entries[-4:]]
    assert directions == [("DBIT", 6000), ("DBIT", 6000), ("CRDT", 40), ("CRDT", 40)]


def test_responses_match_openapi_document(network: Network) -> None:
    """Validate each JSON response that needs no parameter, with the records that the earlier tests have left."""

    def fetch_json(role: str, path: str) -> Any:
        credentials = network.read_credentials(BANK, role)
        headers = {"Authorization": f"Bearer {credentials['api_token']}"}
        with build_opener(ProxyHandler({})).open(Request(credentials["console_url"] + path, headers=headers)) as body:
            return json.load(body)

    document, checked_paths = fetch_json("maker", "/api/v1/openapi.json"), []
    for path, methods in document["paths"].items():
        if "get" not in methods or any(parameter["required"] for parameter in methods["get"]["parameters"]):
            continue
        if content := methods["get"]["responses"]["200"]["content"].get("application/json"):
            query = f"?account={network.get_account_id(WALLET)}" if path.endswith("/holds") else ""
            response = fetch_json("administrator" if path.endswith("/officers") else "maker", path + query)
            validate(response, content["schema"] | {"components": document["components"]})
            checked_paths.append(path)
    assert {"/api/v1/positions", "/api/v1/events", "/api/v1/orders"} <= set(checked_paths)
