"""The first anchor follows the start by a minute, which has passed once the earlier files have run."""

import time

from network import Network
from pages import TIMEOUT_MS


def test_idle_console_anchors_its_log(network: Network) -> None:
    command = ["officer", "--credentials", network.get_credentials_path(7, "auditor"), "check-log"]
    deadline = time.monotonic() + 2 * TIMEOUT_MS / 1000
    while (verification := network.run_command(*command))["anchor"] is None:
        assert time.monotonic() < deadline, "the console has submitted no anchor"
        time.sleep(1)
    assert verification["gaps"] == []
