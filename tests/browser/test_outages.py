"""What the order pages say while other banks are down."""

import os
import signal
from pathlib import Path

from pages import Consoles, expect_text


def list_validator_ids(consoles: Consoles, banks: list[int]) -> list[int]:
    """Return the process ids of the validators of `banks` among the children of the devnet's supervisor."""
    supervisor_id = (consoles.network.directory / "devnet" / "supervisor.pid").read_text()
    children = [
        child for path in Path(f"/proc/{supervisor_id}/task").glob("*/children") for child in path.read_text().split()
    ]
    directories = {str(consoles.network.get_bank_directory(bank)) for bank in banks}
    arguments = {int(child): Path(f"/proc/{child}/cmdline").read_text().split("\0") for child in children}
    return [child for child, words in arguments.items() if "validator" in words and directories.intersection(words)]


def test_queue_names_the_banks_of_a_lost_quorum(consoles: Consoles) -> None:
    page = consoles.open_page(1, "maker", "/orders")
    process_ids = list_validator_ids(consoles, [5, 6, 7])
    assert len(process_ids) == 3
    try:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        expect_text(page, "cannot reach the validators of Bank 5, Bank 6, Bank 7")
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)
    consoles.network.run_command("devnet", "up")
