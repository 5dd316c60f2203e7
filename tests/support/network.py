"""Seven local banks and their customers' wallets, driven through the septet executable."""

import json
import os
import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

COMMAND_TIMEOUT_S = 600
# Below the range that the Rust tests reserve. The first port of a block marks the block as taken.
PORT_BLOCKS = range(10_000, 12_000, 100)


@contextmanager
def reserve_ports() -> Iterator[int]:
    """Yield the first of 99 consecutive loopback ports that no concurrent run of these tests uses."""
    for port in PORT_BLOCKS:
        try:
            marker = socket.create_server(("127.0.0.1", port))
        except OSError:
            continue
        with marker:
            yield port + 1
        return
    raise RuntimeError(f"no port block in {PORT_BLOCKS} is free")


@dataclass(frozen=True)
class Network:
    """A devnet and wallets under `directory`."""

    directory: Path

    @property
    def genesis_path(self) -> Path:
        return self.directory / "devnet" / "genesis.json"

    def get_environment(self) -> dict[str, str]:
        return os.environ | {
            "SEPTET_DEVNET_DIRECTORY": str(self.directory / "devnet"),
            "SEPTET_NETWORK": str(self.directory / "devnet" / "network.json"),
            "SEPTET_WALLET_PASSPHRASE": "browser test passphrase",
        }

    def run_command(self, *arguments: object) -> Any:
        """Run `septet --json` with `arguments` and return its result. Raise RuntimeError if it fails."""
        environment = self.get_environment()
        command = [os.environ["SEPTET_BINARY"], "--json", *map(str, arguments)]
        process = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_S)
        if process.returncode != 0:
            raise RuntimeError(f"septet {arguments[0]} failed: {process.stderr}")
        return json.loads(process.stdout)

    @contextmanager
    def run_devnet(self) -> Iterator[None]:
        """Start the seven banks on free ports, and stop them on exit, also if starting them fails."""
        with reserve_ports() as base_port:
            try:
                self.run_command("devnet", "up", "--base-port", base_port)
                yield
            finally:
                self.run_command("devnet", "down")

    def run_wallet_command(self, number: int, *arguments: object) -> Any:
        return self.run_command("wallet", "--wallet", self.directory / f"wallet-{number}", *arguments)

    def get_bank_directory(self, bank: int) -> Path:
        return self.directory / "devnet" / f"bank-{bank}"

    def get_credentials_path(self, bank: int, role: str) -> Path:
        return self.get_bank_directory(bank) / "officers" / f"{role}-1.json"

    def read_credentials(self, bank: int, role: str) -> dict[str, str]:
        return dict(json.loads(self.get_credentials_path(bank, role).read_text()))

    def get_account_id(self, number: int) -> str:
        return str(self.run_wallet_command(number, "show")["account_id"])

    def fund_wallet(self, number: int, bank: int, reference: str = "1") -> None:
        """Create and register a wallet with a balance of 5000."""
        wallet = self.run_wallet_command(number, "init", "--home-bank", bank)
        command = ["customer", "--credentials", self.get_credentials_path(bank, "maker")]
        identity = [f"--name=Customer {number}", f"--identity-number=ID-{number}", "--date-of-birth=1990-01-31"]
        address = f"--address==SUM({number}) <b>Sample Street</b>"
        self.run_command(*command, "register", "--account-key", wallet["account_key"], *identity, address)
        deposit = ["--account", wallet["account_id"], "--amount=5000", f"--reference={reference}"]
        self.run_command(*command, "deposit", *deposit)
        self.run_wallet_command(number, "register")
        self.run_wallet_command(number, "sync")

    def make_payment(self, payer: int, payee: int, amount: str) -> str:
        """Pay between two wallets with a real proof, and return the payment reference."""
        request = self.run_wallet_command(payee, "request", "--amount", amount)["request"]
        return str(self.run_wallet_command(payer, "pay", request)["reference"])
