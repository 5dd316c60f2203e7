"""The chain of committee changes, and the files that start with one (docs/protocol/committees.md)."""

from dataclasses import replace

from .certificate import Checkpoint, Entry, read_commit_certificate
from .encoding import Reader, compute_hash, require
from .genesis import EpochEnd, Genesis
from .operations import read_replacement


def read_change(reader: Reader, genesis: Genesis) -> EpochEnd:
    """Read the change that ends the newest epoch of `genesis`, and verify that this epoch's committee certified it."""
    epoch, start_offset = len(genesis.epoch_ends), reader.offset
    replacement = read_replacement(reader, genesis)
    operation_hash = compute_hash("septet/operation/v1", b"\3", reader.get_bytes_since(start_offset))
    entry, last = read_commit_certificate(reader, genesis)
    is_own_block = last.committee_epoch == epoch and last.time_ms == entry.time_ms
    is_change = replacement.ends_epoch and entry.operation_hash == operation_hash and is_own_block
    require(is_change, f"the certificate is not that of the replacement that ended committee epoch {epoch}")
    return EpochEnd(last.digest, last.height, last.time_ms, last.entry_count, replacement.bank, replacement.new_keys)


def read_changes(reader: Reader, genesis: Genesis) -> Genesis:
    """Read the changes from epoch 0, and return `genesis` with those that it lacks."""
    chain = replace(genesis, epoch_ends=())
    for _ in range(reader.read_integer(4)):
        chain = replace(chain, epoch_ends=(*chain.epoch_ends, read_change(reader, chain)))
    for epoch, (actual, expected) in enumerate(zip(chain.epoch_ends, genesis.epoch_ends, strict=False)):
        require(actual == expected, f"the file and --committees have different ends of committee epoch {epoch}")
    return chain if len(chain.epoch_ends) > len(genesis.epoch_ends) else genesis


def verify_chain_file(data: bytes, genesis: Genesis) -> Genesis:
    """Return `genesis` with the changes of the chain file `data`."""
    reader = Reader(data)
    reader.read_variant("the committee chain's version", [1])
    genesis = read_changes(reader, genesis)
    reader.check_end()
    return genesis


def verify_certificate(data: bytes, genesis: Genesis) -> tuple[Entry, Checkpoint]:
    """Return the entry that the certificate file `data` proves, or raise VerificationError."""
    reader = Reader(data)
    if reader.read_variant("the certificate's version", [1, 2]) == 2:
        genesis = read_changes(reader, genesis)
    result = read_commit_certificate(reader, genesis)
    reader.check_end()
    return result
