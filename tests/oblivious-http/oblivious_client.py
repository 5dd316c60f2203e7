"""A client of RFC 9458 and RFC 9292 that shares no code with Septet or with its libraries."""

import io
from dataclasses import dataclass

from pyhpke import AEADId, CipherSuite, ContextInterface, KDFId, KEMId, KEMKeyPair

SUITE = CipherSuite.new(KEMId.DHKEM_X25519_HKDF_SHA256, KDFId.HKDF_SHA256, AEADId.AES128_GCM)
KEM_ID = bytes.fromhex("0020")
SYMMETRIC_IDS = bytes.fromhex("00010001")
KEY_SIZE = 16
NONCE_SIZE = 12


@dataclass(frozen=True)
class Exchange:
    """An encapsulated request, and the secrets that decrypt its response."""

    ciphertext: bytes
    encapsulated_key: bytes
    context: ContextInterface

    def decapsulate_response(self, response: bytes) -> bytes:
        secret = self.context.export(b"message/bhttp response", KEY_SIZE)
        pseudorandom_key = SUITE.kdf.extract(self.encapsulated_key + response[:KEY_SIZE], secret)
        key = SUITE.aead.import_key(SUITE.kdf.expand(pseudorandom_key, b"key", KEY_SIZE))
        return key.open(response[KEY_SIZE:], SUITE.kdf.expand(pseudorandom_key, b"nonce", NONCE_SIZE), b"")


def encapsulate_request(key_config: bytes, request: bytes, ephemeral_keys: KEMKeyPair | None = None) -> Exchange:
    suites = [key_config[offset : offset + 4] for offset in range(37, len(key_config), 4)]
    if key_config[1:3] != KEM_ID or SYMMETRIC_IDS not in suites:
        raise ValueError(f"key_config {key_config.hex()} lacks the cipher suite")
    header = key_config[:3] + SYMMETRIC_IDS
    public_key = SUITE.kem.deserialize_public_key(key_config[3:35])
    info = b"message/bhttp request\0" + header
    encapsulated_key, context = SUITE.create_sender_context(public_key, info, eks=ephemeral_keys)
    return Exchange(header + encapsulated_key + context.seal(request), encapsulated_key, context)


def encode_vector(value: bytes) -> bytes:
    """Prefix `value`, which has fewer than 2^14 bytes, with its length as a variable-length integer."""
    return (bytes([len(value)]) if len(value) < 64 else (0x4000 | len(value)).to_bytes(2)) + value


def encode_request(method: str, authority: str, path: str, body: bytes | None = None) -> bytes:
    """Return a request without headers. Without `body` it ends after the control data, as section 3.8 allows."""
    vectors = [method.encode(), b"https", authority.encode(), path.encode()] + ([] if body is None else [b"", body])
    return b"\0" + b"".join(map(encode_vector, vectors))


def read_integer(stream: io.BytesIO) -> int:
    first_byte = (stream.read(1) or b"\0")[0]
    return int.from_bytes(bytes([first_byte & 0x3F]) + stream.read((1 << (first_byte >> 6)) - 1))


def decode_response(message: bytes) -> tuple[int, bytes]:
    """Return the status and the body of a final response of known length."""
    stream = io.BytesIO(message)
    if read_integer(stream) != 1:
        raise ValueError("the message is no response of known length")
    status = read_integer(stream)
    _headers, body, _trailers = (stream.read(read_integer(stream)) for _ in range(3))
    if any(stream.read()):
        raise ValueError("the padding is not zero")
    return status, body
