"""An overwrite takes no moment, so its old cells are lost, and `at=` a time before it gives the new ones. It takes no fault.

One commit first writes a step in parts that overlap: a field and then a patch in it, or ranks' tiles with halos, or a profile over two
steps and a tile of one. Later a mistake overwrites other cells of that step. `history` is empty, and opening the array at a time
before the mistake gives the mistake. If the parts do not overlap (`control`), the old cells come back.

Promises: U1 and U2 (what was overwritten can be read and put back), U6 (a time is answered only if history has every change since).
Cause: FillBlankSteps (src/log/state/written_regions.cpp). Each part of a commit is judged by the catalog before it, so the step is
blank for all. Once the commit's own filling has ended (it is full, was never begun, has other steps, or was the oldest of 16), the
next part begins a new one that lists only its own box. FillingFor then takes any write beside that box for a first write."""
import time
import lib
import numpy as np


def patch(cluster, a):
    with cluster.transaction() as change:
        change.write(a, np.s_[0, 2 * lib.CONTROL :], 7), change.write(a, np.s_[0, :2], 8)
    return np.s_[0, 4:]


def halos(cluster, a):
    key, halo = cluster.new_key(), 0 if lib.CONTROL else 2
    ranks = [cluster.collective(key=key, rank=rank, ranks=4) for rank in range(4)]
    for rank, steps in enumerate(ranks):
        with steps.part() as part:
            part.write(a, np.s_[0, max(4 * rank - halo, 0) : min(4 * rank + 4 + halo, 16)], 7)
    [steps.wait() for steps in ranks]
    return np.s_[0, :2]


def other_steps(cluster, a):
    """These do not even share a cell."""
    with cluster.transaction() as change:
        change.write(a, np.s_[: 1 if lib.CONTROL else 2, :8], 7), change.write(a, np.s_[0, 8:], 7)
    return np.s_[0, :8]


def story(local):
    cluster, found = local.up("--nodes=2"), []
    arrays = {write.__name__: (a := cluster.create_array(write.__name__, (4, 16), "float32", dims=("time", "x")), write(cluster, a))
              for write in (patch, halos, other_steps)}
    time.sleep(1.5)
    before = time.time()
    time.sleep(1.5)
    for name, (a, key) in arrays.items():
        a[key] = 0  # The mistake.
        then = cluster.open(name, at=before)[key]
        lib.say(f"{name}: {len(cluster.history(name))} moments, and before the mistake it held {np.unique(then)}")
        found.append((then != 7).any())
    return any(found)


lib.apart(story)
