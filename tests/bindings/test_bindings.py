"""Whole payments through the generated Python and Kotlin bindings, with real proofs on seven local banks."""

import multiprocessing
import os
import resource
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
from septet_wallet import Balance, EntryKind, NetworkSettings, Wallet, WalletError, parse_request

from network import COMMAND_TIMEOUT_S, Network

BINDINGS_DIRECTORY = Path(os.environ["SEPTET_BINDINGS"])
KOTLIN_COMPILER = os.environ["SEPTET_KOTLINC"]
JNA_PATH = "/usr/share/java/jna.jar"
PASSPHRASE = "bindings test passphrase"
BENEFICIARY = "DE02120300000000202051"


def get_network_path(network: Network) -> Path:
    return network.directory / "devnet" / "network.json"


def read_settings(network: Network) -> NetworkSettings:
    return NetworkSettings(network_json=get_network_path(network).read_text(), timeout_seconds=COMMAND_TIMEOUT_S)


def register_account(network: Network, name: str, bank: int, account_key: str, deposit: str | None = None) -> None:
    command = ["customer", "--credentials", network.get_credentials_path(bank, "maker")]
    identity = [f"--name={name}", f"--identity-number={name}", "--date-of-birth=1990-01-31", "--address=Sample Street"]
    account_id = network.run_command(*command, "register", "--account-key", account_key, *identity)["account_id"]
    if deposit:
        network.run_command(*command, "deposit", "--account", account_id, "--amount", deposit, "--reference", name)


def sync_until(wallet: Wallet, condition: Callable[[Balance], bool]) -> None:
    deadline = time.monotonic() + COMMAND_TIMEOUT_S
    while not condition(balance := wallet.sync()):
        assert time.monotonic() < deadline, f"the balance is {balance} after {COMMAND_TIMEOUT_S} s"
        time.sleep(0.1)


@contextmanager
def expect_error(expected_variant: str, expected_code: str) -> Iterator[None]:
    # The generated code attaches the variants at run time, so mypy does not know them.
    with pytest.raises(getattr(WalletError, expected_variant)) as caught:
        yield
    assert vars(caught.value)["code"] == expected_code


def test_pays_from_python(network: Network, tmp_path: Path) -> None:
    payer = Wallet.create(str(tmp_path / "payer"), PASSPHRASE, read_settings(network), 1)
    payee = Wallet.create(str(tmp_path / "payee"), PASSPHRASE, read_settings(network), 2)
    payer_account, payee_account = payer.get_account(), payee.get_account()
    register_account(network, "python-payer", 1, payer_account.account_key, deposit="50.00")
    register_account(network, "python-payee", 2, payee_account.account_key)
    sync_until(payer, lambda balance: balance.is_registered and balance.available == 5000)
    sync_until(payee, lambda balance: balance.is_registered)
    payee.acknowledge_changes(payee.list_changes().cursor)

    request = payee.create_request(1250, "Käse 🧀", 86_400)
    assert parse_request(request.uri) == request
    assert (request.address, request.amount, request.memo) == (payee_account.address, 1250, "Käse 🧀")
    assert payer.find_payment("order-1") is None
    payment = payer.pay("order-1", request.uri)
    sent = payment.entry
    assert not payment.was_already_paid
    assert (sent.kind, sent.amount, sent.recipient) == (EntryKind.SENT, 1250, payee_account.account_id)
    assert payer.find_payment("order-1") == sent

    # The id also covers a reissued request and the bare address, after a restart of the app.
    payer.shut_down()
    payer = Wallet.open(str(tmp_path / "payer"), PASSPHRASE)
    for target in (request.uri, payee.create_request(1250, request.memo, 86_400).uri, request.address):
        repeated = payer.pay("order-1", target, 1250, request.memo)
        assert (repeated.was_already_paid, repeated.entry) == (True, sent)
    with expect_error("InvalidInput", "id_conflict"):
        payer.pay("order-1", request.address, 1)
    with expect_error("Refused", "insufficient_funds"):
        payer.pay("order-2", request.address, 3751)

    sync_until(payee, lambda balance: balance.available == 1250)
    (change,) = payee.list_changes().changes
    received = change.entry
    assert (change.is_lost, received.kind, received.reference) == (False, EntryKind.RECEIVED, sent.reference)
    assert (received.amount, received.memo, received.tag) == (1250, request.memo, request.tag)

    receipt = payer.create_receipt(sent.reference)
    verified = payee.verify_receipt(receipt)
    assert (verified.sender, verified.recipient, verified.amount) == (payer_account.account_id, sent.recipient, 1250)
    assert payee.import_receipt(receipt) == received
    assert payee.get_balance().available == 1250
    with expect_error("InvalidInput", "invalid_input"):
        payee.verify_receipt(receipt[:-1])

    withdrawal = payer.withdraw("cash-1", 750, BENEFICIARY).entry
    assert (withdrawal.kind, withdrawal.amount, withdrawal.memo) == (EntryKind.WITHDRAWAL, 750, BENEFICIARY)
    balance = payer.get_balance()
    assert (balance.available, balance.pending, balance.held) == (3000, 0, 0)
    payer.shut_down()
    payee.shut_down()

    restored = Wallet.restore(str(tmp_path / "copy"), PASSPHRASE, read_settings(network), payer.expose_seed_phrase())
    assert restored.get_balance().is_restoring
    sync_until(restored, lambda balance: balance.available == 3000 and not balance.is_restoring)
    assert restored.list_history()[-2:] == [sent, withdrawal]
    assert restored.pay("order-1", request.uri).was_already_paid
    restored.shut_down()


def test_reports_typed_errors_in_python(network: Network, tmp_path: Path) -> None:
    directory, settings = str(tmp_path / "wallet"), read_settings(network)
    # A bound socket that does not listen refuses every connection.
    with socket.socket() as proxy:
        proxy.bind(("127.0.0.1", 0))
        settings.proxy_address, settings.timeout_seconds = f"127.0.0.1:{proxy.getsockname()[1]}", 1
        wallet = Wallet.create(directory, PASSPHRASE, settings, 1)
        address = wallet.get_account().address
        with expect_error("Unavailable", "unavailable"):
            wallet.pay("order-1", address, 1)
    invalid_calls: list[Callable[[], object]] = [
        lambda: Wallet.create(str(tmp_path / "other"), PASSPHRASE, settings, 8),
        lambda: Wallet.create(str(tmp_path / "other"), PASSPHRASE, NetworkSettings(network_json="{}"), 1),
        lambda: Wallet.restore(str(tmp_path / "other"), PASSPHRASE, settings, "abandon ability"),
        lambda: parse_request(address),
        lambda: wallet.create_request(1, "m" * 65, 60),
        lambda: wallet.pay("", address, 1),
        lambda: wallet.pay("order-1", address),
        lambda: wallet.pay("order-1", address, 0),
        lambda: wallet.withdraw("cash-1", 1, BENEFICIARY[:-1]),
        lambda: wallet.create_receipt("P1042-7F3A9C2B"),
    ]
    for call in invalid_calls:
        with expect_error("InvalidInput", "invalid_input"):
            call()
    wallet.shut_down()
    # Without its records, the wallet cannot tell whether an earlier call has started the payment.
    with expect_error("Pending", "storage_failure"):
        wallet.pay("order-1", address, 1)
    with expect_error("InvalidInput", "wrong_passphrase"):
        Wallet.open(directory, "another passphrase")
    with expect_error("Storage", "wallet_not_found"):
        Wallet.open(str(tmp_path / "other"), PASSPHRASE)


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_refuses_a_call_in_a_forked_process(network: Network, tmp_path: Path) -> None:
    Wallet.create(str(tmp_path), PASSPHRASE, read_settings(network), 1).shut_down()

    def open_wallet() -> None:
        with expect_error("InvalidInput", "invalid_input"):
            Wallet.open(str(tmp_path), PASSPHRASE)

    process = multiprocessing.get_context("fork").Process(target=open_wallet, daemon=True)
    process.start()
    process.join(COMMAND_TIMEOUT_S)
    assert process.exitcode == 0


def test_opens_the_records_again_after_a_failed_write(network: Network, tmp_path: Path) -> None:
    wallet = Wallet.create(str(tmp_path), PASSPHRASE, read_settings(network), 1)
    # Python ignores SIGXFSZ, so every write beyond the limit fails.
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
    try:
        with expect_error("Storage", "storage_failure"):
            wallet.create_request(1, "", 60)
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert wallet.create_request(1, "", 60).amount == 1
    wallet.shut_down()


def run_program(*command: str | Path) -> str:
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True, timeout=2 * COMMAND_TIMEOUT_S).stdout


@pytest.mark.skipif(not KOTLIN_COMPILER, reason="it needs Kotlin 2 (kotlinc), or micromamba to install it")
def test_pays_from_kotlin(network: Network, tmp_path: Path) -> None:
    jar_path = tmp_path / "payment.jar"
    sources = [Path(__file__).with_name("Payment.kt"), *BINDINGS_DIRECTORY.rglob("*.kt")]
    # The JVM's optimizing compiler and its parallel collector only add processor time to so short a run.
    options = ["-J-XX:TieredStopAtLevel=1", "-J-XX:+UseSerialGC", "-nowarn", "-include-runtime"]
    run_program(KOTLIN_COMPILER, *options, "-classpath", JNA_PATH, "-d", jar_path, *sources)
    command = ["java", f"-Djna.library.path={BINDINGS_DIRECTORY}", "-classpath", f"{jar_path}:{JNA_PATH}", "PaymentKt"]

    payer_key, payee_key = run_program(*command, "create", tmp_path, get_network_path(network)).splitlines()[-2:]
    register_account(network, "kotlin-payer", 3, payer_key, deposit="50.00")
    register_account(network, "kotlin-payee", 4, payee_key)
    assert run_program(*command, "pay", tmp_path).splitlines()[-1] == "payer=3750 payee=1250"


def test_generates_swift_sources() -> None:
    source = (BINDINGS_DIRECTORY / "septet_wallet.swift").read_text()
    assert "func pay(paymentId: String, payee: String, amount: UInt64?" in source
    assert "case Pending(code: String, detail: String" in source
    assert "uniffi_septet_wallet_ffi_fn_method_wallet_pay" in (BINDINGS_DIRECTORY / "septet_walletFFI.h").read_text()
    assert "septet_walletFFI.h" in (BINDINGS_DIRECTORY / "septet_walletFFI.modulemap").read_text()
