"""Keeps a write from being made again when dask reruns its tasks, as after a worker's death."""

import sys
import uuid
from collections.abc import Callable
from typing import Any

from upwell.errors import OutcomeUnknown


def _scheduler() -> Any:
    """A client of the scheduler whose task this is. Dask's local ones run no task twice."""
    if (distributed := sys.modules.get("distributed")) is None:
        return None
    try:
        distributed.get_worker()
    except ValueError:
        return None
    return distributed.get_client()


class Once:
    """Stands for one write in all of its tasks. The scheduler remembers what became of it, and so
    for just as long as it can run them again."""

    def __init__(self) -> None:
        self._key = ["upwell", uuid.uuid4().hex]

    def _state(self) -> str | None:
        client = _scheduler()
        return None if client is None else client.get_metadata(self._key, None)

    def _note(self, state: str | None) -> None:
        if (client := _scheduler()) is not None:
            client.set_metadata(self._key, state)

    def _is_done(self) -> bool:
        """Raises if nobody can tell."""
        if (state := self._state()) == "begun":
            raise OutcomeUnknown(
                "dask ran this write again, but its first commit may have succeeded; read to see"
            )
        return state == "done"

    def finish(self, commit: Callable[[], object] | None = None) -> None:
        """Call in the write's last task."""
        if self._is_done():
            return
        if commit is not None:
            self._note("begun")
            try:
                commit()
            except OutcomeUnknown:
                raise
            except Exception:
                self._note(None)
                raise
        self._note("done")
