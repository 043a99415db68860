"""The main job, its peers, and the three failures that bite only at scale."""

import os
import signal
import threading
import time
from functools import partial

import numpy as np
from generators.sizes import SIZES
from support import command

import upwell
from scorecard import replays
from scorecard.row import FAILED_CALLS, Figure, Results, Row, Trial

UPWELL = ("--store=upwell-tls",)
PEER = ("--store=tensorstore", "--ideal-disk-cache", "--write-back")


def main_job(flags: tuple[str, ...], trial: Trial) -> Results:
    """`forecast` at the `real` size, from Python."""
    run = replays.replay(trial, replays.write_workload(trial, "forecast", SIZES["real"]), *flags)
    return {
        "stall": 100 * run["stall_share"],
        "step": run["step_ms"]["p50"],
        "archive reads": run["archive_timed"]["read_bytes"] / 1e9,
        "busy cores": run["busy_cores"],
        "failed calls": run["failed_ops"],
    }


def thrash(trial: Trial) -> Results:
    """Jobs loop over 1.2 times memory while the model writes."""
    run = replays.bench(trial, replays.write_workload(trial, "thrash", SIZES["small"]))
    return {
        "stall": 100 * run["stall_share"],
        "loaded over Belady": run["loaded_over_belady"],
        "failed calls": run["failed_ops"],
    }


def hot_step(trial: Trial) -> Results:
    """1,500 readers make quick, small reads just after each step, with 64 nodes on 8 cores."""
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:8])
    run = replays.bench(trial, replays.write_workload(trial, "rush", SIZES["full"]))
    return {
        "mean wait": run["wait_ms"]["mean"],
        "skew": run["skew"],
        "step": run["step_ms"]["p50"],
        "sent between nodes": run["peer_sent_bytes"] / 1e9,
        "failed calls": run["failed_ops"],
    }


def torn_write(trial: Trial) -> Results:
    """A slice of 40 chunks on 9 nodes is rewritten and read, while one of them crashes."""
    with command.running_cluster(trial.work / "cluster", "--nodes=9", "--tls=on") as address:
        array = upwell.connect(address).create_array("a", (320, 512), "int32", chunks=(64, 64))
        array[:] = acknowledged = 0
        counts, longest_s, end = {"torn": 0, "stale": 0}, 0.0, time.time() + 6

        def read() -> None:
            reader = upwell.connect(address).open("a")
            while time.time() < end:
                least, cells = acknowledged, np.asarray(reader[:])
                counts["torn"] += int(cells.min() != cells.max())
                counts["stale"] += int(cells.min() < least)

        victim = command.status(address)["nodes"][trial.seed % 9]["pid"]
        threading.Timer(2, os.kill, (victim, signal.SIGKILL)).start()
        (reading := threading.Thread(target=read)).start()
        while (began := time.time()) < end:
            array[:] = acknowledged + 1
            acknowledged += 1
            longest_s = max(longest_s, time.time() - began)
        reading.join()
    return {"torn or stale reads": sum(counts.values()), "longest write": longest_s}


COSTS = (
    Figure("step", "ms"),
    Figure("archive reads", "GB"),
    Figure("busy cores", ""),
    FAILED_CALLS,
)
OURS = (Figure("stall", "%", limit=0.02, at_most=0.04), *COSTS)
THEIRS = (Figure("stall", "%"), *COSTS)
ROWS = [
    Row("main", partial(main_job, UPWELL), OURS),
    Row("main/in-use", partial(main_job, ("--store=upwell-in-use",)), OURS, on_request=True),
    Row(
        "main/slow-etcd", partial(main_job, ("--store=upwell-slow-etcd",)), THEIRS, on_request=True
    ),
    Row("main/no-land", partial(main_job, (*UPWELL, "--land=0")), OURS, on_request=True),
    Row("main/peer", partial(main_job, PEER), THEIRS, on_request=True),
    Row("main/told-peer", partial(main_job, (*PEER, "--declared")), THEIRS, on_request=True),
    Row(
        "thrash",
        thrash,
        (Figure("stall", "%"), Figure("loaded over Belady", "", 1, at_most=1.15), FAILED_CALLS),
    ),
    Row(
        "hot-step",
        hot_step,
        (
            Figure("mean wait", "ms", at_most=80),
            Figure("skew", "", limit=1, at_most=3),
            Figure("step", "ms", at_most=1800),
            Figure("sent between nodes", "GB"),
            FAILED_CALLS,
        ),
    ),
    Row(
        "torn-write",
        torn_write,
        (Figure("torn or stale reads", "", limit=0, at_most=0), Figure("longest write", "s")),
        light=True,
    ),
]
