"""In a commit that adds a step, `-1` of a late variable means the step before, and overwrites it.

A part grows the run's first variables. The transaction that commits its ticket writes step -1 of
each variable. The log grows a variable that joined late by itself, so the commit is accepted. But
that variable's new cells replace those of the last hour, and its new step stays empty.

Promises: T13 (`-1` includes the steps that the tickets add), W4 (edits apply before writes), C23.

Cause: `Draft.shape` in python/upwell/_commit.py and `ShapesIn` in src/client/write/tickets.cpp know
only explicit resizes, and not `GrowthOfLateArrays` in src/log/step_rules.cpp. The condition on the
shape is checked before that growth. The control resizes the late variable too.
"""

import lib


def shows_bug() -> bool:
    with lib.cluster() as (cluster, _):
        run = cluster.create_group("run")
        hours = run.create_array("time", 0, "int64", dims="time")
        sst = run.create_array("sst", 0, "float32", dims="time")
        run.append({"time": 0, "sst": 10})
        ice = run.create_array("ice", 1, "float32", dims="time")
        run.append({"time": 1, "sst": 11, "ice": 11})
        with cluster.prepare() as part:
            for array in [hours, sst] + [ice] * lib.CONTROL:
                part.resize(array, time=3)
        with cluster.transaction() as change:
            change.add_tickets([part.ticket])
            for array, value in ((hours, 2), (sst, 12), (ice, 12)):
                change.write(array, -1, value)
        print("sst", sst[:], "ice", ice[:])
        return ice[1:].tolist() != [11, 12]


lib.main(shows_bug)
