"""A new cluster's first bulk load fails if S3 takes a second for each request.

It should only slow down. The control archives one cell first.
"""

import time

import lib
import numpy as np
from lib import say

import upwell


def answer_late(machine, method, key, act):
    time.sleep(1)
    return act()


def story(c):
    s3 = lib.S3()
    s3.hook = answer_late
    c.found(3, s3, disk="64MiB", memory="128MiB", shards=6)
    cells = np.random.default_rng(1).integers(-(2**63), 2**63 - 1, (2, 2**17))
    array = c.connect().create_array("a", (4000, *cells.shape), "int64", chunks=(1, 1, 2**17))
    if lib.CONTROL:
        array[0, 0, 0] = 1
        assert c.run("flush").returncode == 0
    end, step = time.monotonic() + 60, 0
    while time.monotonic() < end:
        try:
            array[step] = cells
        except upwell.Unavailable as error:
            say(f"write {step}: {error}")
            return True
        step += 1
    return False


lib.main(story)
