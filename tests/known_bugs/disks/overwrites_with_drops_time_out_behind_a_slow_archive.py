"""A writer that overwrites parts of chunks and drops the oldest steps fails behind a slow archive.

It should only slow down. A slice of write-back may not end among such pieces of a dropped chunk, so
no room comes free until a whole shard is uploaded. The control drops nothing.
"""

import time

import lib
import numpy as np
from lib import say

import upwell

RING = 120


def story(c):
    c.found(2, disk="48MiB", archive_rate="500KB/s", shards=2)
    array = c.connect().create_array(
        "a", (RING, 256, 256), "int32", chunks=(1, 128, 128), dims=("time", "y", "x")
    )
    random, end, writes, first = np.random.default_rng(0), time.monotonic() + 110, 0, 0
    while time.monotonic() < end:
        try:
            cells = random.integers(1, 2**31, (256, 256), "int32")
            array[first + writes % RING, 1:-1] = cells[1:-1]
        except upwell.Unavailable as error:
            say(f"write {writes}: {error}")
            return True
        writes += 1
        if writes % 10 == 0:
            first += 1
            array.resize(time=RING + first)
            if not lib.CONTROL:
                array.drop(time=slice(0, first))
    return False


lib.main(story)
