"""Combines faults into episodes, and waits for the recovery after each."""

from __future__ import annotations

import time
from collections.abc import Callable
from contextlib import ExitStack

from governance import Governance
from ledger_format import BANKS
from shard_faults import lose_shard_machines

# A bank with a transient fault stays honest. A bank with a destructive one counts toward the two tolerated faults.
TRANSIENT_FAULTS = [
    "kill",
    "kill",
    "terminate",
    "pause",
    "isolate",
    "cut_inbound",
    "cut_outbound",
    "cut_some_peers",
    "cut_internal",
    "lose_packets",
    "crash_repeatedly",
    "fill_disk",
    "shift_clock",
    "drop_responses",
    "cut_clients",
    "lose_power",
    "lose_power",
    "slow_disk",
    "slow_disk",
    "fail_archive",
]
DESTRUCTIVE_FAULTS = ["wipe", "wipe_part", "restore_data", "restore_ledger", "restore_console"]
SHARD_EPISODE = "lose_shard_machines"
EPISODES = [
    "minority",
    "minority",
    "destructive",
    "destructive",
    "majority",
    "split",
    "kill_all",
    "byzantine",
    "two_down",
    "kill_workers",
    "rotate_quorum",
    "lose_disks",
    "interrupt_change",
    "power_loss",
    "power_loss",
    "archive_outage",
    "change_with_two_down",
    "successor",
    "corruption",
    "rolling_wipe",
    "stop_one_worker",
    "clock_errors",
    "interrupt_recovery",
]


class EpisodeRunner:
    def __init__(self, governance: Governance, probe_banks: Callable[[list[int]], bool], end_time: float) -> None:
        self.governance, self.injector, self.probe_banks = governance, governance.injector, probe_banks
        self.cluster, self.recorder, self.arguments = governance.cluster, governance.recorder, governance.arguments
        self.random, self.end_time = governance.random, end_time

    def wait_for_recovery(self) -> bool:
        banks = [bank for bank in BANKS if bank not in self.injector.excluded_banks]
        is_ready = self.cluster.wait_until_ready(banks)
        # The probe needs the officers' tokens, which a restore has ended.
        for console in self.injector.restored_consoles:
            self.injector.provision_officers(console)
        self.injector.restored_consoles = []
        return is_ready and (
            self.probe_banks(banks)
            if self.injector.excluded_banks or time.time() > self.end_time - 20
            else self.cluster.wait_for_new_entry(banks)
        )

    def run_episode(self, kind: str) -> bool:
        """Injects and repairs one set of faults. Returns whether all honest banks became ready afterwards."""
        honest_banks, start = [bank for bank in BANKS if bank not in self.injector.excluded_banks], time.time()
        with ExitStack() as stack:
            if kind in ("minority", "majority"):
                banks = self.random.sample(
                    honest_banks, self.random.randint(1, 2) if kind == "minority" else self.random.randint(3, 5)
                )
                for bank in banks:
                    self.injector.enter_fault(stack, self.injector.choose_fault(TRANSIENT_FAULTS), bank)
            elif kind == "destructive":
                banks = self.random.sample(self.injector.backup_banks, 2)
                self.injector.enter_fault(stack, self.injector.choose_fault(DESTRUCTIVE_FAULTS), banks[0])
                self.injector.enter_fault(
                    stack, self.injector.choose_fault(DESTRUCTIVE_FAULTS * 2 + TRANSIENT_FAULTS), banks[1]
                )
            elif kind == SHARD_EPISODE:
                banks = list(BANKS)
                # A bank that lacks one shard machine is not faulty, so no rule may excuse a failure.
                stack.enter_context(self.injector.record_fault(kind, []))
                stack.enter_context(lose_shard_machines(self.cluster, self.random))
                self.cluster.wait_for_new_entry(honest_banks)
            elif kind == "split":
                banks = self.random.sample(BANKS, 7)
                stack.enter_context(self.injector.cut_links(banks[:3], banks[3:]))
                stack.enter_context(self.injector.record_fault("split", banks, prevents_quorum=True))
            elif kind in ("kill_all", "kill_workers"):
                banks, roles = (
                    list(BANKS),
                    self.random.choice([None, None, ["validator"]]) if kind == "kill_all" else ["worker"],
                )
                stack.enter_context(self.injector.record_fault(f"kill_all {roles or ''}", banks))
                stack.enter_context(self.injector.stop_processes(self.cluster.list_processes(honest_banks, roles)))
            elif kind == "power_loss":
                banks = self.random.sample(honest_banks, self.random.choice([1, 2, 4, *[len(honest_banks)] * 3]))
                for _ in range(self.random.choice([0, 0, 1, 2])):
                    with self.injector.record_fault("power_loss", banks), self.injector.lose_power(banks):
                        pass
                    time.sleep(self.random.uniform(0.2, 3))
                stack.enter_context(self.injector.record_fault("power_loss", banks))
                stack.enter_context(self.injector.lose_power(banks))
            elif kind == "archive_outage":
                banks = self.random.sample(honest_banks, self.random.choice([2, 5, len(honest_banks)]))
                for bank in banks:
                    self.injector.enter_fault(stack, "fail_archive", bank)
                time.sleep(5)
                self.cluster.wait_for_new_entry(honest_banks)
            elif kind == "change_with_two_down":
                banks = self.random.sample(BANKS, 2)
                for bank in banks:
                    self.injector.enter_fault(stack, "outage", bank)
                for _ in range(self.random.randint(1, 3)):
                    self.governance.change_keys([bank for bank in BANKS if bank not in banks])
                    time.sleep(self.random.uniform(0, 4))
                if not self.wait_for_recovery():
                    self.cluster.hold_for_inspection()
            elif kind == "corruption":
                # Damage can stay unnoticed during later episodes, so only one bank gets any.
                banks = self.injector.backup_banks[:1]
                self.injector.enter_fault(stack, "corrupt_file", banks[0])
            elif kind == "interrupt_recovery":
                banks = self.random.sample(BANKS, 2)
                for bank in banks:
                    stack.enter_context(self.injector.record_fault("wipe", [bank]))
                    with self.injector.inject_wipe(bank):
                        pass
                for _ in range(self.random.randint(2, 4)):
                    time.sleep(self.random.uniform(0.5, 5))
                    if self.arguments.reconfiguration_interval_s and self.random.random() < 0.3:
                        self.recorder.start_task(self.governance.change_keys, list(BANKS))
                        time.sleep(self.random.uniform(0.5, 2))
                    affected_banks = self.random.choice([banks, banks, list(BANKS)])
                    with (
                        self.injector.record_fault("power_loss", affected_banks),
                        self.injector.lose_power(affected_banks),
                    ):
                        pass
            elif kind == "rolling_wipe":
                banks = self.random.sample(BANKS, 7)
                for bank in banks:
                    with self.injector.record_fault("wipe", [bank]), self.injector.inject_wipe(bank):
                        pass
                    if not self.cluster.wait_until_ready([bank]):
                        break
            elif kind == "stop_one_worker":
                worker_index, workers = self.random.choice([0, 1]), self.cluster.list_processes(BANKS, ["worker"])
                banks = [worker.bank for worker in workers if worker.worker_index == 1]
                workers = [worker for worker in workers if worker.bank in banks and worker.worker_index == worker_index]
                stack.enter_context(self.injector.record_fault("stop_one_worker", banks))
                stack.enter_context(self.injector.stop_processes(workers))
                time.sleep(3)
                self.cluster.wait_for_new_entry(banks, worker_index=1 - worker_index)
            elif kind == "clock_errors":
                banks, offset = self.random.sample(BANKS, 3), self.random.choice(["+45", "-45", "+4000", "-4000"])
                for bank in banks:
                    stack.enter_context(self.injector.record_fault("shift_clock", [bank]))
                    stack.enter_context(self.injector.inject_shift_clock(bank, offset))
            elif kind == "successor":
                banks = [self.random.choice([bank for bank in BANKS if bank not in self.injector.backup_banks])]
                if self.random.random() < 0.5:
                    banks.append(self.random.choice([bank for bank in BANKS if bank not in banks]))
                    self.injector.enter_fault(stack, "outage", banks[1])
                self.governance.replace_bank(banks[0], [bank for bank in BANKS if bank not in banks])
            elif kind == "lose_disks":
                banks = self.random.sample(BANKS, self.random.randint(3, 4))
                stack.enter_context(self.governance.lose_disks(banks))
            elif kind == "interrupt_change":
                banks = self.random.sample(honest_banks, self.random.randint(2, len(honest_banks)))
                self.governance.submission_started.clear()
                self.recorder.start_task(self.governance.change_keys, honest_banks)
                self.governance.submission_started.wait(10)
                time.sleep(self.random.uniform(0.02, 0.25))
                name = self.injector.choose_fault(
                    ["kill", "pause", "isolate", "fill_disk", "terminate", "lose_power", "lose_power"]
                )
                if name == "lose_power":
                    stack.enter_context(self.injector.record_fault("power_loss", banks))
                    stack.enter_context(self.injector.lose_power(banks))
                else:
                    for bank in banks:
                        self.injector.enter_fault(stack, name, bank)
            elif kind == "rotate_quorum":
                banks = self.random.sample(BANKS, 4)
                with ExitStack() as first_stack:
                    for bank in banks[:2]:
                        self.injector.enter_fault(first_stack, "outage", bank)
                    if self.arguments.reconfiguration_interval_s:
                        self.recorder.start_task(
                            self.governance.change_keys, [bank for bank in BANKS if bank not in banks[:2]]
                        )
                    time.sleep(self.random.choice(self.arguments.fault_durations_s))
                    for bank in banks[2:]:
                        self.injector.enter_fault(stack, "outage", bank)
                if not self.wait_for_recovery():
                    self.cluster.hold_for_inspection()
            else:
                banks = self.random.sample(BANKS, 2)
                for bank in banks:
                    self.injector.enter_fault(stack, "byzantine" if kind == "byzantine" else "outage", bank)
                time.sleep(8 if kind == "byzantine" else 1)
                kinds = ["minority", "majority", "split", "kill_all", "kill_workers"]
                kinds += [
                    name
                    for name in ("interrupt_change", "power_loss", "archive_outage")
                    if name in self.arguments.episodes
                ]
                all(self.run_episode(self.random.choice(kinds)) for _ in range(2))
            time.sleep(self.random.choice(self.arguments.fault_durations_s))
        if kind == "destructive" and self.random.random() < 0.4:
            self.injector.crash_repeatedly(self.injector.choose_processes(banks[0]))
        if not (is_ready := self.wait_for_recovery()):
            self.cluster.hold_for_inspection()
        self.recorder.write_event("episode", start=start, kind=kind, banks=banks)
        return is_ready

    def run_episodes(self) -> None:
        for bank in self.injector.backup_banks if "destructive" in self.arguments.episodes else ():
            time.sleep(2)
            self.injector.back_up_bank(bank)
            self.cluster.wait_until_ready()
        while time.time() < self.end_time and self.arguments.episodes:
            if not self.run_episode(self.random.choice(self.arguments.episodes)):
                return
            if self.random.random() < 0.15 and "destructive" in self.arguments.episodes:
                self.injector.back_up_bank(self.random.choice(self.injector.backup_banks))
                self.cluster.wait_until_ready()
            time.sleep(self.random.uniform(0, 3))
