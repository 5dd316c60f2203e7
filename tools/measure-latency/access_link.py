"""A network namespace whose programs reach the servers' loopback ports through proxies with a delay."""

import asyncio
import contextlib
import ctypes
import functools
import os
import socket
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple, TypeVar

CLONE_NEWNET = 0x40000000
# Servers on loopback have no TLS, so the proxy adds the round trips of both the TCP and the TLS handshake.
HANDSHAKE_ROUND_TRIPS = 2
LIBC = ctypes.CDLL(None, use_errno=True)

T = TypeVar("T")


class Segment(NamedTuple):
    """Bytes that the client has sent or received at a monotonic time. A new connection has the size 0."""

    time_s: float
    port: int
    is_sent: bool
    size: int


def check_result(result: int) -> None:
    if result != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def create_namespace() -> int:
    """Moves the calling thread to a new network namespace, and returns its file descriptor."""
    check_result(LIBC.unshare(CLONE_NEWNET))
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


class AccessLink:
    """`round_trips_s` has the added round-trip time of each reachable port."""

    def __init__(self, round_trips_s: dict[int, float]) -> None:
        with ThreadPoolExecutor(1) as executor:
            namespace = executor.submit(create_namespace).result()
        self.executor = ThreadPoolExecutor(64, initializer=lambda: check_result(LIBC.setns(namespace, CLONE_NEWNET)))
        self.round_trips_s = round_trips_s
        self.segments: list[Segment] = []
        self.loop = asyncio.new_event_loop()
        for port in round_trips_s:
            listener = self.call_function(functools.partial(socket.create_server, ("127.0.0.1", port)))
            self.loop.run_until_complete(
                asyncio.start_server(functools.partial(self.serve_client, port), sock=listener)
            )
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def call_function(self, function: Callable[[], T]) -> T:
        """Calls `function` in the namespace, to which its sockets and child processes then belong."""
        return self.executor.submit(function).result()

    async def serve_client(self, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.segments.append(Segment(time.monotonic(), port, True, 0))
        # asyncio disables Nagle's algorithm only for sockets that name their protocol.
        writer.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        open_time_s = time.monotonic() + HANDSHAKE_ROUND_TRIPS * self.round_trips_s[port]
        with contextlib.suppress(OSError), contextlib.closing(writer):
            server_reader, server_writer = await asyncio.open_connection("127.0.0.1", port)
            await asyncio.gather(
                self.copy_stream(port, True, open_time_s, reader, server_writer),
                self.copy_stream(port, False, open_time_s, server_reader, writer),
            )

    async def copy_stream(
        self, port: int, is_sent: bool, open_time_s: float, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

        async def read_segments() -> None:
            with contextlib.suppress(OSError):
                while data := await reader.read(1 << 16):
                    send_time_s = max(time.monotonic(), open_time_s)
                    arrival_time_s = send_time_s + self.round_trips_s[port] / 2
                    self.segments.append(Segment(send_time_s if is_sent else arrival_time_s, port, is_sent, len(data)))
                    queue.put_nowait((arrival_time_s, data))
            queue.put_nowait((0, b""))

        async def write_segments() -> None:
            with contextlib.suppress(OSError), contextlib.closing(writer):
                while (item := await queue.get())[1]:
                    await asyncio.sleep(item[0] - time.monotonic())
                    writer.write(item[1])
                    await writer.drain()

        await asyncio.gather(read_segments(), write_segments())
