"""A revert of 5 MiB of writes copies the whole array, and is refused. 0.7.0 does it at once.

A job writes one boundary row for all 4,096 steps. Somebody changes an attribute, which takes a moment. The job writes
the rest of the first 40 steps. `revert` to that moment must undo 5 MiB, but rewrites all 512 MiB.

Promise: history.md (only "cells that were overwritten pass through your process").
Cause: since 96ed49af, `WriteTracker::Record` in src/log/state/written_regions.cpp records all of the filling's steps for
the write that makes it dense. That is needed only if `is_new`, where later writes are skipped. Here it is not new, so
all steps are listed as changed.
With `control`, 20 steps are written, which leaves the filling sparse. With `old`, the nodes are of 0.7.0.
"""
from lib import *
import upwell, numpy as np
def story(site):
    if "old" in sys.argv: site.binary = old()
    site.found(3); c = site.connect()
    a = c.create_array("a", (4096, 128, 256), "f4", chunks=(16, 16, 256), dims=("t", "y", "x")); a.attrs["title"] = "one"
    a[:, 0] = 1
    a.attrs["title"] = "two"; (moment,) = c.history("a")[:1]
    for step in range(20 if CONTROL else 40): a[step, 1:] = 2
    began = time.monotonic()
    try: c.revert("a", at=moment)
    except upwell.Error as error:
        say("the revert failed:", repr(error)); return True
    say(f"the revert took {time.monotonic() - began:.2f} s"); assert np.isnan(a[:64, 1:]).all() and (a[:, 0] == 1).all()
main(story)
