"""Captures a real wallet's payment before any bank receives it."""

from __future__ import annotations

import socket
import threading
from contextlib import suppress
from urllib.parse import SplitResult, urlsplit

from ledger_format import PAYMENT_SIZE


class CapturingRelay:
    """Relays a wallet's queries to the banks, and captures its payment instead of forwarding it."""

    def __init__(self, urls: list[str], ledger_id: bytes) -> None:
        self.marker, self.captured = b"\x01" + ledger_id, threading.Event()
        self.payment: bytes | None = None
        self.listeners = [socket.create_server(("127.0.0.1", 0)) for _ in urls]
        self.urls = [["http://{}:{}".format(*listener.getsockname())] for listener in self.listeners]
        for listener, url in zip(self.listeners, urls, strict=False):
            threading.Thread(target=self.accept_connections, args=(listener, urlsplit(url)), daemon=True).start()

    def accept_connections(self, listener: socket.socket, target: SplitResult) -> None:
        while True:
            try:
                client, _ = listener.accept()
            except OSError:
                return
            threading.Thread(target=self.relay_connection, args=(client, target), daemon=True).start()

    def relay_connection(self, client: socket.socket, target: SplitResult) -> None:
        with suppress(OSError), client, socket.create_connection((target.hostname, target.port), 30) as server:
            response_thread = threading.Thread(target=self.relay_responses, args=(server, client), daemon=True)
            response_thread.start()
            with suppress(OSError):
                self.relay_requests(client, server)
            # Closing a socket that another thread polls could make it poll, and keep open, a subprocess's pipe.
            for connection in (client, server):
                with suppress(OSError):
                    connection.shutdown(socket.SHUT_RDWR)
            response_thread.join()

    def relay_requests(self, client: socket.socket, server: socket.socket) -> None:
        while data := client.recv(65536):
            if (offset := data.find(self.marker)) >= 0:
                while len(data) < offset + PAYMENT_SIZE and (rest := client.recv(65536)):
                    data += rest
                if not self.captured.is_set():
                    self.payment = data[offset : offset + PAYMENT_SIZE]
                    self.captured.set()
                return
            server.sendall(data)

    @staticmethod
    def relay_responses(server: socket.socket, client: socket.socket) -> None:
        try:
            while data := server.recv(65536):
                client.sendall(data)
        except OSError:
            pass

    def close(self) -> None:
        for listener in self.listeners:
            listener.shutdown(socket.SHUT_RDWR)
            listener.close()
