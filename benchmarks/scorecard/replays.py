"""Replays a workload for a row, with `upwell bench`, with replay.py, or across a rig's machines."""

import json
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

from generators.sizes import Size
from support import command
from support.command import Json
from workloads import generate

from scorecard.rig import Rig
from scorecard.row import Trial

LEAD_S = 8  # For a machine to start its ranks' processes.


def write_workload(trial: Trial, name: str, size: Size, ratio: float = 1.2) -> Path:
    path = trial.work / "workload.jsonl"
    path.write_text(generate(name, size, trial.seed, ratio))
    return path


def checked(output: str) -> Json:
    """The figures on a driver's last line. Failed calls are a figure, but wrong cells are not."""
    run: Json = json.loads(output.splitlines()[-1])
    if run["wrong_reads"] or run.get("lost_cells"):
        raise AssertionError(f"cells were wrong or lost: {run}")
    return run


def figures_of(*words: object) -> Json:
    done = subprocess.run(list(map(str, words)), stdout=subprocess.PIPE, text=True, check=False)
    return checked(done.stdout)


def bench(trial: Trial, workload: Path, *flags: str) -> Json:
    """Clients are coroutines in C++."""
    place = trial.work / "cluster"
    return figures_of(
        command.UPWELL, "bench", workload, "--json", "--tls=on", "--dir", place, *flags
    )


def replay(trial: Trial, workload: Path, *flags: str) -> Json:
    """Clients are Python threads, and the archive is a throttled file system."""
    return figures_of(sys.executable, "replay.py", workload, "--work", trial.work, *flags)


def spread(rig: Rig, workload: Path, meanwhile: Callable[[float], None]) -> Json:
    """Each client is a process. The first of the rig's client machines runs the ranks.

    `meanwhile` is given the Unix time at which the workload starts, once the array is loaded."""
    driver = [sys.executable, "-m", "driver.spread"]

    def on_each_machine(phase: str, *flags: str) -> list["subprocess.Popen[bytes]"]:
        words = [*driver, phase, str(workload), f"--parts={len(rig.clients)}", *flags]
        return [
            rig.spawn(host, f"{phase}-{part}", *words, f"--part={part}")
            for part, host in enumerate(rig.clients)
        ]

    def wait(processes: list["subprocess.Popen[bytes]"]) -> None:
        if any(process.wait() for process in processes):
            raise RuntimeError(f"a driver failed: {processes[0].args!r}")

    wait(on_each_machine("preload"))
    command.upwell("flush", "--timeout=60s")
    start = time.time() + LEAD_S
    replays = on_each_machine("replay", f"--start={start}", f"--barrier={rig.ip(rig.clients[0])}")
    meanwhile(start)
    wait(replays)
    return figures_of(*driver, "sum", workload, *rig.work.glob("replay-*.out"))
