"""One client machine's ranks of a model's step, such as Brinewater's real one of 23 GB from 3,000.

Run `create` once. Then run `write` on every machine, with one --start and each with its own --part,
and at last `check` in the same way. Each prints one line of JSON. The step takes as long as the
slowest machine says, so their clocks must agree. UPWELL_CLUSTER names the cluster.

With `--how tcp`, two copies of the tiles go over bare TCP instead, in one stream to `sink` on each
of the nodes' machines. With `--model huge`, 12,000 ranks write small tiles, so that the commits
take the time.

For jobs that sweep meanwhile, run `past` once on every machine, to write what they read. Then run
`sweep` beside `write`, with the same --start, --steps and --period.
"""

import argparse
import itertools
import json
import multiprocessing
import os
import random
import socket
import socketserver
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple

import numpy as np
from replay import CORES
from support.values import Box, count_wrong, values

import upwell


class Model(NamedTuple):
    name: str
    shape: tuple[int, ...]
    chunks: tuple[int, ...]
    rank_grid: tuple[int, int]


MODELS = {
    # Five variables on the eORCA12 grid.
    "real": Model("ocean", (5, 64, 75, 3606, 4322), (1, 1, 8, 256, 256), (50, 60)),
    "brinewater": Model("cycle", (4, 64, 8, 2048, 2048), (1, 1, 8, 256, 256), (50, 60)),
    "forecast": Model("main", (4, 64, 8, 512, 1024), (1, 1, 8, 256, 256), (16, 24)),
    "huge": Model("tiles", (4, 64, 8, 512, 1024), (1, 1, 8, 64, 64), (100, 120)),
}

SINK_PORT = 7398
FORKERS = 40
PAST_STEPS = 16
THINK_S = 2  # For each read of a chunk's size, as in the `brinewater` size of the workloads.
FORK = multiprocessing.get_context("fork")
FAILED = FORK.Value("i", 0)  # Calls of all of this machine's processes.


class Sink(socketserver.BaseRequestHandler):
    """Reads messages that begin with their length, and acknowledges each."""

    def handle(self) -> None:
        buffer = bytearray(1 << 20)
        while left := int.from_bytes(self.request.recv(8, socket.MSG_WAITALL), "little"):
            while left:
                left -= self.request.recv_into(buffer, min(left, len(buffer))) or left
            self.request.sendall(b".")


def connect() -> Any:
    return upwell.connect(os.environ["UPWELL_CLUSTER"])


def open_counting_failures(name: str) -> tuple[Any, Any]:
    """Tries again, so that a crowd that fails to connect still shows its step."""
    while True:
        try:
            cluster = connect()
            return cluster, cluster[name]
        except upwell.Unavailable as error:
            note_failure(error)


def note_failure(error: Exception) -> None:
    print(error, file=sys.stderr)
    with FAILED.get_lock():
        FAILED.value += 1


def rank_box(model: Model, step: int, rank: int) -> Box:
    place = divmod(rank, model.rank_grid[1])
    tile = (
        slice(extent * i // count, extent * (i + 1) // count)
        for i, extent, count in zip(place, model.shape[-2:], model.rank_grid, strict=True)
    )
    return (slice(0, model.shape[0]), slice(step, step + 1), slice(0, model.shape[2]), *tile)


class Rank:
    def __init__(self, args: argparse.Namespace, cluster: Any, array: Any, rank: int) -> None:
        self.args, self.array, self.rank = args, array, rank
        self.steps = cluster.collective(key=args.key, rank=rank, ranks=args.ranks) if (
            args.how == "collective") else None  # fmt: skip

    def write(self, box: Box, cells: Any, start: float) -> tuple[float, float]:
        """Gives the seconds from the start until it is saved, and how long it was blocked."""
        time.sleep(max(0, start - time.time()))  # A late start counts against the step.
        began = time.perf_counter()
        try:
            if self.steps:
                with self.steps.part() as part:
                    part.write(self.array, box, cells)
            else:
                self.array[box] = cells
            blocked_s = time.perf_counter() - began
            if self.steps:
                self.steps.wait()
        except upwell.Error as error:
            note_failure(error)
            blocked_s = time.perf_counter() - began
        return time.time() - start, blocked_s


def send_bare(args: argparse.Namespace, ranks: range) -> list[float]:
    """A stream for each rank would be several times slower, as they lose each other's packets."""
    model, times = MODELS[args.model], []
    tile = values(model.shape, rank_box(model, 0, 0)).tobytes()
    sinks = [socket.create_connection((sink, SINK_PORT)) for sink in args.sinks]
    count = round(2 * len(ranks) / len(sinks))

    def send(sink: socket.socket) -> None:
        for _ in range(count):
            sink.sendall(len(tile).to_bytes(8, "little"))
            sink.sendall(tile)
        assert len(sink.recv(count, socket.MSG_WAITALL)) == count

    for index in range(len(args.steps)):
        time.sleep(max(0, (start := args.start + index * args.period) - time.time()))
        with ThreadPoolExecutor(len(sinks)) as threads:
            list(threads.map(send, sinks))
        times.append(round(time.time() - start, 3))
    return times


def fork_each(run: Any, args: argparse.Namespace, shares: list[range], out: Any) -> None:
    """One process that started a thousand would take half a minute, so several do."""
    for i in range(min(len(shares), FORKERS)):
        if len(shares) <= FORKERS:
            FORK.Process(target=run, args=(args, shares[i], out)).start()
        else:
            FORK.Process(target=fork_each, args=(run, args, shares[i::FORKERS], out)).start()


def run_ranks(args: argparse.Namespace, numbers: range, out: Any) -> None:
    """Each rank is a thread of this process."""
    model, (cluster, array) = MODELS[args.model], open_counting_failures(args.name)
    rows: list[Any] = []
    ranks = [Rank(args, cluster, array, number) for number in numbers]
    with ThreadPoolExecutor(len(ranks)) as threads:
        for index, step in enumerate(args.steps):
            start = args.start + index * args.period
            time.sleep(max(0, start - args.period / 2 - time.time()) if index else 0)
            boxes = [rank_box(model, step, number) for number in numbers]
            if args.phase == "check":
                rows.append([count_wrong(model.shape, box, array[box]) for box in boxes])
                continue
            cells, began = [values(model.shape, box) for box in boxes], time.process_time()
            times = list(threads.map(Rank.write, ranks, boxes, cells, itertools.repeat(start)))
            rows.append((*zip(*times, strict=True), time.process_time() - began))
    time.sleep(max(0, start + args.period / 2 - time.time()))  # Ending would slow the others.
    out.put(rows)


def patience_s(args: argparse.Namespace) -> float:
    return float(max(0, args.start + len(args.steps) * args.period - time.time()) + 90)


def past_of(args: argparse.Namespace) -> Model:
    """One chunk deep, and as far north as the ranks reach."""
    model = MODELS[args.model]
    lat = rank_box(model, 0, args.ranks - 1)[-2].stop
    shape = (1, PAST_STEPS, model.chunks[2], lat, model.shape[-1])
    return Model(f"{args.name}-past", shape, model.chunks, (1, 1))


def run_jobs(args: argparse.Namespace, numbers: range, out: Any) -> None:
    """Each job is a thread that reads its region step by step, and then goes on to another."""
    past = past_of(args)
    cluster, _ = open_counting_failures(past.name)
    end = args.start + len(args.steps) * args.period

    def sweep(number: int) -> list[tuple[float, float, int]]:
        dice, array = random.Random(number), cluster[past.name]
        reads: list[tuple[float, float, int]] = []
        time.sleep(dice.uniform(0, THINK_S))
        for first in itertools.chain([dice.randrange(PAST_STEPS)], itertools.repeat(0)):
            sides = zip(past.shape[-2:], past.chunks[-2:], strict=True)
            region = [slice(at := dice.randint(0, n - side), at + side) for n, side in sides]
            for step in range(first, PAST_STEPS):
                if (began := time.time()) >= end:
                    return reads
                box = (slice(0, 1), slice(step, step + 1), slice(0, past.shape[2]), *region)
                try:
                    cells = array[box]
                except upwell.Error as error:
                    note_failure(error)
                    continue
                wait_s = time.time() - began
                top = (*box[:2], slice(0, 1), *region)  # Checking all would slow the ranks.
                reads.append((began, wait_s, count_wrong(past.shape, top, cells[:, :, :1])))
                time.sleep(THINK_S)
        raise AssertionError("the sweeps never end")

    with ThreadPoolExecutor(len(numbers)) as threads:
        out.put([read for reads in threads.map(sweep, numbers) for read in reads])


def sweep_jobs(args: argparse.Namespace) -> dict[str, Any]:
    """The waits of reads that began early in a step, and in the calm before the next."""
    mine, out = range(args.jobs)[args.part :: args.parts], FORK.Queue()
    count = min(args.processes or len(mine), len(mine))
    for i in range(count):
        FORK.Process(target=run_jobs, args=(args, mine[i::count], out), daemon=True).start()
    reads = [read for _ in range(count) for read in out.get(timeout=patience_s(args))]
    began, wait_s, wrong = np.array(reads).T
    phase = np.where(began >= args.start, (began - args.start) % args.period, np.nan)
    windows = {"step": phase < args.window, "calm": phase >= args.period - args.window}
    figures: dict[str, Any] = {
        "jobs": len(mine),
        "failed": FAILED.value,
        "wrong_cells": wrong.sum(),
    }
    for name, within in windows.items():
        waits_ms = np.percentile(1000 * wait_s[within], [50, 90, 99]).round(1)
        figures[name] = {"reads": int(within.sum()), "p50_p90_p99_ms": waits_ms.tolist()}
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("phase", choices=["create", "write", "check", "sink", "past", "sweep"])
    parser.add_argument("--model", choices=MODELS, default="real")
    parser.add_argument("--name", help="the array's, if not the model's")
    parser.add_argument("--how", choices=["plain", "collective", "tcp"], default="plain")
    parser.add_argument("--sinks", nargs="+", default=[], help="the hosts that run `sink`")
    parser.add_argument("--ranks", type=int, help="only so many, for a smaller cluster")
    parser.add_argument("--jobs", type=int, default=1500, help="on all machines together")
    parser.add_argument("--window", type=float, default=5, help="seconds of a step that count")
    parser.add_argument("--processes", type=int, default=len(CORES), help="0: one for each rank")
    parser.add_argument("--steps", type=int, nargs="+", default=[0], help="their indices")
    parser.add_argument("--period", type=float, default=90, help="seconds from step to step")
    parser.add_argument("--part", type=int, default=0, help="this machine's number, from 0")
    parser.add_argument("--parts", type=int, default=1, help="how many machines there are")
    parser.add_argument("--start", type=float, default=time.time() + 20, help="as a Unix time")
    parser.add_argument("--key", help="for `collective`: one `Cluster.new_key()` for all machines")
    args = parser.parse_args()
    if args.how == "collective" and not args.key:
        if args.parts > 1:
            parser.error("give all machines one --key")
        args.key = upwell.Cluster.new_key()
    model = MODELS[args.model]
    args.name, args.ranks = args.name or model.name, args.ranks or int(np.prod(model.rank_grid))
    if args.phase == "sink":
        socketserver.ThreadingTCPServer.request_queue_size = socket.SOMAXCONN
        socketserver.ThreadingTCPServer(("", SINK_PORT), Sink).serve_forever()
    if args.phase == "create":
        dims = ["variable", "time", "depth", "lat", "lon"]
        layout = {"dims": dims, "order": "time", "partition": ["variable", "lat", "lon"]}
        for name, shape, chunks, _ in (model._replace(name=args.name), past_of(args)):
            connect().create_array(
                name, shape, "float32", chunks=chunks, fill_value=np.nan, **layout
            )
        return
    if args.phase == "past":
        past = past_of(args)
        array = connect()[past.name]
        for step in range(PAST_STEPS)[args.part :: args.parts]:
            array[rank_box(past, step, 0)] = values(past.shape, rank_box(past, step, 0))
            array.publish(step)
        for step in range(PAST_STEPS):
            array.wait(step)
        return
    if args.phase == "sweep":
        print(json.dumps(sweep_jobs(args)))
        return
    if args.phase == "check":
        args.start = args.period = 0
    mine, out = range(args.ranks)[args.part :: args.parts], FORK.Queue()
    if args.how == "tcp":
        print(json.dumps({"ranks": len(mine), "step_s": send_bare(args, mine)}))
        return
    count = min(args.processes or len(mine), len(mine))
    fork_each(run_ranks, args, [mine[i::count] for i in range(count)], out)
    steps = list(zip(*(out.get(timeout=patience_s(args)) for _ in range(count)), strict=True))
    figures: dict[str, Any] = {"ranks": len(mine), "failed": FAILED.value}
    if args.phase == "check":
        figures["wrong_cells"] = sum(sum(row) for step in steps for row in step)
    else:
        saved, blocked = ([np.concatenate([r[i] for r in step]) for step in steps] for i in (0, 1))
        figures["step_s"] = [round(times.max(), 3) for times in saved]
        figures["blocked_ms_p50"] = [round(1000 * np.median(times), 2) for times in blocked]
        figures["core_s"] = [round(sum(row[2] for row in step), 2) for step in steps]
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
