"""Watches the files, and has a worker look at each run whose files have changed."""

import contextlib
import logging
import math
import time
from collections.abc import Collection, Mapping, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait
from concurrent.futures.process import BrokenProcessPool
from dataclasses import dataclass, field
from typing import NoReturn

from upwell._cluster import Cluster
from upwell._files.importing import DEFAULT_WORKERS
from upwell._files.workers import processes
from upwell._follow.pattern import Patterns, RunName, Stamp
from upwell._follow.run import Memory, Outcome, Settings, look
from upwell.errors import Error

# It polls, since nothing tells one machine what another writes to a shared file system.
LEAST_PAUSE_S = 0.05
FIRST_RETRY_S = 1.0  # A wait that lasts so long is told.
LONGEST_RETRY_S = 30.0
RECOVERY_PERIOD_S = 5.0

_log = logging.getLogger("upwell.follow")


class _Worker:
    """A process of its own, so that a file which crashes a library ends only that run's look."""

    def __init__(self) -> None:
        self.stack = contextlib.ExitStack()
        self.pool = self.stack.enter_context(processes(1))

    def cause_of(self, crash: BrokenProcessPool) -> str:
        try:
            self.stack.__exit__(type(crash), crash, None)
        except OSError as error:  # It names the file.
            return str(error)
        return str(crash)


@dataclass
class _Run:
    name: RunName
    memory: Memory = field(default_factory=Memory)
    due_at: float = 0
    needs_look: bool = False  # Besides any that is under way.
    retry_s: float = FIRST_RETRY_S
    waits: dict[str, float] = field(default_factory=dict)  # Since when. Infinite once it is told.

    def report(self, outcome: Outcome) -> None:
        now, self.memory = time.monotonic(), outcome.memory
        for line in outcome.done:
            _log.info("%s: %s", self.name, line)
        self.waits = {line: self.waits.get(line, now) for line in outcome.waits}
        for line, since in self.waits.items():
            if now - since >= FIRST_RETRY_S:
                _log.warning("%s: %s", self.name, line)
                self.waits[line] = math.inf
        self.due_at = math.inf if outcome.again_in_s is None else now + outcome.again_in_s
        if self.waits:  # The cluster may come back, or an operator may have helped.
            self.due_at = min(self.due_at, now + self.retry_s)
            self.retry_s = min(2 * self.retry_s, LONGEST_RETRY_S)


class _Follower:
    def __init__(
        self, cluster: Cluster, settings: Settings, workers: int, stack: contextlib.ExitStack
    ) -> None:
        self._session, self._settings = cluster._session, settings
        self._workers, self._stack = workers, stack
        self._runs: dict[RunName, _Run] = {}
        self._idle: list[_Worker] = []
        self._looks: dict[Future[Outcome], tuple[_Run, _Worker]] = {}
        self._life, self._life_due_at = 0, 0.0

    def watch_for_recovery(self, name: str) -> None:
        """After one, any run may lack steps, though none of its files changes again."""
        if time.monotonic() < self._life_due_at:
            return
        with contextlib.suppress(Error):  # The looks tell of that.
            life = self._session.list(name, levels=0).life
            if life != self._life:
                self._life = life
                for run in self._runs.values():
                    run.needs_look = True
        self._life_due_at = time.monotonic() + RECOVERY_PERIOD_S

    def _worker(self) -> _Worker:
        if self._idle:
            return self._idle.pop()
        self._stack.push((worker := _Worker()).stack)
        return worker

    def start_looks(self, found: Mapping[RunName, dict[str, Stamp]], is_first: bool) -> None:
        busy, now = {run.name for run, _ in self._looks.values()}, time.monotonic()
        self._runs = {
            name: run for name, run in self._runs.items() if name in found or name in busy
        }
        for name in found.keys() - busy:
            run = self._runs.get(name) or self._runs.setdefault(name, _Run(name))
            if run.needs_look or run.memory.stamps != found[name]:
                run.needs_look = False
                run.memory.note(found[name], were_there=is_first)
                run.due_at, run.retry_s = min(run.due_at, now), FIRST_RETRY_S
        due = [run for run in self._runs.values() if run.due_at <= now and run.name not in busy]
        for run in sorted(due, key=lambda run: (run.due_at, run.name))[: self._workers - len(busy)]:
            members = frozenset(name.member for name in found if name.cycle == run.name.cycle)
            worker, task = self._worker(), (self._session, run.name, members, self._settings)
            try:
                self._looks[worker.pool.submit(look, *task, run.memory)] = run, worker
            except BrokenProcessPool as crash:  # It was killed while it was idle.
                worker.cause_of(crash)

    def end_looks(self, within_s: float) -> None:
        if not self._looks:
            time.sleep(within_s)
        for done in wait(self._looks, within_s, FIRST_COMPLETED).done:
            run, worker = self._looks.pop(done)
            try:
                run.report(done.result())
                self._idle.append(worker)
            except BrokenProcessPool as crash:
                run.report(Outcome(run.memory, waits=[worker.cause_of(crash)]))


def follow(
    sources: Sequence[str],
    cluster: Cluster,
    name: str,
    *,
    dim: str | None = None,
    skip: Collection[str] = (),
    chunks: Mapping[str, int] | None = None,
    workers: int = DEFAULT_WORKERS,
) -> NoReturn:
    """HDF5 must have been told not to lock files. `workers` runs are looked at side by side."""
    patterns = Patterns(sources, name)
    cluster._session.writer()
    _log.info("following %s into %r", " and ".join(sources), name)
    with contextlib.ExitStack() as stack:
        follower, is_first = _Follower(cluster, Settings(dim, skip, chunks), workers, stack), True
        while True:
            follower.watch_for_recovery(name)
            began = time.monotonic()
            follower.start_looks(patterns.runs(), is_first)
            follower.end_looks(max(LEAST_PAUSE_S, 2 * (time.monotonic() - began)))
            is_first = False
