"""Disturbs `upwell bench` with a failing node or with rivals, and measures what its jobs felt."""

import contextlib
import json
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import IO

from rivals import rivals
from support import command
from support.command import Json

# In forecast every job is running by then, and a step has just begun: its first writes are staged,
# and most are yet to be.
FAULT_AT_S = 60.005
FAULT_LENGTH_S = 15  # A paused node resumes after this. The stall share covers this long.


@dataclass
class Bench:
    address: str
    header: Json  # Of its workload.
    start: float
    output: IO[str]

    def figures(self) -> Json:
        """Waits for the end."""
        return dict(json.loads(self.output.readlines()[-1]))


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


@contextlib.contextmanager
def running_bench(workload: Path, directory: Path, *bench_flags: str) -> Iterator[Bench]:
    """Gives it once the workload's start is known."""
    with workload.open() as lines:
        header = json.loads(next(lines))
    cluster = header["cluster"]
    rate, latency = f"{cluster['archive_mib_s']}MiB/s", f"{cluster['archive_latency_ms']}ms"
    flags = [*command.shape_flags(cluster), "--archive-rate", rate, "--archive-latency", latency]
    with command.running_cluster(directory, *flags) as address:
        words = ["upwell", "bench", str(workload), "--json", "--cluster", address, *bench_flags]
        with subprocess.Popen(words, stdout=subprocess.PIPE, text=True) as bench:
            assert bench.stdout
            yield Bench(address, header, float(bench.stdout.readline().split()[-1]), bench.stdout)


def run_overloaded(workload: Path, directory: Path, case: str) -> Json:
    """The workload's jobs have high priority, so the stall share is theirs alone."""
    with running_bench(workload, directory, "--priority=high") as bench:
        if case == "alone":
            return bench.figures()
        with rivals(bench.address, bench.header) as theirs:
            if case.endswith("kill"):
                inject(bench.address, bench.start, "kill")
            run = bench.figures()
    return {**run, **theirs, "wrong_reads": run["wrong_reads"] + theirs["rival_wrong_reads"]}


def run_with_fault(workload: Path, directory: Path, fault: str) -> Json:
    with running_bench(workload, directory) as bench:
        began = inject(bench.address, bench.start, fault)
        run = bench.figures()
    return {**run, **fault_figures(run, began - run["start_unix_s"])}
