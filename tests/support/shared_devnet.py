"""A pytest plugin with one devnet for the tests of several directories."""

from collections.abc import Iterator

import pytest

from network import Network


@pytest.fixture(scope="session")
def network(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Network]:
    network = Network(tmp_path_factory.mktemp("network"))
    with network.run_devnet():
        yield network
