"""What the scheduler of `distributed` remembers of writes, for when it runs their tasks again."""

from collections.abc import Callable
from typing import Any

from distributed import Client, Scheduler, SchedulerPlugin, Worker
from distributed.core import error_message

from upwell.errors import OutcomeUnknown

# In the scheduler's metadata. Below it are a task's key, a write's id, and the run that committed.
_WRITES = "upwell-writes"
_MAY_HAVE_SUCCEEDED = "dask ran this write again, but its first commit may have succeeded"


class _Doubts(SchedulerPlugin):
    """The tasks that read and stage are rerun before the one that commits. Their errors would tell
    the caller that nothing has changed."""

    name, idempotent = _WRITES, True

    async def start(self, scheduler: Scheduler) -> None:
        self._scheduler = scheduler

    def transition(self, key: Any, start: str, finish: str, *others: Any, **more: Any) -> None:
        task = self._scheduler.tasks.get(key) if finish == "erred" else None
        if task and task.exception_blame is task and self._precedes_a_commit(task):
            why = task.exception_text or "its worker died"
            error = error_message(OutcomeUnknown(f"{_MAY_HAVE_SUCCEEDED}; read to see ({why})"))
            task.exception, task.exception_text = error["exception"], error["exception_text"]

    def _precedes_a_commit(self, task: Any) -> bool:
        writes = self._scheduler.get_metadata([_WRITES], {})
        unseen, seen = list(task.dependents), set(task.dependents)
        while unseen:
            if any(writes.get(str((later := unseen.pop()).key), {}).values()):
                return True
            unseen += later.dependents - seen
            seen |= later.dependents
        return False


def _this_run(worker: Worker) -> tuple[str, int]:
    """The key of the task that this thread runs, and a number that each rerun changes."""
    key = worker.get_current_task()
    return str(key), worker.state.tasks[key].run_id


def commit_once(worker: Worker, write: str, commit: Callable[[], object] | None) -> None:
    """Calls `commit`, unless another run of this task has."""
    task, run = _this_run(worker)
    place = [_WRITES, task, write]
    # `get_client()` would make its client the default of this process, which is the user's own if
    # the workers are threads.
    with Client(worker.scheduler.address, security=worker.security, set_as_default=False) as client:
        first = client.get_metadata(place, None)
        if first and first["run"] != run:  # A user's task may compute a write twice.
            if first["done"]:
                return
            raise OutcomeUnknown(f"{_MAY_HAVE_SUCCEEDED}; read to see")
        client.register_plugin(_Doubts())
        if commit is not None:
            client.set_metadata(place, {"run": run, "done": False})
            try:
                commit()
            except OutcomeUnknown:
                raise
            except Exception:
                client.set_metadata(place, first)
                raise
        client.set_metadata(place, {"run": run, "done": True})
