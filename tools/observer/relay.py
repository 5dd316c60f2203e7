"""A relay in front of one bank that records the requests of wallets."""

import socket
import socketserver
import threading
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass

import h2.config
import h2.connection
import h2.events
import h2.settings
import h11


@dataclass
class Request:
    path: str
    body: bytes = b""


def parse_http1(data: bytes) -> Iterator[Request]:
    while data:
        parser = h11.Connection(h11.SERVER)
        parser.receive_data(data)
        if not isinstance(head := parser.next_event(), h11.Request):
            return
        request = Request(head.target.decode())
        while isinstance(event := parser.next_event(), h11.Data):
            request.body += event.data
        if isinstance(event, h11.EndOfMessage):
            yield request
        data = parser.trailing_data[0]


def parse_http2(data: bytes) -> Iterator[Request]:
    parser = h2.connection.H2Connection(h2.config.H2Configuration(client_side=False))
    # The parser answers nothing, so its windows must hold all that the wallet sent.
    window_size = {h2.settings.SettingCodes.INITIAL_WINDOW_SIZE: len(data)}
    parser.local_settings = h2.settings.Settings(client=False, initial_values=window_size)
    parser.initiate_connection()
    parser.increment_flow_control_window(len(data))
    requests: dict[int, Request] = {}
    for event in parser.receive_data(data):
        if isinstance(event, h2.events.RequestReceived):
            requests[event.stream_id] = Request(dict(event.headers)[b":path"].decode())
        elif isinstance(event, h2.events.DataReceived):
            requests[event.stream_id].body += event.data
        elif isinstance(event, h2.events.StreamEnded):
            yield requests[event.stream_id]


def copy_stream(source: socket.socket, destination: socket.socket, record: bytearray) -> None:
    with suppress(OSError):
        while chunk := source.recv(1 << 16):
            record += chunk
            destination.sendall(chunk)
    with suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


class Relay:
    """Forwards a free loopback port to `bank_port`."""

    def __init__(self, bank_port: int) -> None:
        records: list[bytearray] = []

        class Handler(socketserver.BaseRequestHandler):
            def handle(self) -> None:
                records.append(record := bytearray())
                with socket.create_connection(("127.0.0.1", bank_port)) as bank:
                    threading.Thread(target=copy_stream, args=(bank, self.request, bytearray()), daemon=True).start()
                    copy_stream(self.request, bank, record)

        server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.port = server.server_address[1]
        self.records = records

    def take_requests(self) -> list[Request]:
        """Return the complete requests since the last call. No connection may be open."""
        requests: list[Request] = []
        while self.records:
            data = bytes(self.records.pop(0))
            requests += parse_http2(data) if data.startswith(b"PRI ") else parse_http1(data)
        return requests
