"""Faults of relays and mailbox hosts, concurrent with those of the banks."""

from __future__ import annotations

import random
import shutil
import signal
import time
from collections.abc import Sequence
from pathlib import Path

from cluster import Cluster, ServiceProcess

SERVICE_FAULTS = ["kill", "pause", "erase", "roll_back", "corrupt_responses"]
# The faults that lose data which a host has confirmed.
DATA_LOSSES = ("erase", "roll_back")


def inject_fault(service: ServiceProcess, name: str, duration_s: float) -> None:
    if name == "pause":
        service.send_signal(signal.SIGSTOP)
        time.sleep(duration_s)
        service.send_signal(signal.SIGCONT)
        return
    if name == "corrupt_responses":
        # This overwrites one byte of some larger packets. Loopback verifies no checksum.
        port, table = service.settings["listen"].split(":")[1], service.name.replace("-", "_")
        rule = f"tcp sport {port} ip length > 300 numgen random mod 2 == 0 @th,{8 * 250},8 set 0x55"
        service.cluster.set_packet_rules([rule], table)
        time.sleep(duration_s)
        service.cluster.set_packet_rules([], table)
        return
    service.stop_process()
    if name == "roll_back":
        # The host confirms messages and snapshots for duration_s, and then serves its earlier data.
        copy_path = service.directory.with_suffix(".copy")
        shutil.copytree(service.directory, copy_path)
        service.start_process()
        time.sleep(duration_s)
        service.stop_process()
        shutil.rmtree(service.directory)
        copy_path.rename(service.directory)
        service.start_process()
        return
    if name == "erase":
        # The keys and the settings have a backup. A relay stores nothing else.
        for path in filter(Path.is_dir, service.directory.iterdir()):
            shutil.rmtree(path)
    time.sleep(duration_s)
    service.start_process()


def inject_service_faults(cluster: Cluster, service_names: Sequence[str], end_time: float) -> None:
    """Injects one fault at a time into one of `service_names`, so that a wallet can always use the other."""
    arguments, interval_s = cluster.arguments, cluster.arguments.service_fault_interval_s
    generator = random.Random(f"{arguments.seed} {service_names}")
    names = [name for name in SERVICE_FAULTS if name not in arguments.skip_faults]
    while interval_s and names and time.time() + 1.5 * interval_s < end_time:
        time.sleep(interval_s * generator.uniform(0.5, 1.5))
        name, start = generator.choice(names), time.time()
        # A message that both hosts lose needs a scan, so the second keeps its disk.
        service = cluster.services[service_names[0] if name in DATA_LOSSES else generator.choice(service_names)]
        inject_fault(service, name, generator.choice(arguments.fault_durations_s))
        cluster.recorder.write_event("service_fault", start=start, name=name, service=service.name)
