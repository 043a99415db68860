"""A read fails while one pack of the archive hangs, although its parity has the cells.

It may be on tape with the rest of its set, so nodes wait for it. The control removes it instead.
"""

import time

import lib
import numpy as np
from lib import say

import upwell


def story(c):
    s3 = lib.S3()
    c.found(2, s3, shards=1)
    cells = np.random.default_rng(1).integers(0, 2**62, (16, 2**15))
    array = c.connect().create_array("a", cells.shape, "int64", chunks=(1, 2**15))
    array[:] = cells
    assert c.run("flush").returncode == 0
    assert c.run("evict", "--tier", "disk").returncode == 0
    packs = [key for key in s3.objects if not key.endswith(".parity")]
    pack = max(packs, key=lambda key: len(s3.objects[key]))

    def hang(machine, method, key, act):
        if key == pack:
            time.sleep(600)
        return act()

    if lib.CONTROL:
        del s3.objects[pack]
    else:
        s3.hook = hang
    try:
        return not np.array_equal(array[:], cells)
    except upwell.Unavailable as error:
        say(error)
        return True


lib.main(story)
