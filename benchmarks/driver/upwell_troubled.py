"""Upwell with what a real cluster adds to the plain workload: users, changes and a slow disk."""

import os
import shutil
import threading

import numpy as np
from support import command
from support.values import values

from driver.upwell_store import UpwellOverTls

CHANGE_PERIOD_S = 5
SYNC_US = 100_000
ENDED = threading.Event()


class UpwellInUse(UpwellOverTls):
    """Jobs run as a named user. Every 5 s, a part of a random step is written again, and a window
    over another array drops a step."""

    def prepare(self) -> None:
        super().prepare()
        self.credentials = self.run / "analyst"
        rights = ["--write=array", "--out", self.credentials]
        command.upwell("user", "add", "analyst", *rights, "--cluster", self.address)
        threading.Thread(target=self.keep_changing, daemon=True).start()

    def keep_changing(self) -> None:
        import upwell

        cluster, random = upwell.connect(self.address), np.random.default_rng()
        array = cluster.open("array")
        array.retain(self.shape[self.order])  # The jobs sweep all of its steps.
        latest = cluster.create_array("latest", (0, 64), "float32", chunks=(1, 64))
        latest.retain(2)
        while not ENDED.wait(CHANGE_PERIOD_S):
            step = int(random.integers(self.header["preloaded_steps"]))
            box = [slice(0, length) for length in self.chunks]
            box[self.order] = slice(step, step + 1)
            array[tuple(box)] = values(self.shape, tuple(box), self.land)
            array.publish(step)
            latest.publish(latest.append(np.zeros((1, 64), "float32"))[-1])

    def close(self) -> None:
        ENDED.set()
        super().close()


class UpwellOnSlowEtcd(UpwellOverTls):
    """Each of etcd's syncs takes 100 ms longer."""

    def prepare(self) -> None:
        slow = f"--seccomp-bpf -e trace=fdatasync -e inject=fdatasync:delay_enter={SYNC_US}"
        program = self.run / "bin/etcd"
        program.parent.mkdir()
        real = shutil.which("etcd")
        program.write_text(f'#!/bin/sh\nexec strace -Dfqq -o /dev/null {slow} "{real}" "$@"\n')
        program.chmod(0o755)
        os.environ["PATH"] = f"{program.parent}:{os.environ['PATH']}"
        super().prepare()
