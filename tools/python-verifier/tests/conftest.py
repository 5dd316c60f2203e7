"""One devnet produces the certificates and bundles for all tests."""

import tempfile
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import pytest

from network import COMMAND_TIMEOUT_S, Network
from septet_verifier.genesis import Genesis, parse_genesis

# One more than a chunk holds.
CUSTOMER_COUNT = 1025


@dataclass
class Replacement:
    """A payment of committee epoch 1, and the key files of the founders, indexed by bank and role."""

    payment: dict
    founding_key_files: dict[tuple[int, str], bytes]


@dataclass
class Outputs:
    """What the devnet produced. The files are `NAME.evidence` and `order.txt` in the network's directory."""

    network: Network
    payments: list[dict]
    identity_rows: list[dict]
    order_ids: dict[str, str]
    replacement: Replacement
    # The wallet API's responses for the operations with a proof, indexed by sequence number.
    operations: dict[int, bytes]
    # The console's page of the statement of customers 1 to 3.
    statement: dict

    def get_bundle_path(self, name: str) -> Path:
        return self.network.directory / f"{name}.evidence"


def register_customer(network: Network, number: int, account_key: str) -> dict:
    """Register a customer, and return the row that an identify order must give."""
    home_bank = (number - 1) % 7 + 1
    identity = {
        "name": f"Customer {number}",
        "date_of_birth": "1990-01-31",
        "identity_number": f"ID-{number}",
        "address": f"Beispielstraße {number}",
    }
    options = [f"--{name.replace('_', '-')}={value}" for name, value in identity.items()]
    command = ["customer", "--credentials", network.get_credentials_path(home_bank, "maker"), "register"]
    account_id = network.run_command(*command, "--account-key", account_key, *options)["account_id"]
    return {"account_id": account_id, "home_bank": home_bank, "identity": identity}


def create_customer(network: Network, number: int) -> dict:
    """Customers 1 and 2 get funded wallets. The others get only an account."""
    if number > 2:
        return register_customer(network, number, number.to_bytes(32, "little").hex())
    wallet = network.run_wallet_command(number, "init", "--home-bank", number)
    row = register_customer(network, number, wallet["account_key"])
    command = ["customer", "--credentials", network.get_credentials_path(number, "maker"), "deposit"]
    network.run_command(*command, "--account", wallet["account_id"], "--amount=5000", "--reference=1")
    network.run_wallet_command(number, "register")
    return row


def execute_order(network: Network, name: str, kind: str, targets: list[str], *options: str) -> str:
    """Have banks 1 to 5 approve an order, download its bundle as `name`, and return its id."""

    def run_order_command(bank, role, *arguments):
        return network.run_command("order", "--credentials", network.get_credentials_path(bank, role), *arguments)

    document_path = network.directory / "order.txt"
    document_path.write_text("Test order")
    case = ["--court=Test Court", f"--case-number={name}", "--legal-basis=Section 1", f"--document={document_path}"]
    deadline = time.strftime("--deadline=%Y-%m-%dT%H:%MZ", time.gmtime(time.time() + 86_400))
    proposal = run_order_command(1, "maker", "propose", *case, deadline, "--recipients=1,2,3", *options, kind, *targets)
    order_id = proposal["order"]["order_id"]
    run_order_command(1, "checker", "approve", order_id)
    for bank in range(2, 6):
        wait_until(lambda bank=bank: order_id in str(run_order_command(bank, "maker", "list")))
        run_order_command(bank, "maker", "approve", order_id)
        run_order_command(bank, "checker", "approve", order_id)
    run_order_command(1, "checker", "show", order_id, "--wait=300")
    run_order_command(1, "checker", "download", order_id, "evidence", f"--output={network.directory / name}.evidence")
    return order_id


def execute_statement(network: Network, account_ids: list[str], court_key: str) -> dict:
    """Write the bundles `statement` and `court-statement`, and return the console's page of the statement."""
    days = [time.strftime("%Y-%m-%d", time.localtime(time.time() + offset)) for offset in (-86_400, 86_400)]
    options = [f"--first-day={days[0]}", f"--last-day={days[1]}", f"--court-key={court_key}"]
    order_id = execute_order(network, "statement", "statement", account_ids, *options)
    package, bundle = network.directory / "statement.sealed", network.directory / "court-statement.evidence"
    command = ["order", "--credentials", network.get_credentials_path(1, "checker")]
    network.run_command(*command, "download", order_id, "court_package", "--output", package)
    key_options = ["--genesis", network.genesis_path, "--key", network.directory / "court.key"]
    network.run_command("audit", "open", package, *key_options, "--output", bundle)
    return network.run_command(*command, "result", order_id)


def wait_until(condition) -> None:
    deadline = time.monotonic() + COMMAND_TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline, f"the condition is false after {COMMAND_TIMEOUT_S} s"
        time.sleep(0.1)


def run_bank_command(network: Network, bank: int, *arguments: object):
    return network.run_command(*arguments, "--directory", network.get_bank_directory(bank))


def commit_resolution(network: Network, kind: str, *options: str) -> None:
    path = network.directory / f"{kind}.json"
    proposal = run_bank_command(network, 2, "resolution", "propose", kind, *options, "--output", path)
    for bank in range(1, 6):
        run_bank_command(network, bank, "resolution", "approve", path, "--expected-id", proposal["id"])
    run_bank_command(network, 2, "resolution", "submit", path)


def replace_member(network: Network) -> Replacement:
    """Replace every key of bank 2 that the verifier uses, pay again, and export `committees.bin`."""
    key_files = {
        (bank, role): (network.get_bank_directory(bank) / "secrets" / role / "signing.key").read_bytes()
        for bank in range(1, 8)
        for role in ("validator", "custodian")
    }
    path = network.get_bank_directory(2) / "descriptor.json"
    commit_resolution(network, "member", "--keys=consensus,custodian,approval", "--name=Renamed", f"--addresses={path}")
    wait_until(lambda: run_bank_command(network, 1, "committee", "show")["epoch"] == 1)
    request = network.run_wallet_command(2, "request", "--amount=1")["request"]
    payment = network.run_wallet_command(1, "pay", request)
    run_bank_command(network, 1, "committee", "export", "--output", network.directory / "committees.bin")
    network.run_command("devnet", "up")  # Waits until every process is ready again.
    return Replacement(payment, key_files)


def fetch_operations(network: Network, last_reference: str) -> dict[int, bytes]:
    """Return the operations with a proof up to the payment `last_reference`."""
    url = network.run_command("devnet", "up")["banks"][0]["wallet_urls"][0]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    last = int(last_reference[1:].split("-")[0])
    responses = {number: opener.open(f"{url}/v1/operations/{number}").read() for number in range(last + 1)}
    return {number: data for number, data in responses.items() if data[2:3] in (b"\0", b"\4", b"\5")}


def produce_outputs(network: Network) -> Outputs:
    with ThreadPoolExecutor(28) as executor:
        rows = list(executor.map(lambda number: create_customer(network, number), range(1, CUSTOMER_COUNT + 1)))
    payments = []
    for payer, payee, amount in [(1, 2, "1250.75"), (2, 1, "0.01")]:
        request = network.run_wallet_command(payee, "request", "--amount", amount)["request"]
        payments.append(network.run_wallet_command(payer, "pay", request))
    payments.append(network.run_wallet_command(2, "withdraw", "--amount=40", "--beneficiary=DE02120300000000202051"))
    references, account_ids = [payment["reference"] for payment in payments], [row["account_id"] for row in rows]
    order_ids = {
        "reveal": execute_order(network, "reveal", "reveal", references),
        "large": execute_order(network, "large", "identify", account_ids),
    }
    # The last order has an approval by bank 2's new key, shares of epoch 1, and a court key.
    commit_resolution(network, "approval-key")
    commit_resolution(network, "reshare")
    wait_until(lambda: run_bank_command(network, 1, "key", "status")["key_set"]["epoch"] == 1)
    court_key = network.run_command("audit", "court-key", "--key", network.directory / "court.key")["court_key"]
    commit_resolution(network, "court-key", "--court=Test Court", f"--court-key={court_key}")
    order_ids["identify"] = execute_order(network, "identify", "identify", account_ids[:2], f"--court-key={court_key}")
    statement = execute_statement(network, account_ids[:3], court_key)
    replacement = replace_member(network)
    references = [references[0], replacement.payment["reference"]]
    order_ids["replaced"] = execute_order(network, "replaced", "reveal", references)
    execute_order(network, "person", "find_person", [], "--identity-number=id 9")
    for reference in references:
        network.run_wallet_command(1, "receipt", reference, "--output", network.directory / f"{reference}.receipt")
    return Outputs(
        network, payments, rows, order_ids, replacement, fetch_operations(network, references[-1]), statement
    )


@pytest.fixture(scope="session")
def outputs() -> Iterator[Outputs]:
    """The devnet has stopped before any test runs, so verification is offline."""
    with tempfile.TemporaryDirectory() as directory:
        network = Network(Path(directory))
        with network.run_devnet():
            outputs = produce_outputs(network)
        yield outputs


@pytest.fixture(scope="session")
def genesis(outputs: Outputs) -> Genesis:
    return parse_genesis(outputs.network.genesis_path.read_bytes())
