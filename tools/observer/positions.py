"""The notes that the requests of one connection name."""

import io
from dataclasses import dataclass, replace

from network import SCANNED_NOTE_COUNT, Note
from relay import Connection, Request

ENDPOINTS_WITHOUT_POSITIONS = {"payments", "status"}
TILE_WIDTH = 256


@dataclass(frozen=True, order=True)
class Bucket:
    """The notes from position `start` to before `end` whose keys have a `prefix` of `prefix_bits` bits."""

    prefix: int
    prefix_bits: int
    start: int
    end: int

    def __contains__(self, note: Note) -> bool:
        key = int.from_bytes([max(note.tag[0], 1), *note.tag[1:4]])
        return self.start <= note.position < self.end and key >> (32 - self.prefix_bits) == self.prefix

    def count_payments(self) -> float:
        """Return the expected number of payments with an output here. A prefix separates a payment's two outputs."""
        return (self.end - self.start) / (1 << max(self.prefix_bits, 1))

    def is_cohort(self) -> bool:
        return self.prefix_bits >= 8 and self.prefix >> (self.prefix_bits - 8) == 0


class Reader(io.BytesIO):
    """Decodes Borsh."""

    def read_integer(self, size: int) -> int:
        if len(data := self.read(size)) != size:
            raise ValueError(f"the request ends within a field of {size} bytes")
        return int.from_bytes(data, "little")

    def read_bucket(self) -> Bucket:
        return Bucket(*map(self.read_integer, (4, 1, 8, 8)))

    def skip_share(self) -> None:
        self.read_integer(32 if self.read_integer(1) else self.read_integer(4))


class Session:
    """A decoded connection. An unknown request or field raises ValueError, so that none goes unexamined."""

    def __init__(self, connection: Connection) -> None:
        self.end_time_s, self.close_time_s = connection.end_time_s, connection.close_time_s
        # Where the wallet searched for tags.
        self.lookups: list[Bucket] = []
        self.sync_start_index = 0
        # Where it read notes or their paths.
        self.windows: list[Bucket] = []
        self.tiles: list[Bucket] = []
        # The windows of one position. A wallet reads them for the times that delimit a cover.
        self.single_outputs: list[Bucket] = []
        # The windows that did not repeat the shares of the previous one, such as the first of a cover.
        self.windows_with_shares: list[Bucket] = []
        # The parts of the windows that the same sync had searched. A shop's connection carries many syncs.
        self.intersections: list[Bucket] = []
        # Single positions, such as the start of a search.
        self.bounds: list[int] = []
        self.has_cohort = self.has_key_download = self.has_freeze_version = False
        for request in connection.parse_requests():
            self.decode_request(request)

    def decode_request(self, request: Request) -> None:
        match request.path.partition("?")[0].split("/")[2:]:
            case ["reads"]:
                self.decode_read(Reader(request.body[1:]))
            case ["buckets", prefix_bits, prefix, start, end]:
                self.add_lookup(Bucket(*map(int, (prefix, prefix_bits, start, end))))
            case ["tiles", level, index, _]:
                size = TILE_WIDTH ** (int(level) + 1)
                self.tiles.append(Bucket(0, 0, int(index) * size, (int(index) + 1) * size))
            case ["proving-keys", _]:
                self.has_key_download = True
            case ["freeze-list", *_]:
                self.has_freeze_version = True
            case [endpoint, *_] if endpoint in ENDPOINTS_WITHOUT_POSITIONS:
                pass
            case _:
                raise ValueError(f"the observer cannot decode a request for {request.path}")

    def add_lookup(self, bucket: Bucket) -> None:
        self.bounds += [bucket.start, bucket.end]
        if bucket.is_cohort():
            self.has_cohort = True
        elif bucket.end > SCANNED_NOTE_COUNT:
            self.lookups.append(bucket)

    def add_window(self, window: Bucket) -> None:
        self.windows.append(window)
        for lookup in self.lookups[self.sync_start_index :]:
            if (start := max(lookup.start, window.start)) < (end := min(lookup.end, window.end)):
                self.intersections.append(replace(lookup, start=start, end=end))

    def decode_read(self, reader: Reader) -> None:
        if reader.read_integer(1):
            self.bounds.append(reader.read_integer(8))
            if reader.read_integer(1):
                reader.skip_share()
                reader.read_integer(1)
            else:
                self.sync_start_index = len(self.lookups)
                reader.read_integer(32 * reader.read_integer(1))
        for _ in range(reader.read_integer(4)):
            window_count = len(self.windows)
            self.decode_table(reader)
            for _ in range(share_count := reader.read_integer(4)):
                reader.skip_share()
            if share_count and self.windows[window_count:] and self.windows[-1] not in self.single_outputs:
                self.windows_with_shares.append(self.windows[-1])
        if rest := reader.read():
            raise ValueError(f"a read request has {len(rest)} bytes of unknown fields")

    def decode_table(self, reader: Reader) -> None:
        match reader.read_integer(1):
            case 0:  # Keys
                self.add_lookup(bucket := reader.read_bucket())
                # Builds without Directory add slot_bits, which is 0 for a cohort. The next field, a count, is 1.
                if not bucket.is_cohort() or reader.getvalue()[reader.tell()] == 0:
                    reader.read_integer(1)
            case 1:  # Notes
                if not (bucket := reader.read_bucket()).is_cohort():
                    self.add_window(bucket)
                self.bounds.append(reader.read_integer(8))
            case 2:  # Outputs
                if (bucket := Bucket(0, 0, reader.read_integer(8), reader.read_integer(8))).end > SCANNED_NOTE_COUNT:
                    self.add_window(bucket)
                    if bucket.end - bucket.start == 1:
                        self.single_outputs.append(bucket)
            case 3:  # Change, whose sequence number is that of the connection's own payment
                self.bounds.append([reader.read_integer(size) for size in (8, 8, 1)][1])
            case 4:  # FreezeUpdate
                self.has_freeze_version = True
                reader.read_integer(8)
                reader.read_integer(32 * reader.read_integer(1))
            case 6:  # Directory
                _, start, end, _ = map(reader.read_integer, (1, 8, 8, 1))
                self.add_lookup(Bucket(0, 0, start, end))
            case variant:
                raise ValueError(f"table variant is {variant}, expected 0 to 4, or 6")
