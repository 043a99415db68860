"""While the archive is away, a node's crash or restart makes cells unreadable that lie on the
survivors' disks.

A node finds a cached chunk, or learns that a partly written one has no base, only through the
shard's index. The index's pages are held in the owner's memory alone: not on its disk, and not
by the second node, which mirrors the blocks. So after a failover or restart both the disk cache
and writes that were acknowledged a moment ago cannot be read until the archive is back. The
control leaves the nodes running, and empties their memory with `evict`.
"""

import time

import lib
import numpy as np
from lib import say


def story(c):
    import upwell

    c.found(3)
    a = c.connect().create_array(
        "a", (8, 1024, 1024), "uint8", chunks=(1, 256, 256), dims=("time", "y", "x")
    )
    cells = np.random.default_rng(0).integers(0, 256, a.shape, "uint8")
    a[:4] = cells[:4]
    assert c.run("flush").returncode == 0
    time.sleep(12)  # For the mirror of the cache, and for its listing.
    (c.top / "bare").mkdir()
    for m in c.machines:
        c.show(m, c.top / "bare")
    a[6, :100] = cells[6, :100]

    def failures(when):
        count = 0
        c.run("evict", "--tier", "memory")
        for name, index in (("cached steps", np.s_[:4]), ("the new write", np.s_[6, :100])):
            try:
                assert np.array_equal(c.connect(timeout=10)["a"][index], cells[index])
                say(f"{when}: {name}: read")
            except upwell.Unavailable as error:
                say(f"{when}: {name}: {error!r}"[:330])
                count += 1
        return count

    assert failures("archive away") == 0
    if not lib.CONTROL:
        c.stop("node", 1)
    time.sleep(3)
    failed = failures("node 1 down")
    if not lib.CONTROL:
        c.start("node", 1)
    time.sleep(8)
    return failed + failures("node 1 back")


lib.main(story)
