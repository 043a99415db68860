"""Holds the reads of one variable that are fetched before they are made."""

import itertools
import os
import threading
from collections.abc import Callable, Sequence
from typing import Generic, TypeVar

from upwell._views.sweeps import Sweep, Taken

T = TypeVar("T")
Selection = tuple[Taken, tuple[int, ...]]  # As `Joined.read` takes it.

# As a handle does, a variable holds its next read and at most this much more.
MAX_AHEAD_BYTES = 64 << 20
MAX_DECLARED_AHEAD = 32


class Ahead(Generic[T]):
    """For one process. `fetch` begins a read, or gives None if the process has no room for it."""

    def __init__(self, shape: Sequence[int]) -> None:
        self.process, self._lock, self._sweep = os.getpid(), threading.RLock(), Sweep(shape)
        self._guessed: dict[Selection, T] = {}
        self._declared: dict[Selection, T] = {}
        self._waiting: dict[Selection, int] = {}  # Declared and not begun, with their bytes.

    def declare(
        self, selection: Selection, size_bytes: int, fetch: Callable[..., T | None]
    ) -> None:
        with self._lock:
            self._waiting[selection] = size_bytes
            self._fetch_declared(fetch)

    def take(self, selection: Selection) -> T | None:
        with self._lock:
            self._waiting.pop(selection, None)
            return self._declared.pop(selection, None) or self._guessed.pop(selection, None)

    def _fetch_declared(self, fetch: Callable[..., T | None]) -> None:
        # The collector of garbage may withdraw some at any time.
        for selection, size_bytes in self._waiting.copy().items():
            room = min(1 + MAX_AHEAD_BYTES // size_bytes, MAX_DECLARED_AHEAD)
            if len(self._declared) >= room or not (read := fetch(*selection)):
                return
            self._declared[selection] = read
            self._waiting.pop(selection, None)

    def go_on(
        self, after: Selection, size_bytes: int, fetch: Callable[..., T | None], is_alone: bool
    ) -> None:
        """Call after each read. Threads that read side by side show no order to go by."""
        with self._lock:
            self._fetch_declared(fetch)
            taken, points = after
            self._sweep.note(taken)
            room = 1 + MAX_AHEAD_BYTES // size_bytes if is_alone and not self._declared else 0
            before, self._guessed = self._guessed, {}
            for coming in itertools.islice(self._sweep.coming(), room):
                if not (read := before.pop((coming, points), None) or fetch(coming, points)):
                    return
                self._guessed[coming, points] = read
