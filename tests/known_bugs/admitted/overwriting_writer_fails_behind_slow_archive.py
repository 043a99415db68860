"""A writer that goes round a ring of steps, faster than the archive, stops for 30 s and fails with
Unavailable, although the archive takes data all the time. A backlog that overwrites itself is
archived in one piece, so no room comes free until the whole checkpoint ends. No fault is
needed. Breaks docs/operations.md: "writers slow to the archive's rate, or fail if the archive
takes nothing at all". Exits 1 if a write fails. With `control` it writes the same bytes to new
steps.
"""

import time
from functools import partial

import numpy as np
from lib import CONTROL, Local, attempt, main

RING, STEP = 16, (16, 256, 256)  # 4 MiB a step


def story(folder):
    cluster = Local(folder).up("--disk=512MiB", "--memory=256MiB", "--archive-rate=1MiB/s")
    array = cluster.connect().create_array(
        "ring", (1000, *STEP), "u4", chunks=(1, 1, 256, 256), dims=("time", "z", "y", "x")
    )
    random, began, longest = np.random.default_rng(0), time.monotonic(), 0

    for number in range(1000):
        cells, start = random.integers(2**32, size=STEP, dtype="u4"), time.monotonic()
        error = attempt(partial(array.__setitem__, number if CONTROL else number % RING, cells))
        longest = max(longest, time.monotonic() - start)
        if error or time.monotonic() - began > 130:
            break
    print(f"write {number} at {start - began:.0f} s: {error!r}; the longest took {longest:.1f} s")
    return error


main(story)
