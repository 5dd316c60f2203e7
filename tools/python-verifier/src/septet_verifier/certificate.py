"""Checkpoints, inclusion paths and commit certificates (docs/protocol/README.md)."""

from collections.abc import Sequence
from dataclasses import dataclass

from .encoding import Reader, VerificationError, compute_hash, encode_integer, require
from .genesis import Genesis
from .signatures import read_signatures, verify_quorum


@dataclass(frozen=True)
class Entry:
    """One operation's leaf in the ledger."""

    sequence: int
    time_ms: int
    operation_hash: bytes

    @property
    def reference(self) -> str:
        """The payment reference, if the operation is a payment."""
        return f"P{self.sequence}-{self.operation_hash[:4].hex().upper()}"


@dataclass(frozen=True)
class Checkpoint:
    """The fields that verification needs of a checkpoint that `signing_banks` have certified."""

    digest: bytes
    committee_epoch: int
    height: int
    time_ms: int
    entry_count: int
    ledger_root: bytes
    parameters_hash: bytes
    signing_banks: list[int]


def read_entry(reader: Reader) -> Entry:
    return Entry(reader.read_integer(8), reader.read_integer(8), reader.read_array(32))


def verify_checkpoint_signatures(
    digest: bytes, signatures: dict[int, bytes], block: tuple[int, int, int], genesis: Genesis
) -> None:
    """Verify the signatures of the checkpoint hash `digest`, and that no restart has lost its block.

    `block` is the checkpoint's committee epoch, height and time.
    """
    (epoch, height, time_ms), restarts = block, genesis.restarts
    # Validators bind their signatures to the newest restart whose root is below the block.
    roots = [(restart.committee_epoch, restart.root_height) for restart in restarts]
    count = max((index + 1 for index, root in enumerate(roots) if root < (epoch, height)), default=0)
    digests = [digest, *(compute_hash("septet/after-restart/v1", each.restart_id, digest) for each in restarts[:count])]
    keys, message = genesis.get_consensus_keys(epoch), f"a restart of the ledger has lost the block at height {height}"
    for lost_digest in digests[:-1]:
        try:
            verify_quorum("checkpoint", lost_digest, signatures, keys)
        except VerificationError:
            continue
        raise VerificationError(message)
    verify_quorum("checkpoint", digests[-1], signatures, keys)
    require(all(restart.keeps_block(height, time_ms) for restart in restarts[count:]), message)


def read_certified_checkpoint(reader: Reader, genesis: Genesis) -> Checkpoint:
    """Read a checkpoint and verify its signatures."""
    start_offset = reader.offset
    genesis.read_ledger_id(reader)
    height, epoch, time_ms = reader.read_integer(6), reader.read_integer(2), reader.read_integer(8)
    reader.read_array(32)  # previous_hash
    entry_count, ledger_root = reader.read_integer(8), reader.read_array(32)
    reader.read_array(32 + 48 + 8 + 32)  # history_root, anchor, note_count, freeze_root
    parameters_hash = reader.read_array(32)
    digest = compute_hash("septet/checkpoint/v1", reader.get_bytes_since(start_offset))
    signatures = read_signatures(reader)
    verify_checkpoint_signatures(digest, signatures, (epoch, height, time_ms), genesis)
    if epoch < len(genesis.epoch_ends):
        end = genesis.epoch_ends[epoch]
        is_earlier = height < end.height and time_ms < end.time_ms and entry_count < end.entry_count
        message = f"checkpoint {height} is not part of committee epoch {epoch}, which ended at height {end.height}"
        require(is_earlier or digest == end.checkpoint_hash, message)
    return Checkpoint(digest, epoch, height, time_ms, entry_count, ledger_root, parameters_hash, list(signatures))


def compute_root(leaf: bytes, index: int, leaf_count: int, path: Sequence[bytes]) -> bytes:
    """Return the root of an RFC 6962 tree of `leaf_count` leaves. `path` starts with the sibling of `leaf`."""
    require((leaf_count == 1) == (not path), "an inclusion path's length differs from its leaf's depth")
    if not path:
        return leaf
    left_count = 1 << (leaf_count - 1).bit_length() - 1
    if index < left_count:
        children = compute_root(leaf, index, left_count, path[:-1]), path[-1]
    else:
        children = path[-1], compute_root(leaf, index - left_count, leaf_count - left_count, path[:-1])
    return compute_hash("septet/log-node/v1", *children)


def verify_inclusion(entry: Entry, path: Sequence[bytes], checkpoint: Checkpoint) -> None:
    sequence, entry_count = entry.sequence, checkpoint.entry_count
    require(sequence < entry_count, f"sequence {sequence} is not below the checkpoint's entry_count {entry_count}")
    fields = encode_integer(sequence, 8), encode_integer(entry.time_ms, 8), entry.operation_hash
    root = compute_root(compute_hash("septet/entry/v1", *fields), sequence, entry_count, path)
    require(root == checkpoint.ledger_root, f"the inclusion path of entry {sequence} does not lead to ledger_root")


def read_commit_certificate(reader: Reader, genesis: Genesis) -> tuple[Entry, Checkpoint]:
    """Read a commit certificate, and return the entry that it proves."""
    entry, path = read_entry(reader), reader.read_arrays(32)
    checkpoint = read_certified_checkpoint(reader, genesis)
    verify_inclusion(entry, path, checkpoint)
    return entry, checkpoint
