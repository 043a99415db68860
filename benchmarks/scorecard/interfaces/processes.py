"""Runs work in forked processes, so that no timing inherits the threads or caches of another."""

import contextlib
import os
import signal
import traceback
from collections.abc import Callable
from typing import Any

import zarrs  # noqa: F401

from scorecard.rig import FORK

LIMIT_S = 300  # For one timing.


def in_child(work: Callable[[], Any], limit_s: float = LIMIT_S) -> Any:
    """The parent starts no library's threads, so that it can always fork."""
    ours, theirs = FORK.Pipe(duplex=False)

    def main() -> None:
        os.setpgrp()
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        try:
            theirs.send(work())
        except BaseException:
            theirs.send(RuntimeError(traceback.format_exc()))

    (child := FORK.Process(target=main)).start()
    theirs.close()
    assert child.pid
    try:
        answer = ours.recv() if ours.poll(limit_s) else TimeoutError(f"over {limit_s} s")
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(child.pid, signal.SIGKILL)
        child.join()
    if isinstance(answer, Exception):
        raise answer
    return answer


def together(count: int, prepare: Callable[[int], Callable[[], Any]]) -> Callable[[], list[Any]]:
    """Starts workers. Each call of the result has all of them do their work once more."""

    def serve(rank: int, pipe: Any) -> None:
        work = prepare(rank)
        pipe.send(None)
        while pipe.recv():
            pipe.send(work())

    pipes = []
    for rank in range(count):
        ours, theirs = FORK.Pipe()
        FORK.Process(target=serve, args=(rank, theirs)).start()
        theirs.close()
        pipes.append(ours)
    for pipe in pipes:
        pipe.recv()

    def go() -> list[Any]:
        for pipe in pipes:
            pipe.send(True)
        return [pipe.recv() for pipe in pipes]

    return go
