"""Reports how far two banks narrow real wallets' payments at 3,000 payments/s, from their logs and the ledger."""

import argparse
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from analysis import score_trials
from network import Network
from scenario import Scenario, Trials

SCENARIO_INTERVAL_S = 10


def record_trials(network: Network, trial_count: int) -> Trials:
    def run_scenario(index: int) -> None:
        time.sleep(index * SCENARIO_INTERVAL_S)
        Scenario(network, index, trials).run_steps()

    trials, start_time_s, start_note_count = Trials(), time.monotonic(), network.fetch_note_count()
    with ThreadPoolExecutor(trial_count) as executor:
        scenarios = [executor.submit(run_scenario, index) for index in range(trial_count)]
    for index, scenario in enumerate(scenarios):
        if error := scenario.exception():
            print(f"Scenario {index} omitted its remaining trials: {error!r}")
    duration_s = time.monotonic() - start_time_s
    rate_per_s = (network.fetch_note_count() - start_note_count) / 2 / duration_s
    print(f"{rate_per_s:,.0f} payments/s for {duration_s:.0f} s, at a load average of {os.getloadavg()[1]:.0f}\n")
    return trials


def print_scores(trials: Trials) -> None:
    print("| Command | Subject | Best rule | Hits | Set size | p | Leak |\n|---|---|---|--:|--:|--:|---|")
    for question, score in score_trials(trials).items():
        hits, size = f"{score.count_hits()} of {len(score.guesses)}", f"{score.compute_set_size():,.0f}"
        cells = [
            *question,
            score.rule,
            hits,
            size,
            f"{score.compute_p_value():.1g}",
            "yes" if score.is_leak() else "no",
        ]
        print(f"| {' | '.join(cells)} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary_directory", type=Path, help="the directory of septet and septet-bench")
    parser.add_argument("--trial-count", type=int, default=24)
    parser.add_argument("--base-port", type=int, default=7000)
    arguments = parser.parse_args()
    os.environ.update(
        PATH=f"{arguments.binary_directory.resolve()}{os.pathsep}{os.environ['PATH']}",
        SEPTET_CREDENTIALS="net/bank-1/officers/maker-1.json",
        SEPTET_WALLET_PASSPHRASE="observed wallet",
    )
    network = Network(arguments.base_port)
    with ExitStack() as stack:
        os.chdir(stack.enter_context(tempfile.TemporaryDirectory()))
        network.start_processes(stack)
        trials = record_trials(network, arguments.trial_count)
    print_scores(trials)


if __name__ == "__main__":
    main()
