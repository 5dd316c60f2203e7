"""A relay in front of one bank that records the requests of wallets."""

import socket
import socketserver
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field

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


@dataclass
class Connection:
    """One connection in a bank's log: what the wallet sent, and the Unix times of the last response and the close."""

    data: bytearray = field(default_factory=bytearray)
    end_time_s: float = field(default_factory=time.time)
    close_time_s: float | None = None

    def record_response(self, _: bytes) -> None:
        self.end_time_s = time.time()

    def parse_requests(self) -> Iterator[Request]:
        return (parse_http2 if self.data.startswith(b"PRI ") else parse_http1)(bytes(self.data))

    def list_submissions(self) -> list[bytes]:
        return [request.body for request in self.parse_requests() if request.path.startswith("/v1/payments")]


def copy_stream(source: socket.socket, destination: socket.socket, record_chunk: Callable[[bytes], None]) -> None:
    with suppress(OSError):
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while chunk := source.recv(1 << 20):
            record_chunk(chunk)
            destination.sendall(chunk)
    with suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


def start_relay(bank_port: int, log: list[Connection]) -> int:
    """Forward a free loopback port, which is the result, to `bank_port`, and append each connection to `log`."""

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            log.append(connection := Connection())
            with socket.create_connection(("127.0.0.1", bank_port)) as bank:
                arguments = (bank, self.request, connection.record_response)
                threading.Thread(target=copy_stream, args=arguments, daemon=True).start()
                copy_stream(self.request, bank, connection.data.extend)
            connection.close_time_s = time.time()

    server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server.server_address[1]
