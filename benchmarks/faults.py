"""Kills or pauses one node at the peak of `upwell bench`, and measures what the clients felt."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

import command
from command import Json

# In forecast every job is running by then, and a step has just begun: its first writes are staged,
# and most are yet to be.
FAULT_AT_S = 60.005
FAULT_LENGTH_S = 15  # A paused node resumes after this. The stall share covers this long.


def inject(address: str, start: float, fault: str) -> float:
    """Gives the fault's time. A fault that ends in "committer" hits that node, and any other the
    busiest of the rest."""
    due = start + FAULT_AT_S
    time.sleep(max(0, due - 2 - time.time()))
    nodes = command.status(address)["nodes"]
    candidates = [node for node in nodes if node["committer"] == fault.endswith("committer")]
    pid = max(candidates, key=lambda node: node["reads"])["pid"]
    time.sleep(max(0, due - time.time()))
    began = time.time()
    if fault.startswith("kill"):
        os.kill(pid, signal.SIGKILL)
    else:
        os.kill(pid, signal.SIGSTOP)
        try:
            time.sleep(FAULT_LENGTH_S)
        finally:
            os.kill(pid, signal.SIGCONT)
    return began


def fault_figures(run: Json, fault_s: float) -> Json:
    """The timeline has a point about every second, so that is the resolution."""
    after = [point for point in run["timeline"] if point["time_s"] > fault_s]
    during = [p for p in after if p["time_s"] <= fault_s + FAULT_LENGTH_S + 1]
    whole = (p for p in after if p["nodes_up"] < run["nodes"] and p["shards_at_risk"] == 0)
    wait = sum(point["total_wait_s"] for point in during)
    think = sum(point["total_think_s"] for point in during)
    return {
        "fault_s": round(fault_s, 2),
        "fault_stall_share": wait / (wait + think),
        "two_copies_s": next((round(point["time_s"] - fault_s, 1) for point in whole), None),
    }


def run_with_fault(workload: Path, directory: Path, fault: str) -> Json:
    with workload.open() as lines:
        cluster = json.loads(next(lines))["cluster"]
    rate, latency = f"{cluster['archive_mib_s']}MiB/s", f"{cluster['archive_latency_ms']}ms"
    flags = [*command.shape_flags(cluster), "--archive-rate", rate, "--archive-latency", latency]
    with command.running_cluster(directory, *flags) as address:
        words = ["upwell", "bench", str(workload), "--json", "--cluster", address]
        with subprocess.Popen(words, stdout=subprocess.PIPE, text=True) as bench:
            assert bench.stdout
            began = inject(address, float(bench.stdout.readline().split()[-1]), fault)
            run = json.loads(bench.stdout.readlines()[-1])
    return {**run, **fault_figures(run, began - run["start_unix_s"])}
