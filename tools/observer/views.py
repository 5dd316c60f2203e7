"""What each party sees of a wallet's requests: the events with their times, and the notes that they name."""

import struct
from dataclasses import dataclass, field

from network import Log
from positions import Bucket, Session
from recording_proxy import Exchange

BANKS, RELAY, HOST = "two banks", "a relay", "a host"
OBSERVED_BANKS, OBSERVED_HOST = ("bank-1", "bank-2"), "host-1"
# In an owner's request, after the version, the encryption key, the time and the nonce.
COMMAND_OFFSET = 1 + 32 + 8 + 16
OWNER_EVENTS = ("mailbox read", "snapshot", "snapshot read")
MAX_NOTICE_WRITE_SIZE = 1_024
COMMON_HOST_PATHS = {"/v1/context", "/v1/parameters", "/v1/freeze-changes", "/v1/freeze-shards", "/v1/public-notes"}
TILE_NODE_COUNT = 64
WIDE_LEVEL = 5


@dataclass
class View:
    """One party's record of one command. It has only events that the party can tie to the wallet."""

    # The Unix time of the last event of each name.
    event_times_s: dict[str, float] = field(default_factory=dict)
    # The notes that each rule attributes to the wallet.
    candidates: dict[str, list[Bucket]] = field(default_factory=dict)
    # The operations that the wallet has named by their sequence numbers.
    sequences: set[int] = field(default_factory=set)


def get_end_time_s(exchange: Exchange) -> float:
    return exchange.end_time_s or exchange.time_s


def create_bank_view(log: Log) -> View:
    """The banks get no connection's identity, but the view pools a command's requests as if times grouped them."""
    view = View()
    for exchange in log:
        if exchange.gateway in OBSERVED_BANKS:
            session = Session(exchange)
            view.event_times_s |= dict.fromkeys(session.events, get_end_time_s(exchange))
            view.sequences |= session.sequences
            for rule, buckets in session.candidates.items():
                view.candidates.setdefault(rule, []).extend(buckets)
    return view


def create_host_view(log: Log) -> View:
    """A host ties a tile to a wallet through an owner's request, or to a payment through its write."""
    view, tiles = View(), []
    for exchange in log:
        if exchange.gateway != OBSERVED_HOST or exchange.path in COMMON_HOST_PATHS or exchange.path == "/v1/messages":
            continue
        if exchange.path == "/v1/mailbox":
            view.event_times_s[OWNER_EVENTS[exchange.body[COMMAND_OFFSET]]] = get_end_time_s(exchange)
        elif exchange.path == "/v1/tile":
            level, index = struct.unpack_from("<xBQ", exchange.body)
            size = TILE_NODE_COUNT * (4**level if level == WIDE_LEVEL else 256**level)
            tiles.append(Bucket(0, 0, index * size, (index + 1) * size))
        else:
            raise ValueError(f"the observer cannot decode a request for {exchange.path}")
    if view.event_times_s or any(item.gateway == OBSERVED_HOST and item.path == "/v1/messages" for item in log):
        view.candidates = {"tiles": tiles, "lowest tile": sorted(tiles, key=Bucket.count_payments)[:1]}
    return view


def create_relay_view(log: Log) -> View:
    """A relay ties all requests to an address, and sees their destinations, sizes and times. Both relays count."""
    view = View()
    for exchange in log:
        if exchange.gateway and exchange.end_time_s:
            event = f"{exchange.response_size // 1024} KiB from a {exchange.gateway.partition('-')[0]}"
            view.event_times_s[event] = exchange.end_time_s
            view.event_times_s.setdefault(f"first {event}", exchange.end_time_s)
    return view


def list_write_times_s(log: Log) -> dict[str, float]:
    """Return when the payer sent its first notice and receipt. The ledger's times do not have these."""
    writes = [exchange for exchange in reversed(log) if exchange.path == "/v1/messages"]
    return {"notice" if len(write.body) <= MAX_NOTICE_WRITE_SIZE else "receipt": write.time_s for write in writes}


VIEW_FUNCTIONS = {BANKS: create_bank_view, RELAY: create_relay_view, HOST: create_host_view}
