"""Pauses that stop a process's clock too. The records use another clock, which goes on."""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

import numpy as np

MOST_PIDS = 2**22
SETTLING_S = 0.02  # For all threads to stop.


class Clocks:
    """Can stop the clocks of the processes that start with its `environment`."""

    def __init__(self, directory):
        directory.mkdir(parents=True, exist_ok=True)
        library, table = directory.resolve() / "stopped_clock.so", directory.resolve() / "missed"
        source = Path(__file__).with_name("stopped_clock.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-O2", source, "-o", library], check=True)
        self.missed = np.memmap(table, np.int64, "w+", shape=MOST_PIDS)
        self.environment = {"LD_PRELOAD": str(library), "MISSED_TIME": str(table)}

    @contextlib.contextmanager
    def frozen(self, pids):
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(SETTLING_S)
        began = time.monotonic_ns()
        try:
            yield
        finally:
            self.missed[pids] += time.monotonic_ns() - began
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
