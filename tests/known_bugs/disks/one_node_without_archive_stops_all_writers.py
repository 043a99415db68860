"""One machine of four loses its mount of the archive, and soon no write of a step succeeds
anywhere.

The node keeps its shards, and the role of committer if it has it, although their second nodes
and every other node reach the archive. Its shards are never written back (nobody's are, if it
is the committer), so the journals fill, and writers fail for as long as the node lives. Killing
it cures the cluster within seconds, so this fault is worse than its crash. The victim is an
ordinary node, or with the argument `committer` the committer. The control kills it instead.
"""

import sys
import time

import lib
import numpy as np
from lib import say


def story(c):
    c.found(4, disk="64MiB", checkpoint_interval="2s", shards=16)
    a = c.connect().create_array(
        "a", (200, 1024, 1024), "uint8", chunks=(1, 256, 256), dims=("time", "y", "x")
    )
    step = np.random.default_rng(0).integers(0, 256, (1024, 1024), "uint8")
    a[0] = step
    assert c.run("flush").returncode == 0
    committer = next(node["id"] for node in c.status()["nodes"] if node["committer"])
    victim = committer if "committer" in sys.argv else committer % 4 + 1
    say(f"the committer is node {committer}, and the victim node {victim}")
    if lib.CONTROL:
        c.stop("node", victim)
    else:
        (c.top / "bare").mkdir()
        c.show(victim, c.top / "bare")
    import upwell

    for t in range(1, 200):
        try:
            a[t] = step
            time.sleep(0.08)
        except upwell.Unavailable as error:
            say(f"step {t}: {error!r}")
            say(c.brief())
            c.stop("node", victim)
            a[t] = step
            say("with the victim killed, the same write succeeds")
            return True
    say("all 200 steps were written")
    return None


lib.main(story)
