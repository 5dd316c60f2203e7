"""The note positions that a request names, as (first, last) intervals."""

import io
from collections.abc import Iterator

from relay import Request

Interval = tuple[int, int]
ENDPOINTS_WITHOUT_POSITIONS = {"payments", "status", "freeze-list", "proving-keys"}


class Reader(io.BytesIO):
    """Decodes Borsh."""

    def read_integer(self, size: int) -> int:
        if len(data := self.read(size)) != size:
            raise ValueError(f"the request ends within a field of {size} bytes")
        return int.from_bytes(data, "little")

    def skip_share(self) -> None:
        self.read_integer(32 if self.read_integer(1) else self.read_integer(4))


def read_table_positions(reader: Reader) -> list[int]:
    match reader.read_integer(1):
        case 0:  # Keys
            return [reader.read_integer(size) for size in (5, 8, 8, 1)][1:3]
        case 1:  # Notes
            return [reader.read_integer(size) for size in (5, 8, 8, 8)][1:]
        case 2:  # Outputs
            return [reader.read_integer(8), reader.read_integer(8)]
        case 3:  # Change
            return [reader.read_integer(size) for size in (8, 8, 1)][1:2]
        case 4:  # FreezeUpdate
            reader.read_integer(8)
            reader.read_integer(32 * reader.read_integer(1))
            return []
        case variant:
            raise ValueError(f"table variant is {variant}, expected 0 to 4")


def list_read_positions(body: bytes) -> Iterator[int]:
    reader = Reader(body[1:])
    if reader.read_integer(1):
        yield reader.read_integer(8)
        if reader.read_integer(1):
            reader.skip_share()
            reader.read_integer(1)
        else:
            reader.read_integer(32 * reader.read_integer(1))
    for _ in range(reader.read_integer(4)):
        yield from read_table_positions(reader)
        for _ in range(reader.read_integer(4)):
            reader.skip_share()
    if rest := reader.read():
        raise ValueError(f"a read request has {len(rest)} bytes of unknown fields")


def list_intervals(request: Request) -> list[Interval]:
    """Raise ValueError for a request that the observer cannot decode, so that no new field goes unexamined."""
    match request.path.partition("?")[0].split("/")[2:]:
        case ["reads"]:
            return [(position, position) for position in list_read_positions(request.body)]
        case ["buckets", _, _, start, end]:
            return [(int(start), int(start)), (int(end), int(end))]
        case ["tiles", level, index, _]:
            size = 256 ** (int(level) + 1)
            return [(int(index) * size, (int(index) + 1) * size)]
        case [endpoint, *_] if endpoint in ENDPOINTS_WITHOUT_POSITIONS:
            return []
    raise ValueError(f"the observer cannot decode a request for {request.path}")
