"""Faults of shard machines, and changes of a bank's list of machines."""

from __future__ import annotations

import random
import signal
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from cluster import Cluster, ShardProcess
from ledger_format import BANKS

SHARD_FAULTS = ["kill", "pause", "erase", "lose_power"]
COMPLETION_TIMEOUT_S = 90


def list_sharded_banks(cluster: Cluster) -> list[int]:
    """A successor has no list of machines."""
    return [bank for bank in BANKS if cluster.list_shard_machines([bank]) and bank not in cluster.replaced_banks]


def wait_for_shards(cluster: Cluster, bank: int, is_final: bool = False) -> bool:
    """Returns whether a later pass of the validator has found two copies of every shard, and records the result."""
    start = time.time()
    while True:
        status = cluster.recorder.run_command(
            "shard_status", "shard", "status", "--directory", cluster.get_directory(bank), bank=bank
        )
        report = status.get("report")
        is_complete = bool(report and report["time_ms"] > start * 1000 and not report["incomplete_shard_count"])
        if is_complete or time.time() > start + COMPLETION_TIMEOUT_S:
            fields = {"bank": bank, "is_complete": is_complete, "is_final": is_final, "report": report}
            cluster.recorder.write_event("shard_completion", start=start, **fields)
            return is_complete
        time.sleep(1)


@contextmanager
def inject_fault(machine: ShardProcess, name: str) -> Iterator[None]:
    machine.cluster.recorder.write_event("shard_fault", name=name, machine=machine.name)
    if name == "pause":
        machine.send_signal(signal.SIGSTOP)
        yield
        machine.send_signal(signal.SIGCONT)
        return
    machine.stop_process()
    if name == "erase":
        machine.disk.unmount_image()
        machine.disk.format_image()
    elif name == "lose_power":
        machine.disk.drop_unsynced_writes()
        machine.disk.remount_image()
    yield
    machine.start_process()


def change_machines(machine: ShardProcess, action: str) -> None:
    """Adds or removes `machine`. The command returns when the shards have moved."""
    directory = machine.cluster.get_directory(machine.bank)
    machine.cluster.recorder.write_event("shard_fault", name=action, machine=machine.name)
    machine.cluster.recorder.run_command("operator", "shard", action, machine.address, "--directory", directory)


@contextmanager
def lose_shard_machines(cluster: Cluster, generator: random.Random) -> Iterator[None]:
    """Every sharded bank loses one machine at the same time, each in its own way.

    Some banks with three or more machines remove the lost one from their list, and add it again after its repair.
    """
    banks, names = list_sharded_banks(cluster), [*{*SHARD_FAULTS} - {*cluster.arguments.skip_faults}]
    # An erasure is within the fault model only if the other copy of each shard is complete.
    cluster.recorder.run_tasks([(wait_for_shards, cluster, bank) for bank in banks])
    machines = [generator.choice(cluster.list_shard_machines([bank])) for bank in banks]
    removed = [item for item in machines if len(cluster.list_shard_machines([item.bank])) > 2]
    removed = generator.sample(removed, len(removed) // 2)
    with ExitStack() as stack:
        for machine in machines:
            stack.enter_context(inject_fault(machine, generator.choice(sorted(names))))
        cluster.recorder.run_tasks([(change_machines, machine, "remove") for machine in removed])
        yield
    cluster.recorder.run_tasks([(change_machines, machine, "add") for machine in removed])
    cluster.recorder.run_tasks([(wait_for_shards, cluster, bank) for bank in banks])
