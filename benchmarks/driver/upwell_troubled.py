"""Upwell with what a real cluster adds to the plain workload: users, changes and a slow disk."""

import os
import shutil
import subprocess
import threading
import time
from pathlib import Path

import numpy as np
from support import command
from support.command import Json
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


class UpwellOnBusyDisk(UpwellOverTls):
    """From the end of the warm-up, all nodes share one disk of 400 MB/s."""

    rate_bytes_per_s = 400_000_000

    def control(self) -> "np.memmap[tuple[int, ...], np.dtype[np.int64]]":
        """See slow_disk.c."""
        return np.memmap(self.run / "disk", np.int64, "r+", shape=3)

    def start(self, *flags: object) -> None:
        source, library = Path(command.__file__).with_name("slow_disk.c"), self.run / "disk.so"
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", source, "-o", library], check=True)
        np.zeros(3, np.int64).tofile(self.run / "disk")
        os.environ.update(SLOW_DISK=str(self.run / "disk"), LD_PRELOAD=str(library))
        super().start(*flags)
        del os.environ["LD_PRELOAD"]

    def end_warm_up(self) -> None:
        self.control()[0] = self.rate_bytes_per_s // int(os.environ["SMALLER"]) ** 2

    def stats(self) -> Json:
        return {**super().stats(), "device_bytes": int(self.control()[2])}


class UpwellOnPausedDisk(UpwellOnBusyDisk):
    """The disk gives 800 MB/s. It stops for 2 s, 3 s after the warm-up."""

    rate_bytes_per_s = 800_000_000

    def end_warm_up(self) -> None:
        super().end_warm_up()
        threading.Timer(3, self.pause).start()

    def pause(self) -> None:
        self.control()[1] = time.monotonic_ns() + 2_000_000_000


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
