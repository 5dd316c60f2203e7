"""The chain of committee changes and restarts, and the files that start with one (docs/protocol/committees.md)."""

from dataclasses import replace

from .certificate import Checkpoint, Entry, read_commit_certificate
from .encoding import BANKS, Reader, compute_hash, require
from .genesis import EpochEnd, Genesis, Restart
from .operations import read_replacement
from .signatures import verify_quorum

# A change starts with the ledger id instead.
RESTART_MARKER = bytes(32)
MAX_FAULTY_BANKS = 2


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


def read_restart(reader: Reader, genesis: Genesis) -> Restart:
    """Read the restart that follows the links of `genesis`, and verify that all seven banks signed it."""
    start_offset = reader.offset
    genesis.read_ledger_id(reader)
    epoch, previous_id = reader.read_integer(2), reader.read_option(lambda reader: reader.read_array(32))
    reader.read_integer(8)  # restart_epoch
    time_ms = reader.read_integer(8)
    reader.read_array(32)  # root_digest
    root_height, block_times_ms = reader.read_integer(8), reader.read_list(lambda reader: reader.read_integer(8))
    reader.read_integer(8)  # first_uncertain_sequence
    restart_id = compute_hash("septet/restart/v2", reader.get_bytes_since(start_offset))
    previous = genesis.restarts[-1] if genesis.restarts else None
    is_linked = previous_id == (previous.restart_id if previous else None) and epoch == len(genesis.epoch_ends)
    is_later = time_ms > (previous.time_ms if previous else 0)
    require(is_linked and is_later, f"the restart with time_ms {time_ms} does not follow the links before it")
    signatures = {bank: reader.read_array(64) for bank in BANKS}
    verify_quorum("restart", restart_id, signatures, genesis.get_consensus_keys(epoch))
    return Restart(restart_id, epoch, previous_id, time_ms, root_height, tuple(block_times_ms))


def read_link(reader: Reader, genesis: Genesis) -> EpochEnd | Restart:
    if not reader.data.startswith(RESTART_MARKER, reader.offset):
        return read_change(reader, genesis)
    reader.read_array(len(RESTART_MARKER))
    return read_restart(reader, genesis)


def replaces_links(chain: Genesis, known: Genesis, index: int) -> bool:
    """Return whether link `index` of `chain` is a restart that has lost the links of `known` from that index on."""
    restart = chain.links[index]
    if not isinstance(restart, Restart):
        return False
    signers, current = (known.get_consensus_keys(epoch) for epoch in (restart.committee_epoch, len(known.epoch_ends)))
    has_honest_signer = sum(signers[bank] == current[bank] for bank in BANKS) > MAX_FAULTY_BANKS
    return has_honest_signer and all(link.time_ms < restart.time_ms for link in known.links[index:])


def read_changes(reader: Reader, genesis: Genesis) -> Genesis:
    """Read the changes and restarts from epoch 0, and return `genesis` with those that it lacks."""
    chain = replace(genesis, links=())
    for _ in range(reader.read_integer(4)):
        chain = replace(chain, links=(*chain.links, read_link(reader, chain)))
    for index, (actual, expected) in enumerate(zip(chain.links, genesis.links, strict=False)):
        if actual != expected:
            message = f"the file contradicts link {index} of --committees; a restart may have lost its block"
            require(replaces_links(chain, genesis, index), message)
            return chain
    return chain if len(chain.links) > len(genesis.links) else genesis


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
