"""The processes that read files."""

import contextlib
import gc
import multiprocessing
import os
import signal
import threading
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Executor, ProcessPoolExecutor
from typing import Any, TypeVar

T = TypeVar("T")

MAX_CALLS_PER_TASK = 64
GC_THRESHOLD = 700  # Python's own. An open file holds its memory until it is collected.


def _start_worker() -> None:
    def end_with_parent() -> None:
        parent = multiprocessing.parent_process()
        assert parent is not None
        parent.join()
        os._exit(1)

    gc.freeze()  # Or else collecting would touch, and so copy, the pages shared with the parent.
    gc.set_threshold(GC_THRESHOLD)
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The parent decides what Ctrl-C means.
    threading.Thread(target=end_with_parent, daemon=True).start()


class _Pool(ProcessPoolExecutor):
    def __init__(self, count: int) -> None:
        super().__init__(count, multiprocessing.get_context("fork"), _start_worker)
        self._count = count

    def map(self, fn: Callable[..., T], *iterables: Iterable[Any], **_: Any) -> Iterator[T]:
        """Hands calls over in batches, since a series makes a short one for each file."""
        calls = list(zip(*iterables, strict=False))
        batch = min(MAX_CALLS_PER_TASK, 1 + len(calls) // (4 * self._count))
        return super().map(fn, *zip(*calls, strict=True), chunksize=batch)


@contextlib.contextmanager
def processes(count: int) -> Iterator[Executor]:
    """Processes, since netCDF is not thread-safe. Forked, so that a script needs no main guard."""
    pool = _Pool(count)
    try:
        yield pool
    except BaseException:
        for worker in list(pool._processes.values()):  # They may be waiting for the cluster.
            worker.kill()
        raise
    finally:
        pool.shutdown(cancel_futures=True)
