#!/usr/bin/env python3
"""Time a model's steps at high priority, alone and beside writers that flood a slow archive.

    PYTHONPATH=benchmarks .venv/bin/python benchmarks/storage/priorities.py --work /dev/shm

Three nodes with TLS, and a process for each writer. The flood never pauses, and does not compress.
With so few chunks in a shard, parity doubles what is stored. So the archive keeps up only with a
model that writes less than 4 MB/s.
"""

import argparse
import json
import multiprocessing
import statistics
import tempfile
import time
from multiprocessing.sharedctypes import Synchronized
from pathlib import Path
from typing import Any

import numpy as np
from support import command

import upwell

KIB = 1024
FIELD = (256, 256)  # 256 KiB


def create(cluster: upwell.Cluster, name: str, kib: int) -> tuple[upwell.Array, Any]:
    cells = np.random.default_rng(0).random((kib // 256, *FIELD), "float32")
    dims = ("time", "z", "y", "x")
    return cluster.create_array(name, (10**5, *cells.shape), "float32", dims=dims), cells


def flood(
    address: str, credentials: Path, name: str, options: Any, sent: "Synchronized[int]"
) -> None:
    cluster = upwell.connect(address, credentials=credentials, priority=options.priority)
    array, cells = create(cluster, name, options.flood_kib)
    for step in range(len(array)):
        array[step] = cells
        with sent.get_lock():
            sent.value += cells.nbytes


def archived_bytes(address: str) -> int:
    return int(command.status(address)["totals"]["archive_written_bytes"])


def measure(folder: Path, address: str, options: Any) -> dict[str, Any]:
    for user, *flags in (("model", "--priority=high"), ("research",)):
        out = f"--out={folder / user}"
        command.upwell("user", "add", user, out, f"--write={user}", *flags, f"--cluster={address}")
    cluster = upwell.connect(address, credentials=folder / "model", priority="high")
    array, cells = create(cluster, "model/t", options.step_kib)
    steps = iter(range(len(array)))

    def step() -> float:
        index, began = next(steps), time.perf_counter()
        array[index] = cells
        took = time.perf_counter() - began
        assert (array[index] == cells).all()
        time.sleep(max(options.period - took, 0))
        return round(took * 1000, 1)

    step()
    alone = [step() for _ in range(options.steps)]
    spawn = multiprocessing.get_context("spawn")
    sent = spawn.Value("q", 0)
    writers = [
        spawn.Process(
            target=flood, args=(address, folder / "research", f"research/{i}", options, sent)
        )
        for i in range(options.writers)
    ]
    try:
        for writer in writers:
            writer.start()
        time.sleep(options.settle)
        began, before, stored = time.monotonic(), sent.value, archived_bytes(address)
        beside = [step() for _ in range(options.steps)]
        rate = (sent.value - before) / (time.monotonic() - began)
        archive_rate = (archived_bytes(address) - stored) / (time.monotonic() - began)
        failed = sum(not writer.is_alive() for writer in writers)
    finally:
        for writer in writers:
            writer.kill()
            writer.join()
    return {
        "alone_ms": alone,
        "beside_ms": beside,
        "ratio_of_medians": round(statistics.median(beside) / statistics.median(alone), 2),
        "ratio_of_longest": round(max(beside) / max(alone), 2),
        "flood_mb_per_s": round(rate / 1e6, 1),
        "archive_mb_per_s": round(archive_rate / 1e6, 1),
        "failed_writers": failed,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--work", type=Path, required=True)
    parser.add_argument("--writers", type=int, default=6)
    parser.add_argument("--priority", default="low", help="of the flood")
    parser.add_argument("--flood-kib", type=int, default=16 * KIB)
    parser.add_argument("--step-kib", type=int, default=16 * KIB)
    parser.add_argument("--steps", type=int, default=7)
    parser.add_argument("--period", type=float, default=8, help="seconds from step to step")
    parser.add_argument("--settle", type=float, default=10, help="seconds for the flood to fill")
    options = parser.parse_args()
    flags = ["--tls=on", "--memory=256MiB", "--disk=256MiB", "--archive-rate=10MB/s"]
    with (
        tempfile.TemporaryDirectory(dir=options.work) as folder,
        command.running_cluster(Path(folder) / "cluster", *flags) as address,
    ):
        print(json.dumps(measure(Path(folder), address, options)))


if __name__ == "__main__":
    main()
