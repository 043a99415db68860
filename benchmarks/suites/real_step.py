"""One client machine's ranks of a model's step, such as Brinewater's real one of 23 GB from 3,000.

Run `create` once. Then run `write` on every machine, with one --start and each with its own --part,
and at last `check` in the same way. Each prints one line of JSON. The step takes as long as the
slowest machine says, so their clocks must agree. UPWELL_CLUSTER names the cluster.

With `--how tcp`, two copies of the tiles go over bare TCP instead, in one stream to `sink` on each
of the nodes' machines. With `--model huge`, 12,000 ranks write small tiles, so that the commits
take the time.
"""

import argparse
import itertools
import json
import multiprocessing
import os
import socket
import socketserver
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
    "huge": Model("tiles", (4, 64, 8, 512, 1024), (1, 1, 8, 64, 64), (100, 120)),
}

SINK_PORT = 7398
FORK = multiprocessing.get_context("fork")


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
        self.steps = cluster.collective(key=str(args.start), rank=rank, ranks=args.ranks) if (
            args.how == "collective") else None  # fmt: skip

    def write(self, box: Box, cells: Any, start: float) -> tuple[float, float]:
        """Gives the seconds from the start until it is saved, and how long it was blocked."""
        time.sleep(max(0, start - time.time()))  # A late start counts against the step.
        began = time.perf_counter()
        if self.steps:
            with self.steps.part() as part:
                part.write(self.array, box, cells)
        else:
            self.array[box] = cells
        blocked_s = time.perf_counter() - began
        if self.steps:
            self.steps.wait()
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


def run_ranks(args: argparse.Namespace, numbers: range, out: Any) -> None:
    """Each rank is a thread of this process."""
    model, cluster = MODELS[args.model], connect()
    rows: list[Any] = []
    array = cluster[args.name]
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


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("phase", choices=["create", "write", "check", "sink"])
    parser.add_argument("--model", choices=MODELS, default="real")
    parser.add_argument("--name", help="the array's, if not the model's")
    parser.add_argument("--how", choices=["plain", "collective", "tcp"], default="plain")
    parser.add_argument("--sinks", nargs="+", default=[], help="the hosts that run `sink`")
    parser.add_argument("--ranks", type=int, help="only so many, for a smaller cluster")
    parser.add_argument("--processes", type=int, default=len(CORES), help="0: one for each rank")
    parser.add_argument("--steps", type=int, nargs="+", default=[0], help="their indices")
    parser.add_argument("--period", type=float, default=90, help="seconds from step to step")
    parser.add_argument("--part", type=int, default=0, help="this machine's number, from 0")
    parser.add_argument("--parts", type=int, default=1, help="how many machines there are")
    parser.add_argument("--start", type=float, default=time.time() + 20, help="as a Unix time")
    args = parser.parse_args()
    model = MODELS[args.model]
    args.name, args.ranks = args.name or model.name, args.ranks or int(np.prod(model.rank_grid))
    if args.phase == "sink":
        socketserver.ThreadingTCPServer.request_queue_size = socket.SOMAXCONN
        socketserver.ThreadingTCPServer(("", SINK_PORT), Sink).serve_forever()
    if args.phase == "create":
        dims = ["variable", "time", "depth", "lat", "lon"]
        layout = {"dims": dims, "order": "time", "partition": ["variable", "lat", "lon"]}
        connect().create_array(
            args.name, model.shape, "float32", chunks=model.chunks, fill_value=np.nan, **layout
        )
        return
    if args.phase == "check":
        args.start = args.period = 0
    mine, out = range(args.ranks)[args.part :: args.parts], FORK.Queue()
    if args.how == "tcp":
        print(json.dumps({"ranks": len(mine), "step_s": send_bare(args, mine)}))
        return
    count = min(args.processes or len(mine), len(mine))
    for i in range(count):
        FORK.Process(target=run_ranks, args=(args, mine[i::count], out), daemon=True).start()
    patience_s = max(0, args.start - time.time()) + len(args.steps) * args.period + 90
    steps = list(zip(*(out.get(timeout=patience_s) for _ in range(count)), strict=True))
    figures: dict[str, Any] = {"ranks": len(mine)}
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
