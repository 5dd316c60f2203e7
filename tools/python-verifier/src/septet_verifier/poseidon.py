"""The Poseidon permutations (docs/protocol/payments.md, "Poseidon"). Their constants are derived here."""

from collections import deque
from collections.abc import Iterator, Sequence
from functools import cache
from itertools import islice
from operator import mul

from .jubjub import P

FIELD_BITS = 255
FULL_ROUND_COUNT = 8
PARTIAL_ROUND_COUNTS = {3: 57, 5: 60}  # By width.

ACCOUNT_ID_DOMAIN = 2
NOTE_COMMITMENT_DOMAIN = 3
ESCROW_KEYSTREAM_DOMAIN = 8
TRACING_KEY_DOMAIN = 13
BALANCE_PAD_DOMAIN = 16


def generate_register_bits(width: int) -> Iterator[int]:
    """Yield the output of the Grain LFSR whose initial state describes this instance."""
    fields = [(1, 2), (0, 4), (FIELD_BITS, 12), (width, 12), (FULL_ROUND_COUNT, 10), (PARTIAL_ROUND_COUNTS[width], 10)]
    state = deque(map(int, "".join(f"{value:0{size}b}" for value, size in fields) + "1" * 30), maxlen=80)
    while True:
        state.append(state[0] ^ state[13] ^ state[23] ^ state[38] ^ state[51] ^ state[62])
        yield state[-1]


def generate_integers(width: int) -> Iterator[int]:
    """Yield big-endian integers of FIELD_BITS bits from the self-shrinking mode of the LFSR."""
    register_bits = islice(generate_register_bits(width), 160, None)
    bits = (str(bit) for selector, bit in zip(register_bits, register_bits, strict=True) if selector)
    while True:
        yield int("".join(islice(bits, FIELD_BITS)), 2)


@cache
def derive_constants(width: int) -> tuple[list[list[int]], list[list[int]]]:
    """Return each round's constants and the Cauchy matrix."""
    integers = generate_integers(width)
    elements = (value for value in integers if value < P)
    round_constants = [list(islice(elements, width)) for _ in range(FULL_ROUND_COUNT + PARTIAL_ROUND_COUNTS[width])]
    xs, ys = list(islice(integers, width)), list(islice(integers, width))
    return round_constants, [[pow(x + y, -1, P) for y in ys] for x in xs]


def permute_state(state: Sequence[int]) -> Sequence[int]:
    """Apply the permutation whose width is the length of `state`."""
    width = len(state)
    partial_rounds = range(FULL_ROUND_COUNT // 2, FULL_ROUND_COUNT // 2 + PARTIAL_ROUND_COUNTS[width])
    round_constants, matrix = derive_constants(width)
    for round_index, constants in enumerate(round_constants):
        sums = [element + constant for element, constant in zip(state, constants, strict=True)]
        for index in range(1 if round_index in partial_rounds else width):
            sums[index] = pow(sums[index], 5, P)
        state = [sum(map(mul, row, sums)) % P for row in matrix]
    return state
