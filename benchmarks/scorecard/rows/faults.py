"""Disturbs `upwell bench` with a failing node or with rivals, and measures what its jobs felt."""

import contextlib
import json
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass, replace
from functools import partial
from typing import IO

from generators.sizes import SIZES
from rivals import rivals
from support import command
from support.command import Json

from scorecard import replays
from scorecard.row import FAILED_CALLS, Figure, Results, Row, Trial

# In forecast every job is running by then, and a step has just begun: its first writes are staged,
# and most are yet to be.
FAULT_AT_S = 25.005
FAULT_LENGTH_S = 15  # A paused node resumes after this. The stall share covers this long.


@dataclass
class Bench:
    address: str
    header: Json  # Of its workload.
    start: float
    output: IO[str]

    def figures(self) -> Json:
        """Waits for the end."""
        return replays.checked(self.output.read())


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


@contextlib.contextmanager
def running_bench(trial: Trial, *bench_flags: str) -> Iterator[Bench]:
    """Gives it once the workload's start is known."""
    size = replace(SIZES["small"], forecast_ms=45_000)
    workload, directory = replays.write_workload(trial, "forecast", size), trial.work / "cluster"
    with workload.open() as lines:
        header = json.loads(next(lines))
    cluster = header["cluster"]
    rate, latency = f"{cluster['archive_mib_s']}MiB/s", f"{cluster['archive_latency_ms']}ms"
    flags = [*command.shape_flags(cluster), "--archive-rate", rate, "--archive-latency", latency]
    with command.running_cluster(directory, "--tls=on", *flags) as address:
        words = ["upwell", "bench", str(workload), "--json", "--cluster", address, *bench_flags]
        with subprocess.Popen(words, stdout=subprocess.PIPE, text=True) as bench:
            assert bench.stdout
            yield Bench(address, header, float(bench.stdout.readline().split()[-1]), bench.stdout)


def high_jobs(trial: Trial) -> Results:
    """`high` jobs beside greedy scans and stopped readers, while a node is killed."""
    with (
        running_bench(trial, "--priority=high") as bench,
        rivals(bench.address, bench.header) as theirs,
    ):
        inject(bench.address, bench.start, "kill")
        run = bench.figures()
    if theirs["rival_wrong_reads"]:
        raise AssertionError("a rival read wrong cells")
    return {"stall": 100 * run["stall_share"], "failed calls": run["failed_ops"]}


def with_fault(fault: str, trial: Trial) -> Results:
    """`forecast` at the `small` size, in the 15 s after a fault that comes during a step."""
    with running_bench(trial) as bench:
        fault_s = inject(bench.address, bench.start, fault) - bench.start
        run = bench.figures()
    during = [p for p in run["timeline"] if 0 < p["time_s"] - fault_s <= FAULT_LENGTH_S + 1]
    wait = sum(point["total_wait_s"] for point in during)
    think = sum(point["total_think_s"] for point in during)
    return {"stall": 100 * wait / (wait + think), "failed calls": run["failed_ops"]}


ROWS = [
    Row("fault/high-jobs", high_jobs, (Figure("stall", "%", at_most=0.5), FAILED_CALLS)),
    *(
        Row(
            f"fault/{fault}",
            partial(with_fault, fault),
            (Figure("stall", "%"), FAILED_CALLS),
            on_request=True,
        )
        for fault in ("kill", "pause", "kill-committer", "pause-committer")
    ),
]
