"""Receipts (docs/protocol/wallets.md), and the committed operations that a bank's wallet API returns (docs/api.md)."""

from .certificate import Entry, read_commit_certificate
from .committees import read_changes
from .encoding import Reader, VerificationError, compute_hash, require
from .genesis import Genesis
from .jubjub import read_point
from .operations import Payment, Sweep, read_operation, read_payment
from .poseidon import NOTE_COMMITMENT_DOMAIN, permute_state
from .rows import PaymentRow, decrypt_payment, derive_keystream

CHECKPOINT_SIZE = 272
ENTRY_SIZE = 48


def read_matching_entry(reader: Reader, genesis: Genesis, encoded_operation: bytes) -> Entry:
    """Read a commit certificate, and verify that it proves `encoded_operation`."""
    entry, _ = read_commit_certificate(reader, genesis)
    operation_hash = compute_hash("septet/operation/v1", encoded_operation)
    require(operation_hash == entry.operation_hash, f"entry {entry.sequence} has another operation's hash")
    return entry


def read_trailing_changes(data: bytes, offset: int, genesis: Genesis) -> Genesis:
    """Return `genesis` with the changes at the end of a receipt of version 3, whose certificate is at `offset`."""
    reader = Reader(data)
    reader.read_array(offset + ENTRY_SIZE)
    reader.read_arrays(32)  # inclusion path
    reader.read_array(CHECKPOINT_SIZE)
    reader.read_arrays(1 + 64)  # signatures
    reader.read_array(64 + 8)  # shared point, position
    genesis = read_changes(reader, genesis)
    reader.check_end()
    return genesis


def verify_receipt(data: bytes, genesis: Genesis) -> PaymentRow:
    """Return the payment that the receipt file `data` proves, or raise VerificationError."""
    reader = Reader(data)
    version = reader.read_variant("the receipt's version", [1, 2, 3])
    if version == 2:
        genesis = read_changes(reader, genesis)
    start_offset = reader.offset
    payment = read_operation(reader, genesis) if version == 3 else read_payment(reader, genesis)
    if not isinstance(payment, Payment):
        raise VerificationError("the receipt's operation is not a payment")
    encoded_operation = (b"" if version == 3 else b"\0") + reader.get_bytes_since(start_offset)
    if version == 3:
        genesis = read_trailing_changes(data, reader.offset, genesis)
    entry, secret = read_matching_entry(reader, genesis, encoded_operation), read_point(reader)
    reader.read_integer(8)  # The output's position, which only the payee's wallet can check.
    if version != 3:
        reader.check_end()
    row = decrypt_payment(entry, payment, secret)
    # The commitment fixes the blinding, and so fixes the shared point.
    note = [int.from_bytes(row.recipient, "little"), row.amount, 0, derive_keystream(secret)[3]]
    is_opened = permute_state([NOTE_COMMITMENT_DOMAIN, *note])[1] == payment.output_commitment
    require(is_opened, "the shared point does not open the payment's output")
    return row


def verify_operation(data: bytes, genesis: Genesis) -> tuple[Entry, Payment | Sweep]:
    """Return the operation with a proof that the response `data` of `GET /v1/operations/{sequence}` proves."""
    reader = Reader(data)
    reader.read_variant("the response's version", [1])
    require(reader.read_variant("option tag", [0, 1]) == 1, "the response has no operation")
    operation = read_operation(reader, genesis) if data[2:3] in (b"\0", b"\4", b"\5") else None
    if not isinstance(operation, Payment | Sweep):
        raise VerificationError("the operation is not a payment, an account operation or a sweep")
    entry = read_matching_entry(reader, genesis, reader.get_bytes_since(2))
    reader.check_end()
    return entry, operation
