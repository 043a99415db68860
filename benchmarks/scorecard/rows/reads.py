"""Single reads from Python over TLS: of cells that came early, of new ones, and amid failures."""

import multiprocessing
import os
import signal
import threading
import time
from pathlib import Path
from typing import Any

import numpy as np
from support import command

import upwell
from scorecard.rig import Rig
from scorecard.row import Figure, Results, Row, Trial

STEPS, SIDE = 400, 128
THINK_S = 0.01
FLOODERS, FLOOD_S = 24, 4


def fill(cluster: upwell.Cluster, seed: int) -> np.ndarray:
    """One node owns all of it."""
    cells = np.random.default_rng(seed).random((STEPS, SIDE, SIDE), "float32")
    cluster.create_array("a", cells.shape, "float32", chunks=(1, SIDE, SIDE), partition=["dim_1"])
    cluster.open("a")[:] = cells
    cluster.flush()
    return cells


def timed(array: Any, index: Any, right: np.ndarray) -> float:
    began = time.perf_counter()
    cells = array[index]
    seconds = time.perf_counter() - began
    assert np.array_equal(cells, right)
    return seconds


def sweep(array: Any, cells: np.ndarray, think_s: float = THINK_S) -> list[float]:
    waits = []
    for step in range(STEPS):
        waits.append(timed(array, step, cells[step]))
        time.sleep(think_s)
    return waits


def latencies(trial: Trial) -> Results:
    """The median read of 64 KiB by a job that thinks for 10 ms."""
    with command.running_cluster(trial.work / "cluster", "--nodes=4", "--tls=on") as address:
        cluster = upwell.connect(address)
        cells = fill(cluster, trial.seed)
        array, plain = cluster.open("a"), upwell.connect(address, read_ahead=0).open("a")
        waits = {"held": sweep(array, cells), "first": sweep(plain, cells), "just published": []}
        waits["held in a snapshot"] = sweep(array.snapshot(), cells)
        for step in range(STEPS, STEPS + 100):
            array.publish(array.append(cells[step - STEPS][None])[-1])
            plain.wait(step)
            waits["just published"].append(timed(plain, step, cells[step - STEPS]))
    return {name: float(np.median(seconds)) * 1e6 for name, seconds in waits.items()}


def flood(address: str, seed: int, number: int, start: float) -> int:
    cells = np.random.default_rng(seed).random((STEPS, SIDE, SIDE), "float32")
    array, reads = upwell.connect(address, read_ahead=0).open("a"), 0
    places = np.random.default_rng(number).integers(cells.shape, size=(4096, 3)).tolist()
    time.sleep(start - time.time())
    while time.time() < start + FLOOD_S:
        place = tuple(places[reads % len(places)])
        assert array[place] == cells[place]
        reads += 1
    return reads


def processor_seconds(pids: list[int]) -> float:
    fields = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids)
    return sum(int(row[11]) + int(row[12]) for row in fields) / os.sysconf("SC_CLK_TCK")


def small_reads(trial: Trial) -> Results:
    """Random single cells, for each second of processor that all nodes and notaries take."""
    with (
        command.running_cluster(trial.work / "cluster", "--tls=on") as address,
        multiprocessing.get_context("spawn").Pool(FLOODERS) as pool,
    ):
        fill(upwell.connect(address), trial.seed)
        pids, start = [node["pid"] for node in command.status(address)["nodes"]], time.time() + 8
        jobs = [(address, trial.seed, number, start) for number in range(FLOODERS)]
        reads = pool.starmap_async(flood, jobs, chunksize=1)
        time.sleep(start - time.time())
        before_s = processor_seconds(pids)
        return {"reads": sum(reads.get()) / (processor_seconds(pids) - before_s)}


def failure(trial: Trial) -> Results:
    """A sweep's longest read while a machine stops that has a notary and none of its cells."""
    rig = Rig(trial.work, 5, 0, etcd_members=3)
    cluster = upwell.connect()
    cells = fill(cluster, trial.seed)
    nodes = rig.status()["nodes"]
    idle = {node["address"].split(":")[0] for node in nodes if not node.get("staged_bytes")}
    leader = rig.etcd_leader()
    victim = max(rig.etcd_hosts, key=lambda host: (rig.ip(host) in idle, host == leader))
    array = cluster.open("a")
    sweep(array, cells, 0)
    threading.Timer(1, rig.signal, (victim, signal.SIGSTOP)).start()
    waits = sweep(array, cells)[20:]
    return {"longest read": max(waits) * 1e3, "it led etcd": victim == leader}


ROWS = [
    Row(
        "reads/one",
        latencies,
        tuple(
            Figure(name, "us") for name in ("held", "held in a snapshot", "first", "just published")
        ),
    ),
    Row("reads/small", small_reads, (Figure("reads", "/s", at_least=60_000),)),
    Row(
        "reads/failure",
        failure,
        (Figure("longest read", "ms", at_most=10), Figure("it led etcd", "")),
    ),
]
