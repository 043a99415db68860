"""Writes that go on behind their rank, and commit for all ranks at once."""

import atexit
import contextlib
import functools
import itertools
import os
import sys
import threading
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, Self

import numpy as np
from numpy.typing import NDArray

from upwell import _native
from upwell._commit import Draft, send
from upwell._session import Session
from upwell._transaction import Transaction
from upwell.errors import Error, OutcomeUnknown, Unavailable

# After multiprocessing has flushed its queues.
LAST_FINALIZER = -1000

# The writes that have not succeeded, and that the program has not asked about.
_unheard: set[Future[None]] = set()
os.register_at_fork(after_in_child=_unheard.clear)


def _complain() -> bool:
    failures = [error for write in _unheard.copy() if (error := write.exception())]
    _unheard.clear()
    for error in failures:
        print(
            f"upwell: a collective write that nobody waited for failed: {error!r}", file=sys.stderr
        )
    return bool(failures)


@atexit.register
def _end_program() -> None:
    if _complain():
        _native.fail_at_exit()


def _end_child() -> None:
    if _complain():
        sys.stdout.flush()
        sys.stderr.flush()
        os._exit(1)


@functools.cache
def _watch_child(process: int) -> None:
    """A child of multiprocessing may end without running any exit handler but these."""
    if "multiprocessing" in sys.modules and sys.modules["multiprocessing"].parent_process():
        from multiprocessing.util import Finalize

        Finalize(None, _end_child, exitpriority=LAST_FINALIZER)


def _forget_if_saved(write: Future[None]) -> None:
    if write.exception() is None:
        _unheard.discard(write)


class _RankPart(Transaction):
    """Copies into the buffers of the last step, since fresh pages cost several times the copy."""

    def __init__(self, session: Session, spares: list[NDArray[Any]]) -> None:
        super().__init__(session)
        self._spares = iter(spares)
        self.buffers: list[NDArray[Any]] = []

    def _copy(self, value: Any) -> NDArray[Any]:
        value, buffer = np.asarray(value), next(self._spares, None)
        if buffer is None or (buffer.shape, buffer.dtype) != (value.shape, value.dtype):
            buffer = np.empty(value.shape, value.dtype)
        buffer[...] = value
        self.buffers.append(buffer)
        return buffer


class Collective:
    """One rank's side of a series of collective writes. See `Cluster.collective`."""

    def __init__(
        self, session: Session, key: str, rank: int, ranks: int, *, broadcast: bool
    ) -> None:
        self._session, self._numbers = session, itertools.count()
        self._place = _native.RankPart.join(session.writer(), key, rank, ranks, broadcast)
        self._spares = deque[tuple[Future[None], list[NDArray[Any]]]](maxlen=1)
        self._start_thread()

    def _start_thread(self) -> None:
        self._process = os.getpid()
        _watch_child(self._process)
        self._thread = ThreadPoolExecutor(1, "upwell-collective")
        self._thread.submit(int).result()  # Or the first write would wait for the thread to start.
        self._started: Future[None] | None = None
        self._turn = threading.RLock()
        # A thread must hear of its own write's failure, even if another has heard of it first.
        self._own = threading.local()

    def _follow_fork(self) -> None:
        """A child has neither its parent's thread nor the write that was under way."""
        if self._process != os.getpid():
            self._start_thread()

    def _take_spares(self) -> list[NDArray[Any]]:
        """Only one part gets the last write's buffers, and only once that has ended."""
        try:
            write, buffers = self._spares.pop()
        except IndexError:
            return []
        return buffers if self._process == os.getpid() and write.done() else []

    @contextlib.contextmanager
    def part(self) -> Iterator[Transaction]:
        """Collects this rank's changes, and starts to commit them when the `with` block ends.

        One write is under way at a time, so that first waits for the last. If the last failed, or
        the block raises, this write fails on all ranks. The ranks' parts are matched in the order
        in which their blocks end.
        """
        share = _RankPart(self._session, self._take_spares())
        with contextlib.ExitStack() as turn:
            try:
                yield share
                self._follow_fork()
                turn.enter_context(self._turn)
                self.wait()
            except BaseException:
                with contextlib.suppress(Error):
                    self._commit(next(self._numbers), None)
                raise
            finally:
                steps, share._steps = share._steps, None
            write = self._thread.submit(self._commit, next(self._numbers), steps)
            self._started = self._own.write = write
            self._spares.append((write, share.buffers))
            _unheard.add(write)
            write.add_done_callback(_forget_if_saved)

    def _commit(
        self, number: int, steps: list[Callable[[Draft], object]] | None, timed_out: bool = False
    ) -> None:
        def build(draft: Draft) -> None:
            draft.is_part = True
            draft.edits.share(self._place, number, steps is None, timed_out)
            for step in steps or ():
                step(draft)

        try:
            send(self._session, build, self._session.writer().commit)
        except Exception as error:
            if steps is not None:  # It may never have got as far as the cluster.
                with contextlib.suppress(Error):
                    self._commit(number, None, isinstance(error, Unavailable | OutcomeUnknown))
            raise

    @property
    def busy(self) -> bool:
        """Whether `wait` would block."""
        self._follow_fork()
        return (write := self._started) is not None and not write.done()

    def wait(self) -> None:
        """Returns once the last write is saved for all ranks, or raises its failure."""
        self._follow_fork()
        with self._turn:
            writes = [w for w in (getattr(self._own, "write", None), self._started) if w]
            for write in writes:
                write.exception()  # An interrupt here leaves it to be waited for again.
            self._started = self._own.write = None
            for write in writes:
                _unheard.discard(write)
                write.result()

    def close(self) -> None:
        """As `wait`. If a program does neither, a failure makes its exit status 1."""
        self.wait()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *error: object) -> None:
        self.close()
