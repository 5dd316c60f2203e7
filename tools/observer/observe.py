"""Reports how far two banks, a relay or a host narrow real wallets' payments at 3,000 payments/s."""

import argparse
import os
import pickle
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, chdir
from pathlib import Path

from analysis import Score, score_trials
from network import SCANNED_NOTE_COUNT, Network
from scenario import Scenario, Trials
from seeded_leaks import seed_leaks

SCENARIO_INTERVAL_S = 8


def record_trials(network: Network, trial_count: int) -> Trials:
    def run_scenario(index: int) -> None:
        time.sleep(index * SCENARIO_INTERVAL_S)
        try:
            Scenario(network, index, trials).run_steps()
        except Exception as error:
            trials.errors.append(f"scenario {index} omitted its remaining trials: {error!r}")

    trials, start_time_s, start_note_count = Trials(), time.monotonic(), network.fetch_note_count()
    with ThreadPoolExecutor(trial_count) as executor:
        executor.map(run_scenario, range(trial_count))
    duration_s = time.monotonic() - start_time_s
    rate_per_s = (network.fetch_note_count() - start_note_count) / 2 / duration_s
    load_average = os.getloadavg()[1]
    trials.summary = f"{rate_per_s:,.0f} payments/s for {duration_s:.0f} s, at a load average of {load_average:.0f}"
    return trials


def print_scores(trials: Trials) -> bool:
    """Print one row for each question. Return whether there are any, and none has a leak."""
    print("| Party | Command | Subject | Best rule | Hits | Set size | p | Leak |\n|---|---|---|---|--:|--:|--:|---|")
    scores = score_trials(trials)
    for question, score in sorted(scores.items()):
        hits, size = f"{score.count_hits()} of {len(score.guesses)}", f"{score.compute_set_size():,.0f}"
        verdict = "YES" if score.is_leak() else "no"
        print(f"| {' | '.join([*question, score.rule, hits, size, f'{score.compute_p_value():.1g}', verdict])} |")
    return bool(scores) and not any(map(Score.is_leak, scores.values()))


def check_seeded_leaks(trials: Trials) -> bool:
    """Print whether the rules find each leak that is added to the logs, and return whether they find all."""
    results = {name: any(map(Score.is_leak, score_trials(seeded).values())) for name, seeded in seed_leaks(trials)}
    for name, is_detected in results.items():
        print(f"Seeded leak, {name}: {'detected' if is_detected else 'NOT DETECTED'}")
    return all(results.values())


def run_network(arguments: argparse.Namespace) -> Trials:
    os.environ.update(
        PATH=f"{arguments.source.resolve()}{os.pathsep}{os.environ['PATH']}",
        SEPTET_CREDENTIALS="net/bank-1/officers/maker-1.json",
        SEPTET_WALLET_PASSPHRASE="observed wallet",
    )
    network = Network(arguments.base_port, arguments.rate_scale, int(SCANNED_NOTE_COUNT * arguments.rate_scale))
    with ExitStack() as stack:
        stack.enter_context(chdir(stack.enter_context(tempfile.TemporaryDirectory())))
        network.start_processes(stack)
        return record_trials(network, arguments.trial_count)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("source", type=Path, help="the directory of septet and septet-bench, or a saved --log-file")
    parser.add_argument("--log-file", type=Path, help="save the trials as a pickle, which runs code when it is loaded")
    parser.add_argument("--trial-count", type=int, default=24)
    parser.add_argument("--rate-scale", type=float, default=1, help="for development: the scores are valid only at 1")
    parser.add_argument("--base-port", type=int, default=7000)
    arguments = parser.parse_args()
    trials = run_network(arguments) if arguments.source.is_dir() else pickle.loads(arguments.source.read_bytes())
    if arguments.log_file:
        arguments.log_file.write_bytes(pickle.dumps(trials))
    print(*trials.errors, trials.summary, "", sep="\n")
    sys.exit(0 if all([print_scores(trials), check_seeded_leaks(trials), not trials.errors]) else 1)


if __name__ == "__main__":
    main()
