"""The rules by which the observer selects candidates, and their scores. No rule sees the answer of its own trial."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, replace

from network import Note, Payment
from positions import Bucket, Session
from scenario import Log, PatternTrial, Trials

PAYMENTS_PER_S = 3_000
MIN_CANDIDATE_COUNT = 10_000
# A run scores about 1,000 pairs of a question and a rule.
SIGNIFICANCE_LEVEL = 1e-4
BOUND_RADIUS = 1_024
INTERVAL_WIDTHS_MS = (100, 300, 1_000, 2_000, 5_000)


@dataclass(frozen=True)
class Guess:
    """A set of candidates, of which `correct_count` are true."""

    candidate_count: float
    correct_count: int


@dataclass(frozen=True)
class Score:
    rule: str
    guesses: list[Guess]

    def count_hits(self) -> int:
        return sum(guess.correct_count > 0 for guess in self.guesses)

    def compute_set_size(self) -> float:
        """Return the number of candidates for each true one. Wrong guesses increase it."""
        correct_count = sum(guess.correct_count for guess in self.guesses)
        return sum(guess.candidate_count for guess in self.guesses) / correct_count if correct_count else math.inf

    def compute_p_value(self) -> float:
        """Bound the probability of this many hits, if each candidate is true once in MIN_CANDIDATE_COUNT times."""
        count = len(self.guesses)
        probability = sum(min(guess.candidate_count / MIN_CANDIDATE_COUNT, 1) for guess in self.guesses) / max(count, 1)
        return sum(
            math.comb(count, hit_count) * probability**hit_count * (1 - probability) ** (count - hit_count)
            for hit_count in range(self.count_hits(), count + 1)
        )

    def is_leak(self) -> bool:
        return self.compute_p_value() < SIGNIFICANCE_LEVEL


def merge_buckets(buckets: Iterable[Bucket]) -> list[Bucket]:
    merged: list[Bucket] = []
    for bucket in sorted(buckets):
        last = merged[-1] if merged else None
        if last and (last.prefix, last.prefix_bits) == (bucket.prefix, bucket.prefix_bits) and bucket.start <= last.end:
            merged[-1] = replace(last, end=max(last.end, bucket.end))
        else:
            merged.append(bucket)
    return merged


def count_payments(buckets: list[Bucket]) -> float:
    return sum(bucket.count_payments() for bucket in merge_buckets(buckets))


def select_candidates(log: Log) -> dict[str, list[Bucket]]:
    """Return the notes that each rule attributes to the sender of `log`."""
    sessions = list(map(Session, log))
    candidates: dict[str, list[Bucket]] = defaultdict(list)
    # The tiles of a cohort cover many accounts at full size, but only a few on this ledger.
    if not any(session.has_cohort for session in sessions):
        tiles = [tile for session in sessions for tile in session.tiles]
        # The higher tiles of a path follow from the lowest.
        min_count = min(map(Bucket.count_payments, tiles), default=0)
        candidates["reads"] = [tile for tile in tiles if tile.count_payments() == min_count]
    for session in sessions:
        candidates["reads"] += session.windows
        candidates["single outputs"] += session.single_outputs
        candidates["windows with shares"] += session.windows_with_shares
        candidates["lookups"] += session.lookups
        candidates["bounds"] += [Bucket(0, 0, bound - BOUND_RADIUS, bound + BOUND_RADIUS) for bound in session.bounds]
    intersections = [session.intersections for session in sessions if session.intersections]
    candidates["reads within lookups"] = min(intersections, key=count_payments, default=[])
    candidates["shortest lookup"] = sorted(candidates["lookups"], key=Bucket.count_payments)[:1]
    reads = [[window for window in session.windows if window not in session.single_outputs] for session in sessions]
    candidates["shortest read"] = min(filter(None, reads), key=count_payments, default=[])
    candidates["last windows"] = [windows[-1] for windows in reads if windows]
    return {rule: merge_buckets(buckets) for rule, buckets in candidates.items() if sessions}


def guess_positions(trials: list[tuple[Log, list[Note]]]) -> dict[str, list[Guess]]:
    guesses = defaultdict(list)
    for log, notes in trials:
        for rule, buckets in select_candidates(log).items():
            correct_count = sum(any(note in bucket for bucket in buckets) for note in notes)
            guesses[rule].append(Guess(count_payments(buckets), correct_count))
    return guesses


def list_event_times_ms(source: Log | Payment) -> dict[str, float]:
    if isinstance(source, Payment):
        return {"previous commit": source.change.time_ms, "previous anchor": source.anchor_time_ms}
    times_ms = {}
    for session in sorted(map(Session, source), key=lambda session: session.end_time_s):
        is_present_by_event = {
            "sync": session.has_cohort,
            "key download": session.has_key_download and not session.has_cohort,
            "lookup": bool(session.lookups),
            "note read": bool(session.windows),
            "freeze version": session.has_freeze_version,
        }
        for event in filter(is_present_by_event.get, is_present_by_event):
            times_ms[event] = 1000 * session.end_time_s
            if session.close_time_s is not None:
                times_ms[f"close of {event}"] = 1000 * session.close_time_s
    return times_ms


def guess_lag(earlier_lags_ms: list[float], width_ms: int) -> float:
    """Return the center of an interval of `width_ms` that holds the most `earlier_lags_ms`."""
    groups = ([lag for lag in earlier_lags_ms if start <= lag < start + width_ms] for start in earlier_lags_ms)
    largest_group = max(groups, key=len)
    return (min(largest_group) + max(largest_group)) / 2


def guess_times(trials: list[tuple[Log | Payment, Payment]]) -> dict[str, list[Guess]]:
    """Select the payments whose public times follow an event by the lag that earlier trials had."""
    guesses = defaultdict(list)
    lags_ms: dict[str, list[float]] = defaultdict(list)
    for source, payment in trials:
        for event, event_time_ms in list_event_times_ms(source).items():
            for name, time_ms in ("anchor", payment.anchor_time_ms), ("commit", payment.change.time_ms):
                rule, lag_ms = f"{name} after {event}", time_ms - event_time_ms
                for width_ms in INTERVAL_WIDTHS_MS if lags_ms[rule] else ():
                    is_correct = -width_ms / 2 <= lag_ms - guess_lag(lags_ms[rule], width_ms) < width_ms / 2
                    guesses[f"{rule}, {width_ms} ms"].append(Guess(PAYMENTS_PER_S * width_ms / 1000, is_correct))
                lags_ms[rule].append(lag_ms)
    return guesses


def list_pooled_reads(log: Log) -> list[list[Bucket]]:
    return [select_candidates(log).get("reads", [])]


def list_reads_by_connection(log: Log) -> list[list[Bucket]]:
    return [reads for connection in log for reads in list_pooled_reads([connection])]


def compute_match_rate(reads: list[Bucket], period: range, note_count: int) -> float:
    """Return the probability that the disjoint `reads` contain `note_count` random positions of `period`."""
    overlaps = (range(max(bucket.start, period.start), min(bucket.end, period.stop)) for bucket in reads)
    return (sum(map(len, overlaps)) / len(period)) ** note_count


def guess_syncs(trials: list[PatternTrial], list_reads: Callable[[Log], list[list[Bucket]]]) -> dict[str, list[Guess]]:
    """Select the syncs that read the window of every marked note, within one of the groups from `list_reads`.

    The rate of false matches is that of random notes in the sync's period. It is scaled to MIN_CANDIDATE_COUNT syncs.
    """
    guesses = []
    for notes, log, period in trials:
        groups = list_reads(log)
        is_correct = any(all(any(note in bucket for bucket in reads) for note in notes) for reads in groups)
        match_rate = max((compute_match_rate(reads, period, len(notes)) for reads in groups), default=0)
        guesses.append(Guess(is_correct + MIN_CANDIDATE_COUNT * match_rate, is_correct))
    return {"pattern of windows": guesses}


def select_best_score(guesses_by_rule: dict[str, list[Guess]]) -> Score:
    """Return the smallest set among the significant leaks, or else among the rules with half the most hits."""
    scores = [
        Score(rule, [guess for guess in guesses if 0 < guess.candidate_count < limit])
        for rule, guesses in guesses_by_rule.items()
        for limit in (math.inf, MIN_CANDIDATE_COUNT, MIN_CANDIDATE_COUNT / 10)
    ]
    max_hit_count = max(map(Score.count_hits, scores))
    frequent_scores = [score for score in scores if 2 * score.count_hits() >= max_hit_count]
    return min(list(filter(Score.is_leak, scores)) or frequent_scores, key=Score.compute_set_size)


def score_trials(trials: Trials) -> dict[tuple[str, str], Score | None]:
    """Return the best score of each question, or None if the two banks observed too few of its trials."""
    guesses = {question: guess_positions(rows) for question, rows in trials.positions.items()}
    guesses |= {question: guess_times(rows) for question, rows in trials.timing.items()}
    for (command, subject), rows in trials.patterns.items():
        guesses[command, f"{subject}, by one connection"] = guess_syncs(rows, list_reads_by_connection)
        guesses[command, f"{subject}, by all connections"] = guess_syncs(rows, list_pooled_reads)
    return {question: select_best_score(by_rule) if by_rule else None for question, by_rule in guesses.items()}
