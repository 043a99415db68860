"""Deleting an array does not free a full archive while other writes wait for it.

Objects are collected only once a newer recovery point is stored, and that needs room for every
write before it. The control leaves the archive room. Needs root, for a loop device.
"""

import time

import lib
import numpy as np
from lib import say

lib.own_mounts()


def story(c):
    disk = c.disk("shared", 400)
    c.archive = disk.path / "archive"
    c.found(3, checkpoint_interval="1s", disk="256MiB", shards=64)
    cluster, random = c.connect(), np.random.default_rng(0)
    steps = {"kept": 8, "old": 48, "new": 40}
    arrays = {
        name: cluster.create_array(name, (count, 1024, 1024), "uint8", chunks=(1, 128, 128))
        for name, count in steps.items()
    }
    for name, array in arrays.items():
        for t in range(steps[name]):
            array[t] = random.integers(0, 256, (1024, 1024), "uint8")
        if name != "new":
            cluster.flush()
        # The slower the writes, the smaller their packs, and the more room their parity takes.
        if name == "old" and not lib.CONTROL:
            say(f"the archive has {disk.free_mib():.1f} MiB free")
            disk.fill(leave=20 << 20)
    time.sleep(6)
    done = c.run("delete", "old")
    assert done.returncode == 0, done.stderr
    while True:  # No other failure shows the bug.
        done = c.run("flush")
        say(f"flush exits {done.returncode}, with {disk.free_mib():.1f} MiB free:", done.stderr)
        if done.returncode == 0 or "the archive is full" in done.stderr:
            return done.returncode != 0


lib.main(story)
