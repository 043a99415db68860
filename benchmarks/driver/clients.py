"""Runs some of a workload's clients in one process, each on a thread."""

import gc
import os
import queue
import random
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from multiprocessing.connection import Connection
from multiprocessing.context import SpawnContext
from typing import Any

from support.command import Json
from support.values import Box, Cells, count_wrong, values

from driver.store import Handle, Store

GRACE_S = 10  # How long operations under way may still take once the run is stopped.
CHECK_LAG_S = 0.25  # Keeps checking out of the burst of reads that follows a new step.


@dataclass
class Call:
    """One read or write. Times are seconds from the start of the run."""

    client: str
    kind: str
    step: int | None  # The step written. None for a read.
    begin: float
    end: float  # Until it is finished, the time at which it would be cut off.
    error: str | None = "unfinished"
    wrong: bool = False
    think: float = 0
    awaited: int | None = None  # The step that the client waited for just before this read.


class Steps:
    """Counts down each step's writes, across processes."""

    def __init__(self, context: SpawnContext, writes: dict[int, int]) -> None:
        self.left = {step: context.Value("i", count) for step, count in writes.items()}
        self.done = {step: context.Event() for step in writes}

    def acknowledge(self, step: int) -> None:
        left = self.left[step]
        with left.get_lock():
            left.value -= 1
            if left.value == 0:
                self.done[step].set()

    def wait(self, step: int, timeout: float) -> bool:
        return step not in self.done or self.done[step].wait(timeout)


@dataclass
class Plan:
    """What every client process is told."""

    store: Store
    processes: int
    steps: Steps
    declared: bool
    stop_s: float


def box_of(spans: list[list[int]]) -> Box:
    return tuple(slice(*span) for span in spans)


class Worker:
    def __init__(self, plan: Plan, origin: float) -> None:
        self.plan, self.store, self.origin = plan, plan.store, origin
        self.calls: list[Call] = []
        self.unchecked: queue.SimpleQueue[tuple[Call, Box, Cells] | None] = queue.SimpleQueue()

    def now(self) -> float:
        return time.monotonic() - self.origin

    def sleep_until(self, when: float) -> None:
        if (left := min(when, self.plan.stop_s) - self.now()) > 0:
            time.sleep(left)

    def run(self, clients: list[Json]) -> list[Call]:
        checker = threading.Thread(target=self.check)
        checker.start()
        threads = []
        for client in sorted(clients, key=lambda c: c["start_ms"]):
            self.sleep_until(client["start_ms"] / 1000 - 0.5)
            threads.append(threading.Thread(target=self.run_client, args=(client,), daemon=True))
            threads[-1].start()
        for thread in threads:
            thread.join(max(0, self.plan.stop_s + GRACE_S - self.now()))
        self.unchecked.put(None)
        checker.join()
        return list(self.calls)

    def check(self) -> None:
        while item := self.unchecked.get():
            call, box, data = item
            self.sleep_until(call.end + CHECK_LAG_S)
            call.wrong = count_wrong(self.store.shape, box, data, self.store.land) > 0

    def timed(
        self, client: Json, step: int | None, function: Callable[..., Any], *args: object
    ) -> tuple[Call, Any]:
        cutoff, result, failure = self.plan.stop_s + GRACE_S, None, None
        call = Call(client["client"], client["kind"], step, self.now(), cutoff)
        self.calls.append(call)
        try:
            result = function(*args)
        except Exception as error:  # Counted and reported, whatever the store raises.
            failure = repr(error)[:200]
        call.end, call.error = self.now(), failure
        return call, result

    def open(self, ops: list[Json]) -> Handle:
        """Only clients that do nothing but read preloaded steps can declare their reads."""
        if self.plan.declared and all("read" in op for op in ops):
            boxes, preloaded = (
                [box_of(op["read"]) for op in ops],
                self.store.header["preloaded_steps"],
            )
            if all(box[self.store.order].stop <= preloaded for box in boxes):
                return self.store.open_declared(boxes)
        return self.store.open()

    def run_client(self, client: Json) -> None:
        handle, ready, awaited = self.open(client["ops"]), client["start_ms"] / 1000, None
        for op in client["ops"]:
            ready = max(ready, op.get("at_ms", 0) / 1000)
            if "write" in op:  # Ranks make their data early, and not all at once.
                self.sleep_until(ready - random.uniform(0.2, 1.5))
                box = box_of(op["write"])
                data = values(self.store.shape, box, self.store.land)
            self.sleep_until(ready)
            if self.now() >= self.plan.stop_s:
                return
            if "await_step" in op:
                if not self.plan.steps.wait(op["await_step"], self.plan.stop_s - self.now()):
                    return
                ready = self.now()
            elif "write" in op:
                step = box[self.store.order].start
                ready = self.timed(client, step, handle.write, box, data)[0].end
                self.plan.steps.acknowledge(step)
            else:
                ready = self.read(client, handle, op, awaited)
            ready += op.get("think_ms", 0) / 1000
            awaited = op.get("await_step")

    def read(self, client: Json, handle: Handle, op: Json, awaited: int | None) -> float:
        box = box_of(op["read"])
        call, data = self.timed(client, None, handle.read, box)
        call.think, call.awaited = op.get("think_ms", 0) / 1000, awaited
        if call.error is None:
            self.unchecked.put((call, box, data))
        if handle.after_read:
            handle.after_read()
        return call.end


def serve(pipe: Connection, plan: Plan, clients: list[Json]) -> None:
    """The life of one client process."""
    store = plan.store
    store.connect(plan.processes)
    gc.freeze()  # A collection that walked the whole workload would stall every client.
    gc.set_threshold(700, 10, 10**6)
    pipe.send("ready")
    pipe.send(Worker(plan, origin=pipe.recv()).run(clients))
    boxes = [store.steps_box(step, step + 1) for step in pipe.recv()]
    handle = store.open()
    pipe.send(sum(count_wrong(store.shape, box, handle.read(box), store.land) for box in boxes))
    os._exit(0)  # A stopped run may have left threads inside the store.
