"""A proxy that records a wallet's HTTP/2 requests on a test network, and decrypts them with the gateways' keys.

As a program it is a SOCKS5 proxy that prints each request as a JSON line. Usage: PORT NETWORK_DIRECTORY
"""

import hashlib
import io
import json
import socket
import socketserver
import struct
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from hpack import Decoder
from pyhpke import AEADId, CipherSuite, KDFId, KEMId, KEMKeyInterface

SUITE = CipherSuite.new(KEMId.DHKEM_X25519_HKDF_SHA256, KDFId.HKDF_SHA256, AEADId.AES128_GCM)
KEY_FILE_HEADER = b"septet-gateway-keys-v1\n"
PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
DATA_FRAME, HEADERS_FRAME, END_STREAM_FLAG = 0, 1, 1


@dataclass
class Exchange:
    """One request and the size of its response. The times are Unix times."""

    # The port of the server to which the wallet has connected.
    port: int
    # What that server sees.
    outer_path: str
    size: int
    time_s: float
    # Such as bank-1 or host-2, or None if the request is for that server itself.
    gateway: str | None
    # What the gateway sees.
    path: str
    body: bytes
    response_size: int = 0
    end_time_s: float | None = None


# It gets each request before the server has all of it, and returns False to close the connection instead.
RequestHandler = Callable[[Exchange], bool]


def hash_domain(domain: str, data: bytes) -> bytes:
    return hashlib.sha256(bytes([len(domain)]) + domain.encode() + data).digest()


def read_vector(stream: io.BytesIO) -> bytes:
    """Read a value after its length, which is a variable-length integer of RFC 9292."""
    first_byte = (stream.read(1) or b"\0")[0]
    return stream.read(int.from_bytes(bytes([first_byte & 0x3F]) + stream.read((1 << (first_byte >> 6)) - 1)))


class GatewayKeys:
    """The secret keys of all banks and hosts in `network_directory`."""

    def __init__(self, network_directory: Path) -> None:
        self.network_directory = network_directory
        self.keys: dict[tuple[str, int], KEMKeyInterface] = {}

    def get_key(self, gateway: str, key_id: int) -> KEMKeyInterface:
        if (gateway, key_id) not in self.keys:
            file_name = "secrets/worker/gateway.keys" if gateway.startswith("bank-") else "gateway.key"
            content = (self.network_directory / gateway / file_name).read_bytes()
            seed, first_day, first_index, count = struct.unpack_from("<32x 32s 3I", content, len(KEY_FILE_HEADER))
            # The key is that of today, yesterday or tomorrow, and `key_id` is its index modulo 256.
            min_index = max(min(int(time.time()) // 86_400 - first_day, count - 1) - 1, first_index)
            for _ in range(first_index, min_index + (key_id - min_index) % 256):
                seed = hash_domain("septet/gateway-chain/v1", seed)
            key_pair = SUITE.kem.derive_key_pair(hash_domain("septet/gateway-key-seed/v1", seed))
            self.keys[gateway, key_id] = key_pair.private_key
        return self.keys[gateway, key_id]

    def decode_request(self, port: int, outer_path: str, content: bytes) -> Exchange:
        time_s = time.time()
        match outer_path.split("/")[2:]:
            case ["banks", bank, _]:
                gateway = f"bank-{bank}"
            case ["hosts", gateway]:
                pass
            case _:
                return Exchange(port, outer_path, len(content), time_s, None, outer_path, content)
        info = b"message/bhttp request\0" + content[:7]
        context = SUITE.create_recipient_context(content[7:39], self.get_key(gateway, content[0]), info)
        stream = io.BytesIO(context.open(content[39:])[1:])
        _method, _scheme, _authority, path, _headers, body = (read_vector(stream) for _ in range(6))
        return Exchange(port, outer_path, len(content), time_s, gateway, path.decode(), body)


def receive_bytes(source: socket.socket, size: int) -> bytes:
    data = bytearray()
    while len(data) < size:
        if not (chunk := source.recv(size - len(data))):
            raise ConnectionError(f"the connection ended after {len(data)} of {size} bytes")
        data += chunk
    return bytes(data)


def copy_frames(source: socket.socket, destination: socket.socket) -> Iterator[tuple[int, int, bytes, bool]]:
    """Yield the type, stream id, payload and END_STREAM flag of each HEADERS and DATA frame, and then forward it."""
    while True:
        header = receive_bytes(source, 9)
        payload = receive_bytes(source, int.from_bytes(header[:3]))
        if header[3] in (DATA_FRAME, HEADERS_FRAME):
            yield header[3], int.from_bytes(header[5:]), payload, bool(header[4] & END_STREAM_FLAG)
        destination.sendall(header + payload)


def record_connection(client: socket.socket, port: int, keys: GatewayKeys, handle_request: RequestHandler) -> None:
    """Forward `client` to the loopback `port` until either side closes."""
    exchanges: dict[int, Exchange] = {}

    def copy_requests() -> None:
        decoder, paths, contents = Decoder(), {}, {}
        if (preface := receive_bytes(client, len(PREFACE))) != PREFACE:
            raise ValueError(f"the connection starts with {preface!r}, expected HTTP/2")
        server.sendall(PREFACE)
        for frame_type, stream_id, payload, is_last in copy_frames(client, server):
            if frame_type == HEADERS_FRAME:
                paths[stream_id], contents[stream_id] = dict(decoder.decode(payload, raw=True))[b":path"].decode(), b""
            else:
                contents[stream_id] += payload
            if is_last:
                exchanges[stream_id] = keys.decode_request(port, paths.pop(stream_id), contents.pop(stream_id))
                if not handle_request(exchanges[stream_id]):
                    return

    def copy_responses() -> None:
        for frame_type, stream_id, payload, is_last in copy_frames(server, client):
            if exchange := exchanges.get(stream_id):
                exchange.response_size += len(payload) * (frame_type == DATA_FRAME)
                exchange.end_time_s = time.time() if is_last else None

    def run_until_closed(copy_stream: Callable[[], None]) -> None:
        try:
            with suppress(OSError):
                copy_stream()
        finally:
            for connection in client, server:
                with suppress(OSError):
                    connection.shutdown(socket.SHUT_RDWR)

    with suppress(ConnectionRefusedError), socket.create_connection(("127.0.0.1", port)) as server:
        for connection in client, server:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        (thread := threading.Thread(target=run_until_closed, args=[copy_responses], daemon=True)).start()
        run_until_closed(copy_requests)
        thread.join()


def accept_socks_request(client: socket.socket) -> int:
    """Answer the SOCKS5 handshake of a wallet, and return the port that it names on 127.0.0.1."""

    def read_field() -> bytes:
        return receive_bytes(client, receive_bytes(client, 1)[0])

    _version, _methods = receive_bytes(client, 1), read_field()
    client.sendall(b"\5\2")
    _version, _user_name, _password = receive_bytes(client, 1), read_field(), read_field()
    client.sendall(b"\1\0")
    is_name = receive_bytes(client, 4)[3] == 3
    host = read_field().decode() if is_name else socket.inet_ntoa(receive_bytes(client, 4))
    if host != "127.0.0.1":
        raise ConnectionError(f"host is {host}, expected 127.0.0.1")
    port = int.from_bytes(receive_bytes(client, 2))
    client.sendall(b"\5\0\0\1" + bytes(6))
    return port


class Server(socketserver.ThreadingTCPServer):
    """Calls `handle_client` in a new thread for each connection to the loopback `port`, until its `with` block ends."""

    daemon_threads, request_queue_size = True, 1_024

    def __init__(self, port: int, handle_client: Callable[[socket.socket], None]) -> None:
        class Handler(socketserver.BaseRequestHandler):
            def handle(self) -> None:
                with suppress(ConnectionError):
                    handle_client(self.request)

        super().__init__(("127.0.0.1", port), Handler)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def server_close(self) -> None:
        self.shutdown()
        super().server_close()


def start_socks_proxy(port: int, keys: GatewayKeys, handle_request: RequestHandler) -> Server:
    return Server(port, lambda client: record_connection(client, accept_socks_request(client), keys, handle_request))


def print_request(exchange: Exchange) -> bool:
    sys.stdout.write(
        json.dumps({"gateway": exchange.gateway, "path": exchange.path, "body": exchange.body.hex()}) + "\n"
    )
    sys.stdout.flush()
    return True


if __name__ == "__main__":
    with start_socks_proxy(int(sys.argv[1]), GatewayKeys(Path(sys.argv[2])), print_request):
        threading.Event().wait()
