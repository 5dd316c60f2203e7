"""Requests that a faulty wallet could send. Each is added to the logs of one question, and the rules must find it."""

import struct
from collections.abc import Iterator
from dataclasses import replace

from network import Log, Note, Payment
from recording_proxy import Exchange
from scenario import Question, TimingTrial, Trials
from views import BANKS, COMMAND_OFFSET, HOST, OBSERVED_BANKS, OBSERVED_HOST, RELAY, list_write_times_s

SNAPSHOT_BODY = bytes(COMMAND_OFFSET) + b"\1"
ROUND_TRIP_MS = 30


def create_request(gateway: str, path: str, body: bytes = b"", time_s: float = 1) -> Exchange:
    return Exchange(0, "", len(body), time_s, gateway, path, body, 4_096, time_s)


def name_operation(note: Note) -> Log:
    return [create_request(OBSERVED_BANKS[0], f"/v1/operations/{note.sequence}")]


def name_tile(note: Note) -> Log:
    """Return a request for the tile of `note`. The command's own requests tie it to a mailbox or a write."""
    return [create_request(OBSERVED_HOST, "/v1/tile", struct.pack("<BBQQ", 1, 0, note.position // 64, 0))]


def read_narrow_paths(note: Note) -> Log:
    """Return a read of the table `Paths` for 64 positions, with a `note_count` that no rule can use."""
    start = note.position - note.position % 64
    body = struct.pack("<BBI BQQQ I", 1, 0, 1, 8, start, start + 64, 1 << 40, 0)
    return [create_request(OBSERVED_BANKS[0], "/v1/reads", body)]


def get_start_time_s(party: str, trial: TimingTrial) -> float:
    """Return the first time of the payment that `party` sees."""
    return trial.payment.anchor_time_ms / 1000 if party == BANKS else list_write_times_s(trial.payer_log)["notice"]


def seed_leaks(trials: Trials) -> Iterator[tuple[str, Trials]]:
    """Yield the name of each leak, and the trials of the one question that has it."""
    for name, question, create_log in [
        ("pay names its previous payment to a bank", Question(BANKS, "second pay", "previous payment"), name_operation),
        ("pay reads a narrow window of paths", Question(BANKS, "second pay", "previous payment"), read_narrow_paths),
        ("a sync fetches the tile of a sent payment", Question(HOST, "sync", "sent payment"), name_tile),
        ("a restore names a payment to a bank", Question(BANKS, "restore", "sent payments"), name_operation),
        ("a restored wallet pays with a tile", Question(HOST, "restore, then pay", "previous payment"), name_tile),
        ("pay after a killed pay fetches a tile", Question(HOST, "pay after a killed pay", "its payment"), name_tile),
    ]:
        rows = [(log + create_log(notes[0]), notes) for log, notes in trials.positions.get(question, [])]
        yield name, Trials(positions={question: rows})
    for name, party, request in [
        ("pay downloads a key just before its anchor", BANKS, (OBSERVED_BANKS[0], "/v1/proving-key-parts/0", b"")),
        ("pay stores a snapshot just before its notice", HOST, (OBSERVED_HOST, "/v1/mailbox", SNAPSHOT_BODY)),
        ("the payee's poll ends at the notice", RELAY, (OBSERVED_HOST, "/v1/mailbox", b"")),
    ]:
        timing_trials = [
            trial._replace(source=[create_request(*request, get_start_time_s(party, trial))])
            for trial in trials.timing.get(Question(HOST, "second pay", "the payment"), [])
        ]
        yield name, Trials(timing={Question(party, "second pay", "the payment"): timing_trials})
    question = Question(BANKS, "pay with absorptions", "the next operation")
    timing_trials = [
        trial._replace(payment=replace(trial.payment, anchor_time_ms=trial.source.state.time_ms + ROUND_TRIP_MS))
        for trial in trials.timing.get(question, [])
        if isinstance(trial.source, Payment)
    ]
    yield "a payment follows its absorption at once", Trials(timing={question: timing_trials})
