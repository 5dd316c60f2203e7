"""genesis.json and its ledger id (docs/protocol/README.md, "Genesis")."""

import json
from dataclasses import dataclass
from typing import Any

from .encoding import BANKS, Reader, VerificationError, compute_hash, encode_bytes, encode_integer, require

DURATION_FIELDS = ["anchor_lifetime_ms", "max_clock_skew_ms", "freeze_interval_ms"]
KEY_SIZES = {
    "consensus_key": 32,
    "worker_key": 32,
    "custodian_key": 32,
    "console_key": 32,
    "approval_key": 32,
    "encryption_key": 96,
    "result_key": 32,
}


@dataclass(frozen=True)
class EpochEnd:
    """The last checkpoint of a committee epoch, whose block gave `bank` the `new_keys`, indexed by name."""

    checkpoint_hash: bytes
    height: int
    time_ms: int
    entry_count: int
    bank: int
    new_keys: dict[str, bytes]


@dataclass(frozen=True)
class Restart:
    """An all-bank restart. `block_times_ms` are those of the root and of its ancestors, newest first."""

    restart_id: bytes
    committee_epoch: int
    previous_id: bytes | None
    time_ms: int
    root_height: int
    block_times_ms: tuple[int, ...]

    def keeps_block(self, height: int, time_ms: int) -> bool:
        """Return whether the ledger still has that block, which was final before the restart."""
        depth = self.root_height - height
        return depth >= 0 and self.block_times_ms[depth : depth + 1] in ((), (time_ms,))


@dataclass(frozen=True)
class Genesis:
    """The trusted input, and the `links` that have been verified from it. Keys are the founders', by bank."""

    ledger_id: bytes
    currency_code: str
    currency_decimals: int
    is_test_network: bool
    consensus_keys: dict[int, bytes]
    custodian_keys: dict[int, bytes]
    console_keys: dict[int, bytes]
    approval_keys: dict[int, bytes]
    links: tuple[EpochEnd | Restart, ...] = ()

    @property
    def epoch_ends(self) -> tuple[EpochEnd, ...]:
        return tuple(link for link in self.links if isinstance(link, EpochEnd))

    @property
    def restarts(self) -> tuple[Restart, ...]:
        return tuple(link for link in self.links if isinstance(link, Restart))

    def get_consensus_keys(self, epoch: int) -> dict[int, bytes]:
        require(epoch <= len(self.epoch_ends), f"no changes lead to committee epoch {epoch}; see --committees")
        ends = [end for end in self.epoch_ends[:epoch] if "consensus_key" in end.new_keys]
        return self.consensus_keys | {end.bank: end.new_keys["consensus_key"] for end in ends}

    def list_custodian_keys(self, bank: int, time_ms: int) -> list[bytes]:
        return self.list_keys("custodian_key", self.custodian_keys[bank], bank, time_ms)

    def list_console_keys(self, bank: int, time_ms: int) -> list[bytes]:
        return self.list_keys("console_key", self.console_keys[bank], bank, time_ms)

    def list_keys(self, name: str, founding_key: bytes, bank: int, time_ms: int) -> list[bytes]:
        """Return the keys called `name` that `bank` has had from the block at `time_ms` on."""
        ends = [end for end in self.epoch_ends if end.bank == bank and name in end.new_keys]
        keys = [founding_key, *(end.new_keys[name] for end in ends)]
        return keys[sum(end.time_ms < time_ms for end in ends) :]

    def read_ledger_id(self, reader: Reader) -> None:
        """Read a ledger id, which must be this ledger's."""
        actual, expected = reader.read_array(32).hex(), self.ledger_id.hex()
        require(actual == expected, f"ledger_id is {actual}, but that of the genesis is {expected}")


def parse_hex(text: str, size: int) -> bytes:
    value = bytes.fromhex(text)
    require(len(value) == size, f"the genesis value {text!r} has {len(value)} bytes, expected {size}")
    return value


def encode_descriptor(descriptor: Any) -> bytes:
    keys = [parse_hex(descriptor[name], size) for name, size in KEY_SIZES.items()]
    return b"".join([encode_integer(descriptor["bank"], 1), encode_bytes(descriptor["name"].encode()), *keys])


def encode_circuit(circuit: Any) -> bytes:
    return b"".join(
        [
            encode_integer(circuit["circuit_version"], 1),
            encode_bytes(bytes.fromhex(circuit["verifying_key"])),
            parse_hex(circuit["proving_key_hash"], 32),
        ]
    )


def encode_test_network(section: Any) -> list[bytes]:
    if section is None:
        return [b"\0"]
    circuits = ([section["circuit"]] if "circuit" in section else []) + section.get("circuits", [])
    base_state = section.get("base_state")
    return [
        b"\1",
        b"" if len(circuits) == 1 else b"\0" + encode_integer(len(circuits), 4),
        *map(encode_circuit, circuits),
        b"\0" if base_state is None else b"\1" + parse_hex(base_state, 32),
    ]


def encode_ceremonies(ceremonies: Any) -> list[bytes]:
    items = [encode_integer(item["circuit_version"], 1) + parse_hex(item["circuit_hash"], 32) for item in ceremonies]
    return [encode_integer(len(items), 4), *items] if items else []


def compute_ledger_id(document: Any) -> bytes:
    version, limits = document["format_version"], document["issuance_limits"]
    banks = [descriptor["bank"] for descriptor in document["banks"]]
    require(version in (1, 2, 3, 4, 5), f"the genesis has format_version {version!r}, expected 1 to 5")
    require(len(limits) == len(BANKS), f"the genesis has {len(limits)} issuance_limits, expected {len(BANKS)}")
    require(banks == list(BANKS), f"the genesis has banks {banks}, expected {list(BANKS)}")
    return compute_hash(
        "septet/genesis/v1",
        encode_integer(version, 1),
        encode_bytes(document["network_name"].encode()),
        encode_bytes(document["currency"]["code"].encode()),
        encode_integer(document["currency"]["decimals"], 1),
        *(encode_integer(document[name], 8) for name in DURATION_FIELDS),
        *(encode_integer(limit, 8) for limit in limits),
        *map(encode_descriptor, document["banks"]),
        *encode_test_network(document.get("test_network")),
        b"" if document.get("directory_hash") is None else parse_hex(document["directory_hash"], 32),
        *encode_ceremonies(document.get("ceremonies", [])),
    )


def parse_keys(document: Any, name: str) -> dict[int, bytes]:
    return {descriptor["bank"]: bytes.fromhex(descriptor[name]) for descriptor in document["banks"]}


def parse_genesis(data: bytes) -> Genesis:
    """Parse the content of genesis.json."""
    try:
        document = json.loads(data)
        return Genesis(
            ledger_id=compute_ledger_id(document),
            currency_code=document["currency"]["code"],
            currency_decimals=document["currency"]["decimals"],
            is_test_network=document.get("test_network") is not None,
            consensus_keys=parse_keys(document, "consensus_key"),
            custodian_keys=parse_keys(document, "custodian_key"),
            console_keys=parse_keys(document, "console_key"),
            approval_keys=parse_keys(document, "approval_key"),
        )
    except KeyError as error:
        raise VerificationError(f"the genesis has no field {error}") from error
    except (AttributeError, OverflowError, RecursionError, TypeError, ValueError) as error:
        raise VerificationError(f"the genesis is malformed: {error}") from error
