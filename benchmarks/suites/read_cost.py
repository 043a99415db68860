"""Counts what a read costs in messages and processor time, with TLS and a process for each job.

It replays the sweeps of recent steps from a `forecast` workload, with their cells in memory.
A job's time runs from before it connects until its last read, less what checking the cells took.
The nodes' time is given less what they use when idle, which is measured afterwards.
"""

import argparse
import json
import multiprocessing
import os
import statistics
import sys
import tempfile
import time
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from support.command import status
from support.values import count_wrong, values

import upwell

FORK = multiprocessing.get_context("fork")
IDLE_S = 8


class Outcome(NamedTuple):
    waits_s: list[float]
    think_s: float
    open_s: float
    processor_s: float
    wrong: int
    already_there: int
    bytes: int
    ahead_bytes: int


def sweep(job: tuple[str, str, dict[str, Any], float]) -> Outcome:
    address, credentials, client, start = job
    time.sleep(max(0, start + client["start_ms"] / 1000 - time.time()))
    began, processor_s = time.perf_counter(), -time.process_time()
    array = upwell.connect(address, credentials=credentials)["sea"]
    shape = array.shape
    open_s, waits_s, wrong, size = time.perf_counter() - began, [], 0, 0
    for op in client["ops"]:
        box = tuple(slice(*extent) for extent in op["read"])
        began = time.perf_counter()
        cells = array[box]
        ended = time.perf_counter()
        waits_s.append(ended - began)
        processor_s += time.thread_time()
        size += cells.nbytes
        wrong += count_wrong(shape, box, cells)
        time.sleep(max(0, ended + op["think_ms"] / 1000 - time.perf_counter()))
        processor_s -= time.thread_time()
    processor_s += time.process_time()
    stats, think_s = array.stats(), sum(op["think_ms"] for op in client["ops"]) / 1000
    read = stats.already_there, size, stats.ahead_bytes
    return Outcome(waits_s, think_s, open_s, processor_s, wrong, *read)


def spent(cluster: upwell.Cluster) -> np.ndarray:
    """The nodes' processor seconds and requests so far."""
    nodes = status(cluster.address)["nodes"]
    threads = [task for node in nodes for task in Path(f"/proc/{node['pid']}/task").iterdir()]
    ns = sum(int((task / "schedstat").read_text().split()[0]) for task in threads)
    return np.array([ns / 1e9, sum(node["requests"] for node in nodes)])


def measure(
    header: dict[str, Any], jobs: list[dict[str, Any]], nodes: int, publish: bool
) -> dict[str, float]:
    memory = f"{2 * header['cluster']['memory_mib'] * header['cluster']['nodes'] // nodes}MiB"
    with (
        tempfile.TemporaryDirectory() as folder,
        upwell.local_cluster(nodes, directory=folder, memory=memory, tls="on") as cluster,
    ):
        array = cluster.create_array("sea", **header["array"], fill_value=np.nan)
        for step in sorted({op["read"][1][0] for job in jobs for op in job["ops"]}):
            box = (slice(None), slice(step, step + 1), *[slice(None)] * 3)
            array[box] = values(array.shape, box)
            if publish:
                array.publish(step)
        cluster.flush()
        time.sleep(IDLE_S)
        before, began = spent(cluster), time.time()
        credentials = str(next(Path(folder).rglob("admin")))
        events = sorted(
            (job["start_ms"] + end * sum(op["think_ms"] for op in job["ops"]), 1 - 2 * end)
            for job in jobs
            for end in (0, 1)
        )
        at_once = int(np.cumsum([change for _, change in events]).max()) + 8
        with FORK.Pool(at_once, maxtasksperchild=1) as pool:
            work = [(cluster.address, credentials, job, time.time() + 1) for job in jobs]
            outcomes = pool.map(sweep, work, 1)
        after, length_s = spent(cluster), time.time() - began
        time.sleep(IDLE_S)
        idle = (spent(cluster) - after) * length_s / IDLE_S
        nodes_s, messages = after - before - idle
    waits_s = [wait for job in outcomes for wait in job.waits_s]
    reads, clients_s = len(waits_s), sum(job.processor_s for job in outcomes)
    return {
        "reads": reads,
        "wrong": sum(job.wrong for job in outcomes),
        "messages": messages / reads,
        "total_us": 1e6 * (nodes_s + clients_s) / reads,
        "nodes_us": 1e6 * nodes_s / reads,
        "clients_us": 1e6 * clients_s / reads,
        "idle_nodes_us": 1e6 * idle[0] / reads,
        "stall_percent": 100 * sum(waits_s) / (sum(waits_s) + sum(job.think_s for job in outcomes)),
        "already_there": sum(job.already_there for job in outcomes) / reads,
        "ahead_over_read": sum(j.ahead_bytes for j in outcomes) / sum(j.bytes for j in outcomes),
        "open_ms": 1000 * statistics.median(job.open_s for job in outcomes),
        "first_read_ms": 1000 * statistics.median(job.waits_s[0] for job in outcomes),
        "median_read_us": 1e6 * statistics.median(waits_s),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path, help="from workloads.py forecast --ratio 0.5")
    parser.add_argument("--nodes", type=int, help="instead of the workload's number")
    parser.add_argument("--jobs", type=int, help="replay only the first so many")
    parser.add_argument("--publish", action="store_true", help="publish the steps")
    args = parser.parse_args()
    header, *clients = map(json.loads, args.workload.read_text().splitlines())
    jobs = [client for client in clients if client["kind"] == "recent" and client["ops"]]
    jobs = sorted(jobs, key=lambda job: job["start_ms"])[: args.jobs]
    figures = measure(header, jobs, args.nodes or header["cluster"]["nodes"], args.publish)
    print(json.dumps({name: round(value, 3) for name, value in figures.items()}))
    sys.exit(os.EX_DATAERR if figures["wrong"] else 0)


if __name__ == "__main__":
    main()
