#!/usr/bin/env python3
"""Fill one node's large cache, put it through its upkeep, and time its longest pause.

    .venv/bin/python benchmarks/paths/large_cache.py --work /dev/shm --gib 68 --chunk-kib 128

It starts two nodes and gives all of the cells to one, so the machine needs that much memory once.
One thread reads a few cells from the node, over and over. Its longest read in each phase bounds
the node's pauses from above; the first phase shows what the machine alone adds. The cells compress
to almost nothing, so WORK needs only 8 GiB.
"""

import argparse
import json
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from measure import MIB, PROGRAM, Subject, figures, report

import upwell

GIB = 2**30
CHUNKS_PER_CALL = 256
THREADS = 8
OVERFILL = 1.15
SETTLE_S = 2


def run(cluster: upwell.Cluster, cap_bytes: int, chunk_bytes: int, seed: int) -> None:
    each, width = CHUNKS_PER_CALL, chunk_bytes // 4
    calls = int(OVERFILL * cap_bytes / (each * chunk_bytes))
    probe = Subject(cluster, (1, 8, 8), chunks=(1, 1, 8)).fill(1)
    large = cluster.create_array("large", (calls * each, width), "uint32", chunks=(1, width))
    cells = np.tile(np.arange(width, dtype="uint32"), (each, 1))  # One value would pass for land.

    def write(call: int) -> None:
        large[call * each : (call + 1) * each] = cells + call

    def read(call: int) -> None:
        assert (large[call * each : (call + 1) * each] == cells + call).all()

    def largest(counter: str) -> int:
        program = str(PROGRAM.with_name("upwell"))
        command = [program, "status", "--json", "--cluster", cluster.address]
        nodes = json.loads(subprocess.run(command, capture_output=True, check=False).stdout)
        return int(max(node[counter] for node in nodes["nodes"]))

    def phase(name: str, work: Callable[[], object]) -> None:
        with probe.flood(1, 1, [np.s_[:, :, :]]) as results:
            began = time.monotonic()
            work()
            seconds = time.monotonic() - began
            time.sleep(SETTLE_S)
        held = largest("memory_image_bytes_now") / GIB
        print(f"{name} took {seconds:.0f} s")
        report(f"{name}: GiB cached", held)
        report(f"{name}: p99 read, ms", results[0]["read"]["p99"] * 1e3)
        report(f"{name}: longest read, ms", results[0]["read"]["max"] * 1e3)

    with ThreadPoolExecutor(THREADS) as pool:
        order = np.random.default_rng(seed).permutation(calls).tolist()
        phase("idle", lambda: time.sleep(SETTLE_S))
        phase("write", lambda: list(pool.map(write, range(calls))))
        phase("read at random", lambda: list(pool.map(read, order)))
    phase("drop a third", lambda: large.drop(dim_0=slice(0, calls // 3 * each)))
    phase("delete", lambda: cluster.__delitem__("large"))
    report("peak over the cap, MiB", (largest("peak_resident_bytes_now") - cap_bytes) / MIB)
    report("allowed over the cap, MiB", max(64 * MIB, cap_bytes / 50) / MIB)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--gib", type=int, required=True, help="the node's memory")
    parser.add_argument("--chunk-kib", type=int, default=128)
    parser.add_argument(
        "--shards", type=int, default=1, help="with more, two nodes share the cells"
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--work", type=Path, required=True)
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=arguments.work) as scratch,
        upwell.local_cluster(
            2,
            shards=arguments.shards,
            directory=scratch,
            memory=f"{arguments.gib}GiB",
            disk="3GiB",
            tls="on",
        ) as cluster,
    ):
        run(cluster, arguments.gib * GIB, arguments.chunk_kib * 1024, arguments.seed)
    print(json.dumps({"figures": figures}))


if __name__ == "__main__":
    main()
