"""Keeps a write from being made again when dask reruns its tasks, as after a worker's death."""

import sys
import uuid
from collections.abc import Callable
from typing import Any

from upwell.errors import OutcomeUnknown


def _worker() -> Any:
    """The worker of `distributed` whose task this is. Dask's local schedulers run no task twice."""
    if (distributed := sys.modules.get("distributed")) is None:
        return None
    try:
        return distributed.get_worker()
    except ValueError:
        return None


class Once:
    """Stands for one write in all of its tasks. The scheduler remembers what became of it, and so
    for just as long as it can run them again."""

    def __init__(self) -> None:
        self._key = ["upwell", uuid.uuid4().hex]

    def finish(self, commit: Callable[[], object] | None = None) -> None:
        """Call in the write's last task."""
        if (worker := _worker()) is not None:
            # `get_client()` would make its client the default of this process, which is the user's
            # own if the workers are threads.
            with sys.modules["distributed"].Client(
                worker.scheduler.address, security=worker.security, set_as_default=False
            ) as client:
                self._finish_unless_done(client, commit)
        elif commit is not None:
            commit()

    def _finish_unless_done(self, client: Any, commit: Callable[[], object] | None) -> None:
        if (state := client.get_metadata(self._key, None)) == "done":
            return
        if state == "begun":
            raise OutcomeUnknown(
                "dask ran this write again, but its first commit may have succeeded; read to see"
            )
        if commit is not None:
            client.set_metadata(self._key, "begun")
            try:
                commit()
            except OutcomeUnknown:
                raise
            except Exception:
                client.set_metadata(self._key, None)
                raise
        client.set_metadata(self._key, "done")
