"""The notes that the requests to a bank name."""

import io
from collections import defaultdict
from dataclasses import dataclass

from network import SCANNED_NOTE_COUNT, Note
from recording_proxy import Exchange

ENDPOINTS_WITHOUT_POSITIONS = {"payments", "status", "parameters", "committees", "directory"}
BOUND_RADIUS = 1_024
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
    """A decoded request. An unknown path or field raises ValueError, so that none goes unexamined."""

    def __init__(self, request: Exchange) -> None:
        self.events: set[str] = set()
        # The notes that the request names, by rule.
        self.candidates: dict[str, list[Bucket]] = defaultdict(list)
        # The sequence numbers that it names.
        self.sequences: set[int] = set()
        match request.path.partition("?")[0].split("/")[2:]:
            case ["reads"]:
                self.decode_read(Reader(request.body[1:]))
            case ["buckets", prefix_bits, prefix, start, end]:
                self.add_lookup(Bucket(*map(int, (prefix, prefix_bits, start, end))))
            case ["tiles", level, index, _]:
                size = TILE_WIDTH ** (int(level) + 1)
                self.candidates["tiles"].append(Bucket(0, 0, int(index) * size, (int(index) + 1) * size))
            case ["proving-key-parts", *_]:
                self.events.add("key download")
            case ["operations", sequence]:
                self.add_operation(int(sequence))
            case ["nullifiers", _]:
                self.events.add("query for an operation")
            case ["freeze-list", *_]:
                self.events.add("freeze version")
            case [endpoint, *_] if endpoint in ENDPOINTS_WITHOUT_POSITIONS:
                pass
            case _:
                raise ValueError(f"the observer cannot decode a request for {request.path}")

    def add_operation(self, sequence: int) -> None:
        self.events.add("query for an operation")
        self.sequences.add(sequence)

    def add_bound(self, position: int) -> None:
        self.candidates["bounds"].append(Bucket(0, 0, position - BOUND_RADIUS, position + BOUND_RADIUS))

    def add_lookup(self, bucket: Bucket) -> None:
        self.add_bound(bucket.start)
        self.add_bound(bucket.end)
        self.events.add("cohort read" if bucket.is_cohort() else "lookup")
        if not bucket.is_cohort() and bucket.end > SCANNED_NOTE_COUNT:
            self.candidates["lookups"].append(bucket)

    def add_window(self, window: Bucket) -> None:
        self.events.add("note read")
        self.candidates["reads"].append(window)

    def decode_read(self, reader: Reader) -> None:
        if reader.read_integer(1):
            self.add_bound(reader.read_integer(8))
            if reader.read_integer(1):
                reader.skip_share()
                reader.read_integer(1)
            else:
                reader.read_integer(32 * reader.read_integer(1))
        for _ in range(reader.read_integer(4)):
            self.decode_table(reader)
            for _ in range(reader.read_integer(4)):
                reader.skip_share()
        if rest := reader.read():
            raise ValueError(f"a read request has {len(rest)} bytes of unknown fields")

    def decode_table(self, reader: Reader) -> None:
        match reader.read_integer(1):
            case 0:  # Keys
                self.add_lookup(reader.read_bucket())
            case 1:  # Notes
                if not (bucket := reader.read_bucket()).is_cohort():
                    self.add_window(bucket)
                self.add_bound(reader.read_integer(8))
            case 2:  # Outputs
                if (bucket := Bucket(0, 0, reader.read_integer(8), reader.read_integer(8))).end > SCANNED_NOTE_COUNT:
                    self.add_window(bucket)
            case 3:  # Change
                sequence, since_note_count, _ = map(reader.read_integer, (8, 8, 1))
                self.add_operation(sequence)
                self.add_bound(since_note_count)
            case 4:  # FreezeUpdate
                self.events.add("freeze version")
                reader.read_integer(8)
                reader.read_integer(32 * reader.read_integer(1))
            case 5:  # FreezeExcerpt
                reader.read_integer(2)
            case 6:  # Directory
                _, start, end, _ = map(reader.read_integer, (1, 8, 8, 1))
                self.add_lookup(Bucket(0, 0, start, end))
            case 7:  # Operations
                self.add_window(Bucket(0, 0, reader.read_integer(8), reader.read_integer(8)))
            case 8:  # Paths
                self.add_window(Bucket(0, 0, reader.read_integer(8), reader.read_integer(8)))
                self.add_bound(reader.read_integer(8))
            case variant:
                raise ValueError(f"table variant is {variant}, expected 0 to 8")
