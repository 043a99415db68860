"""Processes that connect, alone or by the thousand."""

import statistics
import time
from collections.abc import Iterator
from functools import partial

import numpy as np
from support.command import Json
from support.values import count_wrong, values

import upwell
from scorecard.rig import Gate, Rig
from scorecard.row import FAILED_CALLS, Figure, Results, Row, Trial

PATIENCE_S = 60
SIDE = 16  # Of a rank's tile.
DIMS = ("time", "depth", "lat", "lon")
NEWCOMERS = 40


def accepted(rig: Rig) -> int:
    return sum(rig.traffic(node).accepted for node in rig.nodes)


def crowd(nodes: int, ranks: int, per_process: int, trial: Trial) -> Results:
    """Ranks and half as many jobs open an array together, write a step, and read it."""
    rig, gates = Rig(trial.work, nodes, 4, "--memory=64MiB"), [Gate(), Gate(), Gate()]
    shape = (2, 8, 120 * SIDE, ranks // 120 * SIDE)
    clients = ranks * 3 // 2
    processes = clients // per_process

    def tile(number: int) -> tuple[slice, ...]:
        y, x = number % 120 * SIDE, number // 120 * SIDE
        return np.s_[0:1, 0:8, y : y + SIDE, x : x + SIDE]

    # One machine has no room for 18,000 processes, so each may play several clients in turn. A
    # timeout of its own keeps a client from sharing the others' connections.
    def play(process: int) -> Iterator[Json]:
        numbers = range(process * per_process, (process + 1) * per_process)
        yield {}
        gates[0].wait()
        arrays = {n: upwell.connect(timeout=30 + n % per_process).open("ocean") for n in numbers}
        yield {"at": time.time()}
        gates[1].wait()
        for n in numbers:
            if n < ranks:
                arrays[n][tile(n)] = values(shape, tile(n))
        yield {"at": time.time()}
        gates[2].wait()
        wrong = 0
        for n in numbers:
            if n >= ranks:
                box = tile(2 * (n - ranks))
                wrong += count_wrong(shape, box, np.asarray(arrays[n][box]))
        yield {"at": time.time(), "wrong": wrong}
        time.sleep(PATIENCE_S)  # Keeps its connections open.

    for process in range(processes):
        rig.fork(rig.clients[process % 4], play, process)
    rig.gather(processes, PATIENCE_S)
    array = upwell.connect().create_array(
        "ocean", shape, "float32", chunks=(1, 8, 64, 64), dims=DIMS, fill_value=np.nan
    )
    results: Results = {"most open files": 0}
    accepted_before, left = accepted(rig), processes
    for name, gate in zip(("all open", "first step", "first reads"), gates, strict=True):
        began = time.time()
        gate.open(left)
        reports = [report for report in rig.gather(left, PATIENCE_S) if "at" in report]
        results[name], left = max(report["at"] for report in reports) - began, len(reports)
        files = max(rig.traffic(node).open_files for node in rig.nodes)
        results["most open files"] = max(results["most open files"], files)
    results["connections each"] = (accepted(rig) - accepted_before) / clients
    whole = np.s_[0:1, 0:8, 0 : shape[2], 0 : shape[3]]
    if left == processes and (
        any(report["wrong"] for report in reports)
        or count_wrong(shape, whole, np.asarray(array[whole]))
    ):
        raise AssertionError("the step has wrong cells")
    return {**results, "nodes taken out": rig.expulsions(), "failed calls": processes - left}


def newcomers(trial: Trial) -> Results:
    """New processes, one at a time, connect to 64 nodes, open an array and read 2 MB."""
    rig, shape = Rig(trial.work, 64, 1, "--memory=64MiB"), (2, 32, 1024, 1024)
    gates = [Gate() for _ in range(NEWCOMERS)]
    corners = np.random.default_rng(trial.seed).integers(0, 1024 - 128, (NEWCOMERS, 2)).tolist()

    def job(number: int) -> Iterator[Json]:
        y, x = corners[number]
        box = np.s_[0:1, 0:32, y : y + 128, x : x + 128]
        gates[number].wait()
        began = time.perf_counter()
        array = upwell.connect().open("ocean")
        opened = time.perf_counter()
        cells = np.asarray(array[box])
        read = time.perf_counter()
        yield {
            "open": opened - began,
            "read": read - opened,
            "wrong": count_wrong(shape, box, cells),
        }

    for number in range(NEWCOMERS):
        rig.fork(rig.clients[0], job, number)
    array = upwell.connect().create_array(
        "ocean", shape, "float32", chunks=(1, 32, 128, 128), dims=DIMS, fill_value=np.nan
    )
    step = np.s_[0:1, 0:32, 0:1024, 0:1024]
    array[step] = values(shape, step)
    np.asarray(array[step])
    accepted_before, reports = accepted(rig), []
    for gate in gates:
        gate.open(1)
        reports += rig.gather(1, PATIENCE_S)
    if any(report["wrong"] for report in reports):
        raise AssertionError("a read has wrong cells")
    return {
        "in all": 1e3 * statistics.median(report["open"] + report["read"] for report in reports),
        "connect and open": 1e3 * statistics.median(report["open"] for report in reports),
        "first read": 1e3 * statistics.median(report["read"] for report in reports),
        "connections each": (accepted(rig) - accepted_before) / NEWCOMERS,
    }


FIGURES = (
    Figure("all open", "s", at_most=5),
    Figure("first step", "s", at_most=2),
    Figure("first reads", "s"),
    Figure("connections each", "", limit=2.7),  # A seed, and two members or one owner.
    Figure("most open files", "", at_most=20_000),
    Figure("nodes taken out", "", limit=0, at_most=0),
    FAILED_CALLS,
)
ROWS = [
    Row("crowd/connect", partial(crowd, 64, 3000, 1), FIGURES),
    Row("crowd/256-nodes", partial(crowd, 256, 12_000, 20), FIGURES, on_request=True),
    Row(
        "crowd/newcomer",
        newcomers,
        (
            Figure("in all", "ms", at_most=25),
            Figure("connect and open", "ms"),
            Figure("first read", "ms"),
            Figure("connections each", "", limit=5),  # A seed, and four owners.
        ),
    ),
]
