"""If a node's file system has less room than `disk`, the cache takes it all, and writes fail for
good.

Here `disk` is 256 MiB on file systems of 320 MiB, on each of which another program keeps 130
MiB. The cache's file only grows. It takes whatever the journal frees, and gives nothing back
when the journal meets ENOSPC. In the end every node says that its disk has failed, although
nearly all of its files are a cache of what the archive has. Neither `flush`, `evict` nor a
restart helps. The control leaves the other program out. Needs root, for loop devices.
"""

import contextlib
import time

import lib
import numpy as np
from lib import say

lib.own_mounts()


def story(c):
    import upwell

    disks = [c.disk(f"disk-{m}", 320) for m in (1, 2, 3)]
    for m, disk in enumerate(disks, 1):
        c.dirs["node", m] = disk.path / "node"
        if not lib.CONTROL:
            disk.fill(leave=int(disk.free_mib() - 130) << 20)
    c.found(3, disk="256MiB", checkpoint_interval="2s", shards=8)
    a = c.connect().create_array(
        "a", (40, 4096, 8192), "uint8", chunks=(1, 512, 512), dims=("time", "y", "x")
    )
    step = np.random.default_rng(0).integers(0, 256, a.shape[1:], "uint8")

    def sizes():
        def mib(disk, pattern):
            total = 0
            for path in disk.path.glob("node/" + pattern):
                with contextlib.suppress(FileNotFoundError):
                    total += path.stat().st_size
            return total >> 20

        return " ".join(
            f"(free {d.free_mib():.0f}, cache {mib(d, 'cache-*')}, journal {mib(d, 'journal-*')})"
            for d in disks
        )

    def write(t):
        try:
            a[t] = step
            return True
        except (upwell.Unavailable, OSError) as error:
            say(f"step {t}: {error!r}"[:400])
            say(sizes())

    for t in range(16):
        if not write(t):
            break
        assert c.run("flush").returncode == 0
    else:
        say("every step was written", sizes())
        return False
    say(c.brief())
    say("flush:", c.text("flush", timeout=20), "| evict:", c.text("evict", "--tier", "disk"))
    for m in c.machines:
        c.stop("node", m)
        c.start("node", m)
    time.sleep(5)
    say("all nodes were restarted")
    return not write(t)


lib.main(story)
