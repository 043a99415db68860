"""A twelfth of the real step of 23 GB, into a twelfth of the nodes, through limited links."""

import json
import subprocess
import sys
import time
from functools import partial

from support.command import Json

import upwell
from scorecard.rig import Rig
from scorecard.row import FAILED_CALLS, Figure, Results, Row, Trial

NODES, RANKS, JOBS, MACHINES = 5, 240, 120, 3
LINK_MBIT_S = 1600
STEPS, PERIOD_S, LEAD_S = ["0", "1"], 12, 10
LAND_LEFT = 0.72  # Of the cells' bytes, once they are compressed.
STEP_BYTES = RANKS * 5 * 75 * 72 * 72 * 4


def real_step(how: str, trial: Trial) -> Results:
    """Each rank and job is a process. The limit is the links' time for two compressed copies."""
    rig = Rig(
        trial.work, NODES, MACHINES, "--memory=4GiB", "--disk=8GiB", "--checkpoint-interval=1h"
    )
    common = [f"--ranks={RANKS}", f"--jobs={JOBS}", f"--parts={MACHINES}", "--processes=0"]
    common += [f"--period={PERIOD_S}", "--window=3", "--steps", *STEPS]

    def start(phase: str, hosts: list[str], *flags: str) -> "list[partial[Json]]":
        words = [sys.executable, "-m", "driver.real_step", phase, *common, *flags]

        def figures(name: str, process: "subprocess.Popen[bytes]") -> Json:
            process.wait()
            return dict(json.loads((rig.work / f"{name}.out").read_text() or "{}"))

        return [
            partial(figures, f"{phase}-{n}", rig.spawn(host, f"{phase}-{n}", *words, f"--part={n}"))
            for n, host in enumerate(hosts)
        ]

    for phase, hosts in (("create", rig.clients[:1]), ("past", rig.clients)):
        for finish in start(phase, hosts):
            finish()
    for node in rig.nodes:
        rig.limit(node, LINK_MBIT_S)
    before = sum(rig.traffic(node).received_bytes for node in rig.nodes)
    at = f"--start={time.time() + LEAD_S}"
    key = getattr(upwell.Cluster, "new_key", lambda: "step")()  # 0.4.0 issues none, and takes any.
    writing = start("write", rig.clients, at, f"--how={how}", f"--key={key}")
    running = writing, start("sweep", rig.clients, at)
    ranks, jobs = ([finish() for finish in phase] for phase in running)
    received = sum(rig.traffic(node).received_bytes for node in rig.nodes) - before
    failed = sum(machine["failed"] for machine in ranks + jobs)
    for node in rig.nodes:
        rig.limit(node, 100 * LINK_MBIT_S)
    checks = [] if failed else [finish() for finish in start("check", rig.clients, "--processes=4")]
    if any(machine["wrong_cells"] for machine in checks + jobs):
        raise AssertionError("cells were wrong")
    need = 2 * STEP_BYTES * LAND_LEFT
    step_s, limit_s = max(max(m["step_s"]) for m in ranks), 8e-6 * need / NODES / LINK_MBIT_S
    return {
        "slowest step": step_s,
        "slowest step limit": limit_s,
        "over the limit": step_s / limit_s,
        "taken in over two copies": received / need / len(STEPS),
        "jobs' p99": max(machine["step"]["p50_p90_p99_ms"][-1] for machine in jobs) / 1000,
        "failed calls": failed,
    }


FIGURES = (
    Figure("slowest step", "s"),
    Figure("over the limit", "", limit=1, at_most=1.3),
    Figure("taken in over two copies", "", limit=1, at_most=1.1),
    Figure("jobs' p99", "s", at_most=0.25),
    FAILED_CALLS,
)
ROWS = [
    Row("step/plain", partial(real_step, "plain"), FIGURES),
    Row("step/collective", partial(real_step, "collective"), FIGURES),
]
