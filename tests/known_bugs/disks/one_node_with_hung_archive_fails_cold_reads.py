"""Only one node's link to the archive hangs, and every cold read that touches its shards fails,
for as long as that lasts.

The second node of each shard reaches the archive, and serves the read at once if the node has
crashed, or if its requests fail instead of hanging. But the node answers its probes, so it
keeps its shards and clients keep asking it, although it reports that the archive hangs. In the
control that node's requests are refused.
"""

import time

import lib
import numpy as np
from lib import say


def story(c):
    import upwell

    s3 = lib.S3()
    c.found(3, s3=s3)
    a = c.connect().create_array(
        "a", (8, 512, 512), "uint8", chunks=(1, 128, 128), dims=("time", "y", "x")
    )
    cells = np.random.default_rng(0).integers(0, 256, a.shape, "uint8")
    a[:] = cells
    assert c.run("flush").returncode == 0 and c.run("evict", "--tier", "disk").returncode == 0
    victim = next(node["id"] for node in c.status()["nodes"] if not node["committer"])

    def hook(machine, method, key, act):
        if machine != victim:
            return act()
        if lib.CONTROL:
            return lib.s3_error(403, "AccessDenied")
        time.sleep(200)
        return None

    s3.hook = hook
    failures = 0
    for _ in range(2):
        try:
            assert np.array_equal(a[:], cells)
            say("read")
        except upwell.Unavailable as error:
            say(repr(error))
            failures += 1
    say(c.brief()[:500])
    return failures > 0


lib.main(story)
