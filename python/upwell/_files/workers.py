"""The processes that read files."""

import contextlib
import ctypes
import functools
import gc
import multiprocessing
import os
import pickle
import signal
import threading
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Executor, Future, ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from typing import Any, TypeVar

T = TypeVar("T")

MAX_CALLS_PER_TASK = 64
NOTE_BYTES = 8192
MFD_CLOEXEC = 1
GC_THRESHOLD = 700  # Python's own. An open file holds its memory until it is collected.


_notes: int | None = None  # In a worker, a file that has a slot for each process.


def note_file(path: str) -> None:
    """Says what this process reads, in case a library crashes on it."""
    if _notes is not None:
        os.pwrite(_notes, os.fsencode(path) + b"\0", os.getpid() * NOTE_BYTES)


def _start_worker(notes: int) -> None:
    global _notes
    _notes = notes

    def end_with_parent() -> None:
        parent = multiprocessing.parent_process()
        assert parent is not None
        parent.join()
        os._exit(1)

    gc.freeze()  # Or else collecting would touch, and so copy, the pages shared with the parent.
    gc.set_threshold(GC_THRESHOLD)
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The parent decides what Ctrl-C means.
    threading.Thread(target=end_with_parent, daemon=True).start()


def _call_pickled(call: bytes) -> Any:
    return pickle.loads(call)()


class _Pool(ProcessPoolExecutor):
    def __init__(self, count: int, notes: int) -> None:
        super().__init__(count, multiprocessing.get_context("fork"), _start_worker, (notes,))
        self._count = count

    def submit(self, fn: Callable[..., T], /, *args: Any, **kwargs: Any) -> Future[T]:
        """Unpickles within the call. That may ask the cluster, and must not kill the worker."""
        return super().submit(_call_pickled, pickle.dumps(functools.partial(fn, *args, **kwargs)))

    def map(self, fn: Callable[..., T], *iterables: Iterable[Any], **_: Any) -> Iterator[T]:
        """Hands calls over in batches, since a series makes a short one for each file."""
        calls = list(zip(*iterables, strict=False))
        batch = min(MAX_CALLS_PER_TASK, 1 + len(calls) // (4 * self._count))
        return super().map(fn, *zip(*calls, strict=True), chunksize=batch)


class Inline(Executor):
    """For a worker, which does each task itself, at once."""

    def submit(self, fn: Callable[..., T], /, *args: Any, **kwargs: Any) -> Future[T]:
        (done := Future[T]()).set_result(fn(*args, **kwargs))
        return done


def _file_in_memory() -> int:
    """conda-forge's Pythons lack `os.memfd_create`."""
    file: int = ctypes.CDLL(None, use_errno=True).memfd_create(b"upwell-workers", MFD_CLOEXEC)
    if file < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return file


@contextlib.contextmanager
def processes(count: int) -> Iterator[Executor]:
    """Processes, since netCDF is not thread-safe. Forked, so that a script needs no main guard."""
    pool = _Pool(count, notes := _file_in_memory())
    try:
        yield pool
    except BrokenProcessPool as error:
        workers = list(pool._processes.values())
        pool.shutdown()  # It ends the others with SIGTERM.
        dead = next((w for w in workers if w.exitcode != -signal.SIGTERM), workers[0])
        file = os.pread(notes, NOTE_BYTES, (dead.pid or 0) * NOTE_BYTES).partition(b"\0")[0]
        raise OSError(
            f"a worker died with status {dead.exitcode} while it read "
            f"{os.fsdecode(file) or 'the files'}; that is damaged, or memory ran out"
        ) from error
    except BaseException:
        for worker in list(pool._processes.values()):  # They may be waiting for the cluster.
            worker.kill()
        raise
    finally:
        pool.shutdown(cancel_futures=True)
        os.close(notes)
