"""The banks' public shares of the escrow key (docs/protocol/keys.md, "Key epochs")."""

from .certificate import read_certified_checkpoint
from .encoding import BANKS, Reader, compute_hash, require
from .genesis import KEY_SIZES, Genesis
from .jubjub import Point, read_compressed_point, read_point

# X_i, indexed by epoch and then by bank.
PublicShares = dict[int, dict[int, Point]]

ENCRYPTION_KEYS_SIZE = len(BANKS) * KEY_SIZES["encryption_key"]


def read_key_set(reader: Reader) -> tuple[int, dict[int, Point]]:
    epoch = reader.read_integer(4)
    read_point(reader)  # PK
    return epoch, {bank: read_compressed_point(reader) for bank in BANKS}


def skip_dealing_context(reader: Reader) -> None:
    reader.read_array(32 + 4 + ENCRYPTION_KEYS_SIZE)  # ledger_id, epoch, receivers
    reader.read_option(read_key_set)


def read_completed_epoch(reader: Reader) -> tuple[int, dict[int, Point]]:
    key_set = read_key_set(reader)
    skip_dealing_context(reader)
    reader.read_arrays(8)  # sequence numbers
    return key_set


def skip_open_epoch(reader: Reader) -> None:
    skip_dealing_context(reader)
    reader.read_arrays(1 + 5 * 32)  # dealers and commitments
    reader.read_arrays(8)  # sequence numbers


def read_key_state_hash(reader: Reader, parameters_hash: bytes) -> bytes:
    """Read the `Parameters` that have `parameters_hash`, and return their key_state_hash."""
    start_offset = reader.offset
    reader.read_option(read_point)  # PK
    reader.read_list(lambda reader: (reader.read_integer(1), reader.read_bytes(), reader.read_array(32)))  # circuits
    reader.read_array(len(BANKS) * 32)  # approval keys
    key_state_hash = reader.read_array(32)
    digest = compute_hash("septet/public-parameters/v1", reader.get_bytes_since(start_offset))
    require(digest == parameters_hash, "the parameters do not have the checkpoint's parameters_hash")
    return key_state_hash


def read_certified_public_shares(reader: Reader, genesis: Genesis) -> PublicShares:
    """Read a `CertifiedKeyState`, and verify that the checkpoint commits to the key state."""
    start_offset = reader.offset
    reader.read_array(ENCRYPTION_KEYS_SIZE)
    public_shares = dict(reader.read_list(read_completed_epoch))
    reader.read_option(skip_open_epoch)
    reader.read_arrays(1 + 4 + 8)  # bad dealers
    digest = compute_hash("septet/key-state/v1", reader.get_bytes_since(start_offset))
    checkpoint = read_certified_checkpoint(reader, genesis)
    key_state_hash = read_key_state_hash(reader, checkpoint.parameters_hash)
    if digest != key_state_hash:
        # The ledger has monthly keys, whose hash follows (docs/protocol/monthly-keys.md, "Commitment").
        digest = compute_hash("septet/key-state/v2", digest + reader.read_array(32))
    require(digest == key_state_hash, "the key state does not have the certified key_state_hash")
    return public_shares
