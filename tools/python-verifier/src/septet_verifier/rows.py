"""Decryption of payments and identity records into rows (docs/protocol/payments.md and disclosure.md)."""

from collections.abc import Sequence
from dataclasses import astuple, dataclass

from .certificate import Entry
from .encoding import Reader, VerificationError, compute_hash, encode_bytes, encode_integer, require
from .jubjub import P, Point
from .operations import Payment, Registration
from .poseidon import ESCROW_KEYSTREAM_DOMAIN, permute_state

Target = Payment | Registration


@dataclass(frozen=True, slots=True)
class PaymentRow:
    """Amounts are in minor units."""

    reference: str
    time_ms: int
    sender: bytes
    recipient: bytes
    amount: int
    withdrawal_amount: int

    def encode_fields(self) -> bytes:
        """Return the part of the encoded `Row` that follows the label."""
        amounts = encode_integer(self.amount, 8) + encode_integer(self.withdrawal_amount, 8)
        return encode_integer(self.time_ms, 8) + self.sender + self.recipient + amounts


@dataclass(frozen=True, slots=True)
class IdentityRecord:
    name: str
    date_of_birth: str
    identity_number: str
    address: str


@dataclass(frozen=True, slots=True)
class IdentityRow:
    """`identity` is None if the home bank escrowed a malformed record."""

    account_id: bytes
    home_bank: int
    identity: IdentityRecord | None

    def encode_fields(self) -> bytes:
        """Return the part of the encoded `Row` that follows the label."""
        if self.identity is None:
            return bytes([self.home_bank, 0])
        return bytes([self.home_bank, 1]) + b"".join(encode_bytes(text.encode()) for text in astuple(self.identity))


Row = PaymentRow | IdentityRow


def encode_label(entry: Entry, target: Target) -> bytes:
    """Return the `Label` of `target`, with which its encoded `Row` also starts."""
    if isinstance(target, Payment):
        return b"\0" + encode_integer(entry.sequence, 8) + entry.operation_hash[:4]
    return b"\1" + target.account_id


def derive_keystream(secret: Point) -> Sequence[int]:
    """Return the three pads of an escrow, and the blinding of its payment's output."""
    return permute_state([ESCROW_KEYSTREAM_DOMAIN, *secret.to_affine(), 0, 0])[1:]


def decrypt_escrow(reference: str, ciphertext: Sequence[int], secret: Point) -> tuple[bytes, bytes, int]:
    """Return the sender, the recipient and the amount of the payment `reference`."""
    keystream = derive_keystream(secret)[:3]
    *accounts, amount = ((element - key) % P for element, key in zip(ciphertext, keystream, strict=True))
    require(amount < 1 << 64, f"the amount of payment {reference} exceeds 64 bits")
    sender, recipient = (encode_integer(account, 32) for account in accounts)
    return sender, recipient, amount


def decrypt_payment(entry: Entry, payment: Payment, secret: Point) -> PaymentRow:
    sender, recipient, amount = decrypt_escrow(entry.reference, payment.ciphertext, secret)
    return PaymentRow(entry.reference, entry.time_ms, sender, recipient, amount, payment.withdrawal_amount)


def decrypt_identity(registration: Registration, secret: Point) -> IdentityRecord | None:
    seed = registration.ephemeral_key.to_bytes() + secret.to_bytes()
    keystream = b"".join(compute_hash("septet/identity-keystream/v1", seed, bytes([index])) for index in range(12))
    reader = Reader(bytes(byte ^ key for byte, key in zip(registration.ciphertext, keystream, strict=True)))
    try:
        record = IdentityRecord(*(reader.read_text() for _ in range(4)))
    except VerificationError:
        return None
    return None if any(reader.read_remainder()) else record


def decrypt_row(entry: Entry, target: Target, secret: Point) -> Row:
    if isinstance(target, Payment):
        return decrypt_payment(entry, target, secret)
    return IdentityRow(target.account_id, target.home_bank, decrypt_identity(target, secret))
