#!/usr/bin/env python3
"""Time single reads and writes, through C++ and Python, each beside the machine's limit.

    .venv/bin/python benchmarks/paths/measure.py --work /scratch            # about a minute
    .venv/bin/python benchmarks/paths/measure.py --work /scratch small_read

It starts four nodes in WORK, which needs 12 GiB, and checks every cell that it reads. Its last line
has all the figures, as JSON.
"""

import argparse
import contextlib
import json
import os
import random
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import limits
import numpy as np

import upwell

PROGRAM = Path(__file__).resolve().parents[2] / "build" / "upwell_paths"
NODES = 4
MIB = 2**20
WARM_AFTER_S = 1.5  # A node shows no image that is under a second old.
FLOOD_S = 4
GOLDEN = np.uint64(0x9E3779B97F4A7C15)

Box = tuple[slice, ...]
figures: dict[str, float] = {}


def report(name: str, value: float) -> None:
    figures[name] = value
    print(f"{name}: {value:.4g}", flush=True)


def expected(shape: tuple[int, ...], box: Box) -> np.ndarray:
    """The same hash as in main.cpp."""
    axes = np.ix_(*(np.arange(*part.indices(n)) for part, n in zip(box, shape, strict=True)))
    mixed = np.ravel_multi_index(axes, shape).astype(np.uint64) * GOLDEN
    return np.asarray((mixed ^ mixed >> 32) * GOLDEN >> 32, np.uint32)


class Subject:
    """One array under test. Its first dimension is time."""

    def __init__(self, cluster: upwell.Cluster, shape: tuple[int, ...], **spec: Any) -> None:
        self.cluster, self.shape = cluster, shape
        if "subject" in cluster:
            del cluster["subject"]
        self.array = cluster.create_array("subject", shape=shape, dtype="uint32", **spec)

    def steps(self, each: int) -> list[Box]:
        rest = (slice(None),) * (len(self.shape) - 1)
        return [(slice(t, t + each), *rest) for t in range(0, self.shape[0], each)]

    def fill(self, each: int) -> "Subject":
        """Then waits for write-back, which would disturb the timing."""
        self.cpp("write", 4, *self.steps(each))
        self.cluster.flush()
        time.sleep(WARM_AFTER_S)
        return self

    def cpp(self, verb: str, *arguments: int | Box, cores: int | None = None) -> Any:
        return json.loads(subprocess.check_output(self._command(verb, arguments, cores)))

    @contextlib.contextmanager
    def flood(
        self, processes: int, threads: int, boxes: list[Box], cores: int | None = None
    ) -> Iterator[list[Any]]:
        """Reads flat out during the block. The list then has each process's figures."""
        command = self._command("flood", (threads, *boxes), cores)
        pipes: Any = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        readers: list[Any] = [subprocess.Popen(command, **pipes) for _ in range(processes)]
        for reader in readers:
            assert reader.stdout.readline() == "ready\n"
        for reader in readers:
            print(file=reader.stdin, flush=True)
        results: list[Any] = []
        yield results
        for reader in readers:
            reader.stdin.close()
        results.extend(json.load(reader.stdout) for reader in readers)

    def flood_rate(
        self, processes: int, threads: int, boxes: list[Box], cores: int | None = None
    ) -> float:
        with self.flood(processes, threads, boxes, cores) as results:
            time.sleep(FLOOD_S)
        return float(sum(result["rate"] for result in results))

    def _command(self, verb: str, arguments: Sequence[int | Box], cores: int | None) -> list[str]:
        words = [str(word) if isinstance(word, int) else self._text(word) for word in arguments]
        command = [str(PROGRAM), self.cluster.address, verb, "subject", *words]
        allowed = ",".join(map(str, sorted(os.sched_getaffinity(0), reverse=True)[:cores]))
        return ["taskset", "-c", allowed, *command]

    def python(self, repeats: int, box: Box) -> float:
        right, seconds = expected(self.shape, box), []
        for _ in range(repeats):
            began = time.perf_counter()
            cells = self.array[box]
            seconds.append(time.perf_counter() - began)
            assert np.array_equal(cells, right)
            del cells
        return statistics.median(seconds)

    def report_read(self, name: str, repeats: int, box: Box) -> None:
        report(f"{name}, C++ ms", self.cpp("read", repeats, box)["seconds"] * 1e3)
        report(f"{name}, Python ms", self.python(repeats, box) * 1e3)

    def _text(self, box: Box) -> str:
        ranges = (part.indices(n) for part, n in zip(box, self.shape, strict=True))
        return ",".join(":".join(map(str, numbers)) for numbers in ranges)


def report_rate(name: str, rate: float, limit: float, source: str) -> None:
    report(f"{name}, GB/s", rate / 1e9)
    report(f"{name}, % of {source}", 100 * rate / limit)


def small_read(cluster: upwell.Cluster, _directory: Path) -> None:
    subject = Subject(cluster, (4, 512, 512), chunks=(1, 512, 512)).fill(1)
    y, x = random.randrange(500), random.randrange(500)
    box = np.s_[1:2, y : y + 4, x : x + 8]
    times, python = subject.cpp("small", box), subject.python(20_000, box)
    for rank in ("p50", "p99"):
        read, trip = times["read"][rank], times["tcp"][rank]
        report(f"small read {rank}, us", read * 1e6)
        report(f"small read {rank}, round trips", read / trip)
    report("small read, Python adds us", (python - times["read"]["p50"]) * 1e6)


def streams(cluster: upwell.Cluster, _directory: Path) -> None:
    subject = Subject(cluster, (1000, 256, 256), chunks=(1, 128, 128)).fill(50)
    for kind, waits in subject.cpp("stream", 1000, *subject.steps(1)).items():
        for rank in ("p50", "p99"):
            report(f"next 256 KiB of a {kind} stream {rank}, us", waits[rank] * 1e6)


def large_reads(cluster: upwell.Cluster, _directory: Path) -> None:
    one_owner = Subject(cluster, (256, 512, 512), chunks=(1, 512, 512), partition=["dim_1"])
    seconds = one_owner.fill(16).cpp("read", 9, *one_owner.steps(256), cores=1)["seconds"]
    report_rate("large read, 1 core", 256 * MIB / seconds, limits.network(1), "iperf3")
    spread = Subject(cluster, (64, 2048, 2048), chunks=(1, 512, 512)).fill(4)
    seconds = spread.cpp("read", 9, *spread.steps(64 // NODES), cores=NODES)["seconds"]
    report_rate("large reads, 4 cores", 1024 * MIB / seconds, limits.network(NODES), "iperf3")
    spread.report_read("a 1 GiB box", 5, np.s_[:, :, :])
    spread.report_read("every second cell of 256 MiB", 9, np.s_[:16, :, ::2])


def large_writes(cluster: upwell.Cluster, directory: Path) -> None:
    subject = Subject(cluster, (64, 2048, 2048), chunks=(1, 512, 512))
    cluster.flush()
    disk = limits.synced_writes(directory, NODES, 2048 * MIB)
    limit, source = min((disk / 2, "half of fio"), (limits.network(NODES) / 2, "half of iperf3"))
    seconds = subject.cpp("write", NODES, *subject.steps(4))["seconds"]
    report_rate("large writes, 4 threads", 1024 * MIB / seconds, limit, source)


def one_node(cluster: upwell.Cluster, _directory: Path) -> None:
    """Reads of 4 MiB by many clients, from an array that has one owner."""
    cores = len(os.sched_getaffinity(0))
    limit = max(limits.bare_tls(streams) for streams in (cores // 2, cores))
    report("bare TLS, GB/s", limit / 1e9)
    subject = Subject(cluster, (256, 1024, 1024), chunks=(1, 1024, 1024), partition=["dim_1"])
    whole = subject.fill(16).steps(1)
    rate = subject.flood_rate(max(cores // 4, 1), 4, whole)
    report_rate("one node, whole chunks", rate, limit, "bare TLS")
    cut: list[Box] = [np.s_[t : t + 2, :, 100:612] for t in range(0, 256, 2)]
    rate = subject.flood_rate(max(cores // 4, 1), 4, cut)
    report_rate("one node, halves of two chunks", rate, limit, "bare TLS")


def one_client(cluster: upwell.Cluster, _directory: Path) -> None:
    """One process on four cores, which makes one call at a time or four."""
    receiving, sending = (
        max(limits.bare_tls(streams, end, 4) for streams in (4, 8)) for end in ("receive", "send")
    )
    report("bare TLS into 4 cores, GB/s", receiving / 1e9)
    report("bare TLS out of 4 cores, GB/s", sending / 1e9)
    for owners, spec in (("4 owners", {}), ("1 owner", {"partition": ["dim_1"]})):
        side = 512 if owners == "4 owners" else 2048
        subject = Subject(cluster, (64, 2048, 2048), chunks=(1, side, 512), **spec).fill(4)
        for threads in (1, 4):
            boxes = subject.steps(64 // threads)
            rate = 1024 * MIB / subject.cpp("read", 9, *boxes, cores=4)["seconds"]
            report_rate(f"reads from {owners}, {threads} at a time", rate, receiving, "bare TLS")
    for threads in (1, 4):
        subject = Subject(cluster, (64, 2048, 2048), chunks=(1, 512, 512))
        cluster.flush()
        rate = 1024 * MIB / subject.cpp("write", threads, *subject.steps(16), cores=4)["seconds"]
        report_rate(f"writes, {threads} at a time", rate, sending / 2, "half of bare TLS")


def awkward_shapes(cluster: upwell.Cluster, _directory: Path) -> None:
    series = Subject(cluster, (10_000, 64, 64), chunks=(1, 64, 64)).fill(500)
    series.report_read("one cell over 10,000 steps", 21, np.s_[:, 7:8, 9:10])
    deep = Subject(cluster, (2, 75, 512, 512), chunks=(1, 15, 256, 256)).fill(1)
    deep.report_read("a column of 75 levels", 2001, np.s_[1:2, :, 300:301, 100:101])

    many = Subject(cluster, (10, 800, 800), chunks=(1, 8, 8))
    seconds = many.cpp("write", 1, *many.steps(10))["seconds"]
    report("writing 100,000 chunks at once, C++ ms", seconds * 1e3)
    cluster.flush()
    many.report_read("a box of 100,000 chunks", 5, np.s_[:, :, :])


def tiny_writes(cluster: upwell.Cluster, _directory: Path) -> None:
    boxes = [np.s_[0:1, y : y + 1, x : x + 1] for y in range(64) for x in range(64)]
    subject = Subject(cluster, (1, 512, 512), chunks=(1, 512, 512))
    one = subject.cpp("write", 1, *boxes[:256])["seconds"] / 256
    cpp = subject.cpp("write", 64, *boxes)["seconds"]
    cells = [expected(subject.shape, box) for box in boxes]
    with ThreadPoolExecutor(64) as pool:
        began = time.perf_counter()
        list(pool.map(subject.array.__setitem__, boxes, cells))
        python = time.perf_counter() - began
    report("one tiny write, C++ ms", one * 1e3)
    report("4,096 tiny writes into one chunk from 64 threads, C++ ms", cpp * 1e3)
    report("4,096 tiny writes into one chunk from 64 threads, Python ms", python * 1e3)
    subject.report_read("reading them back", 21, np.s_[:, :64, :64])


CASES: dict[str, Callable[[upwell.Cluster, Path], None]] = {
    case.__name__: case
    for case in (small_read, streams, large_reads, large_writes, awkward_shapes, tiny_writes)
}
# These run only when they are named, and need --tls.
TLS_CASES = {case.__name__: case for case in (one_node, one_client)}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("cases", nargs="*", default=[*CASES], help=f"any of {[*CASES, *TLS_CASES]}")
    parser.add_argument("--tls", action="store_const", const="on", default="off")
    parser.add_argument("--seed", type=int, default=1, help="places the small read")
    parser.add_argument("--work", type=Path, required=True, help="on the disk to be measured")
    arguments = parser.parse_args()
    random.seed(arguments.seed)
    cases = [(CASES | TLS_CASES)[name] for name in arguments.cases]
    with (
        tempfile.TemporaryDirectory(dir=arguments.work) as scratch,
        upwell.local_cluster(
            NODES,
            directory=Path(scratch, "cluster"),
            memory="2GiB",
            disk="4GiB",
            tls=arguments.tls,
        ) as cluster,
    ):
        for case in cases:
            case(cluster, Path(scratch))
    print(json.dumps({"figures": figures}))


if __name__ == "__main__":
    main()
