"""Read through a whole cluster from its disks, in turn with fio, or from its capped archive.

Each round empties the faster tiers, reads the whole array once, and checks every cell. The cells
do not compress. The last line is JSON: each round's rate, and its share of the limit.
"""

import argparse
import contextlib
import json
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from support import command
from support.command import Json
from support.s3_server import running_s3

import upwell

MIB = 2**20
STEP_SHAPE = (8, 512, 512)  # 8 MiB.
CHUNKS = {128: (1, 8, 64, 64), 1024: (1, 8, 128, 256), 4096: (1, 8, 256, 512)}  # By KiB.
NODES, READERS = 3, 4
FIO_DEPTH = 32


class Reading:
    """An archived array, and the means to time one pass over it."""

    def __init__(self, address: str, chunk_kib: int, mib: int, seed: int) -> None:
        self.address = address
        shape = (mib // 8, *STEP_SHAPE)
        self.cells = np.random.default_rng(seed).integers(2**32, size=shape, dtype="uint32")
        self.out = np.empty_like(self.cells)
        self.cluster = upwell.connect(address)
        array = self.cluster.create_array("array", shape, "uint32", chunks=CHUNKS[chunk_kib])
        for step in range(0, shape[0], 8):
            array[step : step + 8] = self.cells[step : step + 8]
        command.upwell("flush", "--cluster", address)

    def counter(self, name: str) -> int:
        return int(command.status(self.address)["totals"][name])

    def mib_s(self, tier: str) -> float:
        """Each reader takes its part of the steps in one call."""
        emptied = {"disk": "memory", "archive": "disk"}[tier]
        command.upwell("evict", "--tier", emptied, "--cluster", self.address)
        self.out.fill(0)
        before, part = self.counter(f"{tier}_read_bytes"), len(self.out) // READERS
        boxes = [slice(start, start + part) for start in range(0, len(self.out), part)]
        arrays = [self.cluster["array"] for _ in boxes]
        with ThreadPoolExecutor(READERS) as pool:
            began = time.monotonic()
            list(pool.map(lambda array, box: array.read(box, out=self.out[box]), arrays, boxes))
            seconds = time.monotonic() - began
        if not np.array_equal(self.out, self.cells):
            raise SystemExit("a read gave wrong cells")
        if self.counter(f"{tier}_read_bytes") - before < self.out.nbytes:
            raise SystemExit(f"not all of the cells came from the {tier}")
        return self.out.nbytes / MIB / seconds


def fio_mib_s(file: Path, chunk_kib: int, mib: int) -> float:
    """Random direct reads of a chunk's size. The first call writes the file."""
    flags = "--name=limit --rw=randread --direct=1 --ioengine=libaio --output-format=json"
    sizes = [f"--bs={chunk_kib}k", f"--size={mib}m", f"--iodepth={FIO_DEPTH}"]
    words = ["fio", *flags.split(), *sizes, f"--filename={file.name}"]
    report = json.loads(subprocess.check_output(words, cwd=file.parent))
    return float(report["jobs"][0]["read"]["bw_bytes"] / MIB)


def measure(args: argparse.Namespace, scratch: Path) -> Json:
    on_disk = args.tier == "disk"
    mib = args.mib or (1536 if on_disk else 4 * args.cap_mib_s // 32 * 32)
    flags = [f"--nodes={NODES}", f"--memory={args.memory}", f"--disk={3 * mib}MiB"]
    if not on_disk:
        flags += [f"--archive-rate={args.cap_mib_s}MiB/s", "--archive-latency=20ms"]
    with contextlib.ExitStack() as stack:
        if args.tier == "s3":
            flags += ["--archive", stack.enter_context(running_s3(scratch / "s3"))]
        address = stack.enter_context(command.running_cluster(scratch / "cluster", *flags))
        reading = Reading(address, args.chunk_kib, mib, args.seed)
        rates, limits = [], []
        for _ in range(args.rounds):
            limits += [
                fio_mib_s(scratch / "fio", args.chunk_kib, mib) if on_disk else args.cap_mib_s
            ]
            rates += [reading.mib_s("disk" if on_disk else "archive")]
        resident = command.peak_resident_bytes(address)
    shares = np.divide(rates, limits)
    return {
        "read_mib_s": np.round(rates).tolist(),
        "peak_resident_bytes": resident,
        "limit_mib_s": np.round(limits).tolist(),
        "share_of_limit": {"p50": np.median(shares).round(3), "min": shares.min().round(3)},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tier", choices=("disk", "directory", "s3"), help="or a kind of archive")
    parser.add_argument("--chunk-kib", type=int, choices=CHUNKS, default=1024)
    parser.add_argument("--cap-mib-s", type=int, default=200, help="the archive's cap")
    parser.add_argument("--memory", default="256MiB", help="each node's")
    parser.add_argument("--mib", type=int, help="the array's size (1536, or 4 s of the archive)")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--work", type=Path, help="a directory on the disk to measure")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=args.work) as scratch:
        print(json.dumps(measure(args, Path(scratch))))


if __name__ == "__main__":
    main()
