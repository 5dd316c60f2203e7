"""The banks' public shares of the escrow key and the monthly keys (docs/protocol/keys.md and monthly-keys.md)."""

from .certificate import read_certified_checkpoint
from .encoding import BANKS, Reader, compute_hash, require
from .genesis import KEY_SIZES, Genesis
from .jubjub import Point, read_compressed_point, read_point

# X_i, indexed by epoch and then by bank.
PublicShares = dict[int, dict[int, Point]]
# An epoch, and its X_i by bank.
KeySet = tuple[int, dict[int, Point]]

ENCRYPTION_KEYS_SIZE = len(BANKS) * KEY_SIZES["encryption_key"]


def read_key_set(reader: Reader) -> KeySet:
    epoch = reader.read_integer(4)
    read_point(reader)  # PK
    return epoch, {bank: read_compressed_point(reader) for bank in BANKS}


def skip_dealing_context(reader: Reader) -> None:
    reader.read_array(32 + 4 + ENCRYPTION_KEYS_SIZE)  # ledger_id, epoch, receivers
    reader.read_option(read_key_set)


def read_completed_epoch(reader: Reader) -> KeySet:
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


def read_key_state(reader: Reader, genesis: Genesis) -> tuple[PublicShares, bytes | None]:
    """Read and verify a `CertifiedKeyState`. Return the public shares, and `month_keys_hash` if it has one."""
    start_offset = reader.offset
    reader.read_array(ENCRYPTION_KEYS_SIZE)
    public_shares = dict(reader.read_list(read_completed_epoch))
    reader.read_option(skip_open_epoch)
    reader.read_arrays(1 + 4 + 8)  # bad dealers
    digest = compute_hash("septet/key-state/v1", reader.get_bytes_since(start_offset))
    checkpoint = read_certified_checkpoint(reader, genesis)
    key_state_hash = read_key_state_hash(reader, checkpoint.parameters_hash)
    month_keys_hash = None
    if digest != key_state_hash:
        # The ledger has monthly keys, whose hash follows (docs/protocol/monthly-keys.md, "Commitment").
        month_keys_hash = reader.read_array(32)
        digest = compute_hash("septet/key-state/v2", digest, month_keys_hash)
    require(digest == key_state_hash, "the key state does not have the certified key_state_hash")
    return public_shares, month_keys_hash


def read_month_sharing(reader: Reader) -> tuple[int, KeySet]:
    month, key_set = reader.read_integer(2), read_key_set(reader)
    reader.read_option(read_key_set)  # the key set that was reshared
    reader.read_arrays(8)  # sequence numbers
    return month, key_set


def read_certified_key_sets(reader: Reader, genesis: Genesis) -> dict[int | None, KeySet]:
    """Read the monthly keys and a `CertifiedKeyState`. Return the key sets by month, and the escrow key at None."""
    start_offset = reader.offset
    reader.read_arrays(2 + 8 + 64)
    schedule, start_offset = reader.get_bytes_since(start_offset), reader.offset
    key_sets: dict[int | None, KeySet] = {month: key_set for month, key_set in reader.read_list(read_month_sharing)}
    reader.read_list(read_month_sharing)  # those of the open epoch
    reader.read_option(skip_open_epoch)
    reader.read_array(8 + 8)  # the time of the last key and the height of the last dealing
    sharings_hash = compute_hash("septet/month-sharings/v1", reader.get_bytes_since(start_offset))
    public_shares, month_keys_hash = read_key_state(reader, genesis)
    is_committed = month_keys_hash == compute_hash("septet/month-keys/v1", schedule, sharings_hash)
    require(is_committed or (month_keys_hash is None and not key_sets), "the monthly keys are not certified")
    require(bool(public_shares), "the ledger has no escrow key")
    return key_sets | {None: (max(public_shares), public_shares[max(public_shares)])}
