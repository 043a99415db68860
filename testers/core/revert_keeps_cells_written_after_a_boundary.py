"""A revert succeeds, but leaves cells that were written after its moment. It takes no fault.

After a moment, a job writes one boundary row for all steps, and then the rest of each step in turn. A revert to the moment clears the
row and the first step or so. All other steps keep the job's cells, also in the archive. If the job had added those steps, its cells
come back in the next run's steps, where that writes nothing. With the row written step by step (`control`), all is fill again.

Promises: U7 (a revert makes the name exactly what it was), W5, C20.
Cause: WriteTracker::Record (src/log/state/written_regions.cpp). The write that makes a filling dense records the whole of its OWN
steps, and not the filling's. Later writes to the filling are skipped as recorded already, so the revert does not know of them."""
import lib
import numpy as np


def story(local):
    cluster, found = local.up("--nodes=2"), []
    for name, grows in (("fixed", False), ("growing", True)):
        sst = cluster.create_array(name, (0 if grows else 8, 100, 100), "float32", dims=("time", "y", "x"))
        sst.attrs["title"] = "second try"
        before = cluster.history(name)[0]
        grows and sst.resize(time=8)
        for steps in range(8) if lib.CONTROL else [slice(None)]:
            sst[steps, 0] = 1
        for step in range(8):
            sst[step, 1:] = 2
        cluster.revert(name, at=before)
        grows and sst.resize(time=8)
        cluster.flush(), cluster.evict("disk")
        left = (~np.isnan(sst[:])).sum(axis=(1, 2))
        lib.say(f"{name}: cells that are not fill, by step: {left}")
        found.append(left.any())
    return any(found)


lib.apart(story)
