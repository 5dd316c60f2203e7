"""The state that the steps of one check share."""

from dataclasses import dataclass, field
from typing import Any

from clients import Buyer, Wallet
from load import Generator
from network import CommandError, Processes, Release


@dataclass
class Scenario:
    old: Release
    new: Release
    rate_per_s: int
    step_name: str = ""
    processes: Processes = field(default_factory=Processes)
    wallets: dict[str, Wallet] = field(default_factory=dict)
    generators: dict[str, Generator] = field(default_factory=dict)
    buyer: Buyer | None = None
    # The payment requests that release 0.3.0 has issued, by the id of the payment that will pay each.
    requests: dict[str, str] = field(default_factory=dict)
    figures: dict[str, Any] = field(default_factory=dict)
    violations: list[str] = field(default_factory=list)

    def expect_equal(self, subject: str, actual: object, expected: object) -> None:
        if actual != expected:
            self.violations.append(f"{subject} is {actual!r}, expected {expected!r}")
            print("violation:", self.violations[-1], flush=True)

    def expect_error(self, release: Release, code: str, *arguments: object) -> None:
        try:
            release.retry_command(*arguments)
            actual = None
        except CommandError as error:
            actual = error.code
        self.expect_equal(f"the error code of {' '.join(map(str, arguments))}", actual, code)
