"""Start a cluster over a generated archive of many chunks, and print what that costs it.

The shipped code writes the index, with an entry for every chunk. To save room, one chunk in 997
has cells, and the others were written with the fill value. Every read is checked.
Needs `ninja -C build storage_bench`.
"""

import argparse
import json
import os
import random
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from support import command
from support.command import Json

import upwell

STORAGE_BENCH = Path(__file__).resolve().parents[2] / "build/storage_bench"
TILES, CELLS, STORED_EVERY = 10_000, 16, 997
READS, READERS = 4000, 16


def seconds(call: Callable[[], object]) -> float:
    began = time.monotonic()
    call()
    return round(time.monotonic() - began, 3)


def generate(directory: Path, chunks: int) -> None:
    with command.running_cluster(directory, "--nodes=4", "--archive-latency=20ms") as address:
        array = upwell.connect(address).create_array(
            "array", (chunks // TILES, TILES, CELLS), "uint32", chunks=(1, 1, CELLS), fill_value=0
        )
        array[0, 0] = 0  # So that there is a recovery point.
        command.upwell("flush", "--cluster", address)
    flags = [f"--callers={len(os.sched_getaffinity(0))}", f"--stored-every={STORED_EVERY}"]
    subprocess.run([STORAGE_BENCH, *flags, "fill-archive", directory / "archive"], check=True)


def use(address: str, chunks: int, seed: int) -> Json:
    """Reads stored chunks and their neighbours from all over the array, then rewrites a step."""
    array, rng = upwell.connect(address)["array"], random.Random(seed)

    def read(number: int) -> None:
        expected = number if number % STORED_EVERY == 0 else 0
        np.testing.assert_array_equal(array[divmod(number, TILES)], expected)

    numbers = [rng.randrange(0, chunks - 1, STORED_EVERY) + i % 2 for i in range(READS)]
    first_s = seconds(lambda: read(numbers[0]))
    with ThreadPoolExecutor(READERS) as pool:
        waits = list(pool.map(lambda number: seconds(lambda: read(number)), numbers))
    step = chunks // TILES // 2
    array[step] = 1
    flush_s = seconds(lambda: command.upwell("flush", "--cluster", address))
    command.upwell("evict", "--tier=disk", "--cluster", address)
    np.testing.assert_array_equal(array[step, ::100], 1)
    return {
        "first_read_ms": 1000 * first_s,
        "wait_ms": {"p50": 1000 * np.median(waits), "max": 1000 * max(waits)},
        "flush_s": flush_s,
        "peak_resident_bytes": command.peak_resident_bytes(address),
    }


def measure(directory: Path, chunks: int, seed: int) -> Json:
    figures: Json = {"chunks": chunks, "generate_s": seconds(lambda: generate(directory, chunks))}
    figures["archive_bytes"] = sum(file.stat().st_size for file in directory.glob("archive/*/*/*"))
    recover = ("recover", "--dir", directory, "--discard-etcd")
    figures["recover_s"] = seconds(lambda: command.upwell(*recover))
    began = time.monotonic()
    with command.running_cluster(directory) as address:
        figures["start_s"] = round(time.monotonic() - began, 3)
        figures |= use(address, chunks, seed)
    figures["etcd_bytes"] = next(directory.glob("etcd-1/**/snap/db")).stat().st_size
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("chunks", type=int, help=f"a multiple of {TILES}, below 2**32")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--work", type=Path, help="where the cluster's directory goes")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=args.work) as scratch:
        print(json.dumps(measure(Path(scratch, "cluster"), args.chunks, args.seed)))


if __name__ == "__main__":
    main()
