"""What must not grow with the cluster: a commit, a restart, a failover and a client's sockets.

Hundreds of nodes would only measure the one disk that they share, so their data is in memory.
"""

import asyncio
import itertools
import os
import resource
import statistics
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
from support.command import Json
from support.values import Box, count_wrong, values

import upwell
from scorecard.rig import FORK, Gate, Rig, shell
from scorecard.row import FAILED_CALLS, Figure, Results, Row, Trial
from scorecard.rows.crowds import accepted

PATIENCE_S = 150
SIZES = (3, 16, 64, 96, 256)
RANKS_PER_NODE, RANKS_PER_PROCESS = 47, 752  # 12,032 ranks on 256 nodes.
TILE, CHUNK = 64, 256
HEALED_MBIT_S = 30_000
SHAPE = (64, 256 * RANKS_PER_NODE * TILE)


def make_rig(trial: Trial, nodes: int) -> Rig:
    """Its array has a first step."""
    work = trial.work / str(nodes)
    shell(f"mkdir {work} && mount -t tmpfs none {work}")
    rig = Rig(work, nodes, 8, "--memory=256MiB", "--disk=256MiB", etcd_members=3)

    def create() -> Iterator[Json]:
        array = upwell.connect().create_array(
            "ocean", SHAPE, "float32", dims=("time", "x"), chunks=(1, CHUNK), partition=("x",)
        )
        array[cells(0, 0, SHAPE[1])] = values(SHAPE, cells(0, 0, SHAPE[1]))
        yield {}

    rig.fork(rig.clients[0], create)
    all_reports(rig, 1)
    return rig


def cells(step: int, start: int, count: int = TILE) -> Box:
    return np.s_[step : step + 1, start : start + count]


def check(array: upwell.Array, box: Box) -> None:
    if count_wrong(SHAPE, box, np.asarray(array[box])):
        raise AssertionError(f"{box} has wrong cells")


def good_reports(rig: Rig, count: int) -> list[Json]:
    reports = rig.gather(count, PATIENCE_S)
    if wrong := [report for report in reports if "wrong cells" in report.get("error", "")]:
        raise AssertionError(wrong[0])
    return [report for report in reports if "error" not in report]


def all_reports(rig: Rig, count: int) -> list[Json]:
    reports = rig.gather(count, PATIENCE_S)
    if (errors := [report for report in reports if "error" in report]) or len(reports) < count:
        raise AssertionError(f"{len(reports)} of {count} processes are done; {errors[:1]}")
    return reports


class Model:
    """Ranks that each commit a tile of their own. A process plays many of them at once."""

    def __init__(self, rig: Rig) -> None:
        self.rig, self.steps = rig, 0
        self.ranks = RANKS_PER_NODE * len(rig.nodes)
        self.gates = [Gate() for _ in range(self.ranks // RANKS_PER_PROCESS)]
        for process in range(len(self.gates)):
            rig.fork(rig.clients[process % len(rig.clients)], self._play, process)
        all_reports(rig, len(self.gates))

    def _play(self, process: int) -> Iterator[Json]:
        array = upwell.connect(timeout=60).open("ocean")
        ranks = range(process * RANKS_PER_PROCESS, (process + 1) * RANKS_PER_PROCESS)

        async def write(tiles: list[tuple[Box, object]]) -> None:
            await asyncio.gather(*itertools.starmap(array.write_async, tiles))

        done_at = 0.0
        for step in itertools.count(1):
            boxes = [cells(step, rank * TILE) for rank in ranks]
            whole = values(SHAPE, cells(step, 0, SHAPE[1]))
            writing = write([(box, whole[:, box[1]]) for box in boxes])
            yield {"at": done_at}
            self.gates[process].wait()
            asyncio.run(writing)
            done_at = time.time()
            check(array, cells(step, ranks[0] * TILE, len(ranks) * TILE))

    def step(self) -> float:
        """Gives its time in seconds."""
        began = time.time()
        for gate in self.gates:
            gate.open(1)
        self.steps += 1
        return float(max(each["at"] for each in all_reports(self.rig, len(self.gates))) - began)

    def check(self) -> None:
        array = upwell.connect().open("ocean")
        for step in range(self.steps + 1):
            check(array, cells(step, 0, self.ranks * TILE))


def commits(trial: Trial) -> Results:
    """One writer commits small tiles in a row, to clusters of 3 to 256 nodes."""

    def write() -> Iterator[Json]:
        array, times = upwell.connect().open("ocean"), []
        for number in range(400):
            box = cells(1 + number // 16, number % 16 * TILE)
            data, began = values(SHAPE, box), time.perf_counter()
            array[box] = data
            times.append(time.perf_counter() - began)
        check(array, np.s_[1:26, 0 : 16 * TILE])
        yield {"ms": 1e3 * statistics.median(times)}

    results = {}
    for nodes in SIZES:
        rig = make_rig(trial, nodes)
        time.sleep(2)  # Until the nodes have connected to their observers.
        rig.fork(rig.clients[0], write)
        results[f"{nodes} nodes"] = all_reports(rig, 1)[0]["ms"]
        if nodes != SIZES[-1]:
            rig.close()
    return {**results, "slowest over 3 nodes": max(results.values()) / results["3 nodes"]}


def cut_off(nodes: int, trial: Trial) -> Results:
    """The committer's machine is cut off just before a step, and returns amid others."""
    rig = make_rig(trial, nodes)
    model = Model(rig)
    calm_s = statistics.median(model.step() for _ in range(3))
    victim = rig.committer()
    rig.cut_off(victim)
    cut_s = model.step()
    rig.limit(victim, HEALED_MBIT_S)
    with ThreadPoolExecutor(1) as pool:
        settled, later_s = pool.submit(rig.await_settled), [model.step()]
        while not settled.done() and model.steps + 1 < SHAPE[0]:
            later_s.append(model.step())
    settled.result()
    model.check()
    combined = sum(node.get("combined_writes", 0) for node in rig.status()["nodes"])
    return {
        "calm step": calm_s,
        "step": cut_s,
        "added by its return": max(later_s) - calm_s,
        "writes alone": max(0, model.steps * model.ranks - combined),
        "nodes taken out": rig.expulsions(),
    }


def grow(nodes: int, trial: Trial) -> Results:
    """Jobs read tiles all over a used cluster, while a quarter more nodes join it."""
    rig, stop = make_rig(trial, nodes), FORK.Event()
    model = Model(rig)
    model.step()

    def job(number: int) -> Iterator[Json]:
        array, random = upwell.connect().open("ocean"), np.random.default_rng([trial.seed, number])
        expected = values(SHAPE, cells(1, 0, SHAPE[1]))
        check(array, cells(1, 0))
        yield {}
        longest_s = 0.0
        while not stop.wait(random.uniform(0.05, 0.15)):
            box, began = cells(1, int(random.integers(model.ranks)) * TILE), time.perf_counter()
            tile = np.asarray(array[box])
            longest_s = max(longest_s, time.perf_counter() - began)
            if tile.tobytes() != expected[:, box[1]].tobytes():
                raise AssertionError(f"{box} has wrong cells")
        yield {"s": longest_s}

    newcomers = [f"n{number}" for number in range(nodes, nodes + nodes // 4)]
    for host in newcomers:
        rig.add_machine(host)
    for number in range(32):
        rig.fork(rig.clients[number % len(rig.clients)], job, number)
    all_reports(rig, 32)
    rig.nodes += newcomers
    rig.start(newcomers)
    began = time.time()
    rig.await_settled()
    settled_s = time.time() - began
    stop.set()
    reports = good_reports(rig, 32)
    model.check()
    return {
        "longest read": max(report["s"] for report in reports),
        "settled": settled_s,
        "nodes taken out": rig.expulsions(),
        "failed calls": 32 - len(reports),
    }


def restart(nodes: int, trial: Trial) -> Results:
    """All nodes and etcd are killed after ten steps, and start again together."""
    rig = make_rig(trial, nodes)
    model = Model(rig)
    for _ in range(10):
        model.step()

    def sent_by_etcd() -> int:
        return sum(rig.traffic(host).sent_bytes for host in rig.etcd_hosts)

    accepted_before, sent_before = accepted(rig), sent_by_etcd()
    rig.kill(rig.nodes)
    rig.start(rig.nodes)
    began = time.time()
    rig.await_settled()
    results = {
        "settled": time.time() - began,
        "connections each": (accepted(rig) - accepted_before) / nodes,
        "from etcd's machines": (sent_by_etcd() - sent_before) / 1e6,
    }
    model.check()
    return results


def open_files(nodes: int, trial: Trial) -> Results:
    """Eight threads write and read whole steps, in a process that may open 1,024 files."""
    rig = make_rig(trial, nodes)

    def work(thread: int) -> int:
        array, files = upwell.connect().open("ocean"), 0
        for step in range(1 + thread, SHAPE[0], 8):
            box = cells(step, 0, 8 * nodes * CHUNK)
            array[box] = values(SHAPE, box)
            check(array, box)
            files = max(files, len(os.listdir("/proc/self/fd")))
        return files

    def program() -> Iterator[Json]:
        resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
        with ThreadPoolExecutor(8) as pool:
            threads = [pool.submit(work, thread) for thread in range(8)]
        yield {"files": [thread.result() for thread in threads if not failed(thread.exception())]}

    def failed(error: BaseException | None) -> bool:
        return isinstance(error, upwell.Error | OSError)

    began = time.time()
    rig.fork(rig.clients[0], program)
    files = all_reports(rig, 1)[0]["files"]
    return {
        "in all": time.time() - began,
        "most open files": max(files) if len(files) == 8 else 1024,
        "failed calls": 8 - len(files),
    }


def wide_reads(trial: Trial, processes: int = 1500) -> Results:
    """1,500 new processes each read a band that crosses all of 64 nodes."""
    rig, gates = make_rig(trial, 64), [Gate(), Gate()]
    band = np.s_[0:1, 0 : 8 * 64 * CHUNK : CHUNK]
    expected = values(SHAPE, band).tobytes()

    def job() -> Iterator[Json]:
        yield {}
        gates[0].wait()
        array = upwell.connect().open("ocean")
        yield {"at": time.time()}
        gates[1].wait()
        if np.asarray(array[band]).tobytes() != expected:
            raise AssertionError("the band has wrong cells")
        yield {"at": time.time()}
        time.sleep(PATIENCE_S)  # Keeps its connections open.

    for process in range(processes):
        rig.fork(rig.clients[process % len(rig.clients)], job)
    left, accepted_before, results = len(all_reports(rig, processes)), accepted(rig), {}
    for name, gate in zip(("all open", "all read"), gates, strict=True):
        began = time.time()
        gate.open(left)
        reports = good_reports(rig, left)
        results[name], left = max(report["at"] for report in reports) - began, len(reports)
    results["connections each"] = (accepted(rig) - accepted_before) / processes
    return {**results, "nodes taken out": rig.expulsions(), "failed calls": processes - left}


NONE_TAKEN_OUT = Figure("nodes taken out", "", limit=0, at_most=0)
AT_TWO_SIZES = {
    "cut-off": (
        cut_off,
        (
            Figure("calm step", "s"),
            Figure("step", "s", at_most=2.5),
            Figure("added by its return", "s", at_most=0.5),
            Figure("writes alone", "", limit=0, at_most=0),
            Figure("nodes taken out", "", limit=1, at_most=1),
        ),
    ),
    "grow": (
        grow,
        (
            Figure("longest read", "s", at_most=0.25),
            Figure("settled", "s"),
            NONE_TAKEN_OUT,
            FAILED_CALLS,
        ),
    ),
    "restart": (
        restart,
        (
            Figure("settled", "s", at_most=10),
            Figure("connections each", ""),
            Figure("from etcd's machines", "MB"),
        ),
    ),
    "open-files": (
        open_files,
        (Figure("in all", "s"), Figure("most open files", "", at_most=800), FAILED_CALLS),
    ),
}
ROWS = [
    Row(
        "scale/commit",
        commits,
        (
            *(Figure(f"{nodes} nodes", "ms") for nodes in SIZES),
            Figure("slowest over 3 nodes", "", limit=1, at_most=1.5),
        ),
        on_request=True,
    ),
    Row(
        "scale/wide-reads",
        wide_reads,
        (
            Figure("all open", "s"),
            Figure("all read", "s", at_most=8),
            Figure("connections each", "", limit=64),
            NONE_TAKEN_OUT,
            FAILED_CALLS,
        ),
        on_request=True,
    ),
    *(
        Row(f"scale/{name}-{nodes}", partial(measure, nodes), figures, on_request=True)
        for name, (measure, figures) in AT_TWO_SIZES.items()
        for nodes in (64, 256)
    ),
]
