"""Times what read-ahead costs a writer, with no reader, a live one and a stopped one."""

import multiprocessing
import os
import signal
import statistics
import time
from collections.abc import Callable
from functools import partial
from multiprocessing.connection import Connection

import numpy as np

import upwell

STEPS, HELD, TRIES, QUIET_S = 12, 8, 3, 3
SPAWN = multiprocessing.get_context("spawn")


def sweep(address: str, name: str, pipe: Connection) -> None:
    """Stops short of step HELD, so that it holds that one early."""
    array = upwell.connect(address).open(name)
    for step in range(HELD):
        array[step]
        time.sleep(0.02)
    pipe.send(None)
    pipe.recv()


def overwrite(array: upwell.Array, times: int) -> None:
    for _ in range(times):
        array[HELD] = 2


ACTIONS: dict[str, Callable[[upwell.Array], object]] = {
    "new step": lambda array: array.append(np.ones((64, 64), "float32")),
    "overwrite": partial(overwrite, times=1),
    "20 overwrites": partial(overwrite, times=20),
    "drop": lambda array: array.drop(time=HELD),
}


def milliseconds(cluster: upwell.Cluster, array: upwell.Array, action: str, reader: str) -> float:
    ours, theirs = SPAWN.Pipe()
    process = SPAWN.Process(target=sweep, args=(cluster.address, array.name, theirs))
    if reader != "none":
        process.start()
        ours.recv()
    if reader == "stopped" and process.pid:
        os.kill(process.pid, signal.SIGSTOP)
    began = time.monotonic()
    ACTIONS[action](array)
    took = time.monotonic() - began
    if process.is_alive():
        process.kill()
    return 1000 * took


def main() -> None:
    with upwell.local_cluster(nodes=3) as cluster:
        cases: dict[tuple[str, str], list[upwell.Array]] = {}
        for action in ACTIONS:
            for reader in "none", "live", "stopped":
                names = [f"{len(cases)}-{n}/field" for n in range(TRIES)]
                cases[action, reader] = [
                    cluster.create_array(
                        name,
                        (STEPS, 64, 64),
                        "float32",
                        dims=("time", "y", "x"),
                        chunks=(1, 32, 64),
                    )
                    for name in names
                ]
                for array in cases[action, reader]:
                    array[...] = 1
        time.sleep(QUIET_S)
        for (action, reader), arrays in cases.items():
            times = [milliseconds(cluster, array, action, reader) for array in arrays]
            median, most = statistics.median(times), max(times)
            print(f"{action:14} reader {reader:8} {median:7.1f} ms, at most {most:.1f}")


if __name__ == "__main__":
    main()
