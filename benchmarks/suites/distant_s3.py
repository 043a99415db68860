"""Write-back to, and cold reads from, an S3 server that takes 50 ms to begin each answer.

Each round writes a new array that does not compress, times a flush, empties the caches, times a
read of all of it, and checks every cell. With `--readers`, a job reads from the archive during the
flush. With `--probe`, it also times bare puts and gets to the same server, before and after. The
first of those also warms the server up. The last line is JSON, in MB/s: for each node, and for the
bare client.
"""

import argparse
import contextlib
import json
import multiprocessing
import os
import socket
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from fcntl import F_SETPIPE_SZ, fcntl
from pathlib import Path

import numpy as np
from support import command
from support.command import Json
from support.s3_server import running_s3

import upwell

MIB = 2**20
NODES, READERS, RELAYS = 2, 16, 4
IDLE_AFTER_S = 5  # Until then, write-back still leaves room for the last round's readers.


def relay(source: socket.socket, target: socket.socket, before: Callable[[], None]) -> None:
    """The kernel moves the bytes, so Python is no limit."""
    out, into = os.pipe()
    fcntl(into, F_SETPIPE_SZ, MIB)
    with contextlib.suppress(OSError):
        while left := os.splice(source.fileno(), into, MIB):
            before()
            while left:
                left -= os.splice(out, target.fileno(), left)
        target.shutdown(socket.SHUT_WR)
    os.close(out)
    os.close(into)


def converse(client: socket.socket, port: int, latency_s: float) -> None:
    asked = threading.Event()

    def delay() -> None:
        if asked.is_set():
            asked.clear()
            time.sleep(latency_s)

    with client, socket.create_connection(("127.0.0.1", port)) as server:
        for end in (client, server):
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        answers = threading.Thread(target=relay, args=(server, client, delay))
        answers.start()
        relay(client, server, asked.set)
        answers.join()


def accept(listener: socket.socket, port: int, latency_s: float) -> None:
    while True:
        threading.Thread(target=converse, args=(listener.accept()[0], port, latency_s)).start()


@contextlib.contextmanager
def distance(latency_s: float) -> Iterator[None]:
    """Puts a delaying relay between this process's AWS settings and their server."""
    port = int(os.environ["AWS_ENDPOINT_URL_S3"].rpartition(":")[2])
    with socket.create_server(("127.0.0.1", 0), backlog=1024) as listener:
        os.environ["AWS_ENDPOINT_URL_S3"] = f"http://127.0.0.1:{listener.getsockname()[1]}"
        fork = multiprocessing.get_context("fork")
        relays = [
            fork.Process(target=accept, args=(listener, port, latency_s)) for _ in range(RELAYS)
        ]
        for process in relays:
            process.start()
        try:
            yield
        finally:
            for process in relays:
                process.kill()


@contextlib.contextmanager
def reading_cold(array: upwell.Array) -> Iterator[None]:
    """Reads a chunk that is only in the archive, ten times a second."""
    done = threading.Event()

    def read() -> None:
        for step in np.random.default_rng(0).permutation(array.shape[0]).tolist():
            array[step]
            if done.wait(0.1):
                return

    with ThreadPoolExecutor(1) as pool:
        reader = pool.submit(read)
        time.sleep(1)
        yield
        done.set()
        reader.result()


def one_round(
    address: str, mib: int, chunk_kib: int, readers: bool, seed: int
) -> tuple[float, float]:
    """Gives the seconds of the flush and of the read."""
    shape = (mib // 16, 16, 512, 512)
    cells = np.random.default_rng(seed).integers(2**32, size=shape, dtype="uint32")
    cluster = upwell.connect(address)
    beside: contextlib.AbstractContextManager[None] = contextlib.nullcontext()
    if readers:
        old = cluster.create_array(f"old{seed}", (1024, 4096), "uint32", chunks=(1, 4096))
        old[:] = 1
        cluster.flush()
        command.upwell("evict", "--tier", "disk", "--cluster", address)
        beside = reading_cold(old)
    array = cluster.create_array(f"a{seed}", shape, "uint32", chunks=(1, 16, chunk_kib // 32, 512))
    for step in range(0, shape[0], 4):
        array[step : step + 4] = cells[step : step + 4]
    time.sleep(0 if readers else IDLE_AFTER_S)
    with beside:
        began = time.monotonic()
        cluster.flush()
        flush_s = time.monotonic() - began

    command.upwell("evict", "--tier", "disk", "--cluster", address)
    out = np.ones_like(cells)
    before = command.status(address)["totals"]["archive_read_bytes"]
    part = shape[0] // READERS
    boxes = [slice(start, start + part) for start in range(0, shape[0], part)]
    with ThreadPoolExecutor(READERS) as pool:
        began = time.monotonic()
        list(pool.map(lambda box: array.read(box, out=out[box]), boxes))
        read_s = time.monotonic() - began
    if not np.array_equal(out, cells):
        raise SystemExit("a read gave wrong cells")
    if command.status(address)["totals"]["archive_read_bytes"] - before < cells.nbytes:
        raise SystemExit("not all of the cells came from the archive")
    return flush_s, read_s


def measure(args: argparse.Namespace, scratch: Path) -> Json:
    flags = [f"--nodes={NODES}", f"--memory={args.memory}", f"--disk={8 * args.mib}MiB"]
    flags.append("--checkpoint-interval=1h")
    with running_s3(scratch / "s3") as location, distance(args.latency_ms / 1000):

        def probe(name: str) -> list[Json]:
            words = [args.probe, "bulk", f"{location}-{name}"]
            return [json.loads(subprocess.check_output(words))] if args.probe else []

        bare = probe("before")
        with command.running_cluster(scratch / "c", *flags, "--archive", location) as address:
            seeds = range(args.seed, args.seed + args.rounds)
            times = np.array(
                [one_round(address, args.mib, args.chunk_kib, args.readers, s) for s in seeds]
            )
            resident = command.peak_resident_bytes(address)
        rates = np.round(args.mib * MIB / 1e6 / NODES / times.T).tolist()
        figures = {"write_back": rates[0], "cold_reads": rates[1], "peak_resident_bytes": resident}
        figures["bare"] = bare + probe("after")
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--chunk-kib", type=int, default=1024)
    parser.add_argument("--latency-ms", type=float, default=50)
    parser.add_argument("--memory", default="16GiB", help="each node's")
    parser.add_argument("--mib", type=int, default=4096, help="the array's size")
    parser.add_argument("--probe", type=Path, help="the program host_probe")
    parser.add_argument("--readers", action="store_true")
    parser.add_argument("--rounds", type=int, default=1)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--work", type=Path, help="a directory for the nodes and the server")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=args.work) as scratch:
        print(json.dumps(measure(args, Path(scratch))))


if __name__ == "__main__":
    main()
