"""Time a step from 3,000 ranks both ways: each rank commits, or all prepare and one commits.

A step's time runs from the moment that the ranks start until it is published, and includes passing
the tickets to one process. The two ways take turns, on new cells, and every step is read back.
"""

import argparse
import json
import multiprocessing
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from support import command

import upwell

ROWS, COLUMNS, PROCESSES, THREADS = 50, 60, 24, 8
RANKS = ROWS * COLUMNS
WAYS = "commits", "parts"


def field(args: argparse.Namespace, step: int, rank: int) -> NDArray[np.float32]:
    shape = args.variables, args.tile, args.tile
    return np.random.default_rng([step, rank]).random(shape, np.float32)


def place(args: argparse.Namespace, rank: int) -> tuple[slice, ...]:
    return tuple(slice(at * args.tile, (at + 1) * args.tile) for at in divmod(rank, COLUMNS))


def act(args: argparse.Namespace, address: str, number: int, pipe: Connection) -> None:
    """One process, whose threads stand for its share of the ranks."""
    cluster = upwell.connect(address)
    arrays = [cluster[f"run/v{variable}"] for variable in range(args.variables)]
    ranks = range(number, RANKS, PROCESSES)

    def save(rank: int, step: int, way: str, tiles: NDArray[np.float32]) -> bytes | None:
        with cluster.prepare() if way == "parts" else cluster.transaction() as change:
            for array, tile in zip(arrays, tiles, strict=True):
                change.write(array, (step, *place(args, rank)), tile)
        return change.ticket if isinstance(change, upwell.Part) else None

    with ThreadPoolExecutor(THREADS) as pool:
        for step in range(2 * (args.steps + 1)):
            tiles = [field(args, step, rank) for rank in ranks]
            pipe.send("ready")
            way = pipe.recv()
            pipe.send(list(pool.map(save, ranks, [step] * RANKS, [way] * RANKS, tiles)))


def measure(args: argparse.Namespace, address: str) -> dict[str, list[float]]:
    cluster, steps = upwell.connect(address), 2 * (args.steps + 1)
    run, shape = cluster.create_group("run"), (steps, ROWS * args.tile, COLUMNS * args.tile)
    arrays = [
        run.create_array(f"v{v}", shape, "f4", chunks=(1, 512, 512), dims=("time", "y", "x"))
        for v in range(args.variables)
    ]
    context, pipes = multiprocessing.get_context("spawn"), []
    for number in range(PROCESSES):
        ours, theirs = context.Pipe()
        context.Process(target=act, args=(args, address, number, theirs), daemon=True).start()
        pipes.append(ours)
    times: dict[str, list[float]] = {way: [] for way in (*WAYS, "the_one_commit")}
    for step in range(steps):
        way = WAYS[step % 2]
        cluster.flush()
        assert all(pipe.recv() == "ready" for pipe in pipes)
        began = time.monotonic()
        for pipe in pipes:
            pipe.send(way)
        tickets = [ticket for pipe in pipes for ticket in pipe.recv() if ticket]
        staged = time.monotonic()
        with cluster.transaction() as change:
            change.add_tickets(tickets)
            change.publish(run, step)
        ended = time.monotonic()
        if step >= len(WAYS):  # The first of each opens the connections.
            times[way].append(ended - began)
            times["the_one_commit"] += [ended - staged] if tickets else []
        stored = np.stack([array[step] for array in arrays])
        for rank in range(RANKS):
            assert (stored[:, *place(args, rank)] == field(args, step, rank)).all()
    return times


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--variables", type=int, default=1)
    parser.add_argument("--tile", type=int, default=90, help="cells along a tile's side")
    parser.add_argument("--steps", type=int, default=5, help="timed steps of each way")
    parser.add_argument("--work", type=Path, help="where the cluster's directory goes")
    args = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=args.work) as scratch,
        command.running_cluster(Path(scratch, "cluster"), "--nodes=4", "--tls=on") as address,
    ):
        times = measure(args, address)
    spread = (min, statistics.median, max)
    print(json.dumps({f"{k}_ms": [round(1e3 * f(v)) for f in spread] for k, v in times.items()}))


if __name__ == "__main__":
    main()
