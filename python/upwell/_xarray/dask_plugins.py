"""Announces the reads of a `distributed` cluster: its scheduler all, and a worker its own."""

from typing import Any

from distributed import Scheduler, SchedulerPlugin, Worker, WorkerPlugin

from upwell._xarray.foresight import Announcer, Window
from upwell._xarray.graphs import readers, reads_in
from upwell._xarray.guards import only_for_speed

_NAME = "upwell"


class _OnScheduler(SchedulerPlugin):
    def __init__(self) -> None:
        self._windows: dict[Any, Window] = {}  # By task. Each ends with the last of its tasks.

    @only_for_speed
    def update_graph(self, scheduler: Scheduler, *, tasks: Any, **others: Any) -> None:
        states = scheduler.tasks
        new = {key: states[key].run_spec for key in tasks if states[key].state == "released"}
        if found := readers(new, lambda key: states[key].run_spec if key in states else None):
            keys = sorted(found, key=lambda key: states[key].priority or ())
            window = Window((reads_in(found[key]) for key in keys), deliver=False)
            self._windows |= dict.fromkeys(keys, window)

    def transition(self, key: Any, start: str, finish: str, *others: Any, **more: Any) -> None:
        is_over = finish in ("memory", "erred", "released", "forgotten")
        if is_over and (window := self._windows.pop(key, None)) and finish == "memory":
            window.advance()


class _OnWorker(WorkerPlugin):
    """A worker is sent a task or two more than it has threads, and fetches for them meanwhile."""

    def __init__(self, worker: Worker) -> None:
        self._worker, self._waiting = worker, dict[Any, Announcer]()

    @only_for_speed
    def transition(self, key: Any, start: str, finish: str, **more: Any) -> None:
        if finish in ("ready", "constrained"):
            task = self._worker.state.tasks[key].run_spec
            for gets in readers({key: task}, self._worker.data.get).values():
                self._waiting[key] = Announcer(deliver=True)
                self._waiting[key].add(reads_in(gets))
        elif finish != "executing":
            self._waiting.pop(key, None)


def install() -> None:
    """In the scheduler or the workers that this process runs, if any."""
    for scheduler in list(Scheduler._instances):
        scheduler.add_plugin(_OnScheduler(), idempotent=True, name=_NAME)
    for worker in list(Worker._instances):
        worker.loop.add_callback(worker.plugins.setdefault, _NAME, _OnWorker(worker))
