"""Keeps a write from being made again when dask reruns its tasks, as after a worker's death."""

import sys
import uuid
from collections.abc import Callable
from typing import Any


def _worker() -> Any:
    """The worker of `distributed` whose task this is. Dask's local schedulers run no task twice."""
    if (distributed := sys.modules.get("distributed")) is None:
        return None
    try:
        return distributed.get_worker()
    except ValueError:
        return None


class Once:
    """Stands for one write in its last task. Each computation gives that task a key of its own, and
    so writes anew. A rerun has the same key, under which the scheduler remembers the outcome."""

    def __init__(self) -> None:
        self._id = uuid.uuid4().hex

    def finish(self, commit: Callable[[], object] | None = None) -> None:
        """Call in the write's last task."""
        if (worker := _worker()) is not None:
            from upwell._xarray import reruns

            reruns.commit_once(worker, self._id, commit)
        elif commit is not None:
            commit()
