"""The rules by which the observer selects candidates, and their scores. No rule sees the answer of its own trial."""

import math
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, replace

from network import Log, Note, Payment
from positions import Bucket
from scenario import Question, TimingTrial, Trials
from views import BANKS, VIEW_FUNCTIONS, list_write_times_s

PAYMENTS_PER_S = 3_000
MIN_CANDIDATE_COUNT = 10_000
# A run scores about 1,000 pairs of a question and a rule.
SIGNIFICANCE_LEVEL = 1e-4
INTERVAL_WIDTHS_MS = (10, 30, 100, 300, 1_000, 2_000, 5_000)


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


def guess_positions(party: str, trials: list[tuple[Log, list[Note]]]) -> dict[str, list[Guess]]:
    guesses = defaultdict(list)
    for log, notes in trials:
        view = VIEW_FUNCTIONS[party](log)
        named_count = sum(note.sequence in view.sequences for note in notes)
        guesses["named operations"].append(Guess(len(view.sequences), named_count))
        for rule, buckets in view.candidates.items():
            correct_count = sum(any(note in bucket for bucket in buckets) for note in notes)
            guesses[rule].append(Guess(count_payments(buckets), correct_count))
    return guesses


def list_event_times_ms(party: str, source: Log | Payment) -> dict[str, float]:
    if isinstance(source, Payment):
        return {"previous commit": source.state.time_ms, "previous anchor": source.anchor_time_ms}
    return {event: 1000 * time_s for event, time_s in VIEW_FUNCTIONS[party](source).event_times_s.items()}


def list_target_times_ms(party: str, trial: TimingTrial) -> dict[str, float]:
    """Return the times that `party` has of every payment. A host's or a relay's are those of the writes."""
    if party == BANKS:
        return {"anchor": trial.payment.anchor_time_ms, "commit": trial.payment.state.time_ms}
    return {name: 1000 * time_s for name, time_s in list_write_times_s(trial.payer_log).items()}


def guess_lag(earlier_lags_ms: list[float], width_ms: int) -> float:
    """Return the center of an interval of `width_ms` that holds the most `earlier_lags_ms`."""
    groups = ([lag for lag in earlier_lags_ms if start <= lag < start + width_ms] for start in earlier_lags_ms)
    largest_group = max(groups, key=len)
    return (min(largest_group) + max(largest_group)) / 2


def guess_times(party: str, trials: list[TimingTrial]) -> dict[str, list[Guess]]:
    """Select the payments whose times follow an event by the lag that earlier trials had."""
    guesses = defaultdict(list)
    lags_ms: dict[str, list[float]] = defaultdict(list)
    for trial in trials:
        for event, event_time_ms in list_event_times_ms(party, trial.source).items():
            for name, time_ms in list_target_times_ms(party, trial).items():
                rule, lag_ms = f"{name} after {event}", time_ms - event_time_ms
                for width_ms in INTERVAL_WIDTHS_MS if lags_ms[rule] else ():
                    is_correct = -width_ms / 2 <= lag_ms - guess_lag(lags_ms[rule], width_ms) < width_ms / 2
                    guesses[f"{rule}, {width_ms} ms"].append(Guess(PAYMENTS_PER_S * width_ms / 1000, is_correct))
                lags_ms[rule].append(lag_ms)
    return guesses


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


def score_trials(trials: Trials) -> dict[Question, Score]:
    """Return the best score of each question. If the party has seen nothing, the score has no guesses."""
    guesses = {question: guess_positions(question.party, rows) for question, rows in trials.positions.items()}
    guesses |= {question: guess_times(question.party, rows) for question, rows in trials.timing.items()}
    return {question: select_best_score(by_rule or {"none": []}) for question, by_rule in guesses.items()}
