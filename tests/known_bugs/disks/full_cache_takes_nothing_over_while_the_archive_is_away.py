"""A node that stops while the archive is away cannot hand its blocks to nodes with full caches.

Only the archive can tell them which of their own blocks may go. The control leaves it in place.
"""

import signal

import lib
import numpy as np
from lib import say

import upwell

STEPS = 210
HOT = range(STEPS - 40, STEPS)


def story(c):
    c.found(3, disk="64MiB", memory="128MiB", shards=6)
    array = c.connect(read_ahead=0).create_array(
        "a", (STEPS, 16, 8192), "int64", chunks=(1, 1, 8192)
    )
    for step in range(STEPS):
        array[step] = np.random.default_rng(step).integers(-(2**63), 2**63 - 1, array.shape[1:])
    assert c.run("flush").returncode == 0
    for step in [*range(STEPS), *HOT, *HOT, *HOT]:
        array[step]
    if not lib.CONTROL:
        for machine in c.machines:
            c.show(machine, c.top / "nowhere")
    assert c.stop("node", 2, signal.SIGTERM, 200) == 0
    try:
        for step in HOT:
            array[step]
    except upwell.Unavailable as error:
        say(f"step {step}: {error}")
        return True
    return False


lib.main(story)
