"""Carries Ctrl-C to calls that are blocked in other threads, which get no signals."""

import contextlib
import sys
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

_T = TypeVar("_T")
_this_thread = threading.local()


@contextlib.contextmanager
def threads(count: int) -> Iterator[ThreadPoolExecutor]:
    """A pool whose blocked calls end once its `with` block raises."""
    abandoned = threading.Event()

    def start() -> None:
        _this_thread.abandoned = abandoned

    with ThreadPoolExecutor(count, initializer=start) as pool:
        try:
            yield pool
        except BaseException:
            abandoned.set()
            pool.shutdown(wait=False, cancel_futures=True)
            raise


def check() -> None:
    """Raises if nobody waits for this thread's call any more. Blocked calls poll it."""
    abandoned = getattr(_this_thread, "abandoned", None)
    # Before it exits, Python waits for every pool's threads, such as dask's.
    exiting = getattr(threading, "_SHUTTING_DOWN", False)
    interrupted = isinstance(getattr(sys, "last_value", None), KeyboardInterrupt)
    if (abandoned is not None and abandoned.is_set()) or (exiting and interrupted):
        raise KeyboardInterrupt


async def in_thread(call: Callable[[], _T]) -> _T:
    """Like `asyncio.to_thread`. But a cancel interrupts the call and waits for its end, so that
    the caller's buffers are its own again."""
    import asyncio  # Other programs need not wait for it.

    abandoned = threading.Event()

    def run() -> _T:
        _this_thread.abandoned = abandoned
        try:
            check()
            return call()
        except KeyboardInterrupt:  # It would end the event loop.
            raise asyncio.CancelledError from None
        finally:
            _this_thread.abandoned = None

    done = asyncio.get_running_loop().run_in_executor(None, run)
    try:
        return await asyncio.shield(done)
    except asyncio.CancelledError:
        abandoned.set()
        while not done.done():
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.wait([done])
        raise
