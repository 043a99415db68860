"""A commit that writes two restarted runs is acknowledged, although it frees the step that it writes in one of them.

Run `a` has a window of two steps, and is restarted from step 1. Once step 5 is published again, a write and publish of step 1 raises
Dropped, "nothing was stored" (`control`). If the same transaction also rewrites a step of run `b`, it succeeds. `b` has its cells,
and `a`'s cannot be read.

Promises: T1 (all parts or none), and docs/internals/steps.md: "A write raises Dropped if its own commit would free its step again".
Cause: Renewal::CheckSomeAreKept (src/log/datasets/renewal.cpp) returns at the first array whose step is kept, whatever its run."""
import lib
import numpy as np


def story(local):
    import upwell
    cluster = local.up("--nodes=2")
    a, b = runs = [cluster.create_group(name) for name in "ab"]
    for run in runs:
        run.create_array("time", 0, "int64", dims="time", attrs={"units": "hours since 2027-01-06"})
        run.create_array("sst", (0, 4), "float32", dims=("time", "x"))
        run.append({"time": 6 * np.arange(6), "sst": np.zeros((6, 4))})
    a.retain(2), a.unpublish(1), a.append({"time": 30, "sst": np.ones(4)}), b.unpublish(5)
    try:
        with cluster.transaction() as change:
            for run, step in [(a, 1), (b, 5)][: 1 if lib.CONTROL else 2]:
                change.write(run["sst"], step, 9), change.publish(run, step)
    except upwell.Dropped as error:
        return lib.say("refused:", error)
    try:
        return a["sst"][1].tolist() != [9] * 4
    except upwell.Dropped as error:
        lib.say("acknowledged, and then:", error)
        return True


lib.apart(story)
