"""Replay a workload on a running cluster from several machines, with a process for each client.

Run `python -m driver.spread preload` on every client machine, each with its own --part of the same
--parts, and then `upwell flush` and `upwell warm --tier disk` once. Run `replay` on all with one
--start, keep what each prints, and give those files to `sum`. `check` reads the new steps back.

The first --rank-parts machines run the ranks, and the others the jobs. Machine 0 publishes each
step once all ranks have written it, so the others need its address as --barrier. UPWELL_CLUSTER
names the cluster. To see where the time went, run driver.sample on every machine meanwhile, and
then driver.phases.
"""

import argparse
import collections
import dataclasses
import json
import multiprocessing
import random
import socket
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
from replay import SPAWN, ideal_seconds
from support.command import Json
from support.values import LAND, Box, count_wrong, values

import upwell
from driver.clients import Call, box_of
from driver.figures import report, whole_steps

FORK = multiprocessing.get_context("fork")
BARRIER_PORT = 7399
LEAD_S = 1.5  # A job's process starts and connects this long before its first read.
GRACE_S = 40  # How long after its planned end a run is stopped.


class Run:
    def __init__(self, args: argparse.Namespace, header: Json) -> None:
        self.args, self.header = args, header
        self.shape = tuple(header["array"]["shape"])
        self.order: int = header["array"]["dims"].index(header["array"]["order"])

    def open(self) -> Any:
        return upwell.connect()[self.args.array]

    def now(self) -> float:
        return float(time.time() - self.args.start)

    def sleep_until(self, when: float) -> None:
        time.sleep(max(0, when - self.now()))

    def boxes_of(self, step: int) -> list[Box]:
        """A step, cut along the first dimension to bound the memory."""
        box = [slice(0, extent) for extent in self.shape]
        box[self.order] = slice(step, step + 1)
        return [(slice(i, i + 1), *box[1:]) for i in range(self.shape[0])[box[0]]]

    def writes_of(self, clients: list[Json]) -> dict[int, int]:
        ops = (op for client in clients for op in client["ops"] if "write" in op)
        return collections.Counter(op["write"][self.order][0] for op in ops)

    def write_step(self, step: int) -> None:
        array = self.open()
        for box in self.boxes_of(step):
            array[box] = values(self.shape, box, self.args.land)
        array.publish(step)

    def count_lost(self, step: int) -> int:
        array, land = self.open(), self.args.land
        return sum(count_wrong(self.shape, box, array[box], land) for box in self.boxes_of(step))


class Client:
    """One job or rank. `left` counts down this machine's writes of each step."""

    def __init__(self, run: Run, client: Json, left: dict[int, Any], log: Path) -> None:
        self.run, self.client, self.left, self.log = run, client, left, log

    def note(self, index: int, call: Call) -> None:
        with self.log.open("a") as log:
            print(json.dumps([index, dataclasses.asdict(call)]), file=log)

    def timed(self, index: int, call: Call, function: Callable[..., Any], *args: object) -> Any:
        """Notes the call before it is made too, so that one that never returns is counted."""
        call.begin, result = self.run.now(), None
        self.note(index, call)
        call.begin, call.error = self.run.now(), None
        try:
            result = function(*args)
        except Exception as error:  # Counted and reported, whatever the store raises.
            call.error = repr(error)[:200]
        call.end = self.run.now()
        return result

    def write(self, index: int, call: Call, array: Any, op: Json) -> None:
        run, box, due = self.run, box_of(op["write"]), op["at_ms"] / 1000
        run.sleep_until(due - random.uniform(0.2, 3))  # Not all ranks make their data at once.
        cells, call.step = values(run.shape, box, run.args.land), box[run.order].start
        run.sleep_until(due)
        self.timed(index, call, array.__setitem__, box, cells)
        call.begin, left = due, self.left[box[run.order].start]
        with left.get_lock():
            left.value -= 1
            last = left.value == 0
        if last:
            with socket.create_connection((run.args.barrier, BARRIER_PORT)) as barrier:
                barrier.sendall(f"{call.step}\n".encode())

    def read(self, index: int, call: Call, array: Any, op: Json) -> None:
        run, box, call.think = self.run, box_of(op["read"]), op.get("think_ms", 0) / 1000
        cells = self.timed(index, call, array.__getitem__, box)
        run.sleep_until(call.end + (call.think / 2 if call.think else random.uniform(0.5, 1.5)))
        call.wrong = cells is not None and count_wrong(run.shape, box, cells, run.args.land) > 0

    def play(self, stop_s: float) -> None:
        array, awaited, ready = self.run.open(), None, self.client["start_ms"] / 1000
        for index, op in enumerate(self.client["ops"]):
            if "await_step" in op:
                array.wait(awaited := op["await_step"], timeout=stop_s)
                continue
            call = Call(self.client["client"], self.client["kind"], None, 0, stop_s)
            call.awaited, awaited = awaited, None
            if "write" in op:
                self.write(index, call, array, op)
            else:
                self.run.sleep_until(max(ready, op.get("at_ms", 0) / 1000))
                self.read(index, call, array, op)
                ready = call.end + call.think
            self.note(index, call)


def publish_steps(run: Run, count: int) -> None:
    """Stands in for the model's MPI barrier. Each machine of ranks reports each step once."""
    array, reports = run.open(), collections.Counter[int]()
    with socket.create_server(("", BARRIER_PORT), backlog=256) as server:
        for _ in range(count * run.args.rank_parts):
            with server.accept()[0] as peer:
                step = int(peer.makefile().readline())
            reports[step] += 1
            if reports[step] == run.args.rank_parts:
                threading.Thread(target=array.publish, args=(step,)).start()


def preload(run: Run, _clients: list[Json]) -> None:
    args, cluster = run.args, upwell.connect()
    if args.part == 0:
        cluster.create_array(args.array, **run.header["array"], fill_value=np.nan)
    cluster.wait(args.array)
    with SPAWN.Pool(4) as pool:
        pool.map(run.write_step, range(args.part, run.header["preloaded_steps"], args.parts), 1)


def replay(run: Run, clients: list[Json]) -> None:
    args, stop_s = run.args, ideal_seconds(clients, run.order) + GRACE_S
    ranks = args.part < args.rank_parts
    mine = [c for c in clients if any("write" in op for op in c["ops"]) == ranks]
    first, parts = (0, args.rank_parts) if ranks else (args.rank_parts, args.parts)
    mine = mine[args.part - first :: parts - first]
    clients.clear()  # Every fork would keep them.
    left = {step: FORK.Value("i", count) for step, count in run.writes_of(mine).items()}
    running = []
    if args.part == 0:  # It must outlast this machine's ranks, since others may be slower.
        running.append(FORK.Process(target=publish_steps, args=(run, len(left))))
        running[-1].start()
    with tempfile.TemporaryDirectory() as folder:
        for index, client in enumerate(sorted(mine, key=lambda c: c["start_ms"])):
            if client["start_ms"]:
                run.sleep_until(client["start_ms"] / 1000 - LEAD_S)
            player = Client(run, client, left, Path(folder, str(index)))
            running.append(FORK.Process(target=player.play, args=(stop_s,)))
            running[-1].start()
        for process in running:
            process.join(max(0, stop_s - run.now()))
            process.kill()
        for log in Path(folder).iterdir():
            for call in dict(map(json.loads, log.read_text().splitlines())).values():
                print(json.dumps(call))


def check(run: Run, clients: list[Json]) -> None:
    steps = sorted(run.writes_of(clients))[run.args.part :: run.args.parts]
    with SPAWN.Pool(4) as pool:
        print(json.dumps({"lost_cells": sum(pool.map(run.count_lost, steps))}))


def add_up(run: Run, clients: list[Json]) -> None:
    lines = (line for path in run.args.calls for line in path.read_text().splitlines())
    calls, warmup_s = [Call(**json.loads(line)) for line in lines], run.header["warmup_ms"] / 1000
    planned = sum("await_step" not in op for client in clients for op in client["ops"])
    steps = whole_steps(calls, run.writes_of(clients))
    figures = {
        "stopped": len(calls) < planned,
        **report(calls, steps, warmup_s),
        "step_ms_at": {begin: round(1000 * (end - begin)) for begin, end in sorted(steps.values())},
    }
    print(json.dumps(figures))


PHASES = {"preload": preload, "replay": replay, "check": check, "sum": add_up}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("phase", choices=PHASES)
    parser.add_argument("workload", type=Path)
    parser.add_argument("calls", type=Path, nargs="*", help="for sum: what each replay printed")
    parser.add_argument("--array", default="array")
    parser.add_argument("--land", type=float, default=LAND, help="the share of cells that are NaN")
    parser.add_argument("--part", type=int, default=0, help="this machine's number, from 0")
    parser.add_argument("--parts", type=int, default=2, help="how many client machines there are")
    parser.add_argument("--rank-parts", type=int, default=1)
    parser.add_argument("--barrier", default="127.0.0.1", help="the address of machine 0")
    parser.add_argument("--start", type=float, default=time.time() + 20, help="as a Unix time")
    args = parser.parse_args()
    header, *clients = map(json.loads, args.workload.read_text().splitlines())
    PHASES[args.phase](Run(args, header), clients)


if __name__ == "__main__":
    main()
